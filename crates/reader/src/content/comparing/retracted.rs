//! Whether a file that is read has rows that are retracted at its station, because a logger, a new card or a person has
//! saved them again. Equal rows do not prove that, so they hide nothing.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;
use std::time::Instant;

use blindmesh_rows::Shared;
use blindmesh_seal::ObjectId;
use futures_util::future::join_all;
use parking_lot::Mutex;
use tokio::sync::OnceCell;

use super::blocks::{Block, Key as BlockKey, Rows};
use crate::catalog::{Key, Object, Stamp};
use crate::content::evidence::{Evidence, Question, SIDE_TIMEOUT, remembered};
use crate::resolve::conflict::{Conflict, MAX_CONFLICTS};
use crate::resolve::layout::{Layout, Parts};
use crate::resolve::naming::{Files, other_files_of};
use crate::resolve::versions::Cause;
use crate::{Doubt, Flaw, Likeness, Result};

/// A part that is lost for good takes long to fail, and must not hold up every read. So the next try waits so many times as long.
const RETRY_FACTOR: u32 = 30;
const PARTS_AT_ONCE: usize = 256;
/// So many of some retracted bytes that are not text are looked for, unbroken.
const RUN_BYTES: u64 = 1 << 20;

/// All that is retracted at one station, and not settled.
#[derive(Default)]
pub(crate) struct Retracted {
    sources: Vec<Source>,
    /// Stands for them all.
    key: BlockKey,
    fetched: Arc<tokio::sync::Mutex<Option<Fetch>>>,
}

/// A retracted part, or a file that is retracted as a whole.
struct Source {
    /// It is the file's last with any bytes, if all of that is meant.
    part: Object,
    /// Its file's first.
    start: Object,
    /// Every name that its file has had, and the keys of the files into which that was merged.
    names: Arc<BTreeSet<String>>,
    merged_into: Vec<u64>,
    /// Files of state have many a line in common, so only all of one's lines count.
    is_of_a_log: bool,
    blocks: Vec<Block>,
}

/// A station's retracted rows as they were last fetched.
struct Fetch {
    of: BlockKey,
    /// When to try again, if some could not be fetched.
    until: Option<Instant>,
    rows: RetractedRows,
}

/// The rows that are retracted at one station, and not settled.
#[derive(Clone, Default)]
pub struct RetractedRows {
    all: Arc<Rows>,
    /// Those of each block of each source, by the source's part.
    each: Arc<BTreeMap<ObjectId, Option<Vec<Arc<Rows>>>>>,
}

/// What has been found for each station, while the roster and the catalog stay as they are.
#[derive(Default)]
pub(crate) struct Memo(Mutex<Found>);

#[derive(Default)]
struct Found {
    state: ([u8; 32], Stamp),
    by_station: HashMap<String, Arc<OnceCell<Arc<Retracted>>>>,
    /// These outlast a change.
    fetched: HashMap<String, Arc<tokio::sync::Mutex<Option<Fetch>>>>,
}

/// How the file that is read stands to a source.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Relation {
    /// It had been begun before, so the retracted one is the copy, if either is.
    Earlier,
    /// Its logger has given it a name that the source had, or has merged the source into it.
    Sequel,
    /// It was put in the source's place, most likely to correct it.
    Correction,
    Other,
}

impl Retracted {
    pub async fn at(station: &str, evidence: &impl Evidence) -> Result<Arc<Self>> {
        let key = station.to_owned();
        let memo = evidence.query(move |snapshot, visibility| {
            let state = (visibility.roster.digest(), snapshot.stamp()?);
            let mut found = snapshot.retracted.0.lock();
            if found.state != state {
                (found.state, found.by_station) = (state, HashMap::new());
            }
            let fetched = found.fetched.entry(key.clone()).or_default().clone();
            Ok((found.by_station.entry(key.clone()).or_default().clone(), fetched))
        });
        let ((cell, fetched), station) = (memo.await?, station.to_owned());
        let find = async || {
            let found =
                evidence.query(move |snapshot, visibility| Files { snapshot, visibility }.sources(&station));
            let (mut sources, mut key) = (Vec::new(), blake3::Hasher::new());
            for (source, bytes, head) in found.await? {
                let blocks =
                    Block::all_of(&Arc::new(bytes), u64::MAX, head.map(Arc::new).as_ref(), evidence).await;
                let blocks = blocks.ok_or_else(|| crate::Error::Changed(source.part.key.name.clone()))?;
                blocks.iter().for_each(|it| _ = key.update(&it.key));
                sources.push(Source { blocks, ..source });
            }
            Ok::<_, crate::Error>(Arc::new(Self { sources, key: key.finalize().into(), fetched }))
        };
        Box::pin(cell.get_or_try_init(find)).await.cloned()
    }

