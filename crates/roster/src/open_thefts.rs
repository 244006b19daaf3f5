//! Removals of which nobody has said whether the machine was stolen.
//!
//! A revocation must not wait for that answer. But a plain removal trusts all that had arrived, a thief's data too. So
//! its record says that the question is open, until an admin in office cuts the machine off, or denies the theft.

use blindmesh_seal::{MachineId, Signer};

use crate::past::Index;
use crate::trust::statements;
use crate::{Deed, Error, Record, Roster, Trust};

impl Roster {
    /// The machines that are out, of which something is trusted, and of which that question stands.
    pub fn open_thefts(&self) -> Vec<MachineId> {
        let (graph, view) = (self.graph(), self.view());
        let answers = Vec::from_iter(
            statements(&view, &self.state().decisions.heeded).filter(|(_, record)| is_answer(record)),
        );
        let is_answered = |machine: MachineId, removal: Index| {
            answers.iter().any(|&(answer, record)| {
                // One that the removal had seen is about an earlier time at which the machine was out.
                !graph.saw(removal, answer) && record.deed().runs().iter().any(|it| it.machine == machine)
            })
        };
        let is_open = |&machine: &MachineId| {
            let mut asking =
                view.standing_removals(machine).filter(|&it| graph.record(it).leaves_theft_open());
            asking.any(|removal| !is_answered(machine, removal))
                && self.trusted(machine).is_some_and(|runs| !runs.is_empty())
        };
        graph.removals.keys().copied().filter(is_open).collect()
    }

    /// Says that these machines, which are out, were not stolen. That trusts nothing new, and needs no new generation.
    pub fn deny_theft(&mut self, signer: &Signer, machines: &[MachineId]) -> Result<(), Error> {
        let mut next = self.clone();
        for &machine in machines {
            // A vouching must name some run, and any that is trusted already will do.
            if let Some(&run) = self.trusted(machine).unwrap_or_default().first() {
                let deed = Deed::Vouch { trusted: vec![Trust { machine, tips: [run].into() }] };
                next.sign_as(signer, deed, Record::sign_wary)?;
            }
        }
        *self = next;
        Ok(())
    }
}

fn is_answer(record: &Record) -> bool {
    record.is_wary() && matches!(record.deed(), Deed::Remove { .. } | Deed::Vouch { .. })
}
