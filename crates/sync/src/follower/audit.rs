//! Checking that an archive has what it claims, with random ranges.
//!
//! An honest archive that finds rot withdraws the claim. So an archive fails only by going on claiming
//! what it repeatedly cannot produce. The verdict is this node's own: no liar's word is ever taken.
//!
//! Being slow is no fault, and the slowness may be ours. So no clock of ours fails an audit. A heartbeat that comes behind a
//! question shows that the archive has read that. The question counts as ignored only once the archive has also answered a ping
//! that was sent much later than that heartbeat came. Two pings that were only *sent* far apart may be read in one go.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use blindmesh_roster::Role;
use blindmesh_seal::{Batch, BatchRef, LOSS_LOG, MachineId, ObjectId, range};
use blindmesh_store::{Error, Run, Shelf};
use rangemap::RangeSet;

use super::fetch::Unserved;
use super::have::length;
use super::need::Ours;
use super::{Claims, Fetcher, counts_by_runs, follows};
use crate::cx::Cx;
use crate::limits::{COLD_WAIT, LIVE_FOR, SILENCE};
use crate::news::News;
use crate::query::Asker;
use crate::wire::{Query, Reply};
use crate::{Fault, Now};

/// Failures in a row that discount an archive, and passes in a row that restore it.
const FAILURES: u32 = 3;
const PASSES: u32 = 32;
/// An archive that does not answer may be slow, or fetching from object storage. So this many silences
/// count as one failure.
const SILENCES_PER_FAILURE: u32 = 10;
/// Between the audits of an archive that is in doubt. Long enough for a withdrawal to arrive.
const RECHECK: Duration = Duration::from_secs(1);
/// An archive answers every question within [`COLD_WAIT`], if only to say that its disk has not. This allows for
/// a clock that is off, and a busy processor.
const ANSWER_TIME: Duration = COLD_WAIT.saturating_mul(5);
/// It has longer by this many times the wait for the heartbeat, since whatever held that up holds up each step of an answer.
const STEPS_OF_AN_ANSWER: u32 = 4;
/// Empty answers to requests for one claim, which we cannot sample because we do not have it.
const EMPTY_ANSWERS: u32 = 10;
/// Once such requests have gone unanswered for this long in all, the archive is asked to show the batch.
const UNANSWERED_FOR: Duration = Duration::from_secs(45);
/// If we have not asked for that claim again in this long, we have had it from someone.
const UNSERVED_FOR: Duration = Duration::from_secs(30);
/// An honest archive takes back a claim that it did not serve, once it finds the rot. One that does so this often,
/// and never rests for [`UNSERVED_FOR`], is making new claims that are no better.
const RETRACTIONS: u32 = 10;
/// Those that come closer together count as one, since one bad sector can take many batches.
const SAME_RETRACTION: Duration = Duration::from_secs(2);

const DISCOUNTED_FILE: &str = "discounted";
const PASSES_FILE: &str = "passes";

#[derive(Default)]
pub(crate) struct Audits {
    next: Option<Now>,
    archives: BTreeMap<MachineId, State>,
}

#[derive(Default)]
struct State {
    /// The question that it has yet to answer, and when it was asked.
    open: Option<(Question, Now)>,
    /// Once it is known to have read that, by when it must have answered.
    due_at: Option<Now>,
    /// What it last failed to produce. It is asked for that again.
    failed: Option<Sample>,
    /// Whether it was discounted for what it answered, and not for having no answer yet.
    is_disproved: bool,
    /// An object that was drawn, and whose batch is on its way from our own disk.
    drawn: Option<(BatchRef, u32)>,
    /// Counted in silences.
    failures: u32,
    passes: u32,
    recheck_at: Option<Now>,
    unserved: Option<UnservedClaim>,
    /// How many unserved claims it has taken back in a row, and when it last did.
    retractions: (u32, Now),
}

