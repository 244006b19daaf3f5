//! Counting an announcement's three pledges as claims, until their archives have had time to make those themselves.
//!
//! A pledge is signed, but it may be old. So it counts only while its archive is live, and ends with the first heartbeat
//! that should have confirmed it. We ask for one at once when that archive tells of a loss.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use blindmesh_seal::MachineId;
use blindmesh_store::Run;

use super::HaveList;
use super::growth::gained;
use super::have::is_within;
use crate::Now;
use crate::limits::RUNS_ASSURED;

/// What one archive has pledged beyond the list that it has told us.
#[derive(Default)]
pub(super) struct Pledged(BTreeMap<MachineId, Pledges>);

struct Pledges {
    told: Vec<Run>,
    /// Each with the time at which we heard of it, oldest first.
    runs: Vec<(Run, Now)>,
}

impl Pledged {
    /// Adds a pledged run to the archive's `list`.
    pub fn add(&mut self, list: &mut HaveList, now: Now, producer: MachineId, run: Run) {
        let told = || Pledges { told: list.runs(producer).to_vec(), runs: Vec::new() };
        let pledges = self.0.entry(producer).or_insert_with(told);
        pledges.runs.retain(|(earlier, _)| !is_within(earlier, &run));
        if pledges.runs.len() < RUNS_ASSURED {
            pledges.runs.push((run, now));
        }
        self.restate(list, producer);
    }

    /// The archive has told us its runs of a producer, and `list` now has just those.
    pub fn on_told(&mut self, list: &mut HaveList, producer: MachineId) {
        if let Some(pledges) = self.0.get_mut(&producer) {
            pledges.told = list.runs(producer).to_vec();
            self.restate(list, producer);
        }
    }

    pub fn producers(&self) -> BTreeSet<MachineId> {
        self.0.keys().copied().collect()
    }

    /// Takes back the pledges that we heard of before this time, and gives their producers.
    pub fn end_unconfirmed(&mut self, list: &mut HaveList, before: Now) -> Vec<MachineId> {
        let is_due = |&(_, at): &(Run, Now)| at < before;
        let mut due = Vec::new();
        for (&producer, pledges) in self.0.iter_mut().filter(|(_, it)| it.runs.iter().any(is_due)) {
            pledges.runs.retain(|it| !is_due(it));
            due.push(producer);
        }
        due.iter().for_each(|&producer| self.restate(list, producer));
        due
    }

    /// The `list` as the archive has told it.
    pub fn without_pledges(&self, list: &HaveList) -> HaveList {
        let mut told = list.clone();
        self.0.iter().for_each(|(&producer, pledges)| told.set(producer, pledges.told.clone()));
        told
    }

    fn restate(&mut self, list: &mut HaveList, producer: MachineId) {
        let Some(Pledges { told, runs }) = self.0.get_mut(&producer) else { return };
        runs.retain(|&(run, _)| !gained(told, &[run]).is_empty());
        list.set(producer, runs.iter().fold(told.clone(), |all, &(run, _)| joined(all, run)));
        if runs.is_empty() {
            self.0.remove(&producer);
        }
    }
}

/// Fills the gaps that some runs leave in a pledged one. An archive tells of a fork at once, so positions will do.
fn joined(mut runs: Vec<Run>, pledged: Run) -> Vec<Run> {
    for gap in gained(&runs, &[pledged]) {
        fill(&mut runs, pledged, gap);
    }
    runs
}

fn fill(runs: &mut Vec<Run>, pledged: Run, gap: Range<u64>) {
    let after =
        if gap.end == pledged.end { Some(pledged) } else { take_only(runs, |it| it.start == gap.end) };
    let Some(Run { end, tip, .. }) = after else { return };
    let before = take_only(runs, |it| it.end == gap.start && pledged.start < gap.start);
    let (start, base) = before.map_or((gap.start, None), |it| (it.start, it.base));
    let run = Run { start, end, base, tip };
    runs.insert(runs.partition_point(|other| *other < run), run);
}

/// Takes out the run that is meant, unless there are several.
fn take_only(runs: &mut Vec<Run>, is_meant: impl Fn(&Run) -> bool) -> Option<Run> {
    let first = runs.iter().position(&is_meant)?;
    (runs.iter().rposition(&is_meant) == Some(first)).then(|| runs.remove(first))
}
