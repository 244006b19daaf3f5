//! A store on a tiered disk, against a real S3 server.

#[path = "../../../store/tests/store/fixture.rs"]
mod fixture;
mod keys;
mod refusals;
mod rot;
mod server;
mod stalls;

use std::fs;
use std::io::ErrorKind;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use blindmesh_store::scan::{self, FoundBodies};
use blindmesh_store::{Disk, Error, MemDisk, Result, Scrub, Shelf, Store};
use blindmesh_tier::{Options, TieredDisk};
use fixture::{LARGE_BYTES, MESH, Parcel, Producer};
use server::{LOCATION, Server};
use tempfile::TempDir;

struct Archive {
    server: Server,
    local: MemDisk,
    index: TempDir,
    producer: Producer,
    log: Vec<Parcel>,
}

impl Archive {
    /// An archive with these batches, all still local.
    fn with(batches: &[&[usize]]) -> Self {
        let (producer, local, index) = (Producer::new(0), MemDisk::new(), tempfile::tempdir().unwrap());
        let log = producer.log(batches);
        producer.fill(&mut fixture::open(&local, &fixture::options_with_index(index.path())), &log);
        TieredDisk::attach(&local, &LOCATION.parse().unwrap()).unwrap();
        Self { server: Server::start(), local, index, producer, log }
    }

    fn new() -> Self {
        Self::with(&[&[3000, 3000], &[LARGE_BYTES], &[100], &[5000]])
    }

    fn disk(&self, options: Options) -> Arc<TieredDisk> {
        let settings =
            self.server.environment().into_iter().map(|(name, value)| (name.to_lowercase(), value));
        let options = Options { settings: settings.chain(options.settings).collect(), ..options };
        Arc::new(TieredDisk::open(Arc::new(self.local.clone()), options).unwrap().unwrap())
    }

    fn open(&self) -> (Store, Arc<TieredDisk>) {
        let disk = self.disk(Options { local_bytes: Some(0), ..Options::default() });
        (Store::open(disk.clone(), MESH, fixture::options_with_index(self.index.path())).unwrap(), disk)
    }

    /// Moves everything, and starts again with nothing cached.
    fn open_cold(&self) -> (Store, Arc<TieredDisk>) {
        let moving = self.open();
        wait_until(|| self.local_files().is_empty());
        drop(moving);
        self.open()
    }

    fn local_files(&self) -> Vec<String> {
        [self.local.list("segments").unwrap(), self.local.list("large").unwrap()].concat()
    }

    fn assert_all_readable(&self, store: &mut Store) {
        for parcel in &self.log {
            assert!(store.contains(Shelf::Held, &parcel.reference()));
            assert!(patiently(|| store.bodies(&parcel.reference(), 0, usize::MAX)).unwrap() == parcel.bodies);
        }
    }
}

#[track_caller]
fn wait_until(mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(120);
    while !condition() {
        assert!(Instant::now() < deadline, "it never happened");
        std::thread::sleep(Duration::from_millis(5));
    }
}

fn patiently<T>(mut read: impl FnMut() -> Result<T>) -> Result<T> {
    let mut result = Err(Error::Cold);
    wait_until(|| {
        result = read();
        !matches!(result, Err(Error::Cold))
    });
    result
}

/// The objects that a whole pass finds damaged.
fn scrub(store: &mut Store) -> u64 {
    let (mut pass, mut damaged) = (Scrub::default(), 0);
    wait_until(|| {
        let step = store.scrub(&mut pass, 1 << 20).unwrap();
        damaged += step.damaged;
        step.done
    });
    damaged
}

#[test]
fn moved_files_are_cold_and_then_read_prove_and_scrub_as_before() {
    let archive = Archive::with(&[&[3000, 3000], &[20 << 20], &[100]]);
    let (mut store, _) = archive.open_cold();
    assert!(matches!(store.batch(&archive.log[0].reference()), Err(Error::Cold)));
    archive.assert_all_readable(&mut store);
    patiently(|| store.prove(&archive.log[1].reference(), 0, 9 << 20..(9 << 20) + 100)).unwrap();
    assert_eq!(scrub(&mut store), 0);
    assert!(
        !archive.local.list("keys").unwrap().is_empty() && !archive.server.folder().join("keys").exists()
    );
}