/// A position that an archive claims, and keeps not serving.
struct UnservedClaim {
    producer: MachineId,
    position: u64,
    last_asked: Now,
    empty_answers: u32,
    unanswered_for: Duration,
    /// How often it was asked to show the batch, and said that it could not just then, or hung up.
    deferrals: u32,
    is_false: bool,
    /// Whether it has shown the batch, though it answers requests for it with nothing.
    is_shown: bool,
}

enum Question {
    Sample(Sample),
    /// The batch behind its [`UnservedClaim`] claim. That is short, so it does not wait in the archive's queue.
    Batch,
}

enum Sample {
    Range {
        batch: BatchRef,
        index: u32,
        id: ObjectId,
        size: u64,
        range: Range<u64>,
    },
    /// The batch that ends a run. While we lack that, the run counts as a copy by its positions alone.
    Tip(MachineId, Run),
    /// The batch at a position of a run. A lazy laptop has none to draw from, so it asks for this, and then for a range of it.
    Position(MachineId, Run, u64),
}

/// Where a draw has landed.
enum Lot {
    Object(BatchRef, u32),
    Tip(MachineId, Run),
}

enum Draw {
    /// `None` if the archive claims nothing that we can check.
    Done(Option<Sample>),
    /// The batch is on its way from our own disk. It is come back to, or only those in the cache would be audited.
    Cold,
}

/// The audits of one archive, with all that they read and change.
pub(super) struct Audit<'a> {
    archive: MachineId,
    state: &'a mut State,
    claims: &'a mut Claims,
    fetcher: &'a Fetcher,
}

impl Sample {
    fn query(&self) -> Query {
        match *self {
            Self::Range { batch, index, ref range, .. } => {
                Query::Range { batch, index, range: range.clone() }
            }
            Self::Tip(producer, run) => Query::Batches { producer, run, positions: run.end - 1..run.end },
            Self::Position(producer, run, at) => Query::Batches { producer, run, positions: at..at + 1 },
        }
    }

    /// A byte of the object that a reply has shown at this sample's position.
    fn shown_by(&self, cx: &mut Cx, reply: &Reply) -> Option<Self> {
        let (&Self::Position(producer, _, position), Reply::Batches(batches)) = (self, reply) else {
            return None;
        };
        let batch = Batch::verify(cx.roster.mesh(), batches.first()?.clone()).ok()?;
        let index = u32::try_from(position.checked_sub(batch.first())?).ok()?;
        let item = batch.items().nth(index as usize).filter(|_| batch.producer() == producer)?;
        let start = cx.random_below(item.size);
        Some(Self::Range {
            batch: batch.reference(),
            index,
            id: item.id,
            size: item.size,
            range: start..start + 1,
        })
    }

    fn is_proved_by(&self, cx: &Cx, reply: &Reply) -> bool {
        match (self, reply) {
            (Self::Range { id, size, range, .. }, Reply::Range(proof)) => {
                range::check(*id, *size, range.clone(), proof).is_ok()
            }
            (Self::Tip(producer, run), _) => shown_batch(cx, reply).is_some_and(|batch| {
                (batch.producer, batch.id, batch.end()) == (*producer, run.tip, run.end)
            }),
            // In a log of losses, the batch is all that there is.
            (&Self::Position(producer, _, position), _) if position >= LOSS_LOG => shown_batch(cx, reply)
                .is_some_and(|batch| (batch.producer, batch.first) == (producer, position)),
            _ => false,
        }
    }
}

impl Audits {
    /// Takes up the verdicts from before the restart.
    pub fn start(&mut self, cx: &mut Cx, claims: &mut Claims) {
        let passes: BTreeMap<MachineId, u32> = cx.load_state(PASSES_FILE);
        for archive in cx.load_state::<Vec<MachineId>>(DISCOUNTED_FILE) {
            claims.set_discounted(archive, true);
            let state = self.archives.entry(archive).or_default();
            state.recheck_at = Some(cx.now + RECHECK);
            state.passes = passes.get(&archive).copied().unwrap_or(0);
        }
    }

