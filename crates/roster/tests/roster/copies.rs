//! What the other crates ask of a roster: where archives listen, whom to seal to, and how two copies join.

use blindmesh_roster::{Address, Error, Request, Role, Roster, Standing, StationName};
use blindmesh_seal::{Chain, MeshId, SeededEntropy, Signer};

use crate::cast::*;

fn admit_archive(roster: &Roster, name: &str, address: &str) -> Roster {
    let request = Request::new(&key(name), Role::Archive, name, Some(address), None, None).unwrap();
    roster.then(|roster| roster.admit(&signer("a"), &[request], false))
}

#[test]
fn every_address_that_an_archive_ever_had_is_listed_once() {
    let mut roster = founded().enrols("a", Role::Gateway, "gauge");
    for (name, address) in [("north", "n:1"), ("south", "n:1"), ("north", "n:2"), ("north", "n:1")] {
        roster = admit_archive(&roster, name, address);
    }
    let at = |name, address: &str| Address { archive: id(name), host_and_port: address.to_owned() };
    let roster = roster.keeps("b", "south").removes("a", "north");
    assert_eq!(roster.addresses(), [at("north", "n:1"), at("south", "n:1"), at("north", "n:2")]);
}

#[test]
fn a_machines_own_role_outlasts_a_thiefs_admission_of_it_as_a_gateway() {
    let roster =
        admit_archive(&founded(), "north", "n:1").and(&founded().enrols("b", Role::Gateway, "north"));
    assert_eq!(roster.role_asked_by(id("north")), Some(Role::Archive));
}

#[test]
fn a_copy_absorbs_another_or_its_file_but_never_another_meshs() {
    let (ours, theirs) = (founded().admits("a", "x"), founded().removes("b", "c"));
    let (both, file) = (ours.and(&theirs), theirs.to_bytes());
    assert_ne!(both.digest(), ours.digest());
    assert_eq!(ours.then(|roster| roster.absorb(&theirs)).digest(), both.digest());
    assert_eq!(ours.then(|roster| roster.absorb_bytes(&file)).digest(), both.digest());
    assert!(both.has_all_of(&file) && !ours.has_all_of(&file) && !both.has_all_of(&[]));

    let recovery = Signer::new(key("other"), MeshId::of(id("other"), &sealing_key("other")));
    let foreign = Roster::found(&recovery, sealing_key("other"), &request("a", Role::Analyst)).unwrap();
    assert_eq!(founded().absorb(&foreign), Err(Error::BadSignature));
}

#[test]
fn a_peer_is_not_sent_what_it_was_sent_before() {
    let before = founded().admits("a", "x");
    let after = before.admits("a", "y");
    assert_eq!(after.beyond_first(before.record_count(), std::iter::empty()).len(), 1);
}

#[test]
fn a_member_is_sent_no_proof_that_it_is_out() {
    assert!(founded().removes("a", "b").proof_for(id("c")).is_empty());
}

#[test]
fn a_copy_knows_which_removals_are_new_and_who_has_signed_since() {
    let before = founded().mints("d");
    let removed = before.removes("a", "b");
    let roster = removed.mints("c");
    assert_eq!(Vec::from_iter(roster.removals_after(before.record_count())), [removed.ids().last().unwrap()]);
    assert_eq!(roster.removals_after(removed.record_count()).count(), 0);
    assert_eq!(["a", "c", "d"].map(|name| roster.has_signed_after_removals(id(name))), [true, true, false]);
    assert_eq!(roster.generations().count(), 3);
}

#[test]
fn a_chain_suits_saving_until_there_is_a_removal_or_a_generation_to_use() {
    let capsule = |roster: &Roster| {
        let audience = roster.audience_for_saving(id("gauge"));
        Chain::start(mesh(), id("gauge"), &audience, &mut SeededEntropy::new([1; 32])).capsule().clone()
    };
    let first = founded().enrols("a", Role::Gateway, "gauge");
    let removed = first.removes("a", "b");
    let (minted, removed_again) = (removed.mints("a"), removed.removes("a", "c"));
    assert!(first.suits_saving(&capsule(&first)) && removed.suits_saving(&capsule(&removed)));
    assert!(!removed.suits_saving(&capsule(&first)));
    assert!(!minted.suits_saving(&capsule(&removed)) && !removed_again.suits_saving(&capsule(&removed)));
}

#[test]
fn a_station_may_hold_a_prefix_of_its_name_and_any_name_within_it() {
    let station = StationName::from_stored("weir".to_owned());
    assert_eq!((station.to_string(), station.prefix()), ("weir".to_owned(), "weir/".to_owned()));
    assert_eq!(station.own_name(&station.full_name("level.csv")), Some("level.csv"));
    assert!(["", "we", "weir", "weir/", "weir/level"].iter().all(|prefix| station.may_hold(prefix)));
    assert!(!station.may_hold("weir-2") && !station.may_hold("mill/"));
}

