//! `remove` and `readmit`.

use std::io::{self, Write};

use anyhow::Result;
use blindmesh_node::Node;
use blindmesh_node::admin::{Described, Removal, RemovalOutline, Removed, Risks, Tally};
use serde::{Deserialize, Serialize};

use super::deeds::show_deeds;
use super::trust::{CutoffFlags, show_suspect_files};
use super::{Consent, Facts, Report, Step, Syncing, ask, pick, show_machines};
use crate::commands::{Context, Unhealthy};
use crate::local::{Call, Caller};
use crate::output::{BOLD, COMMAND, GOOD, count, number, paint, remark, say, short};

#[derive(clap::Args, Clone, Serialize, Deserialize)]
pub struct Remove {
    /// The machines to remove
    #[arg(value_name = "NAME|ID", required_unless_present = "admitted_by")]
    targets: Vec<String>,
    /// Remove every gateway and archive that this admin admitted, and that nobody has kept
    #[arg(long, value_name = "NAME")]
    admitted_by: Vec<String>,
    /// Keep this machine, which a removed admin had admitted
    #[arg(long, value_name = "NAME")]
    keep: Vec<String>,
    // Keeps an honest admin's retractions, vouchings and allowances; there is no figure for that. Off, since
    // a thief's would be kept with them. Give it when the laptop was retired, and not stolen. See
    // journal/trust.md.
    /// Keep these admins' past decisions, such as what they retracted or vouched for. Otherwise those end
    #[arg(long)]
    #[serde(default)]
    keep_deeds: bool,
    #[command(flatten)]
    cutoff: CutoffFlags,
    /// Say that they were not stolen, so all that they wrote is true. Without this or a --trust flag, you are asked afterwards
    #[arg(long, conflicts_with = "CutoffFlags")]
    not_stolen: bool,
    // Lets a gateway be retired that can no longer run `close`; there is no figure for that. Off, since files that it
    // saved since its last visit would be stranded. Give it when the gateway is dead. See journal/what-a-card-signs.md.
    /// Retire these gateways although `blindmesh close` has not been run on them. Whatever they have not sent stays on their cards
    #[arg(long, requires = "not_stolen")]
    #[serde(default)]
    unclosed: bool,
    /// A file with what `blindmesh retire` printed on one of these archives, so that its seat passes to its heir
    #[arg(long, value_name = "FILE", requires = "not_stolen", value_parser = read_will)]
    #[serde(default)]
    will: Vec<String>,
    // Lets a removal go ahead at once; there is no figure for that. Off, since it can retire the only holders
    // of an object. Give it when those machines are stolen, or gone for good. See
    // journal/bugs/L07-remove-retires-the-only-holders.md.
    /// Go ahead even if no admin, fewer than three archives, or fewer than three copies of an object would be left, if an archive's copies cannot be counted, or if no quorum would be left. To remove half of the archives or more, use `recover restate`
    #[arg(long)]
    force: bool,
    #[command(flatten)]
    consent: Consent,
    #[command(flatten)]
    syncing: Syncing,
}

#[derive(clap::Args, Serialize, Deserialize)]
pub struct Readmit {
    /// Machines whose admission is void, as `members` shows. Check that none is a thief's
    #[arg(value_name = "NAME|ID", required_unless_present = "all")]
    machines: Vec<String>,
    /// Readmit every void machine
    #[arg(long, conflicts_with_all = ["machines", "admin"])]
    all: bool,
    /// Let these analysts admit and remove machines
    #[arg(long)]
    admin: bool,
    #[command(flatten)]
    syncing: Syncing,
}

#[derive(Serialize, Deserialize)]
pub struct Readmitted {
    admitted: Vec<String>,
}

fn read_will(path: &str) -> Result<String, String> {
    crate::commands::enrol::read_text(path.as_ref()).map_err(|error| format!("{error:#}"))
}

