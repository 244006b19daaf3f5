//! Someone on the network, with a key of their own.

use blindmesh_roster::{Deed, Error, Record};
use blindmesh_seal::ObjectId;
use blindmesh_sync::limits::OUTSIDER_CONNS;
use blindmesh_sync::wire::{Lane, Message, VERSION};
use bytes::Bytes;

use crate::*;

#[test]
fn strangers_are_few_are_told_nothing_and_store_nothing() {
    let (mut ring, forged) = (archives(), Thief::of(STRANGER).forge(0, None, 10));
    let honest = ring.lines().len();
    assert_replicates_despite(&mut ring, |ring| {
        for archive in ARCHIVES.into_iter().cycle().take(400) {
            let line = ring.break_in(STRANGER, archive);
            ring.write(line, &forged.parcel(Lane::Urgent));
            [Message::KnownRecords(Vec::new()), Message::Follow(None)].iter().for_each(|m| ring.say(line, m));
            ring.settle();
            assert!(ring.overhear(line).iter().all(|heard| matches!(heard, Message::Hello { .. })));
        }
    });
    assert!(ring.lines().len() <= honest + 2 + ARCHIVES.len() * OUTSIDER_CONNS);
    assert_eq!(runs(&mut ring, ARCHIVES[0], STRANGER), []);
}

#[test]
fn another_version_raises_an_alert_only_if_a_member_speaks_it_and_until_it_is_upgraded() {
    let mut ring = archives();
    let mut is_raised_after = |version, who| {
        ring.break_in_speaking(version, who, ARCHIVES[0]);
        let now = ring.now;
        ring.engine(ARCHIVES[0]).status(now).alerts.iter().any(|alert| alert.code == "other_version")
    };
    assert!(!is_raised_after(VERSION - 1, STRANGER));
    assert!(is_raised_after(VERSION - 1, GATEWAY));
    assert!(!is_raised_after(VERSION, GATEWAY));
}

/// Checking the signatures of a whole lot would stop the engine for seconds.
#[test]
fn a_lot_that_no_admin_signed_is_refused_before_its_signatures_are_checked() {
    let deed: Deed =
        CAST.roster.clone().retract(&CAST.signers[ADMIN], &[ObjectId::of(b"")]).unwrap()[0].deed().clone();
    let record = Record::sign(&CAST.signers[STRANGER], CAST.roster.heads().clone(), deed).unwrap();
    let mut unsigned = record.bytes().to_vec();
    *unsigned.last_mut().unwrap() ^= 1;
    let merged = CAST.roster.clone().merge(&[Bytes::from(unsigned)], false);
    assert!(matches!(merged, Err(Error::Unsponsored)), "{merged:?}");
}

#[test]
fn strangers_share_one_bound_on_the_records_that_they_leave_pending() {
    let mut ring = Ring::of([ARCHIVES[0]], |_| {});
    let lot = Message::Records { records: vec![vec![0; 1_000_000].into()], heads: None };
    for _ in 0..10 {
        let line = ring.break_in(STRANGER, ARCHIVES[0]);
        (0..3).for_each(|_| ring.say(line, &lot));
        ring.settle();
    }
    assert_eq!(ring.lines().len(), blindmesh_sync::limits::ALL_PENDING_RECORD_BYTES / 3_000_000);
}

#[test]
fn strangers_who_come_often_do_not_crowd_out_a_new_machine_at_another_address() {
    let (mut ring, mut roster) = (Ring::of([ARCHIVES[0]], |_| {}), CAST.roster.clone());
    let records = roster.admit(&CAST.signers[ADMIN], &CAST.requests[STRANGER..], false).unwrap();
    let newcomer = ring.break_in_from([10, 0, 0, 1].into(), STRANGER, ARCHIVES[0]);
    for host in (0..8).cycle().take(20 * OUTSIDER_CONNS) {
        ring.break_in_from([10, 6, 6, host].into(), STRANGER, ARCHIVES[0]);
        ring.settle();
    }
    assert_eq!(ring.lines().len(), OUTSIDER_CONNS);
    let records = records.iter().map(|record| record.bytes().clone()).collect();
    ring.say(newcomer, &Message::Records { records, heads: Some(roster.heads().clone()) });
    ring.settle();
    assert!(ring.engine(ARCHIVES[0]).roster().member(CAST.signers[STRANGER].id()).is_some());
}
