//! Getting three receipts for batches that a courier brought.
//!
//! An archive stores each and relays it, as for a publisher. Any other member sends it to an archive
//! among its own, and keeps none of it.

use std::collections::BTreeMap;

use blindmesh_seal::{Batch, BatchId, BatchRef};

use super::Proof;
use super::announcing::{Announcing, Gathered};
use crate::cx::Cx;
use crate::limits::{COPIES, DELIVERIES, DELIVERY_BYTES};
use crate::statement::VerifiedReceipt;
use crate::{ConnId, Event, Receipt};

#[derive(Default)]
pub(crate) struct Deliveries {
    open: BTreeMap<BatchId, Batch>,
    proofs: Vec<(BatchRef, Proof)>,
    pub announcing: Announcing,
    pub gathered: Gathered,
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

impl Deliveries {
    /// False if it is under way already.
    pub fn begin(&mut self, batch: &Batch) -> bool {
        self.open.insert(batch.id(), batch.clone()).is_none()
    }

    /// `is_ready` if whoever carries them out can take another.
    pub fn underway(&mut self, is_ready: bool, sent: u64) -> Underway {
        let bytes = self.open.values().map(|batch| batch.body_bytes().max(1)).sum();
        let has_room = is_ready && self.open.len() < DELIVERIES && bytes < DELIVERY_BYTES;
        Underway { proofs: std::mem::take(&mut self.proofs), bytes, sent, has_room }
    }

    /// Returns those that were open.
    pub fn abandon(&mut self) -> Vec<BatchId> {
        (self.proofs, self.announcing) = Default::default();
        std::mem::take(&mut self.open).into_keys().collect()
    }

    pub fn on_announced(&mut self, cx: &mut Cx, conn: ConnId, prefix: u64, signatures: Vec<Receipt>) {
        if let Some(announced) = self.announcing.on_announced(cx, conn, prefix, signatures) {
            self.gathered.add(cx, announced);
        }
    }

    /// A delivery has ended, with enough receipts or not.
    pub fn on_ended(&mut self, cx: &mut Cx, id: BatchId, receipts: &[VerifiedReceipt]) {
        let Some(batch) = self.open.remove(&id) else { return };
        if receipts.len() >= COPIES {
            self.announcing.on_delivered(cx, &batch, receipts);
            self.proofs.push((batch.reference(), Proof::new(&batch, receipts)));
        }
        cx.emit(Event::Delivered);
    }
}
