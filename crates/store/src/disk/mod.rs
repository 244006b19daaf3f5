//! The little that storage needs from a file system, so that a simulator can stand in for one.
//!
//! Paths are relative to the disk's root and use `/`. Nothing is durable until it is synced: a
//! file's bytes by [`File::sync`], and its name by [`Disk::sync_dir`].

mod fs;
mod identity;
mod mem;
mod nonblocking;
mod random;
mod wary;

use std::io;
use std::sync::Arc;

use bytes::Bytes;

pub use fs::FsDisk;
pub use identity::Gone;
pub use mem::{MemDisk, Snapshot};
pub(crate) use nonblocking::NonBlocking;
pub use nonblocking::QueuedIo;
pub use wary::WaryDisk;

/// A folder of files.
pub trait Disk: Send + Sync {
    /// Makes a folder directly under the root, durably, unless it is there.
    fn create_dir(&self, dir: &str) -> io::Result<()>;
    /// The names in a folder, sorted. A folder that is not there is empty.
    fn list(&self, dir: &str) -> io::Result<Vec<String>>;
    /// Hands over the names in a folder that may be huge, in any order and perhaps more than once.
    fn visit(&self, dir: &str, visit: &mut dyn FnMut(String)) -> io::Result<()> {
        self.list(dir).map(|names| names.into_iter().for_each(visit))
    }
    /// Makes an empty file in place of any of that name. Other links to the old file keep its bytes.
    fn create(&self, path: &str) -> io::Result<Arc<dyn File>>;
    /// Opens a file that exists. A bad inode gives [`io::ErrorKind::InvalidData`].
    fn open(&self, path: &str) -> io::Result<Arc<dyn File>>;
    /// Moves a file atomically, in place of any of that name.
    fn rename(&self, from: &str, to: &str) -> io::Result<()>;
    /// Gives a file a second name, in place of any file of that name.
    fn link(&self, from: &str, to: &str) -> io::Result<()>;
    /// Removes a name, if it is there. Open handles go on working.
    fn remove(&self, path: &str) -> io::Result<()>;
    /// Makes the names in a folder durable.
    fn sync_dir(&self, dir: &str) -> io::Result<()>;
    /// How much more can be written.
    fn free_bytes(&self) -> io::Result<u64>;
    /// A number that no other machine can guess, and that this disk has not given before.
    fn nonce(&self) -> io::Result<u64>;
    /// Says that a file is durable and will never change, so that it may move to slower storage.
    fn finish(&self, _path: &str) {}
    /// Whether some bytes fail to read only because an earlier read of them has yet to return.
    fn has_hung_read(&self) -> bool {
        false
    }
    /// Fails with [`Gone`] if a folder that was asked of [`create_dir`](Self::create_dir) has since been
    /// deleted, moved or replaced. So does all other work there: its files do not merely seem to be missing.
    fn check_in_place(&self) -> io::Result<()>;
}

/// An open file.
///
/// A read fails with [`io::ErrorKind::InvalidData`] if the medium has lost the bytes, and with
/// [`io::ErrorKind::WouldBlock`] if they are far away and on their way.
pub trait File: Send + Sync {
    /// Its length in bytes.
    fn size(&self) -> io::Result<u64>;
    /// Reads `len` bytes, or fewer if the file ends first.
    fn read_at(&self, offset: u64, len: usize) -> io::Result<Bytes>;
    /// Exactly `len` bytes, if they can be had without waiting for the medium.
    fn read_if_cached(&self, _offset: u64, _len: usize) -> Option<Bytes> {
        None
    }
    /// Has the next read come from the medium, if it can. It takes no range: Linux caches several pages as one
    /// piece, and keeps a piece that a range covers only in part.
    fn forget_cached(&self) {}
    /// Writes all the parts, one after another. After an error, any prefix may have been written.
    fn write_at(&self, offset: u64, parts: &[&[u8]]) -> io::Result<()>;
    /// Gives an empty file this length, and the blocks for it, without writing them. Not every disk can.
    fn allocate(&self, _len: u64) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }
    /// Cuts the file short, or lengthens it by a hole.
    fn truncate(&self, len: u64) -> io::Result<()>;
    /// Makes its bytes and length durable.
    fn sync(&self) -> io::Result<()>;
    /// Fails with [`Gone`] unless the path at which it was opened still leads to it.
    fn check_in_place(&self) -> io::Result<()>;
}
