//! The charter, which only the recovery key signs.

use blindmesh_roster::{Charter, Record, Roster};

use crate::cast::*;

fn charter(key: &str, least_serial: u64) -> Charter {
    Charter { release_key: Some(id(key)), least_serial }
}

fn grants(roster: &Roster, charter: Charter) -> Roster {
    roster.then(|it| it.sign_charter(&signer(ROOT), charter))
}

#[test]
fn no_admin_can_give_a_charter_or_end_one() {
    let mut roster = founded();
    assert!(roster.sign_charter(&signer("a"), charter("thief", 0)).is_err());
    for mut roster in [roster.clone(), grants(&roster, charter("vault", 3))] {
        let before = roster.charter();
        let forged = Record::sign_charter(&signer("a"), roster.heads().clone(), charter("thief", 0)).unwrap();
        assert_eq!(roster.merge(&bytes(&[forged]), true), Ok(1));
        assert_eq!(roster.charter(), before);
    }
    assert_eq!(roster.charter().release_key, None);
}

#[test]
fn a_later_charter_replaces_those_it_has_seen_and_concurrent_ones_must_agree() {
    let first = grants(&founded(), charter("old", 9));
    let (one, other) = (grants(&first, charter("new", 2)), grants(&first, charter("new", 4)));
    assert_eq!(one.charter(), charter("new", 2));
    assert_eq!(one.and(&other).charter(), charter("new", 4));
    let at_odds = one.and(&grants(&first, charter("third", 0)));
    assert_eq!(at_odds.charter().release_key, None);
    assert_eq!(grants(&at_odds, charter("third", 5)).charter(), charter("third", 5));
}

#[test]
fn a_charter_outlasts_removals_and_restatements() {
    let roster = grants(&founded(), charter("vault", 1)).removes("a", "b").restates("a c");
    assert_eq!(roster.charter(), charter("vault", 1));
}
