//! Seeing that an announcement covers a publisher's run, on an archive that lacks the batches between their tips.
//!
//! With shares no archive need have all of a log. Two things then link the tips. A publisher says which of its runs follow each
//! other, and its word will do, since the answer is only for itself. And any one holder can show the batches, whose hashes need no trust.

use std::collections::BTreeMap;
use std::time::Duration;

use blindmesh_seal::{Batch, BatchId, LOSS_LOG, MachineId, MeshId};
use blindmesh_store::Run;
use bytes::Bytes;

use super::{Book, View};
use crate::Now;
use crate::cx::Cx;
use crate::limits::{AWAITED_RUNS, HEDGE};
use crate::news::News;
use crate::query::Asker;
use crate::wire::{Query, Reply};

/// A walk that outlasts one wait goes on at the next, if that comes within this time.
const KEPT_FOR: Duration = Duration::from_secs(600);
/// How many questions are open at once, for all producers.
const AT_ONCE: usize = 32;
/// An archive that has shown nothing is not asked again for this long.
const REST: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Ancestry {
    traces: BTreeMap<MachineId, Trace>,
    /// When each question was put, by producer and archive.
    open: BTreeMap<(MachineId, MachineId), Now>,
}

/// What has been learnt of one producer's chains.
#[derive(Default)]
struct Trace {
    /// The oldest first.
    walks: Vec<Walk>,
    resting_until: BTreeMap<MachineId, Now>,
    used_at: Now,
}

/// The way back from an announcement's tip to the end of an awaited run.
struct Walk {
    awaited: Run,
    announced: BatchId,
    /// The announced run, as far as it has yet to be walked. So it is announced too.
    rest: Run,
}

impl Walk {
    fn is_over(&self) -> bool {
        self.rest.end <= self.awaited.end
    }

    fn has_proved(&self, run: &Run) -> bool {
        self.rest.start <= run.start && (self.rest.end, self.rest.tip) == (run.end, run.tip)
    }
}

impl Ancestry {
    /// Those of a publisher's runs that the book is not known to cover.
    pub fn uncovered(&self, cx: &Cx, book: &Book, producer: MachineId, runs: &[Run]) -> Vec<Run> {
        let walks = self.traces.get(&producer).map_or(&[][..], |it| &it.walks);
        let is_covered = |run: Run| {
            walks.iter().any(|it| it.has_proved(&run)) || book.covers(producer, &run, cx.roster, &cx.store)
        };
        runs.iter().copied().filter(|&run| !continuations(run, runs).any(is_covered)).collect()
    }

    /// Asks for the batches that could show one of those to be covered.
    pub fn pursue(&mut self, cx: &mut Cx, view: View, book: &Book, producer: MachineId, runs: &[Run]) {
        let asked_at = self.open.iter().filter(|((of, _), _)| *of == producer).map(|(_, &at)| at).max();
        if asked_at.is_some_and(|at| !cx.is_due(at + HEDGE)) {
            return;
        }
        for run in self.uncovered(cx, book, producer, runs) {
            if self.open.len() >= AT_ONCE || !book.of(producer).iter().any(|it| it.outgrows(&run)) {
                continue;
            }
            let trace = self.traces.entry(producer).or_default();
            trace.used_at = cx.now;
            trace.resting_until.retain(|_, until| cx.now < *until);
            let Some(&Walk { awaited, rest, .. }) = trace.walk_to(book, producer, run, runs) else {
                continue;
            };
            let claims = view.follower.claims();
            let holders = claims.live_runs(producer).filter_map(|(archive, runs)| {
                let is_free = !trace.resting_until.contains_key(&archive)
                    && !self.open.contains_key(&(producer, archive));
                let has_it = runs.iter().any(|it| it.positions().contains(&(rest.end - 1)));
                let conn = cx.conns.to_archive(archive).filter(|_| is_free && has_it)?;
                let open = cx.conns.get(conn)?;
                Some((claims.is_last_choice(cx, open), open.rtt, archive, conn))
            });
            let Some((.., archive, conn)) = holders.min() else { continue };
            self.open.insert((producer, archive), cx.now);
            let query = Query::Batches { producer, run: rest, positions: awaited.end..rest.end };
            cx.tell(News::Ask { conn, asker: Asker::Ancestry { producer, archive }, query });
            return cx.wake_by(cx.now + HEDGE);
        }
    }

    pub fn on_reply(&mut self, cx: &mut Cx, producer: MachineId, archive: MachineId, reply: Option<Reply>) {
        self.open.remove(&(producer, archive));
        let Some(trace) = self.traces.get_mut(&producer) else { return };
        let batches = if let Some(Reply::Batches(batches)) = reply { batches } else { Vec::new() };
        let mut has_helped = false;
        for batch in batches.into_iter().map_while(|bytes| read_batch(cx.roster.mesh(), bytes)) {
            for walk in trace
                .walks
                .iter_mut()
                .filter(|it| !it.is_over() && (it.rest.end, it.rest.tip) == (batch.end(), batch.id()))
            {
                has_helped = true;
                walk.rest = match batch.prev() {
                    Some(tip) => Run { end: batch.first(), tip, ..walk.rest },
                    None => Run { end: 0, ..walk.rest },
                };
            }
        }
        if !has_helped {
            trace.resting_until.insert(archive, cx.now + REST);
        }
        cx.wake_by(cx.now);
    }

    pub fn keep_house(&mut self, now: Now) {
        self.traces.retain(|_, trace| now < trace.used_at + KEPT_FOR);
    }
}

impl Trace {
    /// The walk that is under way for a run, or else the shortest that has not been tried.
    fn walk_to(&mut self, book: &Book, producer: MachineId, run: Run, runs: &[Run]) -> Option<&Walk> {
        let is_under_way = |it: &Walk| !it.is_over() && continuations(run, runs).any(|run| run == it.awaited);
        if let Some(index) = self.walks.iter().position(is_under_way) {
            return self.walks.get(index);
        }
        let walks = book.of(producer).iter().flat_map(|it| {
            let within = continuations(run, runs).take_while(|run| it.outgrows(run));
            within.map(|awaited| Walk { awaited, announced: it.tip().id, rest: it.run() })
        });
        let is_new = |new: &Walk| {
            self.walks.iter().all(|it| (it.awaited, it.announced) != (new.awaited, new.announced))
        };
        let shortest = walks.filter(is_new).min_by_key(|it| it.rest.end - it.awaited.end)?;
        self.walks.drain(..self.walks.len().saturating_sub(2 * AWAITED_RUNS));
        self.walks.push(shortest);
        self.walks.last()
    }
}

/// A batch's id covers the one that it names, so its signature need not be checked. That of an early account of losses does not.
fn read_batch(mesh: MeshId, bytes: Bytes) -> Option<Batch> {
    let batch = Batch::parse_trusted(mesh, bytes.clone()).ok()?;
    if batch.end() > LOSS_LOG { Batch::verify(mesh, bytes).ok() } else { Some(batch) }
}

/// A run, and then the same with each of the `runs` that follow it.
fn continuations(run: Run, runs: &[Run]) -> impl Iterator<Item = Run> {
    std::iter::successors(Some(run), |run| {
        let next = runs.iter().find(|next| (next.start, next.base) == (run.end, Some(run.tip)))?;
        Some(Run { end: next.end, tip: next.tip, ..*run })
    })
}
