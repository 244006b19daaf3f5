//! Measuring this archive's uplink, before a storm does.
//!
//! A trial is a few bursts of padding, shared out among the nearest archives, which acknowledge each piece.
//! Each burst is what the line has so far been seen to carry in [`BURST`], so a thin line is never flooded, and
//! on a fast one the bursts double. Other traffic makes a burst slower, so the best counts.
//!
//! An empty piece goes to every archive ahead of each burst, to time the round trip. Heartbeats would not do:
//! just after a start they have all waited in the very queue that is to be measured.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;

use super::AMPLE_BYTES_PER_S;
use crate::cx::Cx;
use crate::limits::COPIES;
use crate::wire::{self, Message};
use crate::{ConnId, Now};

const BURSTS: usize = 10;
const BURST: Duration = Duration::from_millis(200);
/// A burst is taken to have lasted at least this long, since a busy processor can add as much.
const RESOLUTION: Duration = Duration::from_millis(100);
const FIRST_BURST_BYTES: u64 = 48_000;
const PIECE_BYTES: u64 = 8_000;
/// Pieces that take longer than this are not counted.
const TIMEOUT: Duration = Duration::from_secs(2);
/// Once the line has seemed full, the pause between bursts is drawn up to this, in case that was bad luck.
const PAUSE_MS: u64 = 300;

#[derive(Default)]
pub(super) struct Trial {
    best_bytes_per_s: u64,
    bursts_done: usize,
    /// A burst has been held up, so the best rate may be all that there is.
    has_seemed_full: bool,
    /// The least round trip that a burst has had, and each peer's in the last.
    rtt: Option<Duration>,
    peers_rtts: BTreeMap<ConnId, Duration>,
    burst: Option<Burst>,
    next_burst_at: Now,
}

struct Burst {
    number: u64,
    began: Now,
    shares: BTreeMap<ConnId, Share>,
}

/// One peer's part in a burst.
#[derive(Default)]
struct Share {
    /// Without the empty one, which goes first.
    pieces: usize,
    /// With it.
    sent: usize,
    /// How long after the burst began each was acknowledged.
    times: Vec<Duration>,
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

    /// The best rate so far, unless the bursts are still doubling.
    pub fn estimate(&self) -> Option<u64> {
        self.has_seemed_full.then_some(self.best_bytes_per_s)
    }

    /// Ends the burst that is under way, if it is over, and begins the next, if it is due.
    pub fn advance(&mut self, cx: &mut Cx, peers: impl Iterator<Item = ConnId>) {
        if let Some(burst) = self.burst.take_if(|burst| burst.is_over(cx.now)) {
            self.end_burst(cx, &burst);
        }
        if self.burst.is_none() && self.result().is_none() && cx.now >= self.next_burst_at {
            self.begin_burst(cx, peers.collect());
        }
    }

    fn begin_burst(&mut self, cx: &mut Cx, mut peers: Vec<ConnId>) {
        // With no more archives than copies, there is no choice to be made.
        if peers.len() < COPIES {
            return;
        }
        let bytes = match self.bursts_done {
            0 => FIRST_BURST_BYTES,
            _ => bytes_in(BURST, self.best_bytes_per_s).min(bytes_in(RESOLUTION, AMPLE_BYTES_PER_S)),
        };
        peers.sort_by_key(|conn| self.peers_rtts.get(conn).unwrap_or(&Duration::MAX));
        let mut shares: BTreeMap<_, _> = peers.iter().map(|&conn| (conn, Share::default())).collect();
        // Enough of them that together they can take more than any one line, and few enough to be near.
        let nearest = &peers[..COPIES.max(peers.len() / 3)];
        for conn in nearest.iter().cycle().take(bytes.div_ceil(PIECE_BYTES).max(1) as usize) {
            shares.entry(*conn).or_default().pieces += 1;
        }
        peers.into_iter().for_each(|conn| cx.wake(conn));
        self.burst = Some(Burst { number: cx.next_number(), began: cx.now, shares });
    }

    fn end_burst(&mut self, cx: &mut Cx, burst: &Burst) {
        let rtts = burst.shares.iter().filter_map(|(&conn, share)| Some((conn, *share.times.first()?)));
        self.peers_rtts = rtts.collect();
        self.rtt = self.rtt.into_iter().chain(burst.rtt()).min();
        let bytes_per_s = self.rtt.map_or(0, |rtt| burst.bytes_per_s(rtt));
        if 2 * bytes_per_s < 3 * self.best_bytes_per_s {
            self.has_seemed_full = true;
            self.next_burst_at = cx.now + Duration::from_millis(cx.random_below(PAUSE_MS));
        }
        self.best_bytes_per_s = self.best_bytes_per_s.max(bytes_per_s);
        self.bursts_done += 1;
    }

    /// Appends a connection's empty piece, and at the next call the rest, so that it is in a packet of its own.
    pub fn transmit(&mut self, conn: ConnId, out: &mut Vec<u8>) {
        let Some(burst) = &mut self.burst else { return };
        let Some(share) = burst.shares.get_mut(&conn) else { return };
        let (pieces, piece_bytes) = match share.sent {
            0 => (1, 0),
            sent => (share.pieces + 1 - sent, PIECE_BYTES as usize),
        };
        for _ in 0..pieces {
            let bytes = Bytes::from(vec![0; piece_bytes]);
            wire::put_message(out, &Message::Padding { burst: burst.number, bytes });
        }
        share.sent += pieces;
    }

    /// A peer has had a piece. One that lies about that can gain or lose us only its own share.
    pub fn on_acknowledged(&mut self, now: Now, conn: ConnId, number: u64) {
        let Some(burst) = self.burst.as_mut().filter(|burst| burst.number == number) else { return };
        if let Some(share) = burst.shares.get_mut(&conn).filter(|share| share.times.len() < share.sent) {
            share.times.push(now - burst.began);
        }
    }
}

impl Burst {
    fn loaded_shares(&self) -> impl Iterator<Item = &Share> {
        self.shares.values().filter(|share| share.pieces > 0)
    }

    fn is_over(&self, now: Now) -> bool {
        now > self.began + TIMEOUT || self.loaded_shares().all(|share| share.times.len() > share.pieces)
    }

    /// The median among the peers that were sent padding.
    fn rtt(&self) -> Option<Duration> {
        let mut rtts: Vec<_> = self.loaded_shares().filter_map(|share| share.times.first()).collect();
        rtts.sort();
        rtts.get(rtts.len().saturating_sub(1) / 2).map(|&&rtt| rtt)
    }

    /// The best rate that any number of the quickest pieces show, so that slow peers spoil only their shares.
    fn bytes_per_s(&self, rtt: Duration) -> u64 {
        let mut times: Vec<_> = self.loaded_shares().flat_map(|share| share.times.iter().skip(1)).collect();
        times.sort();
        let rate = |(time, pieces): (&Duration, u64)| {
            pieces * PIECE_BYTES * 1000 / time.saturating_sub(rtt).max(RESOLUTION).as_millis() as u64
        };
        times.into_iter().zip(1..).map(rate).max().unwrap_or(0)
    }
}

fn bytes_in(time: Duration, bytes_per_s: u64) -> u64 {
    bytes_per_s * time.as_millis() as u64 / 1000
}
