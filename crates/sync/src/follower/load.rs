//! What archives tell each other, and their gateways, of their load.
//!
//! `Queue` says how long a peer has to wait here. An archive that is falling behind the others claims no
//! queue to its gateways, so they go elsewhere when it is late. `Busy` keeps the fourth copy out of the way
//! of the first three: spreading writes ten times what the drain does, and nobody is waiting for it, so while
//! any archive is taking first copies fast, all hold back.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use blindmesh_roster::Role;

use super::Claims;
use crate::cx::Cx;
use crate::limits::{COPIES, HOUSEKEEPING, QUEUE_STEP};
use crate::line::Downlink;
use crate::wire::Message;
use crate::{ConnId, Now};

/// First copies at this rate make an archive busy. A fleet of radios comes nowhere near it.
const BUSY_BYTES_PER_S: f64 = 13e6;
/// How long one `Busy` holds good.
const BUSY_FOR: Duration = Duration::from_millis(750);
/// The longest that spreading is held back at a stretch. That time is earned back at a fifth of the
/// speed, so neither endless load nor a liar can starve it.
const YIELD_FOR: Duration = Duration::from_secs(10);
/// An archive lags when it has less than most others had this long ago.
const LAG: Duration = Duration::from_secs(2);
/// A partner's receipt that usually takes this long points at our own line.
const SLOW_RELAY: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct Load {
    pub downlink: Downlink,
    first_copy_at: Option<Now>,
    next_notice: Now,
    busy_until: Now,
    yielded: Duration,
    /// How many objects most other archives claimed, at recent times.
    others: VecDeque<(Now, u64)>,
    is_lagging: bool,
    /// How long archives have said that their queues are, and what we have said of ours. Zero is left out.
    heard_waits: BTreeMap<ConnId, Duration>,
    told_waits: BTreeMap<ConnId, Duration>,
}

impl Load {
    pub fn is_yielding(&self, now: Now) -> bool {
        now < self.busy_until && self.yielded < YIELD_FOR
    }

    /// Whether first copies are coming in, but too few to make a drain.
    pub fn is_trickling(&self, now: Now) -> bool {
        self.first_copy_at.is_some_and(|at| now < at + 2 * BUSY_FOR) && !self.downlink.is_draining(now)
    }

    pub fn is_lagging(&self) -> bool {
        self.is_lagging
    }

    /// How long an archive has said that a request waits there.
    pub fn wait_at(&self, conn: ConnId) -> Duration {
        self.heard_waits.get(&conn).copied().unwrap_or_default()
    }

    /// How long we have told a peer that it waits here.
    pub fn wait_told(&self, conn: ConnId) -> Duration {
        self.told_waits.get(&conn).copied().unwrap_or_default()
    }

    pub fn is_queuing(&self, conn: ConnId) -> bool {
        self.heard_waits.contains_key(&conn)
    }

    pub fn on_queue(&mut self, conn: ConnId, tenths: u32) {
        match tenths {
            0 => self.heard_waits.remove(&conn),
            _ => self.heard_waits.insert(conn, QUEUE_STEP * tenths),
        };
    }

    /// Tells a peer when its wait has doubled, or is over. It began when the queue was longest, so a
    /// shorter one is no news.
    pub fn tell_wait(&mut self, cx: &mut Cx, conn: ConnId, wait: Duration) {
        let told = self.wait_told(conn);
        if wait > 2 * told {
            self.told_waits.insert(conn, wait);
        } else if wait.is_zero() && !told.is_zero() {
            self.told_waits.remove(&conn);
        } else {
            return;
        }
        cx.send(conn, &Message::Queue(wait.div_duration_f64(QUEUE_STEP) as u32));
    }

    pub fn on_closed(&mut self, conn: ConnId) {
        self.heard_waits.remove(&conn);
        self.told_waits.remove(&conn);
    }

    pub fn note_first_copy(&mut self, cx: &mut Cx, bytes: u64) {
        let now = cx.now;
        self.first_copy_at = Some(now);
        self.downlink.note_first_copy(now, bytes.min(1 << 19));
        if self.downlink.first_copy_bytes_per_s(now) > BUSY_BYTES_PER_S && now >= self.next_notice {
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
