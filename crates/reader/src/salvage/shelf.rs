//! Where in an archive's files each batch's bodies lie, and its capsules. There may be too many to keep in memory.

use std::cell::RefCell;
use std::path::Path;
use std::sync::Arc;

use blindmesh_seal::{Batch, BatchId, Capsule, CapsuleId, MeshId, ObjectId, saturating_usize};
use blindmesh_store::scan::{Found, FoundBodies};
use blindmesh_store::{CutBodies, Disk, LargeFile};
use rusqlite::{Connection, OptionalExtension, params};

use crate::{Error, Result};

const PIECE_BYTES: usize = 1 << 20;

pub(super) struct Shelf {
    db: Connection,
    disk: Arc<dyn Disk>,
    mesh: MeshId,
    /// Neighbouring names mostly share a batch.
    last: RefCell<Option<Placed>>,
}

#[derive(Clone)]
struct Placed {
    batch: Batch,
    path: String,
    offset: u64,
}

impl Shelf {
    pub fn create(folder: &Path, disk: Arc<dyn Disk>, mesh: MeshId) -> Result<Self> {
        let db = Connection::open(folder.join("shelf.sqlite"))?;
        // It lives only as long as this process, so one transaction serves, and never commits.
        db.execute_batch(
            "PRAGMA journal_mode = OFF; PRAGMA synchronous = OFF; BEGIN;
            CREATE TABLE batches (id BLOB PRIMARY KEY, bytes BLOB, path TEXT, offset INTEGER);
            CREATE TABLE capsules (id BLOB PRIMARY KEY, bytes BLOB)",
        )?;
        Ok(Self { db, disk, mesh, last: RefCell::default() })
    }

    /// Notes where a batch was found, and says whether it is new. Whole bodies replace any others.
    pub fn put(&self, found: &Found) -> Result<bool> {
        let (id, offset) = (found.batch.id(), found.offset as i64);
        let mut insert = self.db.prepare_cached("INSERT OR IGNORE INTO batches VALUES (?, ?, ?, ?)")?;
        let is_new =
            insert.execute(params![id.as_bytes(), &found.batch.bytes()[..], found.path, offset])? == 1;
        if !is_new && matches!(found.bodies, FoundBodies::Small(_) | FoundBodies::Large(_)) {
            let mut update =
                self.db.prepare_cached("UPDATE batches SET path = ?, offset = ? WHERE id = ?")?;
            update.execute(params![found.path, offset, id.as_bytes()])?;
        }
        Ok(is_new)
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

    /// The batch, `index` and the object there, unless its bytes are missing or plainly damaged.
    pub fn object(&self, id: BatchId, index: u32) -> Result<Option<(Batch, u32, CutBodies)>> {
        let Some(Placed { batch, path, offset }) = self.placed(id)? else { return Ok(None) };
        let Some(item) = batch.items().nth(index as usize) else { return Ok(None) };
        let ciphertext = if batch.is_large() {
            LargeFile::open(&*self.disk, &path, item.id, item.size).ok().map(CutBodies::Large)
        } else {
            let before: u64 = batch.items().take(index as usize).map(|earlier| earlier.size).sum();
            let bytes = self
                .disk
                .open(&path)
                .and_then(|file| file.read_at(offset + before, saturating_usize(item.size)));
            bytes.ok().filter(|bytes| ObjectId::of(bytes) == item.id).map(CutBodies::Small)
        };
        Ok(ciphertext.map(|ciphertext| (batch.clone(), index, ciphertext)))
    }

    /// Reads every large object to its end, and counts those that are there but have rotted. Small ones were checked as they were found.
    pub fn count_rotten_large(&self, mut on_read: impl FnMut(u64)) -> Result<u64> {
        let (mut select, mut rotten) = (self.db.prepare("SELECT bytes, path FROM batches")?, 0);
        for row in select.query_map([], |row| <(Vec<u8>, String)>::try_from(row))? {
            let (bytes, path) = row?;
            let batch = Batch::parse_trusted(self.mesh, bytes.into()).or(Err(Error::CatalogDamaged))?;
            let Some(item) = batch.items().next().filter(|_| batch.is_large()) else { continue };
            let Ok(file) = LargeFile::open(&*self.disk, &path, item.id, item.size) else { continue };
            let mut pieces = (0..item.size).step_by(PIECE_BYTES).map(|at| file.read(at, PIECE_BYTES));
            let is_intact = pieces.all(|piece| piece.map(|it| on_read(it.len() as u64)).is_ok());
            rotten += u64::from(!is_intact);
        }
        Ok(rotten)
    }

    fn placed(&self, id: BatchId) -> Result<Option<Placed>> {
        let mut last = self.last.borrow_mut();
        if last.as_ref().is_none_or(|placed| placed.batch.id() != id) {
            let mut select =
                self.db.prepare_cached("SELECT bytes, path, offset FROM batches WHERE id = ?")?;
            let row = select
                .query_row([id.as_bytes()], |row| <(Vec<u8>, String, i64)>::try_from(row))
                .optional()?;
            let Some((bytes, path, offset)) = row else { return Ok(None) };
            let batch = Batch::parse_trusted(self.mesh, bytes.into()).map_err(|_| Error::CatalogDamaged)?;
            *last = Some(Placed { batch, path, offset: offset as u64 });
        }
        Ok(last.clone())
    }
}
