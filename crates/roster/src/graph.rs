//! The records, who had seen which, and the indexes that let the rules skip most of them.

use std::collections::{BTreeMap, BTreeSet};

use blindmesh_seal::{MachineId, RecordId, SealingKey, saturating_u32};

use crate::past::{Index, Past};
use crate::weight::Weight;
use crate::{Deed, Error, Profile, Record, Role};

/// One record's giving of a place to one machine, by admission or by restatement.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Grant {
    record: u32,
    pub admin: bool,
    profile: Place,
}

/// An admission or a removal, and a position among its machines.
type Place = (u32, u32);

impl Grant {
    /// The record that gives it.
    pub(crate) fn record(&self) -> Index {
        self.record as Index
    }

    /// The admission that describes the machine.
    pub(crate) fn admission(&self) -> Index {
        self.profile.0 as Index
    }

    pub(crate) fn is_admission(&self) -> bool {
        self.record() == self.admission()
    }
}

/// Whether a key was admitted before, and if so whether as the same machine.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Precedent {
    None,
    Same,
    Other,
}

#[derive(Clone)]
struct Vertex {
    record: Record,
    past: Past,
}

/// A causally closed set of valid records.
#[derive(Clone, Default)]
pub(crate) struct Graph {
    vertices: Vec<Vertex>,
    /// Their places, in order of id.
    by_id: Vec<u32>,
    pub all: Past,
    pub heads: BTreeSet<Index>,
    pub weight: Weight,
    pub recovery: Option<(MachineId, SealingKey)>,
    /// In order of their machines' ids, and then of arrival. A map would take five times the memory.
    grants: Vec<Grant>,
    /// Each first admission of a key under a name, in order of the start of the name's hash.
    names: Vec<(u64, Place)>,
    /// Each first admission of an archive at an address, in order of arrival.
    listeners: Vec<Place>,
    /// Each naming of a machine by a removal, in the same order as the grants.
    removals: Vec<Place>,
    pub restatements: Vec<Index>,
    /// Each record that makes an admin, with that admin, parents first.
    pub appointments: Vec<(Index, MachineId)>,
    /// For each archive, each heir that it has signed a will for, with the records that carry that will.
    pub wills: BTreeMap<MachineId, BTreeMap<MachineId, Vec<Index>>>,
    /// Whether any record is of version 2.
    pub has_version_2: bool,
}

impl Graph {
    pub(crate) fn index(&self, id: &RecordId) -> Option<Index> {
        Some(self.by_id[self.place_among_ids(id).ok()?] as Index)
    }

    fn place_among_ids(&self, id: &RecordId) -> Result<usize, usize> {
        self.by_id.binary_search_by_key(id, |&it| self.record(it as Index).id())
    }

    pub(crate) fn record(&self, index: Index) -> &Record {
        &self.vertices[index].record
    }

    /// Every record, parents first.
    pub(crate) fn records(&self) -> impl Iterator<Item = (Index, &Record)> {
        self.vertices.iter().map(|vertex| &vertex.record).enumerate()
    }

    /// What the record's author had seen.
    pub(crate) fn past(&self, index: Index) -> &Past {
        &self.vertices[index].past
    }

    pub(crate) fn saw(&self, later: Index, earlier: Index) -> bool {
        self.past(later).contains(earlier)
    }

    /// These records and all that they had seen.
    pub(crate) fn closure(&self, records: impl IntoIterator<Item = Index>) -> Past {
        let (mut past, mut records) = (Past::default(), Vec::from_iter(records));
        // The deepest has seen most of the others, as a rule, and the result shares its memory.
        records.sort_unstable_by_key(|&index| self.rank(index));
        for index in records.into_iter().rev() {
            if !past.contains(index) {
                past.extend(self.past(index));
                past.insert(index);
            }
        }
        past
    }

    /// The [`Self::closure`] of records that must all be known.
    pub(crate) fn closure_of(&self, ids: impl Iterator<Item = RecordId>) -> Result<Past, Error> {
        let indexes = ids.map(|id| self.index(&id).ok_or(Error::MissingParent(id)));
        Ok(self.closure(indexes.collect::<Result<Vec<_>, _>>()?))
    }

    pub(crate) fn is_recovery_key(&self, machine: MachineId) -> bool {
        self.recovery.as_ref().is_some_and(|(id, _)| *id == machine)
    }

    pub(crate) fn grants_to(&self, machine: MachineId) -> impl Iterator<Item = &Grant> {
        let first = self.grants.partition_point(|grant| self.profile(grant).id < machine);
        self.grants[first..].iter().take_while(move |grant| self.profile(grant).id == machine)
    }

