//! Making announcements: three archives pledge a run, and the one that asked them tells all the others.
//!
//! The first archive does so once a batch has its three receipts, and never before: a batch that is half sent would look
//! like one whose holders are dark. It announces only a producer's newest batch, and as a rule at once. But every archive
//! checks four signatures for that. So while a producer is *busy*, it is announced only once in a *gap*, unless it waits for that.
//! Whatever that leaves out, `sweep` finds.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use blindmesh_seal::{BatchId, BatchRef, Domain, MachineId};
use blindmesh_store::{Error, Run, Shelf, WriteNumber};
use bytes::Bytes;

use super::announcement::{Announcement, in_frames, is_behind, pledged_bytes};
use super::{Knowledge, View};
use crate::collector::Collector;
use crate::cx::Cx;
use crate::limits::{
    ANNOUNCEMENT_GAP, ANNOUNCEMENT_PAGE_BYTES, COLD_WAIT, COPIES, FIRST_WORD, PASSED_TIPS, QUERY_SILENCE,
    REREADS, RUNS_PER_PRODUCER,
};
use crate::news::News;
use crate::peers::Conn;
use crate::refusal::Handled;
use crate::wire::{self, Message, Passes, Pledge};
use crate::{ConnId, Now, Refusal};

/// The gap in a small mesh, and the least in any.
pub(super) const SHORT_GAP: Duration = Duration::from_millis(500);
/// A producer whose writes are at least this far apart is never busy.
const SELDOM: Duration = Duration::from_millis(2_500);
/// An upload has finished once its connection has been quiet for this long.
const QUIET: Duration = Duration::from_millis(700);
/// Less than this is a row or two, and no upload.
const UPLOAD_BYTES: u64 = 4 << 10;
/// This much more is the start of another batch, and no mere visit.
const PACKET_BYTES: u64 = 1 << 10;

/// The time between two announcements of a producer that keeps writing.
fn gap(cx: &Cx) -> Duration {
    if cx.is_small_mesh() { SHORT_GAP } else { ANNOUNCEMENT_GAP }
}

#[derive(Default)]
pub(crate) struct Pledging {
    producers: BTreeMap<MachineId, Queue>,
    /// The pledges that we will sign once a write is durable, oldest first.
    unsigned: VecDeque<(WriteNumber, Request)>,
}

/// What is to be announced of one producer.
#[derive(Default)]
struct Queue {
    /// Those for the next round, and those left of this one. Each has the newest last.
    wishes: Vec<Wish>,
    round: Vec<Wish>,
    attempt: Option<Attempt>,
    last_round: Option<Now>,
    /// When the last wish came, and how much the producer's connections had brought by then.
    last_wish: Option<(Now, u64)>,
    /// The producer is busy until it has been quiet for this long.
    lull: Duration,
    /// Its publisher waits for the next round.
    is_awaited: bool,
}

/// A run to announce, and the other archives that are most likely to hold it.
pub(super) struct Wish {
    pub run: Run,
    pub holders: Vec<MachineId>,
}

struct Attempt {
    run: Run,
    head: Bytes,
    batch: BatchRef,
    passes: Passes,
    /// The archives that have yet to be asked, the best last.
    unasked: Vec<MachineId>,
    pledges: Collector<Pledge>,
    /// When the last of those was asked.
    asked_at: Now,
}

struct Request {
    /// `None` if the pledge is for our own attempt.
    asker: Option<ConnId>,
    batch: BatchRef,
    passes: Passes,
    start: u64,
}

/// The side that asks.
impl Pledging {
    pub(super) fn wish(&mut self, cx: &mut Cx, producer: MachineId, wish: Wish) {
        let queue = self.producers.entry(producer).or_default();
        queue.note_pace(cx, producer);
        let wishes = &mut queue.wishes;
        if let Some(earlier) = wishes.iter_mut().find(|earlier| earlier.run == wish.run) {
            earlier.holders = wish.holders;
        } else {
            wishes.insert(wishes.partition_point(|earlier| earlier.run.end <= wish.run.end), wish);
            wishes.drain(..wishes.len().saturating_sub(RUNS_PER_PRODUCER));
        }
        cx.wake_by(cx.now);
    }

