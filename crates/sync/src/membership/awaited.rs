//! Removals that a gateway has been shown ahead of their past.
//!
//! A record is taken only with its whole past, and a thief can fill that with more junk than a call on a witness carries.
//! But the signature alone shows that an admin has removed somebody. So an archive sends such records first, and the
//! gateway publishes nothing until it has them in its roster.

use std::collections::{BTreeMap, BTreeSet};

use blindmesh_roster::{Deed, Record, Role, Roster};
use blindmesh_seal::{Heads, MachineId, RecordId};

use crate::cx::Cx;
use crate::refusal::Handled;
use crate::wire::Message;
use crate::{ConnId, Refusal};

const FILE: &str = "awaited-removals";
/// Records that are smaller than this in all cross any radio within one call, and need nothing sent ahead.
const QUICK_BYTES: usize = 32 << 10;
/// A thief can sign any number, and must not take the places of an honest admin's.
const MOST_PER_AUTHOR: usize = 16;

/// Their ids, by author.
#[derive(Default)]
pub(super) struct AwaitedRemovals(BTreeMap<MachineId, BTreeSet<RecordId>>);

impl AwaitedRemovals {
    pub fn load(cx: &mut Cx) -> Self {
        let mut awaited = Self(cx.load_state(FILE));
        awaited.review(cx);
        awaited
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn on_removal(&mut self, cx: &mut Cx, bytes: &[u8]) -> Handled {
        let record =
            Record::verify(cx.roster.mesh(), bytes).ok().filter(removes).ok_or(Refusal::BadRecord)?;
        let ids = self.0.entry(record.author()).or_default();
        if ids.len() < MOST_PER_AUTHOR {
            ids.insert(record.id());
        }
        self.review(cx);
        Ok(())
    }

    /// Forgets those that have come, and those of anyone who is no admin. So a thief's false one ends with its removal.
    pub fn review(&mut self, cx: &mut Cx) {
        self.0.retain(|&author, ids| {
            ids.retain(|id| !cx.roster.contains(id));
            has_authority(cx.roster, author) && !ids.is_empty()
        });
        cx.save_state_if_changed(FILE, &self.0);
    }
}

/// Shows a gateway each admin's latest removal that it may lack, unless all that it lacks will soon have come.
pub(super) fn send_ahead(cx: &mut Cx, conn: ConnId, their_heads: &Heads) {
    let (roster, Some(peer)) = (cx.roster, cx.conns.get(conn).map(|open| open.peer)) else { return };
    if roster.role_asked_by(peer) != Some(Role::Gateway) || their_heads == roster.heads() {
        return;
    }
    let lacking = roster.beyond(their_heads.iter());
    let lacking_bytes: usize = lacking.iter().map(|record| record.bytes().len()).sum();
    if roster.knows(their_heads) && lacking_bytes < QUICK_BYTES {
        return;
    }
    // A machine that is out is sent restatements, and no other admin's removals.
    let is_member = roster.member(peer).is_some();
    let is_shown = |record: &Record| match record.deed() {
        Deed::Restate { .. } => true,
        Deed::Remove { .. } => is_member && has_authority(roster, record.author()),
        _ => false,
    };
    let latest: BTreeMap<_, _> = lacking.into_iter().filter(is_shown).map(|it| (it.author(), it)).collect();
    for record in latest.into_values() {
        cx.send(conn, &Message::Removal(record.bytes().clone()));
    }
}

fn removes(record: &Record) -> bool {
    matches!(record.deed(), Deed::Remove { .. } | Deed::Restate { .. })
}

fn has_authority(roster: &Roster, key: MachineId) -> bool {
    roster.is_admin(key) || key == roster.recovery_id()
}
