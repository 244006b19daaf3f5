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
