//! A gateway's part: telling its archive its description, and holding what comes back until the node takes it.

use std::time::Duration;

use blindmesh_wait::Backoff;
use bytes::Bytes;

use super::attachments::{Attachments, Finished};
use super::exchange::send_mail;
use super::vouching::Assurance;
use super::{Attachment, Mail, Slot};
use crate::cx::Cx;
use crate::limits::ORDERS_AT_ONCE;
use crate::wire::Post;
use crate::{ConnId, Embargo, Event, Now, Refusal};

/// How long an archive may take to answer a description, beyond three round trips.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(30);
/// A gateway dials again for work that was cut off, at once, and then ever more rarely while it gets no further.
const REDIALS: Backoff = Backoff::new(Duration::from_millis(250), Duration::from_secs(3600));
/// An archive that has not offered a file within this long is left for another. It doubles, since none may have it.
const FIRST_OFFER_PATIENCE: Duration = Duration::from_secs(300);
/// Two lots, since a reminder or a cancellation may follow one before the node has looked.
const MOST_ARRIVED: usize = 2 * ORDERS_AT_ONCE;
const MOST_CARRIED: usize = 16;
const VOUCHER_BYTES: usize = 80;

pub(crate) struct Recipient {
    description: Option<Mail>,
    /// Whether it has changed during this session, and has not been sent.
    is_untold: bool,
    /// Where and when the description was sent, until the archive has answered it.
    unanswered: Option<(ConnId, Now)>,
    /// Orders and reminders, whose signatures are still to be checked.
    arrived: Vec<Mail>,
    assurance: Assurance,
    /// Other gateways' descriptions, which a courier has brought.
    carried: Vec<Mail>,
    /// When to dial, if something is unfinished and there is no session. It stays until an archive has welcomed us.
    dial_at: Option<Now>,
    cut_sessions: u32,
    /// Since when the session has lacked an offer, and how many archives have been left for that.
    unoffered_since: Option<Now>,
    archives_left: u32,
    has_bulky_room: bool,
    fetched_bytes: u64,
    pub files: Attachments,
}

/// What this part reads of the publisher.
#[derive(Clone, Copy)]
pub(crate) struct Session {
    pub conn: ConnId,
    /// Whether it has shown the roster of three archives. Until then an order's author may be out, unknown to us.
    pub has_fresh_roster: bool,
    pub is_uploading: bool,
}

impl Recipient {
    /// Blocks.
    pub fn open(cx: &Cx, wanted: Vec<Attachment>) -> Self {
        let mut files = Attachments::open(cx);
        files.want(wanted);
        Self {
            description: None,
            is_untold: false,
            unanswered: None,
            arrived: Vec::new(),
            assurance: Assurance::default(),
            carried: Vec::new(),
            dial_at: None,
            cut_sessions: 0,
            unoffered_since: None,
            archives_left: 0,
            has_bulky_room: true,
            fetched_bytes: 0,
            files,
        }
    }

    /// News of an order is told at once. Anything else waits for the next visit.
    pub fn describe(&mut self, cx: &mut Cx, session: Option<Session>, description: Mail, is_urgent: bool) {
        let ended_count = |mail: &Mail| mail.description().map_or(0, |it| it.docket.ended_count());
        let has_new_end =
            self.description.as_ref().is_some_and(|last| ended_count(last) < ended_count(&description));
        self.assurance.has_unvouched_end |= has_new_end;
        self.description = Some(description);
        self.is_untold = session.is_some();
        match session {
            Some(session) if is_urgent || self.unanswered.is_some() => self.tell(cx, session.conn),
            None if is_urgent => self.dial_at = Some(cx.now),
            _ => {}
        }
        cx.wake_by(cx.now);
    }

    pub fn tell(&mut self, cx: &mut Cx, conn: ConnId) {
        send_mail(cx, &[conn], &self.description);
        self.is_untold = false;
        self.unanswered = self.description.as_ref().map(|_| (conn, cx.now));
        cx.wake_by(cx.now + ANSWER_TIMEOUT);
    }

