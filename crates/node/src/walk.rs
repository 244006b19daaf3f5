//! Going through all the batches in the store, or in the outbox, a little at a time.
//!
//! The engine's lock is let go between steps, so a long listing holds up no connection.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use blindmesh_seal::{Batch, MachineId};
use blindmesh_store::{self as store, Cut, Holdings, Outbox, Run, Shelf};
use tokio::time::{Instant, timeout};

use crate::threads::blocking;
use crate::{Node, Result};

/// One step reads at most this many batches, and stops sooner if they come to this many positions.
const STEP_BATCHES: usize = 64;
const STEP_POSITIONS: u64 = 4096;

/// How bytes that are on their way from the disk or object storage, or an index that is being rebuilt, are waited for.
const COLD_RETRY: Duration = Duration::from_millis(20);
const COLD_PATIENCE: Duration = Duration::from_secs(60);

/// The listed batches, producer by producer and run by run.
pub(crate) struct StoreWalk {
    producers: Vec<MachineId>,
    current: Option<ProducerWalk>,
}

/// A producer's runs as they were when its turn came.
struct ProducerWalk {
    producer: MachineId,
    runs: Vec<Run>,
    /// The run that the last step was in.
    run: usize,
    position: u64,
}

/// The objects that were unreleased when it began, less any that are released before it gets to them.
pub(crate) struct OutboxWalk {
    outbox: Arc<Outbox>,
    positions: Range<u64>,
}

impl StoreWalk {
    pub fn new(node: &Node) -> Self {
        Self { producers: node.with_holdings(|store| store.producers().collect()), current: None }
    }

    /// Only one producer's.
    pub fn of(producer: MachineId) -> Self {
        Self { producers: vec![producer], current: None }
    }

    /// Some batches of one run.
    pub async fn next(&mut self, node: &Node) -> Result<Option<Vec<Batch>>> {
        tokio::task::yield_now().await;
        Ok(node.read_store(|store| self.step(store)).await?)
    }

    fn step(&mut self, store: &mut Holdings) -> store::Result<Option<Vec<Batch>>> {
        loop {
            if let Some(batches) = self.current.as_mut().map_or(Ok(None), |walk| walk.step(store))? {
                return Ok(Some(batches));
            }
            let Some(producer) = self.producers.pop() else { return Ok(None) };
            let runs = store.runs(Shelf::Listed, producer).to_vec();
            self.current = Some(ProducerWalk { producer, runs, run: 0, position: 0 });
        }
    }
}

impl ProducerWalk {
    fn step(&mut self, store: &mut Holdings) -> store::Result<Option<Vec<Batch>>> {
        while self.runs.get(self.run).is_some_and(|run| self.position >= run.end) {
            (self.run, self.position) = (self.run + 1, 0);
        }
        let Some(run) = self.runs.get(self.run) else { return Ok(None) };
        let start = self.position.max(run.start);
        let end = run.end.min(start + STEP_POSITIONS);
        let chain = store.chain(Shelf::Listed, self.producer, run, start..end, false, STEP_BATCHES);
        let chain = if_intact(chain)?.unwrap_or_default();
        let batches = chain.iter().filter_map(|(batch, _)| if_intact(store.batch(batch)).transpose());
        let batches = batches.collect::<store::Result<_>>()?;
        self.position = chain.last().map_or(end, |(batch, _)| batch.end());
        Ok(Some(batches))
    }
}

impl OutboxWalk {
    /// `None` on an archive, which has no outbox.
    pub fn new(node: &Node) -> Option<Self> {
        Self::over(node, 0..u64::MAX)
    }

    pub fn over(node: &Node, positions: Range<u64>) -> Option<Self> {
        let outbox = node.0.saver.as_ref()?.outbox.clone();
        Some(Self { positions: positions.start..positions.end.min(outbox.end()), outbox })
    }

    pub fn outbox(&self) -> &Arc<Outbox> {
        &self.outbox
    }

    pub async fn next(&mut self) -> Result<Option<Cut>> {
        if self.positions.is_empty() {
            return Ok(None);
        }
        let (outbox, from) = (self.outbox.clone(), self.positions.start);
        let (cut, end) = (blocking(move || outbox.cut(from, usize::MAX)).await?, self.positions.end);
        let cut = cut.filter(|cut| cut.draft.first < end).map(|cut| cut.ending_by(end));
        self.positions.start = cut.as_ref().map_or(u64::MAX, |cut| positions_of(cut).end);
        Ok(cut)
    }
}

impl Node {
    /// Reads the store under the engine's lock, and again for as long as the bytes are on their way.
    pub(crate) async fn read_store<T>(
        &self,
        mut read: impl FnMut(&mut Holdings) -> store::Result<T>,
    ) -> store::Result<T> {
        let mut deadline = Instant::now() + COLD_PATIENCE;
        let mut unread_bytes = None;
        loop {
            let warmed = self.0.driver.warmed.notified();
            let (outcome, unread) = self.with_engine(|engine, _| {
                let store = &mut engine.holdings();
                (
                    if store.is_indexing() { Err(store::Error::Index) } else { read(store) },
                    store.unread_bytes(),
                )
            });
            if unread_bytes.replace(unread) != Some(unread) {
                deadline = Instant::now() + COLD_PATIENCE;
            }
            match outcome {
                Err(store::Error::Cold | store::Error::Index) if Instant::now() < deadline => {}
                outcome => return outcome,
            }
            // The store mends its index as it commits, which a node that is not started does only when told.
            if !self.is_started() {
                self.with_engine(|engine, _| engine.flush());
            }
            // Either way, it is time to try again.
            timeout(COLD_RETRY, warmed).await.ok();
        }
    }

    /// Returns once the store has committed all that it was given so far, for a command that is about to say so.
    pub async fn wait_for_commit(&self) -> crate::Result<()> {
        if !self.is_started() {
            self.with_engine(|engine, _| engine.flush());
        }
        let (mark, deadline) = (self.with_holdings(|store| store.written()), Instant::now() + COLD_PATIENCE);
        while self.with_holdings(|store| store.durable() < mark) {
            if Instant::now() >= deadline {
                return Err(store::Error::Failed.into());
            }
            tokio::time::sleep(COLD_RETRY).await;
        }
        Ok(())
    }
}

pub(crate) fn positions_of(cut: &Cut) -> Range<u64> {
    cut.draft.first..cut.draft.first + cut.draft.items.len() as u64
}

/// What has rotted, or has been dropped since the walk began, is simply no longer there.
pub(crate) fn if_intact<T>(read: store::Result<T>) -> store::Result<Option<T>> {
    match read {
        Err(store::Error::Missing | store::Error::Damaged) => Ok(None),
        read => read.map(Some),
    }
}
