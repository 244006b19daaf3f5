//! Fetching the batches of announced runs that this node does not list, ahead of the follower.
//!
//! The follower works forwards, and this backwards, so little comes twice. Only the batches come, which have
//! the names, and not the bodies. A read cannot just wait for the follower, which may fetch nothing of other stations.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::future::ready;
use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use blindmesh_roster::Standing;
use blindmesh_seal::{Batch, BatchId, BatchRef, MachineId};
use blindmesh_store::Run;
use blindmesh_sync::limits::COPIES;
use blindmesh_sync::{Query, Reach, Reply, Roll, Unlisted};
use bytes::Bytes;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, Stream, StreamExt, stream};
use parking_lot::Mutex;
use rangemap::RangeSet;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::claims::{self, POLL_INTERVAL};
use super::{Absence, is_offline};
use crate::fetch::hedge::{self, Hedger, LATE, SOLE_TIMEOUT, Verdict};
use crate::fetch::ranges::{Patience, READ_TIMEOUT};
use crate::tasks::{Turns, blocking};
use crate::{Logs, Network};

/// Why no archive gave the batches that were asked for.
pub(crate) enum Unanswered {
    /// None in reach has them.
    Lacked,
    /// They are in a bucket, which has been waited for in vain.
    PutOff,
}

/// Each has one reply on its way, so they take 64 MiB at most.
const PRODUCERS_AT_ONCE: usize = 128;
/// The pause before an archive is asked again for batches that lie in its bucket.
const ASK_AGAIN: Duration = Duration::from_secs(1);
/// How long a read waits for the next batches that are not announced.
const SECONDED_TIMEOUT: Duration = Duration::from_secs(2);
/// A piece that lacks more than this is left to be fetched in its producer's turn.
const PIECE_POSITIONS: u64 = 2048;
/// So many listed positions are fetched again, if that saves a round trip for the gap behind them.
const BRIDGED_POSITIONS: u64 = 128;
/// The deadline for what one archive alone says. Each so many bytes of true batches put it off by a second.
const CLAIMS_DEADLINE: Duration = Duration::from_secs(20);
const BYTES_PER_EXTRA_SECOND: u32 = 32 << 10;
/// For how long no read waits for an archive that has missed that deadline, or has talked of other things instead of answering.
const SHUNNED_FOR_DRIPPING: Duration = Duration::from_secs(120);
const SHUNNED_FOR_WITHHOLDING: Duration = Duration::from_secs(10);

pub(super) struct Fetcher {
    network: Arc<dyn Network>,
    logs: Arc<dyn Logs>,
    pub hedger: Arc<Hedger>,
    turns: Turns<MachineId>,
    /// Apart, so that an archive which claims what it never hands over holds up no read of what is announced.
    turns_at_claims: Turns<MachineId>,
    /// By their tips.
    turns_at_pieces: Turns<BatchId>,
    /// How many replies have brought batches.
    replies: AtomicU64,
    /// The bytes of the batches that single archives have claimed, and handed over.
    claimed_bytes: AtomicU64,
}

/// The runs of one producer that a read has to account for, and could not list to their starts.
pub(super) struct Missed {
    pub producer: MachineId,
    pub runs: Vec<Run>,
    pub why: Absence,
}

/// A run, and the archives that are said to hold it.
#[derive(Clone)]
struct Claim {
    producer: MachineId,
    run: Run,
    by: Vec<MachineId>,
}

impl Claim {
    /// Its end from a position on.
    fn starting_at(&self, position: u64) -> Self {
        let run = if position > self.run.start {
            Run { start: position, base: None, ..self.run }
        } else {
            self.run
        };
        Self { run, ..self.clone() }
    }
}

/// Whom a run is asked of.
#[derive(Clone, Copy)]
enum Sources<'a> {
    /// Any archive. Those that have signed for it or claim it come first.
    Any { holders: &'a [MachineId] },
    /// The several that claim it, until they are late.
    Seconders(&'a [MachineId]),
    /// The one that claims it, which is given only as long as an honest one would take.
    Claimer(MachineId, Need),
}

/// Whether a read can do without an answer.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Need {
    Needed,
    /// It waits for no archive that is late.
    Optional,
}

