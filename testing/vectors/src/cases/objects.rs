use blindmesh_seal::{
    Cipher, Encryptor, Label, ObjectKey, Part, Sealed,
    object::{CHUNK_BYTES, HEADER_BYTES, SEALED_CHUNK_BYTES},
};
use hex::encode as hex;
use serde_json::json;

use super::{Cases, Mesh, OTHER_MESH, flipped, lengthened, patched, shortened};

pub(super) const ROW: &[u8] = b"2027-01-04 12:00:00,1.25\n";

impl Mesh {
    /// One that uses its key just as it is drawn, so that the frozen objects stay as they are.
    pub(super) fn encryptor(&mut self) -> Encryptor {
        Encryptor::with_cipher(Cipher::Aes256Gcm, self.id, self.gateway.id(), &mut self.entropy).or_small()
    }

    /// An object whose label is of version 1.
    pub(super) fn encrypt(&mut self, cipher: Cipher, plaintext: &[u8], label: &Label) -> (Vec<u8>, Sealed) {
        let mut encryptor = Encryptor::with_cipher(cipher, self.id, self.gateway.id(), &mut self.entropy);
        let mut ciphertext = Vec::new();
        encryptor.update(plaintext, &mut ciphertext);
        let mut sealed = encryptor.finish(&Label::new("a", 0), &mut ciphertext).expect("a valid label");
        self.relabel(&mut sealed, label);
        (ciphertext, sealed)
    }
}

fn long_object() -> (Vec<u8>, Sealed) {
    let plaintext: Vec<u8> = (0..2 * CHUNK_BYTES + 100).map(|at| (at % 251) as u8).collect();
    Mesh::new().encrypt(Cipher::Aes256Gcm, &plaintext, &Label::new("long", 0))
}

/// The ciphertext of two whole chunks and a short one.
pub fn three_chunks() -> Vec<u8> {
    long_object().0
}

pub(super) fn objects() -> Cases {
    let mut mesh = Mesh::new();
    let stranger = mesh.machine().id();
    let mut cases = Cases::new(json!({ "mesh": mesh.id, "producer": mesh.gateway.id() }));
    let given =
        |key: &ObjectKey, bytes: &[u8]| json!({ "key": hex(key.as_bytes()), "ciphertext": hex(bytes) });
    for (name, cipher, plaintext) in [
        ("AES-256-GCM", Cipher::Aes256Gcm, ROW),
        ("ChaCha20-Poly1305", Cipher::ChaCha20Poly1305, ROW),
        ("empty", Cipher::ChaCha20Poly1305, &[]),
    ] {
        let (ciphertext, sealed) = mesh.encrypt(cipher, plaintext, &Label::new("a", 0));
        cases.accept(name, given(&sealed.key, &ciphertext));
    }
    add_long_objects(&mut cases);

    let (good, Sealed { key, .. }) = mesh.encrypt(Cipher::Aes256Gcm, ROW, &Label::new("a", 0));
    for (reason, name, bytes) in [
        ("truncated", "half a header", good[..20].to_vec()),
        ("unknown-version", "version 2", patched(&good, 0, &[2])),
        ("unknown-suite", "cipher 4", patched(&good, 1, &[4])),
        ("out-of-bounds", "a header and no chunk", good[..HEADER_BYTES].to_vec()),
        ("out-of-bounds", "a chunk shorter than a tag", good[..HEADER_BYTES + 15].to_vec()),
        ("wrong-key", "the other cipher named", patched(&good, 1, &[2])),
        ("wrong-key", "an altered commitment, though the chunk would open", flipped(&good, 2)),
        ("bad-chunk", "an altered chunk", flipped(&good, HEADER_BYTES)),
        ("bad-chunk", "an altered tag", flipped(&good, good.len() - 1)),
        ("bad-chunk", "a byte short", shortened(&good)),
        ("bad-chunk", "a byte long", lengthened(&good)),
    ] {
        cases.refuse(reason, name, given(&key, &bytes));
    }
    for (name, field, value) in [
        ("another key", "key", json!(hex([9; 32]))),
        ("claimed by another producer", "producer", json!(stranger)),
        ("in another mesh", "mesh", json!(OTHER_MESH)),
    ] {
        let mut changes = given(&key, &good);
        changes[field] = value;
        cases.refuse("wrong-key", name, changes);
    }
    cases
}

