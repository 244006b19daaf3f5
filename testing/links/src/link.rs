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
    /// The rate from the node, where that differs.
    pub bits_per_s_up: Option<u64>,
    /// How long each way's queue takes to drain when full. `None` is one round trip.
    pub queue: Option<Duration>,
    /// The share of packets lost each way, from 0 to 1. Stream links cannot apply it.
    pub loss: f64,
    /// How many packets in a row are lost, on average. With `None`, each loss is a chance of its own.
    pub burst: Option<f64>,
}

impl Link {
    /// A link that has only a round trip and a rate.
    pub const fn new(rtt: Duration, bits_per_s: Option<u64>) -> Self {
        Self { rtt, bits_per_s, bits_per_s_up: None, queue: None, loss: 0.0, burst: None }
    }

    /// The way from the node, as a link that is the same both ways.
    pub fn upward(self) -> Self {
        Self { bits_per_s: self.bits_per_s_up.or(self.bits_per_s), ..self }
    }

    pub(crate) fn queue(&self) -> Duration {
        self.queue.unwrap_or(self.rtt).max(MIN_QUEUE)
    }

    pub(crate) fn bytes_per_s(&self) -> Option<f64> {
        self.bits_per_s.map(|bits| bits.max(1) as f64 / 8.0)
    }

    /// The chance that a packet is lost, given the fate of the one before. This is Gilbert's model: bursts
    /// begin just often enough that `loss` of all packets fall in one.
    pub(crate) fn chance_of_loss(&self, follows_a_loss: bool) -> f64 {
        match self.burst {
            None => self.loss,
            Some(burst) if follows_a_loss => 1.0 - 1.0 / burst,
            Some(burst) => self.loss / (1.0 - self.loss) / burst,
        }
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
