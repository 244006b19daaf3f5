//! Rules 1 to 3: who belongs, in the eyes of one who has seen a given set of records.
//!
//! `experiments/model/roster_model.py` states the same rules, and a test holds the two to each other.

use std::cell::{OnceCell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use blindmesh_seal::MachineId;

use crate::account::Machines;
use crate::graph::{Grant, Graph};
use crate::past::{Index, Past};
use crate::{Deed, Record, Role, Standing};

/// With fewer, nothing can be replicated.
pub(crate) const FEWEST_ARCHIVES: usize = 3;

/// What a removal does to one of its targets.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Effect {
    Removes,
    /// A restatement left its author out, and had not seen it. It may be honest, so its target is out until an
    /// admin has looked.
    Suspends,
    /// The same, but its target stays meanwhile.
    CastsDoubt,
    Nothing,
}

/// The rules, applied to a causally closed part of the graph. Making one costs a step for each
/// appointment of an admin, and none for each member, so every record is judged on its own past.
///
/// A thief can admit and remove one key thousands of times, so what follows from all of those is worked out once.
#[derive(Clone)]
pub(crate) struct View<'a> {
    pub graph: &'a Graph,
    seen: &'a Past,
    ignored_removals: Past,
    /// The machines that are taken never to have been removed.
    reinstated: Machines,
    /// What the removals of each admin had seen that answer for its records, even if another had missed them.
    seen_by_believed: BTreeMap<MachineId, Past>,
    restatements: Vec<Index>,
    /// The appointments of each admin that are not void.
    appointments: BTreeMap<MachineId, Vec<Index>>,
    removals: Memo<Rc<Removals>>,
    confirmations: Memo<Rc<[Index]>>,
    could_read: Memo<bool>,
    /// Each restatement that has no archive to spare, with each that it lists.
    needed_archives: OnceCell<BTreeSet<(Index, MachineId)>>,
    standings: Memo<Standing>,
}

/// The removals that keep one machine out.
struct Removals {
    standing: Vec<Index>,
    /// What all of them had seen. Only an author needs it.
    seen_by_all: OnceCell<Past>,
}

/// The answers to one question, for the machines that it has been asked of.
#[derive(Clone)]
struct Memo<T>(RefCell<BTreeMap<MachineId, T>>);

impl<T: Clone> Memo<T> {
    fn new() -> Self {
        Self(RefCell::default())
    }

    fn get(&self, machine: MachineId, work_out: impl FnOnce() -> T) -> T {
        if let Some(known) = self.0.borrow().get(&machine) {
            return known.clone();
        }
        let answer = work_out();
        self.0.borrow_mut().insert(machine, answer.clone());
        answer
    }
}

impl<'a> View<'a> {
    pub(crate) fn new(graph: &'a Graph, seen: &'a Past) -> Self {
        Self::ignoring(graph, seen, Past::default())
    }

    /// The view as it would be had some removals never been signed.
    pub(crate) fn ignoring(graph: &'a Graph, seen: &'a Past, ignored_removals: Past) -> Self {
        let restatements = graph.restatements.iter().copied().filter(|&index| seen.contains(index)).collect();
        Self {
            graph,
            seen,
            ignored_removals,
            reinstated: Machines::new(),
            seen_by_believed: BTreeMap::new(),
            restatements,
            appointments: BTreeMap::new(),
            removals: Memo::new(),
            confirmations: Memo::new(),
            could_read: Memo::new(),
            needed_archives: OnceCell::new(),
            standings: Memo::new(),
        }
        .with_appointments()
    }

    /// The view as it would be had these machines never been removed.
    pub(crate) fn reinstating(self, reinstated: Machines) -> Self {
        Self { reinstated, removals: Memo::new(), ..self }.with_appointments()
    }

    /// The view in which an admin's record is authorised if *any* authorised removal of that admin had seen it.
    ///
    /// Rule 2 asks that *every* one had, which is safe for saying who may read. But a thief can then void all that a
    /// former admin did, by removing it again on an early past. What a thief signs after its own removal gains nothing
    /// here: its second key is not authorised, and a removal that knew of an earlier one does not count.
    pub(crate) fn believing_removers(&self) -> Self {
        let mut unbelieved = Vec::new();
        let appointed = self.graph.appointments.iter().filter(|(record, _)| self.seen.contains(*record));
        for admin in Machines::from_iter(appointed.map(|&(_, admin)| admin)) {
            let all = Past::from_iter(self.standing_removals(admin));
            let first = self.standing_removals(admin).filter(|&it| !self.graph.past(it).overlaps(&all));
            unbelieved.extend(first.map(|removal| (removal, admin)));
        }
        let mut view = self.clone();
        loop {
            let believed =
                Vec::from_iter(unbelieved.extract_if(.., |(removal, _)| view.is_authorised(*removal)));
            if believed.is_empty() {
                return view;
            }
            for (removal, admin) in believed {
                view.seen_by_believed.entry(admin).or_default().extend(self.graph.past(removal));
            }
            view = view.with_appointments();
        }
    }

