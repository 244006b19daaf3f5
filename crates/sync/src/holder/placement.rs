//! Which archives get a batch's second and third copies, and whose line carries the third.
//!
//! As a rule the first archive sends both, which is quickest. But if a partner's line would get to the third sooner
//! than ours, we send only the second, to that *carrier*. Once it has signed, the third archive collects the batch
//! from it. So the waits at all the lines stay alike, and none is idle while another has a queue.

use std::collections::BTreeSet;
use std::time::Duration;

use blindmesh_seal::MachineId;

use super::View;
use super::bookings::{Bookings, SHORT_QUEUE, our_queue};
use super::relay::Relay;
use crate::ConnId;
use crate::cx::Cx;
use crate::limits::COPIES;
use crate::line::Priority;
use crate::peers::{Conn, affinity};
use crate::statement::VerifiedReceipt;

/// What a chain costs beyond its lines: the carrier's fsync, and two round trips.
const HOP: Duration = Duration::from_millis(200);

/// One decision about one relay.
pub(super) struct Placement<'a, 'b> {
    cx: &'a Cx<'b>,
    view: View<'a>,
    bookings: &'a Bookings,
    relay: &'a Relay,
    /// Those that have signed, or that we count on to.
    holders: BTreeSet<MachineId>,
    near_rtt: Duration,
}

/// How good a partner is. Lower is better, and earlier fields count first.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Rank {
    is_last_choice: bool,
    lacks_it: bool,
    shares_site: bool,
    /// How long its line would keep the batch waiting, in steps of [`SHORT_QUEUE`].
    delay: u128,
    is_thin: bool,
    lacks_start: bool,
    is_queuing: bool,
    is_far: bool,
    affinity: u64,
}

impl<'a, 'b> Placement<'a, 'b> {
    pub fn new(
        cx: &'a Cx<'b>,
        view: View<'a>,
        bookings: &'a Bookings,
        relay: &'a Relay,
        will_sign: bool,
    ) -> Self {
        let signed = relay.receipts.iter().map(VerifiedReceipt::signer);
        let pending = relay.pending().filter_map(|conn| Some(cx.conns.get(conn)?.peer));
        let holders = signed.chain(pending).chain(will_sign.then(|| cx.me())).collect();
        Self { cx, view, bookings, relay, holders, near_rtt: cx.conns.near_rtt() }
    }

    /// The next archive to ask, if one more is needed, and whether it has the batch already.
    pub fn next_partner(&self) -> Option<(ConnId, bool)> {
        let copying = self.relay.partners.values().filter(|it| it.is_being_sent_it()).count();
        if self.holders.len() >= COPIES + copying {
            return None;
        }
        // One that has fetched it meanwhile can sign at once, where a push may have minutes to go.
        let planned = self.holders.len() + usize::from(self.relay.awaits_carrier());
        let may_send = self.relay.is_held() && planned < COPIES;
        let candidates = self.candidates().filter(|(_, open)| may_send || self.has_it(open));
        let (rank, conn) =
            candidates.map(|(conn, open)| (self.rank(conn, open, Duration::ZERO), conn)).min()?;
        Some((conn, !rank.lacks_it))
    }

    /// The partner that should be sent the only copy that we send, if any should.
    pub fn carrier(&self) -> Option<ConnId> {
        if self.holders.len() != 1 || self.our_time() <= HOP {
            return None;
        }
        let rank = |(conn, open)| (self.rank(conn, open, self.bookings.queue_at(conn, self.cx.now)), conn);
        let (best, conn) = self.candidates().map(rank).min()?;
        (best.lacks_it && !best.is_last_choice && self.is_quicker_through(conn)).then_some(conn)
    }

    /// Whether the third copy would come sooner from this partner than from us.
    pub fn is_quicker_through(&self, carrier: ConnId) -> bool {
        // What a standby has been forwarded, we need not send again.
        let others = self.candidates().filter(|&(conn, _)| conn != carrier);
        let forwarded_bytes = others.map(|(conn, _)| self.forwarded_bytes(conn)).max().unwrap_or(0);
        self.time_at(carrier) + HOP + self.view.uplink.time_for(forwarded_bytes) < self.our_time()
    }

    /// How long a carrier's line would take to send the batch on.
    pub fn time_at(&self, carrier: ConnId) -> Duration {
        self.bookings.queue_at(carrier, self.cx.now) + self.view.speeds.time_for(carrier, self.size())
    }

    /// How long ours would.
    pub fn our_time(&self) -> Duration {
        our_queue(self.cx, self.view, self.priority()) + self.view.uplink.time_for(self.size())
    }

    fn candidates(&self) -> impl Iterator<Item = (ConnId, &'a Conn)> {
        self.cx.conns.archives().filter(|(conn, open)| {
            !self.relay.partners.contains_key(conn)
                && !self.holders.contains(&open.peer)
                && !self.view.claims.is_discounted(open.peer)
        })
    }

    /// `queue` is how long the batch would wait there to be sent on.
    fn rank(&self, conn: ConnId, open: &Conn, queue: Duration) -> Rank {
        let Self { cx, view, relay, .. } = *self;
        let forwarded_bytes = self.forwarded_bytes(conn);
        let bytes =
            view.transfer.unpushed_bytes(conn, self.priority()) + self.size().saturating_sub(forwarded_bytes);
        let delay = queue + self.bookings.uploads_at(conn, cx.now) + view.speeds.time_for(conn, bytes);
        Rank {
            is_last_choice: view.claims.is_last_choice(cx, open) || relay.fickle.contains(&open.peer),
            lacks_it: !self.has_it(open),
            shares_site: self.holders_at_site_of(open.peer) > 0,
            delay: delay.as_millis() / SHORT_QUEUE.as_millis(),
            is_thin: open.is_thin,
            lacks_start: forwarded_bytes == 0,
            is_queuing: view.load.is_queuing(conn),
            is_far: open.least_rtt > self.near_rtt,
            affinity: affinity(relay.batch.producer, open.peer),
        }
    }

    fn holders_at_site_of(&self, archive: MachineId) -> usize {
        let site = |archive| self.cx.roster.member(archive).and_then(|member| member.site.as_deref());
        site(archive).map_or(0, |its| self.holders.iter().filter(|&&it| site(it) == Some(its)).count())
    }

    fn has_it(&self, open: &Conn) -> bool {
        self.view.claims.covers(open.peer, &self.relay.batch)
    }

    fn forwarded_bytes(&self, conn: ConnId) -> u64 {
        let Some(outline) = self.relay.outline else { return 0 };
        self.view
            .transfer
            .forwarded_bytes(conn, self.relay.batch.producer, outline.contents)
            .min(outline.size)
    }

    fn size(&self) -> u64 {
        self.relay.size()
    }

    fn priority(&self) -> Priority {
        self.relay.outline.map_or(Priority::Urgent, |outline| outline.priority)
    }
}
