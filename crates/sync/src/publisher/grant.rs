//! What a crowded archive asks of a gateway: to send less ahead, or to take the rest of its backlog elsewhere.
//!
//! A batch that an archive has taken must leave by that archive's line. So a backlog had better wait here, where it can
//! still go to any. Neither request can stop a gateway: one batch is always allowed, and a move comes ever more seldom.

use std::time::Duration;

use blindmesh_seal::{MachineId, Priority};

use super::Publisher;
use super::flight::{Flight, Stage};
use super::flights::Flights;
use crate::cx::Cx;
use crate::limits::{FRESH_BYTES, LEAST_GRANT_BYTES};
use crate::wire::Message;
use crate::{ConnId, Now};

/// A larger batch may not be on its archive's disk by the time that the next one asks for it, so its receipts are waited for.
const PROMPTLY_STORED_BYTES: u64 = 8 << 20;
/// How often a gateway that is to move looks whether it can.
const LOOK_EVERY: Duration = Duration::from_millis(50);

#[derive(Clone, Copy, Default)]
pub(super) enum Grant {
    #[default]
    Unlimited,
    /// No batch is begun while this much awaits its receipts.
    Window(u64),
    /// No batch is begun here. Once those that were have arrived, which a knock shows, we go `to` another archive.
    /// That one gets their receipts, as after a failover. Live writes are waited for until the `latest`.
    Moving { to: MachineId, knocked_at_bytes: u64, latest: Now },
}

impl Grant {
    /// Whether the archive wants more from us than from most, in spite of its queue.
    pub fn is_wide(self) -> bool {
        matches!(self, Self::Window(bytes) if bytes > LEAST_GRANT_BYTES)
    }

    /// Whether a batch of this size may be begun. A live write always may, and readings never wait for pictures.
    pub fn permits(self, flights: &Flights, log: Priority, bytes: u64) -> bool {
        match self {
            _ if bytes <= FRESH_BYTES => true,
            Self::Unlimited => true,
            Self::Window(window_bytes) => unreceipted_bytes(flights, log) < window_bytes,
            // A batch whose bodies have gone may not be signed before this one.
            Self::Moving { .. } => backlog(flights).any(Flight::lacks_only_its_page),
        }
    }
}

fn backlog(flights: &Flights) -> impl Iterator<Item = &Flight> {
    flights.iter().filter(|flight| flight.bytes() > FRESH_BYTES)
}

/// The backlog of at least this priority that has left whole, and has no receipts yet.
fn unreceipted_bytes(flights: &Flights, log: Priority) -> u64 {
    backlog(flights)
        .filter(|it| it.log() <= log && matches!(it.stage, Stage::Sent(_)))
        .map(Flight::bytes)
        .sum()
}

impl Publisher {
    pub fn on_window(&mut self, cx: &mut Cx, conn: ConnId, kb: Option<u32>) {
        let Some(session) = self.session_on(conn) else { return };
        if !matches!(session.grant, Grant::Moving { .. }) {
            let bytes = kb.map(|kb| LEAST_GRANT_BYTES.max(1000 * u64::from(kb)));
            session.grant = bytes.map_or(Grant::Unlimited, Grant::Window);
            session.on_excuse();
            if session.grant.is_wide() {
                self.flights.pace_mut().set_queued(false);
            }
            if kb.is_some() {
                self.route.on_queue(cx);
            }
            self.stir(cx);
        }
    }

    /// `to` is the first bytes of a key.
    pub fn on_move(&mut self, cx: &mut Cx, conn: ConnId, to: u32) {
        if let Some(session) = self.session.as_mut().filter(|session| session.conn() == conn)
            && let Some(archive) = self.route.agree_to_move(cx, to)
        {
            session.grant =
                Grant::Moving { to: archive, knocked_at_bytes: 0, latest: cx.now + 2 * session.rtt() };
            session.on_excuse();
            self.route.on_queue(cx);
            cx.wake_by(cx.now);
        }
    }

    /// Moves once nothing would have to be sent twice.
    pub(super) fn move_when_ready(&mut self, cx: &mut Cx) {
        let Some(session) = &mut self.session else { return };
        let Grant::Moving { to: archive, knocked_at_bytes, latest } = session.grant else { return };
        cx.wake_by(cx.now + LOOK_EVERY);
        let is_underway = |flight: &Flight| match flight.stage {
            Stage::Sent(_) => flight.bytes() > PROMPTLY_STORED_BYTES,
            stage => matches!(stage, Stage::Sending(_) | Stage::Parked(_)),
        };
        if backlog(&self.flights).any(is_underway) {
            return;
        }
        if backlog(&self.flights).any(|it| matches!(it.stage, Stage::Sent(at) if at > session.received())) {
            if knocked_at_bytes < session.sent() {
                session.grant = Grant::Moving { to: archive, knocked_at_bytes: session.sent(), latest };
                cx.send(session.conn(), &Message::Knock);
            }
            return;
        }
        // A live write gets its receipts here.
        if self.flights.iter().any(|it| it.bytes() <= FRESH_BYTES && it.stage != Stage::Replicated)
            && cx.now < latest
        {
            return;
        }
        session.grant = Grant::Unlimited;
        if self.flights.has_unsent() || self.flights.uncut() > 0 || self.route.is_sent_on() {
            tracing::debug!(archive = cx.name_of(archive), "moving to an archive whose line has room");
            self.standbys.reset(cx);
            self.route.move_to(cx, archive);
            cx.close(session.conn(), false);
        }
    }
}
