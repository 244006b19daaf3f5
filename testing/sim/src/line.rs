//! A machine's line, which all its connections share, and how a connection finds its part of it.
//!
//! This is the least of TCP that shows what a crowd does to a thin line: queues fill, packets are
//! dropped, and a connection that loses several in a row falls silent for longer and longer.

use std::time::Duration;

use blindmesh_roster::Role;
use blindmesh_sync::Now;
use fastrand::Rng;

const PACKET_BYTES: usize = 1_448;
const HEADER_BYTES: usize = 74;
/// On a fast path, packets go in bursts that last this long, or the simulator would do little else.
const BURST: Duration = Duration::from_millis(4);
const FIRST_WINDOW_BYTES: f64 = 10.0 * PACKET_BYTES as f64;
const LEAST_WINDOW_BYTES: f64 = 4.0 * PACKET_BYTES as f64;
/// What TCP adds to a round trip before it sends a lost packet again.
const RESEND_AFTER: Duration = Duration::from_millis(200);
const SHORTEST_QUEUE: Duration = Duration::from_millis(20);
/// However thin the line, a modem has room for sixteen packets.
const LEAST_QUEUE_BYTES: u64 = 24_000;

pub struct Line {
    /// Its part of the time that a packet takes, one way.
    pub delay: Duration,
    pub up: Way,
    pub down: Way,
}

/// One direction of a line: a rate, behind a queue.
pub struct Way {
    bytes_per_s: f64,
    /// A packet that would wait longer than this is dropped.
    queue: Duration,
    busy_until: Now,
    pub carried_bytes: u64,
}

impl Line {
    /// A line whose queues hold one round trip.
    pub fn new(round_trip_ms: u64, down_bytes_per_s: u64, up_bytes_per_s: u64) -> Self {
        let round_trip = Duration::from_millis(round_trip_ms);
        let way = |bytes_per_s: u64| Way {
            bytes_per_s: bytes_per_s as f64,
            queue: round_trip
                .max(SHORTEST_QUEUE)
                .max(Duration::from_millis(LEAST_QUEUE_BYTES * 1000 / bytes_per_s)),
            busy_until: Now::ZERO,
            carried_bytes: 0,
        };
        Self { delay: round_trip / 2, up: way(up_bytes_per_s), down: way(down_bytes_per_s) }
    }

    pub fn with_queue(mut self, queue: Duration) -> Self {
        (self.up.queue, self.down.queue) = (queue, queue);
        self
    }

    /// A radio for a gateway. Of the rest, one in three is a home line, which is slower up than down.
    pub fn draw(role: Role, dice: &mut Rng) -> Self {
        let (round_trip_ms, up, lopsidedness) = match role {
            Role::Gateway => (dice.u64(2..1_000), dice.u64(20_000..500_000), 1),
            _ if dice.u8(..3) == 0 => (dice.u64(20..300), dice.u64(50_000..600_000), dice.u64(1..=10)),
            _ => (dice.u64(2..120), dice.u64(500_000..50_000_000), 1),
        };
        let line = Self::new(round_trip_ms, up * lopsidedness, up);
        if dice.u8(..4) == 0 { line.with_queue(Duration::from_millis(dice.u64(500..3_000))) } else { line }
    }
}

impl Way {
    fn wait(&self, now: Now) -> Duration {
        self.busy_until.saturating_sub(now)
    }

    fn is_full(&self, now: Now) -> bool {
        self.wait(now) > self.queue
    }

    /// Queues bytes, and says when the last of them will have left.
    fn carry(&mut self, bytes: usize, now: Now) -> Now {
        self.carried_bytes += bytes as u64;
        self.busy_until = self.busy_until.max(now) + Duration::from_secs_f64(bytes as f64 / self.bytes_per_s);
        self.busy_until
    }
}

/// Up one machine's line, and down another's.
pub struct Path<'a> {
    pub from: &'a mut Line,
    pub to: &'a mut Line,
}

