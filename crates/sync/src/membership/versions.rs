//! Whom we can talk to, by version, and who has been turned away.

use std::collections::BTreeMap;

use blindmesh_seal::MachineId;

use crate::Now;
use crate::cx::Cx;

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
        if version == cx.config.protocol {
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
