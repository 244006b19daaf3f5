//! The index by hash, kept in sorted runs.
//!
//! In one big tree, every random hash would dirty a page of its own. So new hashes go into a run that
//! is small enough to stay in the cache, a lookup probes every run, and idle time merges the runs.

use blindmesh_seal::ObjectId;
use rusqlite::{Connection, OptionalExtension, params};

use crate::{Error, Result};

const RUN_ENTRIES: u64 = if cfg!(test) { 16 } else { 1 << 16 };

/// This many full runs of one level merge into one run of the next.
const FAN_IN: u64 = if cfg!(test) { 4 } else { 32 };

/// The start of an id, as SQLite compares it fastest. The batch itself settles any collision.
pub(super) fn prefix(id: &ObjectId) -> i64 {
    i64::from_le_bytes(*id.as_bytes().first_chunk().expect("an id has 32 bytes"))
}

/// Says that an id with this prefix is that item of the batch with that number.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Entry {
    pub prefix: i64,
    pub batch: i64,
    pub item: u32,
}

impl Entry {
    /// Short, because there is one for each object.
    #[expect(clippy::cast_possible_truncation, reason = "half of the CRC is enough")]
    fn crc(&self) -> i16 {
        crc32fast::hash([self.prefix, self.batch, self.item.into()].map(i64::to_le_bytes).as_flattened())
            as i16
    }

    fn parse(row: &rusqlite::Row) -> Result<Self> {
        let entry = Self { prefix: row.get(0)?, batch: row.get(1)?, item: row.get(2)? };
        if entry.crc() == row.get::<_, i16>(3)? { Ok(entry) } else { Err(Error::CatalogDamaged) }
    }
}

/// Also checks the entries on either side in each run, where one whose prefix had rotted would be.
pub(super) fn find(db: &Connection, prefix: i64) -> Result<Vec<Entry>> {
    const SELECT: &str = "SELECT prefix, batch, item, crc FROM hashes WHERE run = ?";
    let mut from = db.prepare_cached(&format!("{SELECT} AND prefix >= ? ORDER BY prefix"))?;
    let mut below = db.prepare_cached(&format!("{SELECT} AND prefix < ? ORDER BY prefix DESC"))?;
    let mut found = Vec::new();
    for run in db.prepare_cached("SELECT number FROM runs")?.query_map([], |row| row.get(0))? {
        let key = [run?, prefix];
        below.query_and_then(key, Entry::parse)?.next().transpose()?;
        let mut entries = from.query_and_then(key, Entry::parse)?;
        while let Some(entry) = entries.next().transpose()?.filter(|entry| entry.prefix == prefix) {
            found.push(entry);
        }
    }
    Ok(found)
}

pub(super) fn insert(db: &Connection, mut entries: Vec<Entry>) -> Result<()> {
    if entries.is_empty() {
        return Ok(());
    }
    let open = "SELECT number FROM runs WHERE level = 0 AND entries < ?";
    let run = match db.prepare_cached(open)?.query_row([RUN_ENTRIES], |row| row.get(0)).optional()? {
        Some(run) => run,
        None => new_run(db, 0)?,
    };
    entries.sort_unstable();
    let mut insert = db.prepare_cached("INSERT INTO hashes VALUES (?, ?, ?, ?, ?)")?;
    for entry in &entries {
        insert.execute([run, entry.prefix, entry.batch, entry.item.into(), entry.crc().into()])?;
    }
    db.prepare_cached("UPDATE runs SET entries = entries + ? WHERE number = ?")?
        .execute(params![entries.len(), run])?;
    Ok(())
}

fn new_run(db: &Connection, level: u32) -> Result<i64> {
    db.execute("INSERT INTO runs (level, entries) VALUES (?, 0)", [level])?;
    Ok(db.last_insert_rowid())
}

/// A merge of runs, made in slices so that new batches never wait long. Lookups are right at every
/// point, and a merge that is cut short leaves only one run too many.
pub(super) struct Merge {
    level: u32,
    /// The full runs of that level, up to this number, are being emptied.
    last: i64,
    target: i64,
    entries: u64,
    slices: u64,
    done: u64,
}

impl Merge {
    /// Begins a merge, if any level has enough full runs.
    pub fn begin(db: &Connection) -> Result<Option<Self>> {
        let due = "SELECT level, max(number), sum(entries) FROM runs WHERE level > 0 OR entries >= ?
            GROUP BY level HAVING count(*) >= ? ORDER BY level";
        let due =
            db.prepare_cached(due)?.query_row([RUN_ENTRIES, FAN_IN], |row| row.try_into()).optional()?;
        let Some((level, last, entries)): Option<(u32, i64, u64)> = due else { return Ok(None) };
        let target = new_run(db, level + 1)?;
        Ok(Some(Self { level, last, target, entries, slices: entries / RUN_ENTRIES + 1, done: 0 }))
    }

    /// Moves the next slice of prefixes. True once all have moved.
    pub fn step(&mut self, db: &Connection) -> Result<bool> {
        const SLICE: &str = "FROM hashes
            WHERE run IN (SELECT number FROM runs WHERE level = ?1 AND number <= ?2) AND prefix <= ?3";
        self.done += 1;
        let covered = u128::from(u64::MAX) * u128::from(self.done) / u128::from(self.slices);
        let through = i64::MIN.wrapping_add_unsigned(u64::try_from(covered).unwrap_or(u64::MAX));
        db.execute(
            &format!("INSERT INTO hashes SELECT ?4, prefix, batch, item, crc {SLICE} ORDER BY prefix"),
            params![self.level, self.last, through, self.target],
        )?;
        db.execute(&format!("DELETE {SLICE}"), params![self.level, self.last, through])?;
        if self.done < self.slices {
            return Ok(false);
        }
        db.execute("DELETE FROM runs WHERE level = ? AND number <= ?", params![self.level, self.last])?;
        db.execute("UPDATE runs SET entries = ? WHERE number = ?", params![self.entries, self.target])?;
        Ok(true)
    }
}
