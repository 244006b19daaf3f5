//! Fetching the batches that archives claim and this node does not list, ahead of the follower.
//!
//! The follower works forwards, and this backwards, so little comes twice. Only the batches come, which have
//! the names, and not the bodies. A read cannot just wait for the follower, which by default fetches only what is pinned,
//! and nothing from an archive that only dials.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use blindmesh_roster::Standing;
use blindmesh_seal::{Batch, BatchRef, MachineId};
use blindmesh_store::Run;
use blindmesh_sync::limits::COPIES;
use blindmesh_sync::{Query, Reply, Unlisted};
use bytes::Bytes;
use futures_util::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use super::roll_call::{POLL_INTERVAL, Roll};
use super::{Absence, Absent, Doubt, is_offline};
use crate::hedge::{Hedger, Verdict};
use crate::ranges::{Patience, READ_TIMEOUT};
use crate::tasks::blocking;
use crate::{Logs, Network};

/// Each has one reply on its way, so they take 64 MiB at most.
const PRODUCERS_AT_ONCE: usize = 128;
const ASK_AGAIN: Duration = Duration::from_secs(1);

pub(super) struct Fetcher {
    network: Arc<dyn Network>,
    logs: Arc<dyn Logs>,
    hedger: Arc<Hedger>,
    /// A lock for each producer, so that reads which lack the same batches fetch them once.
    turns: Mutex<BTreeMap<MachineId, Arc<tokio::sync::Mutex<()>>>>,
    /// How many replies have brought batches.
    replies: AtomicU64,
}

impl Roll {
    /// The archives that claim a position of a producer's log, in a run that `counts`.
    fn claimers(
        &self,
        producer: MachineId,
        position: u64,
        counts: impl Fn(&Run) -> bool,
    ) -> BTreeSet<MachineId> {
        let runs = self.claims.get(&producer).into_iter().flatten();
        let runs = runs.filter(|(run, _)| run.positions().contains(&position) && counts(run));
        runs.flat_map(|(_, by)| by).copied().collect()
    }

    /// Whether a batch at a position, which we do not list, could have been replicated, as far as this call can tell.
    ///
    /// If it cannot, and cannot be fetched, the answer does without it rather than fail. So one archive that claims
    /// what it does not have stops no read, and nor does one that went dark with the only copy of what a gateway
    /// will send again.
    fn may_be_replicated(&self, logs: &dyn Logs, producer: MachineId, position: u64) -> bool {
        // Those that claim a batch which we do list there say nothing for another.
        let is_unlisted = |run: &Run| logs.last_unlisted(producer, run).is_some_and(|it| position < it.end);
        let mut holders = self.claimers(producer, position, is_unlisted);
        let live = holders.intersection(&self.answered).count();
        if live > 0 {
            holders.extend(&self.dark);
        }
        // The third may have been removed since.
        holders.len() >= COPIES || live >= COPIES - 1
    }
}

