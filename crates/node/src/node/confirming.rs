//! Whether what this machine has saved is confirmed. Whoever says so, or gives up another copy, goes by a [`Confirmed`].

use std::sync::Arc;

use blindmesh_sync::Engine;

use super::Node;
use crate::{Confirmed, Error, Memos, ObjectId, OutboxMarks, Priority, Result};

impl Node {
    /// What is known to be confirmed. It asks nobody, and a restart forgets none of it.
    pub fn confirmed(&self) -> Confirmed {
        self.0.driver.with_engine(|engine, _| engine.confirmed())
    }

    /// The same, of what had been saved by these marks.
    pub fn confirmed_before(&self, saved: OutboxMarks) -> Confirmed {
        let others = saved.others.values().flatten().map(|outbox| outbox.end);
        self.confirmed().before(&Vec::from_iter(others.chain([saved.end])))
    }

    /// A sync waits for no object while the budget is spent. This fails if it still is, and else waits for the readings that
    /// had been saved by these marks.
    pub(super) async fn send_the_rest(&self, saved: OutboxMarks) -> Result<()> {
        let is_behind = |log: Priority| {
            let [now, then] = [self.outbox_marks(), saved].map(|marks| marks.around(log.first_position()));
            now.zip(then).is_some_and(|(now, then)| now.start < then.end.min(now.end))
        };
        while [Priority::High, Priority::Normal].into_iter().any(is_behind) {
            if self.0.driver.with_engine(|engine, _| engine.is_frugal()) {
                return Err(Error::BudgetSpent);
            }
            self.0.driver.sync(Engine::replicate).await?;
        }
        Ok(())
    }

    /// How many deltas have turned out to be orphans. Each is counted once, so tell the user.
    pub fn take_orphans(&self) -> u64 {
        self.0.driver.with_engine(|engine, _| engine.take_orphans())
    }

    /// See [`Memos::orphans_to_tell`].
    pub async fn orphans(&self, writes_off: bool) -> Vec<ObjectId> {
        match self.memos() {
            Some(memos) => memos.orphans_to_tell(self.confirmed(), writes_off).await,
            None => Vec::new(),
        }
    }

    pub(super) fn memos(&self) -> Option<&Arc<Memos>> {
        self.0.saver.as_ref()?.memos()
    }

    /// Waits until all that is saved so far, and may use the link, is replicated. Then it asks the archives for the rest.
    /// That costs a gateway a few hundred bytes, so it is only for someone who waits.
    pub async fn confirm(&self) -> Result<Confirmed> {
        let saved = self.outbox_marks();
        if self.0.driver.announced().await? {
            self.confirm_landed(saved).await
        } else {
            Ok(self.confirmed_before(saved))
        }
    }

    /// Waits as a sync does, if the archives have lost something that this machine may yet send again. Otherwise it costs nothing.
    pub async fn mend_losses(&self) -> Result<()> {
        if self.0.driver.with_engine(|engine, _| engine.has_losses_to_mend()) {
            self.replicate().await?;
        }
        Ok(())
    }

    /// Asks about whatever was saved by these marks and has been replicated since the last question, as when an order
    /// has released it. If there is nothing, it costs nothing.
    pub async fn confirm_landed(&self, saved: OutboxMarks) -> Result<Confirmed> {
        while self.confirmed_before(saved).owed().is_some() && self.0.driver.announced().await? {}
        Ok(self.confirmed_before(saved))
    }
}
