//! Reading batches and bodies. Nothing but [`Store::fresh_bodies`] is returned unchecked, and rot that a read finds becomes a hole.

use std::ops::Range;
use std::sync::Arc;

use blindmesh_seal::{Batch, BatchRef, ObjectId, range, saturating_usize};
use bytes::Bytes;

use super::Store;
use crate::disk::NonBlocking;
use crate::index::rows::{Condition, Filed, Row};
use crate::large::clamp;
use crate::log::HEADER_BYTES;
use crate::segment::{bodies_offset, open_large};
use crate::{Disk, Error, LargeFile, Result, Shelf};

/// A producer can make many ids that begin alike.
const MOST_HINTS: usize = 8;

/// A large object, to be read on a thread that may block.
pub struct LargeRead {
    disk: Arc<dyn Disk>,
    queue: NonBlocking,
    batch: Batch,
}

impl LargeRead {
    /// Blocks, and so does any read of the file.
    pub fn open(&self) -> Result<LargeFile> {
        self.queue.write_out()?;
        open_large(&*self.disk, &self.batch)
    }
}

impl Store {
    /// A listed batch.
    pub fn batch(&mut self, batch: &BatchRef) -> Result<Batch> {
        let row = self.listed(batch)?;
        let Filed { place, batch_bytes, .. } = row.filed;
        let record =
            self.segments.log(place.log).and_then(|log| log.read(place.offset, batch_bytes as usize));
        let read = record.and_then(|record| {
            let parsed = Batch::parse_trusted(self.mesh, record.payload).ok();
            parsed.filter(|parsed| parsed.reference() == *batch).ok_or(Error::Damaged)
        });
        if is_rot(&read) {
            self.lose(row)?;
            return Err(Error::Damaged);
        }
        read
    }

    /// A held batch that has this object, and its index there. Only an archive finds any, and it may miss one that it has.
    pub fn find(&mut self, id: ObjectId) -> Result<(Batch, u32)> {
        for (number, offset) in self.ledger.ids.hints(&self.ledger.index, id, MOST_HINTS)? {
            let mut logs = self.segments.extents().keys();
            let Some(&log) = logs.find(|it| it.number & u64::from(u32::MAX) == number.into()) else {
                continue;
            };
            let offset = u64::from(offset);
            let row = self.ledger.rows_between(log, offset..offset + 1)?.pop();
            let Some(row) = row.filter(|row| row.is_on(Shelf::Held)) else { continue };
            let batch = self.recent_batch(&row.batch)?;
            let index = (0..).zip(batch.items()).find(|(_, item)| item.id == id).map(|(index, _)| index);
            if let Some(index) = index {
                return Ok((batch, index));
            }
        }
        Err(Error::Missing)
    }

    /// Up to `max` bytes of a batch's joined bodies. Small bodies are checked as a whole at each call,
    /// so ask for them in one.
    pub fn bodies(&mut self, batch: &BatchRef, offset: u64, max: usize) -> Result<Bytes> {
        let row = self.with_bodies(batch)?;
        let Filed { place, batch_bytes, body_bytes, .. } = row.filed;
        if row.filed.bodies.is_damaged() {
            return Err(Error::Damaged);
        }
        if row.filed.large {
            return self.read_large(row, |file| file.read(offset, max));
        }
        let at = bodies_offset(place.offset, batch_bytes as usize);
        let record = self.segments.log(place.log).and_then(|log| log.read(at, saturating_usize(body_bytes)));
        let wanted = clamp(offset, max, body_bytes);
        Ok(self
            .noting_rot(row, record)?
            .payload
            .slice(saturating_usize(wanted.start)..saturating_usize(wanted.end)))
    }

    /// The same, of a large object that was hashed a moment ago, for an archive that will hash it too. It is not hashed again.
    pub fn fresh_bodies(&mut self, batch: &BatchRef, offset: u64, max: usize) -> Result<Bytes> {
        match self.with_bodies(batch)? {
            row if row.filed.large && row.filed.bodies == Condition::Intact => {
                self.read_large(row, |file| file.read_unchecked(offset, max))
            }
            _ => self.bodies(batch, offset, max),
        }
    }

