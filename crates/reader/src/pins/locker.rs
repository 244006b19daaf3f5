//! Where pinned ciphertext, and the seals that open it, lie on the disk. The file exists only once it is needed.
//!
//! All of it can be fetched again. So a row that fails its checksum is dropped, and the walks start over.

use std::collections::BTreeMap;
use std::fs;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use blindmesh_seal::{Batch, BatchRef, CapsuleId, ObjectId, saturating_usize};
use blindmesh_store::Cursor;
use blindmesh_sync::Keyed;
use blindmesh_sync::limits::QUERY_RANGE_BYTES;
use bytes::Bytes;
use parking_lot::Mutex;
use rusqlite::{Connection, OptionalExtension, params};

use super::{Pinned, Walk};
use crate::catalog::remove_folder;
use crate::tasks::blocking;
use crate::{Error, Result};

/// As much as one query fetches.
pub(super) const BLOCK_BYTES: u64 = QUERY_RANGE_BYTES;

pub(crate) struct Locker {
    folder: PathBuf,
    exists: AtomicBool,
    db: Mutex<Option<Connection>>,
}

/// The locker, open.
pub(super) struct Shelves<'a>(&'a Connection);

impl Locker {
    pub fn new(folder: &Path) -> Self {
        Self { folder: folder.to_owned(), exists: folder.exists().into(), db: Mutex::default() }
    }

    pub(super) fn exists(&self) -> bool {
        self.exists.load(SeqCst)
    }

    /// Does some work in one transaction, creating the file if need be. Blocks.
    pub(super) fn with<R>(&self, work: impl FnOnce(Shelves<'_>) -> Result<R>) -> Result<R> {
        let mut slot = self.db.lock();
        let db = slot.take().map_or_else(|| self.connect(), Ok)?;
        let transaction = slot.insert(db).transaction()?;
        let result = work(Shelves(&transaction))?;
        transaction.commit()?;
        Ok(result)
    }

    /// The same, on a thread that may block.
    pub(super) async fn run<R: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(Shelves<'_>) -> Result<R> + Send + 'static,
    ) -> Result<R> {
        let this = self.clone();
        blocking(move || this.with(work)).await
    }

    /// A range of an object's ciphertext, if it is pinned. If it cannot be read here, the archives are asked.
    pub async fn range(self: &Arc<Self>, id: ObjectId, range: Range<u64>) -> Option<Bytes> {
        if !self.exists() {
            return None;
        }
        self.run(move |shelves| shelves.read(id, range)).await.ok()?
    }

    /// Those of these capsules that are kept, with what opens them. If they cannot be read here, the archives are asked.
    pub async fn capsules(self: &Arc<Self>, ids: Vec<CapsuleId>) -> BTreeMap<CapsuleId, Keyed> {
        if ids.is_empty() || !self.exists() {
            return BTreeMap::new();
        }
        let find = |shelves: Shelves<'_>| {
            ids.into_iter()
                .filter_map(|id| Some(shelves.capsule(id).transpose()?.map(|it| (id, it))))
                .collect()
        };
        self.run(find).await.unwrap_or_default()
    }

    /// Moves what was deleted out of the write-ahead log too.
    pub(super) async fn scour(self: &Arc<Self>) -> Result<()> {
        let this = self.clone();
        let checkpoint = |db: &Connection| db.execute_batch("PRAGMA wal_checkpoint(TRUNCATE)");
        Ok(blocking(move || this.db.lock().as_ref().map_or(Ok(()), checkpoint)).await?)
    }

    pub(super) async fn discard(self: &Arc<Self>) -> Result<()> {
        let this = self.clone();
        blocking(move || {
            let mut db = this.db.lock();
            *db = None;
            this.exists.store(false, SeqCst);
            remove_folder(&this.folder)
        })
        .await
    }

    fn connect(&self) -> Result<Connection> {
        fs::create_dir_all(&self.folder)?;
        self.exists.store(true, SeqCst);
        let db = Connection::open(self.folder.join("pins.sqlite"))?;
        if db.pragma_query_value(None, "user_version", |row| row.get::<_, i64>(0))? == 0 {
            db.execute_batch(
                "PRAGMA page_size = 16384; PRAGMA auto_vacuum = FULL; PRAGMA journal_mode = WAL",
            )?;
            db.execute_batch(&format!(
                "BEGIN; {} PRAGMA user_version = 1; COMMIT",
                include_str!("schema.sql")
            ))?;
        }
        db.execute_batch("PRAGMA synchronous = NORMAL; PRAGMA fullfsync = ON; PRAGMA secure_delete = ON")?;
        Ok(db)
    }
}

