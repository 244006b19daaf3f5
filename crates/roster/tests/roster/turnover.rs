//! Archives that are moved, kept, willed and removed by admins who cannot hear each other, in every order of arrival.

use blindmesh_roster::{Record, Request, Role, Roster, Will};

use crate::cast::*;

fn archive_at(name: &str, address: &str) -> Request {
    Request::new(&key(name), Role::Archive, name, Some(address), None, None).unwrap()
}

fn moves(roster: &Roster, admin: &str, archive: &str, address: &str) -> Roster {
    roster.then(|it| it.admit(&signer(admin), &[archive_at(archive, address)], false))
}

/// Records it whether or not it could count, as a thief would.
fn wills(roster: &Roster, admin: &str, heir: &str) -> Roster {
    let will = Will::sign(&signer("north"), id(heir));
    let record = Record::sign_will(&signer(admin), roster.heads().clone(), will).unwrap();
    roster.then(|it| it.merge(&bytes(&[record]), true))
}

/// Six archives have seats, and two have none.
fn mesh_of_six() -> Roster {
    let first = ["north", "south", "east", "west", "fifth", "sixth"].map(|name| archive_at(name, "old:1"));
    founded().then(|it| it.admit(&signer("a"), &first, false)).enrols("a", Role::Archive, "new newer")
}

fn address_of_north(roster: &Roster) -> String {
    roster.machine(id("north")).unwrap().address.clone().unwrap()
}

/// The one state that the records of these views come to, in whichever order they arrive.
fn after_every_order(base: &Roster, views: &[&Roster]) -> Roster {
    fn deliver(roster: Roster, all: &Roster) {
        let is_ready = |it: &&Record| !roster.contains(&it.id()) && roster.knows(&it.parents());
        for record in all.records().filter(is_ready) {
            deliver(roster.then(|it| it.merge(&[record.bytes().clone()], true)), all);
        }
        if roster.digest() == all.digest() {
            let state = |it: &Roster| (it.seats().count, it.seats().holders.clone(), address_of_north(it));
            assert_eq!(state(&roster), state(all));
        }
    }
    let all = views.iter().fold(base.clone(), |all, view| all.and(view));
    deliver(base.clone(), &all);
    all
}

#[test]
fn whatever_two_admins_do_with_an_archive_every_order_of_arrival_gives_the_same_seats_and_address() {
    let deeds: [fn(&Roster, &str) -> Roster; 7] = [
        |it, admin| wills(it, admin, "new"),
        |it, admin| wills(it, admin, "newer"),
        |it, admin| wills(it, admin, "new").removes(admin, "north"),
        |it, admin| wills(it, admin, "newer").removes(admin, "north"),
        |it, admin| it.removes(admin, "north"),
        |it, admin| it.keeps(admin, "north"),
        |it, admin| moves(it, admin, "north", &format!("{admin}:1")),
    ];
    let base = mesh_of_six();
    for (one, other) in deeds.iter().flat_map(|one| deeds.iter().map(move |other| (one, other))) {
        after_every_order(&base, &[&one(&base, "b"), &other(&base, "c")]);
    }
}

#[test]
fn a_seat_passes_only_by_a_will_that_every_removal_had_seen() {
    let base = mesh_of_six();
    let retires = |admin, heir| wills(&base, admin, heir).removes(admin, "north");
    let heirs = |views: &[&Roster]| {
        let all = after_every_order(&base, views);
        Vec::from_iter(["new", "newer"].into_iter().filter(|it| all.seats().holders.contains(&id(it))))
    };
    assert_eq!(heirs(&[&retires("b", "new"), &retires("c", "new")]), ["new"]);
    // A thief with the retired archive's key backdates another.
    assert_eq!(heirs(&[&retires("b", "new"), &wills(&base, "c", "newer")]), ["new"]);
    assert!(heirs(&[&retires("b", "new"), &retires("c", "newer")]).is_empty());
    assert!(heirs(&[&retires("b", "new"), &base.removes("c", "north")]).is_empty());
}

#[test]
fn an_admission_that_repeats_an_address_does_not_undo_a_move_that_it_had_not_seen() {
    let base = mesh_of_six();
    let moved = moves(&base, "b", "north", "new:1");
    // Either may have the higher rank.
    let longer =
        |roster: &Roster, admin| roster.enrols(admin, Role::Gateway, admin.repeat(2).as_str()).mints(admin);
    for (moved, kept) in [
        (moved.clone(), longer(&base, "c").keeps("c", "north")),
        (moves(&longer(&base, "b"), "b", "north", "new:1"), base.keeps("c", "north")),
    ] {
        let all = after_every_order(&base, &[&moved, &kept]);
        assert_eq!(address_of_north(&all), "new:1");
        assert_eq!(address_of_north(&moves(&all, "c", "north", "old:1")), "old:1");
    }
    for kept in [moved.keeps("c", "north"), longer(&moved, "c").keeps("c", "north")] {
        let back = moves(&moved.mints("b"), "b", "north", "old:1");
        assert_eq!(address_of_north(&after_every_order(&moved, &[&back, &kept])), "old:1");
    }
}
