//! The first archive's job: getting three receipts for a publisher that uploads only once.
//!
//! It sends the batch to two partners at the same time, before its own fsync. A partner that is late
//! is not waited for: another is asked as well, and whatever is still unsent at the third receipt is
//! withdrawn.

use std::collections::{BTreeMap, BTreeSet};

use blindmesh_seal::{BatchId, BatchRef, MachineId};

use blindmesh_store::Shelf;

use super::receipts::send_receipts;
use super::{Asker, Holder, View};
use crate::cx::Cx;
use crate::limits::{COPIES, FLIGHTS, PROGRESS};
use crate::news::News;
use crate::refusal::Handled;
use crate::statement::VerifiedReceipt;
use crate::wire::Message;
use crate::{ConnId, Now, Refusal};

/// A delegated batch's size is only its sender's word, and sets how long its partners may take.
const MOST_DELEGATED_BYTES: u64 = 64 << 20;

/// One batch on its way to three receipts.
pub(super) struct Relay {
    pub batch: BatchRef,
    /// Zero if it was not sent to us, and we were only asked for its receipts.
    pub size: u64,
    /// `None` if it came in a courier's file.
    pub publisher: Option<ConnId>,
    pub since: Now,
    /// Whether we hold it ourselves, and so have signed or are about to.
    pub held: bool,
    /// We have it, but could not read it back, and will not try again for this relay.
    pub is_unreadable: bool,
    pub receipts: Vec<VerifiedReceipt>,
    /// How many of those the publisher has been sent.
    reported: usize,
    /// Partners that we are counting on: when each was asked, and since when it is up to the partner.
    pub awaited: BTreeMap<ConnId, (Now, Now)>,
    /// Partners that were asked, and those that were sent the batch.
    pub asked: BTreeSet<ConnId>,
    pub pushed: BTreeSet<ConnId>,
    pub third: Third,
}

/// Who finds the third archive. A first archive on a thin line sends a batch once, and leaves the rest to
/// a partner that has room.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Third {
    /// We do.
    Ours,
    /// This partner is to, once it has signed.
    Planned(ConnId),
    /// This partner has been asked to.
    Delegated(ConnId),
    /// We do, for this first archive, which is the relay's publisher.
    For(MachineId),
}

impl Relay {
    /// A first archive that has delegated a batch signs for it by itself.
    fn is_complete(&self) -> bool {
        self.receipts.len() + usize::from(matches!(self.third, Third::For(_))) >= COPIES
    }

    fn new(batch: BatchRef, size: u64, publisher: Option<ConnId>, since: Now) -> Self {
        let (held, is_unreadable, receipts, reported, awaited, asked, pushed) = Default::default();
        Self {
            batch,
            size,
            publisher,
            since,
            held,
            is_unreadable,
            receipts,
            reported,
            awaited,
            asked,
            pushed,
            third: Third::Ours,
        }
    }

    fn report_receipts(&mut self, cx: &mut Cx) {
        let news = &self.receipts[std::mem::replace(&mut self.reported, self.receipts.len())..];
        if let Some(publisher) = self.publisher.filter(|_| !news.is_empty()) {
            send_receipts(cx, publisher, self.batch, news);
        }
    }
}

impl Holder {
    /// A publisher's batch, or a courier's, has just been stored.
    pub fn start_relay(
        &mut self,
        cx: &mut Cx,
        view: View,
        publisher: Option<ConnId>,
        batch: BatchRef,
        size: u64,
    ) {
        if publisher.is_some_and(|conn| self.yields_to_producer(cx, conn, batch.id)) {
            return;
        }
        if let (Err(reason), Some(publisher)) = (self.open_relay(cx, publisher, batch, size), publisher) {
            return cx.refuse(publisher, reason);
        }
        self.hold_for_relay(cx, batch);
        self.advance(cx, view, batch.id);
    }

    /// A publisher wants receipts for a batch that it, or a courier, may have sent earlier, here or elsewhere.
    pub fn on_publisher_attest(&mut self, cx: &mut Cx, view: View, conn: ConnId, batch: BatchRef) -> Handled {
        if batch.first.checked_add(batch.count.into()).is_none() {
            return Err(Refusal::Unexpected);
        }
        let open = self.relays.get_mut(&batch.id);
        if let Some(relay) = open.filter(|relay| relay.publisher == Some(conn) && relay.batch == batch) {
            // Starting afresh would pass a flood of these on to our partners.
            relay.reported = 0;
        } else if !self.yields_to_producer(cx, conn, batch.id) {
            self.open_relay(cx, Some(conn), batch, 0)?;
        }
        self.advance(cx, view, batch.id);
        Ok(())
    }

