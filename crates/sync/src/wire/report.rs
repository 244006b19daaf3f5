//! What a gateway says of itself when it checks in, and how archives pass that on.

use std::ops::Range;

use blindmesh_seal::{Batch, Domain, Dot, EraId, MachineId, MeshId, Signature, Signer};
use blindmesh_store::outbox::MOST_UNUSED;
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
    /// Of its `faults` and `done_before`, and of the fields below. Only a loss that is signed may stop a read.
    #[n(7)] pub signature: Option<Signature>,
    /// Where it has objects that it has not sent in their turn, and has not given up.
    #[n(8)] pub kept: Option<Span>,
    /// If its disk has followed another, and its log may not show that.
    #[n(9)] pub takeover: Option<Takeover>,
    /// If a start has left positions free that turned out to have no object.
    #[n(10)] pub unused: Option<Unused>,
    /// The last object that it has lost.
    #[n(11)] pub lost: Option<LostObject>,
    /// The last that it could not read, while it keeps any.
    #[n(12)] pub unread: Option<LostObject>,
    /// Its `faults` again, if it has any or they have just ended.
    #[n(13)] pub alarm: Option<Alarm>,
}

/// A producer's word on its alerts. They stand until it has signed another with a greater number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[rustfmt::skip]
pub struct Alarm {
    /// That number.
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

    /// Whether that has a greater number, and leaves out one of these alerts.
    pub(crate) fn is_ended_by(&self, later: &Self) -> bool {
        self.serial < later.serial && self.faults.iter().any(|fault| !later.faults.contains(fault))
    }

    /// One field, which nothing else in its domain has.
    fn signed_bytes(serial: u64, faults: Faults) -> Vec<u8> {
        minicbor::to_vec([(serial, faults)]).expect("a Vec takes any write")
    }
}

/// A producer's word that it has lost an object, or could not read it. That stays true, so it has a signature of its own,
/// and outlasts its report.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[rustfmt::skip]
pub struct LostObject {
    /// Its position in the log.
    #[n(0)] pub position: u64,
    /// What its life had saved before it, at least.
    #[n(1)] pub after: Dot,
    /// Whether it had not given the object up.
    #[n(2)] pub is_kept: bool,
    /// Of those three.
    #[n(3)] pub signature: Signature,
}

impl LostObject {
    pub(crate) fn sign(signer: &Signer, (position, after): (u64, Dot), is_kept: bool) -> Self {
        let signature = signer.sign(Domain::Loss, &Self::signed_bytes(position, after, is_kept));
        Self { position, after, is_kept, signature }
    }

    pub(crate) fn is_signed_by(&self, mesh: MeshId, author: MachineId) -> bool {
        let bytes = Self::signed_bytes(self.position, self.after, self.is_kept);
        self.signature.verify(mesh, author, Domain::Loss, &bytes).is_ok()
    }

    /// What a life names if its disk had heard of this.
    pub fn news(&self) -> Dot {
        Dot::of_loss(self.after.life, self.position)
    }

    /// Whether this batch has the object itself, and not what another copy of the disk saved in its place.
    pub fn is_in(&self, batch: &Batch) -> bool {
        (batch.first()..batch.end()).contains(&self.position)
            && batch.dot().life == self.after.life
            && u64::from(batch.first_link()) + (self.position - batch.first()) >= self.after.end.into()
    }

    /// Three fields, which the troubles of a report never have.
    fn signed_bytes(position: u64, after: Dot, is_kept: bool) -> Vec<u8> {
        minicbor::to_vec((position, (after.life, after.end), is_kept)).expect("a Vec takes any write")
    }
}

/// Gaps in a log that hide nothing. Those that are not needed are empty.
pub type Unused = [Span; MOST_UNUSED];

/// Positions in a log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[rustfmt::skip]
pub struct Span {
    /// The first.
    #[n(0)] pub start: u64,
    /// The one after the last.
    #[n(1)] pub end: u64,
}

