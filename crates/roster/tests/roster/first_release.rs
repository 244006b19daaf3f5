//! When a gateway of the first release may be served. `crates/cli/tests/revocation/first_release.rs` has that program try.

use blindmesh_roster::{Deed, Record, Role, Roster};

use crate::cast::*;

fn with(roster: &Roster, record: Record) -> Roster {
    roster.then(|roster| roster.merge(&bytes(&[record]), true))
}

fn founded_by_it() -> Roster {
    let founding = Deed::Found { recovery: sealing_key(ROOT) };
    let founding = Record::sign_version_1(&signer(ROOT), Default::default(), founding).unwrap();
    Roster::from_records(mesh(), std::iter::once(&founding.bytes()[..])).unwrap().admits(ROOT, "a b c d")
}

#[test]
fn its_records_count_on_any_past_but_only_in_a_mesh_that_it_founded() {
    let is_taken = |mut roster: Roster| {
        let removal = Deed::Remove { targets: trust("b", &[]) };
        let removal = Record::sign_version_1(&signer("a"), roster.heads().clone(), removal).unwrap();
        roster.merge(&bytes(&[removal]), true).is_ok()
    };
    assert!(is_taken(founded_by_it()) && !is_taken(founded()));
}

#[test]
fn ordinary_changes_suit_it_and_so_does_the_answer_to_a_theft() {
    let roster = founded().enrols("a", Role::Gateway, "weir").removes("a", "weir").then(|roster| {
        roster.replace(&signer("a"), &request("spare", Role::Gateway), id("weir"))?;
        roster.settle(&signer("a"), &[id("spare")])?;
        roster.allow(&signer("a"), &[], 1000)
    });
    let restated = roster.removes("b", "a").removes("b", "spare").restates_on("a", "b");
    assert!(restated.keeps("a", "spare").suits_first_release());
}

#[test]
fn a_suspension_does_not_until_it_is_decided() {
    let suspended = founded().restates("a c d").and(&founded().removes("b", "c"));
    assert!(!suspended.suits_first_release());
    assert!(suspended.keeps("a", "c").suits_first_release());
    assert!(suspended.removes("a", "c").suits_first_release());
}

#[test]
fn nor_does_an_admission_that_it_would_refuse_or_miss_or_take_for_a_reader() {
    let roster = founded_by_it().enrols("a", Role::Gateway, "weir").removes("b", "c").restates("a b c weir");
    let admission =
        |name| Deed::Admit { admin: false, machines: vec![request(name, Role::Analyst).profile()] };
    let (thief, heads) = (signer("b"), roster.heads().clone());
    for record in [
        Record::sign(&thief, heads.clone(), admission("c")),
        Record::sign_hidden(&thief, heads.clone(), admission("new")),
        Record::sign_version_1(&thief, heads, admission("weir")),
    ] {
        assert!(!with(&roster, record.unwrap()).suits_first_release());
    }
}

#[test]
fn a_suspended_gateway_does_not_stop_it_from_publishing() {
    let before = founded().enrols("a", Role::Gateway, "gauge");
    let suspended = before.restates("a c d gauge").and(&before.removes("b", "gauge"));
    assert!(suspended.member(id("gauge")).is_none() && suspended.suits_first_release());
}
