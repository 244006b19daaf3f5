//! Where pinned ciphertext, and the seals that open it, lie on the disk. The file exists only once it is needed.
//!
//! All of it can be fetched again, but perhaps not now. So after any damage, the rows that are intact move to a new file, and
//! the walks start over.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};

use blindmesh_seal::{Batch, BatchRef, CapsuleId, MachineId, ObjectId, saturating_usize};
use blindmesh_store::Cursor;
use blindmesh_store::replay::Stamped;
use blindmesh_sync::Keyed;
use blindmesh_sync::limits::QUERY_RANGE_BYTES;
use bytes::Bytes;
use parking_lot::Mutex;
use rusqlite::{Connection, OptionalExtension, params};

use super::folder::Folder;
use super::{Pinned, Scope};
use crate::catalog::secrecy::Secrecy;
use crate::tasks::blocking;
use crate::{Error, Result};

/// As much as one query fetches.
pub(super) const BLOCK_BYTES: u64 = QUERY_RANGE_BYTES;

pub(crate) struct Locker {
    folder: Folder,
    exists: AtomicBool,
    /// How often it has been found damaged, and mended.
    mends: AtomicU64,
    db: Mutex<Option<Connection>>,
}

/// The locker, open.
pub(super) struct Shelves<'a>(&'a Connection);

impl Locker {
    pub fn new(path: &Path, secrecy: Secrecy) -> Self {
        let (folder, (mends, db)) = (Folder::new(path, secrecy), Default::default());
        folder.take_over();
        Self { exists: folder.exists().into(), folder, mends, db }
    }

    pub(super) fn secrecy(&self) -> &Secrecy {
        &self.folder.secrecy
    }

    /// Stores what is here as it should be stored, before anything has it open.
    pub fn convert(&self) -> Result<()> {
        self.folder.convert()
    }

    pub(super) fn exists(&self) -> bool {
        self.exists.load(SeqCst)
    }

