//! Capsules' seeds: fetched when they are needed, and kept briefly, in memory only.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use blindmesh_seal::{Batch, BatchRef, Capsule, CapsuleId, MachineId, MeshId, Note};
use blindmesh_sync::limits::QUERY_CAPSULES;
use blindmesh_sync::{Keyed, Query, Reply};
use blindmesh_unseal::{RecoveryKey, Seed};
use futures_util::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use crate::Reader;
use crate::canvass::Verdict;
use crate::gather::{Asked, Gatherer};
use crate::keys::Shut;

/// Long enough to serve a burst of reads. A laptop that is stolen asleep holds no more than that.
const SEED_LIFETIME: Duration = Duration::from_secs(30);
const MAX_CACHED_SEEDS: usize = 4096;

const PARALLEL_QUERIES: usize = 4;

/// A hurried fetch ends once it has had time to pass over a few silent archives.
const HURRIED_QUERIES: u32 = 15;

/// Two archives may lie. Once one more has shown a capsule to be beyond our keys, the rest would too.
const ENOUGH_WITNESSES: usize = 3;

/// How hard to try for a capsule that the first archives do not produce.
#[derive(Clone, Copy)]
pub(crate) enum Effort<'a> {
    /// Others are waiting behind this fetch, and there will be another.
    Hurried,
    /// Until every archive has answered or timed out.
    Thorough,
    /// The same, and by the recovery seal.
    Recovering(&'a RecoveryKey),
}

/// What was learned about some capsules. One that no archive produced is absent.
#[derive(Default)]
pub(crate) struct Seeds {
    opened: BTreeMap<CapsuleId, Result<Arc<Seed>, Shut>>,
    /// What each was opened from, unless its seed was in memory.
    pub openers: BTreeMap<CapsuleId, Keyed>,
}

impl Seeds {
    pub fn get(&self, capsule: CapsuleId) -> Option<&Seed> {
        self.opened.get(&capsule)?.as_deref().ok()
    }

    /// The seeds of the batch's capsule and of its cover, if all that it needs are here.
    pub fn of(&self, batch: &Batch) -> Option<(&Seed, Option<&Seed>)> {
        let cover = batch.cover().map_or(Some(None), |cover| self.get(cover).map(Some))?;
        Some((self.get(batch.capsule())?, cover))
    }

    /// Why a capsule of the batch stayed shut, if one was fetched and did.
    pub fn shut(&self, batch: &Batch) -> Option<Shut> {
        batch.capsules().find_map(|capsule| self.opened.get(&capsule)?.as_ref().err().copied())
    }
}

#[derive(Default)]
pub(crate) struct SeedCache {
    seeds: BTreeMap<CapsuleId, Arc<Seed>>,
    oldest_first: VecDeque<(Instant, CapsuleId)>,
}

impl SeedCache {
    fn insert(&mut self, seed: Arc<Seed>) {
        let capsule = seed.capsule();
        if self.seeds.insert(capsule, seed).is_none() {
            self.oldest_first.push_back((Instant::now(), capsule));
        }
        self.expire();
    }

    fn expire(&mut self) {
        while let Some(&(since, capsule)) = self.oldest_first.front()
            && (since.elapsed() >= SEED_LIFETIME || self.seeds.len() > MAX_CACHED_SEEDS)
        {
            self.oldest_first.pop_front();
            self.seeds.remove(&capsule);
        }
    }
}

/// The batches whose seeds reads are waiting for.
pub(crate) type WantedSeeds = Gatherer<Batch, Arc<Seeds>>;

/// The capsules that a fetch still lacks, and how many archives have shown each to be beyond our keys.
type Wanted = BTreeMap<CapsuleId, usize>;

impl Reader {
    /// The seeds that these batches need, as far as they are to be had now.
    pub(crate) async fn seeds_for(&self, batches: &[Batch], effort: Effort<'_>) -> Seeds {
        let (mut cached, missing) = self.cached_seeds(batches);
        let mut seeds = self.open_afresh(missing, effort).await;
        seeds.opened.append(&mut cached.opened);
        seeds
    }

    /// The same for one batch of a read, whose neighbours' are fetched along with it.
    pub(crate) async fn seeds_of(&self, batch: &Batch) -> Arc<Seeds> {
        match self.cached_seeds(std::slice::from_ref(batch)) {
            (cached, missing) if missing.is_empty() => Arc::new(cached),
            _ => self.0.wanted_seeds.ask(batch.clone()).await.unwrap_or_default(),
        }
    }

    pub(crate) async fn fetch_wanted_seeds(&self) {
        let fetch = |lot: Vec<Asked<Batch, Arc<Seeds>>>| {
            let (reader, (batches, answers)): (_, (Vec<_>, Vec<_>)) = (self.clone(), lot.into_iter().unzip());
            async move {
                let seeds = Arc::new(reader.seeds_for(&batches, Effort::Thorough).await);
                answers.into_iter().for_each(|answer| drop(answer.send(seeds.clone())));
            }
        };
        self.0.wanted_seeds.serve(|lot| vec![fetch(lot)]).await;
    }

    /// The seeds that are in memory, and the capsules of the rest.
    fn cached_seeds(&self, batches: &[Batch]) -> (Seeds, BTreeMap<CapsuleId, BatchRef>) {
        let (mut cached, mut missing, cache) = (Seeds::default(), capsules_of(batches), self.0.seeds.lock());
        missing.retain(|id, _| {
            cache.seeds.get(id).map(|seed| cached.opened.insert(*id, Ok(seed.clone()))).is_none()
        });
        (cached, missing)
    }

