//! The `eras` table, and noticing where a producer's batches overlap.

use std::ops::Range;

use blindmesh_seal::{Era, EraId, MAX_BATCH_OBJECTS, MachineId};
use rusqlite::{Connection, OptionalExtension, params};

use super::Arrival;
use crate::versions::{Epoch, History};
use crate::{Error, Result};

/// Notes the era of a batch that is about to be added. Returns whether it shares a position with another.
pub(super) fn note_batch(db: &Connection, producer: i64, arrival: &Arrival) -> Result<bool> {
    let others = overlapping(db, producer, &arrival.batch.positions())?;
    for other in &others {
        db.prepare_cached("UPDATE batches SET overlaps = TRUE WHERE number = ?")?.execute([other.number])?;
    }
    if let Some(era) = arrival.era {
        let is_fork = |other: &&Other| other.era == Some(era.id) && other.links != arrival.links();
        let forks = others.iter().filter(is_fork).map(|other| other.from_overlap.clone());
        note_era(db, producer, era, forks)?;
    }
    Ok(!others.is_empty())
}

/// A batch that has some of the positions that were asked about.
struct Other {
    number: i64,
    /// From the first position that both have, to the end of the longer. Histories that part do not meet again.
    from_overlap: Range<u64>,
    era: Option<EraId>,
    links: i64,
}

fn overlapping(db: &Connection, producer: i64, positions: &Range<u64>) -> Result<Vec<Other>> {
    let mut select = db.prepare_cached(
        "SELECT number, first, first + count, overlaps, links, era FROM batches
        WHERE producer = ?1 AND first < ?2 AND first > ?3 - ?4 ORDER BY first DESC",
    )?;
    let mut rows = select.query(params![producer, positions.end, positions.start, MAX_BATCH_OBJECTS])?;
    let mut others = Vec::new();
    while let Some(row) = rows.next()? {
        let (start, end): (u64, u64) = (positions.start.max(row.get(1)?), row.get(2)?);
        if start < end.min(positions.end) {
            others.push(Other {
                number: row.get(0)?,
                from_overlap: start..end.max(positions.end),
                links: row.get(4)?,
                era: era_from(row.get(5)?),
            });
        } else if !row.get::<_, bool>(3)? {
            // An earlier batch that reached these positions would have overlapped this one.
            break;
        }
    }
    Ok(others)
}

fn note_era(db: &Connection, producer: i64, era: Era, forks: impl Iterator<Item = Range<u64>>) -> Result<()> {
    let mut select = db.prepare_cached("SELECT epoch FROM eras WHERE producer = ? AND era = ?")?;
    let known: Option<Vec<u8>> =
        select.query_row([producer, era_column(era.id)], |row| row.get(0)).optional()?;
    let known = known.as_deref().map(decode).transpose()?;
    let mut epoch = known.clone().unwrap_or(Epoch { era, forked: None });
    forks.for_each(|positions| epoch.note_fork(positions));
    if known.as_ref() != Some(&epoch) {
        let mut insert = db.prepare_cached("INSERT OR REPLACE INTO eras VALUES (?, ?, ?)")?;
        insert.execute(params![producer, era_column(era.id), encode(&epoch)])?;
    }
    Ok(())
}

pub(super) fn history(db: &Connection, producer: MachineId) -> Result<History> {
    let select = "SELECT epoch FROM eras WHERE producer = (SELECT number FROM producers WHERE id = ?)";
    let mut select = db.prepare_cached(select)?;
    select.query_and_then([producer.as_bytes()], |row| decode(&row.get::<_, Vec<u8>>(0)?))?.collect()
}

pub(super) fn era_column(era: EraId) -> i64 {
    (u64::from(era.number) << 32 | u64::from(era.tag)).cast_signed()
}

pub(super) fn era_from(column: Option<i64>) -> Option<EraId> {
    column.map(|column| EraId { number: (column >> 32) as u32, tag: column as u32 })
}

fn encode(epoch: &Epoch) -> Vec<u8> {
    let mut bytes = minicbor::to_vec(epoch).expect("a Vec takes any write");
    bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
    bytes
}

fn decode(column: &[u8]) -> Result<Epoch> {
    let intact = column.split_last_chunk().filter(|(cbor, crc)| crc32fast::hash(cbor).to_le_bytes() == **crc);
    intact.and_then(|(cbor, _)| minicbor::decode(cbor).ok()).ok_or(Error::CatalogDamaged)
}
