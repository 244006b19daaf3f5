//! The commands that change the roster after enrolment. All work offline, and use the network if
//! they can: to learn the latest before they act, and to pass on what they did.

pub mod charter;
mod deeds;
pub mod keep;
pub mod librarian;
pub mod recover;
pub mod remove;
pub mod retract;
mod salvage;
pub mod settle;
pub mod shares;
pub mod trust;
pub mod write_off;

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
    /// Whether a quorum of the archives has the change. A plan has none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    announced: Option<bool>,
    /// A laptop that is out can no longer sync.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_out: bool,
    /// The archives that run a release with another protocol, and so cannot hear of it.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    other_version: Vec<String>,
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

    /// Every change begins here: it comes after those of earlier commands, and on the facts that it asks for.
    async fn begin(self, node: &Node, facts: Facts) -> Change<'_> {
        node.admin().finish_earlier_changes().await;
        let mut change = Change { node, syncing: self, is_in_reach: true, is_informed: true };
        if facts != Facts::AsShown {
            change.is_in_reach = self.sync(node).await;
            change.is_informed = change.is_in_reach;
        }
        if facts == Facts::AllThatIsReplicated && change.is_in_reach {
            let heard = tokio::time::timeout(self.sync_timeout, node.hear_all()).await;
            change.is_informed = matches!(heard, Ok(Ok(true)));
        }
        change
    }

    /// Whether the node got in step with the archives in time.
    async fn sync(self, node: &Node) -> bool {
        !self.sync_timeout.is_zero()
            && matches!(tokio::time::timeout(self.sync_timeout, node.exchange()).await, Ok(Ok(())))
    }
}

/// What a change rests on.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Facts {
    /// The roster that the archives have now.
    Fresh,
    /// That, and every replicated object. A plan that chooses what to trust needs this.
    AllThatIsReplicated,
    /// What the operator could look at before the command. "Trust them all" must not take in what arrives only now.
    AsShown,
}

/// A change that has begun, beside the node. Only this makes a [`Report`], so no command can leave its beginning out.
struct Change<'a> {
    node: &'a Node,
    syncing: Syncing,
    is_in_reach: bool,
    /// Whether it has the facts that it asked for.
    is_informed: bool,
}

impl Change<'_> {
    /// Sends the plan, and returns only if the operator agrees to it.
    async fn await_consent<Plan: Serialize + Sync>(&self, caller: &mut Caller, what: Plan) -> Result<()> {
        let plan = Report {
            what,
            synced: self.is_informed,
            announced: None,
            is_out: false,
            other_version: Vec::new(),
        };
        caller.output.message(&Step::<Plan, ()>::Planned(plan)).await?;
        caller.output.flush().await?;
        match caller.input.message().await? {
            Some(true) => Ok(()),
            _ => bail!("nothing was changed"),
        }
    }

    /// Passes on what was done, unless the archives have only just proved to be out of reach.
    async fn deliver<T>(self, what: T) -> Report<T> {
        let synced = self.is_in_reach && self.syncing.sync(self.node).await;
        let announced = synced && self.node.admin().announce_roster(self.syncing.sync_timeout).await;
        Report {
            what,
            synced,
            announced: Some(announced),
            is_out: self.node.roster().member(self.node.id()).is_none(),
            other_version: self.node.admin().archives_of_other_protocols(),
        }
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

fn confirm() -> io::Result<bool> {
    Ok(matches!(ask("Go ahead? [y/N]")?.to_lowercase().as_str(), "y" | "yes"))
}

/// The operator's answer, which is empty at the end of the input.
fn ask(question: &str) -> io::Result<String> {
    write!(io::stderr(), "{question} ")?;
    let mut answer = String::new();
    io::stdin().read_line(&mut answer)?;
    Ok(answer.trim().to_owned())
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
        } else if self.announced == Some(false) {
            writeln!(
                anstream::stderr(),
                "{} Those that answered have it, and pass it on to the rest when they can.",
                paint(WARN, "Too few archives have this yet for every machine to be sure of hearing of it.")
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
        let shown = if role.reads() { names.len() } else { names.len().min(most) };
        let more = if shown < names.len() { format!(", {SEE_ALL}") } else { String::new() };
        let how_many = count(names.len() as u64, role.as_str());
        writeln!(out, "  {how_many}, admitted by {admitter}: {}{more}", names[..shown].join(", "))?;
    }
    Ok(())
}
