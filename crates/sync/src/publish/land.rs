//! Checking receipts, and retiring what is replicated from the outbox.

use blindmesh_seal::{BatchId, CapsuleId, planted};
use blindmesh_store::{Bodies, CutBodies, Mark, OutboxCursor};

use super::flight::{Flight, Stage};
use crate::job::Work;
use crate::limits::COPIES;
use crate::refusal::Handled;
use crate::statement::prefix;
use crate::{ConnId, Engine, Event, Receipt, Refusal};

/// The replicated front of the log.
#[derive(Default)]
pub(super) struct Landed {
    /// All before this is replicated.
    pub cursor: OutboxCursor,
    /// The outbox may let go of it once the store has it durably, at this mark.
    stored_at: Option<Mark>,
    is_releasing: bool,
    released: u64,
    /// The capsules of the last batch. Every archive will have them.
    pub capsules: Vec<CapsuleId>,
    /// When, by the engine's counter, a batch last landed.
    pub number: u64,
}

impl Landed {
    pub fn at(cursor: OutboxCursor) -> Self {
        Self { cursor, released: cursor.position, ..Self::default() }
    }

    pub fn batch_ending_at(&self, position: u64) -> Option<BatchId> {
        self.cursor.prev.filter(|_| self.cursor.position == position)
    }
}

impl Engine {
    pub(crate) fn on_receipts(&mut self, conn: ConnId, batch: u64, receipts: Vec<Receipt>) -> Handled {
        if receipts.len() > COPIES {
            return Err(Refusal::TooMuch);
        }
        let id_of = |flight: &Flight| {
            flight.batch().map(|batch| batch.id()).filter(|id| prefix(id.as_bytes()) == batch)
        };
        let mut flights = self.publisher.flights.iter().enumerate();
        let Some((index, id)) = flights.find_map(|(index, flight)| Some((index, id_of(flight)?))) else {
            return Ok(());
        };
        let declared = self.conns[conn].their_heads.clone().unwrap_or_default();
        for receipt in receipts {
            // An honest archive can pass on a receipt from one that we have just seen removed.
            let Some(receipt) = receipt.verify(id, &declared, &self.roster) else {
                self.count_refusal(self.conns[conn].peer, Refusal::BadStatement);
                continue;
            };
            self.expect_heads(receipt.heads());
            let holders = &mut self.publisher.flights[index].holders;
            if planted::active("count-holder-twice") && holders.len() == 1 {
                holders.push(holders[0]);
            } else if !holders.contains(&receipt.signer()) {
                holders.push(receipt.signer());
                if let Some(carried) = &mut self.publisher.flights[index].carried {
                    carried.push(receipt);
                }
            }
        }
        self.count_holders(index);
        Ok(())
    }

    pub(super) fn count_holders(&mut self, index: usize) {
        let flight = &mut self.publisher.flights[index];
        flight.holders.retain(|&holder| self.roster.member(holder).is_some());
        let Some(batch) =
            flight.batch().filter(|_| flight.holders.len() >= COPIES).map(|batch| batch.reference())
        else {
            return;
        };
        let stage = std::mem::replace(&mut flight.stage, Stage::Replicated);
        if stage == Stage::Replicated {
            return;
        }
        if let Some(departure) = flight.departure.take() {
            self.publisher.pace.arrive(departure, flight.bytes(), self.now);
        }
        if let Some(receipts) = flight.carried.take() {
            self.publisher.flights.remove(index);
            self.on_delivered(batch.id, &receipts);
        } else {
            let ids = flight.cut.draft.items.iter().map(|item| item.id).collect();
            let holders = flight.holders.clone();
            self.emit(Event::Replicated { batch, ids, holders });
        }
        self.note_delivery(stage);
        self.land();
        self.wake_session();
    }

    /// Moves the replicated flights at the front into the store.
    pub(super) fn land(&mut self) {
        while let Some(flight) = self.publisher.flights.pop_front_if(|flight| flight.is_replicated()) {
            let prev = flight.batch().filter(|batch| batch.end() == flight.end()).map(|batch| batch.id());
            self.publisher.landed.cursor = OutboxCursor { position: flight.end(), prev };
            if let Err(error) = self.keep_copy(flight) {
                tracing::warn!(%error, "no local copy was kept of a replicated batch");
            }
        }
        let publisher = &mut self.publisher;
        if publisher.flights.is_empty() && publisher.landed.cursor.position < publisher.next_cut {
            publisher.landed.cursor = OutboxCursor { position: publisher.next_cut, prev: None };
        }
        if publisher.landed.cursor.position > publisher.landed.released {
            publisher.landed.stored_at = Some(self.store.mark());
            self.publisher.landed.number = self.next_number();
            self.commit_soon();
            self.release_if_stored();
            self.wake_by(self.now);
        }
    }

    fn keep_copy(&mut self, flight: Flight) -> blindmesh_store::Result<()> {
        let Some(signed) = flight.signed else { return Ok(()) };
        self.publisher.landed.capsules = signed.batch.capsules().collect();
        for capsule in std::iter::once(&flight.cut.capsule).chain(&signed.cover) {
            self.store.put_capsule(capsule)?;
        }
        let bodies = match flight.cut.bodies {
            CutBodies::Small(bytes) => signed.batch.check_bodies(bytes).map_or(Bodies::Absent, Bodies::Small),
            CutBodies::Large(file) => Bodies::Large(file.into_verified()),
        };
        self.store.put(&signed.batch, bodies).map(drop)
    }

    pub(crate) fn release_if_stored(&mut self) {
        let landed = &mut self.publisher.landed;
        let is_stored =
            |mark: &mut Mark| *mark <= self.store.durable() || self.store.is_failed() || self.store.is_full();
        if let Some(outbox) = &self.publisher.outbox
            && !landed.is_releasing
            && landed.stored_at.take_if(is_stored).is_some()
        {
            landed.is_releasing = true;
            let release = Work::Release(outbox.clone(), landed.cursor);
            self.run(release);
        }
    }

    pub(crate) fn on_released(&mut self, cursor: OutboxCursor, result: blindmesh_store::Result<()>) {
        if let Err(error) = result {
            tracing::warn!(%error, "the outbox keeps replicated objects until the next start");
        }
        self.publisher.landed.is_releasing = false;
        self.publisher.landed.released = cursor.position;
        self.release_if_stored();
        self.wake_by(self.now);
    }

    pub(crate) fn release_blocking(&mut self) {
        let landed = &self.publisher.landed;
        if let Some(outbox) =
            self.publisher.outbox.as_ref().filter(|_| landed.cursor.position > landed.released)
        {
            self.on_released(landed.cursor, outbox.release(landed.cursor));
        }
    }

    /// If all before `position` is replicated and out of the outbox, when the last batch landed.
    pub(crate) fn landed_through(&mut self, position: u64) -> Option<u64> {
        let landed = &self.publisher.landed;
        if landed.released >= position {
            return Some(landed.number);
        }
        if landed.cursor.position >= position {
            self.commit_now();
        }
        None
    }
}
