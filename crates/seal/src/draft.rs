//! A batch before it is signed, which happens only at the moment that it leaves.

use crate::{
    AccessRecord, Batch, BatchId, CapsuleId, Chain, Domain, Item, ObjectId, Signature, Signer,
    batch::{HAS_COVER, HAS_PREV},
    layout::{PREAMBLE, flag, put_u16, put_varint, varint_len},
    planted,
};

/// The most that a batch has besides its items: the header with `prev` and a cover, and the signature.
pub const BATCH_OVERHEAD_BYTES: usize = 79 + 32 + 34 + Signature::BYTES;

/// An [`Item`] that is not in a batch.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OwnedItem {
    /// The hash of the object's ciphertext.
    pub id: ObjectId,
    /// The length of its ciphertext.
    pub size: u64,
    /// Its sealed label.
    pub label: Vec<u8>,
}

impl OwnedItem {
    /// The same item, borrowed.
    pub fn as_item(&self) -> Item<'_> {
        Item { id: self.id, size: self.size, label: &self.label }
    }

    /// What it adds to a batch's length, access record included.
    pub fn batch_bytes(&self) -> usize {
        32 + AccessRecord::BYTES
            + varint_len(self.size)
            + varint_len(self.label.len() as u64)
            + self.label.len()
    }
}

/// Objects at consecutive positions, wrapped by consecutive links of one chain.
#[derive(Clone, Debug)]
pub struct Draft {
    /// The first object's position.
    pub first: u64,
    /// The chain's capsule.
    pub capsule: CapsuleId,
    /// The link that wrapped the first object's key.
    pub first_link: u32,
    /// The objects.
    pub items: Vec<OwnedItem>,
    /// An access record for each.
    pub records: Vec<AccessRecord>,
}

impl Draft {
    /// Signs the batch. A `cover` seals the records a second time, under its next link, so that a
    /// reader needs both capsules' seeds.
    ///
    /// # Panics
    /// If the draft breaks a bound of the format. Whoever cuts a draft keeps within them.
    pub fn sign(&self, signer: &Signer, prev: Option<BatchId>, cover: Option<&mut Chain>) -> Batch {
        let items_len: usize = self.items.iter().map(OwnedItem::batch_bytes).sum();
        let mut out = Vec::with_capacity(BATCH_OVERHEAD_BYTES + items_len);
        out.extend_from_slice(&PREAMBLE);
        out.push(flag(HAS_PREV, prev.is_some()) | flag(HAS_COVER, cover.is_some()));
        out.extend_from_slice(signer.id().as_bytes());
        out.extend_from_slice(&self.first.to_le_bytes());
        put_u16(&mut out, self.items.len());
        out.extend_from_slice(self.capsule.as_bytes());
        put_u16(&mut out, self.first_link);
        out.extend(prev.iter().flat_map(BatchId::as_bytes));
        let covered = cover.map(|chain| {
            let (number, covered) = chain.use_link(|link| {
                let entries = self.items.iter().zip(&self.records);
                Vec::from_iter(entries.map(|(item, record)| link.mask_record(&item.id, record)))
            });
            out.extend_from_slice(chain.capsule().id().as_bytes());
            put_u16(&mut out, number);
            covered
        });
        for (item, record) in self.items.iter().zip(covered.as_ref().unwrap_or(&self.records)) {
            put_entry(&mut out, item, record);
        }

        let digest = Domain::Batch.digest(signer.mesh(), &out);
        let signed = if planted::active("forge-signature") { [0; 32] } else { digest };
        out.extend_from_slice(signer.sign_digest(&signed).as_bytes());
        Batch::parse(BatchId::from_bytes(digest), out.into()).expect("a draft keeps within a batch's bounds")
    }
}

fn put_entry(out: &mut Vec<u8>, item: &OwnedItem, record: &AccessRecord) {
    out.extend_from_slice(item.id.as_bytes());
    out.extend_from_slice(record.as_bytes());
    put_varint(out, item.size);
    put_varint(out, item.label.len() as u64);
    out.extend_from_slice(&item.label);
}
