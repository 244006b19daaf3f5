//! Objects of which no archive has a copy, and that an operator has given up on.
//!
//! Their batches stay listed, so they would hold the alarm up for ever, and hide the next loss behind
//! it. Writing them off is this node's own affair. It ends by itself if a copy turns up.

use std::collections::BTreeMap;
use std::ops::Range;

use blindmesh_seal::{BatchId, BatchRef, MachineId};
use blindmesh_store::{Run, Shelf};
use rangemap::RangeSet;

use crate::{Engine, Now};

const LOST_FILE: &str = "lost";

/// What has been written off, by producer.
pub(crate) type Lost = BTreeMap<MachineId, Vec<Run>>;

impl Engine {
    pub(crate) fn load_lost(&mut self) {
        self.lost = self.load_state(LOST_FILE);
    }

    /// Writes off every listed object that has no copy, here or on any archive. False, and nothing
    /// changes, unless this node has caught up and hears every archive.
    pub fn write_off(&mut self, now: Now) -> bool {
        self.now = now;
        self.refresh_liveness();
        if !self.is_caught_up() || !self.claims.iter().all(|(_, holder)| holder.is_live) {
            return false;
        }
        for producer in self.store.producers().collect::<Vec<_>>() {
            let (listed, mut kept) =
                (self.store.runs(Shelf::Listed, producer).to_vec(), self.covers(producer));
            let mut ours = self.store.runs(Shelf::Held, producer).to_vec();
            ours.extend(self.lost.get(&producer).into_iter().flatten());
            self.place_all(producer, &ours)
                .into_iter()
                .for_each(|(run, positions)| kept[run].extend(positions));
            for (run, kept) in listed.iter().zip(kept) {
                for gone in RangeSet::from_iter(kept).gaps(&run.positions()) {
                    let gone = self.part_of(producer, run, gone);
                    self.lost.entry(producer).or_default().extend(gone);
                }
            }
        }
        self.save_lost();
        true
    }

    fn save_lost(&mut self) {
        self.claims.touch();
        self.save_state(LOST_FILE, &self.lost.clone());
    }

    /// Some of a run's positions, as a run of their own.
    fn part_of(&self, producer: MachineId, run: &Run, Range { start, end }: Range<u64>) -> Option<Run> {
        let ending_at = |end: u64| -> Option<BatchId> {
            let found = self.store.chain(Shelf::Listed, producer, run, end - 1..end, false, 1).ok()?;
            found.first().filter(|(batch, _)| batch.end() == end).map(|(batch, _)| batch.id)
        };
        let base = if start == run.start { run.base } else { Some(ending_at(start)?) };
        Some(Run { start, end, base, tip: ending_at(end)? })
    }

    /// Takes back what live archives have again. `covers` is what they claim of each listed run.
    pub(super) fn reinstate(&mut self, producer: MachineId, covers: &[Vec<Range<u64>>]) {
        let Some(lost) = self.lost.get(&producer) else { return };
        let is_back = |(run, at): (usize, Range<u64>)| {
            covers[run].iter().any(|cover| cover.start < at.end && at.start < cover.end)
        };
        let still_lost = |run: &&Run| !self.parts_of(producer, run).into_iter().any(is_back);
        let left: Vec<_> = lost.iter().filter(still_lost).copied().collect();
        if left.len() < lost.len() {
            self.lost.insert(producer, left);
            self.save_lost();
        }
    }

    fn parts_of(&self, producer: MachineId, lost: &Run) -> Vec<(usize, Range<u64>)> {
        self.store.cover(Shelf::Listed, producer, lost).unwrap_or_default()
    }

    /// What is left of each listed run, and which run that is, once the lost parts are cut out.
    pub(super) fn unlost_runs(&self, producer: MachineId) -> Vec<(usize, Run)> {
        let mut left: Vec<_> = self.store.runs(Shelf::Listed, producer).iter().copied().enumerate().collect();
        for lost in self.lost.get(&producer).into_iter().flatten() {
            for (of, cut) in self.parts_of(producer, lost) {
                let pieces = left.into_iter().flat_map(|(index, run)| {
                    let is_cut = index == of && run.start < cut.end && cut.start < run.end;
                    let before = lost.base.filter(|_| is_cut).map(|tip| Run { end: cut.start, tip, ..run });
                    let after =
                        if is_cut { Run { start: cut.end, base: Some(lost.tip), ..run } } else { run };
                    before.into_iter().chain([after]).map(move |piece| (index, piece))
                });
                left = pieces.filter(|(_, run)| run.start < run.end).collect();
            }
        }
        left
    }

    /// How many listed objects are written off. One that has a twin in another batch is not lost.
    pub(crate) fn lost_objects(&self, producer: MachineId) -> u64 {
        if !self.lost.contains_key(&producer) {
            return 0;
        }
        let left = self.unlost_runs(producer).into_iter().map(|(_, run)| run.end - run.start);
        self.store.objects(Shelf::Listed, producer).saturating_sub(left.sum())
    }

    pub(crate) fn is_written_off(&self, batch: &BatchRef) -> bool {
        let mut lost = self.lost.get(&batch.producer).into_iter().flatten();
        lost.any(|run| run.positions().contains(&batch.first))
    }
}
