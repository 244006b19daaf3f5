//! A signature holds for one author, one purpose and one mesh, and means the same to every replica.

use blindmesh_seal::{
    Domain, Error, Heads, MAX_HEADS, MachineId, MachineKey, MeshId, RecordId, Signature, Signer,
};

const MESH: MeshId = MeshId::from_bytes([1; 32]);

#[test]
fn a_signature_holds_for_nothing_but_what_was_signed() {
    let signer = Signer::new(MachineKey::from_seed([2; 32]), MESH);
    let stranger = MachineKey::from_seed([3; 32]).id();
    let signature = signer.sign(Domain::Receipt, b"stored");

    assert_eq!(signature.verify(MESH, signer.id(), Domain::Receipt, b"stored"), Ok(()));
    for refused in [
        signature.verify(MeshId::from_bytes([9; 32]), signer.id(), Domain::Receipt, b"stored"),
        signature.verify(MESH, stranger, Domain::Receipt, b"stored"),
        signature.verify(MESH, signer.id(), Domain::Answer, b"stored"),
        signature.verify(MESH, signer.id(), Domain::Receipt, b"stores"),
    ] {
        assert_eq!(refused, Err(Error::BadSignature));
    }
}

/// With the identity as both key and `R`, and zero as `S`, Ed25519's equation holds for any message.
#[test]
fn a_small_order_key_signs_nothing() {
    let identity: [u8; 32] = std::array::from_fn(|i| u8::from(i == 0));
    let signature = Signature::from_bytes(std::array::from_fn(|i| u8::from(i == 0)));
    let verdict = signature.verify(MESH, MachineId::from_bytes(identity), Domain::Batch, b"anything");
    assert_eq!(verdict, Err(Error::BadSignature));
}

#[test]
fn heads_have_one_encoding_and_a_bound() {
    let id = |n: usize| RecordId::from_bytes(*blake3::hash(&n.to_le_bytes()).as_bytes());
    let decode = |ids: &[RecordId]| minicbor::decode::<Heads>(&minicbor::to_vec(ids).unwrap()).ok();
    let mut ids: Vec<_> = (0..=MAX_HEADS).map(id).collect();
    ids.sort();

    assert_eq!(decode(&ids[..2]), Some(Heads::new([ids[1], ids[0], ids[1]])));
    assert_eq!(decode(&[ids[1], ids[0]]), None);
    assert_eq!(decode(&[ids[0], ids[0]]), None);
    assert_eq!(decode(&ids), None);
    assert_eq!(decode(&ids[..MAX_HEADS]), Some(Heads::new(ids)));
}

#[test]
fn an_id_survives_being_printed() {
    let id = MachineKey::from_seed([2; 32]).id();
    assert_eq!(id.to_string().parse(), Ok(id));
    assert_eq!(id.to_string()[2..].parse::<MachineId>(), Err(Error::BadId));
}
