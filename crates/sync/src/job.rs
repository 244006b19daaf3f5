//! Work that blocks for too long to be done while the engine is held.

use blindmesh_seal::{Batch, Note};
use blindmesh_store::{Bodies, Committed};

use crate::holder::{PartnerReceipt, RereadOutcome, Signed};
use crate::keys::NoteSource;
use crate::transfer::{Hashed, VerifiedParcel};
use crate::{ConnId, Refusal, publisher};

/// Work to be done without the engine. [`run`](Self::run) it on any thread.
pub struct Job {
    pub(crate) work: Box<dyn FnOnce() -> Outcome + Send>,
    pub(crate) effort: Effort,
    /// The connection whose frames wait for it.
    pub(crate) holds: Option<ConnId>,
}

/// The result of a [`Job`], for [`Engine::finished`](crate::Engine::finished).
pub struct Done {
    pub(crate) outcome: Outcome,
    pub(crate) holds: Option<ConnId>,
}

/// What a job takes, so that the driver can choose a thread for it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Effort {
    Brief,
    Disk,
    Long,
}

pub(crate) enum Outcome {
    VerifiedNotes(NoteSource, Result<Vec<Note>, Refusal>),
    VerifiedHandouts(crate::keys::HandoutRoute, Result<Vec<blindmesh_seal::Handout>, Refusal>),
    Committed(Committed),
    /// Whether reads that were cold are worth trying again.
    IoDone(bool),
    /// How many records the disk has now, or why it has no more.
    RosterSaved(blindmesh_store::Result<usize>),
    VerifiedParcel(Result<VerifiedParcel, Refusal>),
    Hashed(Hashed),
    Orders(crate::orders::Finished),
    PartnerReceipt(Result<PartnerReceipt, Refusal>),
    /// `None` if its signature is false.
    Answer(ConnId, Option<crate::Answer>),
    Signed(Signed),
    Reread(RereadOutcome),
    /// The bodies, if they match the batch.
    Salvaged(Batch, Option<Bodies>),
    Publisher(blindmesh_seal::Priority, publisher::Finished),
    Quorum(crate::quorum::Finished),
}

impl Job {
    /// Does the work.
    pub fn run(self) -> Done {
        Done { outcome: (self.work)(), holds: self.holds }
    }

    /// Whether it only computes, and not for long. Frames may be waiting for it in memory, so finish it
    /// before reading any more from the connection whose frames led to it.
    pub fn is_brief(&self) -> bool {
        self.effort == Effort::Brief
    }

    /// Whether receipts should not have to queue behind it.
    pub fn is_long(&self) -> bool {
        self.effort == Effort::Long
    }
}
