//! A disk whose power can be cut.
#![allow(unused_variables, dead_code)]

use std::path::Path;

use crate::Error;

/// A file system of its own, which can lose unsynced writes or fill up. Dropping it unmounts and
/// deletes it.
pub struct Disk {}

impl Disk {
    /// Whether disks can be made here: [`Error::CannotApply`] says what is missing.
    pub fn check_available() -> Result<(), Error> {
        todo!()
    }

    /// Mounts an empty disk of `size_bytes` on the folder `path`, which is made if need be. The image
    /// lies beside `path` and is sparse, so a large size costs nothing; a few MiB make a disk that
    /// fills up. Mount it on a folder above any that will be renamed or deleted.
    pub fn create(path: &Path, size_bytes: u64) -> Result<Self, Error> {
        todo!()
    }

    /// The folder on which the disk is mounted.
    pub fn path(&self) -> &Path {
        todo!()
    }

    /// Drops every write that was not synced, and mounts the disk again. Kill the processes that use
    /// it first, and wait for them.
    pub fn cut_power(&mut self) -> Result<(), Error> {
        todo!()
    }
}
