//! Following batches in the order in which they came.
//!
//! A cursor is a place in the segments, but a batch can come to be listed behind it: a disk may read today what it
//! could not yesterday. So a cursor is also of an *epoch*, which ends whenever that may have happened.

use std::collections::BTreeSet;

use blindmesh_seal::BatchRef;
use minicbor::{Decode, Encode};

use super::Store;
use crate::Result;
use crate::index::rows::{Place, Tag};

/// The last arrival that a reader has seen. It can be kept across restarts and rebuilds of the
/// index. The default is before the first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Cursor {
    #[n(0)]
    place: Option<Place>,
    #[n(1)]
    epoch: Option<u64>,
}

/// The random names of the present epoch. Only the latest is in the index, and so outlasts a restart.
#[derive(Default)]
pub(super) struct Epoch {
    latest: u64,
    names: BTreeSet<u64>,
}

impl Epoch {
    fn rename(&mut self, name: u64) {
        self.latest = name;
        self.names.insert(name);
    }
}

impl Store {
    /// Up to `max` listed batches that came after a cursor, and the cursor after them. Every listed batch comes at
    /// least once, and again when it gains its bodies. A cursor starts over if it is not [current](Self::is_current),
    /// or if a batch may have been listed behind it.
    pub fn arrivals(&self, after: Cursor, max: usize) -> Result<(Vec<BatchRef>, Cursor)> {
        if self.is_indexing() {
            // The cursor would pass batches that have yet to be found.
            return Err(crate::Error::Index);
        }
        let is_of_epoch = after.epoch.is_some_and(|name| self.epoch.names.contains(&name));
        let last = after.place.filter(|_| is_of_epoch && self.is_current(after));
        let from = last.map_or(Place::START, |place| Place { offset: place.offset + 1, ..place });
        let rows: Vec<_> = self.ledger.rows_from(from).take(max).collect::<Result<_>>()?;
        let place = rows.last().map(|row| row.filed.place).or(last);
        let cursor = Cursor { place, epoch: place.map(|_| self.epoch.latest) };
        Ok((rows.iter().map(|row| row.batch).collect(), cursor))
    }

    /// False if the place that a cursor names is gone: the store was wiped or rolled back, or has
    /// dropped that segment.
    pub fn is_current(&self, cursor: Cursor) -> bool {
        let extents = self.segments.extents();
        cursor.place.is_none_or(|place| extents.get(&place.log).is_some_and(|it| place.offset < it.size))
    }

    /// Goes on with the index's epoch, unless a cursor may have passed something that is about to be read. A crash
    /// leaves a tail on the newest segment alone, as a rule.
    pub(super) fn load_epoch(&mut self) -> Result<()> {
        let newest = self.segments.extents().keys().next_back().copied();
        let is_tail = self.segments.unread().all(|(name, _)| Some(name) == newest);
        match self.ledger.index.get(&Tag::Epoch.key(&[]))?.filter(|_| is_tail) {
            Some(name) => self.epoch.rename(name),
            None => self.end_epoch()?,
        }
        Ok(())
    }

    /// Has every cursor start over.
    pub(super) fn end_epoch(&mut self) -> Result<()> {
        self.epoch.names.clear();
        self.note_passed_over()
    }

    /// From here on, cursors pass something that the index's last checkpoint may list, or may yet read. If a crash
    /// brings that checkpoint back, they start over.
    pub(super) fn note_passed_over(&mut self) -> Result<()> {
        self.epoch.rename(self.owners_disk.nonce()?);
        self.ledger.index.set(Tag::Epoch.key(&[]), &self.epoch.latest);
        Ok(())
    }
}
