//! Rules 1 to 3: who belongs, in the eyes of one who has seen a given set of records.
//!
//! `experiments/model/roster_model.py` states the same rules, and a test holds the two to each other.

use std::collections::BTreeSet;

use blindmesh_seal::MachineId;

use crate::account::Machines;
use crate::graph::{Grant, Graph};
use crate::past::{Index, Past};
use crate::{Role, Standing};

/// What a removal does to one of its targets.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Effect {
    Removes,
    /// A restatement left its author out, and had not seen it. It may be honest, and its target can read, so
    /// that is out until an admin has looked.
    Suspends,
    /// The same, but its target stays meanwhile.
    CastsDoubt,
    Nothing,
}

/// The rules, applied to a causally closed part of the graph. Making one costs a step for each
/// appointment of an admin, and none for each member, so every record is judged on its own past.
#[derive(Clone)]
pub(crate) struct View<'a> {
    pub graph: &'a Graph,
    seen: &'a Past,
    ignored_removals: Past,
    /// The machines that are taken never to have been removed.
    reinstated: Machines,
    /// The removals, each with a target, that answer for what they had seen of its records, even if another had missed it.
    believed_removals: BTreeSet<(Index, MachineId)>,
    restatements: Vec<Index>,
    authorised_appointments: Past,
}

impl<'a> View<'a> {
    pub(crate) fn new(graph: &'a Graph, seen: &'a Past) -> Self {
        Self::ignoring(graph, seen, Past::default())
    }

    /// The view as it would be had some removals never been signed.
    pub(crate) fn ignoring(graph: &'a Graph, seen: &'a Past, ignored_removals: Past) -> Self {
        let restatements = graph.restatements.iter().copied().filter(|&index| seen.contains(index)).collect();
        let (reinstated, believed_removals, authorised_appointments) = Default::default();
        Self {
            graph,
            seen,
            ignored_removals,
            reinstated,
            believed_removals,
            restatements,
            authorised_appointments,
        }
        .with_appointments()
    }

    /// The view as it would be had these machines never been removed.
    pub(crate) fn reinstating(self, reinstated: Machines) -> Self {
        Self { reinstated, ..self }.with_appointments()
    }

    /// The view in which an admin's record is authorised if *any* authorised removal of that admin had seen it.
    ///
    /// Rule 2 asks that *every* one had, which is safe for saying who may read. But a thief can then void all that a
    /// former admin did, by removing it again on an early past. What a thief signs after its own removal gains nothing
    /// here: its second key is not authorised, and a removal that knew of an earlier one does not count.
    pub(crate) fn believing_removers(&self) -> Self {
        let mut first_removals = Vec::new();
        for &target in self.graph.removals.keys() {
            let removals = Vec::from_iter(self.standing_removals(target));
            let is_first = |&&removal: &&Index| !removals.iter().any(|&it| self.graph.saw(removal, it));
            first_removals.extend(removals.iter().filter(is_first).map(|&removal| (removal, target)));
        }
        let mut view = self.clone();
        loop {
            let believed_removals: BTreeSet<_> =
                first_removals.iter().copied().filter(|&(removal, _)| view.is_authorised(removal)).collect();
            if believed_removals == view.believed_removals {
                return view;
            }
            view = Self { believed_removals, ..view }.with_appointments();
        }
    }

    /// Authority rests only on earlier appointments, so one pass settles chains of any depth.
    fn with_appointments(mut self) -> Self {
        for &appointment in &self.graph.appointments {
            if self.seen.contains(appointment) && self.is_authorised(appointment) {
                self.authorised_appointments.insert(appointment);
            }
        }
        self
    }

    /// Rule 3: each restatement was seen by the record, or lists the machine.
    fn survives(&self, record: Index, machine: MachineId) -> bool {
        let spares = |&restatement: &Index| {
            self.graph.saw(record, restatement) || self.graph.lists(restatement, machine)
        };
        self.graph.is_recovery_key(machine) || self.restatements.iter().all(spares)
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
        if self.survives(removal, graph.record(removal).author()) {
            return Effect::Removes;
        }
        let mut unaware = self.restatements.iter().filter(|&&restatement| !graph.saw(removal, restatement));
        if !unaware.clone().all(|&it| graph.lists(it, target)) {
            return Effect::Nothing;
        }
        let can_read = self.grants_to(target).any(|grant| graph.profile(grant).role == Role::Analyst);
        if can_read && unaware.all(|&it| !graph.record(it).is_version_1()) && !self.was_confirmed(target) {
            Effect::Suspends
        } else {
            Effect::CastsDoubt
        }
    }

    /// Whether a machine was let in by someone who knew of a removal of it, or was named by the recovery key
    /// after a restatement. So a thief can suspend an analyst only once, and never the one that restates.
    fn was_confirmed(&self, machine: MachineId) -> bool {
        let graph = self.graph;
        self.grants_to(machine).any(|grant| {
            let is_by_recovery = grant.is_admission() && graph.is_recovery_key(graph.admitter(grant));
            graph.removals_of(machine).any(|removal| graph.saw(grant.record, removal))
                || is_by_recovery && self.restatements.iter().any(|&it| graph.saw(grant.record, it))
        })
    }

    /// The removals that keep a machine out.
    pub(crate) fn standing_removals(&self, target: MachineId) -> impl Iterator<Item = Index> {
        let stands = move |&removal: &Index| {
            matches!(self.effect(removal, target), Effect::Removes | Effect::Suspends)
        };
        self.graph.removals_of(target).filter(stands)
    }

    /// Rule 2: every removal of the record's author had seen it, and what made the author an admin
    /// is not void either.
    pub(crate) fn is_authorised(&self, record: Index) -> bool {
        let author = self.graph.record(record).author();
        let saw_it = |removal| self.graph.saw(removal, record);
        let is_believed = |removal| self.believed_removals.contains(&(removal, author)) && saw_it(removal);
        let was_seen =
            self.standing_removals(author).all(saw_it) || self.standing_removals(author).any(is_believed);
        self.graph.is_recovery_key(author) || was_seen && self.was_appointed(author, self.graph.past(record))
    }

    fn was_appointed(&self, machine: MachineId, past: &Past) -> bool {
        self.graph.grants_to(machine).any(|grant| {
            grant.admin
                && past.contains(grant.record)
                && self.authorised_appointments.contains(grant.record)
                && self.survives(grant.record, machine)
        })
    }

    /// Every grant to the machine that this view has seen, void or not.
    pub(crate) fn grants_to(&self, machine: MachineId) -> impl Iterator<Item = &'a Grant> {
        self.graph.grants_to(machine).filter(|grant| self.seen.contains(grant.record))
    }

    /// The grants to the machine that are not void.
    pub(crate) fn valid_grants_to(&self, machine: MachineId) -> impl Iterator<Item = &'a Grant> {
        self.grants_to(machine)
            .filter(move |grant| self.survives(grant.record, machine) && self.is_authorised(grant.record))
    }

    fn is_removed(&self, machine: MachineId) -> bool {
        self.standing_removals(machine).next().is_some()
    }

    pub(crate) fn is_member(&self, machine: MachineId) -> bool {
        !self.is_removed(machine) && self.valid_grants_to(machine).next().is_some()
    }

    /// Whether the key may sign records.
    pub(crate) fn has_authority(&self, key: MachineId) -> bool {
        self.graph.is_recovery_key(key) || !self.is_removed(key) && self.was_appointed(key, self.seen)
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
        self.grants_to(machine).any(|grant| grant.is_admission() && !self.survives(grant.record, machine))
    }

    pub(crate) fn standing(&self, machine: MachineId) -> Standing {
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
