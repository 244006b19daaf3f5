//! The routine check of what the engine's own scrub leaves out: unsent data, and then the small files.
//!
//! Unsent data has no other copy, and may wait for months. Rot there has to be found while the logger still has the file.

use std::sync::Arc;
use std::time::Duration;

use blindmesh_seal::Priority;
use blindmesh_store::{Outbox, files};
use blindmesh_sync::Engine;
use tokio::time::Instant;

use crate::driver::Driver;
use crate::local_store::LocalStore;
use crate::roster_copy::RosterCopy;
use crate::verify::{self, SmallFiles};
use crate::walk::OutboxWalk;
use crate::{Result, blocking};

/// The position at which the pass over the outboxes goes on, so that a node which restarts often still gets through them.
const PLACE_FILE: &str = "scrub-unsent";
/// Unsent data is read at least this often, however long the store's pass may take.
const LONGEST_PASS: Duration = Duration::from_secs(24 * 3600);
const STEPS_IN_A_PASS: u32 = 144;
/// The first step comes sooner, for a gateway that is never on for long.
const FIRST_STEP: Duration = Duration::from_secs(60);

pub(crate) async fn run(
    store: LocalStore,
    driver: Arc<Driver>,
    roster: Arc<RosterCopy>,
    files: Arc<SmallFiles>,
    interval: Duration,
) {
    let pass = interval.clamp(Duration::from_secs(1), LONGEST_PASS);
    let pause = (pass / STEPS_IN_A_PASS).max(Duration::from_secs(1));
    let mut checked_files_at = Instant::now();
    driver.tick_after(pause.min(FIRST_STEP)).await;
    loop {
        let unsent_bytes = store.count_in_outboxes(Outbox::pending_bytes);
        if unsent_bytes > 0
            && let Err(error) = step(&store, &driver, unsent_bytes / (pass.as_secs() / pause.as_secs())).await
        {
            tracing::warn!(%error, "the routine check of unsent data had to leave some out");
        }
        if checked_files_at.elapsed() >= interval {
            checked_files_at = Instant::now();
            let parts = (store.clone(), driver.clone(), roster.clone(), files.clone());
            // Each file that has rotted is logged, and mended if it can be.
            driver.cx().tasks.long_job(move || parts.3.check(&parts.0, &parts.1, &parts.2)).await.ok();
        }
        driver.tick_after(pause).await;
    }
}

/// Reads about this much, and at least one batch.
async fn step(store: &LocalStore, driver: &Arc<Driver>, most_bytes: u64) -> Result<()> {
    let Some(outboxes) = store.outboxes() else { return Ok(()) };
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
