//! Going through all the batches in the store, or in the outbox, a little at a time.
//!
//! The engine's lock is let go between steps, so a long listing holds up no connection.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use blindmesh_seal::{Batch, MachineId};
use blindmesh_store::{self as store, Cut, Holdings, Outbox, Run, Shelf};

use crate::Result;
use crate::local_store::LocalStore;
use crate::threads::blocking;

/// One step reads at most this many batches, and stops sooner if they come to this many positions.
const STEP_BATCHES: usize = 64;
const STEP_POSITIONS: u64 = 4096;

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
    /// What is left of each outbox.
    left: VecDeque<(Arc<Outbox>, Range<u64>)>,
}

impl StoreWalk {
    pub fn new(store: &LocalStore) -> Self {
        Self { producers: store.look(|store| store.producers().collect()), current: None }
    }

    /// Only one producer's.
    pub fn of(producer: MachineId) -> Self {
        Self { producers: vec![producer], current: None }
    }

    /// Some batches of one run.
    pub async fn next(&mut self, store: &LocalStore) -> Result<Option<Vec<Batch>>> {
        tokio::task::yield_now().await;
        Ok(store.read(|store| self.step(store)).await?)
    }

    fn step(&mut self, store: &mut Holdings) -> store::Result<Option<Vec<Batch>>> {
        loop {
            if let Some(walk) = &mut self.current
                && let Some(batches) = walk.step(store)?
            {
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
    pub fn new<'a>(outboxes: impl IntoIterator<Item = &'a Arc<Outbox>>, positions: Range<u64>) -> Self {
        let of = |outbox: &Arc<Outbox>| {
            (
                outbox.clone(),
                positions.start.max(outbox.priority().first_position())..positions.end.min(outbox.end()),
            )
        };
        Self { left: outboxes.into_iter().map(of).collect() }
    }

    pub async fn next(&mut self) -> Result<Option<Cut>> {
        while let Some((outbox, positions)) = self.left.front_mut() {
            let (outbox, Range { start, end }) = (outbox.clone(), positions.clone());
            if start < end
                && let Some(cut) = blocking(move || outbox.cut(start, usize::MAX)).await?
                && cut.draft.first < end
            {
                positions.start = cut.positions().end;
                return Ok(Some(cut.ending_by(end)));
            }
            self.left.pop_front();
        }
        Ok(None)
    }
}

/// What has rotted, or has been dropped since the walk began, is simply no longer there.
pub(crate) fn if_intact<T>(read: store::Result<T>) -> store::Result<Option<T>> {
    match read {
        Err(store::Error::Missing | store::Error::Damaged) => Ok(None),
        read => read.map(Some),
    }
}
