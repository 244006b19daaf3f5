//! Which archives get a batch's second and third copies, and whose line carries the third.
//!
//! They go to the producer's keepers, at other sites. A keeper that is dark or late is passed over, and then any archive stands in.
//!
//! As a rule the first archive sends both, which is quickest. But if a partner's line would get to the third sooner
//! than ours, we send only the second, to that *carrier*. Once it has signed, the third archive collects the batch
//! from it. So the waits at all the lines stay alike, and none is idle while another has a queue.

use std::cell::OnceCell;
use std::collections::BTreeSet;
use std::time::Duration;

use blindmesh_seal::MachineId;

use super::View;
use super::bookings::{Bookings, SHORT_QUEUE, our_queue};
use super::relay::Relay;
use crate::ConnId;
use crate::cx::Cx;
use crate::follower::Arrivals;
use crate::limits::COPIES;
use crate::line::Priority;
use crate::peers::{Conn, share_site, standbys};
use crate::statement::{VerifiedReceipt, prefix};
use crate::wire::Lane;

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
    /// Those that have the batch already. Most decisions are to do nothing, so these two are worked out when needed.
    claimers: OnceCell<BTreeSet<MachineId>>,
    lines: OnceCell<Lines>,
}

struct Lines {
    near_rtt: Duration,
    /// None for a live write, which goes to the nearest.
    standbys: Vec<ConnId>,
    /// How long the batch would wait for our line.
    queue: Duration,
}

/// How good a partner is. Lower is better, and earlier fields count first.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Rank {
    fitness: Fitness,
    is_doubted: bool,
    is_lagging: bool,
    lacks_start: bool,
    /// Zero, unless our line has a queue.
    lot: u64,
    /// A live write's receipt would come behind what we are fetching from it.
    is_serving_us: bool,
    is_crowded: bool,
    is_thin: bool,
    is_no_standby: bool,
    is_queuing: bool,
    is_far: bool,
    order: u64,
}

/// The part of a rank that is never given up for speed.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Fitness {
    is_last_choice: bool,
    spans_no_sites: bool,
    lacks_it: bool,
    is_stand_in: bool,
    shares_site: bool,
}

impl Fitness {
    const BEST_STAND_IN: Self = Self {
        is_last_choice: false,
        spans_no_sites: false,
        lacks_it: true,
        is_stand_in: true,
        shares_site: false,
    };
}

