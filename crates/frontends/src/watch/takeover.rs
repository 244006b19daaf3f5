//! Telling readers that a file has taken its name from rows which the watcher deleted.
//!
//! No logger can have meant to replace those, so the name warns of them until an admin settles that. The file that takes
//! the name says so in its first parts there, however it came by it. Readers find such a part behind any number of later
//! versions. So nothing need be remembered once one is replicated, and nothing that happens later can end the warning.
//!
//! A watcher that deletes says so whenever it does not know better. A reader is then silent if it finds the rows elsewhere.
//! Any watcher says so of a file that a card may have taken back to an earlier name, since its number can cast no doubt.

use std::fs::File;
use std::io;

use blindmesh_seal::Takeover;

use super::continuing::{Habit, Pauses, UNGUESSABLE_BYTES};
use super::cursors::Cursor;
use super::files::Stamp;
use super::joins::Join;

impl Cursor {
    /// What its next part is to say, if the outbox is replicated up to this position.
    pub fn takeover_due(&self, released: u64) -> Option<Takeover> {
        self.takeover.filter(|_| self.takeover_at.is_none_or(|position| position >= released))
    }

    /// Notes a part that has said so.
    pub fn note_takeover_told(&mut self, position: u64) {
        self.takeover_at = Some(self.takeover_at.map_or(position, |first| first.min(position)));
    }

    /// Notes that any such part may be lost.
    pub fn tell_takeover_again(&mut self) {
        self.takeover_at = self.takeover_at.and(Some(u64::MAX));
    }

    /// What the next file of its name must say. That one has not been renamed if it `is_new`.
    pub fn takeover_by_next(&self, is_new: bool) -> Option<Takeover> {
        let is_a_loss = self.has_deleted_rows() && !(is_new && self.is_only_state());
        (is_a_loss || self.belies_state()).then_some(Takeover::OfRows).max(self.untold_takeover())
    }

    /// Whether it has shown that the deleted file before it was a log, and not the file of state that it passed for.
    pub fn belies_state(&self) -> bool {
        self.follows_state && self.has_grown
    }

    /// Until a part has told of it, its name still reads as what was there before.
    pub fn untold_takeover(&self) -> Option<Takeover> {
        self.takeover.filter(|_| self.takeover_at.is_none())
    }

    /// Whether a card that went back, and not the logger, may have given its name to the file of the `moved` cursor.
    pub fn may_be_put_back_to(
        &self,
        moved: &Self,
        file: &File,
        stamp: Stamp,
        was_seen_to_go: bool,
    ) -> io::Result<bool> {
        // A rotation moves a file onto an older one, and one that has been rotated onto another that has.
        let is_backwards =
            self.stamp.written_ns() >= moved.stamp.written_ns() || moved.is_renamed && !self.is_renamed;
        // The file that follows a log may not have been seen to grow yet.
        let is_unseen_log = !was_seen_to_go && moved.habit == Habit::Appends;
        Ok(is_backwards && (is_unseen_log || self.may_be_cut_to(file, stamp, was_seen_to_go)?))
    }

    /// Whether all that is known of it fits a file that its logger overwrites with its state. S3 must not refuse such a
    /// name for good, so the next file is only unvouched.
    fn is_only_state(&self) -> bool {
        let is_joined = self.earlier.len > 0;
        let has_grown = self.has_grown
            || self.pauses == Pauses::Resumes
            || if is_joined { self.earlier.join == Join::Sure } else { self.habit == Habit::Appends };
        let is_short = self.earlier.len + self.saved.len < UNGUESSABLE_BYTES && self.firm_ending().is_none();
        !self.is_renamed && !has_grown && (is_short || self.habit == Habit::Rewrites)
    }
}
