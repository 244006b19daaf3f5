//! Keeping the roster on the disk, so that a removal that was seen is never forgotten.
//!
//! The file is written into room that was set aside for it, so a full disk takes it too. If the disk still
//! refuses, each removal that it lacks is flagged by an empty file, which needs no block. A node that starts
//! with such a flag knows that it has lost something, and waits to be told again.

use std::time::Duration;

use blindmesh_roster::{Record, Roster};
use blindmesh_seal::RecordId;
use blindmesh_store::{Disk, Result, files};

use super::Embargo;
use crate::cx::Cx;
use crate::job::{Effort, Outcome};
use crate::{Event, Now, ROSTER_FILE};

/// Followed by a record's id.
const FLAG: &str = "unstored-";
const RETRY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Storage {
    /// How many of the roster's records, from its first, the disk has.
    stored: usize,
    /// How many the last write had, whether or not it succeeded.
    tried: usize,
    /// Removals that were flagged before this start.
    flagged: Vec<RecordId>,
    is_saving: bool,
    /// When to try again, if the last try failed.
    retry_at: Option<Now>,
}

impl Storage {
    pub fn load(roster: &mut Roster, disk: &dyn Disk) -> Self {
        // Reading a full roster's file, beside its records, takes more memory than a gateway has.
        let records = Vec::from_iter(roster.records().cloned());
        let is_current =
            Roster::with_file_parts(&records, |parts| files::has_contents(disk, ROSTER_FILE, parts))
                || absorb(roster, disk);
        let known = roster.record_count();
        for earlier in files::load_earlier(disk, ROSTER_FILE) {
            // Whatever is wrong with one, the rest of it counts.
            roster.absorb_bytes(&earlier).ok();
        }
        // What the node started with came from a disk too, so a removal in it calls for no embargo.
        let stored = roster.record_count();
        let tried =
            if is_current && known == stored && files::has_reserve(disk, ROSTER_FILE) { stored } else { 0 };
        Self { stored, tried, flagged: flags(disk), is_saving: false, retry_at: None }
    }

    pub fn embargo(&self, roster: &Roster) -> Option<Embargo> {
        if !self.flagged.iter().all(|removal| roster.contains(removal)) {
            Some(Embargo::Forgotten)
        } else if roster.removals_after(self.stored).next().is_none() {
            None
        } else {
            Some(if self.retry_at.is_some() { Embargo::Unstored } else { Embargo::Storing })
        }
    }

    pub fn is_stored(&self, roster: &Roster) -> Option<bool> {
        (!self.is_saving).then_some(self.stored == roster.record_count())
    }

    pub fn save_if_due(&mut self, cx: &mut Cx) {
        let is_due = self.tried < cx.roster.record_count() || self.retry_at.is_some_and(|at| cx.now >= at);
        if is_due && !self.is_saving {
            (self.is_saving, self.tried) = (true, cx.roster.record_count());
            let save = self.next_save(cx);
            cx.run(Effort::Disk, || Outcome::RosterSaved(save()));
        }
    }

    pub fn save_blocking(&mut self, cx: &mut Cx) {
        if !self.is_saving && (self.retry_at.is_some() || self.stored < cx.roster.record_count()) {
            self.note(cx, self.next_save(cx)());
        }
    }

    pub fn on_saved(&mut self, cx: &mut Cx, saved: Result<usize>) {
        self.is_saving = false;
        self.note(cx, saved);
        self.save_if_due(cx);
        cx.emit(Event::Stored);
    }

    /// A write of the whole roster. It takes only the records, since what follows from them can fill megabytes.
    fn next_save(&self, cx: &Cx) -> impl FnOnce() -> Result<usize> + use<> {
        let (disk, records) = (cx.store.disk().clone(), Vec::from_iter(cx.roster.records().cloned()));
        let unstored_removals = Vec::from_iter(cx.roster.removals_after(self.stored));
        move || save(&*disk, &records, &unstored_removals)
    }

    fn note(&mut self, cx: &Cx, saved: Result<usize>) {
        match saved {
            Ok(stored) => (self.stored, self.retry_at) = (stored, None),
            Err(error) => {
                if self.retry_at.is_none() {
                    tracing::error!(%error, "the list of members could not be saved; make room on this disk, or replace it");
                }
                self.retry_at = Some(cx.now + RETRY);
            }
        }
    }
}

/// Adds the disk's records to the roster. Says whether the disk has all that this then has.
fn absorb(roster: &mut Roster, disk: &dyn Disk) -> bool {
    // A file that cannot be read is written afresh, from the copy that the node started with.
    let file = files::load(disk, ROSTER_FILE).ok().flatten().unwrap_or_default();
    if let Err(error) = roster.absorb_bytes(&file) {
        tracing::warn!(%error, "the saved list of members is damaged; the rest of it will be fetched from the archives");
    }
    roster.has_all_of(&file) && Roster::split_bytes(&file).count() == roster.record_count()
}

/// Says how many records the disk has now.
fn save(disk: &dyn Disk, records: &[Record], unstored_removals: &[RecordId]) -> Result<usize> {
    let saved = Roster::with_file_parts(records, |parts| files::save_into_reserve(disk, ROSTER_FILE, parts));
    let flagged = if saved.is_ok() {
        let mut kept = flags(disk).into_iter().filter(|removal| records.iter().any(|it| it.id() == *removal));
        kept.try_for_each(|removal| files::remove(disk, &format!("{FLAG}{removal}")))
    } else {
        unstored_removals.iter().try_for_each(|removal| files::touch(disk, &format!("{FLAG}{removal}")))
    };
    if let Err(error) = flagged {
        tracing::debug!(%error, "the flags of unstored removals could not be changed");
    }
    saved.map(|()| records.len())
}

/// None, if the folder cannot be listed: a store on such a disk does not open.
fn flags(disk: &dyn Disk) -> Vec<RecordId> {
    let names = files::names(disk).unwrap_or_default();
    names.iter().filter_map(|name| name.strip_prefix(FLAG)?.parse().ok()).collect()
}
