//! How much may be asked for at once.
//!
//! All that arrives is counted, first copies too, which come unasked from gateways and from first archives.

use std::time::Duration;

use super::{FIRST_BYTES_PER_S, Gauge, LEAST_BYTES_PER_S};
use crate::Now;
use crate::limits::HOUSEKEEPING;

/// Open requests may bring what the line carries in this long.
const ASKED_AHEAD: Duration = Duration::from_secs(1);
/// The present rate is that of about this long.
const RECENT: Duration = Duration::from_secs(1);
/// TCP gives a newcomer some of even a full line: about one part in this many.
const NEWCOMERS_SHARE: u64 = 8;

pub(crate) struct Downlink {
    gauge: Gauge,
    /// What has lately arrived. It fades at each housekeeping.
    recent_bytes: f64,
}

impl Default for Downlink {
    fn default() -> Self {
        Self { gauge: Gauge::new(ASKED_AHEAD / 2, FIRST_BYTES_PER_S), recent_bytes: 0.0 }
    }
}

impl Downlink {
    pub fn count(&mut self, now: Now, bytes: u64) {
        self.gauge.count(now, bytes);
        self.recent_bytes += bytes as f64;
    }

    pub fn keep_house(&mut self) {
        self.recent_bytes *= RECENT.div_duration_f64(RECENT + HOUSEKEEPING);
    }

    /// How much more the line could bring than it does. It is taken to be no slower down than up.
    #[expect(clippy::cast_possible_truncation, reason = "only a fraction of a byte is lost")]
    pub fn spare_bytes_per_s(&self, up_bytes_per_s: u64) -> u64 {
        let most = self.gauge.bytes_per_s().max(up_bytes_per_s);
        most.saturating_sub((self.recent_bytes / RECENT.as_secs_f64()) as u64).max(most / NEWCOMERS_SHARE)
    }

    /// Housekeeping has found the budget spent.
    pub fn note_spent(&mut self) {
        self.gauge.note_wanted(HOUSEKEEPING);
    }

    /// How much open requests may bring in all.
    pub fn budget_bytes(&self) -> u64 {
        self.gauge.bytes_in(ASKED_AHEAD).max(LEAST_BYTES_PER_S)
    }
}
