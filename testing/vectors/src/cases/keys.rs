//! Phrases, capsules and notes.

use blindmesh_seal::{Audience, Capsule, Chain, Domain, Dot, Note, Readers, SEALED_SECRET_BYTES, Subject};
use blindmesh_unseal::OpeningKey;
use hex::encode as hex;
use serde_json::{Value, json};

use super::{Cases, GENERATION, Mesh, OTHER_MESH, flipped, heads, lengthened, patched, resigned, shortened};

/// Where the heads begin in a capsule or a note.
const HEADS_AT: usize = 36;
/// Where they end, since the cases have two.
const AFTER_HEADS: usize = HEADS_AT + 64;

pub(super) fn phrases() -> Cases {
    let phrase = Mesh::new().recovery.phrase();
    let words: Vec<&str> = phrase.split(' ').collect();
    let of = |words: &[&[&str]]| json!({ "phrase": words.concat().join(" ") });
    let mut cases = Cases::new(json!({}));
    cases.accept("the phrase of the other vectors", of(&[&words]));
    cases.accept("all zeros", of(&[&["abandon"; 23], &["art"]]));
    cases.accept("in capitals, on many lines", json!({ "phrase": words.join(" \n").to_uppercase() }));
    cases.refuse("phrase-length", "a word missing", of(&[&words[1..]]));
    cases.refuse("phrase-length", "a valid phrase of twelve words", of(&[&["abandon"; 11], &["about"]]));
    cases.refuse("phrase-word", "a word that is not on the list", of(&[&["blindmesh"], &words[1..]]));
    cases.refuse("phrase-checksum", "two words swapped", of(&[&[words[1], words[0]], &words[2..]]));
    cases
}

pub(super) fn capsules() -> Cases {
    let mut mesh = Mesh::new();
    let capsule = mesh.chain().capsule().clone();
    let (good, erased) = (capsule.to_bytes(), capsule.without_reader_seal().to_bytes());
    let mut cases =
        Cases::new(json!({ "mesh": mesh.id, "phrase": *mesh.recovery.phrase(), "capsule": hex(&good) }));
    let with = |bytes: &[u8]| json!({ "capsule": hex(bytes) });

    cases.accept("by the recovery seal", json!({}));
    cases.accept("by the recovery seal, once the other is erased", with(&erased));
    cases.accept("by its generation", opened_by(&mesh.generation, &good));
    cases.accept("for no readers", with(&mesh.chain_for(Readers::Direct(vec![])).capsule().to_bytes()));
    add_direct_capsules(&mut mesh, &mut cases);
    cases.refuse(
        "no-seal",
        "by its generation, once that seal is erased",
        opened_by(&mesh.generation, &erased),
    );
    cases.refuse("bad-seal", "by another generation", opened_by(&OpeningKey::from_seed([9; 32]), &good));
    cases.refuse("bad-seal", "in another mesh", json!({ "mesh": OTHER_MESH }));
    let crowd = [&good[..AFTER_HEADS], &[1, 129, 0], &[7; 129 * 32], &erased[AFTER_HEADS + 33..]].concat();
    for (reason, name, bytes) in [
        ("unknown-version", "version 2", patched(&good, 0, &[2])),
        ("unknown-suite", "suite 2", patched(&good, 1, &[2])),
        ("truncated", "no recovery seal", erased[..erased.len() - SEALED_SECRET_BYTES].to_vec()),
        ("truncated", "most of a reader seal", shortened(&good)),
        ("trailing-bytes", "a byte long", lengthened(&good)),
        ("malformed", "heads out of order", patched(&erased, HEADS_AT, &[0x33; 32])),
        ("malformed", "a head repeated", patched(&erased, HEADS_AT, &[0x22; 32])),
        ("malformed", "an unknown target", patched(&erased, AFTER_HEADS, &[2])),
        ("out-of-bounds", "129 direct readers", crowd),
        ("bad-hash", "a garbled recovery seal", flipped(&good, erased.len() - 1)),
        ("bad-hash", "a garbled reader seal", flipped(&good, good.len() - 1)),
        ("bad-seal", "its seals lifted by another producer", flipped(&erased, 2)),
        ("bad-seal", "its seals lifted under other heads", flipped(&erased, HEADS_AT)),
        ("wrong-seed", "a recovery seal of another seed", two_faced(&mut mesh, &capsule)),
        ("out-of-bounds", "a count of 1,025 heads", patched(&erased, HEADS_AT - 2, &[1, 4])),
    ] {
        cases.refuse(reason, name, with(&bytes));
    }
    add_capsules_with_dots(&mut mesh, &mut cases);
    cases
}

fn add_capsules_with_dots(mesh: &mut Mesh, cases: &mut Cases) {
    let after = [
        Dot { life: 0x0102_0304_0506_0708, end: 300, is_heard: false },
        Dot { life: 9, end: 1, is_heard: true },
    ];
    let audience =
        Audience { heads: heads(), recovery: mesh.recovery.sealing_key(), readers: Readers::Direct(vec![]) };
    let good = Chain::start_after(mesh.id, mesh.gateway.id(), &audience, &after, &mut mesh.entropy)
        .capsule()
        .to_bytes();
    let with = |bytes: &[u8]| json!({ "capsule": hex(bytes) });
    cases.accept("after two dots", with(&good));
    cases.refuse("out-of-bounds", "version 3 with no dots", with(&patched(&good, AFTER_HEADS, &[0])));
    cases.refuse("out-of-bounds", "65 dots", with(&patched(&good, AFTER_HEADS, &[65])));
    cases.refuse("bad-seal", "its seals lifted under other dots", with(&flipped(&good, AFTER_HEADS + 1)));
}

