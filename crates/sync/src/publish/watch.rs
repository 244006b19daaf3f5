//! Noticing that an archive is letting us down.
//!
//! No timeout can tell a dead archive from a bad link: a short one breaks healthy connections, and a
//! long one wastes the storm. So a gateway that has doubts keeps its connection, and dials a rival.
//! Whichever speaks first wins. If the link is to blame, the rival is held up just as much.

use std::time::Duration;

use blindmesh_roster::Role;
use blindmesh_seal::BatchId;

use super::flight::{Flight, Stage};
use crate::limits::{PARCEL_SILENCE, PROGRESS, QUEUE_STEP, QUEUE_WAIT, RECEIPTS_DUE};
use crate::refusal::Handled;
use crate::wire::Message;
use crate::{ConnId, Engine, Now};

/// Allowed for hashing, relaying and syncing a large object, on top of [`RECEIPTS_DUE`].
const ARCHIVE_BYTES_PER_MS: u64 = 500;
/// A session is judged a crawl over this long, doubled each time that leaving did not help.
const CRAWL_WINDOW: Duration = Duration::from_secs(60);
/// Slower than any link that we expect. It is there for an archive that drips on purpose.
const CRAWL_BYTES_PER_S: u64 = 100;
/// How many archives in a row may send us elsewhere. They might all be behind.
const MOVES: u32 = 2;
/// Beyond this round trip we take the link for a radio, which is slow to wake and charges for a knock.
const NEAR: Duration = Duration::from_millis(100);
/// Allowed on top of the round trip for an answer that needs no disk: after a knock, and after a nudge.
const KNOCK_SLACK: Duration = Duration::from_millis(25);
const NUDGE_SLACK: Duration = Duration::from_millis(100);

/// How often we want word from the archive. Each costs two packets, which counts on a slow radio.
pub(super) fn progress_interval(rtt: Duration) -> Duration {
    (3 * rtt).clamp(PROGRESS, 4 * PROGRESS)
}

/// Why a rival is being dialled.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Doubt {
    /// Nothing has been heard since this time. One word ends the doubt.
    Silent(Now),
    /// It answers, but another would be quicker.
    Slow,
}

pub(super) struct Watch {
    pub doubt: Option<Doubt>,
    /// How much later its answers may be, for the queue that it says it has.
    pub excused: Duration,
    /// How late its receipts have been in all, since it last owed us nothing.
    lateness: Duration,
    /// Since when the archive has owed us something.
    owed_since: Option<Now>,
    /// When we asked for a prompt answer, and how long that may take, until something is heard.
    asked: Option<(Now, Duration)>,
    /// The batch whose receipts we are waiting for, and since when the archive has had it.
    awaited: Option<(BatchId, Now)>,
    /// When the current window for judging a crawl began, and how much had been received then.
    crawl: (Now, u64),
}

impl Watch {
    pub fn new(now: Now) -> Self {
        Self {
            doubt: None,
            excused: Duration::ZERO,
            lateness: Duration::ZERO,
            owed_since: Some(now),
            asked: None,
            awaited: None,
            crawl: (now, 0),
        }
    }

    pub fn is_owed(&self) -> bool {
        self.owed_since.is_some()
    }

    /// Whether a knock or a nudge is unanswered, so that the connection is more suspect than the archive.
    pub fn is_asking(&self) -> bool {
        self.asked.is_some()
    }

    /// Whether the archive has been silent, while it owed us something, for longer than any connection lasts.
    fn is_hopeless(&self, now: Now) -> bool {
        let (Some(Doubt::Silent(heard_at)), Some(owed_since)) = (self.doubt, self.owed_since) else {
            return false;
        };
        now > heard_at.max(owed_since) + 2 * PARCEL_SILENCE
    }

    pub fn set_owed(&mut self, is_owed: bool, now: Now) {
        self.owed_since = is_owed.then(|| self.owed_since.unwrap_or(now));
        self.doubt = self.doubt.filter(|_| is_owed);
        self.lateness = if is_owed { self.lateness } else { Duration::ZERO };
    }
}