impl Shelves<'_> {
    /// Where a walk has got to. If the prefixes have changed, it starts over, without what they no longer cover.
    pub fn resume(&self, walk: Walk, prefixes: &[String]) -> Result<Cursor> {
        let select = "SELECT cursor FROM walks WHERE walk = ? AND prefixes = ?";
        let saved =
            self.0.query_row(select, params![walk as u8, encode(prefixes)], |row| row.get(0)).optional()?;
        if let Some(saved) = saved {
            return decode(saved);
        }
        self.0.execute("DELETE FROM owed WHERE walk = ?", [walk as u8])?;
        if walk == Walk::Pinned {
            self.drop_all_but(prefixes)?;
        }
        self.advance(walk, prefixes, Cursor::default(), &[])?;
        Ok(Cursor::default())
    }

    fn drop_all_but(&self, prefixes: &[String]) -> Result<()> {
        let unpinned = vec!["AND substr(name, 1, length(?)) != ?"; prefixes.len()].join(" ");
        let twice = rusqlite::params_from_iter(prefixes.iter().flat_map(|prefix| [prefix; 2]));
        self.0.execute(&format!("DELETE FROM objects WHERE TRUE {unpinned}"), twice)?;
        Ok(self.0.execute_batch(
            "DELETE FROM blocks WHERE id NOT IN (SELECT id FROM objects);
            DELETE FROM capsules WHERE NOT for_all AND id NOT IN
                (SELECT capsule FROM objects UNION SELECT cover FROM objects WHERE cover IS NOT NULL)",
        )?)
    }

    /// Moves a walk on, past batches that it now owes.
    pub fn advance(
        &self,
        walk: Walk,
        prefixes: &[String],
        cursor: Cursor,
        batches: &[BatchRef],
    ) -> Result<()> {
        for batch in batches {
            let mut insert = self.0.prepare_cached("INSERT OR REPLACE INTO owed VALUES (NULL, ?, ?)")?;
            insert.execute(params![walk as u8, encode(batch)])?;
        }
        let mut insert = self.0.prepare_cached("INSERT OR REPLACE INTO walks VALUES (?, ?, ?)")?;
        Ok(insert.execute(params![walk as u8, encode(cursor), encode(prefixes)]).map(drop)?)
    }

    /// Some of what a walk owes, each with the number to go on from.
    pub fn owed(&self, walk: Walk, after: i64, limit: usize) -> Result<Vec<(i64, BatchRef)>> {
        let select = "SELECT number, batch FROM owed WHERE number > ? AND +walk = ? ORDER BY number LIMIT ?";
        let mut select = self.0.prepare_cached(select)?;
        let rows =
            select.query_map(params![after, walk as u8, limit], |row| <(i64, Vec<u8>)>::try_from(row))?;
        rows.map(|row| row.map_err(Error::from).and_then(|(number, batch)| Ok((number, decode(batch)?))))
            .collect()
    }

    pub fn settle(&self, number: i64) -> Result<()> {
        Ok(self.0.prepare_cached("DELETE FROM owed WHERE number = ?")?.execute([number]).map(drop)?)
    }

    pub fn capsule(&self, id: CapsuleId) -> Result<Option<Keyed>> {
        let mut select = self.0.prepare_cached("SELECT keyed, crc, rowid FROM capsules WHERE id = ?")?;
        let row = select.query_row([id.as_bytes()], |row| row.try_into()).optional()?;
        self.if_intact("capsules", id.as_bytes(), 0, row)?.map(decode).transpose()
    }

    pub fn put_capsule(&self, id: CapsuleId, keyed: &Keyed, walk: Walk) -> Result<()> {
        let (keyed, for_all) = (encode(keyed), walk == Walk::All);
        let insert =
            "INSERT INTO capsules VALUES (?1, ?2, ?3, ?4) ON CONFLICT DO UPDATE SET for_all = for_all OR ?4";
        let row = params![id.as_bytes(), keyed, checksum(id.as_bytes(), 0, &keyed), for_all];
        Ok(self.0.prepare_cached(insert)?.execute(row).map(drop)?)
    }

    pub fn put_object(&self, name: &str, id: ObjectId, size: u64, batch: &Batch) -> Result<()> {
        let (capsule, cover) = (batch.capsule(), batch.cover().map(|cover| *cover.as_bytes()));
        let mut insert = self.0.prepare_cached("INSERT OR REPLACE INTO objects VALUES (?, ?, ?, ?, ?)")?;
        Ok(insert.execute(params![name, id.as_bytes(), capsule.as_bytes(), cover, size]).map(drop)?)
    }

    pub fn has_block(&self, id: ObjectId, start: u64) -> Result<bool> {
        let mut select = self.0.prepare_cached("SELECT 1 FROM blocks WHERE id = ? AND start = ?")?;
        Ok(select.exists(params![id.as_bytes(), start])?)
    }

    pub fn has_all_blocks(&self, id: ObjectId, size: u64) -> Result<bool> {
        let mut select = self.0.prepare_cached("SELECT count(*) FROM blocks WHERE id = ?")?;
        Ok(select.query_row([id.as_bytes()], |row| row.get::<_, u64>(0))? == size.div_ceil(BLOCK_BYTES))
    }

    pub fn put_block(&self, id: ObjectId, start: u64, bytes: &[u8]) -> Result<()> {
        let mut insert = self.0.prepare_cached("INSERT OR REPLACE INTO blocks VALUES (?, ?, ?, ?)")?;
        Ok(insert
            .execute(params![id.as_bytes(), start, checksum(id.as_bytes(), start, bytes), bytes])
            .map(drop)?)
    }

    /// A range of an object's ciphertext, if all of it is here.
    pub fn read(&self, id: ObjectId, range: Range<u64>) -> Result<Option<Bytes>> {
        let mut select =
            self.0.prepare_cached("SELECT bytes, crc, rowid FROM blocks WHERE id = ? AND start = ?")?;
        let mut bytes = Vec::new();
        for start in
            (range.start - range.start % BLOCK_BYTES..range.end).step_by(saturating_usize(BLOCK_BYTES))
        {
            let row = select.query_row(params![id.as_bytes(), start], |row| row.try_into()).optional()?;
            let block = self.if_intact("blocks", id.as_bytes(), start, row)?;
            let wanted = saturating_usize(range.start.saturating_sub(start))
                ..(range.end - start).min(BLOCK_BYTES) as usize;
            let Some(part) = block.as_ref().and_then(|block| block.get(wanted)) else { return Ok(None) };
            bytes.extend_from_slice(part);
        }
        Ok(Some(bytes.into()))
    }

    /// How much is pinned under a prefix.
    pub fn total(&self, prefix: String) -> Result<Pinned> {
        let select = "SELECT count(*), coalesce(sum(size), 0) FROM
            (SELECT DISTINCT id, size FROM objects WHERE name >= ?1 AND substr(name, 1, length(?1)) = ?1)";
        let (objects, bytes) = self.0.query_row(select, [&prefix], |row| row.try_into())?;
        Ok(Pinned { prefix, objects, bytes })
    }

    /// Reads every row that has a checksum. Returns whether all were intact.
    pub fn verify(&self) -> Result<bool> {
        let mut is_intact = true;
        for (table, columns) in [("capsules", "id, 0, keyed"), ("blocks", "id, start, bytes")] {
            let mut select = self.0.prepare(&format!("SELECT {columns}, crc, rowid FROM {table}"))?;
            for row in select.query_map([], |row| <([u8; 32], u64, Vec<u8>, u32, i64)>::try_from(row))? {
                let (id, start, bytes, crc, rowid) = row?;
                is_intact &= self.if_intact(table, &id, start, Some((bytes, crc, rowid)))?.is_some();
            }
        }
        Ok(is_intact)
    }

    fn if_intact(
        &self,
        table: &str,
        id: &[u8],
        start: u64,
        row: Option<(Vec<u8>, u32, i64)>,
    ) -> Result<Option<Vec<u8>>> {
        let Some((bytes, crc, rowid)) = row else { return Ok(None) };
        if checksum(id, start, &bytes) == crc {
            return Ok(Some(bytes));
        }
        self.0.execute(&format!("DELETE FROM {table} WHERE rowid = ?"), [rowid])?;
        Ok(self.0.execute("DELETE FROM walks", []).map(|_| None)?)
    }
}

fn checksum(id: &[u8], start: u64, bytes: &[u8]) -> u32 {
    let mut crc = crc32fast::Hasher::new();
    [id, &start.to_le_bytes(), bytes].iter().for_each(|part| crc.update(part));
    crc.finalize()
}

fn encode(value: impl minicbor::Encode<()>) -> Vec<u8> {
    minicbor::to_vec(value).expect("a Vec takes any write")
}

fn decode<T: for<'b> minicbor::Decode<'b, ()>>(bytes: Vec<u8>) -> Result<T> {
    minicbor::decode(&bytes).or(Err(Error::CatalogDamaged))
}
