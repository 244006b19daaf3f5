//! A simulated laptop's engine and store, as the real reader may use them.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use blindmesh_reader::{Host, KeyStore, Logs, Member, Network, Store};
use blindmesh_roster::Roster;
use blindmesh_seal::{Batch, BatchRef, Capsule, CapsuleId, MachineId, Note};
use blindmesh_store::{Cursor, Disk, Error, Holdings, MemDisk, Outbox, Result, Run, Shelf};
use blindmesh_sync::wire::RewrapReport;
use blindmesh_sync::{Alerts, Engine, Now, Purpose, Query, Reach, Reply, Roll, Scope, Unlisted};
use bytes::Bytes;
use futures_util::future::BoxFuture;
use parking_lot::Mutex;
use tokio::sync::{oneshot, watch};

use crate::network::Process;
use crate::world::World;

/// What the engine asks for in a call is carried out at the world's next step.
pub struct Laptop {
    world: Arc<Mutex<World>>,
    process: Process,
    id: MachineId,
    /// For the reader's small files. The world would take a wait for the machine's own disk to be the engine's.
    disk: MemDisk,
    envelope: Note,
    /// It never changes, since a read brings the catalog up to date by itself.
    changes: watch::Receiver<u64>,
    alerts: Alerts,
}

impl Laptop {
    pub fn new(
        world: Arc<Mutex<World>>,
        process: Process,
        envelope: Note,
        changes: watch::Receiver<u64>,
    ) -> Self {
        let id = world.lock().machines[process.0].id();
        Self { world, process, id, disk: MemDisk::new(), envelope, changes, alerts: Alerts::default() }
    }

    fn with_engine<R>(&self, call: impl FnOnce(&mut Engine, Now) -> R) -> R {
        self.world.lock().call(self.process, call)
    }

    fn when_warm<T>(&self, read: impl Fn() -> Result<T>) -> Result<T> {
        loop {
            match read() {
                Err(Error::Cold) => self.warm(),
                outcome => return outcome,
            }
        }
    }

    /// Does at once what waits for the disk, as a node's thread does.
    fn warm(&self) {
        let mut world = self.world.lock();
        let node = world.machines[self.process.0].node.as_ref().expect("the laptop runs");
        _ = node.queued_io.run();
        world.call(self.process, |engine, now| engine.warmed(now));
    }

    fn look<R>(&self, read: impl FnOnce(&mut Holdings) -> R) -> R {
        self.with_engine(|engine, _| read(&mut engine.holdings()))
    }
}

impl Host for Laptop {}

impl Member for Laptop {
    fn id(&self) -> MachineId {
        self.id
    }

    fn roster(&self) -> Arc<Roster> {
        Arc::new(self.with_engine(|engine, _| engine.roster().clone()))
    }

    fn changes(&self) -> watch::Receiver<u64> {
        self.changes.clone()
    }

    fn alerts(&self) -> &Alerts {
        &self.alerts
    }
}

impl Network for Laptop {
    fn is_online(&self) -> bool {
        true
    }

    fn reach(&self) -> Vec<(MachineId, Reach)> {
        self.with_engine(|engine, now| engine.reach(now))
    }

    fn is_connecting(&self) -> bool {
        self.with_engine(|engine, now| engine.is_connecting(now))
    }

    fn line_delay(&self) -> Duration {
        self.with_engine(|engine, now| engine.line_delay(now))
    }

    fn holds_soundly(&self, archive: MachineId, batch: &BatchRef) -> bool {
        self.with_engine(|engine, _| engine.holds_soundly(archive, batch))
    }

    fn call_roll(
        &self,
        producers: BTreeSet<MachineId>,
        give_up_after: Option<Duration>,
    ) -> BoxFuture<'_, Roll> {
        let (sender, roll) = oneshot::channel();
        let mut world = self.world.lock();
        let scope = Scope::Producers(producers);
        let call = world
            .call(self.process, |engine, now| engine.call_roll(now, Purpose::Read, scope, give_up_after));
        world.readings.as_mut().expect("this world has a reader").calls.insert(call, sender);
        Box::pin(async { roll.await.unwrap_or_default() })
    }

    fn list_trouble(&self) -> Option<String> {
        self.with_engine(|engine, _| engine.list_trouble())
    }

    fn sources(&self, batch: Option<&BatchRef>) -> Vec<MachineId> {
        self.with_engine(|engine, now| engine.sources(now, batch))
    }

    fn claimers(&self, batch: &BatchRef) -> Vec<MachineId> {
        self.with_engine(|engine, _| engine.claimers(batch))
    }

    fn silences(&self) -> BTreeMap<MachineId, Duration> {
        self.with_engine(|engine, now| engine.silences(now))
    }

    fn claimed(&self, archive: MachineId, producer: MachineId) -> Vec<Run> {
        self.with_engine(|engine, _| engine.claimed(archive, producer).to_vec())
    }

    fn unlisted_claims(&self, producer: MachineId) -> Vec<(Run, Vec<MachineId>)> {
        self.with_engine(|engine, _| engine.unlisted_claims(producer))
    }

    fn ask(&self, archive: MachineId, query: Query) -> BoxFuture<'_, Option<Reply>> {
        let (sender, reply) = oneshot::channel();
        let mut world = self.world.lock();
        let query = world.call(self.process, |engine, now| engine.ask(now, archive, query));
        world.readings.as_mut().expect("this world has a reader").queries.insert(query, sender);
        Box::pin(async { reply.await.ok()? })
    }

    fn received_from(&self, archive: MachineId) -> u64 {
        self.with_engine(|engine, _| engine.received_from(archive))
    }

    fn sync(&self) -> BoxFuture<'_, bool> {
        // It is asked for only in order to bring a key, and the reader has the one that there is.
        Box::pin(async { false })
    }
}

