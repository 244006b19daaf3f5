//! The archives, as one read's [`Source`]. No batch or sheet that is fetched here is written to the disk.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use blindmesh_roster::Roster;
use blindmesh_seal::{Batch, BatchId, BatchRef, Head, MAX_POSITION, MachineId, ObjectId};
use blindmesh_store::Run;
use blindmesh_sync::limits::{QUERY_RANGE_BYTES, QUERY_RANGES};
use blindmesh_sync::{Certainty, Roll};
use blindmesh_unseal::object_keys;
use bytes::Bytes;
use futures_util::future::{BoxFuture, join, join_all, try_join_all};
use futures_util::{FutureExt, StreamExt, stream};
use tokio::task::unconstrained;

use super::FEW_POSITIONS;
use super::source::{Labelled, NoShortcut, OpenBatch, Source, Tried};
use crate::fetch::archives::{Need, Unanswered, Whom};
use crate::fetch::cache::Cache;
use crate::fetch::object::{Located, Opened};
use crate::fetch::ranges::Ciphertext;
use crate::fetch::rebuild::Plaintext;
use crate::keys::seeds::Effort;
use crate::library::Address;
use crate::reader::Parts;
use crate::tasks::{ahead, at_once, blocking};
use crate::{Demand, Reader};

/// No sheet or repack is longer, packed or not.
const MAX_SHEET_BYTES: u64 = 4 << 20;
/// One task fetches and opens so many small objects.
const SMALL_TOGETHER: usize = 4 * QUERY_RANGES;
const LOTS_AT_ONCE: usize = 8;

/// The batches and sheets that reads have lately fetched.
#[derive(Default)]
pub(crate) struct Fetched {
    batches: Cache<BatchId, Batch>,
    /// By the tip of a run, and a position.
    heads: Cache<(BatchId, u64), Head>,
    ciphertexts: Cache<ObjectId, Bytes>,
}

pub(crate) struct Remote {
    parts: Arc<Parts>,
    roster: Arc<Roster>,
    pub roll: Arc<Roll>,
    /// What single archives claim, if the roll call was not certain.
    claimed: BTreeMap<MachineId, BTreeSet<Run>>,
    demand: Demand,
    /// The bytes of the batches and sheets that were not at hand.
    pub fetched_bytes: AtomicU64,
}

impl Remote {
    /// `roll` was called for these producers.
    pub async fn new(reader: &Reader, roll: Arc<Roll>, producers: &BTreeSet<MachineId>) -> Self {
        let claimed = reader.parts.checker.claims_that_count(&roll, producers).await;
        Self {
            claimed,
            parts: reader.parts.clone(),
            roster: reader.parts.store.roster(),
            roll,
            demand: reader.demand(),
            fetched_bytes: AtomicU64::default(),
        }
    }

    /// The runs that a read must account for: those that are announced, that two archives claim, or that are listed here.
    pub fn runs_of(&self, producer: MachineId) -> Vec<Run> {
        self.runs_by(&self.roll, producer)
    }

    /// The same without those that are only announced. They go round batches that every archive has lost.
    pub fn held_runs_of(&self, producer: MachineId) -> Vec<Run> {
        self.runs_by(&Roll::default(), producer)
    }

    fn runs_by(&self, roll: &Roll, producer: MachineId) -> Vec<Run> {
        let mut runs = self.parts.checker.runs_of(roll, producer);
        runs.extend(self.claimed.get(&producer).into_iter().flatten());
        runs.retain(|run| run.start < run.end && run.end <= MAX_POSITION);
        runs.sort_unstable();
        runs
    }

    pub async fn batch(&self, batch: &BatchRef) -> Tried<Batch> {
        let run = Run { start: batch.first, end: batch.end(), base: None, tip: batch.id };
        self.page(batch.producer, run).await?.into_iter().next().ok_or(NoShortcut::Unfetched)
    }

    /// The batches behind a run's tip, as far as they are in memory or listed here.
    fn at_hand(&self, producer: MachineId, run: Run) -> Vec<Batch> {
        let Parts { fetched, logs, store, .. } = &*self.parts;
        let find = |id: BatchId, end: u64| {
            let listed =
                || store.batch(logs.batches_at(producer, end - 1).iter().find(|it| it.id == id)?).ok();
            fetched.batches.get(&id).or_else(listed).filter(|it| (it.producer(), it.end()) == (producer, end))
        };
        let before = |later: &Batch| find(later.prev().filter(|_| run.start < later.first())?, later.first());
        std::iter::successors(find(run.tip, run.end), before)
            .take(blindmesh_sync::limits::QUERY_BATCHES)
            .collect()
    }

