//! What the makers of objects and the publisher have to know of each other.

use std::ops::Range;

use rangemap::RangeSet;

use super::Outbox;

#[derive(Default)]
pub struct Bases {
    /// What this outbox's unreleased deltas rest on, in any log.
    needed: RangeSet<u64>,
    /// The last of those deltas.
    needed_by: u64,
    /// This outbox's positions of which the store has an intact copy.
    copies: Vec<Range<u64>>,
    /// See [`Outbox::unreadable_bases`].
    unreadable: Vec<u64>,
    /// See [`Outbox::to_save_again`].
    to_save_again: Vec<Range<u64>>,
}

impl Outbox {
    /// Says what the delta at this position rests on. A save does so unasked, and a restart forgets it.
    pub fn note_bases(&self, delta: u64, positions: impl IntoIterator<Item = u64>) {
        let mut bases = self.bases.lock();
        bases.needed.extend(positions.into_iter().map(|position| position..position + 1));
        bases.needed_by = delta.max(bases.needed_by);
    }

    /// All of those, for as long as any such delta is unreleased.
    pub fn needed_bases(&self) -> RangeSet<u64> {
        let (released, mut bases) = (self.cursor().position, self.bases.lock());
        if bases.needed_by < released {
            bases.needed.clear();
        }
        bases.needed.clone()
    }

    /// Replaces the [`unreadable_bases`](Self::unreadable_bases).
    pub fn set_unreadable_bases(&self, positions: Vec<u64>) {
        self.bases.lock().unreadable = positions;
    }

    /// The positions, in any log, of the bases that made orphans of their deltas. Only the normal outbox has them.
    pub fn unreadable_bases(&self) -> Vec<u64> {
        self.bases.lock().unreadable.clone()
    }

    /// Says of which positions the store has copies now.
    pub fn set_copies(&self, copies: Vec<Range<u64>>) {
        self.bases.lock().copies = copies;
    }

    /// Says where the archives have lost writes.
    pub fn set_to_save_again(&self, lost: Vec<Range<u64>>) {
        self.bases.lock().to_save_again = lost;
    }

    /// The stretches in which the archives have lost writes. Whoever still has the files is to save those again.
    pub fn to_save_again(&self) -> Vec<Range<u64>> {
        self.bases.lock().to_save_again.clone()
    }

    /// Whether this machine could send an object again that it has released.
    pub fn has_copy(&self, position: u64) -> bool {
        self.bases.lock().copies.iter().any(|it| it.contains(&position))
    }
}
