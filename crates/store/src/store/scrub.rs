//! Reading everything back, a little at a time, to find rot before it is needed.
//!
//! What has been checked is dropped from the kernel's cache, so that the next pass reads the medium.
//!
//! The logs are read from end to end. A record's row lies anywhere in the index, and takes a seek, so it is
//! looked up only where something is amiss. Otherwise the rows are only checked against their checksums, many at once.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::RangeInclusive;

use blindmesh_seal::range::GROUP_BYTES;
use blindmesh_seal::{BatchRef, MachineId, Priority};
use minicbor::{Decode, Encode};

use super::Store;
use super::erased::end_of_intact;
use super::keys::{Found, KeyRow};
use super::read::is_rot;
use crate::index::rows::{Condition, PRODUCER_PREFIX_BYTES, Place, Row, Tag, after};
use crate::log_set::LogSet;
use crate::segment::{Contents, Entries, Entry, Met};
use crate::{Error, Result};

const LARGE_STEP_BYTES: u64 = 4 * GROUP_BYTES;
/// So much damage is not stepped over again after a wait, since the disk's answers are not kept for ever.
const DAMAGE_STEP_BYTES: u64 = 256 << 10;
const ROWS_AT_ONCE: usize = 128;
/// About what one takes of the index.
const ROW_BYTES: u64 = 128;
/// With more damaged batches than this, every row is looked up.
const FEW_DAMAGED: usize = 1_024;
/// The tables whose rows name the records of the key logs.
pub(crate) const KEY_TABLES: [Tag; 4] = [Tag::Capsule, Tag::Seal, Tag::Note, Tag::Handout];

/// How far a pass over the store has come. The default is the start. It can be kept across restarts.
#[derive(Clone, Debug, Default, Encode, Decode)]
pub struct Scrub {
    /// The table of key records that it is in, and the key to go on from. After the last come the key logs themselves.
    #[n(0)]
    key_table: usize,
    #[n(1)]
    next_key: Option<Vec<u8>>,
    /// In the key logs, and then in the segments.
    #[n(2)]
    next_place: Option<Place>,
    /// Large objects that it has come to, with the bytes checked so far.
    #[n(3)]
    large: VecDeque<(BatchRef, u64)>,
    /// A large object that counted as rotten before its check began. Only such a one is cleared by it:
    /// rot that a read finds meanwhile may lie behind the check.
    #[n(4)]
    doubted: Option<BatchRef>,
    /// The damage that it has counted so far.
    #[cbor(n(5), default)]
    damaged: u64,
    /// How far the key logs have proved intact. That comes first, and their records are looked up only if they are not.
    #[n(6)]
    intact_keys: Option<Place>,
    #[n(7)]
    are_keys_intact: Option<bool>,
    /// For each producer's log, the ends of the batches whose rows were last checked.
    #[cbor(skip)]
    checked_rows: BTreeMap<(MachineId, Priority), RangeInclusive<u64>>,
}

/// What one step of a scrub found.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ScrubStep {
    /// Objects whose bodies it checked.
    pub checked: u64,
    /// Objects in batches that have rotted and are not yet repaired, and records of the key logs that
    /// it found rotten.
    pub damaged: u64,
    /// Those batches.
    pub batches: Vec<BatchRef>,
    /// The objects among them that were once held, and of which the pass has met no trace.
    pub unmet: u64,
    /// Notes and handouts that were found damaged before this pass, and are not back.
    pub unmended: u64,
    /// Objects in batches that a power cut tore, and that are not yet repaired.
    pub torn: u64,
    /// How often the index has proved wrong since the last step. It was rebuilt, and nothing was lost.
    pub rotten_indexes: u64,
    /// Nothing has come off the shelves since an earlier step told of damage.
    pub is_old_damage: bool,
    /// How much it read.
    pub bytes: u64,
    /// It stopped early, to wait for object storage or for the next commit. Go on a little later.
    pub waiting: bool,
    /// The pass is over. The next step begins another.
    pub done: bool,
}

impl ScrubStep {
    fn found_rotten(&mut self, batch: BatchRef) {
        self.damaged += u64::from(batch.count);
        self.batches.push(batch);
    }
}

