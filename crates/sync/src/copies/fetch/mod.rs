//! Fetching what others claim and we lack. The same rules spread new batches, repair losses, refill an
//! empty disk and keep an analyst's catalog.
//!
//! A producer has one request open, so that none starves another. Only while there are requests to spare
//! is a long gap cut into stripes, for several archives at once. No two overlap: each byte comes once.
//!
//! `schedule` gives a producer its turn and a source, and `choose` says what to ask for. `throttle` sets a pace.

mod choose;
mod schedule;
mod throttle;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::time::Duration;

use blindmesh_roster::Role;
use blindmesh_seal::MachineId;
use blindmesh_store::Run;

use self::throttle::Throttle;
use super::Claims;
use super::need::Need;
use super::window::Window;
use crate::limits::{RELAY_GRACE, SHUN, STRIPES, WANT_TIMEOUT, WANTS};
use crate::refusal::Handled;
use crate::{ConnId, Engine, Now};

#[derive(Default)]
pub(crate) struct Fetcher {
    /// Producers of which somebody may have what we lack.
    pending: BTreeMap<MachineId, Pending>,
    /// Producers to ask for, the most pressing last.
    ranked: Vec<MachineId>,
    /// Those of them whose turn came while all their sources were busy, the most pressing first.
    passed_over: VecDeque<MachineId>,
    next_ranking: Now,
    next_reconsidering: Now,
    /// By producer and number.
    open: BTreeMap<(MachineId, u64), Request>,
    window: Window,
    throttle: Throttle,
}

struct Pending {
    /// Archives whose claims we have not found to be all ours.
    claimers: BTreeSet<MachineId>,
    since: Now,
    /// Positions below this had too few copies at that time.
    scarce: Option<(u64, Now)>,
    /// Archives whose last answer brought nothing, and when to try them again.
    fruitless: BTreeMap<MachineId, Now>,
    /// How many objects the last answer brought, if it had no room for all that were asked for.
    stride: Option<u64>,
}

struct Request {
    conn: ConnId,
    at: Now,
    positions: Range<u64>,
    /// How much the shelf had there when we asked.
    before: u64,
    copies: usize,
}

/// What to ask for next, and how many live copies it has.
struct Choice {
    copies: usize,
    need: Need,
    /// Who has it, and in which run.
    sources: Vec<(ConnId, Run)>,
}

impl Fetcher {
    /// The archives that may have something of a producer that we lack.
    pub(super) fn unsettled(&self) -> impl Iterator<Item = (MachineId, MachineId)> {
        self.pending
            .iter()
            .flat_map(|(&producer, pending)| pending.claimers.iter().map(move |&archive| (archive, producer)))
    }

    pub(super) fn is_unsettled(&self, archive: MachineId, producer: MachineId) -> bool {
        self.pending.get(&producer).is_some_and(|pending| pending.claimers.contains(&archive))
    }

    /// Whether a live archive claims a position in a run that we have yet to fetch or compare.
    pub fn is_unsettled_at(&self, claims: &Claims, producer: MachineId, position: u64) -> bool {
        let mut unsettled =
            claims.live_runs(producer).filter(|&(archive, _)| self.is_unsettled(archive, producer));
        unsettled.any(|(_, runs)| runs.iter().any(|run| run.positions().contains(&position)))
    }

    fn open_for(&self, producer: MachineId) -> impl Iterator<Item = &Request> {
        self.open.range((producer, 0)..=(producer, u64::MAX)).map(|(_, request)| request)
    }

    /// How many more requests a producer may have.
    fn spare_requests(&self, producer: MachineId) -> usize {
        let is_long = self.pending.get(&producer).is_some_and(|pending| pending.stride.is_some());
        let allowed =
            if is_long { (self.window.requests() / self.pending.len()).clamp(1, STRIPES) } else { 1 };
        allowed.saturating_sub(self.open_for(producer).count())
    }

    fn pending(&mut self, producer: MachineId, now: Now) -> &mut Pending {
        let (claimers, fruitless) = Default::default();
        self.pending.entry(producer).or_insert(Pending {
            claimers,
            since: now,
            scarce: None,
            fruitless,
            stride: None,
        })
    }
}

impl Engine {
    pub(super) fn consider_claim(&mut self, archive: MachineId, producer: MachineId) {
        let is_news = self.claims.runs(archive, producer) != self.store.runs(self.shelf(), producer);
        if is_news && archive != self.me() && self.is_writer(producer) {
            self.fetcher.pending(producer, self.now).claimers.insert(archive);
            self.fetch_soon();
        }
    }

