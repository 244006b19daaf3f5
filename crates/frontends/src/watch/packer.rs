//! The thread that packs and saves what a look has left in the spool.
//!
//! It works on two pieces at most, in turns: the one that has waited longest, and one that is much smaller or more urgent.
//! So no piece starves, and rows do not wait for a recording.

use std::cell::Cell;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};
use std::{io, thread};

use blindmesh_node::{Node, Saving};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::Notify;

use super::cards::is_silence;
use super::piece::{MAX_PART_BYTES, Piece};
use super::round::Packed;
use super::{Error, Request};

/// Pieces of about one size may be copies of each other, and the second is a delta only if it follows the first.
const MUCH_SMALLER: u64 = 4;
const TURN: Duration = Duration::from_millis(250);

pub struct Packer {
    node: Node,
    watcher: mpsc::Sender<Request>,
    waiting: Mutex<Vec<Piece>>,
    has_news: Notify,
    done: Mutex<Vec<(Piece, Packed)>>,
}

impl Packer {
    /// It works until the node shuts down, and tells the watcher whenever it has ended a piece.
    pub fn start(node: Node, watcher: mpsc::Sender<Request>) -> io::Result<Arc<Self>> {
        let (waiting, has_news, done) = Default::default();
        let packer = Arc::new(Self { node, watcher, waiting, has_news, done });
        let (own, runtime) = (packer.clone(), Handle::current());
        let work = move || runtime.block_on(own.node.until_stopped(own.work()));
        thread::Builder::new().name("packer".into()).spawn(work).map(|_| packer)
    }

    /// It may save them in any order.
    pub fn add(&self, pieces: Vec<Piece>) {
        self.waiting.lock().extend(pieces);
        self.has_news.notify_waiters();
    }

    pub fn take_done(&self) -> Vec<(Piece, Packed)> {
        std::mem::take(&mut self.done.lock())
    }

    async fn work(self: &Arc<Self>) {
        // Packing a block takes several megabytes.
        let (turn, first) = (tokio::sync::Mutex::new(()), Cell::new(None));
        let oldest = |waiting: &[Piece]| {
            first.set(waiting.first().map(|it| (it.size(), it.is_of_a_stream)));
            first.get().map(|_| 0).inspect(|_| self.has_news.notify_waiters())
        };
        let smallest = |waiting: &[Piece]| {
            let (size, is_of_a_stream) = first.get()?;
            let may_overtake = |it: &Piece| {
                it.size() <= MAX_PART_BYTES
                    && (it.size() <= size / MUCH_SMALLER || it.is_of_a_stream && !is_of_a_stream)
            };
            (0..waiting.len()).filter(|&at| may_overtake(&waiting[at])).min_by_key(|&at| waiting[at].size())
        };
        tokio::join!(self.work_through(oldest, &turn), self.work_through(smallest, &turn));
    }

    async fn work_through(
        self: &Arc<Self>,
        choose: impl Fn(&[Piece]) -> Option<usize>,
        turn: &tokio::sync::Mutex<()>,
    ) {
        loop {
            let news = self.has_news.notified();
            let next = {
                let mut waiting = self.waiting.lock();
                choose(&waiting).map(|at| waiting.remove(at))
            };
            let Some(mut piece) = next else {
                news.await;
                continue;
            };
            match self.pack(&mut piece, turn).await {
                // The next need not wait for the card, so small pieces share fsyncs.
                Ok(Some(saving)) => {
                    let own = self.clone();
                    self.node.spawn(async move {
                        let position = saving.await.map(|it| it.position);
                        own.end(piece, position.map_or_else(|it| Packed::Failed(it.to_string()), Packed::At));
                    });
                }
                Ok(None) => self.end(piece, Packed::Unreadable(None)),
                Err(Error::File(error)) if !is_silence(&error) => {
                    self.end(piece, Packed::Unreadable(Some(Error::File(error).to_string())));
                }
                Err(Error::Node(error @ blindmesh_node::Error::NoRoom { least_bytes })) => {
                    piece.unfit_bytes = Some(least_bytes);
                    self.end(piece, Packed::Failed(Error::Node(error).to_string()));
                }
                Err(error) => self.end(piece, Packed::Failed(error.to_string())),
            }
        }
    }

    /// `None` if its bytes are no longer those that the look saw.
    async fn pack(&self, piece: &mut Piece, turn: &tokio::sync::Mutex<()>) -> Result<Option<Saving>, Error> {
        // Each try would fill the card again, and wear it.
        if let Some(least_bytes) =
            piece.unfit_bytes.filter(|&it| it > self.node.saver().map_or(0, |it| it.room().free_bytes()))
        {
            return Err(blindmesh_node::Error::NoRoom { least_bytes }.into());
        }
        let meta = piece.meta(&self.node.digest_key());
        let upload = self.node.upload()?;
        let upload = if piece.is_hurried { upload.hurried() } else { upload };
        let (mut upload, mut reader) = (upload.of(&meta), piece.reader());
        let (mut own_turn, mut began) = (turn.lock().await, Instant::now());
        while !reader.is_done() {
            // Bytes that do not shrink would never let the other piece ask for a turn, or a shutdown end this.
            tokio::task::yield_now().await;
            if began.elapsed() >= TURN {
                drop(own_turn);
                (own_turn, began) = (turn.lock().await, Instant::now());
            }
            let Some(bytes) = reader.next_block()? else { return Ok(None) };
            upload.write(&bytes).await?;
        }
        let part = upload.seal(meta).await?;
        drop(own_turn);
        piece.copied_bytes = piece.size().saturating_sub(part.own_bytes());
        Ok(Some(self.node.saver()?.queue(part).await?))
    }

    fn end(&self, piece: Piece, outcome: Packed) {
        self.done.lock().push((piece, outcome));
        // The watcher has gone only if the node is stopping.
        let _ = self.watcher.send(Request::NotePacked);
    }
}
