//! What only Linux can do with files. `elsewhere.rs` has the same items for other systems.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::path::Path;

use rustix::fs::{Advice, AtFlags, CWD, FallocateFlags, Mode, OFlags};
use rustix::io::ReadWriteFlags;

/// Exactly `len` bytes, if they can be had without waiting for the medium.
pub fn read_if_cached(file: &File, offset: u64, len: usize) -> Option<Vec<u8>> {
    let mut buffer = vec![0; len];
    let slices = &mut [io::IoSliceMut::new(&mut buffer)];
    let read = rustix::io::preadv2(file, slices, offset, ReadWriteFlags::NOWAIT);
    (read == Ok(len)).then_some(buffer)
}

/// Gives an empty file this length, and the blocks for it, without writing them.
pub fn allocate(file: &File, len: u64) -> io::Result<()> {
    Ok(rustix::fs::fallocate(file, FallocateFlags::empty(), 0, len)?)
}

/// Call it when an fsync has failed. Linux marks the pages that it could not write as clean, goes on serving them, and
/// lets the next fsync succeed. Once they are dropped, this process and the next read what the disk really has.
pub fn drop_cache(file: &File) -> io::Result<()> {
    Ok(rustix::fs::fadvise(file, 0, None, Advice::DontNeed)?)
}

/// A new file that has no name yet, so that not even SIGKILL leaves a part of it behind.
pub(crate) fn create_unnamed(folder: &Path) -> io::Result<File> {
    let flags = OFlags::TMPFILE | OFlags::WRONLY | OFlags::CLOEXEC;
    Ok(rustix::fs::open(folder, flags, Mode::from(0o666))?.into())
}

pub(crate) fn give_name(file: &File, path: &Path) -> io::Result<()> {
    let open_file = format!("/proc/self/fd/{}", file.as_raw_fd());
    Ok(rustix::fs::linkat(CWD, &open_file, CWD, path, AtFlags::SYMLINK_FOLLOW)?)
}
