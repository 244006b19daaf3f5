//! The publisher's part in a courier's round: as the producer that has no link, and as the member that has.

use blindmesh_seal::{Batch, BatchId, Draft, MachineId};
use blindmesh_store::{Cut, OutboxCursor};

use super::adopt::{Adoption, trim_to};
use super::flight::{Flight, Signed, Stage};
use crate::courier::{Cargo, Parcel};
use crate::wire::Message;
use crate::{Engine, Now};

impl Engine {
    /// Says where an export starts. What leaves in it is asked about before it is ever sent by radio.
    pub fn begin_export(&mut self, now: Now) -> OutboxCursor {
        self.now = now;
        self.rewind();
        self.publisher.landed.cursor
    }

    /// The moment of publishing, for a courier.
    pub fn sign_for_export(&mut self, cut: &Cut, prev: Option<BatchId>) -> (BatchId, Parcel) {
        let Signed { batch, cover, .. } =
            self.publisher.cover.sign(cut, prev, &self.signer, &self.roster, &mut *self.entropy);
        // Only the batch comes back with its receipts, and our copy of it will need the cover too.
        if let Some(Err(error)) = cover.as_ref().map(|cover| self.store.put_capsule(cover)) {
            tracing::warn!(%error, "no local copy was kept of a cover");
        }
        (batch.id(), Parcel::new(&batch, cut, cover.as_ref()))
    }

    /// The positions of the objects that wait in the outbox.
    pub(crate) fn unlanded(&self) -> std::ops::Range<u64> {
        self.publisher.landed.cursor.position..self.publisher.saved_end()
    }

    /// Lands what a replicated batch has of the front of the outbox. Returns how many objects that was.
    pub(crate) fn land_exported(&mut self, batch: &Batch, holders: &[MachineId]) -> u64 {
        let mut landed = 0;
        while let Some(cut) = self.front_within(batch) {
            self.rewind();
            let mut flight = Flight::new(cut, false);
            flight.signed = Some(Signed { batch: batch.clone(), cover: None, is_adopted: true });
            flight.holders = holders.to_vec();
            landed += flight.count();
            self.publisher.next_cut = flight.end();
            self.publisher.flights.push_front(flight);
            self.count_holders(0);
        }
        landed
    }

    fn front_within(&self, batch: &Batch) -> Option<Cut> {
        let front = Some(self.unlanded().start).filter(|&front| front < batch.end())?;
        let mut cut = self.publisher.outbox.as_ref()?.cut(front, usize::MAX).ok()??;
        trim_to(&mut cut, batch).then_some(cut)
    }

    /// Forgets our own flights, as a restart would. Whatever archives have of them is adopted again.
    fn rewind(&mut self) {
        self.drop_flights(Flight::is_own);
        self.publisher.next_cut = self.unlanded().start;
        self.publisher.adoption = Adoption::of(self.unlanded());
    }

    fn drop_flights(&mut self, is_dropped: impl Fn(&Flight) -> bool) {
        let before = self.publisher.flights.len();
        self.publisher.flights.retain(|flight| !is_dropped(flight));
        // Their pages may still be in the socket, where a removal could no longer recall them.
        if let Some(session) =
            self.publisher.session.as_ref().filter(|_| self.publisher.flights.len() < before)
        {
            self.close(session.conn, false);
        }
    }

    /// This machine's own objects go first.
    pub(crate) fn can_fly_cargo(&self) -> bool {
        self.publisher.has_window() && self.publisher.next_cut >= self.publisher.saved_end()
    }

    /// Another's batch goes as ours do. The file may have been imported before, so it is asked about first.
    pub(crate) fn fly_cargo(&mut self, Cargo { batch, capsule, cover, bodies }: Cargo) {
        let (items, records) = batch.entries().map(|(item, record)| (item.to_owned(), record)).unzip();
        let draft = Draft { items, records, ..Draft::new(batch.first(), capsule.id(), batch.first_link()) };
        if let Some(session) = &self.publisher.session {
            self.send(session.conn, &Message::Attest(batch.reference()));
        }
        let mut flight = Flight::new(Cut { draft, capsule, bodies }, false);
        flight.signed = Some(Signed { batch, cover, is_adopted: false });
        (flight.stage, flight.carried) = (Stage::Sent(0), Some(Vec::new()));
        self.publisher.flights.push_back(flight);
        self.wake_by(self.now);
    }

    /// How much of the cargo that is in flight has gone on the current connection.
    pub(crate) fn cargo_sent(&self) -> u64 {
        let sent = |flight: &Flight| match flight.stage {
            Stage::Queued | Stage::Sent(0) => 0,
            Stage::Sending(offset) => offset,
            Stage::Sent(_) | Stage::Replicated => flight.contents().size(),
        };
        self.publisher.flights.iter().filter(|flight| !flight.is_own()).map(sent).sum()
    }

    pub(crate) fn drop_cargo_flights(&mut self) {
        self.drop_flights(|flight| !flight.is_own());
        self.land();
    }
}
