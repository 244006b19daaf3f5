//! What is left of a stolen admin's records once it is out. `b` is the stolen laptop throughout.

use blindmesh_roster::{Deed, Deeds, Record, Role, Roster, Tip};
use blindmesh_seal::ObjectId;

use crate::cast::*;

fn object(name: &str) -> ObjectId {
    ObjectId::of(name.as_bytes())
}

fn removes_trusting(roster: &Roster, author: &str, machine: &str, end: u64) -> Roster {
    roster.then(|roster| roster.remove(&signer(author), trust(machine, &[end])))
}

/// `a` has removed three gateways, retracted an object and set an allowance.
fn honest() -> Roster {
    let mut roster = founded().enrols("a", Role::Gateway, "cut widened vouched weir");
    for machine in ["cut", "widened", "vouched"] {
        roster = removes_trusting(&roster, "a", machine, 5);
    }
    let roster = roster.then(|roster| roster.retract(&signer("a"), &[object("wrong")]));
    roster.then(|roster| roster.allow(&signer("a"), &[], 1000))
}

/// Every kind of statement, against what `a` said.
fn tampered(roster: &Roster, thief: &str) -> Roster {
    let roster = removes_trusting(&removes_trusting(roster, thief, "cut", 1), thief, "widened", 9);
    roster.then(|roster| {
        roster.vouch(&signer(thief), trust("vouched", &[9]))?;
        roster.retract(&signer(thief), &[object("flood")])?;
        roster.restore(&signer(thief), &[object("wrong")])?;
        roster.allow(&signer(thief), &[id("weir")], 1)
    })
}

fn verdicts(roster: &Roster) -> (Vec<ObjectId>, [Option<Vec<Tip>>; 3], u64) {
    let trusted = ["cut", "widened", "vouched"].map(|machine| roster.trusted(id(machine)));
    (roster.retracted().collect(), trusted, roster.allowance(id("weir")))
}

#[test]
fn every_statement_of_a_thief_ends_however_it_is_put_out() {
    let stolen = tampered(&honest(), "b");
    let second_key = tampered(&honest().admits("b", "x"), "x");
    assert_ne!(verdicts(&stolen), verdicts(&honest()));
    for (how, ended) in [
        ("removed", stolen.expels("a", "b")),
        ("left out", stolen.restates_on("a", "b")),
        ("removed, and then left out", stolen.expels("a", "b").restates_on("a", "b")),
        ("it removed the honest admin first", stolen.removes("b", "a").restates_on("c", "b")),
        ("removed after a restatement that listed it", stolen.restates_on("a", "d").expels("a", "b")),
        ("by a second key", second_key.expels("a", "b")),
        ("by a second key that it removed itself", second_key.removes("b", "x").expels("a", "b")),
    ] {
        assert_eq!(verdicts(&ended), verdicts(&honest()), "{how}");
    }
}

#[test]
fn the_account_names_each_statement_even_if_the_thief_has_removed_the_laptop_itself() {
    let stolen = tampered(&honest(), "b");
    let deeds = stolen.deeds_of(&[id("b")]);
    assert_eq!((&deeds.retracted[..], &deeds.restored[..]), (&[object("flood")][..], &[object("wrong")][..]));
    assert_eq!((deeds.trust.len(), deeds.allowances.len()), (3, 1));
    assert_eq!(stolen.removes("b", "b").deeds_of(&[id("b")]), deeds);
    assert_eq!(stolen.deeds_of(&[id("d")]), Deeds::default());
}

#[test]
fn adopted_deeds_stand_as_they_did() {
    let before = tampered(&honest(), "b");
    let deeds = before.deeds_of(&[id("b")]);
    for (adopter, after) in [("c", before.expels("c", "b")), (ROOT, before.restates_on("c", "b"))] {
        let adopted = after.then(|roster| roster.adopt(&signer(adopter), &deeds));
        assert_eq!(verdicts(&adopted), verdicts(&before), "by {adopter}");
    }
}

#[test]
fn a_machine_that_only_former_admins_removed_keeps_what_they_all_trusted() {
    let retired = honest().expels("c", "a");
    assert_eq!(retired.trusted(id("cut")), Some(vec![tip(5)]));
    let plan = retired.plan_restatement(id("c"), &[id("a"), id("cut")], &[]);
    let restated = retired.then(|roster| roster.restate_as_planned(&signer(ROOT), &plan, Vec::new()));
    assert_eq!(restated.trusted(id("cut")), Some(vec![tip(5)]));

    // Nothing tells which of two former admins was the thief, so neither adds to the other, and the plan says so.
    let stolen = removes_trusting(&retired, "b", "widened", 9);
    assert_eq!(stolen.expels("c", "b").trusted(id("widened")), Some(Vec::new()));
    let stolen = retired.removes("b", "cut");
    assert!(stolen.deeds_of(&[id("b")]).removed.contains(&id("cut")));
}

#[test]
fn a_thief_cannot_have_a_machine_trusted_that_a_restatement_left_out() {
    let left_out = honest().restates("a b c d");
    assert_eq!(
        removes_trusting(&left_out, "b", "weir", 9).expels("a", "b").trusted(id("weir")),
        Some(Vec::new())
    );
}

#[test]
fn a_thiefs_removal_of_its_other_machine_does_not_spare_that_from_the_operators() {
    let stolen = removes_trusting(&honest(), "b", "weir", 9);
    assert!(stolen.plan_removal(id("a"), &[id("b"), id("weir")], &[]).targets.contains(&id("weir")));
}

