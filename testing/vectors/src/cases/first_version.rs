//! Writing labels and batches of earlier versions, which the product only reads.

use blindmesh_seal::{
    Batch, BatchId, Chain, Domain, Draft, Label, LabelVersion, ObjectId, ObjectKey, Sealed, Signer,
    object::label_nonce,
};
use ring::aead::Aad;

use super::{Mesh, resigned};

/// Where a batch of the present version has its `prev`.
const PREV_AT: usize = 45;

impl Mesh {
    pub(super) fn relabel(&self, sealed: &mut Sealed, label: &Label) {
        sealed.item.label = self.seal_old_label(&sealed.key, &sealed.item.id, plaintext(label));
        sealed.item.label_version = LabelVersion::One;
    }

    pub(super) fn seal_old_label(&self, key: &ObjectKey, id: &ObjectId, mut bytes: Vec<u8>) -> Vec<u8> {
        let cipher = key.first_version_label(self.id, self.gateway.id(), id);
        cipher.seal_in_place_append_tag(label_nonce(), Aad::empty(), &mut bytes).expect("a short label");
        bytes
    }
}

fn plaintext(label: &Label) -> Vec<u8> {
    let present = [label.media_type.is_some(), label.part.is_some(), label.md5.is_some()];
    let mut out = vec![(0..).zip(present).map(|(bit, is_present)| u8::from(is_present) << bit).sum()];
    out.extend(label.time_ns.to_le_bytes());
    if let Some(media_type) = &label.media_type {
        out.push(media_type.len() as u8);
        out.extend(media_type.bytes());
    }
    out.extend(label.part.iter().flat_map(|part| [part.file, part.offset]).flat_map(u64::to_le_bytes));
    out.extend(label.md5.iter().flatten());
    out.extend(label.name.bytes());
    out
}

/// As [`Draft::sign`], but in version 1, which has no era.
pub(super) fn sign(
    draft: &Draft,
    signer: &Signer,
    prev: Option<BatchId>,
    cover: Option<&mut Chain>,
) -> Batch {
    in_version(1, &draft.sign(signer, prev, cover), signer)
}

/// As [`Draft::sign`], but in version 3, which has no head.
pub(super) fn sign_third(
    draft: &Draft,
    signer: &Signer,
    prev: Option<BatchId>,
    cover: Option<&mut Chain>,
) -> Batch {
    in_version(3, &draft.sign(signer, prev, cover), signer)
}

/// The same fields, in the order of an earlier version.
fn in_version(version: u8, batch: &Batch, signer: &Signer) -> Batch {
    let (start, rest) = batch.bytes().split_at(PREV_AT);
    let (prev, rest) = rest.split_at(if batch.prev().is_some() { 32 } else { 0 });
    let head_fields = batch.head().bytes().len() - 32 - 64;
    let (era, rest) = rest.split_at(head_fields - PREV_AT - prev.len());
    let (chain, rest) = rest.split_at(34);
    let (cover, items) = rest.split_at(if batch.cover().is_some() { 34 } else { 0 });
    let (flags, era) = if version == 1 { (start[2] & 3, &[][..]) } else { (start[2], era) };
    let bytes = [&[version, 1, flags], &start[3..], chain, prev, cover, era, items].concat();
    Batch::verify(signer.mesh(), resigned(signer, Domain::Batch, &bytes).into()).expect("a valid batch")
}
