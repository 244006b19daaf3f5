//! Capsules' seeds: fetched when they are needed, and kept briefly, in memory only.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use blindmesh_seal::{Batch, BatchRef, Capsule, CapsuleId, MachineId, MeshId, Note};
use blindmesh_sync::limits::QUERY_CAPSULES;
use blindmesh_sync::{Keyed, Query, Reply};
use blindmesh_unseal::{RecoveryKey, Seed};
use futures_util::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep};

use crate::fetch::coalesce::{self, Coalescer};
use crate::fetch::hedge::{Hedger, Sources, Verdict};
use crate::keys::guest::Patience;
use crate::keys::{Keyring, Shut};
use crate::pins::Locker;
use crate::tasks::blocking;
use crate::{KeyStore, Network};

/// Long enough to serve a burst of reads. A laptop that is stolen asleep holds no more than that.
pub(crate) const SEED_LIFETIME: Duration = Duration::from_secs(30);
/// A read of the largest fleet opens one for each gateway to find its names, and then needs it again for the bytes.
const MAX_CACHED_SEEDS: usize = 24_576;

/// A fetch has no more than this many on their way.
const CAPSULES_AT_ONCE: usize = 4 * QUERY_CAPSULES;
/// If archives keep shares, a query is about one producer, and so mostly about one capsule.
const QUERIES_AT_ONCE: usize = 48;
const HANDOUT_POLL: Duration = Duration::from_millis(250);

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
    /// Each that was seen, open or shut.
    seen: Vec<Capsule>,
}

impl Seeds {
    pub fn insert(&mut self, seed: Arc<Seed>) {
        self.opened.insert(seed.capsule(), Ok(seed));
    }

    pub fn len(&self) -> usize {
        self.opened.len()
    }

    pub fn get(&self, capsule: CapsuleId) -> Option<&Seed> {
        self.opened.get(&capsule)?.as_deref().ok()
    }

    /// The seeds of the batch's capsule and of its cover, if all that it needs are here.
    pub fn of(&self, batch: &Batch) -> Option<(&Seed, Option<&Seed>)> {
        let seed = self.get(batch.capsule())?;
        match batch.cover() {
            Some(cover) => Some((seed, Some(self.get(cover)?))),
            None => Some((seed, None)),
        }
    }

    /// Why a capsule of the batch stayed shut, if one was fetched and did.
    pub fn shut(&self, batch: &Batch) -> Option<Shut> {
        batch.capsules().find_map(|capsule| self.opened.get(&capsule)?.as_ref().err().copied())
    }
}

/// The capsules that a fetch still lacks, and how many archives have shown each to be beyond our keys.
type Wanted = BTreeMap<CapsuleId, usize>;

/// Opens capsules.
pub(crate) struct Capsules {
    network: Arc<dyn Network>,
    keys: Arc<dyn KeyStore>,
    hedger: Arc<Hedger>,
    keyring: Arc<Keyring>,
    locker: Arc<Locker>,
    /// Each with when it was opened.
    cache: Mutex<BTreeMap<CapsuleId, (Arc<Seed>, Instant)>>,
    /// The batches whose seeds reads are waiting for.
    wanted: Coalescer<Batch, Arc<Seeds>>,
    patience: Patience,
}

impl Capsules {
    pub fn new(
        host: &Arc<impl Network + KeyStore>,
        hedger: Arc<Hedger>,
        keyring: Arc<Keyring>,
        locker: Arc<Locker>,
    ) -> Self {
        let (network, keys) = (host.clone(), host.clone());
        let (cache, wanted, patience) = Default::default();
        Self { network, keys, hedger, keyring, locker, cache, wanted, patience }
    }

    /// Fetches what reads are waiting for, and wipes seeds as they expire, even if nothing more is read.
    pub async fn run(self: &Arc<Self>) {
        let fetch = |batches: Vec<Batch>| {
            let this = self.clone();
            async move { Arc::new(this.seeds_for(&batches, Effort::Thorough).await) }
        };
        let wipe = async {
            loop {
                sleep(SEED_LIFETIME / 6).await;
                self.cache.lock().retain(|_, (_, since)| since.elapsed() < SEED_LIFETIME);
            }
        };
        tokio::join!(self.wanted.serve_together(|_| coalesce::PAUSE, |_, _| true, fetch), wipe);
    }

    pub fn can_fetch(&self) -> bool {
        self.network.is_online()
    }

    /// The seeds that these batches need, as far as they are to be had now.
    pub async fn seeds_for(&self, batches: &[Batch], effort: Effort<'_>) -> Seeds {
        let (mut cached, missing) = self.cached_seeds(batches);
        let mut seeds = self.open_afresh(missing.clone(), effort).await;
        if matches!(effort, Effort::Thorough) {
            self.await_handouts(missing, &mut seeds).await;
        }
        self.patience.note_opened(|capsule| seeds.get(capsule).is_some());
        seeds.opened.append(&mut cached.opened);
        seeds
    }

