//! In what order archives were admitted, and who has heard of which.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};

use blindmesh_seal::{Heads, MachineId};

use crate::past::Index;
use crate::view::View;
use crate::{Role, Roster, Standing};

impl Roster {
    /// The current archives whose admitter knew of fewer than `bound` of the others, each with those. The archives that
    /// were admitted concurrently are added, since its roster may have been an old one. All go by their
    /// [tenures](Self::tenure_of).
    pub fn early_archives(&self, bound: usize) -> BTreeMap<MachineId, Vec<MachineId>> {
        let (graph, mut admissions) = (self.graph(), Vec::from_iter(self.beginnings()));
        admissions.sort_unstable();
        let early = admissions.iter().filter_map(|&(record, archive)| {
            let older = admissions.iter().take_while(|&&(other, _)| other < record);
            let seen = older.filter(|&&(other, _)| graph.saw(record, other)).map(|&(_, id)| id);
            let mut seen = Vec::from_iter(seen.take(bound));
            if seen.len() == bound {
                return None;
            }
            seen.extend(admissions.iter().filter(|it| graph.are_concurrent(record, it.0)).map(|&(_, id)| id));
            Some((archive, seen))
        });
        early.collect()
    }

    /// The archives that have gone out with no admin's word, if they could have all of an object's `copies` between them.
    ///
    /// Any number can become void with their admitter, or miss a restatement. Nobody has then counted what they hold.
    pub fn ousted_archives(&self, copies: usize) -> Vec<MachineId> {
        let (graph, view) = (self.graph(), LazyCell::new(|| self.view()));
        let before = |record| View::new(graph, graph.past(record));
        let restated =
            LazyCell::new(|| Vec::from_iter(graph.restatements.iter().map(|&it| (it, before(it)))));
        let was_missed = |id| {
            // A restatement that found it out already has not been shown what it holds either.
            let left_it_out = |(it, past): &(Index, View)| !graph.lists(*it, id) && past.is_member(id);
            // A thief can sign more on an earlier past at any time. So what an admin that is left out has signed counts only
            // until a restatement has seen it, or a second has left that admin out.
            let is_unseen = || {
                !self
                    .admissions_of(id)
                    .any(|record| graph.restatements.iter().any(|&it| graph.saw(it, record)))
            };
            let counts = |record| {
                let author = graph.record(record).author();
                let without_it = graph.restatements.iter().filter(|&&it| !graph.spares(it, record, author));
                view.has_authority(author) || without_it.count() == 1 && is_unseen()
            };
            graph.removals_of(id).next().is_none()
                && self.admissions_of(id).any(counts)
                && !restated.iter().any(left_it_out)
        };
        let (ousted, removed): (Vec<_>, Vec<_>) =
            self.lost_archives().partition(|&id| self.standing(id) == Standing::Void || was_missed(id));
        // Whoever removed another without knowing of them has not counted the copies that it shared with them.
        let is_unaware = |removal| {
            ousted.iter().flat_map(|&id| self.admissions_of(id)).any(|it| graph.are_concurrent(removal, it))
        };
        // Nor has whoever removed one of their number, or brought it back, without them. That one may be dark or gone, and no
        // other archive answers for what it shared with them.
        let found_it_out = |id, record| {
            let is_out = |past: View| !past.is_member(id) && past.removals_of(id).next().is_none();
            self.admissions_of(id).any(|earlier| graph.saw(record, earlier))
                && ousted.iter().flat_map(|&id| self.admissions_of(id)).any(|it| !graph.saw(it, record))
                && view.is_authorised(record)
                && is_out(before(record))
        };
        let was_out = |id| self.admissions_of(id).chain(graph.removals_of(id)).any(|it| found_it_out(id, it));
        let uncounted =
            removed.iter().copied().filter(|&id| graph.removals_of(id).any(is_unaware) || was_out(id));
        let others = uncounted.chain(self.archives().map(|it| it.id).filter(|&id| was_out(id)));
        let could_have_all =
            !ousted.is_empty() && ousted.iter().copied().chain(others).nth(copies - 1).is_some();
        if could_have_all { ousted } else { Vec::new() }
    }

    /// For each of these tenures, those that began concurrently with it.
    pub fn tenures_beside(&self, tenures: &BTreeSet<MachineId>) -> Vec<(MachineId, Vec<MachineId>)> {
        let (graph, all) = (self.graph(), Vec::from_iter(self.beginnings()));
        let beside = |record| all.iter().filter(move |it| graph.are_concurrent(record, it.0)).map(|it| it.1);
        all.iter().filter(|it| tenures.contains(&it.1)).map(|it| (it.1, beside(it.0).collect())).collect()
    }

    /// The current tenures that a machine with these heads has heard of. None, if we lack the heads.
    pub fn tenures_known_under(&self, heads: &Heads) -> BTreeSet<MachineId> {
        let Ok(seen) = self.graph().closure_of(heads.iter()) else { return BTreeSet::new() };
        let is_known = |&id: &MachineId| match self.comebacks().get(&id) {
            Some(&record) => seen.contains(record),
            None => self.admissions_of(id).any(|record| seen.contains(record)),
        };
        self.archives().map(|archive| archive.id).filter(is_known).map(|id| self.tenure_of(id)).collect()
    }

    /// What an archive's present time in the mesh goes by: its id, unless it was out and has been brought back. Readers
    /// may have written it off then, so nothing that was said of it before may count.
    pub fn tenure_of(&self, archive: MachineId) -> MachineId {
        self.comebacks().get(&archive).map_or(archive, |&record| {
            let hash = blake3::keyed_hash(archive.as_bytes(), self.graph().record(record).id().as_bytes());
            MachineId::from_bytes(hash.into())
        })
    }

    /// Each current tenure, with the record that began it.
    fn beginnings(&self) -> impl Iterator<Item = (Index, MachineId)> {
        self.archives().filter_map(move |it| {
            let first = || self.admissions_of(it.id).min_by_key(|&record| self.graph().rank(record));
            Some((self.comebacks().get(&it.id).copied().or_else(first)?, self.tenure_of(it.id)))
        })
    }

    /// For each current archive that has been out, the last record to bring it back.
    fn comebacks(&self) -> &BTreeMap<MachineId, Index> {
        self.state().comebacks.get_or_init(|| {
            let (graph, view) = (self.graph(), self.view());
            let rank = |&record: &Index| graph.rank(record);
            let comeback = |id| {
                // No other grant can have done it, and a thief can make thousands.
                let restated = graph.restatements.iter().copied().filter(|&it| graph.lists(it, id));
                let readmitted = view.valid_grants_to(id).map(|grant| grant.record).min_by_key(rank);
                let kept = view.confirmations_of(id);
                let was_out = |&record: &Index| {
                    self.admissions_of(id).any(|earlier| graph.saw(record, earlier))
                        && !View::new(graph, graph.past(record)).is_member(id)
                };
                restated.chain(readmitted).chain(kept.iter().copied()).filter(was_out).max_by_key(rank)
            };
            self.archives().filter_map(|it| Some((it.id, comeback(it.id)?))).collect()
        })
    }

    fn admissions_of(&self, archive: MachineId) -> impl Iterator<Item = Index> {
        let graph = self.graph();
        let grants = graph.grants_to(archive).filter(|grant| graph.profile(grant).role == Role::Archive);
        grants.map(|grant| grant.record)
    }
}
