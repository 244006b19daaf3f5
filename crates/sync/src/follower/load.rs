//! Keeping the fourth copy out of the way of the first three.
//!
//! Spreading writes ten times what the drain does, and nobody is waiting for it. So while any archive is
//! taking first copies fast, all hold back. And an archive that is falling behind the others, because
//! its line is thin or it is refilling, sends its gateways elsewhere.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use blindmesh_roster::Role;

use super::Claims;
use crate::cx::Cx;
use crate::limits::{COPIES, HOUSEKEEPING, LIVE_FOR};
use crate::line::Uplink;
use crate::peers::Conn;
use crate::wire::Message;
use crate::{ConnId, Now};

/// First copies at this rate make an archive busy. A fleet of radios comes nowhere near it.
const BUSY_BYTES_PER_S: f64 = 13e6;
/// At this rate, they are worth leaving room for on the line.
const DRAINING_BYTES_PER_S: f64 = 200e3;
/// The time over which that rate is averaged.
const RATE_MEMORY: Duration = Duration::from_millis(250);
/// How long one `Busy` holds good.
const BUSY_FOR: Duration = Duration::from_millis(750);
/// The longest that spreading is held back at a stretch. That time is earned back at a fifth of the
/// speed, so neither endless load nor a liar can starve it.
const YIELD_FOR: Duration = Duration::from_secs(10);
/// How long one `Full` holds good.
const FULL_FOR: Duration = Duration::from_secs(20);
/// An archive lags when it has less than most others had this long ago.
const LAG: Duration = Duration::from_secs(2);
/// A partner's receipt that usually takes this long points at our own line.
const SLOW_RELAY: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct Load {
    /// The rate at which first copies have been arriving, as of a time.
    rate: (f64, Now),
    next_notice: Now,
    busy_until: Now,
    draining_until: Now,
    yielded: Duration,
    /// How many objects most other archives claimed, at recent times.
    others: VecDeque<(Now, u64)>,
    is_lagging: bool,
    /// When archives last said that their lines are full, and when we did.
    full_at: BTreeMap<ConnId, Now>,
    told_full_at: Option<Now>,
}

impl Load {
    pub fn is_yielding(&self, now: Now) -> bool {
        now < self.busy_until && self.yielded < YIELD_FOR
    }

    pub fn is_draining(&self, now: Now) -> bool {
        now < self.draining_until
    }

    /// Whether first copies are coming in, but too few to make a drain.
    pub fn is_trickling(&self, now: Now) -> bool {
        let (rate, at) = self.rate;
        rate > 0.0 && now < at + 2 * BUSY_FOR && !self.is_draining(now)
    }

    pub fn is_lagging(&self) -> bool {
        self.is_lagging
    }

    /// Whether an archive has lately had more to send than its line carries.
    pub fn is_full(&self, conn: ConnId, now: Now) -> bool {
        self.full_at.get(&conn).is_some_and(|&at| now < at + FULL_FOR)
    }

    pub fn is_ours_full(&self, now: Now) -> bool {
        self.told_full_at.is_some_and(|at| now < at + FULL_FOR)
    }

    /// How long an archive may be silent while it owes us something. Where a line is full, silence is most
    /// likely a wait or a lost packet, and starting again would only add to the load.
    pub fn patience(&self, conn: ConnId, open: &Conn, now: Now) -> Duration {
        let is_crowded = self.is_full(conn, now) || self.is_ours_full(now);
        if is_crowded { open.silence_timeout().max(LIVE_FOR) } else { open.silence_timeout() }
    }

    pub fn on_full(&mut self, conn: ConnId, now: Now) {
        self.full_at.insert(conn, now);
    }

    pub fn on_closed(&mut self, conn: ConnId) {
        self.full_at.remove(&conn);
    }

    /// Tells our followers if our own line is full, and reminds them before they forget.
    pub fn tell_if_full(&mut self, cx: &mut Cx, uplink: &Uplink, followers: &[ConnId]) {
        let next = self.told_full_at.map_or(Now::ZERO, |at| at + FULL_FOR / 2);
        if uplink.capacity().was_full_since(next) {
            self.told_full_at = Some(cx.now);
            cx.send_all(followers, &Message::Full);
        }
    }

    pub fn note_first_copy(&mut self, cx: &mut Cx, bytes: u64) {
        let ((rate, at), now) = (self.rate, cx.now);
        let rate = rate * (-(now - at).div_duration_f64(RATE_MEMORY)).exp();
        self.rate = (rate + bytes.min(1 << 19) as f64 / RATE_MEMORY.as_secs_f64(), now);
        if self.rate.0 > DRAINING_BYTES_PER_S {
            self.draining_until = now + 2 * BUSY_FOR;
        }
        if self.rate.0 > BUSY_BYTES_PER_S && now >= self.next_notice {
            (self.next_notice, self.busy_until) = (now + BUSY_FOR / 3, now + BUSY_FOR);
            cx.send_all(&cx.conns.archive_ids(), &Message::Busy);
        }
    }

    pub fn on_busy(&mut self, cx: &mut Cx) {
        self.busy_until = cx.now + BUSY_FOR;
    }

    pub fn tick(&mut self, cx: &mut Cx, claims: &Claims, relay_wait: Duration, is_caught_up: bool) {
        if cx.role != Role::Archive {
            return;
        }
        let now = cx.now;
        self.yielded = match self.is_yielding(now) {
            true => self.yielded + HOUSEKEEPING,
            false => self.yielded.saturating_sub(HOUSEKEEPING / 5),
        };
        if self.is_yielding(now) {
            // While nobody spreads, what each has says nothing of its speed.
            self.others.clear();
        }
        // In a drain we fetch gently on purpose, so being behind is not enough: relays must be slow too.
        let is_held_up = relay_wait > SLOW_RELAY || !is_caught_up;
        self.is_lagging = self.measure_lag(cx, claims) && is_held_up;
    }

    fn measure_lag(&mut self, cx: &mut Cx, claims: &Claims) -> bool {
        let (now, me) = (cx.now, cx.me());
        let others = claims.iter().filter(|&(id, holder)| id != me && holder.counts());
        let mut others: Vec<_> = others.map(|(_, holder)| holder.list.objects()).collect();
        others.sort_unstable();
        if others.len() < COPIES {
            // There is nowhere else for a gateway to go.
            return false;
        }
        let history = &mut self.others;
        history.push_back((now, others[others.len() / 3]));
        while history.get(1).is_some_and(|&(at, _)| at + LAG <= now) {
            history.pop_front();
        }
        let ours = claims.list_of(me).map_or(0, |list| list.objects());
        history.front().is_some_and(|&(at, theirs)| at + LAG <= now && ours < theirs)
    }
}
