//! Rule 6, and retractions.

use blindmesh_roster::limits::{MAX_EXTRA_TIPS, MAX_TIPS};
use blindmesh_roster::{Role, Roster};
use blindmesh_seal::ObjectId;

use crate::cast::*;

fn with_gauge() -> Roster {
    founded().enrols("a", Role::Gateway, "gauge")
}

fn removes_trusting(roster: &Roster, author: &str, end: u64) -> Roster {
    roster.then(|roster| roster.remove(&signer(author), trust("gauge", &[end])))
}

#[test]
fn a_member_is_trusted_wholly_and_a_void_machine_not_at_all() {
    let merged = with_gauge().and(&founded().removes("b", "a"));
    assert_eq!(with_gauge().trusted(id("gauge")), None);
    assert_eq!(merged.trusted(id("gauge")), Some(Vec::new()));
}

#[test]
fn concurrent_removals_and_vouching_add_to_what_is_trusted() {
    let merged = removes_trusting(&with_gauge(), "a", 3).and(&removes_trusting(&with_gauge(), "b", 5));
    let vouched = merged.then(|roster| roster.vouch(&signer("c"), trust("gauge", &[9])));
    assert_eq!(vouched.trusted(id("gauge")), Some(vec![tip(3), tip(5), tip(9)]));
}

#[test]
fn removing_a_machine_again_pulls_trust_back() {
    let roster = removes_trusting(&removes_trusting(&with_gauge(), "a", 9), "b", 3);
    assert_eq!(roster.trusted(id("gauge")), Some(vec![tip(3)]));
}

#[test]
fn a_thief_cannot_backdate_trust() {
    let honest = removes_trusting(&with_gauge(), "a", 3).removes("a", "b");
    let thief = removes_trusting(&with_gauge(), "b", 8)
        .then(|roster| roster.vouch(&signer("b"), trust("gauge", &[9])));
    assert_eq!(honest.and(&thief).trusted(id("gauge")), Some(vec![tip(3)]));
}

fn retracts(roster: &Roster, author: &str) -> (Roster, ObjectId) {
    let object = ObjectId::of(b"a wrong reading");
    (roster.then(|roster| roster.retract(&signer(author), &[object])), object)
}

#[test]
fn a_restoration_undoes_only_the_retractions_that_it_saw() {
    let (retracted, object) = retracts(&founded(), "a");
    let restored = retracted.then(|roster| roster.restore(&signer("b"), &[object]));
    assert!(retracted.is_retracted(&object));
    assert!(!restored.is_retracted(&object));
    assert!(restored.and(&retracts(&founded(), "c").0).is_retracted(&object));
}

#[test]
fn a_thief_cannot_backdate_a_retraction() {
    let (retracted, object) = retracts(&founded(), "b");
    assert!(!retracted.and(&founded().removes("a", "b")).is_retracted(&object));
}

#[test]
fn a_restatement_carries_forward_more_runs_than_one_record_holds_up_to_a_bound() {
    for (runs, kept) in [(300, 300), (20_000, MAX_TIPS + MAX_EXTRA_TIPS)] {
        let ends: Vec<u64> = (1..=runs).map(|n| n << 20).collect();
        let stay = ["a", "c", "d"].map(id);
        let restated =
            with_gauge().then(|roster| roster.restate(&signer(ROOT), &stay, trust("gauge", &ends)));
        assert_eq!(restated.trusted(id("gauge")).unwrap().len(), kept);
    }
}

#[test]
fn a_removal_trusts_more_runs_than_its_record_holds() {
    let ends: Vec<u64> = (1..=300).map(|n| n << 20).collect();
    let plan = with_gauge().plan_removal(id("a"), &[id("gauge")], &[]);
    let removed =
        with_gauge().then(|roster| roster.remove_as_planned(&signer("a"), &plan, trust("gauge", &ends)));
    assert_eq!(removed.trusted(id("gauge")).unwrap().len(), 300);
}

fn cuts_off(roster: &Roster, author: &str, end: u64) -> Roster {
    roster.then(|roster| roster.cut_off(&signer(author), trust("gauge", &[end])))
}

#[test]
fn the_narrowest_cutoff_prevails_over_all_that_had_not_seen_it() {
    let plain =
        removes_trusting(&with_gauge(), "a", 2).then(|it| it.vouch(&signer("a"), trust("gauge", &[9])));
    let merged = plain.and(&cuts_off(&with_gauge(), "b", 5)).and(&cuts_off(&with_gauge(), "c", 7));
    assert_eq!(merged.trusted(id("gauge")), Some(vec![tip(5)]));
    let vouched = merged.then(|roster| roster.vouch(&signer("a"), trust("gauge", &[9])));
    assert_eq!(vouched.trusted(id("gauge")), Some(vec![tip(5), tip(9)]));
}

#[test]
fn a_restatement_does_not_end_the_doubt_of_a_cutoff_that_it_makes_lapse() {
    let roster = cuts_off(&removes_trusting(&with_gauge(), "a", 9), "b", 3);
    assert_eq!(roster.overridden_cutoffs(id("gauge")).count(), 0);
    let restated = roster.then(|roster| roster.restate(&signer(ROOT), &[id("a"), id("c")], Vec::new()));
    assert_eq!(Vec::from_iter(restated.overridden_cutoffs(id("gauge"))), [(id("b"), vec![tip(3)])]);
    let partly = restated.then(|roster| roster.vouch(&signer("a"), trust("gauge", &[5])));
    assert_eq!(Vec::from_iter(partly.overridden_cutoffs(id("gauge"))), [(id("b"), vec![tip(3), tip(5)])]);
    for decider in ["a", ROOT] {
        let decided = restated.then(|roster| roster.dismiss_cutoffs(&signer(decider), |_, _| true));
        assert_eq!(decided.overridden_cutoffs(id("gauge")).count(), 0);
        assert_eq!(decided.trusted(id("gauge")), Some(vec![tip(9)]));
    }
}

#[test]
fn a_void_replacement_takes_no_name_and_holds_up_no_other() {
    let before = with_gauge().removes("a", "gauge");
    let decoy = request_as("decoy", "gauge", Role::Gateway);
    let thiefs = before.then(|roster| roster.replace(&signer("b"), &decoy, id("gauge")));
    let mut roster = before.removes("a", "b").and(&thiefs);
    assert_eq!(roster.station_of(id("decoy")).name, roster.station_of(id("gauge")).name);
    assert!(roster.name_of(id("gauge")) == "gauge" && roster.identify("gauge").is_err());
    roster.replace(&signer("a"), &request("spare", Role::Gateway), id("gauge")).unwrap();
    assert_eq!(roster.station_of(id("spare")).place, 2);
}
