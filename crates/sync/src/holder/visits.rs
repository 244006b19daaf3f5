//! An archive as host to a publisher: answering its visits, and letting it know that we are still here.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use blindmesh_roster::Role;
use blindmesh_seal::{MachineId, saturating_u32};
use blindmesh_store::WriteNumber;

use super::bookings::{Upload, our_queue};
use super::crowding::ask_to_move;
use super::frontier::{Frontier, Known};
use super::gathering::{Challenge, Gathering};
use super::{Holder, View};
use crate::cx::Cx;
use crate::limits::{COPIES, FRESH_BYTES, LEAST_GRANT_BYTES, PROGRESS, QUEUE_STEP, progress_in_queue};
use crate::line::Priority;
use crate::peers::Conn;
use crate::wire::{Message, Summary};
use crate::{Answer, ConnId, Now};

/// The least time between two summaries, for each machine of the roster.
const WELCOME_PER_MACHINE: Duration = Duration::from_micros(15);
/// A shorter wait is not worth radio bytes to speak of: the usual deadlines leave room for it.
const SHORT_WAIT: Duration = Duration::from_millis(3_200);
/// After this long, a gateway of which we are no keeper is sent on to one.
const STAND_IN_FOR: Duration = Duration::from_secs(60);
/// A gateway that was sent here counts as newly moved for this long.
const SETTLING: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Visits {
    visitors: BTreeMap<ConnId, Visitor>,
    /// Visits that wait for us to have a quorum, then for their report to be durable and for their frontier, and then for their `Welcome`.
    ungreeted: BTreeMap<ConnId, usize>,
    unshown: BTreeMap<ConnId, usize>,
    unwelcomed: BTreeMap<ConnId, usize>,
    next_welcome: Now,
    /// Visitors whose answers are due too soon to be left to housekeeping.
    joining: BTreeSet<ConnId>,
}

impl Visits {
    /// `None` if the connection has closed.
    pub fn visitor(&mut self, cx: &Cx, conn: ConnId) -> Option<&mut Visitor> {
        cx.conns.get(conn).map(|_| self.visitors.entry(conn).or_default())
    }

    /// The gateways that are at work, and have more to send.
    pub fn uploads(&self, cx: &Cx, view: View, was_sent: impl Fn(MachineId) -> bool) -> Vec<Upload> {
        let mut uploads = Vec::new();
        for (&conn, visitor) in &self.visitors {
            let awaited_bytes = visitor.awaited_bytes(view, conn);
            let is_at_work = visitor.relays > 0 || view.transfer.is_receiving(conn);
            if awaited_bytes > 0
                && is_at_work
                && cx.conns.peer(conn).is_some_and(|it| it.role == Role::Gateway)
            {
                uploads.push(Upload {
                    conn,
                    awaited_bytes,
                    turnaround: visitor.progress_every.max(PROGRESS),
                    is_newly_moved: cx
                        .conns
                        .get(conn)
                        .is_some_and(|it| was_sent(it.peer) && cx.now < it.opened_at + SETTLING),
                });
            }
        }
        uploads
    }

    pub fn forget(&mut self, conn: ConnId) {
        self.visitors.remove(&conn);
        self.ungreeted.remove(&conn);
        self.unshown.remove(&conn);
        self.unwelcomed.remove(&conn);
    }

    fn show_frontiers(&mut self, cx: &mut Cx, view: View) {
        for (conn, visits) in std::mem::take(&mut self.unshown) {
            let Some((open, visitor)) = cx.conns.get(conn).zip(self.visitors.get_mut(&conn)) else {
                continue;
            };
            // A disk that can store nothing must not keep gateways from hearing of the mesh.
            let is_awaited =
                |write| cx.store.durable() < write && cx.store.can_commit() && !cx.store.is_full();
            let is_shown = !visitor.report_write.is_some_and(is_awaited)
                && visitor.frontier.show(cx, view.claims, conn, open.peer);
            let waiting = if is_shown { &mut self.unwelcomed } else { &mut self.unshown };
            *waiting.entry(conn).or_default() += visits;
        }
    }
}

/// What an archive keeps for a publisher's connection.
#[derive(Default)]
pub(super) struct Visitor {
    /// Its batches that we are relaying.
    pub relays: usize,
    has_visited: bool,
    /// The write that has what it last reported, if that was news.
    report_write: Option<WriteNumber>,
    challenge: Option<Gathering>,
    frontier: Frontier,
    /// We have told it which archives to turn to.
    is_referred: bool,
    next_referral: Now,
    /// When it may next be asked to go to a keeper.
    next_move: Now,
    /// What its connection will have brought once it has sent the backlog that it last reported.
    backlog_ends_at_bytes: u64,
    told_at: Now,
    progress_every: Duration,
}

