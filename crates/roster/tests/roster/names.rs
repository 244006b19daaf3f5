//! Rule 9: names, contests and stations.

use blindmesh_roster::{Deed, Error, Record, Role, Roster};

use crate::cast::*;

/// `author` admits the gateway whose key is `owner`'s, under a name.
fn names(roster: &Roster, author: &str, owner: &str, name: &str) -> Roster {
    roster.then(|roster| roster.admit(&signer(author), &[request_as(owner, name, Role::Gateway)], false))
}

fn replaces(roster: &Roster, author: &str, (owner, name): (&str, &str), old: &str) -> Roster {
    roster.then(|roster| roster.replace(&signer(author), &request_as(owner, name, Role::Gateway), id(old)))
}

fn settles(roster: &Roster, author: &str, owner: &str) -> Roster {
    roster.then(|roster| roster.settle(&signer(author), &[id(owner)]))
}

fn is_owner(roster: &Roster, name: &str, owner: &str) -> bool {
    roster.find(name).is_some_and(|machine| machine.id == id(owner))
}

fn contested() -> Roster {
    names(&founded(), "a", "one", "weir").and(&names(&founded(), "b", "two", "weir"))
}

#[test]
fn a_record_that_renames_a_machine_or_reuses_a_name_is_invalid() {
    let mut roster = founded().enrols("a", Role::Gateway, "gauge");
    for (owner, name, role, refusal) in [
        ("b", "cara", Role::Analyst, Error::AlreadyMember("cara".into())),
        ("gauge", "gauge", Role::Analyst, Error::AlreadyMember("gauge".into())),
        ("decoy", "b", Role::Analyst, Error::NameSpent("b".into())),
    ] {
        let deed = Deed::Admit { admin: false, machines: vec![request_as(owner, name, role).profile()] };
        let record = Record::sign(&signer("b"), roster.heads().clone(), deed).unwrap();
        assert_eq!(roster.merge(&bytes(&[record]), true), Err(refusal));
    }
}

#[test]
fn a_name_given_twice_at_once_is_nobodys_until_it_is_settled() {
    let roster = contested();
    assert_eq!((roster.find("weir"), roster.contestants("weir").len()), (None, 2));
    assert!(matches!(roster.identify("weir"), Err(Error::AmbiguousName { .. })));
    let by_id = format!("weir~{}", &id("two").to_string()[..8]);
    assert_eq!(roster.machine(id("two")).unwrap().name.as_str(), by_id);

    let settled = settles(&roster, "c", "two");
    assert!(is_owner(&settled, "weir", "two"));
    assert_eq!(settled.identify(&by_id), Ok(id("two")));
    assert!(settled.identify("weir").is_err(), "the settlement may be a thief's");
    assert!(is_owner(&settled.expels("a", "two"), "weir", "two"), "its history must not move");
    assert_eq!(settled.and(&settles(&roster, "d", "one")).find("weir"), None);
}

#[test]
fn removing_a_contestant_gives_the_name_to_the_other_even_if_a_thief_had_settled_it() {
    let roster = settles(&contested(), "b", "two").expels("a", "b");
    assert_eq!(roster.find("weir"), None);
    assert!(is_owner(&roster.expels("a", "two"), "weir", "one"));
}

#[test]
fn a_void_machine_contests_nothing_and_takes_no_name_back_when_it_is_readmitted() {
    let void = founded().removes("a", "b").and(&names(&founded(), "b", "two", "weir"));
    let roster = names(&void, "a", "one", "weir");
    assert!(is_owner(&roster, "weir", "one"));
    assert!(is_owner(&roster.then(|it| it.readmit(&signer("a"), &[id("two")], false)), "weir", "one"));
}

#[test]
fn a_key_that_a_thief_renames_on_an_earlier_past_gets_its_name_back_with_the_removal() {
    let roster =
        names(&founded(), "a", "one", "weir").and(&names(&founded().mints("b"), "b", "one", "spare"));
    assert_eq!((roster.find("weir"), roster.find("spare")), (None, None));
    assert!(is_owner(&roster.expels("a", "b"), "weir", "one"));
    assert!(is_owner(&roster.restates_on("a", "b"), "weir", "one"));
}