    pub async fn rows(&self, evidence: &impl Evidence) -> RetractedRows {
        let mut fetched = self.fetched.lock().await;
        if let Some(Fetch { of, until, rows }) = &*fetched
            && *of == self.key
            && until.is_none_or(|until| Instant::now() < until)
        {
            return rows.clone();
        }
        let (mut each, began) = (BTreeMap::new(), Instant::now());
        for some in self.sources.chunks(PARTS_AT_ONCE) {
            let is_given_up = each.values().any(Option::is_none) && began.elapsed() >= SIDE_TIMEOUT;
            let found = if is_given_up {
                vec![None; some.len()]
            } else {
                join_all(Vec::from_iter(some.iter().map(|it| it.rows(evidence)))).await
            };
            each.extend(some.iter().map(|it| it.part.key.id).zip(found));
        }
        let blocks = || each.values().flatten().flatten();
        let all = Rows { set: blocks().map(|it| &it.set).collect(), is_text: blocks().all(|it| it.is_text) };
        let rows = RetractedRows { all: all.into(), each: each.into() };
        let until = (!rows.are_all()).then(|| Instant::now() + began.elapsed() * RETRY_FACTOR);
        *fetched = Some(Fetch { of: self.key, until, rows: rows.clone() });
        rows
    }

    /// Those of a file that ends with this object, and is read by name.
    pub async fn doubts_of(
        self: &Arc<Self>,
        last: &Object,
        file: &Layout,
        evidence: &impl Evidence,
    ) -> Result<Vec<Doubt>> {
        if self.sources.is_empty() || file.stat.size == 0 {
            return Ok(Vec::new());
        }
        let (all, last, name) = (self.clone(), last.clone(), &file.stat.name);
        let relations = evidence
            .query(move |snapshot, visibility| Files { snapshot, visibility }.relations(&last, &all.sources));
        let relations = relations.await?;
        if relations.iter().all(|&it| it == Relation::Earlier) {
            return Ok(Vec::new());
        }
        // Bytes that cannot be fetched now give no row to the file's reader either.
        let Some(blocks) = Block::all_of(&Arc::new(file.clone()), u64::MAX, None, evidence).await else {
            return Ok(Vec::new());
        };
        // Few files have any, and one verdict on them all says so.
        let mut may_have_any = false;
        for block in &blocks {
            let all =
                async { Some(self.rows(evidence).await).filter(RetractedRows::are_all).map(|it| it.all) };
            may_have_any = may_have_any
                || block
                    .verdict_on((&self.key, all), evidence)
                    .await
                    .is_none_or(|it| it.shared != Shared::Nothing);
        }
        let (mut conflicts, mut worst) = (Vec::new(), None);
        for (source, relation) in self.sources.iter().zip(relations) {
            if relation == Relation::Earlier || !may_have_any && relation != Relation::Sequel {
                continue;
            }
            let Key { name: other_name, id: version, .. } = source.part.key.clone();
            match Box::pin(self.likeness(source, relation, &blocks, may_have_any, evidence)).await {
                Some(Likeness::DatedRows | Likeness::Unknown) if relation == Relation::Sequel => {
                    conflicts.push(Conflict {
                        name: name.clone(),
                        other_name,
                        version,
                        cause: Cause::SavedAgain,
                    });
                }
                likeness => worst = worst.max(likeness.map(|it| (it, version))),
            }
        }
        let flaw = worst
            .filter(|_| conflicts.is_empty())
            .map(|(likeness, part)| Flaw::CopyOfRetracted(part, likeness));
        let conflicts = conflicts.into_iter().take(MAX_CONFLICTS).map(Doubt::Conflict);
        Ok(conflicts.chain(flaw.map(|it| Doubt::Flaw(name.clone(), it))).collect())
    }

