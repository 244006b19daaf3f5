//! What dark archives left stranded. It is saved and passed on, so that even a node that never heard
//! them reports the loss.

use std::collections::BTreeMap;

use blindmesh_roster::Role;
use blindmesh_seal::MachineId;

use super::announce::in_lots;
use crate::refusal::Handled;
use crate::wire::{Message, ProducerRuns};
use crate::{ConnId, Engine};

const STRANDED_FILE: &str = "stranded";

/// As our followers last heard it.
#[derive(Default)]
pub(super) struct Darkness {
    deaf_to: Vec<MachineId>,
    stranded: BTreeMap<MachineId, Vec<ProducerRuns>>,
}

impl Engine {
    pub(super) fn load_stranded(&mut self) {
        for (archive, runs) in self.load_state::<BTreeMap<_, _>>(STRANDED_FILE) {
            self.take_stranded(archive, runs);
        }
    }

    /// Brings a new follower up to date.
    pub(super) fn share_darkness(&mut self, conn: ConnId) {
        self.send(conn, &Message::Deaf(self.announcer.darkness.deaf_to.clone()));
        self.send_stranded(&[conn], self.announcer.darkness.stranded.clone());
    }

    /// The followers that count copies.
    pub(crate) fn census_takers(&self) -> Vec<ConnId> {
        self.conns.select(|conn| conn.follows && conn.role != Some(Role::Gateway))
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
        if std::mem::replace(&mut self.announcer.darkness.deaf_to, deaf_to.clone()) != deaf_to {
            self.send_all(&followers, &Message::Deaf(deaf_to));
        }
        self.lie_about_others();
        let stranded = self.find_stranded();
        if stranded != self.announcer.darkness.stranded {
            self.announcer.darkness.stranded = stranded.clone();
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
