//! Reading this node's store and outbox from outside the engine.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use blindmesh_store::{Disk, Error, Holdings, Outbox, Outboxes, QueuedIo, Result};
use tokio::time::{Instant, sleep, timeout};

use crate::cold::Bucket;
use crate::driver::Driver;
use crate::threads::block_here;
use crate::walk::OutboxWalk;

/// How bytes that are on their way from the disk or object storage, or an index that is being rebuilt, are waited for.
const COLD_RETRY: Duration = Duration::from_millis(20);
const COLD_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Clone)]
pub(crate) struct LocalStore {
    disk: Arc<dyn Disk>,
    queued_io: QueuedIo,
    outboxes: Option<Arc<Outboxes>>,
    bucket: Bucket,
    driver: Arc<Driver>,
}

impl LocalStore {
    pub fn new(
        disk: Arc<dyn Disk>,
        queued_io: QueuedIo,
        outboxes: Option<Arc<Outboxes>>,
        bucket: Bucket,
        driver: Arc<Driver>,
    ) -> Self {
        Self { disk, queued_io, outboxes, bucket, driver }
    }

    /// The data folder, with its bucket if it has one. Any use of it may block.
    pub fn disk(&self) -> &Arc<dyn Disk> {
        &self.disk
    }

    pub fn queued_io(&self) -> &QueuedIo {
        &self.queued_io
    }

    /// An archive has none.
    pub fn outboxes(&self) -> Option<&Arc<Outboxes>> {
        self.outboxes.as_ref()
    }

    /// The sum of a count over them.
    pub fn count_in_outboxes(&self, count: fn(&Outbox) -> u64) -> u64 {
        self.outboxes().map_or(0, |all| all.total(count))
    }

    pub fn walk_outbox(&self, positions: Range<u64>) -> Option<OutboxWalk> {
        Some(OutboxWalk::new(self.outboxes()?.iter(), positions))
    }

    /// Looks at the store under the engine's lock. Every connection waits meanwhile, so be brief.
    pub fn look<R>(&self, read: impl FnOnce(&mut Holdings) -> R) -> R {
        self.driver.with_engine(|engine, _| read(&mut engine.holdings()))
    }

    /// The same, and again for as long as the bytes are on their way.
    pub async fn read<T>(&self, mut read: impl FnMut(&mut Holdings) -> Result<T>) -> Result<T> {
        let (mut deadline, mut last_unread_bytes) = (Instant::now(), None);
        loop {
            let warmed = self.driver.warmed();
            let (outcome, unread_bytes) = self.look(|store| {
                let outcome = if store.is_indexing() { Err(Error::Index) } else { read(store) };
                (outcome, Some(store.unread_bytes()))
            });
            if unread_bytes != last_unread_bytes {
                (deadline, last_unread_bytes) = (Instant::now() + COLD_TIMEOUT, unread_bytes);
            }
            let has_waited_enough = Instant::now() >= deadline && !self.bucket.is_fetching();
            if !matches!(outcome, Err(Error::Cold | Error::Index)) || has_waited_enough {
                return outcome;
            }
            self.commit_unless_started();
            // Either way, it is time to try again.
            timeout(COLD_RETRY, warmed).await.ok();
        }
    }

    /// The same for a caller that cannot wait for a future. What is cold, this thread fetches itself.
    pub fn read_here<T>(&self, mut read: impl FnMut(&mut Holdings) -> Result<T>) -> Result<T> {
        loop {
            match self.look(&mut read) {
                Err(Error::Cold) if !self.bucket.is_some() && !self.driver.cx().tasks.is_stopped() => {
                    block_here(|| self.queued_io.run());
                    // That answered the engine's own questions too.
                    self.driver.with_engine(|engine, now| engine.warmed(now));
                }
                outcome => return outcome,
            }
        }
    }

    pub async fn wait_for_commit(&self) -> Result<()> {
        self.commit_unless_started();
        let (written, deadline) = (self.look(|store| store.written()), Instant::now() + COLD_TIMEOUT);
        while self.look(|store| store.durable() < written) {
            if Instant::now() >= deadline {
                return Err(Error::Failed);
            }
            sleep(COLD_RETRY).await;
        }
        Ok(())
    }

    /// A node that is not started commits, and so mends its index, only when it is told to.
    fn commit_unless_started(&self) {
        if !self.driver.is_started() {
            self.driver.with_engine(|engine, _| engine.flush());
        }
    }
}
