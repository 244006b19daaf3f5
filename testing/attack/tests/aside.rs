//! What happens while a batch is being checked with the engine let go.

use blindmesh_attack::*;
use blindmesh_store::Shelf;
use blindmesh_sync::wire::{self, Lane};
use bytes::BytesMut;

const ARCHIVE: Who = ARCHIVES[0];

/// An archive that has been handed three parcels of one object, and has checked none yet.
fn archive_amid_a_check(spoil: impl Fn(u64, &mut Vec<u8>)) -> Ring {
    let (mut ring, mut thief) = (Ring::of([ARCHIVE], |_| {}), Thief::of(STOLEN_GATEWAY));
    let ((_, conn), now) = (ring.break_in(STOLEN_GATEWAY, ARCHIVE), ring.now);
    for position in 0..3 {
        let mut parcel = thief.forge(position, None, 100).parcel(Lane::Bulk);
        spoil(position, &mut parcel);
        let mut parcel = BytesMut::from(&parcel[..]);
        while let Some(frame) = wire::split_frame(&mut parcel).unwrap() {
            ring.engine(ARCHIVE).receive(now, conn, frame);
        }
    }
    assert_eq!(held(&mut ring), 0);
    ring
}

fn held(ring: &mut Ring) -> u64 {
    ring.engine(ARCHIVE).holdings().objects(Shelf::Held, CAST.signers[STOLEN_GATEWAY].id())
}

#[test]
fn frames_behind_a_check_are_taken_in_order_once_it_is_done() {
    let mut ring = archive_amid_a_check(|_, _| {});
    ring.settle();
    assert_eq!(held(&mut ring), 3);
}

#[test]
fn nothing_is_taken_from_behind_a_bad_signature() {
    let mut ring =
        archive_amid_a_check(|position, parcel| *parcel.last_mut().unwrap() ^= u8::from(position == 1));
    ring.settle();
    assert_eq!(held(&mut ring), 1);
}

#[test]
fn a_batch_is_dropped_if_its_sender_is_removed_during_its_check() {
    let mut ring = archive_amid_a_check(|_, _| {});
    let record = CAST.roster.clone().remove(&CAST.signers[ADMIN], vec![distrust(STOLEN_GATEWAY)]).unwrap();
    let now = ring.now;
    ring.engine(ARCHIVE).add_records(now, &[record.bytes().clone()]).unwrap();
    ring.settle();
    assert_eq!(held(&mut ring), 0);
}
