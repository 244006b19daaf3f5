//! Connections opening, going quiet and closing, and which parts hear of it.

use std::net::IpAddr;
use std::time::Duration;

use blindmesh_roster::Role;
use blindmesh_seal::MachineId;

use super::{Engine, Side};
use crate::limits::BACKLOG_PAUSE_BYTES;
use crate::peers::{self, Conn, role_of};
use crate::wire::Message;
use crate::{Action, ConnId, DialId, Event, Fault, Now, Refusal};

impl Engine {
    /// A dial has reached the peer's host, and the handshake comes next. A driver that cannot tell need not.
    pub fn dial_answered(&mut self, now: Now, dial: DialId) {
        self.now = now;
        self.time_step(dial);
        if let Some(peer) = self.dialler.on_answered(now, dial) {
            self.backstop.on_link(now);
            self.side.with_publisher(|it| it.on_dial_answered(cx!(self), peer));
        }
    }

    /// Whether [`transmit_early`](Self::transmit_early) is likely to have frames for a dial that is made now.
    pub fn wants_head_start(&mut self) -> bool {
        self.side.publisher().is_some_and(|it| it.wants_head_start(cx!(self)))
    }

    /// Appends no more than `room_bytes` of frames, for a dial whose host has answered and whose handshake has not ended.
    ///
    /// They have only sealed bodies in them. The peer is to get them behind the `Hello` if the connection then
    /// [`has_head_start`](Self::has_head_start), and otherwise never.
    pub fn transmit_early(&mut self, now: Now, dial: DialId, room_bytes: usize, out: &mut Vec<u8>) {
        self.now = now;
        self.abandon_lost_head_start();
        if let Some((archive, _)) = self.dialler.step_of(now, dial) {
            self.side.with_publisher(|it| it.transmit_early(cx!(self), (dial, archive), room_bytes, out));
        }
    }

    /// Whether a connection that has just [`opened`](Self::opened) goes on from its dial's early frames.
    pub fn has_head_start(&self, conn: ConnId) -> bool {
        self.side.publisher().is_some_and(|it| it.has_head_start(conn))
    }

    pub(super) fn abandon_lost_head_start(&mut self) {
        let dial = self.side.publisher().and_then(|it| it.head_start_dial());
        if dial.is_some_and(|dial| self.dialler.step_of(self.now, dial).is_none()) {
            self.side.with_publisher(|it| it.abandon_head_start());
        }
    }

    fn time_step(&mut self, dial: DialId) {
        if let Some((archive, took)) = self.dialler.step_of(self.now, dial) {
            self.conns.line_delay.note(self.now, archive, took);
        }
    }

    /// Each archive that we are connected to, that connection, and whether we dialled it.
    pub fn connected_archives(&self) -> Vec<(MachineId, ConnId, bool)> {
        self.conns.archives().map(|(id, conn)| (conn.peer, id, conn.dialled)).collect()
    }

    /// Whether an archive has an address, and has not said that nobody reaches it there.
    pub fn can_be_dialled(&self, archive: MachineId) -> bool {
        let is_missed =
            self.follower.claims().get(archive).is_some_and(|it| it.faults.contains(Fault::NotDialled));
        peers::listens(&self.roster, archive) && !is_missed
    }

    /// A dial came to nothing.
    pub fn dial_failed(&mut self, now: Now, dial: DialId) {
        self.begin_activity(now);
        let archive = self.dialler.on_failed(cx!(self), dial);
        archive.into_iter().for_each(|archive| self.follower.on_dial_failed(cx!(self), archive));
        if self.roll_calls.is_calling() {
            self.out.wake_by(now);
        }
        self.side.with_publisher(|publisher| match archive {
            Some(archive) => publisher.on_dial_failed(cx!(self), archive),
            None => publisher.on_witness_failed(cx!(self), dial),
        });
    }

    /// A TLS handshake with `peer` is complete. It may be anyone: membership is decided here.
    pub fn opened(&mut self, now: Now, peer: MachineId, dial: Option<DialId>) -> ConnId {
        self.opened_from(now, peer, dial, None)
    }

    /// The same, with the address under which the peer counts if it is a stranger.
    pub fn opened_from(
        &mut self,
        now: Now,
        peer: MachineId,
        dial: Option<DialId>,
        origin: Option<IpAddr>,
    ) -> ConnId {
        self.begin_activity(now);
        self.abandon_lost_head_start();
        let id = ConnId(self.out.next_number());
        dial.inspect(|&dial| self.side.with_publisher(|it| it.on_dial_opened(dial, id)));
        self.open(id, peer, dial, origin);
        // The driver asks only now whether the peer is to read the early frames.
        self.abandon_lost_head_start();
        id
    }

