//! A second connection, on which a long upload goes on at once if its archive stops.
//!
//! A gateway cannot tell a stopped archive from a lost packet, and to dial a rival takes two round trips. But another archive
//! can tell in a fraction of a second. So a gateway with a backlog connects to its first *standby* too, and asks each of the two
//! to watch the other (`holder/lookout.rs`). It makes no visit there, and sends no bodies.
//!
//! Neither archive is believed alone. The gateway moves to the standby only once it has missed a word from home itself, and it
//! then dials home again: if that answers, the standby was wrong, and is left. A standby that home calls silent gets a knock.

use std::time::Duration;

use blindmesh_roster::Role;
use blindmesh_seal::MachineId;

use super::Publisher;
use super::route::Route;
use super::session::Session;
use crate::cx::Cx;
use crate::limits::{SILENCE, WATCH_FOR};
use crate::news::News;
use crate::statement::key_prefix;
use crate::wire::Message;
use crate::{ConnId, Keep, Now};

/// The second connection costs about 1.4 kB. That is 1% of a backlog of this size.
const WORTH_A_STANDBY_BYTES: u64 = 140_000;
/// How many standbys are dialled in one session, and how many false reports are forgiven. Either archive may lie.
const TRIES: usize = 4;
/// Allowed for an answer, on top of its round trips.
const SLACK: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct Standbys {
    current: Option<Standby>,
    /// Those that have been dialled in this session.
    tried: Vec<MachineId>,
    false_reports: usize,
    /// The home that we left on a standby's word, and until when it may still answer our dial.
    appeal: Option<(MachineId, Now)>,
}

struct Standby {
    archive: MachineId,
    /// `None` while it is being dialled.
    conn: Option<ConnId>,
    state: State,
    /// When both archives are next to be asked to watch.
    renew_at: Now,
}

#[derive(Clone, Copy)]
enum State {
    /// It has been dialled or knocked at, and is given up unless it speaks in time.
    Unheard {
        since: Now,
        due: Now,
        /// Whether home has said that it is silent.
        is_accused: bool,
    },
    Ready,
    /// It said at this time that home is silent.
    Accusing(Now),
}

impl Standbys {
    /// The connection on which no session may begin, since it may have died with home's.
    pub fn conn(&self) -> Option<ConnId> {
        self.current.as_ref()?.conn
    }

    pub fn is_dialling(&self, archive: MachineId) -> bool {
        self.current.as_ref().is_some_and(|it| it.archive == archive && it.conn.is_none())
    }

    /// Takes over a dial that is under way.
    pub fn adopt(&mut self, cx: &Cx, archive: MachineId) {
        let state = State::Unheard { since: cx.now, due: cx.now + 3 * SILENCE, is_accused: false };
        self.current = Some(Standby { archive, conn: None, state, renew_at: cx.now });
        self.tried.push(archive);
    }

    /// Says whether this archive was being dialled to check a standby's word. That is now settled.
    pub fn end_appeal(&mut self, archive: MachineId) -> bool {
        self.appeal.take_if(|(home, _)| *home == archive).is_some()
    }

    /// Says whether the dial was one of ours.
    pub fn on_dial_failed(&mut self, cx: &mut Cx, archive: MachineId) -> bool {
        let is_ours = self.is_dialling(archive);
        if is_ours {
            self.current = None;
            cx.wake_by(cx.now);
        }
        is_ours || self.end_appeal(archive)
    }

    pub fn on_closed(&mut self, conn: ConnId) {
        self.current.take_if(|it| it.conn == Some(conn));
    }

    /// The session or the backlog has ended.
    pub fn reset(&mut self, cx: &mut Cx) {
        self.dismiss(cx);
        (self.tried, self.false_reports) = Default::default();
    }

    fn dismiss(&mut self, cx: &mut Cx) {
        match self.current.take() {
            Some(Standby { conn: Some(conn), .. }) => cx.close(conn, false),
            Some(Standby { archive, .. }) => cx.tell(News::CancelDial(archive)),
            None => {}
        }
    }

    /// Takes note if the standby's connection has opened.
    pub fn greet(&mut self, cx: &mut Cx, home: MachineId) {
        if let Some(standby) = self.current.as_mut().filter(|it| it.conn.is_none())
            && let Some(conn) = cx.conns.to_archive(standby.archive)
        {
            tracing::debug!(archive = cx.name_of(standby.archive), "a standby is ready");
            (standby.conn, standby.state) = (Some(conn), State::Ready);
            cx.send(conn, &Message::Watch(key_prefix(home)));
        }
    }

    /// Home has missed a word. If the standby has not said why, our request or its report may have been lost, which TCP is slow to notice.
    pub fn ask_about(&self, cx: &mut Cx, home: MachineId) {
        if let Some(Standby { conn: Some(conn), state: State::Ready, .. }) = self.current {
            cx.send(conn, &Message::Watch(key_prefix(home)));
        }
    }

