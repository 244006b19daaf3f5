//! Rules 1 to 5, on the model's named histories.

use blindmesh_roster::{Deed, Error, Record, Role, Roster, Standing};
use blindmesh_seal::{Chain, OsEntropy, Readers};

use crate::cast::*;

#[test]
fn a_removal_and_two_concurrent_admissions_all_take_effect() {
    let start = founded();
    let merged = start.removes("a", "b").and(&start.admits("c", "x")).and(&start.admits("d", "y"));
    assert_eq!(members(&merged), "a c d x y");
}

#[test]
fn admins_who_remove_each_other_are_both_out() {
    let start = founded();
    assert_eq!(members(&start.removes("a", "b").and(&start.removes("b", "a"))), "c d");
}

#[test]
fn a_removal_outlives_its_author() {
    let start = founded();
    assert_eq!(members(&start.removes("a", "b").and(&start.removes("b", "d"))), "a c");
}

#[test]
fn admissions_that_a_removal_had_not_seen_are_void_in_depth() {
    let start = founded();
    let merged = start.removes("a", "b").and(&start.admits("b", "x").admits("x", "y"));
    assert_eq!(members(&merged), "a c d");
    assert_eq!(merged.standing(id("y")), Standing::Void);
}

#[test]
fn an_admission_that_the_removal_had_seen_stays() {
    assert_eq!(members(&founded().admits("b", "x").removes("a", "b")), "a c d x");
}

#[test]
fn a_void_key_can_be_readmitted() {
    let start = founded();
    let merged = start.removes("a", "b").and(&start.admits("b", "x"));
    assert_eq!(members(&merged.admits("a", "x")), "a c d x");
    let readmitted = merged.then(|roster| roster.readmit(&signer("a"), &[id("x")], false));
    assert_eq!(members(&readmitted), "a c d x");
    assert!(!readmitted.is_admin(id("x")), "a void appointment must not come back with it");
}

#[test]
fn a_removed_key_cannot_be_readmitted_even_concurrently() {
    let start = founded();
    let mut removed = start.removes("a", "b");
    let again = || Deed::Admit { admin: true, machines: vec![request("b", Role::Analyst).profile()] };
    let after = Record::sign(&signer("c"), removed.heads().clone(), again()).unwrap();
    assert_eq!(removed.merge(&bytes(&[after]), true), Err(Error::Barred("b".into())));
    let concurrent = Record::sign(&signer("c"), start.heads().clone(), again()).unwrap();
    assert_eq!(removed.merge(&bytes(&[concurrent]), true), Ok(1));
    assert_eq!(members(&removed), "a c d");
}

#[test]
fn only_admins_sign_and_only_the_recovery_key_restates() {
    let plain =
        founded().then(|roster| roster.admit(&signer("a"), &[request("reader", Role::Analyst)], false));
    let mut roster = plain.enrols("a", Role::Gateway, "gauge").removes("a", "b");
    for author in ["reader", "gauge", "b", "stranger"] {
        assert_eq!(roster.remove(&signer(author), trust("c", &[])).unwrap_err(), Error::NotAdmin(id(author)));
    }
    assert_eq!(roster.restate(&signer("a"), &[id("a")], Vec::new()).unwrap_err(), Error::NotRecoveryKey);
}

#[test]
fn concurrent_removals_leave_no_generation_until_one_is_minted() {
    let start = founded();
    let one_side = start.removes("a", "b").mints("a");
    let merged = one_side.and(&start.removes("c", "d").mints("c"));
    assert!(one_side.current_generation().is_some());
    assert_eq!(merged.current_generation(), None);
    assert!(merged.mints("a").current_generation().is_some());
}

#[test]
fn with_no_generation_a_capsule_goes_to_the_remaining_analysts_until_the_next_removal() {
    let roster = founded().removes("a", "b").removes("a", "c");
    let audience = roster.audience();
    let Readers::Direct(readers) = &audience.readers else { panic!("a stale generation was chosen") };
    assert!(readers.iter().map(|(id, _)| *id).eq(roster.members().map(|member| member.id)));
    let chain = Chain::start(mesh(), id("a"), &audience, &mut OsEntropy);
    assert!(roster.mints("a").is_usable(chain.capsule()));
    assert!(!roster.removes("a", "d").is_usable(chain.capsule()));
}

#[test]
fn a_generation_stays_closed_until_a_machine_is_out_that_may_have_been_granted_it() {
    let start = founded().enrols("a", Role::Gateway, "gauge").enrols("a", Role::Archive, "vault");
    let start = start.enrols("a", Role::Guest, "guest");
    let first = start.current_generation().unwrap();
    let churned =
        ["gauge", "vault", "guest"].iter().fold(start.clone(), |it, name| it.removes("a", name).mints("a"));
    assert!(churned.is_closed_to_those_out(first) && !churned.is_usable_generation(first));
    let concurrent = start.removes("a", "gauge").mints("a").and(&start.removes("c", "vault").mints("c"));
    assert!(concurrent.current_generation().is_none() && concurrent.is_closed_to_those_out(first));

    let is_any_closed = |roster: Roster| roster.first_closed_generation().is_some();
    assert!(!is_any_closed(churned.admits("a", "late").removes("a", "late")), "it was granted them all");
    assert!(!is_any_closed(churned.and(&start.removes("c", "b"))), "no generation had seen that removal");
    assert!(!is_any_closed(churned.restates("a b c d")), "it leaves out laptops that it does not know of");

    // The thief's own laptop is never removed. It is only void, and that may take a second removal of the thief.
    let kept = start.admits("b", "x").removes("a", "b").mints("a");
    assert!(is_any_closed(kept.clone()) && !is_any_closed(kept.and(&start.removes("c", "b"))));
    // A key that is a gateway on one side is a laptop on the other.
    let removed = start.enrols("a", Role::Gateway, "both").removes("a", "both").mints("a");
    let merged = removed.and(&start.admits("b", "both"));
    assert!(removed.is_closed_to_those_out(first) && !merged.is_closed_to_those_out(first));
    assert_eq!(merged.first_closed_generation().map(|(id, _)| id), removed.current_generation());
}

