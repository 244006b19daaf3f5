//! The records, who had seen which, and the indexes that let the rules skip most of them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use blindmesh_seal::{MachineId, RecordId, SealingKey};

use crate::limits::{MACHINE_OVERHEAD_BYTES, RECORD_OVERHEAD_BYTES};
use crate::past::{Index, Past};
use crate::{Deed, Error, Profile, Record, Role};

/// One record's giving of a place to one machine, by admission or by restatement.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Grant {
    /// The record that gives it.
    pub record: Index,
    pub admin: bool,
    /// The admission that describes the machine, and where in it.
    pub profile: (Index, usize),
}

#[derive(Clone)]
struct Vertex {
    record: Record,
    /// Shared, since the graph is cloned at every change.
    past: Arc<Past>,
}

/// A causally closed set of valid records.
#[derive(Clone, Default)]
pub(crate) struct Graph {
    vertices: Vec<Vertex>,
    by_id: BTreeMap<RecordId, Index>,
    pub all: Past,
    pub heads: BTreeSet<Index>,
    pub weight_bytes: usize,
    pub recovery: Option<(MachineId, SealingKey)>,
    pub grants: BTreeMap<MachineId, Vec<Grant>>,
    /// The removals that name each machine.
    pub removals: BTreeMap<MachineId, Vec<Index>>,
    pub restatements: Vec<Index>,
    /// The records that make an admin, parents first.
    pub appointments: Vec<Index>,
}

impl Graph {
    pub(crate) fn index(&self, id: &RecordId) -> Option<Index> {
        self.by_id.get(id).copied()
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
        let mut past = Past::default();
        for index in records {
            past.extend(self.past(index));
            past.insert(index);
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
        self.grants.get(&machine).into_iter().flatten()
    }

    pub(crate) fn removals_of(&self, machine: MachineId) -> impl Iterator<Item = Index> {
        self.removals.get(&machine).into_iter().flatten().copied()
    }

    pub(crate) fn profile(&self, grant: &Grant) -> &Profile {
        let (record, position) = grant.profile;
        match self.record(record).deed() {
            Deed::Admit { machines, .. } => &machines[position],
            _ => unreachable!("a grant's profile is always in an admission"),
        }
    }

    pub(crate) fn lists(&self, restatement: Index, machine: MachineId) -> bool {
        matches!(self.record(restatement).deed(), Deed::Restate { seats, .. }
            if seats.binary_search_by_key(&machine, |seat| seat.id).is_ok())
    }

    /// Orders records alike on every node, and after all that they had seen.
    pub(crate) fn rank(&self, index: Index) -> (usize, RecordId) {
        (self.past(index).len(), self.record(index).id())
    }

    /// The last grant in `past` that gives `machine` this role.
    pub(crate) fn last_grant(&self, machine: MachineId, role: Role, past: &Past) -> Option<&Grant> {
        self.grants_to(machine)
            .filter(|grant| past.contains(grant.record) && self.profile(grant).role == role)
            .max_by_key(|grant| self.rank(grant.record))
    }

    /// Adds a record that [`crate::rights::check`] has passed on this past.
    pub(crate) fn push(&mut self, record: Record, past: Past) {
        let index = self.vertices.len();
        self.index_deed(index, &record, &past);
        for parent in record.parents().iter() {
            self.heads.remove(&self.by_id[&parent]);
        }
        self.heads.insert(index);
        self.all.insert(index);
        self.by_id.insert(record.id(), index);
        // Its bytes, the same again decoded, and at worst a bit for each earlier record in its past.
        self.weight_bytes += 2 * record.bytes().len() + index / 8 + RECORD_OVERHEAD_BYTES;
        self.vertices.push(Vertex { record, past: Arc::new(past) });
    }

    fn index_deed(&mut self, index: Index, record: &Record, past: &Past) {
        match record.deed() {
            Deed::Found { recovery } => self.recovery = Some((record.author(), recovery.clone())),
            Deed::Admit { admin, machines } => {
                self.weight_bytes += machines.len() * MACHINE_OVERHEAD_BYTES;
                for (position, machine) in machines.iter().enumerate() {
                    self.grant(
                        machine.id,
                        Grant { record: index, admin: *admin, profile: (index, position) },
                    );
                }
            }
            Deed::Remove { targets } => {
                for target in targets {
                    self.removals.entry(target.machine).or_default().push(index);
                }
            }
            Deed::Restate { seats, .. } => {
                self.restatements.push(index);
                for seat in seats {
                    if let Some(&Grant { profile, .. }) = self.last_grant(seat.id, seat.role, past) {
                        self.grant(seat.id, Grant { record: index, admin: seat.admin, profile });
                    }
                }
            }
            Deed::Generation { .. } | Deed::Vouch { .. } | Deed::Retract { .. } | Deed::Restore { .. } => {}
        }
    }

    fn grant(&mut self, machine: MachineId, grant: Grant) {
        if grant.admin && self.appointments.last() != Some(&grant.record) {
            self.appointments.push(grant.record);
        }
        // Nearly every machine has exactly one.
        self.grants.entry(machine).or_insert_with(|| Vec::with_capacity(1)).push(grant);
    }
}
