//! The first archive's job: getting three receipts for a publisher that uploads only once.
//!
//! It sends the batch to two partners at the same time, before its own fsync. A partner that is late
//! is not waited for: another is asked as well. That wastes nothing, since every archive needs the
//! batch in the end.
//!
//! `guest` faces the publisher, and `partners` the other archives.

mod guest;
mod partners;
mod reread;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use blindmesh_seal::{BatchId, BatchRef};
pub(crate) use guest::Guest;
use guest::Lobby;
use reread::Rereads;

use crate::limits::{COPIES, FLIGHTS, PROGRESS};
use crate::refusal::Handled;
use crate::statement::VerifiedReceipt;
use crate::wire::Message;
use crate::{ConnId, Engine, Now, Refusal};

#[derive(Default)]
pub(crate) struct Relays {
    open: BTreeMap<BatchId, Relay>,
    /// How long the quicker partner usually takes. Under load everyone is slow, and nobody is late.
    usual_wait: Duration,
    lobby: Lobby,
    rereads: Rereads,
}

impl Relays {
    pub fn usual_wait(&self) -> Duration {
        self.usual_wait
    }
}

struct Relay {
    batch: BatchRef,
    size: u64,
    /// `None` if it came in a courier's file.
    publisher: Option<ConnId>,
    since: Now,
    /// Whether we hold it ourselves, and so have signed or are about to.
    held: bool,
    /// We have it, but could not read it back, and will not try again for this relay.
    is_unreadable: bool,
    receipts: Vec<VerifiedReceipt>,
    /// How many of those the publisher has been sent.
    reported: usize,
    /// Partners that we are counting on, and since when.
    awaited: BTreeMap<ConnId, Now>,
    /// Partners that were asked, and those that were sent the batch.
    asked: BTreeSet<ConnId>,
    pushed: BTreeSet<ConnId>,
}

impl Engine {
    /// A publisher's batch has just been stored.
    pub(crate) fn start_relay(&mut self, publisher: Option<ConnId>, batch: BatchRef, size: u64) {
        if publisher.is_some_and(|conn| self.yields_to_producer(conn, batch.id)) {
            return;
        }
        if let (Err(reason), Some(publisher)) = (self.open_relay(publisher, batch, size), publisher) {
            return self.refuse(publisher, reason);
        }
        self.hold_for_relay(batch);
        self.advance_relay(batch.id);
    }

    /// A publisher wants receipts for a batch that it, or a courier, may have sent earlier, here or elsewhere.
    pub(crate) fn on_publisher_attest(&mut self, conn: ConnId, batch: BatchRef) -> Handled {
        if batch.first.checked_add(batch.count.into()).is_none() {
            return Err(Refusal::Unexpected);
        }
        let open = self.relays.open.get_mut(&batch.id);
        if let Some(relay) = open.filter(|relay| relay.publisher == Some(conn) && relay.batch == batch) {
            // Starting afresh would pass a flood of these on to our partners.
            relay.reported = 0;
        } else if !self.yields_to_producer(conn, batch.id) {
            self.open_relay(Some(conn), batch, 0)?;
        }
        self.advance_relay(batch.id);
        Ok(())
    }

    /// Declines another member while a batch's producer waits for its receipts, which it would otherwise lose.
    fn yields_to_producer(&mut self, asker: ConnId, id: BatchId) -> bool {
        let peer = |conn| self.conns.get(conn).map(|open| open.peer);
        let is_taken = self.relays.open.get(&id).is_some_and(|relay| {
            let producer = Some(relay.batch.producer);
            relay.held && relay.publisher.and_then(peer) == producer && peer(asker) != producer
        });
        if is_taken {
            self.send(asker, &Message::Decline { batch: id, takes_others: true });
        }
        is_taken
    }

