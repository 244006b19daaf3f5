//! How much may be asked for at once.
//!
//! All that arrives is counted, first copies too, which come unasked from gateways and from first archives.

use std::time::Duration;

use super::gauge::{Average, Gauge};
use crate::Now;

/// Open requests may bring what the line carries in this long.
pub const ASKED_AHEAD: Duration = Duration::from_secs(1);
/// First copies at this rate are a drain.
const DRAIN_BYTES_PER_S: f64 = 100e3;

#[derive(Default)]
pub(crate) struct Downlink {
    all: Gauge,
    first_copies: Average,
}

impl Downlink {
    pub fn count(&mut self, now: Now, bytes: u64) {
        self.all.count(now, bytes);
    }

    /// Bytes that have been counted were those of a first copy.
    pub fn note_first_copy(&mut self, now: Now, bytes: u64) {
        self.first_copies.count(now, bytes);
    }

    pub fn note_spent(&mut self, now: Now) {
        self.all.note_spent(now);
    }

    pub fn first_copy_bytes_per_s(&self, now: Now) -> f64 {
        self.first_copies.bytes_per_s(now)
    }

    pub fn is_draining(&self, now: Now) -> bool {
        self.first_copy_bytes_per_s(now) > DRAIN_BYTES_PER_S
    }

    /// How much open requests may bring in all.
    pub fn budget_bytes(&self) -> u64 {
        self.all.bytes_in(ASKED_AHEAD)
    }
}
