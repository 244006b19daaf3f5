//! An archive in memory, from which the model test reads one station in each of the three ways.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::ops::Range;
use std::sync::Arc;

use blindmesh_roster::{Roster, Tip};
use blindmesh_seal::{
    Batch, BatchId, BatchRef, Capsule, CapsuleId, Dot, EraId, MachineId, Mark, ObjectId, ObjectKey,
    saturating_usize,
};
use blindmesh_store::Run;
use bytes::Bytes;
use futures_util::future::{BoxFuture, ready};
use parking_lot::Mutex;

use crate::catalog::labels::Digest;
use crate::content::evidence::Evidence;
use crate::excerpt::{
    Excerpt, Labelled, NoShortcut, OpenBatch, Pace, Producer, Source, Tried, excerpt_station, parts_of,
    run_of,
};
use crate::library::{Address, Check, Manifest, Press, Root, Sizes};
use crate::resolve::layout::{Layout, Lookup};
use crate::resolve::naming::Files;
use crate::resolve::{Resolved, Which, resolve};
use crate::whole::{Fate, Log, all_holes, doubts_about};
use crate::{Browse, Doubts, Entry, Result, Shortcuts, Want};

/// So small that a history of a few dozen objects has a tree of several levels.
const TINY: Sizes = Sizes { leaf_positions: 6, leaf_bytes: usize::MAX, fan_out: 2, round_positions: 20 };

/// One producer's batches, and its manifest. Each object's key is its id.
pub struct Archive {
    roster: Arc<Roster>,
    producer: MachineId,
    batches: BTreeMap<BatchId, OpenBatch>,
    bytes: HashMap<ObjectId, Vec<u8>>,
    sheets: Mutex<Vec<Bytes>>,
    root: Option<Root>,
    /// The catalog of all its batches, and the doubts about its holes.
    whole: tokio::sync::OnceCell<(Arc<Excerpt>, Doubts)>,
}

/// What a user is given.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Given {
    /// A line for each file, with its bytes if it was read.
    pub files: Vec<String>,
    /// In the user's words.
    pub warnings: BTreeSet<String>,
    /// Whether the catalog that gave it lacked any batch.
    pub has_skipped: bool,
}

/// A catalog, and the bytes of its objects.
struct Reading<'a>(&'a Archive, Arc<Excerpt>);

impl Archive {
    /// An empty one.
    pub fn new(roster: Arc<Roster>, producer: MachineId) -> Self {
        Self {
            roster,
            producer,
            batches: BTreeMap::new(),
            bytes: HashMap::new(),
            sheets: Mutex::default(),
            root: None,
            whole: Default::default(),
        }
    }

    /// Takes in a batch, with what its capsule names and its objects' bytes.
    pub fn add(&mut self, batch: Batch, after: &[Dot], bytes: impl Iterator<Item = Vec<u8>>) {
        self.whole.take();
        self.bytes.extend(batch.items().map(|item| item.id).zip(bytes));
        let keys = batch.items().map(|item| ObjectKey::from_bytes(*item.id.as_bytes())).collect();
        self.batches.insert(batch.id(), OpenBatch::new(&self.roster, batch, keys, after));
    }

    /// For an admin to sign something.
    pub fn roster_mut(&mut self) -> &mut Roster {
        self.whole.take();
        Arc::make_mut(&mut self.roster)
    }

    /// The runs that would be announced: each chain from its start to its end, through any fork.
    pub fn tips(&self) -> Vec<Tip> {
        self.runs(false).into_iter().map(|run| Tip { start: run.start, end: run.end, id: run.tip }).collect()
    }

    /// Does a librarian's round, and checks all that it has added.
    pub async fn update_manifest(&mut self) -> Result<(), String> {
        let manifest = Manifest { source: self, press: self, producer: self.producer, sizes: TINY };
        let (root, _) =
            manifest.extend(self.root.clone(), &self.runs(false)).await.map_err(|why| why.to_string())?;
        let check = Check { source: self, producer: self.producer, root: &root };
        check
            .all_beyond(self.root.as_ref())
            .await
            .map_err(|why| format!("an honest manifest fails its check: {why}"))?;
        self.root = Some(root);
        Ok(())
    }

    /// `None` if the shortcuts would not be taken.
    pub async fn give(&self, want: &Want, shortcuts: Shortcuts) -> Result<Option<Given>, String> {
        match self.try_to_give(want, shortcuts).await {
            Err(why @ (NoShortcut::Failed(_) | NoShortcut::FalseSheet(_) | NoShortcut::Unfetched)) => {
                Err(why.to_string())
            }
            given => Ok(given.ok()),
        }
    }

