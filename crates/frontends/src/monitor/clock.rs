//! Noticing that this machine's clock has been set, as it is after a boot with no battery.

use std::time::Duration;

use blindmesh_platform::process::steady_time;

use super::unix_now;

/// Less than this is drift, or rounding.
const LEAST_JUMP_S: u64 = 60;
/// How often the clock must be read, for a jump to be seen as it happens.
pub const READ_EVERY: Duration = Duration::from_secs(1);
/// After a longer gap than this, the machine has slept or been paused, and only the wall clock can say for how long.
const LONGEST_GAP: Duration = Duration::from_secs(3);

/// The wall clock, beside one that cannot be set.
pub struct Clock {
    /// When this process began to watch, by the wall clock as it now is.
    started: u64,
    last: (u64, Duration),
    jumps: Vec<Jump>,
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
        Self { started: now, last: (now, steady_time()), jumps: Vec::new() }
    }

    /// The time. Any jump since it was last read is noted.
    pub fn read(&mut self) -> u64 {
        let (now, steady) = (unix_now(), steady_time());
        let gap = steady.saturating_sub(self.last.1);
        let expected = self.last.0 + gap.as_secs();
        let may_have_slept = now > expected && gap > LONGEST_GAP;
        if now.abs_diff(expected) >= LEAST_JUMP_S && !may_have_slept {
            // A clock that was behind may have been so for earlier processes too. If it was not, moving their times on
            // only puts an alert off. Moving right times back would raise a false one.
            let since = if now > expected { 1 } else { self.started };
            let jump = Jump { since, by_s: now.cast_signed() - expected.cast_signed() };
            self.started = jump.mend(self.started);
            self.jumps.push(jump);
        }
        self.last = (now, steady);
        now
    }

    /// The jumps since this was last called, in order.
    pub fn take_jumps(&mut self) -> Vec<Jump> {
        std::mem::take(&mut self.jumps)
    }
}

impl Jump {
    /// What the clock would have said, had it been as it is now.
    pub fn mend(self, time: u64) -> u64 {
        if time >= self.since { time.saturating_add_signed(self.by_s) } else { time }
    }
}
