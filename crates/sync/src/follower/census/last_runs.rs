//! The archives' runs as a lazy laptop last heard them. With no link, they are all that it knows of what it has not read.

use std::collections::{BTreeMap, BTreeSet};

use blindmesh_seal::MachineId;
use blindmesh_store::{Layers, Run};
use minicbor::{Decode, Encode};
use rangemap::RangeSet;

use super::Snapshot;
use crate::cx::Cx;
use crate::follower::Claims;
use crate::follower::need::depths;
use crate::wire::Summary;

const LAST_RUNS_FILE: &str = "last-runs";

/// One archive may lie.
const WITNESSES: usize = 2;

#[derive(Default, Encode, Decode)]
#[rustfmt::skip]
pub(super) struct LastRuns {
    #[n(0)] runs: BTreeMap<MachineId, Vec<Run>>,
    /// As of the last time that an archive was live.
    #[n(1)] pub summary: Summary,
}

impl LastRuns {
    pub fn load(cx: &mut Cx) -> Self {
        cx.load_state(LAST_RUNS_FILE)
    }

    pub fn set(&mut self, producer: MachineId, runs: Vec<Run>) {
        self.runs.remove(&producer);
        self.runs.extend((!runs.is_empty()).then_some((producer, runs)));
    }

    pub fn save(&self, cx: &mut Cx) {
        cx.save_state_if_changed(LAST_RUNS_FILE, self);
    }
}

impl Snapshot<'_> {
    /// A producer's runs that two archives claim, and those that two did and that nothing has taken the place of.
    pub fn last_runs(&self, producer: MachineId) -> Vec<Run> {
        let mut runs = agreed(self.claims, producer);
        if self.roster.has_had_shares() {
            runs.extend(staggered(self.claims, producer, &runs));
            runs.sort_unstable();
        }
        let Some(before) = self.lost.last_runs.runs.get(&producer).filter(|before| **before != runs) else {
            return runs;
        };
        let had = Layers::at_most(before);
        let mut lacking = had.without(&Layers::at_most(&runs));
        for &run in before {
            let is_over =
                |positions: std::ops::Range<u64>| positions.start < run.end && run.start < positions.end;
            if !runs.contains(&run) && lacking.bands().any(|band| is_over(band.positions())) {
                runs.push(run);
                lacking = had.without(&Layers::at_most(&runs));
            }
        }
        runs.sort_unstable();
        runs
    }
}

fn agreed(claims: &Claims, producer: MachineId) -> Vec<Run> {
    let mut claimers = BTreeMap::<Run, BTreeSet<MachineId>>::new();
    for (archive, holder) in claims.claimers_of(producer).filter(|(_, holder)| holder.is_believed()) {
        holder
            .first_hand(producer)
            .iter()
            .for_each(|&run| _ = claimers.entry(run).or_default().insert(archive));
    }
    claimers.retain(|_, archives| archives.len() >= claims.iter().take(WITNESSES).count());
    // Archives that lag have the start of a run that others have more of. Those that have a fork have both its sides.
    let lags = |run: &Run, by: &BTreeSet<MachineId>| {
        let mut longer = claimers.range(run..).take_while(|(other, _)| other.start == run.start);
        longer.any(|(other, others)| other.end > run.end && other.base == run.base && by.is_disjoint(others))
    };
    claimers.iter().filter(|(run, by)| !lags(run, by)).map(|(&run, _)| run).collect()
}

/// Keepers come and go one at a time, so no two of a stretch's holders need have the same run. These are the runs that
/// reach beyond the `agreed` ones, and whose every position another archive claims too.
fn staggered(claims: &Claims, producer: MachineId, agreed: &[Run]) -> Vec<Run> {
    let lists = || {
        claims.claimers_of(producer).filter(|(_, it)| it.is_believed()).map(|(_, it)| it.first_hand(producer))
    };
    let positions = |runs: &[Run]| RangeSet::from_iter(runs.iter().map(Run::positions));
    let claimed = depths(0..u64::MAX, lists().flat_map(positions)).into_iter();
    let seconded = RangeSet::from_iter(claimed.filter(|&(_, by)| by >= WITNESSES).map(|(at, _)| at));
    let is_within = |run: &Run, set: &RangeSet<u64>| set.gaps(&run.positions()).next().is_none();
    let covered = positions(agreed);
    let runs = lists().flatten().filter(|run| is_within(run, &seconded) && !is_within(run, &covered));
    Vec::from_iter(BTreeSet::from_iter(runs.copied()))
}
