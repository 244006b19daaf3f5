//! One request for batches, from asking to its end.
//!
//! It waits in its source's queue, for as long as the source says that is. It is withdrawn if a prompt archive
//! gets the batches meanwhile, or if the source sends next to nothing, so that no byte comes twice.
//!
//! A large object cannot be checked before its end, so its answer can be neither blamed nor believed. It is left
//! to go on, and once it is *overdue* another archive is asked beside it. If that one *crawls* too, it is withdrawn, and
//! the archives take turns. So no number of them can stop a repair, and a thin line of our own is split only in two.
//!
//! Before that, an archive leaves a source that would take minutes, and resumes at another. If the next two are as slow, the
//! slowness is taken to be our own.

use std::ops::Range;
use std::time::Duration;

use blindmesh_roster::Role;
use blindmesh_seal::{LARGE_OBJECT_BYTES, MachineId};
use blindmesh_store::Run;

use super::{Fetcher, SHARES, Unserved, View};
use crate::cx::Cx;
use crate::follower::need::{Need, Ours};
use crate::limits::{PENALTY, RELAY_GRACE, WANT_BYTES, WANT_TIMEOUT, WANTS};
use crate::news::News;
use crate::transfer::{LEAST_BYTES_PER_S, UNASKED_BYTES};
use crate::wire::{Lane, Message, Want};
use crate::{ConnId, Keep, Now};

const LEAST_ANSWER_BYTES: u64 = 32 << 10;
/// What asking and answering take, whatever they bring.
const LEAST_REQUEST_BYTES: u64 = 1 << 10;
/// The longest that a source's queue excuses its silence.
const LONGEST_WAIT: Duration = Duration::from_secs(90);
/// How often the time allowed for a producer's answers can be doubled.
const DOUBLINGS: u32 = 5;
/// A large object that would take longer than this to end is worth what is in flight, to try another source.
const WORTH_A_MOVE: Duration = Duration::from_secs(60);
const MOVES: u32 = 2;
/// An answer that is slower than this would crawl even if it had our line to itself.
const SHARED_BYTES_PER_S: f64 = LEAST_BYTES_PER_S / 4.0;
/// Small batches earn time as if they came at one part in this many of our line's rate, and at no less than this.
const SLOWEST_SHARE: u64 = 64;
const SLOWEST_BYTES_PER_S: u64 = 500;

pub(super) struct Request {
    pub conn: ConnId,
    pub positions: Range<u64>,
    pub copies: usize,
    /// It is for the other side of a fork, whose copies cannot be counted by position.
    pub is_for_fork: bool,
    /// It is no fault of the source if the answer brings nothing new.
    is_guess: bool,
    /// How much the shelf had there when we asked.
    before: u64,
    asked_at: Now,
    pub expected_bytes: u64,
    /// It was put in a queue although a prompt archive claims its positions, since that one has the other side
    /// of a fork, or has just failed us.
    must_queue: bool,
    /// How much the source's answers had brought when we asked.
    bulk_bytes_before: u64,
    /// It no longer keeps others from being asked.
    pub is_overdue: bool,
    /// It was put to the producer itself, for what no live archive had.
    pub is_of_radio: bool,
    /// By then it had brought less than [`LEAST_BYTES_PER_S`].
    is_crawling: bool,
    /// Up to when its wait has been held against the claim that it is for.
    doubted_until: Now,
}

impl Request {
    /// Bytes that cannot be checked count as silence, so that its archive is soon asked to show the signed batch.
    fn doubt(&mut self, cx: &Cx, producer: MachineId) -> Option<Unserved> {
        let silence = Some(cx.now - std::mem::replace(&mut self.doubted_until, cx.now));
        Some(Unserved {
            archive: cx.conns.get(self.conn)?.peer,
            producer,
            position: self.positions.start,
            silence,
            is_overdue: true,
        })
    }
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
        let (newest_first, is_guess) = (!matches!(need, Need::Gap(_)), matches!(need, Need::Guess(_)));
        let (Need::Gap(positions) | Need::Fork(positions) | Need::Guess(positions)) = need;
        let positions = positions.start..positions.end.min(run.end);
        let max_bytes = (view.load.downlink.budget_bytes() / SHARES).clamp(LEAST_ANSWER_BYTES, WANT_BYTES);
        let number = cx.next_number();
        let request = Request {
            conn,
            positions: positions.clone(),
            copies,
            is_for_fork: newest_first,
            is_guess,
            before: Ours::of(cx, producer).count_within(&positions),
            asked_at: cx.now,
            expected_bytes: self.object_size.expect(&positions, max_bytes),
            must_queue: view.load.is_queuing(conn) && has_prompt_source(cx, view, producer, positions.start),
            bulk_bytes_before: view.arrivals.bulk_bytes(conn),
            is_overdue: false,
            is_of_radio: cx.conns.get(conn).is_some_and(|open| !open.is_archive()),
            is_crawling: false,
            doubted_until: cx.now,
        };
        self.open.insert((producer, number), request);

