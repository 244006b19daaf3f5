use blindmesh_seal::{
    Checksum, Cipher, Displaces, Encryptor, Entropy, Error as FormatError, Item, Label, LabelVersion,
    MachineId, Marks, MeshId, ObjectId, Part, Sealed, SeededEntropy, Takeover, object::CHUNK_BYTES, small,
};
use blindmesh_unseal::{Decryptor, Error, RangeDecryptor, decrypt, open_label, open_plaintext};
use proptest::{prelude::*, sample::Index};

const MESH: MeshId = MeshId::from_bytes([1; 32]);
const PRODUCER: MachineId = MachineId::from_bytes([2; 32]);

struct Object {
    plaintext: Vec<u8>,
    ciphertext: Vec<u8>,
    sealed: Sealed,
}

impl Object {
    fn new(cipher: Option<Cipher>, len: usize, piece: usize, label: &Label) -> Self {
        let mut entropy = SeededEntropy::new([3; 32]);
        let (mut plaintext, mut ciphertext) = (vec![0; len], Vec::new());
        entropy.fill(&mut plaintext);
        let mut encryptor = match cipher {
            Some(cipher) => Encryptor::with_cipher(cipher, MESH, PRODUCER, &mut entropy),
            None => Encryptor::new(MESH, PRODUCER, &mut entropy),
        };
        plaintext.chunks(piece).for_each(|piece| encryptor.update(piece, &mut ciphertext));
        let sealed = encryptor.finish(label, &mut ciphertext).unwrap();
        Self { plaintext, ciphertext, sealed }
    }

    fn of(cipher: Option<Cipher>, len: usize) -> Self {
        Self::new(cipher, len, usize::MAX, &Label::new("a", 0))
    }

    fn stream(&self, ciphertext: &[u8], piece: usize) -> Result<Vec<u8>, Error> {
        let mut decryptor = Decryptor::new(MESH, PRODUCER, self.sealed.key.clone(), self.sealed.item.size);
        let mut out = Vec::new();
        ciphertext.chunks(piece).try_for_each(|piece| decryptor.update(piece, &mut out))?;
        decryptor.finish().map(|()| out)
    }
}

/// `None` leaves the choice to the encryptor, which may take the small suite.
fn cipher() -> impl Strategy<Value = Option<Cipher>> {
    prop_oneof![Just(None), Just(Some(Cipher::Aes256Gcm)), Just(Some(Cipher::ChaCha20Poly1305))]
}

fn len() -> impl Strategy<Value = usize> {
    let near_a_chunk =
        (0..4usize, 0..3usize).prop_map(|(n, extra)| (n * CHUNK_BYTES + extra).saturating_sub(1));
    prop_oneof![
        0..300usize,
        0..4 * CHUNK_BYTES,
        near_a_chunk,
        small::MAX_PAYLOAD_BYTES - 20..small::MAX_PAYLOAD_BYTES + 3
    ]
}

fn piece() -> impl Strategy<Value = usize> {
    prop_oneof![7..100usize, 100..3 * CHUNK_BYTES, Just(CHUNK_BYTES)]
}

fn warrant(file: u64, end: u64) -> Option<blindmesh_seal::Warrant> {
    use blindmesh_seal::{Extent, Lineage, Warrant};
    let extent = Extent { file: !file, start: end / 3, end };
    match file % 7 {
        0 => None,
        1 => Some(Warrant::Declared),
        2 => Some(Warrant::Twin(!file)),
        kind @ (3 | 4) => Some(Warrant::Over(Lineage { first: !file, is_sure: kind == 3 })),
        kind => Some(Warrant::Within(extent, (kind == 5).then_some(Extent { file, ..extent }))),
    }
}

fn part() -> impl Strategy<Value = Part> {
    let takeover = prop::sample::select(&[None, Some(Takeover::IfItGrew), Some(Takeover::OfRows)][..]);
    let kinds = &[None, Some(Displaces::Version), Some(Displaces::Log), Some(Displaces::Unknown)];
    let displaces = prop::sample::select(&kinds[..]);
    (any::<(u64, u64, u64, bool, bool)>(), 1..1u64 << 62, takeover, displaces).prop_map(
        |((file, before, after, follows_unmarked, more_follows), offset, takeover, displaces)| Part {
            file,
            offset,
            marks: Some(Marks { before, after, follows_unmarked }),
            more_follows,
            takeover,
            displaces,
            warrant: warrant(file, offset),
            anchor: (file % 2 == 0).then_some(blindmesh_seal::Anchor { offset: offset / 2, mark: !before }),
        },
    )
}

fn checksum() -> impl Strategy<Value = Checksum> {
    prop_oneof![
        any::<[u8; 4]>().prop_map(Checksum::Crc32),
        any::<[u8; 4]>().prop_map(Checksum::Crc32c),
        any::<[u8; 8]>().prop_map(Checksum::Crc64Nvme),
        any::<[u8; 20]>().prop_map(Checksum::Sha1),
        any::<[u8; 32]>().prop_map(Checksum::Sha256),
    ]
}

prop_compose! {
    fn label()(
        name in "[a-zé ]{1,100}(/[a-z0-9]{1,100}){0,7}",
        time_ms in 0..1u64 << 44,
        media_type in prop::option::of("[ -~]{1,255}"),
        part in prop::option::of(part()),
        written_ms in proptest::option::of(0..1u64 << 44),
        digest in any::<Option<u64>>(),
        md5 in any::<Option<[u8; 16]>>(),
        packed in prop::option::of(0..1u64 << 44),
        checksum in prop::option::of(checksum()),
        headers in prop::collection::vec(("[a-z-]{1,200}", "[ -~é]{0,200}"), 0..6),
    ) -> Label {
        let (time_ns, written_ns) = (time_ms * 1_000_000, written_ms.map(|ms| ms * 1_000_000));
        Label { name, time_ns, written_ns, media_type, part, digest, md5, packed, checksum, headers, delta: None, checkpoint: None, filing: None, unknown_field: None }
    }
}

