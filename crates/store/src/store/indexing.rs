//! Bringing the index level with the logs: their tails after a start, and all of them in a rebuild.
//!
//! A store that does not block does it in steps, one with each commit, and serves what it has found so far.

use std::mem::{replace, take};
use std::ops::Range;

use super::Store;
use super::read::is_rot;
use crate::index::rows::{Condition, Place, Tag};
use crate::index::{Index, IndexLocation};
use crate::key_record::KeyRecord;
use crate::ledger::Ledger;
use crate::log::{HEADER_BYTES, Log, LogName};
use crate::log_set::Extent;
use crate::segment::{Contents, Entries, Entry, open_large};
use crate::{Error, Result};

/// What one step reads, which takes a few milliseconds.
const STEP_BYTES: u64 = 4 << 20;
/// What any record counts for, since filing it takes as long as reading this.
const LEAST_RECORD_BYTES: u64 = 16 << 10;

impl Store {
    /// Whether the store has more than it lists, because its index is being rebuilt. Commits see to that.
    pub fn is_indexing(&self) -> bool {
        self.check_keys_are_indexed().is_err() || self.segments.unread().next().is_some()
    }

    /// Whether it is indexing because the disk did not answer a read of the index.
    pub fn is_indexing_after_hang(&self) -> bool {
        (self.hung_indexes > 0 || self.ledger.index.has_hung()) && self.is_indexing()
    }

    /// How much of the logs the index has yet to see.
    pub fn unread_bytes(&self) -> u64 {
        self.segments.unread().chain(self.key_logs.unread()).map(|(_, it)| it.size - it.indexed).sum()
    }

    /// Does what cannot be done while a commit runs.
    pub(super) fn maintain(&mut self) -> Result<()> {
        if self.ledger.index.is_broken() {
            if !self.is_blocking {
                // The commit that is beginning makes the new index.
                return Ok(());
            }
            self.replace_index()?;
        }
        self.index_logs(if self.is_blocking { self.options.start_bytes } else { STEP_BYTES })?;
        self.keep_room()
    }

    /// Blocks.
    pub(super) fn replace_index(&mut self) -> Result<()> {
        let new = self.take_index()?.replace(&self.options.index)?;
        self.start_afresh(new)
    }

    /// Leaves an empty index that counts as broken.
    pub(super) fn take_index(&mut self) -> Result<Index> {
        self.hung_indexes += u32::from(self.ledger.index.has_hung());
        self.rotten_indexes += u64::from(self.ledger.index.is_broken());
        Ok(replace(&mut self.ledger.index, Index::create(&IndexLocation::Memory)?.into_broken()))
    }

    /// Forgets all that the logs hold, so that they are read into a new index.
    pub(super) fn start_afresh(&mut self, mut index: Index) -> Result<()> {
        index.set_lookups(self.lookups());
        if matches!(self.options.index, IndexLocation::File(_)) {
            for (&name, extent) in self.key_logs.extents() {
                index.set(Tag::Unvouched.log_key(name), &extent.size);
            }
        }
        let mut old = replace(&mut self.ledger, Ledger::load(index)?);
        self.ledger.unreported = take(&mut old.unreported).into_iter().chain(old.producers()).collect();
        self.envelopes.clear();
        self.segments.rewind();
        self.key_logs.rewind();
        self.progress.corrected();
        self.end_epoch()
    }

    /// Indexes about this much of what is unread. The newest segments are the most wanted, and the least
    /// likely to be cold.
    pub(super) fn index_logs(&mut self, mut allowance: u64) -> Result<()> {
        while allowance > 0 {
            let (key_log, segment) = (self.key_logs.unread().next(), self.segments.unread().next_back());
            match (key_log, segment) {
                (Some((name, extent)), _) => self.read_key_log(name, extent, &mut allowance)?,
                (None, Some((name, extent))) => self.read_segment(name, extent, &mut allowance)?,
                (None, None) => break,
            }
            // A log may have no record at all.
            self.may_read_on(&mut allowance, 0)?;
            // So that a commit follows, and with it the next step.
            self.progress.wrote(0);
        }
        Ok(())
    }

