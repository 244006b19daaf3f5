//! Offers, the number of copies, and draining.

use std::num::NonZeroU64;

use blindmesh_roster::{Deed, Error, Offer, Profile, Record, Request, Role, Roster};

use crate::cast::{History, bytes, founded, id, key, request, signer};

const OFFER: Offer = Offer { room: NonZeroU64::new(8 << 40), is_fast: false, sleeps: true };

fn sets(roster: &Roster, admin: &str, copies: Option<u8>) -> Roster {
    roster.then(|roster| roster.set_copies(&signer(admin), copies))
}

#[test]
fn a_later_number_replaces_an_earlier_and_of_concurrent_ones_the_greatest_wins() {
    let [four, six, all] =
        [("a", Some(4)), ("b", Some(6)), ("c", None)].map(|(by, k)| sets(&founded(), by, k));
    assert_eq!(founded().copies(), None);
    assert_eq!([four.and(&six).copies(), six.and(&four).copies()], [Some(6); 2]);
    assert_eq!(six.and(&all).copies(), None);
    assert_eq!(sets(&six.and(&all), "a", Some(3)).copies(), Some(3));
}

#[test]
fn the_number_outlasts_its_admin_whether_or_not_the_removal_or_the_restatement_had_seen_it() {
    let set = sets(&founded(), "a", Some(6));
    for past in [&set, &founded()] {
        assert_eq!(set.and(&past.removes("b", "a")).copies(), Some(6));
        assert_eq!(set.and(&past.restates("b c")).copies(), Some(6));
    }
}

#[test]
fn an_admin_that_is_out_cannot_lower_the_number() {
    let set = sets(&founded(), "b", Some(6));
    assert_eq!(sets(&set, "a", Some(3)).and(&set.removes("b", "a")).copies(), Some(6));
}

#[test]
fn a_number_out_of_bounds_is_refused() {
    for copies in [0, 2, 33] {
        assert!(matches!(founded().set_copies(&signer("a"), Some(copies)), Err(Error::Malformed(_))));
    }
}

#[test]
fn a_drain_ends_when_it_is_undone_or_its_admin_is_removed() {
    let drains =
        |roster: &Roster, admin, is_on| roster.then(|it| it.drain(&signer(admin), id("north"), is_on));
    let draining = drains(&founded().enrols("b", Role::Archive, "north"), "a", true);
    assert!(draining.is_draining(id("north")));
    assert!(!drains(&draining, "b", false).is_draining(id("north")));
    assert!(!draining.removes("b", "a").is_draining(id("north")));
}

#[test]
fn an_archive_changes_its_offer_by_asking_again_and_no_admin_can() {
    let offering = request("north", Role::Archive).offering(&key("north"), OFFER).unwrap();
    let offering: Request = offering.to_string().parse().unwrap();
    let mut roster = founded().enrols("a", Role::Archive, "north");
    roster.admit(&signer("a"), std::slice::from_ref(&offering), false).unwrap();
    assert_eq!(roster.restates("a north").member(id("north")).unwrap().offer, OFFER);

    for offer in [None, Some(Offer { sleeps: false, ..OFFER }.into())] {
        let deed = Deed::Admit { admin: false, machines: vec![Profile { offer, ..offering.profile() }] };
        let forged = Record::sign(&signer("a"), roster.heads().clone(), deed).unwrap();
        assert!(matches!(roster.merge(&bytes(&[forged]), true), Err(Error::Malformed(_))));
    }
}

#[test]
fn only_an_archive_makes_an_offer_and_a_fast_one_has_an_address() {
    for (role, offer) in [(Role::Gateway, OFFER), (Role::Archive, Offer { is_fast: true, ..OFFER })] {
        assert!(matches!(request("x", role).offering(&key("x"), offer), Err(Error::BadOffer(_))));
    }
}
