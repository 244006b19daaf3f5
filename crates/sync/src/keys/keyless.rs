//! The alert that no laptop has a key which gateways can seal to. Only an admin's laptop makes one.

use std::time::Duration;

use blindmesh_roster::{Role, Roster};
use blindmesh_seal::{GenerationId, Note, Subject};

use crate::cx::Cx;
use crate::{Fault, Now};

/// Envelopes that are on their way arrive well within this, and an admin's laptop that runs has mended the rest.
const PATIENCE: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Keyless {
    why: Option<&'static str>,
    since: Option<Now>,
}

/// Whether one of the envelopes gives a generation to an analyst that is still a member.
pub fn is_granted_to_an_analyst(roster: &Roster, envelopes: &[Note], generation: GenerationId) -> bool {
    let is_analyst = |id| roster.member(id).is_some_and(|it| it.role == Role::Analyst);
    let mut its = envelopes.iter().filter(|it| it.generation() == generation);
    its.any(|it| matches!(it.subject(), Subject::Envelope { recipient } if is_analyst(recipient)))
}

impl Keyless {
    pub fn review(&mut self, roster: &Roster, envelopes: &[Note]) {
        self.why = match roster.current_generation() {
            None => Some(
                "none has been made since the last removal, so older data is not being locked against it",
            ),
            // The first is in the analysts' tickets, whether or not the founder has synced yet.
            Some(_) if roster.generations().nth(1).is_none() => None,
            Some(current) if is_granted_to_an_analyst(roster, envelopes, current) => None,
            Some(_) => Some(
                "gateways seal to one that has reached no laptop, so only the recovery phrase may open their new data",
            ),
        };
    }

    /// Only the archives' word shows that, and they tell neither a guest nor a machine that is out.
    pub fn tick(&mut self, cx: &Cx) {
        let is_told = cx.has_quorum && cx.roster.member(cx.me()).is_some() && !cx.roster.is_guest(cx.me());
        match self.why.filter(|_| is_told) {
            Some(why) if cx.now >= *self.since.get_or_insert(cx.now) + PATIENCE => {
                cx.config.alerts.raise(Fault::NoKey, why)
            }
            Some(_) => {}
            None if self.since.take().is_some() => cx.config.alerts.clear(Fault::NoKey),
            None => {}
        }
    }
}
