//! Noticing that the clock has been set.
//!
//! A process that is put back from a snapshot wakes in the past, and then its clock is put right. That is all that it can
//! see of having been copied. It must then end its life, since its original may have used the next links already.

use std::ops::RangeInclusive;
use std::time::SystemTime;

use blindmesh_platform::uptime;

/// Less is drift, and is not worth a capsule.
const LEAST_JUMP_S: f64 = 1.0;

/// How far the clock is ahead of one that nobody can set, in seconds. The two cannot be read at the same instant.
pub(super) struct Setting(RangeInclusive<f64>);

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
