//! `write-off`: giving up on objects that are lost for good, so that reads go on and the alarm can ring for the next.

use std::collections::BTreeMap;
use std::io::{self, IsTerminal, Write};

use anyhow::{Result, bail, ensure};
use blindmesh_node::{Absence, Loss, Node, Role, Untold};
use serde::{Deserialize, Serialize};

use super::{Consent, Facts, Report, Step, Syncing};
use crate::commands::Context;
use crate::local::{Call, Caller};
use crate::output::{count, number, say};

#[derive(clap::Args, Serialize, Deserialize)]
pub struct WriteOff {
    /// The station whose losses to accept. It can be left out if only one has any
    station: Option<String>,
    #[command(flatten)]
    consent: Consent,
    #[command(flatten)]
    syncing: Syncing,
}

/// How many objects of each station would be given up, and why they are missing.
#[derive(Serialize, Deserialize)]
pub struct Plan {
    stations: BTreeMap<String, BTreeMap<String, u64>>,
}

#[derive(Serialize, Deserialize)]
pub struct WrittenOff {
    objects: u64,
}

impl WriteOff {
    pub fn run(self, context: &Context) -> Result<()> {
        // Only a laptop has a plan, and anything to tell the archives.
        let is_laptop = context.folder.profile()?.role.reads();
        let syncing = if is_laptop { self.syncing } else { Syncing { sync_timeout: Default::default() } };
        // A script is not asked. It cannot accept more than it meant to, since it must name one station of several.
        let is_asked = is_laptop && io::stdin().is_terminal();
        let consent = Consent { yes: self.consent.yes || !is_asked && !self.consent.dry_run, ..self.consent };
        let Some(done) = consent.obtain(context, syncing, &Self { syncing, ..self }, show)? else {
            return Ok(());
        };
        done.print(context, |&WrittenOff { objects }| match objects {
            0 => say!("Nothing more is lost."),
            _ => say!("{} objects are written off. They count again if a copy turns up.", number(objects)),
        })
    }

    /// What the names of the chosen stations' files start with.
    fn prefix(&self, node: &Node) -> Result<String> {
        let Some(station) = self.station.as_deref().map(|it| it.trim_end_matches('/')) else {
            return Ok(String::new());
        };
        ensure!(node.role().reads(), "only a laptop writes off one station's losses: leave out its name");
        let roster = node.roster();
        let mut stations = roster.machines().map(|machine| roster.station_of(machine.id).name);
        ensure!(
            stations.any(|it| it.to_string() == station),
            "no station is called {station}: see `blindmesh members`"
        );
        Ok(format!("{station}/"))
    }
}

impl Plan {
    fn of(losses: &[Loss]) -> Self {
        let mut stations = BTreeMap::<_, BTreeMap<_, _>>::new();
        for loss in losses.iter().filter(|loss| loss.may_have_objects()) {
            let why = match loss.why {
                Absence::HeldUp => "held up on its disk",
                Absence::Lost => "damaged on its disk",
                Absence::Abandoned => "never sent",
                Absence::SealedSuspect | Absence::Capped => {
                    "suspect and unreadable (accepted on this laptop only)"
                }
                Absence::Untold(Untold::FirstCards) => {
                    "the order of what the first release saved on two cards"
                }
                Absence::Untold(_) => "whatever a card that is no longer in use had not sent",
                Absence::Unaccounted => "whatever went with archives that were put out",
                _ => "gone from the archives",
            };
            *stations.entry(loss.station.to_string()).or_default().entry(why.to_owned()).or_default() +=
                loss.objects;
        }
        Self { stations }
    }
}

fn show(out: &mut dyn Write, plan: &Plan) -> io::Result<()> {
    if plan.stations.is_empty() {
        return Ok(());
    }
    writeln!(
        out,
        "Every laptop will then read the older files of these stations, which may be short, or old versions:"
    )?;
    for (station, losses) in &plan.stations {
        let losses = losses.iter().map(|(why, &objects)| match objects {
            0 => why.clone(),
            _ => format!("{} {why}", count(objects, "object")),
        });
        writeln!(out, "  {station}: {}", Vec::from_iter(losses).join(", "))?;
    }
    Ok(())
}

impl Call for WriteOff {
    const NAME: &str = "write-off";
    type Reply = Step<Plan, WrittenOff>;

