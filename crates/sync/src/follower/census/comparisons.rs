//! Finding where another archive's run has other objects than ours, and telling those who count copies by position.
//!
//! Whoever holds a position takes every side of a fork there, so as a rule this finds nothing. But that takes room and time.
//! Of two runs that overlap, one ends inside the other, and the holder of the longer sees in its own index that the two
//! differ. It asks for single batches to learn whether they are only twins, and halves its way back to where they part.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use blindmesh_seal::{Batch, MachineId, ObjectId};
use blindmesh_store::{Run, Shelf};
use rangemap::RangeSet;

use super::twins::objects_at;
use super::{Census, Lost, Snapshot};
use crate::Now;
use crate::chores::{Backlog, Slice};
use crate::cx::Cx;
use crate::follower::Claims;
use crate::follower::forks::ForkLimits;
use crate::limits::{DIVERGENCES_PER_PRODUCER, RECEIPTS_DUE};
use crate::news::News;
use crate::query::Asker;
use crate::wire::{Divergence, Query, Reply};

/// Most twins and forks have spread by then. It is also the pause after a question that brought nothing.
const PAUSE: Duration = RECEIPTS_DUE;
/// An archive may have shown us our own side. So another is drawn after this long, and can only add to what was found.
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(600);

#[derive(Default)]
pub(crate) struct Comparisons {
    by_producer: BTreeMap<MachineId, Vec<Comparison>>,
    /// When to look at each producer's claims next.
    due: BTreeMap<MachineId, Now>,
    /// Those whose time has come.
    backlog: Backlog,
    /// The question that each archive has yet to answer.
    open: BTreeMap<MachineId, Question>,
}

struct Comparison {
    /// What is known so far. It has no positions until the last objects have been seen to differ.
    found: Divergence,
    other: Run,
    /// The objects just before this position were the same.
    same_until: u64,
    began: Now,
}

struct Question {
    producer: MachineId,
    pair: (Run, Run),
    position: u64,
}

impl Comparisons {
    /// These producers' claims may have changed.
    pub fn observe(&mut self, cx: &Cx, claims: &Claims, census: &Census) {
        for &producer in census.keys().filter(|&&it| !claims.runs(cx.me(), it).is_empty()) {
            let due = self.due.entry(producer).or_insert(Now::MAX);
            *due = (cx.now + PAUSE).min(*due);
        }
    }

    /// Looks at the producers that are due. Gives those of which we now have something else to tell, with that.
    pub(in crate::follower) fn tick(
        &mut self,
        cx: &mut Cx,
        claims: &Claims,
        lost: &Lost,
        limits: &ForkLimits,
        slice: &Slice,
    ) -> Vec<(MachineId, Vec<Divergence>)> {
        let (mut backlog, mut news) = (std::mem::take(&mut self.backlog), Vec::new());
        backlog.extend(self.due.extract_if(.., |_, at| *at <= cx.now).map(|(producer, _)| producer));
        slice.work_off(&mut backlog, |lot| news.extend(self.compare(cx, claims, lost, limits, lot)));
        self.backlog = backlog;
        news
    }

    pub fn is_under_way(&self) -> bool {
        !self.backlog.is_empty()
    }

    fn compare(
        &mut self,
        cx: &mut Cx,
        claims: &Claims,
        lost: &Lost,
        limits: &ForkLimits,
        producers: Vec<MachineId>,
    ) -> Vec<(MachineId, Vec<Divergence>)> {
        let (now, mut news) = (cx.now, Vec::new());
        for producer in producers {
            // Archives differ for good in which of a thief's forks they have.
            let pairs = if limits.contains(producer) {
                Vec::new()
            } else {
                Snapshot::of(cx, claims, lost).unlike_runs(producer)
            };
            let mut earlier = self.by_producer.remove(&producer).unwrap_or_default();
            let ours = cx.store.runs(Shelf::Listed, producer);
            let all =
                Vec::from_iter(pairs.into_iter().map(|it| Comparison::resume(now, &mut earlier, ours, it)));
            let found = Vec::from_iter(all.iter().filter(|it| it.differs()).map(|it| it.found.clone()));
            if claims.get(cx.me()).is_some_and(|it| it.divergences(producer) != found) {
                news.push((producer, found));
            }
            if !all.is_empty() {
                let is_settled = all.iter().all(|it| it.next_position().is_none());
                self.due.insert(producer, now + if is_settled { ASK_AGAIN_AFTER } else { PAUSE });
                self.by_producer.insert(producer, all);
                self.ask(cx, claims, producer);
            }
        }
        news
    }

    fn ask(&mut self, cx: &mut Cx, claims: &Claims, producer: MachineId) {
        for comparison in self.by_producer.get(&producer).into_iter().flatten() {
            let pair @ (own, run) = comparison.pair();
            let is_asked = self.open.values().any(|it| it.pair == pair);
            let Some(position) = comparison.next_position().filter(|_| !is_asked) else { continue };
            let free = claims
                .live_runs(producer)
                .filter(|(it, runs)| runs.contains(&run) && !self.open.contains_key(it));
            let free = Vec::from_iter(free.filter_map(|(it, _)| Some((it, cx.conns.to_archive(it)?))));
            let Some(&(archive, conn)) = cx.random_choice(&free) else { continue };
            // If ours is cold, the disk fetches it meanwhile.
            own_object(cx, producer, &own, position);
            self.open.insert(archive, Question { producer, pair, position });
            let query = Query::Batches { producer, run, positions: position..position + 1 };
            cx.tell(News::Ask { conn, asker: Asker::Comparison(archive), query });
        }
    }

