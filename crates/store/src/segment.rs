//! What a segment holds: batches, each followed by its bodies if they are small.

use std::ops::Range;

use blindmesh_seal::{Batch, BatchId, MeshId};
use bytes::Bytes;

use crate::index::rows::Place;
use crate::log::{HEADER_BYTES, Log, LogName, Reader, Record};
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

/// What a walk has met.
pub(crate) enum Met {
    /// The intact records of a batch and its bodies. To parse the batch takes longer than to read and check both.
    Whole {
        batch: Record,
        bodies: Record,
    },
    Other(Entry),
}

impl Met {
    pub fn offsets(&self) -> Range<u64> {
        match self {
            Self::Whole { batch, bodies } => batch.offset..bodies.end(),
            Self::Other(entry) => entry.place.offset..entry.end,
        }
    }

    pub fn into_entry(self, mesh: MeshId, log: LogName) -> Option<Entry> {
        let (record, bodies) = match self {
            Self::Whole { batch, bodies } => (batch, bodies),
            Self::Other(entry) => return Some(entry),
        };
        let (place, end) = (Place { log, offset: record.offset }, bodies.end());
        let batch = Batch::parse_trusted(mesh, record.payload).ok()?;
        let contents = match bodies.payload {
            _ if batch.is_large() => Contents::Large,
            bodies if bodies.len() as u64 == batch.body_bytes() => Contents::Small(bodies),
            _ => Contents::Rotten,
        };
        Some(Entry { place, end, batch, contents })
    }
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

    pub fn meet_next(&mut self) -> Result<Option<Met>> {
        while let Some(record) = self.records.next().transpose()? {
            if [LISTED_BATCH, WHOLE_BATCH].contains(&record.kind) {
                self.unfinished = Some(record.offset);
                let met = self.with_bodies(record)?;
                self.unfinished = None;
                if met.is_some() {
                    return Ok(met);
                }
            }
        }
        Ok(None)
    }

    fn with_bodies(&mut self, record: Record) -> Result<Option<Met>> {
        if record.kind == WHOLE_BATCH
            && let Some(bodies) = self.records.next_if_here(|it| it.kind == BODIES)?
        {
            return Ok(Some(Met::Whole { batch: record, bodies }));
        }
        let (place, end) = (Place { log: self.log.name(), offset: record.offset }, record.end());
        let Ok(batch) = Batch::parse_trusted(self.mesh, record.payload) else { return Ok(None) };
        let bodies = end..end + HEADER_BYTES + batch.body_bytes();
        let contents = match record.kind {
            LISTED_BATCH => Contents::Absent,
            _ if batch.is_large() => Contents::Large,
            // A write that a crash cut short is not rot.
            _ if bodies.end > self.to => Contents::Absent,
            _ if self.log.has_blank_sector(bodies)? => Contents::Torn,
            _ => Contents::Rotten,
        };
        Ok(Some(Met::Other(Entry { place, end, batch, contents })))
    }
}

impl Iterator for Entries {
    type Item = Result<Entry>;

    fn next(&mut self) -> Option<Self::Item> {
        let (mesh, log) = (self.mesh, self.log.name());
        std::iter::from_fn(|| self.meet_next().transpose())
            .find_map(|met| met.map(|met| met.into_entry(mesh, log)).transpose())
    }
}
