//! For how long first copies have booked each archive's line.
//!
//! An archive with a queue tells a partner with each receipt, so the cost follows the traffic, and a calm mesh says nothing.
//! It tells them all only while it is *crowded*: its visitors bring more than its line passes on.
//! Each speaks only of its own line.

use std::collections::BTreeMap;
use std::time::Duration;

use super::View;
use crate::cx::Cx;
use crate::limits::{HOUSEKEEPING, QUEUE_WAIT, STANDBYS};
use crate::line::Priority;
use crate::peers::listens;
use crate::speeds::believed;
use crate::transfer::UNASKED_BYTES;
use crate::wire::Message;
use crate::{ConnId, Now};

/// A shorter queue is no reason to do anything differently.
pub(super) const SHORT_QUEUE: Duration = Duration::from_millis(250);
/// A crowded archive says so this often, and is believed for twice as long.
const RETOLD_EVERY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Bookings {
    theirs: BTreeMap<ConnId, Booking>,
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
}

/// What an archive has said of its line.
#[derive(Clone, Copy)]
pub(crate) struct Booking {
    at: Now,
    queue: Duration,
    uploads: Duration,
    /// How much more it can receive.
    spare_bytes_per_s: Option<u64>,
}

impl Booking {
    pub fn new(at: Now, queue_ms: u32, uploads_ms: u32, spare_bytes_per_s: u64) -> Self {
        let [queue, uploads] = [queue_ms, uploads_ms].map(|ms| Duration::from_millis(ms.into()));
        let spare_bytes_per_s = Some(believed(spare_bytes_per_s));
        Self { at, queue: queue.min(QUEUE_WAIT), uploads, spare_bytes_per_s }
    }
}

/// How long our line needs for the first copies that would go ahead of one of this priority.
pub(super) fn our_queue(cx: &Cx, view: View, priority: Priority) -> Duration {
    let queued = cx.conns.archives().map(|(conn, _)| (conn, view.transfer.unpushed_bytes(conn, priority)));
    let moving = queued.filter(|&(conn, bytes)| bytes > 0 && !view.uplink.is_stalled(conn, cx.now));
    view.uplink.time_for(moving.map(|(_, bytes)| bytes).sum())
}

/// Other archives' lines.
impl Bookings {
    pub fn on_booked(&mut self, conn: ConnId, booking: Booking) {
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
        let is_draining = self.uploads_at(conn, now).is_zero();
        if is_draining { (booking.at + booking.queue).saturating_sub(now) } else { booking.queue }
    }

    /// How long it needs for what its visitors have yet to send. Zero, unless it is crowded.
    pub fn uploads_at(&self, conn: ConnId, now: Now) -> Duration {
        self.recent(conn, now).map_or(Duration::ZERO, |booking| booking.uploads)
    }

    /// How long it takes to receive this much more. Unless it has said, its line is taken to be the same both ways.
    pub fn time_down(&self, view: View, conn: ConnId, now: Now, bytes: u64) -> Duration {
        match self.recent(conn, now).and_then(|booking| booking.spare_bytes_per_s) {
            Some(bytes_per_s) => Duration::from_secs_f64(bytes as f64 / bytes_per_s as f64),
            None => view.speeds.time_for(conn, bytes),
        }
    }

    /// We have sent an archive a gateway, of which it has yet to know.
    pub fn add_upload(&mut self, now: Now, conn: ConnId, time: Duration) {
        let idle =
            Booking { at: now, queue: Duration::ZERO, uploads: Duration::ZERO, spare_bytes_per_s: None };
        let booking = self.recent(conn, now).unwrap_or(idle);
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
        now >= self.crowded.start + HOUSEKEEPING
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
        if self.is_crowded(cx.now) && cx.now >= self.next_word {
            self.next_word = cx.now + RETOLD_EVERY;
            tracing::debug!(?queue, uploads = ?self.our_uploads, "first copies fill the line");
            cx.send_all(&cx.conns.archive_ids(), &self.word(cx.now, view, queue));
        }
    }

    /// This goes ahead of a receipt, on which the partner decides who sends the third copy.
    pub fn tell_partner(&self, cx: &mut Cx, view: View, conn: ConnId, queue: Duration) {
        if queue > SHORT_QUEUE / 4 || self.is_crowded(cx.now) {
            cx.send(conn, &self.word(cx.now, view, queue));
        }
    }

    fn word(&self, now: Now, view: View, queue: Duration) -> Message {
        let uploads = if self.is_crowded(now) { self.our_uploads } else { Duration::ZERO };
        let queue = queue + self.coming_queue(now);
        let [queue_ms, uploads_ms] = [queue, uploads].map(|it| it.as_millis().try_into().unwrap_or(u32::MAX));
        let spare_bytes_per_s = view.load.downlink.spare_bytes_per_s(view.uplink.bytes_per_s());
        Message::Booked { queue_ms, uploads_ms, spare_bytes_per_s }
    }
}