impl Remove {
    pub fn run(self, context: &Context) -> Result<()> {
        let show = |out: &mut dyn Write, outline: &_| show(out, outline, &self.cutoff);
        let Some(report) = self.consent.obtain(context, self.syncing, &self, show)? else { return Ok(()) };
        report.print(context, |Removed { removed, were_out, generation, kept_generation, .. }| {
            if removed.is_empty() && !self.keep_deeds {
                return say!("{} that there was no theft.", paint(GOOD, "Noted"));
            }
            if removed.is_empty() {
                return say!("{} their decisions. The machines themselves had been removed already.", paint(GOOD, "Kept"));
            }
            let were_in = Vec::from_iter(removed.iter().filter(|it| !were_out.contains(it)).map(String::as_str));
            if !were_in.is_empty() {
                say!("{} {}.", paint(GOOD, "Removed"), were_in.join(", "))?;
            }
            if !were_out.is_empty() {
                say!("{} what is trusted of {}, which had been removed already.", paint(GOOD, "Noted"), were_out.join(", "))?;
            }
            if *kept_generation {
                return Ok(());
            }
            if let Some(generation) = generation {
                say!("Each machine that hears of this encrypts all that it sends with the new key, {}.", short(generation))?;
            }
            say!("Leave `blindmesh run` going on a laptop, to lock older data with that key too. To follow the progress, run {}", paint(COMMAND, "blindmesh status"))
        })?;
        // Only now, so that no revocation waits for someone to remember a date.
        for name in report.what.theft_unanswered.iter().filter(|_| !report.is_out) {
            let answer = if self.consent.asks() { self.ask_about_theft(name)? } else { None };
            match answer {
                Some(answer) => answer.run(context)?,
                None => remark_on_theft(name)?,
            }
        }
        if !report.other_version.is_empty() && !report.what.removed.is_empty() {
            remark(format!(
                "The removal is stored, but these archives run another release, and cannot hear of it: {}. \
                 They still serve the removed machine, and older gateways still send to them. Stop or upgrade them now.",
                report.other_version.join(", ")
            ))?;
            return Err(Unhealthy.into());
        }
        Ok(())
    }

    /// The command that gives the operator's answer, if there is one. A cut-off shows its own plan, and asks again.
    fn ask_about_theft(&self, name: &str) -> Result<Option<Self>> {
        let (targets, admitted_by, keep) = (vec![name.to_owned()], Vec::new(), self.keep.clone());
        let again = Self { targets, admitted_by, keep, keep_deeds: false, ..self.clone() };
        let question = format!(
            "Was {name} stolen? Type `no`, or when: 2027-01-04T09:30:00Z, or 3d for three days ago. [Enter: answer later]"
        );
        loop {
            let answer = ask(&question)?;
            if answer.is_empty() {
                return Ok(None);
            }
            if matches!(answer.to_lowercase().as_str(), "n" | "no") {
                let consent = Consent { yes: true, dry_run: false };
                return Ok(Some(Self { not_stolen: true, consent, ..again }));
            }
            match CutoffFlags::before(&answer) {
                Ok(cutoff) => return Ok(Some(Self { cutoff, ..again })),
                Err(error) => remark(format!("Please give a time, or `no`: {error}."))?,
            }
        }
    }
}

pub fn remark_on_theft(name: &str) -> io::Result<()> {
    remark(format!(
        "All that had arrived from {name} stays trusted, even if a thief sent it. The alert `theft_unanswered` stands \
         until an admin runs `blindmesh remove {name}` with --trust-before TIME or --not-stolen."
    ))
}

impl Call for Remove {
    const NAME: &str = "remove";
    type Reply = Step<RemovalOutline, Removed>;

    async fn serve(self, node: &Node, caller: &mut Caller) -> Result<()> {
        let removal = Removal {
            targets: self.targets,
            admitted_by: self.admitted_by,
            keep: self.keep,
            keep_deeds: self.keep_deeds,
            timeout: self.syncing.sync_timeout,
            cutoff: self.cutoff.cutoff(),
            not_stolen: self.not_stolen,
            // A dry run signs nothing, and its plan names them.
            unclosed: self.unclosed || self.consent.dry_run,
            wills: self.will,
            force: self.force,
        };
        let change = self.syncing.begin(node, Facts::AllThatIsReplicated).await;
        // A stop of a rollout lapses with its author, unless this laptop has repeated it. A theft waits for no such thing.
        if let Some(relay) = node.relay().filter(|_| self.not_stolen && change.is_in_reach) {
            tokio::time::timeout(self.syncing.sync_timeout, relay.catch_up()).await.ok();
        }
        let plan = node.admin().plan_removal(&removal).await?;
        change.await_consent(caller, &plan.outline).await?;
        let report = change.deliver(node.admin().remove(plan).await?).await;
        caller.output.message(&Self::Reply::Done(report)).await
    }
}

