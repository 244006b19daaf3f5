//! The batches that are on their way: cutting them from the outbox, signing them, and counting receipts.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use blindmesh_roster::Roster;
use blindmesh_seal::{Batch, BatchId, MachineId, ObjectId};
use blindmesh_store::{Cut, CutBodies, Error, Outbox, OutboxCursor, Result};
use bytes::Bytes;

use super::adopt::Adoption;
use super::cover::Cover;
use super::flight::{Flight, Signed, Stage};
use super::landed::Landed;
use super::lineage::Lineage;
use super::pace::Pace;
use super::task::{Next, Task};
use super::watch::Debt;
use crate::cx::Cx;
use crate::limits::FLIGHTS;
use crate::news::News;
use crate::statement::{VerifiedReceipt, prefix};
use crate::wire::{Contents, Reply};
use crate::{ConnId, Event, Now};

/// How long the outbox is left alone after it could not be read.
const RETRY: Duration = Duration::from_secs(1);

/// Only the lineage is written to disk. After a crash, what was in flight is found again by adoption.
#[derive(Default)]
pub(super) struct Flights {
    outbox: Option<Arc<Outbox>>,
    /// Batches that were cut and are not yet replicated, or wait behind one that is not.
    queue: VecDeque<Flight>,
    /// The position of the first object that is in no flight.
    next_cut: u64,
    reading: Reading,
    adoption: Adoption,
    cover: Cover,
    lineage: Lineage,
    landed: Landed,
    pace: Pace,
}

/// The outbox is read by one task at a time.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Reading {
    #[default]
    Idle,
    Busy,
    FailedUntil(Now),
}

impl Flights {
    pub fn new(outbox: Option<Arc<Outbox>>) -> Self {
        let cursor = outbox.as_ref().map(|outbox| outbox.cursor()).unwrap_or_default();
        let mut flights = Self { outbox, landed: Landed::at(cursor), ..Self::default() };
        flights.rewind();
        flights
    }

    pub fn outbox(&self) -> Option<&Arc<Outbox>> {
        self.outbox.as_ref()
    }

    pub fn lineage(&self) -> &Lineage {
        &self.lineage
    }

    /// The lineage, and the outbox that it is of.
    pub fn lineage_mut(&mut self) -> Option<(&mut Lineage, &Arc<Outbox>)> {
        Some((&mut self.lineage, self.outbox.as_ref()?))
    }

    pub fn landed(&self) -> &Landed {
        &self.landed
    }

    pub fn pace(&self) -> &Pace {
        &self.pace
    }

    pub fn iter(&self) -> impl Iterator<Item = &Flight> {
        self.queue.iter()
    }

    /// The position after the last object that may be sent.
    pub fn saved_end(&self) -> u64 {
        self.outbox.as_ref().map_or(0, |outbox| outbox.held().start)
    }

    /// How many objects come after those, and are not yet to be sent.
    pub fn held(&self) -> u64 {
        self.outbox.as_ref().map(|outbox| outbox.held()).map_or(0, |held| held.end - held.start)
    }

    /// The positions of the objects that wait in the outbox.
    pub fn unlanded(&self) -> Range<u64> {
        self.landed.cursor().position..self.saved_end()
    }

    pub fn unreplicated(&self) -> u64 {
        let in_flight = self.iter().filter(|flight| !flight.is_cargo && flight.stage != Stage::Replicated);
        self.uncut() + self.held() + in_flight.map(Flight::count).sum::<u64>()
    }

    /// How many objects are in no flight yet.
    pub fn uncut(&self) -> u64 {
        self.saved_end().saturating_sub(self.next_cut)
    }

    pub fn has_work(&self) -> bool {
        !self.queue.is_empty() || self.uncut() > 0 || self.held() > 0
    }

    /// Whether there is room for another flight.
    pub fn has_window(&self) -> bool {
        self.queue.len() < FLIGHTS && self.iter().map(Flight::weight).sum::<u64>() < self.pace.window_bytes()
    }