    /// The passes are kept too, since none of a laptop's commands may run long enough to lift a verdict.
    pub fn save(&self, cx: &mut Cx, claims: &Claims) {
        if cx.role != Role::Gateway {
            let discounted = claims.iter().filter(|(_, holder)| holder.is_discounted).map(|(id, _)| id);
            let passes: BTreeMap<_, _> =
                discounted.map(|id| (id, self.archives.get(&id).map_or(0, |state| state.passes))).collect();
            cx.save_state_if_changed(DISCOUNTED_FILE, &Vec::from_iter(passes.keys().copied()));
            cx.save_state_if_changed(PASSES_FILE, &passes);
        }
    }

    /// Whether an archive has lately been asked for something that it claims of a producer, and has not handed it over.
    pub fn has_left_unserved(&self, archive: MachineId, producer: MachineId) -> bool {
        self.archives
            .get(&archive)
            .and_then(|state| state.unserved.as_ref())
            .is_some_and(|it| it.producer == producer)
    }

    pub(super) fn of<'a>(
        &'a mut self,
        archive: MachineId,
        claims: &'a mut Claims,
        fetcher: &'a Fetcher,
    ) -> Audit<'a> {
        Audit { archive, state: self.archives.entry(archive).or_default(), claims, fetcher }
    }

    pub fn tick(&mut self, cx: &mut Cx, claims: &mut Claims, fetcher: &Fetcher) {
        if self.next.is_none_or(|next| cx.now >= next) {
            // At random times, so that an archive cannot tell when to have the data at hand.
            let (interval, is_starting) = (cx.config.audit_interval, self.next.is_none());
            self.next = Some(cx.now + interval / 2 + cx.random_time(interval));
            let archives: Vec<_> = cx.conns.archives().map(|(_, conn)| conn.peer).collect();
            if let Some(&archive) = cx.random_choice(&archives)
                && !is_starting
            {
                self.of(archive, claims, fetcher).ask(cx);
            }
        }
        for (&archive, state) in &mut self.archives {
            Audit { archive, state, claims, fetcher }.tick(cx);
        }
    }
}

