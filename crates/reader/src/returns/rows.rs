//! Whether a file has any of some retracted rows, wherever they now lie in it.

use std::collections::HashSet;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::ops::Range;

use memchr::memmem;
use tokio::sync::OnceCell;

use crate::catalog::Object;
use crate::evidence::{Evidence, Question, remembered};
use crate::layout::Layout;
use crate::overlap::{fields_of, first_row_in, is_dated};

/// A file is searched a block at a time, and each verdict is kept. So a log that grows has only its last block searched again.
const BLOCK_BYTES: u64 = 1 << 20;
const SAMPLE_BYTES: u64 = 512;
/// A longer row is not found if it lies in two blocks.
const MAX_ROW_BYTES: u64 = 64 << 10;

/// A retracted part, or a file that is retracted as a whole.
pub(super) struct Retracted {
    /// It is the file's last with any bytes, if all of that is meant.
    pub part: Object,
    /// Where `bytes` begin in the file.
    offset: u64,
    bytes: Layout,
    is_of_a_log: bool,
    sought: OnceCell<Option<Sought>>,
}

/// What shows that they have come back.
enum Sought {
    /// Any one of the rows with these hashes.
    AnyRow { rows: HashSet<u64>, are_dated: bool },
    /// All of these bytes together. Files of state have many a line in common, and binary ones have no rows.
    Run(Vec<u8>),
}

impl Retracted {
    pub fn new(part: Object, (offset, bytes): (u64, Layout), is_of_a_log: bool) -> Self {
        Self { part, offset, bytes, is_of_a_log, sought: OnceCell::new() }
    }

    /// Searches all that has arrived of the file that ends with `end`. `None` if some bytes cannot be fetched now.
    pub async fn is_in(&self, file: &Layout, end: &Object, evidence: &impl Evidence) -> Option<bool> {
        for (earliest, block) in blocks(file) {
            let (id, rank) = (end.file_id()?, end.key.rank);
            let era = [rank.tier, rank.major, rank.minor].map(i64::to_le_bytes);
            let place = [earliest, block.start].map(u64::to_le_bytes);
            let bytes = file.fingerprint_at(id, block.end);
            let arrived = self.arrived_bytes().to_le_bytes();
            let facts =
                [self.part.key.id.as_bytes(), &arrived[..], &bytes, era.as_flattened(), place.as_flattened()];
            let search = async {
                Some(match self.sought.get_or_init(|| self.fetch(evidence)).await.as_ref()? {
                    Sought::AnyRow { rows, .. } => {
                        let text = whole_lines(file, earliest, block, evidence).await?;
                        lines(&text).any(|line| rows.contains(&hash_of(line)))
                    }
                    Sought::Run(run) => {
                        let start = block.start.saturating_sub(run.len() as u64).max(earliest);
                        let mut bytes = Vec::from_iter((start == earliest).then_some(b'\n'));
                        bytes.extend(evidence.bytes_of(file, start..block.end).await?);
                        memmem::find(&bytes, run).is_some()
                    }
                })
            };
            if remembered(Question::new("has retracted rows", &facts), evidence, search).await? {
                return Some(true);
            }
        }
        Some(false)
    }

    pub fn arrived_bytes(&self) -> u64 {
        blocks(&self.bytes).iter().map(|(_, it)| it.end - it.start).sum()
    }

    /// Of those that have dates. `None` if it cannot be fetched now.
    pub async fn hashes_of_rows(&self, evidence: &impl Evidence) -> Option<HashSet<u64>> {
        let facts = [self.part.key.id.as_bytes(), &self.arrived_bytes().to_le_bytes()[..]];
        let question = Question::new("has dated rows", &facts);
        if evidence.verdicts().is_some_and(|it| it.answer(&question) == Some(false)) {
            return Some(HashSet::new());
        }
        let (_, first) = blocks(&self.bytes).into_iter().next()?;
        if !is_binary(&self.bytes, first, evidence).await?
            && let Sought::AnyRow { rows, are_dated: true } = self.fetch(evidence).await?
        {
            return Some(rows);
        }
        evidence.verdicts().inspect(|it| it.note(&question, false));
        Some(HashSet::new())
    }

    async fn fetch(&self, evidence: &impl Evidence) -> Option<Sought> {
        let (blocks, mut rows) = (blocks(&self.bytes), HashSet::new());
        let (_, first_block) = blocks.first()?;
        let head = evidence.bytes_of(&self.bytes, first_block.clone()).await?;
        let first_row = if self.offset + first_block.start == 0 { first_row_in(&head) } else { None };
        let headings = first_row.map_or(0, |row| row.as_ptr().addr() - head.as_ptr().addr());
        let is_text = |bytes: &[u8]| bytes.iter().all(|&byte| byte >= b'\t');
        let are_dated = lines(&head[headings..]).next().is_some_and(|row| is_text(row) && is_dated(row));
        if !is_text(if are_dated { &head[..headings] } else { &head }) {
            return Some(Sought::Run(head));
        }
        let is_row =
            |line: &&[u8]| if are_dated { is_dated(line) } else { line.iter().any(u8::is_ascii_digit) };
        if are_dated || self.is_of_a_log {
            for (earliest, block) in blocks {
                let skipped = if block.start == 0 { headings } else { 0 };
                let text = whole_lines(&self.bytes, earliest, block, evidence).await?;
                rows.extend(lines(text.get(skipped..)?).filter(is_row).map(hash_of));
            }
        }
        Some(if rows.is_empty() {
            Sought::Run([b"\n", &head[headings..]].concat())
        } else {
            Sought::AnyRow { rows, are_dated }
        })
    }
}

/// Whether a block has a zero among its first bytes.
pub(super) async fn is_binary(file: &Layout, block: Range<u64>, evidence: &impl Evidence) -> Option<bool> {
    Some(evidence.bytes_of(file, block.start..block.end.min(block.start + SAMPLE_BYTES)).await?.contains(&0))
}

/// Ranges that cover all that can be read of a file, each with the end of the last gap before it.
pub(super) fn blocks(file: &Layout) -> Vec<(u64, Range<u64>)> {
    let (mut found, mut earliest) = (Vec::new(), 0);
    for gap in file.gaps().chain(std::iter::once(file.stat.size..file.stat.size)) {
        let mut start = earliest;
        while start < gap.start {
            let end = gap.start.min(start.saturating_add(BLOCK_BYTES));
            found.push((earliest, start..end));
            start = end;
        }
        earliest = gap.end;
    }
    found
}

/// The lines that end in a block, and some before those.
pub(super) async fn whole_lines(
    file: &Layout,
    earliest: u64,
    block: Range<u64>,
    evidence: &impl Evidence,
) -> Option<Vec<u8>> {
    let start = block.start.saturating_sub(MAX_ROW_BYTES).max(earliest);
    let mut text = evidence.bytes_of(file, start..block.end).await?;
    if block.end < file.stat.size {
        text.truncate(text.iter().rposition(ends_a_line).map_or(0, |last| last + 1));
    }
    if earliest < start {
        text.drain(..text.iter().position(ends_a_line).unwrap_or(text.len()));
    }
    Some(text)
}

fn ends_a_line(byte: &u8) -> bool {
    b"\r\n".contains(byte)
}

pub(super) fn lines(text: &[u8]) -> impl Iterator<Item = &[u8]> {
    text.split(ends_a_line).filter(|line| !line.is_empty())
}

pub(super) fn hash_of(row: &[u8]) -> u64 {
    let mut hasher = DefaultHasher::new();
    fields_of(row).for_each(|field| field.hash(&mut hasher));
    hasher.finish()
}
