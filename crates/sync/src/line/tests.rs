//! The budget, on a line whose rate the test knows.

use std::collections::VecDeque;
use std::time::Duration;

use super::{Priority, Uplink};
use crate::kit::{ARCHIVES, Kit};
use crate::{ConnId, Now};

const STEP: Duration = Duration::from_millis(5);
const SECOND: Duration = Duration::from_secs(1);

/// An archive whose connections always have more to send, through one line with an endless queue.
struct Bench {
    kit: Kit,
    uplink: Uplink,
    bytes_per_s: u64,
    round_trip: Duration,
    peers: Vec<Peer>,
    busy_until: Now,
    /// When each turn will be acknowledged, whose it is, and its size.
    acks: VecDeque<(Now, usize, u64)>,
}

struct Peer {
    conn: ConnId,
    priority: Priority,
    is_frozen: bool,
    sent_bytes: u64,
    unacknowledged_bytes: u64,
}

impl Bench {
    fn new(bytes_per_s: u64, priorities: [Priority; 4]) -> Self {
        let (mut kit, round_trip) = (Kit::new(ARCHIVES[0]), Duration::from_millis(60));
        let peer = |(name, priority): (&&str, _)| {
            let conn = kit.connect(name);
            kit.conns.note_rtt(conn, round_trip);
            Peer { conn, priority, is_frozen: false, sent_bytes: 0, unacknowledged_bytes: 0 }
        };
        let peers = ARCHIVES[1..].iter().zip(priorities).map(peer).collect();
        let (uplink, busy_until, acks) = Default::default();
        Self { kit, uplink, bytes_per_s, round_trip, peers, busy_until, acks }
    }

    /// Returns the share of the line that each peer was sent meanwhile, and the longest queue.
    fn run_for(&mut self, time: Duration) -> (Vec<f64>, Duration) {
        let (end, mut queue) = (self.kit.now + time, Duration::ZERO);
        while self.kit.now < end {
            self.kit.advance(STEP);
            while let Some((_, peer, bytes)) = self.acks.pop_front_if(|(at, ..)| *at <= self.kit.now) {
                let peer = &mut self.peers[peer];
                peer.unacknowledged_bytes -= bytes;
                self.uplink.on_unacknowledged(&mut self.kit.cx(), peer.conn, peer.unacknowledged_bytes);
            }
            if self.kit.now.as_millis().is_multiple_of(250) {
                self.uplink.housekeeping(&mut self.kit.cx());
            }
            while (0..self.peers.len()).filter(|&peer| self.take_turn(peer)).count() > 0 {}
            queue = queue.max(self.busy_until.saturating_sub(self.kit.now));
        }
        let all = self.bytes_per_s as f64 * time.as_secs_f64();
        (self.peers.iter_mut().map(|peer| std::mem::take(&mut peer.sent_bytes) as f64 / all).collect(), queue)
    }

    /// What BBR would have in flight on a connection that had the line to itself, and what the kernel holds unsent.
    fn socket_bytes(&self) -> u64 {
        (2.0 * self.round_trip.as_secs_f64() * self.bytes_per_s as f64) as u64 + (16 << 10)
    }

    fn take_turn(&mut self, index: usize) -> bool {
        if self.peers[index].unacknowledged_bytes > self.socket_bytes() {
            return false;
        }
        let (peer, now) = (&mut self.peers[index], self.kit.now);
        let bytes = self.uplink.begin_turn(&mut self.kit.cx(), peer.conn, peer.priority);
        if bytes == 0 {
            return false;
        }
        self.uplink.end_turn(&mut self.kit.cx(), peer.conn, bytes);
        peer.sent_bytes += bytes as u64;
        peer.unacknowledged_bytes += bytes as u64;
        if !peer.is_frozen {
            self.busy_until =
                self.busy_until.max(now) + SECOND.mul_f64(bytes as f64 / self.bytes_per_s as f64);
            self.acks.push_back((self.busy_until + self.round_trip, index, bytes as u64));
        }
        true
    }
}

