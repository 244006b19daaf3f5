//! Whether a file that is read repeats the rows of a later one, which is listed too.

use std::ops::Range;
use std::sync::Arc;

use blindmesh_rows::Shared;
use futures_util::future::{OptionFuture, join_all};

use super::blocks::{Block, HEAD_BYTES, stretches};
use super::continued::after_gaps;
use super::{Compared, Side, past_continuations};
use crate::content::evidence::Evidence;
use crate::resolve::conflict::Conflict;
use crate::resolve::layout::{Layout, Parts};
use crate::resolve::naming::{Files, Neighbour, Tie};
use crate::resolve::versions::Cause;
use crate::{Doubt, Flaw, Result, Whereabouts};

/// Of a neighbour, so many blocks at either end are compared.
const BLOCKS_AT_AN_END: usize = 4;
/// In a file that is not text, so many bytes stand for its last records,
const RECORDS_BYTES: u64 = 256;
/// and these for its first.
const BEYOND_A_HEADER: Range<u64> = 2048..2048 + RECORDS_BYTES;

/// A neighbour, and how much of it is compared.
pub(super) struct Other {
    pub side: Side,
    pub it: Neighbour,
    /// What it gains later is its logger's new rows, so no verdict has to be given again for those.
    compared_bytes: u64,
    /// See [`Files::namesake_beside`].
    namesake: Option<Side>,
}

/// A file's own blocks: all of them, and those of its head.
struct Own {
    file: Arc<Layout>,
    whole: Vec<Block>,
    head: Vec<Block>,
}

impl Compared {
    pub(super) async fn others(&self, evidence: &impl Evidence) -> Result<Vec<Other>> {
        let file = self.clone();
        let others = evidence.query(move |snapshot, visibility| {
            let files = Files { snapshot, visibility };
            let with_side = |it: Neighbour| {
                let least = file.side.size.saturating_add(HEAD_BYTES);
                let compared_bytes = if it.tie.is_by_its_head() {
                    HEAD_BYTES
                } else {
                    files.first_length(&it.end)?.max(least)
                };
                let is_far = !it.tie.is_of_a_taker();
                let namesake = if is_far { files.namesake_beside(&it.end, &file.end)? } else { None };
                let namesake = namesake.map(|it| Side::ending_with(&it, files)).transpose()?;
                Ok(Other { side: Side::ending_with(&it.end, files)?, it, compared_bytes, namesake })
            };
            file.neighbours(files)?.into_iter().map(with_side).collect::<Result<Vec<_>>>()
        });
        let mut own = Vec::new();
        for other in others.await? {
            // A gap in the namesake may hide the very rows that it shares with this file.
            let is_anothers = OptionFuture::from(other.namesake.as_ref().map(|it| async {
                Some(
                    it.is_start_of(&other.side, evidence).await?
                        && after_gaps(&it.layout(evidence).await?) == 0,
                )
            }));
            if Box::pin(is_anothers).await != Some(Some(true)) {
                own.push(other);
            }
        }
        Ok(own)
    }

    /// The worst that its neighbours make of it, unless an admin has settled that.
    pub async fn doubt(&self, layout: &Layout, evidence: &impl Evidence) -> Result<Option<Doubt>> {
        let id = self.warning_id();
        if evidence.query(move |_, visibility| Ok(visibility.is_settled(id))).await? {
            return Ok(None);
        }
        let mut others = Vec::new();
        for other in self.others(evidence).await? {
            // One that ranks lower may be left out for this very file.
            let listed = Whereabouts::Listed(other.it.name.clone());
            if other.it.tie != Tie::Unordered
                || !Box::pin(past_continuations(listed, evidence)).await?.names().contains(&self.name)
            {
                others.push(other);
            }
        }
        let verdicts = self.verdicts(layout, &others, evidence).await;
        let Some((other, shared @ (Shared::Undated | Shared::Dated))) =
            others.iter().zip(verdicts).rev().max_by_key(|it| it.1)
        else {
            return Ok(None);
        };
        let listed = past_continuations(Whereabouts::Listed(other.it.name.clone()), evidence).await?;
        Ok(Some(self.doubt_beside(listed.names().first().unwrap_or(&other.it.name), shared)))
    }

    fn doubt_beside(&self, other: &str, shared: Shared) -> Doubt {
        let (name, other_name, version) = (self.name.clone(), other.to_owned(), self.warning_id());
        if shared == Shared::Dated {
            Doubt::Conflict(Conflict { name, other_name, version, cause: Cause::SharedRows })
        } else {
            Doubt::Flaw(name, Flaw::Twin(other_name, version))
        }
    }

    async fn verdicts(&self, layout: &Layout, others: &[Other], evidence: &impl Evidence) -> Vec<Shared> {
        if others.is_empty() {
            return Vec::new();
        }
        let file = Arc::new(layout.clone());
        let whole = Block::all_of(&file, u64::MAX, None, evidence).await;
        let head = Block::all_of(&file, after_gaps(&file) + HEAD_BYTES, None, evidence).await;
        let own = whole.zip(head).map(|(whole, head)| Own { file, whole, head });
        let judge = async |other: &Other| {
            let verdict = async { Box::pin(self.shared_with(own.as_ref()?, other, evidence)).await };
            // What cannot be compared now warns, and is refused if it took this file's place.
            let is_a_taker = other.it.tie.is_of_a_taker();
            verdict.await.unwrap_or(if is_a_taker { Shared::Dated } else { Shared::Undated })
        };
        join_all(Vec::from_iter(others.iter().map(&judge))).await
    }

