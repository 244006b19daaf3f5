//! Which archive a publisher uses, and when a gateway dials.
//!
//! The archives stand in a line: *home*, which is that of the last session, then those that we have been
//! referred to, then our keepers, then the rest, and last those that let us down. Among those that are
//! otherwise alike, those at another site than home come first.

use std::collections::BTreeSet;
use std::time::Duration;

use blindmesh_roster::Role;
use blindmesh_seal::{MachineId, saturating_usize};

use super::dials::Dials;
use super::referral::Referral;
use super::watch::Backoff;
use crate::cx::Cx;
use crate::limits::{COPIES, DIAL_STAGGER, GATEWAY_BACKOFF, JUNIORS_PER_SYNC, SENIOR_ADDRESSES, STANDBYS};
use crate::peers::{Penalties, role_of, share_site, succession};
use crate::statement::key_prefix;
use crate::{ConnId, Now};

/// This many failures in a row are retried at once. They are what a storm looks like.
const FREE_FAILURES: u32 = 3;
const FIRST_BACKOFF: Duration = Duration::from_millis(100);
/// The most that an archive's first hang-up costs. Were each to double the wait, a few dozen would hold a gateway for hours.
const BACKOFF_AFTER_UNTRIED: Duration = Duration::from_secs(1);
/// A gateway hears nothing of an archive that it has left, so it has no reason to go back soon.
const PENALTY: Duration = Duration::from_secs(365 * 24 * 3600);
/// But a stand-in has to keep all that it is sent, so a keeper goes ahead of those again after this long.
const FRESH_FOR: Duration = Duration::from_secs(600);
/// Fast Open wastes 200 bytes on an archive that does not take it. That is 1% of a backlog of this size.
const FAST_OPEN_BYTES: u64 = 20_000;
/// Nudges that keep calling off dials are heeded ever less often, down to this, so that a slow handshake can end.
const LONGEST_NUDGE_PAUSE: Duration = Duration::from_secs(10);
/// The least time between the second move and the third. It then doubles, so archives that pass us around cost few handshakes.
const MOVE_PAUSE: Duration = Duration::from_secs(1);
const HOME_FILE: &str = "home";

/// Whom a round of dials is for.
#[derive(Clone, Copy)]
pub(super) enum Wanted {
    /// There is no session.
    Home,
    /// Home is silent, which may be the connection's fault or its own.
    Any { is_home_better: bool },
    /// Home is slow.
    Another,
}

#[derive(Default)]
pub(super) struct Route {
    /// The archive of the last session, unless it let us down. It has whatever was cut short.
    home: Option<MachineId>,
    /// What a restart would take for home.
    saved_home: Option<MachineId>,
    /// We reached another archive while home had half an object, and have gone back to try home.
    has_retried_home: bool,
    penalties: Penalties,
    /// Archives that we left for want of a fresh roster, since we last had one.
    unconvincing: BTreeSet<MachineId>,

    referral: Referral,
    /// The last archive to have sent us on, for its thin line or as no keeper of ours, or to have shown that its line is thin.
    thin: Option<MachineId>,

    dials: Dials,
    /// The last run ended uncleanly, and this one has had no session yet. Whatever took our power may have taken archives too.
    is_after_crash: bool,
    next_visit: Now,
    next_nudge: Now,
    nudge_pause: Duration,
    nudged_at: Option<Now>,
    /// How long a connection had been idle when it died, though its archive had not. Such a link is likely to do so again.
    deadly_pause: Option<Duration>,

    /// Sessions and rounds of dials that came to nothing, since the last that did not.
    failures: u32,
    /// The sessions among those. Dials fail whenever the link is down, which says nothing against home.
    hangups: u32,
    /// How often we left an archive for being slow, since we last had nothing to publish.
    crawls: u32,
    /// We have left a thin archive for this backlog. If the next is thin too, no fast one is in reach.
    has_moved: bool,
    /// How often a crowded archive has moved us during this backlog, and when one next may.
    moves: u32,
    next_move: Now,
    moving_to: Option<MachineId>,
    /// Until then, the dial of a move has no rival: its archive was alive a moment ago, and another may be as crowded.
    unraced_until: Now,
}

