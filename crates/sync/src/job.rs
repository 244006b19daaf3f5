//! Work that blocks for too long to be done while the engine is held.

use std::sync::Arc;

use blindmesh_store::{Commit, Committed, Outbox, OutboxCursor, Spool, VerifiedFile};

use crate::ConnId;
use crate::aside::Sequel;
use crate::parcel::Arrival;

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
    Aside(Box<dyn FnOnce() -> Sequel + Send>),
    /// The same, but it may wait for the disk, and for long.
    Lengthy(Box<dyn FnOnce() -> Sequel + Send>),
    Commit(Commit),
    Hash(Box<Arrival>, Spool),
    Release(Arc<Outbox>, OutboxCursor),
}

pub(crate) enum Outcome {
    Aside(Sequel),
    Committed(Committed),
    Hashed(Box<Arrival>, blindmesh_store::Result<VerifiedFile>),
    Released(OutboxCursor, blindmesh_store::Result<()>),
}

impl Job {
    /// Does the work.
    pub fn run(self) -> Done {
        let outcome = match self.work {
            Work::Aside(work) | Work::Lengthy(work) => Outcome::Aside(work()),
            Work::Commit(commit) => Outcome::Committed(commit.run()),
            Work::Hash(arrival, spool) => Outcome::Hashed(arrival, spool.finish()),
            Work::Release(outbox, cursor) => Outcome::Released(cursor, outbox.release(cursor)),
        };
        Done { outcome, holds: self.holds }
    }

    /// Whether it only computes, and not for long. Frames may be waiting for it in memory, so finish it
    /// before reading any more from the connection whose frames led to it.
    pub fn is_brief(&self) -> bool {
        matches!(self.work, Work::Aside(_))
    }

    /// Whether receipts should not have to queue behind it.
    pub fn is_long(&self) -> bool {
        matches!(self.work, Work::Lengthy(_) | Work::Hash(..) | Work::Release(..))
    }
}