    /// A capsule reaches the archives a moment before a running laptop has handed out its seed.
    async fn await_handouts(&self, mut capsules: BTreeMap<CapsuleId, BatchRef>, seeds: &mut Seeds) {
        loop {
            capsules.retain(|&id, batch| {
                matches!(seeds.opened.get(&id), Some(Err(Shut::NoHandout)))
                    && self.patience.waits_for(batch.producer, id)
            });
            if capsules.is_empty() {
                return;
            }
            sleep(HANDOUT_POLL).await;
            let mut more = self.open_afresh(capsules.clone(), Effort::Thorough).await;
            seeds.opened.append(&mut more.opened);
            seeds.openers.append(&mut more.openers);
        }
    }

    /// The same for one batch of a read, whose neighbours' are fetched along with it.
    pub async fn seeds_of(&self, batch: &Batch) -> Arc<Seeds> {
        match self.cached_seeds(std::slice::from_ref(batch)) {
            (cached, missing) if missing.is_empty() => Arc::new(cached),
            _ => self.wanted.ask(batch.clone()).await.unwrap_or_default(),
        }
    }

    /// The seeds that are in memory, and the capsules of the rest.
    fn cached_seeds(&self, batches: &[Batch]) -> (Seeds, BTreeMap<CapsuleId, BatchRef>) {
        let (mut cached, mut missing, cache) = (Seeds::default(), BTreeMap::new(), self.cache.lock());
        for (id, batch) in capsules_of(batches) {
            if let Some((seed, _)) = cache.get(&id) {
                cached.insert(seed.clone());
            } else {
                missing.insert(id, batch);
            }
        }
        (cached, missing)
    }

    /// The archives' copies of those of these capsules that open.
    pub async fn copies_of(&self, ids: &[CapsuleId]) -> Vec<Capsule> {
        let (mesh, mut copies) = (self.network.roster().mesh(), Vec::new());
        for lot in ids.chunks(QUERY_CAPSULES).take_while(|_| self.can_fetch()) {
            let seeds = self.fetch_from(|| self.network.sources(None), lot.to_vec(), Effort::Hurried).await;
            copies.extend(seeds.openers.values().filter_map(|keyed| Some(parse_keyed(mesh, keyed)?.0)));
        }
        copies
    }

