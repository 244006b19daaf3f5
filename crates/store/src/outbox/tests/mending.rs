//! Parity for what has to wait.

use super::disks::sendable;
use super::*;

fn protect(outbox: &Outbox) {
    std::iter::successors(outbox.protect_next(None), |&last| outbox.protect_next(Some(last))).for_each(drop);
}

fn waiting() -> (Producer, Vec<ObjectId>) {
    let mut producer = Producer::new();
    let mut ids = producer.save(&[100, 9000, LARGE]).unwrap();
    let mut producer = producer.restart(2);
    protect(&producer.outbox);
    ids.extend(producer.save(&[300_000, 100]).unwrap());
    protect(&producer.outbox);
    (producer, ids)
}

fn files_named(producer: &Producer, is_meant: impl Fn(&str) -> bool) -> Vec<(String, u64)> {
    producer.disk.files().into_iter().filter(|(path, _)| path.starts_with(DIR) && is_meant(path)).collect()
}

#[test]
fn what_has_waited_outlasts_a_flipped_bit_or_a_sector_of_zeros_anywhere() {
    let (producer, ids) = waiting();
    let image = producer.disk.snapshot();
    for (path, len) in files_named(&producer, |path| !path.contains("cursor")) {
        for (index, offset) in (0..len).step_by(len as usize / 60 + 1).chain([len - 40, len - 40]).enumerate()
        {
            producer.disk.restore(&image);
            if index % 2 == 0 {
                assert!(producer.disk.flip_two_bits(&path, 8 * offset));
            } else {
                let start = offset / 4096 * 4096;
                let zeros = vec![0; (len - start).min(4096) as usize];
                producer.disk.open(&path).unwrap().write_at(start, &[&zeros]).unwrap();
            }
            let producer = producer.restart(1);
            assert_eq!(sendable(&producer), ids, "{path} at {offset}");
            assert_eq!(producer.outbox.lost(), 0, "{path} at {offset}");
        }
    }
}

#[test]
fn a_sector_that_cannot_be_read_is_written_again_and_counted() {
    let (producer, ids) = waiting();
    for (path, _) in files_named(&producer, |path| !path.contains("cursor") && !path.contains("parity")) {
        producer.disk.spoil_sector(&path, 100_000);
    }
    assert_eq!(sendable(&producer), ids);
    assert_eq!([producer.outbox.lost(), producer.outbox.take_mended()], [0, 2]);
}

#[test]
fn parity_has_no_seal_and_goes_with_its_objects() {
    let mut producer = Producer::new();
    let ids = producer.save(&[100, LARGE]).unwrap();
    protect(&producer.outbox);
    let (parity, seal) =
        (files_named(&producer, |it| it.contains("parity")), producer.chain.capsule().reader_seal().unwrap());
    assert_eq!(parity.len(), 2);
    for (path, len) in parity {
        let bytes = producer.disk.open(&path).unwrap().read_at(0, len as usize).unwrap();
        assert!(seal.chunks_exact(16).all(|piece| memchr::memmem::find(&bytes, piece).is_none()));
    }
    let producer = producer.restart(1);
    producer.outbox.prove(ids);
    producer.outbox.release(OutboxCursor { position: producer.outbox.end(), prev: None }).unwrap();
    assert_eq!(files_named(&producer, |it| it.contains("parity")), []);
}

#[test]
fn parity_that_has_rotted_is_found_and_made_again() {
    let (producer, _) = waiting();
    let parity = files_named(&producer, |it| it.contains("parity"));
    for (path, len) in &parity {
        producer.disk.flip_two_bits(path, 4 * len);
        assert_eq!(producer.outbox.scrub_parity(), std::slice::from_ref(path));
        protect(&producer.outbox);
        assert_eq!(files_named(&producer, |it| it.contains("parity")), parity);
    }
    assert!(producer.outbox.scrub_parity().is_empty());
}

#[test]
fn what_has_waited_outlasts_noise_or_read_errors_in_any_one_sector() {
    let (producer, ids) = waiting();
    let image = producer.disk.snapshot();
    for (path, len) in files_named(&producer, |path| !path.contains("cursor") && !path.contains("parity")) {
        let sectors = (0..len).step_by(4096).filter(|&at| at < 6 * 4096 || at + 6 * 4096 > len);
        for (at, is_unreadable) in sectors.flat_map(|at| [(at, false), (at, true)]) {
            producer.disk.restore(&image);
            if is_unreadable {
                producer.disk.spoil_sector(&path, at);
            } else {
                let noise = vec![0x5a; (len - at).min(4096) as usize];
                producer.disk.open(&path).unwrap().write_at(at, &[&noise]).unwrap();
            }
            let producer = producer.restart(1);
            assert_eq!(sendable(&producer), ids, "{path} at {at}, unreadable: {is_unreadable}");
            assert_eq!(producer.outbox.lost(), 0, "{path} at {at}, unreadable: {is_unreadable}");
            assert_eq!(producer.disk.open(&path).unwrap().size().unwrap(), len);
        }
    }
}

#[test]
fn errors_that_pass_never_have_both_copies_of_a_capsule_or_a_newer_object_overwritten() {
    let mut producer = Producer::new();
    let mut ids = producer.save(&[100]).unwrap();
    protect(&producer.outbox);
    ids.extend(producer.save(&[100]).unwrap());
    let (log, _) =
        files_named(&producer, |path| !path.contains("cursor") && !path.contains("parity")).remove(0);
    [0, 4096].into_iter().for_each(|at| producer.disk.spoil_sector(&log, at));
    assert_eq!(sendable(&producer), []);
    producer.disk.mend_reads();
    assert_eq!(sendable(&producer.restart(1)), ids);
}

