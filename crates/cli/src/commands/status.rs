//! `status`: what is wrong first, and then the figures.

use std::fmt::Display;
use std::io;

use anyhow::Result;
use blindmesh_node::{Node, Role, State, Status};
use serde::{Deserialize, Serialize};

use super::{Context, Unhealthy};
use crate::local::{Call, Caller};
use crate::output::{
    BAD, BOLD, DIM, GOOD, WARN, count, number, paint, printable, say, say_json, short, size,
};

/// `--json` names them all.
const MAX_NAMES: usize = 12;

#[derive(clap::Args)]
pub struct Args {
    /// Exit 3 on any alert
    #[arg(long)]
    check: bool,
}

#[derive(Serialize, Deserialize)]
pub struct Report;

impl Args {
    pub fn run(self, context: &Context) -> Result<()> {
        let status = context.client()?.ask(&Report)?;
        print(&status, context.json)?;
        if self.check && !status.alerts.is_empty() { Err(Unhealthy.into()) } else { Ok(()) }
    }
}

pub fn print(status: &Status, json: bool) -> Result<()> {
    if json {
        return Ok(say_json(status)?);
    }
    for alert in &status.alerts {
        say!(
            "{} {} {}",
            paint(BAD, "✗"),
            printable(&alert.message),
            paint(DIM, format!("[{}]", alert.code))
        )?;
    }
    if status.holders.total < 3 {
        let archives = count(status.holders.total as u64, "archive");
        say!(
            "{} The mesh has {archives}, and replicating takes three. See: blindmesh admit --help",
            paint(WARN, "!")
        )?;
    }
    match status.state {
        State::Stopped => {
            say!("{} Not running, so it cannot count live copies. Start it: blindmesh run", paint(WARN, "!"))?
        }
        State::CatchingUp => {
            say!("{} Catching up: it must hear from the archives before it publishes.", paint(WARN, "!"))?
        }
        State::Ready if status.alerts.is_empty() && status.holders.total >= 3 => {
            say!("{} Nothing is wrong.", paint(GOOD, "✓"))?
        }
        State::Ready | State::Removed => {}
    }
    say!("\n{} ({})", paint(BOLD, &status.name), status.role)?;
    Ok(print_figures(status)?)
}

fn print_figures(status: &Status) -> io::Result<()> {
    let (objects, roster, access, link) = (&status.objects, &status.roster, &status.access, &status.link);
    let is_running = status.state != State::Stopped;
    let known = format!("{} known, {} held here", number(objects.known), number(objects.held));
    let below_three = if is_running { objects.below_three } else { 0 };
    let rest = [
        (objects.unreplicated, "not yet replicated"),
        (below_three, "below three copies"),
        (objects.suspect, "suspect"),
    ];
    row("objects", with_counts(known, &rest))?;
    if is_running && status.role != Role::Gateway {
        row("archives", format!("{} of {} live", status.holders.live, status.holders.total))?;
    }
    row(
        "roster",
        with_counts(count(roster.members as u64, "member"), &[(roster.removed as u64, "removed")]),
    )?;
    if is_running && !status.unaware_of_removal.is_empty() {
        let (named, others) =
            status.unaware_of_removal.split_at(status.unaware_of_removal.len().min(MAX_NAMES));
        row(
            "removal",
            with_counts(format!("not yet seen by {}", named.join(", ")), &[(others.len() as u64, "more")]),
        )?;
    }
    if access.to_rewrap + access.to_erase > 0 {
        row(
            "rewrap",
            format!("{} to rewrap, {} to erase", number(access.to_rewrap), number(access.to_erase)),
        )?;
    }
    if is_running {
        row(
            "link",
            format!("{} sent and {} received since it started", size(link.sent), size(link.received)),
        )?;
    }
    match link.spending.budget {
        Some(budget) => {
            row("this month", format!("{} spent, of {}", size(link.spending.spent), size(budget)))?
        }
        None if status.role == Role::Gateway => {
            row("this month", format!("{} spent", size(link.spending.spent)))?
        }
        None => {}
    }
    row("digests", format!("roster {}, objects {}", short(&roster.digest), short(&objects.digest)))
}

/// `first`, and each of the counts that is not zero.
fn with_counts(first: String, counts: &[(u64, &str)]) -> String {
    counts
        .iter()
        .filter(|(n, _)| *n > 0)
        .fold(first, |line, (n, what)| format!("{line}, {} {what}", number(*n)))
}

fn row(label: &str, value: impl Display) -> io::Result<()> {
    say!("  {:<10}  {value}", paint(DIM, label))
}

impl Call for Report {
    const NAME: &str = "status";
    type Reply = Status;

    async fn serve(self, node: &Node, caller: &mut Caller) -> Result<()> {
        caller.output.message(&node.status()).await
    }
}
