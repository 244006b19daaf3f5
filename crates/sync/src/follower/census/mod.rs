//! Counting live copies, from fresh heartbeats alone. The work follows the runs, not the objects.
//!
//! `tallies` keeps the counts that still hold, `alarm` decides when too few is news, `lost` leaves out what an operator has written off, `unlisted`
//! remembers what was counted before it could be listed, `twins` counts an object in two batches once,
//! `previews` finds such before they are fetched, `comparisons` tells others of a fork, `unseen` finds one whose holders are dark, and `summary` digests the whole set.
//! A lazy laptop counts `by_runs` alone, and keeps the `last_runs` for when it has no link.

mod alarm;
mod by_runs;
mod comparisons;
mod last_runs;
mod lost;
mod previews;
mod summary;
mod tallies;
mod twins;
mod unlisted;
mod unseen;

use std::borrow::Cow;
use std::cell::LazyCell;
use std::collections::BTreeMap;
use std::ops::Range;

use blindmesh_roster::{Role, Roster};
use blindmesh_seal::{BatchRef, MachineId};
use blindmesh_store::{Run, Shelf, Store};
use rangemap::RangeSet;

pub(super) use self::alarm::Alarm;
pub use self::by_runs::Unplaced;
pub(super) use self::by_runs::count as objects_in;
pub(super) use self::comparisons::Comparisons;
pub(crate) use self::lost::Lost;
pub(super) use self::previews::Previews;
pub(super) use self::summary::LastSummary;
pub(super) use self::tallies::Tallies;
pub use self::unlisted::Vanished;
use super::have::is_within;
use super::need::{Ours, depths, shelf};
use super::{Claimant, Claims, is_lazy, is_partial, producers};
use crate::cx::Cx;
use crate::limits::COPIES;
use crate::wire::Divergence;

/// One producer's known objects, in stretches that have the same number of live copies.
#[derive(Clone)]
pub(crate) struct Tally {
    pub stretches: Vec<Stretch>,
    /// Those positions below three at which three live archives claim some batch, which may be a twin of ours.
    pub contested: RangeSet<u64>,
    /// Whether one of the stretches is an announced side of a fork that no live archive has. `None` if the index could not say.
    pub has_unseen_side: Option<bool>,
}

#[derive(Clone)]
pub(crate) struct Stretch {
    pub positions: Range<u64>,
    pub copies: usize,
    /// Whether we have the batches, or only an archive's word for them.
    pub is_listed: bool,
    /// How many of its objects another stretch counts.
    pub twins: u64,
}

impl Stretch {
    pub fn len(&self) -> u64 {
        self.positions.end - self.positions.start
    }
}

impl Tally {
    /// Each stretch, and how many objects it counts for.
    pub fn distinct_objects(&self) -> impl Iterator<Item = (&Stretch, u64)> {
        self.stretches.iter().map(|stretch| (stretch, stretch.len() - stretch.twins))
    }

    pub fn below_three(&self) -> impl Iterator<Item = &Stretch> {
        self.stretches.iter().filter(|stretch| stretch.copies < COPIES)
    }
}

/// All that a count of copies rests on.
pub(crate) struct Snapshot<'a> {
    pub role: Role,
    /// The shelf that this node fills.
    pub shelf: Shelf,
    pub is_lazy: bool,
    /// Whether this is an archive that is not meant to have everything.
    pub is_partial: bool,
    pub roster: &'a Roster,
    pub store: &'a Store,
    pub claims: &'a Claims,
    pub lost: &'a Lost,
}

/// The tally of each producer that was counted.
pub(crate) type Census = BTreeMap<MachineId, Tally>;

/// Counts some producers.
pub(super) fn take(
    cx: &mut Cx,
    claims: &mut Claims,
    lost: &Lost,
    previews: &Previews,
    producers: Vec<MachineId>,
) -> Census {
    if is_lazy(cx.role, cx.config) {
        let snapshot = Snapshot::of(cx, claims, lost);
        let tally = |producer| Tally {
            stretches: snapshot.stretches_by_runs(producer),
            contested: RangeSet::new(),
            has_unseen_side: Some(false),
        };
        return producers.into_iter().map(|producer| (producer, tally(producer))).collect();
    }
    let tally = |producer| {
        if !cx.store.runs(Shelf::Listed, producer).is_empty() {
            let has_tip = |run: &Run| cx.store.cover(Shelf::Listed, producer, run).is_some();
            claims.note_placed(producer, |runs| runs.iter().all(has_tip));
        }
        let snapshot = Snapshot::of(cx, claims, lost);
        let (mut listed, unlisted) = (snapshot.listed(producer), snapshot.unlisted(producer));
        let unseen = snapshot.unseen_sides(producer).ok();
        let has_unseen_side = unseen.as_ref().map(|sides| !sides.is_empty());
        let contested = contested(claims, producer, &listed);
        previews.credit(cx, claims, producer, &mut listed);
        twins::share_out(&mut cx.store.holdings(), producer, &mut listed);
        let stretches: Vec<_> = listed
            .into_iter()
            .map(|(_, stretch)| stretch)
            .chain(unlisted)
            .chain(unseen.into_iter().flatten())
            .collect();
        (producer, Tally { contested, stretches, has_unseen_side })
    };
    producers.into_iter().map(tally).collect()
}

