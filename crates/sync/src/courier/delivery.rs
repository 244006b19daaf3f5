//! Getting three receipts for batches that a courier brought.
//!
//! An archive stores each and relays it, as for a publisher. Any other member sends it to an archive
//! among its own, and keeps none of it.

use std::collections::BTreeMap;

use blindmesh_roster::Role;
use blindmesh_seal::{Batch, BatchId, BatchRef};
use blindmesh_store::{Bodies, CutBodies};

use super::{Cargo, Proof};
use crate::cx::cx;
use crate::limits::{COPIES, DELIVERIES, DELIVERY_BYTES};
use crate::parcels::holder_view;
use crate::statement::VerifiedReceipt;
use crate::{Engine, Event, Now};

#[derive(Default)]
pub(crate) struct Deliveries {
    open: BTreeMap<BatchId, Batch>,
    proofs: Vec<(BatchRef, Proof)>,
}

/// How the deliveries stand.
pub struct Underway {
    /// Those that were completed since this was last asked.
    pub proofs: Vec<(BatchRef, Proof)>,
    /// The bodies of those that are still open. It is zero only if none is.
    pub bytes: u64,
    /// How much of that has gone to an archive.
    pub sent: u64,
    /// Whether another may begin.
    pub has_room: bool,
}

impl Engine {
    /// Begins a delivery. Wait for [`Underway::has_room`] first. One that is refused just yields no proof.
    pub fn deliver(&mut self, now: Now, cargo: Cargo) {
        self.now = now;
        let batch = cargo.batch.clone();
        if self.deliveries.open.insert(batch.id(), batch.clone()).is_some() {
            return;
        }
        if self.role != Role::Archive {
            self.publisher.take_cargo(cx!(self), cargo);
        } else if self.store_cargo(cargo).is_some() {
            self.holder.start_relay(
                cx!(self),
                holder_view!(self),
                None,
                batch.reference(),
                batch.body_bytes(),
            );
        } else {
            self.on_delivered(batch.id(), &[]);
        }
    }

    /// Says how the deliveries stand. [`Event::Delivered`] is a reason to ask again.
    pub fn underway(&mut self) -> Underway {
        let bytes = self.deliveries.open.values().map(Batch::body_bytes).sum();
        let is_ready =
            if self.role == Role::Archive { self.has_quorum() } else { self.publisher.has_room_for_cargo() };
        Underway {
            proofs: std::mem::take(&mut self.deliveries.proofs),
            bytes,
            sent: self.publisher.cargo_sent(),
            has_room: is_ready && self.deliveries.open.len() < DELIVERIES && bytes < DELIVERY_BYTES,
        }
    }

    /// Gives up on those that are open.
    pub fn abandon_deliveries(&mut self, now: Now) {
        self.now = now;
        let abandoned = std::mem::take(&mut self.deliveries);
        if !abandoned.open.is_empty() {
            abandoned.open.into_keys().for_each(|id| self.holder.end_relay(cx!(self), id, None));
            self.publisher.drop_cargo(cx!(self));
        }
    }

    /// A delivery has ended, with enough receipts or not.
    pub(crate) fn on_delivered(&mut self, id: BatchId, receipts: &[VerifiedReceipt]) {
        let Some(batch) = self.deliveries.open.remove(&id) else { return };
        if receipts.len() >= COPIES {
            self.deliveries.proofs.push((batch.reference(), Proof::new(&batch, receipts)));
        }
        self.emit(Event::Delivered);
    }

    fn store_cargo(&mut self, Cargo { batch, capsule, cover, bodies }: Cargo) -> Option<()> {
        self.will_take(&batch).then_some(())?;
        for capsule in std::iter::once(&capsule).chain(&cover) {
            self.keys.take_capsule(cx!(self), capsule, Vec::new()).ok()?;
        }
        let bodies = match bodies {
            CutBodies::Small(bytes) => Bodies::Small(batch.check_bodies(bytes).ok()?),
            CutBodies::Large(file) => Bodies::Large(file.into_verified()),
        };
        self.store
            .put_afresh(&batch, &bodies)
            .inspect_err(|error| tracing::warn!(%error, "a batch could not be stored"))
            .ok()?;
        batch.capsules().all(|id| self.store.has_capsule(&id)).then_some(())
    }
}