#[test]
fn a_rotten_copy_of_a_capsule_is_found_and_mended_from_the_other() {
    let mut producer = Producer::new();
    let ids = producer.save(&[100, 100]).unwrap();
    let (log, _) = files_named(&producer, |path| !path.contains("cursor")).remove(0);
    let second = producer.chain.capsule().to_bytes().len() as u64 + 2 * 21 + 4096;
    for copy in [0, second, 0] {
        assert!(producer.outbox.scrub_capsules().is_empty());
        assert!(producer.disk.flip_two_bits(&log, 8 * (copy + 60)));
        assert_eq!(producer.outbox.scrub_capsules(), std::slice::from_ref(&log));
    }
    assert_eq!(sendable(&producer.restart(1)), ids);
}

#[test]
fn a_rotten_second_copy_is_mended_beside_a_rotten_spacer() {
    // In its header, and in its last byte.
    for in_spacer in [2, 21 + 4095] {
        let mut producer = Producer::new();
        let ids = producer.save(&[100, 100]).unwrap();
        let (log, _) = files_named(&producer, |path| !path.contains("cursor")).remove(0);
        let spacer = producer.chain.capsule().to_bytes().len() as u64 + 21;
        assert!(producer.disk.flip_two_bits(&log, 8 * (spacer + in_spacer)));
        for copy in [spacer + 21 + 4096, 0] {
            assert!(producer.disk.flip_two_bits(&log, 8 * (copy + 60)));
            assert_eq!(producer.outbox.scrub_capsules(), std::slice::from_ref(&log));
        }
        assert_eq!(sendable(&producer.restart(1)), ids);
    }
}

#[test]
fn a_rotten_second_copy_is_mended_between_a_rotten_spacer_and_a_rotten_object() {
    let mut producer = Producer::new();
    let ids = producer.save(&[100, 100]).unwrap();
    let (log, _) = files_named(&producer, |path| !path.contains("cursor")).remove(0);
    let spacer = producer.chain.capsule().to_bytes().len() as u64 + 21;
    let second = spacer + 21 + 4096;
    for at in [spacer + 2, second + spacer + 60] {
        assert!(producer.disk.flip_two_bits(&log, 8 * at));
    }
    for copy in [second, 0] {
        assert!(producer.disk.flip_two_bits(&log, 8 * (copy + 60)));
        assert_eq!(producer.outbox.scrub_capsules(), std::slice::from_ref(&log));
    }
    assert_eq!(sendable(&producer.restart(1)), ids[1..]);
}

#[test]
fn held_objects_have_parity_until_they_are_replaced() {
    let mut producer = Producer::new();
    let held = [producer.seal(100).unwrap(), producer.seal(100).unwrap()];
    let ids = Vec::from_iter(held.iter().map(|it| it.item.id));
    producer.outbox.hold(producer.chain.capsule(), &held).unwrap();
    protect(&producer.outbox);
    let (image, (log, len)) = (
        producer.disk.snapshot(),
        files_named(&producer, |it| !it.contains("cursor") && !it.contains("parity")).remove(0),
    );
    let gathered = [producer.seal(150).unwrap()];
    producer.outbox.replace_held(producer.outbox.held(), producer.chain.capsule(), &gathered).unwrap();
    assert_eq!(files_named(&producer, |it| it.contains("parity")), []);

    producer.disk.restore(&image);
    assert!(producer.disk.flip_two_bits(&log, 8 * (len - 80)));
    assert_eq!(sendable(&producer.restart(1)), ids);
}

#[test]
fn no_save_takes_the_room_of_the_parity_that_stands_in_for_a_second_copy() {
    let mut producer = Producer::new();
    let base = producer.outbox.end();
    let ids = producer.save(&[LARGE, LARGE]).unwrap();
    producer.outbox.protect_base(base).unwrap();
    protect(&producer.outbox);
    assert_eq!([(); 2].map(|()| producer.outbox.drop_some_parity()), [true, false]);
    assert!(producer.disk.flip_two_bits(&staged::large_path(base), 8 * 5000));
    assert_eq!(sendable(&producer), ids);
}

#[test]
fn one_flipped_bit_anywhere_costs_nothing_though_there_is_no_parity() {
    let mut producer = Producer::new();
    let ids = [producer.save(&[100, 9000, LARGE]).unwrap(), producer.save(&[100]).unwrap()].concat();
    let image = producer.disk.snapshot();
    for (path, len) in files_named(&producer, |path| !path.contains("cursor")) {
        // The last bytes of a log have each field of a record, and those of a body have its hashes.
        let last = (len - 330..len).step_by(if path.contains("large") { 40 } else { 1 });
        for offset in (0..len).step_by(len as usize / 20 + 1).chain(last) {
            producer.disk.restore(&image);
            assert!(producer.disk.flip_bit(&path, 8 * offset + offset % 8));
            let producer = producer.restart(1);
            assert_eq!(sendable(&producer), ids, "{path} at {offset}");
            assert_eq!(producer.outbox.lost(), 0, "{path} at {offset}");
        }
    }
}
