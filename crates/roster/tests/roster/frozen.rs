//! The layout of records is frozen: the lifeline carries them to gateways of every release.

use blindmesh_roster::{Charter, Invitation, Offer, Record, RemovalPlan, Role, Roster, Unheard};
use blindmesh_seal::{Domain, ObjectId};

use crate::cast::*;

const VECTORS: &str = include_str!("../../../../testing/vectors/records.txt");

fn vectors(name: &str) -> Vec<Vec<u8>> {
    let lines = VECTORS.lines().filter_map(|line| line.strip_prefix(name)?.strip_prefix(' '));
    lines.map(|it| hex::decode(it).unwrap()).collect()
}

/// It has every deed, every role and every field of a sequel.
fn of_every_kind() -> Result<Roster, blindmesh_roster::Error> {
    let (a, root, object) = (signer("a"), signer(ROOT), ObjectId::of(b"level"));
    let mut it = Roster::found(&root, sealing_key(ROOT), &request("a", Role::Analyst))?.mints("a");
    it = it.enrols("a", Role::Gateway, "weir lock ford mill").enrols("a", Role::Guest, "visitor");
    let offer = Offer { room: 9.try_into().ok(), is_fast: false, sleeps: true };
    it.admit(&a, &[request("north", Role::Archive).offering(&key("north"), offer)?], false)?;
    it.invite(&a, id("visitor"), &Invitation { stations: "w*".into(), until_s: Some(7) })?;
    it.allow(&a, &[id("weir")], 5)?;
    it.set_copies(&a, Some(6))?;
    it.drain(&a, id("north"), true)?;
    it.name_librarian(&a, id("a"), true)?;
    it.settle(&a, &[id("weir")])?;
    it.retract_at(&a, &[(object, Some((id("weir"), 3)))])?;
    it.restore(&a, &[object])?;
    it.give_notice(&a, vec![id("north")])?;
    it.note_unheard(&a, Unheard { leaving: vec![id("north")], staying: Vec::new(), was_certain: true })?;
    it.sign_charter(&root, Charter { release_key: Some(id("vault")), least_serial: 2 })?;
    it.cut_off(&a, trust("lock", &[4]))?;
    it.vouch(&a, trust("lock", &[5]))?;
    it.date(&a, trust("lock", &[6]).remove(0))?;
    it.remove_as_planned(
        &a,
        &RemovalPlan { leaves_theft_open: true, ..Default::default() },
        trust("ford", &[]),
    )?;
    it = it.restates("a weir mill north");
    let plan = RemovalPlan { is_retirement: true, unclosed: vec![id("weir")], ..Default::default() };
    it.remove_as_planned(&a, &plan, trust("weir", &[9, 8]))?;
    it.replace(&a, &request("weir-2", Role::Gateway), id("weir"))?;
    Ok(it)
}

#[test]
fn every_kind_of_record_is_written_and_read_as_it_was_and_weighs_no_more() {
    let roster = of_every_kind().unwrap();
    let (all, base) = (roster.beyond(std::iter::empty()), roster.record_count() - 2);
    let short = roster.shorten(&all[base].parents(), &all[base..]);
    assert_eq!(bytes(&all), vectors("record"));
    assert_eq!(short, vectors("short"));

    let read = Roster::from_records(mesh(), vectors("record").iter().map(Vec::as_slice)).unwrap();
    assert_eq!(members(&read), "a mill north weir-2");
    assert!(read.was_retired_unheard(id("weir")) && !read.was_retired_unheard(id("lock")));
    assert!(read.weight_bytes() <= 22_956);
}

#[test]
fn a_removal_holds_whatever_a_later_release_adds_to_its_sequel() {
    let start = founded().enrols("a", Role::Gateway, "weir");
    let removal = start.clone().retire(&signer("a"), trust("weir", &[])).unwrap();
    let (before, sequel) = removal.bytes().split_at(removal.bytes().len() - 64 - 8);
    assert_eq!(sequel[..8], [0x87, 0xf6, 0xf6, 0xf6, 0xf6, 0xf6, 0xf6, 0xf5]);
    // No list of places, places beyond its targets, and fields after that one.
    for more in [&[&[0x61, b'x'][..]][..], &[&[0x82, 1, 9]], &[&[0xf6], &[0xa1, 1, 2], &[0x41, 0]]] {
        let mut later = [before, &[0x87 + more.len() as u8], &sequel[1..8], &more.concat()].concat();
        later.extend(signer("a").sign(Domain::Record, &later).as_bytes());
        let after = start.then(|it| it.merge(&bytes(&[Record::verify(mesh(), &later)?]), true));
        assert!(after.is_retired(id("weir")) && !after.was_retired_unheard(id("weir")));
    }
}
