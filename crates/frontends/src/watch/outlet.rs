//! Saving pieces on a node, from a thread that may wait for a disk.

use std::cell::RefCell;
use std::collections::HashSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use blindmesh_node::{Confirmed, Memos, Node, OutboxMarks, Saving, Upload};
use tokio::sync::Notify;

use super::piece::{Piece, PieceReader};
use super::round::Outlet;
use super::trouble::Trouble;
use super::{Error, LEAST_PAUSE, pulse};

/// A piece up to this long is saved at once. Larger ones follow, for one turn in each round.
const SMALL_BYTES: u64 = 256 << 10;
/// So is the newest piece of rows up to this long, since its file may soon be begun again.
const TABLE_BYTES: u64 = 1 << 20;
/// A turn lasts an interval, but no longer than this, unless looks are so slow that they would take most of the time.
const LONGEST_TURN: Duration = Duration::from_secs(5);

pub struct NodeOutlet {
    node: Node,
    proof_wanted: Arc<Notify>,
    turn: Duration,
    large: RefCell<Large>,
    /// The losses that the tracker was last told of.
    lost: RefCell<Vec<Range<u64>>>,
}

/// What the last turn left.
#[derive(Default)]
struct Large {
    /// It goes on only if the next scan finds the very same piece, so nothing else need know of it.
    begun: Option<Box<Reading>>,
    put_off: Vec<Piece>,
    ended_at: Option<Instant>,
    /// The names of the files that changed while they were put off. Each is next saved in one go, or it might never be.
    restless: HashSet<String>,
}

struct Reading {
    piece: Piece,
    reader: PieceReader,
    upload: Upload,
}

enum Read {
    Whole(Box<Upload>),
    Partly(Box<Reading>),
    /// The file was rotated or rewritten since the scan, which the next scan will sort out.
    Changed,
}

impl NodeOutlet {
    pub fn new(node: Node, proof_wanted: Arc<Notify>) -> Self {
        Self { node, proof_wanted, turn: LONGEST_TURN, large: RefCell::default(), lost: RefCell::default() }
    }

    pub fn set_interval(&mut self, interval: Duration) {
        self.turn = interval.clamp(LEAST_PAUSE, LONGEST_TURN);
    }

    /// Reads on from where it was `begun`, until it ends or that time has come.
    async fn read(
        &self,
        piece: &Piece,
        begun: Option<Box<Reading>>,
        until: Option<Instant>,
    ) -> Result<Read, Error> {
        let (mut upload, mut reader) = match begun {
            Some(begun) => (begun.upload, begun.reader),
            None => (self.node.upload()?.of(&piece.meta(&self.node.digest_key())), piece.reader()),
        };
        while !reader.is_done() {
            let Some(bytes) = self.step(|| reader.next_block()).await? else { return Ok(Read::Changed) };
            upload.write(&bytes).await?;
            if !reader.is_done() && until.is_some_and(|until| until <= Instant::now()) {
                return Ok(Read::Partly(Box::new(Reading { piece: piece.clone(), reader, upload })));
            }
        }
        Ok(Read::Whole(upload.into()))
    }

    async fn queue(&self, piece: &mut Piece, upload: Box<Upload>, hold: bool) -> Result<Saving, Error> {
        let part = upload.seal(piece.meta(&self.node.digest_key())).await?;
        piece.copied_bytes = piece.size().saturating_sub(part.own_bytes());
        let saver = self.node.saver()?;
        Ok(if hold { saver.queue_held(part).await? } else { saver.queue(part).await? })
    }
}

impl Reading {
    fn is_of(&self, piece: &Piece) -> bool {
        let own = &self.piece;
        (own.number, own.from, own.to, own.before) == (piece.number, piece.from, piece.to, piece.before)
            && own.name == piece.name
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
    async fn save(&self, mut pieces: Vec<Piece>, hold: bool, trouble: &mut Trouble) -> Vec<(Piece, u64)> {
        let (mut queued, mut saved) = (Vec::new(), Vec::new());
        let Large { mut begun, ended_at, mut restless, .. } = self.large.take();
        let given_up = begun.take_if(|begun| !pieces.iter().any(|piece| begun.is_of(piece)));
        restless.extend(given_up.map(|it| it.piece.name));
        let takes_turns = |piece: &Piece| piece.may_be_put_off && piece.size() > SMALL_BYTES;
        let is_begun = |piece: &Piece| begun.as_ref().is_some_and(|begun| begun.is_of(piece));
        let is_a_table = |it: &&mut Piece| {
            takes_turns(it) && it.is_of_a_stream && it.size() <= TABLE_BYTES && !is_begun(it)
        };
        pieces
            .iter_mut()
            .filter(is_a_table)
            .max_by_key(|it| it.waiting_since)
            .into_iter()
            .for_each(|it| it.may_be_put_off = false);
        pieces.sort_by_key(|it| takes_turns(it).then(|| (!is_begun(it), it.waiting_since)));
        let (turn, mut turn_ends) = (ended_at.map_or(self.turn, |at| self.turn.max(at.elapsed())), None);
        let mut left = Large::default();
        for mut piece in pieces {
            let may_wait = takes_turns(&piece) && !restless.remove(&piece.name);
            if may_wait && turn_ends.is_some_and(|end| end <= Instant::now()) {
                left.put_off.push(piece);
                continue;
            }
            let until = may_wait.then(|| *turn_ends.get_or_insert_with(|| Instant::now() + turn));
            match self.read(&piece, begun.take_if(|it| it.is_of(&piece)), until).await {
                Ok(Read::Whole(upload)) => match self.queue(&mut piece, upload, hold).await {
                    Ok(saving) => queued.push((piece, saving)),
                    Err(error) => trouble.note(&piece.name, error),
                },
                Ok(Read::Partly(reading)) => {
                    left.begun = Some(reading);
                    left.put_off.push(Piece { is_begun: true, ..piece });
                }
                Ok(Read::Changed) => restless.extend(piece.is_begun.then_some(piece.name)),
                Err(error) => trouble.note(&piece.name, error),
            }
        }
        let ended_at = (!left.put_off.is_empty()).then(Instant::now);
        self.large.replace(Large { ended_at, restless, ..left });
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
            let Ok(Read::Whole(upload)) = self.read(piece, None, None).await else { return false };
            let Ok(part) = upload.seal(piece.meta(&self.node.digest_key())).await else { return false };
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

    fn take_put_off(&self) -> Vec<Piece> {
        let large = &mut *self.large.borrow_mut();
        if large.put_off.is_empty() {
            large.restless.extend(large.begun.take().map(|it| it.piece.name));
            large.ended_at = None;
        }
        std::mem::take(&mut large.put_off)
    }
}
