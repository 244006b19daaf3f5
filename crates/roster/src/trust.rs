//! What admins have said about objects: which batches of a machine that is out are trusted (rule 6),
//! which objects are retracted, and how much each producer may send.
//!
//! Such a statement counts only while its author is an admin. Nothing tells what a thief signed from what the laptop's
//! owner did, so all of it ends with the laptop's removal, unless another admin [adopts](Roster::adopt) it.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::OnceLock;

use blindmesh_seal::{MachineId, ObjectId, RecordId};

use crate::account::Machines;
use crate::cutoffs::let_the_narrowest_prevail;
use crate::graph::Graph;
use crate::limits::DEFAULT_MONTHLY_BYTES;
use crate::past::Index;
use crate::view::{Effect, View};
use crate::{Deed, Record, Roster, Standing, Tip, Trust};

/// Batches that a record names, and that were therefore saved before it was signed.
pub struct NamedRuns<'a> {
    /// The batches.
    pub runs: &'a Trust,
    /// That record, unless it came before the admission of the gateway that was asked about.
    pub late_record: Option<RecordId>,
}

/// What some admins' statements come to.
#[derive(Default)]
pub(crate) struct Decisions {
    /// Whose statements these are.
    pub heeded: Machines,
    /// A gateway does not ask, and has no room for them, so they are found when another does.
    runs: OnceLock<Runs>,
    /// In order. There may be hundreds of thousands, and only a reader asks, so they are found then.
    retracted: OnceLock<Vec<ObjectId>>,
    ever_retracted: OnceLock<BTreeSet<ObjectId>>,
    /// Likewise, the objects that are [undecided](Roster::undecided).
    pub undecided: OnceLock<Vec<ObjectId>>,
    /// Each producer's own allowance, and under `None` that of the rest, with the record that sets it.
    allowances: BTreeMap<Option<MachineId>, (Index, u64)>,
    /// Whether each archive is draining, with the record that says so.
    drains: BTreeMap<MachineId, (Index, bool)>,
    /// Whether each machine is a librarian, with the record that says so.
    librarians: BTreeMap<MachineId, (Index, bool)>,
    pub places: OnceLock<crate::places::Places>,
}

/// What is trusted of the machines that are out.
#[derive(Default)]
struct Runs {
    /// The records whose runs of each machine are trusted.
    trusting: BTreeMap<MachineId, Vec<Index>>,
    /// The runs that former admins agree on, with the first of their removals.
    agreed: BTreeMap<MachineId, (Index, Vec<Tip>)>,
}

impl Decisions {
    /// The decisions that are in force.
    pub(crate) fn of(view: &View<'_>) -> Self {
        Self::without_runs(view, |admin| view.has_authority(admin))
    }

    /// The decisions as they would be if just these admins were in office.
    pub(crate) fn heeding(view: &View<'_>, is_in_office: impl Fn(MachineId) -> bool) -> Self {
        let decisions = Self::without_runs(view, is_in_office);
        Self { runs: Runs::of(view, &decisions.heeded).into(), ..decisions }
    }

    fn without_runs(view: &View<'_>, is_in_office: impl Fn(MachineId) -> bool) -> Self {
        // Collecting would first make a list with an id for each record.
        let mut heeded = Machines::new();
        heeded.extend(view.graph.records().map(|(_, record)| record.author()));
        heeded.retain(|&admin| is_in_office(admin) || was_removed_in_version_1(view, admin, &is_in_office));
        let mut decisions = Self::default();
        // A record overrides only what it had seen, so any order with parents first gives one result.
        for (index, record) in statements(view, &heeded) {
            match record.deed() {
                &Deed::Librarian { machine, is_named } => {
                    let latest = decisions.librarians.entry(machine).or_insert((index, is_named));
                    *latest = std::cmp::max_by_key(*latest, (index, is_named), |&(record, _)| {
                        view.graph.rank(record)
                    });
                }
                Deed::Allow { producers, monthly_bytes } => {
                    allowed(producers)
                        .for_each(|producer| decisions.allow(view, producer, (index, *monthly_bytes)));
                }
                &Deed::Drain { archive, is_draining } => decisions.drain(view, archive, (index, is_draining)),
                _ => {}
            }
        }
        Self { heeded, ..decisions }
    }

