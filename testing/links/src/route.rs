//! The way from one node to another, and when bytes that take it arrive.

use std::time::Duration;

use rand::Rng;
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
        Self { from, to, near: from.link().upward(), far: to.link() }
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

    pub fn is_lossless(&self) -> bool {
        self.near.loss == 0.0 && self.far.loss == 0.0
    }

    /// Draws whether either link loses the next packet.
    pub fn loses(&self, draws: &mut impl Rng) -> bool {
        self.from.outbound.loses(&self.near, draws) || self.to.inbound.loses(&self.far, draws)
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
    use rand::SeedableRng;
    use rand::rngs::SmallRng;

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    fn port(rtt_ms: u64, bytes_per_s: u64) -> Port {
        let port = Port::default();
        let rtt = Duration::from_millis(rtt_ms);
        port.set_link(Link::new(rtt, Some(8 * bytes_per_s)));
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
    fn a_queue_can_be_seconds_long() {
        let (node, peer, now) = (port(100, 1_000), Port::default(), Instant::now());
        node.set_link(Link { queue: Some(3 * SECOND), ..node.link() });
        let route = Route::new(&node, &peer);
        route.send(3_000, now);
        assert!(!route.is_full(now));
        route.send(1, now);
        assert!(route.is_full(now));
    }

    #[test]
    fn the_upload_rate_holds_only_for_what_the_node_sends() {
        let (node, peer, now) = (port(0, 1_000), Port::default(), Instant::now());
        node.set_link(Link { bits_per_s_up: Some(800), ..node.link() });
        assert_eq!(Route::new(&node, &peer).send(1_000, now).arrives - now, 10 * SECOND);
        assert_eq!(Route::new(&peer, &node).send(1_000, now).arrives - now, SECOND);
    }

    #[test]
    fn bursts_gather_the_losses_and_keep_their_share() {
        let (node, peer, mut draws) = (Port::default(), Port::default(), SmallRng::seed_from_u64(1));
        for (burst, mean_length) in [(None, 1.0 / 0.98), (Some(5.0), 5.0)] {
            node.set_link(Link { loss: 0.02, burst, ..Link::default() });
            let route = Route::new(&node, &peer);
            let fates: Vec<_> = (0..1_000_000).map(|_| route.loses(&mut draws)).collect();
            let lost = fates.iter().filter(|&&is_lost| is_lost).count() as f64;
            let bursts = fates.windows(2).filter(|pair| pair == &[false, true]).count() as f64;
            assert!((lost / 20_000.0 - 1.0).abs() < 0.1, "{lost} were lost");
            assert!((lost / bursts / mean_length - 1.0).abs() < 0.1, "in {bursts} bursts");
        }
    }

    #[test]
    fn a_slow_sender_does_not_hold_up_a_fast_link() {
        let (slow, fast, hub, now) = (port(0, 10), Port::default(), port(0, 1_000), Instant::now());
        Route::new(&slow, &hub).send(1_000, now);
        assert_eq!(Route::new(&fast, &hub).send(1_000, now).arrives - now, 2 * SECOND);
    }
}
