//! Waiting for an import's batches to reach three archives, for as long as they are getting anywhere.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use blindmesh_seal::{BatchId, LOSS_LOG};
use blindmesh_sync::courier::{Announcement, CheckedParcel, Underway};
use tokio::sync::{OwnedMutexGuard, oneshot};
use tokio::time::{Instant, sleep, timeout};

use super::Courier;
use super::dir::CourierDir;
use crate::Result;
use crate::driver::Driver;

/// Room and progress come with no event of their own.
const LOOK_EVERY: Duration = Duration::from_millis(100);
/// Archives are given this much longer to copy a large object among themselves, which cannot be watched.
const ARCHIVE_BYTES_PER_MS: u64 = 2_000;

/// One import's deliveries. Dropping it abandons those that are open.
pub(super) struct Deliverer {
    driver: Arc<Driver>,
    dir: CourierDir,
    stall_timeout: Duration,
    needs_link: Option<oneshot::Sender<()>>,
    has_given_up: bool,
    /// How many objects have three receipts.
    pub delivered: u64,
    /// The accounts that have been given, and lack them.
    pub accounts: BTreeSet<BatchId>,
    _turn: OwnedMutexGuard<()>,
}

impl Deliverer {
    /// Waits for any other import to end.
    pub async fn new(courier: &Courier, stall_timeout: Duration, needs_link: oneshot::Sender<()>) -> Self {
        Self {
            _turn: courier.importing.clone().lock_owned().await,
            driver: courier.driver.clone(),
            dir: courier.dir.clone(),
            stall_timeout,
            needs_link: Some(needs_link),
            has_given_up: false,
            delivered: 0,
            accounts: BTreeSet::new(),
        }
    }

    /// Waits until another delivery may begin. False once the archives have been given up on.
    pub async fn make_room(&mut self) -> Result<bool> {
        self.go_online();
        self.wait_until(|underway| underway.has_room).await
    }

    fn go_online(&mut self) {
        if let Some(needs_link) = self.needs_link.take() {
            // A caller that does not listen has a started node.
            needs_link.send(()).ok();
            // An operator who imports expects the link to be tried now, whatever failed before.
            self.driver.with_engine(|engine, now| engine.sync(now));
        }
    }

    /// Waits until an archive has the file's alarm. False if none takes it in time.
    pub async fn pass_on_report(&mut self) -> Result<bool> {
        self.needs_link.take().into_iter().for_each(|needs_link| _ = needs_link.send(()));
        let (since, began) = (self.driver.with_engine(|engine, now| engine.sync(now)), Instant::now());
        while !self.has_given_up && began.elapsed() <= self.stall_timeout {
            if self.driver.with_engine(|engine, now| engine.has_passed_on_reports(now, since)) {
                return Ok(true);
            }
            self.driver.cx().tasks.until_stopped(sleep(LOOK_EVERY)).await?;
        }
        Ok(false)
    }

    pub async fn deliver(&mut self, parcel: CheckedParcel) -> Result<()> {
        let began = Instant::now();
        loop {
            let warmed = self.driver.warmed();
            let is_begun = self.driver.with_engine(|engine, now| engine.deliver(now, parcel.clone()));
            if is_begun || began.elapsed() > self.stall_timeout {
                return Ok(());
            }
            // Either way, it is time to try again.
            self.driver.cx().tasks.until_stopped(timeout(LOOK_EVERY, warmed)).await?.ok();
        }
    }

    pub async fn finish(&mut self) -> Result<()> {
        self.wait_until(|underway| underway.bytes == 0).await.map(drop)
    }

    /// Says whether all that has been delivered is announced, once that is known or the time is up.
    pub async fn announce(&mut self) -> Result<bool> {
        let (mut changes, began) = (self.driver.changes(), Instant::now());
        loop {
            let is_late = self.has_given_up || began.elapsed() > self.stall_timeout;
            match self.driver.with_engine(|engine, now| engine.announce_deliveries(now)) {
                Announcement::Asking | Announcement::AskingOfEarlier if !is_late => {}
                Announcement::Made | Announcement::AskingOfEarlier => return Ok(true),
                Announcement::Asking | Announcement::Denied => return Ok(false),
            }
            // Either way, it is time to look again.
            self.driver.cx().tasks.until_stopped(timeout(LOOK_EVERY, changes.changed())).await?.ok();
        }
    }

    async fn wait_until(&mut self, is_enough: impl Fn(&Underway) -> bool) -> Result<bool> {
        let (mut changes, mut moved_at, mut most_sent) = (self.driver.changes(), Instant::now(), 0);
        while !self.has_given_up {
            let mut underway = self.driver.with_engine(|engine, _| engine.underway());
            if !underway.proofs.is_empty() || underway.sent > most_sent {
                (moved_at, most_sent) = (Instant::now(), underway.sent);
            }
            for (batch, proof) in underway.proofs.drain(..) {
                self.dir.run(move |dir| dir.keep(&batch, proof)).await?;
                self.accounts.remove(&batch.id);
                if batch.first < LOSS_LOG {
                    self.delivered += u64::from(batch.count);
                }
            }
            if is_enough(&underway) {
                return Ok(true);
            }
            let copying = Duration::from_millis(underway.bytes / ARCHIVE_BYTES_PER_MS);
            self.has_given_up = moved_at.elapsed() > self.stall_timeout.saturating_add(copying);
            // Either way, it is time to look again.
            self.driver.cx().tasks.until_stopped(timeout(LOOK_EVERY, changes.changed())).await?.ok();
        }
        Ok(false)
    }
}

impl Drop for Deliverer {
    fn drop(&mut self) {
        self.driver.with_engine(|engine, now| engine.abandon_deliveries(now));
        // If this fails, the next large object deletes it.
        self.dir.drop_large().ok();
    }
}
