//! Noticing that the clock has been set.
//!
//! A process that is put back from a snapshot wakes in the past, and then its clock is put right. That is all that it can
//! see of having been copied. A gateway must then end its life, since its original may have used the next links already.
//! An archive must prove again that it is whole, since its original may have signed for more.

use std::ops::RangeInclusive;
use std::time::{Duration, SystemTime};

use blindmesh_platform::uptime;

/// Less is drift, and is not worth a capsule.
const LEAST_JUMP_S: f64 = 1.0;

/// A process that has stood still for this long may have been stored away. Less may be no more than a busy machine.
const LEAST_ABSENCE: Duration = Duration::from_secs(60);

/// How far the clock is ahead of one that nobody can set, in seconds. The two cannot be read at the same instant.
pub(crate) struct Setting(RangeInclusive<f64>);

impl Setting {
    pub fn now() -> Self {
        let (before, time, after) = (uptime(), SystemTime::UNIX_EPOCH.elapsed(), uptime());
        let time = time.unwrap_or_default().as_secs_f64();
        Self(time - after.as_secs_f64()..=time - before.as_secs_f64())
    }

    /// Whether it has been set since this was last asked.
    pub fn has_jumped(&mut self) -> bool {
        let Self(last) = std::mem::replace(self, Self::now());
        (self.0.start() - last.end()).max(last.start() - self.0.end()) > LEAST_JUMP_S
    }
}

/// The clocks, as they stood when a process last looked.
pub(crate) struct Presence {
    setting: Setting,
    uptime: Duration,
}

impl Presence {
    pub fn now() -> Self {
        Self { setting: Setting::now(), uptime: uptime() }
    }

    /// Whether time has passed that this process did not live through, since this was last asked.
    pub fn has_been_away(&mut self) -> bool {
        let last = std::mem::replace(self, Self::now());
        self.is_after_an_absence(&last)
    }

    /// Some hosts move the time since boot on as well. No snapshot wakes in the future, so a clock that is put back shows nothing.
    fn is_after_an_absence(&self, last: &Self) -> bool {
        self.setting.0.start() - last.setting.0.end() > LEAST_JUMP_S
            || self.uptime.saturating_sub(last.uptime) > LEAST_ABSENCE
    }
}

/// Counts the time that the engine's clock misses, since that stands still while the machine is suspended.
pub(crate) struct LostTime {
    /// The engine's clock, the time since boot, and the time of day, as they last stood.
    clocks: [Duration; 3],
}

impl LostTime {
    pub fn new(now: Duration) -> Self {
        Self { clocks: [now, uptime(), SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()] }
    }

    /// How much has been missed since this was last asked.
    pub fn take(&mut self, now: Duration) -> Duration {
        let last = std::mem::replace(self, Self::new(now));
        self.since(&last)
    }

    /// The clock that has gone furthest is believed. A virtual machine that was paused shows that only in its time of day.
    fn since(&self, last: &Self) -> Duration {
        let [counted, since_boot, of_day] = [0, 1, 2].map(|n| self.clocks[n].saturating_sub(last.clocks[n]));
        since_boot.max(of_day).saturating_sub(counted)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn time_is_lost_in_a_suspend_whatever_the_time_of_day_does() {
        let at = |clocks: [u64; 3]| LostTime { clocks: clocks.map(Duration::from_secs) };
        let later = [[5, 5, 905], [5, 35, 935], [5, 35, 0], [5, 5, 965], [5, 5, 0]];
        assert_eq!(later.map(|it| at(it).since(&at([0, 0, 900])).as_secs()), [0, 30, 30, 60, 0]);
    }

    #[test]
    fn a_clock_that_is_put_forward_or_a_long_standstill_is_an_absence() {
        let at = |set_s: f64, uptime_s| Presence {
            setting: Setting(set_s..=set_s),
            uptime: Duration::from_secs(uptime_s),
        };
        let later = [at(0.5, 30), at(-600.0, 1), at(2.0, 1), at(0.0, 61)];
        assert_eq!(later.map(|it| it.is_after_an_absence(&at(0.0, 0))), [false, false, true, true]);
    }
}
