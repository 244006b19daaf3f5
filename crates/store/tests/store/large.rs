//! Large objects and their spools.

use blindmesh_seal::{ObjectId, range};
use blindmesh_store::{Bodies, Disk, Error, FsDisk, MemDisk, Scrub, Shelf};

use crate::fixture::{LARGE_BYTES, Producer, noise, open, options, options_with_index, rot, scrub};

const SIZE: u64 = LARGE_BYTES as u64;

#[test]
fn a_large_object_resumes_after_a_restart_and_proves_any_range() {
    let (producer, dir) = (Producer::new(0), tempfile::tempdir().unwrap());
    let (disk, parcel) = (FsDisk::new(dir.path()), producer.log(&[&[LARGE_BYTES]]).remove(0));
    let id = ObjectId::of(&parcel.bodies);
    open(&disk, &options()).spool(producer.id(), id, SIZE).unwrap().append(&parcel.bodies[..1000]).unwrap();

    let mut store = open(&disk, &options());
    assert_eq!(store.spools(), [(producer.id(), id, 1000)]);
    parcel.put(&mut store).unwrap();
    assert!(store.spools().is_empty());
    let proof = store.prove(&parcel.reference(), 0, 65_000..140_000).unwrap();
    assert_eq!(range::check(id, SIZE, 65_000..140_000, &proof).unwrap(), parcel.bodies[65_000..140_000]);
    assert_eq!(store.bodies(&parcel.reference(), SIZE - 5, 100).unwrap(), parcel.bodies[LARGE_BYTES - 5..]);
    assert!(matches!(store.prove(&parcel.reference(), 0, 0..SIZE + 1), Err(Error::Invalid(_))));
}

#[test]
fn wrong_bytes_are_discarded() {
    let (producer, mut store) = (Producer::new(0), open(&MemDisk::new(), &options()));
    let mut spool = store.spool(producer.id(), ObjectId::of(b"something else"), SIZE).unwrap();
    spool.append(&noise(0, LARGE_BYTES)).unwrap();
    assert!(matches!(spool.append(b"more"), Err(Error::Invalid(_))));
    assert!(matches!(spool.finish(), Err(Error::Damaged)));
    assert!(store.spools().is_empty());
}

#[test]
fn nobody_can_write_to_an_object_between_its_check_and_its_put() {
    let (producer, mut store) = (Producer::new(0), open(&MemDisk::new(), &options()));
    let log = producer.log(&[&[LARGE_BYTES], &[LARGE_BYTES]]);
    let id = ObjectId::of(&log[0].bodies);
    let mut spool = store.spool(producer.id(), id, SIZE).unwrap();
    spool.append(&log[0].bodies).unwrap();
    let verified = spool.finish().unwrap();
    assert!(matches!(store.spool(producer.id(), id, SIZE), Err(Error::Busy)));
    assert!(matches!(store.put(&log[1].batch, Bodies::Large(verified)), Err(Error::Invalid(_))));
    assert_eq!(store.spool(producer.id(), id, SIZE).unwrap().len(), SIZE);
}

#[test]
fn one_producer_cannot_pile_up_spools_or_push_out_anothers() {
    let (honest, hostile, mut store) =
        (Producer::new(0), Producer::new(1), open(&MemDisk::new(), &options()));
    store.spool(honest.id(), ObjectId::of(b""), SIZE).unwrap().append(b"s").unwrap();
    for number in 0..50 {
        store.spool(hostile.id(), ObjectId::of(&[number]), SIZE).unwrap().append(b"start").unwrap();
    }
    let spools = store.spools();
    assert!(spools.len() == 5 && spools.iter().any(|spool| spool.0 == honest.id()));
}

#[test]
fn rot_in_a_large_object_leaves_its_other_ranges_provable() {
    let (producer, disk) = (Producer::new(0), MemDisk::new());
    let (log, mut store) = (producer.log(&[&[LARGE_BYTES]]), open(&disk, &options()));
    producer.fill(&mut store, &log);
    let batch = log[0].reference();
    assert!(rot(&disk, &log[0].bodies[200_000..200_100]));
    assert!(matches!(store.bodies(&batch, 199_000, 2000), Err(Error::Damaged)));
    assert!(!store.contains(Shelf::Held, &batch) && store.prove(&batch, 0, 0..1000).is_ok());
    producer.fill(&mut store, &log);
    log[0].assert_readable(&mut store);
}