    /// The machine whose id starts so, if `past` has grants to just one.
    pub(crate) fn only_machine_from(&self, start: &[u8], past: &Past) -> Option<MachineId> {
        let first = self.grants.partition_point(|grant| &self.profile(grant).id.as_bytes()[..] < start);
        let alike =
            self.grants[first..].iter().take_while(|it| self.profile(it).id.as_bytes().starts_with(start));
        let mut ids = alike.filter(|grant| past.contains(grant.record())).map(|grant| self.profile(grant).id);
        ids.next().filter(|&only| ids.all(|id| id == only))
    }

    /// Every machine that has a grant, in order of id.
    pub(crate) fn machines(&self) -> impl Iterator<Item = MachineId> {
        let id = |grant: &Grant| self.profile(grant).id;
        self.grants.chunk_by(move |a, b| id(a) == id(b)).map(move |grants| id(&grants[0]))
    }

    pub(crate) fn removals_of(&self, machine: MachineId) -> impl ExactSizeIterator<Item = Index> {
        let first = self.removals.partition_point(|&it| self.target(it) < machine);
        let count = self.removals[first..].partition_point(|&it| self.target(it) == machine);
        self.removals[first..first + count].iter().map(|&(record, _)| record as Index)
    }

    /// Every machine that a removal names, in order of id.
    pub(crate) fn targets(&self) -> impl Iterator<Item = MachineId> {
        self.removals.chunk_by(|&a, &b| self.target(a) == self.target(b)).map(|all| self.target(all[0]))
    }

    /// Every removal, once for each machine that it names.
    pub(crate) fn removals(&self) -> impl Iterator<Item = Index> {
        self.removals.iter().map(|&(record, _)| record as Index)
    }

    fn target(&self, (record, position): Place) -> MachineId {
        self.record(record as Index).deed().runs()[position as usize].machine
    }

    pub(crate) fn profile(&self, grant: &Grant) -> &Profile {
        self.admitted(grant.profile)
    }

    /// The profile with which each archive was first admitted at each of its addresses, in order of arrival.
    pub(crate) fn listeners(&self) -> impl Iterator<Item = &Profile> {
        self.listeners.iter().map(|&profile| self.admitted(profile))
    }

    /// The same, each with the record that admits it.
    pub(crate) fn admissions_of_archives(&self) -> impl Iterator<Item = (Index, MachineId)> {
        self.listeners.iter().map(|&profile| (profile.0 as Index, self.admitted(profile).id))
    }

    /// Who signed the admission that has this grant's profile.
    pub(crate) fn admitter(&self, grant: &Grant) -> MachineId {
        self.record(grant.admission()).author()
    }

    fn admitted(&self, (record, position): Place) -> &Profile {
        match self.record(record as Index).deed() {
            Deed::Admit { machines, .. } => &machines[position as usize],
            _ => unreachable!("a grant's profile is always in an admission"),
        }
    }

    pub(crate) fn lists(&self, restatement: Index, machine: MachineId) -> bool {
        matches!(self.record(restatement).deed(), Deed::Restate { seats, .. }
            if seats.binary_search_by_key(&machine, |seat| seat.id).is_ok())
    }

    /// Whether what a record says of a machine, or that machine's record, outlasts a restatement.
    pub(crate) fn spares(&self, restatement: Index, record: Index, machine: MachineId) -> bool {
        self.saw(record, restatement) || self.is_recovery_key(machine) || self.lists(restatement, machine)
    }

    /// The same for every restatement.
    pub(crate) fn survives(&self, record: Index, machine: MachineId) -> bool {
        self.restatements.iter().all(|&it| self.spares(it, record, machine))
    }

    /// Orders records alike on every node, and after all that they had seen.
    pub(crate) fn rank(&self, index: Index) -> (usize, RecordId) {
        (self.past(index).len(), self.record(index).id())
    }

    /// The last grant in `past` that gives `machine` this role.
    pub(crate) fn last_grant(&self, machine: MachineId, role: Role, past: &Past) -> Option<&Grant> {
        self.grants_to(machine)
            .filter(|grant| past.contains(grant.record()) && self.profile(grant).role == role)
            .max_by_key(|grant| self.rank(grant.record()))
    }

    /// The keys that `past` admitted under a name.
    pub(crate) fn namesakes(&self, name: &str, past: &Past) -> impl Iterator<Item = MachineId> {
        self.named(name)
            .filter(|(_, (record, _))| past.contains(*record as Index))
            .map(|&(_, place)| self.admitted(place))
            .filter(move |profile| profile.name == name)
            .map(|profile| profile.id)
    }

