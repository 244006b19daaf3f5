//! When too few copies is news.
//!
//! An object that had three and fell raises the alarm at once. One that is still on its way to three
//! does so only once it is late. So a healthy mesh raises none, even in a storm.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use blindmesh_seal::MachineId;
use rangemap::RangeSet;

use super::{Census, Tally};
use crate::Now;
use crate::follower::Claims;
use crate::limits::{ALARM_GRACE, COPIES, RECEIPTS_DUE};

#[derive(Default)]
pub(crate) struct Alarm {
    watched: BTreeMap<MachineId, Watch>,
    is_alarming: bool,
    is_any_scarce: bool,
    is_any_nowhere: bool,
    has_scarce_side: bool,
}

#[derive(Default)]
struct Watch {
    /// Positions that have had three copies.
    was_safe: RangeSet<u64>,
    /// Positions that are below three, by when they were first seen to be. Oldest first.
    below: VecDeque<(Now, RangeSet<u64>)>,
    counted_at: Now,
    /// Whether some of those have had three.
    has_fallen: bool,
    /// Whether some have no copy at all.
    is_nowhere: bool,
    /// If some are a side of a fork: whether an archive had those positions when we first heard it.
    contest_is_old: Option<bool>,
}

impl Watch {
    /// Takes in a census, and says whether it is alarming.
    fn observe(&mut self, tally: &Tally, now: Now) -> bool {
        let below: RangeSet<u64> = tally.below_three().map(|stretch| stretch.positions.clone()).collect();
        let safe = tally.stretches.iter().filter(|stretch| stretch.copies >= COPIES);
        let safe: RangeSet<u64> = safe.map(|stretch| stretch.positions.clone()).collect();
        self.was_safe.extend(safe.iter().cloned());
        // Where a fork has one safe side, the other may well be new.
        let mut fallen = &below & &self.was_safe;
        safe.into_iter().chain(tally.contested.clone()).for_each(|positions| fallen.remove(positions));

        let mut new = below.clone();
        for (_, earlier) in &mut self.below {
            *earlier = &*earlier & &below;
            earlier.iter().for_each(|positions| new.remove(positions.clone()));
        }
        self.below.push_back((now, new));
        self.below.retain(|(_, positions)| !positions.is_empty());
        while let [(_, oldest), (since, next), ..] = self.below.make_contiguous()
            && now >= *since + ALARM_GRACE
        {
            next.extend(std::mem::take(oldest));
            self.below.pop_front();
        }
        (self.counted_at, self.has_fallen) = (now, !fallen.is_empty());
        self.is_nowhere = tally.below_three().any(|it| it.copies == 0);
        self.is_alarming(now)
    }

    /// Its tally is known to have held at `held_at`, and when it was made. Time that has passed since proves nothing.
    fn has_been_below_for(&self, time: Duration, held_at: Now) -> bool {
        self.below.front().is_some_and(|(since, _)| held_at.max(self.counted_at) >= *since + time)
    }

    fn is_alarming(&self, held_at: Now) -> bool {
        self.has_fallen || self.has_been_below_for(ALARM_GRACE, held_at)
    }

    fn has_scarce_side(&self, held_at: Now) -> bool {
        self.has_been_below_for(RECEIPTS_DUE, held_at)
            && self.contest_is_old.is_some_and(|is_old| is_old || self.is_alarming(held_at))
    }
}

impl Alarm {
    /// What the last census found below three.
    pub fn below_three(&self) -> impl Iterator<Item = (MachineId, &RangeSet<u64>)> {
        let watched = self.watched.iter();
        watched.flat_map(|(&producer, watch)| watch.below.iter().map(move |(_, below)| (producer, below)))
    }

    /// The part of that which has been so for longer than a relay takes.
    pub fn long_below_three(&self, now: Now) -> Vec<(MachineId, Range<u64>)> {
        let mut found = Vec::new();
        for (&producer, watch) in &self.watched {
            let long = watch.below.iter().filter(|(since, _)| now >= *since + RECEIPTS_DUE);
            found.extend(
                long.flat_map(|(_, below)| below.iter()).map(|positions| (producer, positions.clone())),
            );
        }
        found
    }

