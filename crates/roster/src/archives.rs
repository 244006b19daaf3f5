//! In what order archives were admitted, and who has heard of which.

use std::collections::{BTreeMap, BTreeSet};

use blindmesh_seal::{Heads, MachineId};

use crate::past::Index;
use crate::{Role, Roster};

impl Roster {
    /// The current archives whose admitter knew of fewer than `bound` of the others, each with those.
    pub fn early_archives(&self, bound: usize) -> BTreeMap<MachineId, Vec<MachineId>> {
        let (graph, mut admissions) = (self.graph(), Vec::from_iter(self.first_admissions()));
        admissions.sort_unstable();
        let early = admissions.iter().filter_map(|&(record, archive)| {
            let older = admissions.iter().take_while(|&&(other, _)| other < record);
            let seen = older.filter(|&&(other, _)| graph.saw(record, other)).map(|&(_, id)| id);
            let seen = Vec::from_iter(seen.take(bound));
            (seen.len() < bound).then_some((archive, seen))
        });
        early.collect()
    }

    /// The current archives that a machine with these heads has heard of. None, if we lack the heads.
    pub fn archives_known_under(&self, heads: &Heads) -> BTreeSet<MachineId> {
        let Ok(seen) = self.graph().closure_of(heads.iter()) else { return BTreeSet::new() };
        let archives = self.archives().map(|archive| archive.id);
        archives.filter(|&id| self.admissions_of(id).any(|record| seen.contains(record))).collect()
    }

    fn first_admissions(&self) -> impl Iterator<Item = (Index, MachineId)> {
        let rank = |&record: &Index| self.graph().rank(record);
        self.archives().filter_map(move |it| Some((self.admissions_of(it.id).min_by_key(rank)?, it.id)))
    }

    fn admissions_of(&self, archive: MachineId) -> impl Iterator<Item = Index> {
        let graph = self.graph();
        let grants = graph.grants_to(archive).filter(|grant| graph.profile(grant).role == Role::Archive);
        grants.map(|grant| grant.record)
    }
}
