//! Saving pieces on a node, from a thread that may wait for a disk.

use std::ops::Range;
use std::time::{Duration, Instant};

use blindmesh_node::{Memos, Node, OutboxMarks, Saving, Upload};

use super::piece::Piece;
use super::round::Outlet;
use super::trouble::Trouble;
use super::{Error, pulse};

impl Outlet for Node {
    fn now(&self) -> Instant {
        Instant::now()
    }

    fn marks(&self) -> OutboxMarks {
        self.outbox_marks()
    }

    fn would_gather(&self) -> bool {
        Node::would_gather(self)
    }

    fn hold_for(&self, wait: Duration) {
        Node::hold_for(self, wait);
    }

    /// Yields first, so that a shutdown can end a long round.
    async fn step<R>(&self, work: impl FnOnce() -> R) -> R {
        tokio::task::yield_now().await;
        pulse::step(work)
    }

    /// Queues every piece before it waits for any, so that they share fsyncs.
    async fn save(&self, pieces: Vec<Piece>, hold: bool, trouble: &mut Trouble) -> Vec<(Piece, u64)> {
        let (mut queued, mut saved) = (Vec::new(), Vec::new());
        for mut piece in pieces {
            match queue(self, &mut piece, hold).await {
                Ok(saving) => queued.extend(saving.map(|saving| (piece, saving))),
                Err(error) => trouble.note(&piece.name, error),
            }
        }
        for (piece, saving) in queued {
            match saving.await {
                Ok(object) => saved.push((piece, object.position)),
                Err(error) => trouble.note(&piece.name, error),
            }
        }
        saved
    }

    async fn replace_held(&self, held: Range<u64>, pieces: &[Piece]) -> bool {
        let mut parts = Vec::new();
        for piece in pieces {
            let Ok(Some(upload)) = read(self, piece).await else { return false };
            let Ok(part) = upload.seal(piece.meta(&self.digest_key())).await else { return false };
            parts.push(part);
        }
        let Ok(saver) = self.saver() else { return false };
        saver.replace_held(held, parts).await.is_ok()
    }

    async fn verify(&self, positions: Range<u64>, trouble: &mut Trouble) -> bool {
        let verified = self.verify_saved(positions).await;
        verified.map_err(|error| trouble.note("reading back what was saved", error)).is_ok()
    }

    fn memos(&self) -> Option<&Memos> {
        Some(self.saver().ok()?.memos()?)
    }

    async fn let_go(&self) {
        if let Ok(saver) = self.saver() {
            saver.let_held_go().await;
        }
    }
}

async fn queue(node: &Node, piece: &mut Piece, hold: bool) -> Result<Option<Saving>, Error> {
    let Some(upload) = read(node, piece).await? else { return Ok(None) };
    let part = upload.seal(piece.meta(&node.digest_key())).await?;
    piece.copied_bytes = piece.size().saturating_sub(part.own_bytes());
    let saver = node.saver()?;
    Ok(Some(if hold { saver.queue_held(part).await? } else { saver.queue(part).await? }))
}

/// `None` if the file was rotated or rewritten since the scan, which the next scan will sort out.
async fn read(node: &Node, piece: &Piece) -> Result<Option<Upload>, Error> {
    let (mut upload, mut reader) = (node.upload()?.of(&piece.meta(&node.digest_key())), piece.reader());
    while !reader.is_done() {
        let Some(bytes) = node.step(|| reader.next_block()).await? else { return Ok(None) };
        upload.write(&bytes).await?;
    }
    Ok(Some(upload))
}
