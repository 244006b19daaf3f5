//! Power cuts, kills, failed fsyncs and full disks.

use std::sync::Arc;

use blindmesh_store::{Error, MemDisk, Options, Result, Shelf, Store};

use crate::fixture::{LARGE_BYTES, MESH, Parcel, Producer, open, options, options_with_index, scrub};

fn mixed_log(producer: &Producer) -> Vec<Parcel> {
    producer.log(&[&[900, 900], &[2000], &[LARGE_BYTES], &[700; 3], &[60], &[3000], &[1500, 60], &[800]])
}

/// Puts a log, with writes while commits run, and counts the parcels that commits confirm.
fn work(
    disk: &MemDisk,
    options: &Options,
    producer: &Producer,
    log: &[Parcel],
    confirmed: &mut usize,
) -> Result<()> {
    let mut store = Store::open(Arc::new(disk.clone()), MESH, options.clone())?;
    store.put_capsule(&producer.capsule)?;
    let mut marks = Vec::new();
    for pair in log.chunks(2) {
        marks.push(pair[0].put(&mut store)?);
        let committed = store.begin_commit().ok_or(Error::Failed)?.run();
        marks.push(pair[1].put(&mut store)?);
        let through = store.end_commit(committed)?.through;
        *confirmed = marks.partition_point(|&mark| mark <= through);
    }
    Ok(())
}

/// Which parcels the store says that it holds, each checked by reading it.
fn held(store: &mut Store, producer: &Producer, log: &[Parcel]) -> Vec<bool> {
    let held: Vec<bool> = log.iter().map(|parcel| store.contains(Shelf::Held, &parcel.reference())).collect();
    let mut objects = 0;
    for (parcel, _) in log.iter().zip(&held).filter(|pair| *pair.1) {
        parcel.assert_readable(store);
        assert!(store.capsule(&producer.capsule.id()).unwrap().unwrap().has_reader_seal());
        objects += u64::from(parcel.batch.count());
    }
    assert_eq!(store.objects(Shelf::Held, producer.id()), objects);
    held
}

/// Stops the disk at each of its changes in turn, and hands over what was left.
fn at_every_point(variants: u64, check: impl Fn(&MemDisk, &Options, u64, &[bool])) {
    let producer = Producer::new(0);
    let log = mixed_log(&producer);
    for point in 0.. {
        for variant in 0..variants {
            let (disk, dir, mut confirmed) = (MemDisk::new(), tempfile::tempdir().unwrap(), 0);
            // The index is on a real disk, so it never loses a write: the worst case for it.
            let options = options_with_index(dir.path());
            disk.halt_after(point);
            let finished = work(&disk, &options, &producer, &log, &mut confirmed).is_ok();
            let confirmed: Vec<bool> = (0..log.len()).map(|index| index < confirmed).collect();
            check(&disk, &options, variant * (point + 1), &confirmed);
            if finished && variant + 1 == variants {
                return assert!(point > 20 && confirmed[6]);
            }
        }
    }
}

#[test]
fn a_power_cut_at_any_point_loses_nothing_confirmed_and_invents_nothing() {
    let producer = Producer::new(0);
    let log = mixed_log(&producer);
    at_every_point(8, |disk, options, seed, confirmed| {
        disk.crash(seed);
        let mut store = open(disk, options);
        let held = held(&mut store, &producer, &log);
        assert!(
            held.iter().zip(confirmed).all(|(held, confirmed)| held >= confirmed),
            "{held:?} {confirmed:?}"
        );

        // A torn spool fails its hash once, and is then sent afresh.
        log[2].put(&mut store).ok();
        producer.fill(&mut store, &log);
        assert_eq!(store.runs(Shelf::Held, producer.id()).len(), 1);
        log.iter().for_each(|parcel| parcel.assert_readable(&mut store));
    });
}

#[test]
fn what_is_claimed_after_a_kill_survives_a_power_cut() {
    let producer = Producer::new(0);
    let log = mixed_log(&producer);
    at_every_point(1, |disk, options, _, _| {
        disk.revive();
        let claimed = held(&mut open(disk, options), &producer, &log);
        disk.crash(0);
        assert_eq!(held(&mut open(disk, options), &producer, &log), claimed);
    });
}

