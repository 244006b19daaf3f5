//! Deltas: what a label says of one, and rebuilding one from its base.

use blindmesh_pack::delta::{Checker, Map};
use blindmesh_seal::{Cipher, Label, LabelCipher, Sealed};
use hex::encode as hex;
use serde_json::{Value, json};

use super::batches::varint;
use super::objects::ROW;
use super::{Cases, Mesh, flipped};

const BASE: &[u8] = b"0123456789abcdefghij";

fn checks_of(plaintext: &[u8]) -> Vec<u8> {
    let (mut checker, mut recipe) = (Checker::default(), Vec::new());
    checker.update(plaintext);
    checker.finish(Map::default()).encode(&mut recipe);
    recipe.split_off(1)
}

/// Each copy is the own bytes before it, its length, and how far it has moved.
fn given(own: &[u8], copies: &[[u64; 3]], checks: &[u8], size: usize) -> Value {
    let numbers = [copies.len() as u64].into_iter().chain(copies.concat()).flat_map(varint);
    let unpacked = [own, &Vec::from_iter(numbers), checks].concat();
    json!({ "unpacked": hex(unpacked), "size": size, "own_len": own.len() })
}

pub(super) fn deltas() -> Cases {
    let mut cases = Cases::new(json!({ "base": hex(BASE) }));
    let making =
        |own: &[u8], copies: &[[u64; 3]], file: &[u8]| given(own, copies, &checks_of(file), file.len());
    cases.accept("a copy", making(b"", &[[0, 20, 0]], BASE));
    cases.accept(
        "changed in place, and added to",
        making(b"XYZ", &[[0, 4, 0], [2, 14, 0]], b"0123XY6789abcdefghijZ"),
    );
    cases.accept("an insertion", making(b"XY", &[[0, 4, 0], [2, 6, 3]], b"0123XY456789"));
    cases.accept(
        "two halves that change places",
        making(b"", &[[0, 10, 20], [0, 10, 39]], b"abcdefghij0123456789"),
    );
    let long = BASE.repeat(100);
    let mut two_spans =
        making(b"", &[vec![[0, 2000, 0]], vec![[0, 2000, 3999]; 69]].concat(), &long.repeat(70));
    two_spans["base"] = hex(long).into();
    cases.accept("two spans", two_spans);

    let checks = checks_of(BASE);
    for (name, case) in [
        ("a wrong check", given(b"", &[[0, 20, 0]], &flipped(&checks, 0), 20)),
        ("a check too many", given(b"", &[[0, 20, 0]], &checks.repeat(2), 20)),
        ("no check", given(b"", &[[0, 20, 0]], b"", 20)),
        ("an empty copy", given(b"", &[[0, 20, 0], [0, 0, 0]], &checks, 20)),
        ("a copy from before the base", given(b"", &[[0, 20, 1]], &checks, 20)),
        ("a copy from beyond the base", given(b"", &[[0, 20, 2]], &checks, 20)),
        ("a copy beyond the file's end", given(b"", &[[1, 20, 1]], &checks, 20)),
        ("own bytes that are left over", given(b"X", &[[0, 20, 0]], &checks, 20)),
        ("a number of seven bytes", given(b"", &[[0, 20, 1 << 42]], &checks, 20)),
    ] {
        cases.refuse("bad-packing", name, case);
    }
    cases
}

pub(super) fn labels() -> Cases {
    let mut mesh = Mesh::new();
    let (_, Sealed { key, item }) = mesh.encrypt(Cipher::Aes256Gcm, ROW, &Label::new("a", 0));
    let cipher = LabelCipher::new(&key, mesh.id, mesh.gateway.id(), &item.id);
    let mut cases = Cases::new(
        json!({ "mesh": mesh.id, "producer": mesh.gateway.id(), "key": hex(key.as_bytes()), "id": item.id }),
    );
    let with = |flags_and_more: &[u8], size: u64, own_len: &[u8]| {
        let field = [&[0xba; 32][..], &varint(1 << 40), flags_and_more, &varint(size), own_len].concat();
        let start = [&varint(4096)[..], &[7, 0, 0, 0, 0, 0], &[1, 1], &varint(field.len() as u64)].concat();
        json!({ "sealed": hex(cipher.seal_bytes([&start[..], &field, b"a.db"].concat())) })
    };
    cases.accept("a delta of a whole object", with(&[0], 5000, &[20]));
    cases.accept(
        "a delta of a part that is a delta",
        with(&[&[3][..], &[0xf1; 8], &[0x4a; 16]].concat(), 5000, &[0]),
    );
    cases.refuse("malformed", "an unknown flag of a base", with(&[4], 5000, &[20]));
    cases.refuse("truncated", "no length of own bytes", with(&[0], 5000, &[]));
    cases.refuse("trailing-bytes", "a byte too many", with(&[0], 5000, &[20, 0]));
    cases.refuse("out-of-bounds", "a delta that copies nothing", with(&[0], 20, &[20]));
    cases.refuse("out-of-bounds", "more than any delta has", with(&[0], (1 << 40) + 1, &[20]));
    cases
}
