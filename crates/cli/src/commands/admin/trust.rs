//! `vouch`, and the flags that say how much of a machine's log to trust.

use std::io::{self, Write};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Result, ensure};
use blindmesh_node::admin::{Cutoff, SuspectFile, Tally};
use blindmesh_node::{BatchId, Node, ObjectId};
use serde::{Deserialize, Serialize};

use super::{Facts, MAX_NAMES_SHOWN, Report, Syncing};
use crate::commands::Context;
use crate::local::{Call, Caller};
use crate::output::{GOOD, count, number, paint, printable, say, time};
use crate::selection::moment_ns;

/// A time that was read off another clock may be this far ahead of this one.
const CLOCKS_APART: Duration = Duration::from_secs(300);

#[derive(clap::Args, Clone, Default, Serialize, Deserialize)]
#[group(multiple = false)]
pub struct CutoffFlags {
    /// Trust only what it saved before this, as its own clock and two archives say: 2027-01-04T09:30:00Z, or 3d for three days ago
    #[arg(long, value_name = "TIME", value_parser = past_moment_ns)]
    trust_before: Option<u64>,
    /// Trust only this object, and what it had saved before it. No false clock gets past this
    #[arg(long, value_name = "ID")]
    trust_through: Option<ObjectId>,
    /// Trust this stretch of its history. The flags above list such ids when they cannot tell which you mean
    #[arg(long, value_name = "ID")]
    #[serde(default)]
    trust_batch: Vec<BatchId>,
    /// Trust nothing that it wrote
    #[arg(long)]
    trust_nothing: bool,
}

#[derive(clap::Args, Serialize, Deserialize)]
#[command(mut_arg("trust_nothing", |flag| flag.hide(true)))]
pub struct Vouch {
    /// The machine that was removed
    #[arg(value_name = "NAME|ID")]
    machine: String,
    #[command(flatten)]
    cutoff: CutoffFlags,
    #[command(flatten)]
    syncing: Syncing,
}

impl CutoffFlags {
    /// As `--trust-before` would give.
    pub fn before(time: &str) -> Result<Self> {
        Ok(Self { trust_before: Some(past_moment_ns(time)?), ..Self::default() })
    }

    /// Says how a time was understood, if one was given.
    pub fn show_moment(&self, out: &mut dyn Write) -> io::Result<()> {
        self.trust_before.map_or(Ok(()), |time_ns| {
            writeln!(
                out,
                "This trusts what was saved before {} UTC, by the machine's own clock.",
                time(time_ns)
            )
        })
    }

    pub fn cutoff(&self) -> Cutoff {
        match *self {
            Self { trust_before: Some(time_ns), .. } => Cutoff::Before { time_ns },
            Self { trust_through: Some(id), .. } => Cutoff::Through(id),
            Self { trust_nothing: true, .. } => Cutoff::Nothing,
            _ if self.trust_batch.is_empty() => Cutoff::default(),
            _ => Cutoff::Batches(self.trust_batch.clone()),
        }
    }
}

impl Vouch {
    pub fn run(self, context: &Context) -> Result<()> {
        self.syncing.client(context)?.ask(&self)?.print(
            context,
            |tally @ Tally { name, trusted, suspect, .. }| {
                let (trusted, suspect) = (count(*trusted, "object"), number(*suspect));
                say!("{} for {name}: {trusted} trusted, {suspect} still suspect.", paint(GOOD, "Vouched"))?;
                self.cutoff.show_moment(&mut anstream::stdout())?;
                show_suspect_files(&mut anstream::stdout(), tally)
            },
        )
    }
}

impl Call for Vouch {
    const NAME: &str = "vouch";
    type Reply = Report<Tally>;

    async fn serve(self, node: &Node, caller: &mut Caller) -> Result<()> {
        let change = self.syncing.begin(node, Facts::AsShown).await;
        let tally =
            node.admin().vouch(&self.machine, &self.cutoff.cutoff(), self.syncing.sync_timeout).await?;
        caller.output.message(&change.deliver(tally).await).await
    }
}

/// A line for each of the first few files that a choice leaves suspect.
pub fn show_suspect_files(out: &mut dyn Write, tally: &Tally) -> io::Result<()> {
    let Some(files) = &tally.suspect_files else {
        return match tally.suspect {
            0 => Ok(()),
            _ => writeln!(
                out,
                "    This laptop cannot name those files now. `blindmesh ls --objects` marks them."
            ),
        };
    };
    for SuspectFile { name, suspect, trusted } in files.files.iter().take(MAX_NAMES_SHOWN) {
        let extent = match trusted {
            0 => "all of it is suspect".to_owned(),
            _ => format!(
                "suspect in {} of its {} versions or parts",
                number(*suspect),
                number(suspect + trusted)
            ),
        };
        let unnamed = if name.ends_with('/') { "(sealed)" } else { "" };
        writeln!(out, "    {}{unnamed}: {extent}", printable(name))?;
    }
    match files.count.saturating_sub(MAX_NAMES_SHOWN as u64) {
        0 => Ok(()),
        more => writeln!(out, "    ... and {} (--json lists up to 1,000)", count(more, "more file")),
    }
}

fn past_moment_ns(text: &str) -> Result<u64> {
    let time_ns = moment_ns(text, Duration::ZERO)?;
    ensure!(
        UNIX_EPOCH + Duration::from_nanos(time_ns) <= SystemTime::now() + CLOCKS_APART,
        "{} UTC is yet to come. A time with no zone, such as +02:00, is in UTC. If that machine's clock was ahead, use --trust-through",
        time(time_ns)
    );
    Ok(time_ns)
}
