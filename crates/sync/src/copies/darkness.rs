//! What dark archives left stranded. It is saved and passed on, so that even a node that never heard
//! them reports the loss.

use std::collections::BTreeMap;

use blindmesh_roster::Role;
use blindmesh_seal::MachineId;
use blindmesh_store::Run;

use super::announce::in_lots;
use crate::limits::STRANDED_RUNS;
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
        for ProducerRuns { producer, mut runs } in stranded {
            if self.is_writer(producer) {
                runs.truncate(STRANDED_RUNS);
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
            let known = holder.list.iter().filter(|&(producer, _)| self.is_writer(producer));
            (
                archive,
                known.filter_map(|(producer, runs)| self.stranded_of(producer, runs)).collect::<Vec<_>>(),
            )
        });
        stranded.filter(|(_, runs)| !runs.is_empty()).collect()
    }

    /// Every follower is sent this, and a liar may have claimed anything before it went dark. So of
    /// many runs only a few are told: enough to raise the alarm.
    fn stranded_of(&self, producer: MachineId, claimed: &[Run]) -> Option<ProducerRuns> {
        let unlisted = self.unlisted(producer, claimed);
        let is_told = |run: &&Run| claimed.len() <= STRANDED_RUNS || unlisted.overlaps(&run.positions());
        let runs = || claimed.iter().filter(is_told).take(STRANDED_RUNS).copied().collect();
        (!unlisted.is_empty()).then(|| ProducerRuns { producer, runs: runs() })
    }

    fn send_stranded(&mut self, conns: &[ConnId], stranded: BTreeMap<MachineId, Vec<ProducerRuns>>) {
        for (archive, runs) in stranded {
            in_lots(runs)
                .into_iter()
                .for_each(|runs| self.send_all(conns, &Message::Stranded { archive, runs }));
        }
    }
}
