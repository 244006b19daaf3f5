//! Checking that an archive has what it claims, with random ranges.
//!
//! An honest archive that finds rot withdraws the claim. So an archive fails only by going on claiming
//! what it repeatedly cannot produce. The verdict is this node's own: no liar's word is ever taken.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use blindmesh_roster::Role;
use blindmesh_seal::{BatchRef, MachineId, ObjectId, range};
use blindmesh_store::{Run, Shelf};

use super::HaveList;
use crate::query::Asker;
use crate::wire::{Query, Reply};
use crate::{Engine, Now};

/// Failures in a row that discount an archive, and passes in a row that restore it.
const STRIKES: u32 = 3;
const PASSES: u32 = 32;
/// An archive that does not answer may be slow, or fetching from object storage. So this many silences
/// count as one failure.
const SILENCES_PER_STRIKE: u32 = 10;
/// Between the audits of an archive that is in doubt. Long enough for a withdrawal to arrive.
const RECHECK: Duration = Duration::from_secs(1);
/// Empty answers to requests for one claim, which we cannot audit because we do not have it.
const EMPTY_ANSWERS: u32 = 10;
/// If we have not asked for that claim again in this long, we have had it from someone.
const UNSERVED_FOR: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(crate) struct Audits {
    next: Option<Now>,
    records: BTreeMap<MachineId, Record>,
}

#[derive(Default)]
struct Record {
    open: Option<Sample>,
    /// What it last failed to produce. It is asked for that again.
    failed: Option<Sample>,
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
    times: u32,
    last_asked: Now,
}

#[derive(Clone)]
struct Sample {
    batch: BatchRef,
    index: u32,
    id: ObjectId,
    size: u64,
    range: Range<u64>,
}

impl Engine {
    pub(crate) fn tick_audits(&mut self) {
        let interval = self.config.audit_interval;
        if self.audits.next.is_none_or(|next| self.now >= next) {
            // At random times, so that an archive cannot tell when to have the data at hand.
            let wait = interval / 2 + Duration::from_millis(self.random_below(interval.as_millis() as u64));
            let archives: Vec<_> = self.conns.archives().map(|(_, conn)| conn.peer).collect();
            let pick = self.random_below(archives.len() as u64) as usize;
            let is_starting = self.audits.next.replace(self.now + wait).is_none();
            if !is_starting && let Some(&archive) = archives.get(pick) {
                self.audit(archive);
            }
        }
        let now = self.now;
        let due = self
            .audits
            .records
            .iter_mut()
            .filter_map(|(&id, r)| r.recheck_at.take_if(|at| now >= *at).map(|_| id));
        due.collect::<Vec<_>>().into_iter().for_each(|archive| self.audit(archive));
    }

    fn audit(&mut self, archive: MachineId) {
        let record = self.audits.records.entry(archive).or_default();
        if record.open.is_some() {
            return;
        }
        let failed = record.failed.take().filter(|sample| self.still_claims(archive, &sample.batch));
        let has_withdrawn = failed.is_none();
        let sample = failed.or_else(|| self.sample(archive));
        let is_discounted = self.claims.is_discounted(archive);
        let record = self.audits.records.entry(archive).or_default();
        if has_withdrawn {
            record.strikes = 0;
        }
        match sample.zip(self.conns.to_archive(archive)) {
            Some((sample, conn)) => {
                let query =
                    Query::Range { batch: sample.batch, index: sample.index, range: sample.range.clone() };
                record.open = Some(sample);
                self.put_query(conn, Asker::Audit(archive), query);
            }
            None if is_discounted => self.pass(archive),
            None => {}
        }
    }

    /// By fingerprint where we can check it, so that the other side of a fork is not held against it.
    fn still_claims(&mut self, archive: MachineId, batch: &BatchRef) -> bool {
        let runs = self.claims.runs(archive, batch.producer).to_vec();
        let mut covering = runs.iter().filter(|run| run.positions().contains(&batch.first));
        covering
            .any(|run| self.batch_in(batch.producer, run, batch.first).is_some_and(|found| found == *batch))
    }

    fn batch_in(&mut self, producer: MachineId, run: &Run, position: u64) -> Option<BatchRef> {
        let parts = self.store.cover(Shelf::Listed, producer, run)?;
        parts.iter().find(|(_, positions)| positions.contains(&position))?;
        let found = self.store.chain(Shelf::Listed, producer, run, position..position + 1, false, 1).ok()?;
        found.first().map(|&(batch, _)| batch)
    }