    /// A publisher waits for what is wished of it.
    pub fn hurry(&mut self, producer: MachineId) {
        self.producers.entry(producer).or_default().is_awaited = true;
    }

    /// Whether a round is under way, and not stuck. Wishes that only await the gap are none.
    pub fn is_announcing(&self, cx: &mut Cx, producer: MachineId) -> bool {
        let Some(queue) = self.producers.get(&producer) else { return false };
        queue.attempt.as_ref().map_or(!queue.round.is_empty(), |attempt| !attempt.is_stuck(cx))
    }

    pub fn is_busy_with(&self, producer: MachineId) -> bool {
        self.producers.get(&producer).is_some_and(Queue::is_busy)
    }

    /// The clerks tell the other archives of what `is_for_clerks`. If they do not, the sweep of another holder does.
    pub fn advance(
        &mut self,
        cx: &mut Cx,
        view: View,
        knowledge: &mut Knowledge,
        is_for_clerks: impl Fn(BatchRef) -> bool,
    ) {
        let mut made = Vec::new();
        let are_lines_full = view.follower.load().are_most_queuing(cx);
        for (&producer, queue) in &mut self.producers {
            if let Some(attempt) = queue.attempt.take_if(|attempt| attempt.is_over(cx)) {
                let announcement = attempt.into_announcement(cx).map(Announcement::trust);
                knowledge.add_fresh(cx, announcement.iter().cloned().collect());
                made.extend(announcement.filter(|it| !is_for_clerks(it.tip())));
            }
            // The rest of its round may rest on the same holder, and what a publisher waits for since may not.
            if queue.is_awaited
                && !queue.wishes.is_empty()
                && queue.attempt.take_if(|attempt| attempt.is_stuck(cx)).is_some()
            {
                queue.round.clear();
            }
            if queue.attempt.is_none() && queue.has_work_due(cx, producer, are_lines_full) {
                queue.attempt = queue.next_attempt(cx, view, knowledge, producer);
                if let Some(Attempt { batch, passes, .. }) = &queue.attempt {
                    let request = Request::of(cx, view, None, *batch, passes.clone());
                    self.unsigned.extend(request);
                }
            }
            queue.attempt.iter_mut().for_each(|attempt| attempt.ask(cx));
        }
        self.producers.retain(|_, it| it.is_busy() || it.last_round.is_some_and(|at| cx.now < at + gap(cx)));
        for announcements in in_frames(&made, ANNOUNCEMENT_PAGE_BYTES / 8) {
            cx.send_all(&cx.conns.archive_ids(), &Message::Announcements(announcements));
        }
        self.sign_what_is_durable(cx);
    }

    pub fn on_pledged(
        &mut self,
        cx: &mut Cx,
        conn: ConnId,
        batch: BatchRef,
        pledge: Option<Pledge>,
    ) -> Handled {
        let Some(attempt) = self.attempt_at(batch) else { return Ok(()) };
        if !attempt.pledges.stop_waiting_for(conn) {
            return Ok(());
        }
        cx.wake_by(cx.now);
        let Some((pledge, open)) = pledge.zip(cx.conns.get(conn)) else { return Ok(()) };
        if pledge.signer != open.peer || pledge.start > batch.first {
            return Err(Refusal::BadStatement);
        }
        // It may be for an earlier attempt, which named other passes.
        if pledge.is_for(cx.roster.mesh(), batch.id, &attempt.passes) {
            attempt.pledges.add(pledge.signer, pledge);
        }
        Ok(())
    }