impl Engine {
    /// The link has just come up, so a connection from before is probably dead. Finds out quickly.
    pub(super) fn probe_session(&mut self) {
        let Some(session) = &mut self.publisher.session else { return };
        if !session.watch.is_owed() {
            session.watch.asked = Some((self.now, self.conns[session.conn].rtt * 3 / 2 + NUDGE_SLACK));
        }
        if !session.is_visiting() {
            self.visit(None);
        }
    }

    /// An idle connection may have died unnoticed. Receipts wait for three disks, so their being late
    /// says little, and a live write would sit out the whole allowance for silence.
    pub(super) fn knock_if_idle(&mut self) {
        let is_needed = self.role == Role::Gateway && self.wants_to_publish();
        let Some(session) = self.publisher.session.as_mut().filter(|_| is_needed) else { return };
        let (conn, open) = (session.conn, &self.conns[session.conn]);
        // The dial may have been timed in a crowd.
        let rtt = self.publisher.pace.least_wait().map_or(open.rtt, |wait| wait.min(open.rtt));
        if rtt <= NEAR && !session.watch.is_owed() && self.now > open.heard_at + PROGRESS {
            session.watch.set_owed(true, self.now);
            // In a mesh that is slow all over, a dial for every write would only add to the load.
            let allowed = rtt * 3 / 2 + KNOCK_SLACK + self.publisher.pace.last_wait().min(PROGRESS);
            session.watch.asked = Some((self.now, allowed));
            self.send(conn, &Message::Knock);
        }
    }

    /// The archive has fallen behind the others, and says so.
    pub(crate) fn on_crowded(&mut self, conn: ConnId) -> Handled {
        if self.publisher.session.as_ref().is_some_and(|session| session.conn == conn)
            && self.publisher.route.moves < MOVES
            && !self.has_half_sent_object()
        {
            self.publisher.route.moves += 1;
            self.doubt_archive(Doubt::Slow);
        }
        Ok(())
    }

    /// Leaving costs a handshake and all that is in flight, and when every archive is busy it only
    /// makes them busier. So we wait our turn. A liar gains [`QUEUE_WAIT`], and then goes to the back of the line.
    pub(crate) fn on_queue(&mut self, conn: ConnId, length: u32) -> Handled {
        if let Some(session) = self.publisher.session.as_mut().filter(|session| session.conn == conn) {
            session.watch.excused = QUEUE_WAIT.min(QUEUE_STEP * length);
        }
        Ok(())
    }

    /// The doubt that stands at this instant, if any.
    pub(super) fn current_doubt(&self) -> Option<Doubt> {
        let session = self.publisher.session.as_ref()?;
        let heard_at = self.conns[session.conn].heard_at;
        session.watch.doubt.filter(|doubt| !matches!(doubt, Doubt::Silent(since) if heard_at > *since))
    }

    pub(super) fn watch_archive(&mut self) {
        let doubt = self.current_doubt();
        let Some(session) = &mut self.publisher.session else { return };
        let conn = session.conn;
        let was_doubted = std::mem::replace(&mut session.watch.doubt, doubt).is_some();
        let is_hopeless = session.watch.is_hopeless(self.now);
        if was_doubted && doubt.is_none() {
            self.call_off_rivals();
        }
        if is_hopeless {
            // No rival has answered either, so it is the link that is down, and home stays home.
            self.close(conn, false);
        } else if self.are_receipts_overdue() {
            self.resend_or_leave();
        } else if doubt.is_some() {
            // The rivals decide.
        } else if let Some(since) = self.silent_since() {
            self.doubt_archive(Doubt::Silent(since));
        } else if self.is_crawling() {
            self.doubt_archive(Doubt::Slow);
        }
    }