#[test]
fn a_large_file_that_was_only_out_of_reach_is_held_again_after_a_scrub() {
    let (producer, disk) = (Producer::new(0), MemDisk::new());
    let (log, mut store) = (producer.log(&[&[LARGE_BYTES]]), open(&disk, &options()));
    producer.fill(&mut store, &log);
    let path = format!("large/{}", log[0].batch.id());
    disk.rename(&path, "elsewhere").unwrap();
    assert_eq!(scrub(&mut store), (1, 1));

    disk.rename("elsewhere", &path).unwrap();
    assert_eq!(scrub(&mut store), (1, 0));
    assert!(store.contains(Shelf::Held, &log[0].reference()));
    log[0].assert_readable(&mut store);
}

#[test]
fn damage_is_news_once_for_each_time_that_it_happens() {
    let (producer, disk) = (Producer::new(0), MemDisk::new());
    let (log, mut store) = (producer.log(&[&[LARGE_BYTES]]), open(&disk, &options()));
    for _repair in 0..2 {
        producer.fill(&mut store, &log);
        disk.remove(&format!("large/{}", log[0].batch.id())).unwrap();
        for is_old in [false, true, true] {
            let step = store.scrub(&mut Scrub::default(), u64::MAX).unwrap();
            assert_eq!((step.damaged, step.is_old_damage), (1, is_old));
        }
    }
}

#[test]
fn a_scrub_does_not_clear_rot_that_a_read_found_behind_it() {
    let (producer, disk) = (Producer::new(0), MemDisk::new());
    let (log, mut store) = (producer.log(&[&[LARGE_BYTES]]), open(&disk, &options()));
    producer.fill(&mut store, &log);
    let mut pass = Scrub::default();
    while store.scrub(&mut pass, 1).unwrap().bytes < range::GROUP_BYTES {}

    assert!(rot(&disk, &log[0].bodies[..100]));
    assert!(matches!(store.bodies(&log[0].reference(), 0, 100), Err(Error::Damaged)));
    while !store.scrub(&mut pass, 1).unwrap().done {}
    assert!(!store.contains(Shelf::Held, &log[0].reference()));
}

#[test]
fn a_large_file_that_was_out_of_reach_during_a_rebuild_is_held_again_after_a_scrub() {
    for was_listed_first in [false, true] {
        let (producer, disk) = (Producer::new(0), MemDisk::new());
        let (log, mut store) = (producer.log(&[&[LARGE_BYTES]]), open(&disk, &options()));
        if was_listed_first {
            store.put(&log[0].batch, Bodies::Absent).unwrap();
        }
        producer.fill(&mut store, &log);
        let path = format!("large/{}", log[0].batch.id());
        disk.rename(&path, "elsewhere").unwrap();
        let mut store = open(&disk, &options());
        assert_eq!(scrub(&mut store), (0, 0));

        disk.rename("elsewhere", &path).unwrap();
        assert_eq!(scrub(&mut store), (1, 0));
        assert!(store.contains(Shelf::Held, &log[0].reference()));
    }
}

#[test]
fn a_fresh_copy_mends_rot_that_nobody_has_found() {
    let (producer, disk) = (Producer::new(0), MemDisk::new());
    let (log, mut store) = (producer.log(&[&[LARGE_BYTES]]), open(&disk, &options()));
    producer.fill(&mut store, &log);
    assert!(rot(&disk, &log[0].bodies[290_000..290_100]));
    assert!(log[0].put(&mut store).unwrap() > store.durable(), "a receipt must wait for the new name");
    store.commit().unwrap();
    disk.crash(0);
    log[0].assert_readable(&mut open(&disk, &options()));
}

#[test]
fn a_power_cut_at_any_point_of_a_repair_leaves_no_rot_held() {
    let producer = Producer::new(0);
    let log = producer.log(&[&[LARGE_BYTES]]);
    for (point, seed) in (0..14).flat_map(|point| (0..4).map(move |seed| (point, seed))) {
        let (disk, dir) = (MemDisk::new(), tempfile::tempdir().unwrap());
        let options = options_with_index(dir.path());
        let mut store = open(&disk, &options);
        producer.fill(&mut store, &log);
        assert!(rot(&disk, &log[0].bodies[..100]) && scrub(&mut store) == (1, 1));
        store.commit().unwrap();
        disk.halt_after(point);
        let is_repaired = log[0].put(&mut store).and_then(|_| store.commit()).is_ok();
        assert!(is_repaired || point < 13, "the last cases must outlast the work");
        drop(store);
        disk.crash(seed);

        let mut store = open(&disk, &options);
        if is_repaired || store.contains(Shelf::Held, &log[0].reference()) {
            log[0].assert_readable(&mut store);
        }
    }
}

#[test]
fn a_repaired_file_is_counted_once() {
    let (producer, disk) = (Producer::new(0), MemDisk::new());
    let (log, mut store) = (producer.log(&[&[LARGE_BYTES]]), open(&disk, &options()));
    producer.fill(&mut store, &log);
    for rotten in [&log[0].bodies[..100], log[0].batch.bytes()] {
        assert!(rot(&disk, rotten) && scrub(&mut store).1 == 1);
        producer.fill(&mut store, &log);
        assert_eq!(store.stored_bytes() / SIZE, 1);
    }
}

