//! Doing without what `linux.rs` has.

use std::fs::File;
use std::io::{self, ErrorKind::Unsupported};
use std::path::Path;

/// Only a read can tell, and that might wait.
pub fn read_if_cached(_: &File, _offset: u64, _len: usize) -> Option<Vec<u8>> {
    None
}

/// The caller writes zeros instead.
pub fn allocate(_: &File, _len: u64) -> io::Result<()> {
    Err(Unsupported.into())
}

/// There is no way to ask for this.
pub fn drop_cache(_: &File) -> io::Result<()> {
    Ok(())
}

pub(crate) fn create_unnamed(_folder: &Path) -> io::Result<File> {
    Err(Unsupported.into())
}

pub(crate) fn give_name(_: &File, _: &Path) -> io::Result<()> {
    Err(Unsupported.into())
}
