//! Fetching what others claim and we lack. The same rules spread new batches, repair losses, refill an
//! empty disk and keep an analyst's catalog.
//!
//! A producer has one request open, so that none starves another. Only while there are requests to spare
//! is a long gap cut into stripes, for several archives at once. No two overlap: each byte comes once.
//!
//! `schedule` gives a producer its turn, `choose` says what to ask for and `source` whom, and `request` sees
//! it through. No more is asked for than our line carries, and `pause` lets first copies go first.
//! `displace` takes back a long request that would keep scarcer objects waiting.

mod choose;
mod displace;
mod pause;
mod request;
mod schedule;
mod source;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use blindmesh_roster::Roster;
use blindmesh_seal::{BatchRef, MachineId};
use blindmesh_store::Run;
use rangemap::RangeSet;

use self::pause::Pause;
use self::request::{ObjectSize, Request};
use self::source::Source;
use super::need::{Need, Ours};
use super::{Arrivals, Claims, Load, Scope, Share, SuspectBytes};
use crate::cx::Cx;
use crate::limits::{PENALTY, STRIPES, WANTS};
use crate::{ConnId, Now};

/// One answer is cut to one part in this many of the downlink's budget, and one source counts for no more.
const SHARES: u64 = 4;

#[derive(Default)]
pub(crate) struct Fetcher {
    scope: Scope,
    /// Producers of which somebody may have what we lack.
    pending: BTreeMap<MachineId, Pending>,
    /// Producers to ask for, the most pressing last.
    ranked: Vec<MachineId>,
    /// Those of them whose turn came while all their sources were busy, the most pressing first.
    passed_over: VecDeque<MachineId>,
    next_ranking: Now,
    next_displacing: Now,
    next_reconsidering: Now,
    /// When an archive last came within reach.
    met_at: Now,
    /// By producer and number.
    open: BTreeMap<(MachineId, u64), Request>,
    object_size: ObjectSize,
    pause: Pause,
    sources: BTreeMap<ConnId, Source>,
    /// The runs that each connected publisher could send again, and those of their positions that are lost.
    offers: BTreeMap<ConnId, (Vec<Run>, RangeSet<u64>)>,
    unserved: Vec<Unserved>,
}

/// What the fetcher reads of the rest of the node.
pub(super) struct View<'a> {
    pub claims: &'a Claims,
    pub load: &'a Load,
    pub suspects: &'a SuspectBytes,
    pub share: &'a Share,
    pub arrivals: &'a dyn Arrivals,
    pub is_caught_up: bool,
}

impl View<'_> {
    /// Whether an archive can be expected to answer at once.
    fn is_prompt(&self, cx: &Cx, conn: ConnId) -> bool {
        !self.load.is_queuing(conn) && !self.is_last_choice(cx, conn)
    }

    fn is_last_choice(&self, cx: &Cx, conn: ConnId) -> bool {
        cx.conns.get(conn).is_none_or(|open| self.claims.is_last_choice(cx, open))
    }
}

/// An archive was asked for what it claims from this position on, and nothing came of it.
pub(super) struct Unserved {
    pub archive: MachineId,
    pub producer: MachineId,
    pub position: u64,
    /// For how long it kept us waiting, and sent nothing at all. `None` if it did answer, with nothing.
    pub silence: Option<Duration>,
    /// Its answer is overdue, and meanwhile it is asked for none of its other claims.
    pub is_overdue: bool,
}

struct Pending {
    /// Archives whose claims we have not found to be all ours.
    claimers: BTreeSet<MachineId>,
    since: Now,
    /// Positions below this had too few copies at that time.
    scarce: Option<(u64, Now)>,
    /// Archives whose last answer brought nothing, and when to try them again.
    fruitless: BTreeMap<MachineId, Now>,
    /// Archives whose last answer was overdue, and when.
    overdue_at: BTreeMap<MachineId, Now>,
    /// How many objects the last answer brought, if it had no room for all that were asked for.
    stride: Option<u64>,
    /// The last answer left a large object to be hashed, and we have yet to see what is lacking after it.
    is_hashing: bool,
    /// How many requests took too long.
    withdrawals: u32,
    /// How many sources have been left for being slow, since one last brought anything whole.
    moves: u32,
    /// The position that an archive last failed to serve.
    unserved_at: Option<u64>,
    /// The positions of large objects that were already coming by another way, and until when they go last.
    coming: BTreeMap<u64, Now>,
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

    /// A producer's requests that are still waited for. One to its own radio is not, since that may take hours.
    fn open_for(&self, producer: MachineId) -> impl Iterator<Item = &Request> {
        self.all_open_for(producer).filter(|request| !request.is_overdue && !request.is_of_radio)
    }

    fn all_open_for(&self, producer: MachineId) -> impl Iterator<Item = &Request> {
        self.open.range((producer, 0)..=(producer, u64::MAX)).map(|(_, request)| request)
    }

    /// How many more requests a producer may have.
    fn spare_requests(&self, producer: MachineId) -> usize {
        let is_long = self.pending.get(&producer).is_some_and(|pending| pending.stride.is_some());
        let allowed = if is_long { (WANTS / self.pending.len()).clamp(1, STRIPES) } else { 1 };
        allowed.saturating_sub(self.open_for(producer).count())
    }