/// The line.
impl Route {
    /// With nothing to resume, a start goes by affinity alone, which spreads the load afresh.
    pub fn start(&mut self, cx: &mut Cx, has_work: bool, has_crashed: bool) {
        (self.referral, self.dials) = (Referral::load(cx), Dials::load(cx));
        self.is_after_crash = has_crashed;
        if !cx.config.stays_running {
            self.expect_nudge(cx);
        }
        // A file that cannot be read costs only part of an object sent again.
        let saved = cx.store.load_file(HOME_FILE).ok().flatten();
        self.saved_home = saved.and_then(|bytes| bytes[..].try_into().ok()).map(MachineId::from_bytes);
        self.home = self.saved_home.filter(|&home| has_work && !cx.conns.tabs.is_shunned(home));
    }

    /// A large object is setting out, and a restart must find the archive that has its start.
    pub fn save_home(&mut self, cx: &mut Cx) {
        if let Some(home) = self.home
            && self.saved_home.replace(home) != Some(home)
        {
            cx.store.save_file_soon(HOME_FILE, home.as_bytes().to_vec());
            cx.commit_now();
        }
    }

    /// Lower is better.
    fn rank(&self, cx: &Cx, archive: MachineId) -> impl Ord + use<> {
        let shares_site =
            self.home.or(self.penalties.worst()).is_some_and(|last| share_site(cx.roster, last, archive));
        let order = cx.shares.rank(cx.me(), archive);
        let is_out = !is_archive(cx, archive);
        let is_stand_in = !cx.shares.is_keeper(cx.me(), archive) && !self.referral.names(archive);
        let penalty = self.penalties.left(archive, cx.now);
        let standing =
            (cx.conns.tabs.is_shunned(archive), self.fresh_penalty(cx, archive), is_stand_in, penalty);
        (is_out, self.home != Some(archive), standing, self.referral.place_of(archive), shares_site, order)
    }

    /// For how long an archive that has let us down still comes after those that are no keepers.
    fn fresh_penalty(&self, cx: &Cx, archive: MachineId) -> Duration {
        self.penalties.left(archive, cx.now).saturating_sub(PENALTY - FRESH_FOR)
    }

    /// Whether an archive is home, or a standby to which home forwards an upload as it arrives.
    fn may_have_start_of_upload(&self, cx: &Cx, archive: MachineId) -> bool {
        let Some(home) = self.home.filter(|&home| home != archive) else { return true };
        let others = cx.roster.archives().filter(|it| it.id != home && it.address.is_some());
        let rank = |id| (self.referral.place_of(id), succession(cx, cx.me(), home, id));
        others.filter(|other| rank(other.id) < rank(archive)).count() < STANDBYS
    }

    /// The best connected archive, which becomes home.
    pub fn choose(&mut self, cx: &mut Cx, has_half_sent_object: bool) -> Option<(ConnId, MachineId)> {
        let (conn, open) = cx.conns.archives().min_by_key(|(_, open)| self.rank(cx, open.peer))?;
        // If the link came back in the middle of a round, whoever answered first is not the right one.
        let is_astray = has_half_sent_object && !self.may_have_start_of_upload(cx, open.peer);
        self.has_retried_home = cx.role == Role::Gateway && is_astray && !self.has_retried_home;
        if self.has_retried_home {
            cx.close(conn, false);
            self.start_afresh(cx);
            return None;
        }
        if self.moving_to.take().is_some_and(|to| to != open.peer) {
            // What an archive can reach, we may not.
            self.next_move = cx.now + FRESH_FOR;
        }
        // A connection that died of its pause is no sign of a storm.
        if self.is_home(open.peer) && self.deadly_pause.is_some() && self.failures == 1 {
            self.failures = 0;
        }
        self.home = Some(open.peer);
        self.is_after_crash = false;
        self.dials.set_rtt(cx, open.rtt);
        self.call_off_dials(cx);
        Some((conn, open.peer))
    }

