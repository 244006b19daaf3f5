//! Counting an object once, although two batches hold it.
//!
//! Twins share a producer and a position or, if their disk shifted them, a life and a link. So few batches can hold
//! any. For those the index keeps the objects' ids, which outlive a batch that rots.

use std::collections::BTreeSet;

use blindmesh_seal::{Batch, BatchRef, Life, MAX_BATCH_OBJECTS, MachineId, ObjectId, life_of};

use super::Ledger;
use crate::index::rows::{LIFE_PREFIX_BYTES, Row, Tag};
use crate::{Layers, Result, Shelf};

/// One twin is enough to count an object once, so an image that sends it at every boot costs no more than this.
const MAX_SHIFTED_NEIGHBOURS: usize = 64;

/// A batch, beside the others on a shelf that may have its objects or its positions.
#[derive(Default)]
pub(super) struct Beside {
    /// How many of its objects are in none of them.
    pub only_here: u64,
    /// Its objects and theirs, each with its position and life. Both are empty if there are no others.
    pub own: BTreeSet<(u64, (Life, ObjectId))>,
    pub others: BTreeSet<(u64, (Life, ObjectId))>,
}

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

    /// The other listed batches that may have some of this one's objects.
    pub fn possible_twins(&self, row: &Row) -> Result<Vec<Row>> {
        let mut rows = self.neighbours(&row.batch)?;
        let Some(ours) = row.shifted_links() else { return Ok(rows) };
        let later = self.index.scan(row.life_key(ours.start + 1), LIFE_PREFIX_BYTES);
        for alias in later.take(MAX_SHIFTED_NEIGHBOURS) {
            let other = self.named_row(&alias?.1)?;
            if other.batch != row.batch && other.shifted_links().is_some_and(|theirs| theirs.start < ours.end)
            {
                rows.push(other);
            }
        }
        Ok(rows)
    }

    pub fn knows_objects(&self, batch: &BatchRef) -> Result<bool> {
        Ok(self.index.get::<Vec<ObjectId>>(&Tag::Twins.key_of(batch))?.is_some())
    }

    /// Must be called for a batch and for its neighbours before it is listed, if it has any or may be shifted.
    pub fn learn_objects(&mut self, batch: &Batch) {
        let mut ids: Vec<ObjectId> = batch.items().map(|item| item.id).collect();
        // Two accounts at one position are a fork, as two objects are.
        ids.extend(batch.account().map(|_| ObjectId::from_bytes(*batch.id().as_bytes())));
        self.index.set(Tag::Twins.key_of(&batch.reference()), &ids);
    }

    pub(super) fn beside(&self, shelf: Shelf, row: &Row) -> Result<Beside> {
        let (batch, mut neighbours) = (&row.batch, self.possible_twins(row)?);
        neighbours.retain(|row| row.is_on(shelf));
        if neighbours.is_empty() {
            return Ok(Beside { only_here: batch.count.into(), ..Beside::default() });
        }
        let (own, mut others) = (BTreeSet::from_iter(self.objects_of(row)?), BTreeSet::new());
        let mut only = BTreeSet::from_iter(own.iter().map(|&(_, (_, object))| object));
        for row in neighbours {
            for (position, object) in self.objects_of(&row)? {
                only.remove(&object.1);
                others.extend(batch.positions().contains(&position).then_some((position, object)));
            }
        }
        Ok(Beside { only_here: only.len() as u64, own, others })
    }

    /// Counts the layers of forks that an earlier build has put in the index.
    pub(super) fn count_earlier_rivals(&mut self, shelf: Shelf, producer: MachineId) -> Result<()> {
        if self.shelved(shelf, producer).rivals.is_some() {
            return Ok(());
        }
        let (most, mut rivals) = (Layers::at_most(self.runs(shelf, producer).as_slice()), None::<Layers>);
        for forked in most.bands().filter(|band| band.layer() == 1).map(|band| band.positions()) {
            for row in self.rows_after(producer, forked.start) {
                let row = row?;
                if row.batch.end() >= forked.end + MAX_BATCH_OBJECTS as u64 {
                    break;
                }
                if row.is_on(shelf) && row.batch.first < forked.end {
                    let Beside { own, others, .. } = self.beside(shelf, &row)?;
                    rivals.get_or_insert_default().count_rivals(row.batch.positions(), &(&own | &others));
                }
            }
        }
        if rivals.is_some() {
            self.shelved_mut(shelf, producer).rivals = rivals;
        }
        Ok(())
    }

    fn objects_of(&self, row: &Row) -> Result<impl Iterator<Item = (u64, (Life, ObjectId))>> {
        let (batch, life) = (&row.batch, life_of(row.filed.capsule));
        let ids: Option<Vec<_>> = self.index.get(&Tag::Twins.key_of(batch))?;
        let ids = ids.ok_or_else(|| self.index.distrust("a fork's objects are unknown"))?;
        Ok(batch.positions().zip(ids.into_iter().map(move |id| (life, id))))
    }
}
