//! Objects of which no archive has a copy, and that an operator has given up on.
//!
//! Their batches stay listed, so they would hold the alarm up for ever, and hide the next loss behind
//! it. Writing them off is this node's own affair. It ends by itself if a copy turns up.

use std::collections::BTreeMap;
use std::ops::Range;

use blindmesh_seal::{BatchId, BatchRef, MachineId};
use blindmesh_store::{Band, Run, Shelf};
use rangemap::RangeSet;

use super::last_runs::LastRuns;
use super::unlisted::UnlistedObjects;
use super::{Census, Snapshot, Vanished};
use crate::cx::Cx;
use crate::follower::{Claims, producers};
use crate::wire::{Lacked, Summary};

const LOST_FILE: &str = "lost";
const GIVEN_UP_FILE: &str = "given-up";

#[derive(Default)]
pub(crate) struct Lost {
    /// The listed runs that have been written off, by producer.
    runs: BTreeMap<MachineId, Vec<Run>>,
    unlisted: UnlistedObjects,
    pub(super) last_runs: LastRuns,
    /// What this archive once held and at the last write-off neither had nor could fetch. It may not list that any more.
    given_up: Vec<Lacked>,
}

impl Lost {
    pub fn load(cx: &mut Cx) -> Self {
        Self {
            runs: cx.load_state(LOST_FILE),
            unlisted: UnlistedObjects::load(cx),
            last_runs: LastRuns::load(cx),
            given_up: cx.load_state(GIVEN_UP_FILE),
        }
    }

    /// Remembers what a census has counted, in case it is lost before it is listed.
    pub fn observe(&mut self, cx: &mut Cx, census: &Census) {
        self.unlisted.observe(census);
        self.unlisted.forget_listed(cx, census);
    }

    /// Saves that.
    pub fn save_unlisted(&self, cx: &mut Cx) {
        self.unlisted.save(cx);
    }

    /// Notes what a lazy laptop would otherwise forget of some producers along with the claims.
    pub fn remember(&mut self, cx: &Cx, claims: &Claims, producers: Vec<MachineId>) {
        for producer in producers {
            let runs = Snapshot::of(cx, claims, self).last_runs(producer);
            self.last_runs.set(producer, runs);
        }
    }

    pub fn save_remembered(&mut self, cx: &mut Cx, summary: Summary) {
        self.last_runs.summary = summary;
        self.last_runs.save(cx);
        self.unlisted.save(cx);
    }

    fn of(&self, producer: MachineId) -> &[Run] {
        self.runs.get(&producer).map_or(&[], Vec::as_slice)
    }

    /// Writes off every object that has no copy, here or on any live archive.
    pub fn write_off(&mut self, cx: &mut Cx, claims: &Claims) {
        for producer in cx.store.producers().collect::<Vec<_>>() {
            for gone in Snapshot::of(cx, claims, self).without_copies(producer) {
                self.runs.entry(producer).or_default().push(gone);
            }
        }
        cx.save_state(LOST_FILE, &self.runs);
        self.unlisted.write_off(cx, claims);
        self.given_up = cx.store.no_longer_held();
        self.given_up.retain(|&(producer, gone)| !claims.will_mend(producer, gone));
        cx.save_state_if_changed(GIVEN_UP_FILE, &self.given_up);
    }

    /// Takes back what live archives have again.
    pub fn reinstate(&mut self, cx: &mut Cx, claims: &Claims) {
        let snapshot = Snapshot::of(cx, claims, self);
        self.runs = self.runs.keys().map(|&id| (id, snapshot.still_lost(id))).collect();
        cx.save_state_if_changed(LOST_FILE, &self.runs);
    }
}

