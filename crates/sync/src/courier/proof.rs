//! Receipts on their way back, and the producer's check of them. It trusts the courier with nothing.

use blindmesh_seal::{Batch, Heads, MachineId};
use bytes::Bytes;
use minicbor::{Decode, Encode};

use super::Fault;
use crate::limits::COPIES;
use crate::statement::VerifiedReceipt;
use crate::wire::blob;
use crate::{Engine, Now, Receipt};

/// A batch, without its bodies or capsules, and archives' receipts for it.
#[derive(Clone, Debug, Encode, Decode)]
pub struct Proof {
    /// The batch, as its producer signed it.
    #[cbor(n(0), with = "blob")]
    pub batch: Bytes,
    /// Each has its signer's heads.
    #[n(1)]
    pub receipts: Vec<Receipt>,
}

impl Proof {
    pub(super) fn new(batch: &Batch, receipts: &[VerifiedReceipt]) -> Self {
        let receipts = receipts.iter().map(|receipt| receipt.to_wire(&Heads::default())).collect();
        Self { batch: batch.bytes().clone(), receipts }
    }
}

impl Engine {
    /// Whether this is our own batch, at positions that still wait in the outbox.
    fn awaits_receipts_for(&self, batch: &Batch) -> bool {
        let waiting = self.unlanded();
        batch.producer() == self.me() && waiting.start < batch.end() && batch.first() < waiting.end
    }

    /// Lets go of the objects that three receipts show to be replicated, and says how many they were.
    pub fn take_receipts(&mut self, now: Now, batch: &Batch, receipts: Vec<Receipt>) -> Result<u64, Fault> {
        self.now = now;
        if !self.awaits_receipts_for(batch) {
            return Ok(0);
        }
        let holders = self.signers_of(batch, receipts)?;
        Some(self.land_exported(batch, &holders)).filter(|&landed| landed > 0).ok_or(Fault::OutOfTurn)
    }

    fn signers_of(&self, batch: &Batch, receipts: Vec<Receipt>) -> Result<Vec<MachineId>, Fault> {
        let mut holders = Vec::new();
        // A few spare ones are honest, when an archive was removed on the way. More are only work.
        for receipt in receipts.into_iter().take(2 * COPIES) {
            let Some(receipt) = receipt.verify(batch.id(), &Heads::default(), &self.roster) else { continue };
            if !self.roster.knows(receipt.heads()) {
                return Err(Fault::Withheld);
            }
            if !holders.contains(&receipt.signer()) {
                holders.push(receipt.signer());
            }
        }
        if holders.len() >= COPIES { Ok(holders) } else { Err(Fault::TooFewReceipts) }
    }
}