    pub fn on_closed(&mut self, conn: ConnId) {
        for attempt in self.producers.values_mut().filter_map(|queue| queue.attempt.as_mut()) {
            attempt.pledges.stop_waiting_for(conn);
        }
    }

    fn attempt_at(&mut self, batch: BatchRef) -> Option<&mut Attempt> {
        self.producers.get_mut(&batch.producer)?.attempt.as_mut().filter(|attempt| attempt.batch == batch)
    }
}

/// The side that is asked.
impl Pledging {
    pub fn on_want_pledge(&mut self, cx: &mut Cx, view: View, conn: ConnId, batch: BatchRef, passes: Passes) {
        if !self.has_room_for(conn) {
            self.sign_what_is_durable(cx);
        }
        match self.has_room_for(conn).then(|| Request::of(cx, view, Some(conn), batch, passes)).flatten() {
            Some(request) => self.unsigned.push_back(request),
            None => cx.send(conn, &Message::Pledged { batch, pledge: None }),
        }
        if cx.is_rush() {
            // The tick signs it, together with those that have come in the same packets.
            cx.wake_by(cx.now);
        } else {
            self.sign_what_is_durable(cx);
        }
    }

    fn has_room_for(&self, asker: ConnId) -> bool {
        self.unsigned.iter().filter(|(_, it)| it.asker == Some(asker)).count() < REREADS
    }

    /// This is the only place where a pledge is signed.
    pub fn sign_what_is_durable(&mut self, cx: &mut Cx) {
        let (mut held, durable) = (Vec::new(), cx.store.durable());
        for (mark, request) in std::mem::take(&mut self.unsigned) {
            if mark <= durable && !cx.store.is_failed() {
                held.push(request);
            } else if mark > durable && cx.store.can_commit() {
                self.unsigned.push_back((mark, request));
            } else {
                self.answer(cx, request, None);
            }
        }
        let statements =
            Vec::from_iter(held.iter().map(|it| pledged_bytes(it.batch.id, &it.passes, it.start)));
        for (request, signature) in held.into_iter().zip(cx.sign_all(Domain::Pledge, &statements)) {
            let pledge = Pledge { signer: cx.me(), start: request.start, signature };
            self.answer(cx, request, Some(pledge));
        }
    }

    fn answer(&mut self, cx: &mut Cx, Request { asker, batch, passes, .. }: Request, pledge: Option<Pledge>) {
        match (asker, self.attempt_at(batch)) {
            (Some(conn), _) => cx.send(conn, &Message::Pledged { batch, pledge }),
            (None, Some(attempt)) if attempt.passes.0 == passes.0 => {
                pledge.into_iter().for_each(|pledge| _ = attempt.pledges.add(pledge.signer, pledge));
                cx.wake_by(cx.now);
            }
            (None, _) => {}
        }
    }
}

impl Request {
    /// If we hold the batch and its passes are true: what we can sign, and the write that must first be durable.
    fn of(
        cx: &mut Cx,
        view: View,
        asker: Option<ConnId>,
        batch: BatchRef,
        passes: Passes,
    ) -> Option<(WriteNumber, Self)> {
        let chain = Run { start: 0, end: batch.end(), base: None, tip: batch.id };
        let start = held_from(cx, batch.producer, &chain)?;
        let is_true =
            |&pass: &(u64, BatchId)| pass.0 <= start || is_behind(&cx.store, batch.producer, &chain, pass);
        if !passes.0.iter().all(is_true) {
            return None;
        }
        // Our own have-list states only what is durable.
        let is_durable = view.follower.claims().runs(cx.me(), batch.producer)
            == cx.store.runs(Shelf::Held, batch.producer);
        if !is_durable {
            cx.commit_now();
        }
        let mark = if is_durable { cx.store.durable() } else { cx.store.written() };
        Some((mark, Self { asker, batch, passes, start }))
    }
}

impl Queue {
    fn is_busy(&self) -> bool {
        self.attempt.is_some() || !self.round.is_empty() || !self.wishes.is_empty()
    }

