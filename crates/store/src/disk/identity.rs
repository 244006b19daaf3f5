//! Telling whether a path still leads to the file or folder that was opened there.
//!
//! An open file takes writes and fsyncs as well as ever after it has been deleted.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use blindmesh_platform::files::{Stat, open_dir, sync_dir, sync_open_dir};
use parking_lot::RwLock;

/// The error of any work in a folder that is no longer where it was.
#[derive(Debug, thiserror::Error)]
#[error("{0} was deleted, moved or replaced while it was in use")]
pub struct Gone(PathBuf);

/// The folders that are in use. Each is held open, so that no new one can get its number.
#[derive(Debug, Default)]
pub(super) struct Folders(RwLock<BTreeMap<PathBuf, Arc<File>>>);

impl Folders {
    /// Takes a folder into use, unless it is in use already.
    pub fn hold(&self, path: &Path) -> io::Result<()> {
        if !self.0.read().contains_key(path) {
            self.0.write().insert(path.to_owned(), open_dir(path)?.into());
        }
        Ok(())
    }

    /// One that is in use takes no further file descriptor, for want of which this would pass for a failed fsync.
    pub fn sync(&self, path: &Path) -> io::Result<()> {
        let held = self.0.read().get(path).cloned();
        held.map_or_else(|| sync_dir(path), |folder| sync_open_dir(&folder, path))
    }

    /// Fails if any has gone.
    pub fn check(&self) -> io::Result<()> {
        self.0.read().iter().try_for_each(|(path, folder)| check_in_place(folder, path))
    }

    /// Fails if this one is in use, and has gone.
    pub fn check_one(&self, path: &Path) -> io::Result<()> {
        self.0.read().get(path).map_or(Ok(()), |folder| check_in_place(folder, path))
    }
}

pub(super) fn check_in_place(file: &File, path: &Path) -> io::Result<()> {
    let there = match Stat::at(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => None,
        there => Some(there?.id),
    };
    if there == Some(Stat::of(file)?.id) { Ok(()) } else { Err(io::Error::other(Gone(path.to_owned()))) }
}

impl Gone {
    /// Whether an error is one.
    pub fn is(error: &io::Error) -> bool {
        error.get_ref().is_some_and(|cause| cause.is::<Self>())
    }
}