fn opened_by(key: &OpeningKey, capsule: &[u8]) -> Value {
    json!({ "phrase": null, "opening_seed": hex(*key.to_seed()), "capsule": hex(capsule) })
}

fn add_direct_capsules(mesh: &mut Mesh, cases: &mut Cases) {
    let analysts = [(); 3].map(|()| (mesh.machine().id(), OpeningKey::generate(&mut mesh.entropy)));
    let listed = analysts[..2].iter().map(|(id, key)| (*id, key.sealing_key())).collect();
    let capsule = mesh.chain_for(Readers::Direct(listed)).capsule().to_bytes();
    let [_, second, unlisted] = analysts.map(|(id, key)| {
        let mut given = opened_by(&key, &capsule);
        given["analyst"] = json!(id);
        given
    });
    cases.accept("direct, by its second analyst", second);
    cases.refuse("no-seal", "direct, by an analyst that it does not list", unlisted);
}

/// A capsule that would show the recovery key one seed, and its readers another.
fn two_faced(mesh: &mut Mesh, capsule: &Capsule) -> Vec<u8> {
    let seal = mesh.recovery.sealing_key().seal(&[9; 32], capsule.context(), &mut mesh.entropy);
    let bytes = capsule.without_reader_seal().to_bytes();
    let seal_at = bytes.len() - seal.len();
    patched(&patched(&bytes, seal_at, &seal), seal_at - 64, blake3::hash(&seal).as_bytes())
}

pub(super) fn notes() -> Cases {
    let mut mesh = Mesh::new();
    let mut cases = Cases::new(json!({ "mesh": mesh.id }));
    add_envelopes(&mut mesh, &mut cases);
    add_rewraps(&mut mesh, &mut cases);
    cases
}

fn add_envelopes(mesh: &mut Mesh, cases: &mut Cases) {
    let (author, recipient, key) =
        (mesh.machine(), mesh.machine().id(), OpeningKey::generate(&mut mesh.entropy));
    let [good, garbage] = [mesh.generation.clone(), OpeningKey::from_seed([9; 32])].map(|secret| {
        let to = (recipient, &key.sealing_key());
        secret.seal_envelope(&author, &heads(), GENERATION, to, &mut mesh.entropy).bytes().to_vec()
    });
    let public = hex(mesh.generation.sealing_key().as_bytes());
    let with = |note: &[u8]| json!({ "note": hex(note), "opening_seed": hex(*key.to_seed()), "generation_key": public });
    let resign = |bytes: Vec<u8>| resigned(&author, Domain::Note, &bytes);

    cases.accept("an envelope", with(&good));
    cases.refuse("wrong-secret", "an envelope of another secret", with(&garbage));
    cases.refuse(
        "bad-seal",
        "an envelope moved to another generation",
        with(&resign(flipped(&good, AFTER_HEADS))),
    );
    cases.refuse("bad-seal", "an envelope readdressed", with(&resign(flipped(&good, AFTER_HEADS + 33))));
}

fn add_rewraps(mesh: &mut Mesh, cases: &mut Cases) {
    let (author, key) = (mesh.machine(), OpeningKey::generate(&mut mesh.entropy));
    let [capsule, other] = [(); 2].map(|()| mesh.chain().capsule().without_reader_seal());
    let rewrap = |key: &OpeningKey, capsule| {
        key.rewrap(&author, &heads(), GENERATION, &mesh.recovery.open_capsule(capsule).expect("its own"))
    };
    let good = rewrap(&key, &capsule).bytes().to_vec();
    let subject = Subject::Rewrap { capsule: capsule.id() };
    let moved = Note::sign(&author, &heads(), GENERATION, subject, rewrap(&key, &other).payload());
    let with = |note: &[u8]| json!({ "note": hex(note), "opening_seed": hex(*key.to_seed()), "capsule": hex(capsule.to_bytes()) });
    let resign = |bytes: Vec<u8>| resigned(&author, Domain::Note, &bytes);

    cases.accept("a rewrap", with(&good));
    for (reason, name, bytes) in [
        ("wrong-subject", "a rewrap of another capsule", rewrap(&key, &other).bytes().to_vec()),
        ("bad-seal", "another capsule's payload", moved.expect("a whole payload").bytes().to_vec()),
        ("bad-seal", "a rewrap under another key", rewrap(&mesh.generation, &capsule).bytes().to_vec()),
        ("bad-signature", "an altered payload", flipped(&good, good.len() - 65)),
        ("bad-signature", "signed as a batch", resigned(&author, Domain::Batch, &good)),
        ("unknown-version", "version 2", resign(patched(&good, 0, &[2]))),
        ("malformed", "an unknown kind", resign(patched(&good, AFTER_HEADS + 32, &[2]))),
        ("truncated", "a byte short", resign(shortened(&good))),
        ("trailing-bytes", "a byte long", resign(lengthened(&good))),
    ] {
        cases.refuse(reason, name, with(&bytes));
    }
}
