//! What a gateway says of itself when it checks in, and how archives pass that on.

use std::ops::Range;

use blindmesh_seal::MachineId;
use minicbor::{Decode, Encode};

use crate::Faults;

/// How a gateway is. It has numbers only, so no file's name can leave in it. Sizes are in units of 1,000
/// bytes, which keeps them short on the radio.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
#[rustfmt::skip]
pub struct Report {
    /// Its alerts.
    #[n(0)] pub faults: Faults,
    /// How long ago it last saved an object, unless that was before it started.
    #[n(1)] pub saved_ago_s: Option<u32>,
    /// What its link has cost this month.
    #[n(2)] pub spent_kb: u32,
    /// What compression has spared its link this month.
    #[n(3)] pub spared_kb: u32,
    /// What it has yet to replicate.
    #[n(4)] pub backlog: Option<Backlog>,
    /// Its monthly budget.
    #[n(5)] pub budget_kb: Option<u32>,
    /// If its outbox has ever lost anything: the position before which it has nothing left to send.
    #[n(6)] pub done_before: Option<u64>,
}

/// The objects in an outbox. They are given by position, so that a reader of the report can see them
/// arrive, and the gateway need not say that they have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[rustfmt::skip]
pub struct Backlog {
    /// The position of the first.
    #[n(0)] pub first: u64,
    /// How many there are.
    #[n(1)] pub objects: u32,
    /// Their size, all together.
    #[n(2)] pub size_kb: u32,
}

impl Backlog {
    /// Their positions.
    pub fn positions(&self) -> Range<u64> {
        self.first..self.first.saturating_add(self.objects.into())
    }
}

/// A gateway's visit, as an archive passes it on.
#[derive(Clone, Copy, Debug, Encode, Decode)]
#[rustfmt::skip]
pub struct RelayedReport {
    /// Who made it.
    #[n(0)] pub gateway: MachineId,
    /// What it said, unless all was well and nothing was new.
    #[n(1)] pub report: Option<Report>,
    /// How long ago, unless a restart has made the sender lose count.
    #[n(2)] pub age_ms: Option<u64>,
    /// Orders the gateway's visits. It is the time since 2020, by the fastest clock of an archive that it has visited.
    #[n(3)] pub stamp_ms: u64,
}