    pub fn on_reply(&mut self, cx: &mut Cx, claims: &Claims, archive: MachineId, reply: Option<Reply>) {
        let Some(Question { producer, pair, position }) = self.open.remove(&archive) else { return };
        let Some(all) = self.by_producer.get_mut(&producer) else { return };
        let Some(comparison) = all.iter_mut().find(|it| it.pair() == pair) else { return };
        let theirs = reply.and_then(|reply| object_in(cx, producer, reply, position));
        let Some((ours, theirs)) = own_object(cx, producer, &pair.0, position).zip(theirs) else { return };
        if ours == theirs {
            comparison.same_until = position + 1;
        } else {
            comparison.found.start = position;
        }
        if comparison.next_position().is_none() {
            self.due.insert(producer, cx.now);
        }
        self.ask(cx, claims, producer);
    }
}

impl Comparison {
    /// Goes on from what an `earlier` one has found of these two runs, of which the first is one of `ours`.
    fn resume(now: Now, earlier: &mut Vec<Self>, ours: &[Run], (own, other): (Run, Run)) -> Self {
        let (start, end) = (own.start.max(other.start), own.end.min(other.end));
        let found = Divergence { own, other: other.tip, start: end, end };
        let mut new = Self { found, other, same_until: start, began: now };
        let is_of_these = |it: &mut Self| it.other.tip == other.tip && it.found.own_among(ours) == Some(own);
        if let Some(old) = earlier.extract_if(.., is_of_these).next() {
            if old.differs() {
                new.found.start = old.found.start.clamp(start, end);
            }
            if now < old.began + ASK_AGAIN_AFTER && old.found.own.start.max(old.other.start) == start {
                (new.same_until, new.began) = (old.same_until, old.began);
            }
        }
        new
    }

    fn pair(&self) -> (Run, Run) {
        (self.found.own, self.other)
    }

    fn differs(&self) -> bool {
        !self.found.positions().is_empty()
    }

    /// The last position first, since twins are the same there too.
    fn next_position(&self) -> Option<u64> {
        let unknown = self.same_until..self.found.start;
        let position = if self.differs() { unknown.start.midpoint(unknown.end) } else { unknown.end - 1 };
        unknown.contains(&position).then_some(position)
    }
}

impl Snapshot<'_> {
    /// Runs of ours, each with that of an archive which claims its positions and lacks its batches.
    fn unlike_runs(&self, producer: MachineId) -> Vec<(Run, Run)> {
        let believed = self.claims.claimers_of(producer).filter(|(_, it)| !it.is_discounted);
        let mut lists = BTreeSet::from_iter(believed.map(|(_, it)| it.list.runs(producer)));
        let ours = self.store.runs(Shelf::Listed, producer);
        lists.remove(ours);
        // Each list's first pair goes before any list's second, so that a liar's cannot keep the others out.
        let mut places = BTreeMap::new();
        for runs in lists {
            for (place, pair) in self.unlike_in(producer, runs).into_iter().enumerate() {
                places.entry(pair).and_modify(|it| *it = place.min(*it)).or_insert(place);
            }
        }
        let mut pairs = Vec::from_iter(places.keys().copied());
        pairs.sort_by_key(|pair| places[pair]);
        pairs.truncate(DIVERGENCES_PER_PRODUCER);
        pairs
    }

    fn unlike_in(&self, producer: MachineId, runs: &[Run]) -> Vec<(Run, Run)> {
        let (mut placed, claimed) =
            (self.place_all(producer, runs), RangeSet::from_iter(runs.iter().map(Run::positions)));
        let mut pairs = Vec::new();
        for (index, &own) in self.store.runs(Shelf::Listed, producer).iter().enumerate() {
            let lacked =
                RangeSet::from_iter(placed.remove(&index).unwrap_or_default().gaps(&own.positions()));
            if pairs.len() < DIVERGENCES_PER_PRODUCER && lacked.iter().any(|it| claimed.overlaps(it)) {
                pairs.extend(runs.iter().filter(|it| lacked.overlaps(&it.positions())).map(|&it| (own, it)));
            }
        }
        pairs
    }
}

fn own_object(cx: &mut Cx, producer: MachineId, run: &Run, position: u64) -> Option<ObjectId> {
    let objects = objects_at(&mut cx.store.holdings(), producer, run, &(position..position + 1), &mut 1);
    objects.first().map(|&(_, id)| id)
}

fn object_in(cx: &Cx, producer: MachineId, reply: Reply, position: u64) -> Option<ObjectId> {
    let Reply::Batches(batches) = reply else { return None };
    let batch = Batch::verify(cx.roster.mesh(), batches.into_iter().next()?).ok()?;
    let (_, item) = (batch.first()..).zip(batch.items()).find(|&(at, _)| at == position)?;
    (batch.producer() == producer).then_some(item.id)
}
