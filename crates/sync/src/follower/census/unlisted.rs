//! Objects that this node has counted on three archives, but whose batches it has not fetched yet.
//!
//! A listed batch stays listed when every archive loses it, and so raises the alarm. These have no batch
//! here, and would be forgotten along with the claims. So their positions are kept until they are listed.
//! It takes three archives' word, since one that lied could otherwise raise an alarm that outlasts its lie.

use std::collections::BTreeMap;

use blindmesh_seal::MachineId;
use blindmesh_store::{Run, Shelf, Store};
use rangemap::RangeSet;

use super::Census;
use crate::cx::Cx;
use crate::follower::Claims;
use crate::limits::{COPIES, RUNS_PER_PRODUCER};

const UNLISTED_FILE: &str = "unlisted";

/// The start and the end of each range, by producer: those that were counted, and those written off.
type Saved = BTreeMap<MachineId, [Vec<(u64, u64)>; 2]>;

#[derive(Default)]
pub(super) struct UnlistedObjects {
    by_producer: BTreeMap<MachineId, Vanished>,
}

/// One producer's unlisted objects that have had three copies.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Vanished {
    /// Those that the census counts.
    pub counted: RangeSet<u64>,
    /// Those that an operator has given up on.
    pub written_off: RangeSet<u64>,
    /// Whether an archive that has not been heard may have them. Claims do not outlast a restart, and these positions do.
    pub may_be_on_the_dark: bool,
}

impl Vanished {
    /// Those of the counted that every archive's own list lacks. Only these can be written off.
    pub fn lost(self) -> RangeSet<u64> {
        if self.may_be_on_the_dark { RangeSet::new() } else { self.counted }
    }

    fn remove(&mut self, run: &Run) {
        self.counted.remove(run.positions());
        self.written_off.remove(run.positions());
    }

    fn is_empty(&self) -> bool {
        self.counted.is_empty() && self.written_off.is_empty()
    }
}

impl UnlistedObjects {
    pub fn load(cx: &mut Cx) -> Self {
        let saved: Saved = cx.load_state(UNLISTED_FILE);
        let set = |ranges: &Vec<(u64, u64)>| {
            ranges.iter().map(|&(start, end)| start..end).filter(|range| !range.is_empty()).collect()
        };
        let by_producer = saved.iter().map(|(&producer, [counted, written_off])| {
            (
                producer,
                Vanished { counted: set(counted), written_off: set(written_off), ..Vanished::default() },
            )
        });
        Self { by_producer: by_producer.collect() }
    }

    pub fn save(&self, cx: &mut Cx) {
        let ranges = |set: &RangeSet<u64>| set.iter().map(|range| (range.start, range.end)).collect();
        let saved: Saved = (self.by_producer.iter())
            .map(|(&producer, it)| (producer, [ranges(&it.counted), ranges(&it.written_off)]))
            .collect();
        cx.save_state_if_changed(UNLISTED_FILE, &saved);
    }

    /// Those of a producer's that are still not listed.
    pub fn of(&self, store: &Store, producer: MachineId) -> Vanished {
        let Some(mut positions) = self.by_producer.get(&producer).cloned() else {
            return Vanished::default();
        };
        for run in store.runs(Shelf::Listed, producer) {
            positions.remove(run);
        }
        positions
    }

    /// Those of them that no archive claims any more, live or dark.
    pub fn vanished(&self, store: &Store, claims: &Claims, producer: MachineId) -> Vanished {
        let mut positions = self.of(store, producer);
        if !positions.is_empty() {
            for run in claims.believed_runs(producer) {
                positions.remove(run);
            }
            positions.may_be_on_the_dark = claims.iter().any(|(_, it)| !it.is_live && it.heard_at.is_none());
        }
        positions
    }

    /// Takes in what a census has found on three archives.
    pub fn observe(&mut self, census: &Census) {
        for (&producer, tally) in census {
            for stretch in tally.stretches.iter().filter(|it| !it.is_listed && it.copies >= COPIES) {
                let counted = &mut self.by_producer.entry(producer).or_default().counted;
                if counted.len() < RUNS_PER_PRODUCER {
                    counted.insert(stretch.positions.clone());
                }
            }
        }
    }

    pub fn write_off(&mut self, cx: &mut Cx, claims: &Claims) {
        for producer in self.by_producer.keys().copied().collect::<Vec<_>>() {
            let gone = self.vanished(&cx.store, claims, producer).counted;
            let positions = self.by_producer.entry(producer).or_default();
            for range in gone {
                positions.counted.remove(range.clone());
                positions.written_off.insert(range);
            }
        }
        self.save(cx);
    }

    /// Lets go of what has been listed since, even if it had been written off.
    pub fn forget_listed(&mut self, cx: &mut Cx, census: &Census) {
        for &producer in census.keys() {
            let Some(positions) = self.by_producer.get_mut(&producer) else { continue };
            cx.store.runs(Shelf::Listed, producer).iter().for_each(|run| positions.remove(run));
            if positions.is_empty() {
                self.by_producer.remove(&producer);
            }
        }
        if self.by_producer.is_empty() {
            self.save(cx);
        }
    }
}
