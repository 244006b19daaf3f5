//! What comes from peers, disks and people: rule 7, damage, names and bounds.

use blindmesh_roster::limits::{MAX_RECORD_BYTES, MAX_RETRACTED, MAX_TIPS};
use blindmesh_roster::{Deed, Error, Profile, Record, Request, Role, Roster, Ticket};
use blindmesh_seal::{Domain, MachineId, MeshId, ObjectId, Signer};
use proptest::prelude::*;

use crate::cast::*;

fn news(before: &Roster, after: &Roster) -> Vec<bytes::Bytes> {
    bytes(&after.beyond(before.ids()))
}

#[test]
fn a_removed_admins_records_are_taken_only_from_members() {
    let mut roster = founded().removes("a", "b");
    let backdated = news(&roster, &founded().removes("b", "a"));
    assert_eq!(roster.merge(&backdated, false), Err(Error::Unsponsored));
    assert_eq!(roster.merge(&backdated, true), Ok(1));
}

#[test]
fn a_non_member_cannot_smuggle_a_record_in_beside_a_sponsored_one() {
    let mut roster = founded().removes("a", "b");
    let honest = founded().admits("c", "x").admits("x", "y");
    let offered = news(&roster, &honest.and(&founded().removes("b", "a")));
    assert_eq!(roster.merge(&offered, false), Ok(2));
    assert_eq!(members(&roster), "a c d x y");
}

#[test]
fn a_machine_that_is_out_learns_nothing_after_its_removal_and_a_stranger_nothing_at_all() {
    let removed = founded().removes("a", "b");
    let later = removed.mints("a").admits("a", "x");
    assert_eq!(later.proof_for(id("b")).len(), removed.records().count());
    assert!(later.proof_for(id("stranger")).is_empty());
}

#[test]
fn a_refused_lot_changes_nothing() {
    let mut roster = founded();
    let lot = news(&roster, &roster.admits("a", "x").admits("a", "y").admits("a", "z"));
    let error = roster.merge(&[lot[0].clone(), lot[2].clone()], true).unwrap_err();
    assert!(matches!(error, Error::MissingParent(_)));
    assert_eq!(roster.digest(), founded().digest());
}

#[test]
fn records_of_another_mesh_and_a_false_founding_are_refused() {
    let mut roster = founded();
    let elsewhere = Signer::new(key("a"), MeshId::from_bytes([7; 32]));
    let foreign = Record::sign(&elsewhere, roster.heads().clone(), Deed::Remove { targets: trust("b", &[]) });
    assert_eq!(roster.merge(&bytes(&[foreign.unwrap()]), true), Err(Error::BadSignature));
    let founding = Record::sign(&signer("a"), Default::default(), Deed::Found { recovery: sealing_key("a") });
    assert_eq!(roster.merge(&bytes(&[founding.unwrap()]), true), Err(Error::NotRecoveryKey));
}

#[test]
fn an_admin_cannot_put_its_own_sealing_key_under_anothers_id() {
    let mut roster = founded();
    let swapped = Profile { sealing_key: Some(sealing_key("b")), ..request("x", Role::Analyst).profile() };
    let deed = Deed::Admit { admin: false, machines: vec![swapped] };
    let record = Record::sign(&signer("b"), roster.heads().clone(), deed).unwrap();
    assert!(matches!(roster.merge(&bytes(&[record]), true), Err(Error::Malformed(_))));
}

#[test]
fn an_extra_field_may_be_any_cbor_that_is_well_formed() {
    let record = founded().mint(&signer("a"), sealing_key("a")).unwrap();
    let is_taken = |extra: &[u8]| {
        let mut bytes = [&record.bytes()[..record.bytes().len() - 64], extra].concat();
        bytes[2] += 1;
        bytes.extend(signer("a").sign(Domain::Record, &bytes).as_bytes());
        Record::verify(mesh(), &bytes).is_ok()
    };
    let deep = [vec![0x81; 5000], vec![0]].concat();
    for extra in [&deep[..], b"\xc0\x01", b"\xbf\x00\x9f\xff\xff", b"\xf9\x7e\x00", b"\x5f\x41a\xff"] {
        assert!(is_taken(extra), "{extra:x?}");
    }
    for extra in [&b"\xff"[..], b"\x82\x00\xff", b"\x9f\xc0\xff", b"\x61\xff", b"\x1c"] {
        assert!(!is_taken(extra), "{extra:x?}");
    }
}

#[test]
fn a_name_is_never_given_twice_knowingly() {
    let mut roster = founded().enrols("a", Role::Gateway, "gauge").removes("a", "gauge");
    let reuse = roster.admit(&signer("a"), &[request_as("new", "gauge", Role::Gateway)], false);
    assert_eq!(reuse.unwrap_err(), Error::NameTaken("gauge".into()));
    let twins = [request_as("one", "weir", Role::Gateway), request_as("two", "weir", Role::Gateway)];
    assert_eq!(roster.admit(&signer("a"), &twins, false).unwrap_err(), Error::NameTaken("weir".into()));
}

