//! For how long first copies have booked each archive's line.
//!
//! An archive with a queue tells a partner with each receipt, so the cost follows the traffic, and a calm mesh says nothing.
//! It tells them all only while it is *crowded*: its visitors bring more than its line passes on.
//! Each speaks only of its own line.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::View;
use crate::cx::Cx;
use crate::limits::{HOUSEKEEPING, QUEUE_WAIT, STANDBYS};
use crate::line::Priority;
use crate::peers::listens;
use crate::speeds::believed;
use crate::transfer::UNASKED_BYTES;
use crate::wire::{Booked, Message};
use crate::{ConnId, Now};

/// A shorter queue is no reason to do anything differently.
pub(super) const SHORT_QUEUE: Duration = Duration::from_millis(250);
/// A crowded archive says so this often, and is believed for twice as long.
const RETOLD_EVERY: Duration = Duration::from_secs(1);
/// Lines that have nothing to spare still take copies in proportion to their speeds.
const LEAST_SPARE_PART: u64 = 32;

#[derive(Default)]
pub(super) struct Bookings {
    theirs: BTreeMap<ConnId, Booking>,
    /// The partners whose connections are holding up what we send them.
    pub laggards: BTreeSet<ConnId>,
    /// The time for which we count as crowded.
    crowded: std::ops::Range<Now>,
    next_word: Now,
    /// How long our line needs for its queue, and for what our visitors have yet to send.
    our_uploads: Duration,
    /// How long it needs for the parcels that they have begun.
    arriving: Duration,
    /// When we last looked at how much had been uploaded, and that amount.
    uploaded: (Now, u64),
    /// How far behind the line would be if it sent each uploaded byte on twice. This shows sooner than a queue does.
    shortfall: Duration,
}

/// A gateway that has more to send.
pub(super) struct Upload {
    pub conn: ConnId,
    pub awaited_bytes: u64,
    /// Two of its round trips, or a second. A move costs it about as much.
    pub turnaround: Duration,
    /// Another archive has only just sent it here. The largest backlog would otherwise be passed from one to the next.
    pub is_newly_moved: bool,
}

/// What an archive has said of its line.
#[derive(Clone, Copy, Default)]
struct Booking {
    is_crowded: bool,
    at: Now,
    queue: Duration,
    uploads: Duration,
    /// How fast it can take copies that it will not send on.
    spare_bytes_per_s: Option<u64>,
}

/// How long our line needs for the first copies that would go ahead of one of this priority.
pub(super) fn our_queue(cx: &Cx, view: View, priority: Priority) -> Duration {
    let queued = cx.conns.archives().map(|(conn, _)| (conn, view.transfer.unpushed_bytes(conn, priority)));
    let moving = queued.filter(|&(conn, bytes)| bytes > 0 && !view.uplink.is_stalled(conn, cx.now));
    view.uplink.time_for(moving.map(|(_, bytes)| bytes).sum())
}

/// Other archives' lines.
impl Bookings {
    pub fn on_booked(&mut self, at: Now, conn: ConnId, booked: Booked) {
        let booking = Booking {
            at,
            queue: Duration::from_millis(booked.queue_ms.into()).min(QUEUE_WAIT),
            uploads: Duration::from_millis(booked.uploads_ms.into()),
            spare_bytes_per_s: Some(believed(booked.spare_bytes_per_s)),
            is_crowded: booked.is_crowded,
        };
        self.theirs.insert(conn, booking);
    }

    pub fn forget(&mut self, conn: ConnId) {
        self.theirs.remove(&conn);
    }

    fn recent(&self, conn: ConnId, now: Now) -> Option<Booking> {
        self.theirs.get(&conn).copied().filter(|it| now < it.at + 2 * RETOLD_EVERY)
    }

    /// How long an archive's line still needs for the first copies that it had queued. A crowded one's queue stays as it is.
    pub fn queue_at(&self, conn: ConnId, now: Now) -> Duration {
        let Some(booking) = self.theirs.get(&conn) else { return Duration::ZERO };
        let is_draining = !self.is_crowded_at(conn, now);
        if is_draining { (booking.at + booking.queue).saturating_sub(now) } else { booking.queue }
    }

    pub fn is_crowded_at(&self, conn: ConnId, now: Now) -> bool {
        self.recent(conn, now).is_some_and(|booking| booking.is_crowded)
    }

    /// How long it needs for its queue, and for what its visitors have yet to send.
    pub fn uploads_at(&self, conn: ConnId, now: Now) -> Duration {
        self.recent(conn, now).map_or(Duration::ZERO, |booking| booking.uploads)
    }

    /// How fast it can take copies that it will not send on.
    pub fn spare_bytes_per_s(&self, view: View, conn: ConnId, now: Now) -> u64 {
        let said = self.recent(conn, now).and_then(|booking| booking.spare_bytes_per_s);
        said.unwrap_or(view.speeds.of(conn))
    }

