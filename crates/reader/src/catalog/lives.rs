//! The `lives` table: what each capsule names, and what its batches have shown of it.

use std::collections::HashMap;
use std::sync::Arc;

use blindmesh_seal::{Dot, Life, MachineId};
use parking_lot::Mutex;
use rusqlite::{Connection, OptionalExtension, params};

use super::Arrival;
use super::eras::Overlap;
use super::hashes::{self, Entry};
use crate::versions::{History, Story};
use crate::{Error, Result};

/// The history that was last read, by its revision. Names are read in order, so one is enough.
pub(super) type LastHistory = Mutex<Option<(i64, Arc<History>)>>;

/// Adds what a batch shows of its life. `split_at` is what [`first_disputed_link`] made of it.
pub(super) fn note_batch(
    db: &Connection,
    producer: i64,
    arrival: &Arrival,
    split_at: Option<u32>,
) -> Result<()> {
    let (Some(era), Some((life, link))) = (arrival.era, arrival.link) else { return Ok(()) };
    let known = story(db, producer, life)?;
    let is_new = known.is_none();
    let mut story = known.unwrap_or_default();
    story.note_capsule(arrival.capsule, Some(&arrival.after[..]).filter(|_| !arrival.sealed));
    story.note_batch(era.id, arrival.batch.positions(), link + arrival.batch.count);
    story.split_at = story.split_at.into_iter().chain(split_at).min();
    if story.places.len() > 1 {
        // A disk that shifts its positions may have signed the same objects again, in another era and elsewhere.
        let mut update = db.prepare_cached(
            "UPDATE batches SET may_have_twins = TRUE
            WHERE producer = ? AND first >= ? AND first < ? AND life = ? AND NOT may_have_twins",
        )?;
        for (_, positions) in &story.places {
            update.execute(params![producer, positions.start, positions.end, life.cast_signed()])?;
        }
    }
    let mut insert = db.prepare_cached("INSERT OR REPLACE INTO lives VALUES (?, ?, ?)")?;
    insert.execute(params![producer, life.cast_signed(), encode(life, &story)])?;
    let mut revise =
        db.prepare_cached("UPDATE producers SET lives = lives + ?, revision = random() WHERE number = ?")?;
    revise.execute(params![is_new, producer])?;
    Ok(())
}

/// The first link that this batch, and one that overlaps it, give to different objects of one life. One process never
/// does that, so a running process was copied. `unwritten` are part of the index by hash.
///
/// Different objects at one *position* show less: an image may send the held rows that its original gathered.
pub(super) fn first_disputed_link(
    db: &Connection,
    arrival: &Arrival,
    others: &[Overlap],
    unwritten: &[Entry],
) -> Result<Option<u32>> {
    // A thief can claim any link, and cannot make an object open under one that was used before the theft.
    let Some((life, link)) = arrival.link.filter(|_| arrival.is_open()) else { return Ok(None) };
    let mut disputed = Vec::new();
    for other in others {
        let Some((_, their_link)) = other.link.filter(|&(theirs, _)| theirs == life.cast_signed()) else {
            continue;
        };
        let is_agreed = |at: u32| -> Result<bool> {
            let prefix = hashes::prefix(&arrival.objects[(at - link) as usize].id);
            let is_it =
                |it: &Entry| (it.prefix, it.batch, it.item) == (prefix, other.number, at - their_link);
            Ok(hashes::find(db, prefix)?.iter().chain(unwritten).any(is_it))
        };
        let shared =
            link.max(their_link)..(link + arrival.batch.count).min(their_link.saturating_add(other.count));
        // Two copies that have parted never agree again, so honest twins cost one look.
        let mut first = shared.end;
        while first > shared.start && !is_agreed(first - 1)? {
            first -= 1;
        }
        if first < shared.end {
            disputed.push(first);
        } else if shared.is_empty() {
            disputed.extend(first_link_of_no_held_row(db, (arrival, link), (other, their_link))?);
        }
    }
    Ok(disputed.into_iter().min())
}

