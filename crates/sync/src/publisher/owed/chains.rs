//! Working out the runs that have landed since the record was saved. Only batches that have landed are evidence.

use std::collections::BTreeMap;
use std::ops::Range;

use blindmesh_seal::{BatchId, MachineId};
use blindmesh_store::{Run, Shelf, Store};

/// What is known of the chains in a producer's logs.
#[derive(Default)]
pub(super) struct Chains {
    /// The batch that ends at each of some positions.
    tips: BTreeMap<u64, BatchId>,
    /// What the batch that begins at each of some positions names. That may have been foretold, and never have been made.
    bases: BTreeMap<u64, Option<BatchId>>,
}

impl Chains {
    pub fn learn_tip(&mut self, end: u64, tip: BatchId) {
        self.tips.entry(end).or_insert(tip);
    }

    pub fn learn(&mut self, run: &Run) {
        self.learn_tip(run.end, run.tip);
        self.bases.entry(run.start).or_insert(run.base);
    }

    /// The runs that have these positions. What comes after the last known batch of a chain is a hole.
    pub fn runs_at(&self, positions: Range<u64>) -> Vec<Run> {
        let mut from = positions.start;
        let run_to = |(&end, &tip): (&u64, &BatchId)| {
            let first = self.bases.range(from..end).rev().find(|(_, base)| base.is_none());
            let start = first.map_or(from, |(&start, _)| start);
            from = end;
            let base = self.bases.get(&start).copied().unwrap_or(self.tips.get(&start).copied());
            Run { start, end, base, tip }
        };
        self.tips.range(positions.start + 1..=positions.end).map(run_to).collect()
    }
}

/// Splits a run wherever the store's batches show that it is no chain. Says too whether they show each piece to be one.
pub(super) fn split_by_store(store: &Store, producer: MachineId, mut run: Run) -> (Vec<Run>, bool) {
    let (stored, mut pieces) = (store.runs(Shelf::Listed, producer), Vec::new());
    let is_proved = loop {
        let parts = store.cover(Shelf::Listed, producer, &run).unwrap_or_default();
        let Some((lowest, Range { start, .. })) = parts.last().cloned() else { break false };
        if start <= run.start {
            break true;
        }
        let [before] = Vec::from_iter(stored.iter().filter(|it| it.end == start))[..] else { break false };
        pieces.push(Run { start, base: stored[lowest].base, ..run });
        run = Run { end: start, tip: before.tip, ..run };
    };
    pieces.push(run);
    pieces.reverse();
    (pieces, is_proved)
}
