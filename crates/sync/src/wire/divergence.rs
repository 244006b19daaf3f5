//! What an archive says of a fork that positions do not show.

use std::ops::Range;

use blindmesh_seal::BatchId;
use blindmesh_store::Run;
use minicbor::{Decode, Encode};

/// One of the sender's runs and a run of another archive have different objects at the same positions.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
#[rustfmt::skip]
pub struct Divergence {
    /// The sender's run.
    #[n(0)] pub own: Run,
    /// The tip of the other.
    #[n(1)] pub other: BatchId,
    /// The first position at which they differ.
    #[n(2)] pub start: u64,
    /// The position after the last that both have.
    #[n(3)] pub end: u64,
}

impl Divergence {
    pub(crate) fn positions(&self) -> Range<u64> {
        self.start..self.end
    }

    /// Which of the sender's runs it is about. That run may have grown since.
    pub(crate) fn own_among(&self, runs: &[Run]) -> Option<Run> {
        let mut grown = runs.iter().filter(|it| it.start == self.own.start && it.end > self.own.end);
        let only_grown = || grown.next().filter(|_| grown.next().is_none());
        runs.iter().find(|it| it.tip == self.own.tip).or_else(only_grown).copied()
    }
}