    async fn try_to_give(&self, want: &Want, shortcuts: Shortcuts) -> Tried<Given> {
        let (excerpt, holes) = if shortcuts == Shortcuts::None {
            self.whole.get_or_try_init(|| self.list_all()).await?.clone()
        } else {
            let excerpt = Arc::new(Excerpt::new(self.roster.clone())?);
            let root = self
                .root
                .clone()
                .filter(|it| shortcuts == Shortcuts::Manifests && it.knows_retractions(&self.roster));
            let producers = [Producer { id: self.producer, runs: self.runs(false), root }];
            let taken = excerpt_station(
                self,
                &excerpt,
                &producers,
                want,
                Pace { first_step: 1, budget: u64::MAX / 2 },
            )
            .await?;
            (excerpt, taken.holes)
        };
        let ids = Vec::from_iter(self.bytes.keys().copied());
        let lacks = excerpt.query(move |snapshot, _| {
            Ok(ids.iter().any(|id| snapshot.places(id).is_ok_and(|it| it.is_empty())))
        });
        let mut given = Given { has_skipped: lacks.await?, ..Given::default() };
        let reading = Reading(self, excerpt);
        match want.clone() {
            Want::File { name, .. } => reading.read(name, Which::Latest, holes, &mut given).await?,
            Want::Version { name, id } => reading.read(name, Which::Version(id), holes, &mut given).await?,
            Want::Listing { prefix, since_ns } | Want::Objects { prefix, since_ns } => {
                reading.list(prefix, since_ns, holes, &mut given).await?;
            }
            Want::Rows { .. } => unreachable!("the model's files have no rows"),
        }
        Ok(given)
    }

    /// Puts every batch in a catalog, and returns the doubts about the log's holes.
    async fn list_all(&self) -> Result<(Arc<Excerpt>, Doubts)> {
        let excerpt = Arc::new(Excerpt::new(self.roster.clone())?);
        let trusted = self.roster.trusted(self.producer).unwrap_or_else(|| self.tips());
        let trusted: HashSet<_> = trusted
            .iter()
            .flat_map(|tip| self.chain(tip.id).take_while(|it| tip.start <= it.first()))
            .map(Batch::id)
            .collect();
        excerpt.distrust(self.batches.keys().copied().filter(|id| !trusted.contains(id)));
        excerpt.add(self.batches.values().map(|it| it.arrival.clone()).collect(), &[]).await?;
        let mut runs = self.runs(true);
        runs.retain(|run| {
            self.chain(run.tip).any(|it| run.start <= it.first() && trusted.contains(&it.id()))
        });
        let mut holes = all_holes(self, (&self.roster, self.producer), &runs, &[], &[]);
        holes.retain(|hole| hole.fate != Fate::Backlog);
        let doubts = doubts_about(&self.roster, self.producer, &runs, &holes, |hole| hole.fate.absence());
        Ok((excerpt, doubts.into_iter().collect()))
    }

    fn chain(&self, tip: BatchId) -> impl Iterator<Item = &Batch> {
        std::iter::successors(self.batches.get(&tip), |it| self.batches.get(&it.batch.prev()?))
            .map(|it| &it.batch)
    }

    /// As a store has them, split at each fork, or else as they are announced.
    fn runs(&self, are_stored: bool) -> Vec<Run> {
        let mut counts = HashMap::<_, u32>::new();
        self.batches.values().for_each(|it| *counts.entry(it.batch.prev()).or_default() += 1);
        let children = |batch: &Batch| counts.get(&Some(batch.id())).copied().unwrap_or(0);
        let is_last = |batch: &Batch| children(batch) == 0 || are_stored && children(batch) > 1;
        let run_to = |last: &Batch| {
            let first = self.chain(last.id()).skip(1).take_while(|it| !is_last(it)).last().unwrap_or(last);
            Run { start: first.first(), base: first.prev().filter(|_| are_stored), ..run_of(last) }
        };
        Vec::from_iter(BTreeSet::from_iter(
            self.batches.values().map(|it| &it.batch).filter(|it| is_last(it)).map(run_to),
        ))
    }
}

impl Reading<'_> {
    async fn read(&self, name: String, which: Which, holes: Doubts, given: &mut Given) -> Result<()> {
        let known = holes.clone();
        let found = self.query(move |snapshot, visibility| {
            resolve(&name, which, snapshot, visibility)?.try_map(|it| it.read(&known))
        });
        match found.await? {
            Resolved::Absent => given.warn_of(&holes),
            Resolved::Hidden { .. } => given.files.push("hidden".to_owned()),
            Resolved::Found(answer) => {
                let crate::Answer { value: layout, doubts } = answer.without_repeats(self).await?;
                let readable = layout.gaps().last().map_or(0, |gap| gap.end)..layout.stat.size;
                let bytes = self
                    .bytes_of(&layout, readable)
                    .await
                    .map(|it| String::from_utf8_lossy(&it).into_owned());
                given.files.push(format!("{:?} {bytes:?}", layout.stat));
                given.warn_of(&doubts);
            }
        }
        Ok(())
    }

    async fn list(
        &self,
        prefix: String,
        since_ns: Option<u64>,
        holes: Doubts,
        given: &mut Given,
    ) -> Result<()> {
        let request = Browse { prefix, since_ns, limit: usize::MAX, ..Browse::default() };
        given.warn_of(&holes);
        let page = request.list(Doubts::default(), self).await?;
        given.warn_of(&page.doubts);
        for Entry { name, answer, .. } in page.value.files {
            let went_back =
                match since_ns.zip(answer.value.clone()).filter(|(since_ns, it)| it.time_ns < *since_ns) {
                    Some((since_ns, file)) => {
                        self.query(move |snapshot, visibility| {
                            Files { snapshot, visibility }.has_clock_gone_back(&file, since_ns)
                        })
                        .await?
                    }
                    None => false,
                };
            given
                .files
                .push(format!("{name} {:?}", answer.value.map(|it| (it.id, it.size, it.time_ns, went_back))));
            given.warn_of(&answer.doubts);
        }
        Ok(())
    }
}

