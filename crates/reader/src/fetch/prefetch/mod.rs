//! Fetching a query's files before it asks for them.
//!
//! A database lists a folder, and then reads its small files a few at a time. Each would wait for the archives by itself. So
//! `plan` picks the files that are likely to come next, and each station's are checked, opened and fetched together, as a *lot*.
//! A lot has only files of which there is no doubt at all. Any other is read in the usual way, which tells of its doubts.

mod plan;

use std::collections::{BTreeSet, HashMap, VecDeque};
use std::ops::Range;
use std::sync::{Arc, Weak};

use blindmesh_roster::Roster;
use blindmesh_seal::{BatchId, saturating_usize};
use blindmesh_sync::Certainty;
use bytes::Bytes;
use futures_util::future::{BoxFuture, Shared, join};
use futures_util::{FutureExt, StreamExt, stream};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use self::plan::{LARGEST_BYTES, OVERHEAD_BYTES, Plan};
use crate::keys::seeds::SEED_LIFETIME;
use crate::tasks::ahead;
use crate::whole::producers_under;
use crate::{Answer, Contents, Doubts, File, Reader, Result, Stat, Step, Target, Want};

/// The oldest lots are dropped once they have more than this together.
const HELD_BYTES: u64 = 32 << 20;
/// A read waits for all of its lot, so that is kept short.
const LOT_FILES: usize = 64;

/// How new a read's answer must be.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum AsOf {
    /// It has every write that was announced before it began.
    Now,
    /// It may be the version of which its client has just been [told](Reader::note_listed), since that is what the client wants.
    Listing,
}

#[derive(Default)]
pub(crate) struct Prefetcher(Mutex<State>);

#[derive(Default)]
struct State {
    plan: Plan<Weak<Lot>>,
    /// The oldest first.
    lots: VecDeque<Arc<Lot>>,
    used_at: Option<Instant>,
}

struct Lot {
    begun_at: Instant,
    bytes: u64,
    fetched: Shared<BoxFuture<'static, Option<Arc<Fetched>>>>,
}

struct Fetched {
    /// What the archives said just before its files were opened.
    heard: Heard,
    files: HashMap<String, (File, Bytes)>,
}

/// All that a certain roll call says of one station. While that stays the same, so does each of its files.
struct Heard {
    roster: Arc<Roster>,
    /// The start and the tip of each run.
    runs: BTreeSet<(u64, BatchId)>,
}

impl Prefetcher {
    /// A lot is plaintext, so it lasts no longer than the seeds that opened it.
    pub async fn run(&self) {
        loop {
            sleep(SEED_LIFETIME / 6).await;
            let mut state = self.0.lock();
            state.lots.retain(|lot| lot.begun_at.elapsed() < SEED_LIFETIME);
            if state.used_at.is_some_and(|at| at.elapsed() >= SEED_LIFETIME) {
                *state = State::default();
            }
        }
    }

    /// Each lot has a hold on the reader.
    pub fn close(&self) {
        *self.0.lock() = State::default();
    }
}

