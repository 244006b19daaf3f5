//! The commands that change the roster after enrolment. All work offline, and use the network if
//! they can: to learn the latest before they act, and to pass on what they did.

mod deeds;
pub mod keep;
pub mod recover;
pub mod remove;
pub mod retract;
mod salvage;
pub mod settle;
pub mod trust;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, IsTerminal, Write};
use std::time::Duration;

use anyhow::{Result, bail};
use blindmesh_node::admin::Described;
use blindmesh_node::{Node, Role};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::{Context, usage};
use crate::local::{Call, Caller};
use crate::output::{COMMAND, WARN, count, paint, say_json, short};
use crate::settings;

/// Longer lists of gateways and archives are only counted.
const MAX_NAMES_SHOWN: usize = 12;
const SEE_ALL: &str = "... (--dry-run --json lists all)";

/// How long a command may spend on the network.
#[derive(clap::Args, Clone, Copy, Serialize, Deserialize)]
pub struct Syncing {
    /// How long to try to sync, before and after. With 0s, do not touch the network
    #[arg(long, value_name = "TIME", default_value = "5s", value_parser = settings::duration)]
    sync_timeout: Duration,
}

/// How the operator agrees to a plan.
#[derive(clap::Args, Clone, Copy, Serialize, Deserialize)]
pub struct Consent {
    /// Do not ask. Without a terminal, nothing is done unless you give this
    #[arg(long, short)]
    yes: bool,
    /// Show what would happen, and change nothing
    #[arg(long, conflicts_with = "yes")]
    dry_run: bool,
}

/// A plan or an outcome, and whether this laptop was in step with the archives at the time.
#[derive(Serialize, Deserialize)]
pub struct Report<T> {
    #[serde(flatten)]
    what: T,
    synced: bool,
    /// A laptop that is out can no longer sync.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_out: bool,
}

/// The replies of a call that waits for consent between its plan and its work.
#[derive(Serialize, Deserialize)]
pub enum Step<Plan, Outcome> {
    Planned(Report<Plan>),
    Done(Report<Outcome>),
}

impl Syncing {
    fn client(self, context: &Context) -> Result<crate::local::Client> {
        let client = context.client()?;
        if !self.sync_timeout.is_zero() {
            client.go_online()?;
        }
        Ok(client)
    }

    /// Whether the node got in step with the archives in time.
    async fn sync(self, node: &Node) -> bool {
        !self.sync_timeout.is_zero()
            && matches!(tokio::time::timeout(self.sync_timeout, node.exchange()).await, Ok(Ok(())))
    }

    /// Whether it has also heard of all that is replicated. A plan that chooses what to trust needs that.
    async fn hear_all(self, node: &Node) -> bool {
        matches!(tokio::time::timeout(self.sync_timeout, node.hear_all()).await, Ok(Ok(true)))
    }

    /// Passes on what was done, unless the archives have only just proved to be out of reach.
    async fn deliver<T>(self, node: &Node, was_synced: bool, what: T) -> Report<T> {
        let synced = was_synced && self.sync(node).await;
        Report { what, synced, is_out: node.roster().member(node.id()).is_none() }
    }
}

impl Consent {
    /// Makes the call, shows its plan, and asks. `None` after a dry run.
    fn obtain<C, Plan, Outcome>(
        self,
        context: &Context,
        syncing: Syncing,
        call: &C,
        show: impl FnOnce(&mut dyn Write, &Plan) -> io::Result<()>,
    ) -> Result<Option<Report<Outcome>>>
    where
        C: Call<Reply = Step<Plan, Outcome>>,
        Plan: Serialize + DeserializeOwned,
        Outcome: Serialize + DeserializeOwned,
    {
        if self.asks() && !io::stdin().is_terminal() {
            return Err(usage(
                "this must be confirmed, and there is no terminal to ask on. Read what it would do with --dry-run, and then add --yes",
            ));
        }
        let client = syncing.client(context)?;
        let (mut answer, mut steps) = client.converse(call)?;
        let Some(Step::Planned(plan)) = steps.next()? else { bail!("the node sent no plan") };
        if !context.json || self.asks() {
            let mut err = anstream::stderr();
            show(&mut err, &plan.what)?;
            if !plan.synced {
                writeln!(
                    err,
                    "{} so it does not know of the latest data or of other admins' changes.",
                    paint(WARN, "This laptop could not sync,")
                )?;
            }
        }
        if self.dry_run {
            if context.json {
                say_json(&plan)?;
            }
            return Ok(None);
        }
        if self.asks() && !confirm()? {
            bail!("nothing was changed");
        }
        answer.message(&true).and_then(|()| answer.flush())?;
        let Step::Done(outcome) = steps.only()? else { bail!("the node sent a second plan") };
        Ok(Some(outcome))
    }

