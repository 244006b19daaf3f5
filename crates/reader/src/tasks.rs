//! Work that goes on beside its caller.

use tokio::task::{JoinError, JoinHandle};

/// Starts `work` now, whether or not the result is polled, and ends it if the result is dropped.
pub(crate) fn ahead<R: Send + 'static>(
    work: impl Future<Output = R> + Send + 'static,
) -> impl Future<Output = R> + Send {
    let mut task = AbortOnDrop(tokio::spawn(work));
    async move { outcome(task.handle().await).await }
}

/// Starts work that computes, or waits for a disk, on a thread where it holds up no connection.
pub(crate) fn blocking<R: Send + 'static>(
    work: impl FnOnce() -> R + Send + 'static,
) -> impl Future<Output = R> + Send {
    let task = tokio::task::spawn_blocking(work);
    async move { outcome(task.await).await }
}

async fn outcome<R>(joined: Result<R, JoinError>) -> R {
    match joined.map_err(JoinError::try_into_panic) {
        Ok(result) => result,
        Err(Ok(panic)) => std::panic::resume_unwind(panic),
        // The runtime is shutting down, and is about to drop the caller too.
        Err(Err(_)) => std::future::pending().await,
    }
}

struct AbortOnDrop<R>(JoinHandle<R>);

impl<R> AbortOnDrop<R> {
    fn handle(&mut self) -> &mut JoinHandle<R> {
        &mut self.0
    }
}

impl<R> Drop for AbortOnDrop<R> {
    fn drop(&mut self) {
        self.0.abort();
    }
}
