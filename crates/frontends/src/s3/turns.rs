//! Letting only a few uploads at once run at full speed, since each takes over a megabyte that a gateway may not have.
//!
//! No client waits long for another. A turn ends early if its upload is slow or long, and that goes on in less memory.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, timeout};

/// Clients give up on an answer after a minute.
const LONGEST_WAIT: Duration = Duration::from_secs(20);
/// How long one turn may spend waiting for its client, in all.
const PATIENCE: Duration = Duration::from_secs(1);
/// A turn is enough for one part, as most clients cut them.
const TURN_BYTES: u64 = 8 << 20;

#[derive(Clone)]
pub(super) struct Turns(Arc<Semaphore>);

/// One upload's turn, which may have ended.
#[derive(Default)]
pub(super) struct Turn {
    permit: Option<OwnedSemaphorePermit>,
    waited: Duration,
    bytes: u64,
}

impl Turns {
    pub fn new(at_once: usize) -> Self {
        Self(Arc::new(Semaphore::new(at_once)))
    }

    pub async fn take(&self) -> Turn {
        let permit = timeout(LONGEST_WAIT, self.0.clone().acquire_owned()).await;
        Turn { permit: permit.ok().and_then(Result::ok), ..Turn::default() }
    }
}

impl Turn {
    pub fn has_ended(&self) -> bool {
        self.permit.is_none()
    }

    /// Waits for the client. `None` if the turn ends meanwhile.
    pub async fn wait_for<R>(&mut self, client: impl Future<Output = R>) -> Option<R> {
        if self.has_ended() {
            return Some(client.await);
        }
        let began = Instant::now();
        let answer = timeout(PATIENCE.saturating_sub(self.waited), client).await.ok();
        self.waited += began.elapsed();
        self.permit.take_if(|_| answer.is_none());
        answer
    }

    pub fn spend(&mut self, bytes: u64) {
        self.bytes += bytes;
        self.permit.take_if(|_| self.bytes > TURN_BYTES);
    }
}