    /// A publisher has said what it could send again.
    pub(crate) fn consider_offer(&mut self, producer: MachineId) {
        if self.offer_of(producer).is_some() {
            self.fetcher.pending(producer, self.now);
            self.fetch_soon();
        }
    }

    pub(super) fn reconsider_claims_of(&mut self, producer: MachineId) {
        let archives: Vec<_> = self.claims.live_runs(producer).map(|(archive, _)| archive).collect();
        archives.into_iter().for_each(|archive| self.consider_claim(archive, producer));
        self.consider_offer(producer);
    }

    /// One archive has come within reach. After a partition they do so by the dozen, and to look at
    /// every claim each time would keep receipts waiting.
    pub(crate) fn reconsider_claims_by(&mut self, archive: MachineId) {
        let Some(holder) = self.claims.get(archive).filter(|holder| holder.counts()) else { return };
        let producers: Vec<_> = holder.list.producers().collect();
        producers.into_iter().for_each(|producer| self.consider_claim(archive, producer));
        self.fetch_soon();
    }

    pub(crate) fn reconsider_all_claims(&mut self) {
        self.fetcher.next_reconsidering = self.now;
        self.fetch_soon();
    }

    pub(crate) fn fetch_soon(&mut self) {
        self.wake_by(if self.fetcher.ranked.is_empty() { self.fetcher.next_ranking } else { self.now });
    }

    pub(crate) fn on_served(&mut self, conn: ConnId, number: u64) -> Handled {
        self.transfer.note_served(conn, self.now);
        let declined = self.transfer.take_declined(conn);
        let served =
            self.fetcher.open.extract_if(.., |&(_, of), request| request.conn == conn && of == number).next();
        let Some(((producer, _), Request { at, positions, before, .. })) = served else { return Ok(()) };
        let gained = self.shelved_within(producer, &positions).saturating_sub(before);
        let has_gained = gained > 0 || self.transfer.is_finishing_for(producer);
        let is_radio = self.role == Role::Gateway || !self.conns[conn].is_archive();
        let (now, peer) = (self.now, self.conns[conn].peer);
        let allowance = Window::allowance(self.conns[conn].rtt, self.load.is_draining(now));
        self.fetcher.window.observe(at, now, allowance, self.fetcher.open.len() + 1);
        let pending = self.fetcher.pending(producer, now);
        pending.since = now;
        if has_gained {
            let is_cut_short = gained > 0 && before + gained < positions.end - positions.start;
            pending.stride = (is_cut_short && !is_radio).then_some(gained);
            // With few producers to share the link, there is no need to wait for the next ranking.
            if self.fetcher.ranked.is_empty() && self.fetcher.pending.len() <= WANTS {
                self.fetcher.ranked.push(producer);
            }
        } else {
            let is_our_doing = declined == Some(producer);
            pending.fruitless.insert(peer, now + if is_our_doing { SHUN } else { RELAY_GRACE });
            if !is_our_doing {
                self.doubt(peer, producer, positions.start);
            }
        }
        // With many producers the next ranking is seconds away, and the source is free now.
        self.fetcher.ranked.extend(self.fetcher.passed_over.pop_front());
        self.fetch_soon();
        Ok(())
    }

    fn expire_wants(&mut self) {
        let now = self.now;
        let late = self.fetcher.open.extract_if(.., |_, request| {
            let open = &self.conns[request.conn];
            let is_stuck = now > request.at.max(self.transfer.bulk_at(request.conn)) + open.patience();
            // A radio is slow and has no rival, so there only silence counts.
            let is_radio = self.role == Role::Gateway || !open.is_archive();
            let is_slow = now > request.at + WANT_TIMEOUT
                && !self.transfer.is_receiving_large(request.conn, crate::wire::Lane::Bulk);
            if is_radio { now > request.at.max(open.heard_at) + WANT_TIMEOUT } else { is_stuck || is_slow }
        });
        for ((producer, _), request) in late.collect::<Vec<_>>() {
            self.conns[request.conn].shunned_until = now + SHUN;
            self.fetcher.window.observe(request.at, now, Duration::ZERO, 0);
            // Silence must not be a safer way to claim what one has not got than an empty answer.
            let open = &self.conns[request.conn];
            if open.is_archive() && self.shelved_within(producer, &request.positions) <= request.before {
                let peer = open.peer;
                self.fetcher.pending(producer, now).fruitless.insert(peer, now + RELAY_GRACE);
                self.doubt(peer, producer, request.positions.start);
            }
        }
    }

    pub(crate) fn drop_wants_on(&mut self, conn: ConnId) {
        self.fetcher.open.retain(|_, request| request.conn != conn);
    }
}
