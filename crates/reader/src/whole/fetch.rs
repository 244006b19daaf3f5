//! Fetching the batches of announced runs that this node does not list, ahead of the follower.
//!
//! The follower works forwards, and this backwards, so little comes twice. Only the batches come, which have
//! the names, and not the bodies. A read cannot just wait for the follower, which may fetch nothing of other stations.

use std::collections::{BTreeMap, BTreeSet};
use std::future::ready;
use std::sync::Arc;

use blindmesh_roster::Standing;
use blindmesh_seal::{Batch, MachineId};
use blindmesh_store::Run;
use blindmesh_sync::{Query, Reach, Reply, Roll, Unlisted};
use bytes::Bytes;
use futures_util::stream::FuturesUnordered;
use futures_util::{Stream, StreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::OwnedMutexGuard;
use tokio::time::sleep;

use super::Absence;
use super::claims::{self, POLL_INTERVAL};
use crate::hedge::{Hedger, Verdict};
use crate::tasks::blocking;
use crate::{Logs, Network};

const PRODUCERS_AT_ONCE: usize = 16;

pub(super) struct Fetcher {
    network: Arc<dyn Network>,
    logs: Arc<dyn Logs>,
    hedger: Arc<Hedger>,
    turns: Turns,
    /// Apart, so that an archive which claims what it never hands over holds up no read of what is announced.
    turns_at_claims: Turns,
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
        Self { network, logs, hedger, turns: Turns::default(), turns_at_claims: Turns::default() }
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
            for (producer, run) in claims.runs.iter().rev() {
                if self.logs.last_unlisted(*producer, run).is_some() {
                    let _turn = self.turns_at_claims.take(*producer).await;
                    // An archive that does not hand over one thing that it claims is not given time for each.
                    if matches!(self.fetch_run(*producer, run, Sources::Claimer(archive)).await, Ok(false)) {
                        return false;
                    }
                }
            }
            !claims.is_indexing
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
            let Some((source, batches)) = self.ask_for_batches(sources, &useless, query).await else {
                return Ok(self.logs.last_unlisted(producer, run).is_none());
            };
            let logs = self.logs.clone();
            let is_sound = blocking(move || list_batches(&*logs, producer, batches)).await?;
            let is_stuck =
                self.logs.last_unlisted(producer, run).is_some_and(|left| left.end >= positions.end);
            if !is_sound || is_stuck {
                useless.insert(source);
            }
        }
        Ok(true)
    }

    async fn ask_for_batches(
        &self,
        sources: Sources<'_>,
        useless: &BTreeSet<MachineId>,
        query: Query,
    ) -> Option<(MachineId, Vec<Bytes>)> {
        let ask = |archive| {
            let reply = self.network.ask(archive, query.clone());
            async move { Some((archive, reply.await?)) }
        };
        let (holders, roll) = match sources {
            Sources::Claimer(archive) if useless.contains(&archive) => return None,
            Sources::Claimer(archive) => {
                return batches_in(self.hedger.ask_only(archive, ask(archive)).await?);
            }
            Sources::Any { holders, roll } => (holders, roll),
        };
        let (tried, mut found) = (Mutex::new(useless.clone()), None);
        let untried = || {
            let mut reach = self.network.reach();
            reach.retain(|(archive, _)| !tried.lock().contains(archive));
            reach
        };
        let in_reach = || {
            let mut archives =
                Vec::from_iter(untried().into_iter().filter(|it| it.1.can_be_asked()).map(|it| it.0));
            archives.sort_by_key(|it| (!holders.contains(it), !roll.answered.contains(it)));
            archives
        };
        loop {
            let ask = |archive| {
                tried.lock().insert(archive);
                ask(archive)
            };
            let judge = |reply| {
                found = batches_in(reply);
                if found.is_some() { Verdict::Enough } else { Verdict::Lacking }
            };
            if self.hedger.ask_among(0, in_reach, ask, judge).await {
                return found;
            }
            // A roll call ends at the first answers, so the only holders may still be connecting.
            let is_coming =
                |reach: Reach| reach.can_be_asked() || matches!(reach, Reach::Expected | Reach::Unheard);
            if !untried().into_iter().any(|(_, reach)| is_coming(reach)) {
                return None;
            }
            sleep(POLL_INTERVAL).await;
        }
    }
}

impl Missed {
    fn of(producer: MachineId, runs: Vec<Run>, why: Absence) -> Option<Self> {
        (!runs.is_empty()).then_some(Self { producer, runs, why })
    }
}

fn batches_in((archive, reply): (MachineId, Reply)) -> Option<(MachineId, Vec<Bytes>)> {
    match reply {
        Reply::Batches(batches) if !batches.is_empty() => Some((archive, batches)),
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
