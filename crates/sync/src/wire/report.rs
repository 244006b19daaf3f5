//! What a gateway says of itself when it checks in, and how archives pass that on.

use std::ops::Range;

use blindmesh_seal::{Domain, MachineId, MeshId, Priority, Signature, Signer};
use blindmesh_store::Run;
use minicbor::{Decode, Encode};

use crate::Faults;

/// A gateway's figures. They are numbers only, so no file's name can leave in them. Sizes are in units of 1,000
/// bytes, which keeps them short on the radio. No rule rests on them, so they are not signed.
///
/// Stored reports may have the fields that are left out here: see [`earlier_losses`](crate::earlier_losses).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
#[rustfmt::skip]
pub struct Report {
    /// How long ago it last saved an object, unless that was before it started.
    #[n(1)] pub saved_ago_s: Option<u32>,
    /// What its link has cost this month.
    #[n(2)] pub spent_kb: u32,
    /// What compression has spared its link this month.
    #[n(3)] pub spared_kb: u32,
    /// What it has yet to replicate of its normal log.
    #[n(4)] pub backlog: Option<Backlog>,
    /// Its monthly budget.
    #[n(5)] pub budget_kb: Option<u32>,
    /// Its alerts, if it has any or they have just ended.
    #[n(13)] pub alarm: Option<Alarm>,
    /// What it has yet to replicate of low priority.
    #[n(14)] pub low: Option<Backlog>,
    /// What it holds back.
    #[n(15)] pub held_back: Option<Backlog>,
    /// What it has yet to replicate of high priority.
    #[n(16)] pub high: Option<Backlog>,
}

impl Report {
    /// What it has yet to replicate, of each log.
    pub fn backlogs(&self) -> impl Iterator<Item = Backlog> + use<> {
        [self.high, self.backlog, self.low, self.held_back].into_iter().flatten()
    }

    /// Marks each backlog of which the visitor has yet to sign a position that one of these runs has.
    pub(crate) fn note_forks(&mut self, signed_end: impl Fn(Priority) -> u64, runs: &[Run]) {
        for backlog in
            [&mut self.high, &mut self.backlog, &mut self.low, &mut self.held_back].into_iter().flatten()
        {
            let Range { start, end } = backlog.positions();
            let unsigned = start.max(signed_end(Priority::at(start)));
            backlog.is_forked =
                runs.iter().any(|run| unsigned.max(run.start) < end.min(run.end)).then_some(true);
        }
    }
}

/// A producer's health: its signed word on its alerts. Of all that it has signed, the one with the greatest serial stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[rustfmt::skip]
pub struct Alarm {
    /// It grows at each change.
    #[n(0)] pub serial: u64,
    /// The alerts, which may be none.
    #[n(1)] pub faults: Faults,
    /// Of those two.
    #[n(2)] pub signature: Signature,
}

impl Alarm {
    pub(crate) fn sign(signer: &Signer, serial: u64, faults: Faults) -> Self {
        Self { serial, faults, signature: signer.sign(Domain::Loss, &Self::signed_bytes(serial, faults)) }
    }

    pub(crate) fn is_signed_by(&self, mesh: MeshId, author: MachineId) -> bool {
        let bytes = Self::signed_bytes(self.serial, self.faults);
        self.signature.verify(mesh, author, Domain::Loss, &bytes).is_ok()
    }

    /// The greater stands. Two disks may choose one serial.
    pub(crate) fn rank(&self) -> (u64, Faults) {
        (self.serial, self.faults)
    }

    /// One field, which nothing else in its domain has.
    fn signed_bytes(serial: u64, faults: Faults) -> Vec<u8> {
        minicbor::to_vec([(serial, faults)]).expect("a Vec takes any write")
    }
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
    /// The archive that is visited sets this if another disk has sent objects in their place. No run then shows their arrival.
    #[n(3)] pub is_forked: Option<bool>,
}

impl Backlog {
    /// Their positions.
    pub fn positions(&self) -> Range<u64> {
        self.first..self.first.saturating_add(self.objects.into())
    }

    /// Those of them that have not been seen to arrive.
    pub(crate) fn unlisted(&self, listed: &rangemap::RangeSet<u64>) -> Vec<Range<u64>> {
        let all = Some(self.positions()).filter(|it| !it.is_empty());
        if self.is_forked == Some(true) {
            Vec::from_iter(all)
        } else {
            all.iter().flat_map(|it| listed.gaps(it)).collect()
        }
    }
}

/// A gateway's visit or its alarm, as an archive passes it on.
#[derive(Clone, Copy, Debug, Encode, Decode)]
#[rustfmt::skip]
pub struct RelayedReport {
    /// Whose it is.
    #[n(0)] pub gateway: MachineId,
    /// The figures that it gave at a visit, unless nothing was new.
    #[n(1)] pub report: Option<Report>,
    /// How long ago that was, unless a restart has made the sender lose count.
    #[n(2)] pub age_ms: Option<u64>,
    /// If it stands for no visit, but only passes this on.
    #[n(7)] pub alarm: Option<Alarm>,
    /// The same, for the position after the objects that an earlier release reported lost, with no signature.
    #[n(8)] pub unsigned_loss: Option<u64>,
}

impl RelayedReport {
    pub(crate) fn of_alarm(gateway: MachineId, alarm: Alarm) -> Self {
        Self { gateway, report: None, age_ms: None, alarm: Some(alarm), unsigned_loss: None }
    }

    pub(crate) fn of_loss(gateway: MachineId, end: u64) -> Self {
        Self { gateway, report: None, age_ms: None, alarm: None, unsigned_loss: Some(end) }
    }
}
