//! What a segment holds: batches, each followed by its bodies if they are small.

use blindmesh_seal::{Batch, BatchId, MeshId};
use bytes::Bytes;

use crate::index::rows::Place;
use crate::log::{HEADER_BYTES, Log, Reader, Record};
use crate::{Disk, Error, LargeFile, Result};

pub(crate) const SEGMENTS: &str = "segments";
pub(crate) const LARGE: &str = "large";
pub(crate) const UNCOMMITTED: &str = "uncommitted";

/// A batch whose bodies are not here.
pub(crate) const LISTED_BATCH: u8 = 1;
/// A batch whose bodies are the next record or, if it is large, a file.
pub(crate) const WHOLE_BATCH: u8 = 2;
/// The joined ciphertexts of the batch before.
pub(crate) const BODIES: u8 = 3;

pub(crate) fn large_path(batch: BatchId) -> String {
    format!("{LARGE}/{batch}")
}

/// Where a large file waits until its batch's record is durable. So a crash leaves none in [`LARGE`] that
/// nothing names.
pub(crate) fn uncommitted_path(batch: BatchId) -> String {
    format!("{UNCOMMITTED}/{batch}")
}

/// Such a name can be neither opened, replaced nor removed. A large file that is to have it stays in [`UNCOMMITTED`].
pub(crate) fn has_bad_inode(disk: &dyn Disk, path: &str) -> bool {
    matches!(disk.open(path).map_err(Error::from), Err(Error::Damaged))
}

/// Removes a name, unless it is one of those.
pub(crate) fn remove_unless_bad(disk: &dyn Disk, path: &str) -> Result<()> {
    disk.remove(path).or_else(|error| if has_bad_inode(disk, path) { Ok(()) } else { Err(error.into()) })
}

/// Opens a batch's large file, even while a commit is moving it into place.
pub(crate) fn open_large(disk: &dyn Disk, batch: &Batch) -> Result<LargeFile> {
    let item = batch.items().next().ok_or(Error::Missing)?;
    let open = |path: String| LargeFile::open(disk, &path, item.id, item.size);
    match open(uncommitted_path(batch.id())) {
        Err(Error::Missing) => open(large_path(batch.id())),
        file => file,
    }
}

/// Where the record of a batch's bodies begins.
pub(crate) fn bodies_offset(batch_offset: u64, batch_bytes: usize) -> u64 {
    batch_offset + HEADER_BYTES + batch_bytes as u64
}

/// An intact batch in a segment.
pub(crate) struct Entry {
    pub place: Place,
    /// Where the next entry may begin.
    pub end: u64,
    pub batch: Batch,
    pub contents: Contents,
}

/// What a segment says of a batch's bodies.
pub(crate) enum Contents {
    Absent,
    /// Some of their sectors read as if they had never been written.
    Torn,
    Rotten,
    Small(Bytes),
    Large,
}

/// Walks a segment's entries. It must not be used again after an error.
pub(crate) struct Entries {
    mesh: MeshId,
    log: Log,
    to: u64,
    records: Reader,
    /// Where the batch begins whose bodies are being read.
    unfinished: Option<u64>,
}

impl Entries {
    pub fn new(mesh: MeshId, log: &Log, from: u64, to: u64) -> Self {
        Self { mesh, log: log.clone(), to, records: log.reader(from, to), unfinished: None }
    }

    /// Where another walk can take over, even after an error.
    pub fn offset(&self) -> u64 {
        self.unfinished.unwrap_or(self.records.offset())
    }

    fn next_entry(&mut self) -> Result<Option<Entry>> {
        while let Some(record) = self.records.next().transpose()? {
            if ![LISTED_BATCH, WHOLE_BATCH].contains(&record.kind) {
                continue;
            }
            let Ok(batch) = Batch::parse_trusted(self.mesh, record.payload.clone()) else { continue };
            let (contents, end) = match record.kind {
                LISTED_BATCH => (Contents::Absent, record.end()),
                _ if batch.is_large() => (Contents::Large, record.end()),
                _ => self.bodies_after(&record, batch.body_bytes())?,
            };
            return Ok(Some(Entry {
                place: Place { log: self.log.name(), offset: record.offset },
                end,
                batch,
                contents,
            }));
        }
        Ok(None)
    }

    fn bodies_after(&mut self, batch: &Record, len: u64) -> Result<(Contents, u64)> {
        let end = batch.end() + HEADER_BYTES + len;
        let fits = |record: &Record| (record.kind, record.offset, record.end()) == (BODIES, batch.end(), end);
        self.unfinished = Some(batch.offset);
        let found = match self.records.next_if_here(fits)? {
            Some(bodies) => (Contents::Small(bodies.payload), end),
            // A write that a crash cut short is not rot.
            None if end > self.to => (Contents::Absent, batch.end()),
            None if self.log.has_blank_sector(batch.end()..end)? => (Contents::Torn, batch.end()),
            None => (Contents::Rotten, batch.end()),
        };
        self.unfinished = None;
        Ok(found)
    }
}

impl Iterator for Entries {
    type Item = Result<Entry>;

    fn next(&mut self) -> Option<Self::Item> {
        self.next_entry().transpose()
    }
}
