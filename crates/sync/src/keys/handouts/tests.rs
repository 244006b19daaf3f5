use std::collections::BTreeSet;

use blindmesh_roster::{Invitation, Trust};
use blindmesh_seal::{Chain, SeededEntropy};

use super::*;
use crate::kit::{ADMIN, ARCHIVES, GATEWAYS, Kit, id, request, sealing_key, signer};
use crate::wire::Unhanded;

const GUESTS: [&str; 2] = ["student", "visitor"];

/// An archive with so many capsules of each gateway. Both guests are invited to the first, and `ben` is an analyst.
fn archive_with(capsules: usize) -> (Kit, Handouts) {
    let (mut kit, mut handouts, mut entropy) =
        (Kit::new(ARCHIVES[0]), Handouts::default(), SeededEntropy::new([2; 32]));
    kit.roster.admit(&signer(ADMIN), &[request("ben", Role::Analyst)], false).unwrap();
    for guest in GUESTS {
        kit.roster.admit(&signer(ADMIN), &[request(guest, Role::Guest)], false).unwrap();
        kit.roster
            .invite(&signer(ADMIN), id(guest), &Invitation { stations: GATEWAYS[0].into(), until_s: None })
            .unwrap();
    }
    for gateway in GATEWAYS.repeat(capsules) {
        let chain = Chain::start(kit.roster.mesh(), id(gateway), &kit.roster.audience(), &mut entropy);
        kit.store.put_capsule(chain.capsule()).unwrap();
    }
    handouts.recount(&mut kit.cx());
    (kit, handouts)
}

fn all_owed(kit: &mut Kit, handouts: &mut Handouts) -> Vec<Unhanded> {
    handouts.begin_if_outdated(&mut kit.cx());
    let (mut all, mut after) = (Vec::new(), None);
    loop {
        let Ok(Reply::Unhanded { unhanded, through }) = handouts.owed.page(&kit.cx(), after) else {
            panic!("no page")
        };
        all.extend(unhanded);
        after = through;
        if after.is_none() {
            return all;
        }
    }
}

/// Hands out garbage, which an archive cannot tell from seeds.
fn hand_out(kit: &mut Kit, handouts: &mut Handouts, author: &str, producer: &str, owed: &[Unhanded]) {
    let (signer, key, mut entropy) = (signer(author), sealing_key("any"), SeededEntropy::new([3; 32]));
    let seal = |it: &Unhanded| {
        Handout::seal(
            &signer,
            (it.guest, &key),
            id(producer),
            (Gift::Seed(it.capsule), &[0; 32]),
            &mut entropy,
        )
        .unwrap()
    };
    let follower = crate::follower::Follower::default();
    handouts.on_verified(
        &mut kit.cx(),
        follower.claims(),
        Route::Here,
        &Vec::from_iter(owed.iter().map(seal)),
    );
}

#[test]
fn each_handout_is_owed_once_across_pages_until_it_has_come() {
    let (mut kit, mut handouts) = archive_with(1200);
    let mut owed = all_owed(&mut kit, &mut handouts);
    assert_eq!((owed.len(), BTreeSet::from_iter(&owed).len()), (2400, 2400));
    let left = vec![owed.remove(7), owed.remove(2390)];
    hand_out(&mut kit, &mut handouts, ADMIN, GATEWAYS[0], &owed);
    assert_eq!(all_owed(&mut kit, &mut handouts), left);
    hand_out(&mut kit, &mut handouts, ADMIN, GATEWAYS[0], &left);
    handouts.recount(&mut kit.cx());
    while handouts.tick(&mut kit.cx()) {
        kit.advance(STEP_EVERY);
    }
    assert_eq!(handouts.owed.report(&kit.cx()), None);
    assert_eq!(kit.store.handout_headers(None, usize::MAX).unwrap().len(), 2400);
}

#[test]
fn only_an_analysts_handout_for_an_invited_guest_is_kept_and_a_removed_laptops_is_replaced() {
    let (mut kit, mut handouts) = archive_with(1);
    let owed = all_owed(&mut kit, &mut handouts);
    let authors =
        |kit: &Kit| Vec::from_iter(kit.store.handout_headers(None, 9).unwrap().iter().map(|it| it.author));
    for (author, producer) in [(GUESTS[0], GATEWAYS[0]), (ARCHIVES[1], GATEWAYS[0]), (ADMIN, GATEWAYS[1])] {
        hand_out(&mut kit, &mut handouts, author, producer, &owed);
    }
    assert_eq!(authors(&kit), []);
    for author in ["ben", ADMIN] {
        hand_out(&mut kit, &mut handouts, author, GATEWAYS[0], &owed);
    }
    assert_eq!(authors(&kit), [id("ben"); 2]);
    kit.roster.remove(&signer(ADMIN), vec![Trust { machine: id("ben"), tips: [].into() }]).unwrap();
    assert_eq!(all_owed(&mut kit, &mut handouts), owed);
    hand_out(&mut kit, &mut handouts, ADMIN, GATEWAYS[0], &owed);
    assert_eq!(authors(&kit), [id(ADMIN); 2]);
}

#[test]
fn a_guest_is_no_producer_whose_batches_a_node_would_take() {
    let (mut kit, _) = archive_with(0);
    assert_eq!([GUESTS[0], GATEWAYS[0], ADMIN].map(|name| kit.cx().is_writer(id(name))), [false, true, true]);
}
