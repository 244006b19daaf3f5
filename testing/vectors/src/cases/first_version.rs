//! Writing labels and batches of version 1, which the product only reads.

use blindmesh_seal::{
    Batch, BatchId, Chain, Domain, Draft, Label, LabelVersion, ObjectId, ObjectKey, Sealed, Signer,
    object::label_nonce,
};
use ring::aead::Aad;

use super::{Mesh, resigned};

/// A batch's header, up to its `prev`.
const FIXED_HEADER_BYTES: usize = 79;
/// An era that is all zeros.
const ERA_BYTES: usize = 5;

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

/// As [`Draft::sign`], but with no era.
pub(super) fn sign(
    draft: &Draft,
    signer: &Signer,
    prev: Option<BatchId>,
    cover: Option<&mut Chain>,
) -> Batch {
    let (has_prev, has_cover) = (u8::from(prev.is_some()), u8::from(cover.is_some()));
    let era_at = FIXED_HEADER_BYTES + usize::from(32 * has_prev + 34 * has_cover);
    let signed = draft.sign(signer, prev, cover);
    let (header, items) = (&signed.bytes()[3..era_at], &signed.bytes()[era_at + ERA_BYTES..]);
    let bytes = [&[1, 1, has_prev | has_cover << 1], header, items].concat();
    Batch::verify(signer.mesh(), resigned(signer, Domain::Batch, &bytes).into()).expect("a valid batch")
}
