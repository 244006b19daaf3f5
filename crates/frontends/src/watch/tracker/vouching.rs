//! Telling readers that a file is still here, once its card has heard of another.
//!
//! What a card saved before that has no order beside what the other did. If one file is the start of the other, the log may
//! have grown, or been cut back. A part with no bytes is proved to come after both, and only a file that is here gets one.

use std::collections::HashSet;

use blindmesh_node::OutboxMarks;
use blindmesh_seal::Displaces;

use super::Tracker;
use crate::watch::cursors::{Cursor, LONG_BYTES, Origin};
use crate::watch::found::ToSave;
use crate::watch::piece::Piece;

impl Cursor {
    fn may_go_on_from_another_cards(&self) -> bool {
        // Any other file stays one object, so that its id gives all of it.
        let is_a_recording = self.has_grown && self.saved.len >= LONG_BYTES;
        let may_be_a_log = self.snapshot_len.is_none() && (self.rows().is_some() || is_a_recording);
        // The backlog of a card that was put back with its folder must not become the latest.
        let is_this_cards =
            self.seen_at.is_some() || self.displaces() == Displaces::Unknown && self.replicated.is_none();
        may_be_a_log && is_this_cards && !self.is_gone && self.origin == Origin::Marked
    }
}

impl Tracker {
    /// Call it before the cursors forget which of their parts were unsent.
    pub(super) fn hear(&mut self, outbox: OutboxMarks) {
        if std::mem::replace(&mut self.hearings, outbox.hearings) < outbox.hearings {
            self.cursors.update_unsent(
                |_| true,
                Cursor::may_go_on_from_another_cards,
                |it| it.is_unvouched = true,
            );
        }
    }

    /// Adds a piece for each such file that has none, and will have none soon.
    pub(super) fn vouch(&self, pieces: &mut Vec<Piece>) {
        let taken = HashSet::<_>::from_iter(pieces.iter().map(|it| it.number));
        for (name, number, cursor) in self.listed().filter(|it| it.2.is_unvouched && !taken.contains(&it.1)) {
            let found = &self.found[name];
            let is_here = matches!(found.to_save, ToSave::Bytes) && found.departed.is_none();
            let is_saved = cursor.is_announced && cursor.known_len() == cursor.saved.len;
            if is_here && is_saved && (self.is_saved(found) || found.awaits_ending) {
                pieces.push(self.piece(name, number, cursor, found, cursor.saved));
            }
        }
    }
}
