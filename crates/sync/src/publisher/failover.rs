//! Failing over: acting on what `watch` finds, by waiting, dialling a rival, or leaving.
//!
//! 1. While a gateway waits for its archive, the archive sends `Progress` every round trip or two.
//! 2. When one is late (`watch`), the gateway *hedges*. It goes on sending, and dials *rivals* (`dials`) in the
//!    order that `route` gives. If its archive speaks first, the dials are called off.
//! 3. If a rival's handshake ends first, the silent archive gets a penalty, and a new `session` begins.
//!    During a long upload one rival is connected already, and wins at once if it hears nothing from the archive either (`standby`).
//! 4. The first rivals are the *standbys*, to which the old archive forwarded the upload as it arrived
//!    (`transfer/forward.rs`). The new archive says in a `Resume` how much it has, and the gateway sends the rest.
//! 5. For batches that had left whole, the gateway only asks for receipts (`Attest`). The new archive gets them from
//!    those that have the batch (`holder/relay.rs`). Only if none has is it sent again.
//!
//! An archive that talks and does not deliver is left at a timeout instead, or sooner if only live writes would move. When several sessions in a row come to
//! nothing, no one archive is to blame, so every timeout backs off.

use std::time::Duration;

use blindmesh_roster::Role;
use blindmesh_seal::MachineId;

use super::Publisher;
use super::calls::is_stopped;
use super::flight::Flight;
use super::route::Wanted;
use super::session::Session;
use super::watch::{Hedge, Pending, Verdict, Vigilance};
use crate::cx::Cx;
use crate::limits::{FRESH_BYTES, PARCEL_SILENCE};

/// A handshake that loses the race wastes about 0.8 kB. That is 1% of a backlog of this size.
const WORTH_A_RACE_BYTES: u64 = 80_000;

impl Publisher {
    pub(super) fn judge_archive(&mut self, cx: &mut Cx) {
        let (is_publishing, patience) = (self.wants_to_publish(cx), self.patience_for_delivery(cx));
        let Some(session) = &mut self.session else { return };
        if !is_publishing {
            session.watch().forget_lateness();
            self.route.on_idle();
        } else if session.is_full() && !self.witnesses.clearance().is_demanded() {
            return self.leave(cx, "it is full");
        }
        // Any other archive would begin again with the same long past, and the witnesses are asked as ever.
        let heard_at = cx.conns.get(session.conn()).map_or(cx.now, |open| open.heard_at);
        if is_stopped(cx) && !cx.is_due(heard_at + PARCEL_SILENCE) {
            return;
        }
        let pending = session.pending(cx, is_publishing.then_some(&self.flights));
        let was_presumed_dead = session.is_presumed_dead();
        match session.judge(cx, pending, patience, self.route.backoff()) {
            Verdict::Unchanged => {}
            Verdict::Recovered => {
                tracing::debug!("the archive has spoken");
                if was_presumed_dead {
                    self.route.set_deadly_pause(None);
                }
                self.route.call_off_dials(cx);
                self.stir(cx);
            }
            Verdict::Hedge(hedge) => self.dial_rival(cx, hedge),
            // No rival has answered either, so it is the link that is down, and home stays home.
            Verdict::Dead => cx.close(session.conn(), false),
            Verdict::TimedOut { pending, has_queued_too_long } => {
                let archive = session.archive();
                self.on_timeout(cx, pending);
                // It is the next archive that is waited for longer, and never this one.
                if has_queued_too_long && !self.route.is_home(archive) {
                    self.route.on_slow_archive();
                    self.crawl.on_left(cx, archive);
                }
            }
        }
    }

    /// How long the archive may deliver nothing, if all that it owes would be cheap to ask of another.
    fn patience_for_delivery(&self, cx: &Cx) -> Option<Duration> {
        // A wait for witnesses is not the archive's doing.
        let session = self.session.as_ref().filter(|it| !(it.is_held() && it.has_fresh_roster()))?;
        if !self.wants_to_publish(cx) {
            return self.flights.pace().patience(0).filter(|_| self.awaits_announced(session.conn()));
        }
        let first = self.flights.iter().next()?;
        let is_live = self.flights.iter().map(Flight::bytes).sum::<u64>() <= FRESH_BYTES
            && session.pending(cx, Some(&self.flights)).is_some();
        self.flights.pace().patience(first.bytes()).filter(|_| is_live)
    }

