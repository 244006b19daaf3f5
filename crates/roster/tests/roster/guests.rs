//! Rule 10: whose keys a guest may be handed.

use blindmesh_roster::{Error, Invitation, Role, Roster};

use crate::cast::*;

fn invitation(stations: &str) -> Invitation {
    Invitation { stations: stations.to_owned(), until_s: None }
}

fn invites(roster: &Roster, admin: &str, stations: &str) -> Roster {
    roster.then(|it| it.invite(&signer(admin), id("guest"), &invitation(stations)))
}

/// `a` has admitted two gauges, `secret` and the guest, which has no invitation yet.
fn fleet() -> Roster {
    founded().enrols("a", Role::Gateway, "gauge-1 gauge-2 secret").enrols("a", Role::Guest, "guest")
}

/// Those of the cast whose keys the guest may be handed, by the names of their keys.
fn shared(roster: &Roster) -> String {
    let all = ["a", "gauge-1", "gauge-2", "gauge-3", "secret", "spare"].into_iter();
    Vec::from_iter(all.filter(|it| !roster.guests_of(id(it), 0).is_empty())).join(" ")
}

fn replaces(roster: &Roster, admin: &str, (new, name): (&str, &str), old: &str) -> Roster {
    roster.then(|it| it.replace(&signer(admin), &request_as(new, name, Role::Gateway), id(old)))
}

#[test]
fn a_pattern_takes_in_later_stations_and_replacements_and_never_an_analyst() {
    assert_eq!(shared(&fleet()), "");
    assert_eq!(shared(&invites(&fleet(), "a", "*")), "gauge-1 gauge-2 secret");
    let roster = invites(&fleet(), "a", "gauge-*");
    assert_eq!(shared(&roster.enrols("b", Role::Gateway, "gauge-3")), "gauge-1 gauge-2 gauge-3");
    let mended = replaces(&roster.removes("a", "gauge-1"), "a", ("spare", "spare"), "gauge-1");
    assert_eq!(shared(&mended), "gauge-1 gauge-2 spare");
    let misnamed = replaces(&roster.removes("a", "secret"), "a", ("spare", "gauge-9"), "secret");
    assert_eq!(shared(&misnamed), "gauge-1 gauge-2");
}

#[test]
fn a_guest_has_no_key_that_a_generation_or_a_capsule_would_be_sealed_to() {
    let roster = invites(&fleet(), "a", "*").removes("a", "d");
    assert_eq!(roster.member(id("guest")).unwrap().sealing_key, None);
    let blindmesh_seal::Readers::Direct(readers) = roster.audience().readers else {
        panic!("a generation is usable")
    };
    assert!(readers.len() == 3 && readers.iter().all(|it| it.0 != id("guest")));
    let as_admin = roster.clone().admit(&signer("a"), &[request("guest", Role::Guest)], true);
    assert!(matches!(as_admin, Err(Error::AdminNotAnalyst(_))));
}

#[test]
fn the_latest_invitation_counts_and_concurrent_ones_settle_alike_everywhere() {
    let wide = invites(&fleet(), "a", "*");
    let (one, two) = (invites(&wide, "b", "gauge-1"), invites(&wide, "c", "gauge-2"));
    assert_eq!(shared(&one), "gauge-1");
    assert_eq!(shared(&one.and(&two)), shared(&two.and(&one)));
    assert_eq!(shared(&one.and(&two)), "");
}

