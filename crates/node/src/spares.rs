//! A gateway's copies of what is replicated, which make way for what is about to be saved.
//!
//! The store keeps some room free by itself. This is for the object, or the burst, that needs more.

use std::sync::{Arc, Weak};
use std::time::Duration;

use blindmesh_store::{Disk, Error, Options, QueuedIo};
use blindmesh_sync::Engine;

use crate::driver::Driver;
use crate::local_store::LocalStore;

const COMMIT_POLL: Duration = Duration::from_millis(5);

#[derive(Clone)]
pub(crate) struct Spares {
    disk: Arc<dyn Disk>,
    queued_io: QueuedIo,
    /// It owns the saver, which owns this.
    driver: Weak<Driver>,
}

impl Spares {
    pub fn new(store: &LocalStore, driver: &Arc<Driver>) -> Self {
        Self {
            disk: store.disk().clone(),
            queued_io: store.queued_io().clone(),
            driver: Arc::downgrade(driver),
        }
    }

    /// Blocks until this much can be written beside the store's reserve, or no copy is left to drop.
    pub fn make_way(&self, bytes: usize) {
        let wanted_bytes = Options::default().reserve_bytes + bytes as u64;
        while self.disk.free_bytes().is_ok_and(|free| free < wanted_bytes)
            && let Some(driver) = self.driver.upgrade().filter(|it| !it.cx().tasks.is_stopped())
        {
            match driver.with_engine(Engine::drop_spare_copies) {
                // Removals are made even if the writes before them are stuck.
                Ok(true) => drop(self.queued_io.write_out()),
                Err(Error::Cold) => std::thread::sleep(COMMIT_POLL),
                // The save itself says so if it does not fit.
                Ok(false) | Err(_) => return,
            }
        }
    }
}