impl Span {
    /// Whether it has any of these.
    pub fn overlaps(&self, positions: &Range<u64>) -> bool {
        self.start.max(positions.start) < self.end.min(positions.end)
    }
}

impl From<Range<u64>> for Span {
    fn from(Range { start, end }: Range<u64>) -> Self {
        Self { start, end }
    }
}

/// A disk's word that it will fill no hole that an earlier era left, but with what it has waiting.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[rustfmt::skip]
pub struct Takeover {
    /// The era that it has begun.
    #[n(0)] pub era: EraId,
    /// All that it has yet to replicate lies here.
    #[n(1)] pub waiting: Span,
}

impl Report {
    /// The same, with its author's signature.
    pub fn signed(self, signer: &Signer) -> Self {
        Self { signature: Some(signer.sign(Domain::Loss, &self.troubles())), ..self }
    }

    pub(crate) fn lost_objects(self) -> impl Iterator<Item = LostObject> {
        self.lost.into_iter().chain(self.unread)
    }

    /// Whether it bears on the holes in its author's log.
    pub(crate) fn tells_of_holes(&self) -> bool {
        self.of_holes() != (None, None, None, None)
    }

    pub(crate) fn of_holes(&self) -> (Option<u64>, Option<Span>, Option<Takeover>, Option<Unused>) {
        (self.done_before, self.kept, self.takeover, self.unused)
    }

    /// The same, less any signature that is not this author's, and less what counts only with one.
    pub(crate) fn checked(self, mesh: MeshId, author: MachineId) -> Self {
        let is_good = |it: &Signature| it.verify(mesh, author, Domain::Loss, &self.troubles()).is_ok();
        match self.signature.filter(is_good) {
            Some(_) => self,
            None => Self { signature: None, kept: None, takeover: None, unused: None, ..self },
        }
    }

    fn troubles(&self) -> Vec<u8> {
        // Earlier builds sign and check the shorter form.
        let bytes = match self.of_holes() {
            (done_before, None, None, None) => minicbor::to_vec((self.faults, done_before)),
            (done, kept, takeover, None) => minicbor::to_vec((self.faults, done, kept, takeover)),
            (done, kept, takeover, unused) => minicbor::to_vec((self.faults, done, kept, takeover, unused)),
        };
        bytes.expect("a Vec takes any write")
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
    /// If it stands for no visit, but only passes this on.
    #[n(6)] pub lost: Option<LostObject>,
    /// The same.
    #[n(7)] pub alarm: Option<Alarm>,
}

impl RelayedReport {
    /// Earlier builds take it for a silent visit, before all others.
    fn of_no_visit(gateway: MachineId) -> Self {
        let (report, age_ms, heard_by, signature, lost, alarm) = Default::default();
        Self { gateway, report, age_ms, stamp_ms: 0, heard_by, signature, lost, alarm }
    }

    pub(crate) fn of_lost(gateway: MachineId, lost: LostObject) -> Self {
        Self { lost: Some(lost), ..Self::of_no_visit(gateway) }
    }

    pub(crate) fn of_alarm(gateway: MachineId, alarm: Alarm) -> Self {
        Self { alarm: Some(alarm), ..Self::of_no_visit(gateway) }
    }

    /// From a courier's file. The archive that is told of it stamps it.
    pub(crate) fn carried(gateway: MachineId, report: Report) -> Self {
        Self { report: Some(report), ..Self::of_no_visit(gateway) }
    }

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

    /// Its report, if that tells of holes and the gateway has signed it.
    pub(crate) fn word_on_holes(&self) -> Option<Report> {
        self.report.filter(|report| self.is_gateways_word() && report.tells_of_holes())
    }

    fn signed_bytes(&self) -> Vec<u8> {
        let troubles = self.report.unwrap_or_default().troubles();
        [&self.gateway.as_bytes()[..], &self.stamp_ms.to_le_bytes(), &troubles].concat()
    }
}