/// Of two batches that give the same positions different links of one life, the one with the earlier links should have
/// only rows there, which the other has gathered. If it has anything else, gives its link at the first shared position.
fn first_link_of_no_held_row(
    db: &Connection,
    (arrival, link): (&Arrival, u32),
    (other, their_link): (&Overlap, u32),
) -> Result<Option<u32>> {
    let from = arrival.batch.first.max(other.first);
    let index = |first| u32::try_from(from - first).unwrap_or(u32::MAX);
    let (ours, theirs) = (index(arrival.batch.first), index(other.first));
    if link < their_link {
        let mut labels =
            arrival.objects.iter().skip(ours as usize).filter_map(|object| object.label.as_ref());
        return Ok(labels.any(|label| label.part.is_none()).then_some(link + ours));
    }
    // No index leads from a batch to its objects, so this looks through its station's.
    let mut select = db.prepare_cached(
        "SELECT 1 FROM objects WHERE name >= ?1 AND name < rtrim(?1, '/') || '0'
        AND batch = ?2 AND position >= ?3 AND file IS NULL",
    )?;
    let has_any = select.exists(params![arrival.station.name.prefix(), other.number, from])?;
    Ok(has_any.then_some(their_link.saturating_add(theirs)))
}

pub(super) fn history(db: &Connection, last: &LastHistory, producer: MachineId) -> Result<Arc<History>> {
    let mut select = db.prepare_cached("SELECT number, lives, revision FROM producers WHERE id = ?")?;
    let found = select.query_row([producer.as_bytes()], |row| row.try_into()).optional()?;
    let (producer, count, revision): (i64, usize, i64) = found.ok_or(Error::CatalogDamaged)?;
    if let Some((_, history)) = last.lock().as_ref().filter(|(known, _)| *known == revision) {
        return Ok(history.clone());
    }
    let mut select = db.prepare_cached("SELECT life, story FROM lives WHERE producer = ?")?;
    let stories = select.query_and_then([producer], |row| {
        let life = row.get::<_, i64>(0)?.cast_unsigned();
        Ok((life, decode(life, &row.get::<_, Vec<u8>>(1)?)?))
    })?;
    let stories: HashMap<_, _> = stories.collect::<Result<_>>()?;
    // No read would look for the versions of a life that had gone missing.
    if stories.len() != count {
        return Err(Error::CatalogDamaged);
    }
    let history = Arc::new(History::new(&stories));
    *last.lock() = Some((revision, history.clone()));
    Ok(history)
}

/// The dot of the object at this index of a batch, given that batch's life and first link.
#[expect(clippy::cast_possible_truncation, reason = "an index in one batch")]
pub(super) fn dot_at(link: Option<(Life, u32)>, index: u64) -> Option<Dot> {
    link.map(|(life, link)| Dot {
        life,
        end: link.wrapping_add(index as u32).wrapping_add(1),
        is_heard: false,
    })
}

fn story(db: &Connection, producer: i64, life: Life) -> Result<Option<Story>> {
    let mut select = db.prepare_cached("SELECT story FROM lives WHERE producer = ? AND life = ?")?;
    let column: Option<Vec<u8>> =
        select.query_row([producer, life.cast_signed()], |row| row.get(0)).optional()?;
    column.map(|column| decode(life, &column)).transpose()
}

pub(super) fn encode(life: Life, story: &Story) -> Vec<u8> {
    let mut bytes = minicbor::to_vec(story).expect("a Vec takes any write");
    bytes.extend(checksum(life, &bytes));
    bytes
}

fn decode(life: Life, column: &[u8]) -> Result<Story> {
    let intact = column.split_last_chunk().filter(|(cbor, crc)| checksum(life, cbor) == **crc);
    intact.and_then(|(cbor, _)| minicbor::decode(cbor).ok()).ok_or(Error::CatalogDamaged)
}

fn checksum(life: Life, cbor: &[u8]) -> [u8; 4] {
    crc32fast::hash(&[&life.to_le_bytes(), cbor].concat()).to_le_bytes()
}