    pub fn has_home(&self) -> bool {
        self.home.is_some()
    }

    pub fn is_home(&self, archive: MachineId) -> bool {
        self.home == Some(archive)
    }

    fn is_penalised(&self, cx: &Cx, archive: MachineId) -> bool {
        self.home != Some(archive)
            && (self.penalties.has(archive, cx.now) || cx.conns.tabs.is_shunned(archive))
    }

    pub fn penalise(&mut self, cx: &mut Cx, archive: MachineId) {
        self.referral.strike_out(cx, archive);
        if self.home == Some(archive) {
            self.home = None;
        }
        self.penalties.add(archive, cx.now, PENALTY);
    }

    /// Notes that an archive has not shown a fresh roster, and says whether that has happened before.
    pub fn is_last_resort(&mut self, archive: MachineId) -> bool {
        !self.unconvincing.insert(archive)
    }

    pub fn on_convinced(&mut self) {
        self.unconvincing.clear();
    }
}

/// Learning from how sessions go.
impl Route {
    pub fn backoff(&self) -> Backoff {
        Backoff { answers: 1 << (self.failures / FREE_FAILURES).min(4), slowness: 1 << self.crawls.min(10) }
    }

    /// Whether the last session, or the last round of dials, came to nothing.
    pub fn is_after_failure(&self) -> bool {
        self.failures > 0
    }

    pub fn on_success(&mut self) {
        (self.failures, self.hangups) = (0, 0);
    }

    pub fn on_slow_archive(&mut self) {
        self.crawls = self.crawls.saturating_add(1);
    }

    pub fn on_refer(&mut self, cx: &mut Cx, fast: &[u32], is_home_thin: bool) {
        self.referral.take(cx, fast);
        self.thin = self.home.filter(|&home| is_home_thin || !fast.contains(&key_prefix(home)));
    }

    /// Home makes us wait. If it was called fast, that was not so.
    pub fn on_queue(&mut self, cx: &mut Cx) {
        if let Some(home) = self.home.filter(|&home| self.referral.names(home)) {
            self.referral.strike_out(cx, home);
            self.thin = Some(home);
        }
    }

    /// Home has nothing that was cut short, so if its line is thin, the next session begins elsewhere.
    pub fn give_up_thin_home(&mut self) {
        if self.home == self.thin {
            self.home = None;
        }
    }

    /// Whether home has said that we would be better off elsewhere.
    pub fn is_sent_on(&self) -> bool {
        self.home.is_some() && self.home == self.thin
    }

    /// Whether to heed an archive that sends us elsewhere.
    pub fn may_move(&mut self) -> bool {
        !std::mem::replace(&mut self.has_moved, true)
    }

    /// The archive whose key starts so, if we will go there at a crowded one's request.
    pub fn agree_to_move(&mut self, cx: &Cx, to: u32) -> Option<MachineId> {
        let archive = cx.roster.archives().find(|it| key_prefix(it.id) == to && it.address.is_some())?.id;
        let is_trusted = self.fresh_penalty(cx, archive).is_zero() && !cx.conns.tabs.is_shunned(archive);
        (cx.now >= self.next_move && !self.is_home(archive) && is_trusted).then_some(archive)
    }

    /// The next session begins there, and stays even if its line is thin.
    pub fn move_to(&mut self, cx: &Cx, archive: MachineId) {
        self.next_move = cx.now + MOVE_PAUSE * ((1 << self.moves.min(12)) - 1);
        self.moves = self.moves.saturating_add(1);
        self.moving_to = Some(archive);
        self.unraced_until = cx.now + DIAL_STAGGER;
        (self.home, self.thin, self.has_moved) = (Some(archive), None, true);
    }