    fn open_relay(&mut self, publisher: Option<ConnId>, batch: BatchRef, size: u64) -> Handled {
        self.end_relay(batch.id, None);
        if let Some(publisher) = publisher {
            let Some(open) = self.conns.get_mut(publisher) else { return Ok(()) };
            if open.guest.relays >= 2 * FLIGHTS {
                return Err(Refusal::TooMuch);
            }
            open.guest.relays += 1;
        }
        let (receipts, awaited, asked, pushed) = Default::default();
        let relay = Relay {
            batch,
            size,
            publisher,
            since: self.now,
            held: false,
            is_unreadable: false,
            receipts,
            reported: 0,
            awaited,
            asked,
            pushed,
        };
        self.relays.open.insert(batch.id, relay);
        Ok(())
    }

    fn hold_for_relay(&mut self, batch: BatchRef) {
        if let Some(relay) = self.relays.open.get_mut(&batch.id) {
            relay.held = true;
            // Those that lacked it when we could only ask can now be sent it.
            relay.asked.retain(|conn| relay.awaited.contains_key(conn));
            self.sign_when_durable(batch, None);
        }
    }

    /// Asks partners until three receipts are in hand or on their way.
    pub(crate) fn advance_relay(&mut self, id: BatchId) {
        let unheld = self.relays.open.get(&id).filter(|relay| !relay.held && !relay.is_unreadable);
        if let Some(batch) = unheld.map(|relay| relay.batch).filter(|_| self.quorum.is_reached()) {
            self.attest(batch, None);
        }
        while let Some(partner) = self.next_partner(id) {
            self.ask_partner(id, partner);
        }
        let is_hopeless =
            |relay: &Relay| !relay.held && relay.awaited.is_empty() && relay.receipts.is_empty();
        if self.relays.open.get(&id).is_some_and(is_hopeless)
            && self.quorum.is_reached()
            && !self.staging.is_finishing(id)
            && !self.relays.rereads.has(id)
        {
            self.end_relay(id, Some(Message::Lack(id)));
        }
    }

    pub(crate) fn add_receipt(&mut self, id: BatchId, receipt: VerifiedReceipt) {
        let Some(relay) = self.relays.open.get_mut(&id) else { return };
        if relay.receipts.iter().all(|earlier| earlier.signer() != receipt.signer()) {
            relay.receipts.push(receipt);
        }
        if relay.receipts.len() >= COPIES {
            self.report_receipts(id);
            self.end_relay(id, None);
        }
    }

    fn report_receipts(&mut self, id: BatchId) {
        let Some(relay) = self.relays.open.get_mut(&id) else { return };
        let news = relay.receipts[relay.reported..].to_vec();
        relay.reported = relay.receipts.len();
        let (publisher, batch) = (relay.publisher, relay.batch);
        if let Some(publisher) = publisher.filter(|_| !news.is_empty()) {
            self.send_receipts(publisher, batch, &news);
        }
    }

    pub(crate) fn end_relay(&mut self, id: BatchId, last_word: Option<Message>) {
        let Some(relay) = self.relays.open.remove(&id) else { return };
        let Some(publisher) = relay.publisher else { return self.on_delivered(id, &relay.receipts) };
        if let Some(open) = self.conns.get_mut(publisher) {
            open.guest.relays -= 1;
        }
        if let Some(message) = last_word {
            self.send(publisher, &message);
        }
    }

    pub(crate) fn drop_relays_of(&mut self, conn: ConnId) {
        self.relays.lobby.waiting.remove(&conn);
        self.relays.open.retain(|_, relay| relay.publisher != Some(conn));
        let waiting =
            self.relays.open.iter_mut().filter_map(|(&id, relay)| relay.awaited.remove(&conn).map(|_| id));
        for id in waiting.collect::<Vec<_>>() {
            self.advance_relay(id);
        }
    }

    pub(crate) fn tick_relays(&mut self) {
        for id in self.relays.open.keys().copied().collect::<Vec<_>>() {
            self.give_up_on_late_partners(id);
            self.advance_relay(id);
            // Receipts go in threes, to save radio bytes. If the third is slow, two may do with one from elsewhere.
            if self.relays.open.get(&id).is_some_and(|relay| self.now > relay.since + 2 * PROGRESS) {
                self.report_receipts(id);
            }
        }
        self.tick_guests();
    }
}
