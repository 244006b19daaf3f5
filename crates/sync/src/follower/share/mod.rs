//! An archive's share: which positions of each producer it wants.
//!
//! It wants all that is new of the producers that it keeps, what it is its turn to `repair`, and what it has held before.
//! `memory` has what takes days to learn or to take effect, and `reports` what the archives say of their room.
//! `stretches` cuts a log where its holders change, and `outlook` is what operators are shown.

mod memory;
mod outlook;
mod repair;
mod reports;
pub(super) mod stretches;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::LazyLock;
use std::time::Duration;

use blindmesh_roster::Role;
use blindmesh_seal::{MAX_POSITION, MachineId, Priority, saturating_u32};
use blindmesh_store::{Run, Shelf};
use rangemap::RangeSet;

use self::memory::Memory;
use self::repair::{Repair, Scene};
use self::reports::{Reports, Unfit, too_large};
use self::stretches::{Claim, Stretch};
use super::need::Ours;
use super::{Claims, producers};
use crate::chores::{Backlog, Slice};
use crate::cx::Cx;
use crate::limits::{COPIES, RUNS_PER_PRODUCER, SAME_OUTBOX};
use crate::news::News;
use crate::shares::Archive;
use crate::wire::Fullness;
use crate::{Now, Shares};

const KEPT_FILE: &str = "kept";

/// The pause after a review. It grows with the producers that were looked at.
const REVIEW_EVERY: Duration = Duration::from_secs(1);
const REVIEW_PAUSE_PER_PRODUCER: Duration = Duration::from_micros(200);
/// The same while an upload is arriving. In a storm thousands have news, and nearly all only lack copies that their keepers fetch anyway.
const REVIEW_PAUSE_AMONG_UPLOADS: Duration = Duration::from_millis(1);
/// A review looks at the producers that have news, and at so many of the others in turn.
const REVIEWED_IN_TURN: usize = 500;

static NOTHING: LazyLock<RangeSet<u64>> = LazyLock::new(RangeSet::new);

#[derive(Default)]
pub(crate) struct Share {
    memory: Memory,
    pub(super) reports: Reports,
    shortages: outlook::Shortages,
    /// For each producer that this archive keeps, what other archives had when it began to. All else is new.
    old: BTreeMap<MachineId, Vec<Range<u64>>>,
    /// The ends of the logs of a visitor's other disks, which we need in order to show it those.
    to_show: BTreeMap<MachineId, Vec<Range<u64>>>,
    /// Only for the producers that are short of copies.
    repairs: BTreeMap<MachineId, Repair>,
    wanted: BTreeMap<MachineId, RangeSet<u64>>,
    /// How many reviews there have been since the start. The first waits until each archive is heard, or is dark.
    reviews: u64,
    next_review: Now,
    /// The version of the claims at the last, or 0 if every producer has yet to be looked at.
    reviewed_version: u64,
    /// The producers that the present review has yet to look at, and how many it began with.
    backlog: Backlog,
    due: usize,
}

/// Whether this node is an archive that is not meant to have everything.
pub(crate) fn is_partial(cx: &Cx) -> bool {
    cx.shares.is_partial(cx.me())
}

impl Share {
    pub fn start(&mut self, cx: &mut Cx) {
        if cx.role == Role::Archive {
            (self.memory, self.old) = (Memory::load(cx), cx.load_state(KEPT_FILE));
            self.wanted = self.old.iter().map(|(&producer, old)| (producer, all_but(old))).collect();
        }
    }

    /// The positions of a producer that this node wants. `None` stands for all. Nothing else decides what is fetched.
    pub fn wanted(&self, cx: &Cx, producer: MachineId) -> Option<&RangeSet<u64>> {
        is_partial(cx).then(|| self.wanted.get(&producer).unwrap_or(&NOTHING))
    }

    /// A producer whose own logs end here has come to us. Its keepers may be out of its reach, and unless somebody
    /// shows it where its other disks' logs end, nothing that it saves is proved later than those.
    pub fn on_visit(&mut self, cx: &Cx, claims: &Claims, producer: MachineId, its_own: &[u64]) {
        if !is_partial(cx) || cx.shares.is_keeper(producer, cx.me()) {
            return;
        }
        let is_another_disks = |log: &Range<u64>| {
            let mut beside = its_own.iter().filter(|&&end| Priority::at(end) == Priority::at(log.start));
            !its_own.is_empty() && beside.all(|end| end.abs_diff(log.end) > SAME_OUTBOX)
        };
        let logs = replicated_logs(&stretches::of(claims, producer)).into_iter().filter(is_another_disks);
        let ends = Vec::from_iter(logs.take(RUNS_PER_PRODUCER).map(|log| log.end - 1..log.end));
        if !ends.is_empty() {
            self.to_show.insert(producer, ends);
        }
    }

