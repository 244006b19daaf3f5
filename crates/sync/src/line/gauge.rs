//! What one direction of the line carries, from the bytes that have crossed it.

use std::time::Duration;

use crate::Now;

/// What a line is taken to carry at first. Its budget multiplies each second in which it is all used, so a
/// low guess costs little. A high one puts seconds of bytes ahead of a thin line's heartbeats.
const FIRST_BYTES_PER_S: f64 = 200e3;
/// The time over which bytes are averaged.
const MEMORY: Duration = Duration::from_millis(500);
/// A line is never taken to carry less than this.
const LEAST_BYTES_PER_S: f64 = 4e3;
/// What is left of the best rate after a round of housekeeping in which it was wanted and not reached.
const DECAY: f64 = 0.85;
/// A line is full while it carries this share of its best rate.
const FULL_SHARE: f64 = 0.75;

/// A rate, averaged over the last [`MEMORY`].
#[derive(Default)]
pub(super) struct Average {
    bytes_per_s: f64,
    as_of: Now,
}

impl Average {
    pub fn count(&mut self, now: Now, bytes: u64) {
        self.bytes_per_s = self.bytes_per_s(now) + bytes as f64 / MEMORY.as_secs_f64();
        self.as_of = now;
    }

    pub fn bytes_per_s(&self, now: Now) -> f64 {
        self.bytes_per_s * (-(now - self.as_of).div_duration_f64(MEMORY)).exp()
    }
}

/// The best rate that the line has lately reached.
pub(super) struct Gauge {
    recent: Average,
    best_bytes_per_s: f64,
}

impl Default for Gauge {
    fn default() -> Self {
        Self { recent: Average::default(), best_bytes_per_s: FIRST_BYTES_PER_S }
    }
}

impl Gauge {
    pub fn bytes_per_s(&self) -> u64 {
        self.best_bytes_per_s as u64
    }

    /// What the line carries in this long.
    pub fn bytes_in(&self, time: Duration) -> u64 {
        (self.best_bytes_per_s * time.as_secs_f64()) as u64
    }

    pub fn is_full(&self, now: Now) -> bool {
        self.recent.bytes_per_s(now) > FULL_SHARE * self.best_bytes_per_s
    }

    /// The line has been measured by other means.
    pub fn set(&mut self, bytes_per_s: u64) {
        self.best_bytes_per_s = LEAST_BYTES_PER_S.max(bytes_per_s as f64);
    }

    /// These bytes have crossed the line.
    pub fn count(&mut self, now: Now, bytes: u64) {
        self.recent.count(now, bytes);
        self.best_bytes_per_s = self.best_bytes_per_s.max(self.recent.bytes_per_s);
    }

    /// Housekeeping has found the budget spent. Only then does a lower rate show that the line is thinner.
    pub fn note_spent(&mut self, now: Now) {
        let reached = self.recent.bytes_per_s(now).max(LEAST_BYTES_PER_S);
        self.best_bytes_per_s = reached.max(self.best_bytes_per_s * DECAY);
    }
}