fn contested(claims: &Claims, producer: MachineId, listed: &[(Run, Stretch)]) -> RangeSet<u64> {
    let scarce = listed.iter().filter(|(_, stretch)| stretch.copies < COPIES);
    let scarce: RangeSet<u64> = scarce.map(|(_, stretch)| stretch.positions.clone()).collect();
    if scarce.is_empty() {
        return scarce;
    }
    let merged = |(_, runs): (_, &[Run])| runs.iter().map(Run::positions).collect::<RangeSet<_>>();
    let claimed = depths(0..u64::MAX, claims.live_runs(producer).flat_map(merged)).into_iter();
    &scarce & &claimed.filter(|(_, claimants)| *claimants >= COPIES).map(|(positions, _)| positions).collect()
}

impl<'a> Snapshot<'a> {
    pub(super) fn of(cx: &'a Cx, claims: &'a Claims, lost: &'a Lost) -> Self {
        let (shelf, is_lazy) = (shelf(cx.role, cx.config), is_lazy(cx.role, cx.config));
        Self {
            role: cx.role,
            shelf,
            is_lazy,
            is_partial: is_partial(cx),
            roster: cx.roster,
            store: &cx.store,
            claims,
            lost,
        }
    }

    /// The positions of each producer's objects that would fall below three live copies without
    /// these archives, or further below. One that is dark may have anything.
    pub fn resting_on(&self, archives: &[MachineId]) -> BTreeMap<MachineId, RangeSet<u64>> {
        let is_any_dark = archives.iter().any(|&archive| !self.claims.counts(archive));
        let at_risk = |producer| {
            if self.is_lazy {
                return (producer, self.resting_by_runs(producer, archives));
            }
            let theirs = self.covers_by(producer, |archive| archives.contains(&archive));
            let others = self.covers_by(producer, |archive| self.keeps_copies_without(archives, archive));
            let mut at_risk = self.unlisted_resting_on(producer, archives);
            for ((run, theirs), others) in
                self.store.runs(Shelf::Listed, producer).iter().zip(theirs).zip(others)
            {
                let theirs: RangeSet<u64> = theirs.into_iter().collect();
                for (positions, copies) in depths(run.positions(), others.into_iter()) {
                    if is_any_dark && copies < COPIES {
                        at_risk.insert(positions);
                    } else if copies < COPIES {
                        at_risk.extend(&theirs & &RangeSet::from([positions]));
                    }
                }
            }
            (producer, at_risk)
        };
        producers(self.roster).map(at_risk).filter(|(_, at_risk)| !at_risk.is_empty()).collect()
    }

    fn keeps_copies_without(&self, leaving: &[MachineId], archive: MachineId) -> bool {
        !leaving.contains(&archive) && !self.claims.get(archive).is_some_and(Claimant::is_unreadable)
    }

    /// The same for what they claim beyond our list. Positions cannot tell a fork from a copy, so only an equal tip counts.
    fn unlisted_resting_on(&self, producer: MachineId, archives: &[MachineId]) -> RangeSet<u64> {
        let listed: RangeSet<_> =
            self.store.runs(Shelf::Listed, producer).iter().map(Run::positions).collect();
        let others = || {
            self.claims
                .live_runs(producer)
                .filter(|&(archive, _)| self.keeps_copies_without(archives, archive))
        };
        let believed = archives.iter().filter(|&&archive| self.claims.is_believed(archive));
        let mut at_risk = RangeSet::new();
        for run in believed.flat_map(|&archive| self.claims.runs(archive, producer)) {
            let end = self.parts_of(producer, run).last().map_or(run.end, |(_, positions)| positions.start);
            let is_copy = |other: &Run| other.tip == run.tip && other.start <= run.start;
            if run.start < end && others().filter(|(_, runs)| runs.iter().any(is_copy)).count() < COPIES {
                at_risk.extend(listed.gaps(&(run.start..end)));
                // Across a fork there is no gap.
                at_risk.insert(end - 1..end);
            }
        }
        at_risk
    }

