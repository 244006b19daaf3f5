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
use blindmesh_seal::{BatchId, MachineId};
use blindmesh_store::Run;
use blindmesh_sync::{Roll, Unlisted};
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, Stream, StreamExt, stream};
use parking_lot::Mutex;
use rangemap::RangeSet;
use tokio::time::{sleep, timeout};

use super::Absence;
use super::claims::{self, POLL_INTERVAL};
use crate::fetch::archives::{Archives, Need, Whom};
use crate::tasks::{Turns, blocking};
use crate::{Logs, Network};

/// Each has one reply on its way, so they take 64 MiB at most.
const PRODUCERS_AT_ONCE: usize = 128;
/// How long a read waits for the next batches that are not announced.
const SECONDED_TIMEOUT: Duration = Duration::from_secs(2);
/// A piece that lacks more than this is left to be fetched in its producer's turn.
const PIECE_POSITIONS: u64 = 2048;
/// So many listed positions are fetched again, if that saves a round trip for the gap behind them.
const BRIDGED_POSITIONS: u64 = 128;

pub(super) struct Fetcher {
    network: Arc<dyn Network>,
    logs: Arc<dyn Logs>,
    pub archives: Arc<Archives>,
    turns: Turns<MachineId>,
    /// Apart, so that an archive which claims what it never hands over holds up no read of what is announced.
    turns_at_claims: Turns<MachineId>,
    /// By their tips.
    turns_at_pieces: Turns<BatchId>,
    /// How many replies have brought batches.
    replies: AtomicU64,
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

impl Fetcher {
    pub fn new(archives: Arc<Archives>, logs: Arc<dyn Logs>) -> Self {
        Self {
            network: archives.network.clone(),
            logs,
            archives,
            turns: Turns::default(),
            turns_at_claims: Turns::default(),
            turns_at_pieces: Turns::default(),
            replies: AtomicU64::default(),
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
        join_all(self.archives.in_reach().into_iter().map(of_one)).await;
    }

    /// Fetches runs that an archive claims. It stops at the first that is not handed over, and is then false.
    async fn fetch_from(&self, archive: MachineId, mut runs: Vec<(MachineId, Run)>, need: Need) -> bool {
        runs.retain(|(producer, run)| self.logs.last_unlisted(*producer, run).is_some());
        let fetches = stream::iter(runs.into_iter().rev()).map(|(producer, run)| async move {
            let _turn = self.turns_at_claims.take(producer).await;
            let fetching = self.fetch_run(producer, &run, Whom::Claimer(archive, need)).boxed();
            !matches!(self.archives.by_deadline(archive, fetching).await, None | Some(Ok(false)))
        });
        fetches.buffer_unordered(PRODUCERS_AT_ONCE).all(ready).await
    }

    /// What one archive says that it holds of these producers.
    pub async fn claims_of(
        &self,
        archive: MachineId,
        producers: &BTreeSet<MachineId>,
    ) -> Option<claims::Claims> {
        let asking = self.archives.hedger.ask_only(archive, claims::ask(&*self.network, archive, producers));
        self.archives.by_deadline(archive, asking.boxed()).await?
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
        if claims.is_empty() || self.archives.hedger.is_link_slow() {
            return Vec::new();
        }
        let (silences, in_reach) = (self.network.silences(), self.archives.in_reach());
        let can_be_had =
            |claim: &&Claim| claim.by.iter().any(|it| in_reach.contains(it) && !silences.contains_key(it));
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
                    let fetching = self.fetch_run(producer, &run, Whom::Claimer(archive, Need::Optional));
                    self.archives.by_deadline(archive, fetching.boxed()).await
                }
                _ => Some(self.fetch_run(producer, &run, Whom::Claimers(&by, Need::Optional)).boxed().await),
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
                _ = self.fetch_run(*producer, run, Whom::Claimers(by, Need::Optional)).await;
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
        let in_reach = if lone.is_empty() { Vec::new() } else { self.archives.in_reach() };
        lone.retain(|(claim, _)| in_reach.iter().any(|&it| claim.by == [it]));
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
            match self.fetch_run(producer, &announced.run, Whom::Any(&announced.holders, Need::Needed)).await
            {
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
            _ = self.fetch_run(producer, &run, Whom::Any(&[], Need::Needed)).await;
            unlisted.extend(self.logs.last_unlisted(producer, &run).map(|_| run));
        }
        Missed::of(producer, unlisted, Absence::Unfetched)
    }

    /// A read must tell of a later version that is suspect, and cannot know what the cap has kept out.
    fn capped(&self, roll: &Roll, producer: MachineId) -> Option<Missed> {
        let is_capped = self.logs.capped().contains(&producer);
        Missed::of(producer, self.unlisted(roll, producer).filter(|_| is_capped).collect(), Absence::Capped)
    }

    /// False if the archives do not hand all of it over.
    async fn fetch_run(&self, producer: MachineId, run: &Run, whom: Whom<'_>) -> Result<bool, Unlisted> {
        let mut useless = BTreeSet::new();
        while let Some(positions) = self.logs.last_unlisted(producer, run) {
            let asked = self.widened(producer, run, &positions);
            let Ok((source, batches)) =
                self.archives.batches(producer, *run, asked, whom, &mut useless).await
            else {
                return Ok(self.logs.last_unlisted(producer, run).is_none());
            };
            let (logs, bytes) = (self.logs.clone(), batches.iter().map(|it| it.bytes().len() as u64).sum());
            blocking(move || batches.iter().try_for_each(|it| logs.list_batch(it))).await?;
            if self.logs.last_unlisted(producer, run).is_some_and(|left| left.end >= positions.end) {
                useless.insert(source);
            } else if !useless.contains(&source) {
                self.replies.fetch_add(1, Relaxed);
                if matches!(whom, Whom::Claimer(..)) {
                    self.archives.claimed_bytes.fetch_add(bytes, Relaxed);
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
}

impl Missed {
    fn of(producer: MachineId, runs: Vec<Run>, why: Absence) -> Option<Self> {
        (!runs.is_empty()).then_some(Self { producer, runs, why })
    }
}
