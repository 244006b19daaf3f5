//! For how long first copies have booked each archive's line.
//!
//! An archive tells a partner with each receipt, so the cost follows the traffic, and a calm mesh says nothing.
//! It tells them all only while it is *crowded*: its visitors bring more than its line passes on.
//! Each speaks only of its own line.

use std::collections::BTreeMap;
use std::time::Duration;

use super::View;
use crate::cx::Cx;
use crate::limits::QUEUE_WAIT;
use crate::line::Priority;
use crate::wire::Message;
use crate::{ConnId, Now};

/// A shorter queue is no reason to do anything differently.
pub(super) const SHORT_QUEUE: Duration = Duration::from_millis(250);
/// A crowded archive says so this often, and is believed for twice as long.
const RETOLD_EVERY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Bookings {
    theirs: BTreeMap<ConnId, Booking>,
    /// Until when we count as crowded, and when we next say so.
    crowded_until: Now,
    next_word: Now,
    /// How long our line needs for what our visitors have yet to send.
    our_uploads: Duration,
}

/// What an archive has said.
#[derive(Clone, Copy)]
struct Booking {
    at: Now,
    queue: Duration,
    uploads: Duration,
}

/// How long our line needs for the first copies that would go ahead of one of this priority.
pub(super) fn our_queue(cx: &Cx, view: View, priority: Priority) -> Duration {
    let queued = cx.conns.archives().map(|(conn, _)| (conn, view.transfer.unpushed_bytes(conn, priority)));
    let moving = queued.filter(|&(conn, bytes)| bytes > 0 && !view.uplink.is_stalled(conn, cx.now));
    view.uplink.time_for(moving.map(|(_, bytes)| bytes).sum())
}

impl Bookings {
    pub fn on_booked(&mut self, now: Now, conn: ConnId, queue_ms: u32, uploads_ms: u32) {
        let [queue, uploads] = [queue_ms, uploads_ms].map(|ms| Duration::from_millis(ms.into()));
        self.theirs.insert(conn, Booking { at: now, queue: queue.min(QUEUE_WAIT), uploads });
    }

    pub fn forget(&mut self, conn: ConnId) {
        self.theirs.remove(&conn);
    }

    /// How long an archive's line still needs for the first copies that it had queued.
    pub fn queue_at(&self, conn: ConnId, now: Now) -> Duration {
        self.theirs.get(&conn).map_or(Duration::ZERO, |it| (it.at + it.queue).saturating_sub(now))
    }

    /// How long it needs for what its visitors have yet to send. Zero, unless it is crowded.
    pub fn uploads_at(&self, conn: ConnId, now: Now) -> Duration {
        let recent = self.theirs.get(&conn).filter(|it| now < it.at + 2 * RETOLD_EVERY);
        recent.map_or(Duration::ZERO, |it| (it.at + it.uploads).saturating_sub(now))
    }

    pub fn is_crowded(&self, now: Now) -> bool {
        now < self.crowded_until
    }

    /// `awaited_bytes` is what our visitors have yet to send.
    pub fn keep_house(&mut self, cx: &mut Cx, view: View, awaited_bytes: u64) {
        let queue = our_queue(cx, view, Priority::Low);
        self.our_uploads = view.uplink.time_for(awaited_bytes);
        if queue > 2 * SHORT_QUEUE && self.our_uploads > SHORT_QUEUE {
            self.crowded_until = cx.now + 2 * RETOLD_EVERY;
        }
        if self.is_crowded(cx.now) && cx.now >= self.next_word {
            self.next_word = cx.now + RETOLD_EVERY;
            tracing::debug!(?queue, uploads = ?self.our_uploads, "first copies fill the line");
            cx.send_all(&cx.conns.archive_ids(), &self.word(cx.now, queue));
        }
    }

    /// This goes ahead of a receipt, on which the partner decides who sends the third copy.
    pub fn tell_partner(&self, cx: &mut Cx, conn: ConnId, queue: Duration) {
        if queue > SHORT_QUEUE / 4 {
            cx.send(conn, &self.word(cx.now, queue));
        }
    }

    fn word(&self, now: Now, queue: Duration) -> Message {
        let uploads = if self.is_crowded(now) { self.our_uploads } else { Duration::ZERO };
        let [queue_ms, uploads_ms] = [queue, uploads].map(|it| it.as_millis().try_into().unwrap_or(u32::MAX));
        Message::Booked { queue_ms, uploads_ms }
    }
}