#[test]
fn the_lowest_usable_generation_is_current() {
    let start = founded().removes("a", "b");
    let (one, other) = (start.mints("a"), start.mints("c"));
    assert_eq!(
        one.and(&other).current_generation(),
        one.current_generation().min(other.current_generation())
    );
}

fn wrecked_by_b() -> Roster {
    let start = founded();
    ["a", "c", "d"]
        .iter()
        .fold(start.removes("a", "b").mints("a"), |all, name| all.and(&start.removes("b", name)))
}

#[test]
fn a_restatement_ends_a_backdated_outage_for_good() {
    assert_eq!(members(&wrecked_by_b()), "");
    let restated = wrecked_by_b().restates("a c d").mints(ROOT);
    let again = restated
        .and(&founded().admits("b", "x").removes("x", "c"))
        .and(&founded().mints("b").removes("b", "a"));
    assert_eq!(members(&again), "a c d");
    assert_eq!(again.current_generation(), restated.current_generation(), "the thief forced a generation");
}

#[test]
fn a_listed_admins_concurrent_removal_holds_but_its_admission_does_not() {
    let restated = wrecked_by_b().restates("a c d");
    assert_eq!(members(&restated.and(&founded().removes("c", "d"))), "a c");
    assert_eq!(members(&restated.and(&founded().admits("c", "x"))), "a c d");
}

#[test]
fn a_restatement_undoes_a_removal_that_it_saw() {
    assert_eq!(members(&founded().removes("c", "d").restates("c d")), "c d");
}

#[test]
fn removing_an_admin_finds_the_analysts_that_it_admitted_in_depth() {
    let roster =
        founded().admits("b", "x kept").admits("x", "y").admits("kept", "z").enrols("b", Role::Gateway, "g");
    let roster = roster.removes("a", "x");
    assert_eq!(roster.plan_removal(id("a"), &[id("b")], &[id("kept")]).dependants, [id("y")]);
    assert_eq!(roster.plan_removal(id("a"), &[id("b")], &[]).dependants.len(), 3);
}

#[test]
fn the_proposed_restatement_undoes_the_thief_and_nothing_else() {
    let before = founded().enrols("b", Role::Gateway, "gauge lost").removes("b", "lost").admits("b", "mole");
    let thief = before.enrols("b", Role::Archive, "fake").removes("b", "a").removes("b", "gauge");
    let wrecked = before.removes("a", "b").removes("a", "d").and(&thief).and(&before.removes("mole", "c"));
    // Nothing shows that `lost` was removed before the theft, so the operator is asked, and names it.
    assert!(wrecked.plan_restatement(id("a"), &[id("b")], &[]).returning.contains(&id("lost")));
    let stay = wrecked.plan_restatement(id("a"), &[id("b"), id("lost")], &[]).stay;
    let restated = wrecked.then(|roster| roster.restate(&signer(ROOT), &stay, Vec::new()));
    assert_eq!(members(&restated), "a c gauge");
}

#[test]
fn the_proposed_restatement_is_the_same_once_the_stolen_admin_has_been_removed() {
    let roster = founded().enrols("a", Role::Gateway, "gauge weir").admits("b", "mole");
    let roster = roster.removes("b", "gauge").removes("mole", "weir");
    for roster in [roster.expels("a", "b"), roster] {
        let returning = roster.plan_restatement(id("a"), &[id("b")], &[]).returning;
        assert!(returning.len() == 2 && returning.contains(&id("gauge")) && returning.contains(&id("weir")));
        assert_eq!(members(&roster.restates_on("a", "b")), "a c d gauge weir");
    }
}

#[test]
fn the_proposed_restatement_brings_back_nobody_whom_another_admin_put_out() {
    let before = founded().enrols("a", Role::Gateway, "concurrent later old unlisted").admits("b", "retired");
    let before = before.removes("retired", "old").expels("a", "retired");
    let thief =
        ["concurrent", "later", "unlisted"].iter().fold(before.clone(), |it, name| it.removes("b", name));
    let roster = thief.and(&before.removes("c", "concurrent")).expels("a", "b").expels("a", "later");
    assert_eq!(roster.plan_restatement(id("a"), &[id("b")], &[]).returning, [id("unlisted")]);
    assert_eq!(members(&roster.restates("a c d").restates_on("a", "b")), "a c d");
}

#[test]
fn what_is_saved_during_an_outage_is_sealed_to_the_last_generation_and_cannot_leave_as_it_is() {
    let before = founded().enrols("a", Role::Gateway, "gauge");
    let wrecked =
        ["a", "c", "d", "gauge"].iter().fold(before.clone(), |roster, name| roster.removes("b", name));
    let chain = Chain::start(mesh(), id("gauge"), &wrecked.audience_for_saving(id("gauge")), &mut OsEntropy);
    assert_eq!(chain.capsule().generation(), before.current_generation(), "only the thief could open it");
    assert!(wrecked.suits_saving(chain.capsule()));
    assert!(!wrecked.restates("a c d gauge").is_usable(chain.capsule()));
}
