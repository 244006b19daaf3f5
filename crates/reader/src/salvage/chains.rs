//! Checking that each producer's log is in the folder from end to end.

use std::collections::BTreeMap;

use blindmesh_roster::Roster;
use blindmesh_seal::{Batch, MachineId};
use blindmesh_store::Run;

use crate::whole::{Hole, doubts_about, holes_in};
use crate::{Absence, Absent, Doubt, Doubts};

/// What has been seen of each producer's log. It grows with the runs, and not with the batches.
#[derive(Default)]
pub(super) struct Chains {
    runs: BTreeMap<MachineId, Vec<Run>>,
    /// Objects whose batch is here, and whose names cannot be read.
    nameless: BTreeMap<MachineId, Absent>,
}

impl Chains {
    /// Takes each batch once, in any order.
    pub fn add(&mut self, batch: &Batch) {
        let runs = self.runs.entry(batch.producer()).or_default();
        let mut run = Run { start: batch.first(), end: batch.end(), base: batch.prev(), tip: batch.id() };
        let follows =
            |later: &Run, earlier: &Run| later.start == earlier.end && later.base == Some(earlier.tip);
        if let Some(index) = runs.iter().position(|earlier| follows(&run, earlier)) {
            run = Run { end: run.end, tip: run.tip, ..runs.swap_remove(index) };
        }
        if let Some(index) = runs.iter().position(|later| follows(later, &run)) {
            run = Run { start: run.start, base: run.base, ..runs.swap_remove(index) };
        }
        runs.push(run);
    }

    pub fn add_nameless(&mut self, roster: &Roster, producer: MachineId, position: u64) {
        let absent = self.nameless.entry(producer);
        absent
            .or_insert_with(|| Absent::new(roster, producer, Absence::NotInFolder))
            .add(position..position + 1);
    }

    /// A folder cannot tell backlog that was still on its gateway from batches that this archive lacks or has lost.
    pub fn doubts(mut self, roster: &Roster, damaged: u64) -> Doubts {
        let why = |hole: &Hole| if hole.is_loss { Absence::Lost } else { Absence::NotInFolder };
        let mut doubts = Doubts::from_iter((damaged > 0).then_some(Doubt::Damaged(damaged)));
        for (producer, mut runs) in self.runs {
            runs.sort_unstable();
            doubts.extend(doubts_about(roster, producer, &runs, &Vec::from_iter(holes_in(&runs)), why));
            doubts.extend(
                self.nameless.remove(&producer).and_then(|absent| absent.located_in(&runs).into_doubt()),
            );
        }
        doubts
    }
}
