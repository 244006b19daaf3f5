//! The file of a large object, from its first byte until it has a position.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use blindmesh_seal::ObjectId;

use super::{DIR, bits};
use crate::large::{LargeWriter, file_bytes};
use crate::{Disk, Error, Result};

const STAGED: &str = "staged-";
const LARGE: &str = "large-";
/// What follows the name of a body, in that of its second copy.
pub const OF_TWIN: &str = "-twin";

/// Takes a large object's ciphertext.
pub struct StagedWriter {
    writer: LargeWriter,
    crc: crc32fast::Hasher,
    name: Temporary,
    has_disk_failed: Arc<AtomicBool>,
}

/// A large object's ciphertext, whole and durable. It is kept only if it is saved.
pub struct StagedFile {
    pub(super) id: ObjectId,
    pub(super) size: u64,
    /// Of all its file.
    pub(super) crc: u32,
    name: Temporary,
}

/// A name that is removed on drop.
pub(super) struct Temporary {
    disk: Arc<dyn Disk>,
    path: String,
}

impl StagedWriter {
    pub(super) fn create(disk: Arc<dyn Disk>, has_disk_failed: Arc<AtomicBool>) -> Result<Self> {
        let name = Temporary::new(disk)?;
        let writer = LargeWriter::create(&*name.disk, &name.path)?;
        Ok(Self { writer, crc: crc32fast::Hasher::new(), name, has_disk_failed })
    }

    /// Adds to the ciphertext.
    pub fn append(&mut self, ciphertext: &[u8]) -> Result<()> {
        self.writer.append(ciphertext).inspect(|()| self.crc.update(ciphertext))
    }

    /// Hashes what reached the file, and syncs it. That takes about a second a gigabyte.
    pub fn finish(self) -> Result<StagedFile> {
        let id = self.writer.add_outboard(None)?;
        let size = self.writer.size();
        let crc = bits::crc_with(self.crc, self.writer.file(), size..file_bytes(size))?;
        let file = self.writer.sync(id).map_err(|error| match error {
            Error::Full => error,
            _ => {
                self.has_disk_failed.store(true, Relaxed);
                Error::Failed
            }
        })?;
        Ok(StagedFile { id: file.id(), size, crc, name: self.name })
    }
}

impl StagedFile {
    pub(super) fn link_at(&self, position: u64) -> Result<()> {
        Ok(self.name.disk.link(&self.name.path, &large_path(position))?)
    }
}

impl Temporary {
    pub(super) fn new(disk: Arc<dyn Disk>) -> Result<Self> {
        Ok(Self { path: format!("{DIR}/{STAGED}{:016x}", disk.nonce()?), disk })
    }

    pub(super) fn path(&self) -> &str {
        &self.path
    }
}

impl Drop for Temporary {
    fn drop(&mut self) {
        // If this fails, the next start removes it.
        self.disk.remove(&self.path).ok();
    }
}

pub fn large_path(position: u64) -> String {
    format!("{DIR}/{LARGE}{position:016x}")
}

pub fn large_position(name: &str) -> Option<u64> {
    u64::from_str_radix(name.strip_prefix(LARGE)?, 16).ok()
}

/// The same, of a whole path.
pub fn position_at(path: &str) -> Option<u64> {
    large_position(path.strip_prefix(DIR)?.strip_prefix('/')?.trim_end_matches(OF_TWIN))
}

pub fn is_staged(name: &str) -> bool {
    name.starts_with(STAGED)
}