/// A lot, of which the lowest wins. The chance of that is in inverse proportion to the `cost`. Archives choose at the same
/// moment and by the same figures, so if each took the cheapest, all would take the same.
pub(super) fn draw(dice: u64, cost: f64) -> u64 {
    let uniform = prefix(blake3::hash(&dice.to_le_bytes()).as_bytes()) as f64 / u64::MAX as f64;
    // The bits of floats that are not negative sort as the floats do.
    (uniform.ln() * cost).abs().to_bits()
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
        Self { cx, view, bookings, relay, holders, claimers: OnceCell::new(), lines: OnceCell::new() }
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
        let is_usable = |open: &Conn| may_send || self.has_it(open) && !self.spans_no_sites(open);
        let (rank, conn) = self.best(is_usable, |conn| self.cost_of_receiving(conn))?;
        Some((conn, !rank.fitness.lacks_it))
    }

    /// Whether some archive is as fit as this one, and does not lag.
    pub fn has_better_than(&self, laggard: ConnId) -> bool {
        self.best(|_| true, |_| 0.0).is_some_and(|(rank, conn)| conn != laggard && !rank.is_lagging)
    }

    fn best(
        &self,
        is_usable: impl Fn(&Conn) -> bool,
        cost: impl Fn(ConnId) -> f64,
    ) -> Option<(Rank, ConnId)> {
        let best_of = |is_meant: &dyn Fn(MachineId) -> bool| {
            let meant = self.cx.conns.archives().filter(|it| is_meant(it.1.peer) && self.is_candidate(it));
            let usable = meant.filter(|(_, open)| is_usable(open));
            usable.map(|(conn, open)| (self.rank(conn, open, cost(conn)), conn)).min()
        };
        // With shares, a few archives in a hundred keep the producer or have the batch. As a rule one of those wins.
        let keepers = self.cx.shares.keepers(self.relay.batch.producer);
        let favourite = best_of(&|archive| keepers.contains(archive) || self.claimers().contains(&archive));
        favourite.filter(|(rank, _)| rank.fitness < Fitness::BEST_STAND_IN).or_else(|| best_of(&|_| true))
    }

    /// The partner that should be sent the only copy that we send, if any should.
    pub fn carrier(&self) -> Option<ConnId> {
        if self.holders.len() != 1 || self.relay.priority() == Priority::Fresh || self.our_time() <= HOP {
            return None;
        }
        let rank = |(conn, open)| (self.rank(conn, open, self.time_through(conn).as_secs_f64()), conn);
        let quicker = self.candidates().filter(|&(conn, _)| self.time_through(conn) < self.our_time());
        let ((carrier, conn), (best, _)) = (quicker.map(rank).min()?, self.candidates().map(rank).min()?);
        (best.fitness.lacks_it
            && carrier.fitness == best.fitness
            && !carrier.is_lagging
            && self.is_quicker_through(conn))
        .then_some(conn)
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

    /// The same before it has been sent the batch. Its queue may have grown by then.
    fn time_through(&self, carrier: ConnId) -> Duration {
        self.lag(carrier) + HOP + self.time_at(carrier) * 3 / 2
    }

    /// For how long the push has waited that is next for a partner. It shows a slow path before anything else does.
    fn lag(&self, conn: ConnId) -> Duration {
        let next = self.view.transfer.next_push(conn, self.relay.priority());
        next.map_or(Duration::ZERO, |(since, _)| self.cx.now - since)
    }

    fn cost_of_receiving(&self, conn: ConnId) -> f64 {
        let bytes = self.view.transfer.unpushed_bytes(conn, self.relay.priority()) + self.size();
        let seconds = bytes as f64 / self.bookings.spare_bytes_per_s(self.view, conn, self.cx.now) as f64;
        seconds * (1.0 + self.lag(conn).div_duration_f64(SHORT_QUEUE))
    }

    /// No line is full to a live write.
    fn is_line_full(&self) -> bool {
        self.lines().queue > SHORT_QUEUE
            || self.bookings.is_crowded(self.cx.now) && self.relay.priority() != Priority::Fresh
    }

    /// How long ours would.
    pub fn our_time(&self) -> Duration {
        self.lines().queue + self.bookings.coming_queue(self.cx.now) + self.view.uplink.time_for(self.size())
    }

    fn candidates(&self) -> impl Iterator<Item = (ConnId, &'a Conn)> {
        self.cx.conns.archives().filter(|it| self.is_candidate(it))
    }

    fn is_candidate(&self, (conn, open): &(ConnId, &Conn)) -> bool {
        !self.relay.partners.contains_key(conn)
            && !self.holders.contains(&open.peer)
            && self.view.claims.is_believed(open.peer)
    }

    fn lines(&self) -> &Lines {
        let Self { cx, view, relay, .. } = *self;
        self.lines.get_or_init(|| {
            let is_live = relay.priority() == Priority::Fresh;
            let standbys = if is_live { Vec::new() } else { standbys(cx, relay.batch.producer) };
            Lines { near_rtt: cx.conns.near_rtt(), standbys, queue: our_queue(cx, view, relay.priority()) }
        })
    }

    fn claimers(&self) -> &BTreeSet<MachineId> {
        let (claims, batch) = (self.view.claims, &self.relay.batch);
        self.claimers.get_or_init(|| {
            let of_producer = claims.claimers_of(batch.producer).map(|(archive, _)| archive);
            of_producer
                .filter(|&archive| claims.covers(archive, batch))
                .chain(self.relay.likely_holder)
                .collect()
        })
    }

    /// The `cost` weighs its lot.
    fn rank(&self, conn: ConnId, open: &Conn, cost: f64) -> Rank {
        let Self { cx, view, relay, .. } = *self;
        let forwarded_bytes = self.forwarded_bytes(conn);
        let dice = prefix(relay.batch.id.as_bytes()) ^ prefix(open.peer.as_bytes());
        Rank {
            fitness: Fitness {
                is_last_choice: view.claims.is_last_choice(cx, open) || relay.fickle.contains(&open.peer),
                spans_no_sites: self.spans_no_sites(open),
                lacks_it: !self.has_it(open),
                is_stand_in: !cx.shares.is_keeper(relay.batch.producer, open.peer),
                shares_site: self.holders_at_site_of(open.peer) > 0,
            },
            is_doubted: open.heard_at < relay.doubts_since,
            is_lagging: self.bookings.laggards.contains(&conn),
            lacks_start: 2 * forwarded_bytes < self.size(),
            lot: if self.is_line_full() { draw(dice, cost) } else { 0 },
            is_serving_us: relay.priority() == Priority::Fresh
                && Arrivals::is_receiving(view.transfer, conn, Lane::Bulk),
            is_crowded: open.is_crowded,
            is_thin: open.is_thin,
            is_no_standby: !self.lines().standbys.contains(&conn),
            is_queuing: view.load.is_queuing(conn),
            is_far: open.least_rtt > self.lines().near_rtt,
            order: cx.shares.rank(relay.batch.producer, open.peer),
        }
    }

    /// Whether it would be the third holder at one site.
    fn spans_no_sites(&self, open: &Conn) -> bool {
        self.holders_at_site_of(open.peer) >= COPIES - 1
    }

    fn holders_at_site_of(&self, archive: MachineId) -> usize {
        self.holders.iter().filter(|&&holder| share_site(self.cx.roster, archive, holder)).count()
    }

    fn has_it(&self, open: &Conn) -> bool {
        self.claimers().contains(&open.peer)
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
}