    /// There is nothing to publish.
    pub fn on_idle(&mut self) {
        (self.has_moved, self.crawls, self.moves) = (false, 0, 0);
    }

    pub fn on_session_ended(&mut self, cx: &mut Cx, was_waiting: bool, next_visit: Now) {
        self.next_visit = if was_waiting { cx.now } else { next_visit };
        if was_waiting {
            let was_untried = self.home.is_some_and(|home| !self.penalties.has(home, cx.now));
            self.back_off(cx, cx.now, if was_untried { BACKOFF_AFTER_UNTRIED } else { GATEWAY_BACKOFF });
            self.hangups = self.hangups.saturating_add(1);
            if let Some(home) = self.home.filter(|_| self.hangups >= FREE_FAILURES) {
                self.penalise(cx, home);
            }
        }
    }

    pub fn on_outside_visit(&mut self, cx: &mut Cx, archive: MachineId) {
        self.penalise(cx, archive);
        if cx.roster.member(cx.me()).is_none() {
            self.call_off_dials(cx);
            self.next_visit = cx.now + cx.config.sync_interval;
        } else if role_of(cx, archive).is_some() {
            self.start_afresh(cx);
        }
    }

    fn back_off(&mut self, cx: &mut Cx, from: Now, most: Duration) {
        self.failures = self.failures.saturating_add(1);
        let paid = self.failures.checked_sub(FREE_FAILURES);
        let backoff = paid.map_or(Duration::ZERO, |n| FIRST_BACKOFF * (1 << n.min(16)));
        self.dials.stop_until(cx, from + backoff.min(most).min(cx.config.sync_interval.max(FIRST_BACKOFF)));
    }
}

/// Dialling.
impl Route {
    pub fn is_visit_due(&self, cx: &mut Cx) -> bool {
        cx.is_due(self.next_visit)
    }

    /// Makes a visit due. Any backoff still holds.
    pub fn visit_now(&mut self, cx: &mut Cx) {
        if self.next_visit > cx.now {
            self.next_visit = cx.now;
            cx.wake_by(cx.now);
        }
    }

    pub fn on_nudge(&mut self, cx: &mut Cx) {
        // A hook that fires in a loop must not cost a handshake each time.
        if cx.now >= self.next_nudge {
            let is_in_the_way = self.dials.is_dialling() && cx.now < self.next_nudge + LONGEST_NUDGE_PAUSE;
            let pause = if is_in_the_way { self.nudge_pause * 2 } else { Duration::ZERO };
            self.nudge_pause = pause.clamp(DIAL_STAGGER / 2, LONGEST_NUDGE_PAUSE);
            self.next_nudge = cx.now + self.nudge_pause;
            self.start_afresh(cx);
        }
        (self.next_visit, self.nudged_at) = (cx.now, Some(cx.now));
    }

    /// We are about to dial for a command, whose nudge a moment later must not call that off.
    pub fn expect_nudge(&mut self, cx: &Cx) {
        self.next_nudge = self.next_nudge.max(cx.now + DIAL_STAGGER / 2);
    }

    /// Whether the link has come up since home was last heard, and so little is waiting that a race would cost more than it could save.
    pub fn blames_the_link(&self, heard_at: Now, backlog_bytes: u64) -> bool {
        self.nudged_at.is_some_and(|at| heard_at < at) && backlog_bytes < FAST_OPEN_BYTES
    }

    pub fn deadly_pause(&self) -> Option<Duration> {
        self.deadly_pause
    }

    pub fn set_deadly_pause(&mut self, pause: Option<Duration>) {
        self.deadly_pause = pause;
    }

    fn start_afresh(&mut self, cx: &mut Cx) {
        self.on_success();
        self.next_visit = cx.now;
        self.call_off_dials(cx);
        cx.wake_by(cx.now);
    }

    /// Ends the round. Another may begin at once.
    pub fn call_off_dials(&mut self, cx: &mut Cx) {
        self.dials.stop_until(cx, cx.now);
    }