#[test]
fn any_line_is_kept_full_with_a_queue_of_a_few_turns() {
    for bytes_per_s in [30_000, 600_000, 100_000_000] {
        let mut bench = Bench::new(bytes_per_s, [Priority::Bulk; 4]);
        bench.run_for(10 * SECOND);
        let (shares, queue) = bench.run_for(20 * SECOND);
        assert!(
            shares.iter().sum::<f64>() > 0.9 && shares.iter().all(|&share| share > 0.15),
            "{bytes_per_s}: {shares:?}"
        );
        assert!(queue < SECOND, "{bytes_per_s}: {queue:?}");
    }
}

#[test]
fn first_copies_get_most_of_the_line_and_further_ones_are_not_starved() {
    let mut bench = Bench::new(600_000, [Priority::Urgent, Priority::Bulk, Priority::Bulk, Priority::Bulk]);
    bench.run_for(5 * SECOND);
    let (shares, _) = bench.run_for(20 * SECOND);
    assert!(shares[0] > 0.7 && shares.iter().all(|&share| share > 0.03), "{shares:?}");
}

#[test]
fn peers_that_take_nothing_are_sent_no_more_and_hold_up_nobody() {
    let mut bench = Bench::new(600_000, [Priority::Urgent; 4]);
    bench.run_for(5 * SECOND);
    bench.peers[1..].iter_mut().for_each(|peer| peer.is_frozen = true);
    bench.run_for(5 * SECOND);
    let (shares, _) = bench.run_for(10 * SECOND);
    assert!(shares[0] > 0.9 && shares[1..] == [0.0; 3], "{shares:?}");
}

#[test]
fn a_delay_that_is_not_our_queue_does_not_starve_us() {
    let mut bench = Bench::new(600_000, [Priority::Bulk; 4]);
    bench.run_for(5 * SECOND);
    bench.round_trip = SECOND;
    bench.run_for(90 * SECOND);
    let (shares, _) = bench.run_for(10 * SECOND);
    assert!(shares.iter().sum::<f64>() > 0.9, "{shares:?}");
}

#[test]
fn four_connections_queue_less_than_their_sockets_would_let_them() {
    for bytes_per_s in [30_000, 125_000, 600_000] {
        let mut bench = Bench::new(bytes_per_s, [Priority::Bulk; 4]);
        bench.run_for(10 * SECOND);
        let (_, queue) = bench.run_for(20 * SECOND);
        let in_flight_bytes = (queue + bench.round_trip).as_secs_f64() * bytes_per_s as f64;
        let sockets = in_flight_bytes / bench.socket_bytes() as f64;
        assert!(sockets < 3.5, "{bytes_per_s}: {sockets}");
    }
}

#[test]
fn a_processor_that_is_late_to_look_is_not_taken_for_a_thin_line() {
    let mut bench = Bench::new(600_000, [Priority::Bulk; 4]);
    bench.run_for(5 * SECOND);
    for _ in 0..40 {
        bench.kit.advance(SECOND / 2);
        bench.run_for(STEP);
        bench.uplink.housekeeping(&mut bench.kit.cx());
    }
    assert!(bench.uplink.bytes_per_s() > 550_000, "{}", bench.uplink.bytes_per_s());
}

#[test]
fn while_first_copies_arrive_the_rest_leaves_a_short_queue_and_still_gets_most_of_the_line() {
    for priority in [Priority::Bulk, Priority::Control] {
        for bytes_per_s in [600_000, 2_500_000] {
            let mut bench = Bench::new(bytes_per_s, [priority; 4]);
            bench.uplink.make_way(true);
            bench.run_for(20 * SECOND);
            let (shares, queue) = bench.run_for(20 * SECOND);
            assert!(queue < SECOND / 10, "{bytes_per_s}: {queue:?}");
            assert!(shares.iter().sum::<f64>() > 0.8 && shares.iter().all(|&it| it > 0.1), "{shares:?}");
        }
    }
}