#[test]
fn a_thief_cannot_swap_in_silence_the_names_of_gateways_that_the_stolen_laptop_had_admitted() {
    let honest = names(&names(&founded(), "b", "one", "weir"), "b", "two", "ford");
    // Its own removal has not seen the true admissions, and so voids them.
    let swapped = names(&names(&founded(), "b", "one", "ford"), "b", "two", "weir").removes("b", "b");
    let roster = honest.and(&swapped).removes("a", "b");
    for roster in [roster.restates_on("a", "b"), roster] {
        assert_eq!((roster.find("weir"), roster.find("ford")), (None, None));
        let both = [id("one"), id("two")];
        let kept = roster.then(|it| it.keep(&signer("a"), &both).and(it.readmit(&signer("a"), &both, false)));
        assert_eq!((kept.find("weir"), kept.find("ford")), (None, None));
        let named = roster.then(|it| it.give_name(&signer("a"), id("one"), "weir", None));
        let named = named.then(|it| it.give_name(&signer("a"), id("two"), "ford", None));
        assert!(is_owner(&named, "weir", "one") && is_owner(&named, "ford", "two"));
    }
}

/// The search for thefts found this.
#[test]
fn a_removed_key_with_two_names_does_not_keep_a_member_from_either() {
    let twice = names(&founded(), "b", "two", "weir").and(&names(&founded().mints("b"), "b", "two", "spare"));
    let roster = names(&founded(), "a", "one", "weir").and(&twice).expels("a", "b").expels("a", "two");
    assert!(is_owner(&roster, "weir", "one"));
}

#[test]
fn a_replacement_goes_on_under_the_station_and_comes_later_there() {
    let first = founded().enrols("a", Role::Gateway, "weir");
    let refused = first.clone().replace(&signer("a"), &request("new", Role::Gateway), id("weir"));
    assert_eq!(refused.unwrap_err(), Error::CannotReplace("new".into()));
    let second = replaces(&first.removes("a", "weir"), "a", ("new", "new"), "weir");
    let third = replaces(&second.removes("a", "new"), "a", ("newest", "weir"), "new");
    for (place, machine) in ["weir", "new", "newest"].into_iter().enumerate() {
        let station = third.station_of(id(machine));
        assert_eq!((station.name.as_str(), station.place as usize), ("weir", place));
    }
    assert!(
        matches!(third.identify("weir"), Err(Error::AmbiguousName { machines, .. }) if machines.len() == 3)
    );
    assert_eq!(third.identify("new"), Ok(id("new")));
    for machine in ["weir", "new", "newest"].map(id) {
        assert_eq!(third.identify(&third.unambiguous_name(machine)), Ok(machine));
    }
}

#[test]
fn a_station_with_two_members_is_contested_until_one_is_removed() {
    let stolen = founded().enrols("a", Role::Gateway, "weir").removes("a", "weir");
    let both =
        replaces(&stolen, "a", ("one", "one"), "weir").and(&replaces(&stolen, "b", ("two", "two"), "weir"));
    assert_eq!(both.contestants("weir").len(), 3);
    let station = both.expels("a", "two").station_of(id("one"));
    assert_eq!((station.name.as_str(), station.place), ("weir", 2));
}

#[test]
fn a_settlement_gives_a_station_to_one_of_two_replacements() {
    let before = founded().enrols("a", Role::Gateway, "gauge").removes("a", "gauge");
    let replaces = |admin, new| {
        before.then(|roster| roster.replace(&signer(admin), &request(new, Role::Gateway), id("gauge")))
    };
    let both = replaces("a", "new").and(&replaces("b", "spare"));
    assert!(!both.contestants("gauge").is_empty());
    let settled = both.then(|roster| roster.settle(&signer("a"), &[id("new")]));
    let prefix = |name| settled.station_of(id(name)).name.prefix();
    assert_eq!(["gauge", "new", "spare"].map(prefix), ["gauge/", "gauge/", "spare/"]);
    assert!(settled.contestants("gauge").is_empty());
    let rival = both.then(|roster| roster.settle(&signer("b"), &[id("spare")]));
    assert!(!settled.and(&rival).contestants("gauge").is_empty());
}

