//! Finding retracted rows in a file to which no label leads: a copy that a logger makes, or a file that is put.
//!
//! The file that is read is searched for the dated rows that are retracted at its station. Two sensors can write equal rows,
//! so one that is found only warns.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::time::Instant;

use blindmesh_seal::ObjectId;
use futures_util::future::join_all;
use tokio::sync::Mutex;

use super::rows::{Retracted, blocks, hash_of, is_binary, lines, whole_lines};
use crate::evidence::{Evidence, Question, SIDE_TIMEOUT};
use crate::layout::Layout;
use crate::naming::Files;
use crate::resolve::{Choice, Which, resolve};

/// A part that is lost for good takes long to fail, and must not hold up every read. So the next try waits so many times as long.
const RETRY_FACTOR: u32 = 30;
const PARTS_AT_ONCE: usize = 256;

/// The rows that are retracted at one station, and not settled.
#[derive(Clone, Debug, Default)]
pub struct RetractedRows {
    /// The part that has each, by the row's hash.
    parts: Arc<HashMap<u64, ObjectId>>,
    is_short: bool,
}

/// All that is retracted at one station, and not settled.
#[derive(Clone, Default)]
pub(super) struct Sources {
    all: Arc<[Arc<Retracted>]>,
    /// Stands for them all.
    digest: [u8; 32],
    fetched: Arc<Fetched>,
}

/// A station's rows as they were last fetched.
#[derive(Default)]
pub(super) struct Fetched(Mutex<Option<Fetch>>);

struct Fetch {
    /// The digest of their sources.
    of: [u8; 32],
    /// When to try again, if some of those could not be fetched.
    until: Option<Instant>,
    rows: RetractedRows,
}

impl Sources {
    pub fn new(all: Vec<Arc<Retracted>>, fetched: Arc<Fetched>) -> Self {
        let mut hasher = blake3::Hasher::new();
        for source in &all {
            hasher.update(source.part.key.id.as_bytes()).update(&source.arrived_bytes().to_le_bytes());
        }
        Self { all: all.into(), digest: hasher.finalize().into(), fetched }
    }

    pub async fn rows(&self, evidence: &impl Evidence) -> RetractedRows {
        let mut fetched = self.fetched.0.lock().await;
        if let Some(Fetch { of, until, rows }) = &*fetched
            && *of == self.digest
            && until.is_none_or(|until| Instant::now() < until)
        {
            return rows.clone();
        }
        let (mut parts, mut is_short, began) = (HashMap::new(), false, Instant::now());
        for some in self.all.chunks(PARTS_AT_ONCE) {
            let found = join_all(Vec::from_iter(
                some.iter().map(|it| evidence.unless_slow(it.hashes_of_rows(evidence))),
            ))
            .await;
            for (source, hashes) in some.iter().zip(found) {
                is_short |= hashes.is_none();
                parts.extend(hashes.into_iter().flatten().map(|hash| (hash, source.part.key.id)));
            }
            if is_short && began.elapsed() >= SIDE_TIMEOUT {
                break;
            }
        }
        let until = is_short.then(|| Instant::now() + began.elapsed() * RETRY_FACTOR);
        let rows = RetractedRows { parts: parts.into(), is_short };
        *fetched = Some(Fetch { of: self.digest, until, rows: rows.clone() });
        rows
    }

    /// A retracted part of which a file has some row. Bytes that cannot be fetched now give no row to its reader either.
    pub async fn part_within(&self, file: &Layout, evidence: &impl Evidence) -> Option<ObjectId> {
        if self.all.is_empty() {
            return None;
        }
        for (index, (earliest, block)) in blocks(file).into_iter().enumerate() {
            let last = block.end - 1..block.end;
            let objects = file.objects_at(file.pieces_within(&last).ok()?.start, &last, evidence).await;
            // A part stands for all that comes before it, so a log that grows has only its last block searched again.
            let bytes = file.fingerprint_at(objects.ok()?.pop()?.0.id, block.end);
            let place = [earliest, block.start, (block.end == file.stat.size).into()].map(u64::to_le_bytes);
            let question = Question::new("has a copy of rows", &[&self.digest, &bytes, place.as_flattened()]);
            if evidence.verdicts().is_some_and(|it| it.answer(&question) == Some(false)) {
                continue;
            }
            let rows = self.rows(evidence).await;
            if rows.parts.is_empty() || index == 0 && is_binary(file, block.clone(), evidence).await? {
                return None;
            }
            let text = whole_lines(file, earliest, block, evidence).await?;
            let parts = BTreeSet::from_iter(lines(&text).filter_map(|row| rows.part_with(row)));
            for source in self.all.iter().filter(|it| parts.contains(&it.part.key.id)) {
                if !began_before(file, source, evidence).await {
                    return Some(source.part.key.id);
                }
            }
            evidence.verdicts().filter(|_| rows.are_all()).inspect(|it| it.note(&question, false));
        }
        None
    }
}

/// Whether a file had been begun before the retracted one, which is then the copy, if either is.
async fn began_before(file: &Layout, source: &Retracted, evidence: &impl Evidence) -> bool {
    let (name, id, part) = (file.stat.name.clone(), file.stat.id, source.part.clone());
    let is_earlier = evidence.query(move |snapshot, visibility| {
        let files = Files { snapshot, visibility };
        let version = resolve(&name, Which::Version(id), snapshot, visibility)?.found();
        let Some(last) = version.map(Choice::into_last) else { return Ok(false) };
        let own = if last.details.part.is_some() { files.start_of(&last)? } else { Some(last) };
        own.zip(files.start_of(&part)?).map_or(Ok(false), |(own, theirs)| {
            Ok(own.key.id != theirs.key.id && files.is_later(&theirs, &own)?)
        })
    });
    is_earlier.await.unwrap_or(false)
}

impl RetractedRows {
    /// False if some could not be fetched.
    pub(crate) fn are_all(&self) -> bool {
        !self.is_short
    }

    /// The retracted part that has this row too.
    pub fn part_with(&self, row: &[u8]) -> Option<ObjectId> {
        (!self.parts.is_empty()).then(|| self.parts.get(&hash_of(row)).copied())?
    }
}
