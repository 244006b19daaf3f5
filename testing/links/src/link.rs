//! What a link is like, and what it has carried.

use std::time::Duration;

/// The shortest queue. A link with no delay still needs enough queued to stay busy between two wakes
/// of the thread that feeds it.
const MIN_QUEUE: Duration = Duration::from_millis(20);

/// One node's link, shared by all its connections. The default is unshaped.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Link {
    /// This end's part of a round trip. The two ends' parts add.
    pub rtt: Duration,
    /// The rate each way, or `None` for no limit.
    pub bits_per_s: Option<u64>,
    /// The share of packets lost each way, from 0 to 1. Stream links cannot apply it.
    pub loss: f64,
}

impl Link {
    /// How long the queue takes to drain when full: one bandwidth-delay product.
    pub(crate) fn queue(&self) -> Duration {
        self.rtt.max(MIN_QUEUE)
    }

    pub(crate) fn bytes_per_s(&self) -> Option<f64> {
        self.bits_per_s.map(|bits| bits.max(1) as f64 / 8.0)
    }
}

/// The bytes that a link has carried: TCP payload on stream links, whole IP packets on packet links.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Traffic {
    /// Bytes from the node.
    pub sent: u64,
    /// Bytes to the node.
    pub received: u64,
}

impl Traffic {
    /// Both ways together.
    pub fn total(self) -> u64 {
        self.sent + self.received
    }
}
