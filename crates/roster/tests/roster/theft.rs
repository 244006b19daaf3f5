//! What an admin can account for after a theft, and rule 8.

use blindmesh_roster::limits::DEFAULT_MONTHLY_BYTES;
use blindmesh_roster::{Deed, Record, RemovalPlan, Role, Roster, Standing};
use blindmesh_seal::{Heads, MAX_HEADS, ObjectId};

use crate::cast::*;

/// The roster with this many concurrent records by `b`, on its heads.
fn widened(roster: &Roster, count: u64, deed: impl Fn(u64) -> Deed) -> Roster {
    let sign = |number| Record::sign(&signer("b"), roster.heads().clone(), deed(number)).unwrap();
    roster.then(|roster| roster.merge(&bytes(&Vec::from_iter((0..count).map(sign))), true))
}

#[test]
fn a_thief_that_removes_the_stolen_laptop_itself_does_not_save_its_second_key() {
    let roster = founded().admits("b", "mole").keeps("mole", "mole").removes("mole", "b");
    assert_eq!(roster.unaccounted(id("a")), [id("mole")]);
    assert_eq!(members(&roster.expels("a", "b")), "a c d");
}

#[test]
fn a_thief_cannot_get_honest_analysts_removed_by_admitting_them_again() {
    assert_eq!(members(&founded().keeps("b", "c").expels("a", "b")), "a c d");
}

#[test]
fn a_stolen_gateways_key_that_a_thief_made_an_analyst_goes_with_the_thief() {
    let roster = founded().enrols("a", Role::Gateway, "gauge").and(&founded().admits("b", "gauge"));
    assert_eq!(members(&roster.expels("a", "b")), "a c d");
}

#[test]
fn what_a_removed_admin_admitted_is_unaccounted_until_it_is_kept() {
    let roster = founded().enrols("b", Role::Gateway, "gauge").expels("a", "b");
    assert_eq!(roster.unaccounted(id("c")), [id("gauge")]);
    let kept = roster.keeps("a", "gauge");
    assert!(kept.unaccounted(id("c")).is_empty());
    assert_eq!(kept.and(&founded().removes("b", "b")).standing(id("gauge")), Standing::Member);
}

#[test]
fn a_removal_that_a_restatement_had_not_seen_is_never_silently_undone() {
    let before = founded().enrols("a", Role::Gateway, "gauge");
    let restated = before.restates_on("a", "b").mints("a");
    let roster = restated.and(&before.removes("b", "c").removes("b", "gauge").removes("b", "a"));
    assert_eq!(members(&roster), "a d");
    assert_eq!((roster.doubted(id("a")).len(), roster.current_generation()), (3, None));
    assert_eq!(roster.expels("a", "c").standing(id("c")), Standing::Removed);

    let kept = roster.keeps("a", "c").keeps("a", "gauge").keeps("a", "a");
    assert!(kept.doubted(id("d")).is_empty());
    let again = kept.and(&before.mints("b").removes("b", "c"));
    assert_eq!((members(&again).as_str(), again.doubted(id("a"))), ("a c d gauge", vec![id("c")]));
}

#[test]
fn nor_is_it_for_a_machine_that_an_earlier_restatement_had_brought_back() {
    let before = founded().enrols("a", Role::Gateway, "gauge");
    let wrecked = before.removes("d", "gauge").removes("d", "c");
    let mended = wrecked.restates("a b c gauge");
    assert_eq!(members(&mended.and(&wrecked.mints("d").removes("d", "gauge"))), "a b c gauge");

    let honest = mended.removes("b", "gauge").removes("b", "c");
    let roster = mended.restates("a c gauge").and(&honest);
    assert_eq!(members(&roster), "a");
    let kept = roster.keeps("a", "gauge").and(&honest.mints("b").removes("b", "gauge"));
    assert_eq!(members(&kept), "a gauge");
}

