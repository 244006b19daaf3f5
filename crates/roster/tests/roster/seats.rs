//! Seats, and the wills that pass them on.

use blindmesh_roster::{Error, Record, Role, Roster, Will};

use crate::cast::*;

/// With north, south and east, these make a list that is long enough to give seats.
const OTHERS: &str = "fourth fifth sixth";

fn mesh_of_six() -> Roster {
    founded().enrols("a", Role::Archive, &format!("north south east {OTHERS}")).enrols(
        "a",
        Role::Archive,
        "new newer",
    )
}

fn wills(roster: &Roster, archive: &str, heir: &str) -> Roster {
    roster.then(|it| it.record_will(&signer("b"), Will::sign(&signer(archive), id(heir))))
}

/// Records it whether or not it could count, as a thief would.
fn forces(roster: &Roster, will: Will) -> Roster {
    let record = Record::sign_will(&signer("b"), roster.heads().clone(), will).unwrap();
    roster.then(|it| it.merge(&bytes(&[record]), true))
}

#[track_caller]
fn assert_holders(roster: &Roster, count: usize, names: &str) {
    let holders = names.split(' ').chain(OTHERS.split(' ')).map(id).collect();
    assert_eq!((roster.seats().count, &roster.seats().holders), (count, &holders));
}

#[test]
fn a_seat_moves_only_by_its_holders_will_and_stays_moved_whatever_becomes_of_the_admin() {
    let roster = mesh_of_six();
    assert_holders(&roster, 6, "north south east");
    assert_holders(&roster.removes("b", "north"), 6, "south east");
    let mut forged = Will::sign(&signer("new"), id("new"));
    forged.archive = id("north");
    assert_eq!(roster.clone().record_will(&signer("b"), forged.clone()), Err(Error::BadWill));
    assert_holders(&forces(&roster, forged), 6, "north south east");

    let twice = wills(&wills(&roster, "north", "new"), "new", "newer");
    assert_holders(&twice.and(&roster.removes("a", "b")), 6, "newer south east");
}

#[test]
fn a_key_that_leaks_after_its_will_or_its_removal_moves_no_seat() {
    let late = Will::sign(&signer("north"), id("newer"));
    let (willed, removed) = (wills(&mesh_of_six(), "north", "new"), mesh_of_six().removes("a", "north"));
    assert!(matches!(willed.clone().record_will(&signer("b"), late.clone()), Err(Error::HasHeir { .. })));
    assert!(matches!(removed.clone().record_will(&signer("b"), late.clone()), Err(Error::LateWill(_))));
    let backdated = forces(&mesh_of_six(), late);
    assert_holders(&willed.removes("a", "north").and(&backdated), 6, "new south east");
    // Until the removal nothing tells the two wills apart, so the seat stays where it was.
    assert_holders(&willed.and(&backdated), 6, "north south east");
    assert_holders(&removed.and(&backdated), 6, "south east");
}

#[test]
fn one_archive_is_never_most_of_the_seats_and_a_ring_of_wills_ends() {
    let roster = ["north", "south", "fourth"].iter().fold(mesh_of_six(), |it, name| wills(&it, name, "east"));
    assert!(!roster.seats().are_most(|_| true));
    assert_eq!(wills(&roster, "east", "north").seats().count, 6);
}

#[test]
fn a_gateway_that_was_admitted_before_the_first_list_has_no_seats_until_a_restatement() {
    let early = founded().enrols("a", Role::Gateway, "weir");
    let early = early.enrols("a", Role::Archive, &format!("north south east {OTHERS}"));
    let roster = early.enrols("a", Role::Gateway, "ford").enrols("a", Role::Archive, "new");
    assert!(roster.seats_known_to(id("weir")).is_none() && roster.seats_known_to(id("ford")).is_some());
    let stay = ["a", "weir", "south", "east", "new", "fourth", "fifth", "sixth"].map(id);
    let restated = roster.then(|it| it.restate(&signer(ROOT), &stay, Vec::new()));
    assert!(restated.seats_known_to(id("weir")).is_some());
    assert_holders(&restated, 6, "south east new");
}

#[test]
fn a_first_list_of_five_gives_no_seats_however_the_mesh_grows() {
    let five = founded().enrols("a", Role::Archive, &format!("north south {OTHERS}"));
    let grown = five.enrols("a", Role::Gateway, "weir").enrols("a", Role::Archive, "east new newer");
    assert!(grown.seats().holders.is_empty() && grown.seats_known_to(id("weir")).is_none());
}

#[test]
fn a_will_survives_mail_and_a_damaged_one_is_refused() {
    let will = Will::sign(&signer("north"), id("new"));
    let line = will.to_string();
    assert_eq!(format!("Here it is:\n> {}\n> {}\n", &line[..60], &line[60..]).parse(), Ok(will));
    assert_eq!(line[..line.len() - 1].parse::<Will>(), Err(Error::BadWill));
}
