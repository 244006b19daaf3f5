//! Beginning an upload on a dial whose handshake has yet to end.
//!
//! The driver seals these frames, and lets the archive read them only if the session does begin on that dial. They are those
//! that the session would have sent first. It has had no welcome, so no page is among them.

use blindmesh_roster::Role;
use blindmesh_seal::MachineId;

use super::Publisher;
use super::session::Session;
use super::upload::{LONGEST_UNCLEARED_STEP_BYTES, Upload};
use super::watch::Vigilance;
use crate::cx::Cx;
use crate::{ConnId, DialId};

pub(super) struct HeadStart {
    dial: DialId,
    /// What the dial has become, once its handshake has ended.
    conn: Option<ConnId>,
    /// It has no connection, and only counts what is sent.
    session: Session,
    /// What a visit would have said before the newest objects went first.
    shown: Option<u32>,
}

impl Publisher {
    /// Whether a dial that is answered now should begin the upload. A head start that is lost costs more than a small backlog gains.
    pub fn wants_head_start(&self, cx: &Cx) -> bool {
        cx.role == Role::Gateway && self.session.is_none() && self.is_worth_a_race(cx) && self.may_send(cx)
    }

    /// The dial that has it. There is one at a time.
    pub fn head_start_dial(&self) -> Option<DialId> {
        self.head_start.as_ref().map(|it| it.dial)
    }

    /// Appends one step, unless that might take more than `room_bytes`.
    pub fn transmit_early(
        &mut self,
        cx: &mut Cx,
        (dial, archive): (DialId, MachineId),
        room_bytes: usize,
        out: &mut Vec<u8>,
    ) {
        if room_bytes < LONGEST_UNCLEARED_STEP_BYTES || !self.wants_head_start(cx) {
            return;
        }
        // A dial gets no second head start, since the driver cannot take back the frames of its first.
        if self.head_start.is_none()
            && Some(dial) > self.last_head_start
            && self.route.is_winning(cx, archive)
        {
            self.last_head_start = Some(dial);
            tracing::debug!(archive = cx.name_of(archive), "a head start begins");
            let no_conn = ConnId(cx.next_number());
            let session = Session::new(cx, no_conn, archive, &[], Vigilance::Usual);
            self.head_start = Some(HeadStart { dial, conn: None, session, shown: self.flights.shown() });
            self.flights.reopen();
        }
        if let Some(HeadStart { session, .. }) = self.head_start.as_mut().filter(|it| it.dial == dial) {
            let (flights, cutter, route) = (&mut self.flights, &mut self.cutter, &mut self.route);
            Upload { session, flights, cutter, route, patience: &mut self.patience, out }.step_of_bodies(cx);
        }
    }

    /// A dial's handshake has ended.
    pub fn on_dial_opened(&mut self, dial: DialId, conn: ConnId) {
        if let Some(head_start) = self.head_start.as_mut().filter(|it| it.dial == dial) {
            head_start.conn = Some(conn);
        }
    }

    /// Whether the session on this connection goes on from its dial's head start.
    pub fn has_head_start(&self, conn: ConnId) -> bool {
        self.session.as_ref().is_some_and(|it| it.conn() == conn && it.head_start_bytes().is_some())
    }

    /// Its dial has come to nothing, so nobody will read what it sent.
    pub fn abandon_head_start(&mut self) {
        if self.head_start.take().is_some() {
            self.flights.take_back_bodies();
        }
    }

    /// Readies the flights for a session that is beginning, and gives what its first visit says that it has been shown.
    pub(super) fn take_up_flights(&mut self, cx: &mut Cx, session: &mut Session) -> Option<u32> {
        let shown = self.head_start.as_ref().map_or(self.flights.shown(), |it| it.shown);
        if let Some(head_start) = self.head_start.take_if(|it| it.conn == Some(session.conn())) {
            session.go_on_from(&head_start.session);
            if self.flights.iter().any(|flight| flight.is_large() && !flight.is_new) {
                self.route.save_home(cx);
            }
        } else {
            self.abandon_head_start();
            self.flights.reopen();
        }
        shown
    }
}