    async fn likeness(
        &self,
        source: &Source,
        relation: Relation,
        blocks: &[Block],
        may_have_rows: bool,
        evidence: &impl Evidence,
    ) -> Option<Likeness> {
        let mut found = None;
        for (index, theirs) in source.blocks.iter().enumerate() {
            let rows = async || {
                self.rows(evidence).await.each.get(&source.part.key.id)?.as_ref()?.get(index).cloned()
            };
            for block in blocks {
                let likeness = async {
                    if relation == Relation::Sequel
                        && (index == 0 && has_run(block, theirs, rows(), evidence).await?
                            || Box::pin(has_values(block, theirs, rows(), evidence)).await?)
                    {
                        return Some(Some(Likeness::DatedRows));
                    }
                    if !may_have_rows {
                        return Some(None);
                    }
                    let verdict = block.verdict_on((&theirs.key, rows()), evidence).await?;
                    Some(match verdict.shared {
                        _ if relation == Relation::Correction && !verdict.has_all => None,
                        Shared::Dated => Some(Likeness::DatedRows),
                        Shared::Undated if source.is_of_a_log || verdict.has_all => {
                            Some(Likeness::UndatedRows)
                        }
                        Shared::Undated | Shared::Nothing => None,
                    })
                };
                found = found.max(likeness.await.unwrap_or(Some(Likeness::Unknown)));
                if found == Some(Likeness::DatedRows) {
                    return found;
                }
            }
        }
        found
    }
}

/// Whether a block has a retracted row's time and values. A logger that renames a column does not make the row right.
async fn has_values(
    block: &Block,
    retracted: &Block,
    rows: impl Future<Output = Option<Arc<Rows>>>,
    evidence: &impl Evidence,
) -> Option<bool> {
    let search = async {
        let theirs = rows.await?;
        Some(!theirs.set.is_empty() && block.rows(evidence).await?.set.has_dated_values_of(&theirs.set))
    };
    let version = blindmesh_rows::VERSION.to_le_bytes();
    remembered(Question::new("has the values", &[&block.key, &retracted.key, &version]), evidence, search)
        .await
}

/// Whether a block has the start of some retracted bytes that are not text.
async fn has_run(
    block: &Block,
    retracted: &Block,
    rows: impl Future<Output = Option<Arc<Rows>>>,
    evidence: &impl Evidence,
) -> Option<bool> {
    let search = async {
        if rows.await?.is_text {
            return Some(false);
        }
        let from = retracted.range.start;
        let run = evidence.bytes_of(&retracted.file, from..retracted.range.end.min(from + RUN_BYTES)).await?;
        let start = block.range.start.saturating_sub(run.len() as u64).max(block.earliest);
        Some(
            memchr::memmem::find(&evidence.bytes_of(&block.file, start..block.range.end).await?, &run)
                .is_some(),
        )
    };
    remembered(Question::new("has the bytes", &[&block.key, &retracted.key]), evidence, search).await
}

impl Source {
    /// Only its first byte has to come in time. That shows that the rest is in reach, however slow the link.
    async fn rows(&self, evidence: &impl Evidence) -> Option<Vec<Arc<Rows>>> {
        let mut all = Vec::new();
        for block in &self.blocks {
            evidence
                .unless_slow(evidence.bytes_of(&block.file, block.range.start..block.range.start + 1))
                .await?;
            all.push(block.rows(evidence).await?);
        }
        Some(all)
    }
}

impl RetractedRows {
    /// False if some could not be fetched.
    pub(crate) fn are_all(&self) -> bool {
        self.each.values().all(Option::is_some)
    }
}

