//! Connections opening, going quiet and closing.

use std::time::Duration;

use blindmesh_roster::Role;
use blindmesh_seal::MachineId;

use super::Conn;
use crate::cx::cx;
use crate::limits::{
    CONNS_PER_PEER, LIVE_FOR, OUTSIDER_CONNS, OUTSIDER_SILENCE, OUTSIDER_STAY, PARCEL_SILENCE,
};
use crate::parcels::holder_view;
use crate::wire::{self, Message};
use crate::{Action, ConnId, DialId, Engine, Event, Now, Refusal};

/// Connections that open this close together, in opposite directions, are two archives dialling at once.
const CROSSED_DIALS: Duration = Duration::from_secs(2);
/// A publisher that dials again has given up on any connection that was quiet for this long.
/// One that follows us, or awaits receipts, may be a clone's, and quiet with good reason.
const SUPERSEDED: Duration = Duration::from_millis(500);

impl Engine {
    /// A TLS handshake with `peer` is complete. It may be anyone: membership is decided here.
    pub fn opened(&mut self, now: Now, peer: MachineId, dial: Option<DialId>) -> ConnId {
        self.now = now;
        let id = ConnId(self.next_number());
        let dial_time = dial.map(|dial| self.dial_succeeded(dial, peer));
        let conn = Conn::new(peer, self.role_of(peer), self.roster.heads().clone(), dial_time, now);
        if !self.make_room_for(&conn) {
            self.out.act(Action::Close { conn: id, flush: false });
            return id;
        }
        let role = conn.role;
        self.conns.insert(id, conn);
        let heads = self.roster.heads().clone();
        self.send(id, &Message::Hello { version: wire::VERSION, mesh: self.roster.mesh(), heads });
        if role.is_some() {
            self.emit(Event::Connected(peer));
        }
        if role == Some(Role::Archive) {
            self.meet_archive(id);
        }
        self.wake_by(now);
        id
    }

    /// Bytes arrived, though perhaps not a whole frame.
    pub fn heard(&mut self, now: Now, conn: ConnId) {
        self.now = now;
        if let Some(open) = self.conns.get_mut(conn) {
            open.heard_at = now;
        }
    }

    /// A connection has ended.
    pub fn closed(&mut self, now: Now, conn: ConnId) {
        self.now = now;
        self.forget(conn, false);
    }

    /// Counts a peer's fault, and ends its connection. The driver reports framing faults here.
    pub fn refuse(&mut self, conn: ConnId, reason: Refusal) {
        if let Some(peer) = self.conns.get(conn).map(|open| open.peer) {
            self.count_refusal(peer, reason);
            self.close(conn, false);
        }
    }

    pub(crate) fn count_refusal(&mut self, peer: MachineId, reason: Refusal) {
        *self.counters.refused.entry(reason).or_default() += 1;
        self.emit(Event::Refused { peer, reason });
    }

    pub(crate) fn close(&mut self, conn: ConnId, flush: bool) {
        if self.conns.get(conn).is_some() {
            self.out.act(Action::Close { conn, flush });
            self.forget(conn, flush);
        }
    }

    /// The role in which we deal with a peer: none, unless both of us are members.
    pub(crate) fn role_of(&self, peer: MachineId) -> Option<Role> {
        self.roster.member(self.me()).and(self.roster.member(peer)).map(|member| member.role)
    }

    fn meet_archive(&mut self, conn: ConnId) {
        self.follower.on_opened(cx!(self), conn, self.conns[conn].peer);
        if self.role == Role::Archive {
            self.transfer.hint_spools(cx!(self), conn, None);
        } else {
            self.publisher.begin_session(cx!(self));
        }
    }