    /// We have sent an archive a gateway, of which it has yet to know.
    pub fn add_upload(&mut self, now: Now, conn: ConnId, time: Duration) {
        let booking = self.recent(conn, now).unwrap_or(Booking { at: now, ..Booking::default() });
        self.theirs.insert(conn, Booking { uploads: booking.uploads + time, ..booking });
    }

    /// How long each line would need for its uploads, if those were shared out by speed.
    pub fn mean_uploads(&self, cx: &Cx, view: View) -> Duration {
        let others = cx.conns.archives().filter(|(_, open)| listens(cx.roster, open.peer));
        let others = others.map(|(conn, _)| (self.uploads_at(conn, cx.now), view.speeds.of(conn)));
        let (mut bytes, mut bytes_per_s) = (0.0, 0.0);
        for (uploads, speed) in others.chain([(self.our_uploads, believed(view.uplink.bytes_per_s()))]) {
            bytes += uploads.as_secs_f64() * speed as f64;
            bytes_per_s += speed as f64;
        }
        Duration::from_secs_f64(bytes / bytes_per_s)
    }
}

/// Our own.
impl Bookings {
    pub fn is_crowded(&self, now: Now) -> bool {
        self.crowded.contains(&now)
    }

    /// What is about to join our queue, if we are crowded.
    pub fn coming_queue(&self, now: Now) -> Duration {
        if self.is_crowded(now) { self.arriving } else { Duration::ZERO }
    }

    /// Whether the archives that the same storm has crowded have had the time to say so.
    pub fn has_heard_the_others(&self, now: Now) -> bool {
        now >= self.crowded.start + 2 * HOUSEKEEPING
    }

    pub fn keep_house(&mut self, cx: &mut Cx, view: View, uploads: &[Upload]) {
        let queue = our_queue(cx, view, Priority::Low);
        let arriving = uploads.iter().map(|it| view.transfer.arriving_bytes(it.conn, UNASKED_BYTES));
        self.arriving = view.uplink.time_for(arriving.sum());
        self.our_uploads = queue + view.uplink.time_for(uploads.iter().map(|it| it.awaited_bytes).sum());
        let (then, uploaded_then) =
            std::mem::replace(&mut self.uploaded, (cx.now, view.transfer.uploaded_bytes()));
        let needed = view.uplink.time_for(STANDBYS as u64 * (self.uploaded.1 - uploaded_then));
        self.shortfall = (self.shortfall + needed).saturating_sub(cx.now - then).min(2 * SHORT_QUEUE);
        if queue.max(self.shortfall) > SHORT_QUEUE && self.our_uploads > RETOLD_EVERY {
            let since = if self.is_crowded(cx.now) { self.crowded.start } else { cx.now };
            self.crowded = since..cx.now + 2 * RETOLD_EVERY;
        }
        // A crowded archive would take us for idle, and send us gateways.
        let may_be_misjudged = self.our_uploads > RETOLD_EVERY
            && self.theirs.keys().any(|&conn| self.is_crowded_at(conn, cx.now));
        let has_just_begun = self.is_crowded(cx.now) && self.crowded.start == cx.now;
        let is_due = (self.is_crowded(cx.now) || may_be_misjudged) && cx.now >= self.next_word;
        if has_just_begun || is_due {
            self.next_word = cx.now + RETOLD_EVERY;
            tracing::debug!(?queue, uploads = ?self.our_uploads, bytes_per_s = view.uplink.bytes_per_s(), "the line is booked");
            let mut told = cx.conns.archive_ids();
            told.retain(|&conn| self.is_crowded(cx.now) || self.is_crowded_at(conn, cx.now));
            cx.send_all(&told, &self.word(cx.now, view, queue));
        }
    }

    /// This goes ahead of a receipt, on which the partner decides who sends the third copy.
    pub fn tell_partner(&self, cx: &mut Cx, view: View, conn: ConnId, queue: Duration) {
        if queue > SHORT_QUEUE / 4 || self.is_crowded(cx.now) || self.is_crowded_at(conn, cx.now) {
            cx.send(conn, &self.word(cx.now, view, queue));
        }
    }

    fn word(&self, now: Now, view: View, queue: Duration) -> Message {
        let queue = queue + self.coming_queue(now);
        let [queue_ms, uploads_ms] =
            [queue, self.our_uploads].map(|it| it.as_millis().try_into().unwrap_or(u32::MAX));
        // A line is taken to be no slower down than up. What it sends on, it must first receive.
        let up = view.uplink.bytes_per_s();
        let down = view.load.downlink.bytes_per_s().max(up);
        let reserved = if queue > SHORT_QUEUE / 4 { up + up / 4 } else { 0 };
        let spare_bytes_per_s = down.saturating_sub(reserved).max(down / LEAST_SPARE_PART);
        Message::Booked(Booked { queue_ms, uploads_ms, spare_bytes_per_s, is_crowded: self.is_crowded(now) })
    }
}
