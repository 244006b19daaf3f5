//! How much may be asked for at once.
//!
//! All that arrives is counted, first copies too, which come unasked from gateways and from first archives.

use std::time::Duration;

use super::{FIRST_BYTES_PER_S, Gauge, LEAST_BYTES_PER_S};
use crate::Now;
use crate::limits::HOUSEKEEPING;

/// Open requests may bring what the line carries in this long.
const ASKED_AHEAD: Duration = Duration::from_secs(1);
/// About what a source takes to begin an answer.
const SERVING_TIME: Duration = Duration::from_millis(50);

pub(crate) struct Downlink {
    gauge: Gauge,
    /// What stands in for [`ASKED_AHEAD`] while first copies are arriving.
    short_lead: Option<Duration>,
}

impl Default for Downlink {
    fn default() -> Self {
        Self { gauge: Gauge::new(ASKED_AHEAD / 2, FIRST_BYTES_PER_S), short_lead: None }
    }
}

impl Downlink {
    pub fn count(&mut self, now: Now, bytes: u64) {
        self.gauge.count(now, bytes);
    }

    /// Housekeeping has found the budget spent.
    pub fn note_spent(&mut self) {
        // A short lead may leave the line idle, so a low rate then says nothing of it.
        if self.short_lead.is_none() {
            self.gauge.note_wanted(HOUSEKEEPING);
        }
    }

    /// Gives the usual round trip to a source while first copies are arriving, and otherwise `None`.
    ///
    /// Whatever is asked for beyond a round trip's worth waits in the line's queue, or overflows it. First copies and their receipts then
    /// lose packets, and take seconds.
    pub fn make_way(&mut self, round_trip: Option<Duration>) {
        self.short_lead = round_trip.map(|it| (it + SERVING_TIME).min(ASKED_AHEAD));
    }

    /// The most that the line has lately brought.
    pub fn bytes_per_s(&self) -> u64 {
        self.gauge.bytes_per_s()
    }

    /// How much open requests may bring in all.
    pub fn budget_bytes(&self) -> u64 {
        self.gauge.bytes_in(self.short_lead.unwrap_or(ASKED_AHEAD)).max(LEAST_BYTES_PER_S)
    }
}