    /// An archive that was only asked about a batch, and has not signed for it, could not get it from
    /// those that claim it. Asking a further archive would end the same way.
    fn resend_or_leave(&mut self) {
        let Some(session) = &self.publisher.session else { return };
        let archive = self.conns[session.conn].peer;
        let is_unsigned =
            |flight: &Flight| flight.stage == Stage::Sent(0) && !flight.holders.contains(&archive);
        if !self.publisher.flights.front().is_some_and(is_unsigned) {
            return self.leave_archive("its receipts are overdue");
        }
        self.publisher
            .flights
            .iter_mut()
            .filter(|flight| is_unsigned(flight))
            .for_each(|flight| flight.stage = Stage::Queued);
        self.wake_session();
    }

    fn doubt_archive(&mut self, doubt: Doubt) {
        let Some(session) = &mut self.publisher.session else { return };
        if self.role == Role::Gateway {
            session.watch.doubt = Some(doubt);
            self.dial_rivals();
        } else if self.conns.archives().nth(1).is_some() {
            // An analyst is connected to its rivals already.
            self.leave_archive("it is slow or silent");
        }
    }

    /// When we last heard from the archive, if that is longer ago than it should be.
    fn silent_since(&mut self) -> Option<Now> {
        let session = self.publisher.session.as_mut()?;
        let (open, watch) = (&self.conns[session.conn], &mut session.watch);
        watch.asked.take_if(|(at, _)| open.heard_at >= *at);
        let allowed = match watch.asked {
            _ if self.role != Role::Gateway => open.patience(),
            Some((_, allowed)) => allowed,
            None => progress_interval(open.rtt) + PROGRESS / 2 + open.rtt * 3 / 2,
        };
        let (heard_at, owed_since) = (open.heard_at, watch.owed_since?);
        self.is_due(heard_at.max(owed_since) + allowed * self.publisher.route.leniency()).then_some(heard_at)
    }

    fn are_receipts_overdue(&mut self) -> bool {
        let Some((session, flight)) = self.publisher.session.as_mut().zip(self.publisher.flights.front())
        else {
            return false;
        };
        let has_arrived = matches!(flight.stage, Stage::Sent(at) if at <= session.received);
        let id = flight.batch().filter(|_| has_arrived && !self.frugal).map(|batch| batch.id());
        let (open, route, watch) = (&self.conns[session.conn], &mut self.publisher.route, &mut session.watch);
        let allowed = RECEIPTS_DUE + Duration::from_millis(flight.bytes() / ARCHIVE_BYTES_PER_MS) + open.rtt;
        let allowed = allowed * route.leniency();
        if let Some((_, since)) = watch.awaited.take_if(|&mut (awaited, _)| Some(awaited) != id) {
            watch.lateness += self.now.saturating_sub(since + allowed);
        }
        watch.awaited = watch.awaited.or(id.map(|id| (id, self.now)));
        // The excuse wears out, or a liar could deliver every batch at the last moment.
        let unspent = (QUEUE_WAIT * route.slow_patience()).saturating_sub(watch.lateness);
        let allowed = allowed + watch.excused.min(unspent);
        // Only an archive that goes on talking is refusing. Silence is for the rivals to settle.
        let is_overdue = watch.awaited.is_some_and(|(_, since)| open.heard_at > since + allowed);
        route.crawls += u32::from(is_overdue && unspent < watch.excused);
        is_overdue
    }

    /// A slow archive cannot be told from a slow link, except by trying another now and then.
    fn is_crawling(&mut self) -> bool {
        // Leaving would lose what was sent of a large object, so then it takes much more.
        let usual = if self.has_half_sent_object() { 0 } else { self.publisher.pace.rate() };
        let Some(session) = &mut self.publisher.session else { return false };
        let (since, received_then) = session.watch.crawl;
        let window = CRAWL_WINDOW * self.publisher.route.slow_patience();
        let is_waiting = session.received < session.sent;
        if is_waiting && self.now < since + window {
            return false;
        }
        session.watch.crawl = (self.now, session.received);
        let least = CRAWL_BYTES_PER_S.max(usual / 8) * window.as_secs();
        let is_crawling = is_waiting && session.received - received_then < least;
        self.publisher.route.crawls += u32::from(is_crawling);
        is_crawling
    }
}