    /// The producers of which anything is wanted.
    pub fn producers(&self) -> BTreeSet<MachineId> {
        self.wanted.keys().copied().collect()
    }

    /// What we have of a producer, beside what we want of it.
    pub(super) fn ours<'a>(&'a self, cx: &'a Cx, producer: MachineId) -> Ours<'a> {
        Ours::of(cx, producer).wanting(self.wanted(cx, producer))
    }

    /// Whether this archive has only just started, and may yet find that it has something to repair. That takes two reviews.
    pub fn is_undecided(&self, cx: &Cx) -> bool {
        is_partial(cx) && self.reviews < 2
    }

    /// Whether we take this position only because it is our turn to repair it.
    pub fn is_repairing(&self, cx: &Cx, producer: MachineId, position: u64) -> bool {
        !cx.shares.keepers(producer).contains(cx.me())
            && self.repairs.get(&producer).is_some_and(|repair| repair.ours().contains(&position))
    }

    /// Cuts a gap short where a fork that we repair begins or ends. If it then lies within that, gives the claims to fetch
    /// it from. The other side could take the room that this one needs.
    pub(super) fn side_to_repair(&self, producer: MachineId, gap: &mut Range<u64>) -> Option<&[Claim]> {
        let (positions, side) = self.repairs.get(&producer)?.sides().overlapping(gap.clone()).next()?;
        let is_within = positions.start <= gap.start;
        gap.end = gap.end.min(if is_within { positions.end } else { positions.start });
        is_within.then_some(side)
    }

    #[cfg(feature = "testing")]
    pub fn let_time_pass(&mut self, cx: &Cx, claims: &Claims, time: Duration) {
        self.memory.let_time_pass(cx, claims, time);
    }

    /// Who keeps what, if that has changed.
    pub fn survey(&mut self, cx: &mut Cx, claims: &Claims) -> Option<Shares> {
        let describe = |member| {
            let mut archive = Archive::of(cx.roster, member);
            archive.counts &= claims.is_believed(archive.id);
            archive.is_full = self.reports.of(archive.id).is_some_and(|it| it.fullness > Fullness::Open);
            archive.has_unfit = self.reports.of(archive.id).is_some_and(|it| !it.unfit.is_empty());
            archive
        };
        let mut archives = Vec::from_iter(cx.roster.archives().map(describe));
        let mut copies = cx.roster.copies();
        if cx.role == Role::Archive {
            self.memory.review(cx, claims, &self.reports, &mut archives);
            copies = self.memory.copies();
            self.reports.tell_ours(cx, claims, &mut self.memory);
        }
        (!cx.shares.is_of(copies, &archives)).then(|| Shares::new(copies, archives))
    }

    pub fn is_under_way(&self) -> bool {
        !self.backlog.is_empty()
    }

    /// Works out afresh what this archive wants, if that is due. Gives the producers of which it now wants something else.
    pub fn review(
        &mut self,
        cx: &mut Cx,
        claims: &Claims,
        makes_way: bool,
        slice: &Slice,
    ) -> Option<Vec<MachineId>> {
        if !self.may_review(cx, claims) {
            if self.is_under_way() {
                (self.backlog, self.reviewed_version) = Default::default();
            }
            return None;
        }
        if !is_partial(cx) {
            (self.old, self.repairs, self.wanted) = Default::default();
            (self.backlog, self.due, self.reviewed_version) = Default::default();
        } else if !self.is_under_way() {
            let due = self.due_for_review(cx, claims);
            (self.due, self.reviewed_version) = (due.len(), claims.version());
            self.backlog.extend(due);
        }
        let (too_large, mut unfit) = (too_large(cx), self.reports.unfit_by_producer());
        let (mut backlog, mut changed) = (std::mem::take(&mut self.backlog), Vec::new());
        slice.work_off(&mut backlog, |lot| {
            for producer in lot {
                let mut wanted =
                    self.choose(cx, claims, producer, &unfit.remove(&producer).unwrap_or_default());
                too_large
                    .get(&producer)
                    .into_iter()
                    .flat_map(RangeSet::iter)
                    .for_each(|it| wanted.remove(it.clone()));
                if wanted.is_empty() {
                    self.wanted.remove(&producer);
                } else if self.wanted.get(&producer) != Some(&wanted) {
                    self.wanted.insert(producer, wanted);
                    changed.push(producer);
                }
            }
        });
        self.backlog = backlog;
        if !cx.store.is_within_quota(0) {
            (self.wanted, changed) = Default::default();
        }
        if !self.is_under_way() {
            let pause = if makes_way { REVIEW_PAUSE_AMONG_UPLOADS } else { REVIEW_PAUSE_PER_PRODUCER };
            self.next_review = cx.now + REVIEW_EVERY + pause * saturating_u32(self.due);
            self.reviews += 1;
            cx.save_state_if_changed(KEPT_FILE, &self.old);
        }
        Some(changed)
    }