impl Audit<'_> {
    fn tick(&mut self, cx: &mut Cx) {
        self.weigh_excuse();
        let heard_at = self.claims.get(self.archive).and_then(|claimant| claimant.heard_at);
        if let Some(((question, asked_at), pinged_at)) = self.state.open.as_ref().zip(heard_at)
            && pinged_at > *asked_at
        {
            let allowed = ANSWER_TIME + STEPS_OF_AN_ANSWER * (cx.now - pinged_at).min(LIVE_FOR);
            if pinged_at > *self.state.due_at.get_or_insert(cx.now + allowed) {
                // If it has left our requests for the batch unanswered as well, that gets no further try.
                self.on_reply(cx, matches!(question, Question::Batch).then_some(Reply::Missing));
            }
        }
        if self.state.recheck_at.is_some_and(|at| cx.now >= at) {
            self.state.recheck_at = None;
            self.ask(cx);
        }
    }

    pub fn ask(&mut self, cx: &mut Cx) {
        if self.state.open.is_some() {
            return;
        }
        let (conn, asker) = (cx.conns.to_archive(self.archive), Asker::Audit(self.archive));
        // To stay away is no way to pass. Nor is it to have sent no list yet.
        let is_unheard =
            conn.is_none() || follows(cx) && !self.claims.get(self.archive).is_some_and(|it| it.is_live);
        if is_unheard && self.claims.is_discounted(self.archive) {
            return self.recheck(cx);
        }
        if let Some((conn, query)) = conn.zip(self.query_unserved(cx)) {
            self.state.open = Some((Question::Batch, cx.now));
            return cx.tell(News::Ask { conn, asker, query });
        }
        let sample = match self.state.failed.take().and_then(|failed| self.to_repeat(cx, failed)) {
            Some(again) => Some(again),
            None => match self.draw_sample(cx) {
                Draw::Cold => return self.recheck(cx),
                Draw::Done(sample) => {
                    self.state.failures = 0;
                    sample
                }
            },
        };
        if let Some(sample) = sample.filter(|_| conn.is_some()) {
            self.put(cx, sample);
        } else if self.claims.is_discounted(self.archive) {
            self.pass(cx);
        }
    }

    /// Has the archive show what it claims at a position, unless it has another question to answer.
    pub fn ask_about(&mut self, cx: &mut Cx, producer: MachineId, position: u64) {
        let runs = self.claims.runs(self.archive, producer).iter().copied();
        let runs = Vec::from_iter(runs.filter(|run| run.positions().contains(&position)));
        let is_free = self.state.open.is_none() && self.state.failed.is_none();
        if let Some(&run) = cx.random_choice(&runs).filter(|_| is_free) {
            // Any side of a fork could show the same batch there.
            let is_forked = runs.len() > 1;
            self.put(
                cx,
                if is_forked {
                    Sample::Tip(producer, run)
                } else {
                    Sample::Position(producer, run, position)
                },
            );
        }
    }

    fn put(&mut self, cx: &mut Cx, sample: Sample) {
        let Some(conn) = cx.conns.to_archive(self.archive) else { return };
        let (asker, query) = (Asker::Audit(self.archive), sample.query());
        self.state.open = Some((Question::Sample(sample), cx.now));
        cx.tell(News::Ask { conn, asker, query });
    }

    /// What to ask in place of a sample that it failed, unless it has taken that claim back. A new tip will not do
    /// for that, or a liar would need only to keep making them up.
    fn to_repeat(&self, cx: &Cx, failed: Sample) -> Option<Sample> {
        let at = |producer, at| {
            Some(Sample::Position(producer, self.claims.run_at(self.archive, producer, at)?, at))
        };
        match failed {
            Sample::Position(producer, _, position) => at(producer, position),
            // It may have lost that side of a fork, and kept the other.
            Sample::Range { batch, index, .. } if counts_by_runs(cx) => {
                at(batch.producer, batch.first + u64::from(index))
            }
            Sample::Tip(producer, run) if counts_by_runs(cx) => {
                self.claims.runs(self.archive, producer).contains(&run).then_some(failed)
            }
            Sample::Range { batch, .. } => self.still_claims(cx, &batch).then_some(failed),
            Sample::Tip(producer, _) => {
                let (run, _) = unknown_tip(cx, producer, self.claims.runs(self.archive, producer))?;
                Some(Sample::Tip(producer, run))
            }
        }
    }

    fn recheck(&mut self, cx: &Cx) {
        self.state.recheck_at = Some(cx.now + RECHECK);
    }

    /// Asks for the batch behind a claim that has long gone unserved, if there is one.
    fn query_unserved(&self, cx: &Cx) -> Option<Query> {
        let is_due = |it: &&UnservedClaim| {
            it.unanswered_for >= UNANSWERED_FOR && !it.is_false
                || it.empty_answers >= EMPTY_ANSWERS && !it.is_shown && !self.state.is_disproved
        };
        let &UnservedClaim { producer, position, .. } = self.unserved(cx).filter(is_due)?;
        let run = self.claims.run_at(self.archive, producer, position)?;
        Some(Query::Batches { producer, run, positions: position..position + 1 })
    }

    pub fn on_reply(&mut self, cx: &mut Cx, reply: Option<Reply>) {
        let Some((question, _)) = self.state.open.take() else { return };
        self.state.due_at = None;
        cx.counters.audits += 1;
        // Its copies do not count meanwhile, and a connection that ends says no more than that it is dark.
        if reply.is_none() && follows(cx) && !self.claims.get(self.archive).is_some_and(|it| it.is_live) {
            if let Question::Sample(sample) = question {
                self.state.failed = Some(sample);
            }
            return self.recheck(cx);
        }
        let Question::Sample(sample) = question else { return self.on_batch_reply(cx, reply) };
        if let Some(range) = reply.as_ref().and_then(|reply| sample.shown_by(cx, reply)) {
            return self.put(cx, range);
        }
        let weight = match &reply {
            Some(reply) if sample.is_proved_by(cx, reply) => return self.pass(cx),
            None | Some(Reply::Behind) => 1,
            Some(_) => SILENCES_PER_FAILURE,
        };
        (self.state.failed, self.state.passes) = (Some(sample), 0);
        self.state.failures = self.state.failures.saturating_add(weight);
        self.recheck(cx);
        if self.state.failures >= SILENCES_PER_FAILURE * FAILURES {
            self.discount(cx, weight == SILENCES_PER_FAILURE);
        }
    }

    fn on_batch_reply(&mut self, cx: &mut Cx, reply: Option<Reply>) {
        let Some(unserved) = &mut self.state.unserved else { return };
        let (producer, position) = (unserved.producer, unserved.position);
        let shown = reply.as_ref().and_then(|reply| shown_batch(cx, reply));
        let is_shown = shown.is_some_and(|it| it.producer == producer && it.positions().contains(&position));
        if is_shown && unserved.empty_answers >= EMPTY_ANSWERS {
            unserved.is_shown = true;
            return self.recheck(cx);
        }
        // An honest archive may have found rot meanwhile, and withdrawn the claim.
        if is_shown || self.claims.run_at(self.archive, producer, position).is_none() {
            return self.end_unserved(cx);
        }
        unserved.deferrals += 1;
        let is_answered = !matches!(reply, None | Some(Reply::Behind));
        if is_answered || unserved.deferrals >= SILENCES_PER_FAILURE * FAILURES {
            unserved.is_false = true;
            self.discount(cx, is_answered);
        }
        self.recheck(cx);
    }

    fn pass(&mut self, cx: &mut Cx) {
        // It is not restored while it goes on claiming what it would not serve.
        let still_lies = self.unserved(cx).is_some_and(|unserved| unserved.is_false)
            || self.retractions(cx) >= RETRACTIONS;
        self.state.failures = 0;
        self.state.passes = if still_lies { 0 } else { self.state.passes.saturating_add(1) };
        let is_discounted = self.claims.is_discounted(self.archive);
        if is_discounted && self.state.passes >= PASSES {
            self.state.is_disproved = false;
            self.claims.set_discounted(self.archive, false);
        } else if is_discounted {
            self.recheck(cx);
        }
    }

    /// What it did not serve, if it still claims that and we still want it. The rest of its list may
    /// change all it likes, or a liar would need only to keep changing it.
    fn unserved(&self, cx: &Cx) -> Option<&UnservedClaim> {
        self.state.unserved.as_ref().filter(|it| {
            cx.now < it.last_asked + UNSERVED_FOR
                && self.fetcher.is_unsettled(self.archive, it.producer)
                && self.claims.run_at(self.archive, it.producer, it.position).is_some()
        })
    }

    fn retractions(&self, cx: &Cx) -> u32 {
        let (count, last) = self.state.retractions;
        if cx.now < last + UNSERVED_FOR { count } else { 0 }
    }

    /// Stops following a claim, and counts it if the archive has taken it back.
    fn end_unserved(&mut self, cx: &mut Cx) {
        let Some(UnservedClaim { producer, position, .. }) = self.state.unserved.take() else { return };
        let count = self.retractions(cx);
        let is_new = count == 0 || cx.now >= self.state.retractions.1 + SAME_RETRACTION;
        if is_new && self.claims.run_at(self.archive, producer, position).is_none() {
            self.state.retractions = (count.saturating_add(1), cx.now);
            if self.retractions(cx) >= RETRACTIONS {
                self.discount(cx, false);
            }
        }
    }

    /// It was asked for what it claims from a position on, and nothing came of it.
    pub fn on_unserved(
        &mut self,
        cx: &mut Cx,
        Unserved { producer, position, silence, is_overdue, .. }: Unserved,
    ) {
        let is_our_doing = !cx.has_room();
        // A gateway makes no audits, so it could never restore an archive that it had discounted.
        if is_our_doing || cx.role == Role::Gateway || self.claims.get(self.archive).is_none() {
            return;
        }
        if let Some(it) = &mut self.state.unserved {
            // We were asking all through the silence.
            it.last_asked = cx.now.min(it.last_asked + silence.unwrap_or_default());
        }
        // One claim is followed at a time.
        if self.unserved(cx).is_none() {
            self.end_unserved(cx);
        }
        let it = self.state.unserved.get_or_insert(UnservedClaim {
            producer,
            position,
            last_asked: cx.now,
            empty_answers: 0,
            unanswered_for: Duration::ZERO,
            deferrals: 0,
            is_false: false,
            is_shown: false,
        });
        if (it.producer, it.position) == (producer, position) || is_overdue {
            it.last_asked = cx.now;
            match silence {
                Some(silence) => it.unanswered_for += silence.max(SILENCE),
                None => it.empty_answers = it.empty_answers.saturating_add(1),
            }
        }
        self.state.recheck_at.get_or_insert(cx.now + RECHECK);
        // An honest archive answers so too, if its budget is spent or a file will not open. Only a query can disprove it.
        if it.is_false || it.empty_answers >= EMPTY_ANSWERS {
            it.is_false = true;
            self.discount(cx, false);
        }
    }

    /// A random byte of a random object.
    fn draw_sample(&mut self, cx: &mut Cx) -> Draw {
        if counts_by_runs(cx) {
            return Draw::Done(draw_position(cx, self.claims, self.archive));
        }
        let earlier = self.state.drawn.take().filter(|(batch, _)| self.still_claims(cx, batch));
        let lot = earlier.map(|(batch, index)| Lot::Object(batch, index));
        let (batch, index) = match lot.or_else(|| draw_object(cx, self.claims, self.archive)) {
            Some(Lot::Object(batch, index)) => (batch, index),
            Some(Lot::Tip(producer, run)) => return Draw::Done(Some(Sample::Tip(producer, run))),
            None => return Draw::Done(None),
        };
        let item = match cx.store.batch(&batch) {
            Ok(read) => read.items().nth(index as usize).map(|it| (it.id, it.size)),
            Err(Error::Cold) if earlier.is_none() => {
                self.state.drawn = Some((batch, index));
                return Draw::Cold;
            }
            // Our own copy's trouble is nothing against the archive.
            Err(_) => None,
        };
        Draw::Done(item.map(|(id, size)| {
            let start = cx.random_below(size);
            Sample::Range { batch, index, id, size, range: start..start + 1 }
        }))
    }

    fn discount(&mut self, cx: &mut Cx, is_disproved: bool) {
        self.state.is_disproved |= is_disproved;
        self.state.passes = 0;
        if !self.claims.is_discounted(self.archive) {
            tracing::warn!(archive = %self.archive, "an archive failed its audits: it cannot produce data that it says it has. Its copies no longer count, and others are made instead");
            self.claims.set_discounted(self.archive, true);
            cx.tell(News::Discounted);
        }
        self.weigh_excuse();
    }

    /// An excuse outlasts the outage, since the audits that lift the verdict take their time.
    fn weigh_excuse(&mut self) {
        let Some(holder) = self.claims.get(self.archive).filter(|it| it.is_discounted) else { return };
        let has_excuse = holder.is_excused || holder.faults.contains(Fault::ColdStoreDown);
        self.claims.set_excused(self.archive, has_excuse && !self.state.is_disproved);
    }

    /// By fingerprint where we can check it, so that the other side of a fork is not held against it.
    fn still_claims(&self, cx: &Cx, batch: &BatchRef) -> bool {
        let runs = self.claims.runs(self.archive, batch.producer).iter();
        let mut covering = runs.filter(|run| run.positions().contains(&batch.first));
        covering.any(|run| batch_in(cx, batch.producer, run, batch.first) == Some(*batch))
    }
}