#[test]
fn admitting_a_member_again_signs_nothing_unless_its_address_moved() {
    let at =
        |address| Request::new(&key("vault"), Role::Archive, "vault", Some(address), None, None).unwrap();
    let mut roster = founded().then(|roster| roster.admit(&signer("a"), &[at("old:1")], false));
    assert!(roster.admit(&signer("a"), &[at("old:1")], false).unwrap().is_empty());
    assert_eq!(roster.admit(&signer("a"), &[at("new:1")], false).unwrap().len(), 1);
    assert_eq!(roster.member(id("vault")).unwrap().address.as_deref(), Some("new:1"));
}

#[test]
fn names_that_could_escape_a_folder_or_pass_for_another_are_refused() {
    for name in ["", "..", "a/b", "-rf", "weir~1", "a b", "\u{1b}[2J", &id("a").to_string()] {
        let request = Request::new(&key("x"), Role::Gateway, name, None, None, None);
        assert_eq!(request, Err(Error::BadName(name.into())));
    }
}

#[test]
fn a_damaged_file_gives_up_the_records_before_the_damage() {
    let intact = founded().admits("a", "x");
    let mut file = intact.admits("a", "y").admits("a", "z").to_bytes();
    file[intact.to_bytes().len() + 100] ^= 1;
    assert_eq!(Roster::from_bytes(mesh(), &file).unwrap().digest(), intact.digest());
}

#[test]
fn a_removal_costs_under_20_kb_among_10_000_members_whatever_its_target_wrote() {
    let requests: Vec<_> = (0..10_000).map(|n| request(&format!("gauge-{n}"), Role::Gateway)).collect();
    let before = founded().then(|roster| roster.admit(&signer("a"), &requests, false));
    assert!(before.records().all(|record| record.bytes().len() <= MAX_RECORD_BYTES));
    let runs: Vec<u64> = (1..5000).map(|n| n << 40).collect();
    let after = before.then(|roster| roster.remove(&signer("a"), trust("gauge-17", &runs))).mints("a");
    assert_eq!(after.trusted(id("gauge-17")).unwrap().len(), MAX_TIPS);
    assert!(news(&before, &after).iter().map(|record| record.len()).sum::<usize>() < 20_000);
}

#[test]
fn a_roster_that_a_thief_has_filled_can_still_be_restated() {
    let junk = vec![ObjectId::of(b"junk"); MAX_RETRACTED];
    let mut roster = founded();
    while !roster.is_full() {
        let deed = Deed::Restore { objects: junk.clone().into() };
        roster
            .merge(&bytes(&[Record::sign(&signer("b"), roster.heads().clone(), deed).unwrap()]), true)
            .unwrap();
    }
    assert_eq!(roster.restore(&signer("a"), &junk).err(), Some(Error::Flooded));
    roster.restates("a c d").then(|roster| roster.restore(&signer("a"), &junk));
}

#[test]
fn a_thief_cannot_exhaust_a_gateways_memory_with_made_up_machines() {
    let (mut roster, gateway) = (founded(), request("gauge", Role::Gateway).profile());
    let mut admit = |lot: u32| {
        let made_up = (lot * 5000..(lot + 1) * 5000).map(|n| {
            let mut id = [0; 32];
            id[..4].copy_from_slice(&n.to_be_bytes());
            Profile { id: MachineId::from_bytes(id), name: format!("gauge-{n}").into(), ..gateway.clone() }
        });
        let deed = Deed::Admit { admin: false, machines: made_up.collect() };
        roster.merge(&bytes(&[Record::sign(&signer("b"), roster.heads().clone(), deed).unwrap()]), true)
    };
    assert_eq!(Vec::from_iter((0..7).flat_map(&mut admit)), [1, 1, 1, 1, 1, 0, 0]);
    assert!(roster.is_flooded());
}

proptest! {
    #[test]
    fn a_damaged_request_or_ticket_is_refused(at in any::<prop::sample::Index>(), with in "[A-Za-z0-9]?") {
        let damage = |text: &str| {
            let at = at.index(text.len());
            format!("{}{with}{}", &text[..at], &text[at + 1..])
        };
        let line = request("x", Role::Analyst).to_string();
        prop_assert_eq!(damage(&line).parse::<Request>().is_ok(), damage(&line) == line);
        let ticket = Ticket { roster: founded(), envelopes: Vec::new() }.to_string();
        prop_assert_eq!(damage(&ticket).parse::<Ticket>().is_ok(), damage(&ticket) == ticket);
    }

    #[test]
    fn a_record_with_any_bit_flipped_is_refused(at in any::<prop::sample::Index>(), bit in 0..8u8) {
        let mut roster = founded();
        let mut record = news(&roster, &roster.removes("a", "b"))[0].to_vec();
        *at.get_mut::<u8>(&mut record) ^= 1 << bit;
        prop_assert!(roster.merge(&[record.into()], true).is_err());
    }
}
