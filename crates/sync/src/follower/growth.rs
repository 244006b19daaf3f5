//! Which changes to our have-list are *public*, and so are told to every follower.
//!
//! Archives tell their lists at different moments. If each told of a new copy as soon as it had one, the others would see one
//! claim before the next, and take a healthy write for a scarce one. So new copies are *young* until they are announced, which
//! tells everybody of three at once. Only the followers that need young copies hear of those.
//!
//! A public change can wait for the next heartbeat, unless it is *urgent*: it bears on whether something has three copies.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use blindmesh_seal::MachineId;
use blindmesh_store::Run;
use rangemap::RangeSet;

use crate::Now;
use crate::limits::{ANNOUNCEMENT_GAP, ANNOUNCEMENT_GRACE};

/// The longest that a copy stays young.
pub(super) const YOUTH: Duration = ANNOUNCEMENT_GAP.saturating_add(ANNOUNCEMENT_GRACE);
/// How many young states of one producer are kept. Without the others, its public state only lags a little more.
const YOUNG_STATES: usize = 8;

/// A place in the order of changes and publications.
pub(super) type Version = u64;

#[derive(Default)]
pub(super) struct Growth {
    version: Version,
    /// The latest publication that was urgent.
    urgent: Version,
    /// The latest of any kind.
    published: Version,
    /// The producers of which some follower may not have heard the latest.
    changes: BTreeMap<MachineId, Change>,
    /// Those of them that have young copies.
    young: BTreeSet<MachineId>,
    /// When producers were last announced, for as long as that can put off their next announcement.
    announced_at: BTreeMap<MachineId, Now>,
}

/// What has lately become of one producer's runs.
pub(super) struct Change {
    pub public: State,
    /// When that became public, or 0 if it was so before the change.
    pub published: Version,
    /// The later states, oldest first.
    young: VecDeque<State>,
}

/// All that we held of one producer at some moment.
pub(super) struct State {
    pub version: Version,
    pub since: Now,
    pub runs: Vec<Run>,
}

/// How soon the followers are to hear of a change.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Haste {
    Young,
    Public,
    Urgent,
}

impl Change {
    /// The version of what we hold now.
    pub fn latest(&self) -> Version {
        self.young.back().unwrap_or(&self.public).version
    }

    pub fn is_young(&self) -> bool {
        !self.young.is_empty()
    }
}

impl Growth {
    pub fn version(&self) -> Version {
        self.version
    }

    pub fn urgent(&self) -> Version {
        self.urgent
    }

    pub fn published(&self) -> Version {
        self.published
    }

    pub fn of(&self, producer: MachineId) -> Option<&Change> {
        self.changes.get(&producer)
    }

    pub fn iter(&self) -> impl Iterator<Item = (MachineId, &Change)> {
        self.changes.iter().map(|(&producer, change)| (producer, change))
    }

    /// A producer's runs were `before`, and are now `runs`.
    pub fn note(&mut self, now: Now, producer: MachineId, before: &[Run], runs: Vec<Run>, haste: Haste) {
        self.version += 1;
        let change = self.changes.entry(producer).or_insert_with(|| Change {
            public: State { version: 0, since: Now::ZERO, runs: before.to_vec() },
            published: 0,
            young: VecDeque::new(),
        });
        change.young.truncate(YOUNG_STATES - 1);
        change.young.push_back(State { version: self.version, since: now, runs });
        let states = change.young.len();
        self.young.insert(producer);
        if haste != Haste::Young {
            self.publish(producer, states, haste);
        }
    }

    /// Publishes the latest state of a producer that has nothing new but `announced` positions.
    pub fn on_announced(&mut self, now: Now, producer: MachineId, announced: &RangeSet<u64>) {
        self.announced_at.insert(producer, now);
        let Some(change) = self.changes.get(&producer) else { return };
        let is_announced = |state: &State| is_among(&gained(&change.public.runs, &state.runs), announced);
        if let Some(last) = change.young.iter().rposition(is_announced) {
            self.publish(producer, last + 1, Haste::Public);
        }
    }

    /// Publishes the copies whose announcement is overdue.
    pub fn publish_the_overdue(&mut self, now: Now, haste_of: impl Fn(MachineId, &RangeSet<u64>) -> Haste) {
        self.announced_at.retain(|_, at| now < *at + YOUTH);
        let is_overdue = |producer: &MachineId| {
            let Some(oldest) = self.changes[producer].young.front() else { return false };
            let patience = if self.announced_at.contains_key(producer) { YOUTH } else { ANNOUNCEMENT_GRACE };
            now >= oldest.since + patience
        };
        self.publish_latest(self.young.iter().copied().filter(is_overdue).collect(), haste_of);
    }

    /// Publishes the copies of one producer, or of all, since their announcement may never come.
    pub fn stop_waiting(
        &mut self,
        only: Option<MachineId>,
        haste_of: impl Fn(MachineId, &RangeSet<u64>) -> Haste,
    ) {
        let is_meant = |producer: &MachineId| only.is_none_or(|only| only == *producer);
        self.announced_at.retain(|producer, _| !is_meant(producer));
        self.publish_latest(self.young.iter().copied().filter(is_meant).collect(), haste_of);
    }

    fn publish_latest(
        &mut self,
        young: Vec<MachineId>,
        haste_of: impl Fn(MachineId, &RangeSet<u64>) -> Haste,
    ) {
        for producer in young {
            let Change { public, young, .. } = &self.changes[&producer];
            let haste = haste_of(producer, &gained(&public.runs, &young[young.len() - 1].runs));
            self.publish(producer, young.len(), haste);
        }
    }

    /// Publishes so many of a producer's young states.
    fn publish(&mut self, producer: MachineId, states: usize, haste: Haste) {
        let Some(change) = self.changes.get_mut(&producer) else { return };
        let Some(state) = change.young.drain(..states).next_back() else { return };
        self.version += 1;
        (change.public, change.published, self.published) = (state, self.version, self.version);
        if haste == Haste::Urgent {
            self.urgent = self.version;
        }
        if !change.is_young() {
            self.young.remove(&producer);
        }
    }

    /// Every follower has had the publications up to this one.
    pub fn forget_through(&mut self, told: Version) {
        self.changes.retain(|_, change| change.published > told || change.is_young());
    }
}

/// The positions that `runs` have, and `before` did not.
pub(super) fn gained(before: &[Run], runs: &[Run]) -> RangeSet<u64> {
    let mut gained = RangeSet::from_iter(runs.iter().map(Run::positions));
    before.iter().for_each(|run| gained.remove(run.positions()));
    gained
}

pub(super) fn is_among(some: &RangeSet<u64>, all: &RangeSet<u64>) -> bool {
    some.iter().all(|positions| all.gaps(positions).next().is_none())
}
