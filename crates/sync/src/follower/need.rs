//! Reconciliation: what a peer's run has that we lack.

use std::ops::Range;

use blindmesh_roster::Role;
use blindmesh_seal::MachineId;
use blindmesh_store::{Layers, Run, Shelf, Store};
use rangemap::RangeSet;

use super::is_lazy;
use crate::cx::Cx;
use crate::{Config, Keep};

/// Part of a claimed run that we lack.
#[derive(Clone, Debug)]
pub(super) enum Need {
    /// Positions at which we have nothing.
    Gap(Range<u64>),
    /// Positions at which we have something else. Asked for newest first, until the chains meet.
    Fork(Range<u64>),
    /// The same, where the run ends beyond our share. It may turn out to be the side that we have.
    Guess(Range<u64>),
}

impl Need {
    pub fn overlaps(&self, other: &Range<u64>) -> bool {
        let (Self::Gap(positions) | Self::Fork(positions) | Self::Guess(positions)) = self;
        positions.start < other.end && other.start < positions.end
    }
}

/// The shelf that this node fills.
pub(crate) fn shelf(role: Role, config: &Config) -> Shelf {
    if config.keep == Keep::Catalog || is_lazy(role, config) { Shelf::Listed } else { Shelf::Held }
}

/// What one of our shelves has of one producer.
#[derive(Clone, Copy)]
pub(super) struct Ours<'a> {
    store: &'a Store,
    shelf: Shelf,
    producer: MachineId,
    /// If we do not want every position.
    wanted: Option<&'a RangeSet<u64>>,
}

impl<'a> Ours<'a> {
    pub fn on(store: &'a Store, shelf: Shelf, producer: MachineId) -> Self {
        Self { store, shelf, producer, wanted: None }
    }

    /// The same, on a node that lacks nothing outside these positions.
    pub fn wanting(self, wanted: Option<&'a RangeSet<u64>>) -> Self {
        Self { wanted, ..self }
    }

    /// On the shelf that this node fills.
    pub fn of(cx: &'a Cx, producer: MachineId) -> Self {
        Self::on(&cx.store, shelf(cx.role, cx.config), producer)
    }

    pub fn runs(self) -> &'a [Run] {
        self.store.runs(self.shelf, self.producer)
    }

    /// The parts of some runs that we want, and at whose positions we have nothing.
    pub fn gaps(self, runs: &[Run]) -> RangeSet<u64> {
        let ours = self.runs();
        let is_inside = |run: &&Run| {
            ours.len() <= 8 && ours.iter().any(|our| our.start <= run.start && run.end <= our.end)
        };
        let mut gaps: RangeSet<u64> = runs.iter().filter(|run| !is_inside(run)).map(Run::positions).collect();
        if !gaps.is_empty() {
            ours.iter().for_each(|our| gaps.remove(our.positions()));
        }
        self.wanted_of(gaps)
    }

    /// How many of these positions we have. Each side of a fork counts.
    pub fn count_within(self, positions: &Range<u64>) -> u64 {
        let overlap = |run: &Run| run.end.min(positions.end).saturating_sub(run.start.max(positions.start));
        self.runs().iter().map(overlap).sum()
    }

    /// The next thing to ask for from a run that has no gaps for us, if its fingerprint is not ours.
    ///
    /// Each step back is as long as the branch found so far. So a fork costs at most twice its own
    /// length, in a logarithmic number of round trips, however long the shared history is.
    pub fn fork(self, run: &Run) -> Option<Need> {
        let reached = self.reached(run);
        let mut start = run.start;
        if self.wanted.is_some() && reached > start {
            // Where we have nothing, there is no other side.
            start = start.max(self.taken().get(&(reached - 1))?.start);
        }
        let step = (run.end - reached).max(1);
        (reached > start).then(|| Need::Fork(reached.saturating_sub(step).max(start)..reached))
    }

    /// How far back from a run's tip we have its chain.
    fn reached(self, run: &Run) -> u64 {
        let parts = self.store.cover(self.shelf, self.producer, run).unwrap_or_default();
        parts.last().map_or(run.end, |(_, positions)| positions.start)
    }

    /// The positions that we want, and at which we have something.
    fn taken(self) -> RangeSet<u64> {
        self.wanted_of(self.runs().iter().map(Run::positions).collect())
    }

    fn wanted_of(self, positions: RangeSet<u64>) -> RangeSet<u64> {
        match self.wanted {
            Some(wanted) => &positions & wanted,
            None => positions,
        }
    }

    /// Where one archive has more sides of a fork than we have, and we have any: each of its runs that could be one that we lack.
    /// [`fork`](Self::fork) cannot tell, if such a run ends beyond our share.
    pub fn unknown_sides(self, runs: &[Run]) -> Vec<(Run, Need)> {
        let lacking = Layers::at_most(runs).without(&Layers::at_most(self.runs()));
        let lacking = &RangeSet::from_iter(lacking.bands().map(|band| band.positions())) & &self.taken();
        let Some(&Range { start, end }) = lacking.last() else { return Vec::new() };
        let unknown =
            runs.iter().filter(|run| run.positions().contains(&(end - 1)) && self.reached(run) >= end);
        unknown.map(|run| (*run, Need::Guess(start.max(run.start)..end))).collect()
    }

    /// The same of any run, if we have other batches where its chain goes on. So it is no mere gap, but a fork.
    pub fn rival(self, run: &Run) -> Option<Need> {
        let is_taken = |position| self.runs().iter().any(|our| our.positions().contains(&position));
        self.fork(run).filter(|need| matches!(need, Need::Fork(positions) if is_taken(positions.end - 1)))
    }

    /// Whether we have all of some runs.
    pub fn has_all(self, runs: &[Run]) -> bool {
        self.gaps(runs).is_empty() && runs.iter().all(|run| self.fork(run).is_none())
    }

    /// Whether an archive that claimed `runs`, and now claims `current`, no longer offers what we lack of them.
    pub fn is_withdrawn(self, runs: &[Run], current: &[Run]) -> bool {
        let lacking = self.gaps(runs);
        self.has_all(current)
            || !lacking.is_empty() && !current.iter().any(|run| lacking.overlaps(&run.positions()))
    }
}

/// Splits `within` where the number of `covers` over it changes, and gives that number for each part.
pub(super) fn depths(
    within: Range<u64>,
    covers: impl Iterator<Item = Range<u64>>,
) -> Vec<(Range<u64>, usize)> {
    let clipped = covers.map(|cover| cover.start.max(within.start)..cover.end.min(within.end));
    let mut edges: Vec<_> =
        clipped.filter(|cover| !cover.is_empty()).flat_map(|c| [(c.start, 1), (c.end, -1)]).collect();
    edges.sort_unstable();
    edges.push((within.end, 0));
    let (mut parts, mut from, mut depth) = (Vec::new(), within.start, 0usize);
    for (position, step) in edges {
        if position > from {
            parts.push((from..position, depth));
            from = position;
        }
        depth = depth.wrapping_add_signed(step);
    }
    parts
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn depths_count_what_covers_each_part_and_ignore_what_is_outside() {
        let parts = depths(10..50, [0..30, 20..30, 30..35, 45..99, 60..70].into_iter());
        assert_eq!(parts, [(10..20, 1), (20..30, 2), (30..35, 1), (35..45, 0), (45..50, 1)]);
    }
}
