use std::{fmt, ops::Range};

use minicbor::{Decode, Encode};

use crate::{BatchId, MachineId};

/// Where a batch is, and which it is. Ordered by producer, then position.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Encode, Decode)]
pub struct BatchRef {
    /// Who signed it.
    #[n(0)]
    pub producer: MachineId,
    /// The position of its first object.
    #[n(1)]
    pub first: u64,
    /// How many objects it has.
    #[n(2)]
    pub count: u32,
    /// Its hash, which tells the sides of a fork apart.
    #[n(3)]
    pub id: BatchId,
}

impl BatchRef {
    /// The position after its last object. Saturates, since a peer can claim anything.
    pub fn end(&self) -> u64 {
        self.first.saturating_add(self.count.into())
    }

    /// The positions of its objects.
    pub fn positions(&self) -> Range<u64> {
        self.first..self.end()
    }
}

impl fmt::Display for BatchRef {
    /// For a log: enough of the hashes to find it by.
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:.12} ({} objects from machine {:.12})", self.id, self.count, self.producer)
    }
}
