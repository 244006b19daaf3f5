//! Giving up on partners, so that others are asked.
//!
//! One that talks and does not sign gets a few times what is usual. One that has fallen silent gets about a round trip
//! if the batch is small, since asking another then costs next to nothing, and otherwise the time to answer a ping.

use std::time::Duration;

use blindmesh_seal::BatchId;

use super::relay::{Partner, Relay, Request};
use super::{Holder, View};
use crate::Now;
use crate::cx::Cx;
use crate::limits::{FIRST_WORD, FRESH_BYTES, HEDGE, LIVE_HEDGE, PENALTY, PROGRESS};
use crate::news::News;
use crate::peers::{Conn, UsualWait};
use crate::transfer::UNASKED_BYTES;

/// The rate below which a partner that is taking a large batch counts as late.
const PARTNER_BYTES_PER_S: u64 = 2 << 20;

/// How long the quicker partner usually takes. Under load everyone is slow, and nobody is late. Live writes pass the
/// queues, so they have a figure of their own.
#[derive(Default)]
pub(super) struct UsualWaits {
    small: UsualWait,
    backlog: UsualWait,
}

impl UsualWaits {
    pub fn of(&self, relay: &Relay) -> UsualWait {
        if relay.is_live_write() { self.small } else { self.backlog }
    }

    pub fn note(&mut self, relay: &Relay, wait: Duration) {
        // One wait that spans a pause of this machine must not set the standard.
        let wait = wait.min(2 * self.of(relay).timeout(HEDGE));
        if relay.is_live_write() {
            self.small.note(wait);
        } else if relay.size() < PARTNER_BYTES_PER_S {
            self.backlog.note(wait);
        }
    }
}

impl Relay {
    fn is_live_write(&self) -> bool {
        self.outline.is_some_and(|outline| outline.size <= FRESH_BYTES)
    }

    /// The least time that a disk gets to sign for it.
    pub fn least_patience(&self) -> Duration {
        if self.is_live_write() { LIVE_HEDGE } else { HEDGE }
    }

    /// Whether a partner's silence is reason enough to ask another. A ping may wait long behind a very large object.
    fn has_fallen_silent(&self, now: Now, open: &Conn, asked_at: Now) -> bool {
        if self.size() <= FRESH_BYTES && open.heard_at < asked_at {
            return now > asked_at + open.first_word_time();
        }
        let pong_due = open.checked_at.max(asked_at) + open.first_word_time() + HEDGE;
        self.size() <= UNASKED_BYTES && open.is_being_checked() && now > pong_due
    }

    /// If the third copy does not come from the carrier, the partner that was to collect it may be sent it by us.
    fn give_up_failed_carrier(&mut self, cx: &Cx) {
        let Some(carrier) = self.carrier else { return };
        let is_late = self.partners.values().any(|it| matches!(it, Partner::Done(Request::Collect)));
        if is_late || cx.conns.get(carrier).is_none() {
            self.carrier = None;
            self.partners.retain(|conn, it| !it.was_to_collect() || self.signed_on.contains_key(conn));
        }
    }

    /// A wait for our own line is not a partner's fault, and asking another would not shorten it.
    fn restart_timeouts_of_queued_pushes(&mut self, now: Now, view: View) {
        for (&conn, partner) in &mut self.partners {
            let is_queued =
                !view.uplink.is_stalled(conn, now) && view.transfer.pushed_bytes(conn, self.batch).is_some();
            if is_queued && let Partner::Pending { since, .. } = partner {
                *since = now.max(*since);
            }
        }
    }
}

impl Holder {
    /// Looks for late partners between two rounds of housekeeping, which are longer than a round trip.
    pub fn tick(&mut self, cx: &mut Cx, view: View) {
        if self.relays.is_empty() || !cx.is_due(self.next_look) {
            return;
        }
        self.next_look = cx.now + FIRST_WORD / 3;
        let waiting =
            self.relays.values().filter(|it| it.size() <= FRESH_BYTES && cx.now > it.since + FIRST_WORD);
        for id in Vec::from_iter(waiting.map(|relay| relay.batch.id)) {
            if self.time_out_partners(cx, view, id) || view.committing_for > LIVE_HEDGE {
                self.advance(cx, view, id);
            }
        }
    }

    /// Stops counting on partners that are late, and says whether any was. Archives often fail together, so any
    /// that has been silent for as long is pinged, and is passed over until it answers.
    pub(super) fn time_out_partners(&mut self, cx: &mut Cx, view: View, id: BatchId) -> bool {
        let Some(relay) = self.relays.get_mut(&id) else { return false };
        let is_line_free = view.uplink.wait().is_zero();
        if !is_line_free {
            relay.restart_timeouts_of_queued_pushes(cx.now, view);
        }
        let bytes_per_s = PARTNER_BYTES_PER_S.min(view.uplink.bytes_per_s() / 2);
        let sending_time = Duration::from_millis(1000 * relay.size() / bytes_per_s);
        let mut late = Vec::new();
        for (&conn, &partner) in &relay.partners {
            let (Partner::Pending { request, asked_at, since }, Some(open)) = (partner, cx.conns.get(conn))
            else {
                continue;
            };
            let least = if open.heard_at < asked_at {
                open.first_word_time().min(HEDGE)
            } else {
                relay.least_patience()
            };
            // A partner has the same bases to read as we have.
            let is_overdue = cx.now > since + sending_time + self.usual_waits.of(relay).timeout(least)
                && !self.bases.excuses_partners(relay.batch, cx.now);
            if is_overdue || is_line_free && relay.has_fallen_silent(cx.now, open, asked_at + sending_time) {
                tracing::debug!(
                    partner = cx.name_of(open.peer),
                    producer = cx.name_of(relay.batch.producer),
                    "a partner is late"
                );
                late.push((conn, request, asked_at));
            } else if relay.size() <= UNASKED_BYTES
                && cx.now > open.heard_at.max(asked_at) + 2 * open.first_word_time()
            {
                cx.tell(News::CheckArchive(conn));
            }
        }
        for &(conn, request, asked_at) in &late {
            relay.stop_waiting_for(conn);
            relay.doubts_since = asked_at;
            cx.counters.hedges += 1;
            // Either of two may have failed to make a collected copy. If it is the collector, its push will show that.
            cx.penalise(relay.carrier.filter(|_| request == Request::Collect).unwrap_or(conn));
            cx.tell(News::CheckArchives(asked_at));
        }
        relay.give_up_failed_carrier(cx);
        relay.forget_declines_by_holders(cx, view);
        if relay.pending().next().is_none() && cx.now > relay.since + PENALTY {
            // Those that declined may be ready by now.
            relay.since = cx.now - 2 * PROGRESS;
            relay.partners.retain(|&conn, _| view.transfer.is_sending(conn));
        }
        !late.is_empty()
    }
}
