//! Guests in the roster, and what they are handed.

use blindmesh_roster::{Deed, Invitation, Record, Role};
use blindmesh_seal::{Domain, Gift, Handout, Heads, Signer};
use blindmesh_unseal::OpeningKey;
use hex::encode as hex;
use serde_json::json;

use super::rosters::{Founded, admit, remove, request};
use super::{Cases, Mesh, OTHER_MESH, flipped, lengthened, patched, resigned, shortened};

const PRODUCER_AT: usize = 66;
const KIND_AT: usize = 98;

pub(super) fn handouts() -> Cases {
    let mut mesh = Mesh::new();
    let (analyst, guest, key) =
        (mesh.machine(), mesh.machine().id(), OpeningKey::generate(&mut mesh.entropy));
    let [capsule, other] = [(); 2].map(|()| mesh.chain().capsule().clone());
    let seed = mesh.generation.open_capsule(&capsule).expect("it is sealed to that generation");
    let mut seal = |gift, secret: &[u8]| {
        let handout = Handout::seal(
            &analyst,
            (guest, &key.sealing_key()),
            capsule.producer(),
            (gift, secret),
            &mut mesh.entropy,
        );
        handout.expect("the secret fits").bytes().to_vec()
    };
    let (good, garbage) =
        (seal(Gift::Seed(capsule.id()), seed.as_bytes()), seal(Gift::Seed(capsule.id()), &[7; 32]));
    let of_manifest = seal(Gift::Manifest(1440), &[7; 288]);

    let mut cases = Cases::new(json!({
        "mesh": mesh.id,
        "handout": hex(&good),
        "opening_seed": hex(*key.to_seed()),
        "capsule": hex(capsule.without_reader_seal().to_bytes()),
    }));
    cases.accept("a seed", json!({}));
    cases.accept("the longest of a manifest", json!({ "handout": hex(&of_manifest), "capsule": null }));
    for (reason, name, bytes) in [
        ("truncated", "a byte short", shortened(&good)),
        ("trailing-bytes", "a byte long", lengthened(&good)),
        ("trailing-bytes", "too long for a manifest", lengthened(&of_manifest)),
        ("malformed", "an unknown kind", resigned(&analyst, Domain::Handout, &patched(&good, KIND_AT, &[2]))),
        ("bad-signature", "altered", flipped(&good, PRODUCER_AT)),
        (
            "bad-seal",
            "signed again for another producer",
            resigned(&analyst, Domain::Handout, &flipped(&good, PRODUCER_AT)),
        ),
        ("wrong-seed", "garbage", garbage),
    ] {
        cases.refuse(reason, name, json!({ "handout": hex(bytes) }));
    }
    cases.refuse("wrong-subject", "of another capsule", json!({ "capsule": hex(other.to_bytes()) }));
    cases.refuse("bad-seal", "for another guest", json!({ "opening_seed": hex([7; 32]) }));
    cases.refuse("bad-signature", "in another mesh", json!({ "mesh": OTHER_MESH }));
    cases
}

pub(super) fn rosters() -> Cases {
    let mut founded = Founded::new();
    let (guest, stranger) = (founded.mesh.machine(), founded.mesh.machine());
    let (ada, last) = (&founded.ada, &founded.records[founded.records.len() - 1]);
    let sign =
        |parent: &Record, deed| Record::sign(ada, Heads::new([parent.id()]), deed).expect("a small record");
    let admitted = sign(last, admit(&guest, Role::Guest, "student"));
    let invite = |whom: &Signer, stations: &str| {
        let invitation = Invitation { stations: stations.to_owned(), until_s: Some(1_814_400_000) };
        sign(&admitted, Deed::Invite { guest: whom.id(), invitation: invitation.into() })
    };
    let invited = invite(&guest, "gauge-*,weir-[1-4]");

    let mut cases = Cases::new(json!({ "mesh": founded.mesh.id }));
    cases.accept("an invited guest", founded.with(&[&admitted, &invited]));
    cases.accept(
        "its removal, which ends the generation",
        founded.with(&[&admitted, &invited, &sign(&invited, remove(&guest))]),
    );
    cases.accept(
        "admitted as an analyst too",
        founded.with(&[&admitted, &sign(last, admit(&guest, Role::Analyst, "student"))]),
    );
    let as_admin =
        Deed::Admit { admin: true, machines: vec![request(&guest, Role::Guest, "student").profile()] };
    for (reason, name, record) in [
        ("malformed", "a guest as an admin", sign(&admitted, as_admin)),
        ("malformed", "a pattern with a slash", invite(&guest, "gauge-7/2027")),
        ("malformed", "an empty pattern", invite(&guest, "gauge-7,")),
        ("unknown-machine", "a stranger invited", invite(&stranger, "gauge-7")),
    ] {
        cases.refuse(reason, name, founded.with(&[&admitted, &record]));
    }
    cases
}
