//! Keeping the store's owner from waiting for the disk.

use std::ops::Range;
use std::sync::Arc;

use super::{Options, Store};
use crate::index::Lookups;
use crate::{Disk, QueuedIo};

impl Store {
    /// A store begins as blocking. One that is not keeps its writes in memory at first, and answers
    /// [`Cold`](crate::Error::Cold) to a read that would wait. Its owner must then run each
    /// [`queued_io`](Self::queued_io), and call [`age`](Self::age) every second or two.
    ///
    /// A lookup in the index still waits, but for a few seconds at most if it may have a thread. The index is then made again.
    ///
    /// Going back to blocking waits for the writes that are in memory.
    pub fn set_blocking(&mut self, is_blocking: bool) {
        // If the disk has no room for those, only the queue can show them to a read.
        if is_blocking == self.is_blocking || is_blocking && self.queue.write_out().is_err() {
            return;
        }
        let queue: Arc<dyn Disk> = Arc::new(self.queue.clone());
        (self.owners_disk, self.is_blocking) =
            (if is_blocking { self.disk.clone() } else { queue }, is_blocking);
        self.segments.switch_to(self.owners_disk.clone());
        self.key_logs.switch_to(self.owners_disk.clone());
        self.ledger.index.set_lookups(self.lookups());
        self.age();
    }

    /// Not to wait takes a thread, and a store that may start none for its checkpoints has to borrow one.
    pub(super) fn lookups(&self) -> Option<Lookups> {
        let Options { checkpoint_in_background, lend_thread, .. } = self.options;
        (!self.is_blocking && (checkpoint_in_background || lend_thread.is_some()))
            .then(|| Lookups::new(lend_thread, self.hung_indexes))
    }

    /// The reads and writes that are waiting, if they are worth a thread. Run one at a time.
    pub fn queued_io(&self) -> Option<QueuedIo> {
        if self.is_blocking { None } else { self.queue.queued_io() }
    }

    /// The same, whether or not any is waiting. It can be kept, and run again and again.
    pub fn standing_io(&self) -> QueuedIo {
        QueuedIo(self.queue.clone())
    }

    /// How much has been written that the disk has yet to be given.
    pub fn queued_bytes(&self) -> u64 {
        self.queue.queued_bytes()
    }

    /// The changes that the disk has yet to be given, numbered in the order in which they came.
    pub fn queued_changes(&self) -> Range<u64> {
        self.queue.queued_changes()
    }

    /// Lets go of what jobs read before the last call, and has the next one measure the free space.
    pub fn age(&self) {
        self.queue.age();
    }
}