    /// Whether it found an object on no live archive. Such a one is on its way nowhere.
    pub fn is_any_nowhere(&self) -> bool {
        self.is_any_nowhere
    }

    /// Whether it found a side of a fork that is below three, and not just on its way there. By positions that looks safe.
    pub fn has_scarce_side(&self) -> bool {
        self.has_scarce_side
    }

    pub fn is_alarming(&self) -> bool {
        self.is_alarming
    }

    pub fn is_any_scarce(&self) -> bool {
        self.is_any_scarce
    }

    /// Takes in some tallies that were made afresh.
    pub fn observe(&mut self, fresh: &Census, claims: &Claims, now: Now) {
        for (&producer, tally) in fresh {
            if tally.stretches.is_empty() && !self.watched.contains_key(&producer) {
                continue;
            }
            let watch = self.watched.entry(producer).or_default();
            watch.observe(tally, now);
            let is_scarce =
                |(it, objects): (&super::Stretch, u64)| objects > 0 && it.is_listed && it.copies < COPIES;
            let is_contest = !tally.contested.is_empty() && tally.distinct_objects().any(is_scarce)
                || tally.has_unseen_side == Some(true);
            // What an archive had when we first heard it may have been scarce for weeks.
            let mut first_runs = claims.iter().flat_map(|(_, holder)| holder.first_list.runs(producer));
            watch.contest_is_old =
                is_contest.then(|| first_runs.any(|run| tally.contested.overlaps(&run.positions())));
        }
    }

    pub fn forget(&mut self, producer: MachineId) {
        self.watched.remove(&producer);
    }

    /// Sums up the tallies, all of which held at that time or were made later.
    pub fn conclude(&mut self, held_at: Now) {
        let scarce = || self.watched.values().filter(|watch| !watch.below.is_empty());
        self.is_alarming = scarce().any(|watch| watch.is_alarming(held_at));
        self.has_scarce_side = scarce().any(|watch| watch.has_scarce_side(held_at));
        self.is_any_nowhere = scarce().any(|watch| watch.is_nowhere);
        self.is_any_scarce = scarce().next().is_some();
    }
}

#[cfg(test)]
mod tests {
    use super::super::Stretch;
    use super::*;

    fn observe(watch: &mut Watch, at_s: u64, stretches: &[(std::ops::Range<u64>, usize)]) -> bool {
        let stretch = |(positions, copies): &(std::ops::Range<u64>, usize)| Stretch {
            positions: positions.clone(),
            copies: *copies,
            is_listed: true,
            twins: 0,
        };
        watch.observe(
            &Tally {
                stretches: stretches.iter().map(stretch).collect(),
                contested: RangeSet::new(),
                has_unseen_side: Some(false),
            },
            Duration::from_secs(at_s),
        )
    }

    #[test]
    fn an_endless_drain_raises_no_alarm_while_each_object_reaches_three_in_time() {
        let mut watch = Watch::default();
        assert!((1..100).all(|s| !observe(&mut watch, s, &[(0..s, 3), (s..s + 20, 1)])));
    }

    #[test]
    fn an_object_that_stays_below_three_raises_it_after_the_grace() {
        let mut watch = Watch::default();
        let raised = (0..100).find(|&s| observe(&mut watch, s, &[(0..1 + s, 2)]));
        assert_eq!(raised, Some(ALARM_GRACE.as_secs()));
    }

    #[test]
    fn an_object_that_falls_raises_it_at_once_and_repair_clears_it() {
        let mut watch = Watch::default();
        assert!(!observe(&mut watch, 0, &[(0..9, 3)]));
        assert!(observe(&mut watch, 1, &[(0..8, 3), (8..9, 2)]));
        assert!(!observe(&mut watch, 2, &[(0..9, 3)]));
    }
}