    /// Says whether rounds of dials are to race two handshakes from the start.
    pub fn set_wants_two(&mut self, wants_two: bool) {
        self.dials.set_wants_two(wants_two);
    }

    /// Gives up the best other dial of the round, so that it goes on when the rest are called off.
    pub fn take_runner_up(&mut self, cx: &Cx, is_free: impl Fn(MachineId) -> bool) -> Option<MachineId> {
        let runner_up =
            self.dials.furthest(|id| is_free(id) && is_archive(cx, id) && !self.is_penalised(cx, id));
        runner_up.inspect(|&archive| self.dials.disown(archive))
    }

    /// The archive that would be dialled first if home fell silent, of those that are free and have not let us down.
    pub fn first_rival(&self, cx: &Cx, is_free: impl Fn(MachineId) -> bool) -> Option<MachineId> {
        let dialable = cx.roster.archives().filter(|it| it.address.is_some()).map(|it| it.id);
        let rivals = dialable.filter(|&id| is_free(id) && !self.is_home(id) && !self.is_penalised(cx, id));
        rivals.min_by_key(|&id| self.rank(cx, id))
    }

    pub fn is_winning(&self, cx: &Cx, archive: MachineId) -> bool {
        self.dials.is_winning(cx, archive)
    }

    pub fn on_dial_answered(&mut self, cx: &mut Cx, archive: MachineId) {
        self.dials.on_answered(cx, archive);
    }

    pub fn on_dial_failed(&mut self, cx: &mut Cx, archive: MachineId) {
        if self.dials.on_failed(cx, archive) {
            self.back_off(cx, cx.now + FIRST_BACKOFF, GATEWAY_BACKOFF);
        }
    }

    /// Dials the next archive of the round, if it is time.
    pub fn dial(&mut self, cx: &mut Cx, wanted: Wanted, backlog_bytes: u64) {
        if !self.dials.is_due(cx) {
            return;
        }
        if matches!(wanted, Wanted::Home) && self.dials.is_dialling() && !cx.is_due(self.unraced_until) {
            return;
        }
        if self.dials.needs_round() {
            let round = self.plan_round(cx, wanted);
            self.dials.begin_round(cx, round);
        }
        // The one that last let us down may be much the nearest, and would then win every race. A nudge
        // forgives it, or frequent ones would keep it waiting for ever.
        let suspect =
            self.penalties.worst().filter(|&last| self.is_after_failure() && self.is_penalised(cx, last));
        if suspect.is_some_and(|last| self.dials.would_race(cx, last)) {
            return;
        }
        let is_after_trouble = match wanted {
            Wanted::Home => {
                self.is_after_failure() || self.is_after_crash && backlog_bytes >= FAST_OPEN_BYTES
            }
            Wanted::Any { is_home_better } => !is_home_better,
            Wanted::Another => true,
        };
        // A carrier that upsets Fast Open may be why dials have failed.
        let may_fast_open =
            (is_after_trouble || backlog_bytes >= FAST_OPEN_BYTES) && self.failures < FREE_FAILURES;
        self.dials.dial_next(cx, is_after_trouble, may_fast_open);
    }

