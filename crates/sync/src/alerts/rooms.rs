//! How much room each archive says is left on its disk. This is for operators: no rule uses it.

use std::collections::BTreeMap;

use blindmesh_roster::Role;
use blindmesh_seal::MachineId;

use crate::ConnId;
use crate::cx::Cx;
use crate::refusal::Handled;
use crate::wire::Message;

#[derive(Default)]
pub(crate) struct Rooms {
    own_bytes: Option<u64>,
    heard_bytes: BTreeMap<MachineId, u64>,
}

impl Rooms {
    pub fn set_own(&mut self, free_bytes: u64) {
        self.own_bytes = Some(free_bytes);
    }

    pub fn own(&self) -> Option<u64> {
        self.own_bytes
    }

    pub fn of(&self, archive: MachineId) -> Option<u64> {
        self.heard_bytes.get(&archive).copied()
    }

    /// Tells those of the connections that are not gateways, whose bytes cost money.
    pub fn tell(&self, cx: &mut Cx, followers: &[ConnId]) {
        let is_metered =
            |&conn: &ConnId| cx.conns.get(conn).is_none_or(|open| open.role == Some(Role::Gateway));
        let unmetered: Vec<_> = followers.iter().copied().filter(|conn| !is_metered(conn)).collect();
        if let Some(free_bytes) = self.own_bytes {
            cx.send_all(&unmetered, &Message::Room(free_bytes));
        }
    }

    pub fn on_room(&mut self, cx: &Cx, conn: ConnId, free_bytes: u64) -> Handled {
        if let Some(open) = cx.conns.get(conn) {
            self.heard_bytes.insert(open.peer, free_bytes);
        }
        Ok(())
    }
}
