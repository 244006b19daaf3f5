//! Receipts on their way back, and the producer's check of them. It trusts the courier with nothing.

use blindmesh_roster::Roster;
use blindmesh_seal::{Batch, Heads};
use bytes::Bytes;
use minicbor::{Decode, Encode};

use super::Rejection;
use crate::Receipt;
use crate::limits::COPIES;
use crate::statement::VerifiedReceipt;
use crate::wire::blob;

/// A batch, without its bodies or capsules, and archives' receipts for it.
///
/// With no receipts it is the last batch of one of its producer's runs, in case that disk was wiped or restored.
#[derive(Clone, Debug, Encode, Decode)]
pub struct Proof {
    /// The batch, as its producer signed it.
    #[cbor(n(0), with = "blob")]
    pub batch: Bytes,
    /// Each has its signer's heads.
    #[n(1)]
    pub receipts: Vec<Receipt>,
    /// How many runs its producer has, if that is too many. Only one with no receipts says so.
    #[n(2)]
    pub crowd: Option<u32>,
}

impl Proof {
    pub(super) fn new(batch: &Batch, receipts: &[VerifiedReceipt]) -> Self {
        let receipts = receipts.iter().map(|receipt| receipt.to_wire(&Heads::default())).collect();
        Self { batch: batch.bytes().clone(), receipts, crowd: None }
    }

    /// Whether fewer than three of its signers are archives still.
    pub fn lacks_signers(&self, roster: &Roster) -> bool {
        Batch::parse_trusted(roster.mesh(), self.batch.clone()).is_ok_and(|batch| {
            matches!(check_receipts(roster, &batch, self.receipts.clone()), Err(Rejection::TooFewReceipts))
        })
    }
}

/// The good receipts, one from each archive, if there are enough.
pub(crate) fn check_receipts(
    roster: &Roster,
    batch: &Batch,
    receipts: Vec<Receipt>,
) -> Result<Vec<VerifiedReceipt>, Rejection> {
    let mut good: Vec<VerifiedReceipt> = Vec::new();
    // A few spare ones are honest, when an archive was removed on the way. More are only work.
    for receipt in receipts.into_iter().take(2 * COPIES) {
        let Some(receipt) = receipt.verify(batch.id(), &Heads::default(), roster) else { continue };
        if !roster.has_caught_up_with(receipt.heads()) {
            return Err(Rejection::Withheld);
        }
        if good.iter().all(|earlier| earlier.signer() != receipt.signer()) {
            good.push(receipt);
        }
    }
    if good.len() >= COPIES { Ok(good) } else { Err(Rejection::TooFewReceipts) }
}
