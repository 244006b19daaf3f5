//! Packed payloads, the suite for small objects, and reading both.

use blindmesh_pack::{BLOCK_BYTES, Effort, pack, unpack_block, wild_block};
use blindmesh_seal::object::{CHUNK_BYTES, HEADER_BYTES, SEALED_CHUNK_BYTES};
use blindmesh_seal::{Cipher, Draft, Encryptor, Entropy, Label, Sealed, SeededEntropy, small};
use hex::encode as hex;
use serde_json::{Value, json};

use super::first_version::sign_third;
use super::objects::ROW;
use super::{Cases, Mesh, flipped, lengthened, patched, shortened};
use crate::Case;

/// One column that counts up from 8, with a comma before each number. It needs no stream.
const COUNTING: [u8; 21] = [1, 1, 0, 1, b',', 1, 0, 1, 0, 0, 0, 18, 0, 1, 0, 0, 0, 0, 14, 2, 0];
const COUNTING_SIZE: u64 = 100;
const WILD_CASES: usize = 40;

fn columns(table: &[u8]) -> Vec<u8> {
    [&[2, 2 * table.len() as u8], table].concat()
}

fn given(payload: &[u8], size: u64) -> Value {
    json!({ "payload": hex(payload), "size": size })
}

/// A packer may improve, so a case that it made is kept as it was first frozen.
fn frozen_or(name: &str, make: impl FnOnce() -> Value) -> Value {
    let file = std::fs::read(crate::folder().join("payloads.json")).unwrap_or_default();
    let frozen: Vec<Case> = serde_json::from_slice(&file).unwrap_or_default();
    frozen.into_iter().find(|case| case.name == name).map_or_else(make, |case| case.given)
}

fn real_rows(file: &str) -> Value {
    let zstd = std::fs::read(crate::folder().join(format!("../../workloads/sensor/{file}.zst")));
    let mut rows = Vec::with_capacity(4 << 20);
    zstd_safe::decompress(&mut rows, &zstd.expect("the rows are there")).expect("they are whole");
    given(&pack(&rows[500_000..520_000], Effort::Thorough).expect("they shrink"), 20_000)
}

pub(super) fn payloads() -> Cases {
    let mut cases = Cases::new(json!({}));
    cases.accept("a column that counts", given(&columns(&COUNTING), COUNTING_SIZE));
    for file in ["schwingbach.csv", "toa5.dat", "usgs.rdb", "usgs.jsonl"] {
        cases.accept(file, frozen_or(file, || real_rows(file)));
    }
    add_wild_tables(&mut cases);
    add_bad_tables(&mut cases);
    add_blocks(&mut cases);
    add_binary(&mut cases);
    add_pictures(&mut cases);
    cases
}

fn add_binary(cases: &mut Cases) {
    for file in ["mast.tob1", "mast.tob3", "anmo.mseed", "bgld.mseed"] {
        let make = || {
            let bytes = std::fs::read(crate::folder().join("../../workloads/sensor/binary").join(file))
                .expect("it is there");
            given(&pack(&bytes, Effort::Thorough).expect("it shrinks"), bytes.len() as u64)
        };
        cases.accept(file, frozen_or(file, make));
    }
    // One big-endian field of two bytes, which counts up from 8.
    let records = |code| [3, 26, 0, 0, 1, 1, 1, code, 0, 0, 0, 0, 14, 2, 0];
    cases.accept("records that count", given(&records(13), 100));
    cases.refuse("bad-packing", "a block that ends inside a field", given(&records(13), 101));
    cases.refuse("bad-packing", "a field of an unknown kind", given(&records(32), 100));
}

