//! Checking that an archive has what it claims, with random ranges.
//!
//! An honest archive that finds rot withdraws the claim. So an archive fails only by going on claiming
//! what it repeatedly cannot produce. The verdict is this node's own: no liar's word is ever taken.
//!
//! Being slow is no fault, and the slowness may be ours. So no clock of ours fails an audit. A question counts as
//! ignored only once the archive has answered a much later ping, which came the same way and behind it.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use blindmesh_roster::Role;
use blindmesh_seal::{Batch, BatchRef, MachineId, ObjectId, range};
use blindmesh_store::{Error, Run, Shelf};

use super::{Claims, Fetcher, HaveList, fetch};
use crate::Now;
use crate::cx::Cx;
use crate::limits::{COLD_WAIT, SILENCE};
use crate::news::News;
use crate::query::Asker;
use crate::wire::{Query, Reply};

/// Failures in a row that discount an archive, and passes in a row that restore it.
const STRIKES: u32 = 3;
const PASSES: u32 = 32;
/// An archive that does not answer may be slow, or fetching from object storage. So this many silences
/// count as one failure.
const SILENCES_PER_STRIKE: u32 = 10;
/// Between the audits of an archive that is in doubt. Long enough for a withdrawal to arrive.
const RECHECK: Duration = Duration::from_secs(1);
/// An archive answers every question within [`COLD_WAIT`], if only to say that its disk has not. This allows for
/// a clock that is off, and a busy processor.
const ANSWER_TIME: Duration = COLD_WAIT.saturating_mul(5);
/// Empty answers to requests for one claim, which we cannot sample because we do not have it.
const EMPTY_ANSWERS: u32 = 10;
/// Once such requests have gone unanswered for this long in all, the archive is asked to show the batch.
const UNANSWERED_FOR: Duration = Duration::from_secs(45);
/// If we have not asked for that claim again in this long, we have had it from someone.
const UNSERVED_FOR: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(crate) struct Audits {
    next: Option<Now>,
    records: BTreeMap<MachineId, Record>,
}

#[derive(Default)]
struct Record {
    /// The question that it has yet to answer, and when it was asked.
    open: Option<(Question, Now)>,
    /// What it last failed to produce. It is asked for that again.
    failed: Option<Sample>,
    /// An object that was drawn, and whose batch is on its way from our own disk.
    drawn: Option<(BatchRef, u32)>,
    /// Counted in silences.
    strikes: u32,
    passes: u32,
    recheck_at: Option<Now>,
    unserved: Option<Unserved>,
}

/// A position that an archive claims, and keeps not serving.
struct Unserved {
    producer: MachineId,
    position: u64,
    last_asked: Now,
    empty_answers: u32,
    unanswered_for: Duration,
    /// How often it was asked to show the batch, and said that it could not just then, or hung up.
    deferrals: u32,
    is_false: bool,
}

enum Question {
    Range(Sample),
    /// The batch behind its [`Unserved`] claim. That is short, so it does not wait in the archive's queue.
    Batch,
}

#[derive(Clone)]
struct Sample {
    batch: BatchRef,
    index: u32,
    id: ObjectId,
    size: u64,
    range: Range<u64>,
}

impl Audits {
    pub fn tick(&mut self, cx: &mut Cx, claims: &mut Claims, fetcher: &Fetcher) {
        let interval = cx.config.audit_interval;
        if self.next.is_none_or(|next| cx.now >= next) {
            // At random times, so that an archive cannot tell when to have the data at hand.
            let wait = interval / 2 + Duration::from_millis(cx.random_below(interval.as_millis() as u64));
            let archives: Vec<_> = cx.conns.archives().map(|(_, conn)| conn.peer).collect();
            let pick = cx.random_below(archives.len() as u64) as usize;
            let is_starting = self.next.replace(cx.now + wait).is_none();
            if !is_starting && let Some(&archive) = archives.get(pick) {
                self.audit(cx, claims, fetcher, archive);
            }
        }
        let is_ignored = |(&archive, record): (&MachineId, &Record)| {
            let (_, asked_at) = record.open.as_ref()?;
            (claims.get(archive)?.heard_at? > *asked_at + ANSWER_TIME).then_some(archive)
        };
        for archive in Vec::from_iter(self.records.iter().filter_map(is_ignored)) {
            self.on_ignored(cx, claims, fetcher, archive);
        }
        let now = cx.now;
        let due =
            self.records.iter_mut().filter_map(|(&id, r)| r.recheck_at.take_if(|at| now >= *at).map(|_| id));
        due.collect::<Vec<_>>().into_iter().for_each(|archive| self.audit(cx, claims, fetcher, archive));
    }

