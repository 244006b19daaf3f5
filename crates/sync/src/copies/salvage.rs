//! Mending what no single peer can replace.
//!
//! Rot takes a batch out of our have-list, and it is fetched again like any other. But when every copy
//! of a batch has rotted somewhere, nobody claims it. Then it is salvaged, one intact piece at a time.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use blindmesh_seal::{Batch, BatchRef, MachineId, ObjectId, range};
use blindmesh_store::{Bodies, Shelf, Spool};

use crate::limits::QUERY_RANGE_BYTES;
use crate::query::Asker;
use crate::wire::{Query, Reply};
use crate::{Engine, Keep, Now};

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
    /// It waits for housekeeping, and not for a reply.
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

impl Engine {
    pub(crate) fn tick_salvage(&mut self) {
        if self.salvager.salvage.as_mut().is_some_and(|salvage| std::mem::take(&mut salvage.is_paused)) {
            self.continue_salvage(true);
        } else if self.salvager.salvage.is_none()
            && self.config.keep == Keep::All
            && self.now >= self.salvager.next_salvage
        {
            self.salvager.next_salvage = self.now + SALVAGE_EVERY;
            self.begin_salvage();
        }
    }

    fn begin_salvage(&mut self) {
        self.salvager.resting.retain(|_, until| self.now < *until);
        let mut damaged = self.store.damaged();
        damaged.retain(|batch| !self.salvager.resting.contains_key(batch));
        damaged.retain(|batch| {
            self.claims.live_runs(batch.producer).all(|(archive, _)| !self.claims.covers(archive, batch))
        });
        damaged.sort_unstable();
        let Some(&next) =
            damaged.iter().find(|&&batch| Some(batch) > self.salvager.salvaged).or(damaged.first())
        else {
            return;
        };
        self.salvager.salvaged = Some(next);
        let Ok(batch) = self.store.batch(&next) else { return };
        let gathered = match batch.items().next().filter(|_| batch.is_large()) {
            None => Ok(Gathered::Small(Vec::new())),
            Some(item) => self.fresh_spool(next.producer, item.id, item.size).map(Gathered::Large),
        };
        let Ok(gathered) = gathered else { return };
        self.salvager.salvage =
            Some(Salvage { batch, index: 0, offset: 0, gathered, unasked: Vec::new(), is_paused: false });
        self.continue_salvage(true);
    }

    fn continue_salvage(&mut self, mut is_new_piece: bool) {
        let Some(mut salvage) = self.salvager.salvage.take() else { return };
        let (batch, step_end) = (salvage.batch.reference(), salvage.offset + STEP_BYTES);
        while let Some((.., range)) = salvage.piece() {
            if self.store.contains(Shelf::Held, &batch) {
                return;
            }
            if range.start >= step_end {
                self.salvager.salvage = Some(Salvage { is_paused: true, ..salvage });
                return;
            }
            if is_new_piece {
                if self
                    .store
                    .prove(&batch, salvage.index, range.clone())
                    .is_ok_and(|proof| salvage.take(&proof))
                {
                    continue;
                }
                salvage.unasked = self.conns.archives().map(|(_, conn)| conn.peer).collect();
                is_new_piece = false;
            }
            let Some(archive) = salvage.unasked.pop() else {
                let rest = Duration::from_secs(salvage.offset / RETRY_BYTES_PER_S);
                self.salvager.resting.insert(batch, self.now + rest);
                return;
            };
            if let Some(conn) = self.conns.to_archive(archive) {
                self.put_query(conn, Asker::Salvage, Query::Range { batch, index: salvage.index, range });
                self.salvager.salvage = Some(salvage);
                return;
            }
        }
        self.finish_salvage(salvage);
    }

    pub(crate) fn on_salvage_reply(&mut self, reply: Option<Reply>) {
        let Some(salvage) = &mut self.salvager.salvage else { return };
        let is_taken = matches!(reply, Some(Reply::Range(proof)) if salvage.take(&proof));
        self.continue_salvage(is_taken);
    }

    fn finish_salvage(&mut self, Salvage { batch, gathered, .. }: Salvage) {
        let bodies = match gathered {
            Gathered::Small(bytes) => batch.check_bodies(bytes.into()).ok().map(Bodies::Small),
            Gathered::Large(spool) => spool.finish().ok().map(Bodies::Large),
        };
        if bodies.is_some_and(|bodies| self.store.put(&batch, bodies).is_ok()) {
            self.counters.salvaged += 1;
            self.salvager.next_salvage = self.now;
            self.commit_now();
        }
    }

    fn fresh_spool(
        &mut self,
        producer: MachineId,
        id: ObjectId,
        size: u64,
    ) -> blindmesh_store::Result<Spool> {
        self.store.discard_spool(producer, id)?;
        self.store.spool(producer, id, size)
    }
}
