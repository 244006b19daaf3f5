//! The one way to fetch some of a log from the archives, for reads, for the admin and for couriers.
//!
//! It chooses whom to ask, and checks that the producer has signed what comes. It needs no key and no catalog, and stores nothing.

use std::collections::BTreeSet;
use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use blindmesh_seal::{Batch, BatchRef, Head, MachineId, MeshId};
use blindmesh_store::Run;
use blindmesh_sync::limits::COPIES;
use blindmesh_sync::{Query, Reach, Reply};
use bytes::Bytes;
use futures_util::FutureExt;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::hedge::{self, Hedger, LATE, SOLE_TIMEOUT, Verdict};
use super::ranges::{Patience, READ_TIMEOUT};
use crate::Network;
use crate::tasks::blocking;
use crate::whole::{POLL_INTERVAL, is_offline};

/// The pause before an archive is asked again for batches that lie in its bucket.
const ASK_AGAIN: Duration = Duration::from_secs(1);
/// The deadline for what one archive alone says. Each so many bytes of true batches put it off by a second.
const CLAIMS_DEADLINE: Duration = Duration::from_secs(20);
const BYTES_PER_EXTRA_SECOND: u32 = 32 << 10;
/// For how long no read waits for an archive that has missed that deadline, or has talked of other things instead of answering.
const SHUNNED_FOR_DRIPPING: Duration = Duration::from_secs(120);
const SHUNNED_FOR_WITHHOLDING: Duration = Duration::from_secs(10);

/// The archives, as a source of producers' batches.
pub struct Archives {
    pub(crate) network: Arc<dyn Network>,
    pub(crate) hedger: Arc<Hedger>,
    /// The bytes of the batches that single archives have claimed, and handed over.
    pub(crate) claimed_bytes: AtomicU64,
}