    pub fn has_half_sent_object(&self) -> bool {
        self.iter().any(Flight::is_half_sent)
    }

    /// Whether a page that a removed machine could open was sent after the first `received` bytes.
    pub fn has_stale_page_beyond(&self, roster: &Roster, received: u64) -> bool {
        self.iter()
            .any(|flight| matches!(flight.stage, Stage::Sent(at) if at > received) && !flight.is_safe(roster))
    }

    /// The batch in flight whose id starts with these bytes.
    pub fn batch_with(&self, start: u64) -> Option<BatchId> {
        self.iter().filter_map(Flight::batch).map(Batch::id).find(|id| prefix(id.as_bytes()) == start)
    }

    /// The number of the query that adoption is waiting for.
    pub fn query(&self) -> Option<u64> {
        self.adoption.query()
    }

    /// What an archive that has `received` this many bytes owes us first.
    pub fn debt(&self, received: u64) -> Option<Debt> {
        let has_arrived = |flight: &&Flight| match flight.stage {
            Stage::Sent(at) => at <= received,
            stage => stage == Stage::Asked,
        };
        let receipts =
            |flight: &Flight| Some(Debt::Receipts { batch: flight.batch()?.id(), bytes: flight.bytes() });
        // Leaving would lose what was sent of a large object, so then it takes a much slower archive.
        let usual_rate = if self.has_half_sent_object() { 0 } else { self.pace.rate() };
        let is_sending = self.iter().any(|flight| matches!(flight.stage, Stage::Sending(_) | Stage::Sent(_)));
        let awaited = self.iter().find(has_arrived).and_then(receipts);
        awaited.or(is_sending.then(|| Debt::bytes(received, usual_rate))).or(self.query().map(Debt::Reply))
    }

    /// Says whether a pause has ended.
    pub fn tick(&mut self, cx: &mut Cx) -> bool {
        let has_rested = matches!(self.reading, Reading::FailedUntil(at) if cx.is_due(at));
        if has_rested {
            self.reading = Reading::Idle;
        }
        self.adoption.tick(cx) || has_rested
    }
}

/// Reading the outbox.
impl Flights {
    /// Asks for another flight, if there is room for one.
    pub fn cut_more(&mut self, cx: &mut Cx) {
        if let Some(outbox) = self.outbox.clone().filter(|_| self.uncut() > 0 && self.has_window())
            && let Some(max_bytes) = self.adoption.cut_bytes(self.pace.batch_bytes())
        {
            self.read(cx, Task::Cut { outbox, from: self.next_cut, max_bytes });
        }
    }

    /// Asks for more of a large object.
    pub fn read_more(&mut self, cx: &mut Cx, index: usize) {
        let flight = &self.queue[index];
        if let (CutBodies::Large(file), Stage::Sending(offset)) = (&flight.cut.bodies, flight.stage) {
            self.read(cx, Task::Read { file: file.clone(), offset });
        }
    }

    fn read(&mut self, cx: &mut Cx, task: Task) {
        if self.reading == Reading::Idle {
            self.reading = Reading::Busy;
            task.start(cx);
        }
    }

    /// `conn` is the session's, on which adoption can ask.
    pub fn on_cut(&mut self, cx: &mut Cx, conn: Option<ConnId>, from: u64, cut: Result<Next>) {
        self.reading = Reading::Idle;
        match cut {
            // A courier's export or import has come between.
            _ if from != self.next_cut => {}
            Ok(Next::Objects(mut cut)) => {
                self.lineage.trim(&mut cut);
                if let Some(flight) = self.adoption.consider(cx, conn, *cut) {
                    self.next_cut = flight.positions().end;
                    self.queue.push_back(flight);
                }
            }
            Ok(Next::RotUntil(end)) => {
                self.next_cut = end;
                self.land(cx);
            }
            Err(error) => self.on_unreadable(cx, &error),
        }
    }