#[test]
fn the_newest_files_stay_local_within_their_allowance() {
    let archive = Archive::with(&[]);
    let disk = archive.disk(Options { local_bytes: Some(700_000), ..Options::default() });
    let mut store = Store::open(disk, MESH, blindmesh_store::Options::default()).unwrap();
    let log = archive.producer.log(&[&[LARGE_BYTES][..]; 5]);
    archive.producer.fill(&mut store, &log);
    wait_until(|| archive.local.list("large").unwrap().len() == 2);
    log[3..].iter().for_each(|parcel| parcel.assert_readable(&mut store));
}

#[test]
fn an_outage_is_not_rot_and_loses_nothing() {
    let mut archive = Archive::new();
    drop(archive.open_cold());
    archive.server.stop();

    let (mut store, disk) = archive.open();
    let more = archive.producer.parcel(0, None, vec![fixture::noise(1, LARGE_BYTES)]);
    more.put(&mut store).unwrap();
    store.commit().unwrap();
    let (mut pass, asked) = (Scrub::default(), Instant::now());
    // Long enough for each fetch to fail and be tried again.
    wait_until(|| {
        assert!(matches!(store.bodies(&archive.log[0].reference(), 0, 1), Err(Error::Cold)));
        let step = store.scrub(&mut pass, 1 << 20).unwrap();
        assert!(step.waiting && step.damaged == 0);
        disk.status().outage.is_some() && asked.elapsed() > Duration::from_secs(3)
    });
    more.assert_readable(&mut store);

    archive.server.resume();
    archive.log.push(more);
    wait_until(|| archive.local.list("large").unwrap().is_empty() && disk.status().outage.is_none());
    archive.assert_all_readable(&mut store);
}

#[test]
fn a_bucket_that_takes_files_and_gives_none_back_is_down_until_it_does() {
    let (archive, refuses) = (Archive::new(), Arc::new(AtomicBool::new(true)));
    drop(archive.open_cold());
    let settings = vec![("aws_endpoint".to_owned(), archive.server.refusing_reads(refuses.clone()))];
    let disk = archive.disk(Options { local_bytes: Some(0), settings, ..Options::default() });
    let moved = disk.open(&format!("large/{}", disk.list("large").unwrap()[0])).unwrap();
    assert_eq!(moved.read_at(0, 1).unwrap_err().kind(), ErrorKind::WouldBlock);
    wait_until(|| disk.status().outage.is_some());

    for path in ["large/first", "large/second"] {
        disk.create(path).unwrap().write_at(0, &[b"more"]).unwrap();
        disk.finish(path);
    }
    // Long enough for a move to be tried again.
    let queued = Instant::now();
    wait_until(|| {
        assert!(disk.status().outage.is_some() && archive.local.list("large").unwrap().len() == 2);
        queued.elapsed() > Duration::from_secs(4)
    });

    refuses.store(false, SeqCst);
    wait_until(|| disk.status().outage.is_none() && archive.local.list("large").unwrap().is_empty());
}

#[test]
fn the_wrong_bucket_is_an_outage_and_is_not_written_to() {
    let archive = Archive::new();
    drop(archive.open_cold());
    TieredDisk::attach(&archive.local, &format!("{LOCATION}/mistyped").parse().unwrap()).unwrap();
    let (mut store, disk) = archive.open();
    archive.producer.fill(&mut store, &[archive.producer.parcel(0, None, vec![vec![0; LARGE_BYTES]])]);
    let asked = Instant::now();
    wait_until(|| {
        assert!(matches!(store.batch(&archive.log[0].reference()), Err(Error::Cold)));
        disk.status().outage.is_some() && asked.elapsed() > Duration::from_secs(2)
    });
    assert!(!archive.server.folder().join("mistyped").exists());
}

