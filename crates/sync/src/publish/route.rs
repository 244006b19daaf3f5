//! Which archive a publisher uses, and when a gateway dials.

use std::collections::VecDeque;
use std::time::Duration;

use blindmesh_roster::Role;
use blindmesh_seal::MachineId;

use super::flight::Stage;
use super::watch::Doubt;
use crate::limits::{DIAL_STAGGER, GATEWAY_BACKOFF};
use crate::peers::affinity;
use crate::{ConnId, Engine, Now};

/// This many failures in a row are retried at once. They are what a storm looks like.
const FREE_FAILURES: u32 = 3;
const FIRST_BACKOFF: Duration = Duration::from_millis(100);
/// Between the dials of a round, before we know the round trip, and at least.
const FIRST_STAGGER: Duration = Duration::from_millis(1_000);
const MIN_STAGGER: Duration = Duration::from_millis(100);
/// What is worth a second try at reaching the archive that has the start of a large object.
const WORTH_RESUMING_BYTES: u64 = 128 << 10;
const HOME_FILE: &str = "home";

#[derive(Default)]
pub(super) struct Route {
    /// The archive of the last session, unless it let us down. It has whatever was cut short.
    home: Option<MachineId>,
    /// What a restart would take for home.
    saved_home: Option<MachineId>,
    /// We reached another archive while home had half an object, and have gone back to try home.
    has_retried_home: bool,
    /// Archives that let us down, the latest last.
    shunned: Vec<MachineId>,
    /// Those that this round has still to dial.
    round: VecDeque<MachineId>,
    round_began: Now,
    /// The round trip of the last session.
    rtt: Option<Duration>,
    next_dial: Now,
    next_visit: Now,
    next_nudge: Now,
    /// Sessions and rounds of dials that came to nothing, since the last that did not.
    failures: u32,
    /// The sessions among those. Dials fail whenever the link is down, which says nothing against home.
    hangups: u32,
    /// How often we left an archive for being slow: by our own judgement, and by its.
    pub crawls: u32,
    pub moves: u32,
    /// The latest visit that was welcomed, by the engine's counter.
    pub welcomed: u64,
}

impl Route {
    /// Deadlines stretch when they keep being missed, since then it is the link that is slow.
    pub fn leniency(&self) -> u32 {
        1 << (self.failures / 2).min(4)
    }

    /// The same for how long we put up with a slow archive, since then the others were slow too.
    pub fn slow_patience(&self) -> u32 {
        1 << self.crawls.min(10)
    }

    pub fn note_success(&mut self) {
        (self.failures, self.hangups) = (0, 0);
    }

    pub fn note_visit(&mut self, next: Now) {
        self.next_visit = next;
    }

    fn fail(&mut self, now: Now, sync_interval: Duration) {
        self.failures = self.failures.saturating_add(1);
        let backoff = self
            .failures
            .checked_sub(FREE_FAILURES)
            .map_or(Duration::ZERO, |n| FIRST_BACKOFF * (1 << n.min(16)));
        self.next_dial = now + backoff.min(GATEWAY_BACKOFF).min(sync_interval.max(FIRST_BACKOFF));
    }

    /// Lower is better.
    fn rank(&self, me: MachineId, archive: MachineId) -> impl Ord + use<> {
        (self.home != Some(archive), self.shunned.iter().position(|&id| id == archive), affinity(me, archive))
    }
}

impl Engine {
    pub(super) fn best_connected_archive(&mut self) -> Option<ConnId> {
        if self.publisher.session.is_some() {
            return None;
        }
        let ranked = self
            .conns
            .archives()
            .map(|(id, conn)| (self.publisher.route.rank(self.me(), conn.peer), id, conn.peer));
        let (_, conn, archive) = ranked.min()?;
        if self.role == Role::Gateway && self.should_retry_home(archive) {
            self.close(conn, false);
            self.reset_route();
            self.publisher.route.has_retried_home = true;
            return None;
        }
        let route = &mut self.publisher.route;
        (route.home, route.has_retried_home) = (Some(archive), false);
        route.rtt = Some(self.conns[conn].rtt);
        route.round.clear();
        Some(conn)
    }

