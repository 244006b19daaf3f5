//! `status`: what is wrong first, and then the figures.

use std::fmt::Display;
use std::time::{Duration, Instant};
use std::{io, thread};

use anyhow::{Result, bail};
use blindmesh_node::{Fault, Node, Role, State, Status};
use serde::{Deserialize, Serialize};

use super::{Context, Unhealthy};
use crate::folder::OthersAndStopped;
use crate::local::{Call, Caller, Failure};
use crate::output::{
    BAD, BOLD, DIM, GOOD, WARN, count, number, paint, printable, say, say_json, short, size,
};
use crate::settings;

/// `--json` names them all.
const MAX_NAMES: usize = 12;
/// How often `--check` asks a node that has yet to find out.
const ASK_AGAIN: Duration = Duration::from_millis(250);

#[derive(clap::Args)]
pub struct Args {
    /// Exit 3 on any alert, and if the node is not running or cannot tell
    #[arg(long)]
    check: bool,
    /// Fail if the node takes longer than this to answer
    #[arg(long, value_name = "TIME", value_parser = settings::duration, default_value = "1m")]
    timeout: Duration,
}

#[derive(Serialize, Deserialize)]
pub struct Report;

impl Args {
    pub fn run(self, context: &Context) -> Result<()> {
        let client = match context.client() {
            Err(error) if self.check && error.is::<OthersAndStopped>() => {
                bail!(Failure { message: error.to_string(), is_lack: true })
            }
            client => client?,
        };
        let began = Instant::now();
        let mut status = client.ask_within(&Report, Some(self.timeout))?;
        while self.check && client.is_running() && will_know_soon(&status) && began.elapsed() < self.timeout {
            thread::sleep(ASK_AGAIN);
            status = client.ask_within(&Report, Some(self.timeout))?;
        }
        if !client.is_running() {
            // Another command may have taken the stand-in online.
            status.engine.state = State::Stopped;
        }
        if self.check && status.state == State::Stopped {
            status.engine.alerts.push(Fault::Stopped.into());
        }
        if self.check && status.alerts.is_empty() && status.unsure.is_some() {
            status.engine.alerts.push(Fault::Unsure.into());
        }
        print(&status, context.json)?;
        if self.check && !status.alerts.is_empty() { Err(Unhealthy.into()) } else { Ok(()) }
    }
}

fn will_know_soon(status: &Status) -> bool {
    let takes_census = !status.copies.is_empty();
    (takes_census || status.state == State::CatchingUp) && status.alerts.is_empty() && status.unsure.is_some()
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
        say!("  {}", printable(&alert.cure))?;
    }
    let too_few = too_few_archives(status).filter(|_| !status.has_alert(Fault::TooFewArchives));
    let warnings: Vec<_> = too_few.into_iter().chain(not_ready(status)).collect();
    for warning in &warnings {
        say!("{} {warning}", paint(WARN, "!"))?;
    }
    if status.state == State::Ready && status.alerts.is_empty() && warnings.is_empty() {
        say!("{} Nothing is wrong.", paint(GOOD, "✓"))?;
    }
    say!("\n{} ({})", paint(BOLD, &status.name), status.role)?;
    print_objects(status)?;
    print_shares(status)?;
    print_roster(status)?;
    print_link(status)?;
    Ok(print_digests(status)?)
}

pub fn too_few_archives(status: &Status) -> Option<String> {
    let archives = count(status.holders.total as u64, "archive");
    (status.holders.total < 3)
        .then(|| format!("The mesh has {archives}, and data is safe only once three have it. `blindmesh admit --help` says how to add more."))
}

fn not_ready(status: &Status) -> Option<String> {
    let warning = match status.state {
        _ if status.has_alert(Fault::Offline) => return None,
        State::Stopped => {
            "The node is not running, so it cannot count the copies of your data. Start it with `blindmesh run`."
        }
        State::CatchingUp | State::Ready if status.offline => {
            "This machine is offline: no archive has answered yet."
        }
        State::CatchingUp if !status.awaits_list => {
            "The node is catching up, and cannot tell whether all is well until the archives have answered. Its log names any that it cannot reach."
        }
        State::CatchingUp | State::Ready | State::Removed => {
            return Some(format!("This node cannot tell whether all is well: {}.", status.unsure.as_ref()?));
        }
    };
    Some(warning.to_owned())
}

fn print_objects(status: &Status) -> io::Result<()> {
    let (objects, is_running) = (&status.objects, status.state != State::Stopped);
    let held = format!("{} held here", number(objects.held));
    let is_gateway = status.role == Role::Gateway;
    let first = if is_gateway { held } else { format!("{} known, {held}", number(objects.known)) };
    let below_three = if is_running { objects.below_three } else { 0 };
    let rest = [
        (objects.unreplicated, "not yet replicated"),
        (objects.held_back, "of those held back"),
        (below_three, "below three copies"),
        (objects.suspect, "suspect"),
    ];
    row("objects", with_counts(first, &rest))?;
    if is_running && !is_gateway {
        row("archives", format!("{} of {} live", status.holders.live, status.holders.total))?;
    }
    if let Some(reads) = status.reads.filter(|_| is_running) {
        row(
            "reads",
            match (reads.certain, reads.spare) {
                (false, _) => "not certain, since too few archives answer".to_owned(),
                (true, 0) => "certain, and no more archives can be spared".to_owned(),
                (true, spare) => {
                    format!("certain, and {} can be spared", count(spare as u64, "more archive"))
                }
            },
        )?;
    }
    Ok(())
}

