//! Decoders of what a producer sealed.

use std::sync::LazyLock;

use blindmesh_seal::{Batch, Capsule, Label, LabelVersion, Note, ObjectId, Sealed, SeededEntropy, range};
use blindmesh_unseal::{Decryptor, RangeDecryptor, Seed, decrypt, object_keys, open_label};
use bytes::Bytes;

use super::Input;
use super::samples::FORGED;
use crate::{CAST, GATEWAY, encrypt};

static SEALED: LazyLock<(Sealed, Vec<u8>)> =
    LazyLock::new(|| encrypt(GATEWAY, 100, &mut SeededEntropy::new([0; 32])));

/// An object with more than one group, so that it has an outboard: its id, its bytes and that.
static PROVEN: LazyLock<(ObjectId, Vec<u8>, Vec<u8>)> = LazyLock::new(|| {
    let bytes: Vec<_> = (0..2 * range::GROUP_BYTES + 2000).map(|n| (n % 251) as u8).collect();
    let mut outboard = Vec::new();
    (range::outboard(&bytes[..], bytes.len() as u64, &mut outboard).unwrap(), bytes, outboard)
});

/// A batch whose signature is taken to be good, read as far as an analyst would.
pub fn batch(input: &[u8]) -> bool {
    static SEED: LazyLock<Seed> = LazyLock::new(|| CAST.recovery.open_capsule(&FORGED.capsule).unwrap());
    let (mesh, bytes) = (CAST.roster.mesh(), Bytes::copy_from_slice(input));
    _ = Batch::verify_with_bodies(mesh, input, bytes.clone());
    let Ok(batch) = Batch::parse_trusted(mesh, bytes.clone()) else { return false };
    assert_eq!(batch.items().count(), batch.count() as usize);
    assert_eq!(batch.items().map(|item| item.size).sum::<u64>(), batch.body_bytes());
    assert_eq!(batch.reference().end(), batch.end());
    let without_ids = batch.without_ids();
    let zeros = vec![0; batch.body_bytes().min(4096) as usize];
    assert!(Batch::verify_with_bodies(mesh, &without_ids, zeros.into()).is_err(), "false bodies passed");
    assert!(batch.check_bodies(bytes).is_err(), "a batch is not its own body");
    for (key, item) in object_keys(&batch, &SEED, None).into_iter().flatten().zip(batch.items()) {
        _ = open_label(mesh, batch.producer(), &key, &item);
    }
    true
}

/// A capsule, and a note.
pub fn keys(input: &[u8]) -> bool {
    let (mesh, bytes) = (CAST.roster.mesh(), Bytes::copy_from_slice(input));
    let capsule = Capsule::parse(mesh, bytes.clone()).map(|capsule| {
        assert_eq!(capsule.to_bytes(), bytes);
        CAST.roster.is_usable(&capsule.without_reader_seal())
    });
    let note = Note::parse_trusted(mesh, bytes).map(|note| {
        assert!(note.is_reseal() || note.payload().len() == note.subject().payload_len());
        _ = CAST.recovery.opening_key().open_reseal(mesh, &note);
        _ = CAST.recovery.opening_key().open_rewrap(&note, &FORGED.capsule);
        CAST.roster.may_sign(&note)
    });
    capsule.is_ok() || note.is_ok()
}

/// A label; and a claimed size, a range and a ciphertext, opened in each way with the right key.
pub fn object(input: &[u8]) -> bool {
    let is_label = [LabelVersion::One, LabelVersion::Two]
        .map(|version| Label::parse(version, input).is_ok())
        .contains(&true);
    let (mesh, producer, key) = (CAST.roster.mesh(), CAST.signers[GATEWAY].id(), &SEALED.0.key);
    let mut input = Input(input);
    let ([size, start, end], ciphertext) = ([(); 3].map(|()| input.number()), input.0);
    let whole = decrypt(mesh, producer, key, ciphertext);
    assert!(whole.is_err() || ciphertext == SEALED.1, "a false ciphertext passed");

    let mut stream = Decryptor::new(mesh, producer, key.clone(), size);
    let streamed = ciphertext.chunks(50).try_for_each(|bytes| stream.update(bytes, &mut Vec::new()));
    assert!(streamed.and_then(|()| stream.finish()).is_err() || whole.is_ok());

    let needed = RangeDecryptor::ciphertext_range(size, &(start..end));
    let part = ciphertext.get(needed.start as usize..).unwrap_or_default();
    let object = RangeDecryptor::new(mesh, producer, key, size, ciphertext);
    object.map(|object| object.decrypt(start..end, part)).is_ok() || is_label
}

pub fn object_seeds() -> Vec<Vec<u8>> {
    let numbers = [SEALED.1.len() as u64, 10, 20].map(u64::to_le_bytes).concat();
    let (every_flag, time, part_and_md5) = ([7], [1; 8], [2; 32]);
    let label = [&every_flag[..], &time, b"\x08text/csv", &part_and_md5, b"gauge/level.csv"].concat();
    vec![[numbers, SEALED.1.clone()].concat(), label]
}

/// A size and a range; then a proof from a peer, or an outboard from a disk.
pub fn range(input: &[u8]) -> bool {
    let ((id, object, _), mut input) = (&*PROVEN, Input(input));
    let [size, start, end] = [(); 3].map(|()| input.number());
    let (data, outboard) = (range::sliced(object), range::from_memory(input.0));
    let read = range::check(*id, size, start..end, input.0)
        .or_else(|_| range::read_checked(*id, size, start..end, data, outboard));
    read.map(|bytes| assert!(object[start as usize..].starts_with(&bytes), "a false proof passed")).is_ok()
}

pub fn range_seeds() -> Vec<Vec<u8>> {
    let (id, object, outboard) = &*PROVEN;
    let size = object.len() as u64;
    let proof = range::prove_small(*id, object, size - 10..size).unwrap();
    let numbers = [size, size - 10, size].map(u64::to_le_bytes).concat();
    vec![[&numbers, &proof[..]].concat(), [&numbers, &outboard[..]].concat()]
}