impl Fetcher {
    pub fn new(network: Arc<dyn Network>, logs: Arc<dyn Logs>, hedger: Arc<Hedger>) -> Self {
        Self {
            network,
            logs,
            hedger,
            turns: Turns::default(),
            turns_at_claims: Turns::default(),
            turns_at_pieces: Turns::default(),
            replies: AtomicU64::default(),
            claimed_bytes: AtomicU64::default(),
        }
    }

    /// Gives work up once no batch has come for `limit`. A station that has not been read yet may have many to bring.
    pub async fn unless_stalled<T>(&self, limit: Duration, work: impl Future<Output = T>) -> Option<T> {
        let mut work = pin!(work);
        loop {
            let replies = self.replies.load(Relaxed);
            match timeout(limit, &mut work).await {
                Err(_) if self.replies.load(Relaxed) > replies => {}
                ended => return ended.ok(),
            }
        }
    }

    /// Fetches what the archives' have-lists have shown already, of those of these producers that the node does not mirror.
    pub async fn fetch_shown(&self, mut producers: BTreeSet<MachineId>) {
        producers.retain(|&producer| !self.logs.mirrors(producer));
        let of_one = |archive| {
            let runs_of = |&producer| {
                self.network.claimed(archive, producer).into_iter().map(move |run| (producer, run))
            };
            self.fetch_from(archive, producers.iter().flat_map(runs_of).collect(), Need::Optional)
        };
        let in_reach = self.network.reach().into_iter().filter(|(_, reach)| reach.can_be_asked());
        join_all(in_reach.map(|(archive, _)| of_one(archive))).await;
    }

    /// Fetches runs that an archive claims. It stops at the first that is not handed over, and is then false.
    async fn fetch_from(&self, archive: MachineId, mut runs: Vec<(MachineId, Run)>, need: Need) -> bool {
        runs.retain(|(producer, run)| self.logs.last_unlisted(*producer, run).is_some());
        let fetches = stream::iter(runs.into_iter().rev()).map(|(producer, run)| async move {
            let _turn = self.turns_at_claims.take(producer).await;
            let fetching = self.fetch_run(producer, &run, Sources::Claimer(archive, need)).boxed();
            !matches!(self.by_deadline(archive, fetching).await, None | Some(Ok(false)))
        });
        fetches.buffer_unordered(PRODUCERS_AT_ONCE).all(ready).await
    }

    /// Ends all that a read asks of one archive at [`CLAIMS_DEADLINE`], however its bytes drip. Later steps and reads then skip it.
    async fn by_deadline<T>(&self, archive: MachineId, work: impl Future<Output = T>) -> Option<T> {
        let (mut work, began, before) = (pin!(work), Instant::now(), self.claimed_bytes.load(Relaxed));
        let deadline = || {
            let bytes = self.claimed_bytes.load(Relaxed) - before;
            began + CLAIMS_DEADLINE + Duration::from_secs(bytes) / BYTES_PER_EXTRA_SECOND
        };
        while Instant::now() < deadline() || !self.can_blame_one() {
            if let Ok(done) = timeout_at(deadline().max(Instant::now() + ASK_AGAIN), &mut work).await {
                return Some(done);
            }
        }
        self.hedger.shun(archive, SHUNNED_FOR_DRIPPING);
        None
    }

    /// Whether one archive's slowness is its own fault, and enough others are left to read from.
    fn can_blame_one(&self) -> bool {
        let in_reach = self.network.reach().into_iter().filter(|(_, reach)| reach.can_be_asked());
        in_reach.count() >= COPIES && !self.hedger.is_link_slow()
    }

    /// Asks one archive what a read can do without.
    async fn ask_unless_late(&self, archive: MachineId, query: Query) -> Option<Reply> {
        let asking = async {
            let (began, reply) = (Instant::now(), self.network.ask(archive, query));
            let reply = self.hedger.ask_only(archive, reply).await;
            if reply.is_none() && began.elapsed() >= SOLE_TIMEOUT && self.can_blame_one() {
                self.hedger.shun(archive, SHUNNED_FOR_WITHHOLDING);
            }
            reply
        };
        self.hedger.unless_late(archive, asking).await
    }

    /// The same, by the deadline. An archive that is slow to read its disk is not blamed for it.
    pub async fn ask_if_prompt(&self, archive: MachineId, query: Query) -> Option<Reply> {
        let asking = self.hedger.ask_only(archive, self.network.ask(archive, query));
        self.by_deadline(archive, self.hedger.unless_late(archive, asking)).await?
    }

