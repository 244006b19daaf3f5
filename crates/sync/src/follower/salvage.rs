//! Mending what no single peer can replace.
//!
//! Rot takes a batch out of our have-list, and it is fetched again like any other. But when every copy
//! of a batch has rotted somewhere, nobody claims it. Then it is salvaged, one intact piece at a time.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use blindmesh_seal::{Batch, BatchRef, MachineId, ObjectId, range};
use blindmesh_store::{Bodies, Error, Shelf};

use super::{Claims, Gathered, WRITES};
use crate::cx::Cx;
use crate::job::{Effort, Outcome};
use crate::limits::QUERY_RANGE_BYTES;
use crate::news::News;
use crate::query::Asker;
use crate::wire::{Query, Reply};
use crate::{Keep, Now};

const SALVAGE_EVERY: Duration = Duration::from_secs(2);
/// The most of our own copy that is read in one round of housekeeping, since the engine is held meanwhile.
const STEP_BYTES: u64 = 4 << 20;
/// A failed attempt is made again only after its bytes would have been copied at this rate.
const RETRY_BYTES_PER_S: u64 = 200_000;

#[derive(Default)]
pub(crate) struct Salvager {
    state: State,
    /// The batch that was tried last, so that a hopeless one does not starve the rest.
    last_tried: Option<BatchRef>,
    next_salvage: Now,
    /// How much of our own copy has been read in this round of housekeeping.
    read_bytes: u64,
    /// Batches that failed, and until when they are left alone.
    backoff: BTreeMap<BatchRef, Now>,
}

#[derive(Default)]
enum State {
    #[default]
    Idle,
    /// The next batch was cold, and gets one more try.
    Warming,
    /// It waits for housekeeping, or for our own disk.
    Paused(Salvage),
    /// It waits for an archive's reply.
    Asking(Salvage),
    /// A job is checking all that was gathered.
    Finishing,
}

struct Salvage {
    batch: Batch,
    /// The object that we are at, and how much of it we have.
    index: u32,
    offset: u64,
    gathered: Gathered,
    /// Archives not yet asked for this piece.
    unasked: Vec<MachineId>,
}

impl Salvage {
    fn new(cx: &mut Cx, batch: Batch) -> Result<Self, Error> {
        let gathered = Gathered::new(cx.store.writable(WRITES), &batch)?;
        Ok(Self { batch, index: 0, offset: 0, gathered, unasked: Vec::new() })
    }

    /// The next piece: its object's id and size, and its range. `None` when all are in.
    fn piece(&self) -> Option<(ObjectId, u64, Range<u64>)> {
        let item = self.batch.items().nth(self.index as usize)?;
        let step = if self.batch.is_large() { range::GROUP_BYTES } else { QUERY_RANGE_BYTES };
        Some((item.id, item.size, self.offset..item.size.min(self.offset + step)))
    }

    /// Takes the next piece, if the proof is good and our disk takes it. If not, the batch gets another turn.
    fn take(&mut self, proof: &[u8]) -> bool {
        let Some((id, size, wanted)) = self.piece() else { return false };
        let Ok(bytes) = range::check(id, size, wanted.clone(), proof) else { return false };
        if self.gathered.append(&bytes).is_err() {
            return false;
        }
        (self.index, self.offset) =
            if wanted.end == size { (self.index + 1, 0) } else { (self.index, wanted.end) };
        true
    }
}

impl Salvager {
    pub fn tick(&mut self, cx: &mut Cx, claims: &Claims) {
        self.read_bytes = 0;
        let is_free = matches!(self.state, State::Idle | State::Warming);
        if is_free && cx.config.keep == Keep::All && cx.now >= self.next_salvage {
            self.next_salvage = cx.now + SALVAGE_EVERY;
            self.begin(cx, claims);
        }
    }

    pub fn on_warmed(&mut self, cx: &mut Cx) {
        self.state = match std::mem::take(&mut self.state) {
            State::Paused(salvage) => self.read_own(cx, salvage),
            other => other,
        };
    }

