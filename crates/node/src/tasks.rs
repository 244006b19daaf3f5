//! All that a node has running, so that a shutdown can end it.

use std::sync::Arc;

use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::AbortHandle;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use crate::threads::{self, blocking};
use crate::{Error, Result, Role};

pub(crate) struct Tasks {
    runtime: Handle,
    tracker: TaskTracker,
    stop: CancellationToken,
    long_jobs: Semaphore,
    /// Closed once the node goes online.
    spare_turns: Arc<Semaphore>,
}

impl Tasks {
    /// They will run on the caller's runtime.
    pub fn new(role: Role) -> Self {
        let (long_jobs, (tracker, stop)) = (Semaphore::new(threads::long_jobs(role)), Default::default());
        Self {
            runtime: Handle::current(),
            tracker,
            stop,
            long_jobs,
            spare_turns: Semaphore::new(threads::spare_turns()).into(),
        }
    }

    /// Runs a task, until it ends or the node shuts down.
    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) -> AbortHandle {
        let task = self.stop.clone().run_until_cancelled_owned(Box::pin(task));
        self.tracker.spawn_on(task, &self.runtime).abort_handle()
    }

    /// Runs work that waits for the disk. A shutdown waits for it to finish.
    pub fn spawn_blocking(&self, work: impl FnOnce() + Send + 'static) {
        self.tracker.spawn_blocking_on(threads::counted(work), &self.runtime);
    }

    /// Runs work that keeps a thread for long. Only a few do so at once, so that a commit never waits behind one.
    pub async fn long_job<R: Send + 'static>(&self, work: impl FnOnce() -> R + Send + 'static) -> R {
        let _turn = self.long_jobs.acquire().await;
        blocking(work).await
    }

    /// Leave to use a thread, and a few megabytes, that the network would need. A command that only saves never goes online.
    pub fn spare_turn(&self) -> Option<OwnedSemaphorePermit> {
        self.spare_turns.clone().try_acquire_owned().ok()
    }

    pub fn has_spares(&self) -> bool {
        !self.spare_turns.is_closed()
    }

    pub fn end_spares(&self) {
        self.spare_turns.close();
    }

    pub async fn until_stopped<T>(&self, work: impl Future<Output = T>) -> Result<T> {
        self.stop.run_until_cancelled(work).await.ok_or(Error::Stopped)
    }

    pub fn is_stopped(&self) -> bool {
        self.stop.is_cancelled()
    }

    pub async fn stop(&self) {
        self.stop.cancel();
        self.tracker.close();
        self.tracker.wait().await;
    }
}