    /// What one archive says that it holds of these producers.
    pub async fn claims_of(
        &self,
        archive: MachineId,
        producers: &BTreeSet<MachineId>,
    ) -> Option<claims::Claims> {
        let asking = self.hedger.ask_only(archive, claims::ask(&*self.network, archive, producers));
        self.by_deadline(archive, asking.boxed()).await?
    }

    /// Lists all that the roll call and the have-lists show of these producers. Returns the announced runs that it could not.
    pub async fn fetch_news(&self, roll: &Roll, producers: &BTreeSet<MachineId>) -> Vec<Missed> {
        // What is claimed from here on came after the read began.
        let (seconded, lone) = (self.seconded_claims(roll, producers), self.lone_claims(roll, producers));
        let announced = producers.iter().flat_map(|&producer| {
            let all = roll.announced.get(&producer).into_iter().flatten();
            all.map(move |it| Claim { producer, run: it.run, by: it.holders.to_vec() })
        });
        let announced = announced.filter(|it| self.is_unlisted(it));
        let of_several = Vec::from_iter(announced.chain(seconded.iter().cloned()));
        let ends = Vec::from_iter(lone.iter().map(|(claim, from)| claim.starting_at(*from)));
        // A second round goes round the archives that have fallen silent in the first.
        for _ in 0..2 {
            let pieces = [&of_several, &ends].into_iter().flat_map(|it| self.short_pieces(it)).collect();
            if self.unless_stalled(SECONDED_TIMEOUT, self.fetch_together(pieces)).await != Some(false) {
                break;
            }
        }
        // This comes first, since what is announced mostly lies on the same chain, and so comes with it.
        self.fetch_seconded(&seconded).await;
        let missed = self.fetch_announced(roll, producers).await;
        let mut by_archive = BTreeMap::<_, Vec<_>>::new();
        lone.iter().for_each(|(it, _)| by_archive.entry(it.by[0]).or_default().push((it.producer, it.run)));
        let rests =
            by_archive.into_iter().map(|(archive, runs)| self.fetch_from(archive, runs, Need::Optional));
        join_all(Vec::from_iter(rests)).await;
        missed
    }

    fn is_unlisted(&self, claim: &Claim) -> bool {
        self.logs.last_unlisted(claim.producer, &claim.run).is_some()
    }

    /// In a storm, a log's newest batches lie in dozens of runs, each on a few archives. This cuts those into pieces that do not
    /// overlap. It goes by positions alone, so whatever a fork or a lie hides is left to the steps that follow.
    fn short_pieces(&self, claims: &[Claim]) -> Vec<Claim> {
        if claims.is_empty() || self.hedger.is_link_slow() {
            return Vec::new();
        }
        let (silences, mut reach) = (self.network.silences(), self.network.reach());
        reach.retain(|(archive, reach)| reach.can_be_asked() && !silences.contains_key(archive));
        let can_be_had = |claim: &&Claim| reach.iter().any(|(archive, _)| claim.by.contains(archive));
        let mut claims = Vec::from_iter(claims.iter().filter(can_be_had));
        claims.sort_by_key(|it| (it.producer, it.run.start, Reverse(it.run.end)));
        let mut pieces = Vec::<Claim>::new();
        for claim in claims {
            let covered = pieces.last().filter(|it| it.producer == claim.producer).map_or(0, |it| it.run.end);
            pieces.extend((covered < claim.run.end).then(|| claim.starting_at(covered)));
        }
        let lacks = |it: &Claim| self.logs.last_unlisted(it.producer, &it.run);
        pieces.retain(|it| lacks(it).is_some_and(|it| it.end - it.start <= PIECE_POSITIONS));
        pieces
    }

    /// Lists short runs side by side. False if any is not handed over. Whoever fails to is asked for no more.
    async fn fetch_together(&self, pieces: Vec<Claim>) -> bool {
        let failed = &Mutex::new(BTreeSet::new());
        let fetches = stream::iter(pieces).map(|Claim { producer, run, by }| async move {
            let _turn = self.turns_at_pieces.take(run.tip).await;
            let fetched = match by[..] {
                _ if failed.lock().contains(&by) => return,
                [archive] => {
                    let fetching = self.fetch_run(producer, &run, Sources::Claimer(archive, Need::Optional));
                    self.by_deadline(archive, fetching.boxed()).await
                }
                _ => Some(self.fetch_run(producer, &run, Sources::Seconders(&by)).boxed().await),
            };
            if !matches!(fetched, Some(Ok(true))) {
                failed.lock().insert(by);
            }
        });
        fetches.buffer_unordered(PRODUCERS_AT_ONCE).count().await;
        failed.lock().is_empty()
    }