impl Fetcher {
    pub fn new(network: Arc<dyn Network>, logs: Arc<dyn Logs>, hedger: Arc<Hedger>) -> Self {
        Self { network, logs, hedger, turns: Mutex::default(), replies: AtomicU64::default() }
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
    pub async fn fetch_claimed(&self, mut producers: BTreeSet<MachineId>) {
        producers.retain(|&producer| !self.logs.mirrors(producer));
        let mut roll = Roll::default();
        for (archive, _) in self.network.reach().into_iter().filter(|(_, reach)| reach.can_be_asked()) {
            roll.answered.insert(archive);
            for &producer in &producers {
                for run in self.network.claimed(archive, producer) {
                    roll.claims.entry(producer).or_default().entry(run).or_default().insert(archive);
                }
            }
        }
        self.fetch_unlisted(&roll, &producers).await;
    }

    /// Returns a doubt for each producer of which something that matters could not be fetched.
    pub async fn fetch_unlisted(&self, roll: &Roll, producers: &BTreeSet<MachineId>) -> Vec<Doubt> {
        let lacking: Vec<_> =
            producers.iter().copied().filter(|&producer| self.lacks(roll, producer)).collect();
        let fetches = stream::iter(lacking).map(|producer| async move {
            tokio::select! {
                doubt = self.fetch_of(roll, producer) => doubt,
                () = self.until_listed(roll, producer) => None,
            }
        });
        fetches.buffer_unordered(PRODUCERS_AT_ONCE).collect::<Vec<_>>().await.into_iter().flatten().collect()
    }

    fn lacks(&self, roll: &Roll, producer: MachineId) -> bool {
        let mut claimed = roll.claims.get(&producer).into_iter().flat_map(BTreeMap::keys);
        claimed.any(|run| self.logs.last_unlisted(producer, run).is_some())
    }

    /// Just after a write, the follower has mostly asked for it already, and so gets there first.
    async fn until_listed(&self, roll: &Roll, producer: MachineId) {
        while self.lacks(roll, producer) {
            sleep(POLL_INTERVAL).await;
        }
    }

    async fn fetch_of(&self, roll: &Roll, producer: MachineId) -> Option<Doubt> {
        let lock = self.turns.lock().entry(producer).or_default().clone();
        let _turn = lock.lock().await;
        let (mut why, mut failed) = (Absence::Unfetched, BTreeSet::new());
        for (run, claimers) in roll.claims.get(&producer)?.iter().rev() {
            let sources = claimers.iter().filter(|id| roll.answered.contains(id) && !failed.contains(*id));
            let sources: Vec<_> = sources.copied().collect();
            match self.fetch_run(roll, producer, run, &sources).await {
                Ok(true) => {}
                Ok(false) => failed.extend(sources),
                Err(Unlisted::Declined) if self.logs.roster().standing(producer) != Standing::Member => {
                    return self.fetch_trusted(roll, producer).await.or_else(|| self.capped(roll, producer));
                }
                Err(error) => {
                    why = Absence::Unstored(error.to_string());
                    break;
                }
            }
        }
        self.still_unlisted(roll, producer, why).or_else(|| self.withheld(roll, producer))
    }

    /// An archive that alone claims something, and has not handed it over, counts as not answering.
    fn withheld(&self, roll: &Roll, producer: MachineId) -> Option<Doubt> {
        let unlisted = roll
            .claims
            .get(&producer)?
            .iter()
            .filter(|(run, _)| self.logs.last_unlisted(producer, run).is_some());
        let claimers: BTreeSet<_> =
            unlisted.flat_map(|(_, by)| by.intersection(&roll.answered)).copied().collect();
        Doubt::dark(&self.logs.roster(), claimers.into_iter())
    }

    /// Of a machine that is out, and has more than this node takes. No name would be read from the rest.
    async fn fetch_trusted(&self, roll: &Roll, producer: MachineId) -> Option<Doubt> {
        let (roster, mut unlisted) = (self.logs.roster(), Vec::new());
        for tip in roster.trusted(producer)?.into_iter().rev().filter(|tip| tip.start < tip.end) {
            let run = Run { start: tip.start, end: tip.end, base: None, tip: tip.id };
            let sources = Vec::from_iter(&roll.claimers(producer, tip.end - 1, |_| true) & &roll.answered);
            // However it ends, what it leaves unlisted is told of.
            _ = self.fetch_run(roll, producer, &run, &sources).await;
            unlisted.extend(self.logs.last_unlisted(producer, &run));
        }
        unlisted.retain(|positions| roll.may_be_replicated(&*self.logs, producer, positions.end - 1));
        Absent::doubt(&roster, producer, Absence::Unfetched, unlisted.into_iter().next(), &[])
    }

    /// A read must tell of a later version that is suspect, and cannot know what the cap has kept out.
    fn capped(&self, roll: &Roll, producer: MachineId) -> Option<Doubt> {
        let runs = roll.claims.get(&producer).filter(|_| self.logs.capped().contains(&producer))?.keys();
        let unlisted = runs
            .filter_map(|run| self.logs.last_unlisted(producer, run))
            .filter(|positions| roll.may_be_replicated(&*self.logs, producer, positions.end - 1));
        Absent::doubt(
            &self.logs.roster(),
            producer,
            Absence::Capped,
            unlisted.max_by_key(|it| it.end - it.start),
            &[],
        )
    }

    fn still_unlisted(&self, roll: &Roll, producer: MachineId, why: Absence) -> Option<Doubt> {
        let runs = roll.claims.get(&producer)?.keys();
        let mut unlisted =
            Vec::from_iter(runs.filter_map(|run| Some((run, self.logs.last_unlisted(producer, run)?))));
        unlisted.retain(|(_, positions)| {
            why != Absence::Unfetched || roll.may_be_replicated(&*self.logs, producer, positions.end - 1)
        });
        let claimed = unlisted.iter().map(|(run, positions)| run.start..positions.end).collect();
        let mut absent = Absent::new(&self.logs.roster(), producer, why).claimed_at(claimed);
        absent.add(unlisted.into_iter().map(|(_, positions)| positions).max_by_key(|it| it.end - it.start)?);
        // They may be the other side of a fork, so where they lie says nothing of when they were written.
        absent.located_in(&[]).into_doubt()
    }

    /// False if its sources do not hand all of it over.
    async fn fetch_run(
        &self,
        roll: &Roll,
        producer: MachineId,
        run: &Run,
        sources: &[MachineId],
    ) -> Result<bool, Unlisted> {
        let mut sources = sources.to_vec();
        while let Some(positions) = self.logs.last_unlisted(producer, run) {
            let Some((source, batches)) = self.await_batches(roll, &sources, producer, run, &positions).await
            else {
                sources.iter().for_each(|archive| self.hedger.penalise_as_slow(*archive));
                return Ok(self.logs.last_unlisted(producer, run).is_none());
            };
            let logs = self.logs.clone();
            let is_sound = blocking(move || list_batches(&*logs, producer, batches)).await?;
            if !is_sound
                || self.logs.last_unlisted(producer, run).is_some_and(|left| left.end >= positions.end)
            {
                sources.retain(|archive| *archive != source);
            } else {
                self.replies.fetch_add(1, Relaxed);
            }
        }
        Ok(true)
    }

    /// Batches lie in an archive's bucket as their bodies do, and are waited for as long. A lone claim may be a lie, and is not.
    async fn await_batches(
        &self,
        roll: &Roll,
        sources: &[MachineId],
        producer: MachineId,
        run: &Run,
        positions: &Range<u64>,
    ) -> Option<(MachineId, Vec<Bytes>)> {
        let query = Query::Batches { producer, run: *run, positions: positions.clone() };
        let last = BatchRef { producer, first: positions.end - 1, count: 1, id: run.tip };
        let (mut patience, mut is_coming, mut answered_at) = (Patience::new(), false, Instant::now());
        loop {
            match self.ask_for_batches(sources, &query).await {
                Heard::Batches(archive, batches) => return Some((archive, batches)),
                Heard::PutOff(archives) => {
                    answered_at = Instant::now();
                    is_coming =
                        !archives.is_empty() && roll.may_be_replicated(&*self.logs, producer, last.first);
                    if archives.into_iter().any(|archive| self.network.holds_soundly(archive, &last)) {
                        patience.on_sound_word();
                    }
                }
                // A connection that ends says nothing of the bucket, and is mostly dialled again at once.
                Heard::Nothing => {
                    is_coming &= !is_offline(&*self.network) || answered_at.elapsed() < READ_TIMEOUT
                }
            }
            if !is_coming || patience.is_spent() {
                return None;
            }
            sleep(ASK_AGAIN).await;
        }
    }

    async fn ask_for_batches(&self, sources: &[MachineId], query: &Query) -> Heard {
        let mut heard = Heard::Nothing;
        let ask = |archive| {
            let reply = self.network.ask(archive, query.clone());
            async move { Some((archive, reply.await?)) }
        };
        let mut put_off = Vec::new();
        let judge = |(archive, reply)| match reply {
            Reply::Batches(batches) if !batches.is_empty() => {
                heard = Heard::Batches(archive, batches);
                Verdict::Enough
            }
            reply => {
                put_off.extend(matches!(reply, Reply::Behind).then_some(archive));
                heard = Heard::PutOff(put_off.clone());
                Verdict::Lacking
            }
        };
        self.hedger.ask(0, sources.to_vec(), ask, judge).await;
        heard
    }
}

/// What came of asking each source once.
enum Heard {
    Batches(MachineId, Vec<Bytes>),
    /// Some answered without them. These said that they are on their way.
    PutOff(Vec<MachineId>),
    Nothing,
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
