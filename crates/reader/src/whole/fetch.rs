//! Fetching the batches of announced runs that this node does not list, ahead of the follower.
//!
//! The follower works forwards, and this backwards, so little comes twice. Only the batches come, which have
//! the names, and not the bodies. A read cannot just wait for the follower, which may fetch nothing of other stations.

use std::collections::{BTreeMap, BTreeSet};
use std::future::ready;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use blindmesh_roster::Standing;
use blindmesh_seal::{Batch, BatchRef, MachineId};
use blindmesh_store::Run;
use blindmesh_sync::{Query, Reach, Reply, Roll, Unlisted};
use bytes::Bytes;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use futures_util::{Stream, StreamExt, stream};
use parking_lot::Mutex;
use rangemap::RangeSet;
use tokio::sync::OwnedMutexGuard;
use tokio::time::{Instant, sleep, timeout};

use super::claims::{self, POLL_INTERVAL};
use super::{Absence, is_offline};
use crate::hedge::{Hedger, Verdict};
use crate::ranges::{Patience, READ_TIMEOUT};
use crate::tasks::blocking;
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

pub(super) struct Fetcher {
    network: Arc<dyn Network>,
    logs: Arc<dyn Logs>,
    pub hedger: Arc<Hedger>,
    turns: Turns,
    /// Apart, so that an archive which claims what it never hands over holds up no read of what is announced.
    turns_at_claims: Turns,
    /// How many replies have brought batches.
    replies: AtomicU64,
}

/// A lock for each producer, so that reads which lack the same batches fetch them once.
#[derive(Default)]
struct Turns(Mutex<BTreeMap<MachineId, Arc<tokio::sync::Mutex<()>>>>);

impl Turns {
    async fn take(&self, producer: MachineId) -> OwnedMutexGuard<()> {
        let lock = self.0.lock().entry(producer).or_default().clone();
        lock.lock_owned().await
    }
}

/// The runs of one producer that a read has to account for, and could not list to their starts.
pub(super) struct Missed {
    pub producer: MachineId,
    pub runs: Vec<Run>,
    pub why: Absence,
}

/// Whom a run is asked of.
#[derive(Clone, Copy)]
enum Sources<'a> {
    /// Any archive. Those that have signed for it come first, and those that answered the roll call before the rest.
    Any { holders: &'a [MachineId], roll: &'a Roll },
    /// The one that claims it, which is given only as long as an honest one would take.
    Claimer(MachineId),
}

impl Fetcher {
    pub fn new(network: Arc<dyn Network>, logs: Arc<dyn Logs>, hedger: Arc<Hedger>) -> Self {
        Self {
            network,
            logs,
            hedger,
            turns: Turns::default(),
            turns_at_claims: Turns::default(),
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
            self.fetch_from(archive, producers.iter().flat_map(runs_of).collect())
        };
        let in_reach = self.network.reach().into_iter().filter(|(_, reach)| reach.can_be_asked());
        join_all(in_reach.map(|(archive, _)| of_one(archive))).await;
    }

    /// Fetches runs that an archive claims. It stops at the first that is not handed over, and is then false.
    async fn fetch_from(&self, archive: MachineId, mut runs: Vec<(MachineId, Run)>) -> bool {
        runs.retain(|(producer, run)| self.logs.last_unlisted(*producer, run).is_some());
        let fetches = stream::iter(runs.into_iter().rev()).map(|(producer, run)| async move {
            let _turn = self.turns_at_claims.take(producer).await;
            !matches!(self.fetch_run(producer, &run, Sources::Claimer(archive)).await, Ok(false))
        });
        fetches.buffer_unordered(PRODUCERS_AT_ONCE).all(ready).await
    }

