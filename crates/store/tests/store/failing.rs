//! A disk with a bad sector or inode costs what lay there, and one that fails for a moment costs nothing.

use std::io::{self, ErrorKind};
use std::sync::{Arc, Mutex};

use blindmesh_seal::Subject;
use blindmesh_store::{Disk, File, MemDisk, Options, Scrub, Shelf};
use bytes::Bytes;

use crate::fixture::{Producer, find, open, options, options_with_index, scrub};

/// A disk on which one folder's files can fail, and which counts the files that are open.
#[derive(Clone, Default)]
struct Failing {
    disk: MemDisk,
    state: Arc<Mutex<State>>,
}

#[derive(Default)]
struct State {
    /// Files whose paths start so cannot be read. Nor can they be overwritten, since Linux first reads the page.
    unreadable: Option<String>,
    open_files: usize,
    most_open_files: usize,
}

struct FailingFile {
    file: Arc<dyn File>,
    path: String,
    disk: Failing,
}

impl Failing {
    fn set_unreadable(&self, prefix: Option<&str>) {
        self.state.lock().unwrap().unreadable = prefix.map(str::to_owned);
    }

    fn file(&self, path: &str, file: Arc<dyn File>) -> Arc<dyn File> {
        let mut state = self.state.lock().unwrap();
        state.open_files += 1;
        state.most_open_files = state.most_open_files.max(state.open_files);
        Arc::new(FailingFile { file, path: path.to_owned(), disk: self.clone() })
    }
}

impl Disk for Failing {
    fn create_dir(&self, dir: &str) -> io::Result<()> {
        self.disk.create_dir(dir)
    }
    fn list(&self, dir: &str) -> io::Result<Vec<String>> {
        self.disk.list(dir)
    }
    fn create(&self, path: &str) -> io::Result<Arc<dyn File>> {
        Ok(self.file(path, self.disk.create(path)?))
    }
    fn open(&self, path: &str) -> io::Result<Arc<dyn File>> {
        Ok(self.file(path, self.disk.open(path)?))
    }
    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.disk.rename(from, to)
    }
    fn link(&self, from: &str, to: &str) -> io::Result<()> {
        self.disk.link(from, to)
    }
    fn remove(&self, path: &str) -> io::Result<()> {
        self.disk.remove(path)
    }
    fn sync_dir(&self, dir: &str) -> io::Result<()> {
        self.disk.sync_dir(dir)
    }
    fn free_bytes(&self) -> io::Result<u64> {
        self.disk.free_bytes()
    }
    fn nonce(&self) -> io::Result<u64> {
        self.disk.nonce()
    }
    fn check_in_place(&self) -> io::Result<()> {
        Ok(())
    }
}

impl FailingFile {
    fn check(&self, kind: ErrorKind) -> io::Result<()> {
        let state = self.disk.state.lock().unwrap();
        if state.unreadable.as_ref().is_some_and(|it| self.path.starts_with(it)) {
            Err(kind.into())
        } else {
            Ok(())
        }
    }
}

impl File for FailingFile {
    fn size(&self) -> io::Result<u64> {
        self.file.size()
    }
    fn read_at(&self, offset: u64, len: usize) -> io::Result<Bytes> {
        self.check(ErrorKind::InvalidData)?;
        self.file.read_at(offset, len)
    }
    fn write_at(&self, offset: u64, parts: &[&[u8]]) -> io::Result<()> {
        self.check(ErrorKind::Other)?;
        self.file.write_at(offset, parts)
    }
    fn truncate(&self, len: u64) -> io::Result<()> {
        self.file.truncate(len)
    }
    fn sync(&self) -> io::Result<()> {
        self.file.sync()
    }
    fn check_in_place(&self) -> io::Result<()> {
        Ok(())
    }
}

impl Drop for FailingFile {
    fn drop(&mut self) {
        self.disk.state.lock().unwrap().open_files -= 1;
    }
}

