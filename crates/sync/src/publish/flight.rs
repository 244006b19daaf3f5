//! Cutting batches from the outbox, and sending them.

use std::ops::Range;

use blindmesh_seal::{Batch, BatchId, Capsule, MachineId};
use blindmesh_store::{Cut, CutBodies, Error};
use bytes::Bytes;

use super::pace::Departure;
use crate::limits::{COPIES, DATA_FRAME_BYTES, FLIGHTS};
use crate::refusal::Handled;
use crate::statement::VerifiedReceipt;
use crate::wire::{self, Contents, Keyed, Message};
use crate::{ConnId, Engine};

/// A large object is read from disk as it goes, so it takes no more of the window than this.
const LARGE_WEIGHT_BYTES: u64 = 64 << 10;

/// What an archive keeps of a cut upload is whole frames, so on a radio they are small.
const RADIO_FRAME_BYTES: usize = 8 << 10;

/// One batch, from its cut to its third receipt.
pub(super) struct Flight {
    pub cut: Cut,
    /// Set when the batch first leaves.
    pub signed: Option<Signed>,
    pub stage: Stage,
    /// The part of its bodies that has gone since it was last offered.
    pub stint: Range<u64>,
    /// The bytes of all its earlier stints.
    spent: u64,
    /// The archives whose receipts for `signed` we have checked.
    pub holders: Vec<MachineId>,
    pub departure: Option<Departure>,
    /// No archive can have any of it, so its bodies can go before we have heard from one.
    pub is_fresh: bool,
    /// Set if a courier brought it, signed already: the receipts so far, which are to be carried back.
    pub carried: Option<Vec<VerifiedReceipt>>,
}

pub(super) struct Signed {
    pub batch: Batch,
    pub cover: Option<Capsule>,
    /// It was signed in an earlier life, and may not be exactly what we have to send.
    pub is_adopted: bool,
}

/// Where a flight stands in the current session.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Stage {
    Queued,
    /// Its bodies have gone up to this offset.
    Sending(u64),
    /// The archive has all of it once it has received this many bytes.
    Sent(u64),
    Replicated,
}

impl Flight {
    /// Notes an offer from `offset`. True if the archive kept most of the last stint, so that the cut is
    /// not held against it. It has only its word for that, and could take it back and give it again for ever.
    fn begin_stint(&mut self, offset: u64) -> bool {
        const EXCUSED_UPLOADS: u64 = 3;
        let last = std::mem::replace(&mut self.stint, offset..offset);
        self.spent += last.end - last.start;
        let has_kept_most = !last.is_empty() && offset > last.start.midpoint(last.end);
        has_kept_most && self.spent <= EXCUSED_UPLOADS * self.bytes()
    }

    pub fn new(cut: Cut, is_fresh: bool) -> Self {
        Self {
            cut,
            signed: None,
            stage: Stage::Queued,
            stint: 0..0,
            spent: 0,
            holders: Vec::with_capacity(COPIES),
            departure: None,
            is_fresh,
            carried: None,
        }
    }

    pub fn count(&self) -> u64 {
        self.cut.draft.items.len() as u64
    }

    pub fn end(&self) -> u64 {
        self.cut.draft.first + self.count()
    }

    pub fn is_own(&self) -> bool {
        self.carried.is_none()
    }

    pub fn is_replicated(&self) -> bool {
        self.stage == Stage::Replicated
    }

    pub fn batch(&self) -> Option<&Batch> {
        self.signed.as_ref().map(|signed| &signed.batch)
    }

    pub fn contents(&self) -> Contents {
        match &self.cut.bodies {
            CutBodies::Small(bytes) => {
                Contents::Small { first: self.cut.draft.first, size: bytes.len() as u64 }
            }
            CutBodies::Large(file) => Contents::Large { id: file.id(), size: file.size() },
        }
    }

    /// About what it costs to send.
    pub fn bytes(&self) -> u64 {
        const ITEM_BYTES: u64 = 120;
        self.contents().size() + self.count() * ITEM_BYTES
    }

    pub fn is_large(&self) -> bool {
        matches!(self.cut.bodies, CutBodies::Large(_))
    }

    fn read(&self, offset: u64) -> blindmesh_store::Result<Bytes> {
        match &self.cut.bodies {
            CutBodies::Small(bytes) => {
                Ok(bytes.slice(offset as usize..bytes.len().min(offset as usize + DATA_FRAME_BYTES)))
            }
            CutBodies::Large(file) => file.read(offset, DATA_FRAME_BYTES),
        }
    }
}

impl super::Publisher {
    /// Whether there is room for another flight.
    pub(super) fn has_window(&self) -> bool {
        let weight = |flight: &Flight| if flight.is_large() { LARGE_WEIGHT_BYTES } else { flight.bytes() };
        self.flights.len() < FLIGHTS
            && self.flights.iter().map(weight).sum::<u64>() < self.pace.window_bytes()
    }
}

impl Engine {
    /// Appends one step of one flight. Taking no more keeps a batch from being signed long before it leaves.
    pub(crate) fn transmit_flights(&mut self, conn: ConnId, out: &mut Vec<u8>) {
        if self.frugal || self.publisher.conn() != Some(conn) {
            return;
        }
        let start = out.len();
        while out.len() == start {
            let Some(index) = self.next_flight() else { return };
            if !self.advance_flight(conn, index, out) {
                return;
            }
        }
    }

