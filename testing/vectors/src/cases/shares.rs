//! Archives' offers, the number of copies, and drains.

use std::num::NonZeroU64;

use blindmesh_roster::{Deed, Offer, Profile, Role};
use serde_json::json;

use super::Cases;
use super::rosters::{Founded, remove, request};
use super::rosters_2::sign;

pub(super) fn shares() -> Cases {
    let mut founded = Founded::new();
    let mut cases = Cases::new(json!({ "mesh": founded.mesh.id }));
    add_copies(&founded, &mut cases);
    add_offers_and_drains(&mut founded, &mut cases);
    cases
}

fn add_copies(founded: &Founded, cases: &mut Cases) {
    let Founded { ada, bob, records, .. } = founded;
    let (last, copies) = (&records[records.len() - 1], |copies| Deed::Copies { copies });
    let six = sign(ada, &[last], copies(Some(6)));
    let (four, all) = (sign(bob, &[last], copies(Some(4))), sign(bob, &[last], copies(None)));
    let lowered = sign(bob, &[&six], copies(Some(3)));
    let (out_after, out_before) = (sign(ada, &[&lowered], remove(bob)), sign(ada, &[&six], remove(bob)));
    cases.accept("no number of copies", founded.with(&[]));
    cases.accept("six copies", founded.with(&[&six]));
    cases.accept("a lower number after it", founded.with(&[&six, &lowered]));
    cases.accept("two numbers at once", founded.with(&[&six, &four]));
    cases.accept("a number and all at once", founded.with(&[&six, &all]));
    cases.accept("a number by an admin since removed", founded.with(&[&six, &lowered, &out_after]));
    cases.accept(
        "a lower number that its admin's removal had not seen",
        founded.with(&[&six, &lowered, &out_before]),
    );
    for (name, number) in [("two copies", 2), ("33 copies", 33)] {
        cases.refuse("malformed", name, founded.with(&[&sign(ada, &[last], copies(Some(number)))]));
    }
}

fn add_offers_and_drains(founded: &mut Founded, cases: &mut Cases) {
    let attic = founded.mesh.machine();
    let Founded { ada, bob, records, .. } = &*founded;
    let last = &records[records.len() - 1];
    let offer = Offer { room: NonZeroU64::new(8_000_000_000_000), is_fast: false, sleeps: true };
    let offering =
        request(&attic, Role::Archive, "attic").offering(attic.key(), offer).expect("a valid offer");
    let admit = |offer: Option<Offer>| {
        let machines = vec![Profile { offer: offer.map(Box::new), ..offering.profile() }];
        sign(ada, &[last], Deed::Admit { admin: false, machines })
    };
    let admitted = admit(Some(offer));
    cases.accept("an archive with an offer", founded.with(&[&admitted]));
    cases.refuse(
        "malformed",
        "an offer that the admin has changed",
        founded.with(&[&admit(Some(Offer { sleeps: false, ..offer }))]),
    );
    cases.refuse("malformed", "an offer that the admin has left out", founded.with(&[&admit(None)]));

    let drain = |is_draining| Deed::Drain { archive: attic.id(), is_draining };
    let begun = sign(bob, &[&admitted], drain(true));
    cases.accept("a drain", founded.with(&[&admitted, &begun]));
    cases.accept(
        "a drain that is undone",
        founded.with(&[&admitted, &begun, &sign(ada, &[&begun], drain(false))]),
    );
    cases.accept(
        "a drain by an admin since removed",
        founded.with(&[&admitted, &begun, &sign(ada, &[&begun], remove(bob))]),
    );
    cases.refuse(
        "unknown-machine",
        "a drain of a stranger",
        founded.with(&[&sign(bob, &[last], drain(true))]),
    );
}