#[test]
fn a_bad_sector_among_the_keys_stops_neither_a_start_nor_new_batches() {
    let (producer, disk, dir) = (Producer::new(0), Failing::default(), tempfile::tempdir().unwrap());
    let (log, options) = (producer.small_log(2), options_with_index(dir.path()));
    let envelope = producer.note(Subject::Envelope { recipient: producer.id() }, 0);
    let mut store = open(&disk, &options);
    store.put_note(&envelope).unwrap();
    producer.fill(&mut store, &log[..1]);
    drop((store, open(&disk, &options)));

    disk.set_unreadable(Some(&find(&disk.disk, envelope.bytes())[0].0));
    let mut store = open(&disk, &options);
    assert!(scrub(&mut store).1 > 0);
    store.commit().unwrap();
    assert_eq!(store.objects(Shelf::Held, producer.id()), 0);
    producer.fill(&mut store, &log);
    assert_eq!(store.objects(Shelf::Held, producer.id()), 6);
    assert_eq!(scrub(&mut store).1, 0);
}

#[test]
fn a_seal_that_could_not_be_read_for_a_moment_is_kept_and_found_again() {
    for is_during_rebuild in [false, true] {
        let (producer, disk) = (Producer::new(0), Failing::default());
        let mut store = open(&disk, &options());
        producer.fill(&mut store, &producer.small_log(1));
        disk.set_unreadable(Some("keys/"));
        if is_during_rebuild {
            store = open(&disk, &options());
        } else {
            // Both the capsule and its seal.
            while store.has_capsule(&producer.capsule.id())
                || store.scrub(&mut Scrub::default(), 1).unwrap().damaged > 0
            {
                store.scrub(&mut Scrub::default(), 1).unwrap();
            }
        }
        disk.set_unreadable(None);
        store.commit().unwrap();
        scrub(&mut store);
        assert!(store.capsule(&producer.capsule.id()).unwrap().is_some_and(|it| it.has_reader_seal()));
        assert_eq!(store.objects(Shelf::Held, producer.id()), 3);
    }
}

#[test]
fn an_erasure_also_reaches_the_copy_of_a_seal_that_once_could_not_be_read() {
    let (producer, disk) = (Producer::new(0), Failing::default());
    let seal = producer.capsule.reader_seal().unwrap();
    producer.fill(&mut open(&disk, &options()), &producer.small_log(1));
    disk.set_unreadable(Some(&find(&disk.disk, &seal)[0].0));
    let mut store = open(&disk, &options());
    store.put_capsule(&producer.capsule).unwrap();
    store.put_note(&producer.rewrap(0)).unwrap();
    store.commit().unwrap();

    disk.set_unreadable(None);
    assert_eq!(store.erase(&[producer.capsule.id()], &[]).unwrap(), 1);
    store.commit().unwrap();
    assert!(find(&disk.disk, &seal).is_empty());
}

#[test]
fn an_erasure_that_the_disk_refuses_stops_nothing_and_is_made_up_for() {
    let (producer, disk) = (Producer::new(0), Failing::default());
    let (capsule, seal) = (producer.capsule.id(), producer.capsule.reader_seal().unwrap());
    producer.fill(&mut open(&disk, &options()), &producer.small_log(1));
    let mut store = open(&disk, &options());
    store.put_note(&producer.rewrap(0)).unwrap();
    disk.set_unreadable(Some(&find(&disk.disk, &seal)[0].0));
    assert_eq!(store.erase(&[capsule], &[]).unwrap(), 1);
    store.commit().unwrap();

    disk.set_unreadable(None);
    scrub(&mut store);
    store.commit().unwrap();
    assert!(find(&disk.disk, &seal).is_empty() && store.has_capsule(&capsule));
}

#[test]
fn a_roster_is_saved_though_the_room_that_was_set_aside_for_it_is_bad() {
    use blindmesh_store::files;
    let disk = Failing::default();
    files::save_into_reserve(&disk, "roster", &[b"old"]).unwrap();
    disk.set_unreadable(Some("files/roster.reserve"));
    files::save_into_reserve(&disk, "roster", &[b"new"]).unwrap();
    assert_eq!(files::load(&disk, "roster").unwrap().unwrap(), b"new"[..]);
}

#[test]
fn a_scrub_goes_on_past_a_file_whose_error_lasts() {
    let (producer, disk) = (Producer::new(0), MemDisk::new());
    let (log, mut store) = (producer.log(&[&[5000], &[5000]]), open(&disk, &options()));
    producer.fill(&mut store, &log);
    disk.fail_reads(&find(&disk, &log[0].bodies)[0].0, Some((0, ErrorKind::PermissionDenied)));
    let mut pass = Scrub::default();
    assert!(store.scrub(&mut pass, u64::MAX).is_err());
    let step = store.scrub(&mut pass, u64::MAX).unwrap();
    assert!(step.done && step.checked == 1);
}

