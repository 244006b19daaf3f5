//! A gateway's copies of what is replicated, which make way for what is about to be saved.
//!
//! The store keeps some room free by itself. This is for the object, or the burst, that needs more.

use std::sync::{Arc, Weak};
use std::time::Duration;

use blindmesh_store::{Disk, Error, Options, Outboxes, QueuedIo};
use blindmesh_sync::Engine;

use crate::driver::Driver;
use crate::local_store::LocalStore;
use crate::threads::blocking;

const COMMIT_POLL: Duration = Duration::from_millis(5);

#[derive(Clone)]
pub(crate) struct Spares {
    disk: Arc<dyn Disk>,
    queued_io: QueuedIo,
    outboxes: Option<Arc<Outboxes>>,
    /// It owns the saver, which owns this.
    driver: Weak<Driver>,
}

impl Spares {
    pub fn new(store: &LocalStore, driver: &Arc<Driver>) -> Self {
        Self {
            disk: store.disk().clone(),
            queued_io: store.queued_io().clone(),
            outboxes: store.outboxes().cloned(),
            driver: Arc::downgrade(driver),
        }
    }

    /// Blocks until this much can be written beside the store's reserve, or no copy is left to drop.
    ///
    /// It is only for the one thread that saves. If more waited so, they could leave none for the commit that they wait for.
    pub fn make_way(&self, bytes: usize) {
        while !self.try_to_make_way(bytes) {
            std::thread::sleep(COMMIT_POLL);
        }
    }

    /// The same, but it keeps no thread while it waits for a commit.
    pub async fn until_way_is_made(&self, bytes: usize) {
        loop {
            let spares = self.clone();
            if blocking(move || spares.try_to_make_way(bytes)).await {
                return;
            }
            tokio::time::sleep(COMMIT_POLL).await;
        }
    }

    /// `false` if a commit must end first.
    fn try_to_make_way(&self, bytes: usize) -> bool {
        let wanted_bytes = Options::default().reserve_bytes + bytes as u64;
        while self.disk.free_bytes().is_ok_and(|free| free < wanted_bytes)
            && let Some(driver) = self.driver.upgrade().filter(|it| !it.cx().tasks.is_stopped())
        {
            match driver.with_engine(Engine::drop_spare_copies) {
                // Removals are made even if the writes before them are stuck.
                Ok(true) => drop(self.queued_io.write_out()),
                Err(Error::Cold) => return false,
                _ if self.outboxes.iter().flat_map(|all| all.iter()).any(|it| it.drop_some_parity()) => {}
                // The save itself says so if it does not fit.
                Ok(false) | Err(_) => break,
            }
        }
        true
    }
}
