//! `recover`: all that the recovery phrase can do.

use std::fs;
use std::io::{self, IsTerminal, Read as _, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context as _, Result, ensure};
use blindmesh_node::admin::{self, Recovered, RecoveryKey, Restated, Restatement, RestatementOutline};
use blindmesh_node::{Folder, Node};
use blindmesh_roster::{Roster, Ticket};
use blindmesh_seal::saturating_usize;
use serde::{Deserialize, Serialize};
use serde_json::json;
use zeroize::Zeroizing;

use super::deeds::show_deeds;
use super::salvage::Read;
use super::{Consent, Facts, Report, Step, Syncing, pick, show_every_machine, show_machines};
use crate::commands::Context;
use crate::local::{Call, Caller};
use crate::output::{COMMAND, GOOD, count, paint, say, say_json, short};

/// Twenty-four words, however they are spaced.
const MAX_PHRASE_BYTES: u64 = 4096;

#[derive(clap::Args)]
pub struct Recover {
    /// A file that holds the 24 words [default: ask, or read standard input]
    #[arg(long, global = true, value_name = "FILE")]
    phrase_file: Option<PathBuf>,
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Read the dataset from archives' folders, with no node. Only a cold store needs a network
    Read(Read),
    /// Make this machine a new admin analyst, when every admin's laptop is lost
    Join(Join),
    /// Say who stays in the mesh, undoing what a stolen admin has done
    Restate(RestateFlags),
    /// Give analysts back the keys to objects that only the phrase can open
    Keys(Syncing),
}

#[derive(clap::Args)]
struct Join {
    /// This machine's name in the roster
    #[arg(long)]
    name: String,
    /// Where to find a roster: any member's --dir, a copy of its identity/roster, or a ticket
    #[arg(long, value_name = "PATH")]
    from: PathBuf,
    #[command(flatten)]
    syncing: Syncing,
}

#[derive(clap::Args, Clone, Serialize, Deserialize)]
struct RestateFlags {
    /// Leave out this stolen or lost machine and the analysts that it admitted
    #[arg(long, value_name = "NAME")]
    without: Vec<String>,
    /// Keep this machine in the mesh, or bring it back if it was removed
    #[arg(long, value_name = "NAME")]
    keep: Vec<String>,
    // Brings back at once all that a thief removed; there is no figure for that. Off, since it also brings
    // back a stolen machine that the admin had rightly removed. Give it when you know each that is named to
    // be honest. See journal/administration.md.
    /// Bring back the machines that those left out had removed, even before the theft
    #[arg(long)]
    undo_removals: bool,
    // Keeps an honest admin's retractions, vouchings and allowances; there is no figure for that. Off, since
    // a thief's would be kept with them. Give it when the laptop was retired, and not stolen. See
    // journal/trust.md.
    /// Keep what the admins left out retracted, brought back, trusted, allowed and settled. It ends otherwise
    #[arg(long)]
    #[serde(default)]
    keep_deeds: bool,
    #[command(flatten)]
    consent: Consent,
    #[command(flatten)]
    syncing: Syncing,
}

#[derive(Serialize, Deserialize)]
pub struct Restate {
    phrase: Zeroizing<String>,
    flags: RestateFlags,
}

#[derive(Serialize, Deserialize)]
pub struct Keys {
    phrase: Zeroizing<String>,
    syncing: Syncing,
}

impl Recover {
    pub fn run(self, context: &Context) -> Result<()> {
        let phrase = read_phrase(self.phrase_file.as_deref())?;
        let recovery = RecoveryKey::from_phrase(&phrase)?;
        match self.action {
            Action::Read(read) => read.run(recovery, context.json),
            Action::Join(join) => join.run(&recovery, context),
            Action::Restate(flags) => Restate { phrase, flags }.run(context),
            Action::Keys(syncing) => Keys { phrase, syncing }.run(context),
        }
    }
}

/// Never from an argument, which other users can see and shells remember.
pub(super) fn read_phrase(file: Option<&Path>) -> Result<Zeroizing<String>> {
    let source: Box<dyn io::Read> = match file {
        Some(path) => {
            Box::new(fs::File::open(path).with_context(|| format!("cannot read {}", path.display()))?)
        }
        None if io::stdin().is_terminal() => {
            return Ok(rpassword::prompt_password("Recovery phrase: ")?.into());
        }
        None => Box::new(io::stdin()),
    };
    let mut bytes = Zeroizing::new(Vec::with_capacity(saturating_usize(MAX_PHRASE_BYTES)));
    source.take(MAX_PHRASE_BYTES).read_to_end(&mut bytes).context("cannot read the recovery phrase")?;
    Ok(crate::text::decode(&bytes).context("cannot read the recovery phrase")?.into())
}

impl Join {
    fn run(&self, recovery: &RecoveryKey, context: &Context) -> Result<()> {
        let joined = admin::rejoin(
            &crate::folder::unlock(&context.folder)?,
            &self.name,
            recovery,
            self.roster(recovery)?,
        )?;
        let keys = Keys { phrase: recovery.phrase(), syncing: self.syncing };
        // The machine has joined whether or not an archive can be reached just now.
        let synced = self.syncing.client(context)?.ask(&keys).is_ok_and(|report| report.synced);
        ensure!(
            admin::roster_in(&context.folder, recovery)?.member(joined.id).is_some(),
            "that roster was older than a restatement, which leaves this laptop out. It has the later roster now: run \
             this again with another --dir and --name, and with --from {}",
            context.folder.path().display()
        );
        if context.json {
            return Ok(say_json(&json!({"mesh": joined.mesh, "name": joined.name, "synced": synced}))?);
        }
        say!("{} mesh {} as the admin {}.", paint(GOOD, "Joined"), short(joined.mesh), joined.name)?;
        if !synced {
            say!(
                "It has not caught up yet. To read the history, run {}",
                paint(COMMAND, "blindmesh recover keys")
            )?;
        }
        Ok(say!("Next, for each laptop that was lost: {}", paint(COMMAND, "blindmesh remove NAME"))?)
    }

