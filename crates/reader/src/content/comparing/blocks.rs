//! A file's rows, a block at a time. Each verdict is kept by the objects that its two blocks rest on, so a log that grows
//! has only its last block compared again.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;

use blindmesh_rows::{Gatherer, RowSet, Shared};
use parking_lot::Mutex;
use tokio::sync::{OnceCell, Semaphore};

use crate::content::evidence::{Evidence, Question};
use crate::resolve::layout::Layout;

pub(super) const BLOCK_BYTES: u64 = 4 << 20;
/// A header is looked for in so many bytes, and a longer row is not found if it lies in two blocks.
pub(super) const HEAD_BYTES: u64 = 16 << 10;
/// Two files that differ mostly do so at once, and a picture is soon seen to have no rows. So each stretch that is fetched
/// is longer than the last.
const STRETCH_BYTES: Range<u64> = 512..1 << 20;
/// The rows of so much text are kept in memory, and as much is parsed at once.
const CACHED_BYTES: u64 = 64 << 20;

/// Some of a file's bytes that have all arrived.
pub(super) struct Block {
    pub file: Arc<Layout>,
    pub range: Range<u64>,
    /// Where the last gap before it ends.
    pub earliest: u64,
    /// The start of its file, if it is not that itself, and that has arrived.
    head: Option<Arc<Layout>>,
    /// Stands for the bytes of both.
    pub key: Key,
    rows: RowsCell,
}

pub(super) type Key = [u8; 32];
type RowsCell = OnceCell<Arc<Rows>>;

#[derive(Default)]
pub(super) struct Rows {
    pub set: RowSet,
    pub is_text: bool,
}

/// What one block has of another's rows.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Verdict {
    pub shared: Shared,
    pub has_all: bool,
}

/// The rows of the blocks that were compared lately. They would confirm a guess at a row, so they are only in memory.
pub(crate) struct RowCache {
    /// With how many bytes of text they are of.
    kept: Mutex<(HashMap<Key, Arc<RowsCell>>, u64)>,
    /// A permit for each KiB that is being parsed.
    room: Semaphore,
}

impl Default for RowCache {
    fn default() -> Self {
        Self { kept: Mutex::default(), room: Semaphore::new((CACHED_BYTES >> 10) as usize) }
    }
}

impl Verdict {
    const ALL: [Self; 5] = [
        Self { shared: Shared::Nothing, has_all: false },
        Self { shared: Shared::Undated, has_all: false },
        Self { shared: Shared::Undated, has_all: true },
        Self { shared: Shared::Dated, has_all: false },
        Self { shared: Shared::Dated, has_all: true },
    ];
}

impl Block {
    /// Those that cover all that has arrived of a file's first `end` bytes. `start` is its first part, if it is itself
    /// only a later one.
    pub async fn all_of(
        file: &Arc<Layout>,
        end: u64,
        start: Option<&Arc<Layout>>,
        evidence: &impl Evidence,
    ) -> Option<Vec<Self>> {
        let (mut blocks, mut earliest, end) = (Vec::new(), 0, end.min(file.stat.size));
        let has_its_head = file.gaps().next().is_none_or(|gap| gap.start >= HEAD_BYTES);
        for gap in file.gaps().chain(std::iter::once(end..end)) {
            let mut from = earliest;
            while from < gap.start.min(end) {
                let range = from..gap.start.min(end).min(from.saturating_add(BLOCK_BYTES));
                let head = start.or((from > 0 && has_its_head).then_some(file)).cloned();
                let last = range.end - 1..range.end;
                let objects = file.objects_at(file.pieces_within(&last).ok()?.start, &last, evidence).await;
                // A part stands for all that comes before it.
                let mut key =
                    blake3::Hasher::new_keyed(&file.fingerprint_at(objects.ok()?.pop()?.0.id, range.end));
                key.update([earliest, from, head.is_some().into()].map(u64::to_le_bytes).as_flattened());
                from = range.end;
                let (file, key) = (file.clone(), key.finalize().into());
                blocks.push(Self { file, range, earliest, head, key, rows: OnceCell::new() });
            }
            earliest = gap.end;
        }
        Some(blocks)
    }

