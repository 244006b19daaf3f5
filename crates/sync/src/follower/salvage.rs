//! Mending what no single peer can replace.
//!
//! Rot takes a batch out of our have-list, and it is fetched again like any other. But when every copy
//! of a batch has rotted somewhere, nobody claims it. Then it is salvaged, one intact piece at a time.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use blindmesh_seal::{Batch, BatchRef, MachineId, ObjectId, range};
use blindmesh_store::{Bodies, Error, Shelf, Spool};

use super::Claims;
use crate::cx::Cx;
use crate::job::Work;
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
    salvage: Option<Salvage>,
    /// The batch that was tried last, so that a hopeless one does not starve the rest.
    salvaged: Option<BatchRef>,
    next_salvage: Now,
    /// The next batch was cold, and gets one more try.
    was_cold: bool,
    is_finishing: bool,
    /// Batches that failed, and until when they are left alone.
    resting: BTreeMap<BatchRef, Now>,
}

struct Salvage {
    batch: Batch,
    /// The object that we are at, and how much of it we have.
    index: u32,
    offset: u64,
    gathered: Gathered,
    /// Archives not yet asked for this piece.
    unasked: Vec<MachineId>,
    /// It waits for housekeeping or for the disk, and not for a reply.
    is_paused: bool,
}

enum Gathered {
    Small(Vec<u8>),
    Large(Spool),
}

impl Salvage {
    /// The next piece: its object's id and size, and its range. `None` when all are in.
    fn piece(&self) -> Option<(ObjectId, u64, Range<u64>)> {
        let item = self.batch.items().nth(self.index as usize)?;
        let step = if self.batch.is_large() { range::GROUP_BYTES } else { QUERY_RANGE_BYTES };
        Some((item.id, item.size, self.offset..item.size.min(self.offset + step)))
    }

    /// Takes the next piece, if the proof is good.
    fn take(&mut self, proof: &[u8]) -> bool {
        let Some((id, size, wanted)) = self.piece() else { return false };
        let Ok(bytes) = range::check(id, size, wanted.clone(), proof) else { return false };
        match &mut self.gathered {
            Gathered::Small(gathered) => gathered.extend_from_slice(&bytes),
            Gathered::Large(spool) => {
                if spool.append(&bytes).is_err() {
                    return false;
                }
            }
        }
        (self.index, self.offset) =
            if wanted.end == size { (self.index + 1, 0) } else { (self.index, wanted.end) };
        true
    }
}

/// A job: checking all that a salvage has gathered.
pub(crate) struct FinishSalvage(Batch, Gathered);

pub(crate) struct Salvaged(Batch, Option<Bodies>);

impl FinishSalvage {
    pub fn run(self) -> Salvaged {
        let bodies = match self.1 {
            Gathered::Small(bytes) => self.0.check_bodies(bytes.into()).ok().map(Bodies::Small),
            Gathered::Large(spool) => spool.finish().ok().map(Bodies::Large),
        };
        Salvaged(self.0, bodies)
    }
}

impl Salvager {
    pub fn tick(&mut self, cx: &mut Cx, claims: &Claims) {
        if self.salvage.is_none()
            && !self.is_finishing
            && cx.config.keep == Keep::All
            && cx.now >= self.next_salvage
        {
            self.next_salvage = cx.now + SALVAGE_EVERY;
            self.begin(cx, claims);
        }
    }

    pub fn on_warmed(&mut self, cx: &mut Cx) {
        if self.salvage.as_mut().is_some_and(|salvage| std::mem::take(&mut salvage.is_paused)) {
            self.go_on(cx, true);
        }
    }

    fn begin(&mut self, cx: &mut Cx, claims: &Claims) {
        self.resting.retain(|_, until| cx.now < *until);
        let mut damaged = cx.store.damaged();
        damaged.retain(|batch| !self.resting.contains_key(batch));
        damaged.retain(|batch| {
            claims.live_runs(batch.producer).all(|(archive, _)| !claims.covers(archive, batch))
        });
        damaged.sort_unstable();
        let Some(&next) = damaged.iter().find(|&&batch| Some(batch) > self.salvaged).or(damaged.first())
        else {
            return;
        };
        let batch = cx.store.batch(&next);
        if matches!(batch, Err(Error::Cold)) && !std::mem::replace(&mut self.was_cold, true) {
            self.next_salvage = cx.now;
            return;
        }
        (self.salvaged, self.was_cold) = (Some(next), false);
        let Ok(batch) = batch else { return };
        let gathered = match batch.items().next().filter(|_| batch.is_large()) {
            None => Ok(Gathered::Small(Vec::new())),
            Some(item) => self.fresh_spool(cx, next.producer, item.id, item.size).map(Gathered::Large),
        };
        let Ok(gathered) = gathered else { return };
        self.salvage =
            Some(Salvage { batch, index: 0, offset: 0, gathered, unasked: Vec::new(), is_paused: false });
        self.go_on(cx, true);
    }

    fn go_on(&mut self, cx: &mut Cx, mut is_new_piece: bool) {
        let Some(mut salvage) = self.salvage.take() else { return };
        let (batch, step_end) = (salvage.batch.reference(), salvage.offset + STEP_BYTES);
        while let Some((.., range)) = salvage.piece() {
            if cx.store.contains(Shelf::Held, &batch) {
                return;
            }
            if range.start >= step_end {
                self.salvage = Some(Salvage { is_paused: true, ..salvage });
                return;
            }
            if is_new_piece {
                match cx.store.prove(&batch, salvage.index, range.clone()) {
                    Ok(proof) if salvage.take(&proof) => continue,
                    Err(Error::Cold) => return self.salvage = Some(Salvage { is_paused: true, ..salvage }),
                    _ => {}
                }
                salvage.unasked = cx.conns.archives().map(|(_, conn)| conn.peer).collect();
                is_new_piece = false;
            }
            let Some(archive) = salvage.unasked.pop() else {
                let rest = Duration::from_secs(salvage.offset / RETRY_BYTES_PER_S);
                self.resting.insert(batch, cx.now + rest);
                return;
            };
            if let Some(conn) = cx.conns.to_archive(archive) {
                cx.tell(News::Ask {
                    conn,
                    asker: Asker::Salvage,
                    query: Query::Range { batch, index: salvage.index, range },
                });
                self.salvage = Some(salvage);
                return;
            }
        }
        self.is_finishing = true;
        cx.run(Work::FinishSalvage(FinishSalvage(salvage.batch, salvage.gathered)));
    }

    pub fn on_reply(&mut self, cx: &mut Cx, reply: Option<Reply>) {
        let Some(salvage) = &mut self.salvage else { return };
        let is_taken = matches!(reply, Some(Reply::Range(proof)) if salvage.take(&proof));
        self.go_on(cx, is_taken);
    }

    pub fn on_finished(&mut self, cx: &mut Cx, Salvaged(batch, bodies): Salvaged) {
        self.is_finishing = false;
        if bodies.is_some_and(|bodies| cx.store.put(&batch, bodies).is_ok()) {
            cx.counters.salvaged += 1;
            self.next_salvage = cx.now;
            cx.commit_now();
        }
    }

    fn fresh_spool(
        &self,
        cx: &mut Cx,
        producer: MachineId,
        id: ObjectId,
        size: u64,
    ) -> blindmesh_store::Result<Spool> {
        cx.store.discard_spool(producer, id)?;
        cx.store.spool(producer, id, size)
    }
}