    fn audit(&mut self, cx: &mut Cx, claims: &mut Claims, fetcher: &Fetcher, archive: MachineId) {
        if self.records.get(&archive).is_some_and(|record| record.open.is_some()) {
            return;
        }
        if let Some((conn, query)) =
            cx.conns.to_archive(archive).zip(self.query_unserved(cx, claims, fetcher, archive))
        {
            self.records.entry(archive).or_default().open = Some((Question::Batch, cx.now));
            return cx.tell(News::Ask { conn, asker: Asker::Audit(archive), query });
        }
        let record = self.records.entry(archive).or_default();
        let failed =
            record.failed.take().filter(|sample| self.still_claims(cx, claims, archive, &sample.batch));
        let has_withdrawn = failed.is_none();
        let sample = match failed.map_or_else(|| self.sample(cx, claims, archive), |failed| Ok(Some(failed)))
        {
            Ok(sample) => sample,
            Err(drawn) => {
                let record = self.records.entry(archive).or_default();
                return (record.drawn, record.recheck_at) = (Some(drawn), Some(cx.now + RECHECK));
            }
        };
        let is_discounted = claims.is_discounted(archive);
        let record = self.records.entry(archive).or_default();
        if has_withdrawn {
            record.strikes = 0;
        }
        match sample.zip(cx.conns.to_archive(archive)) {
            Some((sample, conn)) => {
                let query =
                    Query::Range { batch: sample.batch, index: sample.index, range: sample.range.clone() };
                record.open = Some((Question::Range(sample), cx.now));
                cx.tell(News::Ask { conn, asker: Asker::Audit(archive), query });
            }
            None if is_discounted => self.pass(cx, claims, fetcher, archive),
            None => {}
        }
    }

    /// Asks for the batch behind a claim that has long gone unserved, if there is one.
    fn query_unserved(
        &self,
        cx: &Cx,
        claims: &Claims,
        fetcher: &Fetcher,
        archive: MachineId,
    ) -> Option<Query> {
        let unserved = self.unserved(cx, claims, fetcher, archive);
        let &Unserved { producer, position, .. } =
            unserved.filter(|it| it.unanswered_for >= UNANSWERED_FOR && !it.is_false)?;
        let run = *claims.runs(archive, producer).iter().find(|run| run.positions().contains(&position))?;
        Some(Query::Batches { producer, run, positions: position..position + 1 })
    }

    /// By fingerprint where we can check it, so that the other side of a fork is not held against it.
    fn still_claims(&self, cx: &mut Cx, claims: &Claims, archive: MachineId, batch: &BatchRef) -> bool {
        let runs = claims.runs(archive, batch.producer).to_vec();
        let mut covering = runs.iter().filter(|run| run.positions().contains(&batch.first));
        covering.any(|run| {
            self.batch_in(cx, batch.producer, run, batch.first).is_some_and(|found| found == *batch)
        })
    }

    fn batch_in(&self, cx: &mut Cx, producer: MachineId, run: &Run, position: u64) -> Option<BatchRef> {
        let parts = cx.store.cover(Shelf::Listed, producer, run)?;
        parts.iter().find(|(_, positions)| positions.contains(&position))?;
        let found = cx.store.chain(Shelf::Listed, producer, run, position..position + 1, false, 1).ok()?;
        found.first().map(|&(batch, _)| batch)
    }