    /// The parts of our listed runs that lie behind a run's tip, newest first. None, if we lack that tip.
    pub(super) fn parts_of(&self, producer: MachineId, run: &Run) -> Vec<(usize, Range<u64>)> {
        self.store.cover(Shelf::Listed, producer, run).unwrap_or_default()
    }

    /// For each of a producer's listed runs, the parts that live archives claim.
    fn covers(&self, producer: MachineId) -> Vec<Vec<Range<u64>>> {
        self.covers_by(producer, |_| true)
    }

    fn covers_by(&self, producer: MachineId, counts: impl Fn(MachineId) -> bool) -> Vec<Vec<Range<u64>>> {
        let live = self.claims.claimers_of(producer).filter(|&(archive, it)| it.counts() && counts(archive));
        self.covers_of(producer, live.map(|(_, it)| (it.list.runs(producer), it.divergences(producer))))
    }

    /// Like [`covers`](Self::covers), but a claim whose tip we have yet to fetch still counts as far as it did before it
    /// grew. That tip may be a twin of our newest batch, and says nothing against all the history behind them.
    fn covers_with_history(&self, producer: MachineId) -> Vec<Vec<Range<u64>>> {
        let live = self.claims.claimers_of(producer).filter(|(_, holder)| holder.counts());
        let lists: Vec<_> = live
            .map(|(_, holder)| (self.with_history(holder, producer), holder.divergences(producer)))
            .collect();
        self.covers_of(producer, lists.iter().map(|(runs, told)| (runs.as_ref(), *told)))
    }

    fn with_history(&self, holder: &'a Claimant, producer: MachineId) -> Cow<'a, [Run]> {
        let (runs, placed) = (holder.list.runs(producer), holder.placed.runs(producer));
        if runs == placed {
            return Cow::Borrowed(runs);
        }
        let is_unfetched = |run: &&Run| self.parts_of(producer, run).is_empty();
        let unfetched: Vec<_> = runs.iter().filter(is_unfetched).collect();
        let grown = placed.iter().filter(|old| unfetched.iter().any(|run| is_within(old, run)));
        runs.iter().chain(grown).copied().collect()
    }

    fn covers_of<'r>(
        &self,
        producer: MachineId,
        lists: impl Iterator<Item = (&'r [Run], &'r [Divergence])>,
    ) -> Vec<Vec<Range<u64>>> {
        let mut covers = vec![Vec::new(); self.store.runs(Shelf::Listed, producer).len()];
        // Most archives say the same, and a census holds up every connection.
        let mut claimers = BTreeMap::<_, usize>::new();
        for list in lists {
            *claimers.entry(list).or_default() += 1;
        }
        for ((runs, told), archives) in claimers {
            for (run, positions) in self.place_as_told(producer, runs, told) {
                covers[run]
                    .extend(std::iter::repeat_n(&positions, archives).flat_map(RangeSet::iter).cloned());
            }
        }
        covers
    }

    /// The stretches whose batches we have, each with its run.
    fn listed(&self, producer: MachineId) -> Vec<(Run, Stretch)> {
        let ours = self.unlost_runs(producer);
        let covers = LazyCell::new(|| self.covers_with_history(producer));
        let mut listed = Vec::new();
        for (index, run) in ours {
            let parts = depths(run.positions(), covers[index].iter().cloned()).into_iter();
            listed.extend(
                parts.map(|(positions, copies)| {
                    (run, Stretch { positions, copies, is_listed: true, twins: 0 })
                }),
            );
        }
        listed
    }

    /// The stretches that we know of only from archives' claims, present or past.
    fn unlisted(&self, producer: MachineId) -> Vec<Stretch> {
        if self.is_partial {
            return self.unlisted_by_runs(producer);
        }
        let mut stretches = Vec::new();
        let claimed: Vec<_> = self.claims.believed_runs(producer).copied().collect();
        let mut gaps = Ours::on(self.store, Shelf::Listed, producer).gaps(&claimed);
        gaps.extend(self.vanished(producer).counted);
        if gaps.is_empty() {
            return stretches;
        }
        let live = self.claims.live_runs(producer);
        let live: Vec<RangeSet<_>> =
            live.map(|(_, runs)| runs.iter().map(Run::positions).collect()).collect();
        for gap in gaps {
            let covers = live.iter().flat_map(|claimed| claimed.overlapping(gap.clone()).cloned());
            let unlisted = depths(gap.clone(), covers).into_iter();
            stretches.extend(unlisted.map(|(positions, copies)| Stretch {
                positions,
                copies,
                is_listed: false,
                twins: 0,
            }));
        }
        stretches
    }

