//! Whether the file that took another's place begins with all of it, where its gateway could not know of that one.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use blindmesh_rows::Shared;
use blindmesh_seal::{Displaces, ObjectId, saturating_usize};

use super::blocks::{Block, HEAD_BYTES, Rows, stretches};
use super::{Allowance, Compared, Side};
use crate::content::evidence::Evidence;
use crate::resolve::layout::{Layout, Parts};
use crate::resolve::naming::{Files, Neighbour, Tie};
use crate::resolve::{Which, resolve};
use crate::{Result, TableRow, Whereabouts};

/// A file with more parts than this before a gap is not taken for the start of another.
const MAX_PARTS_BEFORE_A_GAP: usize = 4096;
/// A file is followed through no more cards than this.
const MAX_CONTINUATIONS: usize = 64;
/// A database is compared in memory, so a larger one stays listed.
const MAX_DATABASE_BYTES: u64 = 128 << 20;
const LEAST_PAGE_BYTES: u64 = 512;
/// A clock or a count steps from row to row in far fewer ways than this.
const VARIED_STEPS: usize = 32;

/// A file, and those that may go on from it.
pub(crate) struct Candidates {
    pub file: Compared,
    takers: Vec<(Side, Neighbour)>,
    /// The first part that another disk saved next under its name.
    next: Option<Side>,
}

impl Compared {
    /// `None` if it stays listed whatever its bytes are.
    pub fn candidates(self, files: Files) -> Result<Option<Candidates>> {
        let mut takers = files.takers(&self.end, self.is_aside)?;
        takers.retain(|it| it.tie != Tie::Next);
        // Only it can warn of its suspect rows.
        if takers.is_empty() || files.has_undecided_rows_after(&self.end, self.end.part_end())? {
            return Ok(None);
        }
        let next = if self.is_aside && takers[0].tie == Tie::OfAnotherDisk {
            files.successor(&self.end)?
        } else {
            None
        };
        let next = next.filter(|(it, _)| files.visibility.shows(it));
        let with_side = |it: Neighbour| Ok((Side::ending_with(&it.end, files)?, it));
        Ok(Some(Candidates {
            next: next.map(|(it, _)| Side::ending_with(&it, files)).transpose()?,
            takers: takers.into_iter().map(with_side).collect::<Result<_>>()?,
            file: self,
        }))
    }
}

impl Candidates {
    /// Where its rows are listed, if it is left out. What cannot be compared now stays listed.
    pub async fn continuation(&self, evidence: &impl Evidence) -> Option<Whereabouts> {
        let own = &self.file.side;
        if let Some(next) = &self.next
            && own.has_its_rows_in(next, &Allowance::unlimited(), evidence).await == Some(true)
        {
            return Some(self.takers[0].1.whereabouts.clone());
        }
        for (side, taker) in self.takers.iter().filter(|(_, it)| !it.was_overwritten) {
            if Box::pin(own.goes_on_as(side, taker.tie, evidence)).await {
                return Some(taker.whereabouts.clone());
            }
        }
        None
    }
}

/// A file that is the start of the one that took its place is listed only as that.
pub(crate) async fn past_continuations(
    mut found: Whereabouts,
    evidence: &impl Evidence,
) -> Result<Whereabouts> {
    for _ in 0..MAX_CONTINUATIONS {
        let Whereabouts::Listed(name) = found.clone() else { break };
        let candidates = evidence.query(move |snapshot, visibility| {
            let choice = resolve(&name, Which::Latest, snapshot, visibility)?.found();
            Ok(choice.map(|it| it.candidates()).transpose()?.flatten())
        });
        let Some(candidates) = candidates.await? else { break };
        let Some(next) = candidates.continuation(evidence).await else { break };
        found = next;
    }
    Ok(found)
}

impl Side {
    /// Whether a later file begins with all of this one, and is not just another day with the same readings.
    pub(super) async fn goes_on_as(&self, later: &Self, tie: Tie, evidence: &impl Evidence) -> bool {
        self.is_start_of(later, evidence).await == Some(true)
            && (self.was_found_again_as(later, tie, evidence).await
                || self.is_unique(evidence).await == Some(true))
    }