/// The first batch of a reply, if its signature is good.
fn shown_batch(cx: &Cx, reply: &Reply) -> Option<BatchRef> {
    let Reply::Batches(batches) = reply else { return None };
    Some(Batch::verify(cx.roster.mesh(), batches.first()?.clone()).ok()?.reference())
}

/// The first of some runs that lies over objects of ours, and whose tip we lack. And over how many it lies.
fn unknown_tip(cx: &Cx, producer: MachineId, runs: &[Run]) -> Option<(Run, u64)> {
    let ours = Ours::on(&cx.store, Shelf::Listed, producer);
    let unknown = runs.iter().filter(|run| cx.store.cover(Shelf::Listed, producer, run).is_none());
    unknown.map(|run| (*run, ours.count_within(&run.positions()))).find(|&(_, objects)| objects > 0)
}

/// `None` also if our own index cannot say, which is nothing against the archive.
fn batch_in(cx: &Cx, producer: MachineId, run: &Run, position: u64) -> Option<BatchRef> {
    let parts = cx.store.cover(Shelf::Listed, producer, run)?;
    parts.iter().find(|(_, positions)| positions.contains(&position))?;
    let found = cx.store.chain(Shelf::Listed, producer, run, position..position + 1, false, 1).ok()?;
    found.first().map(|&(batch, _)| batch)
}