    /// Every claimed object is as likely as any other.
    fn sample(&mut self, archive: MachineId) -> Option<Sample> {
        let nth = self.random_below(self.claims.list_of(archive)?.objects());
        let (producer, run, position) = nth_object(self.claims.list_of(archive)?, nth)?;
        let batch = self.batch_in(producer, &run, position)?;
        let index = (position - batch.first) as u32;
        let (id, size) =
            self.store.batch(&batch).ok()?.items().nth(index as usize).map(|item| (item.id, item.size))?;
        let start = self.random_below(size);
        Some(Sample { batch, index, id, size, range: start..start + 1 })
    }

    pub(crate) fn on_audit_reply(&mut self, archive: MachineId, reply: Option<Reply>) {
        let record = self.audits.records.entry(archive).or_default();
        let Some(sample) = record.open.take() else { return };
        self.counters.audits += 1;
        let weight = match reply {
            Some(Reply::Range(proof))
                if range::check(sample.id, sample.size, sample.range.clone(), &proof).is_ok() =>
            {
                return self.pass(archive);
            }
            None | Some(Reply::Behind) => 1,
            Some(_) => SILENCES_PER_STRIKE,
        };
        (record.failed, record.passes, record.recheck_at) = (Some(sample), 0, Some(self.now + RECHECK));
        record.strikes = record.strikes.saturating_add(weight);
        if record.strikes >= SILENCES_PER_STRIKE * STRIKES {
            self.discount(archive);
        }
    }

    fn pass(&mut self, archive: MachineId) {
        let is_discounted = self.claims.is_discounted(archive);
        // It is not restored while it goes on claiming what it would not serve.
        let is_unrepentant = self.unserved(archive).is_some_and(|unserved| unserved.times >= EMPTY_ANSWERS);
        let record = self.audits.records.entry(archive).or_default();
        record.strikes = 0;
        record.passes = if is_unrepentant { 0 } else { record.passes.saturating_add(1) };
        if is_discounted && record.passes >= PASSES {
            self.claims.set_discounted(archive, false);
        } else if is_discounted {
            record.recheck_at = Some(self.now + RECHECK);
        }
    }

    fn discount(&mut self, archive: MachineId) {
        if !self.claims.is_discounted(archive) {
            tracing::warn!(%archive, "an archive failed its audits, and its copies no longer count");
            self.claims.set_discounted(archive, true);
            self.reconsider_all_claims();
        }
    }

    /// What it did not serve, if it still claims that and we still want it. The rest of its list may
    /// change all it likes, or a liar would need only to keep changing it.
    fn unserved(&self, archive: MachineId) -> Option<&Unserved> {
        self.audits.records.get(&archive)?.unserved.as_ref().filter(|it| {
            self.now < it.last_asked + UNSERVED_FOR
                && self.fetcher.is_unsettled(archive, it.producer)
                && self
                    .claims
                    .runs(archive, it.producer)
                    .iter()
                    .any(|run| run.positions().contains(&it.position))
        })
    }

    /// An archive was asked for what it claims from a position on, and nothing came of it.
    pub(super) fn doubt(&mut self, archive: MachineId, producer: MachineId, position: u64) {
        let is_our_doing = !self.has_room() || self.is_capped(producer);
        // A gateway makes no audits, so it could never restore an archive that it had discounted.
        if is_our_doing || self.role == Role::Gateway || self.claims.get(archive).is_none() {
            return;
        }
        // One claim is followed at a time.
        let (is_followed, now) = (self.unserved(archive).is_some(), self.now);
        let record = self.audits.records.entry(archive).or_default();
        record.unserved.take_if(|_| !is_followed);
        let it = record.unserved.get_or_insert(Unserved { producer, position, times: 0, last_asked: now });
        if (it.producer, it.position) == (producer, position) {
            (it.times, it.last_asked) = (it.times.saturating_add(1), now);
        }
        let has_failed = it.times >= EMPTY_ANSWERS;
        record.recheck_at.get_or_insert(self.now + RECHECK);
        if has_failed {
            record.passes = 0;
            self.discount(archive);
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
