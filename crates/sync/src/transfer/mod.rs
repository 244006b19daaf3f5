//! Moving a batch and its bodies over a connection, as a *parcel*: `Offer`, `Data`..., `Capsule`, `Batch`.
//!
//! The batch comes last, because it holds the page, and a page must follow its bodies. Until then the
//! bytes are unverified, and wait in memory or in a spool file.
//!
//! `receive`, `staging` and `spooler` take the bytes in, and `accept` checks and stores them. `push` puts first copies
//! in a `queue`, and `send` reads parcels out of the store. `forward` passes on what is still arriving, and `duplicates` turns away what is
//! arriving already. `parking` keeps bodies whose batches have to wait.
//! `handover` fetches the start of an upload that was cut elsewhere.

mod accept;
mod duplicates;
mod forward;
mod handover;
mod parking;
mod push;
mod queue;
mod receive;
mod send;
mod spooler;
mod staging;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

pub(crate) use self::duplicates::LEAST_BYTES_PER_S;
pub(crate) use self::push::{Outline, Overtaken};
pub(crate) use self::send::UNASKED_BYTES;
use accept::Arrival;
pub(crate) use accept::{Hashed, Stored, VerifiedParcel};
use blindmesh_seal::{Batch, BatchRef, LARGE_OBJECT_BYTES};
use blindmesh_store::Bodies;
use receive::Inbound;
use send::Outbound;
pub(crate) use send::ResumePoint;
use spooler::Spooler;
use staging::Staging;

use crate::cx::Cx;
use crate::wire::Contents;
use crate::{ConnId, Now};

/// This part's right to write to the store.
pub(crate) struct Writes(());
const WRITES: Writes = Writes(());

/// The parcels that are arriving and leaving. A connection has an entry once it has carried one.
pub(crate) struct Transfer {
    inbound: BTreeMap<ConnId, Inbound>,
    outbound: BTreeMap<ConnId, Outbound>,
    staging: Staging,
    spooler: Spooler,
    /// Parcels that cannot be stored until the disk has been read, and how long they may wait.
    cold: Vec<(Arrival, Bodies, Now)>,
    /// The same for batches that partners have pulled.
    cold_pulls: BTreeMap<(ConnId, BatchRef), Now>,
    /// The size of the last upload that there was no room for, and when it was offered.
    turned_away: Option<(u64, Now)>,
    /// All that publishers have ever uploaded.
    uploaded_bytes: u64,
    /// First copies fill our line, so nothing is forwarded.
    is_crowded: bool,
}

impl Transfer {
    /// `store` is asked which large objects had begun to arrive before the restart.
    pub fn new(store: &blindmesh_store::Store) -> Self {
        let (inbound, outbound, spooler, cold, cold_pulls, turned_away, uploaded_bytes, is_crowded) =
            Default::default();
        Self {
            inbound,
            outbound,
            staging: Staging::new(store.spools()),
            spooler,
            cold,
            cold_pulls,
            turned_away,
            uploaded_bytes,
            is_crowded,
        }
    }

    /// Goes on with whatever was waiting for the disk.
    pub fn on_warmed(&mut self, cx: &mut Cx) {
        self.store_cold_parcels(cx);
        self.serve_cold_pulls(cx);
        self.retry(cx);
    }

    /// Keeps what had arrived of the connection's parcels, for their senders to resume from.
    pub fn on_closed(&mut self, conn: ConnId) {
        if let Some(Inbound { lanes, parking, .. }) = self.inbound.remove(&conn) {
            let unfinished = parking.parcels.into_iter().chain(lanes.into_iter().flatten());
            unfinished.for_each(|staged| self.staging.keep(staged));
        }
        self.outbound.remove(&conn);
    }
}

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

    /// Whether its size suits its kind.
    fn is_well_formed(self) -> bool {
        matches!(self, Self::Large { .. }) == (self.size() > LARGE_OBJECT_BYTES)
    }

    /// What a `Resume` calls it.
    pub(crate) fn resume_key(self) -> Self {
        match self {
            Self::Large { id, .. } => Self::Large { id, size: 0 },
            small => small,
        }
    }
}