#[test]
fn concurrent_invitations_give_what_all_allow_and_no_removal_widens_that() {
    let until = Invitation { until_s: Some(100), ..invitation("gauge-[13]") };
    let narrow = fleet().then(|it| it.invite(&signer("b"), id("guest"), &until));
    // Either may have the longer past.
    for (wide, narrow) in
        [(fleet().mints("a"), narrow.clone()), (fleet(), invites(&fleet().mints("b"), "b", "gauge-[13]"))]
    {
        let wide = invites(&wide, "a", "*");
        let both = wide.and(&narrow);
        assert_eq!(shared(&both), "gauge-1");
        assert_eq!(
            both.invitation(id("guest")).unwrap().until_s,
            narrow.invitation(id("guest")).unwrap().until_s
        );
        assert_eq!(shared(&both.enrols("a", Role::Gateway, "gauge-3")), "gauge-1 gauge-3");
        for after in [
            both.removes("a", "b"),
            both.removes("c", "a"),
            both.restates_on("a", "b"),
            wide.removes("a", "b").and(&narrow),
        ] {
            assert_eq!(shared(&after), "gauge-1");
        }
        assert_eq!(shared(&invites(&both, "b", "gauge-1").removes("a", "b")), "");
        assert_eq!(shared(&invites(&both, "a", "*")), "gauge-1 gauge-2 secret");
    }
}

#[test]
fn sparing_a_thiefs_guest_does_not_renew_the_thiefs_invitation() {
    let stolen =
        invites(&founded().enrols("a", Role::Gateway, "secret").enrols("d", Role::Guest, "guest"), "d", "*");
    let (thief, guest) = ([id("d")], [id("guest")]);
    let removal = stolen.plan_removal(id("a"), &thief, &guest);
    let restatement = stolen.plan_restatement(id("a"), &thief, &guest);
    let remove =
        |roster: &Roster| roster.then(|it| it.remove_as_planned(&signer("a"), &removal, trust("d", &[])));
    for after in [
        remove(&stolen),
        remove(&remove(&stolen)),
        stolen.then(|it| it.restate_as_planned(&signer(ROOT), &restatement, Vec::new())),
    ] {
        assert!(after.member(id("guest")).is_some());
        assert_eq!(shared(&after), "");
    }
}

#[test]
fn a_restatement_keeps_the_decisions_of_an_admin_whose_appointer_has_left() {
    let before = fleet().admits("b", "e").removes("a", "b");
    let decided = invites(&before, "e", "gauge-1").then(|it| it.remove(&signer("e"), trust("secret", &[5])));
    for after in
        [decided.restates("a e guest gauge-1"), before.restates("a e guest gauge-1 secret").and(&decided)]
    {
        assert_eq!(shared(&after), "gauge-1");
        assert_eq!(after.trusted(id("secret")), Some(vec![tip(5)]));
    }
}

#[test]
fn a_gateway_that_loses_its_name_has_to_begin_a_capsule() {
    let invited = invites(&fleet(), "a", "gauge-1");
    let rival =
        founded().then(|it| it.admit(&signer("b"), &[request_as("spare", "gauge-1", Role::Gateway)], false));
    let settled = invited.and(&rival).then(|it| it.settle(&signer("a"), &[id("spare")]));
    assert_ne!(
        settled.former_guests_digest(id("gauge-1"), 0),
        invited.former_guests_digest(id("gauge-1"), 0)
    );
}

#[test]
fn no_removal_of_an_admin_brings_back_a_wider_invitation() {
    let wide = invites(&fleet(), "a", "*");
    let narrowed = invites(&wide, "b", "gauge-1");
    assert_eq!(shared(&narrowed.removes("c", "b")), "");
    assert_eq!(shared(&narrowed.and(&wide.removes("c", "b"))), "");
}

#[test]
fn a_thiefs_guest_goes_with_it_whether_or_not_the_answer_had_seen_it() {
    let before = founded().enrols("a", Role::Gateway, "secret");
    let stolen = invites(&before.enrols("d", Role::Guest, "guest"), "d", "*");
    assert_eq!(shared(&stolen), "secret");
    for answered in [
        stolen.expels("a", "d"),
        before.expels("a", "d").and(&stolen),
        stolen.restates_on("a", "d"),
        before.restates_on("a", "d").and(&stolen),
    ] {
        assert!(answered.member(id("guest")).is_none() && shared(&answered).is_empty());
    }
}

#[test]
fn a_thiefs_wider_invitation_ends_with_it_and_keeping_the_guest_does_not_renew_it() {
    let stolen = invites(&invites(&fleet(), "a", "gauge-1"), "d", "*");
    for answered in [stolen.expels("a", "d"), stolen.restates_on("a", "d")] {
        assert_eq!(shared(&answered.keeps("a", "guest")), "");
        assert_eq!(shared(&invites(&answered, "a", "gauge-1").and(&invites(&stolen, "d", "s*"))), "gauge-1");
    }
}

