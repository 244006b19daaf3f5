//! Removals of machines that were not stolen.

use blindmesh_roster::{Role, Roster, Standing};

use crate::cast::*;

fn fleet() -> Roster {
    founded().enrols("a", Role::Gateway, "weir gauge").enrols("a", Role::Archive, "x y z")
}

fn retires(roster: &Roster, author: &str, name: &str) -> Roster {
    roster.then(|it| it.retire(&signer(author), trust(name, &[7])))
}

#[test]
fn a_retirement_ends_a_generation_only_if_the_machine_could_read_and_a_theft_always_does() {
    let fleet = fleet().enrols("a", Role::Guest, "visitor");
    for (name, could_read) in [("gauge", false), ("x", false), ("b", true), ("visitor", true)] {
        let retired = retires(&fleet, "a", name);
        assert_eq!(retired.standing(id(name)), Standing::Removed);
        assert_eq!(
            retired.current_generation(),
            fleet.current_generation().filter(|_| !could_read),
            "{name}"
        );
        assert_eq!(fleet.removes("a", name).current_generation(), None);
        assert_eq!(
            retired.mints("a").removes("a", name).current_generation(),
            None,
            "it was stolen after all"
        );
    }
}

#[test]
fn the_retirement_of_a_gateway_ends_one_once_its_key_turns_out_to_be_a_laptops() {
    let retired = retires(&fleet(), "a", "gauge");
    assert_eq!(retired.and(&founded().admits("b", "gauge")).current_generation(), None);
}

#[test]
fn what_a_retired_admin_did_needs_no_signing_again_until_it_turns_out_to_have_been_stolen() {
    let heir = request_as("gauge-2", "gauge", Role::Gateway);
    let by_a = retires(&fleet(), "a", "gauge").then(|it| it.replace(&signer("a"), &heir, id("gauge")));
    let doubts = |it: &Roster| {
        (
            it.unaccounted(id("c")).len(),
            it.open_thefts().contains(&id("gauge")),
            it.rests_on_former_admins(id("gauge-2")),
        )
    };
    let (none, all) = ((0, false, false), (5, true, true));
    let retired = retires(&by_a, "b", "a");
    assert_eq!(doubts(&retired), none);
    assert_eq!(doubts(&retires(&retired, "c", "b")), none);
    assert_eq!(doubts(&by_a.removes("b", "a")), all);
    assert_eq!(doubts(&retired.removes("c", "a")), all, "it was stolen after all");
    // This also undoes its removal of the first gateway, which is then a member that nobody accounts for.
    assert_eq!(doubts(&retired.restates_on("c", "a")), (6, false, true), "and that took the phrase");
    assert_eq!(doubts(&retired.removes("c", "b")), all, "a thief had retired it");
    assert_eq!(doubts(&retires(&by_a, "a", "a")), all, "a thief would say so itself");
    let by_second_key = retires(&by_a.admits("a", "spy"), "spy", "a");
    assert_eq!(by_second_key.unaccounted(id("c")).len(), 6);
}
