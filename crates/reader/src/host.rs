//! What the reader needs from the node that it runs in.

use std::sync::Arc;

use blindmesh_roster::Roster;
use blindmesh_seal::MachineId;
use blindmesh_store::Outbox;
use blindmesh_sync::{Alerts, Engine, Now, Query, Reply};
use futures_util::future::BoxFuture;
use tokio::sync::watch;

/// The running node, as the reader sees it.
pub trait Host: Send + Sync + 'static {
    /// Calls `work` once, under the engine's lock, and then does what the engine asks for.
    fn lock_engine(&self, work: &mut dyn FnMut(&mut Engine, Now));

    /// Puts a query to a connected archive. `None` if the connection is lost, or times out.
    fn ask(&self, archive: MachineId, query: Query) -> BoxFuture<'_, Option<Reply>>;

    /// What this machine has saved, and not yet seen replicated.
    fn outbox(&self) -> Option<Arc<Outbox>>;

    /// Whether the node has been started, and so may have archives to ask.
    fn is_online(&self) -> bool;

    /// Whether it was told to keep every byte.
    fn keeps_all(&self) -> bool;

    /// Tries the network now. True once the store has all that the archives had; false if it cannot.
    fn sync(&self) -> BoxFuture<'_, bool>;

    /// Adds a generation, and grants it to every analyst. A failure is the host's to report.
    fn mint(&self) -> BoxFuture<'_, ()>;

    /// Where faults are reported.
    fn alerts(&self) -> &Alerts;

    /// The roster as it is now, without the engine's lock.
    fn roster(&self) -> Arc<Roster>;

    /// Changes whenever the store, the roster or the connected archives do.
    fn changes(&self) -> watch::Receiver<u64>;
}

impl dyn Host {
    pub(crate) fn with_engine<R>(&self, work: impl FnOnce(&mut Engine, Now) -> R) -> R {
        let (mut work, mut result) = (Some(work), None);
        self.lock_engine(&mut |engine, now| result = work.take().map(|work| work(engine, now)));
        result.expect("the host calls its work once")
    }
}