    /// True if a large object has rotted as it was being sent. It is lost, and must not hold up the rest.
    pub fn on_read(&mut self, cx: &mut Cx, object: ObjectId, offset: u64, bytes: Result<Bytes>) -> bool {
        self.reading = Reading::Idle;
        let is_it = |flight: &Flight| matches!(flight.contents(), Contents::Large { id, .. } if id == object);
        let Some(index) = self.queue.iter().position(is_it) else { return false };
        match bytes {
            Ok(bytes) => self.queue[index].on_read(offset, bytes),
            Err(Error::Damaged) => {
                tracing::error!(%object, "a saved object has rotted");
                if let Some((flight, outbox)) = self.queue.remove(index).zip(self.outbox.as_ref())
                    && !flight.is_cargo
                {
                    outbox.mark_lost(flight.cut.draft.first);
                }
                self.land(cx);
                return true;
            }
            Err(error) => self.on_unreadable(cx, &error),
        }
        false
    }

    fn on_unreadable(&mut self, cx: &Cx, error: &Error) {
        tracing::error!(%error, "the outbox could not be read");
        self.reading = Reading::FailedUntil(cx.now + RETRY);
    }

    pub fn on_reply(&mut self, cx: &Cx, reply: Reply) {
        self.adoption.on_reply(cx, reply);
    }
}

/// Sending.
impl Flights {
    /// A session begins, with an archive that has been sent nothing.
    pub fn reopen(&mut self) {
        self.adoption.forget_query();
        for flight in self.queue.iter_mut().filter(|flight| flight.stage != Stage::Replicated) {
            flight.stage = if flight.signed.is_some() { Stage::Unasked } else { Stage::Queued };
            flight.departure = None;
        }
    }

    /// The batches that the archive is now to be asked about.
    pub fn take_unasked(&mut self) -> impl Iterator<Item = &Batch> {
        self.queue.iter_mut().filter(|flight| flight.stage == Stage::Unasked).filter_map(|flight| {
            flight.stage = Stage::Asked;
            flight.batch()
        })
    }

    /// The flight that is being sent, or else the first that waits.
    pub fn next(&self) -> Option<usize> {
        let sending = self.iter().position(|flight| matches!(flight.stage, Stage::Sending(_)));
        sending.or_else(|| self.iter().position(|flight| flight.stage == Stage::Queued))
    }

    pub fn get_mut(&mut self, index: usize) -> &mut Flight {
        &mut self.queue[index]
    }

    /// Signs a flight that is leaving. An earlier signature is kept if it can still leave, so that the log
    /// does not fork for nothing.
    pub fn sign(&mut self, cx: &mut Cx, index: usize) {
        let (prev, flight) = (self.batch_before(index), &mut self.queue[index]);
        let is_sound = |signed: &Signed| !signed.is_adopted && signed.batch.prev() == prev;
        let can_leave = flight.signed.as_ref().is_some_and(is_sound) && flight.is_safe(cx.roster);
        if !can_leave && !flight.is_cargo {
            flight.sign(self.cover.sign(cx, &flight.cut, self.lineage.sign(&flight.cut), prev));
        }
    }

    /// The batch that ends where this flight starts, if there is one.
    fn batch_before(&self, index: usize) -> Option<BatchId> {
        let first = self.queue[index].cut.draft.first;
        match self.queue.range(..index).rfind(|flight| !flight.is_cargo) {
            Some(before) => before.batch().filter(|batch| batch.end() == first).map(Batch::id),
            None => Some(self.landed.cursor()).filter(|cursor| cursor.position == first)?.prev,
        }
    }

    /// The archive lacks a batch. True if it had been uploaded to that very archive.
    pub fn send_again(&mut self, batch: BatchId) -> bool {
        let is_it = |it: &&mut Flight| it.has_id(batch) && matches!(it.stage, Stage::Asked | Stage::Sent(_));
        let flight = self.queue.iter_mut().find(is_it);
        flight.is_some_and(|flight| std::mem::replace(&mut flight.stage, Stage::Queued) != Stage::Asked)
    }

