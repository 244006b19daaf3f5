//! Notices that archives are about to be removed.

use blindmesh_roster::{Role, Roster};

use crate::cast::*;

#[test]
fn a_notice_stands_until_it_is_ended_or_its_author_or_archive_is_out() {
    let gives = |roster: &Roster, admin, archives| roster.then(|it| it.give_notice(&signer(admin), archives));
    let roster = founded().enrols("a", Role::Archive, "north south east west");
    let both = gives(&roster, "b", vec![id("north")]).and(&gives(&roster, "c", vec![id("south")]));
    assert_eq!(both.removals_under_way(), [(id("b"), id("north")), (id("c"), id("south"))].into());
    let called_off = both.then(|it| it.end_notices_of(&signer("a"), id("north")));
    assert_eq!(gives(&called_off, "b", vec![id("north")]).removals_under_way(), both.removals_under_way());
    for after in [called_off, gives(&both, "b", vec![]), both.removes("b", "north"), both.removes("a", "b")] {
        assert_eq!(after.removals_under_way(), [(id("c"), id("south"))].into());
    }
}

#[test]
fn only_its_author_ends_the_doubt_whether_a_notice_was_followed_by_a_removal() {
    let undoes = |roster: &Roster, admin| roster.then(|it| it.end_notices_of(&signer(admin), id("north")));
    let roster = founded().enrols("a", Role::Archive, "north south east west");
    let set_aside = undoes(&roster.then(|it| it.give_notice(&signer("b"), vec![id("north")])), "a");
    assert_eq!(set_aside.removals_in_doubt(), [(id("b"), id("north"))].into());
    let next = set_aside.then(|it| it.give_notice(&signer("b"), vec![id("south")]));
    for after in [undoes(&set_aside, "b"), next, set_aside.removes("b", "north")] {
        assert_eq!(after.removals_in_doubt(), [].into());
    }
}