    fn forget(&mut self, id: ConnId, flush: bool) {
        if !flush {
            self.out.take_queue(id);
        }
        let Some(conn) = self.conns.remove(id) else { return };
        if conn.role.is_some() {
            self.emit(Event::Disconnected(conn.peer));
        }
        self.follower.on_closed(cx!(self), id, conn.peer);
        self.redial_later(&conn);
        self.transfer.on_closed(id);
        self.uplink.on_closed(cx!(self), id);
        self.publisher.on_closed(cx!(self), id, conn.peer);
        self.holder.on_closed(cx!(self), holder_view!(self), id);
        self.queries.on_closed(cx!(self), id);
        self.membership.on_closed(id);
        self.keys.on_closed(id);
        self.wake_by(self.now);
    }

    /// Closes whatever a new connection replaces. False if it is the new one that has to go.
    fn make_room_for(&mut self, new: &Conn) -> bool {
        let replaced = match new.role {
            _ if new.peer == self.me()
                || (new.role.is_some() && !new.is_archive() && self.role != Role::Archive) =>
            {
                return false;
            }
            None => self.outsiders_to_drop(),
            Some(Role::Archive) if self.role == Role::Gateway => {
                let is_accepted = self.publisher.accepts(cx!(self), new.peer);
                self.route_news();
                return is_accepted;
            }
            Some(Role::Archive) => match self.conns.to_archive(new.peer) {
                Some(old) if self.outranks(&self.conns[old], new) => return false,
                old => old.into_iter().collect(),
            },
            Some(_) => self.superseded_by(new),
        };
        replaced.into_iter().for_each(|conn| self.close(conn, false));
        true
    }

    /// When two archives dial each other at once, both keep the one that the lower key dialled.
    fn outranks(&self, old: &Conn, new: &Conn) -> bool {
        let crossed = old.dialled != new.dialled && self.now < old.opened_at + CROSSED_DIALS;
        crossed && old.dialled == (self.me() < old.peer)
    }

    /// The oldest gives way, so that strangers cannot keep out a newly admitted machine by sitting still.
    fn outsiders_to_drop(&self) -> Vec<ConnId> {
        let mut outsiders = self.conns.select(|conn| conn.role.is_none() && !conn.dialled);
        outsiders.truncate((outsiders.len() + 1).saturating_sub(OUTSIDER_CONNS));
        outsiders
    }

    fn superseded_by(&self, new: &Conn) -> Vec<ConnId> {
        let excess = (self.conns.of_peer(new.peer).count() + 1).saturating_sub(CONNS_PER_PEER);
        let older = self.conns.of_peer(new.peer).enumerate();
        older
            .filter(|(n, (id, old))| {
                *n < excess
                    || !self.follower.is_followed_on(*id)
                        && !self.holder.owes_receipts(*id)
                        && self.now > old.heard_at + SUPERSEDED
            })
            .map(|(_, (id, _))| id)
            .collect()
    }

    pub(crate) fn expire_conns(&mut self) {
        let expired =
            self.conns.iter().filter(|&(id, conn)| self.out.is_overflowing(id) || self.has_expired(id, conn));
        for conn in expired.map(|(id, _)| id).collect::<Vec<_>>() {
            let open = &self.conns[conn];
            if self.roster.member(open.peer).is_none() && !open.dialled {
                self.count_refusal(open.peer, Refusal::Outsider);
            }
            self.close(conn, false);
        }
    }

    /// An idle gateway's connection never expires: keeping it costs the radio nothing.
    fn has_expired(&self, id: ConnId, conn: &Conn) -> bool {
        let silent_for = self.now.saturating_sub(conn.heard_at);
        match conn.role {
            None => silent_for > OUTSIDER_SILENCE + 2 * conn.rtt || self.now > conn.opened_at + OUTSIDER_STAY,
            // Heartbeats see to those.
            Some(Role::Archive) => false,
            Some(Role::Analyst) => silent_for > 2 * LIVE_FOR,
            Some(Role::Gateway) => self.transfer.is_receiving(id) && silent_for > PARCEL_SILENCE,
        }
    }
}
