//! Rule 8: no flood of records hides a removal.
//!
//! A stolen admin can sign more records than a gateway can hold, or more concurrent ones than a message
//! can name. Either could keep a removal from a publisher. So a roster that has reached either bound is
//! *flooded*, and nothing is published under it.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use blindmesh_seal::{Heads, MAX_HEADS, MachineId, RecordId};

use crate::graph::Graph;
use crate::limits::{MAX_ROSTER_BYTES, NAMED_HEADS};
use crate::past::Index;
use crate::{Deed, Record, Roster};

impl Roster {
    /// Whether a removal may exist that this roster could not take, or could not name to others.
    pub fn is_flooded(&self) -> bool {
        self.is_full() || !names_every_removal(self.heads())
    }

    /// Whether it takes only what the recovery key has signed or seen. A restatement makes room.
    pub fn is_full(&self) -> bool {
        self.graph().is_full()
    }

    /// What the records weigh that no restatement has seen. The same records weigh the same on every machine.
    pub fn weight_bytes(&self) -> usize {
        self.graph().weight_bytes()
    }

    /// Whether there are more concurrent records than [`Self::heads`] names. The next record that an
    /// admin signs joins them.
    pub fn has_unnamed_heads(&self) -> bool {
        self.graph().heads.len() > NAMED_HEADS
    }

    /// Whether this roster has every removal that the machine that declared these heads had.
    pub fn has_caught_up_with(&self, heads: &Heads) -> bool {
        self.knows(heads) && names_every_removal(heads)
    }

    /// Whether `graph`, which has this new record, would lack room if every other admin had meanwhile retracted as much as
    /// its author. None can know that they have not.
    ///
    /// Hiding objects may take only two thirds of the room. The rest is for undoing that, for settling, and for other work.
    pub(crate) fn is_beyond_its_share(&self, record: &Record, graph: &Graph) -> bool {
        let thirds = match record.deed() {
            Deed::Retract { places: Some(places), .. } if !places.is_empty() => 2,
            Deed::Retract { places: Some(_), .. } => 3,
            Deed::Restore { objects } if objects.iter().next().is_some() => 3,
            // One with no places repeats a removed admin's, and must not hold up that removal.
            _ => return false,
        };
        let used_by = |admin| graph.weight.retraction_bytes.get(&admin).copied().unwrap_or_default();
        let (own, used) = (used_by(record.author()), graph.weight.retraction_bytes.values().sum::<usize>());
        let admins = self.members().filter(|it| it.admin);
        let unseen: usize = admins.map(|it| own.saturating_sub(used_by(it.id))).sum();
        let room = graph.room_for_work_bytes().saturating_sub(graph.weight_bytes().saturating_sub(used));
        used + unseen > room / 3 * thirds
    }
}

/// A list of the greatest length may have been cut short.
fn names_every_removal(heads: &Heads) -> bool {
    heads.len() < MAX_HEADS
}

impl Graph {
    /// A restatement adds twice the first room: this node may hold a flood that it had not seen, which filled all before.
    fn room_bytes(&self) -> usize {
        MAX_ROSTER_BYTES.saturating_mul(1 + 2 * self.restatements.len())
    }

    fn weight_bytes(&self) -> usize {
        self.weight.bytes()
    }

    pub(crate) fn is_full(&self) -> bool {
        self.weight_bytes() > self.room_bytes()
    }

    /// Honest admins leave the last of the room to removals, so that their own work never fills it.
    fn room_for_work_bytes(&self) -> usize {
        self.room_bytes() - MAX_ROSTER_BYTES / 8
    }

    pub(crate) fn is_nearly_full(&self) -> bool {
        self.weight_bytes() > self.room_for_work_bytes()
    }

    /// The heads to declare. Of too many, it names the deepest, and then each removal or restatement
    /// that those had not seen.
    pub(crate) fn named_heads(&self, barriers: &[Index]) -> Heads {
        let mut named: Vec<Index> = self.heads.iter().copied().collect();
        if named.len() > NAMED_HEADS {
            named.sort_by_cached_key(|&head| Reverse(self.rank(head)));
            named.truncate(NAMED_HEADS);
            let seen = self.closure(named.iter().copied());
            let unseen = barriers.iter().filter(|&&barrier| !seen.contains(barrier));
            named.extend(unseen);
        }
        Heads::new(named.into_iter().map(|index| self.record(index).id()))
    }

    /// The parents of a record that joins as many heads as one record can. They include what gives
    /// `author` the right to sign, since the heads that fit may all be older than that.
    pub(crate) fn parents_to_join(&self, author: MachineId) -> Heads {
        let grants = self.grants_to(author).map(|grant| grant.record());
        let mut parents: BTreeSet<Index> = grants.chain(self.restatements.iter().copied()).collect();
        parents.extend(self.heads.iter().take(MAX_HEADS.saturating_sub(parents.len())));
        Heads::new(parents.into_iter().map(|index| self.record(index).id()))
    }

    /// Those of `records` that the recovery key signed or had seen. Even a full roster takes them.
    pub(crate) fn backed_by_recovery(&self, records: &[Record]) -> Vec<Record> {
        let mut wanted = BTreeSet::<RecordId>::new();
        let mut backed = Vec::new();
        for record in records.iter().rev() {
            if self.is_recovery_key(record.author()) || wanted.contains(&record.id()) {
                wanted.extend(record.parents().iter());
                backed.push(record.clone());
            }
        }
        backed.reverse();
        backed
    }
}
