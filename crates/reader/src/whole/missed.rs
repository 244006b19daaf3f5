//! The doubts about announced runs that a read could not list, and what an admin can write off of them.

use std::ops::Range;
use std::sync::Arc;

use blindmesh_seal::{MachineId, ObjectId};
use blindmesh_store::Run;

use super::fetch::Missed;
use super::write_off::{Loss, are_written_off, ids_of};
use super::{Absence, Absent, Doubt};
use crate::Logs;

pub(super) struct MissedRuns {
    logs: Arc<dyn Logs>,
}

impl MissedRuns {
    pub fn new(logs: Arc<dyn Logs>) -> Self {
        Self { logs }
    }

    pub fn doubts(&self, missed: &Missed) -> Vec<Doubt> {
        let (roster, listed) = (self.logs.roster(), self.logs.trusted_runs(missed.producer));
        let (open, written_off) = self.open_and_written_off(missed, &listed);
        // The other side of a fork may be later than all that is listed, wherever it lies. So may what is suspect.
        let is_forked =
            open.iter().chain(&written_off).any(|it| listed.iter().any(|run| overlap(it, &run.positions())));
        let listed = if is_forked || missed.why == Absence::Capped { &[] } else { &listed[..] };
        let doubt = |why, stretches: Vec<Range<u64>>| {
            let mut absent = Absent::new(&roster, missed.producer, why).claimed_at(stretches.clone());
            stretches.into_iter().for_each(|positions| absent.add(positions));
            absent.located_in(listed).into_doubt()
        };
        doubt(missed.why.clone(), open).into_iter().chain(doubt(Absence::WrittenOff, written_off)).collect()
    }

    /// Only what no archive has, though all have answered. The rest may be on some that are dark.
    pub fn losses(&self, missed: &Missed) -> Vec<Loss> {
        if missed.why != Absence::Vanished {
            return Vec::new();
        }
        let station = self.logs.roster().station_of(missed.producer).name;
        let loss = |gone: Range<u64>| Loss {
            producer: missed.producer,
            station: station.clone(),
            objects: gone.end - gone.start,
            why: Absence::Vanished,
            ids: write_off_ids(missed, &gone),
        };
        self.open_and_written_off(missed, &self.logs.trusted_runs(missed.producer))
            .0
            .into_iter()
            .map(loss)
            .collect()
    }

    /// The positions that are missing, as far as an admin has not accepted that, and those of which one has.
    fn open_and_written_off(&self, missed: &Missed, listed: &[Run]) -> (Vec<Range<u64>>, Vec<Range<u64>>) {
        let mut missing = self.positions_missing(missed.producer, &missed.runs, listed);
        if !matches!(missed.why, Absence::Unfetched | Absence::Vanished) {
            return (missing, Vec::new());
        }
        // The census tells of what it has seen vanish.
        let (roster, census) = (self.logs.roster(), self.logs.vanished(missed.producer));
        missing.retain(|it| {
            [&census.counted, &census.written_off].iter().all(|known| known.gaps(it).next().is_some())
        });
        missing.into_iter().partition(|it| !are_written_off(&roster, &write_off_ids(missed, it)))
    }

    /// Where each run breaks off, and what is not listed before that. The stretches are in order, and do not overlap.
    fn positions_missing(&self, producer: MachineId, runs: &[Run], listed: &[Run]) -> Vec<Range<u64>> {
        let mut missing = Vec::new();
        for run in runs {
            let Some(last) = self.logs.last_unlisted(producer, run) else { continue };
            let mut reached = run.start;
            for earlier in listed.iter().filter(|it| it.start < last.start) {
                missing.push(reached..earlier.start);
                reached = reached.max(earlier.end);
            }
            missing.push(reached.min(last.start)..last.end);
        }
        missing.retain(|positions| !positions.is_empty());
        missing.sort_unstable_by_key(|positions| positions.start);
        missing.dedup_by(|later, earlier| {
            let is_joined = overlap(later, earlier);
            if is_joined {
                earlier.end = earlier.end.max(later.end);
            }
            is_joined
        });
        missing
    }
}

/// Those of the positions, and of each run that ends with them. So one side of a fork does not stand for another.
fn write_off_ids(missed: &Missed, gone: &Range<u64>) -> Vec<ObjectId> {
    let ending = missed.runs.iter().filter(|run| run.end == gone.end);
    ids_of(missed.producer, gone, &[])
        .into_iter()
        .chain(ending.map(|run| run.write_off_id(missed.producer)))
        .collect()
}

fn overlap(one: &Range<u64>, other: &Range<u64>) -> bool {
    one.start < other.end && other.start < one.end
}
