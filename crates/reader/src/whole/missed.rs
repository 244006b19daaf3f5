//! The doubts about announced runs that a read could not list, and the write-off that accepts those which are lost.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use blindmesh_seal::MachineId;
use blindmesh_store::Run;
use parking_lot::Mutex;

use super::fetch::Missed;
use super::{Absence, Absent, Doubt, load_cbor, save_cbor};
use crate::{Logs, Result, Store};

/// The store's file of the positions that a read has found on no archive, since any were last written off.
const FOUND_LOST_FILE: &str = "runs-found-lost";
/// The store's file of those that this machine's operator has accepted.
const WRITTEN_OFF_FILE: &str = "runs-written-off";

/// Positions, each stretch by its producer, its start and its end.
type Stretches = BTreeSet<(MachineId, u64, u64)>;

pub(super) struct MissedRuns {
    store: Arc<dyn Store>,
    logs: Arc<dyn Logs>,
    /// Held while either file is changed.
    files: Mutex<()>,
}

impl MissedRuns {
    pub fn new(store: Arc<dyn Store>, logs: Arc<dyn Logs>) -> Self {
        Self { store, logs, files: Mutex::default() }
    }

    pub fn doubts(&self, Missed { producer, runs, why }: Missed) -> Vec<Doubt> {
        let (roster, listed) = (self.logs.roster(), self.logs.trusted_runs(producer));
        let mut missing = self.positions_missing(producer, &runs, &listed);
        // The other side of a fork may be later than all that is listed, wherever it lies. So may what is suspect.
        let is_forked = missing.iter().any(|it| listed.iter().any(|run| overlap(it, &run.positions())));
        let listed = if is_forked || why == Absence::Capped { &[] } else { &listed[..] };
        let mut written_off = Vec::new();
        if matches!(why, Absence::Unfetched | Absence::Vanished) {
            // The census tells of what it has seen vanish.
            let census = self.logs.vanished(producer);
            missing.retain(|it| {
                [&census.counted, &census.written_off].iter().all(|known| known.gaps(it).next().is_some())
            });
            let accepted: Stretches = load_cbor(&*self.store, WRITTEN_OFF_FILE);
            written_off = Vec::from_iter(missing.extract_if(.., |it| has(&accepted, producer, it)));
        }
        if why == Absence::Vanished {
            self.note_lost(producer, &missing);
        }
        let mut absent = Absent::new(&roster, producer, why).claimed_at(missing.clone());
        missing.into_iter().for_each(|positions| absent.add(positions));
        let accepted = Absent::doubt(&roster, producer, Absence::WrittenOff, written_off, listed);
        absent.located_in(listed).into_doubt().into_iter().chain(accepted).collect()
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

    fn note_lost(&self, producer: MachineId, lost: &[Range<u64>]) {
        let _changing = self.files.lock();
        let mut known: Stretches = load_cbor(&*self.store, FOUND_LOST_FILE);
        let before = known.len();
        known.extend(lost.iter().map(|it| (producer, it.start, it.end)));
        if known.len() > before {
            // If that fails, the refusal only goes on.
            _ = save_cbor(&*self.store, FOUND_LOST_FILE, known);
        }
    }

    /// Accepts what reads have found on no archive, though all answered. Returns how many objects that is.
    pub fn write_off(&self) -> Result<u64> {
        let _changing = self.files.lock();
        let mut lost: Stretches = load_cbor(&*self.store, FOUND_LOST_FILE);
        let mut accepted: Stretches = load_cbor(&*self.store, WRITTEN_OFF_FILE);
        lost.retain(|&(producer, start, end)| !has(&accepted, producer, &(start..end)));
        let objects = lost.iter().map(|(_, start, end)| end - start).sum();
        if objects > 0 {
            accepted.extend(lost);
            save_cbor(&*self.store, WRITTEN_OFF_FILE, accepted)?;
            save_cbor(&*self.store, FOUND_LOST_FILE, Stretches::new())?;
        }
        Ok(objects)
    }
}

/// On a fork, nothing shows where the missing batches begin. So a stretch is also known by where the run breaks off.
fn has(stretches: &Stretches, producer: MachineId, positions: &Range<u64>) -> bool {
    let mut its_own = stretches.range((producer, 0, 0)..=(producer, u64::MAX, u64::MAX));
    its_own.any(|&(_, start, end)| end == positions.end || start <= positions.start && positions.end < end)
}

fn overlap(one: &Range<u64>, other: &Range<u64>) -> bool {
    one.start < other.end && other.start < one.end
}
