//! The way from one node to another, and when bytes that take it arrive.

use std::time::Duration;

use tokio::time::Instant;

use crate::Link;
use crate::port::Port;

/// Out through one node's link and in through another's, as the two are at this moment.
pub(crate) struct Route<'a> {
    from: &'a Port,
    to: &'a Port,
    near: Link,
    far: Link,
}

/// The timetable of some bytes on a route.
#[derive(Clone, Copy)]
pub(crate) struct Passage {
    /// When the last of them leaves the queues.
    pub departs: Instant,
    /// When it reaches the other node.
    pub arrives: Instant,
    /// When both queues have room again.
    pub room: Instant,
}

impl<'a> Route<'a> {
    pub fn new(from: &'a Port, to: &'a Port) -> Self {
        Self { from, to, near: from.link(), far: to.link() }
    }

    pub fn rtt(&self) -> Duration {
        self.near.rtt + self.far.rtt
    }

    /// The longest that bytes can wait in the queues.
    pub fn queue(&self) -> Duration {
        self.near.queue().max(self.far.queue())
    }

    /// The rate of the slower link.
    pub fn bytes_per_s(&self) -> Option<f64> {
        [self.near, self.far].iter().filter_map(Link::bytes_per_s).reduce(f64::min)
    }

    pub fn loss(&self) -> f64 {
        1.0 - (1.0 - self.near.loss) * (1.0 - self.far.loss)
    }

    /// Whether bytes arrive at once.
    pub fn is_instant(&self) -> bool {
        self.rtt().is_zero() && self.bytes_per_s().is_none()
    }

    pub fn is_full(&self, now: Instant) -> bool {
        self.from.outbound.is_full(&self.near, now) || self.to.inbound.is_full(&self.far, now)
    }

    /// Puts `bytes` on the route.
    ///
    /// They join both queues now and leave with the later. Joining one after the other would let many
    /// senders overfill a queue that none of them can see yet; booking the second ahead of time would
    /// let one slow sender keep a fast link idle.
    pub fn send(&self, bytes: usize, now: Instant) -> Passage {
        let near = self.from.outbound.enqueue(&self.near, bytes, now);
        let far = self.to.inbound.enqueue(&self.far, bytes, now);
        let excess = |leaves: Instant, link: &Link| (leaves - now).saturating_sub(link.queue());
        let departs = near.max(far);
        Passage {
            departs,
            arrives: departs + self.rtt() / 2,
            room: now + excess(near, &self.near).max(excess(far, &self.far)),
        }
    }

    /// Meters bytes that crossed both links.
    pub fn count(&self, bytes: usize) {
        self.from.outbound.count(bytes);
        self.to.inbound.count(bytes);
    }
}

/// Waits for `deadline`. A timer rounds up to its next tick even when the deadline has passed, which
/// would cap a connection at one step a millisecond.
pub(crate) async fn until(deadline: Instant) {
    if deadline > Instant::now() {
        tokio::time::sleep_until(deadline).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    fn port(rtt_ms: u64, bytes_per_s: u64) -> Port {
        let port = Port::default();
        let rtt = Duration::from_millis(rtt_ms);
        port.set_link(Link { rtt, bits_per_s: Some(8 * bytes_per_s), loss: 0.0 });
        port
    }

    #[test]
    fn bytes_take_the_slower_rate_and_half_of_both_round_trips() {
        let (slow, fast, now) = (port(600, 1_000), port(200, 1_000_000), Instant::now());
        for route in [Route::new(&slow, &fast), Route::new(&fast, &slow)] {
            assert_eq!(route.send(1_000, now).arrives - now, Duration::from_millis(1_400));
        }
    }

    #[test]
    fn all_of_a_nodes_connections_share_its_rate() {
        let (node, one, other, now) = (port(0, 1_000), Port::default(), Port::default(), Instant::now());
        Route::new(&node, &one).send(1_000, now);
        assert_eq!(Route::new(&node, &other).send(1_000, now).arrives - now, 2 * SECOND);
    }

    #[test]
    fn the_queue_holds_one_bandwidth_delay_product() {
        let (node, peer, now) = (port(1_000, 1_000), Port::default(), Instant::now());
        let route = Route::new(&node, &peer);
        assert_eq!(route.send(1_000, now).room, now);
        assert!(!route.is_full(now));
        assert_eq!(route.send(1_000, now).room, now + SECOND);
        assert!(route.is_full(now));
    }

    #[test]
    fn a_slow_sender_does_not_hold_up_a_fast_link() {
        let (slow, fast, hub, now) = (port(0, 10), Port::default(), port(0, 1_000), Instant::now());
        Route::new(&slow, &hub).send(1_000, now);
        assert_eq!(Route::new(&fast, &hub).send(1_000, now).arrives - now, 2 * SECOND);
    }
}
