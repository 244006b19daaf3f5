//! Rot becomes a hole, costs no more than it must, and is repaired by a put.

use blindmesh_seal::{ObjectId, range};
use blindmesh_store::scan::{self, FoundBodies};
use blindmesh_store::{Disk, Error, FsDisk, MemDisk, Shelf};

use crate::fixture::{LARGE_BYTES, MESH, Producer, open, options, rot, scrub};

#[test]
fn a_rotten_object_leaves_its_neighbours_readable_until_it_is_repaired() {
    let (producer, disk) = (Producer::new(0), MemDisk::new());
    let (log, mut store) = (producer.small_log(3), open(&disk, &options()));
    producer.fill(&mut store, &log);
    let (parcel, batch) = (&log[1], log[1].reference());
    assert!(rot(&disk, &parcel.objects[1]));

    assert!(matches!(store.object(&batch, 1), Err(Error::Damaged)));
    assert_eq!(store.damaged(), [batch]);
    assert_eq!(store.commit().unwrap().held[0].1.len(), 2, "the hole is reported");
    assert_eq!(store.object(&batch, 0).unwrap(), parcel.objects[0]);
    let proof = store.prove(&batch, 2, 10..20).unwrap();
    let proved = range::check(ObjectId::of(&parcel.objects[2]), 300, 10..20, &proof).unwrap();
    assert_eq!(proved, parcel.objects[2][10..20]);

    parcel.put(&mut store).unwrap();
    assert_eq!(store.commit().unwrap().held[0].1.len(), 1);
    assert_eq!((store.damaged(), scrub(&mut store)), (vec![], (9, 0)));
    parcel.assert_readable(&mut open(&disk, &options()));
}

#[test]
fn a_scrub_finds_a_flipped_bit_anywhere() {
    let (producer, disk) = (Producer::new(0), MemDisk::new());
    let log = producer.log(&[&[60, 70], &[LARGE_BYTES], &[80]]);
    let mut store = open(&disk, &options());
    store.put_note(&producer.rewrap(0)).unwrap();
    producer.fill(&mut store, &log);
    assert_eq!(scrub(&mut store), (4, 0));

    let pristine = disk.snapshot();
    for (path, size) in disk.files() {
        // Backwards, so that a large file's outboard is hit.
        for offset in (0..size).rev().step_by(17.max(size as usize / 100)) {
            disk.restore(&pristine);
            let mut store = open(&disk, &options());
            disk.flip_bit(&path, offset * 8);
            assert!(scrub(&mut store).1 > 0, "{path} at {offset}");

            store.put_note(&producer.rewrap(0)).unwrap();
            producer.fill(&mut store, &log);
            assert_eq!(scrub(&mut store), (4, 0), "{path} at {offset}, repaired");
        }
    }
}

#[test]
fn a_scrub_notices_files_deleted_under_a_running_store() {
    let (producer, disk) = (Producer::new(0), MemDisk::new());
    let (log, mut store) = (producer.small_log(2), open(&disk, &options()));
    producer.fill(&mut store, &log);
    disk.files().iter().for_each(|(path, _)| disk.remove(path).unwrap());
    scrub(&mut store);
    assert_eq!(store.producers().count(), 0);

    producer.fill(&mut store, &log);
    assert_eq!(open(&disk, &options()).objects(Shelf::Held, producer.id()), 6);
}

#[test]
fn a_small_file_outlives_rot_in_one_copy_and_is_never_wrong() {
    let disk = MemDisk::new();
    let mut store = open(&disk, &options());
    store.save_file("roster", &[3; 100]).unwrap();
    disk.flip_bit("files/roster", 8);
    assert_eq!(store.load_file("roster").unwrap().unwrap(), [3; 100][..]);
    disk.flip_bit("files/roster", 150 * 8);
    assert!(matches!(store.load_file("roster"), Err(Error::Damaged)));
    assert!(store.load_file("other").unwrap().is_none());
}

#[test]
fn a_scan_gives_up_all_that_is_intact_and_changes_nothing() {
    let (producer, disk) = (Producer::new(0), MemDisk::new());
    let log = producer.log(&[&[60], &[70, 80], &[LARGE_BYTES], &[90]]);
    producer.fill(&mut open(&disk, &options()), &log);
    assert!(rot(&disk, log[0].batch.bytes()) && rot(&disk, &log[1].objects[0]));
    let changes = disk.changes();

    let mut found = Vec::new();
    scan::batches(&disk, MESH, |batch| {
        found.push(batch);
        Ok::<_, Error>(())
    })
    .unwrap();
    assert_eq!(found.len(), 3);
    assert!(matches!(&found[0].bodies, FoundBodies::Rotten(bytes) if bytes[70..] == log[1].objects[1]));
    assert!(
        matches!(&found[1].bodies, FoundBodies::Large(file) if file.read(0, usize::MAX).unwrap() == log[2].bodies)
    );
    assert_eq!(disk.open(&found[2].path).unwrap().read_at(found[2].offset, 90).unwrap(), log[3].bodies);
    assert!(scan::keys(&disk, MESH).unwrap().capsules[&producer.capsule.id()].has_reader_seal());
    assert_eq!(disk.changes(), changes);
}

/// Permissions would show nothing to a test that runs as root.
#[test]
fn a_folder_that_is_only_read_is_not_opened_for_writing() {
    let dir = tempfile::tempdir().unwrap();
    std::fs::write(dir.path().join("backup"), b"kept").unwrap();
    let file = FsDisk::for_reading(dir.path()).open("backup").unwrap();
    assert!(file.read_at(0, 4).unwrap() == b"kept"[..] && file.write_at(0, &[b"lost"]).is_err());
}
