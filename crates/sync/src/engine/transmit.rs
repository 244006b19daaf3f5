//! Where frames go out: control messages first, and whatever is bulky in its turn on the line.

use std::time::Duration;

use blindmesh_roster::Role;
use blindmesh_seal::saturating_usize;

use super::side::Side;
use crate::follower::follows;
use crate::line::{Lead, Priority};
use crate::peers::{Conn, Expense, Peer};
use crate::publisher::Publisher;
use crate::query::View;
use crate::{ConnId, Engine, Now};

/// Control messages wait for no turn while there are no more of them than this.
const SMALL_TALK_BYTES: usize = 4 << 10;

impl Engine {
    /// Appends the next frames for a connection, or nothing.
    ///
    /// Call it only when the socket has taken the last lot: a batch is signed here, as it leaves.
    pub fn transmit(&mut self, now: Now, conn: ConnId, out: &mut Vec<u8>) {
        self.now = now;
        self.route_news();
        let start = out.len();
        match self.conns.peer(conn) {
            Some(peer) if self.role == Role::Archive => self.transmit_in_turn(peer, out),
            peer => {
                self.take_control(conn, out, usize::MAX);
                // On a slow radio, a TLS record takes seconds, and none of it can be read before its end.
                if out.len() == start {
                    self.side.with_publisher(|it| it.transmit(cx!(self), conn, out));
                    self.credit(conn, &out[start..]);
                    if let Some(&(wait, _)) = self.waits.front().filter(|_| out.len() > start) {
                        self.side.with_publisher(|it| it.ask_ahead(cx!(self), wait, &[]));
                    }
                }
                let start_of_copies = out.len();
                // What an archive asks for again has been replicated, so it gets only the turns that the upload leaves.
                if let Some(peer) = peer.filter(|_| out.len() == start)
                    && let Some(spare_bytes) = self.side.publisher().and_then(Publisher::spare_step_bytes)
                {
                    self.transfer.transmit(cx!(self), peer, Priority::Bulk, out, start + spare_bytes);
                }
                self.charge(conn, Expense::Copies, out.len() - start_of_copies);
                self.credit(conn, &out[start_of_copies..]);
            }
        }
        self.conns.sent_bytes += (out.len() - start) as u64;
        if let Some(open) = self.conns.get_mut(conn).filter(|_| out.len() > start) {
            open.sent_at = now;
        }
    }

    /// Whether the engine is waiting to hear from [`unacknowledged`](Self::unacknowledged) of a connection.
    pub fn awaits_acknowledgement(&self, conn: ConnId) -> bool {
        self.uplink.has_in_flight(conn)
    }

    /// Says how much of what [`transmit`](Self::transmit) gave the peer's host has yet to acknowledge.
    pub fn unacknowledged(&mut self, now: Now, conn: ConnId, bytes: u64) {
        self.now = now;
        self.uplink.on_unacknowledged(cx!(self), conn, bytes);
    }

    /// Says the least round trip that the kernel has seen on a connection. Heartbeats tell that only of archives.
    pub fn least_round_trip(&mut self, conn: ConnId, round_trip: Duration) {
        if let Some(open) = self.conns.get_mut(conn).filter(|open| !open.is_archive()) {
            open.least_rtt = round_trip;
        }
    }

    fn transmit_in_turn(&mut self, peer: Peer, out: &mut Vec<u8>) {
        let conn = peer.conn;
        let queued_bytes = self.out.queued_bytes(conn);
        if queued_bytes <= SMALL_TALK_BYTES {
            self.take_control(conn, out, usize::MAX);
        } else if !peer.is_archive() {
            // Somebody is waiting for this, so it takes no turn. A gateway's own link bounds what it is told.
            let round_trip = self.conns.get(conn).and_then(Conn::measured_least_rtt);
            let bytes = match round_trip.filter(|_| peer.role != Role::Gateway) {
                Some(round_trip) => self.uplink.take_for_reader(conn, round_trip, queued_bytes),
                None => queued_bytes,
            };
            self.take_control(conn, out, bytes);
        }
        let (now, start) = (self.now, out.len());
        let room_bytes = self.lead(conn).map_or(usize::MAX, |lead| saturating_usize(lead.room_bytes(now)));
        match self.priority(conn).filter(|&priority| priority == Priority::Control || room_bytes > 0) {
            Some(priority)
                if priority != Priority::Control && !self.leads.admit(now, &mut self.conns, conn) =>
            {
                self.uplink.hold(cx!(self), conn, priority)
            }
            Some(priority) => self.take_turn(peer, priority, room_bytes, out),
            None => self.uplink.end_turn(cx!(self), conn, 0),
        }
        if self.lead(conn).is_some_and(|lead| lead.on_sent(now, (out.len() - start) as u64)) {
            self.follower.ping(cx!(self), conn);
        }
    }

    /// An archive that sends no pings can keep none.
    fn lead(&mut self, conn: ConnId) -> Option<&mut Lead> {
        let is_pinging = follows(cx!(self));
        self.conns.get_mut(conn)?.lead.as_mut().filter(|_| is_pinging)
    }

    fn take_turn(&mut self, peer: Peer, priority: Priority, room_bytes: usize, out: &mut Vec<u8>) {
        let conn = peer.conn;
        self.uplink.note_push(cx!(self), conn, priority, self.transfer.next_push(conn, priority));
        let (start, turn_bytes) = (out.len(), self.uplink.begin_turn(cx!(self), conn, priority));
        if turn_bytes > 0 {
            self.take_control(conn, out, turn_bytes);
            let turn_bytes = turn_bytes.min(room_bytes);
            match priority {
                Priority::Padding => self.speeds.transmit(out, turn_bytes),
                _ => self.transfer.transmit(cx!(self), peer, priority, out, start + turn_bytes),
            }
            self.uplink.end_turn(cx!(self), conn, out.len() - start);
        }
    }

    /// That of what a connection has to send next, if it has anything.
    fn priority(&self, conn: ConnId) -> Option<Priority> {
        if self.out.queued_bytes(conn) > 0 {
            return self.conns.get(conn).is_some_and(Conn::is_archive).then_some(Priority::Control);
        }
        self.transfer.priority(conn).or(self.speeds.has_padding_for(conn).then_some(Priority::Padding))
    }

    /// A connection that was closed with a flush still has its last messages here.
    /// Appends control messages up to `max_bytes`, and to an archive the rest of the one that reaches those.
    fn take_control(&mut self, conn: ConnId, out: &mut Vec<u8>, max_bytes: usize) {
        if self.out.is_overflowing(conn) {
            return self.close(conn, false);
        }
        let was_paused = !self.wants_input(conn);
        if self.conns.get(conn).is_some_and(Conn::is_archive) {
            self.out.take_frames(conn, out, max_bytes);
        } else {
            self.out.take_bytes(conn, out, max_bytes);
        }
        let queued_bytes = self.out.queued_bytes(conn);
        self.membership.on_sent(cx!(self), conn);
        self.charge(conn, Expense::Records, self.out.queued_bytes(conn) - queued_bytes);
        if let Side::Archive { responder, keys, holder, .. } = &mut self.side {
            responder.on_sent(cx!(self), View { follower: &self.follower, keys, holder }, conn);
        }
        if was_paused && self.wants_input(conn) {
            self.out.wake(conn);
        }
    }
}
