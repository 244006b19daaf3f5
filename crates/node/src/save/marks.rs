//! How far the outbox has come, for a maker of objects that keeps its own cursors.

use std::ops::Range;

use blindmesh_store::Outbox;

/// How far the outbox has come, and what it has lost on the way.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct OutboxMarks {
    /// Each object before this position is replicated, or is counted in `lost`.
    pub released: u64,
    /// The position that the next object will get.
    pub end: u64,
    /// How many objects have ever rotted. After a restart, the latest count only once they are found again.
    pub lost: u64,
    /// How many of those only cannot be read for now.
    pub unread: u64,
    /// How many of the last objects are held.
    pub held_count: u64,
    /// See [`Outbox::maybe_held_from`].
    pub maybe_held_from: Option<u64>,
}

impl OutboxMarks {
    /// The marks of this outbox now.
    pub fn of(outbox: &Outbox) -> Self {
        // Read first, so that no loss before it can be missing from the count.
        let (released, held) = (outbox.cursor().position, outbox.held());
        let unread = outbox.unread();
        Self {
            released,
            end: held.end,
            lost: outbox.rotted() + unread,
            unread,
            held_count: held.end - held.start,
            maybe_held_from: outbox.maybe_held_from(),
        }
    }

    /// The positions of the objects that are held.
    pub fn held(&self) -> Range<u64> {
        self.end - self.held_count..self.end
    }
}
