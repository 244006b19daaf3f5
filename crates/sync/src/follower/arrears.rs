//! What this node lacked at some moment, of all that archives claim. Newer objects cannot hide that those never come.

use std::collections::BTreeMap;

use blindmesh_roster::Role;
use blindmesh_seal::MachineId;
use rangemap::RangeSet;

use super::Follower;
use crate::cx::Cx;

#[derive(Default)]
pub(crate) struct Arrears(BTreeMap<MachineId, RangeSet<u64>>);

impl Arrears {
    /// How much has come of the large objects that may be among them, by a fetch, a relay or an upload.
    pub fn spooled_bytes(&self, cx: &Cx) -> u64 {
        // A copy that cannot have its producer's spool is kept under its sender's name.
        let is_archive = |id| cx.roster.member(id).is_some_and(|it| it.role == Role::Archive);
        let spools = cx.store.spool_summaries();
        spools
            .filter(|it| self.0.contains_key(&it.producer) || is_archive(it.producer))
            .map(|it| it.len)
            .sum()
    }

    /// How many of them are still lacking. After it has said that none is, it takes a new moment.
    pub fn count(&mut self, cx: &Cx, follower: &Follower) -> u64 {
        let lacking = follower.lacking(cx);
        if self.0.is_empty() {
            self.0 = lacking;
        } else {
            self.0.retain(|producer, owed| {
                *owed =
                    lacking.get(producer).map(|gaps| gaps.intersection(owed).collect()).unwrap_or_default();
                !owed.is_empty()
            });
        }
        let gaps = self.0.values().flat_map(RangeSet::iter);
        gaps.fold(0, |objects: u64, gap| objects.saturating_add(gap.end - gap.start))
    }
}

impl Follower {
    pub(super) fn lacking(&self, cx: &Cx) -> BTreeMap<MachineId, RangeSet<u64>> {
        let mut lacking = BTreeMap::<_, RangeSet<u64>>::new();
        for (archive, producer) in
            self.fetcher.unsettled().filter(|&(archive, _)| self.claims.counts(archive))
        {
            let runs = self.claims.runs(archive, producer);
            if !self.has_all_we_would_take(cx, producer, runs) {
                lacking.entry(producer).or_default().extend(self.share.ours(cx, producer).gaps(runs));
            }
        }
        lacking
    }
}