/// Every object of ours that an archive's claims lie on is as likely as any other. Whatever else it claims, or claims
/// twice, would only be padding in which an audit finds nothing to ask. If a claim's tip is not ours, that is asked for.
fn draw_object(cx: &mut Cx, claims: &Claims, archive: MachineId) -> Option<Lot> {
    let (mut checkable, mut tips) = (BTreeMap::<(MachineId, usize), RangeSet<u64>>::new(), Vec::new());
    for (producer, runs) in claims.list_of(archive)?.iter().filter(|&(producer, _)| cx.is_writer(producer)) {
        tips.extend(unknown_tip(cx, producer, runs).map(|(run, objects)| (Lot::Tip(producer, run), objects)));
        let parts = runs.iter().filter_map(|run| cx.store.cover(Shelf::Listed, producer, run)).flatten();
        for (ours, positions) in parts.filter(|(_, positions)| !positions.is_empty()) {
            checkable.entry((producer, ours)).or_default().insert(positions);
        }
    }
    let stretches =
        || checkable.iter().flat_map(|(&of, set)| set.iter().map(move |positions| (of, positions)));
    let behind_tips: u64 = tips.iter().map(|(_, objects)| objects).sum();
    let mut nth = cx.random_below(behind_tips + stretches().map(|(_, it)| it.end - it.start).sum::<u64>());
    for (tip, objects) in tips {
        let Some(rest) = nth.checked_sub(objects) else { return Some(tip) };
        nth = rest;
    }
    for ((producer, ours), positions) in stretches() {
        if let Some(rest) = nth.checked_sub(positions.end - positions.start) {
            nth = rest;
            continue;
        }
        let (run, position) = (cx.store.runs(Shelf::Listed, producer).get(ours)?, positions.start + nth);
        let batch = batch_in(cx, producer, run, position)?;
        return Some(Lot::Object(batch, (position - batch.first).try_into().ok()?));
    }
    None
}

/// Every position that an archive claims is as likely as any other. Padding does it no good, since it cannot show any.
fn draw_position(cx: &mut Cx, claims: &Claims, archive: MachineId) -> Option<Sample> {
    let lists =
        Vec::from_iter(claims.list_of(archive)?.iter().filter(|&(producer, _)| cx.is_writer(producer)));
    let mut nth = cx.random_below(lists.iter().fold(0, |sum, (_, runs)| length(runs).saturating_add(sum)));
    for (producer, run) in lists.into_iter().flat_map(|(id, runs)| runs.iter().map(move |&run| (id, run))) {
        match nth.checked_sub(run.end - run.start) {
            Some(rest) => nth = rest,
            None => return Some(Sample::Position(producer, run, run.start + nth)),
        }
    }
    None
}
