//! Keeping each producer's tally for as long as it holds. Of ten thousand, a few dozen change between two censuses.

use std::sync::Arc;

use blindmesh_seal::MachineId;
use blindmesh_store::Shelf;
use foldhash::HashSet;

use super::Census;
use crate::cx::Cx;
use crate::follower::{Claims, is_partial, producers};

#[derive(Default)]
pub(crate) struct Tallies {
    census: Arc<Census>,
    /// The version of the claims that it is of.
    version: u64,
    /// Whether we kept a share then, and whether only one archive was live. Either changes how everything is counted.
    manner: (bool, bool),
    /// The producers whose tallies rest on more than the claims: on our store, on a write-off, or on what others have shown.
    unsettled: HashSet<MachineId>,
}

impl Tallies {
    /// The producers whose tallies may no longer hold.
    pub fn outdated(&self, cx: &Cx, claims: &Claims) -> Vec<MachineId> {
        let are_all = self.manner != manner(cx, claims);
        let is_outdated = |&producer: &MachineId| {
            are_all
                || claims.may_have_changed(producer, self.version)
                || self.unsettled.contains(&producer)
                || lists_beyond_claims(cx, claims, producer)
                || !self.census.contains_key(&producer)
        };
        producers(cx.roster).filter(is_outdated).collect()
    }

    /// Takes in new tallies of those, and gives every producer's.
    pub fn update(&mut self, cx: &Cx, claims: &Claims, fresh: Census) -> Arc<Census> {
        (self.version, self.manner) = (claims.version(), manner(cx, claims));
        self.unsettled.clear();
        let census = Arc::make_mut(&mut self.census);
        for (producer, mut tally) in fresh {
            let is_in_doubt = tally.below_three().next().is_some() || !tally.contested.is_empty();
            if is_in_doubt || lists_beyond_claims(cx, claims, producer) {
                self.unsettled.insert(producer);
            }
            tally.stretches.shrink_to_fit();
            census.insert(producer, tally);
        }
        if census.len() > producers(cx.roster).count() {
            let known = HashSet::from_iter(producers(cx.roster));
            census.retain(|producer, _| known.contains(producer));
        }
        self.census.clone()
    }
}

fn manner(cx: &Cx, claims: &Claims) -> (bool, bool) {
    (is_partial(cx), claims.live() == 1)
}

/// Otherwise a change to our store shows as one to our own claims.
fn lists_beyond_claims(cx: &Cx, claims: &Claims, producer: MachineId) -> bool {
    cx.store.runs(Shelf::Listed, producer) != claims.runs(cx.me(), producer)
}
