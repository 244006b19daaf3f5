//! Keeping further copies out of the way of the first three.
//!
//! They are nine tenths of all that archives receive, and nobody is waiting for them. Whatever is scarcest, a
//! line, a disk or the processors, they would fill it. So none is asked for while an upload is arriving here.
//! Live writes are too small for that, but their receipts would queue behind the signatures of thousands of tiny
//! batches. So among those, and on a machine that is short of processors, each request is followed by a rest.

use std::time::Duration;

use crate::Now;

/// First copies at this rate pause fetching altogether, and fewer do for their share of the time. It is a slow radio's.
const UPLOAD_BYTES_PER_S: f64 = 16e3;
/// How long first copies count for at most, which bridges a radio's gaps.
const BRIDGE: Duration = Duration::from_secs(2);
/// The rest for a request, and for each batch that it brings. That is a few times what it takes.
const REST: Duration = Duration::from_millis(1);
/// Rests are not taken until they add up to this.
const SHORTEST: Duration = Duration::from_millis(8);
/// Once the fetcher has been behind for this long, it goes on until it has caught up, or it might never.
const LONGEST: Duration = Duration::from_secs(20);
/// The same while first copies fill some archive's line. Every line is then wanted for carrying them.
const LONGEST_IN_A_CROWD: Duration = Duration::from_secs(120);

#[derive(Default)]
pub(super) struct Pause {
    upload_until: Now,
    live_writes_until: Now,
    rest_until: Now,
    /// When the fetcher last had nothing to do.
    idle_at: Now,
    is_any_crowded: bool,
}

impl Pause {
    pub fn note_first_copy(&mut self, now: Now, bytes: usize) {
        let time = Duration::from_secs_f64(bytes as f64 / UPLOAD_BYTES_PER_S);
        self.live_writes_until = now + BRIDGE;
        self.upload_until = (self.upload_until.max(now) + time).min(now + BRIDGE);
    }

    /// Counts a request, or a batch that it brought.
    pub fn note_fetching(&mut self, now: Now) {
        if now < self.live_writes_until && now < self.idle_at + LONGEST {
            self.rest_until = self.rest_until.max(now) + REST;
        }
    }

    /// Asks for a rest of at least this length. Such rests do not add up.
    pub fn rest_for(&mut self, now: Now, rest: Duration) {
        self.rest_until = self.rest_until.max(now + rest);
    }

    pub fn set_any_crowded(&mut self, is_any_crowded: bool) {
        self.is_any_crowded = is_any_crowded;
    }

    pub fn note_idle(&mut self, now: Now) {
        self.idle_at = now;
    }

    pub fn are_first_copies_arriving(&self, now: Now) -> bool {
        now < self.live_writes_until
    }

    pub fn is_upload_arriving(&self, now: Now) -> bool {
        now < self.upload_until
    }

    /// Further copies are not asked for before this.
    pub fn ends_at(&self) -> Now {
        let longest = if self.is_any_crowded { LONGEST_IN_A_CROWD } else { LONGEST };
        self.upload_until.max(self.rest_until.saturating_sub(SHORTEST)).min(self.idle_at + longest)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[test]
    fn a_live_write_pauses_for_a_moment_and_an_upload_until_just_after_its_end() {
        let mut pause = Pause::default();
        pause.note_first_copy(Now::ZERO, 160);
        assert_eq!(pause.ends_at(), SECOND / 100);
        (0..10).for_each(|n| pause.note_first_copy(n * SECOND, 32_000));
        assert_eq!(pause.ends_at(), 9 * SECOND + BRIDGE);
    }

    #[test]
    fn among_live_writes_a_short_burst_is_free_and_a_longer_one_is_rested_for() {
        let mut pause = Pause::default();
        (0..100).for_each(|_| pause.note_fetching(Now::ZERO));
        pause.note_first_copy(Now::ZERO, 0);
        (0..8).for_each(|_| pause.note_fetching(Now::ZERO));
        assert_eq!(pause.ends_at(), Now::ZERO);
        pause.note_fetching(Now::ZERO);
        assert_eq!(pause.ends_at(), REST);
    }

    #[test]
    fn many_rests_at_once_take_as_long_as_the_longest() {
        let mut pause = Pause::default();
        [1, 3, 2].into_iter().for_each(|seconds| pause.rest_for(Now::ZERO, seconds * SECOND));
        assert_eq!(pause.ends_at(), 3 * SECOND - SHORTEST);
    }

    #[test]
    fn a_fetcher_that_is_far_behind_is_let_go_until_it_has_caught_up() {
        let mut pause = Pause::default();
        pause.note_first_copy(2 * LONGEST, 32_000);
        assert!(pause.ends_at() < 2 * LONGEST);
        pause.set_any_crowded(true);
        assert!(pause.ends_at() > 2 * LONGEST);
        pause.set_any_crowded(false);
        pause.note_idle(2 * LONGEST);
        assert!(pause.ends_at() > 2 * LONGEST);
    }
}