        let bodies = cx.config.keep == Keep::All;
        if bodies {
            view.arrivals.hint_resumption(cx, conn, producer);
        }
        let want = Want { number, producer, run, positions, newest_first, bodies, max_bytes };
        cx.send(conn, &Message::Want(want));
    }

    fn take_request(&mut self, conn: ConnId, number: u64) -> Option<(MachineId, Request)> {
        let mut found = self.open.extract_if(.., |&(_, of), request| request.conn == conn && of == number);
        found.next().map(|((producer, _), request)| (producer, request))
    }

    pub fn on_served(&mut self, cx: &mut Cx, view: &View, conn: ConnId, number: u64) {
        let Some(open) = cx.conns.get(conn) else { return };
        let request = self.take_request(conn, number);
        let (source, received) = (self.sources.entry(conn).or_default(), view.arrivals.bulk_bytes(conn));
        let bytes = received - std::mem::replace(&mut source.served_bytes, received);
        source.served_at = cx.now;
        let declined = source.declined.take();
        let Some((producer, request)) = request else { return };
        let Request { positions, before, is_guess, .. } = request;
        let gained = Ours::of(cx, producer).count_within(&positions).saturating_sub(before);
        let is_hashing = view.arrivals.is_finishing_for(producer);
        let pending = self.pending(producer, cx.now);
        (pending.since, pending.is_hashing) = (cx.now, is_hashing);
        if gained > 0 {
            pending.overdue_at.remove(&open.peer);
        }
        if gained > 0 || is_hashing {
            self.object_size.observe(bytes, gained + u64::from(is_hashing));
            let is_radio = cx.role == Role::Gateway || !open.is_archive();
            let is_cut_short = gained > 0 && before + gained < positions.end - positions.start;
            self.note_gain(cx.now, producer, (is_cut_short && !is_radio).then_some(gained));
        } else if declined == Some(producer) || is_guess {
            self.pending(producer, cx.now).fruitless.insert(open.peer, cx.now + PENALTY);
        } else {
            let (archive, position) = (open.peer, positions.start);
            self.note_unserved(
                cx.now,
                Unserved { archive, producer, position, silence: None, is_overdue: false },
            );
        }
        // With many producers the next ranking is seconds away, and the source is free now.
        self.ranked.extend(self.passed_over.pop_front());
        self.fetch_soon(cx);
    }

    fn note_gain(&mut self, now: Now, producer: MachineId, stride: Option<u64>) {
        let pending = self.pending(producer, now);
        (pending.stride, pending.moves) = (stride, 0);
        // With few producers to share the link, there is no need to wait for the next ranking.
        if self.ranked.is_empty() && self.pending.len() <= WANTS {
            self.ranked.push(producer);
        }
    }

    fn note_unserved(&mut self, now: Now, unserved: Unserved) {
        let pending = self.pending(unserved.producer, now);
        pending.fruitless.insert(unserved.archive, now + RELAY_GRACE);
        pending.unserved_at = Some(unserved.position);
        self.unserved.push(unserved);
    }

    /// Takes requests out of a queue once a prompt archive could answer them, unless the answer has begun.
    /// A radio is spared even then.
    pub(super) fn withdraw_stale_requests(&mut self, cx: &mut Cx, view: &View) {
        let stale = self.open.extract_if(.., |&(producer, _), request| {
            let is_queued = view.load.is_queuing(request.conn)
                && !request.must_queue
                && !view.arrivals.is_receiving(request.conn, Lane::Bulk);
            (is_queued || request.is_of_radio)
                && has_prompt_source(cx, view, producer, request.positions.start)
        });
        for ((producer, number), request) in stale.collect::<Vec<_>>() {
            cx.send(request.conn, &Message::Withdraw(number));
            self.ranked.push(producer);
        }
    }

    pub(super) fn withdraw_late_requests(&mut self, cx: &mut Cx, view: &View) {
        let late = self.open.iter().filter(|&(&(producer, _), it)| self.is_late(cx, view, producer, it));
        for key @ (producer, number) in late.map(|(&key, _)| key).collect::<Vec<_>>() {
            let Some(Request { conn, positions, before, asked_at, .. }) = self.open.remove(&key) else {
                continue;
            };
            cx.send(conn, &Message::Withdraw(number));
            cx.tell(News::Withdrawn { conn, producer, positions: positions.clone() });
            cx.penalise(conn);
            self.pending(producer, cx.now).withdrawals += 1;
            // Silence must not be a safer way to claim what one has not got than an empty answer.
            if let Some(open) = cx.conns.get(conn).filter(|open| open.is_archive())
                && Ours::of(cx, producer).count_within(&positions) <= before
            {
                let (archive, position) = (open.peer, positions.start);
                let silence = Some(cx.now - asked_at.max(view.arrivals.moved_at(conn)));
                self.note_unserved(
                    cx.now,
                    Unserved { archive, producer, position, silence, is_overdue: false },
                );
            }
        }
    }

    pub(super) fn leave_slow_sources(&mut self, cx: &mut Cx, view: &View) {
        let slow =
            self.open.iter().filter(|&(&(producer, _), it)| self.is_worth_leaving(cx, view, producer, it));
        for key @ (producer, number) in Vec::from_iter(slow.map(|(&key, _)| key)) {
            let Some(Request { conn, positions, .. }) = self.open.remove(&key) else { continue };
            cx.send(conn, &Message::Withdraw(number));
            cx.tell(News::Withdrawn { conn, producer, positions });
            let pending = self.pending(producer, cx.now);
            pending.overdue_at.extend(cx.conns.get(conn).map(|open| (open.peer, cx.now)));
            pending.moves += 1;
            self.ranked.push(producer);
        }
    }

    fn is_worth_leaving(&self, cx: &Cx, view: &View, producer: MachineId, request: &Request) -> bool {
        if cx.role != Role::Archive || request.is_of_radio || cx.now < request.asked_at + WANT_TIMEOUT {
            return false;
        }
        let Some(pending) = self.pending.get(&producer).filter(|it| it.moves < MOVES) else { return false };
        let needed_bytes_per_s =
            view.arrivals.awaited_bytes(request.conn, producer) as f64 / WORTH_A_MOVE.as_secs_f64();
        let ours = Ours::of(cx, producer);
        let is_untried = |(archive, runs): (MachineId, &[Run])| {
            let conn =
                cx.conns.to_archive(archive).filter(|&it| it != request.conn && view.is_prompt(cx, it));
            conn.and_then(|it| cx.conns.get(it)).is_some_and(|open| !open.is_thin)
                && !pending.overdue_at.contains_key(&archive)
                && ours.gaps(runs).overlaps(&request.positions)
        };
        is_slower_than(needed_bytes_per_s, cx, view, request)
            && view.claims.live_runs(producer).any(is_untried)
    }

    /// Only one source may crawl for each producer, since on a thin line of our own every further answer would be
    /// slower still. What another had sent is kept for its next turn.
    pub(super) fn mark_overdue_requests(&mut self, cx: &mut Cx, view: &View) {
        let due = self.open.iter().filter(|(_, it)| !it.is_overdue && has_used_its_time(cx, view, it));
        for key @ (producer, number) in due.map(|(&key, _)| key).collect::<Vec<_>>() {
            let Some(mut request) = self.open.remove(&key) else { continue };
            self.unserved.extend(request.doubt(cx, producer));
            let (conn, is_crawling) = (request.conn, is_slower_than(LEAST_BYTES_PER_S, cx, view, &request));
            let source = cx.conns.get(conn).map(|open| (open.peer, cx.now));
            self.pending(producer, cx.now).overdue_at.extend(source);
            if is_crawling && self.all_open_for(producer).any(|it| it.is_crawling && it.conn != conn) {
                cx.send(conn, &Message::Withdraw(number));
                self.try_the_first_alone(cx, view, producer);
            } else {
                self.open.insert(key, Request { is_overdue: true, is_crawling, ..request });
            }
        }
    }

    /// The first may crawl only because it shares our line, and one stumble would then keep it doing so to the end.
    fn try_the_first_alone(&mut self, cx: &Cx, view: &View, producer: MachineId) {
        let requests = self.open.range_mut((producer, 0)..=(producer, u64::MAX)).map(|(_, request)| request);
        for request in
            requests.filter(|it| it.is_crawling && !is_slower_than(SHARED_BYTES_PER_S, cx, view, it))
        {
            (request.is_overdue, request.is_crawling) = (false, false);
            (request.asked_at, request.bulk_bytes_before) = (cx.now, view.arrivals.bulk_bytes(request.conn));
        }
    }

    pub(super) fn doubt_overdue_claims(&mut self, cx: &Cx) {
        for (&(producer, _), request) in &mut self.open {
            if request.is_overdue && cx.now >= request.doubted_until + WANT_TIMEOUT {
                self.unserved.extend(request.doubt(cx, producer));
            }
        }
    }

    fn is_late(&self, cx: &Cx, view: &View, producer: MachineId, request: &Request) -> bool {
        let Some(open) = cx.conns.get(request.conn) else { return true };
        let asked_at = request.asked_at;
        // A radio is slow and has no rival, so there only silence counts.
        if cx.role == Role::Gateway || !open.is_archive() {
            return cx.now > asked_at.max(open.heard_at) + WANT_TIMEOUT;
        }
        let served_at = self.sources.get(&request.conn).map_or(Now::ZERO, |source| source.served_at);
        let wait = excused_wait(view, request.conn, open.peer);
        let moved_at = asked_at.max(served_at).max(view.arrivals.moved_at(request.conn));
        let is_stuck = cx.now > moved_at + wait + open.silence_timeout();
        // It may be that nobody could be quicker, and then the next try must be allowed to end.
        let withdrawals = self.pending.get(&producer).map_or(0, |pending| pending.withdrawals);
        let allowed =
            WANT_TIMEOUT * (1 << withdrawals.min(DOUBLINGS)) + earned_by_small_batches(view, request);
        let is_slow =
            cx.now > asked_at + wait + allowed && !view.arrivals.is_receiving_large(request.conn, Lane::Bulk);
        is_stuck || is_slow
    }

    pub fn on_closed(&mut self, conn: ConnId) {
        self.sources.remove(&conn);
        self.offers.remove(&conn);
        self.open.retain(|_, request| request.conn != conn);
    }
}