    /// A gateway has reached an archive. False if it is content with those that it has.
    pub fn accepts(&mut self, cx: &mut Cx, rival: MachineId) -> bool {
        let is_appealing = self.standbys.end_appeal(rival);
        let old_home = self.session.as_ref().map(Session::archive);
        if let Some(session) = &self.session {
            match session.hedge(cx) {
                _ if is_appealing => self.leave(cx, "it called an archive silent that answers"),
                None => return self.standbys.is_dialling(rival),
                // This dial began before the doubt, so it has won no race. It will soon say whether home has stopped.
                Some(_) if self.standbys.is_dialling(rival) && session.is_doubt_young(cx) => return true,
                Some(_) if rival == session.archive() => {
                    self.route.set_deadly_pause(session.pause_before_silence(cx));
                    session.give_up(cx);
                    self.log_silence(cx);
                }
                Some(Hedge::Slow) => self.leave_slow_archive(cx),
                Some(Hedge::Late) => self.leave_late_archive(cx),
                Some(Hedge::Silent(_)) => self.leave_silent_archive(cx, "another answered first"),
            }
        }
        self.standbys.reset(cx);
        if self.is_worth_a_standby(cx)
            && let Some(runner_up) = self.route.take_runner_up(cx, |it| it != rival && Some(it) != old_home)
        {
            self.standbys.adopt(cx, runner_up);
        }
        true
    }

    /// It gets no penalty if it has the start of a large object, which is worth coming back for.
    pub(super) fn leave_silent_archive(&mut self, cx: &mut Cx, why: &'static str) {
        self.log_silence(cx);
        match &self.session {
            Some(session) if self.flights.has_half_sent_object() => session.give_up(cx),
            _ => self.leave(cx, why),
        }
    }

    /// How closely the next session's archive is to be watched.
    pub(super) fn vigilance(&self, cx: &Cx) -> Vigilance {
        if self.route.is_after_failure() {
            Vigilance::AfterFailure
        } else if self.is_worth_a_standby(cx) {
            Vigilance::WithStandby
        } else {
            Vigilance::Usual
        }
    }

    fn on_timeout(&mut self, cx: &mut Cx, pending: Pending) {
        let Some(session) = &mut self.session else { return };
        match pending {
            // An archive that we left went to the back of the line, so if we are with it again, no other did better.
            // It gets no page, but a gateway that has none to send can stop dialling.
            Pending::Roster if self.route.is_last_resort(session.archive()) && session.settle(cx) => {
                self.recount(cx);
            }
            Pending::Roster => self.leave(cx, "it has not shown a fresh roster"),
            // It could not get the batch from those that claim it, and nor could a further archive.
            Pending::Receipts { .. } if self.flights.upload_unsigned(session.archive()) => self.stir(cx),
            Pending::Receipts { .. } => self.leave(cx, "its receipts are overdue"),
            Pending::Reply(_) => self.leave(cx, "it does not answer"),
            Pending::Bytes => {}
        }
    }

    pub(super) fn judge_pace(&mut self, cx: &mut Cx) {
        let is_publishing = self.wants_to_publish(cx);
        let Some(session) = &mut self.session else { return };
        let is_sending = is_publishing && session.is_cleared() && self.flights.is_sending(session.received());
        // Leaving may lose what was sent of a large object, so then it takes a much slower archive.
        let usual_rate = if self.flights.has_half_sent_object() { 0 } else { self.flights.pace().rate() };
        let excused = session.watch().excused(self.route.backoff());
        if self.crawl.judge(cx, session, is_sending, usual_rate, excused) {
            self.dial_rival(cx, Hedge::Slow);
        }
    }

    /// A rival has answered. That is only a trial, since the link may be what is slow, so it counts as no setback.
    pub(super) fn leave_slow_archive(&mut self, cx: &mut Cx) {
        let Some(session) = &self.session else { return };
        tracing::info!(
            archive = cx.name_of(session.archive()),
            "an upload is slow, so trying another archive"
        );
        self.crawl.on_left(cx, session.archive());
        self.route.on_slow_archive();
        self.route.penalise(cx, session.archive());
        cx.counters.archives_left += 1;
        session.give_up(cx);
    }

    /// That too is only a trial.
    fn leave_late_archive(&mut self, cx: &mut Cx) {
        let Some(session) = &self.session else { return };
        tracing::info!(archive = cx.name_of(session.archive()), "a write is late, so trying another archive");
        self.flights.pace_mut().on_impatience();
        self.route.penalise(cx, session.archive());
        cx.counters.archives_left += 1;
        session.give_up(cx);
    }

    pub(super) fn dial_rival(&mut self, cx: &mut Cx, hedge: Hedge) {
        let Some(session) = &mut self.session else { return };
        if cx.role == Role::Gateway {
            tracing::debug!(?hedge, "dialling a rival");
            session.watch().begin_hedge(cx.now, hedge);
            if let Hedge::Silent(_) = hedge {
                self.standbys.ask_about(cx, session.archive());
            }
            self.route.call_off_dials(cx);
            cx.wake_by(cx.now);
        } else if cx.conns.archives().nth(1).is_some() {
            // An analyst is connected to its rivals already.
            match hedge {
                Hedge::Slow => self.leave_slow_archive(cx),
                Hedge::Late => self.leave_late_archive(cx),
                Hedge::Silent(_) => self.leave(cx, "it is silent"),
            }
        }
    }