    /// The runs that more than one archive shows beyond what is announced.
    fn seconded_claims(&self, roll: &Roll, producers: &BTreeSet<MachineId>) -> Vec<Claim> {
        let of_one = |&producer: &MachineId| {
            let announced = roll.announced.get(&producer).map_or(&[][..], Vec::as_slice);
            let is_announced =
                |run: &Run| announced.iter().any(|it| it.run.start <= run.start && it.run.tip == run.tip);
            let mut runs = self.network.unlisted_claims(producer);
            runs.retain(|(run, claimers)| claimers.len() > 1 && !is_announced(run));
            runs.into_iter().map(move |(run, by)| Claim { producer, run, by })
        };
        producers.iter().flat_map(of_one).collect()
    }

    /// Lists those, so that a write is read as soon as it is replicated. No read depends on that, so it is soon given up.
    async fn fetch_seconded(&self, claims: &[Claim]) {
        let unlisted = Vec::from_iter(claims.iter().filter(|it| self.is_unlisted(it)));
        let of_one = async |claims: &[&Claim]| {
            let _turn = self.turns.take(claims[0].producer).await;
            for Claim { producer, run, by } in claims.iter().rev() {
                _ = self.fetch_run(*producer, run, Sources::Seconders(by)).await;
            }
        };
        let fetches =
            Vec::from_iter(unlisted.chunk_by(|a, b| a.producer == b.producer).map(|it| of_one(it).boxed()));
        self.unless_stalled(
            SECONDED_TIMEOUT,
            stream::iter(fetches).buffer_unordered(PRODUCERS_AT_ONCE).count(),
        )
        .await;
    }

    /// The runs of single archives in reach that go beyond all that is announced or seconded, each with the first position
    /// at which it does. They may be made up.
    fn lone_claims(&self, roll: &Roll, producers: &BTreeSet<MachineId>) -> Vec<(Claim, u64)> {
        let (roster, mut lone) = (self.logs.roster(), Vec::new());
        for &producer in producers.iter().filter(|&&it| roster.standing(it) == Standing::Member) {
            let claims = self.network.unlisted_claims(producer);
            let announced = roll.announced.get(&producer).into_iter().flatten().map(|it| it.run);
            let seconded = claims.iter().filter(|(_, claimers)| claimers.len() > 1).map(|&(run, _)| run);
            let known = RangeSet::from_iter(
                announced.chain(seconded).map(|it| it.positions()).filter(|it| !it.is_empty()),
            );
            for (run, by) in claims {
                lone.extend(
                    known.gaps(&run.positions()).next().map(|gap| (Claim { producer, run, by }, gap.start)),
                );
            }
        }
        let reach = if lone.is_empty() { Vec::new() } else { self.network.reach() };
        lone.retain(|(claim, _)| reach.iter().any(|(it, reach)| claim.by == [*it] && reach.can_be_asked()));
        lone
    }

    /// The runs that one archive alone has shown, and whose last batch it hands over. Only those batches are listed.
    pub async fn prove_lone(&self, roll: &Roll, producers: &BTreeSet<MachineId>) -> Vec<(MachineId, Run)> {
        let claims = Vec::from_iter(self.lone_claims(roll, producers).into_iter().map(|(claim, _)| claim));
        let tip_of = |it: &Claim| it.starting_at(it.run.end - 1);
        self.fetch_together(claims.iter().map(tip_of).collect()).await;
        claims.iter().filter(|it| !self.is_unlisted(&tip_of(it))).map(|it| (it.producer, it.run)).collect()
    }

    /// Lists every announced run of these producers, and returns those that it could not.
    pub async fn fetch_announced(&self, roll: &Roll, producers: &BTreeSet<MachineId>) -> Vec<Missed> {
        let lacking = Vec::from_iter(producers.iter().copied().filter(|&it| self.lacks(roll, it)));
        let fetches = stream::iter(lacking).map(|producer| async move {
            tokio::select! {
                missed = self.fetch_of(roll, producer) => missed,
                () = self.until_listed(roll, producer) => None,
            }
        });
        let mut missed: Vec<Missed> =
            fetches.buffer_unordered(PRODUCERS_AT_ONCE).filter_map(ready).collect().await;
        let unfetched =
            missed.iter().filter(|it| it.why == Absence::Unfetched).map(|it| it.producer).collect();
        if self.is_all_that_is_left(&unfetched).await {
            missed
                .iter_mut()
                .filter(|it| it.why == Absence::Unfetched)
                .for_each(|it| it.why = Absence::Vanished);
        }
        missed
    }