#[test]
fn a_name_that_two_machines_asked_for_is_refused_with_what_tells_them_apart() {
    let decoy = request_as("decoy", "gauge", Role::Archive);
    let thiefs = founded().then(|roster| roster.admit(&signer("b"), &[decoy], false));
    let roster = founded().enrols("a", Role::Gateway, "gauge").and(&thiefs);
    let said = roster.identify("gauge").unwrap_err().to_string();
    assert!(said.contains("(gateway, a member, admitted by a)"), "{said}");
    assert!(said.contains("(archive, a member, admitted by b)"), "{said}");
    assert!(roster.name_of(id("a")) == "a" && roster.name_of(id("a")) != "b");
    assert_eq!(Role::ALL.map(|role| role.as_str().parse()), Role::ALL.map(Ok));
}

#[test]
fn a_machine_rests_on_former_admins_until_a_present_one_keeps_it() {
    let roster = founded().enrols("b", Role::Gateway, "gauge").removes("a", "b");
    assert_eq!(roster.standing(id("gauge")), Standing::Member);
    assert!(roster.rests_on_former_admins(id("gauge")));
    assert!(!roster.keeps("a", "gauge").rests_on_former_admins(id("gauge")));
}

#[test]
fn only_runs_that_no_record_names_for_that_machine_are_dated() {
    let gauges = founded().enrols("a", Role::Gateway, "gauge weir");
    let mut roster = gauges.then(|roster| roster.remove(&signer("a"), trust("gauge", &[5])));
    let mut records_for = |name, ends| roster.date(&signer("a"), trust(name, ends).remove(0)).unwrap().len();
    assert_eq!(records_for("gauge", &[5]), 0);
    assert_eq!(records_for("weir", &[5]), 1);
    assert_eq!(records_for("gauge", &[5, 7]), 1);
    assert_eq!(records_for("gauge", &[7]), 0);
}

#[test]
fn a_replacement_learns_of_its_predecessors_runs_and_of_which_were_named_after_it_came() {
    let gauges = founded().enrols("a", Role::Gateway, "old weir");
    let mut roster = gauges.then(|roster| roster.remove(&signer("a"), trust("old", &[5])));
    roster.replace(&signer("a"), &request("new", Role::Gateway), id("old")).unwrap();
    let late = roster.vouch(&signer("a"), trust("old", &[7])).unwrap()[0].id();
    let named = roster.runs_of_predecessors(id("new"));
    assert_eq!(
        Vec::from_iter(named.iter().map(|it| (it.runs.tips.to_vec()[0].end, it.late_record))),
        [(5, None), (7, Some(late))]
    );
    assert!(
        roster.runs_of_predecessors(id("old")).is_empty()
            && roster.runs_of_predecessors(id("weir")).is_empty()
    );
}

/// Whatever lies within such a run passes for older than the replacement's versions, with no warning.
#[test]
fn a_run_that_a_thief_made_up_dates_nothing_once_it_is_removed() {
    let mut roster = founded().enrols("a", Role::Gateway, "old");
    roster.remove(&signer("b"), trust("old", &[5])).unwrap();
    roster.date(&signer("b"), trust("old", &[1 << 62]).remove(0)).unwrap();
    let mut roster = roster.removes("a", "b");
    roster.replace(&signer("a"), &request("new", Role::Gateway), id("old")).unwrap();
    let named = roster.runs_of_predecessors(id("new"));
    assert_eq!(Vec::from_iter(named.iter().map(|it| it.runs.tips.to_vec()[0].end)), [5]);
}

#[test]
fn a_removals_plan_names_who_goes_and_who_stays_and_nobody_twice() {
    let roster = founded().enrols("b", Role::Gateway, "gauge").admits("b", "mole");
    let plan = roster.plan_removal(id("a"), &[id("b")], &[]);
    assert_eq!([plan.targets, plan.dependants, plan.staying], [[id("b")], [id("mole")], [id("gauge")]]);
    assert_eq!(roster.expels("a", "b").plan_removal(id("a"), &[id("b")], &[]).targets, []);
}

#[test]
fn a_restatements_plan_brings_back_whom_the_thief_removed_and_leaves_out_the_thiefs_analysts() {
    let roster = founded().enrols("b", Role::Gateway, "gauge").admits("b", "mole spared").removes("b", "c");
    let plan = roster.plan_restatement(id("a"), &[id("b")], &[id("spared")]);
    assert_eq!(plan.returning, [id("c")]);
    let restated = roster.then(|roster| roster.restate_as_planned(&signer(ROOT), &plan, Vec::new()));
    assert_eq!(members(&restated), "a c d gauge spared");
}

#[test]
fn a_name_that_a_replacement_has_taken_over_is_not_guessed_at_and_only_the_last_can_be_replaced() {
    let mut roster = founded().enrols("a", Role::Gateway, "weir").removes("a", "weir");
    let spare = request_as("spare", "weir", Role::Gateway);
    roster.replace(&signer("a"), &spare, id("weir")).unwrap();
    assert!(matches!(roster.identify("weir"), Err(Error::AmbiguousName { .. })));
    assert_eq!(roster.identify_replaced("weir", id("spare")), Ok(id("weir")));
    assert_eq!(roster.identify_replaced("weir", id("late")), Ok(id("spare")));
    assert!(roster.replace(&signer("a"), &spare, id("weir")).unwrap().is_empty());
    let late = roster.replace(&signer("a"), &request("late", Role::Gateway), id("weir"));
    assert_eq!(late.err(), Some(Error::CannotReplace("late".into())));
}
