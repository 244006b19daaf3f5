//! Capsules, notes and erasure.

use blindmesh_seal::{Capsule, Subject};
use blindmesh_store::{Disk, MemDisk, Options, Shelf, Store};

use crate::fixture::{Producer, find, open, options, options_with_index, rot, scrub};

#[test]
fn a_batch_is_held_only_while_its_capsule_can_be_opened() {
    let (producer, disk) = (Producer::new(0), MemDisk::new());
    let (log, mut store) = (producer.small_log(2), open(&disk, &options()));
    let held = |store: &blindmesh_store::Store| store.objects(Shelf::Held, producer.id());
    log.iter().for_each(|parcel| _ = parcel.put(&mut store).unwrap());
    store.put_capsule(&producer.capsule.without_reader_seal()).unwrap();
    assert_eq!(held(&store), 0);
    store.put_capsule(&producer.capsule).unwrap();
    assert_eq!(held(&store), 6);

    assert!(rot(&disk, &producer.capsule.reader_seal().unwrap()));
    assert!(!store.capsule(&producer.capsule.id()).unwrap().unwrap().has_reader_seal());
    assert_eq!(held(&store), 0);
    assert!(store.put_note(&producer.rewrap(0)).unwrap());
    assert_eq!(held(&store), 6);

    assert!(rot(&disk, producer.capsule.recovery_seal()));
    assert_eq!(scrub(&mut store).1, 1);
    assert_eq!(held(&store), 0);
}

#[test]
fn another_producers_capsule_makes_nothing_held() {
    let thief = Producer { capsule: Producer::new(0).capsule, ..Producer::new(1) };
    let mut store = open(&MemDisk::new(), &options());
    thief.fill(&mut store, &thief.small_log(1));
    assert_eq!(store.objects(Shelf::Held, thief.id()), 0);
}

#[test]
fn a_store_that_keeps_no_reader_seals_never_writes_one() {
    let (producer, disk) = (Producer::new(0), MemDisk::new());
    let mut store = open(&disk, &Options { keep_reader_seals: false, ..options() });
    producer.fill(&mut store, &producer.small_log(1));
    assert_eq!(store.objects(Shelf::Held, producer.id()), 3);
    assert!(find(&disk, &producer.capsule.reader_seal().unwrap()[..32]).is_empty());
}

#[test]
fn a_store_that_once_kept_reader_seals_erases_them_and_keeps_its_batches() {
    let (producer, disk) = (Producer::new(0), MemDisk::new());
    let mut store = open(&disk, &options());
    producer.fill(&mut store, &producer.small_log(1));
    store.commit().unwrap();
    drop(store);
    let mut store = open(&disk, &Options { keep_reader_seals: false, ..options() });
    store.commit().unwrap();
    assert_eq!(store.objects(Shelf::Held, producer.id()), 3);
    assert!(find(&disk, &producer.capsule.reader_seal().unwrap()[..32]).is_empty());
}

#[test]
fn what_is_erased_leaves_the_files_and_the_last_way_in_does_not() {
    let (producer, disk) = (Producer::new(0), MemDisk::new());
    let (capsule, old, new) = (producer.capsule.id(), producer.rewrap(1), producer.rewrap(2));
    let mut store = open(&disk, &options());
    producer.fill(&mut store, &producer.small_log(1));
    assert_eq!(store.erase(&[capsule], &[]).unwrap(), 0);
    for note in [&old, &new] {
        store.put_note(note).unwrap();
    }
    assert_eq!(store.erase(&[capsule], &[old.id(), new.id()]).unwrap(), 2);
    store.commit().unwrap();

    disk.crash(0);
    let seal = producer.capsule.reader_seal().unwrap();
    assert!(seal.chunks_exact(16).chain([old.payload()]).all(|piece| find(&disk, piece).is_empty()));
    let mut store = open(&disk, &options());
    assert!(store.rewraps(&capsule).unwrap() == [new]);
    assert_eq!(store.capsule(&capsule).unwrap().unwrap().recovery_seal(), producer.capsule.recovery_seal());
    assert_eq!(scrub(&mut store), (3, 0));
}