    /// Does some work in one transaction, creating the file if need be. If that meets damage, it is done again on what is
    /// left. Blocks.
    pub(super) fn with<R>(&self, work: impl Fn(Shelves<'_>) -> Result<R>) -> Result<R> {
        let mut slot = self.db.lock();
        let result = match self.transact(&mut slot, &work) {
            Err(Error::CatalogDamaged) => {
                *slot = None;
                self.mends.fetch_add(1, SeqCst);
                self.folder.mend()?;
                self.transact(&mut slot, &work)
            }
            result => result,
        };
        // If a rollback could not read, SQLite goes on believing the pages that it failed to commit.
        result.inspect_err(|_| *slot = self.folder.connect().ok())
    }

    fn transact<R>(
        &self,
        slot: &mut Option<Connection>,
        work: impl Fn(Shelves<'_>) -> Result<R>,
    ) -> Result<R> {
        let db = slot.take().map_or_else(|| self.folder.connect(), Ok)?;
        self.exists.store(true, SeqCst);
        let transaction = Stamped::begin(slot.insert(db))?;
        let result = work(Shelves(&transaction))?;
        transaction.commit()?;
        Ok(result)
    }

    /// The same, on a thread that may block.
    pub(super) async fn run<R: Send + 'static>(
        self: &Arc<Self>,
        work: impl Fn(Shelves<'_>) -> Result<R> + Send + 'static,
    ) -> Result<R> {
        let this = self.clone();
        blocking(move || this.with(work)).await
    }

    /// A range of an object's ciphertext, if it is pinned. If it cannot be read here, the archives are asked.
    pub async fn range(self: &Arc<Self>, id: ObjectId, range: Range<u64>) -> Option<Bytes> {
        if !self.exists() {
            return None;
        }
        self.run(move |shelves| shelves.read(id, range.clone())).await.ok()?
    }

    /// Those of these capsules that are kept, with what opens them. If they cannot be read here, the archives are asked.
    pub async fn capsules(self: &Arc<Self>, ids: Vec<CapsuleId>) -> BTreeMap<CapsuleId, Keyed> {
        if ids.is_empty() || !self.exists() {
            return BTreeMap::new();
        }
        let find = move |shelves: Shelves<'_>| {
            ids.iter()
                .copied()
                .filter_map(|id| Some(shelves.capsule(id).transpose()?.map(|it| (id, it))))
                .collect()
        };
        self.run(find).await.unwrap_or_default()
    }

    /// Reads every page and every row, and mends what it must. Returns whether all were intact.
    pub(super) async fn verify(self: &Arc<Self>) -> Result<bool> {
        let mends = self.mends.load(SeqCst);
        self.run(|shelves| shelves.verify()).await?;
        Ok(self.mends.load(SeqCst) == mends)
    }

    /// Makes all that was kept or deleted so far outlast a power cut, and overwrites the write-ahead log.
    pub(super) async fn make_durable(self: &Arc<Self>) -> Result<()> {
        let this = self.clone();
        blocking(move || this.db.lock().as_ref().map_or(Ok(()), empty_log)).await
    }

    /// Erases it all, durably.
    pub(super) async fn erase(self: &Arc<Self>) -> Result<()> {
        let this = self.clone();
        blocking(move || {
            let mut db = this.db.lock();
            close(&mut db);
            this.exists.store(false, SeqCst);
            this.folder.erase()
        })
        .await
    }

    /// Goes on with an erasure that a crash interrupted. False if the disk does not let it reach all.
    pub(super) async fn finish_erasing(self: &Arc<Self>) -> Result<bool> {
        let this = self.clone();
        blocking(move || {
            let _db = this.db.lock();
            this.folder.finish_erasing().map(|()| !this.folder.has_leftovers())
        })
        .await
    }
}

impl Drop for Locker {
    fn drop(&mut self) {
        close(self.db.get_mut());
    }
}

fn empty_log(db: &Connection) -> Result<()> {
    Ok(db.execute_batch("PRAGMA wal_checkpoint(TRUNCATE)")?)
}

/// SQLite would delete its log without overwriting it.
fn close(db: &mut Option<Connection>) {
    if let Some(Err(error)) = db.take().as_ref().map(empty_log) {
        tracing::debug!(%error, "the log of the pins was not emptied");
    }
}

impl Shelves<'_> {
    /// Where a walk has got to, unless it has had to start over, or has another scope by now.
    pub fn cursor(&self, scope: &Scope) -> Result<Option<Cursor>> {
        let mut select = self.0.prepare_cached("SELECT cursor FROM walks WHERE walk = ? AND scope = ?")?;
        let saved = select.query_row(params![scope.walk as u8, scope.key], |row| row.get(0)).optional()?;
        saved.map(decode).transpose()
    }

    /// Starts a walk over, without what its prefixes do not cover.
    pub fn restart(&self, scope: &Scope) -> Result<()> {
        self.0.execute("DELETE FROM owed WHERE walk = ?", [scope.walk as u8])?;
        if !scope.is_for_all() {
            self.0.execute("DELETE FROM files", [])?;
            self.drop_all_but(&scope.prefixes)?;
        }
        self.advance(scope, Cursor::default())
    }