impl Holder {
    /// Whether a visit has been made on this connection. A gateway makes none to a witness.
    pub fn was_visited_on(&self, conn: ConnId) -> bool {
        self.visits.visitors.get(&conn).is_some_and(|visitor| visitor.has_visited)
    }

    /// Whether we owe a publisher receipts.
    pub fn owes_receipts(&self, conn: ConnId) -> bool {
        self.visits.visitors.get(&conn).is_some_and(|visitor| visitor.relays > 0)
    }

    pub fn on_visit(
        &mut self,
        cx: &Cx,
        conn: ConnId,
        challenge: Option<Challenge>,
        known: Known,
        progress_ms: u16,
    ) {
        let Some(visitor) = self.visits.visitor(cx, conn) else { return };
        visitor.frontier.on_visit(known);
        visitor.has_visited = true;
        visitor.progress_every = Duration::from_millis(progress_ms.into());
        if let Some(challenge) = challenge {
            visitor.challenge = Some(Gathering::new(cx, conn, challenge));
        }
        *self.visits.ungreeted.entry(conn).or_default() += 1;
    }

    /// A visitor has said how much it has to send.
    pub fn on_backlog(&mut self, cx: &Cx, view: View, conn: ConnId, size_kb: u32) {
        if let Some(visitor) = self.visits.visitor(cx, conn) {
            visitor.backlog_ends_at_bytes = view.transfer.received_bytes(conn) + 1000 * u64::from(size_kb);
        }
    }

    /// Holds a visitor's welcome back until all that is written now is durable.
    pub fn welcome_once_durable(&mut self, cx: &Cx, conn: ConnId) {
        if let Some(visitor) = self.visits.visitor(cx, conn) {
            visitor.report_write = Some(cx.store.written());
        }
    }

    /// Begins to answer the visits that are waiting, and says whether a [`welcome`](Self::welcome) is due.
    pub fn greet(&mut self, cx: &mut Cx, view: View) -> bool {
        while cx.has_quorum
            && let Some((conn, visits)) = self.visits.ungreeted.pop_first()
        {
            *self.visits.unshown.entry(conn).or_default() += visits;
            if let Some(visitor) = self.visits.visitors.get_mut(&conn) {
                visitor.refer(cx, view, conn);
            }
            self.gather_answers(cx, conn);
            view.transfer.hint_publisher(cx, conn);
        }
        for conn in std::mem::take(&mut self.visits.joining) {
            self.gather_answers(cx, conn);
        }
        self.visits.show_frontiers(cx, view);
        !self.visits.unwelcomed.is_empty() && cx.is_due(self.visits.next_welcome)
    }

    /// A summary takes time in proportion to the producers, so in a crowd one serves all who are waiting.
    pub fn welcome(&mut self, cx: &mut Cx, summary: Summary, over_allowance: &[MachineId]) {
        self.visits.next_welcome =
            cx.now + WELCOME_PER_MACHINE * saturating_u32(cx.roster.machines().count());
        for (conn, visits) in std::mem::take(&mut self.visits.unwelcomed) {
            let Some(visitor) = cx.conns.get(conn).map(|open| open.peer) else { continue };
            let has_room = cx.has_room() && !over_allowance.contains(&visitor);
            let welcome = Message::Welcome { summary, has_room };
            (0..visits).for_each(|_| cx.send(conn, &welcome));
        }
    }

    fn gather_answers(&mut self, cx: &mut Cx, conn: ConnId) {
        if let Some(visitor) = self.visits.visitors.get_mut(&conn) {
            visitor.challenge.take_if(|gathering| !gathering.advance(cx));
            if visitor.challenge.as_ref().is_some_and(Gathering::is_joining) {
                self.visits.joining.insert(conn);
            }
        }
    }

    /// Another archive has answered the challenge of the visitor at `conn`.
    pub fn on_answer(&mut self, cx: &mut Cx, conn: ConnId, answer: Answer) {
        let gathering = self.visits.visitors.get_mut(&conn).and_then(|visitor| visitor.challenge.as_mut());
        if let Some(gathering) = gathering.filter(|gathering| gathering.nonce() == answer.nonce) {
            gathering.on_answer(cx, answer);
            self.gather_answers(cx, conn);
        }
    }

