//! Doing without what `linux.rs` has.

use std::fs::File;
use std::io::{self, ErrorKind::Unsupported};
use std::path::Path;
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use crate::files::Stat;

#[cfg(unix)]
pub(crate) fn die_with_parent(_should: bool) -> io::Result<()> {
    Err(Unsupported.into())
}

/// There is only the device's number to go by.
pub fn mount_of(folder: &Path) -> io::Result<[u64; 3]> {
    Ok([Stat::at(folder)?.id.device, 0, 0])
}

/// On Windows, a program that wants a file to itself cannot open it while another has it open.
pub fn open_files_hinder_none(_: &Path) -> io::Result<bool> {
    Ok(cfg!(unix))
}

/// Only Linux is asked.
pub fn is_in_memory(_: &Path) -> io::Result<bool> {
    Ok(false)
}

/// Only a read can tell, and that might wait.
pub fn read_if_cached(_: &File, _offset: u64, _len: usize) -> Option<Vec<u8>> {
    None
}

/// There is no way to ask for this.
pub fn wait_for_writes(_: &File) {}

/// Only Linux is asked to tell of writes, so there is never one.
#[derive(Clone)]
pub enum Writes {}

/// Nor is there one of these.
pub struct Watch;

impl Writes {
    /// It always fails.
    pub fn new() -> io::Result<Self> {
        Err(Unsupported.into())
    }

    /// It cannot be called.
    pub fn watch(&self, _: &File) -> io::Result<Watch> {
        match *self {}
    }

    /// Nor can this.
    pub async fn next(&self) -> io::Result<()> {
        std::future::pending().await
    }
}

/// Each file is left to its own sync.
pub(crate) fn hasten_syncs(_: &File) {}

/// Boots cannot be told apart.
pub fn boot_id() -> Option<String> {
    None
}

/// It may stand still while the machine sleeps.
pub fn uptime() -> Duration {
    static START: LazyLock<Instant> = LazyLock::new(Instant::now);
    START.elapsed()
}

/// The caller writes zeros instead.
pub fn allocate(_: &File, _len: u64) -> io::Result<()> {
    Err(Unsupported.into())
}

/// There is no way to ask for this.
pub fn drop_cache(_: &File) -> io::Result<()> {
    Ok(())
}

/// Nor for this.
pub fn drop_cache_if_open(_: &Path) -> io::Result<()> {
    Ok(())
}

/// Nothing here says whether a file is in use, so there is never one.
pub struct Lease(File);

impl Lease {
    /// It always fails.
    pub fn take(_: File) -> io::Result<Option<Self>> {
        Err(Unsupported.into())
    }

    /// The file that it is on.
    pub fn file(&self) -> &File {
        &self.0
    }

    /// Nothing is known.
    pub fn is_unbroken(&self) -> bool {
        false
    }
}

/// It always fails.
pub fn has_a_writer(_: &File) -> io::Result<bool> {
    Err(Unsupported.into())
}

/// There is no way to ask for this.
pub fn is_locked_to_write(_: &File, _offset: u64) -> bool {
    false
}

/// There is no way to ask for this.
pub fn is_locked(_: &File, _offset: u64) -> bool {
    false
}

/// There is no way to ask for this.
pub fn present_path(_: &File) -> Option<std::path::PathBuf> {
    None
}

/// Only a write can tell.
pub fn stderr_has_room(_patience: Duration) -> bool {
    true
}

/// Only a file that was under a [`Lease`] needs this.
pub fn rename_if_free(_from: &Path, _to: &Path) -> io::Result<()> {
    Err(Unsupported.into())
}

pub(crate) fn create_unnamed(_folder: &Path) -> io::Result<File> {
    Err(Unsupported.into())
}

pub(crate) fn give_name(_: &File, _: &Path) -> io::Result<()> {
    Err(Unsupported.into())
}
