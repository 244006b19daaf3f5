//! What an honest archive says of a large object or a rewrap when its own disk lets it down.

use blindmesh_seal::{Note, Subject};
use blindmesh_sync::wire::{Lane, Message, NoteMessage};

use crate::*;

const ARCHIVE: Who = ARCHIVES[0];

fn receipts_signed(ring: &mut Ring) -> u64 {
    let now = ring.now;
    ring.engine(ARCHIVE).status(now).counters.receipts_signed
}

#[test]
fn no_receipt_is_signed_for_a_large_object_that_has_rotted_near_its_end() {
    for (asker, is_rotten) in
        [STOLEN_GATEWAY, ARCHIVES[3]].into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let mut ring = Ring::of(ARCHIVES[..3].iter().copied(), |_| {});
        let forged = Thief::of(STOLEN_GATEWAY).forge(0, None, 3_000_000);
        let line = ring.break_in(ARCHIVES[3], ARCHIVE);
        ring.write(line, &forged.parcel(Lane::Bulk));
        ring.settle();
        ring.hang_up(line);
        ring.engine(ARCHIVE).flush();
        if is_rotten {
            assert!(ring.disk(ARCHIVE).flip_bit(&format!("large/{}", forged.batch.id()), 8 * 2_999_000));
        }

        let line = ring.break_in(asker, ARCHIVE);
        ring.say(line, &Message::Attest(forged.batch.reference()));
        ring.settle();
        let is_lacked = ring.overhear(line).iter().any(|heard| matches!(heard, Message::Lack(_)));
        assert_eq!((receipts_signed(&mut ring), is_lacked), (u64::from(!is_rotten), is_rotten));
        assert_eq!(ring.engine(ARCHIVE).holdings().damaged().len(), usize::from(is_rotten));
    }
}

#[test]
fn an_upload_that_a_full_disk_turned_away_at_its_end_can_be_resumed_from_there() {
    let forged = Thief::of(STOLEN_GATEWAY).forge(0, None, 300_000);
    let (parcel, size) = (forged.parcel(Lane::UrgentLarge), forged.batch.body_bytes());
    for fills_during_hash in [false, true] {
        let mut ring = Ring::of(ARCHIVES[..3].iter().copied(), |_| {});
        let line = ring.break_in(STOLEN_GATEWAY, ARCHIVE);
        let mut sent: Vec<_> = frames(&parcel).collect();
        let batch = sent.pop_if(|_| !fills_during_hash);
        sent.into_iter().for_each(|frame| ring.inject(line, frame));
        ring.disk(ARCHIVE).set_capacity(Some(0));
        batch.into_iter().for_each(|frame| ring.inject(line, frame));
        ring.settle();
        assert!(ring.overhear(line).iter().any(|heard| matches!(heard, Message::Decline { .. })));
        ring.hang_up(line);

        ring.disk(ARCHIVE).set_capacity(None);
        let line = ring.break_in(ARCHIVES[3], ARCHIVE);
        ring.settle();
        let is_hint = |heard: &Message| matches!(heard, Message::Resume { offset, .. } if *offset == size);
        assert!(ring.overhear(line).iter().any(is_hint), "{fills_during_hash}");
    }
}

#[test]
fn a_rewrap_that_a_read_finds_rotten_is_counted_and_fetched_again() {
    let (mut ring, admin) = (archives(), &CAST.signers[ADMIN]);
    let forged = Thief::of(STOLEN_GATEWAY).forge(0, None, 10);
    let line = ring.break_in(STOLEN_GATEWAY, ARCHIVE);
    ring.write(line, &forged.parcel(Lane::Urgent));
    let ((roster, generation), now) = (roster_after_a_laptops_removal(), ring.now);
    ring.engine(ARCHIVE).add_roster(now, &roster).unwrap();
    ring.run_for(10 * SECOND);
    let subject = Subject::Rewrap { capsule: forged.capsule.id() };
    let rewrap = Note::sign(admin, roster.heads(), generation, subject, &[0; 48]).unwrap();
    let line = ring.break_in(ADMIN, ARCHIVE);
    ring.say(line, &Message::Notes(NoteMessage::Push(vec![rewrap.bytes().clone()])));
    ring.run_for(10 * SECOND);
    assert!(ARCHIVES.iter().all(|&archive| ring.engine(archive).holdings().has_note(&rewrap.id())));

    // It is the last record of the key log.
    let (path, len) = ring.disk(ARCHIVE).files().into_iter().find(|it| it.0.starts_with("keys/")).unwrap();
    assert!(ring.disk(ARCHIVE).flip_bit(&path, 8 * len - 1));
    ring.say(line, &Message::Notes(NoteMessage::Want { step: 1, ids: vec![rewrap.id()] }));
    assert!(!ring.engine(ARCHIVE).holdings().has_note(&rewrap.id()));

    ring.run_for(10 * SECOND);
    assert!(ring.engine(ARCHIVE).holdings().has_note(&rewrap.id()));
    let now = ring.now;
    assert_eq!(ring.engine(ARCHIVE).status(now).counters.damaged, 1);
}