#[test]
fn archives_are_suspended_only_while_three_are_beyond_doubt() {
    let before = founded().enrols("a", Role::Archive, "w x y z");
    let restated = before.restates("a w x y z");
    assert_eq!(members(&restated.and(&before.removes("b", "z"))), "a w x y");
    let outage = restated.and(&before.removes("b", "z").removes("b", "y"));
    assert_eq!((members(&outage).as_str(), outage.doubted(id("a")).len()), ("a w x y z", 2));
}

#[test]
fn heads_lead_to_every_removal_however_many_there_are_besides() {
    let junk = |number: u64| Deed::Restore { objects: [ObjectId::of(&number.to_le_bytes())].into() };
    let flood = widened(&founded().mints("b").mints("b"), 2 * MAX_HEADS as u64, junk);
    let roster = flood.and(&founded().removes("a", "b"));
    assert!(!roster.is_flooded() && !flood.has_caught_up_with(roster.heads()));
    let joined = roster.mints("a");
    assert!(joined.heads().len() == 1 && joined.current_generation().is_some());
}

#[test]
fn heads_that_cannot_name_every_removal_convince_nobody() {
    let flood =
        widened(&founded(), MAX_HEADS as u64, |number| Deed::Remove { targets: trust("d", &[number + 1]) });
    assert!(flood.is_flooded() && !flood.has_caught_up_with(flood.heads()));
    assert!(flood.has_caught_up_with(&Heads::new(flood.heads().iter().skip(1))));
    assert!(!flood.expels("a", "b").is_flooded());
}

#[test]
fn an_allowance_is_the_latest_by_an_admin_who_is_still_one() {
    let allows =
        |roster: &Roster, author, whom: &[_], bytes| roster.then(|it| it.allow(&signer(author), whom, bytes));
    assert_eq!(founded().allowance(id("c")), DEFAULT_MONTHLY_BYTES);
    let roster = allows(&allows(&allows(&founded(), "a", &[id("c")], 7), "a", &[], 5), "b", &[], 0);
    assert_eq!([roster.allowance(id("c")), roster.allowance(id("d"))], [7, 0]);
    assert_eq!(roster.removes("a", "b").allowance(id("d")), 5);
}

#[test]
fn a_later_admin_accounts_for_what_its_admitter_has_kept() {
    let retired = founded().admits("a", "ben").enrols("a", Role::Gateway, "gauge").removes("ben", "a");
    let kept = retired.then(|roster| roster.keep(&signer("ben"), &[id("gauge")])).admits("ben", "cara");
    assert_eq!(kept.unaccounted(id("cara")), []);
}

#[test]
fn a_thiefs_second_key_is_not_accounted_for_by_admitting_an_honest_admin_again() {
    let stolen = founded().admits("a", "second");
    let honest = stolen.admits("b", "cara");
    let again = honest.then(|roster| roster.keep(&signer("second"), &[id("cara")]));
    for thiefs in [again, stolen.admits("second", "cara")] {
        assert_eq!(honest.and(&thiefs).removes("b", "a").unaccounted(id("cara")), [id("second")]);
    }
}

#[test]
fn the_question_of_a_theft_stands_unless_an_admin_in_office_has_answered() {
    let enrolled = founded().enrols("b", Role::Gateway, "gauge");
    let retired = enrolled.then(|it| it.remove(&signer("b"), trust("gauge", &[5])));
    assert_eq!(retired.open_thefts(), []);
    let (answered, lapsed) = (retired.thefts_answered_by(&[id("b")]), retired.removes("a", "b"));
    assert_eq!(lapsed.open_thefts(), [id("gauge")]);
    assert_eq!(lapsed.restates("a").open_thefts(), [id("gauge")]);
    let kept = lapsed.then(|it| it.keep_answers(&signer("a"), &answered));
    assert_eq!((kept.open_thefts(), kept.trusted(id("gauge"))), (vec![], retired.trusted(id("gauge"))));
    assert_eq!(kept.restates("a").open_thefts(), []);

    let plan = RemovalPlan { leaves_theft_open: true, ..RemovalPlan::default() };
    let unanswered = enrolled.then(|it| it.remove_as_planned(&signer("b"), &plan, trust("gauge", &[5])));
    assert_eq!(unanswered.thefts_answered_by(&[id("b")]), []);
}
