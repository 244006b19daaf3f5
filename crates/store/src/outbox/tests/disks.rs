//! Second copies of bases, and faults of a disk that has several outboxes.

use super::*;

/// The ids of all that can be sent, with every byte read.
pub(super) fn sendable(producer: &Producer) -> Vec<ObjectId> {
    let (outbox, mut ids) = (&producer.outbox, Vec::new());
    let mut from = outbox.cursor().position;
    while let Some(cut) = outbox.cut(from, usize::MAX).unwrap() {
        from = cut.positions().end;
        if let CutBodies::Large(file) = &cut.bodies {
            assert_eq!(ObjectId::of(&outbox.read_large(file, 0, usize::MAX).unwrap()), file.id());
        }
        ids.extend(cut.draft.items.iter().map(|item| item.id));
    }
    ids
}

#[test]
fn a_base_outlasts_a_flipped_bit_anywhere_and_its_second_copy_goes_once_it_is_replicated() {
    for size in [3000, LARGE] {
        let mut producer = Producer::new();
        let base = producer.outbox.end();
        let ids = producer.save(&[size]).unwrap();
        producer.outbox.keep_twice(base).unwrap();
        let image = producer.disk.snapshot();
        for (path, len) in producer.disk.files().into_iter().filter(|(path, _)| !path.contains("cursor")) {
            for offset in (0..len).step_by(len as usize / 40 + 1) {
                producer.disk.restore(&image);
                producer.disk.flip_two_bits(&path, 8 * offset);
                let producer = producer.restart(1);
                assert_eq!(sendable(&producer), ids, "{path} at {offset}");
                assert_eq!(producer.outbox.lost(), 0, "{path} at {offset}");
            }
        }
        producer.disk.restore(&image);
        let producer = producer.restart(2);
        producer.outbox.prove(ids);
        producer.outbox.release(OutboxCursor { position: base + 1, prev: None }).unwrap();
        assert!(producer.disk.files().iter().all(|(path, _)| !path.contains("twin")));
    }
}

#[test]
fn a_scrub_makes_either_copy_of_a_large_base_again() {
    let mut producer = Producer::new();
    let base = producer.outbox.end();
    producer.save(&[LARGE]).unwrap();
    producer.outbox.keep_twice(base).unwrap();
    for suffix in ["", staged::OF_TWIN, ""] {
        assert!(producer.disk.flip_two_bits(&(staged::large_path(base) + suffix), 999));
        assert_eq!([0, 1].map(|_| producer.outbox.scrub_twins(base..base + 1)), [1, 0]);
    }
}

#[test]
fn an_object_that_has_rotted_is_no_base() {
    let mut producer = Producer::new();
    let base = producer.outbox.end();
    producer.save(&[LARGE]).unwrap();
    producer.disk.flip_two_bits(&staged::large_path(base), 999);
    assert!(producer.outbox.keep_twice(base).is_err());
}

fn open_all(producer: &mut Producer) -> Outboxes {
    Outboxes::open(Arc::new(producer.disk.clone()), MESH, &mut producer.entropy).unwrap()
}

fn saves(producer: &mut Producer, outboxes: &Outboxes, priority: Priority) -> bool {
    let group = vec![(priority, producer.seal(100).unwrap())];
    outboxes.save(producer.chain.capsule(), group, &mut producer.entropy, || ())[0].is_ok()
}

#[test]
fn a_failed_fsync_stops_the_saves_of_every_priority() {
    for is_of_a_large_body in [false, true] {
        let mut producer = Producer::new();
        let outboxes = open_all(&mut producer);
        assert!(saves(&mut producer, &outboxes, Priority::Low));
        producer.disk.fail_syncs(true);
        if is_of_a_large_body {
            assert!(outboxes.normal().large_writer().unwrap().finish().is_err());
        } else {
            assert!(!saves(&mut producer, &outboxes, Priority::Low));
        }
        producer.disk.fail_syncs(false);
        assert!(!Priority::ALL.into_iter().any(|priority| saves(&mut producer, &outboxes, priority)));
    }
}

#[test]
fn a_full_disk_opens_after_it_has_refused_the_first_save_of_a_priority() {
    let mut producer = Producer::new();
    let outboxes = open_all(&mut producer);
    assert!(saves(&mut producer, &outboxes, Priority::Normal));
    producer.disk.set_capacity(Some(producer.disk.files().iter().map(|(_, len)| len).sum()));
    assert!(!saves(&mut producer, &outboxes, Priority::Low));
    assert_eq!(open_all(&mut producer).total(Outbox::pending), 1);
}

#[test]
fn the_next_life_names_a_save_that_a_failed_fsync_may_have_left_in_the_log() {
    let mut producer = Producer::new();
    producer.save(&[100]).unwrap();
    producer.disk.fail_syncs(true);
    assert!(producer.save(&[100]).is_err());
    producer.disk.fail_syncs(false);
    assert_eq!(producer.restart(1).outbox.begin_life(), [Dot::own(producer.chain.capsule().id(), 2)]);
}

#[test]
fn a_scrub_mends_the_cursors_file() {
    let mut producer = Producer::new();
    producer.save(&[100]).unwrap();
    assert!(producer.outbox.scrub_cursor());
    producer.disk.flip_two_bits("outbox/cursor", 9);
    assert_eq!([0, 1].map(|_| producer.outbox.scrub_cursor()), [false, true]);
}
