//! Who may have sealed straight to analysts that are going, held against what each past view would really have sealed to.

use blindmesh_roster::{Role, Roster};
use blindmesh_seal::Readers;
use proptest::prelude::*;
use proptest::sample::Index;

use crate::cast::*;

#[test]
fn a_removal_that_knew_no_analyst_who_stays_leaves_a_doubt_until_a_gateway_has_seen_past_it() {
    let before = founded().enrols("a", Role::Gateway, "gauge stolen");
    assert!(before.admits("a", "new").stranded_seals(&[id("new")]).is_none());
    let removed = before.removes("a", "stolen");
    let minted = removed.mints("a");
    let roster = minted.enrols("a", Role::Gateway, "later").admits("a", "new");
    assert!(roster.stranded_seals(&[id("b"), id("new")]).is_none());

    let seals = roster.stranded_seals(&[id("new")]).unwrap();
    assert!(!seals.were_over_before(id("gauge")) && seals.were_over_before(id("later")));
    assert_eq!([&before, &removed, &minted].map(|it| seals.are_over_at(it.heads())), [false, false, true]);
}

fn strands(view: &Roster, staying: &str) -> bool {
    matches!(view.audience().readers, Readers::Direct(readers) if readers.iter().all(|it| it.0 != id(staying)))
}

proptest! {
    #[test]
    fn no_view_that_is_called_safe_leads_to_a_seal_without_the_analyst_who_stays(
        steps in prop::collection::vec((any::<(Index, Index, Index, Index)>(), 0..4u8), 1..14),
    ) {
        let mut views = vec![founded().enrols("a", Role::Gateway, "gauge weir")];
        for ((one, other, admin, target), deed) in steps {
            let mut view = one.get(&views).and(other.get(&views));
            let (admin, target) = (signer(admin.get::<&str>(&["a", "b", "c"])), trust(target.get::<&str>(&["a", "b", "weir"]), &[]));
            let signed = match deed {
                0 => view.admit(&admin, &[request("new", Role::Analyst)], false).map(drop),
                1 => view.remove(&admin, target).map(drop),
                2 => view.retire(&admin, target).map(drop),
                _ => view.mint(&admin, sealing_key("a generation")).map(drop),
            };
            views.extend(signed.ok().map(|()| view));
        }
        let all = views.iter().fold(founded(), |all, view| all.and(view));
        let seals = all.stranded_seals(&[id("new")]);
        for shown in views.iter().filter(|it| seals.as_ref().is_none_or(|seals| seals.are_over_at(it.heads()))) {
            prop_assert!(views.iter().all(|later| !strands(&shown.and(later), "new")));
        }
    }
}
