//! What waits to be sent in one lane of one connection. It holds only references.

use std::collections::VecDeque;
use std::ops::Range;

use blindmesh_seal::{Batch, BatchRef, ObjectId};
use bytes::Bytes;

use super::Outline;
use crate::Now;
use crate::cx::Cx;
use crate::line::Priority;

const READ_AHEAD_BATCHES: usize = 8;

#[derive(Default)]
pub(super) struct Queue {
    items: VecDeque<Item>,
    /// The size of the pushes among them, by priority.
    pushed_bytes: [u64; Priority::ALL.len()],
    /// Since when the youngest of the pushes that have left had waited, by priority.
    youngest_sent: [Now; Priority::ALL.len()],
    /// The first item, if it has begun.
    pub open: Option<Open>,
    /// The first item, if it has been proposed and has yet to begin.
    pub proposal: Option<Proposal>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Proposal {
    Unanswered(ObjectId),
    Accepted,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Item {
    /// A first copy.
    Push(BatchRef, Outline, Age),
    /// A further copy.
    Parcel(BatchRef),
    /// The batch without its bodies.
    Listing(BatchRef),
    Served(u64),
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Age {
    /// Since when its batch has waited, which decides its place.
    pub since: Now,
    pub queued_at: Now,
}

pub(super) struct Open {
    pub batch: Batch,
    /// How much of its bodies has gone.
    pub sent: u64,
    /// What has been read of the rest.
    pub unsent: Bytes,
}

impl Item {
    pub fn batch(&self) -> Option<BatchRef> {
        match *self {
            Self::Push(batch, ..) | Self::Parcel(batch) | Self::Listing(batch) => Some(batch),
            Self::Served(_) => None,
        }
    }

    fn priority(&self) -> Priority {
        if let Self::Push(_, outline, _) = self { outline.priority } else { Priority::Bulk }
    }

    pub fn order(&self) -> (Priority, Option<Now>) {
        (self.priority(), if let Self::Push(.., age) = self { Some(age.since) } else { None })
    }

    fn pushed_bytes(&self) -> u64 {
        if let Self::Push(_, outline, _) = self { outline.size } else { 0 }
    }
}

impl Queue {
    pub fn items(&self) -> &VecDeque<Item> {
        &self.items
    }

    pub fn place_of(&self, batch: BatchRef) -> Option<usize> {
        self.items.iter().position(|item| item.batch() == Some(batch))
    }

    pub fn has_begun(&self) -> bool {
        self.open.is_some() || self.proposal.is_some()
    }

    /// That of the most pressing item. One that has begun has to end before the next can, so it is as pressing as that.
    pub fn priority(&self) -> Option<Priority> {
        self.items.iter().take(2).map(Item::priority).min()
    }

    /// What has yet to be sent of the pushes that have at least this priority.
    pub fn unsent_bytes(&self, priority: Priority) -> u64 {
        let is_counted = self.items.front().is_some_and(|first| first.priority() <= priority);
        let sent_bytes = self.open.as_ref().filter(|_| is_counted).map_or(0, |open| open.sent);
        self.pushed_bytes[..=priority as usize].iter().sum::<u64>().saturating_sub(sent_bytes)
    }

    /// Since when the first push has waited, and how much of it has gone.
    pub fn first_push(&self) -> Option<(Now, u64)> {
        Some((self.items.front()?.order().1?, self.open.as_ref().map_or(0, |open| open.sent)))
    }

    pub fn youngest_sent(&self, priority: Priority) -> Now {
        self.youngest_sent[priority as usize]
    }

    /// An item goes ahead of younger ones, and those of a lower priority, unless they have begun.
    pub fn add(&mut self, item: Item) {
        let behind = self.items.iter().rposition(|other| other.order() <= item.order());
        self.items.insert(behind.map_or(self.has_begun().into(), |place| place + 1), item);
        self.pushed_bytes[item.priority() as usize] += item.pushed_bytes();
    }

    /// The first item has been sent, or cannot be.
    pub fn pop(&mut self) {
        if let Some((priority, Some(since))) = self.items.front().map(Item::order) {
            self.youngest_sent[priority as usize] = self.youngest_sent(priority).max(since);
        }
        (self.open, self.proposal) = (None, None);
        self.remove(0..1);
    }

    /// Drops items that are no longer wanted. One that has begun is finished, unless that would take long.
    pub fn withdraw(&mut self, mut places: Range<usize>) -> Option<Open> {
        let has_begun = places.contains(&0) && self.open.is_some();
        if places.contains(&0) {
            self.proposal = None;
        }
        let aborted = self.open.take_if(|open| has_begun && open.batch.is_large());
        places.start += usize::from(has_begun && aborted.is_none());
        self.remove(places);
        aborted
    }

    fn remove(&mut self, places: Range<usize>) {
        for item in self.items.drain(places) {
            self.pushed_bytes[item.priority() as usize] -= item.pushed_bytes();
        }
    }

    /// Asks the store for the next few batches too, so that it fetches them together.
    pub fn read_ahead(&self, cx: &mut Cx) {
        for batch in self.items.iter().skip(1).take(READ_AHEAD_BATCHES).filter_map(Item::batch) {
            // Whatever is wrong with it comes out when its turn comes.
            cx.store.batch(&batch).ok();
        }
    }
}
