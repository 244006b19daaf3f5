//! The index can be lost or wrong without the store being so.

use std::fs;

use blindmesh_seal::ObjectId;
use blindmesh_store::{Error, FsDisk, MemDisk, Options, Scrub, Shelf, Store};

use crate::fixture::{Parcel, Producer, open, options_with_index, scrub};

/// Asks about each batch. Any answer must be right; the store may decline until its next commit.
fn check(store: &mut Store, producer: &Producer, log: &[Parcel]) {
    assert_eq!(store.objects(Shelf::Held, producer.id()), 3 * log.len() as u64);
    for parcel in log {
        let ask = |store: &mut Store| {
            let at = store.at(Shelf::Held, producer.id(), parcel.batch.first())?;
            Ok((
                at,
                store.bodies(&parcel.reference(), 0, usize::MAX)?,
                store.capsule(&producer.capsule.id())?,
            ))
        };
        let answer = match ask(store) {
            Err(Error::Index) => store.commit().and_then(|_| ask(store)),
            answer => answer,
        };
        let (at, bodies, capsule) = answer.unwrap();
        assert_eq!((at, bodies), (vec![parcel.reference()], parcel.bodies.clone()));
        assert!(capsule.unwrap().has_reader_seal());
    }
}

#[test]
fn a_missing_garbled_or_truncated_index_is_rebuilt() {
    let (producer, dir) = (Producer::new(0), tempfile::tempdir().unwrap());
    let (disk, options) = (FsDisk::new(dir.path()), options_with_index(dir.path()));
    let (log, index) = (producer.small_log(40), dir.path().join("index.db"));
    producer.fill(&mut open(&disk, &options), &log);
    let intact = fs::read(&index).unwrap();

    fs::remove_file(&index).unwrap();
    check(&mut open(&disk, &options), &producer, &log);
    for damaged in [vec![0x5a; intact.len()], intact[..intact.len() / 2].to_vec()] {
        fs::write(&index, damaged).unwrap();
        check(&mut open(&disk, &options), &producer, &log);
    }
}

#[test]
fn an_archive_finds_old_and_new_objects_by_id_after_a_restart_and_a_rebuild() {
    let (producer, disk, dir) = (Producer::new(0), MemDisk::new(), tempfile::tempdir().unwrap());
    let options = Options { segment_bytes: 1 << 20, checkpoint_rows: 4096, ..options_with_index(dir.path()) };
    // More than one stretch of ids.
    let log = producer.log(&vec![&[100; 250][..]; 300]);
    let finds_all = |store: &mut Store| {
        for (parcel, index) in log.iter().flat_map(|parcel| [(parcel, 0), (parcel, 249)]) {
            let (batch, at) = store.find(ObjectId::of(&parcel.objects[index])).unwrap();
            assert_eq!((batch.reference(), at as usize), (parcel.reference(), index));
        }
        assert!(matches!(store.find(ObjectId::of(b"never saved")), Err(Error::Missing)));
    };
    producer.fill(&mut open(&disk, &options), &log[..100]);
    let mut store = open(&disk, &options);
    producer.fill(&mut store, &log[100..]);
    finds_all(&mut store);
    drop(store);
    finds_all(&mut open(&disk, &options));
    options.index.discard();
    finds_all(&mut open(&disk, &options));
}

#[test]
fn a_flipped_bit_in_the_index_never_gives_a_wrong_answer() {
    let (producer, disk, dir) = (Producer::new(0), MemDisk::new(), tempfile::tempdir().unwrap());
    let (log, options) = (producer.small_log(24), options_with_index(dir.path()));
    producer.fill(&mut open(&disk, &options), &log);
    drop(open(&disk, &options));
    let (index, segments) = (dir.path().join("index.db"), disk.snapshot());
    let intact = fs::read(&index).unwrap();

    // Every page's header, where a flip hides rows, and a spread of all the rest.
    let offsets =
        (0..intact.len()).filter(|offset| offset % 4096 < 16 || (offset % 41 == 0 && intact[*offset] != 0));
    for offset in offsets {
        let mut flipped = intact.clone();
        flipped[offset] ^= 1 << (offset % 8);
        fs::write(&index, flipped).unwrap();
        disk.restore(&segments);
        let mut store = open(&disk, &options);
        check(&mut store, &producer, &log);
        assert_eq!(scrub(&mut store).1, 0, "offset {offset}");
        assert_eq!(store.arrivals(Default::default(), 100).unwrap().0.len(), log.len(), "offset {offset}");
    }
}

#[test]
fn an_index_that_cannot_be_written_does_not_stop_the_store() {
    let (producer, disk, dir) = (Producer::new(0), MemDisk::new(), tempfile::tempdir().unwrap());
    let options = options_with_index(&dir.path().join("no such folder"));
    let log = producer.small_log(10);
    producer.fill(&mut open(&disk, &options), &log);
    check(&mut open(&disk, &options), &producer, &log);
}

#[test]
fn a_start_reads_only_the_tail() {
    let (producer, disk, dir) = (Producer::new(0), MemDisk::new(), tempfile::tempdir().unwrap());
    let (log, options) = (producer.small_log(40), options_with_index(dir.path()));
    producer.fill(&mut open(&disk, &options), &log);
    // Reading the first batch again would find this rot.
    assert!(crate::fixture::rot(&disk, log[0].batch.bytes()));
    assert!(open(&disk, &options).contains(Shelf::Held, &log[0].reference()));
    assert!(
        !open(&disk, &Options { index: Default::default(), ..options })
            .contains(Shelf::Listed, &log[0].reference())
    );
}

#[test]
fn a_scrub_finds_rot_in_the_row_of_a_batch_that_is_itself_intact() {
    let (producer, disk, dir) = (Producer::new(0), MemDisk::new(), tempfile::tempdir().unwrap());
    let log = producer.small_log(300);
    let options = Options { segment_bytes: 1 << 20, ..options_with_index(dir.path()) };
    let mut store = open(&disk, &options);
    producer.fill(&mut store, &log);
    store.checkpoint_next();
    store.commit().unwrap();
    drop(store);
    let (index, segments) = (dir.path().join("index.db"), disk.snapshot());
    let intact = fs::read(&index).unwrap();

    // A start reads the first rows and the last.
    for batch in [60, 127, 128, 200].map(|at| log[at].reference()) {
        let (key, mut rotten) =
            ([&batch.end().to_be_bytes()[..], batch.id.as_bytes()].concat(), intact.clone());
        let rows = intact.windows(key.len()).enumerate().filter(|(_, bytes)| *bytes == key);
        rows.for_each(|(at, _)| rotten[at + key.len() + 4] ^= 1);
        fs::write(&index, rotten).unwrap();
        disk.restore(&segments);
        let (mut store, mut pass) = (open(&disk, &options), Scrub::default());
        assert!(store.scrub(&mut pass, u64::MAX).unwrap().waiting);
        store.commit().unwrap();
        assert_eq!(store.scrub(&mut pass, u64::MAX).unwrap().rotten_indexes, 1);
    }
}