    /// Lists what lies behind the batches that could not be had. True if no archive has anything more.
    async fn is_all_that_is_left(&self, producers: &BTreeSet<MachineId>) -> bool {
        let archives = BTreeSet::from_iter(self.network.roster().archives().map(|archive| archive.id));
        if producers.is_empty() {
            return false;
        }
        !self.fetch_claimed(&archives, producers).collect::<Vec<_>>().await.contains(&false)
    }

    /// Lists what these archives claim of these producers, as far as they hand it over. There is an item as each archive
    /// is done, which says whether that one has told of all that it holds, and handed it over.
    pub fn fetch_claimed<'a>(
        &'a self,
        archives: &BTreeSet<MachineId>,
        producers: &'a BTreeSet<MachineId>,
    ) -> impl Stream<Item = bool> + Unpin + use<'a> {
        let of_one = move |archive| async move {
            let Some(claims) = self.claims_of(archive, producers).await else { return false };
            self.fetch_from(archive, claims.runs, Need::Needed).await && !claims.is_indexing
        };
        FuturesUnordered::from_iter(archives.iter().copied().map(of_one))
    }

    fn unlisted(&self, roll: &Roll, producer: MachineId) -> impl Iterator<Item = Run> {
        let runs = roll.announced.get(&producer).into_iter().flatten().map(|it| it.run);
        runs.filter(move |run| self.logs.last_unlisted(producer, run).is_some())
    }

    fn lacks(&self, roll: &Roll, producer: MachineId) -> bool {
        self.unlisted(roll, producer).next().is_some()
    }

    /// Just after a write, the follower may have asked for it already, and so get there first.
    async fn until_listed(&self, roll: &Roll, producer: MachineId) {
        while self.lacks(roll, producer) {
            sleep(POLL_INTERVAL).await;
        }
    }

    async fn fetch_of(&self, roll: &Roll, producer: MachineId) -> Option<Missed> {
        let _turn = self.turns.take(producer).await;
        let mut why = Absence::Unfetched;
        for announced in roll.announced.get(&producer)?.iter().rev() {
            let sources = Sources::Any { holders: &announced.holders };
            match self.fetch_run(producer, &announced.run, sources).await {
                Ok(_) => {}
                Err(Unlisted::Declined) if self.logs.roster().standing(producer) != Standing::Member => {
                    return self.fetch_trusted(producer).await.or_else(|| self.capped(roll, producer));
                }
                Err(error) => {
                    why = Absence::Unstored(error.to_string());
                    break;
                }
            }
        }
        Missed::of(producer, self.unlisted(roll, producer).collect(), why)
    }

    /// Of a machine that is out, and has more than this node takes. No name would be read from the rest.
    async fn fetch_trusted(&self, producer: MachineId) -> Option<Missed> {
        let (roster, mut unlisted) = (self.logs.roster(), Vec::new());
        for tip in roster.trusted(producer)?.into_iter().rev().filter(|tip| tip.start < tip.end) {
            let run = Run { start: tip.start, end: tip.end, base: None, tip: tip.id };
            // However it ends, what it leaves unlisted is told of.
            _ = self.fetch_run(producer, &run, Sources::Any { holders: &[] }).await;
            unlisted.extend(self.logs.last_unlisted(producer, &run).map(|_| run));
        }
        Missed::of(producer, unlisted, Absence::Unfetched)
    }

    /// A read must tell of a later version that is suspect, and cannot know what the cap has kept out.
    fn capped(&self, roll: &Roll, producer: MachineId) -> Option<Missed> {
        let is_capped = self.logs.capped().contains(&producer);
        Missed::of(producer, self.unlisted(roll, producer).filter(|_| is_capped).collect(), Absence::Capped)
    }

    /// False if its sources do not hand all of it over.
    async fn fetch_run(
        &self,
        producer: MachineId,
        run: &Run,
        sources: Sources<'_>,
    ) -> Result<bool, Unlisted> {
        let mut useless = BTreeSet::new();
        while let Some(positions) = self.logs.last_unlisted(producer, run) {
            let query =
                Query::Batches { producer, run: *run, positions: self.widened(producer, run, &positions) };
            let last = BatchRef { producer, first: positions.end - 1, count: 1, id: run.tip };
            let found = match sources {
                Sources::Claimer(archive, _) if useless.contains(&archive) => None,
                Sources::Claimer(archive, need) => {
                    let reply = match need {
                        Need::Needed => self.hedger.ask_only(archive, self.network.ask(archive, query)).await,
                        Need::Optional => self.ask_unless_late(archive, query).await,
                    };
                    reply.and_then(batches_in).map(|batches| (archive, batches))
                }
                Sources::Seconders(claimers) => {
                    let roster = self.network.roster();
                    useless.extend(roster.archives().map(|it| it.id).filter(|it| !claimers.contains(it)));
                    match self.ask_each_once((&last, claimers), &query, &useless, Need::Optional).await {
                        Heard::Batches(archive, batches) => Some((archive, batches)),
                        Heard::PutOff(_) | Heard::Nothing => None,
                    }
                }
                Sources::Any { holders } => {
                    self.ask_for((&last, holders), &query, &useless, Need::Needed).await.ok()
                }
            };
            let Some((source, batches)) = found else {
                return Ok(self.logs.last_unlisted(producer, run).is_none());
            };
            let (logs, bytes) = (self.logs.clone(), batches.iter().map(|it| it.len() as u64).sum());
            let is_sound = blocking(move || list_batches(&*logs, producer, batches)).await?;
            let is_stuck =
                self.logs.last_unlisted(producer, run).is_some_and(|left| left.end >= positions.end);
            if !is_sound || is_stuck {
                useless.insert(source);
            } else {
                self.replies.fetch_add(1, Relaxed);
                if matches!(sources, Sources::Claimer(..)) {
                    self.claimed_bytes.fetch_add(bytes, Relaxed);
                }
            }
        }
        Ok(true)
    }

    /// A run's last unlisted positions, and any that lie just before.
    fn widened(&self, producer: MachineId, run: &Run, last: &Range<u64>) -> Range<u64> {
        let near = last.start.saturating_sub(BRIDGED_POSITIONS);
        let listed = RangeSet::from_iter(self.logs.trusted_runs(producer).iter().map(Run::positions));
        // Suspect runs are not among those, and the other side of a fork is found in steps.
        let can_tell = self.logs.roster().standing(producer) == Standing::Member && !listed.overlaps(last);
        let earlier = listed.gaps(&(run.start..last.end)).find(|gap| can_tell && near < gap.end);
        earlier.map_or(last.start, |gap| gap.start.min(last.start))..last.end
    }

    /// Asks for batches of the run that ends at `last`, and lists none of them. `holders` are known to have had it.
    pub async fn ask_for(
        &self,
        (last, holders): (&BatchRef, &[MachineId]),
        query: &Query,
        useless: &BTreeSet<MachineId>,
        need: Need,
    ) -> Result<(MachineId, Vec<Bytes>), Unanswered> {
        self.await_batches(last, need, || self.ask_each_once((last, holders), query, useless, need)).await
    }

    /// Batches lie in an archive's bucket as their bodies do, and are waited for as long. `last` is at the last position wanted.
    async fn await_batches<F: Future<Output = Heard>>(
        &self,
        last: &BatchRef,
        need: Need,
        ask: impl Fn() -> F,
    ) -> Result<(MachineId, Vec<Bytes>), Unanswered> {
        let (mut patience, mut is_coming, mut answered_at) = (Patience::new(), false, Instant::now());
        loop {
            match ask().await {
                Heard::Batches(archive, batches) => return Ok((archive, batches)),
                Heard::PutOff(archives) => {
                    (answered_at, is_coming) = (Instant::now(), !archives.is_empty());
                    patience.on_word(archives.into_iter().any(|it| self.network.holds_soundly(it, last)));
                }
                // A roll call was answered just now, and the last connection may have ended before any word of the bucket.
                Heard::Nothing
                    if need == Need::Needed
                        && !is_coming
                        && answered_at.elapsed() < READ_TIMEOUT
                        && self.network.is_online()
                        && !self.network.reach().iter().any(|(_, reach)| reach.can_be_asked()) =>
                {
                    sleep(ASK_AGAIN).await;
                    continue;
                }
                // A connection that ends says nothing of the bucket, and is mostly dialled again at once.
                Heard::Nothing => {
                    patience.on_silence();
                    is_coming &= !is_offline(&*self.network) || answered_at.elapsed() < READ_TIMEOUT
                }
            }
            if !is_coming {
                return Err(Unanswered::Lacked);
            }
            if patience.is_spent() {
                return Err(Unanswered::PutOff);
            }
            sleep(ASK_AGAIN).await;
        }
    }

    /// Asks the archives, but for the `useless`, until one gives batches.
    async fn ask_each_once(
        &self,
        (last, holders): (&BatchRef, &[MachineId]),
        query: &Query,
        useless: &BTreeSet<MachineId>,
        need: Need,
    ) -> Heard {
        // If archives keep shares, few have these batches, and those that signed for them may have left.
        let (hedge::Sources { ranked, mut likely }, began) =
            (hedge::Sources::of(&*self.network, Some(last)), Instant::now());
        likely.extend(holders);
        let rank = |&archive: &MachineId| {
            (
                !self.hedger.is_awake(archive),
                ranked.iter().position(|&it| it == archive).unwrap_or(usize::MAX),
            )
        };
        let (tried, mut heard, mut put_off) = (Mutex::new(useless.clone()), Heard::Nothing, Vec::new());
        let untried = || {
            let mut reach = self.network.reach();
            reach.retain(|(archive, _)| !tried.lock().contains(archive));
            reach
        };
        let in_reach = || {
            let mut archives =
                Vec::from_iter(untried().into_iter().filter(|it| it.1.can_be_asked()).map(|it| it.0));
            archives.sort_by_cached_key(rank);
            hedge::Sources { ranked: archives, likely: likely.clone() }
        };
        loop {
            let ask = |archive| {
                tried.lock().insert(archive);
                let reply = self.network.ask(archive, query.clone());
                async move {
                    let is_optional = need == Need::Optional;
                    Some((
                        archive,
                        if is_optional {
                            self.hedger.unless_late(archive, reply).await
                        } else {
                            reply.await
                        }?,
                    ))
                }
            };
            let judge = |(archive, reply)| {
                put_off.extend(matches!(reply, Reply::Behind).then_some(archive));
                let Some(batches) = batches_in(reply) else {
                    heard = Heard::PutOff(put_off.clone());
                    // A head is small, so many may be asked for it at once.
                    return if matches!(query, Query::Head { .. }) {
                        Verdict::Elsewhere
                    } else {
                        Verdict::Lacking
                    };
                };
                heard = Heard::Batches(archive, batches);
                Verdict::Enough
            };
            let is_found = self.hedger.ask_among(0, in_reach, ask, judge).boxed().await;
            // A roll call ends at the first answers, so the only holders may still be connecting.
            let is_patient = need == Need::Needed || began.elapsed() < LATE;
            let is_coming = |reach: Reach| {
                reach.can_be_asked() || is_patient && matches!(reach, Reach::Expected | Reach::Unheard)
            };
            if is_found || !untried().into_iter().any(|(_, reach)| is_coming(reach)) {
                return heard;
            }
            sleep(POLL_INTERVAL).await;
        }
    }
}

/// What came of asking each source once.
enum Heard {
    Batches(MachineId, Vec<Bytes>),
    /// Some answered without them. These said that they are on their way.
    PutOff(Vec<MachineId>),
    Nothing,
}

impl Missed {
    fn of(producer: MachineId, runs: Vec<Run>, why: Absence) -> Option<Self> {
        (!runs.is_empty()).then_some(Self { producer, runs, why })
    }
}

fn batches_in(reply: Reply) -> Option<Vec<Bytes>> {
    match reply {
        Reply::Batches(batches) if !batches.is_empty() => Some(batches),
        _ => None,
    }
}

/// False if one is not a batch that this producer has signed.
fn list_batches(logs: &dyn Logs, producer: MachineId, batches: Vec<Bytes>) -> Result<bool, Unlisted> {
    let mesh = logs.roster().mesh();
    for bytes in batches {
        let Some(batch) = Batch::verify(mesh, bytes).ok().filter(|it| it.producer() == producer) else {
            return Ok(false);
        };
        logs.list_batch(&batch)?;
    }
    Ok(true)
}
