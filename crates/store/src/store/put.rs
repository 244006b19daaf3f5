//! Taking batches in.

use std::borrow::Borrow;
use std::sync::atomic::Ordering::Relaxed;

use blindmesh_seal::{Batch, VerifiedBodies, saturating_u32};

use super::{Store, WriteNumber};
use crate::index::rows::{Condition, Filed, Place, Row};
use crate::log::LogName;
use crate::log_set::Extent;
use crate::segment::{BODIES, LISTED_BATCH, WHOLE_BATCH, large_path, uncommitted_path};
use crate::{Error, Result, VerifiedFile};

/// What comes with a batch.
pub enum Bodies {
    /// Nothing: the batch is only to be listed.
    Absent,
    /// Its small objects.
    Small(VerifiedBodies),
    /// Its one large object.
    Large(VerifiedFile),
}

impl Store {
    /// Writes a batch, or adds bodies to one that is listed or damaged. If there is nothing to add, it
    /// writes nothing. The batch is held once it has bodies and its capsules, in either order.
    ///
    /// A large file always takes the place of the one that is here, which may have rotted unseen.
    /// A fork has its twins read first, and so may give [`Error::Cold`]. Nothing has changed then.
    pub fn put(&mut self, batch: &Batch, bodies: impl Borrow<Bodies>) -> Result<WriteNumber> {
        self.put_unless_intact(batch, bodies.borrow(), true)
    }

    /// The same, for a batch that is about to be signed for: a copy that is here counts only if it can be
    /// read back just now.
    pub fn put_afresh(&mut self, batch: &Batch, bodies: &Bodies) -> Result<WriteNumber> {
        // If it has rotted, this takes it off the shelf. A large file is replaced in any case.
        let is_intact = self.read_back(&batch.reference()).is_ok() || batch.is_large();
        self.put_unless_intact(batch, bodies, is_intact)
    }

    fn put_unless_intact(
        &mut self,
        batch: &Batch,
        bodies: &Bodies,
        trusts_index: bool,
    ) -> Result<WriteNumber> {
        self.check_writable()?;
        check_belong(batch, bodies)?;
        let condition = if matches!(bodies, Bodies::Absent) { Condition::Absent } else { Condition::Intact };
        let old = self.ledger.row(&batch.reference())?;
        let has_file = |old: &Row| old.filed.bodies != Condition::Absent;
        if let (Some(old), Bodies::Large(large)) = (old.filter(has_file), bodies) {
            // With no new record, only a checkpoint can say that it is mended, and that follows the fsyncs.
            self.link(batch, large)?;
            self.set_condition(old, Condition::Intact).map_err(|error| self.ledger.index.distrust(error))?;
        } else if old.is_none_or(|old| {
            condition == Condition::Intact && !(trusts_index && old.filed.bodies == Condition::Intact)
        }) {
            self.learn_twins(batch)?;
            let place = self.write(batch, bodies)?;
            self.file(batch, old, place, condition).map_err(|error| self.ledger.index.distrust(error))?;
        }
        if let Bodies::Large(VerifiedFile { file, claim: Some(len) }) = bodies {
            self.unfit.remove(&batch.reference());
            len.store(0, Relaxed);
            // If this fails, the spool is only a spare name for the file.
            self.owners_disk.remove(file.path()).ok();
        }
        Ok(self.written())
    }

    pub(super) fn write(&mut self, batch: &Batch, bodies: &Bodies) -> Result<Place> {
        let small = if let Bodies::Small(small) = bodies { &small.bytes()[..] } else { &[] };
        let len = (batch.bytes().len() + small.len()) as u64;
        if self.is_full() {
            return Err(Error::Full);
        }
        let records: &[(u8, &[u8])] = match bodies {
            Bodies::Absent => &[(LISTED_BATCH, batch.bytes())],
            Bodies::Small(_) => &[(WHOLE_BATCH, batch.bytes()), (BODIES, small)],
            Bodies::Large(_) => &[(WHOLE_BATCH, batch.bytes())],
        };
        let share = self.droppable_bytes();
        let limit = self.options.segment_bytes;
        let is_full = |extent: &Extent| extent.size >= limit || extent.size + extent.large_bytes > share;
        let place = self.segments.append(records, is_full)?;
        self.progress.wrote(len);
        self.quota_left = self.quota_left.map(|left| left.saturating_sub(len.max(batch.body_bytes())));
        // Last, since a record without its file only lists the batch.
        if let Bodies::Large(large) = bodies {
            self.link(batch, large)?;
        }
        Ok(place)
    }

