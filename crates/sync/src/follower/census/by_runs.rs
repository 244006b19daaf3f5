//! The census of a lazy laptop, and of an archive outside its share. Each has the archives' runs and few of their batches.
//!
//! It counts by position and by [layer](Layers). Runs cannot tell a fork from twins, so each archive says which its own are
//! ([`Overlaps`]). A fork of which no archive has both sides shows once its holders have compared their runs, and told of it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use blindmesh_roster::Tip;
use blindmesh_seal::{LOSS_LOG, MachineId};
use blindmesh_store::{Band, Layers, Run, Shelf};
use rangemap::{RangeMap, RangeSet};

use super::twins::take_off_the_safest;
use super::{Snapshot, Stretch};
use crate::follower::Claimant;
use crate::follower::need::depths;
use crate::follower::share::stretches;
use crate::limits::COPIES;

/// A run whose tip has yet to be found on enough of the other archives' chains.
#[derive(Clone, Debug)]
pub struct Unplaced {
    /// Whose run it is.
    pub producer: MachineId,
    /// The run.
    pub run: Run,
    /// Archives that claim its last position, each with the run in which it does.
    pub candidates: Vec<(MachineId, Run)>,
}

/// How many objects these are. A log of losses has none.
pub(in crate::follower) fn count(layers: &Layers) -> u64 {
    layers.bands().fold(0, |sum, band| sum.saturating_add(objects_at(&band.positions())))
}

fn objects_at(positions: &Range<u64>) -> u64 {
    positions.end.min(LOSS_LOG).saturating_sub(positions.start)
}

