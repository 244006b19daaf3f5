//! Removals of which nobody has said whether the machine was stolen.
//!
//! A revocation must not wait for that answer. But a plain removal trusts all that had arrived, a thief's data too. So
//! its record says that the question is open, until an admin in office cuts the machine off, or denies the theft.
//! It is as open if no admin in office has spoken at all: a restatement does not ask, and a former admin may be the thief,
//! unless it was retired.

use blindmesh_seal::{MachineId, Signer};

use crate::account::Machines;
use crate::past::Index;
use crate::theft::unless_full;
use crate::trust::{Decisions, statements};
use crate::view::View;
use crate::{Deed, Error, Record, Roster, Trust};

impl Roster {
    /// The machines that are out, of which something is trusted, and of which that question stands.
    pub fn open_thefts(&self) -> Vec<MachineId> {
        self.thefts_open_by(&self.view(), &self.state().decisions)
    }

    fn thefts_open_by(&self, view: &View<'_>, decisions: &Decisions) -> Vec<MachineId> {
        let (graph, mut answers, mut judged) = (self.graph(), Vec::new(), Machines::new());
        let believed = &decisions.heeded | &view.retired_admins(|admin| decisions.heeded.contains(&admin));
        for (index, record) in statements(view, &believed) {
            if is_answer(record) {
                answers.push((index, record));
            }
            let came_back = |machine| {
                view.valid_grants_to(machine).any(|it| graph.saw(it.record(), index))
                    || graph.restatements.iter().any(|&it| graph.lists(it, machine) && graph.saw(it, index))
            };
            judged.extend(self.judged_in(record).filter(|&it| !came_back(it)));
        }
        let is_answered = |machine: MachineId, removal: Index| {
            answers.iter().any(|&(answer, record)| {
                // One that the removal had seen is about an earlier time at which the machine was out.
                !graph.saw(removal, answer) && record.deed().runs().iter().any(|it| it.machine == machine)
            })
        };
        let is_open = |&machine: &MachineId| {
            let mut asking =
                view.standing_removals(machine).filter(|&it| graph.record(it).leaves_theft_open());
            (!judged.contains(&machine) || asking.any(|removal| !is_answered(machine, removal)))
                && decisions.said(graph, machine).next().is_some()
        };
        self.machines().map(|it| it.id).filter(|&it| self.member(it).is_none()).filter(is_open).collect()
    }

    /// The machines of which an operator has said in this record what is trusted. The recovery key's plain vouchings
    /// only carry trust forward.
    fn judged_in<'a>(&self, record: &'a Record) -> impl Iterator<Item = MachineId> + use<'a> {
        let is_judgement = match record.deed() {
            Deed::Remove { .. } => true,
            Deed::Vouch { .. } => record.is_wary() || record.author() != self.recovery_id(),
            // The first release asked nobody.
            Deed::Restate { .. } => record.is_version_1(),
            _ => false,
        };
        record.deed().runs().iter().filter(move |_| is_judgement).map(|it| it.machine)
    }

    /// The machines that these admins have judged, and of which no question stands while they are heeded.
    pub fn thefts_answered_by(&self, admins: &[MachineId]) -> Vec<MachineId> {
        let (view, admins) = (self.view(), Machines::from_iter(admins.iter().copied()));
        let with = Decisions::heeding(&view, |admin| view.has_authority(admin) || admins.contains(&admin));
        let open = self.thefts_open_by(&view, &with);
        let judged: Machines = statements(&view, &admins).flat_map(|(_, it)| self.judged_in(it)).collect();
        judged.into_iter().filter(|it| !open.contains(it)).collect()
    }

    /// Gives again, once those admins are out, the answers that [have ended with them](Self::thefts_answered_by).
    pub fn keep_answers(&mut self, signer: &Signer, answered: &[MachineId]) -> Result<(), Error> {
        let mut lapsed = self.open_thefts();
        // A denial vouches for a run, which must not overrule a cut-off.
        lapsed.retain(|&it| answered.contains(&it) && self.overridden_cutoffs(it).next().is_none());
        unless_full(self.deny_theft(signer, &lapsed))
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
