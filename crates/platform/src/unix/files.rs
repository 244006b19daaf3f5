use std::ffi::OsString;
use std::fs::{DirBuilder, File, Metadata, Permissions};
use std::io::{self, IoSlice};
use std::os::unix::ffi::OsStringExt;
pub use std::os::unix::fs::FileExt;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use rustix::fs::{Mode, OFlags, XattrFlags};
use rustix::io::Errno;

use crate::files::{FileId, Stat};

/// The finest difference that a good file system keeps between two files' times.
pub const TIME_STEP_NS: u64 = 1;

/// Whether a [`Lease`](crate::files::Lease) can be had at all.
pub const CAN_SEE_OPEN_FILES: bool = cfg!(target_os = "linux");

pub(crate) const USUAL_FILE_SYSTEM: &str = "ext4";

/// The most slices that one `pwritev` takes.
const MAX_SLICES: usize = 1024;

impl Stat {
    /// Of an open file or folder.
    pub fn of(file: &File) -> io::Result<Self> {
        file.metadata().map(Self::from_metadata)
    }

    /// Of whatever a path leads to.
    pub fn at(path: &Path) -> io::Result<Self> {
        path.metadata().map(Self::from_metadata)
    }

    /// Of the link, if the path ends in one.
    pub fn without_following(path: &Path) -> io::Result<Self> {
        path.symlink_metadata().map(Self::from_metadata)
    }

    fn from_metadata(metadata: Metadata) -> Self {
        let born = metadata.created().ok().and_then(|it| it.duration_since(UNIX_EPOCH).ok());
        Self {
            id: FileId { device: metadata.dev(), inode: metadata.ino() },
            len: metadata.len(),
            changed: (metadata.ctime(), metadata.ctime_nsec()),
            written: (metadata.mtime(), metadata.mtime_nsec()),
            born: born.map(|it| (it.as_secs().cast_signed(), it.subsec_nanos().into())),
            links: metadata.nlink(),
        }
    }
}

/// Makes a folder, and any above it, that only this user can enter. One that is there already stays as it is.
pub fn create_private_dir(path: &Path) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(path)
}

/// Opens a file to read and write. If it is new, only this user can open it.
pub fn open_private(path: &Path) -> io::Result<File> {
    File::options().read(true).write(true).create(true).truncate(false).mode(0o600).open(path)
}

/// Opens a folder, so that no other can get its [`FileId`].
pub fn open_dir(path: &Path) -> io::Result<File> {
    File::open(path)
}

pub(crate) use open_dir as open_dir_to_sync;

/// Opens a file to read, though it may just have been swapped for a link, or for a pipe that would never answer.
pub fn open_without_following(path: &Path) -> io::Result<File> {
    let flags = OFlags::RDONLY | OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::CLOEXEC;
    Ok(rustix::fs::open(path, flags, Mode::empty())?.into())
}

/// Lets those use a new file who could use the one that it replaces.
pub(crate) fn pass_on_permissions(old: &Metadata, new: &File) -> io::Result<()> {
    new.set_permissions(Permissions::from_mode(old.mode() & 0o777))
}

/// Writes all the parts, one after another. After an error, any prefix may have been written.
pub fn write_parts_at(file: &File, parts: &[&[u8]], mut offset: u64) -> io::Result<()> {
    let mut slices: Vec<_> = parts.iter().filter(|p| !p.is_empty()).map(|p| IoSlice::new(p)).collect();
    let mut rest = &mut slices[..];
    while !rest.is_empty() {
        match rustix::io::pwritev(file, &rest[..rest.len().min(MAX_SLICES)], offset) {
            Ok(0) => return Err(io::ErrorKind::WriteZero.into()),
            Ok(written) => {
                offset += written as u64;
                IoSlice::advance_slices(&mut rest, written);
            }
            Err(Errno::INTR) => {}
            Err(error) => return Err(error.into()),
        }
    }
    Ok(())
}

/// How much this user can still write to the disk that has this folder.
pub fn free_bytes(folder: &Path) -> io::Result<u64> {
    let stats = rustix::fs::statvfs(folder)?;
    Ok(stats.f_bavail.saturating_mul(stats.f_frsize))
}

/// The size of the disk that has this folder.
pub fn disk_bytes(folder: &Path) -> io::Result<u64> {
    let stats = rustix::fs::statvfs(folder)?;
    Ok(stats.f_blocks.saturating_mul(stats.f_frsize))
}

/// Like [`free_bytes`], for the disk that has this open file. That may have no name left.
pub fn free_bytes_beside(file: &File) -> io::Result<u64> {
    let stats = rustix::fs::fstatvfs(file)?;
    Ok(stats.f_bavail.saturating_mul(stats.f_frsize))
}

/// The number of the error with which a read of a bad sector fails.
pub const BAD_SECTOR: i32 = Errno::IO.raw_os_error();

/// Whether the disk could not read a file's inode, or has found it corrupt. A bad sector within the file looks the same.
pub fn is_bad_inode(error: &io::Error) -> bool {
    #[cfg(target_os = "linux")]
    const CORRUPT: [Errno; 3] = [Errno::IO, Errno::BADMSG, Errno::UCLEAN];
    #[cfg(not(target_os = "linux"))]
    const CORRUPT: [Errno; 2] = [Errno::IO, Errno::BADMSG];
    Errno::from_io_error(error).is_some_and(|errno| CORRUPT.contains(&errno))
}

pub(crate) fn is_unsupported(error: &io::Error) -> bool {
    const UNSUPPORTED: [Errno; 5] = [Errno::INVAL, Errno::NOSYS, Errno::OPNOTSUPP, Errno::NOLCK, Errno::PERM];
    Errno::from_io_error(error).is_some_and(|errno| UNSUPPORTED.contains(&errno))
}

/// Gives a file an extended attribute.
pub fn set_attribute(file: &File, name: &str, value: &[u8]) -> io::Result<()> {
    Ok(rustix::fs::fsetxattr(file, name, value, XattrFlags::empty())?)
}

/// `None` if the disk keeps no attributes, and zeros if this one is missing or cannot be read.
pub fn attribute<const BYTES: usize>(path: &Path, name: &str) -> Option<[u8; BYTES]> {
    let mut value = [0; BYTES];
    let has_attributes = rustix::fs::getxattr(path, name, &mut value) != Err(Errno::NOTSUP);
    has_attributes.then_some(value)
}

/// The path that has these [encoded bytes](std::ffi::OsStr::as_encoded_bytes).
pub fn path_from_bytes(bytes: Vec<u8>) -> PathBuf {
    OsString::from_vec(bytes).into()
}

/// How SQLite is to reach a database that only this process uses. This one maps no file into memory, where a full disk
/// or a bad sector would end the process with SIGBUS.
pub const SQLITE_VFS: &str = "unix-excl";
