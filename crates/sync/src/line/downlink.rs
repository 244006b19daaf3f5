//! How much may be asked for at once.
//!
//! All that arrives is counted, first copies too, which come unasked from gateways and from first archives.

use std::time::Duration;

use super::{FIRST_BYTES_PER_S, Gauge, LEAST_BYTES_PER_S};
use crate::Now;
use crate::limits::HOUSEKEEPING;

/// Open requests may bring what the line carries in this long.
const ASKED_AHEAD: Duration = Duration::from_secs(1);

pub(crate) struct Downlink(Gauge);

impl Default for Downlink {
    fn default() -> Self {
        Self(Gauge::new(ASKED_AHEAD / 2, FIRST_BYTES_PER_S))
    }
}

impl Downlink {
    pub fn count(&mut self, now: Now, bytes: u64) {
        self.0.count(now, bytes);
    }

    /// Housekeeping has found the budget spent.
    pub fn note_spent(&mut self) {
        self.0.note_wanted(HOUSEKEEPING);
    }

    /// The most that the line has lately brought.
    pub fn bytes_per_s(&self) -> u64 {
        self.0.bytes_per_s()
    }

    /// How much open requests may bring in all.
    pub fn budget_bytes(&self) -> u64 {
        self.0.bytes_in(ASKED_AHEAD).max(LEAST_BYTES_PER_S)
    }
}