impl Store {
    /// Checks about `max_bytes` more. What has rotted comes off the shelves, and what the index had
    /// missed goes on them. After an error, the pass goes on beyond what caused that.
    pub fn scrub(&mut self, scrub: &mut Scrub, max_bytes: u64) -> Result<ScrubStep> {
        if self.rotten_envelopes > 0 {
            self.ledger.index.delete(Tag::RottenEnvelopes.key(&[]));
            self.progress.corrected();
        }
        let mut step = ScrubStep {
            damaged: std::mem::take(&mut self.rotten_envelopes),
            rotten_indexes: std::mem::take(&mut self.rotten_indexes),
            ..ScrubStep::default()
        };
        while !step.done && !step.waiting && step.bytes < max_bytes.max(1) {
            let left = max_bytes.saturating_sub(step.bytes);
            let (before, scrubbed) = (step.damaged + step.torn, self.scrub_something(scrub, left, &mut step));
            if !step.done {
                scrub.damaged = scrub.damaged.saturating_add(step.damaged + step.torn - before);
            }
            match scrubbed {
                Err(Error::Cold | Error::Index) => step.waiting = true,
                scrubbed => scrubbed?,
            }
        }
        if step.damaged > 0 && step.rotten_indexes == 0 {
            step.is_old_damage = std::mem::replace(&mut self.progress.is_damage_told, true);
        }
        Ok(step)
    }

    /// The note of what this archive has ever held has rotted, and is to be written again from memory.
    pub fn renew_what_was_held(&mut self) {
        self.ever_held.iter_mut().for_each(|noted| noted.distrust());
        self.progress.wrote(0);
    }

    fn scrub_something(&mut self, scrub: &mut Scrub, max_bytes: u64, step: &mut ScrubStep) -> Result<()> {
        if self.ledger.index.is_broken() {
            Err(Error::Index)
        } else if scrub.key_table == 0 && scrub.are_keys_intact.is_none() {
            self.walk_key_log(scrub, step)
        } else if let Some(&table) = KEY_TABLES.get(scrub.key_table) {
            self.scrub_key(table, scrub, step)
        } else if scrub.key_table == KEY_TABLES.len() {
            self.scrub_key_log(scrub, step)
        } else if let Some((batch, offset)) = scrub.large.front_mut() {
            let next = self.scrub_large(batch, *offset, &mut scrub.doubted, step);
            match next {
                Ok(Some(next)) => *offset = next,
                _ if must_wait(&next) => {}
                _ => drop(scrub.large.pop_front()),
            }
            next.map(drop)
        } else if let Some((from, size)) = next_stretch(&self.segments, scrub.next_place) {
            let scrubbed = self.scrub_segment(from, size, max_bytes, scrub, step);
            if scrubbed.is_err() && !must_wait(&scrubbed) {
                scrub.next_place = Some(Place { offset: size, ..from });
            }
            scrubbed
        } else {
            self.end_pass(std::mem::take(scrub).damaged, step)
        }
    }

    /// Counts what is gone, and so was not met on the way.
    fn end_pass(&mut self, mut counted: u64, step: &mut ScrubStep) -> Result<()> {
        step.unmended = self.lost_keys()?.saturating_sub(counted);
        for batch in self.report_lost()? {
            counted = counted.saturating_add(batch.count.into());
            step.found_rotten(batch);
        }
        let lacking =
            self.no_longer_held().into_iter().map(|(_, it)| it.positions().end - it.positions().start);
        step.unmet = lacking.fold(0, u64::saturating_add).min(u32::MAX.into()).saturating_sub(counted);
        step.damaged += step.unmet;
        self.key_logs.forget_cached();
        step.done = true;
        Ok(())
    }

    fn walk_key_log(&mut self, scrub: &mut Scrub, step: &mut ScrubStep) -> Result<()> {
        if scrub.intact_keys.is_none() {
            self.read_again()?;
        }
        let Some((from, size)) = next_stretch(&self.key_logs, scrub.intact_keys) else {
            scrub.are_keys_intact = Some(true);
            return Ok(());
        };
        match self.key_logs.reopen(from.log).and_then(|log| end_of_intact(&log, from.offset, size)) {
            Ok(end) if end > from.offset => {
                step.bytes += end - from.offset;
                scrub.intact_keys = Some(Place { offset: end, ..from });
            }
            read if must_wait(&read) => return read.map(drop),
            _ => scrub.are_keys_intact = Some(false),
        }
        Ok(())
    }

