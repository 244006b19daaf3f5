//! What a link is like, and what it has carried.

use std::time::Duration;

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