    fn tend(&mut self, cx: &mut Cx, session: &Session, route: &mut Route) {
        let Some(standby) = &mut self.current else { return };
        let has_spoken = |conn: Option<ConnId>, since| {
            conn.and_then(|conn| cx.conns.get(conn)).is_some_and(|open| open.heard_at > since)
        };
        let was_report_false = match standby.state {
            State::Unheard { since, .. } => has_spoken(standby.conn, since),
            State::Accusing(since) => has_spoken(Some(session.conn()), since),
            State::Ready => false,
        };
        if was_report_false {
            (standby.state, self.false_reports) = (State::Ready, self.false_reports + 1);
            // A watch ends with its report.
            if self.false_reports < TRIES {
                standby.renew_at = cx.now;
            }
        }
        if let State::Unheard { due, is_accused, .. } = standby.state
            && cx.is_due(due)
        {
            // Home now forwards to the next in line, so a failover should dial that one first.
            if is_accused {
                route.penalise(cx, standby.archive);
            }
            cx.wake_by(cx.now);
            return self.dismiss(cx);
        }
        if cx.is_due(standby.renew_at) {
            standby.renew_at = cx.now + WATCH_FOR - SILENCE;
            cx.send(session.conn(), &Message::Watch(key_prefix(standby.archive)));
            standby.conn.inspect(|&conn| cx.send(conn, &Message::Watch(key_prefix(session.archive()))));
        }
    }
}

impl Publisher {
    /// A gateway that keeps others' objects would follow a second archive too, which costs far more.
    pub(super) fn is_worth_a_standby(&self, cx: &Cx) -> bool {
        (cx.role, cx.config.keep) == (Role::Gateway, Keep::Own)
            && self.wants_to_publish(cx)
            && self.flights.pending_bytes() >= WORTH_A_STANDBY_BYTES
    }

    /// The archive at `conn` hears nothing from the one whose key starts with `named`.
    pub fn on_silent(&mut self, cx: &mut Cx, conn: ConnId, named: u32) {
        let is_heeded = self.standbys.false_reports < TRIES;
        let Some(standby) = self.standbys.current.as_mut().filter(|_| is_heeded) else { return };
        let home =
            self.session.as_ref().filter(|it| it.conn() == conn && named == key_prefix(standby.archive));
        match (home, standby.conn, standby.state) {
            (None, Some(ours), _) if ours == conn => {
                tracing::debug!("the standby says that the archive is silent");
                standby.state = State::Accusing(cx.now);
            }
            (Some(home), ours, State::Ready | State::Unheard { is_accused: false, .. }) => {
                tracing::debug!("the archive says that the standby is silent");
                let due = cx.now + home.rtt() * 3 / 2 + SLACK;
                standby.state = State::Unheard { since: cx.now, due, is_accused: true };
                ours.inspect(|&conn| cx.send(conn, &Message::Knock));
            }
            _ => {}
        }
        cx.wake_by(cx.now);
    }

    pub(super) fn tend_standby(&mut self, cx: &mut Cx) {
        if let Some((home, _)) = self.standbys.appeal.take_if(|(_, until)| cx.is_due(*until)) {
            cx.tell(News::CancelDial(home));
        }
        if !self.wants_to_publish(cx) {
            return self.standbys.reset(cx);
        }
        if self.standbys.current.is_none() {
            self.dial_standby(cx);
        }
        if let Some(session) = &self.session {
            self.standbys.tend(cx, session, &mut self.route);
        }
        let is_accused = matches!(self.standbys.current, Some(Standby { state: State::Accusing(_), .. }));
        if self.session.as_mut().is_some_and(|session| session.watch().set_accused(is_accused)) {
            self.stir(cx);
        }
        if is_accused || self.has_left_home_for_standby(cx) {
            self.move_to_standby(cx);
        }
    }

    /// An archive is left only while it talks, so then the link is up, and the standby's connection is good.
    fn has_left_home_for_standby(&self, cx: &Cx) -> bool {
        let Some(Standby { archive, state: State::Ready, .. }) = self.standbys.current else { return false };
        self.session.is_none()
            && !self.route.has_home()
            && self.route.first_rival(cx, |_| true) == Some(archive)
    }

    fn dial_standby(&mut self, cx: &mut Cx) {
        let is_settled = self.session.as_ref().is_some_and(|it| it.is_welcomed() && it.hedge(cx).is_none());
        if !is_settled || self.standbys.tried.len() >= TRIES || !self.is_worth_a_standby(cx) {
            return;
        }
        let is_free = |archive| {
            !self.standbys.tried.contains(&archive)
                && self.standbys.appeal.is_none_or(|(home, _)| home != archive)
        };
        if let Some(archive) = self.route.first_rival(cx, is_free) {
            tracing::debug!(archive = cx.name_of(archive), "dialling a standby");
            cx.tell(News::DialStandby(archive));
            self.standbys.adopt(cx, archive);
        }
    }

    /// Frees the standby's connection for the next session, if home is silent to us too, or the session has ended.
    fn move_to_standby(&mut self, cx: &mut Cx) {
        if let Some(session) = &self.session {
            if session.silence(cx).is_none() {
                return;
            }
            let (home, rtt) = (session.archive(), session.rtt());
            self.leave_silent_archive(cx, "its standby hears nothing from it either");
            self.route.call_off_dials(cx);
            self.standbys.appeal = Some((home, cx.now + 3 * rtt + SLACK));
            cx.tell(News::Dial { archive: home, fast_open: false });
        }
        self.standbys.current = None;
        self.standbys.reset(cx);
        cx.wake_by(cx.now);
    }
}