/// An archive speaks of its queue again only once that has doubled. One that has failed its audits is not believed.
fn excused_wait(view: &View, conn: ConnId, archive: MachineId) -> Duration {
    if view.claims.is_discounted(archive) {
        Duration::ZERO
    } else {
        LONGEST_WAIT.min(2 * view.load.wait_at(conn))
    }
}

/// An answer that is slow because our own line is gets its time, and one that drips gets little.
fn earned_by_small_batches(view: &View, request: &Request) -> Duration {
    let bytes = view.arrivals.bulk_bytes(request.conn).saturating_sub(request.bulk_bytes_before);
    let bytes_per_s = (view.load.downlink.bytes_per_s() / SLOWEST_SHARE).max(SLOWEST_BYTES_PER_S);
    Duration::from_secs(bytes.min(request.expected_bytes + LARGE_OBJECT_BYTES) / bytes_per_s)
}

/// Whether an archive's answer is a large object, and has taken longer than its bytes have earned.
fn has_used_its_time(cx: &Cx, view: &View, request: &Request) -> bool {
    let conn = request.conn;
    let Some(open) = cx.conns.get(conn).filter(|open| open.is_archive()) else { return false };
    // An archive is asked before it is sent more than this, and declines what is already coming.
    let most_bytes = if cx.role == Role::Archive { UNASKED_BYTES } else { u64::MAX };
    let bytes = (view.arrivals.bulk_bytes(conn) - request.bulk_bytes_before).min(most_bytes);
    let earned = Duration::from_secs_f64(bytes as f64 / LEAST_BYTES_PER_S);
    cx.role != Role::Gateway
        && view.arrivals.is_receiving_large(conn, Lane::Bulk)
        && cx.now > request.asked_at + excused_wait(view, conn, open.peer) + WANT_TIMEOUT + earned
}

fn is_slower_than(bytes_per_s: f64, cx: &Cx, view: &View, request: &Request) -> bool {
    let bytes = view.arrivals.bulk_bytes(request.conn) - request.bulk_bytes_before;
    (bytes as f64) < bytes_per_s * (cx.now - request.asked_at).as_secs_f64()
}

fn has_prompt_source(cx: &Cx, view: &View, producer: MachineId, position: u64) -> bool {
    view.claims.live_runs(producer).any(|(archive, runs)| {
        runs.iter().any(|run| run.positions().contains(&position))
            && cx.conns.to_archive(archive).is_some_and(|conn| view.is_prompt(cx, conn))
    })
}
