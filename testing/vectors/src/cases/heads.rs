//! Batches of version 4, and their heads.

use blindmesh_seal::{
    Account, Batch, BatchId, Domain, Dot, Draft, Era, EraId, Heard, LabelVersion, Missed, Point, Priority,
    Signer, Waiting,
};
use hex::encode as hex;
use serde_json::json;

use super::batches::varint;
use super::first_version::{sign, sign_third};
use super::{Cases, Mesh, OTHER_MESH, flipped, lengthened, patched, resigned, shortened};

const FLAGS_AT: usize = 2;
const FIRST_AT: usize = 35;
/// In a batch that has no `prev`, and only the id of an era, which is all zeros.
const CONTENTS_AT: usize = 50;
const HAS_OUTBOX_START: u8 = 32;
const HAS_OPTIONAL_FIELDS: u8 = 64;

/// A draft, its batch with as few fields as can be, and one with all that this release writes.
fn examples(mesh: &mut Mesh) -> (Draft, Batch, Batch) {
    let (mut chain, mut cover) = (mesh.chain(), mesh.chain());
    let (mut draft, _) = mesh.draft(&mut chain, &["a.csv", "b.csv"]);
    draft.items.iter_mut().for_each(|item| item.label_version = LabelVersion::Two);
    let frontier = Point { era: EraId { number: 299, tag: 0x2222_2222 }, end: 1 << 41 };
    let heard = Some(Heard { frontier, eras: 2, is_return: false, predates_start: false });
    let era = Era { id: EraId { number: 300, tag: 0x3333_3333 }, heard };
    let full = Draft { era, outbox_start: Some(draft.first - 70_000), ..draft.clone() };
    let full = full.sign(&mesh.gateway, Some(BatchId::from_bytes([3; 32])), Some(&mut cover));
    let plain = draft.sign(&mesh.gateway, None, None);
    (draft, plain, full)
}

/// The plain batch with a flag, and more at the end of its head's fields, under a good signature.
fn extended(signer: &Signer, plain: &Batch, flag: u8, more: &[u8]) -> Vec<u8> {
    let fields = [&patched(&plain.bytes()[..CONTENTS_AT], FLAGS_AT, &[flag]), more].concat();
    let contents = &plain.bytes()[CONTENTS_AT..plain.bytes().len() - 64];
    let signature = signer.sign(Domain::Batch, &[&fields[..], blake3::hash(contents).as_bytes()].concat());
    [&fields, contents, signature.as_bytes()].concat()
}

pub(super) fn batches() -> Cases {
    let mut mesh = Mesh::new();
    let (draft, plain, full) = examples(&mut mesh);
    let (good, gateway) = (plain.bytes(), &mesh.gateway);
    let with = |bytes: &[u8]| json!({ "batch": hex(bytes) });
    let begun = |before: u64| extended(gateway, &plain, HAS_OUTBOX_START, &varint(before));
    let optional = |fields: &[u8]| {
        extended(gateway, &plain, HAS_OPTIONAL_FIELDS, &[&varint(fields.len() as u64), fields].concat())
    };
    let filling = |len: usize| optional(&[&[100][..], &varint(len as u64 - 3), &vec![7; len - 3]].concat());

    let mut cases = Cases::new(json!({ "mesh": mesh.id, "batch": hex(good) }));
    cases.accept("with the fewest fields", json!({}));
    cases.accept("with every field", with(full.bytes()));
    cases.accept("of an outbox that began at position 0", with(&begun(draft.first)));
    cases.accept("with two optional fields to skip", with(&optional(&[100, 2, 7, 7, 102, 0])));
    cases.accept("with 1,024 bytes of optional fields", with(&filling(1024)));
    let last = Dot { life: 0x1122_3344, end: 300, is_heard: false };
    let of_log =
        |log: Priority| Waiting { positions: log.first_position() + 5..log.first_position() + 8, last };
    let waiting = Some(vec![of_log(Priority::Low), of_log(Priority::HeldBack)]);
    cases.accept(
        "beside two logs that wait",
        with(Draft { lead: 6, waiting, ..draft.clone() }.sign(gateway, None, None).bytes()),
    );
    cases.accept("with a list of what waits that is cut short", with(&optional(&[6, 2, 1, 5])));
    for (reason, name, bytes) in [
        ("unknown-version", "a field that must be understood", optional(&[100, 0, 101, 1, 7])),
        ("malformed", "optional fields out of order", optional(&[102, 0, 100, 0])),
        ("malformed", "an optional field twice", optional(&[100, 0, 100, 0])),
        ("truncated", "an optional field longer than its room", optional(&[100, 2, 7])),
        ("out-of-bounds", "no optional fields, though flagged", optional(&[])),
        ("out-of-bounds", "1,025 bytes of optional fields", filling(1025)),
        ("out-of-bounds", "an outbox that began before position 0", begun(draft.first + 1)),
        (
            "malformed",
            "an unknown flag",
            [&good[..FLAGS_AT], &varint(1 << 20), &good[FLAGS_AT + 1..]].concat(),
        ),
        ("bad-signature", "altered contents", flipped(good, CONTENTS_AT)),
        ("bad-signature", "signed whole, as an earlier version is", resigned(gateway, Domain::Batch, good)),
    ] {
        cases.refuse(reason, name, with(&bytes));
    }
    cases
}

