//! What to propose to an operator after a theft. None of this decides who belongs: records do.

use std::collections::BTreeSet;

use blindmesh_seal::MachineId;

use crate::graph::Grant;
use crate::past::{Index, Past};
use crate::view::View;
use crate::{Role, Roster};

impl Roster {
    /// Rule 5: the members among the analysts that `stolen` admitted, in depth. Any of them may be
    /// the thief's own second key. The search stops at the machines in `keep`.
    pub fn dependants(&self, stolen: &[MachineId], keep: &[MachineId]) -> Vec<MachineId> {
        let view = self.view();
        let tainted = self.tainted(stolen, keep, |analyst| view.valid_grants_to(analyst));
        tainted.into_iter().filter(|id| !stolen.contains(id) && self.member(*id).is_some()).collect()
    }

    /// Rule 3: whom a restatement should list, to undo the work of whoever has the `stolen` keys.
    ///
    /// These are the members that there would be without the thief's removals, less the stolen
    /// machines and the analysts that they admitted, plus `keep`. A removal signed by a stolen key
    /// is believed only if an honest admin had seen it when it removed that key. So the list may have
    /// machines that were rightly removed before the theft: the operator must confirm each.
    pub fn survivors(&self, stolen: &[MachineId], keep: &[MachineId]) -> Vec<MachineId> {
        let graph = self.graph();
        let tainted = self.tainted(stolen, keep, |analyst| graph.grants_to(analyst));
        let is_honest = |record: Index| !tainted.contains(&graph.record(record).author());
        let mut forged = Past::default();
        for &removal in graph.removals.values().flatten().filter(|&&removal| !is_honest(removal)) {
            let mut answers = graph.removals_of(graph.record(removal).author());
            if !answers.any(|answer| is_honest(answer) && graph.saw(answer, removal)) {
                forged.insert(removal);
            }
        }
        let view = View::ignoring(graph, &graph.all, forged);
        let stays = |id: &MachineId| keep.contains(id) || !tainted.contains(id) && view.is_member(*id);
        self.machines().map(|machine| machine.id).filter(stays).collect()
    }

    /// `stolen`, and every analyst that owes a grant to one of them, in depth. Analysts that are out
    /// are walked too, because those whom they admitted may still be in.
    fn tainted<'a, Grants: Iterator<Item = &'a Grant>>(
        &self,
        stolen: &[MachineId],
        keep: &[MachineId],
        grants_to: impl Fn(MachineId) -> Grants,
    ) -> BTreeSet<MachineId> {
        let analysts = self.machines().filter(|machine| machine.role == Role::Analyst);
        let mut clean: Vec<_> = analysts.map(|machine| machine.id).filter(|id| !keep.contains(id)).collect();
        let mut tainted: BTreeSet<_> = stolen.iter().copied().collect();
        loop {
            let is_tainted = |grant: &Grant| tainted.contains(&self.graph().record(grant.record).author());
            let found: Vec<_> = clean.extract_if(.., |analyst| grants_to(*analyst).any(is_tainted)).collect();
            if found.is_empty() {
                return tainted;
            }
            tainted.extend(found);
        }
    }
}
