//! Whether the archives have a file so surely that the logger's own copy may go.
//!
//! A cursor keeps the positions of its parts until they are replicated. Where files are deleted, it keeps them until they
//! are confirmed.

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
    /// Whether a finished file lacks only what the archives must be asked for.
    is_wanted: bool,
}

impl Proof {
    pub fn new(at_start: OutboxMarks) -> Self {
        let others = at_start.others.values().flatten().map(|outbox| outbox.end);
        let ends_at_start = others.chain([at_start.end]).collect();
        Self { confirmed: Confirmed::default(), ends_at_start, covers_earlier_runs: false, is_wanted: false }
    }

    /// Whether it covers the file whose cursor has this `unsent_until`.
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
        self.proof.covers_earlier_runs = confirmed.clone().before(&self.proof.ends_at_start).owed().is_none();
        (self.proof.confirmed, self.proof.is_wanted) = (confirmed, false);
    }

    /// Whether it is worth the radio's bytes to ask the archives, since a file could then be deleted.
    pub(in crate::watch) fn wants_proof(&mut self) -> bool {
        let finished = self.found.values().filter(|it| it.is_finished());
        for cursor in finished.filter_map(|it| self.cursors.get(it.number?)) {
            self.proof.want_for(cursor.unsent_until);
        }
        self.proof.is_wanted && self.proof.confirmed.owed().is_some()
    }

    /// Whether a file that is finished and saved is to be deleted, given the `unsent_until` of its cursor.
    pub(super) fn may_delete(&self, unsent_until: Option<u64>) -> bool {
        self.options.delete && (self.options.delete_unsent || self.proof.covers(unsent_until))
    }

    /// Has the files saved again whose parts may be lost, and notes which are now safe from that.
    pub(super) fn check_against(&mut self, outbox: OutboxMarks) {
        if let Err(error) = losses::check(&mut self.cursors, outbox) {
            return self.trouble.attempt(CURSORS, Err(error));
        }
        if !self.needs_proof() {
            return losses::note_safe(&mut self.cursors, |stretch| outbox.is_released_through(stretch.end));
        }
        let (confirmed, mark) = (&self.proof.confirmed, random(&mut *self.entropy));
        let worst = |cursor: &Cursor| cursor.unsent().filter_map(|stretch| confirmed.lack_of(stretch)).max();
        self.cursors.update_unsent(
            |end| matches!(confirmed.lack_of(last_before(end)), None | Some(Lack::Lost | Lack::Orphaned)),
            |cursor| worst(cursor) >= Some(Lack::Lost),
            |cursor| {
                if worst(cursor) == Some(Lack::Orphaned) {
                    cursor.save_again(mark ^ cursor.mark);
                } else {
                    cursor.start_over();
                }
                cursor.set_unsent(Vec::new());
            },
        );
        losses::note_safe(&mut self.cursors, |stretch| confirmed.covers(stretch));
    }
}

fn last_before(end: u64) -> Range<u64> {
    end.saturating_sub(1)..end
}