    /// Every claimed object is as likely as any other.
    fn draw(&self, cx: &mut Cx, claims: &Claims, archive: MachineId) -> Option<(BatchRef, u32)> {
        let nth = cx.random_below(claims.list_of(archive)?.objects());
        let (producer, run, position) = nth_object(claims.list_of(archive)?, nth)?;
        self.batch_in(cx, producer, &run, position).map(|batch| (batch, (position - batch.first) as u32))
    }

    /// The error is an object to come back to, or only those in the cache would ever be audited.
    fn sample(
        &mut self,
        cx: &mut Cx,
        claims: &Claims,
        archive: MachineId,
    ) -> Result<Option<Sample>, (BatchRef, u32)> {
        let earlier = self.records.get_mut(&archive).and_then(|record| record.drawn.take());
        let earlier = earlier.filter(|(batch, _)| self.still_claims(cx, claims, archive, batch));
        let Some((batch, index)) = earlier.or_else(|| self.draw(cx, claims, archive)) else {
            return Ok(None);
        };
        let item = match cx.store.batch(&batch) {
            Err(Error::Cold) if earlier.is_none() => return Err((batch, index)),
            read => read.ok().and_then(|read| read.items().nth(index as usize).map(|it| (it.id, it.size))),
        };
        Ok(item.map(|(id, size)| {
            let start = cx.random_below(size);
            Sample { batch, index, id, size, range: start..start + 1 }
        }))
    }

    pub fn on_reply(
        &mut self,
        cx: &mut Cx,
        claims: &mut Claims,
        fetcher: &Fetcher,
        archive: MachineId,
        reply: Option<Reply>,
    ) {
        let record = self.records.entry(archive).or_default();
        let Some((question, _)) = record.open.take() else { return };
        cx.counters.audits += 1;
        let Question::Range(sample) = question else {
            return self.on_batch_reply(cx, claims, archive, reply);
        };
        let weight = match reply {
            Some(Reply::Range(proof))
                if range::check(sample.id, sample.size, sample.range.clone(), &proof).is_ok() =>
            {
                return self.pass(cx, claims, fetcher, archive);
            }
            None | Some(Reply::Behind) => 1,
            Some(_) => SILENCES_PER_STRIKE,
        };
        (record.failed, record.passes, record.recheck_at) = (Some(sample), 0, Some(cx.now + RECHECK));
        record.strikes = record.strikes.saturating_add(weight);
        if record.strikes >= SILENCES_PER_STRIKE * STRIKES {
            self.discount(cx, claims, archive);
        }
    }

    fn on_ignored(&mut self, cx: &mut Cx, claims: &mut Claims, fetcher: &Fetcher, archive: MachineId) {
        // It has left our requests for the batch unanswered as well, so that gets no further try.
        let is_batch = matches!(self.records[&archive].open, Some((Question::Batch, _)));
        self.on_reply(cx, claims, fetcher, archive, is_batch.then_some(Reply::Missing));
    }

    fn on_batch_reply(&mut self, cx: &mut Cx, claims: &mut Claims, archive: MachineId, reply: Option<Reply>) {
        let record = self.records.entry(archive).or_default();
        let Some(unserved) = &mut record.unserved else { return };
        let (producer, position) = (unserved.producer, unserved.position);
        let is_genuine = |bytes: &bytes::Bytes| {
            let batch = Batch::verify(cx.roster.mesh(), bytes.clone()).map(|batch| batch.reference());
            batch.is_ok_and(|batch| batch.producer == producer && batch.positions().contains(&position))
        };
        // An honest archive may have found rot meanwhile.
        let is_withdrawn =
            !claims.runs(archive, producer).iter().any(|run| run.positions().contains(&position));
        if is_withdrawn
            || matches!(&reply, Some(Reply::Batches(batches)) if batches.first().is_some_and(is_genuine))
        {
            record.unserved = None;
            return;
        }
        unserved.deferrals += 1;
        record.recheck_at = Some(cx.now + RECHECK);
        if !matches!(reply, None | Some(Reply::Behind)) || unserved.deferrals >= SILENCES_PER_STRIKE * STRIKES
        {
            (unserved.is_false, record.passes) = (true, 0);
            self.discount(cx, claims, archive);
        }
    }