/// Two admins have each replaced `gauge`, with the keys of `one` and `two` under these names. Then `c` has chosen `one`.
fn settled_station([one, two]: [&str; 2]) -> Roster {
    let before = founded().enrols("a", Role::Gateway, "gauge").removes("a", "gauge");
    let both =
        replaces(&before, "a", ("one", one), "gauge").and(&replaces(&before, "b", ("two", two), "gauge"));
    settles(&both, "c", "one")
}

fn prefixes<const N: usize>(roster: &Roster, owners: [&str; N]) -> [String; N] {
    owners.map(|owner| roster.station_of(id(owner)).name.prefix())
}

#[test]
fn a_station_stays_settled_whoever_is_removed_and_replaced() {
    let settled = settled_station(["one", "two"]);
    for roster in [settled.expels("a", "one"), settled.expels("a", "two")] {
        assert_eq!(prefixes(&roster, ["gauge", "one", "two"]), ["gauge/", "gauge/", "two/"]);
    }
    let out = settled.expels("a", "one").expels("a", "two");
    let heirs = replaces(&replaces(&out, "a", ("three", "three"), "one"), "a", ("four", "four"), "two");
    assert_eq!(prefixes(&heirs, ["one", "three", "two", "four"]), ["gauge/", "gauge/", "two/", "two/"]);

    // The loser's station can be contested and settled in its turn.
    let again = settles(&heirs.and(&replaces(&out, "b", ("five", "five"), "two")), "a", "five");
    assert_eq!(prefixes(&again, ["three", "four", "five"]), ["gauge/", "four/", "two/"]);
    assert_eq!(again.disputed_names().count(), 0);
}

#[test]
fn a_loser_that_asked_for_the_stations_name_does_not_get_it_by_a_restatement() {
    let before = founded().enrols("a", Role::Gateway, "gauge").removes("a", "gauge");
    let both = replaces(&before, "a", ("one", "one"), "gauge").and(&replaces(
        &before,
        "b",
        ("two", "gauge"),
        "gauge",
    ));
    let stay = "a b c one two";
    for roster in [settles(&both.restates(stay), "a", "one"), settles(&both, "a", "one").restates(stay)] {
        assert_eq!(prefixes(&roster, ["gauge", "one"]), ["gauge/", "gauge/"]);
        assert!(is_owner(&settles(&roster, "a", "two"), "gauge", "two"));
    }
}

#[test]
fn the_loser_of_a_station_gets_it_back_with_its_name_but_not_with_another() {
    let turned = settles(&settled_station(["gauge", "gauge"]), "a", "two");
    assert_eq!(prefixes(&turned, ["gauge", "two"]), ["gauge/", "gauge/"]);
    assert_ne!(prefixes(&turned, ["one"]), ["gauge/"]);

    let namesake = names(&founded(), "b", "other", "two");
    let named = settles(&settled_station(["one", "two"]).and(&namesake), "a", "two");
    assert_eq!(prefixes(&named, ["one", "two"]), ["gauge/", "two/"]);
}

#[test]
fn a_stations_settlement_ends_with_its_author_unless_its_deeds_are_kept() {
    assert!(!settled_station(["one", "two"]).expels("a", "c").contestants("gauge").is_empty());
    let turned = settles(&settled_station(["gauge", "gauge"]), "c", "two");
    for before in [settled_station(["one", "two"]).expels("a", "two"), turned] {
        let (deeds, mut kept) = (before.deeds_of(&[id("c")]), before.expels("a", "c"));
        kept.adopt(&signer("a"), &deeds).unwrap();
        assert_eq!(prefixes(&kept, ["gauge", "one", "two"]), prefixes(&before, ["gauge", "one", "two"]));
    }
}

