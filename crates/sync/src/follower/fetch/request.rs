//! One request for batches, from asking to its end.
//!
//! A source answers it, or puts it off because its line is full. We give up only on one that does neither,
//! and then withdraw the request, so that it does not go on sending what we have asked another for.

use std::ops::Range;
use std::time::Duration;

use blindmesh_roster::Role;
use blindmesh_seal::MachineId;
use blindmesh_store::Run;

use super::{Fetcher, Unserved, View};
use crate::cx::Cx;
use crate::follower::need::{Need, Ours};
use crate::limits::{BOOKED_AHEAD, COPIES, PENALTY, RELAY_GRACE, WANT_BYTES, WANT_TIMEOUT, WANTS};
use crate::line::Piece;
use crate::wire::{Lane, Message, Want};
use crate::{ConnId, Keep, Now};

/// The queue that answers may make on our line.
const SLACK: Duration = Duration::from_millis(100);
/// While first copies are coming in, further ones are to make none.
const SLACK_IN_A_DRAIN: Duration = Duration::from_millis(5);
const LEAST_ANSWER_BYTES: u64 = 32 << 10;
/// What asking and answering take, whatever they bring.
const LEAST_REQUEST_BYTES: u64 = 1 << 10;
/// Once a producer's batches have been put off for this long, we insist. An archive could otherwise claim
/// what it has not got, and never be found out.
const INSIST_AFTER: Duration = Duration::from_secs(30);
/// How often the time allowed for a producer's answers can be doubled.
const DOUBLINGS: u32 = 5;

pub(super) struct Request {
    pub conn: ConnId,
    pub positions: Range<u64>,
    pub copies: usize,
    /// How much the shelf had there when we asked.
    before: u64,
    insists: bool,
    piece: Piece,
}

/// What an object has lately taken on the line. It tells how much a request will bring.
pub(super) struct ObjectSize(u64);

impl Default for ObjectSize {
    fn default() -> Self {
        Self(16 << 10)
    }
}

impl ObjectSize {
    fn observe(&mut self, bytes: u64, objects: u64) {
        self.0 = bytes.checked_div(objects).map_or(self.0, |each| (3 * self.0 + each) / 4);
    }

    /// An answer stops only with the batch that reaches `max_bytes`.
    fn expect(&self, positions: &Range<u64>, max_bytes: u64) -> u64 {
        let whole = self.0.saturating_mul(positions.end.saturating_sub(positions.start));
        LEAST_REQUEST_BYTES + whole.min(max_bytes + self.0)
    }
}

impl Fetcher {
    pub(super) fn ask(
        &mut self,
        cx: &mut Cx,
        view: &View,
        producer: MachineId,
        (conn, run): (ConnId, Run),
        need: Need,
        copies: usize,
    ) {
        let newest_first = matches!(need, Need::Fork(_));
        let (Need::Gap(positions) | Need::Fork(positions)) = need;
        let positions = positions.start..positions.end.min(run.end);
        let slack = if copies >= COPIES && view.load.is_draining(cx.now) { SLACK_IN_A_DRAIN } else { SLACK };
        let max_bytes = (self.line.window_bytes(cx, conn, slack) / 4).clamp(LEAST_ANSWER_BYTES, WANT_BYTES);
        // A wait for the source's line is no queue on ours.
        let slack =
            if slack == SLACK && view.load.is_full(conn, cx.now) { slack + BOOKED_AHEAD } else { slack };
        let piece = self.line.take(cx, conn, self.object_size.expect(&positions, max_bytes), slack);

        let put_off_since = self.pending.get(&producer).and_then(|pending| pending.put_off_since);
        let insists = put_off_since.is_some_and(|since| cx.now >= since + INSIST_AFTER)
            && !self.open.values().any(|request| request.conn == conn && request.insists);
        let (number, before) = (cx.next_number(), Ours::of(cx, producer).count_within(&positions));
        let request = Request { conn, positions: positions.clone(), copies, before, insists, piece };
        self.open.insert((producer, number), request);

        let bodies = cx.config.keep == Keep::All;
        if bodies {
            view.arrivals.hint_resumption(cx, conn, producer);
        }
        let want = Want { number, producer, run, positions, newest_first, bodies, max_bytes };
        cx.send(conn, &if insists { Message::Insist(want) } else { Message::Want(want) });
    }

    fn take_request(&mut self, conn: ConnId, number: u64) -> Option<(MachineId, Request)> {
        let mut found = self.open.extract_if(.., |&(_, of), request| request.conn == conn && of == number);
        found.next().map(|((producer, _), request)| (producer, request))
    }

