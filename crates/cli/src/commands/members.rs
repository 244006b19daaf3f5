//! `members`: every machine that the roster has ever named.

use std::collections::HashMap;
use std::time::Duration;

use anyhow::Result;
use blindmesh_node::orders::{Errand, MachineFacts};
use blindmesh_node::{GatewayReport, Machine, Node, Role, blocking};
use serde::{Deserialize, Serialize};

use super::{Context, sync};
use crate::local::{Call, Caller, Client};
use crate::output::{self, BAD, DIM, WARN, paint, printable, say, say_json, short, size};
use crate::settings;

const MAIL_PATIENCE: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Args {
    /// How long a laptop that is not running tries to sync first. With 0s, do not touch the network
    #[arg(long, value_name = "TIME", default_value = "5s", value_parser = settings::duration)]
    sync_timeout: Duration,
}

#[derive(Serialize, Deserialize)]
pub struct Members;

#[derive(Serialize, Deserialize)]
pub struct Line {
    #[serde(flatten)]
    machine: Machine,
    #[serde(skip_serializing_if = "Option::is_none")]
    report: Option<GatewayReport>,
    #[serde(flatten)]
    facts: MachineFacts,
}

impl Args {
    pub fn run(self, context: &Context) -> Result<()> {
        let client = context.client()?;
        if !client.is_running() && !self.catch_up(&client, context.folder.role()?) {
            output::remark(
                "The node is not running and has not synced, so this list may be out of date. `blindmesh sync` fetches the latest.",
            )?;
        }
        let mut machines = client.ask(&Members)?;
        machines.sort_by_cached_key(|Line { machine, .. }| {
            (machine.removed, machine.role.to_string(), machine.name.as_str().len(), machine.name.clone())
        });
        if context.json {
            return Ok(machines.iter().try_for_each(say_json)?);
        }
        let rows: Vec<_> = machines.iter().map(row).collect();
        output::table(
            [
                "NAME",
                "ROLE",
                "STANDING",
                "ID",
                "ADMITTED BY",
                "ADDRESS",
                "SITE",
                "VERSION",
                "PLATFORM",
                "BUILD",
            ],
            &rows,
        )?;
        let stations: Vec<_> =
            machines.iter().filter(|it| !it.facts.settings.is_empty()).map(station_row).collect();
        if !stations.is_empty() {
            say!("")?;
            output::table(
                ["STATION", "STORED", "FREE", "RADIO THIS MONTH", "SETTINGS (* BY ORDER)"],
                &stations,
            )?;
        }
        Ok(machines.iter().try_for_each(|line| super::invitation::say_if_guest(&line.machine))?)
    }

    /// Whether the node got in step with the archives. Only a laptop tries: a gateway's link is metered, and an
    /// archive would begin to fetch all that it has missed.
    fn catch_up(&self, client: &Client, role: Role) -> bool {
        let sync = sync::Args { timeout: Some(self.sync_timeout), ..Default::default() };
        role.reads() && !self.sync_timeout.is_zero() && sync.wait(client).is_ok()
    }
}

fn row(Line { machine, facts, .. }: &Line) -> [String; 10] {
    let standing = match machine {
        Machine { void: true, .. } => paint(WARN, "void").to_string(),
        Machine { removed: true, .. } => paint(BAD, "removed").to_string(),
        Machine { admin: true, .. } => "admin".to_owned(),
        _ => "member".to_owned(),
    };
    let optional = |text: &Option<String>| printable(text.as_deref().unwrap_or_default());
    let id = paint(DIM, short(machine.id)).to_string();
    [
        printable(machine.name.as_str()),
        machine.role.to_string(),
        standing,
        id,
        machine.admitted_by.clone(),
        optional(&machine.address),
        optional(&machine.site),
        optional(&facts.version),
        optional(&facts.platform),
        optional(&facts.build),
    ]
}

fn station_row(Line { machine, report, facts }: &Line) -> [String; 5] {
    // A visit with nothing to say has no figures.
    let spending = report.as_ref().filter(|it| it.spent > 0).map(|report| match report.budget {
        Some(budget) => format!("{} of {}", size(report.spent), size(budget)),
        None => size(report.spent),
    });
    let mut settings = Vec::new();
    for (name, setting) in &facts.settings {
        match (setting.value.as_deref(), &setting.order) {
            (None, _) | (Some("none"), None) => {}
            (Some(value), None) => settings.push(format!("{name}={value}")),
            (Some(value), Some(_)) => settings.push(format!("*{name}={value}")),
        }
    }
    if facts.settings.values().any(|it| it.value.is_none()) {
        settings.push("*under an order that this machine cannot read".to_owned());
    }
    [
        printable(machine.station.as_str()),
        facts.storage.map(|it| size(it.used_bytes)).unwrap_or_default(),
        facts.storage.map(|it| size(it.free_bytes)).unwrap_or_default(),
        spending.unwrap_or_default(),
        printable(&settings.join(", ")),
    ]
}

impl Call for Members {
    const NAME: &str = "members";
    type Reply = Vec<Line>;

    async fn serve(self, node: &Node, caller: &mut Caller) -> Result<()> {
        caller.warn_if_behind(node).await?;
        if let Some(office) = node.office() {
            office.settle(Errand::Mail, MAIL_PATIENCE).await;
        }
        let handle = node.clone();
        let fleet = blocking(move || handle.fleet()).await;
        let mut reports: HashMap<_, _> = node.contacts().into_iter().map(|it| (it.id, it.report)).collect();
        let line = |machine: Machine| Line {
            report: reports.remove(&machine.id).flatten(),
            facts: fleet.facts(machine.id),
            machine,
        };
        caller.output.message(&node.members().into_iter().map(line).collect::<Vec<_>>()).await
    }
}