fn add_long_objects(cases: &mut Cases) {
    let (ciphertext, sealed) = long_object();
    let [a, b, c] = [0, 1, 2].map(|chunk| HEADER_BYTES + chunk * SEALED_CHUNK_BYTES);
    let end = ciphertext.len();
    let given = |slices: &[(usize, usize)]| json!({ "key": hex(sealed.key.as_bytes()), "slices": slices });
    cases.accept("three chunks", given(&[(0, end)]));
    cases.refuse("bad-chunk", "cut off after a whole chunk", given(&[(0, c)]));
    cases.refuse("bad-chunk", "two chunks swapped", given(&[(0, a), (b, c), (a, b), (c, end)]));
    cases.refuse("bad-chunk", "the middle chunk dropped", given(&[(0, b), (c, end)]));
    cases.refuse("bad-chunk", "a chunk repeated", given(&[(0, b), (a, b), (c, end)]));
    cases.refuse("out-of-bounds", "an empty last chunk after others", given(&[(0, c + 16)]));
}

pub(super) fn labels() -> Cases {
    let mut mesh = Mesh::new();
    let label = Label {
        media_type: Some("text/csv".into()),
        part: Some(Part {
            file: 1_798_000_000_000_000_000,
            offset: 4096,
            marks: None,
            more_follows: false,
            ..Part::default()
        }),
        md5: Some([0x5d; 16]),
        ..Label::new("2027/01/Gießen.csv", 1_799_064_000_000_000_000)
    };
    let (_, Sealed { key, item }) = mesh.encrypt(Cipher::Aes256Gcm, ROW, &label);
    let (id, producer, stranger) = (mesh.id, mesh.gateway.id(), mesh.machine().id());
    let mut cases = Cases::new(
        json!({ "mesh": id, "producer": producer, "key": hex(key.as_bytes()), "id": item.id, "sealed": hex(&item.label) }),
    );
    let seal = |bytes| json!({ "sealed": hex(mesh.seal_old_label(&key, &item.id, bytes)) });
    let plain = |flags: u8, rest: &[u8]| seal([&[flags][..], &7u64.to_le_bytes(), rest].concat());

    cases.accept("every field", json!({}));
    cases.accept("only a time and a name", plain(0, b"a.csv"));
    cases.accept("the longest name", plain(0, &[b'n'; 1024]));
    cases.refuse("bad-label", "altered", json!({ "sealed": hex(flipped(&item.label, 9)) }));
    cases.refuse("bad-label", "shorter than a tag", json!({ "sealed": hex(&item.label[..15]) }));
    cases.refuse("bad-label", "moved to another object", json!({ "id": hex([9; 32]) }));
    cases.refuse("bad-label", "claimed by another producer", json!({ "producer": stranger }));
    cases.refuse("truncated", "half a time", seal(vec![0; 5]));
    cases.refuse("truncated", "half a part", plain(2, &[0; 8]));
    cases.refuse("malformed", "an unknown flag", plain(8, b"a.csv"));
    cases.refuse("malformed", "an empty media type", plain(1, b"\0a.csv"));
    cases.refuse("malformed", "a media type that would split an HTTP header", plain(1, b"\x03a\r\na.csv"));
    cases.refuse("out-of-bounds", "a part beyond any file", plain(2, &[&[0xff; 16][..], b"a.csv"].concat()));
    for (name, bytes) in [
        ("no name", &b""[..]),
        ("a name a byte too long", &[b'n'; 1025]),
        ("an absolute name", b"/etc/passwd"),
        ("a name that climbs into another producer's folder", b"../gauge-8/a.csv"),
        ("a name with a dot step", b"a/./b"),
        ("a name with a terminal escape", b"a\x1b[2J"),
        ("a name with a C1 control", "a\u{9b}2J".as_bytes()),
        ("a name that is not UTF-8", b"a\xff"),
    ] {
        cases.refuse("bad-name", name, plain(0, bytes));
    }
    cases
}