#[test]
fn a_power_cut_during_erasure_leaves_a_way_in_and_it_can_be_finished() {
    let producer = Producer::new(0);
    let (capsule, seal) = (producer.capsule.id(), producer.capsule.reader_seal().unwrap());
    for (point, seed) in (0..6).flat_map(|point| (0..8).map(move |seed| (point, seed))) {
        let (disk, dir) = (MemDisk::new(), tempfile::tempdir().unwrap());
        let options = options_with_index(dir.path());
        producer.fill(&mut open(&disk, &options), &producer.small_log(1));
        let erase = |store: &mut blindmesh_store::Store| {
            store.put_note(&producer.rewrap(0))?;
            store.erase(&[capsule], &[])?;
            store.commit()
        };
        let mut store = open(&disk, &options);
        disk.halt_after(point);
        erase(&mut store).ok();
        drop(store);
        disk.crash(seed);

        let mut store = open(&disk, &options);
        let has_rewrap = !store.rewraps(&capsule).unwrap().is_empty();
        assert!(has_rewrap || store.capsule(&capsule).unwrap().unwrap().has_reader_seal());
        erase(&mut store).unwrap();
        assert!(seal.chunks_exact(16).all(|piece| find(&disk, piece).is_empty()));
    }
}

#[test]
fn a_damaged_seal_that_no_index_names_is_wiped_and_a_damaged_recovery_seal_is_not() {
    let (producer, disk) = (Producer::new(0), MemDisk::new());
    let (seal, recovery_seal) = (producer.capsule.reader_seal().unwrap(), producer.capsule.recovery_seal());
    let mut store = open(&disk, &options());
    store.put_capsule(&producer.capsule).unwrap();
    store.put_note(&producer.rewrap(0)).unwrap();
    store.commit().unwrap();
    assert!(rot(&disk, &seal[..16]) && rot(&disk, &recovery_seal[..16]));

    drop(open(&disk, &options()));
    disk.crash(0);
    assert!(seal.chunks_exact(16).all(|piece| find(&disk, piece).is_empty()));
    assert_eq!(find(&disk, &recovery_seal[16..]).len(), 1);
    assert!(open(&disk, &options()).has_note(&producer.rewrap(0).id()));
}

#[test]
fn a_failed_fsync_during_erasure_leaves_a_way_in() {
    let producer = Producer::new(0);
    for syncs in 0.. {
        let disk = MemDisk::new();
        let mut store = open(&disk, &options());
        producer.fill(&mut store, &producer.small_log(1));
        store.put_note(&producer.rewrap(0)).unwrap();
        assert_eq!(store.erase(&[producer.capsule.id()], &[]).unwrap(), 1);
        disk.fail_syncs_after(syncs);
        let committed = store.commit().is_ok();

        disk.revive();
        assert!(open(&disk, &options()).has_capsule(&producer.capsule.id()), "after {syncs} syncs");
        if committed {
            return assert!(syncs > 1);
        }
    }
}

#[test]
fn capsules_and_notes_page_in_order_of_id() {
    let mut store = open(&MemDisk::new(), &options());
    let producers: Vec<_> = (0..7).map(Producer::new).collect();
    for producer in &producers {
        store.put_capsule(&producer.capsule).unwrap();
        store.commit().unwrap();
        store.put_note(&producer.rewrap(0)).unwrap();
        store.put_note(&producer.note(Subject::Envelope { recipient: producer.id() }, 0)).unwrap();
    }
    let mut expected: Vec<_> = producers.iter().map(|producer| &producer.capsule).map(Capsule::id).collect();
    expected.sort();
    let page: Vec<_> =
        store.capsules(Some(expected[1]), 3).unwrap().iter().map(|summary| summary.id).collect();
    assert_eq!(page, expected[2..5]);

    let notes = store.note_ids(None, 100).unwrap();
    assert!(notes.len() == 14 && notes.is_sorted());
    assert_eq!(store.note_ids(Some(notes[4]), 100).unwrap(), notes[5..]);
    assert_eq!(store.envelopes().unwrap().len(), 7);
}

#[test]
fn an_envelope_that_a_start_finds_rotten_counts_in_the_next_scrub() {
    let (producer, disk, dir) = (Producer::new(0), MemDisk::new(), tempfile::tempdir().unwrap());
    let options = options_with_index(dir.path());
    let (envelope, mut store) =
        (producer.note(Subject::Envelope { recipient: producer.id() }, 0), open(&disk, &options));
    store.put_note(&envelope).unwrap();
    store.commit().unwrap();
    drop(store);
    // A start brings the index up to date.
    drop(open(&disk, &options));
    assert!(rot(&disk, envelope.bytes()));
    let mut store = open(&disk, &options);
    assert_eq!([scrub(&mut store), scrub(&mut store)], [(0, 1), (0, 0)]);
}

