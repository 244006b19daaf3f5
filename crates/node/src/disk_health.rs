//! Turning what goes wrong with the data folder into alerts.
//!
//! It is done here, beneath the store and the outbox, so that no caller can forget to: a failed write is an
//! alert even where the code that made it carries on without it.

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use blindmesh_roster::Role;
use blindmesh_store::disk::{Disk, File, Gone};
use blindmesh_sync::Engine;
use bytes::Bytes;

use crate::driver::Driver;
use crate::threads::blocking;
use crate::{Alerts, Fault};

/// How often an idle node makes sure of its folder. Any write does so too.
const CHECK_EVERY: Duration = Duration::from_secs(2);
/// A gateway may run on a battery, and nobody counts on its copies.
const GATEWAY_CHECK_EVERY: Duration = Duration::from_secs(60);
const REPORT_ROOM_EVERY: Duration = Duration::from_secs(600);

/// A disk whose errors are alerts, until the same kind of work next succeeds in the same folder.
#[derive(Clone)]
pub(crate) struct AlertingDisk(Arc<Watch>);

struct Watch {
    disk: Box<dyn Disk>,
    alerts: Alerts,
    /// Until then there is nothing to clear, and success costs nothing.
    has_erred: AtomicBool,
    is_gone: AtomicBool,
}

struct AlertingFile {
    file: Arc<dyn File>,
    path: String,
    watch: Arc<Watch>,
}

impl AlertingDisk {
    pub fn new(disk: impl Disk + 'static, alerts: Alerts) -> Self {
        Self(Arc::new(Watch { disk: Box::new(disk), alerts, has_erred: false.into(), is_gone: false.into() }))
    }

    /// An archive whose folder has gone hangs up, so that the others stop counting its copies. A gateway
    /// stays in touch, to tell of it.
    pub async fn watch(self, role: Role, driver: Arc<Driver>) {
        let pause = if role == Role::Gateway { GATEWAY_CHECK_EVERY } else { CHECK_EVERY };
        while !self.0.is_gone.load(Relaxed) {
            driver.tick_after(pause).await;
            let disk = self.clone();
            // A failure raises its own alert.
            blocking(move || disk.check_in_place().ok()).await;
            driver.with_engine(Engine::look_at_alerts);
        }
        if role == Role::Archive {
            driver.hang_up_for_good();
        }
    }

    /// Keeps an archive's followers told of the room on its disk.
    pub async fn report_room(self, driver: Arc<Driver>) {
        loop {
            let disk = self.clone();
            // A disk that cannot say is shown as not having said.
            if let Ok(free_bytes) = blocking(move || disk.free_bytes()).await {
                driver.with_engine(|engine, now| engine.set_room(now, free_bytes));
            }
            tokio::time::sleep(REPORT_ROOM_EVERY).await;
        }
    }

    fn watched(&self, path: &str, file: Arc<dyn File>) -> Arc<dyn File> {
        Arc::new(AlertingFile { file, path: path.to_owned(), watch: self.0.clone() })
    }
}

impl Watch {
    /// Notes how some work went, and passes its outcome on.
    fn note<T>(&self, work: &str, path: &str, outcome: io::Result<T>) -> io::Result<T> {
        let subject = || format!("{work} in data/{}", path.split('/').next().unwrap_or_default());
        match &outcome {
            Err(error) if Gone::is(error) => {
                self.is_gone.store(true, Relaxed);
                self.alerts.raise(Fault::FolderGone, error);
            }
            Err(error) if self.is_fault(error, path) => {
                self.has_erred.store(true, Relaxed);
                self.alerts.track_about::<()>(Fault::DiskErrors, &subject(), Err(error));
            }
            Ok(_) if self.has_erred.load(Relaxed) => self.alerts.clear_about(Fault::DiskErrors, &subject()),
            _ => {}
        }
        outcome
    }

    /// Missing files, rot and a full disk have alerts of their own. A quota, or a lack of inodes, has not, and nor has
    /// rot in what is yet to be stored.
    fn is_fault(&self, error: &io::Error, path: &str) -> bool {
        let reserve_bytes = blindmesh_store::Options::default().reserve_bytes;
        match error.kind() {
            ErrorKind::NotFound | ErrorKind::WouldBlock => false,
            ErrorKind::InvalidData => path.starts_with(blindmesh_store::SPOOL),
            ErrorKind::StorageFull => self.disk.free_bytes().is_ok_and(|free| free >= reserve_bytes),
            _ => true,
        }
    }
}

impl Disk for AlertingDisk {
    fn create_dir(&self, dir: &str) -> io::Result<()> {
        self.0.note("making a folder", dir, self.0.disk.create_dir(dir))
    }

    fn list(&self, dir: &str) -> io::Result<Vec<String>> {
        self.0.note("listing", dir, self.0.disk.list(dir))
    }

    fn visit(&self, dir: &str, visit: &mut dyn FnMut(String)) -> io::Result<()> {
        self.0.note("listing", dir, self.0.disk.visit(dir, visit))
    }

    fn create(&self, path: &str) -> io::Result<Arc<dyn File>> {
        self.0.note("making a file", path, self.0.disk.create(path)).map(|file| self.watched(path, file))
    }

    fn open(&self, path: &str) -> io::Result<Arc<dyn File>> {
        self.0.note("opening a file", path, self.0.disk.open(path)).map(|file| self.watched(path, file))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.0.note("renaming", to, self.0.disk.rename(from, to))
    }

    fn link(&self, from: &str, to: &str) -> io::Result<()> {
        self.0.note("linking", to, self.0.disk.link(from, to))
    }

    fn remove(&self, path: &str) -> io::Result<()> {
        self.0.note("deleting", path, self.0.disk.remove(path))
    }

    fn sync_dir(&self, dir: &str) -> io::Result<()> {
        self.0.note("syncing names", dir, self.0.disk.sync_dir(dir))
    }

    fn free_bytes(&self) -> io::Result<u64> {
        self.0.disk.free_bytes()
    }

    fn nonce(&self) -> io::Result<u64> {
        self.0.disk.nonce()
    }

    fn finish(&self, path: &str) {
        self.0.disk.finish(path);
    }

    fn check_in_place(&self) -> io::Result<()> {
        self.0.note("looking", "", self.0.disk.check_in_place())
    }
}

impl File for AlertingFile {
    fn size(&self) -> io::Result<u64> {
        self.watch.note("measuring", &self.path, self.file.size())
    }

    fn read_at(&self, offset: u64, len: usize) -> io::Result<Bytes> {
        self.watch.note("reading", &self.path, self.file.read_at(offset, len))
    }

    fn read_if_cached(&self, offset: u64, len: usize) -> Option<Bytes> {
        self.file.read_if_cached(offset, len)
    }

    fn forget_cached(&self) {
        self.file.forget_cached();
    }

    fn write_at(&self, offset: u64, parts: &[&[u8]]) -> io::Result<()> {
        self.watch.note("writing", &self.path, self.file.write_at(offset, parts))
    }

    /// A failure is no alert, since the caller then writes the blocks instead.
    fn allocate(&self, len: u64) -> io::Result<()> {
        self.file.allocate(len)
    }

    fn truncate(&self, len: u64) -> io::Result<()> {
        self.watch.note("truncating", &self.path, self.file.truncate(len))
    }

    fn sync(&self) -> io::Result<()> {
        self.watch.note("syncing", &self.path, self.file.sync())
    }

    /// One file that has gone is lost data, and is counted as that. Its log goes on in another.
    fn check_in_place(&self) -> io::Result<()> {
        self.file.check_in_place()
    }
}
