//! All that the engine has to do with the lifeline, which the node speaks on connections of its own. An archive *beckons*
//! when it has news there, so that nobody pays for a call just to ask.

use std::collections::BTreeMap;

use blindmesh_roster::{Error, Role};
use blindmesh_seal::MachineId;
use bytes::Bytes;

use super::Engine;
use crate::limits::COPIES;
use crate::wire::Message;
use crate::{ConnId, Event, Now};

/// Each number stands for what an archive has, and zero for nothing.
#[derive(Default)]
pub(super) struct Beckons {
    to_gateways: u64,
    to_others: u64,
    heard: BTreeMap<MachineId, u64>,
    pub greetings: u64,
}

impl Beckons {
    fn to(&self, role: Role) -> u64 {
        if role == Role::Gateway { self.to_gateways } else { self.to_others }
    }
}

impl Engine {
    /// Has an archive tell its peers what it has, now and as they connect.
    pub fn set_beckons(&mut self, now: Now, to_gateways: u64, to_others: u64) {
        self.now = now;
        let before = Beckons {
            to_gateways: self.beckons.to_gateways,
            to_others: self.beckons.to_others,
            ..Default::default()
        };
        (self.beckons.to_gateways, self.beckons.to_others) = (to_gateways, to_others);
        let has_changed = |role| before.to(role) != self.beckons.to(role);
        let told =
            self.conns.iter().filter(|(_, it)| it.their_heads.is_some() && it.role.is_some_and(has_changed));
        Vec::from_iter(told.map(|(conn, _)| conn)).into_iter().for_each(|conn| self.beckon(conn));
    }

    /// What each archive that is connected has last beckoned with.
    pub fn beckons(&self) -> Vec<(MachineId, u64)> {
        let heard = |archive| self.beckons.heard.get(&archive).copied().unwrap_or_default();
        self.conns.archives().map(|(_, conn)| (conn.peer, heard(conn.peer))).collect()
    }

    /// How many `Hello`s have come, of any protocol. Each shows that the link works.
    pub fn greetings(&self) -> u64 {
        self.beckons.greetings
    }

    /// The protocol that this archive speaks, if it hears enough others for a write to be replicated and read.
    pub fn protocol_of_quorum(&mut self, now: Now) -> Option<u32> {
        let has_quorum = self.conns.archive_count() + 1 >= COPIES && self.spare_archives(now).is_some();
        has_quorum.then_some(self.config.protocol)
    }

    /// Adds records that an archive has sent by the lifeline. Returns how many were new.
    pub fn take_records(&mut self, now: Now, archive: MachineId, records: &[Bytes]) -> Result<usize, Error> {
        self.begin_activity(now);
        self.change_roster(|roster| roster.merge(records, roster.member(archive).is_some()))
    }

    pub(super) fn beckon(&mut self, conn: ConnId) {
        let number = self.conns.peer(conn).map_or(0, |peer| self.beckons.to(peer.role));
        if number != 0 {
            cx!(self).send(conn, &Message::Beckon(number));
        }
    }

    pub(super) fn on_beckon(&mut self, archive: MachineId, number: u64) {
        self.beckons.heard.insert(archive, number);
        cx!(self).emit(Event::Orders);
    }
}
