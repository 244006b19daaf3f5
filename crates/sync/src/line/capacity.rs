//! Learning the rate of one direction of the line, from how long bytes take to cross it.
//!
//! A piece of bytes is allowed its connection's round trip and some slack. Its size over that time is the
//! rate that it takes up, and the pieces in flight may together take up the line's rate. If they come
//! through sooner the line can carry more, and if later then less, in proportion. So the queue on any
//! line settles at the slack, however thin it is and however much it could hold.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::cx::Cx;
use crate::{ConnId, Now};

/// The rate doubles with each round trip in which it is all used, so a low guess costs little. A high
/// one puts seconds of bytes ahead of a thin line's heartbeats.
const FIRST_BYTES_PER_S: f64 = 200e3;
const LEAST_BYTES_PER_S: f64 = 4e3;
/// How much of the way down to a lower rate we go in one round trip.
const GAIN_DOWN: f64 = 0.5;
/// On a line that has carried this much, delays are mostly those of processors and disks, and need more slack.
const FAST_BYTES_PER_S: f64 = 25e6;
const PEAK_HALF_LIFE: Duration = Duration::from_secs(8);

pub(crate) struct Capacity {
    bytes_per_s: f64,
    /// The most that the line has been seen to carry.
    peak_bytes_per_s: f64,
    /// What the pieces in flight take up.
    taken_bytes_per_s: u64,
    /// What a piece takes on each connection when there is no queue.
    round_trips: BTreeMap<ConnId, Duration>,
    record: Record,
    /// When the line itself last made pieces late.
    full_at: Option<Now>,
    /// When the last piece that came through in time had set out.
    clear_at: Now,
    /// When the peak was last aged.
    peak_at: Now,
}

/// Bytes in flight. They take up the line until they are handed back.
pub(crate) struct Piece {
    conn: ConnId,
    since: Now,
    allowed: Duration,
    slack: Duration,
    bytes_per_s: u64,
    /// What all pieces took up once this one had set out.
    all_bytes_per_s: u64,
}

impl Piece {
    pub fn since(&self) -> Now {
        self.since
    }

    pub fn is_late(&self, now: Now) -> bool {
        now > self.since + self.allowed
    }

    /// Its part of a round trip's worth of pieces at this rate, and so of what those teach us.
    fn share_of(&self, bytes_per_s: f64) -> f64 {
        self.bytes_per_s as f64 / bytes_per_s.max(self.all_bytes_per_s as f64)
    }
}

impl Default for Capacity {
    fn default() -> Self {
        let (peak_bytes_per_s, taken_bytes_per_s, round_trips, record, full_at, clear_at, peak_at) =
            Default::default();
        Self {
            bytes_per_s: FIRST_BYTES_PER_S,
            peak_bytes_per_s,
            taken_bytes_per_s,
            round_trips,
            record,
            full_at,
            clear_at,
            peak_at,
        }
    }
}

impl Capacity {
    pub fn bytes_per_s(&self) -> u64 {
        self.bytes_per_s as u64
    }

    /// The same, but a slow peer that had the line to itself has not dragged it down.
    pub fn best_bytes_per_s(&self) -> u64 {
        self.bytes_per_s.max(self.peak_bytes_per_s) as u64
    }

    /// Whether the line itself has held pieces up, at some time since then.
    pub fn was_full_since(&self, since: Now) -> bool {
        self.full_at.is_some_and(|at| at >= since)
    }

    pub fn has_room(&self) -> bool {
        self.taken_bytes_per_s < self.bytes_per_s()
    }

