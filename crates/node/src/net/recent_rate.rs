//! What the radio has lately carried, on any connection.
//!
//! A connection first guesses its link's rate from its handshake. But a handshake that waits behind an upload, or loses a packet,
//! guesses far too low, and in a failover most do. The window would then take five round trips to open.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// After this long the modem may be on another kind of network.
const GOOD_FOR: Duration = Duration::from_secs(30);

/// The best rate of the last half minute, in bytes a second. An outage does not lower it.
#[derive(Debug, Default)]
pub struct RecentRate(Mutex<Option<(Instant, u64)>>);

impl RecentRate {
    /// A pilot has this estimate, or a connection whose bytes are arriving.
    pub fn note(&self, now: Instant, bytes_per_s: u64) {
        if Some(bytes_per_s) >= self.get(now) {
            *self.0.lock() = Some((now, bytes_per_s));
        }
    }

    pub fn get(&self, now: Instant) -> Option<u64> {
        self.0.lock().filter(|&(at, _)| now < at + GOOD_FOR).map(|(_, bytes_per_s)| bytes_per_s)
    }
}
