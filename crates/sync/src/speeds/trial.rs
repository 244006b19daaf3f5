//! Measuring this archive's uplink, before a storm does.
//!
//! A trial is a few bursts of padding, shared out among other archives, which acknowledge each piece. Each
//! burst is what the line has so far been seen to carry in [`BURST`], so a thin line is never flooded, and on
//! a fast one the bursts double. Whatever else is going on can only make a burst slower, so the best counts.

use std::collections::BTreeMap;
use std::time::Duration;

use super::AMPLE_BYTES_PER_S;
use crate::cx::Cx;
use crate::wire::{self, Message};
use crate::{ConnId, Now};

const BURSTS: usize = 8;
const BURST: Duration = Duration::from_millis(200);
/// A burst is taken to have lasted at least this long, since a busy processor can add as much.
const RESOLUTION: Duration = Duration::from_millis(100);
const FIRST_BURST_BYTES: u64 = 48_000;
pub(super) const PIECE_BYTES: u64 = 8_000;
/// Pieces that take longer than this are not counted.
const TIMEOUT: Duration = Duration::from_secs(2);
/// The pause between bursts is drawn up to this, so that archives that start together do not keep colliding.
const PAUSE_MS: u64 = 500;

#[derive(Default)]
pub(super) struct Trial {
    best_bytes_per_s: u64,
    bursts_done: usize,
    burst: Option<Burst>,
    next_burst_at: Now,
}

struct Burst {
    number: u64,
    began: Now,
    shares: BTreeMap<ConnId, Share>,
    /// How much longer than an empty round trip each acknowledged piece took.
    delays: Vec<Duration>,
}

/// One peer's pieces of a burst.
#[derive(Default)]
struct Share {
    unsent: u64,
    unacknowledged: u64,
}

impl Trial {
    pub fn starting_at(at: Now) -> Self {
        Self { next_burst_at: at, ..Self::default() }
    }

    /// The bytes a second that the line carries at least, once the trial is over.
    pub fn result(&self) -> Option<u64> {
        let is_over = self.bursts_done >= BURSTS || self.best_bytes_per_s >= AMPLE_BYTES_PER_S;
        is_over.then_some(self.best_bytes_per_s)
    }

    /// Ends the burst that is under way, if it is over, and says whether the next is due.
    pub fn advance(&mut self, cx: &mut Cx) -> bool {
        if let Some(burst) = self.burst.take_if(|burst| burst.is_over(cx.now)) {
            self.best_bytes_per_s = self.best_bytes_per_s.max(burst.bytes_per_s());
            self.bursts_done += 1;
            self.next_burst_at = cx.now + Duration::from_millis(cx.random_below(PAUSE_MS));
        }
        self.burst.is_none() && self.result().is_none() && cx.now >= self.next_burst_at
    }

    pub fn begin_burst(&mut self, cx: &mut Cx, peers: &[ConnId]) {
        let bytes = match self.bursts_done {
            0 => FIRST_BURST_BYTES,
            _ => bytes_in(BURST, self.best_bytes_per_s).min(bytes_in(RESOLUTION, AMPLE_BYTES_PER_S)),
        };
        let first = cx.random_below(peers.len() as u64) as usize;
        let mut shares = BTreeMap::<_, Share>::new();
        for &conn in peers.iter().cycle().skip(first).take(bytes.div_ceil(PIECE_BYTES).max(1) as usize) {
            shares.entry(conn).or_default().unsent += 1;
            cx.wake(conn);
        }
        self.burst = Some(Burst { number: cx.next_number(), began: cx.now, shares, delays: Vec::new() });
    }

    /// Appends a connection's share of the burst.
    pub fn transmit(&mut self, conn: ConnId, out: &mut Vec<u8>) {
        let Some(burst) = &mut self.burst else { return };
        let Some(share) = burst.shares.get_mut(&conn) else { return };
        for _ in 0..share.unsent {
            let bytes = vec![0; PIECE_BYTES as usize].into();
            wire::put_message(out, &Message::Padding { burst: burst.number, bytes });
        }
        *share = Share { unsent: 0, unacknowledged: share.unacknowledged + share.unsent };
    }

    /// A peer has had a piece. One that lies about that can gain or lose us only its own share.
    pub fn on_acknowledged(&mut self, cx: &Cx, conn: ConnId, number: u64) {
        let Some(burst) = self.burst.as_mut().filter(|burst| burst.number == number) else { return };
        let share = burst.shares.get_mut(&conn).filter(|share| share.unacknowledged > 0);
        if let Some((share, open)) = share.zip(cx.conns.get(conn)) {
            share.unacknowledged -= 1;
            burst.delays.push(cx.now.saturating_sub(burst.began + open.least_rtt));
        }
    }
}

impl Burst {
    fn is_over(&self, now: Now) -> bool {
        now > self.began + TIMEOUT || self.shares.values().all(|it| it.unsent + it.unacknowledged == 0)
    }

    /// The best rate that any number of the quickest pieces show, so that slow peers spoil only their shares.
    fn bytes_per_s(mut self) -> u64 {
        self.delays.sort();
        let rates = self.delays.iter().zip(1..).map(|(&delay, pieces)| {
            pieces * PIECE_BYTES * 1000 / delay.max(RESOLUTION).as_millis() as u64
        });
        rates.max().unwrap_or(0)
    }
}

fn bytes_in(time: Duration, bytes_per_s: u64) -> u64 {
    bytes_per_s * time.as_millis() as u64 / 1000
}
