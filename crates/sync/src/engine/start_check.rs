//! The check after a publisher's start, as an export sees it.

use crate::{Engine, Now};

/// How far a publisher has come in finding out whether it has forgotten a removal.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StartCheck {
    /// It has not.
    Passed,
    /// It has nothing to publish so far, and so does not ask.
    NoData,
    /// No archive has been heard yet.
    Dialling,
    /// Every dial has failed.
    NoLink,
    /// An archive is in reach.
    Asking,
    /// Some are, and too few for a certain read.
    TooFewAnswer,
    /// This machine is out, so no archive tells it of later removals.
    Out,
}

impl Engine {
    /// Sets about the check, and says whether any is needed. With `is_only_checking`, no data is sent until a sync is asked for.
    pub fn begin_start_check(&mut self, now: Now, is_only_checking: bool) -> bool {
        let is_needed =
            !matches!(self.start_check(now, now), StartCheck::Passed | StartCheck::NoData | StartCheck::Out);
        if is_needed {
            self.begin_activity(now);
            self.dialler.redial_now(cx!(self));
            self.side.with_publisher(|it| it.seek_clearance_to_export(cx!(self), is_only_checking));
        }
        is_needed
    }

    /// How the check stands that was begun at `since`.
    pub fn start_check(&mut self, now: Now, since: Now) -> StartCheck {
        self.now = now;
        if !self.side.with_publisher(|it| it.needs_clearance_to_export(cx!(self))) {
            return StartCheck::Passed;
        }
        if !self.side.publisher().is_some_and(|it| it.has_data_to_export()) {
            return StartCheck::NoData;
        }
        if self.roster.member(self.me()).is_none() {
            return StartCheck::Out;
        }
        let mut dialled =
            self.roster.addresses().iter().filter(|it| self.roster.member(it.archive).is_some());
        if !self.conns.archives().any(|(_, open)| open.heard_at >= since) {
            let have_failed = dialled.all(|it| self.dialler.has_failed(it.archive, since));
            if have_failed { StartCheck::NoLink } else { StartCheck::Dialling }
        } else if self.side.publisher().is_some_and(|it| it.has_heard_too_few()) {
            StartCheck::TooFewAnswer
        } else {
            StartCheck::Asking
        }
    }
}