fn add_pictures(cases: &mut Cases) {
    for file in ["colour.jpg", "grey.jpg", "restarts.jpg", "scans.jpg", "fine.jpg"] {
        let make = || {
            let bytes = std::fs::read(crate::folder().join("../../workloads/sensor/pictures").join(file))
                .expect("it is there");
            given(&pack(&bytes, Effort::Thorough).expect("it shrinks"), bytes.len() as u64)
        };
        cases.accept(file, frozen_or(file, make));
    }
    // Flat tiles of two bits each. Both codes have one word, and empty streams give symbol 0 for ever.
    let code = [&[1][..], &[0; 16]].concat();
    let flat = |steps: u8, code: &[u8], [component, above]: [u8; 2], streams: &[u8]| {
        let run = [1, 0, 1, 0x80, 0x10, 1];
        let tables = [&run[..], &[steps; 64], code, code, &[0, 1, component, above, 1, 0, 0, 0, 0]].concat();
        [&[5, (2 * tables.len()) as u8 | 0x80, (tables.len() / 64) as u8], &tables[..], streams].concat()
    };
    cases.accept("2,048 flat tiles", given(&flat(1, &code, [0, 1], &[0, 0]), 512));
    cases.refuse("bad-packing", "tiles that write too much", given(&flat(1, &code, [0, 1], &[0, 0]), 511));
    for (name, payload) in [
        ("a stream too few", flat(1, &code, [0, 1], &[0])),
        ("a stream too many", flat(1, &code, [0, 1], &[0, 0, 0])),
        ("a step of 0", flat(0, &code, [0, 1], &[0, 0])),
        ("a slot whose component is not there", flat(1, &code, [1, 1], &[0, 0])),
        ("a tile that is its own neighbour", flat(1, &code, [0, 0], &[0, 0])),
        ("a code that lacks a symbol", flat(1, &patched(&code, 16, &[1]), [0, 1], &[0, 0])),
        ("a symbol with two words", flat(1, &lengthened(&patched(&code, 0, &[2])), [0, 1], &[0, 0])),
        (
            "three words of one bit",
            flat(1, &[&patched(&code, 0, &[3])[..], &[1, 2]].concat(), [0, 1], &[0, 0]),
        ),
    ] {
        cases.refuse("bad-packing", name, given(&payload, 512));
    }
}

fn add_wild_tables(cases: &mut Cases) {
    const SIZE: usize = 900;
    let mut entropy = SeededEntropy::new([2; 32]);
    let mut blocks = std::iter::repeat_with(|| {
        let mut bytes = [0; 300];
        entropy.fill(&mut bytes);
        wild_block(&bytes)
    });
    for name in (0..WILD_CASES).map(|number| format!("a random table and stream, {number}")) {
        let block = blocks.find(|block| unpack_block(block, SIZE).is_ok()).expect("there is no end to them");
        cases.accept(&name, frozen_or(&name, || given(&block, SIZE as u64)));
    }
}

fn add_bad_tables(cases: &mut Cases) {
    let with = |at: usize, bytes: &[u8]| columns(&[&COUNTING[..at], bytes, &COUNTING[at + 1..]].concat());
    let too_long = [0xfe, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0x1e];
    for (name, payload) in [
        ("no columns", columns(&[0])),
        ("a column with no link", columns(&[&[1, 0], &COUNTING[5..]].concat())),
        ("a link to a column that is not there", with(2, &[2])),
        ("a sign of 3", with(6, &[3])),
        ("a width of 64", with(9, &[64])),
        ("a divisor of 0", with(13, &[0])),
        ("a shift of 41", with(17, &[41])),
        ("a number of 19 digits", with(18, &too_long)),
        ("a term whose input is not there", with(20, &[1, 4, 2])),
        ("a table that is cut short", columns(&shortened(&COUNTING))),
        ("a table with a byte too many", columns(&lengthened(&COUNTING))),
        ("a stream that ends inside a word", lengthened(&columns(&COUNTING))),
        ("an unknown method", patched(&columns(&COUNTING), 0, &[0])),
    ] {
        cases.refuse("bad-packing", name, given(&payload, COUNTING_SIZE));
    }
}

fn add_blocks(cases: &mut Cases) {
    // A frame whose only block is 1,000 times the letter `x`.
    let frame = [1, 0, 0, 0x43, 0x1f, 0, b'x'];
    cases.accept("a bare frame", given(&frame, 1000));
    cases.refuse("bad-packing", "a frame that gives too much", given(&frame, 999));
    cases.refuse("bad-packing", "a frame that gives too little", given(&frame, 1001));
    cases.refuse("bad-packing", "a byte after the frame", given(&lengthened(&frame), 1000));
    cases.refuse("bad-packing", "a block that is longer than its plaintext", given(&frame, 6));
    cases.refuse("bad-packing", "no plaintext", given(&[], 0));
    cases.refuse("bad-packing", "no room for the index", given(&frame, 1 << 44));

    let first = columns(&COUNTING);
    let size = (BLOCK_BYTES + ROW.len()) as u64;
    let two_blocks = |end: u64| given(&[&first, ROW, &end.to_le_bytes()].concat(), size);
    cases.accept("a packed block, and then one that is as it was", two_blocks(first.len() as u64));
    cases.refuse("bad-packing", "an empty block", two_blocks(0));
    cases.refuse("bad-packing", "a block that ends beyond the index", two_blocks(u64::MAX));
}

