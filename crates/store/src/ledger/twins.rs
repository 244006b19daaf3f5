//! Counting an object once, although two batches hold it.
//!
//! Twins share a producer and a position, so only batches that overlap can hold any. For those few
//! the index keeps the objects' ids, which outlive a batch that rots.

use std::collections::BTreeSet;

use blindmesh_seal::{Batch, BatchRef, MAX_BATCH_OBJECTS, ObjectId};

use super::Ledger;
use crate::index::rows::{Row, Tag};
use crate::{Result, Shelf};

impl Ledger {
    /// The other listed batches that share a position with this one.
    pub fn neighbours(&self, batch: &BatchRef) -> Result<Vec<Row>> {
        let runs = self.runs(Shelf::Listed, batch.producer).overlapping(batch.positions()).count();
        if runs == 0 || (runs == 1 && self.row(batch)?.is_some()) {
            return Ok(Vec::new());
        }
        let mut neighbours = Vec::new();
        for row in self.rows_after(batch.producer, batch.first) {
            let row = row?;
            if row.batch.end() >= batch.end() + MAX_BATCH_OBJECTS as u64 {
                break;
            }
            if row.batch.first < batch.end() && row.batch != *batch {
                neighbours.push(row);
            }
        }
        Ok(neighbours)
    }

    pub fn knows_objects(&self, batch: &BatchRef) -> Result<bool> {
        Ok(self.index.get::<Vec<ObjectId>>(&Tag::Twins.key_of(batch))?.is_some())
    }

    /// Must be called for a batch and for its neighbours before it is listed, if it has any.
    pub fn learn_objects(&mut self, batch: &Batch) {
        let ids: Vec<ObjectId> = batch.items().map(|item| item.id).collect();
        self.index.set(Tag::Twins.key_of(&batch.reference()), &ids);
    }

    /// How many of a batch's objects are in no other batch on the shelf.
    pub(super) fn objects_only_in(&self, shelf: Shelf, batch: &BatchRef) -> Result<u64> {
        let mut neighbours = self.neighbours(batch)?;
        neighbours.retain(|row| row.is_on(shelf));
        if neighbours.is_empty() {
            return Ok(batch.count.into());
        }
        let mut only: BTreeSet<_> = self.objects_of(batch)?.collect();
        for row in neighbours {
            for object in self.objects_of(&row.batch)? {
                only.remove(&object);
            }
        }
        Ok(only.len() as u64)
    }

    fn objects_of(&self, batch: &BatchRef) -> Result<impl Iterator<Item = (u64, ObjectId)>> {
        let ids: Option<Vec<ObjectId>> = self.index.get(&Tag::Twins.key_of(batch))?;
        Ok(batch.positions().zip(ids.ok_or_else(|| self.index.distrust("a fork's objects are unknown"))?))
    }
}
