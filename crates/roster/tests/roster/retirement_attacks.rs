//! What a stolen admin can do with retirements, its own and other people's.

use blindmesh_roster::{Role, Roster, Trust};

use crate::cast::*;

/// The thief has `b`. It has admitted the archive `drop` and a second key, and with that the gateway `fake`.
fn by_thief() -> Roster {
    let fleet = founded().enrols("a", Role::Gateway, "gauge").enrols("a", Role::Archive, "x y z");
    fleet.admits("b", "spy").enrols("spy", Role::Gateway, "fake").enrols("b", Role::Archive, "drop")
}

fn retires(roster: &Roster, author: &str, name: &str) -> Roster {
    roster.then(|it| it.retire(&signer(author), trust(name, &[])))
}

/// As `remove b` does it on the laptop `c`, with `--not-stolen` or without, and whether or not `b` is out.
fn removes_b(roster: &Roster, is_retirement: bool) -> Roster {
    let mut plan = roster.plan_removal(id("c"), &[id("b")], &[]);
    (plan.is_retirement, plan.leaves_theft_open) = (is_retirement, !is_retirement);
    let leaving = plan.dependants.iter().copied().chain([id("b")]);
    let trusted = leaving.map(|machine| Trust { machine, tips: [].into() }).collect();
    roster.then(|it| it.remove_as_planned(&signer("c"), &plan, trusted))
}

#[track_caller]
fn assert_doubted(roster: &Roster, history: &str) {
    let is_doubted = |name| roster.unaccounted(id("c")).contains(&id(name));
    assert_eq!(["fake", "drop"].map(is_doubted), [true; 2], "{history}");
    assert!(roster.rests_on_former_admins(id("fake")), "{history}");
    assert!(roster.member(id("spy")).is_none() && roster.current_generation().is_none(), "{history}");
}

#[test]
fn a_thief_gains_nothing_by_retiring_its_own_keys_or_an_honest_admin() {
    for history in ["b>b", "spy>b", "b>spy", "spy>b spy>spy", "b>spy b>b", "b>a", "spy>a b>spy"] {
        let pairs = history.split(' ').map(|it| it.split_once('>').unwrap());
        let signed = pairs.fold(by_thief(), |it, (author, target)| retires(&it, author, target));
        let answered = removes_b(&signed, false);
        assert_doubted(&answered, history);
        assert_doubted(&answered.restates_on("c", "b"), history);
        assert_doubted(&removes_b(&by_thief(), false).and(&signed), history);
    }
}

#[test]
fn a_theft_that_is_declared_after_a_retirement_reaches_the_admins_that_were_retired_with_it() {
    let retired = removes_b(&by_thief(), true);
    assert_eq!(retired.unaccounted(id("c")), []);
    assert_doubted(&retired.restates_on("c", "b"), "a restatement");
    assert_doubted(&removes_b(&retired, false), "a second removal");
}

#[test]
fn and_those_that_the_thief_had_retired() {
    let retired = removes_b(&retires(&by_thief(), "b", "spy"), true);
    assert_eq!(retired.unaccounted(id("c")), []);
    assert_doubted(&removes_b(&retired, false), "a second removal");
}

#[test]
fn what_is_signed_on_a_laptop_that_was_stolen_after_its_retirement_is_void() {
    let retired = removes_b(&by_thief(), true);
    let backdated = by_thief().enrols("b", Role::Gateway, "late").enrols("spy", Role::Archive, "later");
    assert_eq!(members(&retired.and(&backdated)), members(&retired));
}
