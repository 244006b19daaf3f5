//! Finding retracted rows in a file to which no label leads: a copy that a logger makes, or a file that is put.
//!
//! The file that is read is searched for the dated rows that are retracted at its station. Two sensors can write equal rows,
//! so one that is found only warns.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Instant;

use blindmesh_seal::ObjectId;
use tokio::sync::Mutex;

use super::rows::{Retracted, blocks, hash_of, lines, whole_lines};
use crate::evidence::{Evidence, Question};
use crate::layout::Layout;
use crate::overlap::is_dated;

/// A part that is lost for good takes long to fail, and must not hold up every read. So the next try waits so many times as long.
const RETRY_FACTOR: u32 = 30;
/// A file with a zero among so many of its first bytes has no rows.
const SAMPLE_BYTES: u64 = 512;

/// The rows that are retracted at one station, and not settled.
#[derive(Clone, Debug, Default)]
pub struct RetractedRows {
    /// The part that has each, by the row's hash.
    parts: Arc<HashMap<u64, ObjectId>>,
    /// Stands for them all.
    digest: [u8; 32],
    is_short: bool,
}

/// Those of one station, as they were last fetched: for which parts, and until when if some of those could not be.
#[derive(Default)]
pub(super) struct Fetched(Mutex<Option<([u8; 32], Option<Instant>, RetractedRows)>>);

impl Fetched {
    pub async fn rows_of(&self, sources: &[Arc<Retracted>], evidence: &impl Evidence) -> RetractedRows {
        let (mut fetched, wanted) = (self.0.lock().await, digest_of(sources.iter()));
        if let Some((of, until, rows)) = &*fetched
            && *of == wanted
            && until.is_none_or(|until| Instant::now() < until)
        {
            return rows.clone();
        }
        let (mut parts, mut read, began) = (HashMap::new(), Vec::new(), Instant::now());
        for source in sources {
            if let Some(hashes) = source.hashes_of_rows(evidence).await {
                parts.extend(hashes.into_iter().map(|hash| (hash, source.part.key.id)));
                read.push(source);
            }
        }
        let is_short = read.len() < sources.len();
        let until = is_short.then(|| Instant::now() + began.elapsed() * RETRY_FACTOR);
        let rows = RetractedRows { parts: parts.into(), digest: digest_of(read.into_iter()), is_short };
        *fetched = Some((wanted, until, rows.clone()));
        rows
    }
}

fn digest_of<'a>(sources: impl Iterator<Item = &'a Arc<Retracted>>) -> [u8; 32] {
    let mut hasher = blake3::Hasher::new();
    for source in sources {
        hasher.update(source.part.key.id.as_bytes()).update(&source.arrived_bytes().to_le_bytes());
    }
    hasher.finalize().into()
}

impl RetractedRows {
    /// False if some could not be fetched.
    pub(crate) fn are_all(&self) -> bool {
        !self.is_short
    }

    /// The retracted part that has this row too, if the row has a date.
    pub fn part_with(&self, row: &[u8]) -> Option<ObjectId> {
        (!self.parts.is_empty()).then(|| self.parts.get(&hash_of(row)).copied())?.filter(|_| is_dated(row))
    }

    /// A retracted part of which a file has some row. Bytes that cannot be fetched now give no row to its reader either.
    pub(crate) async fn part_within(&self, file: &Layout, evidence: &impl Evidence) -> Option<ObjectId> {
        if self.parts.is_empty() {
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
            let sample = block.start..block.end.min(block.start + SAMPLE_BYTES);
            if index == 0 && evidence.bytes_of(file, sample).await?.contains(&0) {
                return None;
            }
            let text = whole_lines(file, earliest, block, evidence).await?;
            if let Some(part) = lines(&text).find_map(|row| self.part_with(row)) {
                return Some(part);
            }
            evidence.verdicts().inspect(|it| it.note(&question, false));
        }
        None
    }
}