    /// Says how long a caller's handshake took. A stranger sends no heartbeats, so nothing else shows its round trip.
    pub fn handshake_took(&mut self, conn: ConnId, took: Duration) {
        if let Some(stranger) = self.conns.get_mut(conn).filter(|it| it.role.is_none()) {
            stranger.rtt = stranger.rtt.max(took);
        }
    }

    fn open(&mut self, id: ConnId, peer: MachineId, dial: Option<DialId>, origin: Option<IpAddr>) {
        let conn = Conn { origin, ..self.new_conn(id, peer, dial) };
        let (role, mesh, heads) = (conn.role, self.roster.mesh(), conn.our_heads.clone());
        if !self.make_room_for(&conn) {
            return self.out.act(Action::Close { conn: id, flush: false });
        }
        if conn.is_archive() && self.role == Role::Archive {
            // Our own dial could only cross this. If it ended much later, the peer would take it for a new start of ours.
            self.dialler.cancel(cx!(self), |to, _| to == peer);
        }
        self.conns.insert(id, conn);
        self.side.with_publisher(|it| it.on_opened(cx!(self), id));
        let mut hello = Message::hello(self.config.protocol, mesh, heads);
        let is_hidden = if dial.is_some() { self.are_dials_hidden } else { self.are_calls_hidden };
        if is_hidden
            && self.pace_by_pings(id)
            && let Message::Hello { is_hidden, .. } = &mut hello
        {
            *is_hidden = Some(true);
        }
        cx!(self).send(id, &hello);
        self.roll_calls.knowledge.lists.on_opened(cx!(self), id);
        if role.is_some() {
            cx!(self).emit(Event::Connected(peer));
        }
        if role == Some(Role::Archive) {
            self.reports.on_opened(cx!(self), id);
            self.follower.on_opened(cx!(self), id, peer);
            self.roll_calls.on_new_archive(cx!(self), peer);
            match &mut self.side {
                Side::Archive { .. } => self.transfer.hint_spools(cx!(self), id, None),
                side => side.with_publisher(|it| it.begin_session(cx!(self))),
            }
        }
        self.out.wake_by(self.now);
    }

    /// Says on which connections [`unacknowledged`](Self::unacknowledged) will not tell what the peer's host has: those that
    /// this node dials, as through a proxy, and those that it accepts.
    pub fn hide_acknowledgements(&mut self, of_dials: bool, of_calls: bool) {
        (self.are_dials_hidden, self.are_calls_hidden) = (of_dials, of_calls);
    }

    /// False unless the connection is between two archives.
    pub(super) fn pace_by_pings(&mut self, conn: ConnId) -> bool {
        let open = self.conns.get_mut(conn).filter(|open| open.is_archive() && self.role == Role::Archive);
        open.map(|open| open.lead.get_or_insert_default()).is_some()
    }

    fn new_conn(&mut self, id: ConnId, peer: MachineId, dial: Option<DialId>) -> Conn {
        let heads = self.roster.heads().clone();
        if let Some(dial) = dial
            && let Some(dial_time) = self.side.with_publisher(|it| it.on_witness_reached(cx!(self), dial, id))
        {
            return Conn { is_witness: true, ..Conn::new(peer, None, heads, Some(dial_time / 2), self.now) };
        }
        dial.into_iter().for_each(|dial| self.time_step(dial));
        let dial_rtt = dial.map(|dial| self.dialler.on_succeeded(cx!(self), dial, peer));
        Conn::new(peer, role_of(cx!(self), peer), heads, dial_rtt, self.now)
    }

    /// Closes whatever a new connection replaces. False if it is the new one that has to go.
    fn make_room_for(&mut self, new: &Conn) -> bool {
        if let (Side::Gateway { publisher }, true) = (&mut self.side, new.is_archive()) {
            let is_accepted = publisher.accepts(cx!(self), new.peer);
            self.route_news();
            return is_accepted;
        }
        let is_in_use = |conn| {
            self.follower.is_followed_on(conn)
                || matches!(&self.side, Side::Archive { holder, .. } if holder.owes_receipts(conn) || !holder.was_visited_on(conn))
        };
        let Some(replaced) = peers::replaced_by(cx!(self), new, is_in_use) else { return false };
        replaced.into_iter().for_each(|conn| self.close(conn, false));
        true
    }

    /// The driver has no place left for a caller, who may be an admin with a removal. So a publisher has to go.
    pub fn make_room(&mut self, now: Now) {
        self.begin_activity(now);
        peers::spare_publisher(cx!(self)).into_iter().for_each(|conn| self.close(conn, false));
        self.route_news();
    }

