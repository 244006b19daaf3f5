//! What a publisher is doing, written to the debug log at each change. The lab adds these lines up, to say where a wait went.

use super::Publisher;
use super::watch::Hedge;
use crate::Now;
use crate::cx::Cx;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Activity {
    /// It has nothing that it may publish.
    #[default]
    Idle,
    /// It has no archive.
    Dialling,
    /// Its archive has stopped, and it has yet to notice. Only hindsight can tell.
    Silence,
    /// Its archive is silent, and it is dialling others.
    Failover,
    /// It waits for the welcome, and for the roster of three archives.
    RosterCheck,
    /// It waits for the witnesses, after a start.
    StartCheck,
    /// It is asking what an earlier process has published.
    Adoption,
    Sending,
    /// It has sent all that it can, and waits for receipts.
    Receipts,
}

impl Activity {
    /// Says that this has been so `since` then, whatever was logged meanwhile.
    pub fn log(self, cx: &Cx, since: Now) {
        tracing::debug!(activity = ?self, for_ms = cx.now.saturating_sub(since).as_millis(), "publishing");
    }
}

impl Publisher {
    pub(super) fn log_activity(&mut self, cx: &Cx) {
        if !tracing::enabled!(tracing::Level::DEBUG) {
            return;
        }
        let activity = self.activity(cx);
        if std::mem::replace(&mut self.logged_activity, activity) != activity {
            activity.log(cx, cx.now);
        }
    }

    /// The session's archive is being given up.
    pub(super) fn log_silence(&mut self, cx: &Cx) {
        let Some((heard_at, doubted_at)) = self.session.as_ref().and_then(|it| it.silence(cx)) else {
            return;
        };
        Activity::Silence.log(cx, heard_at);
        Activity::Failover.log(cx, doubted_at);
        self.logged_activity = Activity::Failover;
    }

    fn activity(&self, cx: &Cx) -> Activity {
        if !self.wants_to_publish(cx) {
            return Activity::Idle;
        }
        let Some(session) = &self.session else { return Activity::Dialling };
        if let Some(Hedge::Silent(_)) = session.hedge(cx) {
            Activity::Failover
        } else if !session.has_fresh_roster() || !session.check.holds(cx) {
            Activity::RosterCheck
        } else if !session.is_cleared() {
            Activity::StartCheck
        } else if self.flights.has_unsent() {
            Activity::Sending
        } else if self.flights.queries().next().is_some() {
            Activity::Adoption
        } else {
            Activity::Receipts
        }
    }
}
