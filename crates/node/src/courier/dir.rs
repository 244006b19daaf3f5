//! The receipts that this machine has gathered for others, until a courier has carried them back.
//!
//! Each proof is a file, `courier/PRODUCER-END-BATCH`. None is synced: a lost one costs only importing again.

use std::collections::BTreeSet;
use std::sync::Arc;

use blindmesh_seal::{Batch, BatchRef, MachineId, MeshId, Priority, RecordId, saturating_usize};
use blindmesh_store::{Disk, LargeWriter, QueuedIo, Run};
use blindmesh_sync::courier::{Entry, Found, Proof, Scanner};
use blindmesh_sync::limits::COURIER_ENTRY_BYTES;

use crate::Result;
use crate::local_store::LocalStore;
use crate::threads::blocking;

const DIR: &str = "courier";
const LARGE_PATH: &str = "courier/large";
/// Left free by the copy of a large object, for the node's own work.
const SPARE_BYTES: u64 = 32 << 20;

/// Its methods block, so call them through [`run`](Self::run).
#[derive(Clone)]
pub(super) struct CourierDir(Arc<dyn Disk>, QueuedIo);

impl CourierDir {
    pub fn of(store: &LocalStore) -> Self {
        Self(store.disk().clone(), store.queued_io().clone())
    }

    pub async fn run<T: Send + 'static>(&self, work: impl FnOnce(&Self) -> T + Send + 'static) -> T {
        let dir = self.clone();
        blocking(move || work(&dir)).await
    }

    pub fn keep(&self, batch: &BatchRef, proof: Proof) -> Result<()> {
        self.0.create_dir(DIR)?;
        let file = self.0.create(&format!("{DIR}/{}-{:016x}-{}", batch.producer, batch.end(), batch.id))?;
        Ok(file.write_at(0, &[&Entry::Proof(proof).to_bytes()])?)
    }

    /// The proofs' names: each producer's together, in the order of its log.
    pub fn names(&self) -> Result<Vec<String>> {
        Ok(self.0.list(DIR)?.into_iter().filter(|name| parse(name).is_some()).collect())
    }

    /// `None` if it is torn or gone.
    pub fn read(&self, name: &str) -> Option<Entry> {
        let file = self.0.open(&format!("{DIR}/{name}")).ok()?;
        let mut scanner = Scanner::default();
        scanner.push(
            &file.read_at(0, saturating_usize(file.size().ok()?.min(COURIER_ENTRY_BYTES as u64))).ok()?,
        );
        if let Found::Entry(entry) = scanner.scan()? { Some(entry) } else { None }
    }

    /// The roster records that the proofs' receipts were signed under.
    pub fn heads_of_receipts(&self) -> Result<Vec<RecordId>> {
        let mut all = BTreeSet::new();
        for name in self.names()? {
            if let Some(Entry::Proof(proof)) = self.read(&name) {
                all.extend(proof.receipts.iter().flat_map(|it| &it.heads).flat_map(|heads| heads.iter()));
            }
        }
        Ok(all.into_iter().collect())
    }

    /// Drops the proofs that a producer has shown it no longer needs. An account that it needs one for is in its file again.
    pub fn drop_before(&self, producer: MachineId, position: u64) -> Result<()> {
        let is_spent = |name: &String| {
            parse(name).is_some_and(|(of, end)| {
                of == producer
                    && (end <= position && Priority::at(end) == Priority::at(position)
                        || end > blindmesh_seal::LOSS_LOG)
            })
        };
        let mut spent = self.names()?.into_iter().filter(is_spent);
        spent.try_for_each(|name| self.drop_proof(&name))
    }

    pub fn drop_proof(&self, name: &str) -> Result<()> {
        Ok(self.0.remove(&format!("{DIR}/{name}"))?)
    }

    /// Begins the copy in which a large object is checked, and from which it is sent.
    pub fn begin_large(&self, size: u64) -> Result<LargeWriter> {
        self.0.create_dir(DIR)?;
        self.drop_large()?;
        if self.0.free_bytes()? < size.saturating_add(SPARE_BYTES) {
            return Err(blindmesh_store::Error::Full.into());
        }
        Ok(LargeWriter::create(&*self.0, LARGE_PATH)?)
    }

    /// The copy loses its name now, and its bytes once nothing has it open.
    pub fn drop_large(&self) -> Result<()> {
        // The store may have yet to link to it, and must not find the next object there instead.
        self.1.write_out()?;
        Ok(self.0.remove(LARGE_PATH)?)
    }
}

/// The runs of a producer's batches that this machine has delivered, and still has the receipts of.
pub(crate) async fn delivered_runs(
    store: &LocalStore,
    mesh: MeshId,
    producer: MachineId,
) -> Result<Vec<Run>> {
    let read = move |dir: &CourierDir| {
        let mut runs = Vec::<Run>::new();
        for name in dir.names()?.iter().filter(|name| parse(name).is_some_and(|it| it.0 == producer)) {
            let Some(Entry::Proof(proof)) = dir.read(name) else { continue };
            let Ok(batch) = Batch::verify(mesh, proof.batch) else { continue };
            match runs.iter_mut().rfind(|run| Some(run.tip) == batch.prev()) {
                Some(run) => (run.end, run.tip) = (batch.end(), batch.id()),
                None => runs.push(Run {
                    start: batch.first(),
                    end: batch.end(),
                    base: batch.prev(),
                    tip: batch.id(),
                }),
            }
        }
        Ok(runs)
    };
    CourierDir::of(store).run(read).await
}

pub(crate) fn parse(name: &str) -> Option<(MachineId, u64)> {
    let mut parts = name.split('-');
    Some((parts.next()?.parse().ok()?, u64::from_str_radix(parts.next()?, 16).ok()?))
}
