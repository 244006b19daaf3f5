//! Finding that a running process was copied, as a snapshot does, from what its life has published.
//!
//! One process gives each link to one object, and gives later positions of each log later links. The only exception is rows that it
//! held and then *replaced*: an image of its disk may yet send those. But no batch of that life goes on from them.

use std::collections::HashMap;
use std::ops::Range;

use blindmesh_seal::{BatchId, CHAIN_LINKS, Life, Priority};
use rusqlite::{Connection, OptionalExtension, params};

use super::hashes::{self, Entry};
use super::{Arrival, eras};
use crate::Result;
use crate::resolve::versions::{Replaced, Story};

/// Each batch of a tangled life costs a look at all the others. One with more than this proves nothing, and costs no more.
const MOST_BATCHES: usize = 2 * CHAIN_LINKS as usize;

/// A batch of the life, all of whose labels opened.
struct Stretch {
    number: i64,
    id: i64,
    prev: Option<i64>,
    era: Option<i64>,
    positions: Range<u64>,
    links: Range<u32>,
    rows_from: u64,
    lead: i64,
}

impl Stretch {
    fn log(&self) -> Priority {
        Priority::at(self.positions.start)
    }

    /// Two batches have the same only if no link was used up between them.
    fn slack(&self) -> i128 {
        i128::from(self.links.start) - i128::from(self.positions.start)
    }

    fn link_at(&self, position: u64) -> u32 {
        self.links.start.saturating_add((position - self.positions.start).try_into().unwrap_or(u32::MAX))
    }
}

pub(super) fn short(batch: BatchId) -> i64 {
    i64::from_le_bytes(*batch.as_bytes().first_chunk().expect("an id has 32 bytes"))
}

/// Takes in what one more batch shows of its life. It is in `batches` already.
pub(super) fn review(
    db: &Connection,
    producer: i64,
    arrival: &Arrival,
    story: &mut Story,
    unwritten: &[Entry],
) -> Result<()> {
    let Some((life, link)) = arrival.link.filter(|_| story.split_at != Some(0)) else { return Ok(()) };
    story.is_tangled = story.is_tangled
        || shares_a_link(db, producer, arrival, (life, link))?
        || !fits_between_neighbours(db, producer, arrival, (life, link))?;
    if !story.is_tangled {
        return Ok(());
    }
    let mut all = stretches(db, (producer, life, 0), ">= ?3", MOST_BATCHES + 1)?;
    if all.len() > MOST_BATCHES {
        (story.split_at, story.replaced) = (Some(0), Vec::new());
        return Ok(());
    }
    all.sort_by_key(|stretch| (stretch.links.start, stretch.id));
    // Those that came before agree with each other as far as the split, so one of them is enough for each link.
    let mut compared_to = link;
    for other in all.iter().filter(|other| other.id != short(arrival.batch.id)) {
        let links =
            compared_to.max(other.links.start)..other.links.end.min(story.split_at.unwrap_or(u32::MAX));
        let disputed = first_disputed_link(db, (arrival, link), other, links, unwritten)?;
        story.split_at = disputed.or(story.split_at);
        compared_to = compared_to.max(other.links.end);
    }
    // A disk that shifts its positions may sign the same objects again elsewhere. Its positions then show nothing.
    let is_twin =
        |pair: &[Stretch]| pair[1].links.start < pair[0].links.end && pair[0].slack() != pair[1].slack();
    let has_shifted = story.split_at.is_none() && all.windows(2).any(is_twin);
    all.sort_by_key(Stretch::log);
    let logs = all.chunk_by(|one, next| one.log() == next.log());
    let replaced = Vec::from_iter(logs.filter(|_| !has_shifted).flat_map(replaced_among));

    let followed: HashMap<_, _> = replaced.iter().map(|(stretch, _)| (stretch.id, stretch.slack())).collect();
    let goes_on =
        |next: &Stretch| next.prev.and_then(|it| followed.get(&it)).is_some_and(|it| *it != next.slack());
    let is_copied =
        replaced.iter().any(|(stretch, from)| *from < stretch.rows_from) || all.iter().any(goes_on);
    story.copied_at =
        replaced.iter().map(|(stretch, from)| stretch.link_at(*from)).min().filter(|_| is_copied);
    story.replaced = Vec::from_iter(replaced.iter().filter_map(|&(stretch, from)| {
        let [start, end] = [from, stretch.positions.end].map(|it| it.saturating_add_signed(stretch.lead));
        let (ordinals, links) = (start..end, stretch.link_at(from)..stretch.links.end);
        Some(Replaced { life, era: eras::era_from(stretch.era)?, ordinals, links })
    }));
    story.replaced.dedup_by(|later, earlier| earlier.absorbs(later));
    Ok(())
}