    /// Begins the next round, if the last is over and the gap has passed.
    fn has_work_due(&mut self, cx: &mut Cx, producer: MachineId, are_lines_full: bool) -> bool {
        if self.round.is_empty()
            && !self.wishes.is_empty()
            && cx.is_due(self.next_round(cx, producer, are_lines_full))
        {
            self.round = std::mem::take(&mut self.wishes);
            (self.last_round, self.is_awaited) = (Some(cx.now), false);
        }
        !self.round.is_empty()
    }

    fn note_pace(&mut self, cx: &Cx, producer: MachineId) {
        let received_bytes = received_from(cx, producer);
        self.lull = match self.last_wish.replace((cx.now, received_bytes)) {
            Some((at, before)) if cx.now < at + QUIET || received_bytes >= before + UPLOAD_BYTES => QUIET,
            Some((at, _)) if cx.now < at + SELDOM => SELDOM,
            _ => Duration::ZERO,
        };
    }

    fn next_round(&self, cx: &Cx, producer: MachineId, are_lines_full: bool) -> Now {
        let Some(began) = self.last_round.filter(|_| !self.is_awaited) else { return Now::ZERO };
        // A backlog's receipts then come far apart, and its connection is quiet, though more will follow.
        if are_lines_full {
            return began + gap(cx);
        }
        let heard_at = cx.conns.of_peer(producer).map(|(_, open)| open.heard_at).max();
        let busy_until = match heard_at.zip(self.last_wish) {
            Some((heard_at, (_, before))) if received_from(cx, producer) >= before + PACKET_BYTES => {
                heard_at + self.lull
            }
            Some((_, (wished_at, _))) => wished_at + self.lull,
            None => Now::ZERO,
        };
        busy_until.clamp(began + SHORT_GAP, began + gap(cx))
    }

    /// Begins on the newest wish that the book does not cover. Its announcement may well cover the others.
    fn next_attempt(
        &mut self,
        cx: &mut Cx,
        view: View,
        knowledge: &Knowledge,
        producer: MachineId,
    ) -> Option<Attempt> {
        while let Some(Wish { run, holders }) = self.round.pop() {
            if knowledge.book.is_covered_by_members(producer, &run, cx.roster, &cx.store) {
                continue;
            }
            let tips = cx
                .store
                .chain(Shelf::Held, producer, &run, run.end - 1..run.end, true, 1)
                .unwrap_or_default();
            let Some(&(batch, _)) = tips.first() else { continue };
            let head = match cx.store.batch(&batch) {
                Ok(batch) => batch.head().bytes().clone(),
                Err(Error::Cold) => {
                    self.round.push(Wish { run, holders });
                    cx.wake_by(cx.now + COLD_WAIT / 100);
                    return None;
                }
                Err(_) => continue,
            };
            return Some(Attempt {
                run,
                head,
                batch,
                passes: passes_for(cx, knowledge, producer, &run),
                unasked: candidates(cx, view, &batch, &run, &holders),
                pledges: Collector::new(cx.now),
                asked_at: cx.now,
            });
        }
        if !self.wishes.is_empty() {
            cx.wake_by(cx.now);
        }
        None
    }
}

fn received_from(cx: &Cx, producer: MachineId) -> u64 {
    cx.conns.of_peer(producer).map(|(_, open)| open.received_bytes).sum()
}

/// How far back we hold the chain behind a run's tip. `None` if we do not hold the tip.
fn held_from(cx: &Cx, producer: MachineId, run: &Run) -> Option<u64> {
    Some(cx.store.cover(Shelf::Held, producer, &Run { start: 0, ..*run })?.last()?.1.start)
}