impl Snapshot<'_> {
    /// The objects that three archives had, that none has now, and that were never listed here.
    pub fn vanished(&self, producer: MachineId) -> Vanished {
        self.lost.unlisted.vanished(self.store, self.claims, producer)
    }

    /// How many objects are written off, listed or not.
    pub fn written_off_objects(&self) -> u64 {
        producers(self.roster).map(|producer| self.written_off_of(producer)).fold(0, u64::saturating_add)
    }

    pub fn written_off_of(&self, producer: MachineId) -> u64 {
        let mut unlisted = self.vanished(producer).written_off;
        unlisted.extend(self.given_up_unlisted(producer));
        unlisted
            .into_iter()
            .map(|range| range.end - range.start)
            .fold(self.lost_objects(producer), u64::saturating_add)
    }

    /// What this archive has given up of all that it once held, and that nobody lists or claims any more.
    fn given_up_unlisted(&self, producer: MachineId) -> RangeSet<u64> {
        let given_up = self.lost.given_up.iter().filter(|(of, it)| *of == producer && it.is_possible());
        let mut positions = RangeSet::from_iter(given_up.map(|(_, it)| it.positions()));
        if !positions.is_empty() {
            let known =
                self.store.runs(Shelf::Listed, producer).iter().chain(self.claims.believed_runs(producer));
            known.for_each(|run| positions.remove(run.positions()));
        }
        positions
    }

    /// The listed parts that nobody has, and that are not written off yet.
    fn without_copies(&self, producer: MachineId) -> Vec<Run> {
        let mut kept = self.covers(producer);
        let ours = [self.store.runs(Shelf::Held, producer), self.lost.of(producer)].concat();
        self.place_all(producer, &ours).into_iter().for_each(|(run, positions)| kept[run].extend(positions));
        let mut gone = Vec::new();
        for (run, kept) in self.store.runs(Shelf::Listed, producer).iter().zip(kept) {
            let (kept, positions) = (RangeSet::from_iter(kept), run.positions());
            gone.extend(kept.gaps(&positions).filter_map(|gap| self.part_of(producer, run, gap)));
        }
        gone
    }

    /// Some of a run's positions, as a run of their own.
    fn part_of(&self, producer: MachineId, run: &Run, Range { start, end }: Range<u64>) -> Option<Run> {
        let ending_at = |end: u64| -> Option<BatchId> {
            let found = self.store.chain(Shelf::Listed, producer, run, end - 1..end, false, 1).ok()?;
            found.first().filter(|(batch, _)| batch.end() == end).map(|(batch, _)| batch.id)
        };
        let base = if start == run.start { run.base } else { Some(ending_at(start)?) };
        Some(Run { start, end, base, tip: ending_at(end)? })
    }

    fn still_lost(&self, producer: MachineId) -> Vec<Run> {
        let covers = self.covers(producer);
        let is_back = |(run, at): (usize, Range<u64>)| {
            covers[run].iter().any(|cover| cover.start < at.end && at.start < cover.end)
        };
        let still_lost = |run: &&Run| !self.parts_of(producer, run).into_iter().any(is_back);
        self.lost.of(producer).iter().filter(still_lost).copied().collect()
    }

    /// What is left of each listed run, and which run that is, once the lost parts are cut out.
    pub(super) fn unlost_runs(&self, producer: MachineId) -> Vec<(usize, Run)> {
        let mut left: Vec<_> = self.store.runs(Shelf::Listed, producer).iter().copied().enumerate().collect();
        for lost in self.lost.of(producer) {
            for (of, cut) in self.parts_of(producer, lost) {
                let mut pieces = Vec::new();
                for (index, run) in left {
                    if index == of && run.start < cut.end && cut.start < run.end {
                        pieces.extend(lost.base.map(|tip| (index, Run { end: cut.start, tip, ..run })));
                        pieces.push((index, Run { start: cut.end, base: Some(lost.tip), ..run }));
                    } else {
                        pieces.push((index, run));
                    }
                }
                pieces.retain(|(_, run)| run.start < run.end);
                left = pieces;
            }
        }
        left
    }

    /// How many listed objects are written off. One that has a twin in another batch is not lost.
    pub(super) fn lost_objects(&self, producer: MachineId) -> u64 {
        if self.lost.of(producer).is_empty() {
            return 0;
        }
        let left = self.unlost_runs(producer).into_iter().map(|(_, run)| run.end - run.start);
        self.store.objects(Shelf::Listed, producer).saturating_sub(left.sum())
    }

    /// The stretches that this archive once held and now lacks, but for those that are written off.
    pub fn no_longer_held(&self) -> Vec<Lacked> {
        let mut stretches = self.store.no_longer_held();
        stretches.retain(|(producer, gone)| !self.is_given_up(*producer, gone));
        stretches
    }

    /// Whether only a scrub could bring some of those back: no live archive has them, and no salvage is trying for them.
    pub fn is_last_to_have_held(&self) -> bool {
        let mut stretches = self.no_longer_held();
        stretches.retain(|&(producer, gone)| !self.claims.may_have_live_copies(producer, gone));
        let damaged = if stretches.is_empty() { Vec::new() } else { self.store.damaged() };
        stretches.iter().any(|(producer, gone)| {
            let salvaged =
                damaged.iter().filter(|batch| batch.producer == *producer).map(BatchRef::positions);
            RangeSet::from_iter(salvaged).gaps(&gone.positions()).next().is_some()
        })
    }

    pub fn is_given_up(&self, producer: MachineId, gone: &Band) -> bool {
        let mut given_up = self.lost.given_up.iter();
        given_up.any(|(of, it)| *of == producer && it.contains(gone))
    }

    /// Whether this disk's lack of a batch is no longer damage. One that went with its segment is not even listed.
    pub fn is_damage_written_off(&self, batch: &BatchRef) -> bool {
        let positions = batch.positions();
        let is_claimed = |run: &Run| run.start < positions.end && positions.start < run.end;
        self.is_written_off(batch)
            || self.is_given_up(batch.producer, &batch.positions().into())
                && !self.claims.believed_runs(batch.producer).any(is_claimed)
    }

    pub fn is_written_off(&self, batch: &BatchRef) -> bool {
        let own = Run { start: batch.first, end: batch.end(), base: None, tip: batch.id };
        let lost = self.lost.of(batch.producer).iter().filter(|run| run.positions().contains(&batch.first));
        // A fork can bring other objects to the same positions.
        lost.flat_map(|run| self.parts_of(batch.producer, run)).any(|(run, positions)| {
            positions.contains(&batch.first)
                && self.parts_of(batch.producer, &own).first().is_some_and(|(other, _)| *other == run)
        })
    }
}