    /// Opens capsules from what a pin has kept, or else from what archives send.
    pub(crate) async fn open_afresh(
        &self,
        mut capsules: BTreeMap<CapsuleId, BatchRef>,
        effort: Effort<'_>,
    ) -> Seeds {
        let (mut seeds, kept) =
            (Seeds::default(), self.kept_capsules(capsules.keys().copied().collect()).await);
        if !kept.is_empty() {
            self.refresh_keyring();
            let mut wanted = kept.keys().map(|capsule| (*capsule, 0)).collect();
            self.open_capsules(kept.into_values().collect(), effort, &mut wanted, &mut seeds);
            capsules.retain(|capsule, _| seeds.get(*capsule).is_none());
        }
        let missing = Vec::from_iter(capsules);
        let fetches: Vec<_> =
            missing.chunks(QUERY_CAPSULES).map(|chunk| self.fetch_seeds(chunk, effort)).collect();
        let mut fetched = stream::iter(fetches).buffer_unordered(PARALLEL_QUERIES);
        while let Some(mut more) = fetched.next().await {
            seeds.opened.append(&mut more.opened);
            seeds.openers.append(&mut more.openers);
        }
        seeds.opened.values().flatten().for_each(|seed| self.0.seeds.lock().insert(seed.clone()));
        seeds
    }

    async fn fetch_seeds(&self, capsules: &[(CapsuleId, BatchRef)], effort: Effort<'_>) -> Seeds {
        let newest = capsules.last().map(|(_, batch)| batch);
        let archives = self.0.host.sources(newest);
        self.fetch_seeds_from(archives, capsules.iter().map(|(capsule, _)| *capsule), effort).await
    }

    /// Asks for at most [`QUERY_CAPSULES`], and leaves the cache alone. A capsule whose past the roster
    /// lacks is left shut.
    pub(crate) async fn fetch_seeds_from(
        &self,
        archives: Vec<MachineId>,
        capsules: impl Iterator<Item = CapsuleId>,
        effort: Effort<'_>,
    ) -> Seeds {
        self.refresh_keyring();
        let wanted: Mutex<Wanted> = Mutex::new(capsules.map(|capsule| (capsule, 0)).collect());
        let mut seeds = Seeds::default();
        let ask =
            |archive| self.0.host.ask(archive, Query::Capsules(wanted.lock().keys().copied().collect()));
        let judge = |reply| match reply {
            Reply::Capsules(found) => self.open_capsules(found, effort, &mut wanted.lock(), &mut seeds),
            _ => Verdict::Lacking,
        };
        let patience = match effort {
            Effort::Hurried => self.0.canvasser.timeout(HURRIED_QUERIES),
            Effort::Thorough | Effort::Recovering(_) => Duration::MAX,
        };
        // Whatever has been opened by then is kept either way.
        let _ = timeout(patience, self.0.canvasser.canvass(archives, ask, judge)).await;
        seeds
    }

    fn open_capsules(
        &self,
        found: Vec<Keyed>,
        effort: Effort<'_>,
        wanted: &mut Wanted,
        seeds: &mut Seeds,
    ) -> Verdict {
        let parsed = found
            .into_iter()
            .map(|keyed| parse_keyed(self.0.mesh, keyed.clone()).map(|(id, parsed)| (id, (parsed, keyed))));
        let Some(parsed) = parsed.collect::<Option<BTreeMap<_, _>>>() else { return Verdict::False };
        let roster = self.0.host.roster();
        for (id, ((capsule, rewraps), keyed)) in parsed {
            let Some(witnesses) = wanted.get_mut(&id).filter(|_| roster.knows(capsule.heads())) else {
                continue;
            };
            let opened = match effort {
                Effort::Recovering(recovery) => recovery.open_capsule(&capsule).or(Err(Shut::Garbage)),
                _ => self.0.keyring.open(&capsule, &rewraps),
            };
            // An archive cannot tell garbage from a rewrap, and the next may have kept the seal.
            *witnesses += usize::from(matches!(opened, Err(Shut::NoKey)));
            if opened.is_ok() || *witnesses >= ENOUGH_WITNESSES {
                wanted.remove(&id);
            }
            seeds.openers.extend(opened.is_ok().then_some((id, keyed)));
            seeds.opened.insert(id, opened.map(Arc::new));
        }
        if wanted.is_empty() { Verdict::Enough } else { Verdict::Lacking }
    }

    /// Wipes seeds as they expire, even if nothing more is read.
    pub(crate) async fn forget_seeds(&self) {
        loop {
            sleep(SEED_LIFETIME / 6).await;
            self.0.seeds.lock().expire();
        }
    }
}

/// The capsules that some batches need, each with one of its batches.
pub(crate) fn capsules_of<'a>(batches: impl IntoIterator<Item = &'a Batch>) -> BTreeMap<CapsuleId, BatchRef> {
    batches.into_iter().flat_map(|batch| batch.capsules().map(|id| (id, batch.reference()))).collect()
}

/// A rewrap's signature is not checked: the capsule's commitment says all that matters about it.
fn parse_keyed(mesh: MeshId, keyed: Keyed) -> Option<(CapsuleId, (Capsule, Vec<Note>))> {
    let capsule = Capsule::parse(mesh, keyed.capsule).ok()?;
    let rewraps = keyed.rewraps.into_iter().map(|bytes| Note::parse_trusted(mesh, bytes).ok());
    Some((capsule.id(), (capsule, rewraps.collect::<Option<_>>()?)))
}