#[test]
fn what_the_bucket_loses_cuts_or_rots_is_found_and_repaired() {
    let archive = Archive::with(&[&[5000], &[LARGE_BYTES], &[LARGE_BYTES], &[LARGE_BYTES], &[100]]);
    drop(archive.open_cold());
    let folder = archive.server.folder();
    let large = |index: usize| folder.join("large").join(archive.log[index].batch.id().to_string());
    fs::remove_file(folder.join("segments").join(&archive.local.list("cold-segments").unwrap()[0])).unwrap();
    fs::remove_file(large(1)).unwrap();
    fs::write(large(2), &archive.log[2].bodies[..1000]).unwrap();
    let mut rotten = fs::read(large(3)).unwrap();
    rotten[77] ^= 1;
    fs::write(large(3), rotten).unwrap();

    let (mut store, disk) = archive.open();
    assert_eq!(scrub(&mut store), 4);
    assert_eq!(store.objects(Shelf::Held, archive.producer.id()), 1);
    archive.producer.fill(&mut store, &archive.log);
    wait_until(|| disk.status().local_bytes == 0);
    archive.assert_all_readable(&mut store);
    assert_eq!(scrub(&mut store), 0);
}

#[test]
fn a_file_that_could_not_be_read_for_a_while_still_moves() {
    let archive = Archive::with(&[&[LARGE_BYTES], &[LARGE_BYTES]]);
    let [first, second] = [0, 1].map(|index| format!("large/{}", archive.log[index].batch.id()));
    archive.local.fail_reads(&first, Some((0, ErrorKind::InvalidData)));
    let disk = archive.disk(Options { local_bytes: Some(0), ..Options::default() });
    disk.finish(&first);
    disk.finish(&second);
    wait_until(|| archive.local.open(&second).is_err());
    assert!(disk.status().local_bytes > 0 && disk.status().outage.unwrap().contains(&first));

    archive.local.fail_reads(&first, None);
    wait_until(|| archive.local.open(&first).is_err() && disk.status().outage.is_none());
}

#[test]
fn a_rotten_stub_costs_only_its_own_file() {
    let archive = Archive::with(&[&[5000], &[5000]]);
    drop(archive.open_cold());
    let stubs = archive.local.list("cold-segments").unwrap();
    assert!(archive.local.flip_bit(&format!("cold-segments/{}", stubs[0]), 0));

    let (mut store, _) = archive.open();
    assert_eq!(store.objects(Shelf::Held, archive.producer.id()), 1);
    archive.producer.fill(&mut store, &archive.log);
    archive.assert_all_readable(&mut store);
}

#[test]
fn a_lost_index_is_rebuilt_from_the_bucket_without_waiting_for_it() {
    let mut archive = Archive::new();
    drop(archive.open_cold());
    archive.index = tempfile::tempdir().unwrap();
    archive.server.stop();
    let (mut store, _) = archive.open();
    assert!(store.unread_bytes() > 0 && store.producers().count() == 0);

    archive.server.resume();
    wait_until(|| store.commit().is_ok() && store.unread_bytes() == 0);
    archive.assert_all_readable(&mut store);
}

#[test]
fn a_power_cut_at_any_point_of_a_move_loses_nothing() {
    for point in 0.. {
        let archive = Archive::with(&[&[LARGE_BYTES]]);
        let disk = archive.disk(Options { local_bytes: Some(0), ..Options::default() });
        let files = archive.local.files();
        archive.local.halt_after(point);
        files.iter().filter(|file| file.0.starts_with("large/")).for_each(|file| disk.finish(&file.0));
        let has_halted = || archive.local.list("large").is_err();
        wait_until(|| has_halted() || disk.status().local_bytes == 0);
        let finished = !has_halted();
        drop(disk);

        // The worst case: the removal reached the disk, and nothing else did that was not synced.
        archive.local.revive();
        archive.local.sync_dir("large").unwrap();
        archive.local.crash(0);
        archive.assert_all_readable(&mut archive.open().0);
        if finished {
            return assert!(point > 5);
        }
    }
}