    /// The archive let us down. It goes to the back of the line.
    pub(super) fn leave(&mut self, cx: &mut Cx, why: &'static str) {
        let Some(session) = &self.session else { return };
        tracing::info!(archive = cx.name_of(session.archive()), why, "leaving an archive for another");
        self.route.penalise(cx, session.archive());
        self.setbacks.note(why);
        cx.counters.archives_left += 1;
        session.give_up(cx);
    }

    /// Visits another archive, though this one has done nothing wrong.
    pub fn move_on_from(&mut self, cx: &mut Cx, archive: MachineId) {
        self.route.penalise(cx, archive);
        if let Some(session) = self.session.as_mut().filter(|it| it.archive() == archive) {
            session.hang_up_and_visit_again(cx);
        } else {
            self.route.visit_now(cx);
        }
    }

    /// A gateway checks in now and then, and dials when it has no archive, or the one that it has is silent or slow.
    pub(super) fn keep_in_touch(&mut self, cx: &mut Cx) {
        let has_work = self.wants_to_publish(cx) && cx.roster.member(cx.me()).is_some();
        self.witnesses.tick(cx, has_work);
        let has_unasked = self.seek_clearance(cx, has_work) || self.witnesses.has_unasked();
        if let Some(session) = &mut self.session
            && (cx.is_due(session.next_visit()) || has_unasked)
        {
            if session.is_quiet(cx) {
                session.probe(cx);
            }
            self.visit_if_alive(cx, 0);
        }
        self.tend_standby(cx);
        if let Some(wanted) = self.wanted_archive(cx, has_work) {
            self.route.set_wants_two(self.is_worth_a_race(cx));
            self.route.dial(cx, wanted, self.flights.pending_bytes());
        }
    }

    /// Home is worth waiting for if it has the start of a large object.
    pub(super) fn is_worth_a_race(&self, cx: &Cx) -> bool {
        let has_work = self.wants_to_publish(cx) && cx.roster.member(cx.me()).is_some();
        has_work && self.flights.pending_bytes() >= WORTH_A_RACE_BYTES && !self.flights.has_half_sent_object()
    }

    /// The link is said to have come up. If no rival could be reached either, it was down, and the next dial may have a head start.
    pub(super) fn probe_or_give_up(&mut self, cx: &mut Cx) {
        let is_worth_a_race = self.is_worth_a_race(cx);
        let Some(session) = &mut self.session else { return };
        if is_worth_a_race && session.silence(cx).is_some() && !session.is_doubt_young(cx) {
            cx.close(session.conn(), false);
            self.standbys.reset(cx);
            self.log_silence(cx);
        } else {
            session.presume_dead_after(cx, self.route.deadly_pause());
            session.probe(cx);
        }
    }

    /// Hears the witnesses, if only they hold up a page. Says whether a visit should name them.
    fn seek_clearance(&mut self, cx: &mut Cx, has_work: bool) -> bool {
        let has_work = has_work || self.has_loss_to_tell(cx) || self.witnesses.clearance().is_demanded();
        let Some(session) =
            self.session.as_ref().filter(|it| has_work && self.witnesses.clearance().can_use(it))
        else {
            return false;
        };
        // Until the archive has welcomed the last visit, the link may be down, and every dial in vain.
        if !session.is_visiting_since(0)
            && self.witnesses.seek_clearance(cx, session.conn(), session.least_rtt())
        {
            self.move_on_from(cx, session.archive());
            return false;
        }
        self.release_if_cleared(cx);
        self.witnesses.clearance().has_unasked()
    }

    /// Whom a gateway should be dialling, if anyone.
    fn wanted_archive(&self, cx: &mut Cx, has_work: bool) -> Option<Wanted> {
        let in_use = [self.session.as_ref().map(Session::conn), self.standbys.conn()];
        if cx.conns.archives().any(|(conn, _)| !in_use.contains(&Some(conn))) {
            // The next session is about to begin there.
            return None;
        }
        let Some(session) = &self.session else {
            let needs_session = self.route.is_visit_due(cx) || has_work || self.witnesses.awaits_link();
            return needs_session.then_some(Wanted::Home);
        };
        Some(match session.hedge(cx)? {
            Hedge::Slow | Hedge::Late => Wanted::Another,
            // The connection may be all that has died, and home has whatever was cut short.
            Hedge::Silent(heard_at) => Wanted::Any {
                is_home_better: session.is_probing()
                    || self.flights.has_half_sent_object()
                    || self.route.blames_the_link(heard_at, self.flights.pending_bytes()),
            },
        })
    }
}
