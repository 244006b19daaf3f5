//! Ten years of a national fleet's churn.

use blindmesh_roster::{Deed, Profile, Record, Role, Roster, Trust};
use blindmesh_seal::MachineId;

use crate::cast::*;
use crate::years::Years;

#[test]
fn ten_years_need_no_phrase_and_leave_room_for_a_theft() {
    let start = founded();
    let mut years = Years::begin(&signer("a"), start.heads().clone(), 2);
    (0..10).for_each(|_| years.pass());
    let aged = start.then(|it| it.merge(&bytes(&years.records), true));
    assert_eq!(aged.record_count(), start.record_count() + years.records.len());
    assert_eq!((aged.machines().count(), aged.members().count()), (15_694, 10_184));
    println!("they weigh {}", aged.weight_bytes());
    assert!(aged.open_thefts().is_empty() && aged.disputed_names().next().is_none());

    let after = aged.enrols("c", Role::Gateway, "weir").expels("c", "b").mints("c");
    assert!(!after.is_flooded() && after.current_generation().is_some());
    assert_eq!(Roster::from_bytes(mesh(), &after.to_bytes()).unwrap().digest(), after.digest());
}

/// Gives the bytes that it took.
fn send_short(from: &Roster, to: &mut Roster) -> usize {
    let (base, records) = (to.heads().clone(), from.beyond(to.ids()));
    let mut sent = from.shorten(&base, &records);
    let length = sent.iter().map(|it| it.len()).sum();
    to.lengthen(&base, &mut sent).unwrap();
    assert_eq!(sent, bytes(&records));
    to.merge(&sent, true).unwrap();
    length
}

#[test]
fn a_year_reaches_a_gateway_in_short_forms_and_a_replacement_takes_under_400_bytes() {
    let mut years = Years::begin(&signer("a"), founded().heads().clone(), 1);
    let mut gateway = founded().then(|it| it.merge(&bytes(&years.records), true));
    years.pass();
    let mut archive = gateway.then(|it| it.merge(&bytes(&years.records), true));
    let year = send_short(&archive, &mut gateway);

    let removal = years.records.iter().rev().find_map(|it| match it.deed() {
        Deed::Remove { targets } if targets[0].tips.iter().count() == 4 => Some(targets[0].tips.clone()),
        _ => None,
    });
    let old = archive.members().find(|it| it.role == Role::Gateway).unwrap().id;
    archive.retire(&signer("b"), vec![Trust { machine: old, tips: removal.unwrap() }]).unwrap();
    archive.replace(&signer("c"), &request("upper-weir-2", Role::Gateway), old).unwrap();
    let replacement = send_short(&archive, &mut gateway);
    println!("a year takes {year} bytes, and a replacement {replacement}");
    assert!(year < 320_000 && replacement < 400);
    assert_eq!(gateway.digest(), archive.digest());
}

/// A gateway signs for nothing, so a thief can admit any id as one.
#[test]
fn a_machine_whose_id_starts_like_anothers_confuses_no_short_form_whoever_knows_of_it() {
    let start = founded().enrols("a", Role::Gateway, "weir");
    let retired = start.then(|it| it.retire(&signer("a"), trust("weir", &[9, 3])));
    for victim in ["a", "weir"] {
        for last in [0, 0xff] {
            let mut alike = *id(victim).as_bytes();
            alike[4..].fill(last);
            let decoy =
                Profile { id: MachineId::from_bytes(alike), ..request("decoy", Role::Gateway).profile() };
            let deed = Deed::Admit { admin: false, machines: vec![decoy] };
            let forged = Record::sign(&signer("b"), start.heads().clone(), deed).unwrap();
            let decoyed = start.then(|it| it.merge(&bytes(&[forged]), true));
            send_short(&retired.and(&decoyed), &mut start.clone());
            send_short(&retired.and(&decoyed), &mut decoyed.clone());
            // The receiver has heard of the decoy since it declared its heads, and the sender has not.
            let records = retired.beyond(start.ids());
            let mut sent = retired.shorten(start.heads(), &records);
            assert!(sent[0].len() < records[0].bytes().len());
            decoyed.lengthen(start.heads(), &mut sent).unwrap();
            assert_eq!(sent, bytes(&records));
        }
    }
}

#[test]
fn a_short_form_with_any_byte_changed_is_no_record() {
    let start = founded().enrols("a", Role::Gateway, "weir");
    let after = start
        .then(|it| it.retire(&signer("a"), trust("weir", &[9, 3])))
        .then(|it| it.replace(&signer("a"), &request("heir", Role::Gateway), id("weir")));
    let sent = after.shorten(start.heads(), &after.beyond(start.ids()));
    for (which, at) in (0..2).flat_map(|which| (0..sent[which].len()).map(move |at| (which, at))) {
        let (mut changed, mut taken) = (sent.clone(), start.clone());
        changed[which] =
            Vec::from_iter(sent[which].iter().enumerate().map(|(n, it)| it ^ u8::from(n == at))).into();
        let outcome = start.lengthen(start.heads(), &mut changed).and_then(|()| taken.merge(&changed, true));
        assert!(outcome.is_err() || taken.digest() == after.digest(), "{which} {at}");
    }
}
