//! The `lives` table: what each capsule names, and what its batches have shown of it.

use std::collections::HashMap;
use std::sync::Arc;

use blindmesh_seal::{Dot, Life, MachineId};
use parking_lot::Mutex;
use rusqlite::{Connection, OptionalExtension, params};

use super::hashes::Entry;
use super::{Arrival, forks};
use crate::resolve::versions::{Comeback, History, Story};
use crate::{Error, Result};

/// The history that was last read, by its revision. Names are read in order, so one is enough.
pub(super) type LastHistory = Mutex<Option<(i64, Arc<History>)>>;

/// Adds what a batch shows of its life. It is in `batches` by now, and `unwritten` are part of the index by hash.
pub(super) fn note_batch(
    db: &Connection,
    producer: i64,
    arrival: &Arrival,
    unwritten: &[Entry],
) -> Result<()> {
    let (Some(era), Some((life, link))) = (arrival.era, arrival.link) else { return Ok(()) };
    let known = story(db, producer, life)?;
    let is_new = known.is_none();
    let mut story = known.unwrap_or_default();
    story.note_capsule(arrival.capsule, Some(&arrival.after[..]).filter(|after| !after.is_empty()));
    story.note_batch(era.id, arrival.ordinals(), link + arrival.batch.count);
    // A thief can claim any link, and cannot make an object open under one that was used before the theft.
    if arrival.is_open() {
        forks::review(db, producer, arrival, &mut story, unwritten)?;
    }
    if story.places.len() > 1 {
        // A disk that shifts its positions may have signed the same objects again, in another era and elsewhere.
        let mut update = db.prepare_cached(
            "UPDATE batches INDEXED BY batches_by_life SET may_have_twins = TRUE
            WHERE producer = ? AND life = ? AND is_open AND NOT may_have_twins",
        )?;
        update.execute(params![producer, life.cast_signed()])?;
    }
    keep(db, producer, life, &story)?;
    revise(db, producer, is_new)
}

/// From this link on, a life comes after this object of another. Only an excerpt says so.
pub(super) fn note_prev(db: &Connection, producer: i64, (life, link): (Life, u32), last: Dot) -> Result<()> {
    let mut story = story(db, producer, life)?.ok_or(Error::CatalogDamaged)?;
    story.note_prev(link, last);
    keep(db, producer, life, &story)?;
    revise(db, producer, false)
}

fn keep(db: &Connection, producer: i64, life: Life, story: &Story) -> Result<()> {
    let mut insert = db.prepare_cached("INSERT OR REPLACE INTO lives VALUES (?, ?, ?)")?;
    Ok(insert.execute(params![producer, life.cast_signed(), encode(life, story)]).map(drop)?)
}

/// It counts among the producer's lives, so that it cannot go missing unnoticed.
pub(super) fn note_comeback(db: &Connection, producer: i64, comeback: &Comeback) -> Result<()> {
    let mut insert = db.prepare_cached("INSERT OR IGNORE INTO comebacks VALUES (?, ?)")?;
    let is_new = insert.execute(params![producer, encode(0, comeback)])? > 0;
    revise(db, producer, is_new)
}

fn revise(db: &Connection, producer: i64, has_one_more: bool) -> Result<()> {
    let update = "UPDATE producers SET lives = lives + ?, revision = random() WHERE number = ?";
    Ok(db.prepare_cached(update)?.execute(params![has_one_more, producer]).map(drop)?)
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
    let mut select = db.prepare_cached("SELECT comeback FROM comebacks WHERE producer = ?")?;
    let comebacks = select.query_and_then([producer], |row| decode(0, &row.get::<_, Vec<u8>>(0)?))?;
    let comebacks: Vec<_> = comebacks.collect::<Result<_>>()?;
    // No read would look for the versions of a life that had gone missing.
    if stories.len() + comebacks.len() != count {
        return Err(Error::CatalogDamaged);
    }
    let history = Arc::new(History::new(&stories).with(comebacks));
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

pub(super) fn story(db: &Connection, producer: i64, life: Life) -> Result<Option<Story>> {
    let mut select = db.prepare_cached("SELECT story FROM lives WHERE producer = ? AND life = ?")?;
    let column: Option<Vec<u8>> =
        select.query_row([producer, life.cast_signed()], |row| row.get(0)).optional()?;
    column.map(|column| decode(life, &column)).transpose()
}

pub(super) fn encode(life: Life, story: &impl minicbor::Encode<()>) -> Vec<u8> {
    let mut bytes = minicbor::to_vec(story).expect("a Vec takes any write");
    bytes.extend(checksum(life, &bytes));
    bytes
}

fn decode<T: for<'a> minicbor::Decode<'a, ()>>(life: Life, column: &[u8]) -> Result<T> {
    let intact = column.split_last_chunk().filter(|(cbor, crc)| checksum(life, cbor) == **crc);
    intact.and_then(|(cbor, _)| minicbor::decode(cbor).ok()).ok_or(Error::CatalogDamaged)
}

fn checksum(life: Life, cbor: &[u8]) -> [u8; 4] {
    crc32fast::hash(&[&life.to_le_bytes(), cbor].concat()).to_le_bytes()
}