    /// The record and the position of each first admission of a key under a name, or under one whose hash starts alike.
    pub(crate) fn first_admissions_as(&self, name: &str) -> impl Iterator<Item = (Index, u32)> + use<'_> {
        self.named(name).map(|&(_, (record, position))| (record as Index, position))
    }

    fn named(&self, name: &str) -> impl Iterator<Item = &(u64, Place)> + use<'_> {
        let hash = name_hash(name);
        self.names[self.names.partition_point(|it| it.0 < hash)..].iter().take_while(move |it| it.0 == hash)
    }

    /// The gateway that a new one replaces, the one that that replaced, and so on; and how many grants they have.
    pub(crate) fn predecessors(&self, machine: &Profile, past: &Past) -> (BTreeSet<MachineId>, usize) {
        let (mut found, mut grants) = (BTreeSet::new(), 0);
        let mut waiting = Vec::from_iter(machine.replaces.as_deref().copied());
        while let Some(next) = waiting.pop() {
            if found.insert(next) {
                for grant in self.grants_to(next).filter(|grant| past.contains(grant.record())) {
                    grants += 1;
                    waiting.extend(self.profile(grant).replaces.as_deref());
                }
            }
        }
        (found, grants)
    }

    /// How `past` has admitted this profile's key.
    pub(crate) fn precedent(&self, profile: &Profile, past: &Past) -> Precedent {
        let earlier = self.grants_to(profile.id).filter(|grant| past.contains(grant.record()));
        match earlier.map(|grant| self.profile(grant).is_same_machine(profile)).max() {
            None => Precedent::None,
            Some(true) => Precedent::Same,
            Some(false) => Precedent::Other,
        }
    }

    /// Adds a record that [`crate::rights::check`] has passed on this past.
    pub(crate) fn push(&mut self, record: Record, past: Past) {
        self.has_version_2 |= !record.is_version_1();
        let index = self.vertices.len();
        // First, since the indexes are ordered by what the records say.
        grow(&mut self.vertices, 1);
        self.vertices.push(Vertex { record: record.clone(), past: past.clone() });
        self.index_deed(index, &record, &past);
        for parent in Vec::from_iter(record.parents().iter().filter_map(|parent| self.index(&parent))) {
            self.heads.remove(&parent);
        }
        self.heads.insert(index);
        self.all.insert(index);
        let (Ok(place) | Err(place)) = self.place_among_ids(&record.id());
        grow(&mut self.by_id, 1);
        self.by_id.insert(place, saturating_u32(index));
        self.weigh_last(index);
    }

    fn index_deed(&mut self, index: Index, record: &Record, past: &Past) {
        let number = saturating_u32(index);
        match record.deed() {
            Deed::Found { recovery } => self.recovery = Some((record.author(), recovery.clone())),
            Deed::Admit { admin, machines } => {
                self.make_room_for(machines.len(), machines.len());
                for (machine, position) in machines.iter().zip(0..) {
                    self.admit(
                        machine,
                        Grant { record: number, admin: *admin, profile: (number, position) },
                        past,
                    );
                }
            }
            Deed::Remove { targets } => {
                grow(&mut self.removals, targets.len());
                for (target, position) in targets.iter().zip(0..) {
                    let place = self.removals.partition_point(|&it| self.target(it) <= target.machine);
                    self.removals.insert(place, (number, position));
                }
            }
            Deed::Restate { seats, .. } => {
                self.restatements.push(index);
                self.make_room_for(seats.len(), 0);
                for seat in seats {
                    if let Some(&Grant { profile, .. }) = self.last_grant(seat.id, seat.role, past) {
                        self.grant(seat.id, Grant { record: number, admin: seat.admin, profile });
                    }
                }
            }
            _ => {}
        }
    }

    fn make_room_for(&mut self, grants: usize, names: usize) {
        grow(&mut self.grants, grants);
        grow(&mut self.names, names);
    }

    fn admit(&mut self, machine: &Profile, grant: Grant, past: &Past) {
        match self.precedent(machine, past) {
            // Only a record of version 1 gets this far with it, and it grants nothing.
            Precedent::Other => return,
            Precedent::Same => {}
            Precedent::None => {
                let name = (name_hash(&machine.name), grant.profile);
                self.names.insert(self.names.partition_point(|other| *other < name), name);
            }
        }
        let is_same_place = |other: &Profile| other.role == Role::Archive && other.address == machine.address;
        let is_known_place = self.grants_to(machine.id).any(|earlier| is_same_place(self.profile(earlier)));
        if machine.role == Role::Archive && !is_known_place {
            self.listeners.push(grant.profile);
        }
        self.grant(machine.id, grant);
    }

    fn grant(&mut self, machine: MachineId, grant: Grant) {
        if grant.admin {
            self.appointments.push((grant.record(), machine));
        }
        let place = self.grants.partition_point(|earlier| self.profile(earlier).id <= machine);
        self.grants.insert(place, grant);
    }
}

/// The indexes grow by an eighth. Doubling would take a megabyte in a large fleet.
fn grow<T>(list: &mut Vec<T>, more: usize) {
    if list.spare_capacity_mut().len() < more {
        list.reserve_exact(more.max(list.len() / 8));
    }
}

fn name_hash(name: &str) -> u64 {
    let hash = blake3::hash(name.as_bytes());
    u64::from_le_bytes(std::array::from_fn(|at| hash.as_bytes()[at]))
}