    /// Whether a later file has this one's time, which a move keeps, or is what another disk found it to have grown to.
    async fn was_found_again_as(&self, later: &Self, tie: Tie, evidence: &impl Evidence) -> bool {
        let end = later.end.clone();
        let start = evidence.query(move |snapshot, visibility| Files { snapshot, visibility }.start_of(&end));
        let start = start.await.ok().flatten();
        let was_seen_to_begin =
            start.as_ref().and_then(|it| it.details.part?.displaces) == Some(Displaces::Log);
        let are_two_keys =
            self.end.key_of_file().zip(later.end.key_of_file()).is_some_and(|(one, other)| one != other);
        tie == Tie::OfAnotherDisk && (!are_two_keys || later.size > self.size && !was_seen_to_begin)
            || start.iter().chain([&later.end]).any(|it| it.details.time_ns == self.end.details.time_ns)
    }

    /// Whether no logger writes its bytes twice: it has rows that are dated or vary, or records that were added one by one, or no row at all.
    pub(super) async fn is_unique(&self, evidence: &impl Evidence) -> Option<bool> {
        let search = async {
            let (rows, end) = (self.first_rows(evidence).await?, self.end.clone());
            if rows.is_text {
                if blindmesh_rows::shared(&rows.set, &rows.set) != Shared::Undated {
                    return Some(true);
                }
                let layout = self.layout(evidence).await?;
                let head = after_gaps(&layout)..self.size.min(after_gaps(&layout) + HEAD_BYTES);
                return Some(has_readings_that_vary(&evidence.bytes_of(&layout, head).await?));
            }
            evidence
                .query(move |snapshot, visibility| Files { snapshot, visibility }.had_grown(&end))
                .await
                .ok()
        };
        self.remembered("is unique", self, evidence, search).await
    }

    pub(super) async fn has_dated_rows(&self, evidence: &impl Evidence) -> Option<bool> {
        self.first_rows(evidence).await.map(|it| blindmesh_rows::shared(&it.set, &it.set) == Shared::Dated)
    }

    async fn first_rows(&self, evidence: &impl Evidence) -> Option<Arc<Rows>> {
        let layout = Arc::new(self.layout(evidence).await?);
        match Block::all_of(&layout, after_gaps(&layout) + HEAD_BYTES, None, evidence).await?.last() {
            Some(block) => block.rows(evidence).await,
            None => Some(Arc::new(Rows { is_text: true, ..Rows::default() })),
        }
    }

    pub(super) async fn is_start_of(&self, later: &Self, evidence: &impl Evidence) -> Option<bool> {
        if later.size < self.size {
            return Some(false);
        }
        let compare = async {
            let (older, newer) = (self.layout(evidence).await?, later.layout(evidence).await?);
            // A digest also stands for bytes that have not arrived, and this file may be the only one that has them.
            let has_arrived = newer.gaps().all(|gap| older.stat.size <= gap.start);
            if has_arrived && have_one_digest(&older, &newer, evidence).await {
                return Some(true);
            }
            if !self.has_what_precedes_a_gap(&older, &newer, evidence).await? {
                return Some(false);
            }
            if begins_with(&newer, &older, evidence).await? {
                return Some(true);
            }
            // Another card saves retracted rows again, which its own read warns of.
            if self.end.part_end() == Some(self.size) {
                return Some(false);
            }
            let end = self.end.clone();
            let as_written = evidence.query(move |snapshot, visibility| {
                Parts::new(end.clone(), snapshot, visibility).with_retracted().layout().cloned()
            });
            begins_with(&newer, &as_written.await.ok()?, evidence).await
        };
        self.remembered("is the start", later, evidence, compare).await
    }

    /// What follows a gap may be a few bytes that any file has. So each part that came before it is compared too.
    async fn has_what_precedes_a_gap(
        &self,
        older: &Layout,
        newer: &Layout,
        evidence: &impl Evidence,
    ) -> Option<bool> {
        let Some(gap) = older.gaps().last() else { return Some(true) };
        let end = self.end.clone();
        let parts = evidence.query(move |snapshot, visibility| {
            let mut parts = Vec::new();
            snapshot.parts_beside(&end, 0..=gap.end - 1, |it| {
                if it.details.size > 0 && parts.len() <= MAX_PARTS_BEFORE_A_GAP && visibility.shows(&it) {
                    parts.extend(Parts::new(it, snapshot, visibility).lone_part());
                }
            })?;
            Ok(parts)
        });
        let parts = parts.await.ok()?;
        if parts.len() > MAX_PARTS_BEFORE_A_GAP || after_gaps(older) == older.stat.size {
            return Some(false);
        }
        for (offset, part) in parts {
            let size = part.stat.size;
            let Some(place) = newer.place_of(offset..offset.saturating_add(size)) else { return Some(false) };
            if evidence.bytes_of(&part, 0..size).await? != evidence.bytes_of(newer, place).await? {
                return Some(false);
            }
        }
        Some(true)
    }