    /// How long each active visitor may have to wait for our partners.
    pub fn visitors_waits(&self, cx: &Cx, view: View) -> BTreeMap<ConnId, Duration> {
        let visitors = &self.visits.visitors;
        let uncleared = visitors.values().filter(|visitor| visitor.lacks_quorum()).count();
        let relays = self.relays.values().filter(|relay| !relay.is_mending).count();
        let wait = QUEUE_STEP * saturating_u32(relays + uncleared);
        // A batch may wait in our line's queue and then in a carrier's, and twice as long as each would seem to need.
        let wait = wait.max(4 * our_queue(cx, view, Priority::Low));
        // The line may be slower than its gauge says.
        let wait = wait
            .max(view.transfer.oldest_waiting_push().map_or(Duration::ZERO, |since| 2 * (cx.now - since)));
        // A queue is worth waiting in only if it can move.
        let is_worth_waiting = cx.has_quorum && cx.conns.archives().count() >= COPIES - 1;
        let wait = if is_worth_waiting && wait > SHORT_WAIT { wait } else { Duration::ZERO };
        let is_active = |conn, visitor: &Visitor| {
            cx.conns.get(conn).is_some_and(|open| visitor.is_active(view, conn, open))
        };
        visitors
            .iter()
            .filter(|&(&conn, visitor)| is_active(conn, visitor))
            .map(|(&conn, _)| (conn, wait))
            .collect()
    }

    pub(super) fn tend_visitors(&mut self, cx: &mut Cx, view: View) {
        if !cx.has_quorum {
            return;
        }
        let challengers = self.visits.visitors.iter().filter(|(_, visitor)| visitor.challenge.is_some());
        let challengers: Vec<_> = challengers.map(|(&conn, _)| conn).collect();
        challengers.into_iter().for_each(|conn| self.gather_answers(cx, conn));
        for (conn, open) in cx.conns.iter().filter(|(_, open)| open.role.is_some() && !open.is_archive()) {
            let visitor = self.visits.visitors.entry(conn).or_default();
            visitor.refer(cx, view, conn);
            if let Some(word) = visitor.word(cx.now, view, (conn, open)) {
                visitor.told_at = cx.now;
                cx.send(conn, &word);
                // If it tires of waiting for a slow relay to us, it need only send the rest.
                if visitor.relays > 0 {
                    view.transfer.hint_open_spools(cx, conn);
                }
            }
        }
    }
}

impl Visitor {
    fn awaited_bytes(&self, view: View, conn: ConnId) -> u64 {
        self.backlog_ends_at_bytes.saturating_sub(view.transfer.received_bytes(conn))
    }

    fn lacks_quorum(&self) -> bool {
        self.challenge.as_ref().is_some_and(Gathering::lacks_quorum)
    }

    /// Tells a gateway which archives to turn to, once on each connection. Unless it is better off elsewhere, that
    /// matters only if a backlog fails over, so a small sync is spared it.
    fn refer(&mut self, cx: &mut Cx, view: View, conn: ConnId) {
        let Some(open) = cx.conns.get(conn).filter(|it| self.has_visited && it.role == Some(Role::Gateway))
        else {
            return;
        };
        let is_wanted = || {
            view.speeds.may_send_on(cx, open.peer)
                || self.backlog_ends_at_bytes.max(view.transfer.received_bytes(conn)) > FRESH_BYTES
        };
        if !self.is_referred && cx.now >= self.next_referral && is_wanted() {
            // Working one out takes time for each archive, so an old connection is seldom looked at.
            self.next_referral = cx.now + (cx.now - open.opened_at) / 2;
            if let Some(referral) = view.speeds.referral(cx, open.peer) {
                self.is_referred = true;
                cx.send(conn, &referral);
            }
        }
        // We keep what we stand in for, so we do it only for a little, or for a short time.
        let is_worth_moving =
            self.awaited_bytes(view, conn) > LEAST_GRANT_BYTES || cx.now > open.opened_at + STAND_IN_FOR;
        if is_worth_moving && cx.now >= self.next_move && !cx.shares.is_keeper(open.peer, cx.me()) {
            self.next_move = cx.now + STAND_IN_FOR.max(cx.now - open.opened_at);
            if let Some(&keeper) = view.speeds.betters(cx, open.peer).first() {
                ask_to_move(cx, conn, keeper);
            }
        }
    }

    /// Whether it is waiting for us, or sending to us. That holds even if nothing has come lately: a lost
    /// packet holds up all behind it, and is no reason to doubt us.
    fn is_active(&self, view: View, conn: ConnId, open: &Conn) -> bool {
        let is_arriving = || open.heard_at > open.framed_at || view.transfer.is_receiving(conn);
        self.relays > 0 || self.lacks_quorum() || is_arriving()
    }

    /// What it is due to hear.
    fn word(&mut self, now: Now, view: View, (conn, open): (ConnId, &Conn)) -> Option<Message> {
        let told_at = self.told_at.max(open.sent_at);
        if !self.is_active(view, conn, open) {
            return None;
        }
        let wait = view.load.wait_told(conn);
        let is_due = now >= told_at + self.progress_every.max(PROGRESS).max(progress_in_queue(wait));
        is_due.then(|| Message::Progress(view.transfer.received_bytes(conn)))
    }
}