impl Files<'_> {
    /// Whether anything of this name's station may be retracted.
    pub(crate) fn may_have_retractions(&self, name: &str) -> bool {
        let roster = &self.visibility.roster;
        roster.retracted().next().is_some()
            && (!roster.unplaced_retractions().is_empty()
                || roster
                    .producers_with_retractions()
                    .any(|it| name.starts_with(&roster.station_of(it).name.prefix())))
    }

    /// All that is retracted at a station and not settled: each with its bytes, and its file's first part if it lacks that.
    fn sources(&self, station: &str) -> Result<Vec<(Source, Layout, Option<Layout>)>> {
        let (Self { snapshot, visibility }, mut sources) = (*self, Vec::new());
        let parts_to = |it: &Object| Parts::new(it.clone(), snapshot, visibility);
        for (file, any) in self.files_with_retractions(station)? {
            let (is_whole, mut parts) =
                (any.file_id().is_none() || visibility.roster.is_retracted(&file), Vec::new());
            snapshot.parts_backwards(&any, |it| {
                if it.details.size > 0 && visibility.is_retracted(&it) && self.is_trusted(&it) {
                    parts.push(it);
                }
                !is_whole || parts.is_empty()
            })?;
            parts.extend(Some(any.clone()).filter(|it| it.file_id().is_none() && self.is_trusted(it)));
            let start = self.start_of(&any)?;
            let head = start.as_ref().and_then(|it| parts_to(it).lone_part()).map(|(_, head)| head);
            let (start, names) = (start.unwrap_or_else(|| any.clone()), Arc::new(self.names_of(&any)?));
            let markers = any.key_of_file().map_or(Ok(Vec::new()), |file| self.markers_of(file))?;
            let merged_into = Vec::from_iter(markers.iter().flat_map(other_files_of));
            let is_of_a_log = self.had_grown(&self.follow(any)?.0)?
                || parts.iter().any(|it| it.part_end() > Some(it.details.size));
            for part in parts
                .into_iter()
                .filter(|it| !visibility.is_settled(it.key.id) && !visibility.is_settled(file))
            {
                let (offset, bytes) = match parts_to(&part).lone_part().filter(|_| !is_whole) {
                    Some(lone) => lone,
                    None => (0, parts_to(&part).layout()?.clone()),
                };
                let (start, names, merged_into) = (start.clone(), names.clone(), merged_into.clone());
                let source = Source { part, start, names, merged_into, is_of_a_log, blocks: Vec::new() };
                sources.push((source, bytes, head.clone().filter(|_| offset > 0)));
            }
        }
        Ok(sources)
    }

    /// One retracted object of each such file, by the file's id, or its own if it was put.
    pub(crate) fn files_with_retractions(&self, station: &str) -> Result<BTreeMap<ObjectId, Object>> {
        let (roster, mut files) = (&self.visibility.roster, BTreeMap::new());
        let note = |it: Object| {
            let is_within = it.key.name.starts_with(station);
            if is_within && self.visibility.is_retracted(&it) {
                files.insert(it.file_id().unwrap_or(it.key.id), it);
            }
            Ok(is_within)
        };
        let producers = roster.producers_with_retractions();
        let producers =
            Vec::from_iter(producers.filter(|&it| roster.station_of(it).name.prefix() == station));
        if !roster.unplaced_retractions().is_empty() {
            self.snapshot.scan(&Key::before(station), note)?;
        } else if !producers.is_empty() {
            let places =
                producers.iter().flat_map(|&it| roster.retracted_positions(it).map(move |at| (it, at)));
            self.snapshot.objects_at(station, places, note)?;
        }
        Ok(files)
    }

    /// Every name that this object's file has had.
    pub(crate) fn names_of(&self, object: &Object) -> Result<BTreeSet<String>> {
        let spans = self.spans_beside(object.key_of_file(), object)?;
        Ok(spans.into_iter().map(|it| it.name).chain([object.key.name.clone()]).collect())
    }

    fn relations(&self, last: &Object, sources: &[Source]) -> Result<Vec<Relation>> {
        let (start, names) = (self.start_of(last)?.unwrap_or_else(|| last.clone()), self.names_of(last)?);
        let relation = |source: &Source| {
            let (has_its_name, is_put) = (!names.is_disjoint(&source.names), last.details.part.is_none());
            Ok(if last.key_of_file().is_some_and(|file| source.merged_into.contains(&file)) {
                Relation::Sequel
            } else if start.key.id == source.start.key.id {
                Relation::Other
            } else if self.is_later(&source.start, &start)? {
                // A card that knew nothing of a watched file may have saved its very rows again.
                let may_be_it = !is_put
                    && source.part.details.part.is_some()
                    && !self.is_on_disk_of(&start, &source.start)?;
                if may_be_it { Relation::Other } else { Relation::Earlier }
            } else if has_its_name {
                if is_put { Relation::Correction } else { Relation::Sequel }
            } else {
                Relation::Other
            })
        };
        sources.iter().map(relation).collect()
    }
}
