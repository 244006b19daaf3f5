//! The lists of archives at earlier heads, and the first of them.

use std::collections::BTreeSet;

use blindmesh_roster::{Edition, FirstList, Role, Roster};
use blindmesh_seal::MachineId;

use crate::cast::*;

fn ids(names: &str) -> BTreeSet<MachineId> {
    names.split_whitespace().map(id).collect()
}

fn edition(copy: &Roster, earlier: &Roster) -> Edition {
    copy.edition(earlier.heads()).unwrap()
}

#[test]
fn an_edition_lists_what_the_roster_then_did_whatever_has_come_since() {
    let first = founded().enrols("a", Role::Archive, "old");
    let (grown, removed) = (first.enrols("b", Role::Archive, "x y"), first.removes("a", "b"));
    let void = grown.and(&removed);
    let restated = void.restates("a old x");
    for (then, archives) in [(&first, "old"), (&grown, "old x y"), (&void, "old"), (&restated, "old x")] {
        assert_eq!(restated.archives_in(&edition(&restated, then)), ids(archives));
    }
    assert!(first.edition(grown.heads()).is_none());
}

#[test]
fn an_edition_is_later_if_it_has_all_of_the_other_or_a_further_restatement() {
    let first = founded().enrols("a", Role::Archive, "old");
    let (ours, thiefs) = (first.enrols("a", Role::Archive, "new"), first.enrols("b", Role::Archive, "x"));
    let restated = ours.restates("a old new");
    let all = restated.and(&thiefs).enrols("a", Role::Archive, "newest");
    let is_later = |one, other| edition(&all, one).is_later_than(&edition(&all, other));
    assert!(is_later(&ours, &first) && !is_later(&first, &ours) && !is_later(&ours, &ours));
    assert!(!is_later(&ours, &thiefs) && !is_later(&thiefs, &ours));
    assert!(is_later(&restated, &thiefs) && !is_later(&thiefs, &restated));
    assert_eq!(all.archives_restated_in(&edition(&all, &all)), ids("old new"));
}

#[test]
fn the_first_list_is_that_of_the_founders_first_record_to_have_seen_three_archives() {
    let two = founded().enrols("a", Role::Archive, "x y");
    let by_another = two.enrols("b", Role::Archive, "z");
    assert!(two.first_list() == FirstList::Unsigned && !two.awaits_founder());
    assert!(by_another.awaits_founder());
    let signed = by_another.then(|roster| roster.acknowledge(&signer("a")));
    let first = FirstList::Signed(signed.heads().clone());
    assert_eq!(signed.enrols("a", Role::Archive, "later").first_list(), first);
    // The founder's laptop is stolen, and signs another on an early past.
    assert_eq!(signed.and(&founded().enrols("a", Role::Archive, "t u v")).first_list(), first);
    assert!(!by_another.restates("b x y z").awaits_founder());
}

#[test]
fn a_mesh_that_is_founded_with_its_archives_has_no_other_first_list_whatever_its_founder_backdates() {
    let archives = ["x", "y", "z"].map(|name| request(name, Role::Archive));
    let founder = request("a", Role::Analyst);
    let roster = Roster::found_with(&signer(ROOT), sealing_key(ROOT), &founder, &archives).unwrap();
    let FirstList::Signed(heads) = roster.first_list() else { panic!("it has no list") };
    let first = roster.edition(&heads).unwrap();
    assert_eq!(roster.archives_in(&first), ["x", "y", "z"].map(id).into());
    assert_eq!(roster.founder(), Some(id("a")));

    // This is the earliest past on which the founder may sign.
    let both = roster.enrols("a", Role::Archive, "p q r").and(&roster.enrols("a", Role::Archive, "s t u"));
    assert!(both.first_list() == roster.first_list() && !both.has_first_list_beside(&first));
}
