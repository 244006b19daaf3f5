//! Free room on a disk. A gateway's copies of what is replicated count as free, and make way for whatever is about to be written.
//!
//! The store keeps some room free by itself. This is for the object, the burst or the release that needs more.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};
use std::time::Duration;

use blindmesh_platform::files::{Stat, disk_bytes, free_bytes};
use blindmesh_store::{Error, Options, Outboxes, QueuedIo};
use blindmesh_sync::Engine;

use crate::driver::Driver;
use crate::local_store::LocalStore;
use crate::threads::blocking;

const COMMIT_POLL: Duration = Duration::from_millis(5);
/// A logger may write to its gateway's card. Nothing bulky takes this last part of that, or the store's reserve if that is less.
const LOGGERS_PART: u64 = 32;

/// The room on the disk that has one folder. Whatever writes much there asks this first.
#[derive(Clone)]
pub struct Room {
    folder: Arc<Path>,
    /// Set if they are on that disk.
    spares: Option<Spares>,
    /// Whether a logger's part is kept free.
    is_a_gateways: bool,
}

#[derive(Clone)]
pub(crate) struct Spares {
    queued_io: QueuedIo,
    outboxes: Option<Arc<Outboxes>>,
    /// It owns the saver, which owns this.
    driver: Weak<Driver>,
}

impl Room {
    /// An object that is larger than this once it is packed is *bulky*: it fills a radio's batch by itself. A smaller one
    /// may take the logger's part of the card, since it may be that logger's last rows.
    pub const BULKY_BYTES: u64 = 64 << 10;

    /// For a folder that no node shares its disk with.
    pub fn alone(folder: &Path) -> Self {
        Self { folder: folder.into(), spares: None, is_a_gateways: false }
    }

    pub(crate) fn of_node(data_dir: PathBuf, spares: Option<Spares>, is_a_gateways: bool) -> Self {
        Self { folder: data_dir.into(), spares, is_a_gateways }
    }

    /// The same for another folder, which may be on another disk, and need not be there yet. It blocks.
    #[must_use]
    pub fn at(&self, folder: &Path) -> Self {
        let device = |path| Stat::at(nearest(path)).ok().map(|it| it.id.device);
        let spares = self.spares.clone().filter(|_| device(folder) == device(&self.folder));
        Self { folder: folder.into(), spares, is_a_gateways: self.is_a_gateways }
    }

    /// The folder that it is asked about.
    pub fn folder(&self) -> &Path {
        &self.folder
    }

    /// How much could be written there, once spare copies had made way. It blocks.
    ///
    /// A disk that cannot say is left to refuse the write itself.
    pub fn free_bytes(&self) -> u64 {
        let driver = self.spares.as_ref().and_then(|it| it.driver.upgrade());
        let spare_bytes = driver.map_or(0, |it| it.with_engine(|engine, _| engine.holdings().spare_bytes()));
        self.unused_bytes().saturating_add(spare_bytes).saturating_sub(self.loggers_bytes())
    }

    /// Drops spare copies until this much can be written beside the store's reserve. It fails if that would still take the logger's part.
    ///
    /// It blocks, so it is only for the thread that saves, and the watcher's. If more waited so, they could leave none for
    /// the commit that they wait for.
    pub fn make_way(&self, bytes: u64) -> io::Result<()> {
        loop {
            match self.try_to_make_way(bytes) {
                Some(outcome) => return outcome,
                None => std::thread::sleep(COMMIT_POLL),
            }
        }
    }

    /// The same for the next bytes of something that has so many already. Only what is bulky is refused.
    pub fn make_way_for_more(&self, so_far: u64, bytes: u64) -> io::Result<()> {
        self.make_way(bytes)
            .or_else(|error| if so_far + bytes > Self::BULKY_BYTES { Err(error) } else { Ok(()) })
    }

    /// The same for a file whose whole size is known. No copy is dropped for one that could not fit anyway.
    pub fn claim(&self, bytes: u64) -> io::Result<()> {
        if bytes > Self::BULKY_BYTES && bytes > self.free_bytes() {
            return Err(no_room());
        }
        self.make_way_for_more(0, bytes)
    }

    /// Like [`make_way`](Self::make_way), but it keeps no thread while it waits for a commit.
    pub async fn until_way_is_made(&self, bytes: u64) -> io::Result<()> {
        if self.spares.is_none() && !self.is_a_gateways {
            return Ok(());
        }
        loop {
            let room = self.clone();
            match blocking(move || room.try_to_make_way(bytes)).await {
                Some(outcome) => return outcome,
                None => tokio::time::sleep(COMMIT_POLL).await,
            }
        }
    }

    /// `None` if a commit must end first.
    fn try_to_make_way(&self, bytes: u64) -> Option<io::Result<()>> {
        let wanted_bytes = Options::default().reserve_bytes.saturating_add(bytes);
        while self.unused_bytes() < wanted_bytes {
            if !self.spares.as_ref().map_or(Some(false), Spares::drop_some)? {
                let fits = self.unused_bytes() >= bytes.saturating_add(self.loggers_bytes());
                return Some(if fits { Ok(()) } else { Err(no_room()) });
            }
        }
        Some(Ok(()))
    }

    fn unused_bytes(&self) -> u64 {
        let of_nearest = |_| free_bytes(nearest(&self.folder));
        free_bytes(&self.folder).or_else(of_nearest).unwrap_or(u64::MAX)
    }

    fn loggers_bytes(&self) -> u64 {
        let disk_bytes = if self.is_a_gateways { disk_bytes(nearest(&self.folder)).unwrap_or(0) } else { 0 };
        (disk_bytes / LOGGERS_PART).min(Options::default().reserve_bytes)
    }
}

impl Spares {
    pub fn new(store: &LocalStore, driver: &Arc<Driver>) -> Self {
        Self {
            queued_io: store.queued_io().clone(),
            outboxes: store.outboxes().cloned(),
            driver: Arc::downgrade(driver),
        }
    }

    /// Whether anything was left to drop. `None` if a commit must end first.
    fn drop_some(&self) -> Option<bool> {
        let Some(driver) = self.driver.upgrade().filter(|it| !it.cx().tasks.is_stopped()) else {
            return Some(false);
        };
        match driver.with_engine(Engine::drop_spare_copies) {
            Ok(true) => {
                // Removals are made even if the writes before them are stuck.
                drop(self.queued_io.write_out());
                Some(true)
            }
            Err(Error::Cold) => None,
            Ok(false) | Err(_) => {
                Some(self.outboxes.iter().flat_map(|all| all.iter()).any(|it| it.drop_some_parity()))
            }
        }
    }
}

fn no_room() -> io::Error {
    io::Error::new(io::ErrorKind::StorageFull, Error::Full.to_string())
}

fn nearest(folder: &Path) -> &Path {
    folder.ancestors().find(|it| it.exists()).unwrap_or(folder)
}
