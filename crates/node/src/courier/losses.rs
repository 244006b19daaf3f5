//! Asking what the archives have lost of the gateways that this machine carries files for, and dropping the receipts of that.
//!
//! A producer lets its last copy go for such receipts. With none, it exports the batch again, so a wrong drop costs only a trip.

use std::time::Duration;

use blindmesh_seal::{Batch, BatchRef};
use blindmesh_sync::courier::Entry;
use tokio::time::{Instant, sleep};

use super::Courier;
use super::dir::CourierDir;
use crate::Result;

/// How long the archives get to say that they have such a batch after all.
const TO_HEAR: Duration = Duration::from_secs(5);
/// The same to answer the questions. One that they miss is asked again the next time.
const TO_ANSWER: Duration = Duration::from_secs(20);
const LOOK: Duration = Duration::from_millis(20);

impl Courier {
    /// It does nothing unless this node hears some archive.
    pub(crate) async fn check_for_losses(&self) -> Result<()> {
        self.driver.with_engine(|engine, now| engine.ask_carried_questions(now));
        let began = Instant::now();
        self.drop_stale_receipts().await?;
        while began.elapsed() < TO_ANSWER
            && self.driver.with_engine(|engine, _| engine.is_asking_carried_questions())
        {
            sleep(LOOK).await;
        }
        Ok(())
    }

    async fn drop_stale_receipts(&self) -> Result<()> {
        let mesh = self.driver.cx().signer.mesh();
        let batch_of = move |dir: &CourierDir, name: String| match dir.read(&name)? {
            Entry::Proof(proof) => Some((name, Batch::parse_trusted(mesh, proof.batch).ok()?.reference())),
            _ => None,
        };
        let read_all = move |dir: &CourierDir| {
            dir.names().map(|names| Vec::from_iter(names.into_iter().filter_map(|it| batch_of(dir, it))))
        };
        let mut stale = self.dir.run(read_all).await?;
        self.keep_the_unclaimed(&mut stale);
        if stale.is_empty() {
            return Ok(());
        }
        // An archive may have yet to tell of a batch that it has only just signed for.
        let (since, began) =
            (self.driver.with_engine(|engine, now| engine.ask_for_lists(now)), Instant::now());
        while began.elapsed() < TO_HEAR && !self.driver.with_engine(|engine, _| engine.has_lists_since(since))
        {
            sleep(LOOK).await;
        }
        self.keep_the_unclaimed(&mut stale);
        self.dir.run(move |dir| stale.iter().try_for_each(|(name, _)| dir.drop_proof(name))).await
    }

    fn keep_the_unclaimed(&self, proofs: &mut Vec<(String, BatchRef)>) {
        self.driver.with_engine(|engine, _| proofs.retain(|(_, batch)| engine.is_unclaimed(batch)));
    }
}