    /// Whether both are SQLite databases, and the later has every row of this one. A database never begins with the last.
    pub(super) async fn has_its_rows_in(
        &self,
        later: &Self,
        allowance: &Allowance,
        evidence: &impl Evidence,
    ) -> Option<bool> {
        if !may_be_a_database(self.size) || !may_be_a_database(later.size) {
            return Some(false);
        }
        let compare = async {
            allowance.take(later.size)?;
            let mut lacking = HashMap::<_, i64>::new();
            Some(
                self.each_row(evidence, |row| *lacking.entry(row).or_default() += 1).await?
                    && later.each_row(evidence, |row| _ = lacking.get_mut(&row).map(|it| *it -= 1)).await?
                    && lacking.values().all(|&count| count <= 0),
            )
        };
        self.remembered("has every row and key", later, evidence, compare).await
    }

    /// Shows a hash of each row with its table's name, and says whether it is a sound database.
    async fn each_row(&self, evidence: &impl Evidence, mut visit: impl FnMut([u8; 16])) -> Option<bool> {
        let layout = self.layout(evidence).await?;
        if !evidence.bytes_of(&layout, 0..LEAST_PAGE_BYTES).await?.starts_with(b"SQLite") {
            return Some(false);
        }
        let bytes = evidence.bytes_of(&layout, 0..self.size).await?;
        let read = |offset, len| {
            let rest = bytes.get(saturating_usize(offset)..).unwrap_or_default();
            Ok(rest[..rest.len().min(saturating_usize(len))].to_vec())
        };
        let mut visit = |row: TableRow| {
            let hash = blake3::keyed_hash(row.hash.as_bytes(), row.table);
            visit(std::array::from_fn(|index| hash.as_bytes()[index]));
        };
        TableRow::each(self.size, &read, &mut visit).ok()
    }
}

pub(super) fn may_be_a_database(size: u64) -> bool {
    (1..=MAX_DATABASE_BYTES).contains(&size) && size.is_multiple_of(LEAST_PAGE_BYTES)
}

/// Whether its numbers step from row to row in so many ways that no other day would have the same.
fn has_readings_that_vary(text: &[u8]) -> bool {
    let value = |digits: &[u8]| {
        digits.iter().fold(0_u64, |sum, it| sum.wrapping_mul(10).wrapping_add((it - b'0').into()))
    };
    let numbers = |line: &[u8]| {
        Vec::from_iter(line.split(|it| !it.is_ascii_digit()).filter(|it| !it.is_empty()).map(value))
    };
    let rows = Vec::from_iter(text.split(|&byte| byte == b'\n').map(numbers));
    let steps = rows
        .windows(2)
        .map(|it| Vec::from_iter(it[1].iter().zip(&it[0]).map(|(now, &before)| now.wrapping_sub(before))));
    HashSet::<_>::from_iter(steps).len() >= VARIED_STEPS
}

/// Digests that differ settle nothing, since each gateway has a key of its own for them.
async fn have_one_digest(older: &Layout, newer: &Layout, evidence: &impl Evidence) -> bool {
    let size = older.stat.size;
    let Ok(Some(part)) = newer.part_ending_at(size, evidence).await else { return false };
    let digest_of = async |id: ObjectId| evidence.digest_of(id).await.filter(|it| it.end == size);
    let theirs = digest_of(older.stat.id).await;
    theirs.is_some() && digest_of(part.id).await == theirs
}

/// Whether one file has, in the same places, every byte of another that follows its last gap.
async fn begins_with(newer: &Layout, older: &Layout, evidence: &impl Evidence) -> Option<bool> {
    if newer.stat.size < older.stat.size {
        return Some(false);
    }
    for range in stretches(after_gaps(older)..older.stat.size) {
        if evidence.bytes_of(older, range.clone()).await? != evidence.bytes_of(newer, range).await? {
            return Some(false);
        }
    }
    Some(true)
}

pub(super) fn after_gaps(file: &Layout) -> u64 {
    file.gaps().last().map_or(0, |gap| gap.end)
}