    fn pending(&mut self, producer: MachineId, now: Now) -> &mut Pending {
        let (claimers, fruitless, overdue_at) = Default::default();
        self.pending.entry(producer).or_insert(Pending {
            claimers,
            since: now,
            scarce: None,
            fruitless,
            overdue_at,
            stride: None,
            is_hashing: false,
            withdrawals: 0,
            moves: 0,
            unserved_at: None,
            coming: BTreeMap::new(),
        })
    }

    pub fn mirrors(&self, cx: &Cx, producer: MachineId) -> bool {
        self.scope.mirrors(cx, producer)
    }

    pub(super) fn set_share(&mut self, producers: BTreeSet<MachineId>) {
        self.scope.share = producers;
    }

    pub(super) fn change_scope(&mut self, cx: &mut Cx, change: impl FnOnce(&mut Scope, &Roster)) {
        change(&mut self.scope, cx.roster);
        let is_offering =
            |producer| cx.conns.of_peer(producer).any(|(conn, _)| self.offers.contains_key(&conn));
        self.pending.retain(|&producer, _| self.scope.mirrors(cx, producer) || is_offering(producer));
        self.reconsider_all_claims(cx);
    }

    pub fn consider_claim(&mut self, cx: &mut Cx, claims: &Claims, archive: MachineId, producer: MachineId) {
        let is_news = claims.runs(archive, producer) != Ours::of(cx, producer).runs();
        if is_news && archive != cx.me() && cx.is_writer(producer) && self.mirrors(cx, producer) {
            self.pending(producer, cx.now).claimers.insert(archive);
            self.fetch_soon(cx);
        }
    }

    pub fn take_copies(&mut self, cx: &mut Cx, conn: ConnId, runs: Vec<Run>, lost: RangeSet<u64>) {
        self.offers.remove(&conn);
        if let Some(open) = cx.conns.get(conn).filter(|_| !lost.is_empty()) {
            self.offers.insert(conn, (runs, lost));
            self.pending(open.peer, cx.now);
            self.fetch_soon(cx);
        }
    }

    pub(super) fn is_asking_radio_of(&self, producer: MachineId) -> bool {
        self.all_open_for(producer).any(|request| request.is_of_radio)
    }

    pub fn reconsider_claims_of(&mut self, cx: &mut Cx, claims: &Claims, producer: MachineId) {
        if !self.mirrors(cx, producer) {
            return;
        }
        let archives: Vec<_> = claims.live_runs(producer).map(|(archive, _)| archive).collect();
        archives.into_iter().for_each(|archive| self.consider_claim(cx, claims, archive, producer));
    }

    /// One archive has come within reach. After a partition they do so by the dozen, and to look at
    /// every claim each time would keep receipts waiting.
    pub fn reconsider_claims_by(&mut self, cx: &mut Cx, claims: &Claims, archive: MachineId) {
        let Some(holder) = claims.get(archive).filter(|holder| holder.counts()) else { return };
        self.met_at = cx.now;
        let producers: Vec<_> = holder.list.producers().collect();
        producers.into_iter().for_each(|producer| self.consider_claim(cx, claims, archive, producer));
        self.fetch_soon(cx);
    }

    pub fn reconsider_all_claims(&mut self, cx: &mut Cx) {
        self.next_reconsidering = cx.now;
        self.fetch_soon(cx);
    }

    /// Part of a batch has arrived on its way to three archives.
    pub fn on_first_copy(&mut self, now: Now, bytes: usize) {
        self.pause.note_first_copy(now, bytes);
    }

    pub fn are_first_copies_arriving(&self, now: Now) -> bool {
        self.pause.are_first_copies_arriving(now)
    }

    pub fn is_upload_arriving(&self, now: Now) -> bool {
        self.pause.is_upload_arriving(now)
    }

    pub fn on_fetched(&mut self, now: Now) {
        self.pause.note_fetching(now);
    }

    pub fn fetch_soon(&self, cx: &mut Cx) {
        cx.wake_by(if self.ranked.is_empty() { self.next_ranking } else { cx.now });
    }

    /// We chose not to take a batch of the answer that is arriving.
    pub fn on_declined(&mut self, conn: ConnId, producer: MachineId) {
        self.sources.entry(conn).or_default().declined = Some(producer);
    }

    /// A disk that keeps nothing must not fill the line with one object.
    pub fn on_unkept(&mut self, now: Now, source: MachineId, producer: MachineId) {
        if let Some(pending) = self.pending.get_mut(&producer) {
            pending.fruitless.insert(source, now + PENALTY);
        }
    }

    /// We turned down a large object, since another copy is arriving. An answer ends with such an object, so what
    /// follows it has to be asked for apart.
    pub fn on_coming(&mut self, now: Now, conn: ConnId, batch: BatchRef) {
        let is_asked = self
            .all_open_for(batch.producer)
            .any(|it| it.conn == conn && it.positions.contains(&batch.first));
        let coming = self.pending.get_mut(&batch.producer).map(|pending| &mut pending.coming);
        if let Some(coming) = coming.filter(|coming| is_asked && coming.len() < WANTS) {
            coming.insert(batch.first, now + 2 * PENALTY);
        }
    }

    pub fn take_unserved(&mut self) -> Vec<Unserved> {
        std::mem::take(&mut self.unserved)
    }
}