    pub fn on_served(&mut self, cx: &mut Cx, view: &View, conn: ConnId, number: u64) {
        let Some(open) = cx.conns.get(conn) else { return };
        let (source, received) = (self.sources.entry(conn).or_default(), view.arrivals.bulk_bytes(conn));
        let bytes = received - std::mem::replace(&mut source.served_bytes, received);
        source.note_served(cx.now, view.load.is_full(conn, cx.now));
        let declined = source.declined.take();
        let Some((producer, request)) = self.take_request(conn, number) else { return };
        let Request { positions, before, piece, .. } = request;
        let gained = Ours::of(cx, producer).count_within(&positions).saturating_sub(before);
        let is_hashing = view.arrivals.is_finishing_for(producer);
        self.pending(producer, cx.now).since = cx.now;
        if gained > 0 || is_hashing {
            self.line.finish(cx, piece);
            self.object_size.observe(bytes, gained + u64::from(is_hashing));
            let is_radio = cx.role == Role::Gateway || !open.is_archive();
            let is_cut_short = gained > 0 && before + gained < positions.end - positions.start;
            self.note_gain(cx.now, producer, (is_cut_short && !is_radio).then_some(gained));
        } else if declined == Some(producer) {
            self.line.forget(piece);
            self.pending(producer, cx.now).fruitless.insert(open.peer, cx.now + PENALTY);
        } else {
            self.line.forget(piece);
            self.note_unserved(cx.now, open.peer, producer, positions.start);
        }
        // With many producers the next ranking is seconds away, and the source is free now.
        self.ranked.extend(self.passed_over.pop_front());
        self.fetch_soon(cx);
    }

    fn note_gain(&mut self, now: Now, producer: MachineId, stride: Option<u64>) {
        let pending = self.pending(producer, now);
        (pending.stride, pending.put_off_since) = (stride, None);
        // With few producers to share the link, there is no need to wait for the next ranking.
        if self.ranked.is_empty() && self.pending.len() <= WANTS {
            self.ranked.push(producer);
        }
    }

    fn note_unserved(&mut self, now: Now, archive: MachineId, producer: MachineId, position: u64) {
        self.pending(producer, now).fruitless.insert(archive, now + RELAY_GRACE);
        self.unserved.push(Unserved { archive, producer, position });
    }

    /// A source has no room on its line for a request. The producer keeps its turn.
    pub fn on_later(&mut self, cx: &mut Cx, conn: ConnId, number: u64) {
        let Some((open, (producer, request))) = cx.conns.get(conn).zip(self.take_request(conn, number))
        else {
            return;
        };
        self.line.forget(request.piece);
        self.sources.entry(conn).or_default().put_off(cx);
        self.pending(producer, cx.now).put_off_since.get_or_insert(cx.now);
        if request.insists {
            self.note_unserved(cx.now, open.peer, producer, request.positions.start);
        }
        self.ranked.push(producer);
        self.fetch_soon(cx);
    }

    pub(super) fn withdraw_late_requests(&mut self, cx: &mut Cx, view: &View) {
        let late = self.open.iter().filter(|&(&(producer, _), it)| self.is_late(cx, view, producer, it));
        for key @ (producer, number) in late.map(|(&key, _)| key).collect::<Vec<_>>() {
            let Some(Request { conn, positions, before, piece, .. }) = self.open.remove(&key) else {
                continue;
            };
            cx.send(conn, &Message::Withdraw(number));
            cx.penalise(conn);
            self.line.abandon(cx, piece);
            self.pending(producer, cx.now).withdrawals += 1;
            // Silence must not be a safer way to claim what one has not got than an empty answer.
            if let Some(open) = cx.conns.get(conn).filter(|open| open.is_archive())
                && Ours::of(cx, producer).count_within(&positions) <= before
            {
                self.note_unserved(cx.now, open.peer, producer, positions.start);
            }
        }
    }

    fn is_late(&self, cx: &Cx, view: &View, producer: MachineId, request: &Request) -> bool {
        let Some(open) = cx.conns.get(request.conn) else { return true };
        let asked_at = request.piece.since();
        // A radio is slow and has no rival, so there only silence counts.
        if cx.role == Role::Gateway || !open.is_archive() {
            return cx.now > asked_at.max(open.heard_at) + WANT_TIMEOUT;
        }
        let served_at = self.sources.get(&request.conn).map_or(Now::ZERO, |source| source.served_at);
        let is_stuck = cx.now
            > asked_at.max(served_at).max(view.arrivals.bulk_at(request.conn))
                + view.load.patience(request.conn, open, cx.now);
        // It may be that nobody could be quicker, and then the next try must be allowed to end.
        let withdrawals = self.pending.get(&producer).map_or(0, |pending| pending.withdrawals);
        let is_slow = cx.now > asked_at + WANT_TIMEOUT * (1 << withdrawals.min(DOUBLINGS))
            && !view.arrivals.is_receiving_large(request.conn, Lane::Bulk);
        is_stuck || is_slow
    }

    pub fn on_closed(&mut self, conn: ConnId) {
        self.sources.remove(&conn);
        self.offers.remove(&conn);
        let lost = self.open.extract_if(.., |_, request| request.conn == conn);
        lost.for_each(|(_, request)| self.line.forget(request.piece));
        self.line.on_closed(conn);
    }
}
