//! Labels of version 2.

use blindmesh_seal::{Checksum, Cipher, Label, LabelCipher, Marks, Part, Sealed};
use hex::encode as hex;
use serde_json::json;

use super::batches::varint;
use super::objects::ROW;
use super::{Cases, Mesh, flipped};

fn with_every_field() -> Label {
    let marks = Marks { before: 0x1111_1111_1111_1111, after: u64::MAX, follows_unmarked: true };
    let headers = [("content-encoding", "identity"), ("x-amz-meta-river", "Lahn bei Gießen")];
    Label {
        media_type: Some("text/csv".into()),
        part: Some(Part {
            file: 0xfedc_ba98_7654_3210,
            offset: 4096,
            marks: Some(marks),
            more_follows: true,
            ..Part::default()
        }),
        written_ns: Some(1_799_063_940_000_000_000),
        digest: Some(0x0123_4567_89ab_cdef),
        md5: Some([0x5d; 16]),
        packed: Some(29_000),
        checksum: Some(Checksum::Crc64Nvme([0x64; 8])),
        headers: headers.map(|(name, value)| (name.into(), value.into())).into(),
        ..Label::new("2027/01/Gießen.csv", 1_799_064_000_123_000_000)
    }
}

pub(super) fn labels() -> Cases {
    let mut mesh = Mesh::new();
    let (_, Sealed { key, item }) = mesh.encrypt(Cipher::Aes256Gcm, ROW, &Label::new("a", 0));
    let cipher = LabelCipher::new(&key, mesh.id, mesh.gateway.id(), &item.id);
    let good = cipher.seal(&with_every_field()).expect("a valid label");
    let mut cases = Cases::new(json!({
        "mesh": mesh.id, "producer": mesh.gateway.id(), "key": hex(key.as_bytes()), "id": item.id, "sealed": hex(&good),
    }));
    let seal = |bytes: Vec<u8>| json!({ "sealed": hex(cipher.seal_bytes(bytes)) });
    let plain =
        |flags, fields: &[u8]| seal([&varint(flags), &[7, 0, 0, 0, 0, 0][..], fields, b"a.csv"].concat());

    cases.accept("every field", json!({}));
    cases.accept("only a time and a name", plain(0, b""));
    cases.accept("a first part, with nothing before it", plain(2, &[&[1; 8][..], &[0], &[2; 8]].concat()));
    cases.accept("a time beyond 64 bits of nanoseconds", seal([&[0][..], &[0xff; 6], b"a.csv"].concat()));
    cases.refuse("bad-label", "altered", json!({ "sealed": hex(flipped(&good, 9)) }));
    cases.refuse("bad-label", "shorter than its check", json!({ "sealed": hex(&good[..3]) }));
    cases.refuse("bad-label", "of version 1", json!({ "sealed": hex(&item.label) }));
    cases.refuse("bad-label", "moved to another object", json!({ "id": hex([9; 32]) }));
    cases.refuse("bad-label", "claimed by another producer", json!({ "producer": mesh.machine().id() }));
    cases.refuse("truncated", "half a time", seal(vec![0; 4]));
    cases.refuse("bad-name", "a name that climbs", plain(0, b"../"));
    let far_part = [&[1; 8][..], &varint((1 << 62) + 1), &[2; 16]].concat();
    let long_header = [&b"\x01\x01a"[..], &varint(4096), &[b'v'; 4096]].concat();
    let many_headers = [varint(129), b"\x01a\0".repeat(129)].concat();
    for (reason, name, flags, fields) in [
        ("truncated", "half a part", 2, &[0; 4][..]),
        ("malformed", "an unknown flag", 1 << 13, b""),
        ("malformed", "more follows, and is no part", 128, b""),
        ("malformed", "has a digest, and is no part", 256, &[0; 8]),
        ("malformed", "follows unmarked parts, and is no part", 16, b""),
        ("malformed", "a media type that would split an HTTP header", 1, b"\x03a\r\n"),
        ("malformed", "an unknown checksum", 32, b"\x06"),
        ("malformed", "an empty list of headers", 64, b"\0"),
        ("malformed", "a header's name in capitals", 64, b"\x01\x01A\x01v"),
        ("malformed", "a header's value with a line's end", 64, b"\x01\x01a\x02\r\n"),
        ("out-of-bounds", "a part beyond any file", 2, &far_part),
        ("out-of-bounds", "more plaintext than any object has", 8, &varint((1 << 44) + 1)),
        ("out-of-bounds", "headers a byte too long", 64, &long_header),
        ("out-of-bounds", "129 headers", 64, &many_headers),
    ] {
        cases.refuse(reason, name, plain(flags, fields));
    }
    let first_part = [&[1; 8][..], &[0], &[2; 8]].concat();
    for (name, headers) in [
        ("a part that takes a name from rows", &b"\x01\x05takes\x04rows"[..]),
        ("a part that takes a name from a file, if that grew", b"\x01\x05takes\x05grown"),
        ("a takeover that has another header", b"\x02\x05takes\x04rows\x01a\x01v"),
    ] {
        cases.accept(name, plain(2 | 64, &[&first_part, headers].concat()));
    }
    cases.accept("a takeover's header, and no part", plain(64, b"\x01\x05takes\x04rows"));
    for (name, flags) in [
        ("a part whose file overwrote the last of its name", 1024),
        ("a part whose file has none of the last one's rows", 2048),
        ("a part whose gateway cannot know what had its name", 1024 | 2048),
    ] {
        cases.accept(name, plain(2 | flags, &first_part));
    }
    cases.accept("two optional fields, which are skipped", plain(4096, b"\x02\x00\x00\x04\x03abc"));
    for (reason, name, flags, fields) in [
        ("malformed", "displaces, and is no part", 1024, &b""[..]),
        ("malformed", "an empty list of optional fields", 4096, b"\0"),
        ("malformed", "optional fields out of order", 4096, b"\x02\x04\x00\x02\x00"),
        ("truncated", "an optional field that is longer than the label", 4096, b"\x01\x02\x7f"),
        ("unknown-version", "a field that must be understood", 4096, b"\x02\x02\x00\x03\x01x"),
    ] {
        cases.refuse(reason, name, plain(flags, fields));
    }
    cases
}