    /// With nothing to resume, a start goes by affinity alone, which spreads the load afresh.
    pub(crate) fn load_home(&mut self) {
        let saved = self.store.load_file(HOME_FILE).ok().flatten();
        let saved = saved.and_then(|bytes| bytes[..].try_into().ok()).map(MachineId::from_bytes);
        self.publisher.route.home = saved.filter(|_| self.publisher.has_work());
        self.publisher.route.saved_home = saved;
    }

    /// A large object is setting out, and a restart must find the archive that has its start.
    pub(super) fn save_home(&mut self) {
        let route = &mut self.publisher.route;
        if let Some(home) = route.home
            && route.saved_home.replace(home) != Some(home)
            && let Err(error) = self.store.save_file(HOME_FILE, home.as_bytes())
        {
            tracing::warn!(%error, "a restart may send part of an object again");
        }
    }

    /// If the link came back in the middle of a round, whoever answered first is not the right one.
    fn should_retry_home(&self, reached: MachineId) -> bool {
        let route = &self.publisher.route;
        self.has_half_sent_object()
            && !route.has_retried_home
            && route.home.is_some_and(|home| home != reached)
    }

    pub(super) fn has_half_sent_object(&self) -> bool {
        let mut large = self.publisher.flights.iter().filter(|flight| flight.is_large());
        large.any(|flight| match flight.stage {
            Stage::Queued | Stage::Sending(_) => flight.stint.end > WORTH_RESUMING_BYTES,
            Stage::Sent(_) => true,
            Stage::Replicated => false,
        })
    }

    /// The archive let us down. It goes to the back of the line.
    pub(super) fn leave_archive(&mut self, why: &'static str) {
        let Some(conn) = self.publisher.conn() else { return };
        let archive = self.roster.machine(self.conns[conn].peer).map(|machine| machine.name.as_str());
        tracing::info!(archive, why, "leaving an archive for another");
        self.shun(self.conns[conn].peer);
        self.counters.archives_left += 1;
        self.publisher.setbacks.note(why);
        self.close(conn, false);
    }

    /// Starts a round of dials beside the session. A silent archive is among them: the connection may
    /// be all that died.
    pub(super) fn dial_rivals(&mut self) {
        let route = &mut self.publisher.route;
        route.round.clear();
        route.next_dial = self.now;
        self.wake_by(self.now);
    }

    pub(super) fn call_off_rivals(&mut self) {
        self.publisher.route.round.clear();
        self.cancel_dials(|_, _| true);
    }

    /// A gateway has reached an archive. False if it is content with the one that it has.
    pub(crate) fn switch_to(&mut self, rival: MachineId) -> bool {
        let Some(conn) = self.publisher.conn() else { return true };
        let (doubt, current) = (self.current_doubt(), self.conns[conn].peer);
        match doubt {
            None => return false,
            Some(_) if rival == current || self.has_half_sent_object() => self.close(conn, false),
            Some(Doubt::Slow) => self.leave_archive("it is slow"),
            Some(Doubt::Silent(_)) => self.leave_archive("another answered first"),
        }
        true
    }

    fn shun(&mut self, archive: MachineId) {
        let route = &mut self.publisher.route;
        route.home.take_if(|home| *home == archive);
        route.shunned.retain(|&id| id != archive);
        route.shunned.push(archive);
    }

    /// A session has ended, perhaps owing us something.
    pub(super) fn after_session(&mut self, was_owed: bool) {
        if !was_owed {
            return;
        }
        let route = &mut self.publisher.route;
        route.fail(self.now, self.config.sync_interval);
        route.next_visit = self.now;
        route.hangups = route.hangups.saturating_add(1);
        if let Some(home) = route.home.filter(|_| route.hangups >= FREE_FAILURES) {
            self.shun(home);
        }
    }

