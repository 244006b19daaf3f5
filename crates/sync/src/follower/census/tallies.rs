//! Keeping each producer's tally for as long as it holds. Of ten thousand, a few dozen change between two censuses.

use std::collections::BTreeSet;
use std::ops::Bound::{Excluded, Unbounded};
use std::sync::Arc;

use blindmesh_seal::MachineId;
use blindmesh_store::Shelf;
use foldhash::HashSet;

use super::Census;
use crate::cx::Cx;
use crate::follower::{Claims, is_partial, producers};

/// How many producers that are below three are counted again in one census, though no claim of theirs has changed.
const SCARCE_IN_TURN: usize = 256;

#[derive(Clone, Default)]
pub(crate) struct Tallies {
    census: Arc<Census>,
    /// The version of the claims up to which changes have been handed out.
    version: u64,
    /// Whether we kept a share then, and whether only one archive was live. Either changes how everything is counted.
    manner: Option<(bool, bool)>,
    /// The producers whose tallies rest on more than the claims: on our store, or on what others have shown.
    unsettled: HashSet<MachineId>,
    /// Those that are below three. Their twins may not have been in the cache.
    scarce: BTreeSet<MachineId>,
    /// The last of those to have had its turn.
    turn: Option<MachineId>,
}

impl Tallies {
    pub fn census(&self) -> &Arc<Census> {
        &self.census
    }

    /// The producers whose tallies may no longer hold. The caller has to count them all, sooner or later.
    pub fn take_outdated(&mut self, cx: &Cx, claims: &Claims) -> Vec<MachineId> {
        let are_all = self.manner.replace(manner(cx, claims)) != self.manner;
        let version = std::mem::replace(&mut self.version, claims.version());
        let in_turn = self.scarce_in_turn();
        let is_outdated = |&producer: &MachineId| {
            are_all
                || claims.may_have_changed(producer, version)
                || self.unsettled.contains(&producer)
                || in_turn.contains(&producer)
                || lists_beyond_claims(cx, claims, producer)
                || !self.census.contains_key(&producer)
        };
        producers(cx.roster).filter(is_outdated).collect()
    }

    /// Only those of them that archives have told something of since.
    pub fn take_changed(&mut self, cx: &Cx, claims: &Claims) -> Vec<MachineId> {
        if self.manner != Some(manner(cx, claims)) {
            return self.take_outdated(cx, claims);
        }
        let version = std::mem::replace(&mut self.version, claims.version());
        claims.changed_since(version).into_iter().filter(|&it| cx.is_writer(it)).collect()
    }

    fn scarce_in_turn(&mut self) -> HashSet<MachineId> {
        let later = self.scarce.range((self.turn.map_or(Unbounded, Excluded), Unbounded));
        let in_turn = later.chain(&self.scarce).take(SCARCE_IN_TURN.min(self.scarce.len()));
        in_turn.copied().inspect(|&producer| self.turn = Some(producer)).collect()
    }

    /// Has every producer counted again.
    pub fn outdate_all(&mut self) {
        self.manner = None;
    }

    /// Takes in some new tallies.
    pub fn update(&mut self, cx: &Cx, claims: &Claims, fresh: Census) {
        let census = Arc::make_mut(&mut self.census);
        for (producer, mut tally) in fresh {
            self.unsettled.remove(&producer);
            self.scarce.remove(&producer);
            if !tally.contested.is_empty()
                || tally.has_unseen_side.is_none()
                || lists_beyond_claims(cx, claims, producer)
            {
                self.unsettled.insert(producer);
            } else if tally.below_three().next().is_some() {
                self.scarce.insert(producer);
            }
            tally.stretches.shrink_to_fit();
            census.insert(producer, tally);
        }
    }

    /// Lets go of the machines that the roster no longer has for producers, and gives them.
    pub fn forget_strangers(&mut self, cx: &Cx) -> Vec<MachineId> {
        let strangers = Vec::from_iter(self.census.keys().copied().filter(|&it| !cx.is_writer(it)));
        for stranger in &strangers {
            Arc::make_mut(&mut self.census).remove(stranger);
            self.unsettled.remove(stranger);
            self.scarce.remove(stranger);
        }
        strangers
    }
}

fn manner(cx: &Cx, claims: &Claims) -> (bool, bool) {
    (is_partial(cx), claims.live() == 1)
}

/// Otherwise a change to our store shows as one to our own claims.
fn lists_beyond_claims(cx: &Cx, claims: &Claims, producer: MachineId) -> bool {
    cx.store.runs(Shelf::Listed, producer) != claims.runs(cx.me(), producer)
}
