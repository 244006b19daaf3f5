//! Keeping a producer that forks on purpose from costing the others anything.
//!
//! Beyond two bounds its further forks are declined. Archives then differ in which of them they have,
//! and nobody waits for that to end. Once it is out, what is trusted of it is always taken, and is all that digests compare.

use std::collections::BTreeSet;

use blindmesh_roster::Roster;
use blindmesh_seal::{Batch, MachineId};
use blindmesh_store::{Run, Shelf, Store};

use crate::cx::Cx;
use crate::limits::{RUNS_PER_PRODUCER, RUNS_SIDE_BY_SIDE};

const FILE: &str = "forks-refused";

#[derive(Default)]
pub(super) struct ForkLimits {
    /// The producers of which we have declined a fork since we started.
    declined: BTreeSet<MachineId>,
    /// Those whose latest batch was declined, even before that.
    refused: BTreeSet<MachineId>,
}

impl ForkLimits {
    pub fn start(&mut self, cx: &mut Cx) {
        self.refused = cx.load_state(FILE);
    }

    pub fn save(&self, cx: &mut Cx) {
        cx.save_state_if_changed(FILE, &self.refused);
    }

    pub fn contains(&self, producer: MachineId) -> bool {
        self.declined.contains(&producer)
    }

    pub fn refused(&self) -> impl Iterator<Item = MachineId> {
        self.refused.iter().copied()
    }

    pub fn forks_endlessly(&mut self, cx: &Cx, batch: &Batch) -> bool {
        let runs = cx.store.runs(Shelf::Listed, batch.producer());
        let joins = |run: &Run| {
            (run.end, Some(run.tip)) == (batch.first(), batch.prev())
                || (run.start, run.base) == (batch.end(), Some(batch.id()))
        };
        let is_one_too_many = runs.len() >= RUNS_PER_PRODUCER && !runs.iter().any(joins);
        let is_endless = (is_one_too_many || is_crowded(runs, batch))
            && !cx.store.contains(Shelf::Listed, &batch.reference());
        if is_endless {
            self.declined.insert(batch.producer());
            self.refused.insert(batch.producer());
        } else {
            self.refused.remove(&batch.producer());
        }
        is_endless
    }
}

/// Whether any of a batch's positions is in too many runs already. Storing it reads every one of them.
fn is_crowded(runs: &[Run], batch: &Batch) -> bool {
    let positions = batch.first()..batch.end();
    let beside = || runs.iter().filter(|run| run.start < positions.end && positions.start < run.end);
    beside().count() >= RUNS_SIDE_BY_SIDE
        && super::need::depths(positions.clone(), beside().map(Run::positions))
            .iter()
            .any(|&(_, depth)| depth >= RUNS_SIDE_BY_SIDE)
}

/// The trusted runs of a producer that is out, if it has forked up to a bound. Nodes then take and compare only those.
pub(super) fn all_that_counts(roster: &Roster, store: &Store, producer: MachineId) -> Option<Vec<Run>> {
    all_that_counts_of(roster, producer, store.runs(Shelf::Listed, producer))
}

/// The same on a node that has these runs.
pub(super) fn all_that_counts_of(roster: &Roster, producer: MachineId, runs: &[Run]) -> Option<Vec<Run>> {
    let is_crowded = || {
        let depths = super::need::depths(0..u64::MAX, runs.iter().map(Run::positions));
        runs.len() >= RUNS_PER_PRODUCER || depths.iter().any(|&(_, depth)| depth >= RUNS_SIDE_BY_SIDE)
    };
    if runs.len() < RUNS_SIDE_BY_SIDE || roster.member(producer).is_some() || !is_crowded() {
        return None;
    }
    Some(trusted_runs(roster, producer).collect())
}

fn trusted_runs(roster: &Roster, producer: MachineId) -> impl Iterator<Item = Run> {
    let tips = roster.trusted(producer).into_iter().flatten().filter(|tip| tip.start < tip.end);
    tips.map(|tip| Run { start: tip.start, end: tip.end, base: None, tip: tip.id })
}

/// Whether a record trusts this batch of a machine that is out, or one that is here and leads back to it. No bound
/// keeps such a batch out.
pub(super) fn is_proved_trusted(cx: &Cx, batch: &Batch) -> bool {
    is_next_behind(cx, trusted_runs(cx.roster, batch.producer()), batch)
}

/// Whether a batch is the newest that we lack on the chain of one of these runs. No other side of a fork can pass for it.
pub(super) fn is_next_behind(cx: &Cx, runs: impl IntoIterator<Item = Run>, batch: &Batch) -> bool {
    let ours = cx.store.runs(Shelf::Listed, batch.producer());
    runs.into_iter().filter(|run| run.start <= batch.first()).any(|run| {
        let parts = cx.store.cover(Shelf::Listed, batch.producer(), &run).unwrap_or_default();
        let next = parts.last().map_or(Some(run.tip), |&(index, _)| ours[index].base);
        next == Some(batch.id())
    })
}
