//! A store says only what its disk has now, whatever its index remembers.

use blindmesh_store::{Bodies, Cursor, Disk, MemDisk, Options, Shelf, Store};

use crate::fixture::{LARGE_BYTES, Parcel, Producer, find, open, options, options_with_index, scrub};

#[test]
fn missing_and_truncated_files_are_not_claimed() {
    let (producer, disk, dir) = (Producer::new(0), MemDisk::new(), tempfile::tempdir().unwrap());
    let options = options_with_index(dir.path());
    let log = producer.log(&[&[5000], &[60], &[5000], &[LARGE_BYTES], &[70]]);
    producer.fill(&mut open(&disk, &options), &log);
    drop(open(&disk, &options));

    let place = |index: usize| find(&disk, &log[index].bodies).remove(0);
    disk.remove(&place(0).0).unwrap();
    disk.open(&place(2).0).unwrap().truncate(place(2).1 + 10).unwrap();
    disk.remove(&place(3).0).unwrap();

    let store = open(&disk, &options);
    let on = |shelf| log.iter().map(|parcel| store.contains(shelf, &parcel.reference())).collect::<Vec<_>>();
    assert_eq!(on(Shelf::Held), [false, true, false, false, true]);
    assert_eq!(on(Shelf::Listed), [false, true, true, true, true]);
}

#[test]
fn an_index_newer_than_the_segments_is_not_believed() {
    let (producer, disk, dir) = (Producer::new(0), MemDisk::new(), tempfile::tempdir().unwrap());
    let (log, options) = (producer.small_log(30), options_with_index(dir.path()));
    let mut store = open(&disk, &options);
    producer.fill(&mut store, &log[..10]);
    let (old, (_, old_cursor)) = (disk.snapshot(), store.arrivals(Cursor::default(), 100).unwrap());
    producer.fill(&mut store, &log[10..]);
    let (_, new_cursor) = store.arrivals(old_cursor, 100).unwrap();
    drop(store);

    disk.restore(&old);
    let mut store = open(&disk, &options);
    assert_eq!(store.objects(Shelf::Listed, producer.id()), 30);
    producer.fill(&mut store, &log);
    assert!(store.is_current(old_cursor) && !store.is_current(new_cursor));
    assert_eq!(store.arrivals(old_cursor, 100).unwrap().0.len(), 20);
    assert_eq!(store.arrivals(new_cursor, 100).unwrap().0.len(), 30);
}

#[test]
fn arrivals_come_in_order_across_restarts() {
    let (log, disk, dir) = (Producer::new(0).small_log(12), MemDisk::new(), tempfile::tempdir().unwrap());
    let (mut cursor, mut seen) = (Cursor::default(), Vec::new());
    for parcel in log.iter().rev() {
        let mut store = open(&disk, &options_with_index(dir.path()));
        store.put(&parcel.batch, Bodies::Absent).unwrap();
        let (batches, next) = store.arrivals(cursor, 5).unwrap();
        seen.extend(batches);
        cursor = minicbor::decode(&minicbor::to_vec(next).unwrap()).unwrap();
    }
    assert_eq!(seen, log.iter().rev().map(|parcel| parcel.reference()).collect::<Vec<_>>());
}

/// A cursor may start over with each new index.
#[test]
fn every_arrival_comes_and_in_order_though_each_restart_rebuilds_the_index() {
    let (log, disk) = (Producer::new(0).small_log(12), MemDisk::new());
    let (mut cursor, mut stored) = (Cursor::default(), Vec::new());
    for parcel in log.iter().rev() {
        let mut store = open(&disk, &options());
        store.put(&parcel.batch, Bodies::Absent).unwrap();
        stored.push(parcel.reference());
        let (batches, next) = store.arrivals(cursor, log.len()).unwrap();
        assert!(!batches.is_empty() && stored.ends_with(&batches));
        cursor = minicbor::decode(&minicbor::to_vec(next).unwrap()).unwrap();
    }
}

#[test]
fn putting_a_batch_again_writes_nothing() {
    let (producer, disk) = (Producer::new(0), MemDisk::new());
    let (log, mut store) = (producer.small_log(3), open(&disk, &options()));
    producer.fill(&mut store, &log);
    let changes = disk.changes();
    producer.fill(&mut store, &log);
    store.put(&log[0].batch, Bodies::Absent).unwrap();
    assert_eq!(disk.changes(), changes);
}

