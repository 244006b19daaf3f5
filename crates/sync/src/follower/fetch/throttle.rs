//! Keeping a catch-up from holding up live writes.
//!
//! After a partition, an archive lacks thousands of tiny batches. They are nothing to its line, so the
//! window lets them all in at once, and receipts then queue behind their signatures. So while live writes
//! are coming in, what is safe already is asked for at a pace that leaves most of a core free.
//! And on a machine that is short of processors, each request is followed by a rest.

use std::time::Duration;

use crate::Now;

/// What a request, and each batch that it brings, counts for. That is a few times what it takes.
const COST: Duration = Duration::from_millis(1);
/// How far ahead of its pace the fetcher may get.
const BURST: Duration = Duration::from_millis(8);
/// A catch-up that takes longer than this goes on at full speed, or it might never end.
const LONGEST: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Throttle {
    /// When all that has been taken on would be done, at our pace.
    done_at: Now,
    /// When the fetcher last had nothing to do.
    idle_at: Now,
}

impl Throttle {
    pub fn charge(&mut self, now: Now) {
        if now < self.idle_at + LONGEST {
            self.done_at = self.done_at.max(now) + COST;
        }
    }

    /// Asks for a rest of at least this length. Such rests do not add up.
    pub fn rest_for(&mut self, now: Now, rest: Duration) {
        if now < self.idle_at + LONGEST {
            self.done_at = self.done_at.max(now + rest);
        }
    }

    pub fn note_idle(&mut self, now: Now) {
        if now >= self.done_at {
            self.idle_at = now;
        }
    }

    /// Until when nothing more should be asked for, if so.
    pub fn rest(&self, now: Now) -> Option<Now> {
        (self.done_at > now + BURST && now < self.idle_at + LONGEST).then_some(self.done_at)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_short_burst_is_free_and_a_longer_one_is_rested_for() {
        let mut throttle = Throttle::default();
        (0..8).for_each(|_| throttle.charge(Now::ZERO));
        assert_eq!(throttle.rest(Now::ZERO), None);
        throttle.charge(Now::ZERO);
        assert_eq!(throttle.rest(Now::ZERO), Some(9 * COST));
    }

    #[test]
    fn many_rests_at_once_take_as_long_as_the_longest() {
        let mut throttle = Throttle::default();
        [20, 300, 50].into_iter().for_each(|costs| throttle.rest_for(Now::ZERO, costs * COST));
        assert_eq!(throttle.rest(Now::ZERO), Some(300 * COST));
    }

    #[test]
    fn a_long_catch_up_is_let_go_until_the_fetcher_has_been_idle() {
        let mut throttle = Throttle::default();
        (0..100).for_each(|_| throttle.charge(LONGEST));
        assert_eq!(throttle.rest(LONGEST), None);
        throttle.note_idle(LONGEST);
        (0..100).for_each(|_| throttle.charge(LONGEST));
        assert!(throttle.rest(LONGEST).is_some());
    }
}
