//! The runs that three archives have signed for, and that are not known to be announced.

use std::collections::BTreeMap;
use std::ops::Range;

use blindmesh_seal::{Batch, BatchId, MachineId};
use blindmesh_store::Run;
use minicbor::{Decode, Encode};
use rangemap::RangeSet;

use crate::limits::AWAITED_RUNS;
use crate::losses::set_of;
use crate::statement::key_prefix;

/// The oldest first, each with a number that stands for the three archives that hold it.
#[derive(Clone, Default, Encode, Decode)]
#[cbor(transparent)]
pub(crate) struct Runs(#[n(0)] Vec<(Run, u32)>);

impl Runs {
    pub fn iter(&self) -> impl Iterator<Item = Run> + Clone {
        self.0.iter().map(|&(run, _)| run)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The positions of their objects.
    pub fn positions(&self) -> RangeSet<u64> {
        set_of(self.iter().filter(|run| !run.is_of_losses()).map(|run| run.positions()))
    }

    pub fn on_landed(&mut self, batch: &Batch, holders: impl Iterator<Item = MachineId>) {
        self.add(run_of(batch), holders.fold(0, |mixed, holder| mixed ^ key_prefix(holder)));
    }

    /// A run grows only while the same three archives take it, since no others may have all of it yet.
    pub fn add(&mut self, run: Run, holders: u32) {
        match self.0.iter_mut().find(|(other, _)| other.tip == run.tip) {
            Some((other, _)) => *other = run.min(*other),
            None => self.0.push((run, holders)),
        }
        while self.join(|(_, ours), (_, theirs)| ours == theirs) {}
    }

    /// Joins runs of different holders, until at `most` are left or no more `has_spread`. To announce such a run takes three
    /// archives that have all of it.
    pub fn shorten(&mut self, most: usize, has_spread: impl Fn(&Run) -> bool) {
        while self.0.len() > most && self.join(|(one, _), (next, _)| has_spread(one) && has_spread(next)) {}
    }

    /// As many as one question takes, of those that this picks. A run's base is worth its bytes only if it is the tip of
    /// another. It links the two for archives that hold neither.
    pub fn to_name(&self, is_picked: impl Fn(&Run) -> bool + Copy) -> Vec<Run> {
        let runs = || self.iter().filter(is_picked).take(AWAITED_RUNS);
        let is_a_tip = |base: &BatchId| runs().any(|run| run.tip == *base);
        runs().map(|run| Run { base: run.base.filter(is_a_tip), ..run }).collect()
    }

    /// Of a run that has grown since it was named, the rest is still owed.
    pub fn on_announced(&mut self, done: &Run) {
        self.0.retain_mut(|(run, _)| {
            let is_done = (run.start, run.tip) == (done.start, done.tip);
            if run.start == done.start && done.end < run.end {
                *run = Run { start: done.end, base: Some(done.tip), ..*run };
            }
            !is_done
        });
    }

    /// Leaves only what follows these positions of each run that has any of them. No tip is known for what comes before.
    pub fn cut(&mut self, positions: &Range<u64>) {
        self.0.retain_mut(|(run, _)| {
            if run.start < positions.end && positions.start < run.end {
                (run.start, run.base) = (positions.end, None);
            }
            run.start < run.end
        });
    }

    /// Puts in the place of each run the pieces that this gives for it.
    pub fn split(&mut self, mut pieces_of: impl FnMut(Run) -> Vec<Run>) {
        let pieces = |&(run, holders): &(Run, u32)| pieces_of(run).into_iter().map(move |it| (it, holders));
        self.0 = self.0.iter().flat_map(pieces).collect();
    }

    /// The positions of each chain, by its tip, whoever holds its parts.
    pub fn chains(&self) -> BTreeMap<BatchId, Range<u64>> {
        let (mut runs, mut chains) = (Vec::from_iter(self.iter()), BTreeMap::<_, Range<u64>>::new());
        runs.sort_unstable();
        for run in runs {
            let base = run.base.filter(|base| chains.get(base).is_some_and(|it| it.end == run.start));
            let start = base.and_then(|base| chains.remove(&base)).map_or(run.start, |it| it.start);
            chains.insert(run.tip, start..run.end);
        }
        chains
    }

    /// Joins the oldest two runs of which one follows the other. False if there are none.
    fn join(&mut self, go_together: impl Fn(&(Run, u32), &(Run, u32)) -> bool) -> bool {
        let by_base =
            self.0.iter().enumerate().filter_map(|(at, (run, _))| Some(((run.start, run.base?), at)));
        let by_base = BTreeMap::from_iter(by_base);
        for (earlier, one @ &(first, _)) in self.0.iter().enumerate() {
            if let Some(&later) = by_base.get(&(first.end, first.tip))
                && go_together(one, &self.0[later])
            {
                self.0[later].0 = Run { start: first.start, base: first.base, ..self.0[later].0 };
                self.0.remove(earlier);
                return true;
            }
        }
        false
    }
}

pub(super) fn run_of(batch: &Batch) -> Run {
    Run { start: batch.first(), end: batch.end(), base: batch.prev(), tip: batch.id() }
}
