//! Who holds the history that a keeper has left to others. Claims do not outlast a restart, and without this it would
//! take what only dark archives have for lost, and ask the producer's radio for it.

use std::collections::BTreeMap;
use std::ops::Range;

use blindmesh_seal::MachineId;
use rangemap::RangeSet;

use crate::cx::Cx;
use crate::follower::Claims;

const FILE: &str = "old-holders";

/// By producer, and then by archive.
#[derive(Default)]
pub(super) struct OldHolders(BTreeMap<MachineId, BTreeMap<MachineId, Vec<Range<u64>>>>);

impl OldHolders {
    pub fn load(cx: &mut Cx) -> Self {
        Self(cx.load_state(FILE))
    }

    pub fn save(&self, cx: &mut Cx) {
        cx.save_state_if_changed(FILE, &self.0);
    }

    /// Notes what each archive claims of these positions. One that has not spoken since the start keeps its last word.
    pub fn review(&mut self, claims: &Claims, producer: MachineId, old: &[Range<u64>]) {
        let mut holders = self.0.remove(&producer).unwrap_or_default();
        holders.retain(|&id, _| !old.is_empty() && is_unheard(claims, id));
        let old = RangeSet::from_iter(old.iter().filter(|it| !it.is_empty()).cloned());
        for (id, _) in claims.claimers_of(producer) {
            let claimed =
                claims.runs(id, producer).iter().map(|run| run.positions()).filter(|it| !it.is_empty());
            let positions = Vec::from_iter(RangeSet::from_iter(claimed).intersection(&old));
            holders.extend((!positions.is_empty()).then_some((id, positions)));
        }
        self.0.extend((!holders.is_empty()).then_some((producer, holders)));
    }

    /// What each archive that has not spoken since the start last claimed.
    pub fn unheard<'a>(
        &'a self,
        claims: &'a Claims,
        producer: MachineId,
    ) -> impl Iterator<Item = (MachineId, Range<u64>)> + 'a {
        let holders = self.0.get(&producer).into_iter().flatten().filter(|it| is_unheard(claims, *it.0));
        holders.flat_map(|(&id, positions)| positions.iter().map(move |it| (id, it.clone())))
    }
}

fn is_unheard(claims: &Claims, archive: MachineId) -> bool {
    claims.get(archive).is_some_and(|it| it.heard_at.is_none())
}
