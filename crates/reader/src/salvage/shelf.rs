//! Where in the archives' files each batch's bodies lie, and its capsules. There may be too many to keep in memory.

use std::cell::RefCell;
use std::path::Path;
use std::sync::Arc;

use blindmesh_seal::{Batch, BatchId, Capsule, CapsuleId, MeshId, ObjectId, saturating_usize};
use blindmesh_store::scan::{Found, FoundBodies};
use blindmesh_store::{CutBodies, Disk, File, LargeFile};
use rusqlite::{Connection, OptionalExtension, params};

use crate::{Error, Result};

const PIECE_BYTES: usize = 1 << 20;

pub(super) struct Shelf {
    db: Connection,
    disks: Vec<Arc<dyn Disk>>,
    mesh: MeshId,
    /// Neighbouring names mostly share a batch.
    last: RefCell<Option<Placed>>,
}

#[derive(Clone)]
struct Placed {
    batch: Batch,
    /// Those that were found whole come first.
    copies: Vec<Bodies>,
}

/// Where one folder has a batch's bodies.
#[derive(Clone)]
struct Bodies {
    disk: Arc<dyn Disk>,
    path: String,
    offset: u64,
}

impl Shelf {
    pub fn create(folder: &Path, disks: Vec<Arc<dyn Disk>>, mesh: MeshId) -> Result<Self> {
        let db = Connection::open(folder.join("shelf.sqlite"))?;
        // It lives only as long as this process, so one transaction serves, and never commits.
        db.execute_batch(
            "PRAGMA journal_mode = OFF; PRAGMA synchronous = OFF; BEGIN;
            CREATE TABLE batches (id BLOB PRIMARY KEY, bytes BLOB, is_large INTEGER);
            CREATE TABLE copies (id BLOB, is_spoilt INTEGER, folder INTEGER, path TEXT, offset INTEGER,
                PRIMARY KEY (id, is_spoilt, folder, path, offset)) WITHOUT ROWID;
            CREATE TABLE capsules (id BLOB PRIMARY KEY, bytes BLOB)",
        )?;
        Ok(Self { db, disks, mesh, last: RefCell::default() })
    }

    /// Notes that a batch was found in the folder with this number, and says whether it is new.
    pub fn put(&self, folder: u32, found: &Found) -> Result<bool> {
        let (batch, id) = (&found.batch, found.batch.id());
        let is_spoilt = !matches!(found.bodies, FoundBodies::Small(_) | FoundBodies::Large(_));
        let mut insert = self.db.prepare_cached("INSERT OR IGNORE INTO copies VALUES (?, ?, ?, ?, ?)")?;
        insert.execute(params![id.as_bytes(), is_spoilt, folder, found.path, found.offset as i64])?;
        let mut insert = self.db.prepare_cached("INSERT OR IGNORE INTO batches VALUES (?, ?, ?)")?;
        Ok(insert.execute(params![id.as_bytes(), &batch.bytes()[..], batch.is_large()])? == 1)
    }

    pub fn put_capsule(&self, capsule: &Capsule) -> Result<()> {
        let mut insert = self.db.prepare_cached("INSERT OR IGNORE INTO capsules VALUES (?, ?)")?;
        insert.execute(params![capsule.id().as_bytes(), &capsule.to_bytes()[..]])?;
        Ok(())
    }

    pub fn capsule(&self, id: CapsuleId) -> Result<Option<Capsule>> {
        let mut select = self.db.prepare_cached("SELECT bytes FROM capsules WHERE id = ?")?;
        let bytes: Option<Vec<u8>> = select.query_row([id.as_bytes()], |row| row.get(0)).optional()?;
        bytes.map(|bytes| Capsule::parse(self.mesh, bytes.into()).or(Err(Error::CatalogDamaged))).transpose()
    }

    pub fn batch(&self, id: BatchId) -> Result<Option<Batch>> {
        Ok(self.placed(id)?.map(|placed| placed.batch))
    }

