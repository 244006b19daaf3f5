//! The engine's routes for a parcel: from `transfer`, past the parts that have a say, to the holder.

use std::collections::BTreeMap;

use blindmesh_roster::Role;
use blindmesh_seal::{Batch, Capsule};
use bytes::Bytes;

use super::Side;
use crate::cx::Cx;
use crate::follower::{Cost, Forgotten};
use crate::holder::{Challenge, Known};
use crate::keys::take_bare_capsule;
use crate::limits::RUNS_PER_PRODUCER;
use crate::peers::Peer;
use crate::refusal::Handled;
use crate::transfer::{ResumePoint, Stored, VerifiedParcel};
use crate::wire::{Contents, Frame, Lane, SentBatch};
use crate::{ConnId, Engine};

/// How many erased seals are kept in memory for each publisher. It sends the rest again.
const HELD_SEALS: usize = 4;

impl Engine {
    /// A large object is written to the disk as it comes, so its publisher's allowance is asked first.
    pub(super) fn on_offer(
        &mut self,
        sender: Peer,
        lane: Lane,
        contents: Contents,
        from: ResumePoint,
    ) -> Handled {
        if let Contents::Large { id, size } = contents
            && !sender.is_archive()
        {
            let open_bytes = self.transfer.other_uploads_bytes(cx!(self), sender, lane, id);
            let bytes = size.saturating_add(open_bytes);
            if !self.follower.make_room_for_upload(cx!(self), sender.id, lane, id, bytes) {
                self.close(sender.conn, true);
                return Ok(());
            }
        }
        self.transfer.on_offer(cx!(self), sender, lane, contents, from)
    }

    pub(super) fn on_batch(&mut self, sender: Peer, lane: Lane, batch: SentBatch) -> Handled {
        if let SentBatch::Next { bodies: Some(bodies), .. } = &batch {
            let offer = self.transfer.offer_of_next(sender.conn, lane, bodies)?;
            self.on_frame(sender.conn, Frame::Message(offer))?;
            if !crate::follower::Arrivals::is_receiving(&self.transfer, sender.conn, lane) {
                // There was no room, and the connection is closing.
                return Ok(());
            }
            self.on_frame(sender.conn, Frame::Data(lane, bodies.clone()))?;
        }
        self.transfer.on_batch(cx!(self), sender, lane, batch)
    }

    pub(super) fn on_verified_parcel(&mut self, verified: VerifiedParcel) -> Handled {
        let mut parcel = self.transfer.on_verified(cx!(self), verified)?;
        let Some(cost) = self.admit(parcel.batch(), false) else {
            self.transfer.decline(cx!(self), parcel);
            return Ok(());
        };
        for (capsule, rewraps) in parcel.take_capsules() {
            let was_unknown = matches!(self.store.capsule_summary(&capsule.id()), Ok(None));
            self.take_capsule(&capsule, rewraps, parcel.is_first_copy())?;
            if let Some(publisher) = parcel.publisher() {
                self.hold_seal_for_partners(publisher, &capsule);
            }
            let is_new = was_unknown && matches!(self.store.capsule_summary(&capsule.id()), Ok(Some(_)));
            if is_new && self.role == Role::Archive && self.is_caught_up() {
                self.follower.pay_for_capsule(capsule.producer(), capsule.to_bytes().len() as u64);
            }
        }
        self.transfer.accept(cx!(self), parcel, cost);
        Ok(())
    }

    /// We may be sure of a capsule by our own reseal, which proves nothing to a partner. Only its seal lets that one sign.
    fn hold_seal_for_partners(&mut self, publisher: ConnId, capsule: &Capsule) {
        let is_erased =
            matches!(self.store.capsule_summary(&capsule.id()), Ok(Some(it)) if !it.has_reader_seal);
        if let Some(open) = self.conns.get_mut(publisher).filter(|_| is_erased && capsule.has_reader_seal()) {
            open.seals.retain(|earlier| earlier.id() != capsule.id());
            open.seals.truncate(HELD_SEALS - 1);
            open.seals.insert(0, capsule.clone());
        }
    }

