//! Retractions and restorations whose authors are out, and that nobody has decided since.

use blindmesh_roster::Roster;
use blindmesh_seal::ObjectId;

use crate::cast::*;

const OBJECT: ObjectId = ObjectId::from_bytes([1; 32]);

fn retracts(roster: &Roster, author: &str) -> Roster {
    roster.then(|roster| roster.retract(&signer(author), &[OBJECT]))
}

fn restores(roster: &Roster, author: &str) -> Roster {
    roster.then(|roster| roster.restore(&signer(author), &[OBJECT]))
}

#[test]
fn a_lapsed_retraction_or_restoration_is_undecided_until_an_admin_confirms_what_holds() {
    let histories = [(retracts(&founded(), "b"), false), (restores(&retracts(&founded(), "a"), "b"), true)];
    for (before, is_retracted) in histories {
        assert!(!before.is_undecided(&OBJECT));
        let lapsed = before.removes("a", "b");
        assert!(lapsed.is_undecided(&OBJECT));
        assert_eq!(lapsed.undecided_by(|author| author == id("b")), [OBJECT]);
        assert_eq!(lapsed.undecided_by(|author| author == id("c")), []);

        let confirmed = lapsed.then(|roster| roster.confirm(&signer("a"), &[OBJECT]));
        assert_eq!((confirmed.undecided(), confirmed.is_retracted(&OBJECT)), (&[][..], is_retracted));
    }
}

#[test]
fn a_lapsed_record_that_agrees_with_what_holds_leaves_nothing_to_decide() {
    assert_eq!(retracts(&retracts(&founded(), "a"), "b").removes("a", "b").undecided(), []);
}

#[test]
fn an_admin_who_had_not_seen_a_lapsed_record_has_not_decided_it() {
    let roster = retracts(&founded(), "b").and(&restores(&founded(), "a")).removes("a", "b");
    assert_eq!(roster.undecided(), [OBJECT]);
}
