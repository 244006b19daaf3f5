//! Telling a twin from a fork before it has been fetched.
//!
//! Where three archives claim other batches than ours at the same positions, they may have the same objects. Fetching
//! those with their bodies can take hours. So a few of them are asked only what their batches list.

use std::collections::BTreeMap;
use std::ops::Range;

use blindmesh_seal::{Batch, MachineId, ObjectId};
use blindmesh_store::{Run, Shelf};
use rangemap::RangeSet;

use super::twins::{BATCHES, objects_at};
use super::{Census, Stretch};
use crate::cx::Cx;
use crate::follower::Claims;
use crate::follower::have::lacks_any;
use crate::follower::need::depths;
use crate::limits::COPIES;
use crate::news::News;
use crate::query::Asker;
use crate::wire::{ProducerRuns, Query, Reply};

/// Two of those that are asked may be slow, or lie.
const ASKED: usize = COPIES + 2;

#[derive(Default)]
pub(crate) struct Previews {
    /// For each producer that has contested positions: what each archive has shown.
    contests: BTreeMap<MachineId, BTreeMap<MachineId, Shown>>,
    /// The question that each archive has yet to answer.
    open: BTreeMap<MachineId, (MachineId, Range<u64>)>,
}

/// Like its have-list, this is only an archive's word.
#[derive(Default)]
struct Shown {
    answered: RangeSet<u64>,
    objects: BTreeMap<u64, ObjectId>,
}

impl Previews {
    /// Asks about what a census has found contested, and forgets the rest.
    pub fn observe(&mut self, cx: &mut Cx, claims: &Claims, census: &Census) {
        self.contests.retain(|producer, _| census.get(producer).is_some_and(|it| !it.contested.is_empty()));
        for (&producer, tally) in census.iter().filter(|(_, tally)| !tally.contested.is_empty()) {
            let shown = self.contests.entry(producer).or_default();
            shown.retain(|&archive, _| claims.counts(archive));
            let claimants = claims.live_runs(producer).filter_map(|(archive, runs)| {
                let is_claimant = runs.iter().any(|run| tally.contested.overlaps(&run.positions()));
                Some((archive, cx.conns.to_archive(archive).filter(|_| is_claimant)?, runs))
            });
            for (archive, conn, runs) in Vec::from_iter(claimants.take(ASKED)) {
                let unasked = shown.entry(archive).or_default().unasked(&tally.contested, runs);
                if let Some((run, positions)) = unasked.filter(|_| !self.open.contains_key(&archive)) {
                    self.open.insert(archive, (producer, positions.clone()));
                    let query = Query::Batches { producer, run, positions };
                    cx.tell(News::Ask { conn, asker: Asker::Preview(archive), query });
                }
            }
        }
    }

    /// An archive's list is about to change. Unless it only grows, what it has shown may be gone from those positions.
    pub fn on_have(&mut self, claims: &Claims, archive: MachineId, changes: &[ProducerRuns], fresh: bool) {
        for (&producer, shown) in &mut self.contests {
            let before = claims.runs(archive, producer);
            let change = changes.iter().rfind(|change| change.producer == producer);
            let after = change.map_or(if fresh { &[] } else { before }, |change| &change.runs[..]);
            if after != before && (fresh || lacks_any(after, before)) {
                shown.remove(&archive);
            }
        }
    }

    pub fn on_reply(&mut self, cx: &Cx, archive: MachineId, reply: Option<Reply>) {
        let Some((producer, asked)) = self.open.remove(&archive) else { return };
        let shown = self.contests.get_mut(&producer).and_then(|shown| shown.get_mut(&archive));
        let Some((shown, Reply::Batches(batches))) = shown.zip(reply) else { return };
        let batches = batches.into_iter().map_while(|bytes| Batch::verify(cx.roster.mesh(), bytes).ok());
        let items = |batch: Batch| Vec::from_iter((batch.first()..).zip(batch.items().map(|item| item.id)));
        let objects = batches.filter(|batch| batch.producer() == producer).flat_map(items);
        let objects: BTreeMap<_, _> = objects.filter(|(position, _)| asked.contains(position)).collect();
        // A reply goes from the last position backwards, and may end early.
        shown.answered.insert(objects.keys().next().map_or(asked.start, |&first| first)..asked.end);
        shown.objects.extend(objects);
    }

    /// Counts three copies of those of our objects that three live archives have shown, or two besides this one.
    pub(super) fn credit(
        &self,
        cx: &mut Cx,
        claims: &Claims,
        producer: MachineId,
        listed: &mut Vec<(Run, Stretch)>,
    ) {
        let Some(shown) = self.contests.get(&producer) else { return };
        let claims_it =
            |archive, at| claims.counts(archive) && claims.run_at(archive, producer, at).is_some();
        let (me, mut batches) = (cx.me(), BATCHES);
        for (run, stretch) in std::mem::take(listed) {
            let is_shown = shown.values().any(|shown| shown.answered.overlaps(&stretch.positions));
            if stretch.copies >= COPIES || !is_shown {
                listed.push((run, stretch));
                continue;
            }
            let held = cx.store.cover(Shelf::Held, producer, &run).unwrap_or_default();
            let is_safe = |&(at, id): &(u64, ObjectId)| {
                let others = shown
                    .iter()
                    .filter(|&(&archive, it)| it.objects.get(&at) == Some(&id) && claims_it(archive, at));
                let is_here = claims_it(me, at) && held.iter().any(|(_, positions)| positions.contains(&at));
                others.count() + usize::from(is_here) >= COPIES
            };
            let ours = objects_at(&mut cx.store.holdings(), producer, &run, &stretch.positions, &mut batches);
            let safe: RangeSet<_> = ours.into_iter().filter(is_safe).map(|(at, _)| at..at + 1).collect();
            for (positions, depth) in depths(stretch.positions.clone(), safe.into_iter()) {
                let copies = if depth > 0 { COPIES } else { stretch.copies };
                listed.push((run, Stretch { positions, copies, ..stretch }));
            }
        }
    }
}

impl Shown {
    /// The next of the contested positions to ask about, and the run in which the archive claims them.
    fn unasked(&self, contested: &RangeSet<u64>, runs: &[Run]) -> Option<(Run, Range<u64>)> {
        let mut gaps = contested.iter().flat_map(|positions| self.answered.gaps(positions));
        gaps.find_map(|gap| {
            let run = runs.iter().find(|run| run.start < gap.end && gap.start < run.end)?;
            Some((*run, run.start.max(gap.start)..run.end.min(gap.end)))
        })
    }
}