    pub(super) fn take_capsule(
        &mut self,
        capsule: &Capsule,
        rewraps: Vec<Bytes>,
        is_first_copy: bool,
    ) -> Handled {
        if let Side::Archive { keys, .. } = &mut self.side {
            return keys.take_capsule(cx!(self), capsule, rewraps, is_first_copy);
        }
        take_bare_capsule(cx!(self), capsule);
        Ok(())
    }

    /// `None` if we will not store this batch.
    pub(super) fn admit(&mut self, batch: &Batch, is_carried: bool) -> Option<Cost> {
        if !cx!(self).is_writer(batch.producer()) || !cx!(self).has_room() {
            return None;
        }
        let book = &self.roll_calls.knowledge.book;
        let announced = || book.of(batch.producer()).iter().map(|it| it.run()).collect();
        self.follower.admit(cx!(self), batch, is_carried, announced)
    }

    pub(super) fn on_stored(&mut self, stored: Stored) {
        self.follower.pay(stored.batch.producer, stored.cost);
        self.side.with_holder(|it| it.on_possible_base(cx!(self), stored.batch));
        if stored.lane == Lane::Bulk {
            self.follower.on_fetched(self.now);
            self.side.with_holder(|it| it.on_fetched(cx!(self), stored.batch));
        } else {
            self.side.with_holder(|it| it.on_stored(cx!(self), holder_view!(self), stored));
        }
    }

    pub(super) fn on_visit(
        &mut self,
        visitor: Peer,
        challenge: Option<Challenge>,
        mut known: Known,
        progress_ms: u16,
    ) {
        known.runs.retain(|run| run.start < run.end);
        known.runs.truncate(RUNS_PER_PRODUCER);
        let runs = known.runs.clone();
        self.follower.on_visit(cx!(self), visitor.id, &known.ends());
        let Some(open) = self.conns.get(visitor.conn) else { return };
        let heads = open.their_heads.clone().unwrap_or_default();
        self.sightings.sight(cx!(self), visitor.id, heads);
        self.side.with_holder(|it| it.on_visit(cx!(self), visitor.conn, challenge, known, progress_ms));
        // Or we would ask its radio for what other archives have yet to tell us of.
        if runs.iter().any(|run| !self.follower.claims().has_live_copies(visitor.id, &run.positions())) {
            self.follower.ask_about(cx!(self), visitor.id);
        }
        self.follower.on_offer(cx!(self), visitor.conn, runs);
        self.welcome_visitors();
    }

    pub(super) fn welcome_visitors(&mut self) {
        if self.side.with_holder(|it| it.greet(cx!(self), holder_view!(self))) {
            let summary = self.follower.summary_for_visitors(cx!(self));
            let over_allowance = self.follower.over_allowance(cx!(self));
            let book = &self.roll_calls.knowledge.book;
            let (mut vanished, mut forgotten) = (BTreeMap::new(), BTreeMap::new());
            for (visitor, had_receipts) in self.side.with_holder(|it| it.unwelcomed(cx!(self))) {
                let announced = || book.positions(visitor);
                let answer = match self.follower.vanished_of(cx!(self), visitor, &had_receipts, announced) {
                    Some(positions) => {
                        vanished.insert(visitor, positions);
                        self.follower.forgotten_of(cx!(self), visitor, announced)
                    }
                    None => Forgotten::Asking,
                };
                forgotten.insert(visitor, answer);
            }
            let needs_mending_by = |cx: &mut Cx, visitor| self.follower.needs_mending_by(cx, visitor);
            let gone_of = |cx: &Cx, visitor| {
                let mut once_held = book.positions(visitor);
                once_held.extend(vanished.get(&visitor).into_iter().flat_map(|it| it.iter().cloned()));
                self.follower.gone_of(cx, visitor, once_held)
            };
            self.side.with_holder(|it| {
                it.welcome(cx!(self), summary, &over_allowance, needs_mending_by, gone_of, &forgotten)
            });
        }
    }
}
