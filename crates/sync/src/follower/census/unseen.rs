//! A side of a fork that was announced, and that only dark archives have.
//!
//! By positions, the other side passes for copies of it, and no live holder is left to compare runs with. But an archive that has
//! that other side sees in its own index that the announced batch is not there.

use blindmesh_seal::{BatchRef, MachineId};
use blindmesh_store::{Result, Shelf};

use super::{Snapshot, Stretch};
use crate::limits::RUNS_SIDE_BY_SIDE;

impl Snapshot<'_> {
    /// The last batch of each such side. Where the two sides part cannot be told, so more may be missing.
    pub(super) fn unseen_sides(&self, producer: MachineId) -> Result<Vec<Stretch>> {
        let is_dark = |&archive: &MachineId| self.claims.get(archive).is_some_and(|it| !it.is_live);
        let doubted =
            self.claims.announced(producer).iter().filter(|(_, holders)| holders.iter().any(is_dark));
        let mut unseen = Vec::new();
        for (tip, _) in doubted.take(RUNS_SIDE_BY_SIDE) {
            if self.has_only_other_sides(tip)? {
                unseen.push(Stretch { positions: tip.positions(), copies: 0, is_listed: false, twins: 0 });
            }
        }
        Ok(unseen)
    }

    /// Whether we list another batch in its place, and every live archive's run there is one that we list.
    fn has_only_other_sides(&self, tip: &BatchRef) -> Result<bool> {
        let ours = self.store.runs(Shelf::Listed, tip.producer);
        if ours.iter().any(|run| run.tip == tip.id)
            || !ours.iter().any(|run| run.positions().contains(&tip.first))
        {
            return Ok(false);
        }
        let mut claimed = self.claims.live_runs(tip.producer).flat_map(|(_, runs)| runs);
        Ok(!self.store.at(Shelf::Listed, tip.producer, tip.first)?.contains(tip)
            && claimed.all(|run| {
                !run.positions().contains(&tip.first) || !self.parts_of(tip.producer, run).is_empty()
            }))
    }
}
