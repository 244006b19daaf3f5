//! Moving a batch and its bodies over a connection: `Offer`, `Data`..., `Capsule`, `Batch`.
//!
//! The batch comes last, because it holds the page, and a page must follow its bodies. Until then the
//! bytes are unverified, and wait in memory or in a spool file.

mod accept;
mod forward;
mod precedence;
mod receive;
mod send;
mod staging;

pub(crate) use accept::Arrival;
use blindmesh_seal::Batch;
pub(crate) use precedence::Precedence;
pub(crate) use receive::Inbound;
pub(crate) use send::{Outbound, ResumePoint};
pub(crate) use staging::Staging;

use crate::wire::{Contents, Lane};

impl Contents {
    pub(crate) fn of(batch: &Batch) -> Self {
        match batch.items().next().filter(|_| batch.is_large()) {
            Some(item) => Self::Large { id: item.id, size: item.size },
            None => Self::Small { first: batch.first(), size: batch.body_bytes() },
        }
    }

    pub(crate) fn size(self) -> u64 {
        let (Self::Small { size, .. } | Self::Large { size, .. }) = self;
        size
    }

    /// The lane in which it goes to its first three archives.
    pub(crate) fn urgent_lane(self) -> Lane {
        match self {
            Self::Small { .. } => Lane::Urgent,
            Self::Large { .. } => Lane::UrgentLarge,
        }
    }

    /// What a `Resume` calls it.
    fn resume_key(self) -> Self {
        match self {
            Self::Large { id, .. } => Self::Large { id, size: 0 },
            small => small,
        }
    }
}
