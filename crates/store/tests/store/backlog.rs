//! A store that never waits for its disk.

use blindmesh_store::{Error, MemDisk, Options, Result, Scrub, Shelf, Store};

use crate::fixture::*;

fn nonblocking(disk: &MemDisk, options: &Options) -> Store {
    let mut store = open(disk, options);
    store.set_blocking(false);
    store
}

/// Asks until the answer is not cold, and checks that only the backlogs ever waited.
fn warmed<T>(disk: &MemDisk, store: &mut Store, ask: impl Fn(&mut Store) -> Result<T>) -> Result<T> {
    loop {
        let waits = disk.waits();
        let answer = ask(store);
        assert_eq!(disk.waits(), waits);
        if !matches!(answer, Err(Error::Cold)) {
            return answer;
        }
        assert!(store.queued_io().expect("a cold read is noted").run());
    }
}

#[test]
fn a_write_can_be_read_before_the_disk_has_it_and_is_durable_after_a_commit() {
    let (producer, disk) = (Producer::new(0), MemDisk::new());
    let (log, mut store) = (producer.small_log(20), nonblocking(&disk, &options()));
    let waits = disk.waits();
    store.put_capsule(&producer.capsule).unwrap();
    for parcel in &log {
        parcel.put(&mut store).unwrap();
    }
    log.iter().for_each(|parcel| parcel.assert_readable(&mut store));
    let commit = store.begin_commit().unwrap();
    assert_eq!(disk.waits(), waits);

    store.end_commit(commit.run()).unwrap();
    disk.crash(0);
    let mut store = open(&disk, &options());
    log.iter().for_each(|parcel| parcel.assert_readable(&mut store));
}

#[test]
fn what_is_not_cached_is_cold_until_a_backlog_has_read_it_and_rot_is_still_found() {
    let (producer, disk) = (Producer::new(0), MemDisk::new());
    let log = producer.log(&[&[500], &[LARGE_BYTES], &[600]]);
    producer.fill(&mut open(&disk, &options()), &log);
    let mut store = nonblocking(&disk, &options());
    disk.set_cached(false);
    assert!(rot(&disk, &log[2].bodies[..64]));
    assert!(matches!(store.batch(&log[0].reference()), Err(Error::Cold)));
    for (parcel, is_intact) in log.iter().zip([true, true, false]) {
        let read = warmed(&disk, &mut store, |store| store.bodies(&parcel.reference(), 0, usize::MAX));
        assert_eq!(read.is_ok_and(|bodies| bodies == parcel.bodies), is_intact);
        assert_eq!(store.contains(Shelf::Held, &parcel.reference()), is_intact);
    }
}

#[test]
fn a_disk_that_fills_behind_the_stores_back_only_puts_the_commit_off() {
    let (producer, disk) = (Producer::new(0), MemDisk::new());
    let (log, mut store) = (producer.small_log(3), nonblocking(&disk, &options()));
    producer.fill(&mut store, &log[..1]);
    let mark = log[1].put(&mut store).unwrap();
    disk.set_capacity(Some(0));
    assert!(matches!(store.commit(), Err(Error::Full)));
    assert!(store.durable() < mark && !store.is_failed());
    assert!(matches!(log[2].put(&mut store), Err(Error::Full)));
    log[1].assert_readable(&mut store);

    disk.set_capacity(None);
    assert_eq!(store.commit().unwrap().through, mark);
    producer.fill(&mut store, &log[2..]);
    disk.crash(0);
    let mut store = open(&disk, &options());
    log.iter().for_each(|parcel| parcel.assert_readable(&mut store));
}

#[test]
fn a_copy_that_cannot_be_read_back_just_now_is_written_again_before_it_is_signed_for() {
    let (producer, disk) = (Producer::new(0), MemDisk::new());
    let log = producer.small_log(1);
    producer.fill(&mut open(&disk, &options()), &log);
    let mut store = nonblocking(&disk, &options());
    assert!(rot(&disk, &log[0].bodies[..64]));
    disk.set_cached(false);
    let bodies = blindmesh_store::Bodies::Small(log[0].batch.check_bodies(log[0].bodies.clone()).unwrap());
    store.put_afresh(&log[0].batch, &bodies).unwrap();
    store.commit().unwrap();
    log[0].assert_readable(&mut open(&disk, &options()));
}

