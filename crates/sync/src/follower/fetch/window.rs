//! How much to have asked for at once.
//!
//! Whatever has been asked for is a queue that a repair or a first copy must share the line with. So the
//! window grows while requests come back quickly, and shrinks when they do not: on any line it settles
//! at about a second's worth, or at one round trip's while first copies are coming in.

use std::time::Duration;

use crate::Now;
use crate::limits::{STRIPES, WANT_BYTES, WANTS};

const TARGET: Duration = Duration::from_millis(600);
/// During a drain, the line is to be left with room to spare, and so with no queue at all.
const TARGET_IN_A_DRAIN: Duration = Duration::from_millis(10);
const MIN_REQUESTS: usize = 2;
/// A request is this much larger for each one that may be open.
const BYTES_PER_STEP: u64 = 128 << 10;

pub(super) struct Window {
    requests: usize,
    /// Requests made before this say nothing of the window as it is now.
    shrunk_at: Now,
}

impl Default for Window {
    fn default() -> Self {
        Self { requests: 8, shrunk_at: Now::ZERO }
    }
}

impl Window {
    pub fn requests(&self) -> usize {
        self.requests
    }

    pub fn request_bytes(&self) -> u64 {
        WANT_BYTES.min(BYTES_PER_STEP * self.requests as u64)
    }

    /// How long a request to a peer `rtt` away may take without shrinking the window.
    pub fn allowance(rtt: Duration, is_draining: bool) -> Duration {
        if is_draining { TARGET_IN_A_DRAIN + rtt } else { TARGET + 2 * rtt }
    }

    /// A request is over. `open` were open with it.
    pub fn observe(&mut self, asked_at: Now, now: Now, allowance: Duration, open: usize) {
        if now <= asked_at + allowance {
            // One producer alone can fill the window's bytes, so it may grow to make its requests large.
            let is_in_use = 2 * open >= self.requests || self.request_bytes() < WANT_BYTES && open <= STRIPES;
            self.requests = WANTS.min(self.requests + usize::from(is_in_use));
        } else if asked_at >= self.shrunk_at {
            (self.requests, self.shrunk_at) = (MIN_REQUESTS.max(self.requests * 2 / 3), now);
        }
    }
}
