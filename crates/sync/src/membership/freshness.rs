//! Whether a roster has been compared with those of three archives, which is all that replication waits for.
//!
//! That is no certain read: it must work on the small side of a split, and before each session of a gateway. It keeps one
//! or two archives from hiding a removal. A `Hello` counts as an answer to a fresh challenge, since the TLS handshake was one.

use std::collections::BTreeMap;

use blindmesh_roster::Roster;
use blindmesh_seal::{Heads, MachineId};

use crate::limits::COPIES;

/// The archives' answers to one challenge.
#[derive(Default)]
pub(crate) struct Freshness {
    answers: BTreeMap<MachineId, Heads>,
    reached: bool,
    /// One or two archives prove nothing of a mesh that turns out to have more. So only among three does it last.
    is_lasting: bool,
}

/// Three archives, or a majority where that is fewer.
pub(crate) fn rosters_needed(roster: &Roster) -> usize {
    rosters_needed_of(roster.archives().count())
}

/// The same, in a mesh of so many archives.
pub(crate) fn rosters_needed_of(archives: usize) -> usize {
    archives.min(COPIES).min(archives / 2 + 1)
}

impl Freshness {
    pub fn add(&mut self, archive: MachineId, heads: Heads) {
        if !self.is_lasting {
            self.answers.insert(archive, heads);
        }
    }

    /// Counts afresh, since new records change both who counts and how many are needed.
    pub fn recount(&mut self, roster: &Roster) -> bool {
        let answered = |id| self.answers.get(&id).is_some_and(|heads| roster.has_caught_up_with(heads));
        self.reached =
            self.is_lasting || roster.archives().filter(|a| answered(a.id)).count() >= rosters_needed(roster);
        self.is_lasting |= self.reached && roster.archives().len() >= COPIES;
        self.reached
    }

    pub fn is_reached(&self) -> bool {
        self.reached
    }

    /// For a gateway, whose answers come through its session.
    pub fn set_reached(&mut self) {
        (self.reached, self.is_lasting) = (true, true);
    }
}