#[test]
fn an_invitation_outlasts_a_restatement_and_can_be_taken_over_from_an_admin_who_leaves() {
    let roster = invites(&fleet(), "b", "gauge-1");
    assert_eq!(shared(&roster.restates_on("a", "d")), "gauge-1");
    assert_eq!(shared(&roster.removes("a", "b").keeps("a", "guest")), "gauge-1");
    let changed = invites(&roster, "b", "gauge-2");
    let deeds = changed.deeds_of(&[id("b")]);
    assert_eq!(shared(&changed.removes("a", "b").then(|it| it.adopt(&signer("a"), &deeds))), "gauge-2");
}

#[test]
fn a_removed_thief_cannot_rename_or_move_a_station_into_a_guests_pattern() {
    let early = founded().enrols("a", Role::Gateway, "gauge-1").removes("a", "gauge-1");
    let honest = early.enrols("d", Role::Gateway, "secret").enrols("a", Role::Guest, "guest");
    let replaced = replaces(&honest.removes("a", "secret"), "a", ("spare", "spare"), "secret");
    let mut past = early;
    // A thief chooses its past, and so its rank.
    for _ in 0..8 {
        let renamed =
            past.then(|it| it.admit(&signer("d"), &[request_as("secret", "gauge-9", Role::Gateway)], false));
        let moved = replaces(&past, "d", ("secret", "secret"), "gauge-1");
        for roster in [&honest, &replaced].map(|it| invites(it, "a", "gauge-*")) {
            for answered in [roster.expels("a", "d"), roster.restates_on("a", "d")] {
                assert_eq!(shared(&answered.and(&renamed)), "gauge-1");
                assert_eq!(shared(&answered.and(&moved)), "gauge-1");
                assert_eq!(shared(&answered.and(&renamed.removes("d", "d"))), "gauge-1");
                assert_eq!(shared(&answered.and(&moved.removes("d", "d"))), "gauge-1");
            }
            assert_eq!(shared(&roster.and(&renamed).expels("a", "d")), "gauge-1");
            assert_eq!(shared(&roster.and(&moved).expels("a", "d")), "gauge-1");
        }
        past = past.mints("d");
    }
}

#[test]
fn only_a_gateway_that_loses_a_guest_has_to_begin_a_capsule() {
    let digests = |roster: &Roster, now_s| {
        ["gauge-1", "gauge-2", "secret"].map(|it| roster.former_guests_digest(id(it), now_s))
    };
    let changed =
        |roster: &Roster, now_s| [0, 1, 2].map(|at| digests(roster, now_s)[at] != digests(&fleet(), 0)[at]);
    let until = |until_s| Invitation { until_s: Some(until_s), ..invitation("gauge-*") };
    let invited = fleet().then(|it| it.invite(&signer("a"), id("guest"), &until(100)));
    assert_eq!(changed(&invited, 99), [false; 3]);
    assert_eq!(changed(&invited, 100), [true, true, false]);
    assert_eq!(changed(&invites(&invited, "a", "gauge-1"), 100), [false, true, false]);
}

#[test]
fn a_pattern_matches_whole_names_and_a_bad_one_is_refused() {
    let names = ["gauge-1", "gauge-10", "weir-3", "gauge-1~3fa1c2d4", "weir-9~3fa1c2d4"];
    assert_eq!(names.map(|it| invitation("gauge-1,weir-[1-4]").names(it)), [true, false, true, false, false]);
    assert_eq!(names.map(|it| invitation("*4,gauge-*").names(it)), [true, true, false, true, false]);
    for bad in ["", "a,,b", "gauge-1/2027", "gauge-[1", "gauge-{1", "a b", &"a,".repeat(4000)] {
        assert!(fleet().invite(&signer("a"), id("guest"), &invitation(bad)).is_err(), "{bad:.20}");
    }
}