    fn scrub_key(&mut self, table: Tag, scrub: &mut Scrub, step: &mut ScrubStep) -> Result<()> {
        // The key comes from a file, and may be another version's.
        let first = table.key(&[]);
        let from = scrub.next_key.clone().filter(|key| key.starts_with(&first)).unwrap_or(first);
        if scrub.are_keys_intact == Some(true) {
            scrub.next_key = self.ledger.index.check(&from, 1, ROWS_AT_ONCE)?.map(after);
            scrub.key_table += usize::from(scrub.next_key.is_none());
            step.bytes += if scrub.next_key.is_some() { ROWS_AT_ONCE as u64 * ROW_BYTES } else { 0 };
            return Ok(());
        }
        let Some((key, row)) = self.ledger.index.scan::<KeyRow>(from, 1).next().transpose()? else {
            // A pass that was saved by a version with fewer tables may be among the segments already.
            let next = if scrub.next_place.is_some() { KEY_TABLES.len() } else { scrub.key_table } + 1;
            (scrub.key_table, scrub.next_key) = (next, None);
            return Ok(());
        };
        // An open handle would go on reading a file that has been deleted. The read below meets any error again.
        self.key_logs.reopen(row.place.log).ok();
        let found = self.read_row(row);
        if !must_wait(&found) {
            scrub.next_key = Some(after(key));
        }
        if matches!(found?, Found::Damaged) {
            step.damaged += 1;
            self.progress.is_damage_told = false;
        }
        step.bytes += row.len as u64;
        Ok(())
    }

    fn scrub_key_log(&mut self, scrub: &mut Scrub, step: &mut ScrubStep) -> Result<()> {
        let next = next_stretch(&self.key_logs, scrub.next_place);
        let Some((from, size)) = next.filter(|_| scrub.are_keys_intact != Some(true)) else {
            (scrub.key_table, scrub.next_place) = (scrub.key_table + 1, None);
            return Ok(());
        };
        let checked = self.check_erased(from, size);
        if !must_wait(&checked) {
            scrub.next_place = Some(Place { offset: checked.as_ref().map_or(size, |it| it.0), ..from });
        }
        // Its rows have told of a log that is gone or cut short.
        if is_rot(&checked) {
            return Ok(());
        }
        let (end, is_damaged) = checked?;
        // Zeros where a key was look the same, and its row has been counted.
        if is_damaged && scrub.damaged == 0 {
            step.damaged += 1;
            self.progress.is_damage_told = false;
        }
        step.bytes += end - from.offset;
        Ok(())
    }

    /// Checks the next part of a large object, and returns where to go on, if anywhere.
    fn scrub_large(
        &mut self,
        batch: &BatchRef,
        offset: u64,
        doubted: &mut Option<BatchRef>,
        step: &mut ScrubStep,
    ) -> Result<Option<u64>> {
        let Some(row) = self.ledger.row(batch)?.filter(|row| offset < row.filed.body_bytes) else {
            return Ok(None);
        };
        if offset == 0 {
            *doubted = (row.filed.bodies == Condition::Rotten).then_some(*batch);
        }
        let read = self.read_large(row, |file| {
            let end = file.size().min(offset + LARGE_STEP_BYTES);
            let proof = file.prove(offset..end)?;
            if end == file.size() {
                file.forget_cached();
            }
            Ok(proof)
        });
        if is_rot(&read) {
            step.found_rotten(*batch);
        } else {
            step.bytes += read?.len() as u64;
            if offset + LARGE_STEP_BYTES < row.filed.body_bytes {
                return Ok(Some(offset + LARGE_STEP_BYTES));
            }
            if doubted.take() == Some(*batch) {
                self.set_condition(row, Condition::Intact)?;
            }
        }
        step.checked += 1;
        Ok(None)
    }

    /// Compares a stretch of a segment with the rows that point into it.
    fn scrub_segment(
        &mut self,
        from: Place,
        size: u64,
        max_bytes: u64,
        scrub: &mut Scrub,
        step: &mut ScrubStep,
    ) -> Result<()> {
        let (met, end) = self.read_stretch(from, size, max_bytes)?;
        let (mut met, mut unnamed, mesh) = (met.into_iter().peekable(), Vec::new(), self.mesh);
        let damaged = self.ledger.index.values(Tag::Rotten.key(&[])).take(FEW_DAMAGED);
        let damaged: BTreeSet<BatchRef> = damaged.collect::<Result<_>>()?;
        for (offset, batch) in self.ledger.placed_between(from.log, from.offset..end)? {
            unnamed.extend(std::iter::from_fn(|| met.next_if(|it| it.offsets().start < offset)));
            let here = met.next_if(|it| it.offsets().start == offset);
            // A record's checksum covers its place, and no place is ever used twice.
            if matches!(here, Some(Met::Whole { .. }))
                && damaged.len() < FEW_DAMAGED
                && !damaged.contains(&batch)
            {
                self.check_row(&batch, scrub)?;
                step.checked += u64::from(batch.count);
            } else {
                let entry = here.and_then(|it| it.into_entry(mesh, from.log));
                self.compare(self.ledger.named_row(&batch)?, entry, scrub, step)?;
            }
        }
        // Most entries that no row names have a better copy elsewhere.
        for entry in unnamed.into_iter().chain(met).filter_map(|it| it.into_entry(mesh, from.log)) {
            let known = self.ledger.row(&entry.batch.reference())?.map(|row| row.filed.bodies);
            if known.is_none() {
                self.end_epoch()?;
            }
            match (known, &entry.contents) {
                (None | Some(Condition::Absent), Contents::Large) => self.look_for_file(&entry, scrub)?,
                (None, _) | (_, Contents::Small(_)) => self.adopt(&entry)?,
                _ => {}
            }
        }
        step.bytes += end - from.offset;
        scrub.next_place = Some(Place { offset: end, ..from });
        Ok(())
    }