#[test]
fn a_rebuild_after_many_starts_keeps_few_files_open() {
    let (producer, disk) = (Producer::new(0), Failing::default());
    let log = producer.small_log(300);
    let rarely_saved = Options { checkpoint_rows: usize::MAX / 2, ..options() };
    let mut store = open(&disk, &Options { segment_bytes: 0, ..rarely_saved.clone() });
    producer.fill(&mut store, &log);
    drop(store);
    assert_eq!(open(&disk, &rarely_saved).objects(Shelf::Held, producer.id()), 900);
    assert!(disk.state.lock().unwrap().most_open_files < 128);
}

#[test]
fn an_index_whose_first_row_a_power_cut_took_is_not_damage() {
    let (disk, dir) = (MemDisk::new(), tempfile::tempdir().unwrap());
    std::fs::write(dir.path().join("index.db"), []).unwrap();
    let mut store = open(&disk, &options_with_index(dir.path()));
    assert_eq!(store.scrub(&mut Scrub::default(), 1).unwrap().rotten_indexes, 0);
}

#[test]
fn an_erasure_that_a_power_cut_kept_from_the_index_is_not_damage() {
    let (producer, disk, dir) = (Producer::new(0), MemDisk::new(), tempfile::tempdir().unwrap());
    let (options, index) = (options_with_index(dir.path()), dir.path().join("index.db"));
    producer.fill(&mut open(&disk, &options), &producer.small_log(1));
    drop(open(&disk, &options));
    let before = std::fs::read(&index).unwrap();
    let mut store = open(&disk, &options);
    store.put_note(&producer.rewrap(0)).unwrap();
    assert_eq!(store.erase(&[producer.capsule.id()], &[]).unwrap(), 1);
    store.commit().unwrap();
    drop(store);

    std::fs::write(&index, before).unwrap();
    assert_eq!(scrub(&mut open(&disk, &options)), (3, 0));
}

#[test]
fn an_erasure_that_a_power_cut_tears_is_not_damage() {
    let mut torn = 0;
    for point in 0.. {
        let (producer, disk, dir) = (Producer::new(0), MemDisk::new(), tempfile::tempdir().unwrap());
        let options = options_with_index(dir.path());
        producer.fill(&mut open(&disk, &options), &producer.small_log(1));
        let mut store = open(&disk, &options);
        let path = format!("keys/{}", disk.list("keys").unwrap().iter().min().unwrap());
        let read = || disk.open(&path).unwrap().read_at(0, 1 << 20).unwrap();
        store.put_note(&producer.rewrap(0)).unwrap();
        store.commit().unwrap();
        let before = read();
        assert_eq!(store.erase(&[producer.capsule.id()], &[]).unwrap(), 1);
        disk.halt_after(point);
        let is_done = store.commit().is_ok();
        drop(store);
        disk.revive();

        // If the overwriting had begun, and its note has not been taken back, only its first sector reached the disk.
        let changed = (0..before.len()).find(|&at| read()[at] != before[at]);
        if let Some(at) = changed.filter(|_| !is_done) {
            disk.open(&path).unwrap().write_at(at as u64 + 512, &[&before[at + 512..]]).unwrap();
            torn += 1;
            assert_eq!(scrub(&mut open(&disk, &options)).1, 0, "at {point}");
        }
        if changed.is_some() {
            return assert!(torn > 0);
        }
    }
}

#[test]
fn a_write_that_the_disk_dropped_before_a_kill_stops_no_start() {
    let (disk, producer) = (MemDisk::new(), Producer::new(0));
    let (mut store, log) = (open(&disk, &options()), producer.small_log(2));
    producer.fill(&mut store, &log[..1]);
    log[1].put(&mut store).unwrap();
    disk.files().iter().for_each(|(path, _)| disk.refuse_next_sync(path));
    disk.revive();
    let mut store = open(&disk, &options());
    log[0].assert_readable(&mut store);
    assert!(!store.contains(Shelf::Held, &log[1].reference()));
}