    /// Queues the batches that `archive` was only asked about, and has not signed for. False if there are none.
    pub fn upload_unsigned(&mut self, archive: MachineId) -> bool {
        let unsigned = self.queue.iter_mut().filter(|it| it.stage == Stage::Asked && !it.is_held_by(archive));
        unsigned.map(|flight| flight.stage = Stage::Queued).count() > 0
    }
}

/// Landing.
impl Flights {
    /// If these receipts make a batch replicated, says how many of the session's bytes that shows to have arrived.
    pub fn add_receipts(&mut self, cx: &mut Cx, id: BatchId, receipts: Vec<VerifiedReceipt>) -> Option<u64> {
        let index = self.iter().position(|flight| flight.has_id(id) && flight.stage != Stage::Replicated)?;
        let flight = &mut self.queue[index];
        if !flight.add_receipts(cx.roster, receipts) {
            return None;
        }
        let (batch, stage) =
            (flight.batch()?.reference(), std::mem::replace(&mut flight.stage, Stage::Replicated));
        if let Some(departure) = flight.departure.take() {
            self.pace.arrive(departure, flight.bytes(), cx.now);
        }
        if flight.is_cargo {
            cx.tell(News::Relayed(id, flight.receipts().to_vec()));
            self.queue.remove(index);
        } else {
            let ids = flight.cut.draft.items.iter().map(|item| item.id).collect();
            let holders = flight.receipts().iter().map(VerifiedReceipt::signer).collect();
            cx.emit(Event::Replicated { batch, ids, holders });
        }
        self.land(cx);
        Some(if let Stage::Sent(at) = stage { at } else { 0 })
    }

    /// Moves the replicated flights at the front into the store.
    pub fn land(&mut self, cx: &mut Cx) {
        while let Some(flight) = self.queue.pop_front_if(|flight| flight.stage == Stage::Replicated) {
            self.lineage.note_signed(flight.positions().end);
            self.landed.push(cx, flight);
        }
        if self.queue.is_empty() {
            self.landed.skip_to(cx, self.next_cut);
        }
        self.release(cx);
    }

    pub fn on_released(&mut self, cx: &mut Cx, cursor: OutboxCursor, result: Result<()>) {
        if let Err(error) = result {
            tracing::warn!(%error, "the outbox keeps replicated objects until the next start");
        }
        self.landed.on_released(cursor);
        self.release(cx);
    }

    /// Has the outbox let go of what the store has durably.
    pub fn release(&mut self, cx: &mut Cx) {
        if let Some((outbox, cursor)) = self.outbox.clone().zip(self.landed.begin_release(cx.store)) {
            Task::Release { outbox, cursor }.start(cx);
        }
    }

    /// What lets go of all that has landed, whether or not the store has it durably.
    pub fn last_release(&self) -> Option<Task> {
        let outbox = self.outbox.clone().filter(|_| self.landed.is_unreleased())?;
        Some(Task::Release { outbox, cursor: self.landed.cursor() })
    }
}

/// For couriers.
impl Flights {
    /// Forgets our own flights, as a restart would, and says whether there were any. Whatever archives have
    /// of them is adopted again.
    pub fn rewind(&mut self) -> bool {
        self.next_cut = self.unlanded().start;
        self.adoption = Adoption::of(self.unlanded());
        self.drop_if(|flight| !flight.is_cargo)
    }

    /// Says whether any was dropped.
    pub fn drop_if(&mut self, is_dropped: impl Fn(&Flight) -> bool) -> bool {
        let before = self.queue.len();
        self.queue.retain(|flight| !is_dropped(flight));
        self.queue.len() < before
    }

    /// Takes a flight that was signed elsewhere: another's, or the front of our own outbox after a rewind.
    pub fn board(&mut self, flight: Flight) {
        if flight.is_cargo {
            self.queue.push_back(flight);
        } else {
            self.next_cut = flight.positions().end;
            self.queue.push_front(flight);
        }
    }

    pub fn sign_for_export(&mut self, cx: &mut Cx, cut: &Cut, prev: Option<BatchId>) -> Signed {
        self.cover.sign(cx, cut, self.lineage.sign(cut), prev)
    }
}