    fn may_review(&self, cx: &Cx, claims: &Claims) -> bool {
        let has_heard_all = || claims.iter().all(|(_, it)| it.is_live || it.is_dark(cx.now));
        cx.role == Role::Archive
            && (self.is_under_way() || cx.now >= self.next_review && (self.reviews > 0 || has_heard_all()))
            && cx.has_quorum
            // With no other archive's list, all history would pass for new.
            && claims.live() >= cx.roster.archives().len().min(COPIES - 1)
    }

    /// The producers whose claims have changed, those that we repair, and those that are in danger, unless they are too many.
    /// What else can change a plan takes minutes or days, and so can wait for the producer's turn.
    fn due_for_review(&self, cx: &Cx, claims: &Claims) -> Vec<MachineId> {
        let turns = producers(cx.roster).count().div_ceil(REVIEWED_IN_TURN) as u64;
        let are_few = self.repairs.values().filter(|it| it.is_in_danger()).count() <= REVIEWED_IN_TURN;
        let is_due = |&(place, producer): &(u64, MachineId)| {
            self.reviewed_version == 0
                || place % turns == self.reviews % turns
                || claims.may_have_changed(producer, self.reviewed_version)
                    && claims.claimers_of(producer).next().is_some()
                || self
                    .repairs
                    .get(&producer)
                    .is_some_and(|it| it.falls_to_us() || are_few && it.is_in_danger())
        };
        (0..).zip(producers(cx.roster)).filter(is_due).map(|(_, producer)| producer).collect()
    }

    fn choose(&mut self, cx: &mut Cx, claims: &Claims, producer: MachineId, unfit: &Unfit) -> RangeSet<u64> {
        let (stretches, mut wanted) = (&stretches::of(claims, producer), RangeSet::new());
        if cx.shares.is_keeper(producer, cx.me()) {
            // With no number of copies, history is every open archive's too.
            let old = || cx.shares.copies().map_or(Vec::new(), |_| old_positions(stretches));
            wanted = all_but(self.old.entry(producer).or_insert_with(old));
        } else {
            self.old.remove(&producer);
        }

        let target = self.memory.target();
        let scene =
            Scene { cx, claims, reports: &self.reports, memory: &self.memory, producer, unfit, target };
        if let Some(repair) = scene.plan(self.repairs.remove(&producer), stretches) {
            // Other archives' lists may be a heartbeat old. They have until the next review to say what they have.
            if repair.has_new_turn(&wanted) {
                cx.tell(News::AskAbout(producer));
            }
            wanted.extend(repair.ours().iter().cloned());
            self.repairs.insert(producer, repair);
        }

        wanted.extend(self.to_show.get(&producer).into_iter().flatten().cloned());
        wanted.extend(cx.store.runs(Shelf::Listed, producer).iter().map(Run::positions));
        wanted.extend(cx.store.no_longer_held_of(producer).bands().map(|band| band.positions()));
        wanted
    }
}

/// What three archives claim, so that no liar can make the future pass for old.
///
/// The end of each log is left out. A keeper must be able to show that to a gateway whose card was wiped.
fn old_positions(stretches: &[Stretch]) -> Vec<Range<u64>> {
    replicated_logs(stretches)
        .into_iter()
        .map(|log| log.start..log.end - 1)
        .filter(|old| !old.is_empty())
        .collect()
}

fn replicated_logs(stretches: &[Stretch]) -> RangeSet<u64> {
    stretches.iter().filter(|it| it.holders.len() >= COPIES).map(|it| it.positions.clone()).collect()
}

fn all_but(old: &[Range<u64>]) -> RangeSet<u64> {
    RangeSet::from_iter(old.iter().filter(|it| !it.is_empty()).cloned()).gaps(&(0..MAX_POSITION)).collect()
}

/// The run from which to answer for a position of `asked`. An archive that keeps a share may have that position, and not
/// the tip. It then offers what it has there, and the asker sees whether that is on the chain.
pub(crate) fn run_to_answer_from(cx: &Cx, producer: MachineId, asked: &Run, position: u64) -> Run {
    let lacks_tip = || {
        cx.store
            .cover(Shelf::Listed, producer, asked)
            .is_none_or(|parts| !parts.iter().any(|(_, positions)| positions.contains(&position)))
    };
    let ours =
        cx.store.runs(Shelf::Listed, producer).iter().filter(|run| run.positions().contains(&position));
    ours.max_by_key(|run| run.end).copied().filter(|_| is_partial(cx) && lacks_tip()).unwrap_or(*asked)
}