#[test]
fn a_commit_reports_only_what_was_written_before_it_began() {
    let (producer, mut store) = (Producer::new(0), open(&MemDisk::new(), &options()));
    let log = producer.small_log(2);
    store.put_capsule(&producer.capsule).unwrap();
    let first = log[0].put(&mut store).unwrap();
    let commit = store.begin_commit().unwrap();
    log[1].put(&mut store).unwrap();
    assert!(store.begin_commit().is_none(), "one at a time");

    let durable = store.end_commit(commit.run()).unwrap();
    assert_eq!((durable.through, durable.held[0].1[0].tip), (first, log[0].batch.id()));
    assert!(store.unsynced_bytes() > 0);
    store.commit().unwrap();
    assert!(store.unsynced_bytes() == 0 && store.begin_commit().is_none());
}

#[test]
fn after_a_failed_fsync_nothing_it_covered_is_ever_claimed() {
    let (producer, disk) = (Producer::new(0), MemDisk::new());
    let (log, mut store) = (producer.small_log(3), open(&disk, &options()));
    producer.fill(&mut store, &log[..1]);
    log[1].put(&mut store).unwrap();
    disk.fail_syncs(true);
    assert!(matches!(store.commit(), Err(Error::Failed)));

    disk.fail_syncs(false);
    assert!(store.is_failed() && store.begin_commit().is_none());
    assert!(matches!(log[2].put(&mut store), Err(Error::Failed)));
    assert!(matches!(store.put_note(&producer.rewrap(0)), Err(Error::Failed)));

    disk.revive();
    assert_eq!(held(&mut open(&disk, &options()), &producer, &log), [true, false, false]);
}

#[test]
fn a_disk_that_fills_at_any_point_loses_nothing_and_recovers() {
    let producer = Producer::new(0);
    let log = producer.small_log(6);
    for capacity in (3000..8000).step_by(97) {
        let disk = MemDisk::new();
        disk.set_capacity(Some(capacity));
        let mut store = open(&disk, &options());
        store.put_capsule(&producer.capsule).unwrap();
        let taken = log.iter().take_while(|parcel| parcel.put(&mut store).is_ok()).count();
        assert!(matches!(log[taken].put(&mut store), Err(Error::Full)));
        store.commit().unwrap();
        assert_eq!(store.objects(Shelf::Held, producer.id()), 3 * taken as u64);

        disk.set_capacity(None);
        producer.fill(&mut store, &log);
        disk.crash(0);
        assert_eq!(held(&mut open(&disk, &options()), &producer, &log), [true; 6]);
    }
}

#[test]
fn a_full_store_leaves_room_for_the_roster() {
    let (producer, disk) = (Producer::new(0), MemDisk::new());
    disk.set_capacity(Some(20_000));
    let mut store = open(&disk, &Options { reserve_bytes: 10_000, ..options() });
    assert!(producer.small_log(30).iter().any(|parcel| matches!(parcel.put(&mut store), Err(Error::Full))));
    assert!(store.is_full());
    store.save_file("roster", &[1; 3000]).unwrap();
    disk.set_capacity(Some(40_000));
    assert!(!store.is_full());
}

#[test]
fn a_small_file_is_old_or_new_after_a_power_cut_at_any_point() {
    for (point, seed) in (0..7).flat_map(|point| (0..8).map(move |seed| (point, seed))) {
        let disk = MemDisk::new();
        let mut store = open(&disk, &options());
        store.save_file("roster", &[1; 2000]).unwrap();
        disk.halt_after(point);
        let saved = store.save_file("roster", &[2; 3000]).is_ok();
        disk.crash(seed);
        let loaded = open(&disk, &options()).load_file("roster").unwrap().unwrap();
        assert!(loaded == [2; 3000][..] || (!saved && loaded == [1; 2000][..]));
    }
}

#[test]
fn a_batch_that_a_power_cut_tore_is_not_taken_for_rot() {
    let producer = Producer::new(0);
    let (log, mut tears) = (producer.log(&[&[100], &[900, 900]]), 0);
    for seed in 0..40 {
        let disk = MemDisk::new();
        let mut store = open(&disk, &options());
        producer.fill(&mut store, &log[..1]);
        log[1].put(&mut store).unwrap();
        disk.crash(seed);

        let mut store = open(&disk, &options());
        (0..2).for_each(|index| drop(store.object(&log[1].reference(), index)));
        assert_eq!(scrub(&mut store).1, 0, "seed {seed}");
        assert!(store.damaged().iter().all(|batch| store.is_torn(batch)), "seed {seed}");
        tears += store.damaged().len();
        producer.fill(&mut store, &log);
        log[1].assert_readable(&mut store);
    }
    assert!(tears > 0);
}
