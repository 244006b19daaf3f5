//! Noticing that parts which were saved are no longer in the outbox, while their files may still be here.

use std::io;

use blindmesh_node::OutboxMarks;
use blindmesh_seal::ONE_OUTBOX;

use super::cursors::{Cursor, Cursors, Losses};

impl Losses {
    fn of(outbox: OutboxMarks) -> Self {
        Self { lost: outbox.lost, unread: outbox.unread }
    }

    fn for_good(self) -> u64 {
        self.lost.saturating_sub(self.unread)
    }
}

/// Starts over on the files whose last part this outbox never had.
///
/// A folder that is copied while its node runs can get later cursors than its outbox. This must be done
/// before anything more is saved, which would hide it.
pub fn check_at_start(cursors: &mut Cursors, outbox: OutboxMarks) -> io::Result<()> {
    let possible = outbox.released.saturating_sub(ONE_OUTBOX)..=outbox.end;
    // Held objects that were gathered meanwhile have given their positions to others.
    let held = outbox.maybe_held_from.unwrap_or(outbox.end)..outbox.end;
    let is_gathered = |cursor: &Cursor, end: u64| end > held.start && cursor.held_among(&held).is_none();
    let is_ahead = |cursor: &Cursor| {
        cursor.unsent_until.is_some_and(|end| !possible.contains(&end) || is_gathered(cursor, end))
    };
    if cursors.update_unsent(u64::MAX, is_ahead, Cursor::start_over) > 0 {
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

/// Starts over on the files that may have had a part rot, and notes which are now safe from that.
///
/// What rotted has lost its name. So every file is suspected that had a part in the outbox when that was last
/// seen to have lost nothing more.
pub fn check(cursors: &mut Cursors, outbox: OutboxMarks) -> io::Result<()> {
    let (now, before) = (Losses::of(outbox), cursors.losses());
    if now.for_good() > before.for_good() || now.lost > before.lost {
        cursors.update_unsent(u64::MAX, |_| true, Cursor::start_over);
    }
    // The count falls when what could not be read can be again, and the next loss must still be noticed.
    if now != before {
        cursors.set_losses(now)?;
    }
    let note_replicated = |it: &mut Cursor| (it.unsent_until, it.earlier.may_be_unsent) = (None, false);
    cursors.update_unsent(outbox.released, |_| true, note_replicated);
    Ok(())
}
