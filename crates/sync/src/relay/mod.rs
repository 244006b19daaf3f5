//! The first archive's job: getting three receipts for a publisher that uploads only once.
//!
//! It sends the batch to two partners at the same time, before its own fsync. A partner that is late
//! is not waited for: another is asked as well. That wastes nothing, since every archive needs the
//! batch in the end.

mod guest;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use blindmesh_seal::{BatchId, BatchRef, MachineId};
pub(crate) use guest::Guest;
use guest::Lobby;

use crate::limits::{COPIES, FLIGHTS, HEDGE, PROGRESS, SHUN};
use crate::peers::affinity;
use crate::refusal::Handled;
use crate::statement::{VerifiedReceipt, prefix};
use crate::wire::Message;
use crate::{ConnId, Engine, Now, Receipt, Refusal};

/// The rate below which a partner that is taking a large batch counts as late.
const PARTNER_BYTES_PER_S: u64 = 2 << 20;

#[derive(Default)]
pub(crate) struct Relays {
    open: BTreeMap<BatchId, Relay>,
    /// How long the quicker partner usually takes. Under load everyone is slow, and nobody is late.
    usual_wait: Duration,
    lobby: Lobby,
}

struct Relay {
    batch: BatchRef,
    size: u64,
    /// `None` if it came in a courier's file.
    publisher: Option<ConnId>,
    since: Now,
    /// Whether we hold it ourselves, and so have signed or are about to.
    held: bool,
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
        self.open_relay(Some(conn), batch, 0)?;
        self.advance_relay(batch.id);
        Ok(())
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
        let unheld = self.relays.open.get(&id).filter(|relay| !relay.held).map(|relay| relay.batch);
        if let Some(batch) = unheld.filter(|batch| self.quorum.is_reached() && self.holds_intact(batch)) {
            self.hold_for_relay(batch);
        }
        while let Some(partner) = self.next_partner(id) {
            self.ask_partner(id, partner);
        }
        let is_hopeless =
            |relay: &Relay| !relay.held && relay.awaited.is_empty() && relay.receipts.is_empty();
        if self.relays.open.get(&id).is_some_and(is_hopeless)
            && self.quorum.is_reached()
            && !self.staging.is_finishing(id)
        {
            self.end_relay(id, Some(Message::Lack(id)));
        }
    }

    /// Prefers one that is prompt, then one that has it already, then one at another site.
    fn next_partner(&self, id: BatchId) -> Option<ConnId> {
        let relay = self.relays.open.get(&id)?;
        let signed = relay.receipts.iter().map(VerifiedReceipt::signer);
        let awaited = relay.awaited.keys().filter_map(|&conn| Some(self.conns.get(conn)?.peer));
        let holders: BTreeSet<_> = signed.chain(awaited).chain(relay.held.then(|| self.me())).collect();
        if holders.len() >= COPIES {
            return None;
        }
        let site = |archive: MachineId| self.roster.member(archive).and_then(|member| member.site.as_deref());
        let shares_site =
            |archive| site(archive).is_some() && holders.iter().any(|&h| site(h) == site(archive));
        let fresh = self
            .conns
            .archives()
            .filter(|(id, conn)| !relay.asked.contains(id) && !holders.contains(&conn.peer));
        let ranked = fresh.filter_map(|(id, conn)| {
            let has_it = self.claims.covers(conn.peer, &relay.batch);
            let is_last_choice = self.now < conn.shunned_until || !self.claims.counts(conn.peer);
            let rank =
                (is_last_choice, !has_it, shares_site(conn.peer), affinity(relay.batch.producer, conn.peer));
            (has_it || relay.held).then_some((rank, id))
        });
        let ranked = ranked.filter(|&(_, id)| !self.claims.is_discounted(self.conns[id].peer));
        ranked.min().map(|(_, id)| id)
    }

    fn ask_partner(&mut self, id: BatchId, partner: ConnId) {
        let Some(relay) = self.relays.open.get_mut(&id) else { return };
        let batch = relay.batch;
        relay.asked.insert(partner);
        relay.awaited.insert(partner, self.now);
        if self.claims.covers(self.conns[partner].peer, &batch) {
            self.send(partner, &Message::Attest(batch));
        } else {
            self.push_to_partner(id, partner);
        }
    }

    fn push_to_partner(&mut self, id: BatchId, partner: ConnId) {
        let Some(relay) = self.relays.open.get_mut(&id) else { return };
        let (batch, size) = (relay.batch, relay.size);
        let is_first_try = relay.held && relay.pushed.insert(partner);
        if !(is_first_try && self.push(partner, batch, size)) {
            self.relays.open.entry(id).and_modify(|relay| _ = relay.awaited.remove(&partner));
        }
    }

    pub(crate) fn on_partner_attest(&mut self, conn: ConnId, batch: BatchRef) -> Handled {
        if self.holds_intact(&batch) {
            self.sign_when_durable(batch, Some(conn));
        } else {
            self.send(conn, &Message::Lack(batch.id));
        }
        Ok(())
    }

    pub(crate) fn on_partner_lack(&mut self, conn: ConnId, id: BatchId) -> Handled {
        self.conns[conn].outbound.forget_capsules();
        self.push_to_partner(id, conn);
        self.advance_relay(id);
        Ok(())
    }

    pub(crate) fn on_partner_decline(&mut self, conn: ConnId, id: BatchId) -> Handled {
        let open = &mut self.conns[conn];
        open.shunned_until = self.now + SHUN;
        open.outbound.forget_capsules();
        self.relays.open.entry(id).and_modify(|relay| _ = relay.awaited.remove(&conn));
        self.advance_relay(id);
        Ok(())
    }

    pub(crate) fn on_partner_receipts(
        &mut self,
        conn: ConnId,
        batch: u64,
        receipts: Vec<Receipt>,
    ) -> Handled {
        let mut lowest = [0; 32];
        lowest[..8].copy_from_slice(&batch.to_be_bytes());
        let found = self.relays.open.range_mut(BatchId::from_bytes(lowest)..).next();
        let Some((&id, relay)) = found.filter(|(id, _)| prefix(id.as_bytes()) == batch) else {
            return Ok(());
        };
        let open = &self.conns[conn];
        let receipt = receipts.into_iter().next().zip(open.their_heads.as_ref());
        let receipt = receipt.and_then(|(receipt, declared)| receipt.verify(id, declared, &self.roster));
        let receipt = receipt.filter(|receipt| receipt.signer() == open.peer).ok_or(Refusal::BadStatement)?;
        let is_first = relay.receipts.iter().all(|earlier| earlier.signer() == self.signer.id());
        if let Some(asked_at) =
            relay.awaited.remove(&conn).filter(|_| is_first && relay.size < PARTNER_BYTES_PER_S)
        {
            self.relays.usual_wait = (7 * self.relays.usual_wait + (self.now - asked_at)) / 8;
        }
        // Heads that we cannot supply would make the publisher take us for the one who withholds them.
        if self.roster.knows(receipt.heads()) {
            self.add_receipt(id, receipt);
        }
        self.advance_relay(id);
        Ok(())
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
        last_word.inspect(|message| self.send(publisher, message));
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

    fn give_up_on_late_partners(&mut self, id: BatchId) {
        let (now, patience) = (self.now, HEDGE.max(3 * self.relays.usual_wait));
        let Some(relay) = self.relays.open.get_mut(&id) else { return };
        let patience = patience + Duration::from_millis(relay.size / (PARTNER_BYTES_PER_S / 1000));
        for (conn, _) in relay.awaited.extract_if(.., |_, &mut asked_at| now > asked_at + patience) {
            self.counters.hedges += 1;
            if let Some(late) = self.conns.get_mut(conn) {
                late.shunned_until = now + SHUN;
            }
        }
        if relay.awaited.is_empty() && now > relay.since + SHUN {
            // Those that declined may be ready by now.
            relay.since = now - 2 * PROGRESS;
            relay.asked.retain(|conn| self.conns.get(*conn).is_some_and(|open| open.outbound.has_errands()));
            relay.pushed.retain(|conn| relay.asked.contains(conn));
        }
    }
}
