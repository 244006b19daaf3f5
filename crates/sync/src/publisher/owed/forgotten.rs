//! What the archives have signed for. If they all lose a write, and all word of it, only its producer can still miss it.
//!
//! Positions are those of the logs.

use std::ops::Range;

use blindmesh_seal::Priority;
use blindmesh_store::Run;
use rangemap::RangeSet;

use super::{Ledger, Owed};
use crate::limits::AWAITED_RUNS;

impl Owed {
    /// The positions that have had their receipts, as far as those are remembered.
    pub fn landed(&self) -> RangeSet<u64> {
        let runs = self.now.runs.iter().map(|(run, _)| run).filter(|run| !run.is_of_losses());
        set_of(runs.map(Run::positions).chain(self.now.announced.iter().cloned()))
    }

    pub fn forgotten(&self) -> &[Range<u64>] {
        &self.now.forgotten
    }

    pub fn on_forgotten(&mut self, forgotten: Vec<Range<u64>>) {
        self.has_changed |= forgotten != self.now.forgotten;
        self.now.forgotten = forgotten;
    }

    /// As many of the last stretches of each log as one message takes.
    pub fn last_of(positions: RangeSet<u64>) -> Vec<Range<u64>> {
        let all = Vec::from_iter(positions);
        let logs = all.chunk_by(|one, next| Priority::at(one.start) == Priority::at(next.start));
        logs.flat_map(|log| &log[log.len().saturating_sub(AWAITED_RUNS / Priority::ALL.len())..])
            .cloned()
            .collect()
    }
}

impl Ledger {
    pub(super) fn note_announced(&mut self, runs: &[Run]) {
        let runs = runs.iter().filter(|run| !run.is_of_losses()).map(Run::positions);
        self.announced = Owed::last_of(set_of(runs.chain(self.announced.drain(..))));
    }

    /// Stops asking about what was announced and is forgotten, and says how many positions that is.
    pub(super) fn write_off_announced(&mut self) -> u64 {
        let mut announced = set_of(self.announced.drain(..));
        let lost = &announced & &set_of(self.forgotten.iter().cloned());
        lost.iter().for_each(|it| announced.remove(it.clone()));
        self.announced = Owed::last_of(announced);
        lost.iter().map(|it| it.end - it.start).sum()
    }
}

fn set_of(stretches: impl Iterator<Item = Range<u64>>) -> RangeSet<u64> {
    stretches.filter(|it| !it.is_empty()).collect()
}
