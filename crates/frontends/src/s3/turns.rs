//! Letting only a few uploads at once have buffers, since each takes over a megabyte that a gateway may not have.
//!
//! The others spool what their clients send, and wait for a turn only once they have a stretch of it. An upload gives up
//! a turn that another wants as soon as it would wait for its client, or has saved a stretch. So no client waits for
//! another client, and an upload that is alone never spools.

use std::sync::Arc;

use blindmesh_node::{Meta, Node, Saving, Upload};
use blindmesh_seal::saturating_usize;
use s3s::S3Result;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, watch};

use super::error::to_s3;
use super::spool::{Spool, Spools};

const STRETCH_BYTES: u64 = 1 << 20;

#[derive(Clone)]
pub(super) struct Turns {
    free: Arc<Semaphore>,
    waiting: watch::Sender<usize>,
}

/// Counts as waiting until it is dropped.
struct Waiting<'a>(&'a Turns);

/// An upload that takes turns.
pub(super) struct Writer {
    /// Boxed, since each future that it is moved into has room for a copy.
    upload: Box<Upload>,
    turns: Turns,
    spools: Spools,
    turn: Option<OwnedSemaphorePermit>,
    /// In this turn.
    spent_bytes: u64,
    /// What its buffers held when its last turn ended.
    buffers: Option<Spool>,
    /// What has come since.
    backlog: Spool,
}

impl Turns {
    pub fn new(at_once: usize) -> Self {
        Self { free: Arc::new(Semaphore::new(at_once)), waiting: watch::Sender::new(0) }
    }

    fn try_take(&self) -> Option<OwnedSemaphorePermit> {
        self.free.clone().try_acquire_owned().ok()
    }

    async fn take(&self) -> OwnedSemaphorePermit {
        if let Some(turn) = self.try_take() {
            return turn;
        }
        self.waiting.send_modify(|count| *count += 1);
        let _waiting = Waiting(self);
        self.free.clone().acquire_owned().await.expect("it is never closed")
    }

    async fn until_wanted(&self) {
        // This holds the sender, so there is no error.
        let _ = self.waiting.subscribe().wait_for(|count| *count > 0).await;
    }
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.0.waiting.send_modify(|count| *count -= 1);
    }
}

impl Writer {
    pub fn new(node: &Node, turns: &Turns, spools: &Spools) -> S3Result<Self> {
        Ok(Self {
            upload: node.upload().map_err(to_s3)?.into(),
            turns: turns.clone(),
            spools: spools.clone(),
            turn: turns.try_take(),
            spent_bytes: 0,
            buffers: None,
            backlog: spools.begin(),
        })
    }

    /// Waits for its client, and ends its turn if that is wanted meanwhile.
    pub async fn wait_for<R>(&mut self, client: impl Future<Output = S3Result<R>>) -> S3Result<R> {
        let mut client = std::pin::pin!(client);
        tokio::select! {
            biased;
            answer = &mut client => return answer,
            () = self.turns.until_wanted(), if self.turn.is_some() => {}
        }
        self.end_turn().await?;
        client.await
    }

    pub async fn write(&mut self, bytes: impl AsRef<[u8]>) -> S3Result<()> {
        if self.turn.is_some() {
            self.spend(bytes.as_ref()).await?;
            drop(bytes);
        } else {
            self.backlog.append(bytes).await.map_err(to_s3)?;
            if self.backlog.len() >= STRETCH_BYTES {
                self.take_turn().await?;
            }
        }
        if self.spent_bytes >= STRETCH_BYTES && *self.turns.waiting.borrow() > 0 {
            self.end_turn().await?;
        }
        Ok(())
    }

    /// Returns once it has a turn, and has caught up.
    pub async fn take_turn(&mut self) -> S3Result<()> {
        if self.turn.is_some() {
            return Ok(());
        }
        self.turn = Some(self.turns.take().await);
        self.catch_up().await
    }

    /// Its turn ends when it is queued, so that many can share an fsync. One of a few bytes needs none.
    pub async fn finish(mut self, meta: Meta, is_abandoned: impl FnOnce() -> bool) -> S3Result<Saving> {
        let is_small = self.buffers.is_none() && self.backlog.is_in_memory();
        if is_small {
            self.catch_up().await?
        } else {
            self.take_turn().await?
        }
        Box::pin(self.upload.finish_unless(meta, is_abandoned)).await.map_err(to_s3)
    }

    async fn catch_up(&mut self) -> S3Result<()> {
        if let Some(buffers) = self.buffers.take() {
            let (mut reader, mut all) =
                (buffers.reader(), Vec::with_capacity(saturating_usize(buffers.len())));
            while let Some(bytes) = reader.next().await.map_err(to_s3)? {
                all.extend(bytes);
            }
            self.upload.resume(&all).map_err(to_s3)?;
            buffers.delete().await;
        }
        let backlog = std::mem::replace(&mut self.backlog, self.spools.begin());
        let mut reader = backlog.reader();
        while let Some(bytes) = reader.next().await.map_err(to_s3)? {
            self.spend(&bytes).await?;
        }
        backlog.delete().await;
        Ok(())
    }

    async fn spend(&mut self, bytes: &[u8]) -> S3Result<()> {
        self.spent_bytes += bytes.len() as u64;
        self.upload.write(bytes).await.map_err(to_s3)
    }

    async fn end_turn(&mut self) -> S3Result<()> {
        let bytes = self.upload.pause().await.map_err(to_s3)?;
        self.buffers.insert(self.spools.begin()).append(bytes).await.map_err(to_s3)?;
        (self.turn, self.spent_bytes) = (None, 0);
        Ok(())
    }
}