    /// Where one archive's claims lie on our listed runs. One that repeats itself still counts once.
    ///
    /// A claim counts along the chain behind its tip. If we have another batch where its tip is, it
    /// counts for nothing. Where we have none, it cannot be checked yet, and position has to do. So it has for a
    /// further side there, if we have no room to fetch that.
    pub(super) fn place_all(&self, producer: MachineId, claims: &[Run]) -> BTreeMap<usize, RangeSet<u64>> {
        let ours = self.store.runs(Shelf::Listed, producer);
        let listed = LazyCell::new(|| ours.iter().map(Run::positions).collect::<RangeSet<_>>());
        let (mut placed, mut unchecked) = (BTreeMap::<usize, RangeSet<u64>>::new(), RangeSet::new());
        let sides_at = |runs: &[Run], at| runs.iter().filter(|run| run.positions().contains(&at)).count();
        let has_met_quota = LazyCell::new(|| self.store.has_met_its_quota());
        let is_beyond_our_room = |at| *has_met_quota && sides_at(claims, at) > sides_at(ours, at);
        for claim in claims {
            let parts = self.parts_of(producer, claim);
            let reached = parts.last().map_or(claim.end, |(_, positions)| positions.start);
            if reached > claim.start && (!listed.contains(&(reached - 1)) || is_beyond_our_room(reached - 1))
            {
                unchecked.insert(claim.start..reached);
            }
            for (run, positions) in parts.into_iter().filter(|(_, positions)| !positions.is_empty()) {
                placed.entry(run).or_default().insert(positions);
            }
        }
        // Merged first, or thousands of claims that each lie over thousands of runs would make millions.
        for (index, run) in ours.iter().enumerate() {
            for claimed in unchecked.overlapping(run.positions()) {
                placed
                    .entry(index)
                    .or_default()
                    .insert(run.start.max(claimed.start)..run.end.min(claimed.end));
            }
        }
        placed
    }

    /// The same, less what that archive has told apart from our runs. It can where its own run is the longer.
    fn place_as_told(
        &self,
        producer: MachineId,
        claims: &[Run],
        told: &[Divergence],
    ) -> BTreeMap<usize, RangeSet<u64>> {
        let (mut placed, ours) = (self.place_all(producer, claims), self.store.runs(Shelf::Listed, producer));
        for (&index, placed) in placed.iter_mut().filter(|_| !told.is_empty()) {
            let about_it = told.iter().filter(|it| it.other == ours[index].tip);
            let apart =
                BTreeMap::from_iter(about_it.filter_map(|it| Some((it.own_among(claims)?, it.positions()))));
            let others = |claim: &Run| {
                Vec::from_iter(RangeSet::from_iter(apart.get(claim).cloned()).gaps(&claim.positions()))
            };
            if !apart.is_empty() {
                *placed = &*placed & &claims.iter().flat_map(others).collect();
            }
        }
        placed
    }

    /// The live archives that hold a batch. If we list it, each claim is checked as a census would check it, since it may be
    /// of a side of a fork that we have yet to fetch.
    pub fn holders_of(&self, batch: &BatchRef) -> Vec<MachineId> {
        let (producer, own) =
            (batch.producer, Run { start: batch.first, end: batch.end(), base: None, tip: batch.id });
        let ours = self.store.runs(Shelf::Listed, producer).iter().enumerate();
        let mut over = ours.filter(|(_, run)| run.positions().contains(&batch.first)).map(|(index, _)| index);
        let branch = match (over.next(), over.next()) {
            (Some(_), Some(_)) => match self.parts_of(producer, &own).first() {
                Some(&(branch, _)) => Some(branch),
                None => return Vec::new(),
            },
            (only, _) => only,
        };
        // Most archives say the same.
        let mut verdicts = BTreeMap::new();
        let mut is_on = |branch, holder: &'a Claimant| {
            let list = (self.with_history(holder, producer), holder.divergences(producer));
            *verdicts.entry(list).or_insert_with_key(|(runs, told)| {
                self.place_as_told(producer, runs, told)
                    .get(&branch)
                    .is_some_and(|placed| placed.contains(&batch.first))
            })
        };
        let covering = self
            .claims
            .claimers_of(producer)
            .filter(|&(id, holder)| holder.counts() && self.claims.covers(id, batch));
        covering
            .filter(|(_, holder)| branch.is_none_or(|branch| is_on(branch, holder)))
            .map(|(id, _)| id)
            .collect()
    }

    /// Whether we know of an object that no live archive has. It is then no part of their digest.
    pub fn knows_of_the_lost(&self, census: &Census) -> bool {
        let mut stretches = census.values().flat_map(|tally| &tally.stretches);
        self.claims.live() > 0 && stretches.any(|stretch| stretch.copies == 0)
    }
}