    async fn serve(self, node: &Node, caller: &mut Caller) -> Result<()> {
        let is_laptop = node.role().reads();
        let change = self.syncing.begin(node, if is_laptop { Facts::Fresh } else { Facts::AsShown }).await;
        let prefix = self.prefix(node)?;
        let losses = if is_laptop { node.reader()?.losses(&prefix).await? } else { Vec::new() };
        let suspects = if is_laptop { node.reader()?.unread_suspects(&prefix).await } else { Vec::new() };
        let plan = Plan::of(&[&losses[..], &suspects].concat());
        let (names, is_planned) = (Vec::from_iter(plan.stations.keys().cloned()), self.consent.dry_run);
        if names.len() > 1 && !self.consent.yes && !is_planned {
            bail!(
                "{} have losses. Name one, or read the plan with --dry-run and add --yes to accept all",
                names.join(", ")
            );
        }
        change.await_consent(caller, plan).await?;

        // What is gone from the archives may be known only to this laptop, whose own count of copies gives it up.
        let is_given_up_here =
            |loss: &Loss| !loss.may_have_objects() || loss.why == Absence::Vanished && prefix.is_empty();
        let needs_admin = !losses.iter().all(is_given_up_here);
        let is_admin = node.roster().member(node.id()).is_some_and(|me| me.admin);
        let accepted: u64 = if is_admin { losses.iter().map(|loss| loss.objects).sum() } else { 0 };
        if is_admin && !losses.is_empty() {
            node.admin().write_off(&losses).await?;
        }
        let roster = node.roster();
        let gateways = roster.members().filter(|it| it.role == Role::Gateway && is_admin);
        let before = Vec::from_iter(gateways.map(|it| (it.id, node.written_off_of(it.id))));
        let here = self.write_off_here(node, &prefix, is_admin && !losses.is_empty() || needs_admin).await?;
        ensure!(
            is_admin || !needs_admin,
            "only an admin can accept the losses of {}: run this on an admin's laptop",
            names.join(", ")
        );
        // An object whose batch is still listed is no loss to a reader of names, but a delta may need its bytes.
        let mut bereft = Vec::new();
        for (gateway, before) in before {
            let is_named = prefix == format!("{}/", roster.station_of(gateway).name);
            let is_told = losses.iter().any(|loss| loss.producer == gateway && loss.objects > 0);
            if !is_told && (is_named || node.written_off_of(gateway) > before) {
                bereft.push(gateway);
            }
        }
        if !bereft.is_empty() {
            node.admin().ask_for_whole_files(&bereft).await?;
        }
        // This machine counts some of the same objects.
        let done = WrittenOff { objects: accepted.max(here) };
        let report = if is_admin && !losses.is_empty() || !bereft.is_empty() {
            change.deliver(done).await
        } else {
            Report { what: done, synced: true, announced: None, is_out: false, other_version: Vec::new() }
        };
        caller.output.message(&Step::<Plan, _>::Done(report)).await
    }
}

impl WriteOff {
    /// Ends this machine's own alerts and warnings, and says of how many objects.
    async fn write_off_here(&self, node: &Node, prefix: &str, has_done_any: bool) -> Result<u64> {
        let mut objects = 0;
        if let Ok(reader) = node.reader() {
            objects += reader.write_off(prefix).await?;
        }
        if prefix.is_empty() || prefix == format!("{}/", node.roster().station_of(node.id()).name) {
            let orphans = node.orphans(true).await.len() as u64;
            objects +=
                node.write_off_saved().await? + node.write_off_vanished() + node.take_orphans().max(orphans);
        }
        // The count of copies is not kept by station.
        if prefix.is_empty() {
            node.alerts().clear(blindmesh_node::Fault::SentWhole);
            let (before, was_cloned) = (node.status().objects.lost, node.write_off_clone());
            ensure!(
                node.write_off()
                    || has_done_any
                    || objects > 0
                    || was_cloned
                    || node.role() == blindmesh_node::Role::Gateway,
                "to tell what is lost, this node must be running and every archive must answer: \
                 bring back those that do not, or remove them"
            );
            node.wait_for_commit().await?;
            objects += node.status().objects.lost.saturating_sub(before);
        }
        Ok(objects)
    }
}
