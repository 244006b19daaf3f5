//! Rules 1 to 3: who belongs, in the eyes of one who has seen a given set of records.
//!
//! `experiments/model/roster_model.py` states the same rules, and a test holds the two to each other.

use blindmesh_seal::MachineId;

use crate::Standing;
use crate::graph::{Grant, Graph};
use crate::past::{Index, Past};

/// The rules, applied to a causally closed part of the graph. Making one costs a step for each
/// appointment of an admin, and none for each member, so every record is judged on its own past.
pub(crate) struct View<'a> {
    pub graph: &'a Graph,
    seen: &'a Past,
    ignored_removals: Past,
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
        let mut view =
            Self { graph, seen, ignored_removals, restatements, authorised_appointments: Past::default() };
        // Authority rests only on earlier appointments, so one pass settles chains of any depth.
        for &appointment in &graph.appointments {
            if seen.contains(appointment) && view.is_authorised(appointment) {
                view.authorised_appointments.insert(appointment);
            }
        }
        view
    }

    /// Rule 3: each restatement was seen by the record, or lists the machine.
    fn survives(&self, record: Index, machine: MachineId) -> bool {
        let spares = |&restatement: &Index| {
            self.graph.saw(record, restatement) || self.graph.lists(restatement, machine)
        };
        self.graph.is_recovery_key(machine) || self.restatements.iter().all(spares)
    }

    /// Rule 1: a removal holds whatever became of its author, unless a restatement says otherwise.
    pub(crate) fn standing_removals(&self, target: MachineId) -> impl Iterator<Item = Index> {
        self.graph.removals_of(target).filter(move |&removal| {
            let undoes = |&restatement: &Index| {
                self.graph.saw(restatement, removal) && self.graph.lists(restatement, target)
            };
            self.seen.contains(removal)
                && !self.ignored_removals.contains(removal)
                && self.survives(removal, self.graph.record(removal).author())
                && !self.restatements.iter().any(undoes)
        })
    }

    /// Rule 2: every removal of the record's author had seen it, and what made the author an admin
    /// is not void either.
    pub(crate) fn is_authorised(&self, record: Index) -> bool {
        let author = self.graph.record(record).author();
        self.graph.is_recovery_key(author)
            || self.standing_removals(author).all(|removal| self.graph.saw(removal, record))
                && self.was_appointed(author, self.graph.past(record))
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

    /// Rule 1: no admission may name a key that was ever removed, or left out by a restatement.
    pub(crate) fn is_barred(&self, machine: MachineId) -> bool {
        let is_admission = |grant: &Grant| grant.record == grant.profile.0;
        self.graph.removals_of(machine).any(|removal| self.seen.contains(removal))
            || self
                .grants_to(machine)
                .any(|grant| is_admission(grant) && !self.survives(grant.record, machine))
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