    /// Each trusted run, with the record that says so.
    pub(crate) fn said<'a>(
        &'a self,
        graph: &'a Graph,
        producer: MachineId,
    ) -> impl Iterator<Item = (Index, Tip)> {
        let runs = self.runs.get_or_init(|| Runs::of(&View::new(graph, &graph.all), &self.heeded));
        let records = runs.trusting.get(&producer).into_iter().flatten();
        let whole = records.map(move |&record| (record, tips_in(graph.record(record), producer)));
        let agreed = runs.agreed.get(&producer).map(|(record, tips)| (*record, tips.clone()));
        whole.chain(agreed).flat_map(|(record, tips)| tips.into_iter().map(move |tip| (record, tip)))
    }

    /// The trusted runs of a machine that is out, in order.
    pub(crate) fn trusted(&self, graph: &Graph, producer: MachineId) -> Vec<Tip> {
        BTreeSet::from_iter(self.said(graph, producer).map(|(_, tip)| tip)).into_iter().collect()
    }

    /// Those that the recovery key may take over when these machines stay. What one of them alone trusts remains its own
    /// word, for it may turn out to have been stolen too.
    pub(crate) fn carried(&self, view: &View<'_>, producer: MachineId, stay: &Machines) -> Vec<Tip> {
        let graph = view.graph;
        let removals: Vec<_> =
            view.standing_removals(producer).map(|it| tips_in(graph.record(it), producer)).collect();
        let is_agreed = |tip: &Tip| !removals.is_empty() && removals.iter().all(|tips| tips.contains(tip));
        self.said(graph, producer)
            .filter(|(record, tip)| !stay.contains(&graph.record(*record).author()) || is_agreed(tip))
            .map(|(_, tip)| tip)
            .collect()
    }

    /// The objects with a retraction that no restoration had seen, in order.
    pub(crate) fn retracted(&self, view: &View<'_>) -> Vec<ObjectId> {
        let (mut retractions, mut restorations) = (Vec::new(), Vec::new());
        for (index, record) in statements(view, &self.heeded) {
            match record.deed() {
                Deed::Retract { objects, .. } => {
                    retractions.extend(objects.iter().map(|object| (object, index)))
                }
                Deed::Restore { objects } => {
                    restorations.extend(objects.iter().map(|object| (object, index)))
                }
                _ => {}
            }
        }
        for said in [&mut retractions, &mut restorations] {
            said.sort_unstable();
            said.dedup();
        }
        retractions.retain(|&(object, retraction)| {
            let later = &restorations[restorations.partition_point(|other| *other < (object, retraction))..];
            !later
                .iter()
                .take_while(|(other, _)| *other == object)
                .any(|&(_, it)| view.graph.saw(it, retraction))
        });
        retractions.dedup_by_key(|(object, _)| *object);
        retractions.into_iter().map(|(object, _)| object).collect()
    }

    /// The allowance that was set for this producer or, with `None`, for all the rest.
    pub(crate) fn allowance(&self, producer: Option<MachineId>) -> Option<u64> {
        self.allowances.get(&producer).map(|&(_, monthly_bytes)| monthly_bytes)
    }

    fn allow(&mut self, view: &View<'_>, producer: Option<MachineId>, said: (Index, u64)) {
        let latest = self.allowances.entry(producer).or_insert(said);
        *latest = std::cmp::max_by_key(*latest, said, |&(record, _)| view.graph.rank(record));
    }

    pub(crate) fn is_draining(&self, archive: MachineId) -> bool {
        self.drains.get(&archive).is_some_and(|&(_, is_draining)| is_draining)
    }

    fn drain(&mut self, view: &View<'_>, archive: MachineId, said: (Index, bool)) {
        let latest = self.drains.entry(archive).or_insert(said);
        *latest = std::cmp::max_by_key(*latest, said, |&(record, _)| view.graph.rank(record));
    }
}