    fn pass(&mut self, cx: &mut Cx, claims: &mut Claims, fetcher: &Fetcher, archive: MachineId) {
        let is_discounted = claims.is_discounted(archive);
        // It is not restored while it goes on claiming what it would not serve.
        let is_unrepentant =
            self.unserved(cx, claims, fetcher, archive).is_some_and(|unserved| unserved.is_false);
        let record = self.records.entry(archive).or_default();
        record.strikes = 0;
        record.passes = if is_unrepentant { 0 } else { record.passes.saturating_add(1) };
        if is_discounted && record.passes >= PASSES {
            claims.set_discounted(archive, false);
        } else if is_discounted {
            record.recheck_at = Some(cx.now + RECHECK);
        }
    }

    fn discount(&self, cx: &mut Cx, claims: &mut Claims, archive: MachineId) {
        if !claims.is_discounted(archive) {
            tracing::warn!(%archive, "an archive failed its audits, and its copies no longer count");
            claims.set_discounted(archive, true);
            cx.tell(News::Discounted);
        }
    }

    /// What it did not serve, if it still claims that and we still want it. The rest of its list may
    /// change all it likes, or a liar would need only to keep changing it.
    fn unserved(&self, cx: &Cx, claims: &Claims, fetcher: &Fetcher, archive: MachineId) -> Option<&Unserved> {
        self.records.get(&archive)?.unserved.as_ref().filter(|it| {
            cx.now < it.last_asked + UNSERVED_FOR
                && fetcher.is_unsettled(archive, it.producer)
                && claims.runs(archive, it.producer).iter().any(|run| run.positions().contains(&it.position))
        })
    }

    /// An archive was asked for what it claims from a position on, and nothing came of it.
    pub fn on_unserved(
        &mut self,
        cx: &mut Cx,
        claims: &mut Claims,
        fetcher: &Fetcher,
        fetch::Unserved { archive, producer, position, silence }: fetch::Unserved,
    ) {
        let is_our_doing = !cx.has_room();
        // A gateway makes no audits, so it could never restore an archive that it had discounted.
        if is_our_doing || cx.role == Role::Gateway || claims.get(archive).is_none() {
            return;
        }
        if let Some(it) = self.records.get_mut(&archive).and_then(|record| record.unserved.as_mut()) {
            // We were asking all through the silence.
            it.last_asked = cx.now.min(it.last_asked + silence.unwrap_or_default());
        }
        // One claim is followed at a time.
        let (is_followed, now) = (self.unserved(cx, claims, fetcher, archive).is_some(), cx.now);
        let record = self.records.entry(archive).or_default();
        record.unserved.take_if(|_| !is_followed);
        let it = record.unserved.get_or_insert(Unserved {
            producer,
            position,
            last_asked: now,
            empty_answers: 0,
            unanswered_for: Duration::ZERO,
            deferrals: 0,
            is_false: false,
        });
        if (it.producer, it.position) == (producer, position) {
            it.last_asked = now;
            match silence {
                Some(silence) => it.unanswered_for += silence.max(SILENCE),
                None => it.empty_answers = it.empty_answers.saturating_add(1),
            }
        }
        it.is_false |= it.empty_answers >= EMPTY_ANSWERS;
        let has_failed = it.is_false;
        record.recheck_at.get_or_insert(cx.now + RECHECK);
        if has_failed {
            record.passes = 0;
            self.discount(cx, claims, archive);
        }
    }
}

/// Where an object is, counting through all the runs of a list.
fn nth_object(list: &HaveList, mut nth: u64) -> Option<(MachineId, Run, u64)> {
    for (producer, runs) in list.iter() {
        for &run in runs {
            match nth.checked_sub(run.end - run.start) {
                Some(rest) => nth = rest,
                None => return Some((producer, run, run.start + nth)),
            }
        }
    }
    None
}