fn seal(mut encryptor: Encryptor, payload: &[u8], packed: Option<u64>) -> (Vec<u8>, Sealed) {
    let mut ciphertext = Vec::new();
    encryptor.update(payload, &mut ciphertext);
    let label = Label { packed, ..Label::new("a.csv", 7_000_000) };
    let sealed = encryptor.finish(&label, &mut ciphertext).expect("a valid label");
    (ciphertext, sealed)
}

impl Mesh {
    fn seal_small(&mut self, payload: &[u8], packed: Option<u64>) -> (Vec<u8>, Sealed) {
        seal(self.encryptor(), payload, packed)
    }
}

pub(super) fn small_objects() -> Cases {
    let mut mesh = Mesh::new();
    let (good, Sealed { key, .. }) = mesh.seal_small(ROW, None);
    let mut cases = Cases::new(json!({
        "mesh": mesh.id, "producer": mesh.gateway.id(), "key": hex(key.as_bytes()), "ciphertext": hex(&good),
    }));
    let (empty, Sealed { key, .. }) = mesh.seal_small(&[], None);
    cases.accept("a row", json!({}));
    cases.accept("empty", json!({ "key": hex(key.as_bytes()), "ciphertext": hex(empty) }));
    for (reason, name, bytes) in [
        ("truncated", "half a tag", good[..20].to_vec()),
        (
            "out-of-bounds",
            "a byte too long for the suite",
            [&good[..34], &[0; small::MAX_PAYLOAD_BYTES + 1]].concat(),
        ),
        ("wrong-key", "an altered tag", flipped(&good, 2)),
        ("wrong-key", "an altered payload", flipped(&good, 34)),
        ("wrong-key", "a byte short", shortened(&good)),
        ("wrong-key", "a byte long", lengthened(&good)),
        ("wrong-key", "another suite named", patched(&good, 1, &[2])),
    ] {
        cases.refuse(reason, name, json!({ "ciphertext": hex(bytes) }));
    }
    cases.refuse("wrong-key", "claimed by another producer", json!({ "producer": mesh.machine().id() }));

    let encryptor = Encryptor::new(mesh.id, mesh.gateway.id(), &mut mesh.entropy);
    let (long, Sealed { key, .. }) = seal(encryptor, &[7; CHUNK_BYTES + 100], None);
    let given = |bytes: &[u8]| json!({ "key": hex(key.as_bytes()), "ciphertext": hex(bytes) });
    cases.accept("two chunks of suite 5", given(&long));
    let second_alone = [&long[..HEADER_BYTES], &long[HEADER_BYTES + SEALED_CHUNK_BYTES..]].concat();
    cases.refuse("bad-chunk", "suite 5, without its first chunk", given(&second_alone));
    cases
}

pub(super) fn reads() -> Cases {
    let mut mesh = Mesh::new();
    let (mut chain, gateway) = (mesh.chain(), mesh.gateway.clone());
    let capsule = hex(chain.capsule().without_reader_seal().to_bytes());
    let mut cases = Cases::new(json!({ "phrase": *mesh.recovery.phrase(), "capsules": [capsule] }));
    let mut alone = |(body, Sealed { key, item }): (Vec<u8>, Sealed)| {
        let mut draft = Draft::new(1 << 40, chain.capsule().id(), chain.next_link());
        draft.records.push(chain.wrap(&key, &item.id).1);
        draft.items.push(item);
        json!({ "batch": hex(sign_third(&draft, &gateway, None, None).bytes()), "bodies": hex(body) })
    };
    cases.accept("a row", alone(mesh.seal_small(ROW, None)));
    cases.accept("packed", alone(mesh.seal_small(&columns(&COUNTING), Some(COUNTING_SIZE))));
    cases.refuse("bad-packing", "said to be packed", alone(mesh.seal_small(ROW, Some(100))));
    let chunked = Encryptor::with_cipher(Cipher::Aes256Gcm, mesh.id, gateway.id(), &mut mesh.entropy);
    cases.refuse("out-of-bounds", "short, and not of suite 3", alone(seal(chunked, ROW, None)));
    cases
}