/// Whether another batch of a life that was in order has any of this one's links. It may be of another log.
fn shares_a_link(
    db: &Connection,
    producer: i64,
    arrival: &Arrival,
    (life, link): (Life, u32),
) -> Result<bool> {
    let mut select = db.prepare_cached(
        "SELECT link + count FROM batches INDEXED BY batches_by_link
        WHERE producer = ? AND life = ? AND is_open AND link < ? AND id != ? ORDER BY link DESC LIMIT 1",
    )?;
    let params =
        params![producer, life.cast_signed(), link + arrival.batch.count, arrival.batch.id.as_bytes()];
    Ok(select.query_row(params, |row| row.get::<_, u32>(0)).optional()?.is_some_and(|end| link < end))
}

/// Whether a batch leaves a life that was in order still so. That is all that most ever cost, however they arrive.
fn fits_between_neighbours(
    db: &Connection,
    producer: i64,
    arrival: &Arrival,
    (life, link): (Life, u32),
) -> Result<bool> {
    let (batch, key) = (&arrival.batch, (producer, life, arrival.batch.first));
    let mut before = stretches(db, key, "< ?3 ORDER BY first DESC", 1)?;
    let mut after = stretches(db, key, ">= ?3 ORDER BY first", 2)?;
    before.retain(|it| it.log() == Priority::at(batch.first));
    after.retain(|it| it.id != short(batch.id) && it.log() == Priority::at(batch.first));
    Ok(before.iter().all(|it| it.positions.end <= batch.first && it.links.end <= link)
        && after.iter().all(|it| batch.end() <= it.positions.start && link + batch.count <= it.links.start))
}

/// Up to `most` of a life's batches. `first` compares their first positions with the one that is given.
fn stretches(
    db: &Connection,
    (producer, life, position): (i64, Life, u64),
    first: &str,
    most: usize,
) -> Result<Vec<Stretch>> {
    let mut select = db.prepare_cached(&format!(
        "SELECT number, id, prev, era, first, first + count, link, link + count, rows_from, lead
        FROM batches INDEXED BY batches_by_life WHERE producer = ?1 AND life = ?2 AND is_open AND first {first} LIMIT ?4"
    ))?;
    let stretches = select.query_map(params![producer, life.cast_signed(), position, most], |row| {
        Ok(Stretch {
            number: row.get(0)?,
            id: short(BatchId::from_bytes(row.get(1)?)),
            prev: row.get(2)?,
            era: row.get(3)?,
            positions: row.get(4)?..row.get(5)?,
            links: row.get(6)?..row.get(7)?,
            rows_from: row.get(8)?,
            lead: row.get(9)?,
        })
    })?;
    Ok(stretches.collect::<Result<_, _>>()?)
}

/// The batches that have a position to which the life came back with a later link, each with the first such. `all` are
/// in order of their links.
fn replaced_among(all: &[Stretch]) -> Vec<(&Stretch, u64)> {
    let mut least_from = vec![u64::MAX; all.len() + 1];
    for (index, stretch) in all.iter().enumerate().rev() {
        least_from[index] = least_from[index + 1].min(stretch.positions.start);
    }
    let replaced = all.iter().filter_map(|stretch| {
        let back_to = least_from[all.partition_point(|it| it.links.start < stretch.links.end)];
        (back_to < stretch.positions.end).then(|| (stretch, back_to.max(stretch.positions.start)))
    });
    replaced.collect()
}

/// The first of these links that two batches give to different objects.
fn first_disputed_link(
    db: &Connection,
    (arrival, link): (&Arrival, u32),
    other: &Stretch,
    links: Range<u32>,
    unwritten: &[Entry],
) -> Result<Option<u32>> {
    let is_agreed = |at: u32| -> Result<bool> {
        let prefix = hashes::prefix(&arrival.objects[(at - link) as usize].id);
        let is_it =
            |it: &Entry| (it.prefix, it.batch, it.item) == (prefix, other.number, at - other.links.start);
        Ok(unwritten.iter().rev().any(is_it) || hashes::find(db, prefix)?.iter().any(is_it))
    };
    let shared = links.start..links.end.min(link + arrival.batch.count);
    // Two copies that have parted never agree again, so honest twins cost one look.
    let mut first = shared.end;
    while first > shared.start && !is_agreed(first - 1)? {
        first -= 1;
    }
    Ok((first < shared.end).then_some(first))
}