    pub(crate) fn nudge_publisher(&mut self) {
        // A hook that fires in a loop must not cost a handshake each time.
        if self.now >= self.publisher.route.next_nudge {
            self.publisher.route.next_nudge = self.now + DIAL_STAGGER / 2;
            self.reset_route();
        }
        self.publisher.route.next_visit = self.now;
        if self.role == Role::Gateway {
            self.probe_session();
        }
    }

    pub(super) fn reset_route(&mut self) {
        let route = &mut self.publisher.route;
        route.note_success();
        (route.next_dial, route.next_visit) = (self.now, self.now);
        route.round.clear();
        self.wake_by(self.now);
    }

    /// A gateway's dial failed outright.
    pub(crate) fn try_next_archive(&mut self) {
        let route = &mut self.publisher.route;
        if !route.round.is_empty() {
            route.next_dial = self.now;
        } else if self.dialler.is_idle() {
            route.fail(self.now + FIRST_BACKOFF, self.config.sync_interval);
        }
    }

    /// A gateway has traded records with an archive, while one of the two was out.
    pub(crate) fn after_outside_visit(&mut self, archive: MachineId) {
        self.shun(archive);
        if self.roster.member(self.me()).is_none() {
            self.publisher.route.round.clear();
            self.publisher.route.next_visit = self.now + self.config.sync_interval;
        } else if self.role_of(archive).is_some() {
            self.reset_route();
        }
    }

    pub(super) fn tick_route(&mut self) {
        if self.role != Role::Gateway {
            return;
        }
        let is_visit_due = self.is_due(self.publisher.route.next_visit);
        let has_work = self.wants_to_publish() && self.roster.member(self.me()).is_some();
        let needs_archive = match self.publisher.session {
            Some(_) => self.current_doubt().is_some(),
            None => is_visit_due || has_work,
        };
        if is_visit_due && self.publisher.session.is_some() {
            self.publisher.route.next_visit = self.now + self.config.sync_interval;
            self.probe_session();
            self.wake_by(self.now);
        }
        if !has_work {
            self.publisher.route.moves = 0;
        }
        if needs_archive && self.is_due(self.publisher.route.next_dial) {
            self.dial_next_archive();
        }
    }

    fn dial_next_archive(&mut self) {
        if self.publisher.route.round.is_empty() {
            self.publisher.route.round = self.plan_round();
            self.publisher.route.round_began = self.now;
        }
        let route = &mut self.publisher.route;
        // A dial that is called off early has cost only a packet or two, so the next does not wait for
        // it to fail. But the longer nobody answers, the likelier it is that the link is down.
        let stagger = route.rtt.map_or(FIRST_STAGGER, |rtt| rtt * 5 / 4 + MIN_STAGGER);
        route.next_dial = self.now + stagger.max(DIAL_STAGGER.min((self.now - route.round_began) / 4));
        let (next_dial, archive) = (route.next_dial, route.round.pop_front());
        self.wake_by(next_dial);
        if let Some(archive) = archive {
            self.dial(archive);
        }
    }

    fn plan_round(&self) -> VecDeque<MachineId> {
        let (route, mut archives) = (&self.publisher.route, self.dialable_archives());
        archives.sort_by_cached_key(|&id| (self.roster.member(id).is_none(), route.rank(self.me(), id)));
        // After a nudge it was the link that died, and home has whatever was cut short.
        let is_link_suspect = self.now < route.next_nudge
            || self.publisher.session.as_ref().is_some_and(|session| session.watch.is_asking());
        // Or an archive that answers every dial, and nothing after it, would keep us for ever.
        let is_home_worth_a_wait =
            (is_link_suspect || self.has_half_sent_object()) && route.hangups < FREE_FAILURES;
        match self.current_doubt() {
            Some(Doubt::Slow) => archives.retain(|&id| Some(id) != route.home),
            Some(Doubt::Silent(_))
                if !is_home_worth_a_wait && self.roster.archives().len() > 1 && archives.len() > 1 =>
            {
                archives.swap(0, 1)
            }
            _ => {}
        }
        archives.into()
    }
}