    /// Archives that are out come last. They are there for their records, so that no split is permanent.
    fn plan_round(&self, cx: &mut Cx, wanted: Wanted) -> Vec<MachineId> {
        let dialable = cx.roster.addresses().iter().map(|address| address.archive);
        let seniors: BTreeSet<_> = dialable.clone().take(SENIOR_ADDRESSES).collect();
        let mut archives = Vec::from_iter(BTreeSet::from_iter(dialable));
        archives.sort_by_cached_key(|&id| self.rank(cx, id));
        // Only the first few have our latest batches. The rest go by chance, which no thief can grind keys for.
        let untried =
            archives.iter().take_while(|&&id| is_archive(cx, id) && !self.is_penalised(cx, id)).count();
        for place in COPIES..untried {
            archives.swap(place, place + saturating_usize(cx.random_below((untried - place) as u64)));
        }
        // A thief's thousands, which never answer, must not make the round endless.
        let juniors = archives.iter().copied().filter(|id| !seniors.contains(id));
        let left_out: BTreeSet<_> = juniors.skip(COPIES + JUNIORS_PER_SYNC).collect();
        archives.retain(|id| !left_out.contains(id));
        match wanted {
            Wanted::Home => {}
            Wanted::Another => archives.retain(|&id| Some(id) != self.home),
            Wanted::Any { is_home_better } => {
                let ahead_of_home = if self.hangups >= FREE_FAILURES {
                    // One that answers every dial, and nothing after it, must not keep us for ever, whichever others are dark.
                    archives.len()
                } else if is_home_better || cx.now < self.next_nudge {
                    // After a nudge it was the link that died.
                    0
                } else {
                    // A frozen home's host would answer, and take the place of one that can help.
                    STANDBYS
                };
                let moved =
                    archives.iter().take(ahead_of_home + 1).take_while(|&&id| is_archive(cx, id)).count();
                archives[..moved].rotate_left(moved.min(1));
            }
        }
        archives
    }
}

fn is_archive(cx: &Cx, machine: MachineId) -> bool {
    cx.roster.member(machine).is_some_and(|member| member.role == Role::Archive)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::kit::{ARCHIVES, GATEWAYS, Kit, id};

    #[test]
    fn a_start_after_a_crash_in_a_long_upload_dials_every_archive_within_three_round_trips() {
        let (mut kit, mut route) = (Kit::new(GATEWAYS[0]), Route::default());
        let conn = kit.connect(ARCHIVES[0]);
        let rtt = kit.conns.get(conn).unwrap().rtt;
        route.set_wants_two(true);
        route.choose(&mut kit.cx(), false).unwrap();
        kit.store.commit().unwrap();
        kit.disconnect(conn);

        let mut route = Route::default();
        route.start(&mut kit.cx(), true, true);
        for _ in 0..100 {
            route.dial(&mut kit.cx(), Wanted::Home, FAST_OPEN_BYTES);
            kit.advance(3 * rtt / 100);
        }
        assert_eq!(
            kit.news().iter().filter(|it| matches!(it, crate::news::News::Dial { .. })).count(),
            ARCHIVES.len()
        );
    }

    #[test]
    fn an_archive_that_hangs_up_costs_a_long_wait_only_from_its_second_time() {
        let (mut kit, mut route) = (Kit::new(GATEWAYS[0]), Route::default());
        (route.failures, route.hangups) = (20, 20);
        for is_first_time in [true, false] {
            for archive in ARCHIVES {
                let conn = kit.connect(archive);
                route.choose(&mut kit.cx(), false).unwrap();
                kit.disconnect(conn);
                route.on_session_ended(&mut kit.cx(), true, Now::ZERO);
                kit.advance(BACKOFF_AFTER_UNTRIED);
                assert_eq!(route.dials.is_due(&mut kit.cx()), is_first_time);
            }
        }
    }

    #[test]
    fn an_archive_that_answers_only_dials_is_in_the_end_dialled_after_every_other() {
        let (mut kit, mut route) = (Kit::new(GATEWAYS[0]), Route::default());
        for _ in 0..FREE_FAILURES {
            let conn = kit.connect(ARCHIVES[0]);
            route.choose(&mut kit.cx(), false).unwrap();
            kit.disconnect(conn);
            route.on_session_ended(&mut kit.cx(), true, Now::ZERO);
        }
        kit.connect(ARCHIVES[0]);
        route.choose(&mut kit.cx(), false).unwrap();
        let round = route.plan_round(&mut kit.cx(), Wanted::Any { is_home_better: false });
        assert_eq!((round.len(), round.last()), (ARCHIVES.len(), Some(&id(ARCHIVES[0]))));
    }
}