    pub(super) fn on_round_trip(&mut self, conn: ConnId, rtt: Duration) {
        let Some(open) = self.conns.get_mut(conn) else { return };
        open.has_read_until = self.now.saturating_sub(rtt);
        let archive = open.peer;
        self.conns.note_rtt(conn, rtt);
        self.conns.line_delay.note(self.now, archive, rtt);
        if let Some(Conn { lead: Some(lead), least_rtt, .. }) = self.conns.get_mut(conn) {
            lead.on_answer(self.now, rtt, *least_rtt);
            self.out.wake(conn);
            self.uplink.wake_the_held(cx!(self));
        }
    }

    /// Bytes arrived, though perhaps not a whole frame.
    pub fn heard(&mut self, now: Now, conn: ConnId) {
        self.begin_activity(now);
        if let Some(open) = self.conns.get_mut(conn) {
            open.heard_at = now;
        }
    }

    /// Counts bytes that have arrived, so that a reply which is slow is not taken for one that has failed.
    pub fn count_received(&mut self, conn: ConnId, bytes: usize) {
        // First, since these may be the end of the frame.
        self.check_unframed(conn);
        if let Some(open) = self.conns.get_mut(conn) {
            open.unframed_bytes += bytes as u64;
            open.received_bytes += bytes as u64;
        }
    }

    /// Whether to go on reading from a connection. If not, wait for [`Action::Wake`].
    pub fn wants_input(&self, conn: ConnId) -> bool {
        // Two archives never stop reading for a backlog, since each could then wait for the other.
        self.conns.get(conn).is_none_or(|open| {
            (open.is_archive() || self.out.queued_bytes(conn) < BACKLOG_PAUSE_BYTES)
                && self.transfer.wants_input(conn)
                && !self.disk_jobs.is_pausing()
        })
    }

    /// The memory that gateways' connections may hold between them, before no further upload is to be read. It changes only in a tick.
    pub fn intake_bytes(&self) -> usize {
        self.intake_bytes
    }

    /// The memory that a connection's unfinished parcels take.
    pub fn staged_bytes(&self, conn: ConnId) -> usize {
        self.transfer.staged_bytes(conn)
    }

    /// A connection has ended.
    pub fn closed(&mut self, now: Now, conn: ConnId) {
        self.begin_activity(now);
        self.forget(conn, false);
    }

    /// Counts a peer's fault, and ends its connection. The driver reports framing faults here.
    pub fn refuse(&mut self, conn: ConnId, reason: Refusal) {
        if let Some(peer) = self.conns.get(conn).map(|open| open.peer) {
            cx!(self).count_refusal(peer, reason);
            // Our `Hello` tells a machine of another version why it gets no further.
            self.close(conn, reason == Refusal::Version);
        }
    }

    pub(super) fn expire_conns(&mut self) {
        peers::expire(cx!(self), |conn| self.transfer.is_receiving(conn));
        self.route_news();
    }

    pub(super) fn close(&mut self, conn: ConnId, flush: bool) {
        if self.conns.get(conn).is_some() {
            self.out.act(Action::Close { conn, flush });
            self.forget(conn, flush);
        }
    }

    /// With `flush`, the connection's queued messages can still be transmitted.
    fn forget(&mut self, id: ConnId, flush: bool) {
        if !flush {
            self.out.take_queue(id);
        }
        self.close_tab(id);
        let Some(conn) = self.conns.remove(id) else { return };
        if conn.role.is_some() {
            cx!(self).emit(Event::Disconnected(conn.peer));
        } else if let Side::Gateway { publisher } = &mut self.side
            && self.dialler.can_dial(conn.peer)
            && !conn.is_witness
        {
            publisher.on_outside_visit(cx!(self), conn.peer);
        }
        self.follower.on_closed(cx!(self), id, conn.peer);
        self.dialler.on_closed(cx!(self), &conn);
        self.transfer.on_closed(id);
        self.speeds.on_closed(id);
        self.end_post(id);
        self.uplink.on_closed(cx!(self), id);
        self.side.with_publisher(|it| it.on_closed(cx!(self), id));
        self.side.with_holder(|it| it.on_closed(cx!(self), holder_view!(self), id));
        self.side.with_keys(|it| it.on_closed(id));
        self.queries.on_closed(cx!(self), id);
        self.roll_calls.on_closed(cx!(self), id);
        self.list_keepers.inquiries.on_closed(id);
        if let Side::Archive { responder, challenges, .. } = &mut self.side {
            responder.on_closed(id);
            challenges.on_closed(id);
        }
        self.membership.on_closed(id);
        self.callers.on_closed(id);
        self.reports.on_closed(id);
        self.out.wake_by(self.now);
    }
}
