//! A check of the roster grows old, so an archive that cuts a publisher off from the others can hide a removal only briefly.
//!
//! A page may leave only while enough other archives have lately signed their heads. They do so in answer to a challenge, and in
//! every receipt, so a steady writer never has to ask. A signature counts from when we made what it names, and not from when it
//! came, since our archive can hold it back.

use std::collections::BTreeMap;
use std::time::Duration;

use blindmesh_roster::Roster;
use blindmesh_seal::MachineId;

use crate::cx::{Cx, Moment};
use crate::membership::rosters_needed;

const LASTS: Duration = Duration::from_secs(90);
/// A backlog asks again this soon, so that the answers are there before its pages would have to wait.
const RENEWED_FOR_BACKLOG: Duration = Duration::from_secs(60);

pub(super) struct Check {
    /// The session's archive. It needs no signature, since its records come ahead of whatever it passes on.
    archive: MachineId,
    /// For each other archive, a moment after which it signed its heads.
    signed_after: BTreeMap<MachineId, Moment>,
    proof: Proof,
    challenged_at: Moment,
    /// Whether enough have signed since then, though some may have been removed again.
    is_answered: bool,
}

#[derive(Clone, Copy)]
enum Proof {
    Lacking,
    AsOf(Moment),
    /// The mesh has no other archive.
    Needless,
}

impl Check {
    pub fn new(cx: &Cx, archive: MachineId) -> Self {
        let (signed_after, challenged_at) = (BTreeMap::new(), cx.moment());
        Self { archive, signed_after, proof: Proof::Lacking, challenged_at, is_answered: false }
    }

    pub fn on_challenge(&mut self, cx: &Cx) {
        (self.challenged_at, self.is_answered) = (cx.moment(), false);
    }

    /// An archive has answered the latest challenge.
    pub fn on_answer(&mut self, archive: MachineId) {
        self.on_signature(archive, self.challenged_at);
    }

    /// An archive has signed its heads, beside something that did not exist before `made_at`.
    pub fn on_signature(&mut self, archive: MachineId, made_at: Moment) {
        if archive != self.archive {
            let known = self.signed_after.entry(archive).or_insert(made_at);
            *known = made_at.max(*known);
        }
    }

    /// Counts afresh, since new records change both who counts and how many are needed.
    pub fn recount(&mut self, roster: &Roster) {
        let members = self.signed_after.iter().filter(|&(&archive, _)| roster.member(archive).is_some());
        let mut moments = Vec::from_iter(members.map(|(_, &moment)| moment));
        moments.sort_unstable_by(|one, other| other.cmp(one));
        self.proof = match rosters_needed(roster).checked_sub(2) {
            Some(last) => moments.get(last).map_or(Proof::Lacking, |&moment| Proof::AsOf(moment)),
            None => Proof::Needless,
        };
        self.is_answered |= match self.proof {
            Proof::Lacking => false,
            Proof::AsOf(moment) => moment >= self.challenged_at,
            Proof::Needless => true,
        };
    }

    pub fn holds(&self, cx: &Cx) -> bool {
        match self.proof {
            Proof::Lacking => false,
            Proof::AsOf(moment) => cx.since(moment) < LASTS,
            Proof::Needless => true,
        }
    }

    /// Whether a publisher with work should make a new challenge. If not, a tick is asked for when it should.
    pub fn is_due(&self, cx: &mut Cx, has_backlog: bool) -> bool {
        let latest = match self.proof {
            Proof::Needless => return false,
            _ if !self.is_answered => self.challenged_at,
            Proof::AsOf(moment) => moment,
            Proof::Lacking => return true,
        };
        let lasts = if has_backlog { RENEWED_FOR_BACKLOG } else { LASTS };
        cx.is_due(cx.now + lasts.saturating_sub(cx.since(latest)))
    }
}
