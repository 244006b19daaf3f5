//! How far the outbox has come, for a maker of objects that keeps its own cursors.

use std::ops::Range;

use blindmesh_seal::{PerPriority, Priority};
use blindmesh_store::{Outbox, Outboxes};

/// How far the outboxes have come, and what they have lost on the way. Positions are those of the normal one.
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
    /// It grows whenever this disk hears of what another has published.
    pub hearings: u64,
    /// The other outboxes that there are.
    pub others: PerPriority<Option<Unreleased>>,
}

/// What one outbox still has.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Unreleased {
    /// Each of its objects before this position is replicated, or is counted as lost.
    pub start: u64,
    /// The position that its next object will get.
    pub end: u64,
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
            hearings: outbox.with_trail(|trail| trail.hearings()),
            others: PerPriority::default(),
        }
    }

    /// The same, with those of the other priorities.
    pub fn of_all(outboxes: &Outboxes) -> Self {
        let mut all = Self::of(outboxes.normal());
        for outbox in outboxes.iter().filter(|outbox| !outbox.priority().is_normal()) {
            let Self { released, end, lost, unread, .. } = Self::of(outbox);
            all.others[outbox.priority()] = Some(Unreleased { start: released, end });
            (all.lost, all.unread) = (all.lost + lost, all.unread + unread);
        }
        all
    }

    /// What is left in the outbox that would have this position, if there is one.
    pub fn around(&self, position: u64) -> Option<Unreleased> {
        match Priority::at(position) {
            Priority::Normal => Some(Unreleased { start: self.released, end: self.end }),
            log => self.others[log],
        }
    }

    /// Whether each object of its log before this position is replicated, or is counted in `lost`.
    pub fn is_released_through(&self, end: u64) -> bool {
        self.around(end).is_some_and(|unreleased| end <= unreleased.start)
    }

    /// How many objects that had been saved by those marks are still in the outboxes that may be kept from the link.
    pub fn still_waiting_of(&self, earlier: Self) -> u64 {
        let left = |(now, then): (&Option<Unreleased>, &Option<Unreleased>)| {
            Some(then.as_ref()?.end.saturating_sub(now.as_ref()?.start))
        };
        self.others.values().zip(earlier.others.values()).filter_map(left).sum()
    }

    /// The positions of the objects that are held.
    pub fn held(&self) -> Range<u64> {
        self.end - self.held_count..self.end
    }
}
