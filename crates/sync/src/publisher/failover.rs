//! Acting on what `watch` finds: waiting, dialling a rival, or leaving.

use blindmesh_roster::Role;

use super::Publisher;
use super::route::Wanted;
use super::watch::{Hedge, Pending, Verdict};
use crate::cx::Cx;

impl Publisher {
    pub(super) fn judge_archive(&mut self, cx: &mut Cx) {
        let is_publishing = self.wants_to_publish(cx);
        let Some(session) = &mut self.session else { return };
        if !is_publishing {
            session.watch().forget_lateness();
            self.route.on_idle();
        } else if session.is_full() {
            return self.leave(cx, "it is full");
        }
        let pending = session.pending(self.flights.pending(session.received()).filter(|_| is_publishing));
        match session.judge(cx, pending, self.route.backoff()) {
            Verdict::Unchanged => {}
            Verdict::Recovered => {
                tracing::debug!("the archive has spoken");
                self.route.call_off_dials(cx);
                cx.wake_by(cx.now);
            }
            Verdict::Hedge(hedge) => self.dial_rival(cx, hedge),
            // No rival has answered either, so it is the link that is down, and home stays home.
            Verdict::Dead => cx.close(session.conn(), false),
            Verdict::TimedOut { pending, has_queued_too_long } => {
                if has_queued_too_long {
                    self.route.on_slow_archive();
                }
                self.on_timeout(cx, pending);
            }
        }
    }

    fn on_timeout(&mut self, cx: &mut Cx, pending: Pending) {
        let Some(session) = &mut self.session else { return };
        match pending {
            // One copy is better than none. An archive that we left went to the back of the line, so if
            // we are with it again, no other did better.
            Pending::Roster if self.route.is_last_resort(session.archive()) && session.settle(cx) => {
                self.recount(cx);
            }
            Pending::Roster => self.leave(cx, "it has not shown a fresh roster"),
            // It could not get the batch from those that claim it, and nor could a further archive.
            Pending::Receipts { .. } if self.flights.upload_unsigned(session.archive()) => self.stir(cx),
            Pending::Receipts { .. } => self.leave(cx, "its receipts are overdue"),
            Pending::Reply(_) => self.leave(cx, "it does not answer"),
            // A slow archive cannot be told from a slow link, except by trying another now and then.
            Pending::Bytes(_) => {
                self.route.on_slow_archive();
                self.dial_rival(cx, Hedge::Slow);
            }
        }
    }

    pub(super) fn dial_rival(&mut self, cx: &mut Cx, hedge: Hedge) {
        let Some(session) = &mut self.session else { return };
        if cx.role == Role::Gateway {
            tracing::debug!(?hedge, "dialling a rival");
            session.watch().begin_hedge(hedge);
            self.route.call_off_dials(cx);
            cx.wake_by(cx.now);
        } else if cx.conns.archives().nth(1).is_some() {
            // An analyst is connected to its rivals already.
            self.leave(cx, "it is slow or silent");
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

    /// A gateway checks in now and then, and dials when it has no archive, or the one that it has is silent or slow.
    pub(super) fn keep_in_touch(&mut self, cx: &mut Cx) {
        let has_work = self.wants_to_publish(cx) && cx.roster.member(cx.me()).is_some();
        self.witnesses.tick(cx, has_work);
        if let Some(session) = &mut self.session
            && (cx.is_due(session.next_visit()) || self.witnesses.has_unasked())
        {
            if session.is_quiet(cx) {
                session.probe(cx);
            }
            self.visit_if_alive(cx, 0);
        }
        let Some(session) = &self.session else {
            if self.route.is_visit_due(cx) || has_work || self.witnesses.awaits_link() {
                self.route.dial(cx, Wanted::Home);
            }
            return;
        };
        // The connection may be all that has died, and home has whatever was cut short.
        let is_home_better = session.is_probing() || self.flights.has_half_sent_object();
        match session.hedge(cx) {
            None => {}
            Some(Hedge::Slow) => self.route.dial(cx, Wanted::Another),
            Some(Hedge::Silent(_)) => self.route.dial(cx, Wanted::Any { is_home_better }),
        }
    }
}