/// The latest announced tips that a run's chain passes through.
fn passes_for(cx: &Cx, knowledge: &Knowledge, producer: MachineId, run: &Run) -> Passes {
    let tips = knowledge.book.of(producer).iter().rev().map(|it| (it.run().end, it.run().tip));
    let start = held_from(cx, producer, run).unwrap_or(run.start);
    let passed =
        tips.filter(|&tip| start < tip.0 && tip.0 < run.end && is_behind(&cx.store, producer, run, tip));
    Passes(passed.take(PASSED_TIPS).collect())
}

/// The other archives that may hold a run, the best last.
fn candidates(cx: &mut Cx, view: View, tip: &BatchRef, run: &Run, holders: &[MachineId]) -> Vec<MachineId> {
    let (claims, turn) = (view.follower.claims(), cx.random_below(u64::MAX));
    let ranked = cx.conns.archives().filter_map(|(_, open)| {
        let is_named = holders.contains(&open.peer);
        let claimed =
            claims.run_at(open.peer, tip.producer, tip.first).filter(|_| claims.covers(open.peer, tip));
        let has_all = claimed.is_some_and(|it| it.start <= run.start);
        let shuffled = crate::statement::prefix(open.peer.as_bytes()) ^ turn;
        (is_named || claimed.is_some())
            .then(|| (is_named, has_all, !claims.is_last_choice(cx, open), shuffled, open.peer))
    });
    BTreeSet::from_iter(ranked).into_iter().map(|(.., archive)| archive).collect()
}

impl Attempt {
    /// Keeps two others asked. If they are slow, one more is asked as well.
    fn ask(&mut self, cx: &mut Cx) {
        let wanted = self.uncounted(cx).max(usize::from(self.pledges.is_late(cx)));
        for _ in 0..wanted {
            let Some(conn) = std::iter::from_fn(|| self.unasked.pop()).find_map(|it| cx.conns.to_archive(it))
            else {
                break;
            };
            self.pledges.note_asked(cx, conn);
            self.asked_at = cx.now;
            let rtt = cx.conns.get(conn).map_or(Duration::ZERO, |it| it.rtt);
            self.pledges.allow(cx, self.pledges.age(cx.now) + FIRST_WORD + 2 * rtt);
            cx.send(conn, &Message::WantPledge { batch: self.batch, passes: self.passes.clone() });
        }
    }

    /// How many pledges of others are neither here nor on their way.
    fn uncounted(&self, cx: &Cx) -> usize {
        self.pledges.missing(cx, COPIES - 1).saturating_sub(self.pledges.pending())
    }

    /// Whether it cannot do without an archive that has fallen silent. Those are checked on.
    fn is_stuck(&self, cx: &mut Cx) -> bool {
        let silent_at = |open: &Conn| open.heard_at.max(self.asked_at) + open.first_word_time();
        let awaited = cx.conns.archives().filter(|&(conn, _)| self.pledges.is_waiting_for(conn));
        let (silent, talking): (Vec<_>, Vec<_>) = awaited.partition(|(_, open)| cx.is_due(silent_at(open)));
        silent.iter().for_each(|&(conn, _)| cx.tell(News::CheckArchive(conn)));
        !silent.is_empty() && talking.len() + self.unasked.len() < self.pledges.missing(cx, COPIES - 1)
    }

    fn is_over(&self, cx: &mut Cx) -> bool {
        let is_hopeless = self.unasked.len() < self.uncounted(cx);
        self.pledges.answers().len() >= COPIES
            || is_hopeless
            || cx.is_due(self.pledges.began_at + QUERY_SILENCE)
    }

    fn into_announcement(self, cx: &Cx) -> Option<Announcement> {
        let mut pledges = Vec::from_iter(self.pledges.answers().values().cloned());
        pledges.sort_by_key(|it| it.start);
        let pledges = pledges.first_chunk()?.clone();
        tracing::debug!(producer = cx.name_of(self.batch.producer), end = self.run.end, "announcing");
        Announcement::parse(
            cx.roster.mesh(),
            wire::Announcement { head: self.head, passes: self.passes, pledges },
        )
    }
}