#[test]
fn the_account_names_promotions_and_replacements() {
    let plain = honest().then(|roster| roster.admit(&signer("a"), &[request("eve", Role::Analyst)], false));
    let stolen = plain.admits("b", "eve").keeps("b", "weir");
    let stolen =
        stolen.then(|roster| roster.replace(&signer("b"), &request("fake", Role::Gateway), id("cut")));
    let deeds = stolen.deeds_of(&[id("b")]);
    assert_eq!((deeds.altered, deeds.replacements), ([id("eve")].into(), [id("fake")].into()));
}

#[test]
fn what_the_first_release_left_standing_stands_but_a_thief_cannot_imitate_that() {
    let sign = |roster: &mut Roster, author: &str, deed| {
        let record = Record::sign_version_1(&signer(author), roster.heads().clone(), deed).unwrap();
        roster.merge(&bytes(&[record]), true).unwrap();
    };
    let admission =
        |name| Deed::Admit { admin: true, machines: vec![request(name, Role::Analyst).profile()] };
    let founding = Deed::Found { recovery: sealing_key(ROOT) };
    let founding = Record::sign_version_1(&signer(ROOT), Default::default(), founding).unwrap();
    let mut roster = Roster::from_records(mesh(), std::iter::once(&founding.bytes()[..])).unwrap();
    for (admitter, admin, retracted) in
        [(ROOT, "a", None), (ROOT, "b", None), ("a", "old", Some("wrong")), ("b", "x", Some("flood"))]
    {
        sign(&mut roster, admitter, admission(admin));
        if let Some(name) = retracted {
            sign(&mut roster, admin, Deed::Retract { objects: [object(name)].into(), places: None });
            sign(&mut roster, admitter, Deed::Remove { targets: trust(admin, &[]) });
        }
    }
    assert_eq!(roster.retracted().count(), 2);
    for ended in [roster.expels("a", "b"), roster.restates_on("a", "b")] {
        assert_eq!(Vec::from_iter(ended.retracted()), [object("wrong")]);
    }
}

/// `b` is stolen. It has what `a` signed up to `founded()`, and pretends to have seen nothing since.
#[test]
fn a_thiefs_backdated_removals_of_former_admins_hide_nothing_that_those_trusted() {
    let trusting = |roster: &Roster, admin| {
        removes_trusting(&roster.enrols(admin, Role::Gateway, "cut"), admin, "cut", 5)
    };
    let by_heir = trusting(&founded().admits("a", "heir"), "heir").removes("a", "heir");
    for (how, honest, victims) in [
        ("retired by an admin in office", trusting(&founded(), "a").removes("c", "a"), "a"),
        ("retired by the laptop that was stolen", trusting(&founded(), "a").removes("b", "a"), "a"),
        (
            "retired by one that retired too",
            trusting(&founded(), "a").removes("d", "a").removes("c", "d"),
            "a d",
        ),
        ("appointed by one that retired", by_heir.removes("c", "a"), "a"),
    ] {
        let backdated = victims.split(' ').fold(founded(), |roster, victim| roster.removes("b", victim));
        let stolen = honest.and(&backdated);
        for (when, ended) in [
            ("before its removal", stolen.expels("c", "b")),
            ("after its removal", honest.expels("c", "b").and(&backdated)),
            ("before a restatement", stolen.restates_on("c", "b")),
            ("after a restatement", honest.restates_on("c", "b").and(&backdated)),
        ] {
            assert_eq!(ended.trusted(id("cut")), Some(vec![tip(5)]), "{how}, {when}");
        }
    }

    let stolen = by_heir.and(&founded().removes("b", "a"));
    assert_eq!(
        stolen.restates_on("c", "b").trusted(id("cut")),
        Some(vec![tip(5)]),
        "appointed by one in office"
    );
}

#[test]
fn a_thief_cannot_void_a_former_admins_removal_to_have_its_own_trusted() {
    let retired = honest().removes("c", "a");
    let unaware = founded().enrols("a", Role::Gateway, "cut widened vouched weir").removes("b", "a");
    let stolen = retired.and(&removes_trusting(&unaware, "b", "cut", 9));
    assert!(!stolen.expels("c", "b").trusted(id("cut")).unwrap().contains(&tip(9)));
}

#[test]
fn what_a_thief_signs_after_its_removal_is_not_believed_for_being_seen_by_a_later_one() {
    let late = removes_trusting(&founded().enrols("b", Role::Gateway, "fake"), "b", "fake", 9);
    let late = late.admits("b", "x").removes("x", "b");
    let ended = founded().expels("a", "b").and(&late);
    assert_eq!(ended.trusted(id("fake")), Some(Vec::new()));
    assert_eq!(ended.removes("a", "b").trusted(id("fake")), Some(Vec::new()));
}

#[test]
fn what_a_thief_ends_by_removing_a_former_admin_again_is_accounted_for() {
    let early = founded().enrols("a", Role::Gateway, "gauge");
    let retired =
        removes_trusting(&early, "c", "gauge", 5).enrols("c", Role::Gateway, "weir").removes("c", "c");
    assert_eq!(retired.trusted(id("gauge")), Some(vec![tip(5)]));
    assert_eq!(retired.deeds_ended_by(&[id("b")], &[]), Deeds::default());

    let harmed = retired.and(&early.removes("b", "c"));
    let ended = harmed.deeds_ended_by(&[id("b")], &[]);
    let change = &ended.trust[&id("gauge")];
    assert_eq!((&change.with[..], &change.without[..]), (&[tip(5)][..], &[][..]));
    assert_eq!(Vec::from_iter(ended.removed), [id("weir")]);
}
