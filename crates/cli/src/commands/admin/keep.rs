//! `keep` and `allow`.

use anyhow::Result;
use blindmesh_node::Node;
use blindmesh_node::admin::{Described, Keeping};
use serde::{Deserialize, Serialize};

use super::{Consent, Facts, Report, Step, Syncing, show_every_machine};
use crate::commands::Context;
use crate::local::{Call, Caller};
use crate::output::{GOOD, count, paint, say, size};
use crate::settings;

#[derive(clap::Args, Serialize, Deserialize)]
pub struct Keep {
    /// Machines that you know to be yours. One whose name is contested, given as NAME~ID, gets that name.
    /// One that was admitted for several stations must be given as STATION/NAME~ID
    #[arg(value_name = "NAME|ID", required_unless_present_any = ["admitted_by", "doubted"])]
    machines: Vec<String>,
    /// Keep every gateway and archive that this admin admitted. Analysts must be named
    #[arg(long, value_name = "NAME")]
    admitted_by: Vec<String>,
    /// Keep every gateway and archive that `doubted_removal` names. Analysts must be named
    #[arg(long)]
    #[serde(default)]
    doubted: bool,
    #[command(flatten)]
    consent: Consent,
    #[command(flatten)]
    syncing: Syncing,
}

#[derive(clap::Args, Serialize, Deserialize)]
pub struct Allow {
    /// How much, such as 500GB
    #[arg(value_name = "SIZE", value_parser = settings::bytes)]
    monthly_bytes: u64,
    /// The gateways or analysts [default: all that have no allowance of their own]
    #[arg(value_name = "NAME|ID")]
    producers: Vec<String>,
    #[command(flatten)]
    syncing: Syncing,
}

#[derive(Serialize, Deserialize)]
pub struct Outline {
    machines: Vec<Described>,
}

#[derive(Serialize, Deserialize)]
pub struct Kept {
    kept: Vec<String>,
}

#[derive(Serialize, Deserialize)]
pub struct Allowed {
    monthly_bytes: u64,
    producers: Vec<String>,
}

impl Keep {
    pub fn run(self, context: &Context) -> Result<()> {
        let show = |out: &mut dyn std::io::Write, Outline { machines }: &Outline| {
            show_every_machine(
                out,
                "You are confirming that these machines are yours, and not a thief's:",
                machines,
            )
        };
        let Some(report) = self.consent.obtain(context, self.syncing, &self, show)? else { return Ok(()) };
        report.print(context, |Kept { kept }| {
            say!("{} {}.", paint(GOOD, "Kept"), count(kept.len() as u64, "machine"))
        })
    }
}

impl Call for Keep {
    const NAME: &str = "keep";
    type Reply = Step<Outline, Kept>;

    async fn serve(self, node: &Node, caller: &mut Caller) -> Result<()> {
        let is_wholesale = self.doubted || !self.admitted_by.is_empty();
        let change = self.syncing.begin(node, if is_wholesale { Facts::AsShown } else { Facts::Fresh }).await;
        let plan = node.admin().plan_keeping(&Keeping {
            machines: self.machines,
            admitted_by: self.admitted_by,
            doubted: self.doubted,
        })?;
        change.await_consent(caller, Outline { machines: plan.outline.clone() }).await?;
        let report = change.deliver(Kept { kept: node.admin().keep(plan).await? }).await;
        caller.output.message(&Self::Reply::Done(report)).await
    }
}

impl Allow {
    pub fn run(self, context: &Context) -> Result<()> {
        self.syncing.client(context)?.ask(&self)?.print(context, |Allowed { monthly_bytes, producers }| {
            let whom = if producers.is_empty() { "each producer".to_owned() } else { producers.join(", ") };
            say!("{} {whom} {} a month.", paint(GOOD, "Allowed"), size(*monthly_bytes))
        })
    }
}

impl Call for Allow {
    const NAME: &str = "allow";
    type Reply = Report<Allowed>;

    async fn serve(self, node: &Node, caller: &mut Caller) -> Result<()> {
        let Self { monthly_bytes, producers, syncing } = self;
        let change = syncing.begin(node, Facts::Fresh).await;
        node.admin().allow(&producers, monthly_bytes).await?;
        caller.output.message(&change.deliver(Allowed { monthly_bytes, producers }).await).await
    }
}
