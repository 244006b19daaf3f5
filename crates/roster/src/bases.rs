//! What the admins' decisions mean for a delta. Its gateway and its readers ask the same questions.

use blindmesh_seal::{Base, MachineId, ObjectId};

use crate::Roster;

impl Roster {
    /// Whether this object of a producer's is retracted, by any of its ids.
    pub fn is_base_retracted(&self, producer: MachineId, base: &Base) -> bool {
        let ids = || {
            let file = base.file.map(|file| ObjectId::of_file(producer, file));
            file.into_iter().chain([base.id, base.id.as_listed_by(producer)])
        };
        self.retracted().next().is_some() && ids().any(|id| self.is_retracted(&id))
    }

    /// The nearest of a delta's bases that is retracted, and so hides it. An admin who has spared the delta, or a
    /// nearer base, has accepted all that this rests on.
    pub fn retracted_base<'a>(
        &self,
        mut delta: ObjectId,
        producer: MachineId,
        bases: impl Iterator<Item = &'a Base>,
    ) -> Option<ObjectId> {
        self.retracted().next()?;
        for base in bases {
            if self.is_retracted(&delta.as_spared()) {
                return None;
            }
            if self.is_base_retracted(producer, base) {
                return Some(base.id);
            }
            delta = base.id;
        }
        None
    }

    /// How often admins have written off losses of this producer. It rests nothing new on what it saved before the last.
    pub fn write_offs_of(&self, producer: MachineId) -> u64 {
        (0..).take_while(|&count| self.was_ever_retracted(&ObjectId::of_write_offs(producer, count))).count()
            as u64
    }
}