    /// Opens capsules from what a pin has kept, or else from what archives send.
    pub async fn open_afresh(
        &self,
        mut capsules: BTreeMap<CapsuleId, BatchRef>,
        effort: Effort<'_>,
    ) -> Seeds {
        let (mut seeds, kept) =
            (Seeds::default(), self.locker.capsules(capsules.keys().copied().collect()).await);
        if !kept.is_empty() {
            self.keyring.refresh();
            let mut wanted = kept.keys().map(|capsule| (*capsule, 0)).collect();
            self.open_capsules(kept.into_values().collect(), effort, &mut wanted, &mut seeds);
            capsules.retain(|capsule, _| seeds.get(*capsule).is_none());
        }
        // If archives keep shares, each producer has holders of its own.
        let keep_shares = self.network.roster().copies().is_some();
        let holders = |(_, batch): &(CapsuleId, BatchRef)| keep_shares.then_some(batch.producer);
        let mut missing = Vec::from_iter(capsules.clone());
        missing.sort_by_key(holders);
        let room = &Semaphore::new(CAPSULES_AT_ONCE);
        let fetch = |lot: &'_ [(CapsuleId, BatchRef)]| {
            let archives =
                |next: Option<CapsuleId>| Sources::of(&*self.network, next.and_then(|it| capsules.get(&it)));
            let lot = Vec::from_iter(lot.iter().map(|(capsule, _)| *capsule));
            async move {
                let _room = room.acquire_many(u32::try_from(lot.len()).expect("a lot is short")).await;
                self.fetch_from_holders(archives, lot, effort).await
            }
        };
        let by_holders = missing.chunk_by(|a, b| holders(a) == holders(b));
        let fetches: Vec<_> = by_holders.flat_map(|all| all.chunks(QUERY_CAPSULES)).map(fetch).collect();
        let mut fetched = stream::iter(fetches).buffer_unordered(QUERIES_AT_ONCE);
        while let Some(mut more) = fetched.next().await {
            seeds.opened.append(&mut more.opened);
            seeds.openers.append(&mut more.openers);
            seeds.seen.append(&mut more.seen);
        }
        self.keep(&mut seeds).await;
        seeds
    }

    /// Opens those of a batch's capsules that came with it.
    pub async fn take_in(&self, batch: &Batch, found: Vec<Keyed>) {
        let (mut seeds, missing) = (Seeds::default(), self.cached_seeds(std::slice::from_ref(batch)).1);
        if !missing.is_empty() {
            self.keyring.refresh();
            let mut wanted = missing.into_keys().map(|capsule| (capsule, 0)).collect();
            self.open_capsules(found, Effort::Thorough, &mut wanted, &mut seeds);
            self.keep(&mut seeds).await;
        }
    }

    async fn keep(&self, seeds: &mut Seeds) {
        // A batch that a read has listed came without its capsule, whose header says which lives came before.
        let (keys, seen) = (self.keys.clone(), std::mem::take(&mut seeds.seen));
        if !seen.is_empty() {
            blocking(move || seen.iter().for_each(|capsule| keys.keep_without_seal(capsule))).await;
        }
        let mut cache = self.cache.lock();
        for seed in seeds.opened.values().flatten() {
            if cache.len() >= MAX_CACHED_SEEDS {
                // Ids are hashes, so this is as good as one at random.
                cache.pop_first();
            }
            cache.entry(seed.capsule()).or_insert((seed.clone(), Instant::now()));
        }
    }

    /// Asks for at most [`QUERY_CAPSULES`], and leaves the cache alone. A capsule whose past the roster
    /// lacks is left shut.
    pub async fn fetch_from(
        &self,
        archives: impl Fn() -> Vec<MachineId>,
        capsules: Vec<CapsuleId>,
        effort: Effort<'_>,
    ) -> Seeds {
        self.fetch_from_holders(|_| archives().into(), capsules, effort).await
    }

    /// The same, where `holders_of` ranks the archives for a capsule that is still wanted.
    async fn fetch_from_holders(
        &self,
        holders_of: impl Fn(Option<CapsuleId>) -> Sources,
        capsules: Vec<CapsuleId>,
        effort: Effort<'_>,
    ) -> Seeds {
        self.keyring.refresh();
        let wanted: Mutex<Wanted> = Mutex::new(capsules.into_iter().map(|capsule| (capsule, 0)).collect());
        let mut seeds = Seeds::default();
        let archives = || {
            let next = wanted.lock().keys().last().copied();
            holders_of(next)
        };
        let ask = |archive| {
            let ids = wanted.lock().keys().copied().collect();
            let query = if self.keyring.is_a_guests() {
                Query::Handouts(self.keys.id(), ids)
            } else {
                Query::Capsules(ids)
            };
            self.network.ask(archive, query)
        };
        let judge = |reply| match reply {
            Reply::Capsules(found) => self.open_capsules(found, effort, &mut wanted.lock(), &mut seeds),
            _ => Verdict::Lacking,
        };
        let limit = match effort {
            Effort::Hurried => self.hedger.timeout(HURRIED_QUERIES),
            Effort::Thorough | Effort::Recovering(_) => Duration::MAX,
        };
        // Whatever has been opened by then is kept either way.
        self.hedger
            .while_arriving(&archives().ranked, limit, self.hedger.ask_among(0, archives, ask, judge))
            .await;
        seeds
    }

    fn open_capsules(
        &self,
        found: Vec<Keyed>,
        effort: Effort<'_>,
        wanted: &mut Wanted,
        seeds: &mut Seeds,
    ) -> Verdict {
        let roster = self.network.roster();
        let mut seen = BTreeSet::new();
        for keyed in found {
            let Some((capsule, rewraps)) = parse_keyed(roster.mesh(), &keyed) else { return Verdict::False };
            // One archive is one witness, however often it sends a capsule.
            let id = capsule.id();
            let is_repeat = !seen.insert(id);
            if is_repeat {
                continue;
            }
            let Some(witnesses) = wanted.get_mut(&id).filter(|_| roster.can_judge(&capsule)) else {
                continue;
            };
            let opened = match effort {
                Effort::Recovering(recovery) => recovery.open_capsule(&capsule).or(Err(Shut::Garbage)),
                _ if self.keyring.is_a_guests() => {
                    self.keyring.open_handout(&capsule, keyed.handout.as_ref().map(|it| &it[..]))
                }
                _ => self.keyring.open(&capsule, &rewraps),
            };
            // An archive cannot tell garbage from a rewrap, and the next may have kept the seal.
            *witnesses += usize::from(matches!(opened, Err(Shut::NoKey)));
            if opened.is_ok() || *witnesses >= ENOUGH_WITNESSES {
                wanted.remove(&id);
            }
            if opened.is_ok() {
                seeds.openers.insert(id, keyed);
            }
            seeds.opened.insert(id, opened.map(Arc::new));
            seeds.seen.push(capsule);
        }
        if wanted.is_empty() { Verdict::Enough } else { Verdict::Lacking }
    }
}

/// The capsules that some batches need, each with one of its batches.
pub(crate) fn capsules_of<'a>(batches: impl IntoIterator<Item = &'a Batch>) -> BTreeMap<CapsuleId, BatchRef> {
    batches.into_iter().flat_map(|batch| batch.capsules().map(|id| (id, batch.reference()))).collect()
}

/// A rewrap's signature is not checked: the capsule's commitment says all that matters about it.
pub(crate) fn parse_keyed(mesh: MeshId, keyed: &Keyed) -> Option<(Capsule, Vec<Note>)> {
    let capsule = Capsule::parse(mesh, keyed.capsule.clone()).ok()?;
    let rewraps = keyed.notes().map(|bytes| Note::parse_trusted(mesh, bytes).ok());
    Some((capsule, rewraps.collect::<Option<_>>()?))
}
