//! The second and third archives: choosing them, hearing from them, and giving up on them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use blindmesh_seal::{BatchId, BatchRef, MachineId};

use super::{Relay, Relays};
use crate::limits::{COPIES, HEDGE, PROGRESS, SHUN};
use crate::peers::affinity;
use crate::refusal::Handled;
use crate::statement::{VerifiedReceipt, prefix};
use crate::wire::Message;
use crate::{ConnId, Engine, Receipt, Refusal};

/// The rate below which a partner that is taking a large batch counts as late.
const PARTNER_BYTES_PER_S: u64 = 2 << 20;

impl Relays {
    /// How long a receipt may take before another archive is asked for one.
    fn patience(&self) -> Duration {
        HEDGE.max(3 * self.usual_wait)
    }

    fn stop_awaiting(&mut self, id: BatchId, partner: ConnId) {
        if let Some(relay) = self.open.get_mut(&id) {
            relay.awaited.remove(&partner);
        }
    }
}

impl Engine {
    /// Prefers one that is prompt, then one that has it already, then one at another site.
    pub(super) fn next_partner(&self, id: BatchId) -> Option<ConnId> {
        let relay = self.relays.open.get(&id)?;
        let signed = relay.receipts.iter().map(VerifiedReceipt::signer);
        let awaited = relay.awaited.keys().filter_map(|&conn| Some(self.conns.get(conn)?.peer));
        // Our own disk gets no more patience than a partner's.
        let will_sign = relay.held && self.commits.running_for(self.now) <= self.relays.patience();
        let holders: BTreeSet<_> = signed.chain(awaited).chain(will_sign.then(|| self.me())).collect();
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
            let rank = (
                self.is_last_choice(conn),
                !has_it,
                shares_site(conn.peer),
                affinity(relay.batch.producer, conn.peer),
            );
            (has_it || relay.held).then_some((rank, id))
        });
        let ranked = ranked.filter(|&(_, id)| !self.claims.is_discounted(self.conns[id].peer));
        ranked.min().map(|(_, id)| id)
    }

    pub(super) fn ask_partner(&mut self, id: BatchId, partner: ConnId) {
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
            self.relays.stop_awaiting(id, partner);
        }
    }

    pub(crate) fn on_partner_attest(&mut self, conn: ConnId, batch: BatchRef) -> Handled {
        if !self.attest(batch, Some(conn)) {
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

    pub(crate) fn on_partner_decline(&mut self, conn: ConnId, id: BatchId, takes_others: bool) -> Handled {
        let open = &mut self.conns[conn];
        // Any member can make a batch that an honest partner has to decline.
        if !takes_others {
            open.shunned_until = self.now + SHUN;
        }
        open.outbound.forget_capsules();
        self.relays.stop_awaiting(id, conn);
        self.advance_relay(id);
        Ok(())
    }

    pub(crate) fn on_partner_receipts(
        &mut self,
        conn: ConnId,
        batch: u64,
        receipts: Vec<Receipt>,
    ) -> Handled {
        let Some(id) = find(&self.relays.open, batch) else { return Ok(()) };
        let open = &self.conns[conn];
        let (partner, declared, mesh) = (open.peer, open.their_heads.clone(), self.roster.mesh());
        let check = move || receipts.first()?.verify_by(partner, mesh, id, &declared?);
        self.check_aside(conn, check, move |engine, receipt| {
            engine.on_partner_receipt(conn, id, receipt.ok_or(Refusal::BadStatement)?)
        })
    }

    fn on_partner_receipt(&mut self, conn: ConnId, id: BatchId, receipt: VerifiedReceipt) -> Handled {
        let Some(relay) = self.relays.open.get_mut(&id) else { return Ok(()) };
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

    pub(super) fn give_up_on_late_partners(&mut self, id: BatchId) {
        let (now, patience) = (self.now, self.relays.patience());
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

/// Receipts name their batch by the start of its id.
fn find(open: &BTreeMap<BatchId, Relay>, start: u64) -> Option<BatchId> {
    let mut lowest = [0; 32];
    lowest[..8].copy_from_slice(&start.to_be_bytes());
    let (&id, _) = open.range(BatchId::from_bytes(lowest)..).next()?;
    (prefix(id.as_bytes()) == start).then_some(id)
}