fn print_shares(status: &Status) -> io::Result<()> {
    let Some(shares) = status.shares.as_ref().filter(|_| status.state != State::Stopped && !status.offline)
    else {
        return Ok(());
    };
    let kept = |copies: Option<usize>| {
        copies.map_or("a copy on every archive that has room".to_owned(), |it| {
            format!("{it} copies of each object")
        })
    };
    let mut rule = kept(shares.copies);
    if shares.copies_asked != shares.copies {
        rule += &format!(" (within 30 days, {})", kept(shares.copies_asked));
    }
    row("shares", with_counts(rule, &[(shares.short, "short of copies")]))?;

    let archives = || status.archives.iter().filter_map(|it| Some((it, it.share.as_ref()?)));
    if shares.room_bytes > 0 {
        let used = format!("{} used of {}", size(shares.used_bytes), size(shares.room_bytes));
        let used = with_counts(used, &[(archives().filter(|(_, it)| it.full).count() as u64, "full")]);
        let forecast = shares.full_in_days.map_or(String::new(), |days| match days {
            0 => "; at this pace the mesh is full within a day".to_owned(),
            1..730 => format!("; at this pace the mesh is full in {}", count(days, "day")),
            730.. => format!("; at this pace the mesh is full in {} years", number(days / 365)),
        });
        row("room", used + &forecast)?;
    }
    for (archive, share) in archives() {
        let name = &archive.name;
        let is_counted = archive.live && !archive.discounted && status.state == State::Ready;
        if let Some((used, room)) = share.used_bytes.zip(share.room_bytes).filter(|_| *name == status.name) {
            row("room here", format!("{} used of {}", size(used), size(room)))?;
        }
        match share.short {
            _ if !share.draining => {}
            _ if !is_counted => {
                row("draining", format!("{name}, of which this node cannot tell what is left"))?
            }
            0 => row("draining", format!("{name}, which can be removed now"))?,
            left => row("draining", format!("{name}, with {} still to copy", count(left, "object")))?,
        }
    }
    Ok(())
}

/// A gateway is told of the whole set only as it syncs, and forgets that when it stops.
fn print_digests(status: &Status) -> io::Result<()> {
    let (roster, objects) = (short(&status.roster.digest), short(&status.objects.digest));
    if status.role != Role::Gateway {
        return row("digests", format!("roster {roster}, objects {objects}"));
    }
    row("digests", format!("roster {roster}"))?;
    if status.state == State::Ready {
        let known = count(status.objects.known, "object");
        row("last sync", format!("the mesh had {known}, with the digest {objects}"))?;
    }
    Ok(())
}

fn print_roster(status: &Status) -> io::Result<()> {
    let (roster, access, unaware) = (&status.roster, &status.access, &status.unaware_of_removal);
    let members = count(roster.members as u64, "member");
    row("roster", with_counts(members, &[(roster.removed as u64, "removed")]))?;
    if status.state != State::Stopped && !unaware.is_empty() {
        let (named, others) = unaware.split_at(unaware.len().min(MAX_NAMES));
        let named = format!("not yet seen by {}", named.join(", "));
        row("removal", with_counts(named, &[(others.len() as u64, "more")]))?;
    }
    if status.librarian_would_help {
        row(
            "librarian",
            "none. With so long a history, one would make listings and old files quicker: see `blindmesh librarian`",
        )?;
    } else if !status.librarians.is_empty() {
        row("librarian", status.librarians.join(", "))?;
    }
    if access.to_rewrap + access.to_erase > 0 {
        let hint = if access.to_rewrap > 0 && status.roster.generation.is_none() {
            " (run `blindmesh sync` on an admin's laptop, to make a new key and lock old data with it)"
        } else if access.to_rewrap > 0 {
            " (leave `blindmesh run` going on a laptop, to lock old data with the new key)"
        } else {
            ""
        };
        let (to_rewrap, to_erase) = (number(access.to_rewrap), number(access.to_erase));
        row("rewrap", format!("{to_rewrap} to rewrap{hint}, {to_erase} to erase"))?;
    }
    Ok(())
}

fn print_link(status: &Status) -> io::Result<()> {
    let link = &status.link;
    if status.state != State::Stopped {
        let (sent, received) = (size(link.sent), size(link.received));
        row("link", format!("{sent} sent and {received} received since it started"))?;
    }
    let spent = size(link.spending.spent);
    match link.spending.budget {
        Some(budget) => row("this month", format!("{spent} spent, of {}", size(budget))),
        None if status.role == Role::Gateway => row("this month", format!("{spent} spent")),
        None => Ok(()),
    }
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
    const IS_TIMELESS: bool = true;
    type Reply = Status;

    async fn serve(self, node: &Node, caller: &mut Caller) -> Result<()> {
        caller.output.message(&node.status()).await
    }
}
