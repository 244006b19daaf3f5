//! What a gateway says of itself when it checks in, and how archives pass that on.

use std::ops::Range;

use blindmesh_seal::{Domain, MachineId, MeshId, Signature, Signer};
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
    /// Of its `faults` and `done_before`. Only a loss that is signed may stop a read.
    #[n(7)] pub signature: Option<Signature>,
}

impl Report {
    /// The same, with its author's signature.
    pub fn signed(self, signer: &Signer) -> Self {
        Self { signature: Some(signer.sign(Domain::Loss, &self.troubles())), ..self }
    }

    /// The same, less any signature that is not this author's.
    pub(crate) fn checked(self, mesh: MeshId, author: MachineId) -> Self {
        let is_good = |it: &Signature| it.verify(mesh, author, Domain::Loss, &self.troubles()).is_ok();
        Self { signature: self.signature.filter(is_good), ..self }
    }

    fn troubles(&self) -> Vec<u8> {
        minicbor::to_vec((self.faults, self.done_before)).expect("a Vec takes any write")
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
    /// On whose word it rests, if it tells of trouble or came by courier.
    #[n(4)] pub heard_by: Option<MachineId>,
    /// That machine's, of the gateway, the stamp and the trouble.
    #[n(5)] pub signature: Option<Signature>,
}

impl RelayedReport {
    /// The same, on this machine's word.
    pub(crate) fn vouched_for(self, signer: &Signer) -> Self {
        let signature = Some(signer.sign(Domain::Heard, &self.signed_bytes()));
        Self { heard_by: Some(signer.id()), signature, ..self }
    }

    /// The machine that has signed for it.
    pub(crate) fn voucher(&self, mesh: MeshId) -> Option<MachineId> {
        let (voucher, signature) = self.heard_by.zip(self.signature)?;
        signature.verify(mesh, voucher, Domain::Heard, &self.signed_bytes()).is_ok().then_some(voucher)
    }

    /// Whether it would raise an alert, or cast doubt on a read.
    pub(crate) fn tells_of_trouble(&self) -> bool {
        self.report.is_some_and(|report| !report.faults.is_empty() || report.done_before.is_some())
    }

    /// Whether the gateway has signed it, once that has been [checked](Report::checked).
    pub(crate) fn is_gateways_word(&self) -> bool {
        self.report.is_some_and(|report| report.signature.is_some())
    }

    /// Its `done_before`, if the gateway has signed that.
    pub(crate) fn signed_loss(&self) -> Option<u64> {
        self.report.filter(|_| self.is_gateways_word())?.done_before
    }

    fn signed_bytes(&self) -> Vec<u8> {
        let troubles = self.report.unwrap_or_default().troubles();
        [&self.gateway.as_bytes()[..], &self.stamp_ms.to_le_bytes(), &troubles].concat()
    }
}