    fn read_key_log(&mut self, name: LogName, extent: Extent, allowance: &mut u64) -> Result<()> {
        let log = self.key_logs.adopt(name);
        let mut intact_to = extent.indexed;
        if !is_rot(&log) {
            let log = log?;
            for record in log.reader(extent.indexed, extent.size) {
                let record = record?;
                self.count_if_rotten(&log, intact_to..record.offset)?;
                self.step_over(name, replace(&mut intact_to, record.end())..record.offset);
                if let Some(key) = KeyRecord::parse(self.mesh, &record) {
                    self.file_key(&key, Place { log: name, offset: record.offset }, record.payload.len())?;
                }
                self.key_logs.update(name, |extent| extent.indexed = record.end());
                if !self.may_read_on(allowance, record.end() - record.offset)? {
                    return Ok(());
                }
            }
            self.count_if_rotten(&log, intact_to..extent.size)?;
        }
        self.step_over(name, intact_to..extent.size);
        self.key_logs.update(name, |extent| extent.indexed = extent.size);
        Ok(())
    }

    /// A power cut leaves a record that is cut short, or a sector of zeros. Any other gap is rot. Either may hold a capsule, which stays.
    ///
    /// Only an index can show that a gap lies where a write was under way. With that lost, nothing excuses a missing record.
    fn count_if_rotten(&mut self, log: &Log, gap: Range<u64>) -> Result<()> {
        if gap.is_empty() {
            return Ok(());
        }
        let unvouched_bytes = self.ledger.index.get(&Tag::Unvouched.log_key(log.name()))?.unwrap_or(0);
        let is_unexplained = gap.start + HEADER_BYTES <= gap.end.min(unvouched_bytes);
        let is_torn = !is_unexplained && (log.ends_at(gap.start, gap.end) || log.may_be_torn(gap.clone())?);
        if self.note_spoilt(Place { log: log.name(), offset: gap.start })? && !is_torn {
            self.note_rot_at_start();
        }
        Ok(())
    }

    /// What lies between two intact records has either rotted, or could not be read just now.
    fn step_over(&mut self, name: LogName, gap: Range<u64>) {
        self.wipe_remnants(name, gap.clone());
        self.set_aside(name, gap);
    }

    fn read_segment(&mut self, name: LogName, extent: Extent, allowance: &mut u64) -> Result<()> {
        let log = self.segments.adopt(name);
        let mut intact_to = extent.indexed;
        if !is_rot(&log) {
            for entry in Entries::new(self.mesh, &log?, extent.indexed, extent.size) {
                let entry = entry?;
                if replace(&mut intact_to, entry.end) < entry.place.offset {
                    self.note_passed_over()?;
                }
                self.adopt(&entry)?;
                self.segments.update(name, |extent| extent.indexed = entry.end);
                if !self.may_read_on(allowance, entry.end - entry.place.offset)? {
                    return Ok(());
                }
            }
        }
        self.segments.update(name, |extent| extent.indexed = extent.size);
        Ok(())
    }

    /// Counts a record against the allowance. A store that blocks has no commit to save its index for it.
    fn may_read_on(&mut self, allowance: &mut u64, record_bytes: u64) -> Result<bool> {
        if self.is_blocking && self.is_checkpoint_due() {
            self.checkpoint()?;
        }
        *allowance = allowance.saturating_sub(record_bytes.max(LEAST_RECORD_BYTES));
        Ok(*allowance > 0)
    }

    /// Files an entry that was found in a segment, unless the index knows of a better copy.
    pub(super) fn adopt(&mut self, entry: &Entry) -> Result<()> {
        let batch = &entry.batch;
        let condition = match entry.contents {
            Contents::Absent => Condition::Absent,
            Contents::Torn => Condition::Torn,
            Contents::Rotten => Condition::Rotten,
            Contents::Small(_) => Condition::Intact,
            Contents::Large => match open_large(&*self.owners_disk, batch) {
                Ok(_) if !self.rotten_files.contains(batch.id()) => Condition::Intact,
                Ok(_) | Err(Error::Damaged) => Condition::Rotten,
                Err(Error::Missing) => Condition::Absent,
                Err(error) => return Err(error),
            },
        };
        let old = self.ledger.row(&batch.reference())?;
        if old.is_none_or(|old| old.filed.bodies < condition) {
            // A cursor may lie between the two copies.
            if old.is_some_and(|old| entry.place < old.filed.place) {
                self.end_epoch()?;
            }
            self.learn_twins(batch)?;
            self.file(batch, old, entry.place, condition)?;
        }
        Ok(())
    }
}