    pub fn has_objects(&self) -> Result<bool> {
        Ok(self.0.query_row("SELECT EXISTS (SELECT 1 FROM objects)", [], |row| row.get(0))?)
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

    pub fn advance(&self, scope: &Scope, cursor: Cursor) -> Result<()> {
        let mut insert = self.0.prepare_cached("INSERT OR REPLACE INTO walks VALUES (?, ?, ?)")?;
        Ok(insert.execute(params![scope.walk as u8, encode(cursor), scope.key]).map(drop)?)
    }

    /// Puts a batch at the end of what a walk owes.
    pub fn owe(&self, scope: &Scope, batch: &BatchRef) -> Result<()> {
        let mut insert = self.0.prepare_cached("INSERT OR REPLACE INTO owed VALUES (NULL, ?, ?)")?;
        Ok(insert.execute(params![scope.walk as u8, encode(batch)]).map(drop)?)
    }

    /// Some of what a walk owes, each with the number to go on from.
    pub fn owed(&self, scope: &Scope, after: i64, limit: usize) -> Result<Vec<(i64, BatchRef)>> {
        let select = "SELECT number, batch FROM owed WHERE number > ? AND +walk = ? ORDER BY number LIMIT ?";
        let mut select = self.0.prepare_cached(select)?;
        let rows = select
            .query_map(params![after, scope.walk as u8, limit], |row| <(i64, Vec<u8>)>::try_from(row))?;
        rows.map(|row| row.map_err(Error::from).and_then(|(number, batch)| Ok((number, decode(batch)?))))
            .collect()
    }

    pub fn settle(&self, number: i64) -> Result<()> {
        Ok(self.0.prepare_cached("DELETE FROM owed WHERE number = ?")?.execute([number]).map(drop)?)
    }

    pub fn capsule(&self, id: CapsuleId) -> Result<Option<Keyed>> {
        let mut select = self.0.prepare_cached("SELECT keyed, crc FROM capsules WHERE id = ?")?;
        let row = select.query_row([id.as_bytes()], |row| row.try_into()).optional()?;
        checked(id.as_bytes(), 0, row)?.map(decode).transpose()
    }

    pub fn put_capsule(&self, id: CapsuleId, keyed: &Keyed, for_all: bool) -> Result<()> {
        let keyed = encode(keyed);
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

    /// The pinned names that a growing file has had.
    pub fn names_of(&self, producer: MachineId, file: u64) -> Result<Vec<String>> {
        let mut select = self.0.prepare_cached("SELECT name FROM files WHERE producer = ? AND file = ?")?;
        let names = select.query_map(params![producer.as_bytes(), file.cast_signed()], |row| row.get(0))?;
        Ok(names.collect::<Result<_, _>>()?)
    }

    pub fn put_file(&self, producer: MachineId, file: u64, name: &str) -> Result<()> {
        let mut insert = self.0.prepare_cached("INSERT OR IGNORE INTO files VALUES (?, ?, ?)")?;
        Ok(insert.execute(params![producer.as_bytes(), file.cast_signed(), name]).map(drop)?)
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
        let mut select = self.0.prepare_cached("SELECT bytes, crc FROM blocks WHERE id = ? AND start = ?")?;
        let mut bytes = Vec::new();
        for start in
            (range.start - range.start % BLOCK_BYTES..range.end).step_by(saturating_usize(BLOCK_BYTES))
        {
            let row = select.query_row(params![id.as_bytes(), start], |row| row.try_into()).optional()?;
            let block = checked(id.as_bytes(), start, row)?;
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

    /// Fails unless every page is intact, and every row that has a checksum.
    fn verify(&self) -> Result<()> {
        crate::content::database::forget_cached(self.0)?;
        if self.0.query_row("PRAGMA integrity_check(1)", [], |row| row.get::<_, String>(0))? != "ok" {
            return Err(Error::CatalogDamaged);
        }
        for select in ["SELECT id, 0, keyed, crc FROM capsules", "SELECT id, start, bytes, crc FROM blocks"] {
            for row in
                self.0.prepare(select)?.query_map([], |row| <([u8; 32], u64, Vec<u8>, u32)>::try_from(row))?
            {
                let (id, start, bytes, crc) = row?;
                checked(&id, start, Some((bytes, crc)))?;
            }
        }
        Ok(())
    }
}

/// Rows have checksums of their own, by which those that are intact can be told on a damaged page.
pub(super) fn checked(id: &[u8], start: u64, row: Option<(Vec<u8>, u32)>) -> Result<Option<Vec<u8>>> {
    match row {
        Some((bytes, crc)) if checksum(id, start, &bytes) != crc => Err(Error::CatalogDamaged),
        row => Ok(row.map(|(bytes, _)| bytes)),
    }
}

fn checksum(id: &[u8], start: u64, bytes: &[u8]) -> u32 {
    let mut crc = crc32fast::Hasher::new();
    [id, &start.to_le_bytes(), bytes].iter().for_each(|part| crc.update(part));
    crc.finalize()
}

pub(super) fn encode(value: impl minicbor::Encode<()>) -> Vec<u8> {
    minicbor::to_vec(value).expect("a Vec takes any write")
}

fn decode<T: for<'b> minicbor::Decode<'b, ()>>(bytes: Vec<u8>) -> Result<T> {
    minicbor::decode(&bytes).or(Err(Error::CatalogDamaged))
}