#[test]
fn a_put_is_one_write_and_a_commit_one_fsync() {
    let (producer, disk) = (Producer::new(0), MemDisk::new());
    let (log, mut store) = (producer.small_log(3), open(&disk, &Options::default()));
    producer.fill(&mut store, &log[..1]);
    let changes = disk.changes();
    log[1..].iter().for_each(|parcel| _ = parcel.put(&mut store).unwrap());
    store.commit().unwrap();
    assert_eq!(disk.changes() - changes, 3);
}

#[test]
fn a_budget_drops_the_oldest_and_keeps_the_newest() {
    let (producer, disk, dir) = (Producer::new(0), MemDisk::new(), tempfile::tempdir().unwrap());
    let options =
        Options { budget_bytes: Some(1 << 20), segment_bytes: 1 << 30, ..options_with_index(dir.path()) };
    let log = producer.log(&[&[LARGE_BYTES][..], &[50_000]].repeat(10));
    producer.fill(&mut open(&disk, &options), &log);

    let mut store = open(&disk, &options);
    let used: u64 = disk.files().iter().map(|file| file.1).sum();
    assert!((600_000..1_060_000).contains(&used), "{used}");
    let [run] = store.runs(Shelf::Held, producer.id()) else { panic!("what is left is one run") };
    assert_eq!(run.tip, log[19].batch.id());
    log[17..].iter().for_each(|parcel| parcel.assert_readable(&mut store));
}

#[test]
fn a_copy_that_is_not_confirmed_goes_only_for_a_save_and_a_last_copy_never_does() {
    let (producer, disk, dir) = (Producer::new(0), MemDisk::new(), tempfile::tempdir().unwrap());
    let options = Options { budget_bytes: Some(1000), is_spare: true, ..options_with_index(dir.path()) };
    let (log, mut store) = (producer.log(&[&[50_000][..]; 4]), open(&disk, &options));
    let positions = |index: usize| [log[index].reference().positions()].into_iter().collect();
    store.set_needs(blindmesh_store::Needs {
        last_copies: positions(0),
        unconfirmed: positions(1),
        ..Default::default()
    });
    producer.fill(&mut store, &log);
    store.commit().unwrap();
    let held = |store: &Store| [0, 1, 2].map(|index| store.contains(Shelf::Held, &log[index].reference()));
    assert_eq!((held(&store), store.take_wish_for_proof()), ([true, true, false], true));
    while store.drop_spare_copies().unwrap() {}
    assert_eq!(held(&store), [true, false, false]);
}

/// Takes all the arrivals, and says whether a batch was among them.
fn arrives(store: &Store, cursor: &mut Cursor, parcel: &Parcel) -> bool {
    let batches;
    (batches, *cursor) = store.arrivals(*cursor, 100).unwrap();
    batches.contains(&parcel.reference())
}

#[test]
fn a_batch_that_is_listed_again_behind_a_cursor_arrives() {
    for way in ["a scrub", "a rebuild", "a crash", "its file's return"] {
        let (producer, disk, dir) = (Producer::new(0), MemDisk::new(), tempfile::tempdir().unwrap());
        let (log, options) = (producer.small_log(12), options_with_index(dir.path()));
        producer.fill(&mut open(&disk, &options), &log);
        let (path, offset) = find(&disk, log[0].batch.bytes()).remove(0);
        if way == "its file's return" {
            disk.rename(&path, "segments/away").unwrap();
        }
        let (mut store, mut cursor) = (open(&disk, &options), Cursor::default());
        if way != "its file's return" {
            disk.flip_bit(&path, offset * 8);
            store.batch(&log[0].reference()).unwrap_err();
            disk.flip_bit(&path, offset * 8);
        }
        assert!(!arrives(&store, &mut cursor, &log[0]));

        match way {
            "a scrub" => drop(scrub(&mut store)),
            "a rebuild" => store = open(&disk, &Options { index: Default::default(), ..options }),
            _ => {
                drop(store);
                disk.rename("segments/away", &path).ok();
                store = open(&disk, &options);
            }
        }
        assert!(arrives(&store, &mut cursor, &log[0]), "after {way}");
        assert!(!arrives(&store, &mut cursor, &log[0]), "again after {way}");
    }
}

#[test]
fn a_cursor_of_an_earlier_release_starts_over() {
    let (producer, disk) = (Producer::new(0), MemDisk::new());
    let (log, mut store) = (producer.small_log(3), open(&disk, &options()));
    producer.fill(&mut store, &log);
    let mut bytes = minicbor::to_vec(store.arrivals(Cursor::default(), 100).unwrap().1).unwrap();
    // An array of its place alone.
    bytes[0] = 0x81;
    assert!(arrives(&store, &mut minicbor::decode(&bytes).unwrap(), &log[0]));
}
