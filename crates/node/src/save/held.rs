//! Objects that are saved but not yet to be sent, because their maker may put fewer in their place.
//!
//! The watched folder holds rows while the link is down, and for a while after some have left. Whatever needs
//! them to go asks it to gather them first: the publisher, an export, or a save that must come after them.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use blindmesh_sync::Engine;
use tokio::sync::{Mutex, Notify};
use tokio::time::timeout;

use super::{Saving, Unsaved};
use crate::threads::blocking;
use crate::{Error, Node, Result, Role};

/// After this long the held objects go as they are, so that a logger's hung card holds up nothing else.
const PATIENCE: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Gathering {
    has_gatherer: AtomicBool,
    wanted: Notify,
    done: Notify,
    /// Taken by whoever is waiting for the gatherer.
    turn: Mutex<()>,
}

/// The right to be asked before held objects go.
pub struct Gatherer(Node);

impl Gatherer {
    /// Waits until they are to go. Answer with [`Node::replace_held`] or [`Node::let_held_go`].
    pub async fn wanted(&self) {
        match &self.0.0.saver {
            Some(saver) => saver.gathering.wanted.notified().await,
            None => std::future::pending().await,
        }
    }
}

impl Node {
    /// Makes the caller the one that gathers. Without any, held objects go as they are.
    pub fn gatherer(&self) -> Gatherer {
        self.0.saver.iter().for_each(|saver| saver.gathering.has_gatherer.store(true, Relaxed));
        Gatherer(self.clone())
    }

    /// Whether an object that was held now would be asked for at once.
    pub fn would_gather(&self) -> bool {
        self.with_engine(Engine::would_gather)
    }

    /// Keeps the link from asking for held objects for this long. A sync, an export or another save still does.
    pub fn hold_for(&self, wait: Duration) {
        self.with_engine(|engine, now| engine.hold_for(now, wait));
    }

    /// Like [`queue`](Self::queue), but the object is held if it can be. Only a gateway's can: an analyst reads
    /// its own outbox by position, so nothing there may be replaced.
    pub async fn queue_held(&self, object: Unsaved) -> Result<Saving> {
        self.saver()?.queue(self, object, self.role() == Role::Gateway).await
    }

    /// Puts these objects in place of all that are held, if those are still the ones at `held`, and lets them go.
    pub async fn replace_held(&self, held: Range<u64>, objects: Vec<Unsaved>) -> Result<()> {
        let (node, saver) = (self.clone(), self.saver()?);
        blocking(move || saver.replace_held(&node, held, objects)).await.map_err(Error::not_saved)?;
        self.on_let_go();
        Ok(())
    }

    /// Lets the held objects go as they are.
    pub async fn let_held_go(&self) {
        if let Ok(saver) = self.saver() {
            blocking(move || saver.outbox.let_go()).await;
            self.on_let_go();
        }
    }

    /// Returns once nothing that is held now still is.
    pub(crate) async fn gather(&self) {
        let Some(saver) = self.0.saver.as_ref().filter(|saver| !saver.outbox.held().is_empty()) else {
            return;
        };
        let Gathering { has_gatherer, wanted, done, turn } = &saver.gathering;
        let (_turn, done) = (turn.lock().await, done.notified());
        if has_gatherer.load(Relaxed) && !saver.outbox.held().is_empty() {
            wanted.notify_one();
            let _ = timeout(PATIENCE, done).await;
        }
        if !saver.outbox.held().is_empty() {
            self.let_held_go().await;
        }
    }

    /// The same in the background, unless somebody is waiting for it already.
    pub(crate) fn gather_soon(&self) {
        if self.0.saver.as_ref().is_some_and(|saver| saver.gathering.turn.try_lock().is_ok()) {
            let node = self.clone();
            self.spawn(async move { node.gather().await });
        }
    }

    fn on_let_go(&self) {
        if let Some(saver) = &self.0.saver {
            saver.gathering.done.notify_waiters();
            saver.grew.notify_one();
        }
    }
}
