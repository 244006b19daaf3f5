//! Finding that a running process was copied, as a snapshot does, from what its life has published.
//!
//! One process gives each link to one object, and gives later positions later links. The only exception is rows that it
//! held and then *replaced*: an image of its disk may yet send those. But no batch of that life goes on from them.

use std::ops::Range;

use blindmesh_seal::{BatchId, Life};
use rusqlite::{Connection, params};

use super::hashes::{self, Entry};
use super::{Arrival, eras};
use crate::Result;
use crate::versions::{Replaced, Story};

/// A batch of the life, all of whose labels opened.
struct Stretch {
    number: i64,
    id: i64,
    prev: Option<i64>,
    era: Option<i64>,
    positions: Range<u64>,
    links: Range<u32>,
    rows_from: u64,
}

impl Stretch {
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

/// Works out what all the life's batches show, now that one has come that does not simply go on from the rest.
pub(super) fn review(
    db: &Connection,
    producer: i64,
    arrival: &Arrival,
    story: &mut Story,
    unwritten: &[Entry],
) -> Result<()> {
    let Some((life, link)) = arrival.link else { return Ok(()) };
    let all = stretches(db, producer, life, story)?;
    for other in &all {
        let disputed = first_disputed_link(db, (arrival, link), other, unwritten)?;
        story.split_at = story.split_at.into_iter().chain(disputed).min();
    }
    // A disk that shifts its positions may sign the same objects again elsewhere. Its positions then show nothing.
    let is_twin =
        |pair: &[Stretch]| pair[1].links.start < pair[0].links.end && pair[0].slack() != pair[1].slack();
    let has_shifted = story.split_at.is_none() && all.windows(2).any(is_twin);
    let replaced = if has_shifted { Vec::new() } else { replaced_among(&all) };

    let is_copied = replaced.iter().any(|&(stretch, from)| {
        let goes_on = |next: &Stretch| next.prev == Some(stretch.id) && next.slack() != stretch.slack();
        from < stretch.rows_from || all.iter().any(goes_on)
    });
    story.copied_at =
        replaced.iter().map(|(stretch, from)| stretch.link_at(*from)).min().filter(|_| is_copied);
    story.replaced = Vec::from_iter(replaced.iter().filter_map(|&(stretch, from)| {
        let (positions, links) = (from..stretch.positions.end, stretch.link_at(from)..stretch.links.end);
        Some(Replaced { life, era: eras::era_from(stretch.era)?, positions, links })
    }));
    story.replaced.dedup_by(|later, earlier| earlier.absorbs(later));
    Ok(())
}

/// In order of their links.
fn stretches(db: &Connection, producer: i64, life: Life, story: &Story) -> Result<Vec<Stretch>> {
    let mut select = db.prepare_cached(
        "SELECT number, id, prev, era, first, first + count, link, link + count, rows_from FROM batches
        WHERE producer = ? AND first >= ? AND first < ? AND era = ? AND life = ? AND is_open",
    )?;
    let mut all = Vec::new();
    for (era, at) in &story.places {
        let mut rows =
            select.query(params![producer, at.start, at.end, eras::era_column(*era), life.cast_signed()])?;
        while let Some(row) = rows.next()? {
            all.push(Stretch {
                number: row.get(0)?,
                id: short(BatchId::from_bytes(row.get(1)?)),
                prev: row.get(2)?,
                era: row.get(3)?,
                positions: row.get(4)?..row.get(5)?,
                links: row.get(6)?..row.get(7)?,
                rows_from: row.get(8)?,
            });
        }
    }
    all.sort_by_key(|stretch| (stretch.links.start, stretch.id));
    Ok(all)
}

/// The batches that have a position to which the life came back with a later link, each with the first such.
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

/// The first link that two batches give to different objects.
fn first_disputed_link(
    db: &Connection,
    (arrival, link): (&Arrival, u32),
    other: &Stretch,
    unwritten: &[Entry],
) -> Result<Option<u32>> {
    let is_agreed = |at: u32| -> Result<bool> {
        let prefix = hashes::prefix(&arrival.objects[(at - link) as usize].id);
        let is_it =
            |it: &Entry| (it.prefix, it.batch, it.item) == (prefix, other.number, at - other.links.start);
        Ok(unwritten.iter().rev().any(is_it) || hashes::find(db, prefix)?.iter().any(is_it))
    };
    let shared = link.max(other.links.start)..(link + arrival.batch.count).min(other.links.end);
    // Two copies that have parted never agree again, so honest twins cost one look.
    let mut first = shared.end;
    while first > shared.start && !is_agreed(first - 1)? {
        first -= 1;
    }
    Ok((first < shared.end).then_some(first))
}
