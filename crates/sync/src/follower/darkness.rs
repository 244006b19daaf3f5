//! What dark archives left stranded. It is saved and passed on, so that even a node that never heard
//! them reports the loss.

use std::collections::BTreeMap;

use blindmesh_seal::MachineId;
use blindmesh_store::{Run, Shelf};

use super::announce::in_lots;
use super::need::Ours;
use super::{Claims, unheard_archives};
use crate::cx::Cx;
use crate::limits::STRANDED_RUNS;
use crate::wire::{Message, ProducerRuns};
use crate::{ConnId, lies};

const STRANDED_FILE: &str = "stranded";

/// As our followers last heard it.
#[derive(Default)]
pub(super) struct Darkness {
    deaf_to: Vec<MachineId>,
    stranded: BTreeMap<MachineId, Vec<ProducerRuns>>,
}

impl Darkness {
    pub fn start(&self, cx: &mut Cx, claims: &mut Claims) {
        for (archive, runs) in cx.load_state::<BTreeMap<_, _>>(STRANDED_FILE) {
            self.on_stranded(cx, claims, archive, runs);
        }
    }

    /// Brings a new follower up to date.
    pub fn share(&self, cx: &mut Cx, conn: ConnId) {
        cx.send(conn, &Message::Deaf(self.deaf_to.clone()));
        self.send_stranded(cx, &[conn], self.stranded.clone());
    }

    /// Analysts pass their queries to an archive through us, so they are told at once that we can reach it.
    pub fn on_opened(&mut self, cx: &mut Cx, archive: MachineId, followers: &[ConnId]) {
        if self.deaf_to.contains(&archive) {
            self.deaf_to.retain(|&other| other != archive);
            cx.send_all(followers, &Message::Deaf(self.deaf_to.clone()));
        }
    }

    /// Hearsay. It can show that objects exist, and so raise the alarm, but never counts as a copy.
    pub fn on_stranded(
        &self,
        cx: &mut Cx,
        claims: &mut Claims,
        archive: MachineId,
        stranded: Vec<ProducerRuns>,
    ) {
        if claims.get(archive).is_none_or(|holder| holder.is_live) || cx.conns.to_archive(archive).is_some() {
            return;
        }
        for ProducerRuns { producer, mut runs } in stranded {
            if cx.is_writer(producer) {
                runs.truncate(STRANDED_RUNS);
                claims.hear_of(archive, producer, runs);
            }
        }
    }

    /// Shares whom we cannot reach, and what only they had, so that every node reports the same loss.
    pub fn announce(&mut self, cx: &mut Cx, claims: &Claims, followers: &[ConnId]) {
        let deaf_to = unheard_archives(cx);
        if std::mem::replace(&mut self.deaf_to, deaf_to.clone()) != deaf_to {
            cx.send_all(followers, &Message::Deaf(deaf_to));
        }
        lies::about_others(cx, claims, followers);
        let stranded = self.find_stranded(cx, claims);
        if stranded != self.stranded {
            self.stranded = stranded.clone();
            cx.save_state(STRANDED_FILE, &stranded);
            self.send_stranded(cx, followers, stranded);
        }
    }

    fn find_stranded(&self, cx: &Cx, claims: &Claims) -> BTreeMap<MachineId, Vec<ProducerRuns>> {
        let dark = claims.iter().filter(|(_, holder)| !holder.is_live && !holder.is_discounted);
        let stranded = dark.map(|(archive, holder)| {
            let known = holder.list.iter().filter(|&(producer, _)| cx.is_writer(producer));
            (
                archive,
                known.filter_map(|(producer, runs)| self.stranded_of(cx, producer, runs)).collect::<Vec<_>>(),
            )
        });
        stranded.filter(|(_, runs)| !runs.is_empty()).collect()
    }

    /// Every follower is sent this, and a liar may have claimed anything before it went dark. So of
    /// many runs only a few are told: enough to raise the alarm.
    fn stranded_of(&self, cx: &Cx, producer: MachineId, claimed: &[Run]) -> Option<ProducerRuns> {
        let unlisted = Ours::on(cx.store, Shelf::Listed, producer).gaps(claimed);
        let is_told = |run: &&Run| claimed.len() <= STRANDED_RUNS || unlisted.overlaps(&run.positions());
        let runs = || claimed.iter().filter(is_told).take(STRANDED_RUNS).copied().collect();
        (!unlisted.is_empty()).then(|| ProducerRuns { producer, runs: runs() })
    }

    fn send_stranded(&self, cx: &mut Cx, conns: &[ConnId], stranded: BTreeMap<MachineId, Vec<ProducerRuns>>) {
        for (archive, runs) in stranded {
            in_lots(runs)
                .into_iter()
                .for_each(|runs| cx.send_all(conns, &Message::Stranded { archive, runs }));
        }
    }
}
