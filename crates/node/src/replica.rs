//! The engine and its store, as an analyst's reader may use them.

use std::ops::Range;
use std::sync::Arc;

use blindmesh_reader::{Host, KeyStore, Logs, Member, Network, Store};
use blindmesh_roster::Roster;
use blindmesh_seal::{Batch, BatchRef, Capsule, CapsuleId, MachineId, Note};
use blindmesh_store::{Cursor, Disk, Error, Holdings, Outbox, Result, Run, Shelf};
use blindmesh_sync::wire::RewrapReport;
use blindmesh_sync::{Alerts, Fault, Query, Reach, Reply, Unlisted};
use bytes::Bytes;
use futures_util::future::BoxFuture;
use tokio::sync::watch;

use crate::Node;
use crate::threads::block_here;

impl Node {
    /// Reads the store. What is cold, this thread fetches itself, with the engine let go.
    pub(crate) fn read_store_here<T>(&self, mut read: impl FnMut(&mut Holdings) -> Result<T>) -> Result<T> {
        loop {
            match self.with_holdings(&mut read) {
                Err(Error::Cold) if self.0.tier.is_none() && !self.is_stopped() => {
                    block_here(|| self.0.queued_io.run());
                    // That answered the engine's own questions too.
                    self.with_engine(|engine, now| engine.warmed(now));
                }
                outcome => return outcome,
            }
        }
    }
}

/// Keeps the engine out of the node's public interface.
pub(crate) struct Lent(pub Node);

impl Host for Lent {}

impl Member for Lent {
    fn roster(&self) -> Arc<Roster> {
        self.0.roster()
    }

    fn changes(&self) -> watch::Receiver<u64> {
        self.0.changes()
    }

    fn alerts(&self) -> &Alerts {
        self.0.alerts()
    }
}

impl Network for Lent {
    fn is_online(&self) -> bool {
        self.0.is_started()
    }

    fn reach(&self) -> Vec<(MachineId, Reach)> {
        self.0.with_engine(|engine, now| engine.reach(now))
    }

    fn dial_if_alone(&self) {
        self.0.with_engine(|engine, now| engine.dial_if_alone(now));
    }

    fn sources(&self, batch: Option<&BatchRef>) -> Vec<MachineId> {
        self.0.with_engine(|engine, now| engine.sources(now, batch))
    }

    fn claimed(&self, archive: MachineId, producer: MachineId) -> Vec<Run> {
        self.0.with_engine(|engine, _| engine.claimed(archive, producer).to_vec())
    }

    fn ask(&self, archive: MachineId, query: Query) -> BoxFuture<'_, Option<Reply>> {
        Box::pin(self.0.ask(archive, query))
    }

    fn sync(&self) -> BoxFuture<'_, bool> {
        Box::pin(async { self.0.sync_store().await.is_ok() })
    }
}

impl Store for Lent {
    fn disk(&self) -> Arc<dyn Disk> {
        self.0.0.data.clone()
    }

    fn outbox(&self) -> Option<Arc<Outbox>> {
        Some(self.0.0.saver.as_ref()?.outbox.clone())
    }

    fn keeps_all(&self) -> bool {
        self.0.0.keeps_all
    }

    fn arrivals(&self, after: Cursor, max: usize) -> Result<(Vec<BatchRef>, Cursor)> {
        self.0.with_holdings(|store| store.arrivals(after, max))
    }

    fn is_current(&self, cursor: Cursor) -> bool {
        self.0.with_holdings(|store| store.is_current(cursor))
    }

    fn batches_lost(&self) -> u64 {
        self.0.with_holdings(|store| store.batches_lost())
    }

    fn batch(&self, batch: &BatchRef) -> Result<Batch> {
        self.0.read_store_here(|store| store.batch(batch))
    }

    fn is_held(&self, batch: &BatchRef) -> bool {
        self.0.with_holdings(|store| store.contains(Shelf::Held, batch))
    }

    fn prove(&self, batch: &BatchRef, index: u32, range: Range<u64>) -> Result<Bytes> {
        self.0.read_store_here(|store| store.prove(batch, index, range.clone()))
    }

    fn copies(&self, batch: &BatchRef) -> usize {
        self.0.with_engine(|engine, now| engine.copies(now, batch))
    }

    fn is_suspect(&self, batch: &BatchRef) -> bool {
        self.0.with_engine(|engine, _| engine.is_suspect(batch))
    }

    fn is_written_off(&self, batch: &BatchRef) -> bool {
        self.0.with_engine(|engine, _| engine.is_written_off(batch))
    }
}

impl Logs for Lent {
    fn trusted_runs(&self, producer: MachineId) -> Vec<Run> {
        self.0.with_engine(|engine, _| engine.trusted_runs(producer))
    }

    fn last_unlisted(&self, producer: MachineId, run: &Run) -> Option<Range<u64>> {
        self.0.with_engine(|engine, _| engine.last_unlisted(producer, run))
    }

    fn batch_at(&self, producer: MachineId, position: u64) -> Option<BatchRef> {
        self.0.with_holdings(|store| store.at(Shelf::Listed, producer, position).ok()?.pop())
    }

    fn list_batch(&self, batch: &Batch) -> Result<(), Unlisted> {
        loop {
            match self.0.with_engine(|engine, now| engine.list_batch(now, batch)) {
                Err(Unlisted::Store(Error::Cold)) => _ = block_here(|| self.0.0.queued_io.run()),
                outcome => return outcome,
            }
        }
    }

    fn vanished(&self, producer: MachineId) -> blindmesh_sync::Vanished {
        self.0.with_engine(|engine, _| engine.vanished(producer))
    }

    fn done_before(&self, gateway: MachineId) -> Option<u64> {
        self.0.with_engine(|engine, _| engine.done_before(gateway))
    }

    fn has_reported(&self, gateway: MachineId, fault: Fault) -> bool {
        self.0.with_engine(|engine, _| engine.has_reported(gateway, fault))
    }
}

impl KeyStore for Lent {
    fn has_quorum(&self) -> bool {
        self.0.with_engine(|engine, _| engine.has_quorum())
    }

    fn capsule(&self, id: &CapsuleId) -> Result<Option<Capsule>> {
        self.0.read_store_here(|store| store.capsule(id))
    }

    fn envelopes(&self) -> Result<Vec<Note>> {
        self.0.with_holdings(|store| store.envelopes())
    }

    fn envelopes_digest(&self) -> [u8; 32] {
        self.0.with_engine(|engine, _| engine.envelopes_digest())
    }

    fn add_envelopes(&self, envelopes: &[Note]) -> Result<()> {
        self.0.with_engine(|engine, now| engine.add_notes(now, envelopes))
    }

    fn mint(&self) -> BoxFuture<'_, ()> {
        Box::pin(async {
            if let Some(generation) =
                self.alerts().track_about(Fault::KeysStuck, "minting", self.0.mint().await)
            {
                tracing::info!(%generation, "minted a generation, since none was usable");
            }
        })
    }

    fn send_rewraps(&self, archive: MachineId, rewraps: &[Note]) {
        self.0.with_engine(|engine, _| engine.send_rewraps(archive, rewraps));
    }

    fn rewrap_reports(&self) -> Vec<(MachineId, RewrapReport)> {
        self.0.with_engine(|engine, _| engine.rewrap_reports())
    }
}
