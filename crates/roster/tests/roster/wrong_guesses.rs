//! Rules that looked right and were not. Each is in `journal/research.md`.

use blindmesh_roster::{Error, Role, Standing};
use blindmesh_seal::{Chain, OsEntropy};

use crate::cast::*;

#[test]
fn the_deepest_generation_is_not_usable_if_it_missed_a_removal() {
    let start = founded();
    let deep = start.removes("a", "b").admits("a", "x").admits("a", "y").mints("a");
    let merged = deep.and(&start.removes("c", "d").mints("c"));
    assert!(!merged.is_usable_generation(deep.current_generation().unwrap()), "d holds it");
}

#[test]
fn a_generation_never_sealed_to_a_removed_machine_is_still_not_usable() {
    let start = founded();
    let minted_without_x = start.removes("a", "b").mints("a");
    // Anyone who sees both the admission and the generation may grant it, and no publisher would know.
    let merged = minted_without_x.and(&start.admits("c", "x").removes("c", "x"));
    assert!(!merged.is_usable_generation(minted_without_x.current_generation().unwrap()));
}

#[test]
fn a_capsule_shows_a_removal_that_an_archive_hid() {
    let hidden = founded();
    let publisher = hidden.removes("a", "b");
    for audience in [publisher.audience(), publisher.mints("a").audience()] {
        let chain = Chain::start(mesh(), id("c"), &audience, &mut OsEntropy);
        assert!(!hidden.knows(chain.capsule().heads()));
        assert!(!hidden.is_usable(chain.capsule()));
    }
}

#[test]
fn a_restatement_does_not_undo_the_honest_removals_of_an_admin_that_it_leaves_out() {
    let before = founded().enrols("a", Role::Gateway, "gauge");
    let removed = before.then(|roster| roster.remove(&signer("b"), trust("gauge", &[7])));
    let restated = removed.restates("a c d");
    assert_eq!(restated.standing(id("gauge")), Standing::Removed);
    assert_eq!(restated.trusted(id("gauge")), Some(vec![tip(7)]));
}

#[test]
fn a_thief_left_out_of_a_restatement_forces_no_more_generations() {
    let restated = founded().restates_on("a", "b").mints("a");
    let attacked = restated.and(&founded().removes("b", "a").mints("b"));
    assert_eq!(attacked.current_generation(), restated.current_generation());
}

#[test]
fn a_key_cannot_be_readmitted_after_a_restatement_voided_its_removal() {
    let start = founded();
    let mut roster = start.admits("a", "x").removes("b", "x").and(&start.restates("a c d"));
    assert_eq!(
        roster.admit(&signer("a"), &[request("x", Role::Analyst)], false).unwrap_err(),
        Error::Barred("x".into())
    );
    assert_eq!(roster.readmit(&signer("a"), &[id("x")], false).unwrap_err(), Error::Barred("x".into()));
}

#[test]
fn two_sides_that_removed_each_others_archives_still_merge() {
    let start = founded().enrols("a", Role::Archive, "east west");
    let (mut east, mut west) = (start.removes("a", "west"), start.removes("b", "east"));
    let (for_west, for_east) = (east.proof_for(id("west")), west.proof_for(id("east")));
    assert_eq!(east.merge(&bytes(&for_east), false), Ok(1));
    assert_eq!(west.merge(&bytes(&for_west), false), Ok(1));
    assert_eq!(east.digest(), west.digest());
}

/// The attack that was reproduced on p2panda-auth.
#[test]
fn backdating_the_removal_of_a_remover_brings_nobody_back() {
    let start = founded();
    let honest = start.removes("a", "d").removes("a", "b");
    assert_eq!(members(&honest.and(&start.removes("b", "a"))), "c");
}
