//! What this node lacked at some moment, of all that archives claim. Newer objects cannot hide that those never come.

use std::collections::BTreeMap;

use blindmesh_seal::MachineId;
use rangemap::RangeSet;

use super::Follower;
use super::need::Ours;
use crate::cx::Cx;

#[derive(Default)]
pub(crate) struct Arrears(BTreeMap<MachineId, RangeSet<u64>>);

impl Arrears {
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
    fn lacking(&self, cx: &Cx) -> BTreeMap<MachineId, RangeSet<u64>> {
        let mut lacking = BTreeMap::<_, RangeSet<u64>>::new();
        for (archive, producer) in
            self.fetcher.unsettled().filter(|&(archive, _)| self.claims.counts(archive))
        {
            let runs = self.claims.runs(archive, producer);
            if !self.has_all_we_would_take(cx, producer, runs) {
                lacking.entry(producer).or_default().extend(Ours::of(cx, producer).gaps(runs));
            }
        }
        lacking
    }
}