    /// Authority rests only on earlier appointments, so one pass settles chains of any depth.
    fn with_appointments(mut self) -> Self {
        (self.appointments, self.standings) = (BTreeMap::new(), Memo::new());
        for &(record, admin) in &self.graph.appointments {
            if self.seen.contains(record) && self.survives(record, admin) && self.is_authorised(record) {
                self.appointments.entry(admin).or_default().push(record);
            }
        }
        self
    }

    /// Rule 3: each restatement was seen by the record, or lists the machine.
    fn survives(&self, record: Index, machine: MachineId) -> bool {
        self.restatements.iter().all(|&it| self.graph.spares(it, record, machine))
    }

    /// Rules 1 and 3: a removal holds whatever became of its author, unless a restatement says otherwise.
    pub(crate) fn effect(&self, removal: Index, target: MachineId) -> Effect {
        let graph = self.graph;
        let undoes =
            |&restatement: &Index| graph.saw(restatement, removal) && graph.lists(restatement, target);
        if !self.seen.contains(removal)
            || self.ignored_removals.contains(removal)
            || self.reinstated.contains(&target)
            || self.restatements.iter().any(undoes)
        {
            return Effect::Nothing;
        }
        if self.restatements.is_empty() || self.survives(removal, graph.record(removal).author()) {
            return Effect::Removes;
        }
        let mut unaware = self.restatements.iter().filter(|&&restatement| !graph.saw(removal, restatement));
        if !unaware.clone().all(|&it| graph.lists(it, target)) {
            return Effect::Nothing;
        }
        let confirmations = self.confirmations.get(target, || self.confirmations_of(target));
        let suspends = if unaware.clone().all(|&it| graph.record(it).is_wary()) {
            confirmations.iter().rev().all(|&confirmation| graph.saw(removal, confirmation))
                && unaware.all(|&it| self.can_do_without(it, target))
        } else {
            unaware.all(|&it| !graph.record(it).is_version_1())
                && confirmations.is_empty()
                && self
                    .could_read
                    .get(target, || self.grants_to(target).any(|it| graph.profile(it).role.reads()))
        };
        if suspends { Effect::Suspends } else { Effect::CastsDoubt }
    }

    /// A restatement must end an outage, and without archives not even the news that one is kept would spread. So none is
    /// suspended unless three that it lists are free of removals which it had not seen.
    fn can_do_without(&self, restatement: Index, machine: MachineId) -> bool {
        let graph = self.graph;
        let archives = |restatement| {
            let seats = if let Deed::Restate { seats, .. } = graph.record(restatement).deed() {
                &seats[..]
            } else {
                &[]
            };
            seats.iter().filter(|seat| seat.role == Role::Archive).map(|seat| seat.id)
        };
        let has_spares = |&it: &Index| {
            let is_concurrent = |removal| !graph.saw(it, removal) && !graph.saw(removal, it);
            archives(it)
                .filter(|&id| !self.removals_of(id).any(is_concurrent))
                .nth(FEWEST_ARCHIVES - 1)
                .is_some()
        };
        let needed = self.needed_archives.get_or_init(|| {
            let short = self.restatements.iter().filter(|it| !has_spares(it));
            short.flat_map(|&it| archives(it).map(move |id| (it, id))).collect()
        });
        !needed.contains(&(restatement, machine))
    }

    /// The grants by which a machine was first let in by someone who knew of a removal of it, or was named by the recovery
    /// key after a restatement, in order of rank. A thief who was left out can have seen none that came since. So it can
    /// suspend a machine only once, and never the one that restates.
    pub(crate) fn confirmations_of(&self, machine: MachineId) -> Rc<[Index]> {
        let (graph, mut grants) = (self.graph, Vec::from_iter(self.grants_to(machine)));
        let mut unanswered = Past::from_iter(graph.removals_of(machine));
        grants.sort_by_key(|grant| graph.rank(grant.record()));
        grants.retain(|grant| {
            let is_by_recovery = grant.is_admission() && graph.is_recovery_key(graph.admitter(grant));
            let answers = graph.past(grant.record()).overlaps(&unanswered);
            unanswered.subtract(graph.past(grant.record()));
            answers || is_by_recovery && self.restatements.iter().any(|&it| graph.saw(grant.record(), it))
        });
        grants.iter().map(|grant| grant.record()).collect()
    }

    /// The removals that keep a machine out.
    pub(crate) fn standing_removals(&self, target: MachineId) -> impl Iterator<Item = Index> {
        let removals = self.removals(target).into_iter();
        removals.flat_map(|removals| (0..removals.standing.len()).map(move |at| removals.standing[at]))
    }

    pub(crate) fn stands(&self, removal: Index, target: MachineId) -> bool {
        matches!(self.effect(removal, target), Effect::Removes | Effect::Suspends)
    }

    /// `None` if none stands.
    fn removals(&self, target: MachineId) -> Option<Rc<Removals>> {
        let all = self.graph.removals_of(target);
        let count = all.len();
        let work_out = || {
            let standing = all.filter(|&removal| self.stands(removal, target)).collect();
            Rc::new(Removals { standing, seen_by_all: OnceCell::new() })
        };
        // Those that were removed once are too many to remember.
        let removals = match count {
            0 => return None,
            1 => work_out(),
            _ => self.removals.get(target, work_out),
        };
        (!removals.standing.is_empty()).then_some(removals)
    }