#[test]
fn an_index_is_rebuilt_in_steps_and_the_store_claims_only_what_it_has_found() {
    let (producer, disk) = (Producer::new(0), MemDisk::new());
    let log = producer.small_log(600);
    producer.fill(&mut open(&disk, &options()), &log[..599]);
    let mut store = nonblocking(&disk, &Options { start_bytes: 1, ..options() });
    let (mut steps, mut claimed) = (0, Vec::new());
    while store.is_indexing() {
        let commit = warmed(&disk, &mut store, |store| store.begin_commit().ok_or(Error::Cold)).unwrap();
        claimed = store.end_commit(commit.run()).unwrap().held.pop().map_or(claimed, |(_, runs)| runs);
        let is_claimed =
            |parcel: &&Parcel| claimed.iter().any(|run| run.positions().contains(&parcel.batch.first()));
        assert!(log.iter().filter(is_claimed).all(|parcel| store.contains(Shelf::Held, &parcel.reference())));
        if !claimed.is_empty() {
            log[599].put(&mut store).unwrap();
            steps += 1;
        }
    }
    assert!(steps > 1);
    assert_eq!(store.runs(Shelf::Held, producer.id()).len(), 1);
    assert_eq!(store.objects(Shelf::Held, producer.id()), 3 * 600);
}

#[test]
fn a_large_file_that_has_gone_before_it_could_be_linked_is_never_reported_durable() {
    let (producer, disk) = (Producer::new(0), MemDisk::new());
    let (log, mut store) = (producer.log(&[&[500], &[LARGE_BYTES]]), nonblocking(&disk, &options()));
    producer.fill(&mut store, &log[..1]);
    log[1].put(&mut store).unwrap();
    let (spool, _) = disk.files().into_iter().find(|(path, _)| path.starts_with("spool/")).unwrap();
    blindmesh_store::Disk::remove(&disk, &spool).unwrap();
    assert!(matches!(store.commit(), Err(Error::Damaged)) && !store.is_failed());
    assert_eq!(store.commit().unwrap().held[0].1.last().unwrap().end, log[0].batch.end());
}

#[test]
fn a_flood_of_empty_spools_makes_a_stalled_disk_count_as_full() {
    let (producer, mut store) = (Producer::new(0), nonblocking(&MemDisk::new(), &options()));
    let mut ids = (0..10_000u32).map(|number| blindmesh_seal::ObjectId::of(&number.to_le_bytes()));
    assert!(ids.any(|id| matches!(store.spool(producer.id(), id, 1 << 20), Err(Error::Full))));
}

#[test]
fn a_scrub_gets_past_bad_sectors_in_a_few_reads_of_each() {
    for sectors in [1, 40, 2_000] {
        let (producer, disk) = (Producer::new(0), MemDisk::new());
        let log = producer.log(&[&[100_000][..]; 100]);
        let options = Options { segment_bytes: 64 << 20, ..options() };
        producer.fill(&mut open(&disk, &options), &log);
        let mut store = nonblocking(&disk, &options);
        let (path, offset) = find(&disk, &log[1].bodies[50_000..50_064]).remove(0);
        (0..sectors).for_each(|n| disk.spoil_sector(&path, offset + 4096 * n));
        disk.set_cached(false);

        let (mut pass, mut damaged) = (Scrub::default(), 0);
        let is_done = (0..500 + 4 * sectors).any(|_| {
            let step = store.scrub(&mut pass, 1 << 20).unwrap();
            damaged += step.damaged;
            store.queued_io().map(|io| io.run());
            step.done
        });
        assert!(is_done, "it is stuck at {sectors} bad sectors");
        assert!(damaged > 0 && !store.contains(Shelf::Held, &log[1].reference()));
        assert!([0, 99].iter().all(|&n| store.contains(Shelf::Held, &log[n].reference())));
    }
}