#[test]
fn recovery_waits_for_the_bucket_and_says_so_if_it_is_down() {
    let mut archive = Archive::new();
    drop(archive.open_cold());
    let recover = |archive: &Archive, read_timeout| {
        let mut bodies = Vec::new();
        scan::batches(&*archive.disk(Options { read_timeout, ..Options::default() }), MESH, |found| {
            bodies.push(match found.bodies {
                FoundBodies::Small(bytes) => bytes,
                FoundBodies::Large(file) => file.read(0, usize::MAX)?,
                _ => panic!("nothing was lost"),
            });
            Ok(())
        })
        .map(|_| bodies)
    };
    let bodies: Result<_> = recover(&archive, Duration::from_secs(120));
    assert!(bodies.unwrap().iter().eq(archive.log.iter().map(|parcel| &parcel.bodies)));
    archive.server.stop();
    let disk = archive.disk(Options { read_timeout: Duration::from_millis(100), ..Options::default() });
    let damaged: Result<_> = scan::batches(&*disk, MESH, |_| panic!("nothing can be read"));
    assert!(damaged.unwrap() > 0 && disk.why_skipped().is_some());
}

#[test]
fn recovery_waits_for_as_long_as_the_buckets_bytes_are_arriving() {
    let archive = Archive::with(&[&[LARGE_BYTES]]);
    drop(archive.open_cold());
    let settings = vec![("aws_endpoint".to_owned(), archive.server.thin_line(LARGE_BYTES / 4))];
    let disk =
        archive.disk(Options { read_timeout: Duration::from_millis(100), settings, ..Options::default() });
    let mut bodies = Vec::new();
    let scanned: Result<_> = scan::batches(&*disk, MESH, |found| {
        let FoundBodies::Large(file) = found.bodies else { panic!("nothing was lost") };
        bodies.push(file.read(0, usize::MAX)?);
        Ok(())
    });
    scanned.unwrap();
    assert!(bodies.iter().eq(archive.log.iter().map(|parcel| &parcel.bodies)));
}

#[test]
fn an_older_copy_of_the_disk_never_cuts_the_buckets_segment_short() {
    let mut archive = Archive::with(&[]);
    archive.log = archive.producer.log(&[&[100], &[200]]);
    let mut store = fixture::open(&archive.local, &fixture::options());
    archive.producer.fill(&mut store, &archive.log[..1]);
    let backup = archive.local.snapshot();
    archive.producer.fill(&mut store, &archive.log[1..]);
    drop((store, archive.open_cold()));
    let live = archive.local.snapshot();

    archive.local.restore(&backup);
    drop(archive.open_cold());
    archive.local.restore(&live);
    fs::remove_file(archive.index.path().join("index.db")).unwrap();
    let (mut store, _) = archive.open();
    wait_until(|| store.commit().is_ok() && !store.is_indexing());
    archive.assert_all_readable(&mut store);
}

#[test]
fn a_file_moves_and_is_read_however_long_its_bytes_take_to_cross_the_line() {
    // Either takes over half a minute.
    const BYTES_PER_S: usize = LARGE_BYTES / 36;
    let (moving, reading) = (Archive::with(&[&[LARGE_BYTES]]), Archive::with(&[&[LARGE_BYTES]]));
    drop(reading.open_cold());
    let stores = [&moving, &reading].map(|archive| {
        let settings = vec![("aws_endpoint".to_owned(), archive.server.thin_line(BYTES_PER_S))];
        let disk = archive.disk(Options { local_bytes: Some(0), settings, ..Options::default() });
        Store::open(disk, MESH, fixture::options_with_index(archive.index.path())).unwrap()
    });
    let [_moving, mut store] = stores;
    reading.assert_all_readable(&mut store);
    wait_until(|| moving.local_files().is_empty());
}