#[test]
fn a_gateway_that_two_admins_admitted_at_once_replaces_whom_either_said() {
    let before = founded().enrols("a", Role::Gateway, "gauge").removes("a", "gauge");
    let new = request("new", Role::Gateway);
    let replacing = before.then(|roster| roster.replace(&signer("a"), &new, id("gauge")));
    // It has seen more, and so has the higher rank.
    let plain = before.mints("b").enrols("b", Role::Gateway, "new");
    assert_eq!(replacing.and(&plain).station_of(id("new")).name.prefix(), "gauge/");
}

/// `b` has put `second` in the place of `gauge`, and `a` has put `third` in that one's. `weir` has no gateway.
fn thrice_manned() -> (Roster, Roster) {
    let early = founded().enrols("b", Role::Gateway, "gauge weir").removes("a", "gauge").removes("a", "weir");
    let second = replaces(&early, "b", ("second", "second"), "gauge");
    (replaces(&second.removes("a", "second"), "a", ("third", "third"), "second"), early)
}

fn doubted(roster: &Roster) -> Vec<&str> {
    roster.doubted_stations().keys().map(String::as_str).collect()
}

fn chooses(roster: &Roster, admin: &str, station: &str) -> Roster {
    roster.then(|it| it.give_name(&signer(admin), id("second"), "second", Some(station)))
}

#[test]
fn a_station_is_in_doubt_until_an_admin_says_where_a_removed_replacement_belongs() {
    let (honest, early) = thrice_manned();
    let (plain, moved) =
        (names(&early, "b", "second", "second"), replaces(&early, "b", ("second", "second"), "weir"));
    let insisted = moved.and(&replaces(&early, "b", ("second", "second"), "gauge"));
    let insisted = insisted.then(|it| it.give_name(&signer("b"), id("second"), "second", Some("weir")));
    for (forged, other) in [
        (plain.removes("b", "b"), "second"),
        (moved.removes("b", "b"), "weir"),
        (early.enrols("b", Role::Archive, "second").removes("b", "b"), "second"),
        (insisted, "weir"),
        (chooses(&honest.and(&moved), "b", "weir"), "weir"),
    ] {
        // A settlement that only names it has chosen nothing.
        let roster = settles(&honest, "a", "second").and(&forged).expels("a", "b");
        for roster in [roster.restates_on("a", "b"), roster] {
            assert_eq!(doubted(&roster), ["gauge", other]);
            let kept = chooses(&roster, "a", "gauge");
            assert_eq!(doubted(&kept), [""; 0]);
            assert_eq!(prefixes(&kept, ["gauge", "second", "third"]), ["gauge/"; 3]);
        }
    }
}

#[test]
fn a_choice_is_opposed_overruled_and_adopted_as_any_settlement_is() {
    let (honest, early) = thrice_manned();
    let open = honest.and(&replaces(&early, "b", ("second", "second"), "weir")).expels("a", "b");
    let (right, wrong) = (chooses(&open, "c", "gauge"), chooses(&open, "d", "weir"));
    assert_eq!(doubted(&right.and(&wrong)).len(), 1);
    assert_eq!(doubted(&right.expels("a", "c")), ["gauge", "weir"]);
    for (before, leaving) in [(right, "c"), (chooses(&wrong, "c", "gauge"), "d")] {
        let (deeds, mut kept) = (before.deeds_of(&[id(leaving)]), before.expels("a", leaving));
        kept.adopt(&signer("a"), &deeds).unwrap();
        assert_eq!((doubted(&kept), prefixes(&kept, ["third"])), (vec![], ["gauge/".into()]));
    }
}