    fn asks(self) -> bool {
        !self.yes && !self.dry_run
    }
}

/// Beside the node: sends the plan, and returns only if the operator agrees to it.
async fn await_consent<Plan: Serialize + Sync>(caller: &mut Caller, what: Plan, synced: bool) -> Result<()> {
    caller.output.message(&Step::<Plan, ()>::Planned(Report { what, synced, is_out: false })).await?;
    caller.output.flush().await?;
    match caller.input.message().await? {
        Some(true) => Ok(()),
        _ => bail!("nothing was changed"),
    }
}

fn confirm() -> io::Result<bool> {
    write!(io::stderr(), "Go ahead? [y/N] ")?;
    let mut answer = String::new();
    io::stdin().read_line(&mut answer)?;
    Ok(matches!(answer.trim().to_lowercase().as_str(), "y" | "yes"))
}

impl<T: Serialize> Report<T> {
    /// Prints the outcome, and for people also whether the mesh has heard of it.
    fn print(&self, context: &Context, for_people: impl FnOnce(&T) -> io::Result<()>) -> Result<()> {
        if context.json {
            return Ok(say_json(self)?);
        }
        for_people(&self.what)?;
        if self.is_out {
            let members = paint(COMMAND, "blindmesh members");
            writeln!(
                anstream::stderr(),
                "This laptop is out of the mesh now. Run {members} on another machine to check that the change has arrived. If it has not, make it again on another admin's laptop."
            )?;
        } else if !self.synced {
            let (warning, sync) =
                (paint(WARN, "The archives may not have this yet."), paint(COMMAND, "blindmesh sync"));
            writeln!(
                anstream::stderr(),
                "{warning} The change is stored on this laptop, and is sent at the next {sync}"
            )?;
        }
        Ok(())
    }
}

/// The machines of one list in a plan.
fn pick(all: &[Described], list: &[(Role, String)]) -> Vec<Described> {
    let names: BTreeSet<_> = list.iter().map(|(_, name)| name).collect();
    all.iter().filter(|machine| names.contains(&machine.name)).cloned().collect()
}

/// A heading, and under it a line for each role and admitter. Analysts can read, so each is always named.
fn show_machines(out: &mut dyn Write, heading: &str, machines: &[Described]) -> io::Result<()> {
    show_names(out, heading, machines, MAX_NAMES_SHOWN)
}

/// For a list in which one wrong name would do harm, however long it is.
fn show_every_machine(out: &mut dyn Write, heading: &str, machines: &[Described]) -> io::Result<()> {
    show_names(out, heading, machines, usize::MAX)
}

fn show_names(out: &mut dyn Write, heading: &str, machines: &[Described], most: usize) -> io::Result<()> {
    if !machines.is_empty() {
        writeln!(out, "{heading}")?;
    }
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for Described { role, name, id, admitted_by } in machines {
        groups.entry((Reverse(*role), admitted_by)).or_default().push(format!("{name} ({})", short(*id)));
    }
    for ((Reverse(role), admitter), names) in groups {
        let shown = if role == Role::Analyst { names.len() } else { names.len().min(most) };
        let more = if shown < names.len() { format!(", {SEE_ALL}") } else { String::new() };
        let how_many = count(names.len() as u64, role.as_str());
        writeln!(out, "  {how_many}, admitted by {admitter}: {}{more}", names[..shown].join(", "))?;
    }
    Ok(())
}
