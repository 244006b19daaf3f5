//! The engine and its store, as an analyst's reader may use them.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use blindmesh_reader::{Host, KeyStore, Logs, Member, Network, Store};
use blindmesh_roster::Roster;
use blindmesh_seal::{Batch, BatchRef, Capsule, CapsuleId, Handout, MachineId, Note};
use blindmesh_store::{Bodies, Cursor, Disk, Error, Outbox, Result, Run, Shelf};
use blindmesh_sync::wire::RewrapReport;
use blindmesh_sync::{Alerts, Engine, Gathered, Purpose, Query, Reach, Reply, Roll, Scope, Unlisted};
use bytes::Bytes;
use futures_util::future::BoxFuture;
use tokio::sync::watch;

use crate::admin::Authority;
use crate::driver::Driver;
use crate::local_store::LocalStore;
use crate::threads::block_here;

/// All that the reader is lent. It keeps the engine out of the node's public interface.
#[derive(Clone)]
pub(crate) struct ReaderHost {
    pub keeps_all: bool,
    pub store: LocalStore,
    pub driver: Arc<Driver>,
}

impl Host for ReaderHost {}

impl Member for ReaderHost {
    fn id(&self) -> MachineId {
        self.driver.cx().signer.id()
    }

    fn roster(&self) -> Arc<Roster> {
        self.driver.roster()
    }

    fn changes(&self) -> watch::Receiver<u64> {
        self.driver.changes()
    }

    fn alerts(&self) -> &Alerts {
        &self.driver.cx().alerts
    }
}

impl Network for ReaderHost {
    fn is_online(&self) -> bool {
        self.driver.is_started()
    }

    fn reach(&self) -> Vec<(MachineId, Reach)> {
        self.driver.with_engine(|engine, now| engine.reach(now))
    }

    fn is_connecting(&self) -> bool {
        self.driver.with_engine(|engine, now| engine.is_connecting(now))
    }

    fn line_delay(&self) -> Duration {
        self.driver.with_engine(|engine, now| engine.line_delay(now))
    }

    fn holds_soundly(&self, archive: MachineId, batch: &BatchRef) -> bool {
        self.driver.with_engine(|engine, _| engine.holds_soundly(archive, batch))
    }

    fn call_roll(
        &self,
        producers: BTreeSet<MachineId>,
        give_up_after: Option<Duration>,
    ) -> BoxFuture<'_, Roll> {
        Box::pin(self.driver.call_roll(Purpose::Read, Scope::Producers(producers), give_up_after))
    }

    fn list_trouble(&self) -> Option<String> {
        self.driver.with_engine(|engine, _| engine.list_trouble())
    }

    fn sources(&self, batch: Option<&BatchRef>) -> Vec<MachineId> {
        self.driver.with_engine(|engine, now| engine.sources(now, batch))
    }

    fn claimers(&self, batch: &BatchRef) -> Vec<MachineId> {
        self.driver.with_engine(|engine, _| engine.claimers(batch))
    }

    fn silences(&self) -> BTreeMap<MachineId, Duration> {
        self.driver.with_engine(|engine, now| engine.silences(now))
    }

    fn claimed(&self, archive: MachineId, producer: MachineId) -> Vec<Run> {
        self.driver.with_engine(|engine, _| engine.claimed(archive, producer).to_vec())
    }

    fn unlisted_claims(&self, producer: MachineId) -> Vec<(Run, Vec<MachineId>)> {
        self.driver.with_engine(|engine, _| engine.unlisted_claims(producer))
    }

    fn ask(&self, archive: MachineId, query: Query) -> BoxFuture<'_, Option<Reply>> {
        Box::pin(self.driver.ask(archive, query))
    }

    fn received_from(&self, archive: MachineId) -> u64 {
        self.driver.with_engine(|engine, _| engine.received_from(archive))
    }

    fn sync(&self) -> BoxFuture<'_, bool> {
        Box::pin(async { self.driver.sync(Engine::sync).await.is_ok() })
    }
}

impl Store for ReaderHost {
    fn disk(&self) -> Arc<dyn Disk> {
        self.store.disk().clone()
    }

    fn outbox(&self) -> Option<Arc<Outbox>> {
        self.store.outboxes().map(|all| all.normal().clone())
    }

    fn keeps_all(&self) -> bool {
        self.keeps_all
    }

    fn arrivals(&self, after: Cursor, max: usize) -> Result<(Vec<BatchRef>, Cursor)> {
        self.store.look(|store| store.arrivals(after, max))
    }

    fn is_current(&self, cursor: Cursor) -> bool {
        self.store.look(|store| store.is_current(cursor))
    }

    fn batches_lost(&self) -> u64 {
        self.store.look(|store| store.batches_lost())
    }