    /// A first archive leaves it to us to find the third. If we do not, it asks another itself.
    pub fn on_delegate(
        &mut self,
        cx: &mut Cx,
        view: View,
        conn: ConnId,
        batch: BatchRef,
        size: u64,
    ) -> Handled {
        batch.first.checked_add(batch.count.into()).ok_or(Refusal::Unexpected)?;
        let Some(first) = cx.conns.get(conn).filter(|_| !self.relays.contains_key(&batch.id)) else {
            return Ok(());
        };
        let is_booked_up = self.visits.visitor(cx, conn).is_none_or(|visitor| visitor.relays >= FLIGHTS);
        if !is_booked_up && cx.store.contains(Shelf::Held, &batch) {
            self.open_relay(cx, Some(conn), batch, size.min(MOST_DELEGATED_BYTES))?;
            self.relays.entry(batch.id).and_modify(|relay| relay.third = Third::For(first.peer));
            self.advance(cx, view, batch.id);
        }
        Ok(())
    }

    /// Declines another member while a batch's producer waits for its receipts, which it would otherwise lose.
    fn yields_to_producer(&self, cx: &mut Cx, asker: ConnId, id: BatchId) -> bool {
        let peer = |conn| cx.conns.get(conn).map(|open| open.peer);
        let is_taken = self.relays.get(&id).is_some_and(|relay| {
            let producer = Some(relay.batch.producer);
            relay.held && relay.publisher.and_then(peer) == producer && peer(asker) != producer
        });
        if is_taken {
            cx.send(asker, &Message::Decline { batch: id, takes_others: true });
        }
        is_taken
    }

    fn open_relay(&mut self, cx: &mut Cx, publisher: Option<ConnId>, batch: BatchRef, size: u64) -> Handled {
        self.end_relay(cx, batch.id, None);
        if let Some(publisher) = publisher {
            let Some(visitor) = self.visits.visitor(cx, publisher) else { return Ok(()) };
            if visitor.relays >= 2 * FLIGHTS {
                return Err(Refusal::TooMuch);
            }
            visitor.relays += 1;
        }
        self.relays.insert(batch.id, Relay::new(batch, size, publisher, cx.now));
        Ok(())
    }

    pub(super) fn hold_for_relay(&mut self, cx: &mut Cx, batch: BatchRef) {
        if let Some(relay) = self.relays.get_mut(&batch.id) {
            relay.held = true;
            // Those that lacked it when we could only ask can now be sent it.
            relay.asked.retain(|conn| relay.awaited.contains_key(conn));
            self.sign_when_durable(cx, batch, Asker::OurRelay);
        }
    }

    /// Asks partners until three receipts are in hand or on their way.
    pub fn advance(&mut self, cx: &mut Cx, view: View, id: BatchId) {
        let unheld = self.relays.get(&id).filter(|relay| !relay.held && !relay.is_unreadable);
        if let Some(batch) = unheld.map(|relay| relay.batch).filter(|_| cx.has_quorum) {
            self.attest(cx, batch, Asker::OurRelay);
        }
        self.ask_partners(cx, view, id);
        let is_hopeless = |it: &Relay| !it.held && it.awaited.is_empty() && it.receipts.is_empty();
        if self.relays.get(&id).is_some_and(is_hopeless)
            && cx.has_quorum
            && !view.transfer.is_finishing(id)
            && !self.rereads.has(id)
        {
            self.end_relay(cx, id, Some(Message::Lack(id)));
        }
    }

    pub(super) fn add_receipt(&mut self, cx: &mut Cx, id: BatchId, receipt: VerifiedReceipt) {
        let Some(relay) = self.relays.get_mut(&id) else { return };
        if relay.receipts.iter().all(|earlier| earlier.signer() != receipt.signer()) {
            relay.receipts.push(receipt);
        }
        if relay.is_complete() {
            relay.report_receipts(cx);
            self.end_relay(cx, id, None);
        }
    }

    pub fn end_relay(&mut self, cx: &mut Cx, id: BatchId, last_word: Option<Message>) {
        let Some(relay) = self.relays.remove(&id) else { return };
        let is_complete = relay.is_complete();
        let Relay { batch, publisher, receipts, mut pushed, .. } = relay;
        if is_complete {
            // Those that were late can fetch it, from whoever has room.
            pushed.retain(|&conn| {
                cx.conns.get(conn).is_some_and(|open| receipts.iter().all(|it| it.signer() != open.peer))
            });
            pushed.into_iter().for_each(|conn| cx.tell(News::Unpush { conn, batch }));
        }
        let Some(publisher) = publisher else { return cx.tell(News::Relayed(id, receipts)) };
        if let Some(visitor) = self.visits.visitor(cx, publisher) {
            visitor.relays -= 1;
        }
        if let Some(message) = last_word {
            cx.send(publisher, &message);
        }
    }

    pub(super) fn tend_relays(&mut self, cx: &mut Cx, view: View) {
        for id in self.relays.keys().copied().collect::<Vec<_>>() {
            self.give_up_on_late_partners(cx, view, id);
            self.advance(cx, view, id);
            // Receipts go in threes, to save radio bytes. If the third is slow, two may do with one from elsewhere.
            if let Some(relay) = self.relays.get_mut(&id).filter(|it| cx.now > it.since + 2 * PROGRESS) {
                relay.report_receipts(cx);
            }
        }
    }
}
