//! Rule 8: what the records weigh. That is about the memory that they take on a gateway, and more for whatever makes them
//! slow to check.
//!
//! The sum never falls as records come, and does not go by their order. Otherwise a gateway could have room while its
//! archives are full, and publish though they cannot take a removal. A later release may lower a weight, and never raise one.

use std::collections::BTreeMap;

use blindmesh_seal::MachineId;

use crate::limits::{
    CONCURRENT_PAIR_BYTES, FIRST_MACHINES_DISCOUNT_BYTES, FURTHER_MACHINE_BYTES, INVITATION_OVERHEAD_BYTES,
    MACHINE_OVERHEAD_BYTES, MAX_MEMBERS, PAIR_BYTES, PREDECESSOR_BYTES, PROFILE_OVERHEAD_BYTES,
    RECORD_OVERHEAD_BYTES, REMOVAL_CHECKS_PER_BYTE, REMOVAL_PAIRS_PER_BYTE, ROUTINE_RECORD_BYTES,
    TURNOVER_ROOM_BYTES,
};
use crate::{Deed, Profile, Record};

#[derive(Clone, Default)]
pub(crate) struct Weight {
    records: usize,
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

impl Weight {
    pub fn bytes(&self, appointments: usize) -> usize {
        // A past takes a word for each record that it lacks, or a bit for each that came before it.
        let pasts = (CONCURRENT_PAIR_BYTES * self.concurrent_pairs)
            .min(self.records * self.records.saturating_sub(8) / 16);
        // Each record is checked against every appointment, and at worst every repeated removal.
        let checks =
            self.records * (PAIR_BYTES * appointments + self.repeated_removals / REMOVAL_CHECKS_PER_BYTE);
        let further = FURTHER_MACHINE_BYTES * self.machines.saturating_sub(MAX_MEMBERS);
        let discount = FIRST_MACHINES_DISCOUNT_BYTES * self.without_address.min(MAX_MEMBERS);
        let turnover = self.turnover_bytes.saturating_sub(TURNOVER_ROOM_BYTES);
        self.own_bytes + further - discount + turnover + pasts + checks
    }

    /// A record that had not seen so many of those before it.
    pub fn add_record(&mut self, record: &Record, unseen: usize) {
        (self.records, self.concurrent_pairs) = (self.records + 1, self.concurrent_pairs + unseen);
        let length = record.bytes().len();
        // Its bytes, and the same again decoded.
        let bytes = 2 * length + RECORD_OVERHEAD_BYTES;
        match record.deed() {
            Deed::Admit { .. } | Deed::Remove { .. } if length <= ROUTINE_RECORD_BYTES => {
                return self.turnover_bytes += length + RECORD_OVERHEAD_BYTES;
            }
            Deed::Retract { .. } | Deed::Restore { .. } => {
                *self.retraction_bytes.entry(record.author()).or_default() += bytes;
            }
            Deed::Invite { invitation, .. } => {
                self.own_bytes += INVITATION_OVERHEAD_BYTES + invitation.stations.len();
            }
            _ => {}
        }
        self.own_bytes += bytes;
    }

    /// A removal's naming of a machine that so many others name.
    pub fn add_removal(&mut self, earlier: usize) {
        self.own_bytes += earlier / REMOVAL_PAIRS_PER_BYTE;
        self.repeated_removals += usize::from(earlier > 0);
    }

    /// An admission's naming of a machine, which is to be checked against so many grants.
    pub fn add_profile(&mut self, grants: usize) {
        self.own_bytes += PROFILE_OVERHEAD_BYTES + PAIR_BYTES * grants;
    }

    /// What that adds if the machine is new.
    pub fn add_machine(
        &mut self,
        machine: &Profile,
        namesakes: usize,
        (predecessors, their_grants): (usize, usize),
    ) {
        self.own_bytes +=
            MACHINE_OVERHEAD_BYTES + PAIR_BYTES * namesakes + PREDECESSOR_BYTES * predecessors + their_grants;
        self.machines += 1;
        self.without_address += usize::from(machine.address.is_none());
    }
}
