//! Work that goes on beside its caller.

use futures_util::FutureExt;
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
