//! The roster as it stood at earlier heads: which archives it listed then, and which list was the first.

use std::collections::BTreeSet;

use blindmesh_seal::{Heads, MachineId};

use crate::past::{Index, Past};
use crate::view::{FEWEST_ARCHIVES, View};
use crate::{Deed, Role, Roster};

/// A causally closed part of a roster. It can be compared only with others from the same copy, which may have grown.
#[derive(Clone, Debug)]
pub struct Edition {
    heads: Heads,
    records: Past,
    restatements: Past,
}

/// How a mesh comes by its first list of archives.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum FirstList {
    /// The first record of the founder or the recovery key to have seen three archives fixes it. These heads name that record.
    Signed(Heads),
    /// The founder has signed no such record yet.
    Unsigned,
    /// The mesh was founded before there were lists, so its archives make the first between them.
    ByArchives,
}

impl Edition {
    /// What names it on any machine.
    pub fn heads(&self) -> &Heads {
        &self.heads
    }

    /// Orders editions alike on every machine, and each after all that it is later than.
    pub fn rank(&self) -> impl Ord + use<> {
        (self.restatements.len(), self.records.len())
    }

    /// Whether it has every record of the other.
    pub fn includes(&self, other: &Self) -> bool {
        self.records.includes(&other.records)
    }

    /// Whether it has every restatement of the other, and more.
    pub fn restates(&self, other: &Self) -> bool {
        self.restatements.includes(&other.restatements) && !other.restatements.includes(&self.restatements)
    }

    /// Whether its list can take over from the other's. A restatement needs none of a thief's records for that.
    pub fn is_later_than(&self, other: &Self) -> bool {
        self.restates(other) || self.includes(other) && !other.includes(self)
    }
}

impl Roster {
    /// The records that these heads lead to. `None` if any is not here.
    pub fn edition(&self, heads: &Heads) -> Option<Edition> {
        let graph = self.graph();
        let records = graph.closure_of(heads.iter()).ok()?;
        let restatements = graph.restatements.iter().copied().filter(|&it| records.contains(it)).collect();
        Some(Edition { heads: heads.clone(), records, restatements })
    }

    /// The archives that were members in an edition.
    pub fn archives_in(&self, edition: &Edition) -> BTreeSet<MachineId> {
        let graph = self.graph();
        let view = View::new(graph, &edition.records);
        let is_archive = |&id: &MachineId| {
            let role = view.valid_grants_to(id).map(|grant| graph.profile(grant).role).max();
            role == Some(Role::Archive) && view.is_member(id)
        };
        graph.listeners().map(|profile| profile.id).filter(is_archive).collect()
    }

    /// The archives that an edition's latest restatement lists, and no concurrent one leaves out. No admin can change these.
    pub fn archives_restated_in(&self, edition: &Edition) -> BTreeSet<MachineId> {
        let graph = self.graph();
        let all = || graph.restatements.iter().copied().filter(|&it| edition.records.contains(it));
        let Some(latest) = all().max_by_key(|&it| graph.rank(it)) else { return BTreeSet::new() };
        let Deed::Restate { seats, .. } = graph.record(latest).deed() else { return BTreeSet::new() };
        let archives = seats.iter().filter(|seat| seat.role == Role::Archive).map(|seat| seat.id);
        archives.filter(|&id| all().all(|other| graph.spares(other, latest, id))).collect()
    }

    /// Whether a restatement in an edition had seen the machine admitted, so that its operator was shown it.
    pub fn was_restated_knowing(&self, edition: &Edition, machine: MachineId) -> bool {
        let graph = self.graph();
        let has_seen_it = |&it: &Index| graph.grants_to(machine).any(|grant| graph.saw(it, grant.record()));
        graph.restatements.iter().filter(|&&it| edition.records.contains(it)).any(has_seen_it)
    }

    /// The analyst that founded the mesh.
    pub fn founder(&self) -> Option<MachineId> {
        self.records().find_map(|record| match record.deed() {
            Deed::Admit { admin: true, machines } => machines.first().map(|machine| machine.id),
            _ => None,
        })
    }

    /// Only one machine signs the first list, so two admins who cannot hear each other cannot each start one.
    /// The recovery key can stand in for it, and does in a mesh that is founded with its archives.
    ///
    /// "First" is by the order in which this copy took its records, so what a thief backdates later changes nothing.
    pub fn first_list(&self) -> FirstList {
        if !self.graph().record(0).is_wary() {
            return FirstList::ByArchives;
        }
        self.beginnings().next().map_or(FirstList::Unsigned, |first| FirstList::Signed(self.heads_at(first)))
    }

    /// Whether the founder has begun a list of other archives than the first, and this edition has not seen both.
    /// A laptop does that if it is put back from before its third archive. A thief's record ceases to count once it is void.
    pub fn has_first_list_beside(&self, edition: &Edition) -> bool {
        let mut beginnings = self.beginnings().filter(|_| self.graph().record(0).is_wary());
        let Some(first) = beginnings.next() else { return false };
        let archives = |index| self.edition(&self.heads_at(index)).map(|it| self.archives_in(&it));
        beginnings.any(|other| {
            !edition.records.contains(other)
                && self.graph().record(other).author() != self.recovery_id()
                && self.view().is_authorised(other)
                && archives(other) != archives(first)
        })
    }

    /// The records of the founder and the recovery key that have seen three archives, and no other such record.
    fn beginnings(&self) -> impl Iterator<Item = Index> {
        let graph = self.graph();
        let archives = BTreeSet::from_iter(graph.listeners().map(|profile| profile.id));
        let has_seen_enough = move |index: Index| {
            let has_seen = |record| record == index || graph.saw(index, record);
            let is_seen = |id: &&MachineId| graph.grants_to(**id).any(|grant| has_seen(grant.record()));
            archives.iter().filter(is_seen).nth(FEWEST_ARCHIVES - 1).is_some()
        };
        let (signers, mut found) = ([self.founder(), Some(self.recovery_id())], Vec::new());
        let signed = graph.records().filter(move |(_, record)| signers.contains(&Some(record.author())));
        signed.map(|(index, _)| index).filter(move |&index| {
            let is_beginning =
                !found.iter().any(|&earlier| graph.saw(index, earlier)) && has_seen_enough(index);
            found.extend(is_beginning.then_some(index));
            is_beginning
        })
    }

    fn heads_at(&self, record: Index) -> Heads {
        Heads::new([self.graph().record(record).id()])
    }

    /// The archives that are members, in the order in which this copy learned of them. No thief's can come before one that it had.
    pub fn archives_by_seniority(&self) -> impl Iterator<Item = MachineId> {
        let mut left = BTreeSet::from_iter(self.archives().map(|archive| archive.id));
        self.graph().listeners().map(|profile| profile.id).filter(move |id| left.remove(id))
    }

    /// For each record that admits archives, all those that this copy had seen admitted before it.
    pub fn archives_before_each_admission(&self) -> impl Iterator<Item = BTreeSet<MachineId>> {
        let admissions = || self.graph().admissions_of_archives();
        let before = move |record| admissions().filter(|&(it, _)| it < record).map(|(_, id)| id).collect();
        BTreeSet::from_iter(admissions().map(|(record, _)| record)).into_iter().map(before)
    }

    /// Whether there are enough archives for a first list, and the founder has yet to sign a record that has seen them.
    pub fn awaits_founder(&self) -> bool {
        self.archives().len() >= FEWEST_ARCHIVES && self.first_list() == FirstList::Unsigned
    }
}
