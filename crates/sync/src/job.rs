//! Work that blocks for too long to be done while the engine is held.

use blindmesh_store::{Commit, Committed, QueuedIo};

use crate::follower::{FinishSalvage, Salvaged};
use crate::holder::{PartnerReceipt, Reread, RereadOutcome, SignReceipts, Signed, VerifyReceipt};
use crate::keys::{VerifiedNotes, VerifyNotes};
use crate::membership::{RosterSave, RosterSaved};
use crate::transfer::{HashLarge, Hashed, VerifiedParcel, VerifyParcel};
use crate::{ConnId, Refusal, publisher};

/// Work to be done without the engine. [`run`](Self::run) it on any thread.
pub struct Job {
    pub(crate) work: Work,
    /// The connection whose frames wait for it.
    pub(crate) holds: Option<ConnId>,
}

/// The result of a [`Job`], for [`Engine::finished`](crate::Engine::finished).
pub struct Done {
    pub(crate) outcome: Outcome,
    pub(crate) holds: Option<ConnId>,
}

pub(crate) enum Work {
    VerifyNotes(VerifyNotes),
    Commit(Commit),
    QueuedIo(QueuedIo),
    SaveRoster(RosterSave),
    VerifyParcel(VerifyParcel),
    HashLarge(HashLarge),
    VerifyReceipt(VerifyReceipt),
    SignReceipts(SignReceipts),
    Reread(Reread),
    FinishSalvage(FinishSalvage),
    Publisher(publisher::Task),
}

pub(crate) enum Outcome {
    VerifiedNotes(VerifiedNotes),
    Committed(Committed),
    /// Whether reads that were cold are worth trying again.
    IoDone(bool),
    RosterSaved(RosterSaved),
    VerifiedParcel(Result<VerifiedParcel, Refusal>),
    Hashed(Hashed),
    PartnerReceipt(Result<PartnerReceipt, Refusal>),
    Signed(Signed),
    Reread(RereadOutcome),
    Salvaged(Salvaged),
    Publisher(publisher::Finished),
}

impl Job {
    /// Does the work.
    pub fn run(self) -> Done {
        let outcome = match self.work {
            Work::VerifyNotes(job) => Outcome::VerifiedNotes(job.run()),
            Work::Commit(commit) => Outcome::Committed(commit.run()),
            Work::QueuedIo(io) => Outcome::IoDone(io.run()),
            Work::SaveRoster(save) => Outcome::RosterSaved(save.run()),
            Work::VerifyParcel(job) => Outcome::VerifiedParcel(job.run()),
            Work::HashLarge(job) => Outcome::Hashed(job.run()),
            Work::VerifyReceipt(job) => Outcome::PartnerReceipt(job.run()),
            Work::SignReceipts(job) => Outcome::Signed(job.run()),
            Work::Reread(job) => Outcome::Reread(job.run()),
            Work::FinishSalvage(job) => Outcome::Salvaged(job.run()),
            Work::Publisher(task) => Outcome::Publisher(task.run()),
        };
        Done { outcome, holds: self.holds }
    }

    /// Whether it only computes, and not for long. Frames may be waiting for it in memory, so finish it
    /// before reading any more from the connection whose frames led to it.
    pub fn is_brief(&self) -> bool {
        matches!(
            self.work,
            Work::VerifyNotes(_) | Work::VerifyParcel(_) | Work::VerifyReceipt(_) | Work::SignReceipts(_)
        )
    }

    /// Whether receipts should not have to queue behind it.
    pub fn is_long(&self) -> bool {
        matches!(
            self.work,
            Work::Reread(_)
                | Work::FinishSalvage(_)
                | Work::HashLarge(_)
                | Work::Publisher(publisher::Task::Release { .. })
        )
    }
}