    pub fn carry(&mut self, cx: &mut Cx, mail: &[Mail]) {
        let is_of_use = |it: &&Mail| {
            it.description().is_some() && it.author() != cx.me() && it.is_signed(cx.roster.mesh())
        };
        let room = MOST_CARRIED - self.carried.len();
        self.carried.extend(mail.iter().filter(is_of_use).take(room).cloned());
        cx.wake_by(cx.now);
    }

    /// Returns how many of its bytes we had asked for.
    pub fn on_post(&mut self, cx: &mut Cx, conn: ConnId, post: Post) -> Result<usize, Refusal> {
        match post {
            Post::WantDescription => self.tell(cx, conn),
            Post::Mail(mail) => self.on_mail(cx, mail),
            Post::Noted(hash) if self.description.as_ref().is_some_and(|ours| ours.short_hash() == hash) => {
                self.unanswered = None;
                cx.emit(Event::Orders);
            }
            Post::Noted(_) => {}
            Post::Vouchers(vouchers) => {
                if let Some(ours) = &self.description
                    && self.assurance.on_vouchers(cx, conn, ours, &vouchers)
                {
                    cx.wake_by(cx.now);
                    return Ok(vouchers.len() * VOUCHER_BYTES);
                }
            }
            Post::HasFiles(names) => self.files.on_offer(conn, names),
            Post::Pieces(pieces) => {
                let bytes = self.files.on_pieces(cx, conn, &pieces)?;
                self.fetched_bytes += bytes as u64;
                if bytes > 0 {
                    (self.cut_sessions, self.archives_left) = (0, 0);
                }
                return Ok(bytes);
            }
            _ => return Err(Refusal::Unexpected),
        }
        Ok(0)
    }

    fn on_mail(&mut self, cx: &Cx, mail: Vec<Bytes>) {
        let is_ours =
            |it: &Mail| matches!(Slot::of(it), Slot::Description(to) | Slot::Order(to, _) if to == cx.me());
        let room = MOST_ARRIVED - self.arrived.len();
        self.arrived.extend(mail.into_iter().filter_map(Mail::parse).filter(is_ours).take(room));
    }

    pub fn on_finished(&mut self, cx: &mut Cx, finished: Finished) {
        if self.files.on_finished(cx, finished).is_some() {
            cx.emit(Event::Orders);
        }
    }

    pub fn take_arrived(&mut self, cx: &Cx, session: Option<Session>) -> Vec<Mail> {
        if !is_informed(cx, session) {
            return Vec::new();
        }
        self.arrived.extract_if(.., |it| self.assurance.lets_through(it)).collect()
    }

    /// A file is as bulky as a photograph, and leaves the same reserve for readings.
    pub fn may_fetch(&self, cx: &Cx) -> bool {
        self.has_bulky_room && !cx.frugal
    }

    pub fn set_bulky_room(&mut self, cx: &mut Cx, has_room: bool) {
        if std::mem::replace(&mut self.has_bulky_room, has_room) != has_room {
            cx.emit(Event::Orders);
            cx.wake_by(cx.now);
        }
    }

    pub fn fetched_bytes(&self) -> u64 {
        self.fetched_bytes
    }

    /// Whether a `sync` has more to wait for.
    pub fn is_busy(&self, cx: &Cx) -> bool {
        let is_member = cx.roster.member(cx.me()).is_some();
        // A removal that is on its way to the card holds the orders up for a moment only.
        let can_go_on = matches!(cx.embargo, None | Some(Embargo::Storing));
        self.files.is_using_disk()
            || is_member && can_go_on && (self.dial_at.is_some() || self.needs_link(cx))
    }

    fn needs_link(&self, cx: &Cx) -> bool {
        self.unanswered.is_some() || self.assurance.has_unvouched_end || self.has_more_to_take(cx)
    }