    pub fn on_reply(&mut self, cx: &mut Cx, reply: Option<Reply>) {
        self.state = match std::mem::take(&mut self.state) {
            State::Asking(mut salvage) => {
                let is_good =
                    if let Some(Reply::Range(proof)) = reply { salvage.take(&proof) } else { false };
                if is_good { self.read_own(cx, salvage) } else { self.ask_next(cx, salvage) }
            }
            other => other,
        };
    }

    pub fn on_finished(&mut self, cx: &mut Cx, batch: &Batch, bodies: Option<Bodies>) {
        self.state = State::Idle;
        // After any failure the batch is still damaged, and gets another turn.
        let Some(bodies) = bodies else { return };
        if cx.store.writable(WRITES).put(batch, bodies).is_ok() {
            cx.counters.salvaged += 1;
            self.next_salvage = cx.now;
            cx.commit_now();
        }
    }

    fn begin(&mut self, cx: &mut Cx, claims: &Claims) {
        self.backoff.retain(|_, until| cx.now < *until);
        let is_claimed = |batch: &BatchRef| {
            claims.live_runs(batch.producer).any(|(archive, _)| claims.covers(archive, batch))
        };
        let mut damaged = cx.store.damaged();
        damaged.retain(|batch| !self.backoff.contains_key(batch) && !is_claimed(batch));
        damaged.sort_unstable();
        let later = damaged.iter().find(|&&batch| Some(batch) > self.last_tried);
        let Some(&next) = later.or(damaged.first()) else { return };
        match cx.store.batch(&next).and_then(|batch| Salvage::new(cx, batch)) {
            Err(Error::Cold) if matches!(self.state, State::Idle) => {
                (self.state, self.next_salvage) = (State::Warming, cx.now);
                return;
            }
            // It is still damaged, and gets another turn.
            Err(_) => self.state = State::Idle,
            Ok(salvage) => self.state = self.read_own(cx, salvage),
        }
        self.last_tried = Some(next);
    }

    /// Takes pieces from our own copy, for as long as they are intact.
    fn read_own(&mut self, cx: &mut Cx, mut salvage: Salvage) -> State {
        let batch = salvage.batch.reference();
        while let Some((.., range)) = salvage.piece() {
            if cx.store.contains(Shelf::Held, &batch) {
                return State::Idle;
            }
            if self.read_bytes >= STEP_BYTES {
                return State::Paused(salvage);
            }
            let is_intact = match cx.store.prove(&batch, salvage.index, range) {
                Ok(proof) => {
                    self.read_bytes += proof.len() as u64;
                    salvage.take(&proof)
                }
                Err(Error::Cold) => return State::Paused(salvage),
                // This is the damage that is being mended.
                Err(_) => false,
            };
            if !is_intact {
                salvage.unasked = cx.conns.archives().map(|(_, conn)| conn.peer).collect();
                return self.ask_next(cx, salvage);
            }
        }
        cx.run(Effort::Long, || {
            let bodies = salvage.gathered.into_bodies(&salvage.batch);
            Outcome::Salvaged(salvage.batch, bodies)
        });
        State::Finishing
    }

    /// Asks one more archive for the piece that our copy lacks.
    fn ask_next(&mut self, cx: &mut Cx, mut salvage: Salvage) -> State {
        let batch = salvage.batch.reference();
        let Some((.., range)) = salvage.piece() else { return State::Idle };
        if cx.store.contains(Shelf::Held, &batch) {
            return State::Idle;
        }
        while let Some(archive) = salvage.unasked.pop() {
            if let Some(conn) = cx.conns.to_archive(archive) {
                let query = Query::Range { batch, index: salvage.index, range };
                cx.tell(News::Ask { conn, asker: Asker::Salvage, query });
                return State::Asking(salvage);
            }
        }
        self.backoff.insert(batch, cx.now + Duration::from_secs(salvage.offset / RETRY_BYTES_PER_S));
        State::Idle
    }
}
