//! Each bound takes its last good value, and refuses the next.

use blindmesh_roster::limits::{
    MAX_ADDRESS_BYTES, MAX_ANALYSTS, MAX_RECORD_BYTES, MAX_RETRACTED, MAX_TIPS, NAMED_HEADS,
};
use blindmesh_roster::{Deed, Error, Profile, Record, Request, Role, Roster, Seat, Tip, Trust};
use blindmesh_seal::{Heads, ObjectId};

use crate::cast::*;

/// As a thief would, with no builder to keep it within bounds.
fn offer(roster: &Roster, deed: Deed) -> Result<usize, Error> {
    roster.clone().merge(&bytes(&[Record::sign(&signer("b"), roster.heads().clone(), deed)?]), true)
}

fn junk(count: usize) -> Deed {
    Deed::Restore { objects: vec![ObjectId::of(b"junk"); count].into() }
}

#[test]
fn a_record_names_a_bounded_number_of_objects_and_runs() {
    let roster = founded();
    assert_eq!(offer(&roster, junk(MAX_RETRACTED)), Ok(1));
    assert!(matches!(offer(&roster, junk(MAX_RETRACTED + 1)), Err(Error::Malformed(_))));

    let remove = |tips: Vec<Tip>| {
        offer(&roster, Deed::Remove { targets: vec![Trust { machine: id("c"), tips: tips.into() }] })
    };
    assert_eq!(remove(vec![tip(1); MAX_TIPS]), Ok(1));
    for tips in [vec![tip(1); MAX_TIPS + 1], vec![Tip { start: 1, ..tip(1) }]] {
        assert!(matches!(remove(tips), Err(Error::Malformed(_))));
    }
}

#[test]
fn a_record_names_machines_once_each_and_in_order() {
    let (low, high) = (id("c").min(id("d")), id("c").max(id("d")));
    let settle = |machines: [_; 2]| {
        offer(&founded(), Deed::Settle { machines: machines.to_vec(), parted: None, choice: None })
    };
    assert_eq!(settle([low, high]), Ok(1));
    assert!(settle([high, low]).is_err() && settle([low, low]).is_err());
}

#[test]
fn a_record_that_is_too_long_is_neither_signed_nor_read() {
    assert_eq!(offer(&founded(), junk(MAX_RECORD_BYTES / 32)), Err(Error::Full("in one record")));
    let is_too_long = |len| Record::verify(mesh(), &vec![0; len]).err() == Some(Error::Malformed("too long"));
    assert!(!is_too_long(MAX_RECORD_BYTES) && is_too_long(MAX_RECORD_BYTES + 1));
}

#[test]
fn a_record_of_version_1_cannot_replace_a_gateway() {
    let founding = Deed::Found { recovery: sealing_key(ROOT) };
    let founding = Record::sign_version_1(&signer(ROOT), Default::default(), founding).unwrap();
    let roster = Roster::from_records(mesh(), [&founding.bytes()[..]].into_iter()).unwrap();
    let mut roster = roster.enrols(ROOT, Role::Gateway, "old").removes(ROOT, "old");
    let new = Profile { replaces: Some(id("old").into()), ..request("new", Role::Gateway).profile() };
    let deed = Deed::Admit { admin: false, machines: vec![new] };
    let record = Record::sign_version_1(&signer(ROOT), roster.heads().clone(), deed).unwrap();
    assert!(matches!(roster.merge(&bytes(&[record]), true), Err(Error::Malformed(_))));
}

#[test]
fn no_more_analysts_are_admitted_than_one_capsule_can_seal_to() {
    let names: Vec<_> = (4..MAX_ANALYSTS).map(|number| format!("analyst-{number}")).collect();
    let mut roster = founded().admits("a", &names.join(" ")).enrols("a", Role::Gateway, "gauge");
    let one_more = roster.admit(&signer("a"), &[request("last", Role::Analyst)], false);
    assert_eq!(one_more.err(), Some(Error::TooMany { role: Role::Analyst, count: MAX_ANALYSTS + 1 }));
}

#[test]
fn the_largest_mesh_fits_a_roster_and_a_restatement_and_takes_no_further_machine() {
    let mut roster = founded();
    for role in Role::ALL {
        let numbers = roster.members().filter(|it| it.role == role).count()..role.most_members();
        let requests =
            Vec::from_iter(numbers.map(|number| request(&format!("upper-fernhollow-{role}-{number}"), role)));
        roster.admit(&signer("a"), &requests, false).unwrap();
        let refusal = roster.admit(&signer("a"), &[request("last", role)], false).unwrap_err();
        assert_eq!(refusal, Error::TooMany { role, count: role.most_members() + 1 });
        assert!(refusal.to_string().contains(&format!("at most {} {role}s", role.most_members())));
        // A repeated admission adds nobody.
        assert!(roster.admit(&signer("a"), &requests[..1], false).unwrap().is_empty());
    }
    let stay = Vec::from_iter(roster.members().map(|it| it.id));
    roster.restate(&signer(ROOT), &stay, Vec::new()).unwrap();
    assert_eq!(Roster::from_bytes(mesh(), &roster.to_bytes()).unwrap().digest(), roster.digest());
    assert_eq!(roster.members().count(), 20_428);
}