impl Store for Laptop {
    fn disk(&self) -> Arc<dyn Disk> {
        Arc::new(self.disk.clone())
    }

    fn outbox(&self) -> Option<Arc<Outbox>> {
        None
    }

    fn keeps_all(&self) -> bool {
        false
    }

    fn gather(&self, _: &Batch) -> Result<blindmesh_sync::Gathered> {
        unreachable!("only a laptop that keeps all stores bodies")
    }

    fn hold(&self, _: &Batch, _: blindmesh_store::Bodies) -> Result<()> {
        unreachable!("only a laptop that keeps all stores bodies")
    }

    fn arrivals(&self, after: Cursor, max: usize) -> Result<(Vec<BatchRef>, Cursor)> {
        self.look(|store| store.arrivals(after, max))
    }

    fn is_current(&self, cursor: Cursor) -> bool {
        self.look(|store| store.is_current(cursor))
    }

    fn batches_lost(&self) -> u64 {
        self.look(|store| store.batches_lost())
    }

    fn make_durable(&self) -> BoxFuture<'_, Result<()>> {
        Box::pin(async { Ok(()) })
    }

    fn batch(&self, batch: &BatchRef) -> Result<Batch> {
        self.when_warm(|| self.look(|store| store.batch(batch)))
    }

    fn is_held(&self, batch: &BatchRef) -> bool {
        self.look(|store| store.contains(Shelf::Held, batch))
    }

    fn prove(&self, batch: &BatchRef, index: u32, range: Range<u64>) -> Result<Bytes> {
        self.when_warm(|| self.look(|store| store.prove(batch, index, range.clone())))
    }

    fn copies(&self, batch: &BatchRef) -> usize {
        self.with_engine(|engine, now| engine.copies(now, batch))
    }

    fn is_suspect(&self, batch: &BatchRef) -> bool {
        self.with_engine(|engine, _| engine.is_suspect(batch))
    }

    fn is_past_a_cutoff(&self, batch: &BatchRef) -> bool {
        self.with_engine(|engine, _| engine.is_past_a_cutoff(batch))
    }

    fn is_written_off(&self, batch: &BatchRef) -> bool {
        self.with_engine(|engine, _| engine.is_written_off(batch))
    }
}

impl Logs for Laptop {
    fn trusted_runs(&self, producer: MachineId) -> Vec<Run> {
        self.with_engine(|engine, _| engine.trusted_runs(producer))
    }

    fn suspect_losses(&self, producer: MachineId) -> Vec<Run> {
        self.with_engine(|engine, _| engine.suspect_losses(producer))
    }

    fn last_unlisted(&self, producer: MachineId, run: &Run) -> Option<Range<u64>> {
        self.with_engine(|engine, _| engine.last_unlisted(producer, run))
    }

    fn capped(&self) -> Vec<MachineId> {
        self.with_engine(|engine, _| engine.capped_producers())
    }

    fn batches_at(&self, producer: MachineId, position: u64) -> Vec<BatchRef> {
        self.look(|store| store.at(Shelf::Listed, producer, position).unwrap_or_default())
    }

    fn list_batch(&self, batch: &Batch) -> Result<(), Unlisted> {
        loop {
            match self.with_engine(|engine, now| engine.list_batch(now, batch)) {
                Err(Unlisted::Store(Error::Cold)) => self.warm(),
                outcome => return outcome,
            }
        }
    }

    fn vanished(&self, producer: MachineId) -> blindmesh_sync::Vanished {
        self.with_engine(|engine, _| engine.vanished(producer))
    }

    fn mirrors(&self, producer: MachineId) -> bool {
        self.with_engine(|engine, _| engine.mirrors(producer))
    }

    fn mirror(&self, prefix: &str) {
        self.with_engine(|engine, now| engine.mirror(now, prefix.to_owned()));
    }

    fn unmirror(&self, prefix: &str) {
        self.with_engine(|engine, _| engine.unmirror(prefix));
    }

    fn unsent_account(&self, _: MachineId) -> blindmesh_seal::Account {
        Default::default()
    }
}

/// This laptop only reads. It says that its roster is not fresh, so the reader takes up no duty towards the keys.
impl KeyStore for Laptop {
    fn has_quorum(&self) -> bool {
        false
    }

    fn capsule(&self, id: &CapsuleId) -> Result<Option<Capsule>> {
        self.when_warm(|| self.look(|store| store.capsule(id)))
    }

    fn keep_without_seal(&self, capsule: &Capsule) {
        _ = self.when_warm(|| self.with_engine(|engine, _| engine.list_capsule(capsule)));
    }

    fn envelopes(&self) -> Result<Vec<Note>> {
        Ok(vec![self.envelope.clone()])
    }

    fn envelopes_digest(&self) -> [u8; 32] {
        [0; 32]
    }

    fn add_envelopes(&self, _: &[Note]) -> Result<()> {
        unreachable!("it grants nothing")
    }

    fn mint(&self) -> BoxFuture<'_, ()> {
        unreachable!("it mints nothing")
    }

    fn supersede(&self) -> BoxFuture<'_, ()> {
        unreachable!("it mints nothing")
    }

    fn is_in_step(&self) -> bool {
        false
    }

    fn send_handouts(&self, _: MachineId, _: &[blindmesh_seal::Handout]) {}

    fn send_rewraps(&self, _: MachineId, _: &[Note]) {
        unreachable!("it rewraps nothing")
    }

    fn rewrap_reports(&self) -> Vec<(MachineId, RewrapReport)> {
        Vec::new()
    }
}
