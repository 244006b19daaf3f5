//! Have-lists on the wire: our own as changes, and what dark archives left stranded.

use std::collections::{BTreeMap, BTreeSet};

use blindmesh_roster::Role;
use blindmesh_seal::MachineId;
use blindmesh_store::{Run, Shelf};

use super::have::{HaveList, length};
use crate::limits::ANNOUNCE;
use crate::refusal::Handled;
use crate::wire::{Message, ProducerRuns};
use crate::{ConnId, Engine, Keep, Now, lies};

/// Keeps a message of runs well inside a frame.
const RUNS_PER_MESSAGE: usize = 4096;
const STRANDED_FILE: &str = "stranded";

#[derive(Default)]
pub(crate) struct Announcer {
    /// Producers whose runs have changed since our followers last heard.
    changed: BTreeSet<MachineId>,
    next: Now,
    /// As our followers last heard them.
    deaf_to: Vec<MachineId>,
    stranded: BTreeMap<MachineId, Vec<ProducerRuns>>,
}

impl Engine {
    pub(crate) fn is_follower(&self) -> bool {
        self.config.keep != Keep::Own && !self.frugal
    }

    /// The followers that count copies.
    pub(crate) fn census_takers(&self) -> Vec<ConnId> {
        self.conns.select(|conn| conn.follows && conn.role != Some(Role::Gateway))
    }

    pub(crate) fn load_claims(&mut self) {
        let held = self
            .store
            .producers()
            .map(|producer| (producer, self.store.runs(Shelf::Held, producer).to_vec()));
        self.claim(held.collect());
        for (archive, runs) in self.load_state::<BTreeMap<_, _>>(STRANDED_FILE) {
            self.take_stranded(archive, runs);
        }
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
            self.send(conn, &Message::Deaf(self.announcer.deaf_to.clone()));
            self.send_stranded(&[conn], self.announcer.stranded.clone());
            self.share_sightings(conn);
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

    pub(crate) fn on_stranded(&mut self, archive: MachineId, runs: Vec<ProducerRuns>) -> Handled {
        self.take_stranded(archive, runs);
        Ok(())
    }

    /// Hearsay. It can show that objects exist, and so raise the alarm, but never counts as a copy.
    fn take_stranded(&mut self, archive: MachineId, stranded: Vec<ProducerRuns>) {
        if self.claims.get(archive).is_none_or(|holder| holder.is_live)
            || self.conns.to_archive(archive).is_some()
        {
            return;
        }
        for ProducerRuns { producer, runs } in stranded {
            if self.roster.machine(producer).is_some() {
                self.claims.hear_of(archive, producer, runs);
            }
        }
    }

    /// Shares whom we cannot reach, and what only they had, so that every node reports the same loss.
    pub(super) fn announce_darkness(&mut self) {
        let followers = self.census_takers();
        let deaf_to = self.unheard_archives();
        if std::mem::replace(&mut self.announcer.deaf_to, deaf_to.clone()) != deaf_to {
            self.send_all(&followers, &Message::Deaf(deaf_to));
        }
        self.lie_about_others();
        let stranded = self.find_stranded();
        if stranded != self.announcer.stranded {
            self.announcer.stranded = stranded.clone();
            self.save_state(STRANDED_FILE, &stranded);
            self.send_stranded(&followers, stranded);
        }
    }

    fn find_stranded(&self) -> BTreeMap<MachineId, Vec<ProducerRuns>> {
        let dark = self.claims.iter().filter(|(_, holder)| !holder.is_live && !holder.is_discounted);
        let stranded = dark.map(|(archive, holder)| {
            let lacking =
                holder.list.iter().filter(|&(producer, runs)| !self.unlisted(producer, runs).is_empty());
            (archive, lacking.map(|(producer, _)| holder.list.entry(producer)).collect::<Vec<_>>())
        });
        stranded.filter(|(_, runs)| !runs.is_empty()).collect()
    }

    fn send_stranded(&mut self, conns: &[ConnId], stranded: BTreeMap<MachineId, Vec<ProducerRuns>>) {
        for (archive, runs) in stranded {
            in_lots(runs)
                .into_iter()
                .for_each(|runs| self.send_all(conns, &Message::Stranded { archive, runs }));
        }
    }
}

/// At least one lot, each of which fits a frame.
fn in_lots(changes: Vec<ProducerRuns>) -> Vec<Vec<ProducerRuns>> {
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
