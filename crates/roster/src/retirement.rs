//! Retirements: removals whose operator says that the machines were not stolen.

use blindmesh_seal::{MachineId, Signer};

use crate::account::Machines;
use crate::author::tidy;
use crate::view::View;
use crate::{Deed, Error, Record, Roster, Trust};

impl Roster {
    /// Removes machines that were not stolen. That ends no generation, unless one of them could read.
    pub fn retire(&mut self, signer: &Signer, targets: Vec<Trust>) -> Result<Record, Error> {
        self.sign_as(signer, Deed::Remove { targets: tidy(targets) }, Record::sign_retirement)
    }

    /// Whether a machine is out by retirements alone. It may yet turn out to have been stolen.
    pub fn is_retired(&self, machine: MachineId) -> bool {
        self.view().is_retired(machine)
    }
}

impl View<'_> {
    pub(crate) fn is_retired(&self, machine: MachineId) -> bool {
        self.standing_removals(machine).map(|it| self.graph.record(it).is_retirement()).min() == Some(true)
    }

    /// The former admins that were not stolen, on the word of one who `is_believed`, or of another of these. A restatement
    /// ends that word, since it may be the answer to the theft of any of them.
    ///
    /// No gateway or archive of theirs is a thief's, and what they said of thefts was honest. Signing all of that again
    /// whenever an admin's laptop wears out would fill the roster.
    pub(crate) fn retired_admins(&self, is_believed: impl Fn(MachineId) -> bool) -> Machines {
        let (graph, mut retirements) = (self.graph, Vec::new());
        // An admin's laptops go in the same record. If that admin was stolen after all, they may be the thief's.
        let is_stolen_admin = |key| graph.grants_to(key).any(|it| it.admin) && !self.is_retired(key);
        let counts = |&it: &_| {
            self.may_decide(it)
                && graph.restatements.iter().all(|&earlier| graph.saw(it, earlier))
                && !graph.record(it).deed().runs().iter().any(|target| is_stolen_admin(target.machine))
        };
        for admin in Machines::from_iter(graph.appointments.iter().map(|&(_, admin)| admin)) {
            if self.is_retired(admin) {
                retirements.extend(self.standing_removals(admin).filter(counts).map(|it| (it, admin)));
            }
        }
        // An admin is retired only after all that it has signed.
        retirements.sort_unstable();
        let mut retired = Machines::new();
        for (removal, admin) in retirements.into_iter().rev() {
            let author = graph.record(removal).author();
            retired.extend((retired.contains(&author) || is_believed(author)).then_some(admin));
        }
        retired
    }
}