impl Snapshot<'_> {
    pub fn counts_by_runs(&self) -> bool {
        self.is_lazy || self.is_partial
    }

    /// Every object that these archives claim.
    fn claimed(&self, producer: MachineId, is_meant: impl Fn(MachineId, &Claimant) -> bool) -> Layers {
        let (mut layers, mut seen) = (Layers::default(), BTreeSet::new());
        let meant =
            || self.claims.claimers_of(producer).filter(|&(archive, holder)| is_meant(archive, holder));
        for (_, holder) in meant() {
            let (runs, rivals) = (holder.list.runs(producer), holder.rivals(producer));
            if seen.insert((runs, rivals)) {
                let most = Layers::at_most(runs);
                layers.extend(
                    Layers::flat(runs).bands().chain(rivals.iter().copied().filter(|&it| most.has(it))),
                );
            }
            for told in holder.divergences(producer).iter().filter(|it| it.own_among(runs).is_some()) {
                let others =
                    meant().flat_map(|(_, it)| it.list.runs(producer)).filter(|it| it.tip == told.other);
                layers.extend(others.map(|it| Band::new(told.start.max(it.start)..told.end.min(it.end), 1)));
            }
        }
        layers
    }

    /// Every object that is claimed, is listed here, or was once counted on three archives, unless it is written off.
    pub fn known(&self, producer: MachineId) -> Layers {
        let mut known = self.claimed(producer, |_, holder| holder.is_believed());
        let unlost = Vec::from_iter(self.unlost_runs(producer).into_iter().map(|(_, run)| run));
        known.extend(Layers::of(&unlost, Some(&self.store.layers(Shelf::Listed, producer))).bands());
        known.extend(self.vanished(producer).counted.into_iter().map(Band::from));
        known
    }

    /// How many objects of a producer this node knows of.
    pub fn known_objects(&self, producer: MachineId) -> u64 {
        let listed = self.store.objects(Shelf::Listed, producer);
        if self.counts_by_runs() {
            listed.max(count(&self.known(producer)).saturating_sub(self.repeated(producer)))
        } else {
            listed
        }
    }

    /// A producer's runs, as far as this node knows them.
    pub fn known_runs(&self, producer: MachineId) -> Vec<Run> {
        if self.counts_by_runs() {
            self.last_runs(producer)
        } else {
            self.store.runs(Shelf::Listed, producer).to_vec()
        }
    }

    /// How many objects live archives have of a producer, between them.
    pub(super) fn live_objects(&self, producer: MachineId) -> u64 {
        count(&self.claimed(producer, |_, holder| holder.counts())).saturating_sub(self.repeated(producer))
    }

    /// How many objects stand at a second position too. One archive may lie, so this is the second greatest count.
    fn repeated(&self, producer: MachineId) -> u64 {
        let live = self.claims.claimers_of(producer).filter(|(_, holder)| holder.counts());
        let mut counts = Vec::from_iter(live.map(|(_, holder)| holder.repeated(producer)));
        counts.sort_unstable();
        match counts[..] {
            [.., second, _] => second,
            [only] if only > 0 && self.claims.live() == 1 => only,
            _ => 0,
        }
    }

    /// Splits objects where the number of these live archives that claim them changes, and gives that number.
    fn copies_of(
        &self,
        producer: MachineId,
        objects: &Layers,
        counts: impl Fn(MachineId) -> bool,
    ) -> Vec<(Range<u64>, usize)> {
        // Most archives say the same, and a census holds up every connection.
        let mut claimers = BTreeMap::<&[Run], usize>::new();
        for (_, runs) in self.claims.live_runs(producer).filter(|&(archive, _)| counts(archive)) {
            *claimers.entry(runs).or_default() += 1;
        }
        let mut covers = BTreeMap::<u8, Vec<Range<u64>>>::new();
        for (runs, archives) in claimers {
            for band in Layers::at_most(runs).bands() {
                covers
                    .entry(band.layer())
                    .or_default()
                    .extend(std::iter::repeat_n(band.positions(), archives));
            }
        }
        let (sides, mut parts) = (self.copies_of_sides(producer, counts), Vec::new());
        for band in objects.bands() {
            let within = band.positions();
            for gap in sides.gaps(&within) {
                parts.extend(depths(gap, covers.get(&band.layer()).into_iter().flatten().cloned()));
            }
            for (positions, &(most, fewest)) in sides.overlapping(&within) {
                let copies = if band.layer() == 0 { most } else { fewest };
                parts.push((positions.start.max(within.start)..positions.end.min(within.end), copies));
            }
        }
        parts
    }

    /// Where holders have told of a fork, the most and the fewest copies that a side has on these live archives.
    /// An archive leaves out its own side, which it counts by its batches.
    fn copies_of_sides(
        &self,
        producer: MachineId,
        counts: impl Fn(MachineId) -> bool,
    ) -> RangeMap<u64, (usize, usize)> {
        let mut sides = RangeMap::new();
        if self.claims.claimers_of(producer).all(|(_, it)| it.divergences(producer).is_empty()) {
            return sides;
        }
        let ours = if self.is_partial { self.store.runs(Shelf::Listed, producer) } else { &[] };
        for stretch in stretches::of(self.claims, producer) {
            if stretch
                .side
                .is_some_and(|side| side.iter().all(|&(_, tip)| ours.iter().all(|it| it.tip != tip)))
            {
                let copies =
                    stretch.holders.iter().filter(|&&it| self.claims.counts(it) && counts(it)).count();
                let (most, fewest) = sides.get(&stretch.positions.start).copied().unwrap_or((0, usize::MAX));
                sides.insert(stretch.positions, (copies.max(most), copies.min(fewest)));
            }
        }
        sides
    }

    pub(super) fn stretches_by_runs(&self, producer: MachineId) -> Vec<Stretch> {
        self.stretches_of(producer, &self.known(producer), self.repeated(producer))
    }

    /// The same for what an archive that keeps a share does not list.
    pub(super) fn unlisted_by_runs(&self, producer: MachineId) -> Vec<Stretch> {
        let listed = self.store.layers(Shelf::Listed, producer);
        let repeated_here = count(&listed).saturating_sub(self.store.objects(Shelf::Listed, producer));
        let repeated = self.repeated(producer).saturating_sub(repeated_here);
        self.stretches_of(producer, &self.known(producer).without(&listed), repeated)
    }

    fn stretches_of(&self, producer: MachineId, objects: &Layers, repeated: u64) -> Vec<Stretch> {
        let stretch = |(positions, copies): (Range<u64>, usize)| {
            let accounts = positions.end - positions.start - objects_at(&positions);
            Stretch { positions, copies, is_listed: false, twins: accounts }
        };
        let mut stretches =
            Vec::from_iter(self.copies_of(producer, objects, |_| true).into_iter().map(stretch));
        // They are live archives' word, so they take nothing off what no live archive has.
        take_off_the_safest(stretches.iter_mut().filter(|it| it.copies > 0), repeated);
        stretches
    }

    /// What [`resting_on`](Self::resting_on) gives for one producer.
    pub(super) fn resting_by_runs(&self, producer: MachineId, archives: &[MachineId]) -> RangeSet<u64> {
        let is_any_dark = archives.iter().any(|&archive| !self.claims.counts(archive));
        let theirs = if is_any_dark {
            self.known(producer)
        } else {
            self.claimed(producer, |archive, _| archives.contains(&archive))
        };
        let copies =
            self.copies_of(producer, &theirs, |archive| self.keeps_copies_without(archives, archive));
        let scarce =
            copies.into_iter().filter(|&(_, copies)| copies < COPIES).map(|(positions, _)| positions);
        // By its positions, one side of a fork would pass for a copy of the other.
        let unplaced = self.unplaced_of(producer, archives).into_iter().map(|it| it.run.end - 1..it.run.end);
        scarce.chain(unplaced).collect()
    }

    /// The runs of these archives that are not known to be on three of the others.
    pub fn unplaced_of(&self, producer: MachineId, archives: &[MachineId]) -> Vec<Unplaced> {
        let believed = archives.iter().filter(|&&archive| self.claims.is_believed(archive));
        let runs =
            BTreeSet::from_iter(believed.flat_map(|&archive| self.claims.runs(archive, producer)).copied());
        runs.into_iter().filter_map(|run| self.unplaced_part(producer, run, archives)).collect()
    }

    /// A tip counts only as far back as the run that has it. An archive that filled up may have the tip alone.
    fn unplaced_part(&self, producer: MachineId, mut run: Run, leaving: &[MachineId]) -> Option<Unplaced> {
        loop {
            let (mut copies, mut candidates) = (Vec::new(), Vec::new());
            for (archive, theirs) in self.claims.live_runs(producer) {
                if !self.keeps_copies_without(leaving, archive) {
                    continue;
                }
                let over = theirs.iter().copied().filter(|it| it.positions().contains(&(run.end - 1)));
                let holding = over
                    .clone()
                    .filter(|it| it.tip == run.tip || self.claims.has_shown(archive, run.tip, it));
                match holding.max_by_key(|it| (it.tip == run.tip, it.start)) {
                    Some(copy) => copies.push(copy),
                    None => candidates.extend(over.map(|it| (archive, it))),
                }
            }
            copies.sort_unstable_by_key(|it| it.start);
            let Some(shortest) = copies.get(COPIES - 1) else {
                return Some(Unplaced { producer, run, candidates });
            };
            let tip = shortest.base.filter(|_| shortest.start > run.start)?;
            run = Run { end: shortest.start, tip, ..run };
        }
    }

    /// How many of the objects that are known and not listed lie behind these tips, and how many do not.
    /// It goes by their positions. The second side of a fork is trusted if an archive has two runs there that end in such tips,
    /// or if every run there does. Whoever has only a piece of the log has a run that ends elsewhere.
    pub fn split_unlisted(&self, producer: MachineId, tips: &[Tip]) -> (u64, u64) {
        let mut known = self.known(producer);
        known.extend(Layers::flat(&self.last_runs(producer)).bands());
        let unlisted = known.without(&self.store.layers(Shelf::Listed, producer));
        let behind =
            RangeSet::from_iter(tips.iter().map(|tip| tip.start..tip.end).filter(|it| !it.is_empty()));
        let untrusted =
            self.claims.believed_runs(producer).filter(|run| tips.iter().all(|tip| tip.id != run.tip));
        let untrusted = RangeSet::from_iter(untrusted.map(Run::positions));
        let (mut suspect, mut shown) = (Layers::default(), Layers::default());
        for (_, holder) in self.claims.claimers_of(producer).filter(|(_, it)| it.is_believed()) {
            let runs = holder.list.runs(producer).iter().copied();
            let trusted = Vec::from_iter(runs.filter(|run| tips.iter().any(|tip| tip.id == run.tip)));
            shown.extend(Layers::at_most(&trusted).bands().filter(|band| band.layer() > 0));
        }
        for band in unlisted.without(&shown).bands() {
            if band.layer() > 0 && untrusted.overlaps(&band.positions()) {
                suspect.extend([band]);
            } else {
                suspect.extend(behind.gaps(&band.positions()).map(|gap| Band::new(gap, band.layer())));
            }
        }
        let (suspect, trusted) = (count(&suspect), count(&unlisted).saturating_sub(count(&suspect)));
        (trusted, suspect)
    }
}
