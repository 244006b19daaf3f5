//! Runs: the have-list's unit, and the arithmetic that keeps a list of them canonical.

use std::ops::Range;

use blindmesh_seal::{BatchId, LOSS_LOG, MAX_POSITION, MachineId, ObjectId};
use minicbor::{Decode, Encode};

/// How much of a batch is here. Whatever is held is also listed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Shelf {
    /// The signed batch is here.
    Listed,
    /// So are its bodies, intact, and its capsules.
    Held,
}

/// A stretch of one producer's batches, each of which names the one before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Encode, Decode)]
pub struct Run {
    /// Its first position.
    #[n(0)]
    pub start: u64,
    /// The position after its last.
    #[n(1)]
    pub end: u64,
    /// The batch that its first batch names.
    #[n(2)]
    pub base: Option<BatchId>,
    /// Its last batch, whose hash commits to all the others.
    #[n(3)]
    pub tip: BatchId,
}

impl Run {
    /// The positions that it covers.
    pub fn positions(&self) -> Range<u64> {
        self.start..self.end
    }

    /// Whether it is of a log of losses, whose batches have accounts and no objects.
    pub fn is_of_losses(&self) -> bool {
        self.start >= LOSS_LOG
    }

    /// What an admin retracts to give it up, or to accept all the losses that it tells of.
    pub fn write_off_id(&self, producer: MachineId) -> ObjectId {
        let tip = u64::from_le_bytes(*self.tip.as_bytes().first_chunk().expect("an id has 32 bytes"));
        ObjectId::of_write_off(producer, self.end, tip)
    }

    /// Whether none of these goes on from it.
    pub fn is_last_among(&self, runs: &[Self]) -> bool {
        runs.iter().all(|next| next.base != Some(self.tip))
    }

    pub(crate) fn overlaps(&self, positions: &Range<u64>) -> bool {
        self.start < positions.end && positions.start < self.end
    }
}

/// One producer's runs on one shelf: sorted, and split at every fork and hole but nowhere else.
#[derive(Clone, Debug, Default, Encode, Decode)]
#[cbor(transparent)]
pub(crate) struct Runs(#[n(0)] Vec<Run>);

impl Runs {
    pub const EMPTY: Self = Self(Vec::new());

    pub fn as_slice(&self) -> &[Run] {
        &self.0
    }

    /// Whether runs that were read from a disk are such as these methods keep.
    pub fn are_possible(&self) -> bool {
        self.0.is_sorted() && self.0.iter().all(|run| run.start < run.end && run.end <= MAX_POSITION)
    }

    /// The run whose last batch this is.
    pub fn with_tip(&self, end: u64, tip: BatchId) -> Option<usize> {
        let earlier = &self.0[..self.0.partition_point(|run| run.start < end)];
        earlier.iter().rposition(|run| run.end == end && run.tip == tip)
    }

    pub fn overlapping(&self, positions: Range<u64>) -> impl Iterator<Item = usize> {
        (0..self.0.len()).filter(move |&index| self.0[index].overlaps(&positions))
    }

    /// Adds one batch. If its parent is on the shelf, the parent must be a tip.
    pub fn add(&mut self, batch: Run) {
        self.insert(batch);
        self.mend(batch.end, batch.tip);
        if let Some(parent) = batch.base {
            self.mend(batch.start, parent);
        }
    }

    /// Makes a tip of the batch that ends at `end`, inside a run.
    pub fn split(&mut self, index: usize, end: u64, tip: BatchId) {
        let run = self.0.remove(index);
        self.insert(Run { end, tip, ..run });
        self.insert(Run { start: end, base: Some(tip), ..run });
    }

    /// Takes one batch out of the run that it is in.
    pub fn remove(&mut self, index: usize, batch: Run) {
        let run = self.0.remove(index);
        if batch.end < run.end {
            self.insert(Run { start: batch.end, base: Some(batch.tip), ..run });
        }
        match batch.base {
            Some(parent) if run.start < batch.start => {
                self.insert(Run { end: batch.start, tip: parent, ..run })
            }
            Some(parent) => self.mend(batch.start, parent),
            None => {}
        }
    }

    /// Joins the run with this tip to the run that follows it, unless the log forks there.
    fn mend(&mut self, end: u64, tip: BatchId) {
        let from = self.0.partition_point(|run| run.start < end);
        let starting_here = (from..self.0.len()).take_while(|&index| self.0[index].start == end);
        let mut children = starting_here.filter(|&index| self.0[index].base == Some(tip));
        let (Some(child), None) = (children.next(), children.next()) else { return };
        let Some(parent) = self.with_tip(end, tip).filter(|&parent| parent < child) else { return };
        // The child starts later, so it is further along the list.
        let (child, parent) = (self.0.remove(child), self.0.remove(parent));
        self.insert(Run { end: child.end, tip: child.tip, ..parent });
    }

    fn insert(&mut self, run: Run) {
        self.0.insert(self.0.partition_point(|other| *other < run), run);
    }
}