#[test]
fn a_rotten_envelope_counts_once_however_many_starts_come_before_the_scrub() {
    let (producer, disk, dir) = (Producer::new(0), MemDisk::new(), tempfile::tempdir().unwrap());
    let options = options_with_index(dir.path());
    let (envelope, mut store) =
        (producer.note(Subject::Envelope { recipient: producer.id() }, 0), open(&disk, &options));
    store.put_note(&envelope).unwrap();
    store.commit().unwrap();
    drop(store);
    drop(open(&disk, &options));
    assert!(rot(&disk, envelope.bytes()));
    (0..2).for_each(|_| _ = open(&disk, &options).commit().unwrap());
    for damaged in [1, 0] {
        let mut store = open(&disk, &options);
        assert_eq!(scrub(&mut store), (0, damaged));
        store.commit().unwrap();
    }
}

/// A store whose key log has an erased record in its middle and another at its end, with the log's path and their offsets.
fn with_erased_records(disk: &MemDisk) -> (Store, String, [std::ops::Range<u64>; 2]) {
    let (producer, mut store) = (Producer::new(0), open(disk, &options()));
    producer.fill(&mut store, &producer.small_log(1));
    let notes = [0, 1, 2].map(|seed| producer.rewrap(seed));
    notes.iter().for_each(|note| _ = store.put_note(note).unwrap());
    store.commit().unwrap();
    let (path, _) = find(disk, notes[0].bytes()).remove(0);
    let records = [&notes[0], &notes[2]].map(|note| {
        let payload = find(disk, note.bytes())[0].1;
        payload - 21..payload + note.bytes().len() as u64
    });
    assert_eq!(store.erase(&[], &[notes[0].id(), notes[2].id()]).unwrap(), 2);
    store.commit().unwrap();
    (store, path, records)
}

#[track_caller]
fn assert_counts_once(store: &mut Store) {
    for damaged in [1, 0] {
        assert_eq!(scrub(store), (3, damaged));
        store.commit().unwrap();
    }
}

#[test]
fn rot_in_any_byte_of_a_key_log_counts_once() {
    let (.., [_, last]) = with_erased_records(&MemDisk::new());
    for offset in 0..last.end {
        let disk = MemDisk::new();
        let (mut store, path, _) = with_erased_records(&disk);
        assert!(disk.flip_bit(&path, offset * 8 + offset % 8));
        assert_counts_once(&mut store);
    }
}

#[test]
fn zeros_over_an_erased_record_count_once_and_it_is_put_back_as_it_was() {
    for which in 0..2 {
        let disk = MemDisk::new();
        let (mut store, path, records) = with_erased_records(&disk);
        let (log, record) = (disk.open(&path).unwrap(), &records[which]);
        let sound = log.read_at(0, 1 << 20).unwrap();
        log.write_at(record.start, &[&vec![0; (record.end - record.start) as usize]]).unwrap();
        assert_counts_once(&mut store);
        assert!(log.read_at(0, 1 << 20).unwrap() == sound);
    }
}

#[test]
fn an_erased_record_that_cannot_be_read_counts_once() {
    let disk = MemDisk::new();
    let (mut store, path, [_, last]) = with_erased_records(&disk);
    disk.fail_reads(&path, Some((last.start + 30, std::io::ErrorKind::InvalidData)));
    assert_counts_once(&mut store);
    disk.mend_reads();
    assert_eq!(scrub(&mut store), (3, 0));
}

#[test]
fn zeros_that_a_power_cut_leaves_at_the_end_of_a_key_log_are_no_damage_and_later_ones_are() {
    for len in [5, 21, 4096, 600_000] {
        let disk = MemDisk::new();
        let (_, path, [_, last]) = with_erased_records(&disk);
        let zero = || disk.open(&path).unwrap().write_at(last.end, &[&vec![0; len]]).unwrap();
        zero();
        let mut store = open(&disk, &options());
        assert_eq!(scrub(&mut store), (3, 0), "{len}");
        if len >= 21 {
            zero();
            assert_counts_once(&mut store);
        }
    }
}