#[test]
fn a_station_is_in_doubt_if_a_thief_renames_the_first_gateway_whose_name_a_member_has() {
    let first = founded().enrols("b", Role::Gateway, "gauge").removes("a", "gauge");
    let renamed = names(&founded(), "b", "gauge", "other").removes("b", "b");
    let roster = replaces(&first, "a", ("heir", "gauge"), "gauge").and(&renamed).expels("a", "b");
    assert!(doubted(&roster).contains(&"gauge"));
    let kept = roster.then(|it| it.give_name(&signer("a"), id("gauge"), "gauge", None));
    assert_eq!((doubted(&kept), prefixes(&kept, ["heir"])), (vec![], ["gauge/".into()]));
}

#[test]
fn a_thief_cannot_part_a_replacement_from_its_station_by_admitting_it_earlier() {
    let late = (0..4).fold(founded(), |roster, _| roster.mints("a")).enrols("a", Role::Gateway, "gauge");
    let honest = replaces(&late.removes("a", "gauge"), "a", ("new", "new"), "gauge");
    let early = names(&founded(), "b", "gauge", "other").removes("b", "gauge");
    let roster = honest.expels("a", "b").and(&replaces(&early, "b", ("new", "new"), "gauge"));
    assert_eq!(prefixes(&roster, ["gauge", "new"]), ["gauge/"; 2]);
}

#[test]
fn a_station_is_in_doubt_once_the_admin_that_put_its_gateway_there_has_left() {
    let before = founded().enrols("a", Role::Gateway, "gauge").removes("a", "gauge");
    let both = replaces(&before, "b", ("new", "new"), "gauge").and(&names(&before, "a", "new", "new"));
    let kept = both.then(|it| it.give_name(&signer("b"), id("new"), "new", Some("gauge")));
    assert_eq!((doubted(&kept), doubted(&kept.expels("a", "b"))), (vec![], vec!["gauge"]));
}

#[test]
fn a_thiefs_key_cannot_take_the_name_of_a_station_whose_first_gateway_has_been_removed() {
    let first = founded().enrols("b", Role::Gateway, "gauge").removes("a", "gauge");
    let (honest, forged) =
        (replaces(&first, "a", ("heir", "heir"), "gauge"), names(&founded(), "b", "fake", "gauge"));
    let voided = honest.and(&forged.removes("b", "b")).expels("a", "b");
    let restated = honest.and(&forged).restates_on("a", "b");
    for roster in [voided, restated] {
        for roster in [roster.removes("a", "fake"), roster] {
            assert!(!is_owner(&roster, "gauge", "fake") && roster.contestants("gauge").len() == 2);
            assert_eq!(prefixes(&settles(&roster, "a", "gauge"), ["gauge", "heir"]), ["gauge/"; 2]);
        }
    }
}

#[test]
fn the_plain_name_of_a_station_never_chooses_an_admission_that_parts_a_namesake_from_it() {
    let first = founded().enrols("a", Role::Gateway, "gauge").removes("a", "gauge");
    let forged = names(&founded(), "b", "heir", "gauge").removes("b", "b");
    let roster = replaces(&first, "b", ("heir", "gauge"), "gauge").and(&forged).expels("a", "b");
    let (stations, old) = (roster.possible_stations(id("heir")), roster.station_of(id("gauge")).name);
    let own = format!("gauge~{}", &id("heir").to_string()[..8]);
    assert_eq!(stations, [old.to_string(), own].into());
    let kept = roster.then(|it| it.give_name(&signer("a"), id("heir"), "gauge", Some(old.as_str())));
    assert_eq!(prefixes(&kept, ["gauge", "heir"]), ["gauge/"; 2]);
}

#[test]
fn a_station_is_in_doubt_if_a_thief_renames_a_removed_replacement_behind_a_restatement() {
    let (honest, early) = thrice_manned();
    let renamed = replaces(&early.mints("b").mints("b"), "b", ("second", "other"), "gauge");
    let roster = honest.restates_on("a", "b").and(&renamed);
    assert_eq!(doubted(&roster), ["gauge"]);
    let kept = roster.then(|it| it.give_name(&signer("a"), id("second"), "second", None));
    assert_eq!((doubted(&kept), prefixes(&kept, ["third"])), (vec![], ["gauge/".into()]));
}
