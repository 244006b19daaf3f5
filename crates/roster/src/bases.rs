//! What the admins' decisions mean for a gateway's deltas.

use blindmesh_seal::{MachineId, ObjectId};

use crate::Roster;

impl Roster {
    /// How often admins have written off losses of this producer. It rests nothing new on what it saved before the last.
    pub fn write_offs_of(&self, producer: MachineId) -> u64 {
        (0..).take_while(|&count| self.was_ever_retracted(&ObjectId::of_write_offs(producer, count))).count()
            as u64
    }
}
