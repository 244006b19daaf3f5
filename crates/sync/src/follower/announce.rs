//! Telling followers what we hold, as changes, and what the archives hold that they cannot reach.

use std::collections::{BTreeMap, BTreeSet};

use blindmesh_roster::Role;
use blindmesh_seal::MachineId;

use super::{Claims, HaveList};
use crate::cx::Cx;
use crate::limits::ANNOUNCE;
use crate::refusal::Handled;
use crate::wire::{Message, ProducerRuns};
use crate::{ConnId, Now, Refusal, lies};

/// Keeps a message of runs well inside a frame.
const RUNS_PER_MESSAGE: usize = 4096;

#[derive(Default)]
pub(super) struct Announcer {
    followers: BTreeSet<ConnId>,
    /// Producers whose runs have changed since our followers last heard.
    changed: BTreeSet<MachineId>,
    next: Now,
    /// Third archives' have-lists as we last passed them on to each peer, so that only changes travel.
    mirrored: BTreeMap<ConnId, BTreeMap<MachineId, HaveList>>,
}

impl Announcer {
    pub fn is_followed_on(&self, conn: ConnId) -> bool {
        self.followers.contains(&conn)
    }

    /// The followers that count copies.
    pub fn census_takers(&self, cx: &Cx) -> Vec<ConnId> {
        let counts = |conn: &ConnId| cx.conns.get(*conn).is_some_and(|open| open.role != Some(Role::Gateway));
        self.followers.iter().copied().filter(counts).collect()
    }

    pub fn on_changed(&mut self, producer: MachineId) {
        self.changed.insert(producer);
    }

    pub fn tick(&mut self, cx: &mut Cx, claims: &Claims) {
        if !self.changed.is_empty() && cx.is_due(self.next) {
            self.announce(cx, claims);
        }
    }

    pub fn announce(&mut self, cx: &mut Cx, claims: &Claims) {
        let changed = std::mem::take(&mut self.changed);
        let Some(list) = claims.list_of(cx.me()).filter(|_| !changed.is_empty()) else { return };
        let changes = changed.into_iter().map(|producer| list.entry(producer)).collect();
        self.next = cx.now + ANNOUNCE;
        send_have(cx, &self.followers.iter().copied().collect::<Vec<_>>(), changes, false, None);
    }

    /// A peer wants our list, unless it still has this digest, and then its changes.
    pub fn on_follow(
        &mut self,
        cx: &mut Cx,
        claims: &Claims,
        conn: ConnId,
        digest: Option<[u8; 32]>,
    ) -> Handled {
        self.announce(cx, claims);
        if !self.followers.insert(conn) {
            return Err(Refusal::Unexpected);
        }
        if let Some(list) = claims.list_of(cx.me()).filter(|list| Some(list.digest()) != digest) {
            send_have(cx, &[conn], list.changes_since(&HaveList::default()), true, None);
        }
        Ok(())
    }

    /// Passes on the list of an archive that the peer has probed through us.
    pub fn mirror(&mut self, cx: &mut Cx, conn: ConnId, archive: MachineId, list: &HaveList) {
        let before = self.mirrored.entry(conn).or_default().insert(archive, list.clone());
        let changes = list.changes_since(before.as_ref().unwrap_or(&HaveList::default()));
        send_have(cx, &[conn], changes, before.is_none(), Some(archive));
    }

    pub fn on_closed(&mut self, conn: ConnId) {
        self.followers.remove(&conn);
        self.mirrored.remove(&conn);
    }
}

fn send_have(cx: &mut Cx, conns: &[ConnId], changes: Vec<ProducerRuns>, fresh: bool, of: Option<MachineId>) {
    for (n, changes) in in_lots(lies::about_list(changes, of)).into_iter().enumerate() {
        cx.send_all(conns, &Message::Have { changes, fresh: fresh && n == 0, of });
    }
}

/// At least one lot, each of which fits a frame.
pub(super) fn in_lots(changes: Vec<ProducerRuns>) -> Vec<Vec<ProducerRuns>> {
    let (mut lots, mut lot, mut runs) = (Vec::new(), Vec::new(), 0);
    for change in changes {
        if runs >= RUNS_PER_MESSAGE {
            lots.push(std::mem::take(&mut lot));
            runs = 0;
        }
        runs += change.runs.len().max(1);
        lot.push(change);
    }
    lots.push(lot);
    lots
}
