//! `recover read`: the dataset from archives' folders, with no node and no network.

use std::path::PathBuf;

use anyhow::{Result, bail, ensure};
use blindmesh_node::Role;
use blindmesh_node::admin::{self, Including, RecoveryKey, Salvage, Salvaged, SalvagedFile};
use blindmesh_node::{Answer, Doubt, Doubts, Folder};
use indicatif::ProgressBar;
use serde_json::json;

use crate::destination::{Destination, Stamp};
use crate::local::Failure;
use crate::output::{self, count, printable, remark, say, say_json, short, size};

#[derive(clap::Args)]
pub struct Read {
    /// Only names that start with this
    #[arg(default_value = "")]
    prefix: String,
    /// An archive's --dir, or a copy of it. It is not changed. Give this several times to read several as one
    #[arg(long, value_name = "DIR", required = true)]
    from: Vec<PathBuf>,
    /// The folder to write the files into. It must have none of them yet
    #[arg(short, long, value_name = "PATH")]
    output: PathBuf,
    // Rescues what a thief's removals have made suspect; there is no figure for that. Off, since a thief's
    // forgeries come with it. Give it when a thief has removed honest gateways. See journal/trust.md.
    /// Also read what is suspect, as you must if a thief has removed every gateway
    #[arg(long)]
    suspect: bool,
    // Rescues what a thief has retracted; there is no figure for that. Off, since readings that were rightly
    // retracted come with it. Give it when a thief had an admin's laptop. See journal/trust.md.
    /// Also read what an admin has retracted, as if it were not
    #[arg(long)]
    retracted: bool,
    /// Also write each name's earlier versions, as NAME@ID
    #[arg(long)]
    versions: bool,
    // Lets a rescue from the last archive succeed; there is no figure for that. Off, since exit 0 then no longer means that
    // no other folder has more. Give it once no other is left. See journal/bugs/left3-rescue-from-a-folder-that-is-behind.md.
    /// Succeed even if these are too few of the archives to be sure that they have the latest versions
    #[arg(long)]
    stale: bool,
}

/// Writes files, and counts what it comes across.
struct Rescue<'a> {
    destination: Destination<'a>,
    bar: ProgressBar,
    json: bool,
    /// What the folder lacks. That is told once, at the end.
    of_folder: &'a Doubts,
    files: u64,
    bytes: u64,
    hidden: u64,
    failed: u64,
    is_damaged: bool,
}

impl Read {
    /// Writes all that it can, even what may be out of date: this folder may be all that is left.
    pub fn run(&self, recovery: RecoveryKey, json: bool) -> Result<()> {
        let destination = Destination::new(&self.output);
        let spinner = output::spinner("Listing the archive");
        let including = Including { suspect: self.suspect, retracted: self.retracted };
        let folders = Vec::from_iter(self.from.iter().map(Folder::new));
        let archives = folders.split_first().expect("--from is required");
        let (salvage, without_roster, why_skipped) =
            admin::salvage(archives, &self.prefix, recovery, &self.output, including)?;
        drop(spinner);

        self.expect_no_earlier_rescue(&salvage, &destination)?;
        let bar = output::byte_bar("Reading", None);
        let doubts = salvage.check(&self.prefix);
        let (files, bytes, hidden, failed, is_damaged) = Default::default();
        let mut rescue =
            Rescue { destination, bar, json, of_folder: &doubts, files, bytes, hidden, failed, is_damaged };
        let (mut earlier, mut folds) = (0, Doubts::default());
        salvage.each_name(&self.prefix, |name, found| match found {
            Salvaged::File(file) => rescue.write(name, file),
            Salvaged::Earlier(id) if self.versions => {
                rescue.write(&format!("{name}@{}", short(id)), salvage.version(name, id)?)
            }
            Salvaged::Earlier(_) => {
                earlier += 1;
                Ok(())
            }
            Salvaged::Folded(doubt) => {
                folds.extend((!self.versions).then_some(doubt));
                Ok(())
            }
            Salvaged::Hidden => {
                rescue.hidden += 1;
                Ok(())
            }
        })?;
        rescue.bar.finish_and_clear();
        let Rescue { files, bytes, hidden, failed, is_damaged, .. } = rescue;
        let extent = match folders.len() {
            _ if salvage.is_certain() => "These archives are enough to know of every confirmed write.".to_owned(),
            1 => "That is all that this one archive has. If it was behind, or has lost its newest data, another may have more.".to_owned(),
            several => format!(
                "That is all that these {several} archives have. If they were all behind, another may have more."
            ),
        };
        if json {
            remark(extent)?;
        } else {
            say!(
                "Wrote {} ({}) under {}\n{extent}",
                count(files, "file"),
                size(bytes),
                self.output.display()
            )?;
        }
        if earlier > 0 {
            remark(format!("Left out {}: see --versions.", count(earlier, "earlier version")))?;
        }
        folds.iter().try_for_each(|doubt| remark(printable(&doubt.to_string())))?;
        if hidden > 0 {
            remark(format!(
                "Left out {}. To read such data too, add --suspect or --retracted.",
                count(hidden, "suspect or retracted version")
            ))?;
        }
        let has_rot = self.check_the_rest(&salvage)?;
        let why_skipped = why_skipped();
        if let Some(why) = &why_skipped {
            remark(format!(
                "Left out what the archive's bucket did not give. Check the AWS_* variables, and run this again into a new folder when it is back: {}",
                printable(why)
            ))?;
        }
        for error in &without_roster {
            remark(format!(
                "{error}. Its data was read by the other folders' roster, which may lack a removal or a retraction."
            ))?;
        }
        doubts.iter().try_for_each(remark)?;
        let may_be_lost = doubts.iter().any(|it| matches!(it, Doubt::Unaccounted { .. }) && it.is_real());
        let is_short = doubts.any_lack()
            || may_be_lost
            || why_skipped.is_some()
            || has_rot
            || !without_roster.is_empty();
        // A missing folder lists as an empty one, and only an archive is meant to have everything.
        let is_others = folders.iter().any(|folder| folder.role().is_ok_and(|role| role != Role::Archive));
        if failed == 0 && !is_short && (is_others || salvage.is_empty()) {
            let what = if is_others {
                "is not an archive's, so files may be missing:"
            } else {
                "has no data: see that its disk is mounted, or"
            };
            return Err(Failure {
                message: format!(
                    "{} {what} try an archive's that has it",
                    if folders.len() > 1 { "one of these folders" } else { "this folder" }
                ),
                is_lack: true,
            }
            .into());
        }
        let message = match failed {
            0 => "this archive's folder is damaged or incomplete, so files may be missing, short or out of date: try another archive's too, with one more --from".to_owned(),
            _ => format!(
                "{} could not be read or written: try another archive's folder",
                count(failed, "file")
            ),
        };
        ensure!(failed == 0 && !is_short, Failure { message, is_lack: is_damaged || is_short });
        let message = "these are too few of the archives' folders to know of every confirmed write, so files may be missing or out of \
                       date: add others with --from, or accept that with --stale";
        ensure!(self.stale || salvage.is_certain(), Failure { message: message.to_owned(), is_lack: true });
        Ok(())
    }