impl Runs {
    fn of(view: &View<'_>, heeded: &Machines) -> Self {
        let mut runs = Self::default();
        for (index, record) in statements(view, heeded) {
            match record.deed() {
                Deed::Remove { targets } => {
                    targets.iter().for_each(|target| runs.replace(view, index, target))
                }
                Deed::Vouch { trusted } | Deed::Restate { trusted, .. } => {
                    trusted.iter().for_each(|trust| runs.add(index, trust));
                }
                _ => {}
            }
        }
        for (&machine, trusting) in &mut runs.trusting {
            let_the_narrowest_prevail(view.graph, machine, trusting);
        }
        let believing = view.believing_removers();
        for machine in view.graph.targets() {
            runs.keep_what_former_admins_agree_on(&believing, heeded, machine);
        }
        runs
    }

    fn add(&mut self, record: Index, trust: &Trust) {
        self.trusting.entry(trust.machine).or_default().push(record);
    }

    /// A removal says all that is trusted, so removing a machine again can pull trust back.
    fn replace(&mut self, view: &View<'_>, removal: Index, target: &Trust) {
        if view.stands(removal, target.machine) {
            self.trusting
                .entry(target.machine)
                .or_default()
                .retain(|&earlier| !view.graph.saw(removal, earlier));
            self.add(removal, target);
        }
    }

    /// A machine that is out on the word of former admins alone keeps the runs that they all trusted. That is less
    /// than it would have without them, and no later removal by a thief can add to it.
    fn keep_what_former_admins_agree_on(&mut self, view: &View<'_>, heeded: &Machines, machine: MachineId) {
        let graph = view.graph;
        let is_heeded = |removal| heeded.contains(&graph.record(removal).author());
        if view.standing_removals(machine).any(is_heeded) || view.valid_grants_to(machine).next().is_none() {
            return;
        }
        // Whoever signed a suspension, what it names would be trusted without it.
        let is_wary = |removal| {
            graph.restatements.iter().all(|&it| graph.saw(removal, it) || graph.record(it).is_wary())
        };
        let is_suspended = view
            .standing_removals(machine)
            .all(|it| view.effect(it, machine) == Effect::Suspends && is_wary(it));
        let mut removals = view.standing_removals(machine).filter(|&it| is_suspended || view.may_decide(it));
        let Some(first) = removals.next() else { return };
        let mut tips = tips_in(graph.record(first), machine);
        for theirs in removals.map(|other| tips_in(graph.record(other), machine)) {
            tips.retain(|tip| theirs.contains(tip));
        }
        self.agreed.insert(machine, (first, tips));
    }
}

/// The records of these authors that no removal of them had missed, parents first.
pub(crate) fn statements<'a>(
    view: &'a View<'a>,
    authors: &'a Machines,
) -> impl Iterator<Item = (Index, &'a Record)> {
    view.graph
        .records()
        .filter(|&(index, record)| authors.contains(&record.author()) && view.may_decide(index))
}

/// Whom an allowance is for. `None` stands for all that have none of their own.
pub(crate) fn allowed(producers: &[MachineId]) -> impl Iterator<Item = Option<MachineId>> {
    producers.iter().copied().map(Some).chain(producers.is_empty().then_some(None))
}

/// The runs of one machine that a record names.
pub(crate) fn tips_in(record: &Record, machine: MachineId) -> Vec<Tip> {
    let runs = record.deed().runs();
    runs.binary_search_by_key(&machine, |trust| trust.machine).map_or(Vec::new(), |at| runs[at].tips.to_vec())
}

/// The first release's removals left their target's statements standing, and an upgrade must change no read.
fn was_removed_in_version_1(
    view: &View<'_>,
    admin: MachineId,
    is_in_office: impl Fn(MachineId) -> bool,
) -> bool {
    let removals = || view.standing_removals(admin).map(|removal| view.graph.record(removal));
    removals().all(Record::is_version_1) && removals().any(|removal| is_in_office(removal.author()))
}

impl Roster {
    /// `None` for a member, all of whose batches are trusted. Otherwise the runs that are; the rest
    /// is suspect.
    pub fn trusted(&self, producer: MachineId) -> Option<Vec<Tip>> {
        if self.standing(producer) == Standing::Member {
            return None;
        }
        Some(self.state().decisions.trusted(self.graph(), producer))
    }