    async fn fetch_page(&self, producer: MachineId, run: Run) -> Tried<Vec<Batch>> {
        let (archives, mut useless) = (&self.parts.archives, BTreeSet::new());
        loop {
            let (whom, mut batches) = (Whom::Any(&[], Need::Needed), Vec::<Batch>::new());
            let (archive, signed) =
                archives.batches(producer, run, run.positions(), whom, &mut useless).await?;
            for batch in signed {
                let (id, end) = batches.last().map_or((Some(run.tip), run.end), |it| (it.prev(), it.first()));
                if (Some(batch.id()), batch.end()) != (id, end) {
                    break;
                }
                self.remember(&batch);
                self.fetched_bytes.fetch_add(batch.bytes().len() as u64, Relaxed);
                batches.push(batch);
            }
            if !batches.is_empty() {
                return Ok(batches);
            }
            useless.insert(archive);
        }
    }

    /// An archive can answer only if it has all from the position to the tip, and with shares none need. So this goes back in
    /// steps: through an announced piece, which three archives hold, or else through a page, whose hashes need no second witness.
    async fn fetch_head(&self, producer: MachineId, run: Run, position: u64) -> Tried<Head> {
        let mut rest = run;
        loop {
            let head = match self.head_from_two(producer, rest, position).await {
                Err(NoShortcut::Unfetched) => {
                    self.step_back(producer, Run { start: position, ..rest }).await?
                }
                head => head?,
            };
            if head.first() <= position {
                self.parts.fetched.heads.insert((run.tip, position), head.clone(), head.bytes().len());
                return Ok(head);
            }
            let tip = head.prev().ok_or(NoShortcut::Unproved("a run is shorter than was claimed"))?;
            rest = Run { end: head.first(), tip, ..rest };
        }
    }

    /// The head of a run's batch, as near to its start as one question reaches.
    async fn step_back(&self, producer: MachineId, run: Run) -> Tried<Head> {
        let announced = self.roll.announced.get(&producer).into_iter().flatten().map(|it| it.run);
        let pieces = announced.filter(|it| run.start < it.start && it.positions().contains(&(run.end - 1)));
        if let Some(start) = pieces.map(|it| it.start).min()
            && let Ok(head) = self.head_from_two(producer, Run { start, ..run }, start).await
        {
            return Ok(head);
        }
        // Where another run ends, more archives may have all the rest.
        let ends = self.runs_of(producer).into_iter().map(|it| it.end).filter(|&end| end < run.end);
        let start = ends
            .filter(|&end| run.end - end <= FEW_POSITIONS)
            .min()
            .map_or(run.start, |end| end.max(run.start));
        self.page(producer, Run { start, ..run }).await?.last().map(Batch::head).ok_or(NoShortcut::Unfetched)
    }

    /// One archive may lie. A read that is not certain has already said that it trusts those that it has heard.
    async fn head_from_two(&self, producer: MachineId, run: Run, position: u64) -> Tried<Head> {
        let is_certain = self.roll.certainty == Certainty::Certain;
        // A page is quicker than a search for a witness that is not there.
        if is_certain
            && self.is_near_a_piece(producer, &run)
            && self.parts.archives.lack_two_holders(producer, &run, position)
        {
            return Err(NoShortcut::Unfetched);
        }
        let best = self.parts.archives.best_for(producer, &run);
        let ask = |but: Option<MachineId>| self.parts.archives.head(producer, run, position, but);
        let (first, mut second) = join(ask(None), ask(best)).await;
        let (archive, head) = first?;
        if second.as_ref().map_or(true, |(other, _)| *other == archive) {
            second = ask(Some(archive)).await;
        }
        match second {
            Ok((_, same)) if same == head => Ok(head),
            Ok(_) => Err(NoShortcut::Unproved("two archives disagree on its history")),
            Err(_) if !is_certain => Ok(head),
            Err(why) => Err(why.into()),
        }
    }

    /// Whether a run's tip lies just beyond another's. If not, it may be that the have-lists have yet to come.
    fn is_near_a_piece(&self, producer: MachineId, run: &Run) -> bool {
        let is_near = |it: &Run| it.end < run.end && run.end - it.end <= FEW_POSITIONS;
        self.runs_of(producer).iter().any(is_near)
    }

    async fn ciphertext(&self, &Address { batch, index, id, size, .. }: &Address) -> Tried<Bytes> {
        if let Some(bytes) = self.parts.fetched.ciphertexts.get(&id).filter(|it| it.len() as u64 == size) {
            return Ok(bytes);
        }
        let object = Located::at(id, batch, index);
        let read = |nth: u64| {
            let start = nth * QUERY_RANGE_BYTES;
            self.parts.ranges.read(&object, size, start..size.min(start + QUERY_RANGE_BYTES), self.demand)
        };
        let bytes = Bytes::from(
            try_join_all(Vec::from_iter((0..size.div_ceil(QUERY_RANGE_BYTES)).map(read))).await?.concat(),
        );
        self.fetched_bytes.fetch_add(size, Relaxed);
        self.parts.fetched.ciphertexts.insert(id, bytes.clone(), bytes.len());
        Ok(bytes)
    }
}