    /// Nothing shows whether a file that is there already is newer than these archives', or has been retracted since.
    fn expect_no_earlier_rescue(&self, salvage: &Salvage, destination: &Destination<'_>) -> Result<()> {
        for start in salvage.starts_under(&self.prefix) {
            if let Some(name) = destination.names_under(&start).iter().find(|name| name.starts_with(&start)) {
                bail!(
                    "{} has {} already, so nothing was written. Give --output a new folder, and give every archive's folder in one run, each with --from",
                    self.output.display(),
                    printable(name)
                );
            }
        }
        Ok(())
    }

    /// Whether any large object has rotted. The files come first, since this may take long.
    fn check_the_rest(&self, salvage: &Salvage) -> Result<bool> {
        if !self.prefix.is_empty() {
            remark("Large objects that were not written were not checked. With no prefix, every one is.")?;
            return Ok(false);
        }
        let bar = output::byte_bar("Checking", None);
        let rotten = salvage.count_rotten_large(|bytes| bar.inc(bytes))?;
        bar.finish_and_clear();
        if rotten > 0 {
            remark(format!("This folder has rot in {}.", count(rotten, "large object")))?;
        }
        Ok(rotten > 0)
    }
}

impl Rescue<'_> {
    /// One file's failure stops no other.
    fn write(&mut self, name: &str, file: Answer<SalvagedFile<'_>>) -> Result<()> {
        let mut doubts = Doubts::default();
        let file = file.tell(&mut doubts);
        for doubt in doubts.iter().filter(|doubt| !self.of_folder.iter().any(|told| told == *doubt)) {
            self.bar.suspend(|| remark(printable(&doubt.to_string())))?;
        }
        if file.stat().is_folder_marker() {
            return Ok(());
        }
        let name = &match doubts.keep_it_out_of_a_folder() {
            true => format!("{name}@{}", short(file.stat().id)),
            false => name.to_owned(),
        };
        let size = file.stat().size;
        let written = self.destination.update(name, 0, Stamp::plain(file.stat()), |out| {
            Ok(file.write_to(0..size, &mut self.bar.wrap_write(out))?)
        });
        if let Err(error) = &written {
            self.failed += 1;
            self.bar.suspend(|| output::failed(name, error))?;
            if crate::is_lack(error) {
                self.is_damaged = true;
                if let Err(error) = self.write_intact_ranges(name, &file) {
                    self.bar.suspend(|| output::failed(name, &error))?;
                }
            }
            return Ok(());
        }
        if let Some(said) = written?.remark {
            self.bar.suspend(|| remark(printable(&said)))?;
        }
        self.files += 1;
        self.bytes += size;
        if self.json {
            let doubts: Vec<_> = doubts.iter().map(Doubt::code).collect();
            say_json(&json!({"name": name, "size": size, "id": file.stat().id, "doubts": doubts}))?;
        }
        Ok(())
    }

    /// Each gets a file of its own, so that nobody takes it for the whole, and no row is spliced across a gap.
    fn write_intact_ranges(&mut self, name: &str, file: &SalvagedFile<'_>) -> Result<()> {
        let intact = file.intact_ranges()?;
        for range in &intact {
            let piece = format!("{name}@bytes-{}-{}", range.start, range.end - 1);
            self.destination.update(&piece, 0, Stamp::plain(file.stat()), |out| {
                Ok(file.write_to(range.clone(), &mut self.bar.wrap_write(out))?)
            })?;
            self.bar.suspend(|| remark(printable(&format!("Wrote an intact piece of it as {piece}"))))?;
        }
        for range in file.unchecked_ranges(&intact)? {
            let piece = format!("{name}@unchecked-bytes-{}-{}", range.start, range.end - 1);
            self.destination.update(&piece, 0, Stamp::plain(file.stat()), |out| {
                Ok(file.write_unchecked_to(range.clone(), &mut self.bar.wrap_write(out))?)
            })?;
            let said = format!(
                "Wrote a piece of it as {piece}. That has no rot, but its hashes are lost, so someone who had its key could have forged it."
            );
            self.bar.suspend(|| remark(printable(&said)))?;
        }
        Ok(())
    }
}
