//! A local disk that stalls while a name is being changed.

use std::io;
use std::sync::{Arc, mpsc};
use std::thread;

use blindmesh_store::{Disk, File, MemDisk};
use blindmesh_tier::{Options, TieredDisk};
use parking_lot::Mutex;

use crate::server::{LOCATION, Server};
use crate::wait_until;

const PATH: &str = "large/file";

#[derive(Default)]
struct Stalling {
    disk: MemDisk,
    /// Taken by the next change of [`PATH`], which then waits for the sender to be dropped.
    stall: Mutex<Option<mpsc::Receiver<()>>>,
}

impl Stalling {
    fn stall_next(&self) -> mpsc::Sender<()> {
        let (stall, ended) = mpsc::channel();
        *self.stall.lock() = Some(ended);
        stall
    }

    fn wait_until_stalled(&self) {
        wait_until(|| self.stall.lock().is_none());
    }

    fn changing(&self, path: &str) -> &MemDisk {
        let ended = self.stall.lock().take_if(|_| path == PATH);
        if let Some(ended) = ended {
            ended.recv().ok();
        }
        &self.disk
    }
}

impl Disk for Stalling {
    fn create_dir(&self, dir: &str) -> io::Result<()> {
        self.disk.create_dir(dir)
    }

    fn list(&self, dir: &str) -> io::Result<Vec<String>> {
        self.disk.list(dir)
    }

    fn create(&self, path: &str) -> io::Result<Arc<dyn File>> {
        self.changing(path).create(path)
    }

    fn open(&self, path: &str) -> io::Result<Arc<dyn File>> {
        self.disk.open(path)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.changing(to).rename(from, to)
    }

    fn link(&self, from: &str, to: &str) -> io::Result<()> {
        self.changing(to).link(from, to)
    }

    fn remove(&self, path: &str) -> io::Result<()> {
        self.changing(path).remove(path)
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
        self.disk.check_in_place()
    }
}

fn with_a_file(server: &Server) -> (Arc<Stalling>, Arc<TieredDisk>) {
    let local = Arc::new(Stalling::default());
    local.create_dir("large").unwrap();
    local.create(PATH).unwrap().write_at(0, &[b"old"]).unwrap();
    TieredDisk::attach(&*local, &LOCATION.parse().unwrap()).unwrap();
    let settings = server.environment().into_iter().map(|(name, value)| (name.to_lowercase(), value));
    let options = Options { local_bytes: Some(0), settings: settings.collect(), ..Options::default() };
    (local.clone(), Arc::new(TieredDisk::open(local, options).unwrap().unwrap()))
}

#[track_caller]
fn assert_status_answers(disk: &Arc<TieredDisk>) {
    let disk = disk.clone();
    let asking = thread::spawn(move || disk.status());
    wait_until(|| asking.is_finished());
    asking.join().unwrap();
}

#[test]
fn status_answers_while_the_store_waits_to_change_a_name() {
    let server = Server::start();
    let (local, disk) = with_a_file(&server);
    local.create("large/other").unwrap();
    let changes: [fn(&TieredDisk) -> io::Result<()>; 4] = [
        |disk| disk.create(PATH).map(drop),
        |disk| disk.link("large/other", PATH),
        |disk| disk.remove(PATH),
        |disk| disk.rename("large/other", PATH),
    ];
    for change in changes {
        thread::scope(|scope| {
            let _stall = local.stall_next();
            scope.spawn(|| change(&disk).unwrap());
            local.wait_until_stalled();
            assert_status_answers(&disk);
        });
    }
}

#[test]
fn status_answers_while_a_moved_file_waits_to_be_removed_and_its_successor_is_kept() {
    let server = Server::start();
    let (local, disk) = with_a_file(&server);
    thread::scope(|scope| {
        let _stall = local.stall_next();
        disk.finish(PATH);
        local.wait_until_stalled();
        scope.spawn(|| disk.create(PATH).unwrap().write_at(0, &[b"new"]).unwrap());
        assert_status_answers(&disk);
    });
    wait_until(|| disk.status().local_bytes == 0);
    assert_eq!(local.open(PATH).unwrap().read_at(0, 9).unwrap(), b"new"[..]);
}