    /// The batch, `index` and the object there, unless its bytes are missing or plainly damaged in every folder.
    pub fn object(&self, id: BatchId, index: u32) -> Result<Option<(Batch, u32, CutBodies)>> {
        let Some(Placed { batch, copies }) = self.placed(id)? else { return Ok(None) };
        let Some(item) = batch.items().nth(index as usize) else { return Ok(None) };
        let ciphertext = if batch.is_large() {
            // The last is checked as it is written. Any other must be checked first, while there is still a choice.
            let mut files = large_files(&batch, &copies);
            let last = files.pop();
            files.into_iter().find(|file| is_intact(file, item.size, |_| ())).or(last).map(CutBodies::Large)
        } else {
            let before: u64 = batch.items().take(index as usize).map(|earlier| earlier.size).sum();
            let read = |it: &Bodies| {
                it.disk.open(&it.path).ok()?.read_at(it.offset + before, saturating_usize(item.size)).ok()
            };
            copies.iter().filter_map(read).find(|bytes| ObjectId::of(bytes) == item.id).map(CutBodies::Small)
        };
        Ok(ciphertext.map(|ciphertext| (batch.clone(), index, ciphertext)))
    }

    /// The batch, and the longest file that any folder has of its large object.
    pub fn stump(&self, id: BatchId) -> Result<Option<(Batch, Arc<dyn File>)>> {
        let Some(Placed { batch, copies }) = self.placed(id)?.filter(|it| it.batch.is_large()) else {
            return Ok(None);
        };
        let files = copies.iter().filter_map(|it| it.disk.open(&it.path).ok());
        Ok(files.max_by_key(|it| it.size().unwrap_or_default()).map(|file| (batch, file)))
    }

    /// Reads every large object to its end, and counts those that are there but have rotted in every folder. Small ones
    /// were checked as they were found.
    pub fn count_rotten_large(&self, mut on_read: impl FnMut(u64)) -> Result<u64> {
        let (mut select, mut rotten) = (self.db.prepare("SELECT id FROM batches WHERE is_large")?, 0);
        for id in select.query_map([], |row| row.get(0))? {
            let Placed { batch, copies } =
                self.placed(BatchId::from_bytes(id?))?.ok_or(Error::CatalogDamaged)?;
            let files = large_files(&batch, &copies);
            let has_one_intact = files.iter().any(|file| is_intact(file, batch.body_bytes(), &mut on_read));
            rotten += u64::from(!files.is_empty() && !has_one_intact);
        }
        Ok(rotten)
    }

    fn placed(&self, id: BatchId) -> Result<Option<Placed>> {
        let mut last = self.last.borrow_mut();
        if last.as_ref().is_none_or(|placed| placed.batch.id() != id) {
            let mut select = self.db.prepare_cached("SELECT bytes FROM batches WHERE id = ?")?;
            let bytes: Option<Vec<u8>> = select.query_row([id.as_bytes()], |row| row.get(0)).optional()?;
            let Some(bytes) = bytes else { return Ok(None) };
            let batch = Batch::parse_trusted(self.mesh, bytes.into()).map_err(|_| Error::CatalogDamaged)?;
            let mut select = self
                .db
                .prepare_cached("SELECT folder, path, offset FROM copies WHERE id = ? ORDER BY is_spoilt")?;
            let mut copies = Vec::new();
            for row in select.query_map([id.as_bytes()], |row| <(u32, String, i64)>::try_from(row))? {
                let (folder, path, offset) = row?;
                copies.push(Bodies {
                    disk: self.disks[folder as usize].clone(),
                    path,
                    offset: offset as u64,
                });
            }
            *last = Some(Placed { batch, copies });
        }
        Ok(last.clone())
    }
}

/// Each copy of a batch's large object that opens.
fn large_files(batch: &Batch, copies: &[Bodies]) -> Vec<LargeFile> {
    let Some(item) = batch.items().next() else { return Vec::new() };
    copies.iter().filter_map(|it| LargeFile::open(&*it.disk, &it.path, item.id, item.size).ok()).collect()
}

fn is_intact(file: &LargeFile, size: u64, mut on_read: impl FnMut(u64)) -> bool {
    let mut pieces = (0..size).step_by(PIECE_BYTES).map(|at| file.read(at, PIECE_BYTES));
    pieces.all(|piece| piece.map(|it| on_read(it.len() as u64)).is_ok())
}
