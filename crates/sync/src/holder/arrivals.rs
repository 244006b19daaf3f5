//! When each of a producer's positions, or its announcement, reached this archive, by its own clock.
//! It lets a reader find a late backlog.
//!
//! Times are only ever rounded up, by as much as an eighth of their age. So an answer may take an object for a later
//! arrival than it was, and never for an earlier one.

use std::collections::BTreeMap;
use std::ops::Range;

use blindmesh_seal::{BatchRef, MachineId};
use blindmesh_store::Shelf;
use rangemap::{RangeMap, RangeSet};

use crate::Reply;
use crate::cx::Cx;
use crate::limits::ARRIVAL_STRETCHES;

const ARRIVALS_FILE: &str = "arrivals";

#[derive(Default)]
pub(crate) struct Arrivals {
    /// Seconds since 1970.
    by_producer: BTreeMap<MachineId, RangeMap<u64, u64>>,
}

type Saved = BTreeMap<MachineId, Vec<(Range<u64>, u64)>>;

impl Arrivals {
    pub fn add(&mut self, cx: &Cx, batch: BatchRef) {
        if let Some(now_s) = now_s(cx).filter(|_| batch.count > 0) {
            self.by_producer.entry(batch.producer).or_default().insert(batch.positions(), now_s);
        }
    }

    /// Gives the time now to those of these positions that have none. Says whether there were any.
    pub fn fill(&mut self, cx: &Cx, producer: MachineId, positions: &Range<u64>) -> bool {
        let Some(now_s) = now_s(cx) else { return false };
        let times = self.by_producer.entry(producer).or_default();
        let gaps = Vec::from_iter(times.gaps(positions));
        times.extend(gaps.iter().map(|gap| (gap.clone(), now_s)));
        !gaps.is_empty()
    }

    /// What is held and was never noted, as after a crash or an upgrade, had arrived by now.
    pub fn load(&mut self, cx: &mut Cx) {
        for (producer, stretches) in cx.load_state::<Saved>(ARRIVALS_FILE) {
            self.by_producer
                .insert(producer, stretches.into_iter().filter(|(it, _)| !it.is_empty()).collect());
        }
        for producer in Vec::from_iter(cx.store.producers()) {
            for run in cx.store.runs(Shelf::Listed, producer) {
                self.fill(cx, producer, &run.positions());
            }
        }
    }

    pub fn save(&mut self, cx: &mut Cx) {
        let now_s = now_s(cx).unwrap_or(0);
        for times in self.by_producer.values_mut() {
            // A thief can leave any number of holes. What is forgotten counts as having just arrived.
            let kept = times.iter().take(ARRIVAL_STRETCHES);
            *times =
                kept.map(|(positions, &time_s)| (positions.clone(), rounded_up(time_s, now_s))).collect();
        }
        let stretches =
            |times: &RangeMap<u64, u64>| times.iter().map(|(at, &time_s)| (at.clone(), time_s)).collect();
        let saved =
            Saved::from_iter(self.by_producer.iter().map(|(&producer, times)| (producer, stretches(times))));
        cx.save_state(ARRIVALS_FILE, &saved);
    }

    /// Answers [`Query::HeldBefore`](crate::Query::HeldBefore).
    pub fn held_before(&self, producer: MachineId, time_s: u64) -> Reply {
        let times = self.by_producer.get(&producer).into_iter().flat_map(RangeMap::iter);
        let held: RangeSet<_> =
            times.filter(|(_, at)| **at <= time_s).map(|(positions, _)| positions.clone()).collect();
        Reply::Held(held.into_iter().take(ARRIVAL_STRETCHES).collect())
    }
}

fn now_s(cx: &Cx) -> Option<u64> {
    (cx.config.clock_ns)().map(|now_ns| now_ns.div_ceil(1_000_000_000))
}

/// Steps are powers of two, so neighbours come to share a time, and rounding again adds nothing.
fn rounded_up(time_s: u64, now_s: u64) -> u64 {
    let step = 1 << (now_s.saturating_sub(time_s) / 8).max(1).ilog2();
    time_s.div_ceil(step).saturating_mul(step)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ten_years_of_minutes_round_to_few_times_and_none_to_an_earlier_one() {
        let (now_s, mut times) = (2_000_000_000, std::collections::BTreeSet::new());
        for age_s in (0..10 * 365 * 86_400).step_by(60) {
            let rounded = rounded_up(now_s - age_s, now_s);
            assert!((now_s - age_s..=now_s - age_s + age_s / 8).contains(&rounded));
            times.insert(rounded);
        }
        assert!(times.len() < ARRIVAL_STRETCHES / 4, "{}", times.len());
    }
}
