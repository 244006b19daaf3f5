//! Signing a batch as it leaves, by radio or in a courier's file. The promise on removals is kept here.

use blindmesh_roster::Roster;
use blindmesh_seal::{Batch, BatchId, Capsule, Chain, Entropy, Signer, planted};
use blindmesh_store::Cut;

use super::flight::{Flight, Signed, Stage};
use crate::Engine;

/// The chain under which stale pages are sealed a second time.
#[derive(Default)]
pub(super) struct Cover(Option<Chain>);

impl Cover {
    /// Signs `cut`, and covers it if a machine that is out could open its capsule.
    pub fn sign(
        &mut self,
        cut: &Cut,
        prev: Option<BatchId>,
        signer: &Signer,
        roster: &Roster,
        entropy: &mut dyn Entropy,
    ) -> Signed {
        let needs_cover = !roster.is_usable(&cut.capsule) && !planted::active("skip-reseal");
        let chain = needs_cover.then(|| {
            self.0.take_if(|chain| chain.is_spent() || !roster.is_usable(chain.capsule()));
            self.0
                .get_or_insert_with(|| Chain::start(roster.mesh(), signer.id(), &roster.audience(), entropy))
        });
        let cover = chain.as_ref().map(|chain| chain.capsule().clone());
        Signed { batch: cut.draft.sign(signer, prev, chain), cover, is_adopted: false }
    }
}

impl Flight {
    /// The capsule that keeps a removed analyst out: the cover if there is one.
    fn outer_capsule(&self) -> &Capsule {
        self.signed.as_ref().and_then(|signed| signed.cover.as_ref()).unwrap_or(&self.cut.capsule)
    }
}

impl Engine {
    /// Keeps an earlier signature if it can still leave, so that the log does not fork for nothing.
    pub(super) fn sign_unless_sound(&mut self, index: usize) {
        let (prev, flight) = (self.batch_before(index), &self.publisher.flights[index]);
        let is_sound = |signed: &Signed| !signed.is_adopted && signed.batch.prev() == prev;
        let can_leave =
            flight.signed.as_ref().is_some_and(is_sound) && self.roster.is_usable(flight.outer_capsule());
        if can_leave || !flight.is_own() {
            return;
        }
        let flight = &mut self.publisher.flights[index];
        flight.holders.clear();
        flight.signed = Some(self.publisher.cover.sign(
            &flight.cut,
            prev,
            &self.signer,
            &self.roster,
            &mut *self.entropy,
        ));
    }

    /// The batch that ends where this flight starts, if there is one.
    fn batch_before(&self, index: usize) -> Option<BatchId> {
        let first = self.publisher.flights[index].cut.draft.first;
        match self.publisher.flights.range(..index).rfind(|flight| flight.is_own()) {
            Some(before) => before.batch().filter(|batch| batch.end() == first).map(Batch::id),
            None => self.publisher.landed.batch_ending_at(first),
        }
    }

    /// A page that is still in the socket has not left, and after a removal it must not.
    pub(crate) fn recall_stale_flights(&mut self) {
        let Some(session) = &self.publisher.session else { return };
        let is_in_socket =
            |flight: &&Flight| matches!(flight.stage, Stage::Sent(at) if at > session.received);
        let mut in_socket = self.publisher.flights.iter().filter(is_in_socket);
        if in_socket.any(|flight| !self.roster.is_usable(flight.outer_capsule())) {
            self.close(session.conn, false);
        } else {
            self.recount_session();
        }
    }
}
