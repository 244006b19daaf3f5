//! Noticing that this machine's clock has been set, as it is after a boot with no battery.

use std::time::Instant;

use super::unix_now;

/// Less than this is drift, or rounding.
const LEAST_JUMP_S: u64 = 60;

/// The wall clock, beside one that cannot be set. That one stops while a laptop sleeps.
pub struct Clock {
    /// When this process began to watch, by the wall clock as it now is.
    started: u64,
    last: (u64, Instant),
}

/// All times from `since` on were read from a clock that has now been moved by `by_s`.
#[derive(Clone, Copy)]
pub struct Jump {
    pub since: u64,
    pub by_s: i64,
}

impl Clock {
    pub fn new() -> Self {
        let now = unix_now();
        Self { started: now, last: (now, Instant::now()) }
    }

    /// The time, and any jump since it was last read.
    pub fn read(&mut self) -> (u64, Option<Jump>) {
        let (now, expected) = (unix_now(), self.last.0 + self.last.1.elapsed().as_secs());
        let jump = Jump { since: self.started, by_s: now.cast_signed() - expected.cast_signed() };
        let jump = (now.abs_diff(expected) >= LEAST_JUMP_S).then_some(jump);
        self.started = jump.map_or(self.started, |it| it.mend(self.started));
        self.last = (now, Instant::now());
        (now, jump)
    }
}

impl Jump {
    /// What the clock would have said, had it been as it is now.
    pub fn mend(self, time: u64) -> u64 {
        if time >= self.since { time.saturating_add_signed(self.by_s) } else { time }
    }
}
