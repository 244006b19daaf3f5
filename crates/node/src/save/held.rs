//! Objects that are saved but not yet to be sent, because their maker may put fewer in their place.
//!
//! The watched folder holds rows while the link is down, and for a while after some have left. Whatever needs
//! them to go asks it to gather them first: the publisher, an export, or a save that must come after them.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use tokio::sync::{Mutex, MutexGuard, Notify};
use tokio::time::timeout;

use super::Saver;

/// After this long the held objects go as they are, so that a logger's hung card holds up nothing else.
const GATHER_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Gathering {
    has_gatherer: AtomicBool,
    wanted: Notify,
    done: Notify,
    /// Taken by whoever is waiting for the gatherer.
    turn: Mutex<()>,
}

impl Gathering {
    /// Waits for the gatherer, if there is one and anything is still held. Nobody else asks until the guard is dropped.
    pub async fn ask(&self, is_holding: impl Fn() -> bool) -> MutexGuard<'_, ()> {
        let (turn, done) = (self.turn.lock().await, self.done.notified());
        if self.has_gatherer.load(Relaxed) && is_holding() {
            self.wanted.notify_one();
            // The caller lets go of whatever is held after that.
            timeout(GATHER_TIMEOUT, done).await.ok();
        }
        turn
    }

    pub fn is_asked(&self) -> bool {
        self.turn.try_lock().is_err()
    }

    pub fn finish(&self) {
        self.done.notify_waiters();
    }
}

/// The right to be asked before held objects go.
pub struct Gatherer(Option<Arc<Saver>>);

impl Gatherer {
    pub(crate) fn new(saver: Option<Arc<Saver>>) -> Self {
        if let Some(saver) = &saver {
            saver.gathering().has_gatherer.store(true, Relaxed);
        }
        Self(saver)
    }

    /// Waits until they are to go. Answer with [`Saver::replace_held`] or [`Saver::let_held_go`].
    pub async fn wanted(&self) {
        match &self.0 {
            Some(saver) => saver.gathering().wanted.notified().await,
            None => std::future::pending().await,
        }
    }
}
