//! Counting live copies, from fresh heartbeats alone. The work follows the runs, not the objects.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use blindmesh_roster::Role;
use blindmesh_seal::{BatchRef, MachineId};
use blindmesh_store::{Run, Shelf};
use rangemap::RangeSet;

use super::need::depths;
use crate::limits::COPIES;
use crate::{Engine, Now};

/// One producer's known objects, in stretches that have the same number of live copies.
pub(crate) struct Tally {
    pub stretches: Vec<Stretch>,
}

pub(crate) struct Stretch {
    pub positions: Range<u64>,
    pub copies: usize,
    /// Whether we have the batches, or only an archive's word for them.
    pub is_listed: bool,
    /// How many of its objects another stretch counts.
    pub twins: u64,
}

impl Stretch {
    pub fn len(&self) -> u64 {
        self.positions.end - self.positions.start
    }
}

impl Tally {
    /// Each stretch, and how many objects it counts for.
    pub fn distinct_objects(&self) -> impl Iterator<Item = (&Stretch, u64)> {
        self.stretches.iter().map(|stretch| (stretch, stretch.len() - stretch.twins))
    }

    pub fn below_three(&self) -> impl Iterator<Item = &Stretch> {
        self.stretches.iter().filter(|stretch| stretch.copies < COPIES)
    }
}

impl Engine {
    pub(crate) fn census(&mut self) -> BTreeMap<MachineId, Tally> {
        self.known_producers().into_iter().map(|producer| (producer, self.tally(producer))).collect()
    }

    pub(super) fn known_producers(&self) -> BTreeSet<MachineId> {
        let writers = self.roster.machines().filter(|machine| machine.role != Role::Archive);
        writers.map(|machine| machine.id).collect()
    }

    /// For each of a producer's listed runs, the parts that live archives claim.
    pub(super) fn covers(&self, producer: MachineId) -> Vec<Vec<Range<u64>>> {
        let mut covers = vec![Vec::new(); self.store.runs(Shelf::Listed, producer).len()];
        // Most archives say the same, and a census holds up every connection.
        let mut claimers = BTreeMap::<&[Run], usize>::new();
        self.claims.live_runs(producer).for_each(|(_, runs)| *claimers.entry(runs).or_default() += 1);
        for (runs, archives) in claimers {
            for (run, positions) in self.place_all(producer, runs) {
                (0..archives).for_each(|_| covers[run].extend(positions.iter().cloned()));
            }
        }
        covers
    }

    fn tally(&mut self, producer: MachineId) -> Tally {
        let covers = self.covers(producer);
        self.reinstate(producer, &covers);
        let ours = self.unlost_runs(producer);
        let mut listed = Vec::new();
        for (index, run) in ours {
            let parts = depths(run.positions(), covers[index].iter().cloned()).into_iter();
            listed.extend(
                parts.map(|(positions, copies)| {
                    (run, Stretch { positions, copies, is_listed: true, twins: 0 })
                }),
            );
        }
        self.mark_twins(producer, &mut listed);
        let mut stretches: Vec<_> = listed.into_iter().map(|(_, stretch)| stretch).collect();

        let believed = self.claims.iter().filter(|(_, holder)| !holder.is_discounted);
        let claimed: Vec<_> = believed.flat_map(|(_, holder)| holder.list.runs(producer)).copied().collect();
        let gaps = self.unlisted(producer, &claimed);
        let live = self.claims.live_runs(producer).filter(|_| !gaps.is_empty());
        let live: Vec<RangeSet<_>> =
            live.map(|(_, runs)| runs.iter().map(Run::positions).collect()).collect();
        for gap in gaps {
            let covers = live.iter().flat_map(|claimed| claimed.overlapping(gap.clone()).cloned());
            let unlisted = depths(gap.clone(), covers).into_iter();
            stretches.extend(unlisted.map(|(positions, copies)| Stretch {
                positions,
                copies,
                is_listed: false,
                twins: 0,
            }));
        }
        Tally { stretches }
    }

    /// Where one archive's claims lie on our listed runs. One that repeats itself still counts once.
    ///
    /// A claim counts along the chain behind its tip. If we have another batch where its tip is, it
    /// counts for nothing. Where we have none, it cannot be checked yet, and position has to do.
    pub(super) fn place_all(&self, producer: MachineId, claims: &[Run]) -> BTreeMap<usize, RangeSet<u64>> {
        let ours = self.store.runs(Shelf::Listed, producer);
        let listed = LazyCell::new(|| ours.iter().map(Run::positions).collect::<RangeSet<_>>());
        let (mut placed, mut unchecked) = (BTreeMap::<usize, RangeSet<u64>>::new(), RangeSet::new());
        for claim in claims {
            let parts = self.store.cover(Shelf::Listed, producer, claim).unwrap_or_default();
            let reached = parts.last().map_or(claim.end, |(_, positions)| positions.start);
            if reached > claim.start && !listed.contains(&(reached - 1)) {
                unchecked.insert(claim.start..reached);
            }
            for (run, positions) in parts.into_iter().filter(|(_, positions)| !positions.is_empty()) {
                placed.entry(run).or_default().insert(positions);
            }
        }
        // Merged first, or thousands of claims that each lie over thousands of runs would make millions.
        for (index, run) in ours.iter().enumerate() {
            for claimed in unchecked.overlapping(run.positions()) {
                placed
                    .entry(index)
                    .or_default()
                    .insert(run.start.max(claimed.start)..run.end.min(claimed.end));
            }
        }
        placed
    }

    /// The live archives that hold a batch which we list.
    pub(crate) fn holders_of(&mut self, batch: &BatchRef) -> Vec<MachineId> {
        let covering =
            self.claims.live_runs(batch.producer).filter(|(archive, _)| self.claims.covers(*archive, batch));
        let ours = self.store.runs(Shelf::Listed, batch.producer);
        if ours.iter().filter(|run| run.positions().contains(&batch.first)).count() <= 1 {
            return covering.map(|(archive, _)| archive).collect();
        }
        let own = Run { start: batch.first, end: batch.end(), base: None, tip: batch.id };
        let Some(branch) = self.place_all(batch.producer, &[own]).into_keys().next() else {
            return Vec::new();
        };
        let is_on_branch = |runs: &[Run]| {
            self.place_all(batch.producer, runs)
                .get(&branch)
                .is_some_and(|placed| placed.contains(&batch.first))
        };
        covering.filter(|(_, runs)| is_on_branch(runs)).map(|(archive, _)| archive).collect()
    }

    /// How many live copies a batch has. A gateway takes no census, and knows only of its three receipts.
    pub fn copies(&mut self, now: Now, batch: &BatchRef) -> usize {
        self.now = now;
        self.refresh_liveness();
        let holders = self.holders_of(batch).len();
        if self.role == Role::Gateway {
            COPIES.min(self.publisher.summary.live_archives as usize)
        } else {
            holders
        }
    }
}