fn show(out: &mut dyn Write, outline: &RemovalOutline, cutoff: &CutoffFlags) -> io::Result<()> {
    let RemovalOutline {
        targets,
        dependants,
        staying,
        machines,
        deeds,
        cutoffs,
        not_stolen,
        were_out,
        without_heirs,
        risks,
    } = outline;
    if !not_stolen.is_empty() {
        writeln!(out, "This says that these were not stolen: {}.", not_stolen.join(", "))?;
        if targets.is_empty() && dependants.is_empty() && !deeds.are_kept {
            return Ok(());
        }
    }
    let (out_already, members): (Vec<_>, Vec<_>) =
        targets.iter().cloned().partition(|it| were_out.contains(&it.name));
    show_tallies(out, "This removes, for good:", &members, machines)?;
    show_tallies(
        out,
        "These are removed already. This only says what is trusted of them:",
        &out_already,
        machines,
    )?;
    cutoff.show_moment(out)?;
    let heading = "These laptops were admitted by an admin that you are removing. They are removed too, unless you name them with --keep:";
    show_tallies(out, heading, dependants, machines)?;
    let heading = "These machines were admitted by an admin that you are removing. They go on working, with an alert until you `keep` or `remove` them:";
    show_machines(out, heading, &pick(machines, staying))?;
    writeln!(
        out,
        "What is counted as trusted is read as usual. If a thief may have written some of it, use --trust-through, --trust-before or --trust-nothing.\n\
         Anything else that they wrote becomes suspect. It is kept, but reads leave it out until you run `blindmesh vouch`."
    )?;
    for (admin, Tally { name, trusted, .. }) in cutoffs {
        let trusted = count(*trusted, "object");
        writeln!(
            out,
            "{admin} chose to trust only {trusted} of {name}, and may have known of a forgery. This trusts more."
        )?;
    }
    if !without_heirs.is_empty() {
        writeln!(
            out,
            "The seat of {} would be lost, and gateways start slowly once half are. To pass it on, run `blindmesh retire` there, and give --will here.",
            without_heirs.join(", and of ")
        )?;
    }
    show_deeds(out, deeds)?;
    show_risks(out, risks)
}

pub fn show_risks(
    out: &mut dyn Write,
    Risks { may_lose_writes, last_to_open, unsent, may_have_unsent, unclosed }: &Risks,
) -> io::Result<()> {
    for (name, &objects) in unsent {
        writeln!(
            out,
            "{name} has the only copy of {}. To rescue that, run `blindmesh export` there, and `import` and `vouch` here.",
            count(objects, "unsent object")
        )?;
    }
    if !may_have_unsent.is_empty() {
        writeln!(
            out,
            "This laptop cannot tell what unsent files were saved on {} since the last report. Wipe no card until `blindmesh status` there shows none.",
            may_have_unsent.join(", ")
        )?;
    }
    if !unclosed.is_empty() {
        writeln!(
            out,
            "To retire {} takes --unclosed, and reads will warn until you run `blindmesh write-off`. To avoid both, first run `blindmesh close` there.",
            unclosed.join(", ")
        )?;
    }
    if *may_lose_writes {
        writeln!(
            out,
            "WRITES MAY BE LOST: three or more archives will have gone with no proof that the others have all that they held. \
             Reads of each station say so, until you run `blindmesh write-off`."
        )?;
    }
    if !last_to_open.is_empty() {
        writeln!(
            out,
            "Some data may be sealed only to {}. If reads then say that no key opens it, run `blindmesh recover keys`.",
            last_to_open.join(" and ")
        )?;
    }
    Ok(())
}

pub fn show_tallies(
    out: &mut dyn Write,
    heading: &str,
    tallies: &[Tally],
    all: &[Described],
) -> io::Result<()> {
    if !tallies.is_empty() {
        writeln!(out, "{heading}")?;
    }
    for tally @ Tally { name, trusted, suspect, .. } in tallies {
        let Some(Described { role, id, admitted_by, .. }) = all.iter().find(|it| it.name == *name) else {
            continue;
        };
        let (name, id, trusted, suspect) =
            (paint(BOLD, name), short(*id), count(*trusted, "object"), number(*suspect));
        writeln!(
            out,
            "  {name} ({id}, {role}, admitted by {admitted_by}): {trusted} trusted, {suspect} suspect"
        )?;
        show_suspect_files(out, tally)?;
    }
    Ok(())
}

impl Readmit {
    pub fn run(self, context: &Context) -> Result<()> {
        self.syncing.client(context)?.ask(&self)?.print(context, |Readmitted { admitted }| {
            if admitted.is_empty() {
                return say!("No machine needs to be admitted again.");
            }
            say!("{} {}.", paint(GOOD, "Readmitted"), admitted.join(", "))
        })
    }
}

impl Call for Readmit {
    const NAME: &str = "readmit";
    type Reply = Report<Readmitted>;

    async fn serve(self, node: &Node, caller: &mut Caller) -> Result<()> {
        let change = self.syncing.begin(node, if self.all { Facts::AsShown } else { Facts::Fresh }).await;
        let admitted = node.admin().readmit((!self.all).then_some(self.machines), self.admin).await?;
        caller.output.message(&change.deliver(Readmitted { admitted }).await).await
    }
}