    fn make_durable(&self) -> BoxFuture<'_, Result<()>> {
        Box::pin(self.store.wait_for_commit())
    }

    fn batch(&self, batch: &BatchRef) -> Result<Batch> {
        self.store.read_here(|store| match store.batch(batch) {
            // It may yet be found, and must not be given up.
            Err(Error::Missing) if store.is_indexing() => Err(Error::Index),
            read => read,
        })
    }

    fn is_held(&self, batch: &BatchRef) -> bool {
        self.store.look(|store| store.contains(Shelf::Held, batch))
    }

    fn gather(&self, batch: &Batch) -> Result<Gathered> {
        self.driver.with_engine(|engine, _| engine.gather(batch))
    }

    fn hold(&self, batch: &Batch, bodies: Bodies) -> Result<()> {
        self.driver.with_engine(|engine, now| engine.hold(now, batch, bodies))
    }

    fn prove(&self, batch: &BatchRef, index: u32, range: Range<u64>) -> Result<Bytes> {
        self.store.read_here(|store| store.prove(batch, index, range.clone()))
    }

    fn copies(&self, batch: &BatchRef) -> usize {
        self.driver.with_engine(|engine, now| engine.copies(now, batch))
    }

    fn is_suspect(&self, batch: &BatchRef) -> bool {
        self.driver.with_engine(|engine, _| engine.is_suspect(batch))
    }

    fn is_past_a_cutoff(&self, batch: &BatchRef) -> bool {
        self.driver.with_engine(|engine, _| engine.is_past_a_cutoff(batch))
    }

    fn is_written_off(&self, batch: &BatchRef) -> bool {
        self.driver.with_engine(|engine, _| engine.is_written_off(batch))
    }
}

impl Logs for ReaderHost {
    fn trusted_runs(&self, producer: MachineId) -> Vec<Run> {
        self.driver.with_engine(|engine, _| engine.trusted_runs(producer))
    }

    fn suspect_losses(&self, producer: MachineId) -> Vec<Run> {
        self.driver.with_engine(|engine, _| engine.suspect_losses(producer))
    }

    fn last_unlisted(&self, producer: MachineId, run: &Run) -> Option<Range<u64>> {
        self.driver.with_engine(|engine, _| engine.last_unlisted(producer, run))
    }

    fn capped(&self) -> Vec<MachineId> {
        self.driver.with_engine(|engine, _| engine.capped_producers())
    }

    fn batches_at(&self, producer: MachineId, position: u64) -> Vec<BatchRef> {
        self.store.look(|store| store.at(Shelf::Listed, producer, position).unwrap_or_default())
    }

    fn list_batch(&self, batch: &Batch) -> Result<(), Unlisted> {
        loop {
            match self.driver.with_engine(|engine, now| engine.list_batch(now, batch)) {
                Err(Unlisted::Store(Error::Cold)) => _ = block_here(|| self.store.queued_io().run()),
                outcome => return outcome,
            }
        }
    }

    fn mirrors(&self, producer: MachineId) -> bool {
        self.driver.with_engine(|engine, _| engine.mirrors(producer))
    }

    fn mirror(&self, prefix: &str) {
        self.driver.with_engine(|engine, now| engine.mirror(now, prefix.to_owned()));
    }

    fn unmirror(&self, prefix: &str) {
        self.driver.with_engine(|engine, _| engine.unmirror(prefix));
    }

    fn vanished(&self, producer: MachineId) -> blindmesh_sync::Vanished {
        self.driver.with_engine(|engine, _| engine.vanished(producer))
    }

    fn unsent_account(&self, producer: MachineId) -> blindmesh_seal::Account {
        if producer != self.driver.cx().signer.id() {
            return self.driver.with_engine(|engine, _| engine.unsigned_account(producer));
        }
        self.driver.with_engine(|engine, _| engine.own_account())
    }
}

impl KeyStore for ReaderHost {
    fn has_quorum(&self) -> bool {
        self.driver.with_engine(|engine, _| engine.has_quorum())
    }

    fn capsule(&self, id: &CapsuleId) -> Result<Option<Capsule>> {
        self.store.read_here(|store| store.capsule(id))
    }

    fn keep_without_seal(&self, capsule: &Capsule) {
        // After any other failure, a read can only prove less of the order, and so warns of more.
        while let Err(Error::Cold) = self.driver.with_engine(|engine, _| engine.list_capsule(capsule)) {
            block_here(|| self.store.queued_io().run());
        }
    }

    fn envelopes(&self) -> Result<Vec<Note>> {
        self.store.look(|store| store.envelopes())
    }

    fn envelopes_digest(&self) -> [u8; 32] {
        self.driver.with_engine(|engine, _| engine.envelopes_digest())
    }

    fn add_envelopes(&self, envelopes: &[Note]) -> Result<()> {
        self.driver.with_engine(|engine, now| engine.add_notes(now, envelopes))
    }

    fn mint(&self) -> BoxFuture<'_, ()> {
        Box::pin(Authority::new(self.driver.clone()).mint())
    }

    fn supersede(&self) -> BoxFuture<'_, ()> {
        Box::pin(Authority::new(self.driver.clone()).supersede())
    }

    fn is_in_step(&self) -> bool {
        self.driver.with_engine(|engine, _| engine.archives_with_our_keys()) > 0
    }

    fn send_rewraps(&self, archive: MachineId, rewraps: &[Note]) {
        self.driver.with_engine(|engine, _| engine.send_rewraps(archive, rewraps));
    }

    fn send_handouts(&self, archive: MachineId, handouts: &[Handout]) {
        self.driver.with_engine(|engine, _| engine.send_handouts(archive, handouts));
    }

    fn rewrap_reports(&self) -> Vec<(MachineId, RewrapReport)> {
        self.driver.with_engine(|engine, _| engine.rewrap_reports())
    }
}