pub(super) fn accounts() -> Cases {
    let mesh = Mesh::new();
    let (gateway, start) = (&mesh.gateway, 1 << 40);
    let missed = |offset, end| Missed {
        is_exact: false,
        position: start + offset,
        after: Dot { life: 0x1122_3344, end, is_heard: false },
    };
    let empty = Account::default().sign(gateway, start, None);
    let stretch = |from, to| start + from..start + to;
    let full = Account {
        lost: vec![stretch(2, 4), stretch(9, 10)],
        last_lost: Some(missed(9, 300)),
        unread: vec![stretch(20, 30)],
        last_unread: Some(missed(29, 0)),
        unused: vec![stretch(40, 140)],
        ..Account::default()
    };
    let signature = gateway
        .sign(Domain::Loss, &minicbor::to_vec((start + 9, (0x1122_3344, 300), false)).expect("numbers"));
    let earlier =
        missed(9, 300).with_earlier_signature(mesh.id, gateway.id(), signature).expect("it is good");
    let with = |bytes: &[u8]| json!({ "batch": hex(bytes) });
    let (fields, contents) =
        empty.bytes()[..empty.bytes().len() - 64].split_at(empty.head().bytes().len() - 96);
    let signed = |fields: &[u8], contents: &[u8]| {
        let signature = gateway.sign(Domain::Batch, &[fields, blake3::hash(contents).as_bytes()].concat());
        [fields, contents, signature.as_bytes()].concat()
    };
    // Its flags take two bytes.
    let (first_at, count_at) = (FIRST_AT + 1, FIRST_AT + 9);

    let mut cases = Cases::new(json!({ "mesh": mesh.id, "batch": hex(empty.bytes()) }));
    cases.accept("with nothing to tell", json!({}));
    cases.accept("with every field, after another", with(full.sign(gateway, start, Some(&empty)).bytes()));
    cases.accept("a loss that was signed by itself", with(earlier.bytes()));
    let follows = Some(Point { era: EraId { number: 300, tag: 0x3333_3333 }, end: start + 70_000 });
    cases.accept(
        "of a disk that has taken over",
        with(Account { follows, ..Account::default() }.sign(gateway, start, None).bytes()),
    );
    for (reason, name, bytes) in [
        (
            "malformed",
            "among the positions of objects",
            signed(&patched(fields, first_at + 7, &[0]), contents),
        ),
        ("malformed", "at two positions", signed(&patched(fields, count_at, &[2]), contents)),
        ("malformed", "an object that is neither there nor absent", signed(fields, &[0, 0, 0, 2, 0])),
        ("out-of-bounds", "17 stretches", signed(fields, &[17])),
        ("out-of-bounds", "an empty stretch", signed(fields, &[1, 5, 0, 0, 0, 0, 0])),
        (
            "out-of-bounds",
            "a stretch of a log of losses",
            signed(fields, &[&[1], &varint(1 << 61)[..], &[1, 0, 0, 0, 0]].concat()),
        ),
        ("bad-signature", "a loss that was signed by itself, moved", flipped(earlier.bytes(), 34)),
    ] {
        cases.refuse(reason, name, with(&bytes));
    }
    cases
}

pub(super) fn heads() -> Cases {
    let mut mesh = Mesh::new();
    let (draft, plain, full) = examples(&mut mesh);
    let (first_version, _) = {
        let mut chain = mesh.chain();
        mesh.draft(&mut chain, &["a.csv"])
    };
    let (good, gateway) = (plain.head().bytes().clone(), &mesh.gateway);
    let with = |bytes: &[u8]| json!({ "head": hex(bytes) });

    let mut cases = Cases::new(json!({ "mesh": mesh.id, "head": hex(&good) }));
    cases.accept("with the fewest fields", json!({}));
    cases.accept("with every field", with(full.head().bytes()));
    cases.accept("a whole batch of version 1", with(sign(&first_version, gateway, None, None).bytes()));
    cases.accept("a whole batch of version 3", with(sign_third(&draft, gateway, None, None).bytes()));
    for (reason, name, bytes) in [
        ("truncated", "a byte short", shortened(&good)),
        ("trailing-bytes", "a byte long", lengthened(&good)),
        ("trailing-bytes", "a whole batch of version 4", plain.bytes().to_vec()),
        ("bad-signature", "moved to other positions", flipped(&good, FIRST_AT)),
        ("bad-signature", "with the hash of other contents", flipped(&good, CONTENTS_AT)),
    ] {
        cases.refuse(reason, name, with(&bytes));
    }
    cases.refuse("bad-signature", "in another mesh", json!({ "mesh": OTHER_MESH }));
    cases
}
