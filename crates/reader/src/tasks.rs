//! Work that goes on beside its caller.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use parking_lot::Mutex;
use tokio::sync::OwnedMutexGuard;
use tokio::task::{JoinError, unconstrained};
use tokio_util::task::AbortOnDropHandle;

/// Starts `work` now, whether or not the result is polled, and ends it if the result is dropped.
pub(crate) fn ahead<R: Send + 'static>(
    work: impl Future<Output = R> + Send + 'static,
) -> impl Future<Output = R> + Send {
    let task = AbortOnDropHandle::new(tokio::spawn(work));
    async move { outcome(task.await).await }
}

/// Starts work that computes, or waits for a disk, on a thread where it holds up no connection.
pub(crate) fn blocking<R: Send + 'static>(
    work: impl FnOnce() -> R + Send + 'static,
) -> impl Future<Output = R> + Send {
    let task = tokio::task::spawn_blocking(work);
    async move { outcome(task.await).await }
}

/// Does `work`, and as much of `aside` as can be done meanwhile.
pub(crate) async fn beside<R, A>(mut work: BoxFuture<'_, R>, aside: BoxFuture<'_, A>) -> (R, Option<A>) {
    tokio::select! {
        biased;
        done = aside => (work.await, Some(done)),
        result = &mut work => (result, None),
    }
}

/// A lock for each key, so that reads which lack the same thing fetch it once.
pub(crate) struct Turns<K>(Mutex<BTreeMap<K, Arc<tokio::sync::Mutex<()>>>>);

impl<K> Default for Turns<K> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<K: Ord> Turns<K> {
    pub async fn take(&self, key: K) -> OwnedMutexGuard<()> {
        let lock = {
            let mut locks = self.0.lock();
            locks.retain(|_, lock| Arc::strong_count(lock) > 1);
            locks.entry(key).or_default().clone()
        };
        lock.lock_owned().await
    }
}

/// The result of work that is asynchronous only in form, since all that it needs is on this disk.
pub(crate) fn at_once<R>(work: impl Future<Output = R>) -> R {
    unconstrained(work).now_or_never().expect("nothing in it waits")
}

async fn outcome<R>(joined: Result<R, JoinError>) -> R {
    match joined.map_err(JoinError::try_into_panic) {
        Ok(result) => result,
        Err(Ok(panic)) => std::panic::resume_unwind(panic),
        // The runtime is shutting down, and is about to drop the caller too.
        Err(Err(_)) => std::future::pending().await,
    }
}
