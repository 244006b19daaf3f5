//! Rule 8: what the records weigh. That is about the memory that they take on a gateway, and more for whatever makes them
//! slow to check.
//!
//! A restatement *closes* itself and all that it had seen, and closed records weigh nothing. They may be a flood that this
//! node was spared, and no room could be both small and enough for two floods that are weighed against each other.
//!
//! Otherwise the sum never falls as records come, and it never goes by their order. If it did, a gateway could have room while
//! its archives are full, and publish though they cannot take a removal. A later release may lower a weight, and never raise one.

use std::collections::{BTreeMap, BTreeSet};

use blindmesh_seal::MachineId;

use crate::graph::{Graph, Precedent};
use crate::limits::{
    CONCURRENT_PAIR_BYTES, FIRST_MACHINES_DISCOUNT_BYTES, FURTHER_MACHINE_BYTES, INVITATION_OVERHEAD_BYTES,
    JOINED_RECORD_BYTES, MACHINE_OVERHEAD_BYTES, MAX_MEMBERS, PAIR_BYTES, PREDECESSOR_BYTES,
    PROFILE_OVERHEAD_BYTES, RECORD_OVERHEAD_BYTES, REMOVAL_CHECKS_PER_BYTE, REMOVAL_PAIRS_PER_BYTE,
    ROUTINE_RECORD_BYTES, TURNOVER_ROOM_BYTES,
};
use crate::past::{Index, Past};
use crate::{Deed, Profile};

#[derive(Clone, Default)]
pub(crate) struct Weight {
    /// The other fields count none of these.
    closed: Past,
    records: usize,
    appointments: usize,
    machines: usize,
    /// Of those machines.
    without_address: usize,
    /// What the records weigh, each for itself, but for the next.
    own_bytes: usize,
    /// What the short admissions and removals weigh.
    turnover_bytes: usize,
    /// How many pairs of records there are of which neither had seen the other.
    concurrent_pairs: usize,
    /// How often a removal names a machine that another does.
    repeated_removals: usize,
    /// How much of all that is each author's retractions and restorations.
    pub retraction_bytes: BTreeMap<MachineId, usize>,
}

impl Graph {
    /// Brings the weight up to date with the last record.
    pub(crate) fn weigh_last(&mut self, last: Index) {
        let (mut weight, mut first) = (std::mem::take(&mut self.weight), last);
        if self.restatements.last() == Some(&last) {
            let closed = self.closure(self.restatements.iter().copied());
            (weight, first) = (Weight { closed, ..Weight::default() }, 0);
        }
        for index in first..=last {
            if !weight.closed.contains(index) {
                weight.add(self, index);
            }
        }
        self.weight = weight;
    }
}

impl Weight {
    pub fn bytes(&self) -> usize {
        // Pasts take memory only where records are concurrent, and at most about a bit for each earlier record.
        let pasts = (CONCURRENT_PAIR_BYTES * self.concurrent_pairs)
            .min(self.records * self.records.saturating_sub(8) / 16);
        // Each record is checked against every appointment, and at worst every repeated removal.
        let checks = self.records
            * (PAIR_BYTES * self.appointments + self.repeated_removals / REMOVAL_CHECKS_PER_BYTE);
        let further = FURTHER_MACHINE_BYTES * self.machines.saturating_sub(MAX_MEMBERS);
        let discount = FIRST_MACHINES_DISCOUNT_BYTES * self.without_address.min(MAX_MEMBERS);
        let turnover = self.turnover_bytes.saturating_sub(TURNOVER_ROOM_BYTES);
        self.own_bytes + further - discount + turnover + pasts + checks
    }