/// Whom a run is asked of.
#[derive(Clone, Copy)]
pub(crate) enum Whom<'a> {
    /// Any archive, or its bucket. Those that have signed for the run or claim it come first.
    Any(&'a [MachineId], Need),
    /// The several that claim it.
    Claimers(&'a [MachineId], Need),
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

/// Why no archive gave the batches that were asked for.
pub(crate) enum Unanswered {
    /// None in reach has them.
    Lacked,
    /// They are in a bucket, which has been waited for in vain.
    PutOff,
}

impl Archives {
    /// It knows nothing yet of which are slow.
    pub fn new(network: Arc<dyn Network>) -> Self {
        let (meter, line, engine) = (network.clone(), network.clone(), network.clone());
        let hedger = Hedger::new(
            move |archive| meter.received_from(archive),
            move || line.line_delay(),
            move || engine.silences(),
        );
        Self { network, hedger: Arc::new(hedger), claimed_bytes: AtomicU64::default() }
    }

    /// Those that can be asked now.
    pub fn in_reach(&self) -> Vec<MachineId> {
        let reach = if self.network.is_online() { self.network.reach() } else { Vec::new() };
        reach.into_iter().filter(|(_, reach)| reach.can_be_asked()).map(|(archive, _)| archive).collect()
    }

    /// The batches at some positions behind a run's tip, the last first. None, if no archive that claims the tip's position gives them.
    pub async fn shown(&self, producer: MachineId, run: Run, positions: Range<u64>) -> Vec<Batch> {
        let (mut claimers, mut useless) = (self.in_reach(), BTreeSet::new());
        let has_tip = |it: &Run| it.positions().contains(&(run.end - 1));
        claimers.retain(|&archive| self.network.claimed(archive, producer).iter().any(has_tip));
        let asking =
            self.batches(producer, run, positions, Whom::Claimers(&claimers, Need::Needed), &mut useless);
        if let Ok(Ok((_, batches))) = timeout(2 * READ_TIMEOUT, asking).await { batches } else { Vec::new() }
    }

    /// What one archive gives of them. That they are on the run is its word.
    pub async fn shown_by(
        &self,
        archive: MachineId,
        producer: MachineId,
        run: Run,
        positions: Range<u64>,
    ) -> Vec<Batch> {
        let asking =
            self.network.ask(archive, Query::Batches { producer, run, positions: positions.clone() });
        let replied = timeout(READ_TIMEOUT, asking).await.ok().flatten().and_then(batches_in);
        signed(self.network.roster().mesh(), producer, &positions, replied.unwrap_or_default())
    }

    /// At least one of the batches at some positions behind a run's tip, the last first, with the archive that gave them.
    /// The `useless` are not asked, and one that lies joins them.
    pub(crate) async fn batches(
        &self,
        producer: MachineId,
        run: Run,
        positions: Range<u64>,
        whom: Whom<'_>,
        useless: &mut BTreeSet<MachineId>,
    ) -> Result<(MachineId, Vec<Batch>), Unanswered> {
        let last = at(producer, &run, positions.end - 1);
        let query = Query::Batches { producer, run, positions: positions.clone() };
        loop {
            let (archive, replied) = self.ask(&last, &query, whom, useless).await?;
            let (mesh, positions, count) = (self.network.roster().mesh(), positions.clone(), replied.len());
            let batches = blocking(move || signed(mesh, producer, &positions, replied)).await;
            useless.extend((batches.len() < count).then_some(archive));
            if !batches.is_empty() {
                return Ok((archive, batches));
            }
        }
    }

    /// The head of a run's batch at a position, on the word of any archive but one. It only saves a walk, so none is waited for.
    pub(crate) async fn head(
        &self,
        producer: MachineId,
        run: Run,
        position: u64,
        but: Option<MachineId>,
    ) -> Result<(MachineId, Head), Unanswered> {
        let (query, mut useless) = (Query::Head { producer, run, position }, BTreeSet::from_iter(but));
        let (last, mesh) = (at(producer, &run, run.end - 1), self.network.roster().mesh());
        let is_asked =
            |it: &Head| it.producer() == producer && it.reference().positions().contains(&position);
        loop {
            let (archive, mut replied) =
                self.ask(&last, &query, Whom::Any(&[], Need::Optional), &useless).await?;
            match replied.pop().and_then(|bytes| Head::verify(mesh, bytes).ok()).filter(is_asked) {
                Some(head) => return Ok((archive, head)),
                None => useless.insert(archive),
            };
        }
    }

    /// The archive that is asked first about a run's tip.
    pub(crate) fn best_for(&self, producer: MachineId, run: &Run) -> Option<MachineId> {
        self.network.sources(Some(&at(producer, run, run.end - 1))).first().copied()
    }

    /// Whether the have-lists show a run, and no two archives that answer have all of it from a position on.
    pub(crate) fn lack_two_holders(&self, producer: MachineId, run: &Run, position: u64) -> bool {
        let claimers = |first: u64| {
            let count = u32::try_from(run.end - first).unwrap_or(u32::MAX);
            self.network.claimers(&BatchRef { count, ..at(producer, run, first) })
        };
        let silences = self.network.silences();
        claimers(position).iter().filter(|it| !silences.contains_key(it)).count() < 2
            && !claimers(run.end - 1).is_empty()
    }

    async fn ask(
        &self,
        last: &BatchRef,
        query: &Query,
        whom: Whom<'_>,
        useless: &BTreeSet<MachineId>,
    ) -> Result<(MachineId, Vec<Bytes>), Unanswered> {
        let found = match whom {
            Whom::Any(holders, need) => {
                return self
                    .await_batches(last, need, || self.ask_each_once((last, holders), query, useless, need))
                    .await;
            }
            Whom::Claimers(claimers, need) => {
                let roster = self.network.roster();
                let others = roster.archives().map(|it| it.id).filter(|it| !claimers.contains(it));
                let useless = others.chain(useless.iter().copied()).collect();
                match self.ask_each_once((last, claimers), query, &useless, need).await {
                    Heard::Batches(archive, batches) => Some((archive, batches)),
                    Heard::PutOff(_) | Heard::Nothing => None,
                }
            }
            Whom::Claimer(archive, _) if useless.contains(&archive) => None,
            Whom::Claimer(archive, need) => {
                let reply = match need {
                    Need::Needed => {
                        self.hedger.ask_only(archive, self.network.ask(archive, query.clone())).await
                    }
                    Need::Optional => self.ask_unless_late(archive, query.clone()).await,
                };
                reply.and_then(batches_in).map(|batches| (archive, batches))
            }
        };
        found.ok_or(Unanswered::Lacked)
    }

    /// Ends all that a read asks of one archive at [`CLAIMS_DEADLINE`], however its bytes drip. Later steps and reads then skip it.
    pub(crate) async fn by_deadline<T>(
        &self,
        archive: MachineId,
        work: impl Future<Output = T>,
    ) -> Option<T> {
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
        self.in_reach().len() >= COPIES && !self.hedger.is_link_slow()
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
    pub(crate) async fn ask_if_prompt(&self, archive: MachineId, query: Query) -> Option<Reply> {
        let asking = self.hedger.ask_only(archive, self.network.ask(archive, query));
        self.by_deadline(archive, self.hedger.unless_late(archive, asking)).await?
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
                        && self.in_reach().is_empty() =>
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

fn batches_in(reply: Reply) -> Option<Vec<Bytes>> {
    match reply {
        Reply::Batches(batches) if !batches.is_empty() => Some(batches),
        _ => None,
    }
}

/// Stands for a run's batch at a position, where only that matters.
fn at(producer: MachineId, run: &Run, position: u64) -> BatchRef {
    BatchRef { producer, first: position, count: 1, id: run.tip }
}

/// The batches of a reply, as far as the producer has signed them and they were asked for.
fn signed(mesh: MeshId, producer: MachineId, positions: &Range<u64>, replied: Vec<Bytes>) -> Vec<Batch> {
    let is_asked =
        |it: &Batch| it.producer() == producer && it.first() < positions.end && positions.start < it.end();
    replied.into_iter().map_while(|it| Batch::verify(mesh, it).ok().filter(is_asked)).collect()
}