    /// What it has of some other rows, which are fetched only if that is not known. `None` if either cannot be now.
    pub async fn verdict_on(
        &self,
        (key, rows): (&Key, impl Future<Output = Option<Arc<Rows>>>),
        evidence: &impl Evidence,
    ) -> Option<Verdict> {
        let question =
            Question::new("shares rows", &[&self.key, key, &blindmesh_rows::VERSION.to_le_bytes()]);
        if let Some(known) = evidence.verdicts().and_then(|it| it.choice(&question, &Verdict::ALL)) {
            return Some(known);
        }
        let (theirs, mut verdict) = (rows.await?, Verdict::ALL[0]);
        if !theirs.set.is_empty() {
            let ours = self.rows(evidence).await?;
            verdict.shared = blindmesh_rows::shared(&ours.set, &theirs.set);
            verdict.has_all = verdict.shared != Shared::Nothing && ours.set.has_all_of(&theirs.set);
        }
        evidence.verdicts().inspect(|it| it.note_choice(&question, &Verdict::ALL, &verdict));
        Some(verdict)
    }

    pub async fn rows(&self, evidence: &impl Evidence) -> Option<Arc<Rows>> {
        let fetch = async || {
            let Some(cache) = evidence.verdicts().map(|it| &it.rows) else {
                return self.parse(evidence).await.ok_or(());
            };
            let bytes = self.range.end - self.range.start;
            let cell = {
                let (kept, kept_bytes) = &mut *cache.kept.lock();
                if *kept_bytes > CACHED_BYTES {
                    (*kept, *kept_bytes) = Default::default();
                }
                *kept_bytes += if kept.contains_key(&self.key) { 0 } else { bytes.max(1 << 10) };
                kept.entry(self.key).or_default().clone()
            };
            let parse = async || {
                let _room = cache.room.acquire_many(u32::try_from(bytes >> 10).or(Err(()))?).await;
                self.parse(evidence).await.ok_or(())
            };
            cell.get_or_try_init(parse).await.cloned()
        };
        self.rows.get_or_try_init(fetch).await.ok().cloned()
    }

    async fn parse(&self, evidence: &impl Evidence) -> Option<Arc<Rows>> {
        let (mut gatherer, start) =
            (Gatherer::default(), self.range.start.saturating_sub(HEAD_BYTES).max(self.earliest));
        if let Some(head) = &self.head {
            let head = evidence.bytes_of(head, 0..head.stat.size.min(HEAD_BYTES)).await?;
            if is_binary(&head) || !gatherer.feed(&head) {
                return Some(Arc::default());
            }
            gatherer.skip(false);
            gatherer.forget_rows();
        }
        if self.head.is_some() || start > 0 {
            gatherer.skip(start > self.earliest);
        }
        let mut is_text = true;
        for range in stretches(start..self.range.end) {
            let (is_first, bytes) =
                (self.head.is_none() && range.start == start, evidence.bytes_of(&self.file, range).await?);
            is_text = !(is_first && is_binary(&bytes)) && gatherer.feed(&bytes);
            if !is_text {
                break;
            }
        }
        Some(Arc::new(Rows { set: gatherer.finish(), is_text }))
    }
}

/// Whether a file begins as no text does. A log may have zeros after its rows, and the parser unpacks gzip and UTF-16.
fn is_binary(start: &[u8]) -> bool {
    let start = &start[..start.len().min(512)];
    !matches!(start, [0x1f, 0x8b, ..] | [0xff, 0xfe, ..] | [0xfe, 0xff, ..])
        && (start.iter().take_while(|it| !b"\r\n".contains(it)).any(|&it| it == 0)
            || start.iter().filter(|it| matches!(it, 1..=8 | 14..=25)).count() > 1)
}

/// Ranges that cover this one, each longer than the last.
pub(super) fn stretches(Range { mut start, end }: Range<u64>) -> impl Iterator<Item = Range<u64>> {
    let mut len = STRETCH_BYTES.start;
    std::iter::from_fn(move || {
        let range = start..end.min(start.saturating_add(len));
        (start, len) = (range.end, STRETCH_BYTES.end.min(len * 16));
        (!range.is_empty()).then_some(range)
    })
}
