//! Catching up on the roster after a start.
//!
//! A node cannot know that its disk was rolled back, so it waits until it has the roster of three
//! archives. A `Hello` counts as an answer to a fresh challenge, since the TLS handshake was one.

use std::collections::BTreeMap;

use blindmesh_roster::Roster;
use blindmesh_seal::{Heads, MachineId};

use crate::limits::COPIES;

/// The archives' answers to one challenge.
#[derive(Default)]
pub(crate) struct Quorum {
    answers: BTreeMap<MachineId, Heads>,
    reached: bool,
}

/// Three archives, or a majority where that is fewer.
pub(crate) fn quorum_of(roster: &Roster) -> usize {
    match roster.archives().count() {
        0 => 0,
        archives => COPIES.min(archives / 2 + 1),
    }
}

impl Quorum {
    pub fn add(&mut self, archive: MachineId, heads: Heads) {
        if !self.reached {
            self.answers.insert(archive, heads);
        }
    }

    /// Counts afresh, since new records change both who counts and how many are needed.
    pub fn recount(&mut self, roster: &Roster) -> bool {
        let answered = |id| self.answers.get(&id).is_some_and(|heads| roster.has_caught_up_with(heads));
        self.reached =
            self.reached || roster.archives().filter(|a| answered(a.id)).count() >= quorum_of(roster);
        self.reached
    }

    pub fn is_reached(&self) -> bool {
        self.reached
    }

    /// For a gateway, whose answers come through its session.
    pub fn set_reached(&mut self) {
        self.reached = true;
    }
}