    /// [`Shared::Dated`] also stands for other bytes that no logger writes twice.
    async fn shared_with(&self, own: &Own, other: &Other, evidence: &impl Evidence) -> Option<Shared> {
        let (Other { side, it: Neighbour { tie, .. }, compared_bytes, .. }, mut shared) =
            (other, Shared::Nothing);
        let file = Arc::new(side.layout(evidence).await?);
        let mut theirs =
            Block::all_of(&file, after_gaps(&file).saturating_add(*compared_bytes), None, evidence).await?;
        if theirs.len() > 2 * BLOCKS_AT_AN_END {
            theirs.drain(BLOCKS_AT_AN_END..theirs.len() - BLOCKS_AT_AN_END);
        }
        for ours in if tie.is_by_its_head() { &own.head } else { &own.whole } {
            for block in &theirs {
                shared =
                    shared.max(block.verdict_on((&ours.key, ours.rows(evidence)), evidence).await?.shared);
                if shared == Shared::Dated {
                    return Some(shared);
                }
            }
        }
        // Gauges that begin their files together may well have the same undated rows. Only a move also keeps the time.
        if tie.may_be_chance() && !self.side.is_unique(evidence).await? {
            let was_moved = shared != Shared::Nothing && self.side.goes_on_as(side, *tie, evidence).await;
            return Some(if was_moved { shared } else { Shared::Nothing });
        }
        // Pictures that take each other's place are not compared any further.
        if *tie == Tie::Next
            && (shared != Shared::Nothing
                || !(self.side.is_unique(evidence).await?
                    || self.side.is_being_filled_in(&own.file, evidence).await?
                    || side.size > self.side.size && self.side.is_start_of(side, evidence).await?))
        {
            return Some(shared);
        }
        if shared == Shared::Nothing {
            let compare = async {
                let Some(head) = own.head.last() else { return Some(false) };
                Some(!head.rows(evidence).await?.is_text && shares_records(&own.file, &file, evidence).await?)
            };
            // It may yet get the records that it is too short for.
            let has_them = if side.size < self.side.size && side.size < BEYOND_A_HEADER.end {
                compare.await?
            } else {
                self.side.remembered("shares records", side, evidence, compare).await?
            };
            let are_unique = has_them && self.side.is_unique(evidence).await?;
            return Some(if are_unique {
                Shared::Dated
            } else if has_them {
                Shared::Undated
            } else {
                shared
            });
        }
        // Another gauge may have the same undated rows by chance. The very same file, moved or grown, is another matter.
        let is_its_start = self.side.is_start_of(side, evidence).await == Some(true);
        let has_grown = is_its_start && side.size > self.side.size;
        Some(if has_grown || self.side.goes_on_as(side, *tie, evidence).await {
            Shared::Dated
        } else if tie.may_be_chance() {
            Shared::Nothing
        } else {
            shared
        })
    }
}

impl Side {
    /// Whether it ends in zeros, as a recording does that has its full length from the start.
    async fn is_being_filled_in(&self, file: &Layout, evidence: &impl Evidence) -> Option<bool> {
        let end = self.size.saturating_sub(RECORDS_BYTES).max(after_gaps(file))..self.size;
        let look = async { Some(evidence.bytes_of(file, end).await?.iter().all(|&byte| byte == 0)) };
        self.remembered("ends in zeros", self, evidence, look).await
    }
}

impl Files<'_> {
    /// How long a file was when it was first saved, in however many parts.
    fn first_length(&self, end: &crate::catalog::Object) -> Result<u64> {
        let mut part = self.start_of(end)?;
        while let Some(at) = part
            .as_ref()
            .filter(|it| it.details.part.is_some_and(|it| it.more_follows))
            .and_then(|it| it.part_end())
        {
            part = None;
            self.snapshot.parts_beside(end, at..=at, |it| {
                part = part.take().or(Some(it).filter(|it| it.details.size > 0))
            })?;
        }
        match part.filter(|it| it.details.size > 0).and_then(|it| it.part_end()) {
            Some(length) => Ok(length),
            None => Ok(Parts::new(end.clone(), self.snapshot, self.visibility).stat()?.size),
        }
    }
}

/// Files that are not text share records if one has the other's last in the same place, or they begin alike beyond any header.
async fn shares_records(older: &Layout, newer: &Layout, evidence: &impl Evidence) -> Option<bool> {
    let (last, newer_last) = (last_records(older, evidence).await?, last_records(newer, evidence).await?);
    let is_filled =
        BEYOND_A_HEADER.end <= last.end.max(after_gaps(older)).min(newer_last.end.max(after_gaps(newer)));
    let is_in = |file: &Layout, it: &Range<u64>| {
        it.end <= file.stat.size && file.gaps().all(|gap| gap.end <= it.start || it.end <= gap.start)
    };
    let is_in_both = |it: &Range<u64>| !it.is_empty() && is_in(older, it) && is_in(newer, it);
    for range in [last, newer_last].into_iter().chain(is_filled.then_some(BEYOND_A_HEADER)).filter(is_in_both)
    {
        let sample = evidence.bytes_of(older, range.clone()).await?;
        if sample.iter().any(|&byte| byte != 0) && evidence.bytes_of(newer, range).await? == sample {
            return Some(true);
        }
    }
    Some(false)
}

/// Where a file's last bytes are, before any zeros that are yet to be filled in.
async fn last_records(file: &Layout, evidence: &impl Evidence) -> Option<Range<u64>> {
    let (start, size) = (after_gaps(file), file.stat.size);
    for back in stretches(0..size - start) {
        let from = size - back.end;
        if let Some(last) =
            evidence.bytes_of(file, from..size - back.start).await?.iter().rposition(|&byte| byte != 0)
        {
            let end = from + last as u64 + 1;
            return Some(end.saturating_sub(RECORDS_BYTES).max(start)..end);
        }
    }
    Some(0..0)
}
