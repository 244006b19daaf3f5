//! Removals that say where trust ends.
//!
//! A plain removal trusts whatever had arrived, which is no judgement. A *cut-off* is one, so it prevails over the
//! records that had not seen it. Like any statement it ends with its author's office. But its author may have known of a
//! forgery, so reads warn of what it left out, until an admin in office has trusted that knowingly.

use std::collections::BTreeSet;

use blindmesh_seal::{MachineId, Signer};

use crate::graph::Graph;
use crate::past::Index;
use crate::trust::{Decisions, tips_in};
use crate::{Deed, Error, Roster, Tip, Trust};

fn is_cutoff(graph: &Graph, record: Index) -> bool {
    graph.record(record).is_wary() && matches!(graph.record(record).deed(), Deed::Remove { .. })
}

/// Those that no restatement has undone.
fn cutoffs_of(graph: &Graph, machine: MachineId) -> impl Iterator<Item = Index> {
    let is_undone =
        move |cutoff| graph.restatements.iter().any(|&it| graph.saw(it, cutoff) && graph.lists(it, machine));
    graph.removals_of(machine).filter(move |&it| is_cutoff(graph, it) && !is_undone(it))
}

/// Of the records that trust a machine, keeps the cut-off that trusts the least, if there is any, and those that had seen it.
pub(crate) fn let_the_narrowest_prevail(graph: &Graph, machine: MachineId, trusting: &mut Vec<Index>) {
    let cutoffs = trusting.iter().copied().filter(|&it| trusting.len() > 1 && is_cutoff(graph, it));
    let width = |&it: &Index| (positions_in(tips_in(graph.record(it), machine)), graph.rank(it));
    if let Some(narrowest) = cutoffs.min_by_key(width) {
        trusting.retain(|&it| it == narrowest || graph.saw(it, narrowest));
    }
}

fn positions_in(mut tips: Vec<Tip>) -> u64 {
    tips.sort_unstable();
    let mut reached = 0;
    let new_positions = |tip: Tip| {
        let new = tip.end.saturating_sub(tip.start.max(reached));
        reached = reached.max(tip.end);
        new
    };
    tips.into_iter().map(new_positions).sum()
}

impl Roster {
    /// The author of the cut-off that trusts the least of a machine, whether or not that is in office, and what it trusts.
    pub fn narrowest_cutoff(&self, machine: MachineId) -> Option<(MachineId, Vec<Tip>)> {
        let records = cutoffs_of(self.graph(), machine).map(|it| self.graph().record(it));
        let cutoffs = records.map(|record| (record.author(), tips_in(record, machine)));
        cutoffs.min_by_key(|(author, tips)| (positions_in(tips.clone()), *author))
    }

    /// For each cut-off of a machine that has not had its way: its author, and the runs that it, or an admin in office who
    /// had seen it, chose to trust. A trusted batch that is in none of those runs is to be read with a warning.
    pub fn overridden_cutoffs(&self, machine: MachineId) -> impl Iterator<Item = (MachineId, Vec<Tip>)> {
        self.cutoffs_overridden_by(&self.state().decisions, machine)
    }

    pub(crate) fn cutoffs_overridden_by(
        &self,
        decisions: &Decisions,
        machine: MachineId,
    ) -> impl Iterator<Item = (MachineId, Vec<Tip>)> {
        let (graph, is_out) = (self.graph(), self.member(machine).is_none());
        cutoffs_of(graph, machine).filter(move |_| is_out).filter_map(move |cutoff| {
            // An admin's plain removal is no judgement, and the recovery key's other records only carry trust forward.
            let is_informed = |record: Index| {
                let it = graph.record(record);
                let is_removal = matches!(it.deed(), Deed::Remove { .. });
                let is_choice =
                    if it.author() == self.recovery_id() { is_removal } else { !is_removal || it.is_wary() };
                graph.saw(record, cutoff) && is_choice
            };
            let (informed, others): (Vec<_>, Vec<_>) =
                decisions.said(graph, machine).partition(|&(record, _)| is_informed(record));
            let own = tips_in(graph.record(cutoff), machine);
            let meant = BTreeSet::from_iter(informed.into_iter().map(|(_, tip)| tip).chain(own));
            let is_overridden = others.iter().any(|(_, tip)| !meant.contains(tip));
            is_overridden.then(|| (graph.record(cutoff).author(), Vec::from_iter(meant)))
        })
    }

    /// Vouches for what is trusted of each machine, wherever that is more than a cut-off allowed which `is_meant`
    /// by its author and its target.
    pub fn dismiss_cutoffs(
        &mut self,
        signer: &Signer,
        is_meant: impl Fn(MachineId, MachineId) -> bool,
    ) -> Result<(), Error> {
        let is_due =
            |&machine: &MachineId| self.overridden_cutoffs(machine).any(|(by, _)| is_meant(by, machine));
        let machines = self.graph().targets().filter(is_due);
        let trusted =
            machines.filter_map(|machine| Some(Trust { machine, tips: self.trusted(machine)?.into() }));
        let (trusted, mut next) = (Vec::from_iter(trusted), self.clone());
        // Its vouching alone would look like one that it had carried forward.
        if signer.id() == self.recovery_id() && !trusted.is_empty() {
            next.remove(signer, trusted.clone())?;
        }
        next.vouch(signer, trusted)?;
        *self = next;
        Ok(())
    }
}