    /// Lists what more than one archive shows beyond what is announced, so that a write is read as soon as it is replicated.
    /// No read depends on that, so it is soon given up. One archive alone cannot make a read wait for it.
    pub async fn fetch_seconded(&self, roll: &Roll, producers: &BTreeSet<MachineId>) {
        let of_one = |&producer: &MachineId| {
            let announced = roll.announced.get(&producer).map_or(&[][..], Vec::as_slice);
            let mut runs = self.network.unlisted_claims(producer);
            runs.retain(|(run, claimers)| {
                claimers.len() > 1
                    && claimers.iter().any(|it| roll.answered.contains(it))
                    && !announced.iter().any(|it| it.run.start <= run.start && it.run.tip == run.tip)
            });
            (!runs.is_empty()).then_some((producer, runs))
        };
        let wanted = Vec::from_iter(producers.iter().filter_map(of_one));
        let fetches =
            stream::iter(wanted).for_each_concurrent(PRODUCERS_AT_ONCE, |(producer, runs)| async move {
                let _turn = self.turns.take(producer).await;
                for (run, holders) in runs.iter().rev() {
                    _ = self.fetch_run(producer, run, Sources::Any { holders, roll }).await;
                }
            });
        self.unless_stalled(SECONDED_TIMEOUT, fetches).await;
    }

    /// Each archive's runs that go beyond all that is announced or seconded, if it is in reach. They may be made up.
    fn lone_claims(
        &self,
        roll: &Roll,
        producers: &BTreeSet<MachineId>,
    ) -> BTreeMap<MachineId, Vec<(MachineId, Run)>> {
        let (roster, mut lone) = (self.logs.roster(), BTreeMap::<_, Vec<_>>::new());
        for &producer in producers.iter().filter(|&&it| roster.standing(it) == Standing::Member) {
            let claims = self.network.unlisted_claims(producer);
            let announced = roll.announced.get(&producer).into_iter().flatten().map(|it| it.run);
            let seconded = claims.iter().filter(|(_, claimers)| claimers.len() > 1).map(|&(run, _)| run);
            let known = RangeSet::from_iter(
                announced.chain(seconded).map(|it| it.positions()).filter(|it| !it.is_empty()),
            );
            for (run, claimers) in
                claims.iter().filter(|(run, _)| known.gaps(&run.positions()).next().is_some())
            {
                lone.entry(claimers[0]).or_default().push((producer, *run));
            }
        }
        let reach = if lone.is_empty() { Vec::new() } else { self.network.reach() };
        lone.retain(|archive, _| reach.iter().any(|(it, reach)| it == archive && reach.can_be_asked()));
        lone
    }

    /// Lists what one archive alone has shown, as far as it hands over the signed batches.
    pub async fn fetch_lone(&self, roll: &Roll, producers: &BTreeSet<MachineId>) {
        let claims = self.lone_claims(roll, producers).into_iter();
        join_all(Vec::from_iter(claims.map(|(archive, runs)| self.fetch_from(archive, runs)))).await;
    }

