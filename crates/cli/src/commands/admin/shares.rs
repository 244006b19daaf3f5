//! `copies` and `drain`.

use std::io::{self, Write};
use std::time::Duration;

use anyhow::{Context as _, Result, ensure};
use blindmesh_node::admin::CopiesOutline;
use blindmesh_node::{MachineId, Node, State};
use blindmesh_roster::limits::COPIES_ALLOWED;
use serde::{Deserialize, Serialize};

use super::{Consent, Facts, Report, Step, Syncing};
use crate::commands::Context;
use crate::local::{Call, Caller};
use crate::output::{COMMAND, GOOD, WARN, count, paint, say, spinner};
use crate::settings;

/// How often `drain --wait` counts again.
const COUNT_EVERY: Duration = Duration::from_secs(1);

#[derive(clap::Args, Serialize, Deserialize)]
pub struct Copies {
    /// From 3 to 32, and 6 is recommended. With `all`, every archive that has room keeps everything
    #[arg(value_name = "K|all", value_parser = number_of_copies)]
    copies: NumberOfCopies,
    #[command(flatten)]
    consent: Consent,
    #[command(flatten)]
    syncing: Syncing,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct NumberOfCopies(Option<u8>);

#[derive(clap::Args, Serialize, Deserialize)]
pub struct Drain {
    /// The archive
    #[arg(value_name = "NAME|ID")]
    archive: String,
    /// Have its copies count again, and let it take new data
    #[arg(long)]
    undo: bool,
    /// Wait until the other archives have all that it holds
    #[arg(long, conflicts_with = "undo")]
    wait: bool,
    /// Give up waiting after this long. The drain goes on
    #[arg(long, value_name = "TIME", value_parser = settings::duration, requires = "wait")]
    timeout: Option<Duration>,
    #[command(flatten)]
    syncing: Syncing,
}

#[derive(Serialize, Deserialize)]
pub struct Drained {
    archive: String,
    draining: bool,
    /// How many of its objects the others have yet to copy. `None` if this laptop cannot tell.
    left: Option<u64>,
}

fn number_of_copies(text: &str) -> Result<NumberOfCopies> {
    if text == "all" {
        return Ok(NumberOfCopies(None));
    }
    let (least, most) = COPIES_ALLOWED.into_inner();
    let copies = text.parse().ok().filter(|copies| COPIES_ALLOWED.contains(copies));
    Ok(NumberOfCopies(Some(
        copies.with_context(|| format!("expected a number from {least} to {most}, or `all`"))?,
    )))
}

impl Copies {
    pub fn run(self, context: &Context) -> Result<()> {
        let Some(report) = self.consent.obtain(context, self.syncing, &self, show)? else { return Ok(()) };
        report.print(context, |outline: &CopiesOutline| match outline.copies {
            Some(copies) => say!("{} the number of copies to {copies}.", paint(GOOD, "Set")),
            None => say!("{} the archives to keep everything.", paint(GOOD, "Set")),
        })
    }
}

fn show(out: &mut dyn Write, outline: &CopiesOutline) -> io::Result<()> {
    let archives = count(outline.archives as u64, "archive");
    match outline.copies {
        Some(copies) => writeln!(
            out,
            "Each new object will be kept on {copies} archives, and the mesh has {archives}. Nothing is deleted, so old data stays where it is."
        )?,
        None => writeln!(out, "Every archive will fetch everything, as far as its room goes.")?,
    }
    if outline.copies.is_some() && !outline.without_room.is_empty() {
        let warning = paint(WARN, "These have declared no --room, so they still keep everything:");
        writeln!(out, "{warning} {}", outline.without_room.join(", "))?;
    }
    if outline.copies.map(usize::from) == outline.before {
        writeln!(out, "The roster asks for that already.")
    } else if outline.at_once {
        writeln!(out, "The mesh holds no data, so this takes effect at once.")
    } else {
        writeln!(
            out,
            "This takes effect in 30 days. The alert shares_changing stands until then, in case a thief did it."
        )
    }
}

impl Call for Copies {
    const NAME: &str = "copies";
    type Reply = Step<CopiesOutline, CopiesOutline>;

    async fn serve(self, node: &Node, caller: &mut Caller) -> Result<()> {
        let change = self.syncing.begin(node, Facts::Fresh).await;
        let outline = node.admin().outline_copies(self.copies.0)?;
        change.await_consent(caller, outline.clone()).await?;
        node.admin().set_copies(outline.copies).await?;
        caller.output.message(&Self::Reply::Done(change.deliver(outline).await)).await
    }
}

impl Drain {
    pub fn run(self, context: &Context) -> Result<()> {
        let waiting = self.wait.then(|| spinner("Draining"));
        let report = self.syncing.client(context)?.ask(&self)?;
        drop(waiting);
        report.print(context, |Drained { archive, draining, left }| match left {
            _ if !draining => say!("{} {archive}.", paint(GOOD, "No longer draining")),
            Some(0) => {
                let remove = paint(COMMAND, format!("blindmesh remove {archive} --not-stolen"));
                say!("{} {archive}: the others have all that it holds. Next: {remove}", paint(GOOD, "Drained"))
            }
            Some(left) => say!(
                "{} {archive}, with {} still to copy. Leave it running. `blindmesh status` shows what is left.",
                paint(GOOD, "Draining"),
                count(*left, "object")
            ),
            None => say!(
                "{} {archive}. This laptop does not hear it, and so cannot tell what is left.",
                paint(GOOD, "Draining")
            ),
        })?;
        ensure!(
            !self.wait || report.what.left == Some(0),
            "timed out, and the drain goes on: see `blindmesh status`"
        );
        Ok(())
    }
}

impl Call for Drain {
    const NAME: &str = "drain";
    type Reply = Report<Drained>;

    async fn serve(self, node: &Node, caller: &mut Caller) -> Result<()> {
        ensure!(
            !self.wait || !self.syncing.sync_timeout.is_zero(),
            "--wait needs the network, so it cannot go with --sync-timeout 0s"
        );
        let change = self.syncing.begin(node, Facts::Fresh).await;
        let id = node.admin().drain(&self.archive, !self.undo).await?;
        let drained =
            Drained { archive: node.roster().name_of(id).to_string(), draining: !self.undo, left: None };
        let mut report = change.deliver(drained).await;
        let began = tokio::time::Instant::now();
        loop {
            report.what.left = match objects_left(node, id) {
                // That count takes a fork's other side, or a sleeper, for a copy. `remove` does not.
                Some(0) if !self.undo => node.admin().objects_resting_on(id).await,
                left => left,
            };
            let is_out_of_time = self.timeout.is_some_and(|timeout| began.elapsed() >= timeout);
            if !self.wait || report.what.left == Some(0) || is_out_of_time {
                return caller.output.message(&report).await;
            }
            tokio::time::sleep(COUNT_EVERY).await;
        }
    }
}

fn objects_left(node: &Node, archive: MachineId) -> Option<u64> {
    let status = node.status();
    let heard = status.archives.iter().find(|it| it.id == archive && it.live && !it.discounted)?;
    heard.share.as_ref().map(|share| share.short).filter(|_| status.state == State::Ready)
}