impl Reader {
    /// Notes that a query has listed these files, and may now [read them](Self::read_listed).
    pub fn note_listed<'a>(&self, files: impl IntoIterator<Item = &'a Stat>) {
        let mut state = self.parts.prefetcher.0.lock();
        state.used_at = Some(Instant::now());
        files.into_iter().for_each(|file| state.plan.list(file));
    }

    /// Notes that a query has been told of one file's version, which may be later than its listing's.
    pub fn note_described(&self, file: &Stat) {
        if let Some(listed) = self.parts.prefetcher.0.lock().plan.get(&file.name) {
            listed.fingerprint = file.fingerprint;
        }
    }

    /// As [`read`](Self::read), for a query that may go on to the files that were listed after this one.
    pub async fn read_listed(
        &self,
        target: &Target,
        as_of: AsOf,
        choose: impl Fn(&File) -> Option<Range<u64>> + Sync,
    ) -> Result<Answer<(File, Option<Contents>)>> {
        let Some((file, bytes)) = self.prefetched(target, as_of).await else {
            return Box::pin(self.read(target, choose)).await;
        };
        let cut = |range: Range<u64>| bytes.slice(saturating_usize(range.start)..saturating_usize(range.end));
        let contents = choose(&file).map(|range| Contents::at_hand(cut(range)));
        Ok(Answer { value: (file, contents), doubts: Doubts::default() })
    }

    async fn prefetched(&self, target: &Target, as_of: AsOf) -> Option<(File, Bytes)> {
        let Target::Name(name) = target else { return None };
        let (lot, listed_as) = {
            let mut state = self.parts.prefetcher.0.lock();
            self.fetch_after(name, &mut state);
            let listed = state.plan.get(name)?;
            (listed.lot.as_ref()?.upgrade()?, listed.fingerprint)
        };
        let hear_again = async { if as_of == AsOf::Now { self.hear_of(name).await } else { None } };
        let (fetched, heard) = join(lot.fetched.clone(), hear_again).await;
        let Fetched { heard: then, files } = &*fetched?;
        let (file, bytes) = files.get(name)?;
        let is_the_version = match as_of {
            AsOf::Now => heard?.runs == then.runs,
            AsOf::Listing => file.stat().fingerprint == listed_as,
        };
        (is_the_version && then.roster.heads() == self.parts.store.roster().heads())
            .then(|| (file.clone(), bytes.clone()))
    }

    fn fetch_after(&self, name: &str, state: &mut State) {
        state.used_at = Some(Instant::now());
        let wanted = state.plan.read(name);
        let by_station = wanted.chunk_by(|one, next| one.0.split('/').next() == next.0.split('/').next());
        for files in by_station.flat_map(|files| files.chunks(LOT_FILES)) {
            let (reader, names) =
                (self.for_another_read(), files.iter().map(|(name, _)| name.clone()).collect());
            let lot = Arc::new(Lot {
                begun_at: Instant::now(),
                bytes: files.iter().map(|(_, size)| size + OVERHEAD_BYTES).sum(),
                fetched: ahead(async move { reader.fetch_lot(names).await.map(Arc::new) }).boxed().shared(),
            });
            for (name, _) in files {
                state.plan.get(name).expect("the plan has just named it").lot = Some(Arc::downgrade(&lot));
            }
            state.lots.push_back(lot);
            while state.lots.iter().map(|lot| lot.bytes).sum::<u64>() > HELD_BYTES && state.lots.len() > 1 {
                state.lots.pop_front();
            }
        }
    }

    /// `None` if the station's files could change while that stays the same.
    async fn hear_of(&self, name: &str) -> Option<Heard> {
        let (roster, checker) = (self.parts.store.roster(), &self.parts.checker);
        let producers = producers_under(&roster, self.parts.store.id(), name);
        let roll = checker.call_roll(&producers, self.demand()).await?;
        let is_all_announced =
            roll.certainty == Certainty::Certain && !self.parts.indexer.own().may_have(name);
        let runs = producers
            .iter()
            .flat_map(|&it| checker.runs_of(&roll, it))
            .map(|run| (run.start, run.tip))
            .collect();
        (is_all_announced && roster.archives().len() >= blindmesh_sync::limits::COPIES)
            .then_some(Heard { roster, runs })
    }

    /// The names are of one station, and in order.
    async fn fetch_lot(&self, mut names: Vec<String>) -> Option<Fetched> {
        let prefix = crate::list::common_start(names.first()?, names.last()?).to_owned();
        let heard = self.hear_of(&prefix).await?;
        let want = Want::Listing { prefix: prefix.clone(), since_ns: None };
        let (reader, doubts) = self.check_for(&prefix, &[want]).await.ok()?;
        let mut sure = Vec::new();
        while !names.is_empty() {
            let opened = reader.open_some(names.clone(), &doubts).await;
            names.drain(..opened.len());
            sure.extend(opened.into_iter().flatten().filter(|it| it.doubts.is_empty()).map(|it| it.value));
        }
        sure.retain(|file| file.stat().size <= LARGEST_BYTES);
        let whole =
            |file: File| (file.clone(), Ok((file.clone(), Vec::from_iter(Some(0..file.stat().size)))));
        let (mut steps, mut read) =
            (reader.read_many(stream::iter(sure).map(whole)), Vec::<(File, Vec<u8>)>::new());
        while let Some(step) = steps.next().await {
            match step {
                Step::Begin(file) => read.push((file, Vec::new())),
                Step::More(Ok(bytes)) => read.last_mut()?.1.extend_from_slice(&bytes),
                Step::More(Err(_)) => _ = read.pop(),
            }
        }
        let files =
            read.into_iter().map(|(file, bytes)| (file.stat().name.clone(), (file, bytes.into()))).collect();
        Some(Fetched { heard, files })
    }
}
