//! Driving the hand-over from one list of archives to the next.

use std::collections::BTreeSet;

use blindmesh_roster::Role;

use crate::Engine;
use crate::quorum::{Caller, Outlook, Purpose, Scope};

impl Engine {
    pub(super) fn tick_hand_over(&mut self) {
        let lists = &self.roll_calls.knowledge.lists;
        if self.role != Role::Archive || !lists.is_awaited() && !lists.is_changing(cx!(self)) {
            return;
        }
        let mut in_reach = BTreeSet::from_iter(self.tally_of_the_live().into_keys());
        in_reach.extend(self.conns.archives().map(|(_, open)| open.peer));
        let outlook = Outlook { in_reach, has_announced_stored: self.roll_calls.has_announced_stored_runs(cx!(self)) };
        if self.hand_over.advance(cx!(self), &mut self.roll_calls.knowledge.lists, &outlook) {
            self.roll_calls.begin(cx!(self), Caller::HandOver, Purpose::HandOver, Scope::All, None);
        }
    }
}