    /// The runs that records name of the gateways that came before this one at its station, parents first.
    pub fn runs_of_predecessors(&self, successor: MachineId) -> Vec<NamedRuns<'_>> {
        let mates = self.station_mates(successor);
        let predecessors: Machines = mates.iter().map(|it| it.id).take_while(|&id| id != successor).collect();
        if predecessors.is_empty() {
            return Vec::new();
        }
        let graph = self.graph();
        let named = |(index, runs)| {
            let is_late = graph.grants_to(successor).any(|grant| !graph.saw(grant.record(), index));
            NamedRuns { runs, late_record: is_late.then(|| graph.record(index).id()) }
        };
        self.dated_runs(&predecessors).into_iter().map(named).collect()
    }

    /// The runs of these machines that records name, each with its record, parents first. A thief can make a run up,
    /// so a former admin's count only while all of them are trusted.
    pub(crate) fn dated_runs(&self, machines: &Machines) -> Vec<(Index, &Trust)> {
        let (view, decisions, mut dated) = (self.view(), &self.state().decisions, Vec::new());
        let mut trusted = BTreeMap::new();
        for (index, record) in self.graph().records() {
            for runs in record.deed().runs().iter().filter(|runs| machines.contains(&runs.machine)) {
                let is_in_force = decisions.heeded.contains(&record.author()) && view.may_decide(index);
                let trusted = trusted
                    .entry(runs.machine)
                    .or_insert_with(|| decisions.trusted(self.graph(), runs.machine));
                if is_in_force || runs.tips.iter().all(|tip| trusted.binary_search(&tip).is_ok()) {
                    dated.push((index, runs));
                }
            }
        }
        dated
    }

    /// Whether only former admins who were not retired have admitted a machine, or said what is trusted of it. It may then be a thief's.
    pub fn rests_on_former_admins(&self, machine: MachineId) -> bool {
        let (graph, view) = (self.graph(), self.view());
        let said = self.state().decisions.said(graph, machine);
        let admitters = view.valid_grants_to(machine).map(|grant| graph.admitter(grant));
        let mut sponsors = said.map(|(record, _)| graph.record(record).author()).chain(admitters);
        let retired = LazyCell::new(|| view.retired_admins(|admin| view.has_authority(admin)));
        !sponsors.any(|admin| view.has_authority(admin) || retired.contains(&admin))
    }

    /// The laptops whose manifests readers go by. One that is no longer an admin is no longer among them.
    pub fn librarians(&self) -> impl Iterator<Item = MachineId> {
        let named = self.state().decisions.librarians.iter().filter(|(_, (_, is_named))| *is_named);
        named.map(|(&machine, _)| machine).filter(|&machine| self.is_admin(machine))
    }

    /// Whether an admin's last word is that this laptop is not to be a librarian.
    pub fn is_dismissed(&self, laptop: MachineId) -> bool {
        self.state().decisions.librarians.get(&laptop).is_some_and(|(_, is_named)| !is_named)
    }

    /// How many bytes a month the archives take from a producer.
    pub fn allowance(&self, producer: MachineId) -> u64 {
        let decisions = &self.state().decisions;
        decisions.allowance(Some(producer)).or(decisions.allowance(None)).unwrap_or(DEFAULT_MONTHLY_BYTES)
    }

    /// Whether the object is hidden from reads by name.
    pub fn is_retracted(&self, object: &ObjectId) -> bool {
        self.retracted_objects().binary_search(object).is_ok()
    }

    /// Every object that is hidden from reads by name.
    pub fn retracted(&self) -> impl Iterator<Item = ObjectId> {
        self.retracted_objects().iter().copied()
    }

    /// Whether any record has retracted an object, whether or not that still holds.
    pub fn was_ever_retracted(&self, object: &ObjectId) -> bool {
        let of_all_records = || {
            let mut retracted = BTreeSet::new();
            for (_, record) in self.graph().records() {
                if let Deed::Retract { objects, .. } = record.deed() {
                    retracted.extend(objects.iter());
                }
            }
            retracted
        };
        self.state().decisions.ever_retracted.get_or_init(of_all_records).contains(object)
    }

    fn retracted_objects(&self) -> &[ObjectId] {
        let decisions = &self.state().decisions;
        decisions.retracted.get_or_init(|| decisions.retracted(&self.view()))
    }
}