impl Source for Remote {
    fn roster(&self) -> &Arc<Roster> {
        &self.roster
    }

    fn page(&self, producer: MachineId, run: Run) -> BoxFuture<'_, Tried<Vec<Batch>>> {
        Box::pin(async move {
            let at_hand = self.at_hand(producer, run);
            if at_hand.is_empty() { self.fetch_page(producer, run).await } else { Ok(at_hand) }
        })
    }

    fn head(&self, producer: MachineId, run: Run, position: u64) -> BoxFuture<'_, Tried<Head>> {
        Box::pin(async move {
            match self.parts.fetched.heads.get(&(run.tip, position)) {
                Some(head) => Ok(head),
                None => self.fetch_head(producer, run, position).await,
            }
        })
    }

    fn open(&self, batches: Vec<Batch>) -> BoxFuture<'_, Tried<Vec<OpenBatch>>> {
        Box::pin(async move {
            let (seeds, roster) =
                (self.parts.capsules.seeds_for(&batches, Effort::Thorough).await, self.roster.clone());
            let open = move |batch: Batch| {
                let (seed, cover) = seeds.of(&batch).ok_or(NoShortcut::Sealed)?;
                let keys = object_keys(&batch, seed, cover).unwrap_or_default();
                Ok(OpenBatch::new(&roster, batch, keys, seed.after()))
            };
            blocking(move || batches.into_iter().map(open).collect()).await
        })
    }

    fn load<'a>(&'a self, address: &'a Address) -> BoxFuture<'a, Tried<Bytes>> {
        Box::pin(async move {
            let unreadable = || NoShortcut::FalseSheet("it points to something that cannot be read");
            if address.size.max(address.packed.unwrap_or(0)) > MAX_SHEET_BYTES
                || address.batch.first >= MAX_POSITION
            {
                return Err(unreadable());
            }
            let object = Opened::at(self.roster.mesh(), address, self.ciphertext(address).await?);
            let bytes =
                Plaintext::read_all(object.ok_or_else(unreadable)?).await.map_err(|_| unreadable())?;
            let Some(lock) = address.lock else { return Ok(bytes) };
            let sheet =
                crate::tasks::blocking(move || crate::SheetLock::open(&lock, &bytes, MAX_SHEET_BYTES)).await;
            sheet.map(Bytes::from).ok_or_else(unreadable)
        })
    }

    fn read<'a>(
        &'a self,
        open: &'a OpenBatch,
        object: Labelled<'a>,
        range: Range<u64>,
    ) -> BoxFuture<'a, Option<Bytes>> {
        Box::pin(async move {
            self.remember(&open.batch);
            let (reader, runs) = (Reader::of(self.parts.clone()), || Ok(self.runs_of(open.batch.producer())));
            reader.demanding(self.demand).read_unlisted(self, &open.locate(object), range, runs).await.ok()
        })
    }

    fn read_small(&self, addresses: Vec<Address>) -> BoxFuture<'_, Vec<Option<Bytes>>> {
        let read_lot = |lot: Vec<Address>| {
            let (ranges, mesh) = (self.parts.ranges.clone(), self.roster.mesh());
            ahead(async move {
                let fetch = |&Address { batch, index, id, size, .. }: &Address| {
                    let (ranges, object) = (&ranges, Ciphertext { id, size, batch, index });
                    async move { ranges.fetch(object, &(0..size)).await }
                };
                // If the task had to yield after so many answers, all the others would be polled again each time.
                let fetched = unconstrained(join_all(Vec::from_iter(lot.iter().map(fetch)))).await;
                let open = move |(address, ciphertext): (Address, Option<Bytes>)| {
                    at_once(Plaintext::read_all(Opened::at(mesh, &address, ciphertext?)?)).ok()
                };
                blocking(move || Vec::from_iter(lot.into_iter().zip(fetched).map(open))).await
            })
        };
        let lots = Vec::from_iter(addresses.chunks(SMALL_TOGETHER).map(<[_]>::to_vec));
        stream::iter(lots).map(read_lot).buffered(LOTS_AT_ONCE).concat().boxed()
    }

    fn remember(&self, batch: &Batch) {
        self.parts.fetched.batches.insert(batch.id(), batch.clone(), batch.bytes().len());
    }
}

impl From<Unanswered> for NoShortcut {
    fn from(why: Unanswered) -> Self {
        match why {
            Unanswered::Lacked => Self::Unfetched,
            Unanswered::PutOff => Self::PutOff,
        }
    }
}