impl Path<'_> {
    pub fn one_way(&self) -> Duration {
        self.from.delay + self.to.delay
    }

    fn bytes_per_s(&self) -> f64 {
        self.from.up.bytes_per_s.min(self.to.down.bytes_per_s)
    }

    /// The most that is sent in one step.
    pub fn burst_bytes(&self) -> usize {
        PACKET_BYTES.max((self.bytes_per_s() * BURST.as_secs_f64()) as usize)
    }

    /// Puts bytes on the path whether or not its queues have room, and says when they arrive.
    pub fn carry(&mut self, bytes: usize, now: Now) -> Now {
        let bytes = bytes + HEADER_BYTES * bytes.div_ceil(PACKET_BYTES);
        self.from.up.carry(bytes, now).max(self.to.down.carry(bytes, now)) + self.one_way()
    }

    /// How long an acknowledgement takes to come back.
    fn way_back(&self, now: Now) -> Duration {
        self.one_way() + self.to.up.wait(now).max(self.from.down.wait(now))
    }
}

/// How fast one end of a connection sends.
pub struct Flow {
    window_bytes: f64,
    has_lost: bool,
    /// Timeouts in a row.
    backoffs: u32,
    /// When all that it has sent will have been acknowledged.
    pub acknowledged_at: Now,
    /// When it sends next.
    pub free_at: Now,
}

impl Flow {
    pub fn new(now: Now) -> Self {
        Self {
            window_bytes: FIRST_WINDOW_BYTES,
            has_lost: false,
            backoffs: 0,
            acknowledged_at: now,
            free_at: now,
        }
    }

    /// Tries to send, and says when the bytes arrive. `None` if they are dropped, to be tried again.
    pub fn send(&mut self, path: &mut Path, bytes: usize, now: Now) -> Option<Now> {
        if path.from.up.is_full(now) || path.to.down.is_full(now) {
            self.lose(2 * path.one_way() + path.from.up.wait(now).max(path.to.down.wait(now)), now);
            return None;
        }
        let arrives_at = path.carry(bytes, now);
        let round_trip = arrives_at - now + path.way_back(now);
        let pause = round_trip.mul_f64((bytes as f64 / self.window_bytes).min(1.0));
        let least_pause = Duration::from_secs_f64(bytes as f64 / path.bytes_per_s());
        (self.free_at, self.acknowledged_at) = (now + pause.max(least_pause), now + round_trip);
        self.backoffs = 0;

        // Like BBR, it keeps up to twice what the empty path holds in flight, and grows back quickly.
        let most = LEAST_WINDOW_BYTES + 4.0 * path.one_way().as_secs_f64() * path.bytes_per_s();
        self.window_bytes =
            most.min(self.window_bytes + bytes as f64 / if self.has_lost { 8.0 } else { 1.0 });
        Some(arrives_at)
    }

    /// While acknowledgements are on their way, a loss is mended at once. After that it takes a timeout.
    fn lose(&mut self, round_trip: Duration, now: Now) {
        self.has_lost = true;
        self.window_bytes = LEAST_WINDOW_BYTES.max(self.window_bytes * 0.85);
        if now < self.acknowledged_at {
            self.free_at = now + round_trip / 4;
        } else {
            self.free_at = now + (round_trip + RESEND_AFTER) * (1 << self.backoffs.min(7));
            self.backoffs += 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RATE: u64 = 500_000;
    const SPELL: Duration = Duration::from_secs(20);

    /// Flows from one thin line that always have more to send: what they got through, and the longest silence.
    fn crowd(flows: usize) -> (u64, Duration) {
        let (mut from, mut to) = (Line::new(60, RATE, RATE), Line::new(30, 100 * RATE, 100 * RATE));
        let mut flows: Vec<_> = (0..flows).map(|_| Flow::new(Now::ZERO)).collect();
        let mut silence = Duration::ZERO;
        while let Some(flow) =
            flows.iter_mut().filter(|flow| flow.free_at < SPELL).min_by_key(|it| it.free_at)
        {
            let now = flow.free_at;
            flow.send(&mut Path { from: &mut from, to: &mut to }, PACKET_BYTES, now);
            silence = silence.max(flow.free_at.saturating_sub(flow.acknowledged_at));
        }
        (from.up.carried_bytes / SPELL.as_secs(), silence)
    }

    #[test]
    fn connections_share_the_line_and_a_crowd_silences_some_of_them() {
        let [(alone, calm), (together, silence)] = [1, 40].map(crowd);
        assert!([alone, together].iter().all(|rate| (RATE * 9 / 10..RATE * 102 / 100).contains(rate)));
        assert!(calm < Duration::from_secs(1) && silence > Duration::from_secs(4), "{calm:?} {silence:?}");
    }
}