    fn has_more_to_take(&self, cx: &Cx) -> bool {
        let is_fetching = self.may_fetch(cx) && self.files.has_more_to_fetch(cx.now);
        !self.arrived.is_empty() || is_fetching
    }

    fn needs_vouchers(&self, cx: &Cx) -> bool {
        self.assurance.has_unvouched_end || self.has_more_to_take(cx) && !self.assurance.is_card_current()
    }

    /// Says whether the gateway should dial.
    pub fn advance(&mut self, cx: &mut Cx, session: Option<Session>) -> bool {
        let is_informed = is_informed(cx, session);
        self.files.advance(cx, is_informed && self.assurance.is_card_current() && self.may_fetch(cx));
        let Some(session) = session else { return self.dial_at.is_some_and(|at| cx.is_due(at)) };
        if is_informed {
            self.dial_at = None;
            if !self.needs_link(cx) {
                self.cut_sessions = 0;
            }
            send_mail(cx, &[session.conn], &std::mem::take(&mut self.carried));
            self.seek_vouchers(cx, session.conn);
            if self.arrived.iter().any(|it| self.assurance.lets_through(it)) {
                cx.emit(Event::Orders);
            }
        }
        false
    }

    fn seek_vouchers(&mut self, cx: &mut Cx, conn: ConnId) {
        if !self.needs_vouchers(cx) {
            return self.assurance.withdraw();
        }
        if self.is_untold {
            self.tell(cx, conn);
        }
        self.description.iter().for_each(|ours| self.assurance.ask(cx, conn, ours));
    }

    /// The connection of an archive that has kept us waiting for a file, or for vouchers, for too long.
    pub fn overdue(&mut self, cx: &mut Cx, session: Option<Session>) -> Option<ConnId> {
        // That alone is no reason to leave an archive that may be taking a backlog. The next session tells it again.
        if let Some((conn, at)) = self.unanswered
            && cx.is_due(at + ANSWER_TIMEOUT + 3 * cx.conns.get(conn).map_or(Duration::ZERO, |open| open.rtt))
        {
            self.unanswered = None;
        }
        let overdue = self.files.expire(cx).or_else(|| self.without_offer(cx, session));
        let idle = session.filter(|it| !it.is_uploading);
        let overdue = overdue.or_else(|| idle.filter(|_| self.assurance.expire(cx)).map(|it| it.conn));
        overdue.inspect(|_| self.dial_at = Some(cx.now))
    }

    fn without_offer(&mut self, cx: &mut Cx, session: Option<Session>) -> Option<ConnId> {
        let since = self.unoffered_since.take().unwrap_or(cx.now);
        let session =
            session.filter(|it| !it.is_uploading && self.may_fetch(cx) && self.files.lacks_a_source())?;
        if !cx.is_due(since + FIRST_OFFER_PATIENCE * (1 << self.archives_left.min(8))) {
            self.unoffered_since = Some(since);
            return None;
        }
        self.archives_left += 1;
        Some(session.conn)
    }

    pub fn dial_again(&mut self, now: Now) {
        self.dial_at = Some(now);
    }

    pub fn on_session_ended(&mut self, cx: &Cx, conn: ConnId) {
        if self.needs_link(cx) || self.dial_at.is_some() {
            self.dial_at = Some(
                cx.now + self.cut_sessions.checked_sub(1).map_or(Duration::ZERO, |it| REDIALS.after(it)),
            );
            self.cut_sessions = self.cut_sessions.saturating_add(1);
        }
        (self.unanswered, self.arrived) = (None, Vec::new());
        self.assurance.on_session_ended();
        self.files.on_closed(conn);
    }
}

/// Whether this gateway would know of the removal of an order's author.
fn is_informed(cx: &Cx, session: Option<Session>) -> bool {
    session.is_some_and(|it| it.has_fresh_roster) && cx.embargo.is_none()
}
