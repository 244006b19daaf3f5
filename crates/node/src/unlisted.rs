//! Asking the archives for single batches of a log that this laptop does not list.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use blindmesh_seal::{Batch, MachineId};
use blindmesh_store::Run;
use blindmesh_sync::{Query, Reply};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::time::timeout;

use crate::driver::Driver;

const REPLY_WAIT: Duration = Duration::from_secs(10);
/// One of two may be slow.
const ASKED: usize = 2;

/// The best first.
pub(crate) fn archives_in_reach(driver: &Arc<Driver>) -> Vec<MachineId> {
    if !driver.is_started() {
        return Vec::new();
    }
    let (reach, best) = driver.with_engine(|engine, now| (engine.reach(now), engine.sources(now, None)));
    let mut archives =
        Vec::from_iter(reach.into_iter().filter(|(_, it)| it.can_be_asked()).map(|(id, _)| id));
    archives.sort_by_key(|id| best.iter().position(|it| it == id).unwrap_or(usize::MAX));
    archives
}

/// The batches at some positions on the chain behind a run's tip, the last first. None, if no archive gives them.
pub(crate) async fn batches(
    driver: &Arc<Driver>,
    producer: MachineId,
    run: Run,
    positions: Range<u64>,
) -> Vec<Batch> {
    let has_it = |&archive: &MachineId| {
        let has_tip = |it: &Run| it.positions().contains(&(run.end - 1));
        driver.with_engine(|engine, _| engine.claimed(archive, producer).iter().any(has_tip))
    };
    let claimers = Vec::from_iter(archives_in_reach(driver).into_iter().filter(has_it));
    for asked in claimers.chunks(ASKED).take(ASKED) {
        let ask = |&archive: &MachineId| batches_from(driver, archive, producer, run, positions.clone());
        let mut replies = FuturesUnordered::from_iter(asked.iter().map(ask));
        while let Some(batches) = replies.next().await {
            if !batches.is_empty() {
                return batches;
            }
        }
    }
    Vec::new()
}

/// What one archive gives of them, as far as the producer has signed it. That they are on the chain is its word.
pub(crate) async fn batches_from(
    driver: &Arc<Driver>,
    archive: MachineId,
    producer: MachineId,
    run: Run,
    positions: Range<u64>,
) -> Vec<Batch> {
    let query = Query::Batches { producer, run, positions: positions.clone() };
    let Ok(Some(Reply::Batches(batches))) = timeout(REPLY_WAIT, driver.ask(archive, query)).await else {
        return Vec::new();
    };
    let is_asked =
        |it: &Batch| it.producer() == producer && it.first() < positions.end && positions.start < it.end();
    batches
        .into_iter()
        .map_while(|it| Batch::verify(driver.cx().signer.mesh(), it).ok().filter(is_asked))
        .collect()
}