    fn roster(&self, recovery: &RecoveryKey) -> Result<Roster> {
        if self.from.is_dir() {
            return Ok(admin::roster_in(&Folder::new(&self.from), recovery)?);
        }
        let bytes = fs::read(&self.from).with_context(|| format!("cannot read {}", self.from.display()))?;
        let ticket = crate::text::decode_lossily(&bytes).parse::<Ticket>().ok();
        let roster = ticket
            .map(|ticket| ticket.roster)
            .or_else(|| Roster::from_bytes(recovery.mesh_id(), &bytes).ok());
        roster.with_context(|| format!("{} holds no roster of this phrase's mesh", self.from.display()))
    }
}

impl Restate {
    fn run(&self, context: &Context) -> Result<()> {
        let RestateFlags { consent, syncing, .. } = self.flags;
        let Some(report) = consent.obtain(context, syncing, self, show)? else { return Ok(()) };
        report.print(context, |Restated { members, generation, .. }| {
            let members = count(*members as u64, "member");
            say!(
                "{} the roster: {members}, and the new key {}.",
                paint(GOOD, "Restated"),
                short(generation)
            )?;
            say!("Machines that you have brought back return by themselves, when they next connect.")?;
            say!(
                "If reads say that no key opens some files, run {}",
                paint(COMMAND, "blindmesh recover keys")
            )
        })?;
        Ok(report.what.theft_unanswered.iter().try_for_each(|name| super::remove::remark_on_theft(name))?)
    }
}

impl Call for Restate {
    const NAME: &str = "restate";
    type Reply = Step<RestatementOutline, Restated>;

    async fn serve(self, node: &Node, caller: &mut Caller) -> Result<()> {
        let RestateFlags { without, keep, undo_removals, keep_deeds, syncing, .. } = self.flags;
        let asked = Restatement { without, keep, undo_removals, keep_deeds, timeout: syncing.sync_timeout };
        let mut change = syncing.begin(node, Facts::AllThatIsReplicated).await;
        let plan = node.admin().plan_restatement(RecoveryKey::from_phrase(&self.phrase)?, &asked).await?;
        change.await_consent(caller, &plan.outline).await?;
        // A laptop that was out could not sync before, and can now.
        change.is_in_reach = true;
        let report = change.deliver(node.admin().restate(plan).await?).await;
        caller.output.message(&Self::Reply::Done(report)).await
    }
}

fn show(out: &mut dyn Write, outline: &RestatementOutline) -> io::Result<()> {
    show_machines(out, "These stay:", &pick(&outline.machines, &outline.staying))?;
    show_every_machine(
        out,
        "These machines were removed, and will COME BACK. Make sure that none of them is stolen:",
        &pick(&outline.machines, &outline.returning),
    )?;
    show_machines(
        out,
        "These machines will be LEFT OUT for good, unless you name them with --keep:",
        &pick(&outline.machines, &outline.leaving),
    )?;
    show_machines(
        out,
        "These machines were removed, and stay removed:",
        &pick(&outline.machines, &outline.staying_out),
    )?;
    show_every_machine(
        out,
        "The trusted data of these machines is in too many pieces to list, so some becomes SUSPECT until you run `blindmesh vouch`:",
        &pick(&outline.machines, &outline.losing_trust),
    )?;
    let heading = "What is counted as trusted here is read as usual, even if a thief sent it:";
    super::remove::show_tallies(out, heading, &outline.tallies, &outline.machines)?;
    show_deeds(out, &outline.deeds)?;
    super::remove::show_risks(out, &outline.risks)?;
    writeln!(out, "Any machine that this laptop has not heard of is left out too.")
}

impl Keys {
    fn run(&self, context: &Context) -> Result<()> {
        self.syncing.client(context)?.ask(self)?.print(
            context,
            |Recovered { generations, capsules, .. }| {
                let (generations, capsules) =
                    (count(*generations, "generation"), count(*capsules, "capsule"));
                say!("{} {generations}, and rewrapped {capsules}.", paint(GOOD, "Recovered"))
            },
        )
    }
}

impl Call for Keys {
    const NAME: &str = "recover-keys";
    type Reply = Report<Recovered>;

    async fn serve(self, node: &Node, caller: &mut Caller) -> Result<()> {
        let change = self.syncing.begin(node, Facts::Fresh).await;
        let (recovered, doubts) = node.admin().recover_keys(&RecoveryKey::from_phrase(&self.phrase)?).await?;
        if !doubts.is_empty() {
            let warning =
                format!("Some keys may have been passed over, so run this command again later.\n{doubts}");
            caller.output.warn(&warning).await?;
        }
        if recovered.missed > 0 {
            let warning = format!(
                "The keys in {} could not be recovered, so the objects under them may still be unreadable. Run this \
                 command again when every archive can be reached.",
                count(recovered.missed, "capsule")
            );
            caller.output.warn(&warning).await?;
        }
        caller.output.message(&change.deliver(recovered).await).await
    }
}
