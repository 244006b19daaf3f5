//! Whom we can talk to, by version, and who has been turned away.

use std::collections::BTreeMap;

use blindmesh_roster::Role;
use blindmesh_seal::MachineId;

use crate::Now;
use crate::cx::Cx;
use crate::wire::{FIRST_VERSION, VERSION};

/// The members that were turned away at their last `Hello`.
#[derive(Default)]
pub(crate) struct OtherVersions(BTreeMap<MachineId, TurnedAway>);

#[derive(Clone, Copy)]
pub(crate) struct TurnedAway {
    pub version: u32,
    pub at: Now,
}

impl OtherVersions {
    /// Whether we can talk to a machine of this version. If not, and it is a member, that is noted.
    pub fn admits(&mut self, cx: &Cx, peer: MachineId, version: u32) -> bool {
        if version == VERSION || version == FIRST_VERSION && serves_first_version(cx, peer) {
            self.0.remove(&peer);
            return true;
        }
        self.turn_away(cx, peer, version);
        false
    }

    pub fn turn_away(&mut self, cx: &Cx, peer: MachineId, version: u32) {
        if cx.roster.member(peer).is_some() {
            self.0.insert(peer, TurnedAway { version, at: cx.now });
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = (MachineId, TurnedAway)> {
        self.0.iter().map(|(&id, &turned_away)| (id, turned_away))
    }
}

/// A gateway that would read the roster otherwise could miss a removal, so it must not publish.
fn serves_first_version(cx: &Cx, peer: MachineId) -> bool {
    let is_gateway = cx.roster.machine(peer).is_some_and(|machine| machine.role == Role::Gateway);
    cx.role == Role::Archive && is_gateway && cx.roster.suits_first_release()
}