    fn link(&mut self, batch: &Batch, large: &VerifiedFile) -> Result<()> {
        self.owners_disk.link(large.file.path(), &uncommitted_path(batch.id()))?;
        self.queue.forget(&large_path(batch.id()));
        self.progress.linked.push(batch.id());
        self.progress.wrote(0);
        Ok(())
    }

    /// If a batch shares positions with others, makes sure that the index knows the objects of all.
    pub(super) fn learn_twins(&mut self, batch: &Batch) -> Result<()> {
        let neighbours = self.ledger.neighbours(&batch.reference())?;
        let mut is_cold = false;
        for neighbour in &neighbours {
            if !self.ledger.knows_objects(&neighbour.batch)? {
                match self.batch(&neighbour.batch) {
                    Ok(other) => self.ledger.learn_objects(&other),
                    // Reading it has taken it off the shelves.
                    Err(Error::Damaged) => {}
                    Err(Error::Cold) => is_cold = true,
                    Err(error) => return Err(error),
                }
            }
        }
        if is_cold {
            return Err(Error::Cold);
        }
        if !neighbours.is_empty() || may_be_shifted(batch) {
            self.ledger.learn_objects(batch);
        }
        Ok(())
    }

    /// Records that a batch is at a place.
    pub(super) fn file(
        &mut self,
        batch: &Batch,
        old: Option<Row>,
        place: Place,
        bodies: Condition,
    ) -> Result<()> {
        let filed = Filed {
            count: batch.count(),
            prev: batch.prev(),
            place,
            batch_bytes: saturating_u32(batch.bytes().len()),
            body_bytes: batch.body_bytes(),
            large: batch.is_large(),
            bodies,
            keyed: self.has_capsules(batch.producer(), batch.capsules())?,
            capsule: batch.capsule(),
            cover: batch.cover(),
            shifted_link: may_be_shifted(batch).then(|| batch.first_link()),
        };
        if self.options.keep_reader_seals && bodies != Condition::Absent {
            self.ledger.ids.add(&mut self.ledger.index, batch, place);
        }
        self.replace_row(old, Some(Row { batch: batch.reference(), filed }))
    }

    /// Replaces a batch's row, and counts its large file with the segment that the row now names.
    pub(super) fn replace_row(&mut self, old: Option<Row>, new: Option<Row>) -> Result<()> {
        let has_file = |row: &Row| row.filed.large && row.filed.bodies != Condition::Absent;
        if let Some(Row { filed: Filed { place, body_bytes, .. }, .. }) = old.filter(has_file) {
            self.segments.update(place.log, |it| it.large_bytes = it.large_bytes.saturating_sub(body_bytes));
        }
        if let Some(Row { filed: Filed { place, body_bytes, .. }, .. }) = new.filter(has_file) {
            self.segments.update(place.log, |it| it.large_bytes += body_bytes);
        }
        match &new {
            Some(row) => self.rotten_files.note(row),
            None => self.note_passed_over()?,
        }
        self.ledger.update(old, new)
    }

    /// Takes all of a segment's batches off the shelves.
    pub(super) fn forget_segment(&mut self, segment: LogName) -> Result<()> {
        self.progress.corrected();
        self.rows_in(segment)?.into_iter().try_for_each(|row| self.ledger.update(Some(row), None))
    }

    pub(super) fn rows_in(&self, log: LogName) -> Result<Vec<Row>> {
        self.ledger.rows_between(log, 0..u64::MAX)
    }
}

fn check_belong(batch: &Batch, bodies: &Bodies) -> Result<()> {
    let belong = match bodies {
        Bodies::Absent => true,
        Bodies::Small(small) => small.batch() == batch.id(),
        Bodies::Large(VerifiedFile { file, .. }) => {
            batch.is_large() && batch.items().all(|item| (item.id, item.size) == (file.id(), file.size()))
        }
    };
    if belong { Ok(()) } else { Err(Error::Invalid("the bodies are not this batch's")) }
}

fn may_be_shifted(batch: &Batch) -> bool {
    batch.era().is_some_and(|era| era.may_be_shifted())
}