    /// Checks the rows that follow it too, since their batches will be met later.
    fn check_row(&self, batch: &BatchRef, scrub: &mut Scrub) -> Result<()> {
        let log = (batch.producer, Priority::at(batch.first));
        if scrub.checked_rows.get(&log).is_none_or(|ends| !ends.contains(&batch.end())) {
            let from = Tag::Batch.key(&[batch.producer.as_bytes(), &batch.end().to_be_bytes()]);
            let last = self.ledger.index.check(&from, PRODUCER_PREFIX_BYTES, ROWS_AT_ONCE)?;
            let end = last.and_then(|key| key[PRODUCER_PREFIX_BYTES..].first_chunk().copied());
            scrub.checked_rows.insert(log, batch.end()..=end.map_or(u64::MAX, u64::from_be_bytes));
        }
        Ok(())
    }

    /// The entries in about `max_bytes` of a segment, in order, and where that stretch ends.
    fn read_stretch(&mut self, from: Place, size: u64, max_bytes: u64) -> Result<(Vec<Met>, u64)> {
        let mut entries = Vec::new();
        let log = match self.segments.reopen(from.log) {
            Err(Error::Missing) => return Ok((entries, size)),
            log => log?,
        };
        let mut walk = Entries::new(self.mesh, &log, from.offset, size);
        while let Some(entry) = walk.meet_next().transpose() {
            let entry = match entry {
                Err(Error::Cold)
                    if !entries.is_empty() || walk.offset() >= from.offset + DAMAGE_STEP_BYTES =>
                {
                    return Ok((entries, walk.offset()));
                }
                entry => entry?,
            };
            let end = entry.offsets().end;
            entries.push(entry);
            if end - from.offset >= max_bytes && end < size {
                return Ok((entries, end));
            }
        }
        log.file().forget_cached();
        Ok((entries, size))
    }

    /// A large file may only have been out of reach when its entry was indexed.
    fn look_for_file(&mut self, entry: &Entry, scrub: &mut Scrub) -> Result<()> {
        let batch = entry.batch.reference();
        self.adopt(entry)?;
        if self.ledger.row(&batch)?.is_some_and(|row| row.filed.bodies != Condition::Absent) {
            self.progress.corrected();
            scrub.large.push_back((batch, 0));
        }
        Ok(())
    }

    fn compare(
        &mut self,
        row: Row,
        entry: Option<Entry>,
        scrub: &mut Scrub,
        step: &mut ScrubStep,
    ) -> Result<()> {
        let Some(entry) = entry.filter(|entry| entry.batch.reference() == row.batch) else {
            step.found_rotten(row.batch);
            return self.lose(row);
        };
        match entry.contents {
            Contents::Large if row.filed.bodies == Condition::Absent => {
                return self.look_for_file(&entry, scrub);
            }
            _ if row.filed.bodies == Condition::Absent => return Ok(()),
            Contents::Large => {
                scrub.large.push_back((row.batch, 0));
                return Ok(());
            }
            Contents::Small(_) => self.set_condition(row, Condition::Intact)?,
            _ if row.filed.bodies == Condition::Torn => step.torn += u64::from(row.batch.count),
            Contents::Absent | Contents::Torn | Contents::Rotten => {
                step.found_rotten(row.batch);
                self.set_condition(row, Condition::Rotten)?;
            }
        }
        step.checked += u64::from(row.batch.count);
        Ok(())
    }
}

/// The first place at or after `from` that is inside a log, and how far that log is indexed.
fn next_stretch(logs: &LogSet, from: Option<Place>) -> Option<(Place, u64)> {
    let from = from.unwrap_or(Place::START);
    let starts = logs.extents().range(from.log..);
    let mut stretches = starts.map(|(&log, extent)| (from.max(Place { log, offset: 0 }), extent.indexed));
    stretches.find(|(start, size)| start.offset < *size)
}

fn must_wait<T>(outcome: &Result<T>) -> bool {
    matches!(outcome, Err(Error::Cold | Error::Index))
}