proptest! {
    #[test]
    fn an_object_comes_back_however_it_is_cut(cipher in cipher(), len in len(), a in piece(), b in piece()) {
        let object = Object::new(cipher, len, a, &Label::new("a", 0));
        let item = &object.sealed.item;

        prop_assert!(object.ciphertext == Object::of(cipher, len).ciphertext);
        prop_assert_eq!(item.id, ObjectId::of(&object.ciphertext));
        let label_version = if cipher.is_some() { LabelVersion::One } else { LabelVersion::Two };
        prop_assert_eq!(Item { label_version, ..item.as_item() }.payload_len(), Some(len as u64));
        prop_assert!(decrypt(MESH, PRODUCER, &object.sealed.key, &object.ciphertext)? == object.plaintext);
        prop_assert!(object.stream(&object.ciphertext, b)? == object.plaintext);
    }

    #[test]
    fn any_range_opens_from_its_own_chunks(cipher in cipher(), len in len(), a: Index, b: Index) {
        let Object { plaintext, ciphertext, sealed } = Object::of(cipher, len);
        let (a, b) = (a.index(len + 1), b.index(len + 1));
        let range = a.min(b) as u64..a.max(b) as u64;
        let needed = RangeDecryptor::ciphertext_range(sealed.item.size, &range);
        let decryptor = RangeDecryptor::new(MESH, PRODUCER, &sealed.key, sealed.item.size, &ciphertext)?;

        let opened = decryptor.decrypt(range, &ciphertext[needed.start as usize..needed.end as usize])?;
        prop_assert!(opened == plaintext[a.min(b)..a.max(b)]);
        prop_assert!(needed.end - needed.start < (opened.len() + 2 * CHUNK_BYTES + 100) as u64);
    }

    #[test]
    fn no_altered_or_shortened_object_opens(cipher in cipher(), len in len(), at: Index, bit in 0..8u8) {
        let object = Object::of(cipher, len);
        let mut altered = object.ciphertext.clone();
        let at = at.index(altered.len());
        altered[at] ^= 1u8 << bit;

        for ciphertext in [&altered, &object.ciphertext[..at], &[&object.ciphertext[..], &[0]].concat()] {
            prop_assert!(decrypt(MESH, PRODUCER, &object.sealed.key, ciphertext).is_err());
            prop_assert!(object.stream(ciphertext, 5000).is_err());
        }
    }

    #[test]
    fn a_label_opens_without_the_body(label in label()) {
        let Sealed { key, item } = Object::new(None, 10, 10, &label).sealed;
        prop_assert_eq!(open_label(MESH, PRODUCER, &key, &item.as_item()), Ok(label));
    }
}

#[test]
fn a_small_object_is_34_bytes_longer_than_its_payload() {
    assert_eq!([0, 95].map(|len| Object::of(None, len).ciphertext.len()), [34, 129]);
}

/// Or a listing, which goes by the item, would give another size than a read.
#[test]
fn an_object_of_another_suite_than_its_item_implies_is_refused() {
    let Object { ciphertext, sealed, .. } = Object::of(Some(Cipher::Aes256Gcm), 95);
    let opened = open_plaintext(MESH, PRODUCER, &sealed.key, &sealed.item.as_item(), &ciphertext);
    assert_eq!(opened, Err(FormatError::OutOfBounds("object size").into()));
}

#[test]
fn a_name_that_no_reader_would_take_is_not_saved() {
    for name in ["", "/etc/passwd", "a/../b", "a//b", "a/", "bell\x07", &"x".repeat(1025)] {
        let encryptor = Encryptor::new(MESH, PRODUCER, &mut SeededEntropy::new([3; 32]));
        let refusal = encryptor.finish(&Label::new(name, 0), &mut Vec::new()).err();
        assert!(matches!(refusal, Some(FormatError::BadName(_))), "{name:?}");
    }
}

#[test]
fn two_clones_that_go_on_with_one_object_share_no_key_stream() {
    // Cloned before a small object ends, before a first chunk does, and after it.
    for (before, after) in [(0, 800), (100, 8_000), (3 * CHUNK_BYTES, 8_000)] {
        let [one, other] = [0x00, 0x5A].map(|byte| {
            let mut encryptor = Encryptor::new(MESH, PRODUCER, &mut SeededEntropy::new([1; 32]));
            let (payload, mut out) = ([vec![1; before], vec![byte; after]].concat(), Vec::new());
            encryptor.update(&payload, &mut out);
            let sealed = encryptor.finish(&Label::new("log.csv", 0), &mut out).unwrap();
            assert_eq!(decrypt(MESH, PRODUCER, &sealed.key, &out).unwrap(), payload);
            out
        });
        let given_away = one.iter().zip(&other).filter(|&(one, other)| one ^ other == 0x5A).count();
        assert!(given_away < after / 10, "{given_away} of {after} bytes");
    }
}

#[test]
fn nor_do_the_labels_of_clones_that_save_one_short_payload() {
    let [one, other] = ["a", "b"].map(|letter| {
        let mut encryptor = Encryptor::new(MESH, PRODUCER, &mut SeededEntropy::new([1; 32]));
        encryptor.update(b"1.42", &mut Vec::new());
        encryptor.finish(&Label::new(letter.repeat(100), 0), &mut Vec::new()).unwrap().item.label
    });
    let given_away = one.iter().zip(&other).filter(|&(one, other)| one ^ other == b'a' ^ b'b').count();
    assert!(given_away < 10, "{given_away} of 100 bytes");
}