    /// The flight that is being sent, or else the first that waits, or else a new one.
    fn next_flight(&mut self) -> Option<usize> {
        loop {
            let flights = &self.publisher.flights;
            let sending = flights.iter().position(|flight| matches!(flight.stage, Stage::Sending(_)));
            let next = sending.or_else(|| flights.iter().position(|flight| flight.stage == Stage::Queued));
            if next.is_some() || !self.cut_flight() {
                return next;
            }
        }
    }

    fn cut_flight(&mut self) -> bool {
        let publisher = &mut self.publisher;
        if !publisher.has_window() {
            return false;
        }
        if publisher.adoption.is_searching() {
            return self.adopt_next();
        }
        let max_bytes = publisher.pace.batch_bytes();
        let Some(cut) = self.cut(max_bytes) else { return false };
        let is_fresh = !self.publisher.adoption.inherited(cut.draft.first);
        self.take_off(Flight::new(cut, is_fresh));
        true
    }

    /// The next objects of the outbox.
    pub(super) fn cut(&mut self, max_bytes: usize) -> Option<Cut> {
        let end = self.publisher.saved_end();
        let outbox = self.publisher.outbox.as_ref().filter(|_| self.publisher.next_cut < end)?;
        let cut = outbox.cut(self.publisher.next_cut, max_bytes);
        let cut = cut.inspect_err(|error| tracing::error!(%error, "the outbox could not be read")).ok()?;
        if cut.is_none() {
            // All that was left has rotted.
            self.publisher.next_cut = end;
            self.land();
        }
        cut
    }

    pub(super) fn take_off(&mut self, flight: Flight) {
        self.publisher.next_cut = flight.end();
        self.publisher.flights.push_back(flight);
    }

    /// False if the flight has to wait for the archive.
    fn advance_flight(&mut self, conn: ConnId, index: usize, out: &mut Vec<u8>) -> bool {
        if self.publisher.flights[index].is_large() {
            self.save_home();
        }
        let Some(session) = &mut self.publisher.session else { return false };
        let flight = &mut self.publisher.flights[index];
        let (contents, lane) = (flight.contents(), flight.contents().urgent_lane());
        let mut offset = match flight.stage {
            Stage::Sending(offset) => offset,
            // Bodies give nothing away, so new ones fill the round trip that the roster check takes.
            _ if flight.is_fresh || session.is_welcomed() => {
                let offset = self.transfer.resume_at(conn, contents).offset;
                wire::put_message(out, &Message::Offer { lane, contents, offset, producer: None });
                flight.departure = (offset == 0).then(|| self.publisher.pace.depart(self.now));
                flight.is_fresh = false;
                if flight.begin_stint(offset) {
                    self.publisher.route.note_success();
                }
                offset
            }
            _ => return false,
        };
        if offset < contents.size() {
            flight.stage = Stage::Sending(offset);
            let bytes = match flight.read(offset) {
                Ok(bytes) => bytes,
                Err(error) => return self.on_unreadable_flight(index, &error, out),
            };
            bytes.chunks(RADIO_FRAME_BYTES).for_each(|chunk| wire::put_data(out, lane, chunk));
            offset += bytes.len() as u64;
            flight.stint.end = offset;
            session.sent += bytes.len() as u64;
        }
        flight.stage = Stage::Sending(offset);
        if offset == contents.size() && session.is_cleared() {
            self.send_batch(conn, index, out);
        }
        self.publisher.flights[index].stage != Stage::Sending(contents.size())
    }

    /// A large object that has rotted in the outbox is lost, and must not hold up the rest.
    fn on_unreadable_flight(&mut self, index: usize, error: &Error, out: &mut Vec<u8>) -> bool {
        tracing::error!(%error, "a saved object could not be read");
        if !matches!(error, Error::Damaged) {
            return false;
        }
        if let Some(flight) = self.publisher.flights.remove(index) {
            wire::put_message(out, &Message::Abort(flight.contents().urgent_lane()));
            if let Some(outbox) = self.publisher.outbox.as_ref().filter(|_| flight.is_own()) {
                outbox.mark_lost(flight.cut.draft.first);
            }
        }
        self.land();
        false
    }

    /// The moment of publishing.
    fn send_batch(&mut self, conn: ConnId, index: usize, out: &mut Vec<u8>) {
        self.sign_unless_sound(index);
        let flight = &mut self.publisher.flights[index];
        let (Some(signed), Some(session)) = (&flight.signed, &mut self.publisher.session) else { return };
        for capsule in std::iter::once(&flight.cut.capsule).chain(&signed.cover) {
            if self.transfer.needs_capsule(conn, capsule.id()) {
                wire::put_message(
                    out,
                    &Message::Capsule(Keyed { capsule: capsule.to_bytes(), rewraps: Vec::new() }),
                );
            }
        }
        wire::put_batch(out, flight.contents().urgent_lane(), signed.batch.bytes());
        session.sent += signed.batch.bytes().len() as u64;
        flight.stage = Stage::Sent(session.sent);
    }

    pub(crate) fn on_lack(&mut self, conn: ConnId, id: BatchId) -> Handled {
        let is_it = |flight: &&mut Flight| flight.batch().is_some_and(|batch| batch.id() == id);
        let lacking = self
            .publisher
            .flights
            .iter_mut()
            .find(is_it)
            .filter(|flight| matches!(flight.stage, Stage::Sent(_)));
        self.transfer.forget_capsules(conn);
        if let (Some(flight), Some(session)) =
            (lacking, self.publisher.session.as_mut().filter(|s| s.conn == conn))
        {
            let was_uploaded = flight.stage != Stage::Sent(0);
            flight.stage = Stage::Queued;
            if was_uploaded && !session.may_resend(id) {
                self.leave_archive("it keeps losing a batch");
            }
            self.wake_session();
        }
        Ok(())
    }
}