    /// Reads back a batch that is held, and its bodies if they are small. A large object is left for another
    /// thread. Rot that it shows there is noted only once [`bodies`](Self::bodies) has met it too.
    pub fn read_back(&mut self, batch: &BatchRef) -> Result<Option<LargeRead>> {
        if !self.listed(batch)?.is_on(Shelf::Held) {
            return Err(Error::Missing);
        }
        let batch = self.batch(batch)?;
        if batch.is_large() {
            return Ok(Some(LargeRead { disk: self.disk.clone(), queue: self.queue.clone(), batch }));
        }
        self.bodies(&batch.reference(), 0, 0).map(|_| None)
    }

    /// One small object. Rot in its neighbours does not matter.
    pub fn object(&mut self, batch: &BatchRef, index: u32) -> Result<Bytes> {
        Ok(self.small_object(self.with_bodies(batch)?, index)?.1)
    }

    /// Proves a range of one object, for [`range::check`].
    pub fn prove(&mut self, batch: &BatchRef, index: u32, range: Range<u64>) -> Result<Bytes> {
        let row = self.with_bodies(batch)?;
        if row.filed.large && index == 0 {
            return self.read_large(row, |file| file.prove(range));
        }
        let (id, object) = self.small_object(row, index)?;
        Ok(range::prove_small(id, &object, range)?)
    }

    fn small_object(&mut self, row: Row, index: u32) -> Result<(ObjectId, Bytes)> {
        let batch = self.recent_batch(&row.batch)?;
        let item = batch.items().nth(index as usize).filter(|_| !row.filed.large);
        let item = item.ok_or(Error::Invalid("the batch has no such small object"))?;
        let before: u64 = batch.items().take(index as usize).map(|item| item.size).sum();
        let at = bodies_offset(row.filed.place.offset, batch.bytes().len()) + HEADER_BYTES + before;
        let read = self.segments.log(row.filed.place.log).and_then(|log| {
            let object = log.file().read_at(at, saturating_usize(item.size))?;
            if ObjectId::of(&object) == item.id { Ok((item.id, object)) } else { Err(Error::Damaged) }
        });
        self.noting_rot(row, read)
    }

    pub(super) fn read_large<T>(&mut self, row: Row, read: impl FnOnce(LargeFile) -> Result<T>) -> Result<T> {
        let batch = self.recent_batch(&row.batch)?;
        let file = open_large(&*self.owners_disk, &batch);
        self.noting_rot(row, file.and_then(read))
    }

    fn recent_batch(&mut self, wanted: &BatchRef) -> Result<Batch> {
        let batch = match self.last_read.take() {
            Some(batch) if batch.id() == wanted.id => batch,
            _ => self.batch(wanted)?,
        };
        Ok(self.last_read.insert(batch).clone())
    }

    fn listed(&self, batch: &BatchRef) -> Result<Row> {
        self.ledger.row(batch)?.ok_or(Error::Missing)
    }

    fn with_bodies(&self, batch: &BatchRef) -> Result<Row> {
        let row = self.listed(batch)?;
        if row.filed.bodies == Condition::Absent { Err(Error::Missing) } else { Ok(row) }
    }

    /// Passes on the result of reading a batch's bodies, and takes it off the held shelf if that was rot.
    fn noting_rot<T>(&mut self, row: Row, read: Result<T>) -> Result<T> {
        if is_rot(&read) {
            self.set_condition(row, row.filed.bodies.min(Condition::Rotten))?;
            return Err(Error::Damaged);
        }
        read
    }

    pub(super) fn set_condition(&mut self, row: Row, bodies: Condition) -> Result<()> {
        if row.filed.bodies == bodies {
            return Ok(());
        }
        tracing::warn!(batch = %row.batch, now = ?bodies, "some objects on this disk were found damaged, or have been repaired; `blindmesh verify` checks them all");
        self.progress.corrected();
        let keyed = self.has_capsules(row.batch.producer, row.capsules())?;
        let new = Row { filed: Filed { bodies, keyed, ..row.filed }, ..row };
        self.rotten_files.note(&new);
        self.ledger.update(Some(row), Some(new))
    }

    /// Takes a batch off both shelves, because its own record has rotted.
    pub(super) fn lose(&mut self, row: Row) -> Result<()> {
        tracing::warn!(batch = %row.batch, "some objects have rotted on this disk; an archive fetches them again from the others");
        self.batches_lost += 1;
        self.progress.corrected();
        self.replace_row(Some(row), None)
    }
}

/// Whether a read shows that bytes which the index names are gone. Other errors show nothing.
pub(super) fn is_rot<T>(read: &Result<T>) -> bool {
    matches!(read, Err(Error::Damaged | Error::Missing))
}