    /// The graph may have later records already, so each pair is counted by its later half.
    fn add(&mut self, graph: &Graph, index: Index) {
        let record = graph.record(index);
        let closed_seen = self.add_closed_past(graph, index);
        self.concurrent_pairs += self.records - (graph.past(index).len() - closed_seen);
        self.records += 1;
        let length = record.bytes().len();
        // Its bytes, and the same again decoded.
        let mut bytes = 2 * length + RECORD_OVERHEAD_BYTES;
        match record.deed() {
            Deed::Admit { admin, machines } => {
                for (machine, position) in machines.iter().zip(0..) {
                    self.add_profile(graph, (index, position), machine, *admin);
                }
            }
            Deed::Remove { targets } => {
                targets.iter().for_each(|it| self.add_removal(graph, index, it.machine))
            }
            Deed::Retract { .. } | Deed::Restore { .. } => {
                *self.retraction_bytes.entry(record.author()).or_default() += bytes;
            }
            Deed::Invite { invitation, .. } => bytes += INVITATION_OVERHEAD_BYTES + invitation.stations.len(),
            _ => {}
        }
        if matches!(record.deed(), Deed::Admit { .. } | Deed::Remove { .. }) && length <= ROUTINE_RECORD_BYTES
        {
            self.turnover_bytes += length + RECORD_OVERHEAD_BYTES;
        } else {
            self.own_bytes += bytes;
        }
    }

    /// What a record costs for the closed records that it had seen. Gives their number.
    fn add_closed_past(&mut self, graph: &Graph, index: Index) -> usize {
        if self.closed.len() == 0 {
            return 0;
        }
        let (past, mut admins) = (graph.past(index), BTreeSet::new());
        let mut seen = past.clone();
        seen.intersect(&self.closed);
        for &(appointment, admin) in graph.appointments.iter().filter(|it| past.contains(it.0)) {
            self.own_bytes += PAIR_BYTES * usize::from(seen.contains(appointment));
            admins.insert(admin);
        }
        let repeats = |admin| graph.removals_of(admin).filter(|&it| seen.contains(it)).skip(1).count();
        self.own_bytes += admins.into_iter().map(repeats).sum::<usize>() / REMOVAL_CHECKS_PER_BYTE;
        // Its past shares its memory with its deepest parent's, but for what that lacks.
        let parents = graph.record(index).parents();
        let deepest = parents.iter().filter_map(|id| graph.index(&id)).max_by_key(|&it| graph.rank(it));
        let count = seen.len();
        seen.subtract(&graph.closure(deepest));
        self.own_bytes += (JOINED_RECORD_BYTES * seen.len()).min(count / 8);
        count
    }

    /// A removal's naming of a machine, which is to be checked against the others that name it.
    fn add_removal(&mut self, graph: &Graph, index: Index, machine: MachineId) {
        let (mut open, mut closed) = (0, 0);
        for earlier in graph.removals_of(machine).take_while(|&it| it < index) {
            if self.closed.contains(earlier) {
                closed += usize::from(graph.saw(index, earlier));
            } else {
                open += 1;
            }
        }
        self.own_bytes += open / REMOVAL_PAIRS_PER_BYTE + closed / REMOVAL_PAIRS_PER_BYTE;
        self.repeated_removals += usize::from(open > 0);
    }

    /// An admission's naming of a machine, which is to be checked against its other grants, and its namesakes if it is new.
    fn add_profile(&mut self, graph: &Graph, place: (Index, u32), machine: &Profile, is_admin: bool) {
        let (past, closed) = (graph.past(place.0), &self.closed);
        let precedent = graph.precedent(machine, past);
        // A pair of concurrent records may count only if it would have in the other order.
        let is_rival = |it: Index| it < place.0 && !closed.contains(it) && precedent != Precedent::Other;
        let grants =
            graph.grants_to(machine.id).filter(|it| past.contains(it.record()) || is_rival(it.record()));
        self.own_bytes += PROFILE_OVERHEAD_BYTES + PAIR_BYTES * grants.count();
        self.appointments += usize::from(is_admin && precedent != Precedent::Other);
        if precedent == Precedent::None {
            let (predecessors, their_grants) = graph.predecessors(machine, past);
            let counts = |it: &(Index, u32)| *it < place && (past.contains(it.0) || !closed.contains(it.0));
            let namesakes = graph.first_admissions_as(&machine.name).filter(counts).count();
            self.own_bytes += MACHINE_OVERHEAD_BYTES + PAIR_BYTES * namesakes;
            self.own_bytes += PREDECESSOR_BYTES * predecessors.len() + their_grants;
            self.machines += 1;
            self.without_address += usize::from(machine.address.is_none());
        }
    }
}