    /// Whether there would be room, if these were the only pieces in flight.
    pub fn has_room_beside<'a>(&self, pieces: impl Iterator<Item = &'a Piece>) -> bool {
        pieces.map(|piece| piece.bytes_per_s).sum::<u64>() < self.bytes_per_s()
    }

    /// How much may be in flight on a connection that has the line to itself.
    pub fn window_bytes(&self, cx: &Cx, conn: ConnId, slack: Duration) -> u64 {
        (self.bytes_per_s * self.allowed(cx, conn, slack).as_secs_f64()) as u64
    }

    fn round_trip(&self, cx: &Cx, conn: ConnId) -> Duration {
        let measured = self.round_trips.get(&conn).copied();
        measured.or_else(|| Some(cx.conns.get(conn)?.rtt)).unwrap_or_default()
    }

    fn allowed(&self, cx: &Cx, conn: ConnId, slack: Duration) -> Duration {
        let is_fast = self.peak_bytes_per_s > FAST_BYTES_PER_S;
        self.round_trip(cx, conn) * 3 / 2 + if is_fast { 3 * slack } else { slack }
    }

    /// Puts bytes in flight, whether or not there is room.
    pub fn take(&mut self, cx: &Cx, conn: ConnId, bytes: u64, slack: Duration) -> Piece {
        let allowed = self.allowed(cx, conn, slack);
        let bytes_per_s = (bytes as f64 / allowed.as_secs_f64()).ceil() as u64;
        self.taken_bytes_per_s += bytes_per_s;
        Piece { conn, since: cx.now, allowed, slack, bytes_per_s, all_bytes_per_s: self.taken_bytes_per_s }
    }

    /// A piece has come through.
    pub fn finish(&mut self, cx: &Cx, piece: Piece) {
        let carried = self.learn(cx, &piece);
        self.peak_bytes_per_s = self.peak_bytes_per_s.max(carried);
        self.forget(piece);
    }

    /// Whether a piece is much later than our own queue can explain.
    pub fn is_overdue(&self, piece: &Piece, now: Now) -> bool {
        let crowding = (piece.all_bytes_per_s as f64 / self.bytes_per_s).max(1.0);
        now > piece.since + piece.allowed.mul_f64(3.0 * crowding)
    }

    /// We have stopped waiting for a piece. It may yet be on the line, so that counts against the rate,
    /// unless a later piece has shown that the line is clear.
    pub fn abandon(&mut self, cx: &Cx, piece: Piece) {
        if piece.is_late(cx.now) && self.clear_at <= piece.since {
            self.learn(cx, &piece);
        }
        self.forget(piece);
    }

    /// A piece is gone, and says nothing of the line.
    pub fn forget(&mut self, piece: Piece) {
        self.taken_bytes_per_s -= piece.bytes_per_s;
    }

    pub fn on_closed(&mut self, conn: ConnId) {
        self.round_trips.remove(&conn);
    }

    /// A line can get thinner, so its peak is forgotten while pieces are late.
    fn age_peak(&mut self, now: Now, is_late: bool) {
        let passed = (now - std::mem::replace(&mut self.peak_at, now)).min(Duration::from_secs(1));
        if is_late {
            self.peak_bytes_per_s *= 0.5f64.powf(passed.div_duration_f64(PEAK_HALF_LIFE));
        }
    }

    fn learn_round_trip(&mut self, cx: &Cx, piece: &Piece) {
        // A delay that stays when we send next to nothing is not our queue, and yielding would not cure it.
        let is_anothers = piece.is_late(cx.now) && piece.all_bytes_per_s <= 2 * piece.bytes_per_s;
        let rise = if is_anothers { 4 * piece.slack } else { Duration::ZERO };
        let round_trip = (cx.now - piece.since).min(self.round_trip(cx, piece.conn) + rise);
        self.round_trips.insert(piece.conn, round_trip);
    }

    /// Moves the rate towards what the line carried while a piece crossed it, and returns that.
    fn learn(&mut self, cx: &Cx, piece: &Piece) -> f64 {
        let (took, is_late) = ((cx.now - piece.since).max(Duration::from_micros(1)), piece.is_late(cx.now));
        let carried = piece.all_bytes_per_s as f64 * piece.allowed.div_duration_f64(took);
        self.learn_round_trip(cx, piece);
        self.age_peak(cx.now, is_late);
        self.record.note(piece.conn, is_late);
        if is_late {
            self.slow_down(cx.now, piece, carried);
        } else {
            self.clear_at = self.clear_at.max(piece.since);
            self.speed_up(piece, carried);
        }
        carried
    }

    fn speed_up(&mut self, piece: &Piece, carried: f64) {
        let (rate, all) = (self.bytes_per_s, piece.all_bytes_per_s as f64);
        // A line that is mostly idle says little of what it would carry.
        let target = carried.min(2.0 * rate).min(4.0 * all);
        self.bytes_per_s += piece.share_of(rate) * (target - rate).max(0.0);
    }

    fn slow_down(&mut self, now: Now, piece: &Piece, carried: f64) {
        let (mut rate, all) = (self.bytes_per_s, piece.all_bytes_per_s as f64);
        // Busy processors and disks make pieces late too, and smaller pieces would only make them busier.
        let least = LEAST_BYTES_PER_S.max(self.peak_bytes_per_s / 3.0).min(rate);
        if self.record.blames_our_line() {
            if 2.0 * all >= rate {
                self.full_at = Some(now);
            }
            // What we sent was too much already, whatever we would have allowed.
            rate = rate.min(all);
        }
        self.bytes_per_s = least.max(rate - GAIN_DOWN * piece.share_of(rate) * (rate - carried).max(0.0));
    }
}

/// Which of the last pieces were late. One slow peer makes its own late, and our line makes everyone's.
#[derive(Default)]
struct Record {
    /// A bit for each, the latest lowest.
    lateness: u8,
    /// The connection of the last late one.
    last_late: Option<ConnId>,
}

impl Record {
    fn note(&mut self, conn: ConnId, is_late: bool) {
        if !is_late || self.last_late.replace(conn) != Some(conn) {
            self.lateness = self.lateness << 1 | u8::from(is_late);
        }
    }

    fn blames_our_line(&self) -> bool {
        (self.lateness & 0b1111).count_ones() >= 3
    }
}
