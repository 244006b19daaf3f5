//! Saving pieces on a node, from a thread that may wait for a disk.

use std::cell::RefCell;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use blindmesh_node::{Confirmed, Memos, Node, OutboxMarks, Saving, Unsaved};
use tokio::sync::Notify;

use super::packer::Packer;
use super::piece::Piece;
use super::round::{Outlet, Packed};
use super::trouble::Trouble;
use super::{Error, pulse};

pub struct NodeOutlet {
    node: Node,
    proof_wanted: Arc<Notify>,
    /// `None` if it only gathers.
    packer: Option<Arc<Packer>>,
    /// The losses that the tracker was last told of.
    lost: RefCell<Vec<Range<u64>>>,
}

impl NodeOutlet {
    pub fn new(node: Node, proof_wanted: Arc<Notify>, packer: Option<Arc<Packer>>) -> Self {
        Self { node, proof_wanted, packer, lost: RefCell::default() }
    }

    /// `None` if the file was rotated or rewritten since the scan, which the next scan will sort out.
    async fn seal(&self, piece: &Piece) -> Result<Option<Unsaved>, Error> {
        let meta = piece.meta(&self.node.digest_key());
        let (mut upload, mut reader) = (self.node.upload()?.of(&meta), piece.reader());
        while !reader.is_done() {
            let Some(bytes) = self.step(|| reader.next_block()).await? else { return Ok(None) };
            upload.write(&bytes).await?;
        }
        Ok(Some(upload.seal(meta).await?))
    }

    async fn queue(&self, piece: &mut Piece, hold: bool) -> Result<Option<Saving>, Error> {
        let Some(part) = self.seal(piece).await? else { return Ok(None) };
        piece.copied_bytes = piece.size().saturating_sub(part.own_bytes());
        let saver = self.node.saver()?;
        Ok(Some(if hold { saver.queue_held(part).await? } else { saver.queue(part).await? }))
    }
}

impl Outlet for NodeOutlet {
    fn now(&self) -> Instant {
        Instant::now()
    }

    fn marks(&self) -> OutboxMarks {
        self.node.outbox_marks()
    }

    fn would_gather(&self) -> bool {
        self.node.would_gather()
    }

    fn hold_for(&self, wait: Duration) {
        self.node.hold_for(wait);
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
            match self.queue(&mut piece, hold).await {
                Ok(saving) => queued.extend(saving.map(|it| (piece, it))),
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
            let Ok(Some(part)) = self.seal(piece).await else { return false };
            parts.push(part);
        }
        let Ok(saver) = self.node.saver() else { return false };
        saver.replace_held(held, parts).await.is_ok()
    }

    async fn verify(&self, positions: Range<u64>, trouble: &mut Trouble) -> bool {
        let verified = self.node.verify_saved(positions).await;
        verified.map_err(|error| trouble.note("reading back what was saved", error)).is_ok()
    }

    fn memos(&self) -> Option<&Memos> {
        Some(self.node.saver().ok()?.memos()?)
    }

    async fn let_go(&self) {
        if let Ok(saver) = self.node.saver() {
            saver.let_held_go().await;
        }
    }

    fn confirmed(&self) -> Confirmed {
        self.node.confirmed()
    }

    fn take_lost(&self) -> Vec<Range<u64>> {
        let lost = self.node.to_save_again();
        if self.lost.replace(lost.clone()) == lost { Vec::new() } else { lost }
    }

    fn ask_to_confirm(&self) {
        self.proof_wanted.notify_one();
    }

    fn pack(&self, pieces: Vec<Piece>) {
        if let Some(packer) = self.packer.as_ref().filter(|_| !pieces.is_empty()) {
            packer.add(pieces);
        }
    }

    async fn take_packed(&self) -> Vec<(Piece, Packed)> {
        self.packer.as_ref().map_or_else(Vec::new, |it| it.take_done())
    }
}
