//! Have-lists on the wire: ours and other archives', as changes.

use std::collections::BTreeSet;

use blindmesh_roster::Role;
use blindmesh_seal::MachineId;
use blindmesh_store::{Run, Shelf};

use super::darkness::Darkness;
use super::have::{HaveList, length};
use crate::limits::ANNOUNCE;
use crate::refusal::Handled;
use crate::wire::{Message, ProducerRuns};
use crate::{ConnId, Engine, Keep, Now, lies};

/// Keeps a message of runs well inside a frame.
const RUNS_PER_MESSAGE: usize = 4096;

#[derive(Default)]
pub(crate) struct Announcer {
    /// Producers whose runs have changed since our followers last heard.
    changed: BTreeSet<MachineId>,
    next: Now,
    pub(super) darkness: Darkness,
}

impl Engine {
    pub(crate) fn is_follower(&self) -> bool {
        self.config.keep != Keep::Own && !self.frugal
    }

    pub(crate) fn load_claims(&mut self) {
        let held = self
            .store
            .producers()
            .map(|producer| (producer, self.store.runs(Shelf::Held, producer).to_vec()));
        self.claim(held.collect());
        self.load_stranded();
    }

    /// Our durable runs have changed.
    pub(crate) fn claim(&mut self, held: Vec<(MachineId, Vec<Run>)>) {
        self.claims.touch();
        for (producer, runs) in self.lie_about_bodies(held) {
            let Some(list) = self.claims.list_mut(self.signer.id()) else { return };
            let has_shrunk = length(&runs) < length(list.runs(producer));
            list.set(producer, runs);
            self.announcer.changed.insert(producer);
            if has_shrunk {
                self.reconsider_claims_of(producer);
                self.scrub_soon();
            }
        }
        self.tick_announcer();
    }

    pub(crate) fn tick_announcer(&mut self) {
        if !self.announcer.changed.is_empty() && self.is_due(self.announcer.next) {
            self.announce();
        }
    }

    pub(crate) fn announce(&mut self) {
        let changed = std::mem::take(&mut self.announcer.changed);
        let Some(list) = self.claims.list_of(self.me()).filter(|_| !changed.is_empty()) else { return };
        let changes = changed.into_iter().map(|producer| list.entry(producer)).collect();
        self.announcer.next = self.now + ANNOUNCE;
        self.send_have(&self.conns.select(|conn| conn.follows), changes, false, None);
    }

    pub(crate) fn send_have(
        &mut self,
        conns: &[ConnId],
        changes: Vec<ProducerRuns>,
        fresh: bool,
        of: Option<MachineId>,
    ) {
        for (n, changes) in in_lots(lies::about_list(changes, of)).into_iter().enumerate() {
            self.send_all(conns, &Message::Have { changes, fresh: fresh && n == 0, of });
        }
    }

    pub(crate) fn follow(&mut self, conn: ConnId) {
        if self.is_follower() {
            let digest = self.claims.list_of(self.conns[conn].peer).map(HaveList::digest);
            self.send(conn, &Message::Follow(digest));
        }
    }

    pub(crate) fn on_follow(&mut self, conn: ConnId, digest: Option<[u8; 32]>) -> Handled {
        self.announce();
        if std::mem::replace(&mut self.conns[conn].follows, true) {
            return Err(crate::Refusal::Unexpected);
        }
        if let Some(list) = self.claims.list_of(self.me()).filter(|list| Some(list.digest()) != digest) {
            self.send_have(&[conn], list.changes_since(&HaveList::default()), true, None);
        }
        if self.conns[conn].role != Some(Role::Gateway) {
            self.share_darkness(conn);
            self.sightings.share(crate::cx::cx!(self), conn);
            self.reports.share(crate::cx::cx!(self), conn);
        }
        Ok(())
    }

    pub(crate) fn on_have(
        &mut self,
        conn: ConnId,
        changes: Vec<ProducerRuns>,
        fresh: bool,
        of: Option<MachineId>,
    ) -> Handled {
        match of {
            _ if !self.is_follower() => return Err(crate::Refusal::Unexpected),
            Some(archive) => self.on_mirrored_have(conn, archive, changes, fresh),
            None => self.take_claims(self.conns[conn].peer, changes, fresh),
        }
        Ok(())
    }

    pub(crate) fn take_claims(&mut self, archive: MachineId, changes: Vec<ProducerRuns>, fresh: bool) {
        let producers: Vec<_> = changes.iter().map(|change| change.producer).collect();
        if let Some(list) = self.claims.list_mut(archive) {
            list.apply(changes, fresh);
            producers.into_iter().for_each(|producer| self.consider_claim(archive, producer));
        }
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
