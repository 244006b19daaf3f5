//! Any member can put a sealing key before a gateway, so none that is taken may make it panic.

use blindmesh_seal::{Error, SEALED_SECRET_BYTES, SealingKey, SeededEntropy};

const ML_KEM_BYTES: usize = 1184;

#[test]
fn a_key_whose_x25519_half_has_small_order_can_still_be_sealed_to() {
    let mut bytes = SealingKey::from_seed(&[1; 32]).as_bytes().to_vec();
    bytes[ML_KEM_BYTES..].fill(0);
    let seal =
        SealingKey::from_bytes(&bytes).unwrap().seal(&[2; 32], &[3; 32], &mut SeededEntropy::new([4; 32]));
    assert_eq!(seal.len(), SEALED_SECRET_BYTES);
}

#[test]
fn a_key_whose_ml_kem_half_is_out_of_range_is_refused() {
    let mut bytes = SealingKey::from_seed(&[1; 32]).as_bytes().to_vec();
    bytes[..ML_KEM_BYTES].fill(0xff);
    assert_eq!(SealingKey::from_bytes(&bytes), Err(Error::BadSealingKey));
}