#[test]
fn a_disk_that_fills_at_the_last_moment_costs_no_upload_and_leaves_no_orphan() {
    for room in [0, range::outboard_len(SIZE)] {
        let (producer, disk) = (Producer::new(0), MemDisk::new());
        let (log, mut store) = (producer.log(&[&[LARGE_BYTES]]), open(&disk, &options()));
        let id = ObjectId::of(&log[0].bodies);
        store.spool(producer.id(), id, SIZE).unwrap().append(&log[0].bodies).unwrap();
        disk.set_capacity(Some(SIZE + room));
        assert!(matches!(log[0].put(&mut store), Err(Error::Full)));
        assert_eq!(store.spools(), [(producer.id(), id, SIZE)]);
        assert!(disk.list("large").unwrap().is_empty());

        disk.set_capacity(None);
        producer.fill(&mut store, &log);
        log[0].assert_readable(&mut store);
    }
}

#[test]
fn known_rot_in_a_large_object_outlives_the_index_and_so_does_its_repair() {
    let (producer, disk) = (Producer::new(0), MemDisk::new());
    let (log, mut store) = (producer.log(&[&[LARGE_BYTES]]), open(&disk, &options()));
    producer.fill(&mut store, &log);
    assert!(rot(&disk, &log[0].bodies[200_000..200_100]));
    assert_eq!(scrub(&mut store).1, 1);
    store.commit().unwrap();
    disk.crash(0);

    let mut store = open(&disk, &options());
    assert_eq!(store.damaged(), [log[0].reference()]);
    producer.fill(&mut store, &log);
    disk.crash(0);
    log[0].assert_readable(&mut open(&disk, &options()));
}

#[test]
fn a_power_cut_at_any_moment_leaves_no_large_file_that_no_batch_names() {
    let producer = Producer::new(0);
    let parcel = producer.log(&[&[LARGE_BYTES]]).remove(0);
    for (changes, seed) in (0..25).flat_map(|changes| (0..8).map(move |seed| (changes, seed))) {
        let disk = MemDisk::new();
        let mut store = open(&disk, &options());
        disk.halt_after(changes);
        let is_committed = parcel.put(&mut store).is_ok() && store.commit().is_ok();
        assert!(is_committed || changes < 24, "the last cases must outlast the work");
        disk.crash(seed);

        let is_listed = open(&disk, &options()).contains(Shelf::Listed, &parcel.reference());
        let files = [disk.list("large").unwrap(), disk.list("uncommitted").unwrap()].concat();
        assert!(files.len() <= usize::from(is_listed), "{changes} changes, seed {seed}: {files:?}");
        assert!(files.len() == 1 || !is_committed);
    }
}

#[test]
fn a_spool_counts_against_its_sender_after_a_restart_too() {
    let (producer, sender, disk) = (Producer::new(0).id(), Producer::new(1).id(), MemDisk::new());
    let mut store = open(&disk, &options());
    store.spool(producer, ObjectId::of(b""), SIZE).unwrap().append(b"s").unwrap();
    store
        .spool_from(sender, producer, (ObjectId::of(b"rubbish"), SIZE), 0)
        .unwrap()
        .append(b"start")
        .unwrap();
    let mut store = open(&disk, &options());
    assert_eq!(store.discard_spools_from(sender).unwrap(), 5);
    assert_eq!(disk.list("spool").unwrap().len(), 1);
}

#[test]
fn an_object_that_is_hashed_as_it_comes_in_pieces_of_any_length_is_stored_whole() {
    let (producer, dir) = (Producer::new(0), tempfile::tempdir().unwrap());
    let (disk, parcel) = (FsDisk::new(dir.path()), producer.log(&[&[3_000_000]]).remove(0));
    let (mut store, mut rest) = (open(&disk, &options()), &parcel.bodies[..]);
    store.set_blocking(false);
    let spool = store.spool(producer.id(), ObjectId::of(rest), rest.len() as u64);
    let mut spool = spool.unwrap().for_the_rest();
    for len in [[1 << 16; 16].as_slice(), &[1, 65_535], &[1 << 16; 16], &[837_312]].concat() {
        spool.append(rest.split_off(..len).unwrap()).unwrap();
    }
    store.put(&parcel.batch, Bodies::Large(spool.finish().unwrap())).unwrap();
    store.set_blocking(true);
    assert_eq!(store.bodies(&parcel.reference(), 0, usize::MAX).unwrap(), parcel.bodies);
}
