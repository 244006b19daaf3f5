//! Telling readers of batches that came back without their keys.
//!
//! No archive counts or announces such a batch, so a roll call would miss it, and a read give the version before it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use blindmesh_roster::Role;
use blindmesh_seal::{BatchRef, MachineId};

use crate::limits::{KEYLESS_ARCHIVES, QUERY_CAPSULES};
use crate::losses::{Holding, holding};
use crate::peers::Peer;
use crate::statement::short;
use crate::wire::Message;
use crate::{Engine, Fault, Now};

/// Longer than any roll call. Each says it again.
const BELIEVED_FOR: Duration = Duration::from_secs(600);

/// When a laptop was last told that each archive has such batches.
pub(super) type Keyless = BTreeMap<MachineId, Now>;

impl Engine {
    /// Whether we have a member's batch that only the phrase opens, and no archive has it to mend that. One that is dark may.
    pub(super) fn has_lost_keys(&self) -> bool {
        let claims = self.follower.claims();
        let is_lost = |batch: &BatchRef| {
            let claimed = claims.believed_runs(batch.producer).copied().collect();
            let holding = holding(&self.store, batch.producer, &claimed, (batch.end(), short(batch.id)));
            self.roster.member(batch.producer).is_some()
                && matches!(holding, Ok(Holding::Lacks))
                && matches!(self.store.has_recovery_seals(batch), Ok(true))
        };
        self.role == Role::Archive
            && self.is_caught_up()
            && claims.iter().all(|(_, it)| it.is_live)
            && self.store.unkeyed_batches(QUERY_CAPSULES).is_ok_and(|batches| batches.iter().any(is_lost))
    }

    pub(super) fn tell_of_lost_keys(&mut self, caller: Peer) {
        if caller.role != Role::Analyst {
            return;
        }
        let others =
            self.follower.claims().iter().filter(|(_, it)| it.is_live && it.faults.contains(Fault::KeysLost));
        let archives = self.has_lost_keys().then(|| self.me()).into_iter().chain(others.map(|(id, _)| id));
        let archives = Vec::from_iter(archives.take(KEYLESS_ARCHIVES));
        if !archives.is_empty() {
            cx!(self).send(caller.conn, &Message::KeysLostAt(archives));
        }
    }

    pub(super) fn on_keys_lost_at(&mut self, archives: Vec<MachineId>) {
        let is_archive = |&id: &MachineId| self.roster.member(id).is_some_and(|it| it.role == Role::Archive);
        self.keyless.extend(archives.into_iter().filter(is_archive).map(|archive| (archive, self.now)));
    }

    pub(super) fn keyless_archives(&self) -> BTreeSet<MachineId> {
        self.keyless.iter().filter(|&(_, &at)| self.now < at + BELIEVED_FOR).map(|(&id, _)| id).collect()
    }
}
