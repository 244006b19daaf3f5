//! The routine check of what the engine's own scrub leaves out: unsent data, and the store of a node that does not stay running.
//!
//! Unsent data has no other copy, and may wait for months. Rot there has to be found while the logger still has the file.

use std::sync::Arc;
use std::time::Duration;

use blindmesh_seal::Priority;
use blindmesh_store::{Outbox, Scrub, files};
use blindmesh_sync::Engine;

use crate::driver::Driver;
use crate::local_store::LocalStore;
use crate::verify;
use crate::walk::OutboxWalk;
use crate::{Result, blocking};

/// The position at which the pass over the outboxes goes on, so that a node which restarts often still gets through them.
pub(crate) const PLACE_FILE: &str = "scrub-unsent";
/// Unsent data is read at least this often, however long the store's pass may take.
const LONGEST_PASS: Duration = Duration::from_secs(24 * 3600);
const STEPS_IN_A_PASS: u32 = 144;
/// The same for the store, where a `sync` scrubs that.
pub(crate) const STORE_PLACE_FILE: &str = "scrub-by-sync";
/// The most that is read at once, since a `sync` waits for it.
const MOST_BYTES: f64 = (256 << 20) as f64;

/// The time between two steps.
pub(crate) fn pause(interval: Duration) -> Duration {
    (interval.min(LONGEST_PASS) / STEPS_IN_A_PASS).max(Duration::from_secs(1))
}

/// How much of a `pass` over so many bytes is due after so long.
#[expect(clippy::cast_possible_truncation, reason = "it is at most MOST_BYTES")]
fn due_bytes(bytes: u64, pass: Duration, waited: Duration) -> u64 {
    (bytes as f64 * waited.div_duration_f64(pass.max(Duration::from_secs(1)))).min(MOST_BYTES) as u64
}

/// Reads what is due of the store, as far as the end of a pass.
pub(crate) async fn stored(
    store: &LocalStore,
    driver: &Arc<Driver>,
    interval: Duration,
    waited: Duration,
) -> Result<()> {
    let (disk, most_bytes) =
        (store.disk().clone(), due_bytes(store.look(|it| it.stored_bytes()), interval, waited));
    let saved = blocking(move || files::load(&*disk, STORE_PLACE_FILE)).await.ok().flatten();
    let (mut place, mut read_bytes): (Scrub, _) =
        (saved.and_then(|it| minicbor::decode(&it).ok()).unwrap_or_default(), 0);
    loop {
        let (step, _) = verify::step_of_store(store, driver, &mut place).await?;
        read_bytes += step.bytes;
        if step.done || read_bytes > most_bytes {
            break;
        }
    }
    let (disk, bytes) = (store.disk().clone(), minicbor::to_vec(place).expect("a Vec takes any write"));
    Ok(blocking(move || files::save(&*disk, STORE_PLACE_FILE, &bytes)).await?)
}

/// Reads what is due of the outboxes, and at least one batch.
pub(crate) async fn unsent(
    store: &LocalStore,
    driver: &Arc<Driver>,
    interval: Duration,
    waited: Duration,
) -> Result<()> {
    let unsent_bytes = store.count_in_outboxes(Outbox::pending_bytes);
    let Some(outboxes) = store.outboxes().filter(|_| unsent_bytes > 0) else { return Ok(()) };
    let most_bytes = due_bytes(unsent_bytes, interval.min(LONGEST_PASS), waited);
    let (disk, folder) = (store.disk().clone(), driver.cx().folder.data_dir().join("outbox"));
    let from = blocking(move || {
        verify::drop_caches(&folder).ok();
        Some(u64::from_le_bytes(*files::load(&*disk, PLACE_FILE).ok()??.first_chunk()?))
    });
    let (from, lost) = (from.await.unwrap_or(0), outboxes.total(Outbox::lost));
    let mut in_order = Vec::from_iter(outboxes.iter());
    in_order.sort_by_key(|outbox| Priority::first_position(outbox.priority()));
    let (mut walk, mut read_bytes, mut next) = (OutboxWalk::new(in_order, from..u64::MAX), 0, 0);
    while let Some(cut) = walk.next().await? {
        let end = cut.positions().end;
        read_bytes += cut.draft.items.iter().map(|item| item.size).sum::<u64>();
        verify::rest_of(cut, outboxes, &driver.cx().tasks).await?;
        if read_bytes > most_bytes && outboxes.iter().any(|it| it.end() > end && it.pending() > 0) {
            next = end;
            break;
        }
    }
    if outboxes.total(Outbox::lost) != lost {
        driver.with_engine(Engine::look_at_alerts);
    }
    if next == from {
        return Ok(());
    }
    let disk = store.disk().clone();
    Ok(blocking(move || files::save_into_reserve(&*disk, PLACE_FILE, &[&next.to_le_bytes()])).await?)
}
