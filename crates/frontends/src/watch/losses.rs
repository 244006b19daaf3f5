//! Noticing that parts which were saved are no longer in the outbox, while their files may still be here.

use std::io;
use std::ops::Range;

use blindmesh_node::OutboxMarks;
use blindmesh_seal::{ONE_OUTBOX, Priority};

use super::cursors::{Cursor, Cursors, Losses};

impl Losses {
    fn of(outbox: OutboxMarks) -> Self {
        Self { lost: outbox.lost, unread: outbox.unread }
    }

    fn for_good(self) -> u64 {
        self.lost.saturating_sub(self.unread)
    }
}

impl Cursor {
    /// The stretch of each log in which it may have parts that are not replicated.
    pub fn unsent(&self) -> impl Iterator<Item = Range<u64>> {
        self.stretches().filter(|_| !self.is_replicated)
    }

    /// Where one of those ends, if there are any.
    pub fn unsent_end(&self) -> Option<u64> {
        self.unsent_until.filter(|_| !self.is_replicated)
    }

    /// The stretches that it still remembers, replicated or not.
    pub fn stretches(&self) -> impl Iterator<Item = Range<u64>> {
        let first = self.unsent_until.map(|end| self.unsent_from..end);
        first.into_iter().chain(self.also_unsent.iter().flatten().cloned())
    }

    /// Where the parts are that those have forgotten.
    pub fn replicated(&self) -> impl Iterator<Item = Range<u64>> {
        self.replicated.iter().flatten().cloned()
    }

    fn note_replicated(&mut self, stretch: Range<u64>) {
        let (same_log, mut others): (Vec<_>, Vec<_>) =
            self.replicated().partition(|it| Priority::at(it.end) == Priority::at(stretch.end));
        others.push(same_log.iter().fold(stretch, |all, it| all.start.min(it.start)..all.end.max(it.end)));
        self.replicated = Some(others.into());
    }

    pub fn note_unsent(&mut self, position: u64) {
        let (same_log, mut others): (Vec<_>, Vec<_>) =
            self.stretches().partition(|stretch| Priority::at(stretch.end) == Priority::at(position));
        others.push(same_log.first().map_or(position, |stretch| stretch.start.min(position))..position + 1);
        self.set_unsent(others);
    }

    pub fn set_unsent(&mut self, mut stretches: Vec<Range<u64>>) {
        let first = stretches.pop();
        self.is_replicated = false;
        (self.unsent_from, self.unsent_until) =
            first.map_or((self.unsent_from, None), |it| (it.start, Some(it.end)));
        self.also_unsent = (!stretches.is_empty()).then(|| stretches.into());
    }
}

/// Starts over on the files whose last part this outbox never had.
///
/// A folder that is copied while its node runs can get later cursors than its outbox. This must be done
/// before anything more is saved, which would hide it.
pub fn check_at_start(cursors: &mut Cursors, outbox: OutboxMarks) -> io::Result<()> {
    let is_possible = |end| {
        outbox.around(end).is_some_and(|it| (it.start.saturating_sub(ONE_OUTBOX)..=it.end).contains(&end))
    };
    // Held objects that were gathered meanwhile have given their positions to others.
    let held = outbox.maybe_held_from.unwrap_or(outbox.end)..outbox.end;
    let is_gathered = |cursor: &Cursor, end: u64| {
        Priority::at(end).is_normal() && end > held.start && cursor.held_among(&held).is_none()
    };
    let is_ahead = |cursor: &Cursor| {
        cursor.unsent().any(|Range { end, .. }| !is_possible(end) || is_gathered(cursor, end))
    };
    if cursors.update_unsent(|_| true, is_ahead, Cursor::start_over) > 0 {
        cursors.sync_soon();
    }
    let (now, before) = (Losses::of(outbox), cursors.losses());
    let (for_good, lost) = (now.for_good().min(before.for_good()), now.lost.min(before.lost));
    let least = Losses { lost, unread: lost - for_good };
    if least != before {
        cursors.set_losses(least)?;
    }
    cursors.commit()
}

/// Starts over on the files that may have had a part rot.
///
/// What rotted has lost its name. So every file is suspected that had a part in the outbox when that was last
/// seen to have lost nothing more.
pub fn check(cursors: &mut Cursors, outbox: OutboxMarks) -> io::Result<()> {
    let (now, before) = (Losses::of(outbox), cursors.losses());
    if now.for_good() > before.for_good() || now.lost > before.lost {
        cursors.update_unsent(|_| true, |_| true, Cursor::start_over);
    }
    // The count falls when what could not be read can be again, and the next loss must still be noticed.
    if now != before {
        cursors.set_losses(now)?;
    }
    Ok(())
}

/// Has the cursors forget the stretches that are safe.
pub fn note_safe(cursors: &mut Cursors, is_safe: impl Fn(Range<u64>) -> bool) {
    let forget = |it: &mut Cursor| {
        let (safe, unsent): (Vec<_>, Vec<_>) = it.unsent().partition(|stretch| is_safe(stretch.clone()));
        safe.into_iter().for_each(|stretch| it.note_replicated(stretch));
        it.set_unsent(unsent);
        it.earlier.may_be_unsent &= it.unsent_until.is_some();
    };
    cursors.update_unsent(|end| is_safe(end.saturating_sub(1)..end), |_| true, forget);
}