#[test]
fn an_address_is_a_host_and_a_port() {
    let is_taken =
        |address: &str| Request::new(&key("x"), Role::Archive, "x", Some(address), None, None).is_ok();
    let longest = "h".repeat(MAX_ADDRESS_BYTES - 2) + ":1";
    assert!(is_taken("north.example.org:7400") && is_taken("[::1]:1") && is_taken(&longest));
    for address in ["north", ":1", "north:0", "north:65536", "a/b:1", "a b:1", &format!("h{longest}")] {
        assert!(!is_taken(address), "{address}");
    }
}

#[test]
fn heads_go_unnamed_only_beyond_the_bound_and_the_next_record_joins_them() {
    let with_heads = |count| {
        let roster = founded();
        let sign = |number| Record::sign(&signer("b"), roster.heads().clone(), junk(number)).unwrap();
        roster.then(|roster| roster.merge(&bytes(&Vec::from_iter((0..count).map(sign))), true))
    };
    assert!(!with_heads(NAMED_HEADS).has_unnamed_heads());
    let wide = with_heads(NAMED_HEADS + 1);
    assert!(wide.has_unnamed_heads() && !wide.mints("a").has_unnamed_heads());
}

#[test]
fn the_last_of_the_room_is_kept_for_removals_and_a_full_roster_takes_only_a_restatement() {
    let mut full = founded();
    let add_junk = |full: &mut Roster| {
        let record = Record::sign(&signer("b"), full.heads().clone(), junk(MAX_RETRACTED)).unwrap();
        full.merge(&bytes(&[record]), true).unwrap()
    };
    while full.clone().allow(&signer("a"), &[], 1).is_ok() {
        add_junk(&mut full);
    }
    assert_eq!(full.allow(&signer("a"), &[], 1).err(), Some(Error::Full("records")));
    assert_eq!(members(&full.removes("a", "b").mints("a")), "a c d");

    while add_junk(&mut full) > 0 {}
    assert_eq!(full.remove(&signer("a"), trust("b", &[])).err(), Some(Error::Flooded));
    assert_eq!(members(&full.restates("a c d")), "a c d");
    let elsewhere = founded().admits("a", "x");
    assert_eq!(members(&full.and(&elsewhere)), "a b c d");
    assert_eq!(members(&full.and(&elsewhere.restates("a x"))), "a x");
}

#[test]
fn admins_who_each_retract_all_they_may_unseen_leave_room_for_undoing_it_and_for_a_removal() {
    let start = founded().enrols("a", Role::Gateway, "gauge");
    let objects = Vec::from_iter((0..500u64).map(|at| ObjectId::of(&at.to_le_bytes())));
    let placed = Vec::from_iter(objects.iter().map(|&it| (it, Some((id("gauge"), 1)))));
    let mut met = start.clone();
    for admin in ["a", "b", "c", "d"].into_iter().filter(|it| start.is_admin(id(it))) {
        let (mut own, mut lots) = (start.clone(), 0);
        while own.retract_at(&signer(admin), &placed).is_ok() {
            lots += 1;
        }
        assert!(lots >= 10, "{lots}");
        met = met.and(&own);
        assert!(!met.is_flooded());
        assert_eq!(own.retract_at(&signer(admin), &placed).err(), Some(Error::NoRoomToRetract));
        own.restore(&signer(admin), &objects.repeat(lots)).unwrap();
        while own.restore(&signer(admin), &objects).is_ok() {}
        met = met.and(&own);
    }
    assert!(!met.removes("a", "gauge").mints("a").is_flooded());
}

#[test]
fn a_record_with_no_past_is_refused_even_from_the_recovery_key() {
    let record = Record::sign(&signer(ROOT), Default::default(), junk(1)).unwrap();
    assert_eq!(founded().merge(&bytes(&[record]), true), Err(Error::Malformed("it has no past")));
}

#[test]
fn a_restatement_seats_only_known_machines_and_makes_only_analysts_admins() {
    let roster = founded().enrols("a", Role::Gateway, "gauge");
    let restate = |name, admin| {
        let seats = vec![Seat { id: id(name), role: Role::Gateway, admin }];
        let record =
            Record::sign(&signer(ROOT), roster.heads().clone(), Deed::Restate { seats, trusted: Vec::new() });
        roster.clone().merge(&bytes(&[record.unwrap()]), true)
    };
    assert_eq!(restate("gauge", false), Ok(1));
    assert_eq!(restate("gauge", true), Err(Error::AdminNotAnalyst("gauge".into())));
    assert_eq!(restate("stranger", false), Err(Error::UnknownMachine(id("stranger"))));
}

#[test]
fn one_restatement_makes_room_for_a_flood_that_its_author_was_spared() {
    let (start, thief) = (founded(), signer("b"));
    let flooded = |first_length| {
        let mut heads = start.heads().clone();
        let chain = Vec::from_iter([first_length].into_iter().chain([0; 16_000]).map(|length| {
            let record = Record::sign(&thief, heads.clone(), junk(length)).unwrap();
            heads = Heads::new([record.id()]);
            record
        }));
        start.then(|it| it.merge(&bytes(&chain), true))
    };
    let (archive, gateway) = (flooded(1), flooded(2));
    assert!(archive.is_full() && gateway.is_full());
    assert!(!gateway.and(&archive.restates("a c d")).is_full(), "the gateway is still full");
}
