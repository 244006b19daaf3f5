//! Whether the archives have a file so surely that the logger's own copy may go.
//!
//! A cursor keeps the positions of its parts until they are replicated. Where files are deleted, it keeps them to the end,
//! since the archives may lose a part between confirming it and that moment.

use std::ops::Range;

use blindmesh_node::{Confirmed, Lack, OutboxMarks};

use super::{CURSORS, Tracker};
use crate::watch::cursors::Cursor;
use crate::watch::losses;
use crate::watch::matching::random;

pub struct Proof {
    confirmed: Confirmed,
    /// Where the outboxes ended at the start. A run that deleted nothing may have had cursors forget earlier positions.
    ends_at_start: Vec<u64>,
    /// Whether the archives owe nothing for those.
    covers_earlier_runs: bool,
    /// Whether they cannot find one of those, and it is not written off.
    lacks_any_of_earlier_runs: bool,
    /// Whether a finished file lacks only what the archives must be asked for.
    is_wanted: bool,
}

impl Proof {
    pub fn new(at_start: OutboxMarks) -> Self {
        let others = at_start.others.values().flatten().map(|outbox| outbox.end);
        let ends_at_start = others.chain([at_start.end]).collect();
        Self {
            confirmed: Confirmed::default(),
            ends_at_start,
            covers_earlier_runs: false,
            lacks_any_of_earlier_runs: true,
            is_wanted: false,
        }
    }

    /// What the archives lack of a cursor's parts. Rot in the outbox is left to the count of losses, since other files'
    /// parts lie among these.
    fn lack_of(&self, cursor: &Cursor) -> Option<Lack> {
        let of_stretch = |it: Range<u64>| {
            self.confirmed.lack_of(last_before(it.end)).max(self.confirmed.lack_of_the_intact(it))
        };
        cursor.stretches().filter_map(of_stretch).max()
    }

    /// Whether the archives are known to have every part that a cursor has had, even in a run that deleted nothing.
    fn covers_all_of(&self, cursor: &Cursor) -> bool {
        let mut earlier = cursor.replicated().peekable();
        // An earlier release kept no positions, so any write of an earlier run may be this file's.
        let is_placed = earlier.peek().is_some() || cursor.stretches().next().is_some();
        earlier.all(|it| !self.confirmed.is_missing(it))
            && self.lack_of(cursor).is_none()
            && (is_placed || !self.lacks_any_of_earlier_runs)
    }

    /// Whether it may cover the file whose cursor has this `unsent_end`.
    pub fn covers(&self, unsent_until: Option<u64>) -> bool {
        self.covers_earlier_runs && unsent_until.is_none()
    }

    /// Notes that such a file is finished.
    pub fn want_for(&mut self, unsent_until: Option<u64>) {
        let is_sent =
            unsent_until.is_none_or(|end| self.confirmed.lack_of(last_before(end)) < Some(Lack::Unsent));
        self.is_wanted |= is_sent && !self.covers(unsent_until);
    }
}

impl Tracker {
    pub(in crate::watch) fn needs_proof(&self) -> bool {
        self.options.delete && !self.options.delete_unsent
    }

    /// Call it before a scan, and before the outbox's marks are read for that.
    pub(in crate::watch) fn note_confirmed(&mut self, confirmed: Confirmed) {
        let earlier = confirmed.clone().before(&self.proof.ends_at_start);
        self.proof.covers_earlier_runs = earlier.owed().is_none();
        self.proof.lacks_any_of_earlier_runs = earlier.is_any_sought();
        (self.proof.confirmed, self.proof.is_wanted) = (confirmed, false);
    }

    /// Whether it is worth the radio's bytes to ask the archives, since a file could then be deleted.
    pub(in crate::watch) fn wants_proof(&mut self) -> bool {
        let finished = self.found.values().filter(|it| it.is_finished());
        for cursor in finished.filter_map(|it| self.cursors.get(it.number?)) {
            self.proof.want_for(cursor.unsent_end());
            self.proof.is_wanted |= cursor.is_replicated && self.proof.lack_of(cursor).is_some();
        }
        self.proof.is_wanted && self.proof.confirmed.owed().is_some()
    }

    /// Whether a file that is finished and saved is to be deleted.
    pub(super) fn may_delete_file_of(&self, cursor: &Cursor) -> bool {
        self.may_delete(cursor.unsent_end()) && (!self.needs_proof() || self.proof.covers_all_of(cursor))
    }

    /// Whether it could be, by the `unsent_end` of its cursor alone.
    pub(super) fn may_delete(&self, unsent_until: Option<u64>) -> bool {
        self.options.delete && (self.options.delete_unsent || self.proof.covers(unsent_until))
    }

    /// Has the files saved again that are still here, and may have had a part at these positions.
    pub(in crate::watch) fn save_again_among(&mut self, lost: &[Range<u64>]) {
        let is_lost = |own: Range<u64>| lost.iter().any(|it| it.start < own.end && own.start < it.end);
        let is_hit = |it: &Cursor| !it.is_gone && it.replicated().chain(it.stretches()).any(is_lost);
        let mark = random(&mut *self.entropy);
        self.cursors.update_all(is_hit, |cursor| {
            cursor.start_over();
            cursor.save_again(mark ^ cursor.mark);
            // A compressed copy must not give way to its log, which readers list and cannot read.
            cursor.repeated_lens = None;
        });
    }

    /// Has the files saved again whose parts may be lost, and notes which are now safe from that.
    pub(super) fn check_against(&mut self, outbox: OutboxMarks) {
        if let Err(error) = losses::check(&mut self.cursors, outbox) {
            return self.trouble.attempt(CURSORS, Err(error));
        }
        if !self.needs_proof() {
            return losses::note_safe(&mut self.cursors, |stretch| outbox.is_released_through(stretch.end));
        }
        let (proof, mark) = (&self.proof, random(&mut *self.entropy));
        let save_again = |cursor: &mut Cursor| {
            if matches!(proof.lack_of(cursor), Some(Lack::Unfound | Lack::Lost)) {
                cursor.start_over();
            }
            cursor.set_unsent(Vec::new());
            cursor.save_again(mark ^ cursor.mark);
        };
        // Only the last part in each log is sure to be this file's. For any other, it is saved again once it is finished.
        let judge = |cursor: &mut Cursor| {
            if cursor
                .stretches()
                .any(|it| proof.confirmed.lack_of(last_before(it.end)) >= Some(Lack::Unfound))
            {
                save_again(cursor);
            } else {
                (cursor.is_replicated, cursor.earlier.may_be_unsent) = (true, false);
            }
        };
        let is_decided = |lack| !matches!(lack, Some(Lack::Unsent | Lack::Missing));
        self.cursors.update_unsent(
            |end| is_decided(proof.confirmed.lack_of(last_before(end))),
            |cursor| {
                is_decided(proof.lack_of(cursor))
                    && cursor.stretches().all(|it| is_decided(proof.confirmed.lack_of(last_before(it.end))))
            },
            judge,
        );
        for number in self.found.values().filter(|it| it.is_finished()).filter_map(|it| it.number) {
            if self.cursors.get(number).is_some_and(|cursor| proof.lack_of(cursor) >= Some(Lack::Unfound)) {
                self.cursors.update(number, save_again);
            }
        }
    }
}

fn last_before(end: u64) -> Range<u64> {
    end.saturating_sub(1)..end
}