impl Given {
    fn warn_of(&mut self, doubts: &Doubts) {
        for doubt in doubts.iter() {
            match doubt {
                crate::Doubt::Folded(all) => self.warnings.extend(all.iter().map(|it| format!("{it:?}"))),
                _ => _ = self.warnings.insert(doubt.to_string()),
            }
        }
    }
}

impl Lookup for Reading<'_> {
    async fn query<R: Send + 'static>(
        &self,
        query: impl Fn(&crate::catalog::Snapshot, &crate::catalog::visibility::Visibility) -> Result<R>
        + Send
        + Sync
        + 'static,
    ) -> Result<R> {
        self.1.query(query).await
    }
}

impl Evidence for Reading<'_> {
    async fn digest_of(&self, part: ObjectId) -> Option<Digest> {
        let found = self.0.batches.values().flat_map(OpenBatch::objects).find(|it| it.id == part)?;
        Digest::of(found.label, found.size)
    }

    async fn bytes_of(&self, file: &Layout, range: Range<u64>) -> Option<Vec<u8>> {
        let mut bytes = Vec::new();
        for index in file.pieces_within(&range).ok()? {
            for (object, Range { start, end }) in file.objects_at(index, &range, self).await.ok()? {
                let ids = match self.1.fold_of(&object.id) {
                    Some(fold) => parts_of(self.0, &fold, fold.bytes.start)
                        .await
                        .ok()?
                        .iter()
                        .map(|it| it.object.id)
                        .collect(),
                    None => vec![object.id],
                };
                let all = Vec::from_iter(ids.iter().flat_map(|id| self.0.bytes[id].clone()));
                bytes.extend(&all[saturating_usize(start)..saturating_usize(end)]);
            }
        }
        Some(bytes)
    }
}

impl Source for Archive {
    fn roster(&self) -> &Arc<Roster> {
        &self.roster
    }

    fn page(&self, _: MachineId, run: Run) -> BoxFuture<'_, Tried<Vec<Batch>>> {
        Box::pin(ready(Ok(self
            .chain(run.tip)
            .take_while(|it| run.start < it.end())
            .take(3)
            .cloned()
            .collect())))
    }

    fn head(&self, _: MachineId, run: Run, position: u64) -> BoxFuture<'_, Tried<blindmesh_seal::Head>> {
        Box::pin(ready(
            self.chain(run.tip)
                .find(|it| it.first() <= position)
                .map(Batch::head)
                .ok_or(NoShortcut::Unfetched),
        ))
    }

    fn open(&self, batches: Vec<Batch>) -> BoxFuture<'_, Tried<Vec<OpenBatch>>> {
        Box::pin(ready(Ok(batches.iter().map(|it| self.batches[&it.id()].clone()).collect())))
    }

    fn load<'a>(&'a self, address: &'a Address) -> BoxFuture<'a, Tried<Bytes>> {
        Box::pin(ready(Ok(self.sheets.lock()[saturating_usize(address.size)].clone())))
    }
}

impl Press for Archive {
    fn publish(&self, bytes: Vec<u8>) -> BoxFuture<'_, Tried<Address>> {
        let (mut sheets, id) = (self.sheets.lock(), ObjectId::of(&bytes));
        let batch =
            BatchRef { producer: self.producer, first: 0, count: 1, id: BatchId::from_bytes([0; 32]) };
        let address = Address {
            batch,
            index: 0,
            id,
            size: sheets.len() as u64,
            packed: None,
            key: [0; 32],
            lock: None,
        };
        sheets.push(bytes.into());
        Box::pin(ready(Ok(address)))
    }

    fn repack<'a>(
        &'a self,
        _: &'a OpenBatch,
        _: Labelled<'a>,
        _: u64,
    ) -> BoxFuture<'a, Option<(Vec<u8>, Mark)>> {
        Box::pin(ready(None))
    }
}

impl Log for Archive {
    fn has(&self, batch: BatchId, _: u64) -> bool {
        self.batches.contains_key(&batch)
    }

    fn batches_at(&self, position: u64) -> Vec<Batch> {
        self.batches
            .values()
            .map(|it| it.batch.clone())
            .filter(|it| it.reference().positions().contains(&position))
            .collect()
    }

    fn last_era(&self, run: &Run) -> Option<EraId> {
        Some(self.batches.get(&run.tip)?.batch.era()?.id)
    }

    fn capsule(&self, _: CapsuleId) -> Option<Capsule> {
        None
    }
}