    /// The runs that one archive alone has shown, and whose last batch it hands over. Only those batches are listed.
    pub async fn prove_lone(&self, roll: &Roll, producers: &BTreeSet<MachineId>) -> Vec<(MachineId, Run)> {
        let claims = self.lone_claims(roll, producers);
        let tip_of =
            |&(producer, run): &(MachineId, Run)| (producer, Run { start: run.end - 1, base: None, ..run });
        let fetches =
            claims.iter().map(|(&archive, runs)| self.fetch_from(archive, runs.iter().map(tip_of).collect()));
        join_all(Vec::from_iter(fetches)).await;
        claims
            .into_values()
            .flatten()
            .filter(|it| self.logs.last_unlisted(it.0, &tip_of(it).1).is_none())
            .collect()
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
            let asking = claims::ask(&*self.network, archive, producers);
            let Some(claims) = self.hedger.ask_only(archive, asking).await else { return false };
            self.fetch_from(archive, claims.runs).await && !claims.is_indexing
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
            let sources = Sources::Any { holders: &announced.holders, roll };
            match self.fetch_run(producer, &announced.run, sources).await {
                Ok(_) => {}
                Err(Unlisted::Declined) if self.logs.roster().standing(producer) != Standing::Member => {
                    return self.fetch_trusted(roll, producer).await.or_else(|| self.capped(roll, producer));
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
    async fn fetch_trusted(&self, roll: &Roll, producer: MachineId) -> Option<Missed> {
        let (roster, mut unlisted) = (self.logs.roster(), Vec::new());
        for tip in roster.trusted(producer)?.into_iter().rev().filter(|tip| tip.start < tip.end) {
            let run = Run { start: tip.start, end: tip.end, base: None, tip: tip.id };
            // However it ends, what it leaves unlisted is told of.
            _ = self.fetch_run(producer, &run, Sources::Any { holders: &[], roll }).await;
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
            let query = Query::Batches { producer, run: *run, positions: positions.clone() };
            let found = match sources {
                Sources::Claimer(archive) if useless.contains(&archive) => None,
                Sources::Claimer(archive) => {
                    let reply = self.hedger.ask_only(archive, self.network.ask(archive, query)).await;
                    reply.and_then(batches_in).map(|batches| (archive, batches))
                }
                Sources::Any { holders, roll } => {
                    let last = BatchRef { producer, first: positions.end - 1, count: 1, id: run.tip };
                    // If archives keep shares, few have these batches, and those that signed for them may have left.
                    let is_claimed_by = |archive| {
                        self.network
                            .claimed(archive, producer)
                            .iter()
                            .any(|it| it.positions().contains(&last.first))
                    };
                    let archives = Vec::from_iter(self.network.roster().archives().map(|it| it.id));
                    let likely = Vec::from_iter(
                        archives.into_iter().filter(|&it| holders.contains(&it) || is_claimed_by(it)),
                    );
                    let is_best = |it| holders.contains(&it) && roll.answered.contains(&it);
                    let rank =
                        |it: &MachineId| (!likely.contains(it), !is_best(*it), !roll.answered.contains(it));
                    self.await_batches(&last, || self.ask_each_once(&query, &useless, rank)).await.ok()
                }
            };
            let Some((source, batches)) = found else {
                return Ok(self.logs.last_unlisted(producer, run).is_none());
            };
            let logs = self.logs.clone();
            let is_sound = blocking(move || list_batches(&*logs, producer, batches)).await?;
            let is_stuck =
                self.logs.last_unlisted(producer, run).is_some_and(|left| left.end >= positions.end);
            if !is_sound || is_stuck {
                useless.insert(source);
            } else {
                self.replies.fetch_add(1, Relaxed);
            }
        }
        Ok(true)
    }

    /// Asks for batches of the run that ends at `last`, and lists none of them.
    pub async fn ask_for(
        &self,
        last: &BatchRef,
        query: &Query,
        useless: &BTreeSet<MachineId>,
    ) -> Result<(MachineId, Vec<Bytes>), Unanswered> {
        let best = self.network.sources(Some(last));
        let rank = |archive: &MachineId| best.iter().position(|it| it == archive).unwrap_or(usize::MAX);
        self.await_batches(last, || self.ask_each_once(query, useless, rank)).await
    }

    /// Batches lie in an archive's bucket as their bodies do, and are waited for as long. `last` is at the last position wanted.
    async fn await_batches<F: Future<Output = Heard>>(
        &self,
        last: &BatchRef,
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

    /// Asks the archives in order of `rank`, but for the `useless`, until one gives batches.
    async fn ask_each_once<K: Ord>(
        &self,
        query: &Query,
        useless: &BTreeSet<MachineId>,
        rank: impl Fn(&MachineId) -> K,
    ) -> Heard {
        let (tried, mut heard, mut put_off) = (Mutex::new(useless.clone()), Heard::Nothing, Vec::new());
        let untried = || {
            let mut reach = self.network.reach();
            reach.retain(|(archive, _)| !tried.lock().contains(archive));
            reach
        };
        let in_reach = || {
            let mut archives =
                Vec::from_iter(untried().into_iter().filter(|it| it.1.can_be_asked()).map(|it| it.0));
            archives.sort_by_cached_key(&rank);
            archives
        };
        loop {
            let ask = |archive| {
                tried.lock().insert(archive);
                let reply = self.network.ask(archive, query.clone());
                async move { Some((archive, reply.await?)) }
            };
            let judge = |(archive, reply)| {
                put_off.extend(matches!(reply, Reply::Behind).then_some(archive));
                let Some(batches) = batches_in(reply) else {
                    heard = Heard::PutOff(put_off.clone());
                    return Verdict::Lacking;
                };
                heard = Heard::Batches(archive, batches);
                Verdict::Enough
            };
            let is_found = self.hedger.ask_among(0, in_reach, ask, judge).await;
            // A roll call ends at the first answers, so the only holders may still be connecting.
            let is_coming =
                |reach: Reach| reach.can_be_asked() || matches!(reach, Reach::Expected | Reach::Unheard);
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
