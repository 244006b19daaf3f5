//! The engine and its store, as an analyst's reader may use them.

use std::ops::Range;
use std::sync::Arc;

use blindmesh_reader::Replica;
use blindmesh_seal::{Batch, BatchRef, Capsule, CapsuleId, MachineId, Note};
use blindmesh_store::{Cursor, Disk, Error, Holdings, Result, Run, Shelf};
use blindmesh_sync::wire::RewrapReport;
use blindmesh_sync::{Fault, Reach, Unlisted};
use bytes::Bytes;

use crate::Node;
use crate::read::Lent;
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

impl Replica for Lent {
    fn disk(&self) -> Arc<dyn Disk> {
        self.0.0.data.clone()
    }

    fn trusted_runs(&self, producer: MachineId) -> Vec<Run> {
        self.0.with_engine(|engine, _| engine.trusted_runs(producer))
    }

    fn last_unlisted(&self, producer: MachineId, run: &Run) -> Option<Range<u64>> {
        self.0.with_engine(|engine, _| engine.last_unlisted(producer, run))
    }

    fn batch_at(&self, producer: MachineId, position: u64) -> Option<BatchRef> {
        self.0.with_holdings(|store| store.at(Shelf::Listed, producer, position).ok()?.pop())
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

    fn is_held(&self, batch: &BatchRef) -> bool {
        self.0.with_holdings(|store| store.contains(Shelf::Held, batch))
    }

    fn batch(&self, batch: &BatchRef) -> Result<Batch> {
        self.0.read_store_here(|store| store.batch(batch))
    }

    fn prove(&self, batch: &BatchRef, index: u32, range: Range<u64>) -> Result<Bytes> {
        self.0.read_store_here(|store| store.prove(batch, index, range.clone()))
    }

    fn list_batch(&self, batch: &Batch) -> Result<(), Unlisted> {
        loop {
            match self.0.with_engine(|engine, now| engine.list_batch(now, batch)) {
                Err(Unlisted::Store(Error::Cold)) => _ = block_here(|| self.0.0.queued_io.run()),
                outcome => return outcome,
            }
        }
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

    fn vanished(&self, producer: MachineId) -> blindmesh_sync::Vanished {
        self.0.with_engine(|engine, _| engine.vanished(producer))
    }

    fn done_before(&self, gateway: MachineId) -> Option<u64> {
        self.0.with_engine(|engine, _| engine.done_before(gateway))
    }

    fn has_reported(&self, gateway: MachineId, fault: Fault) -> bool {
        self.0.with_engine(|engine, _| engine.has_reported(gateway, fault))
    }

    fn has_quorum(&self) -> bool {
        self.0.with_engine(|engine, _| engine.has_quorum())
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

    fn send_rewraps(&self, archive: MachineId, rewraps: &[Note]) {
        self.0.with_engine(|engine, _| engine.send_rewraps(archive, rewraps));
    }

    fn rewrap_reports(&self) -> Vec<(MachineId, RewrapReport)> {
        self.0.with_engine(|engine, _| engine.rewrap_reports())
    }
}