    fn was_seen_by_all(&self, removals: &Removals, record: Index) -> bool {
        if let [only] = removals.standing[..] {
            return self.graph.saw(only, record);
        }
        let seen_by_all = || {
            let mut seen = self.seen.clone();
            removals.standing.iter().for_each(|&removal| seen.intersect(self.graph.past(removal)));
            seen
        };
        removals.seen_by_all.get_or_init(seen_by_all).contains(record)
    }

    /// Rule 2: every removal of the record's author had seen it, and what made the author an admin
    /// is not void either.
    pub(crate) fn is_authorised(&self, record: Index) -> bool {
        self.is_authorised_by(record, |appointment| self.graph.saw(record, appointment))
    }

    /// The same for a decision, which lets nobody in. A restatement that keeps its author as an admin does as well as an
    /// appointment that it had seen, since the restatement has voided that one if it left out whoever made it.
    pub(crate) fn may_decide(&self, record: Index) -> bool {
        self.is_authorised_by(record, |it| self.graph.saw(record, it) || self.restatements.contains(&it))
    }

    fn is_authorised_by(&self, record: Index, counts: impl Fn(Index) -> bool) -> bool {
        let author = self.graph.record(record).author();
        let was_seen = self.removals(author).is_none_or(|removals| self.was_seen_by_all(&removals, record))
            || self.seen_by_believed.get(&author).is_some_and(|seen| seen.contains(record));
        let is_appointed =
            || self.appointments.get(&author).is_some_and(|all| all.iter().any(|&it| counts(it)));
        self.graph.is_recovery_key(author) || was_seen && is_appointed()
    }

    fn was_appointed(&self, machine: MachineId, past: &Past) -> bool {
        self.appointments.get(&machine).is_some_and(|all| all.iter().any(|&record| past.contains(record)))
    }

    /// Every grant to the machine that this view has seen, void or not.
    pub(crate) fn grants_to(&self, machine: MachineId) -> impl Iterator<Item = &'a Grant> {
        self.graph.grants_to(machine).filter(|grant| self.seen.contains(grant.record()))
    }

    /// The grants to the machine that are not void.
    pub(crate) fn valid_grants_to(&self, machine: MachineId) -> impl Iterator<Item = &'a Grant> {
        self.grants_to(machine)
            .filter(move |grant| self.survives(grant.record(), machine) && self.is_authorised(grant.record()))
    }

    fn is_removed(&self, machine: MachineId) -> bool {
        self.removals(machine).is_some()
    }

    pub(crate) fn is_member(&self, machine: MachineId) -> bool {
        !self.is_removed(machine) && self.valid_grants_to(machine).next().is_some()
    }

    /// Whether the key may sign records.
    pub(crate) fn has_authority(&self, key: MachineId) -> bool {
        self.graph.is_recovery_key(key) || !self.is_removed(key) && self.was_appointed(key, self.seen)
    }

    /// A settlement counts only while its author is an admin, or a thief would contest a name and then settle it.
    pub(crate) fn heeded_settlements(&self) -> impl Iterator<Item = (Index, &'a Record)> {
        self.graph.records().filter(|(_, record)| {
            matches!(record.deed(), Deed::Settle { .. }) && self.has_authority(record.author())
        })
    }

    /// Rule 1: no admission may name a key that was removed, or left out by a restatement, unless a
    /// restatement has brought it back.
    pub(crate) fn is_barred(&self, machine: MachineId) -> bool {
        let mut removals = self.removals_of(machine);
        if self.valid_grants_to(machine).next().is_some() {
            return removals.any(|removal| self.effect(removal, machine) == Effect::Removes);
        }
        removals.next().is_some() || self.was_left_out(machine)
    }

    /// Every removal of the machine that this view has seen, standing or not.
    pub(crate) fn removals_of(&self, machine: MachineId) -> impl Iterator<Item = Index> {
        self.graph.removals_of(machine).filter(|&removal| self.seen.contains(removal))
    }

    pub(crate) fn was_left_out(&self, machine: MachineId) -> bool {
        self.grants_to(machine).any(|grant| grant.is_admission() && !self.survives(grant.record(), machine))
    }

    pub(crate) fn standing(&self, machine: MachineId) -> Standing {
        // Most machines have one grant and at most one removal, and are too many to remember.
        if self.graph.removals_of(machine).len() > 1 || self.graph.grants_to(machine).nth(1).is_some() {
            self.standings.get(machine, || self.work_out_standing(machine))
        } else {
            self.work_out_standing(machine)
        }
    }

    fn work_out_standing(&self, machine: MachineId) -> Standing {
        if self.is_member(machine) {
            Standing::Member
        } else if self.is_barred(machine) {
            Standing::Removed
        } else if self.grants_to(machine).next().is_some() {
            Standing::Void
        } else {
            Standing::Stranger
        }
    }
}
