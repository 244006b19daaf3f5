#![allow(missing_docs, reason = "see unix/files.rs")]

use std::fs::{File, Metadata};
use std::io::{self, ErrorKind};
use std::os::windows::ffi::OsStrExt;
use std::os::windows::fs::{FileExt as _, OpenOptionsExt};
use std::os::windows::io::{AsRawHandle, FromRawHandle};
use std::path::{Path, PathBuf};
use std::ptr::null_mut;

use windows_sys::Win32::Foundation::{
    ERROR_CRC, ERROR_INVALID_FUNCTION, ERROR_NOT_SUPPORTED, GENERIC_READ, GENERIC_WRITE, INVALID_HANDLE_VALUE,
};
use windows_sys::Win32::Storage::FileSystem::{
    BY_HANDLE_FILE_INFORMATION, CreateDirectoryW, CreateFileW, FILE_ADD_SUBDIRECTORY, FILE_ATTRIBUTE_NORMAL,
    FILE_BASIC_INFO, FILE_FLAG_BACKUP_SEMANTICS, FILE_FLAG_OPEN_REPARSE_POINT, FILE_READ_ATTRIBUTES,
    FILE_SHARE_DELETE, FILE_SHARE_READ, FILE_SHARE_WRITE, FileBasicInfo, GetDiskFreeSpaceExW,
    GetFileInformationByHandle, GetFileInformationByHandleEx, OPEN_ALWAYS,
};

use super::security::with_private_attributes;
use super::{check, size_for_windows};
use crate::files::{FileId, Stat};

pub const TIME_STEP_NS: u64 = 100;
pub const CAN_SEE_OPEN_FILES: bool = false;
pub const BAD_SECTOR: i32 = ERROR_CRC.cast_signed();
pub const SQLITE_VFS: &str = "win32";
pub(crate) const USUAL_FILE_SYSTEM: &str = "NTFS";

/// Windows counts time in steps since 1601.
const STEPS_PER_SECOND: i64 = 10_000_000;
const SECONDS_BEFORE_1970: i64 = 11_644_473_600;

/// As on Unix, but these move the file's cursor.
pub trait FileExt {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize>;
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()>;
    fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()>;
}

impl FileExt for File {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        self.seek_read(buffer, offset)
    }

    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        let mut done = 0;
        while done < buffer.len() {
            match self.seek_read(&mut buffer[done..], offset + done as u64)? {
                0 => return Err(ErrorKind::UnexpectedEof.into()),
                read => done += read,
            }
        }
        Ok(())
    }

    fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        let mut done = 0;
        while done < bytes.len() {
            match self.seek_write(&bytes[done..], offset + done as u64)? {
                0 => return Err(ErrorKind::WriteZero.into()),
                written => done += written,
            }
        }
        Ok(())
    }
}

impl Stat {
    pub fn of(file: &File) -> io::Result<Self> {
        let (mut about, mut times) = (BY_HANDLE_FILE_INFORMATION::default(), FILE_BASIC_INFO::default());
        // SAFETY: the handle is open, and each call writes one structure of the kind that it is given.
        unsafe {
            check(GetFileInformationByHandle(file.as_raw_handle(), &mut about))?;
            let size = size_for_windows(&times);
            check(GetFileInformationByHandleEx(
                file.as_raw_handle(),
                FileBasicInfo,
                (&raw mut times).cast(),
                size,
            ))?;
        }
        let join = |high: u32, low: u32| u64::from(high) << 32 | u64::from(low);
        let time = |steps: i64| {
            (
                steps / STEPS_PER_SECOND - SECONDS_BEFORE_1970,
                steps % STEPS_PER_SECOND * TIME_STEP_NS.cast_signed(),
            )
        };
        Ok(Self {
            id: FileId {
                device: about.dwVolumeSerialNumber.into(),
                inode: join(about.nFileIndexHigh, about.nFileIndexLow),
            },
            len: join(about.nFileSizeHigh, about.nFileSizeLow),
            changed: time(times.ChangeTime),
            written: time(times.LastWriteTime),
            born: Some(time(times.CreationTime)),
            links: about.nNumberOfLinks.into(),
        })
    }

    pub fn at(path: &Path) -> io::Result<Self> {
        Self::of(&open_dir(path)?)
    }

    pub fn without_following(path: &Path) -> io::Result<Self> {
        Self::of(&open_anything(path, FILE_READ_ATTRIBUTES, FILE_FLAG_OPEN_REPARSE_POINT)?)
    }
}

pub fn create_private_dir(path: &Path) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    if path.is_dir() {
        return Ok(());
    }
    path.parent().map_or(Ok(()), create_private_dir)?;
    let name = wide(&path)?;
    // SAFETY: the name ends in a zero, and it and the attributes outlive the call.
    let created =
        with_private_attributes(|private| check(unsafe { CreateDirectoryW(name.as_ptr(), private) }));
    // Another process may have made it just now.
    if path.is_dir() { Ok(()) } else { created }
}

pub fn open_private(path: &Path) -> io::Result<File> {
    let (name, access) = (wide(path)?, GENERIC_READ | GENERIC_WRITE);
    let sharing = FILE_SHARE_READ | FILE_SHARE_WRITE | FILE_SHARE_DELETE;
    // SAFETY: the name ends in a zero, and it and the attributes outlive the call. A valid handle is ours.
    with_private_attributes(|private| unsafe {
        match CreateFileW(
            name.as_ptr(),
            access,
            sharing,
            private,
            OPEN_ALWAYS,
            FILE_ATTRIBUTE_NORMAL,
            null_mut(),
        ) {
            INVALID_HANDLE_VALUE => Err(io::Error::last_os_error()),
            handle => Ok(File::from_raw_handle(handle)),
        }
    })
}

pub fn open_dir(path: &Path) -> io::Result<File> {
    open_anything(path, FILE_READ_ATTRIBUTES, 0)
}

/// Flushing takes some right to write. This is the one that a user has even in `C:\`.
pub(crate) fn open_dir_to_sync(path: &Path) -> io::Result<File> {
    open_anything(path, FILE_ADD_SUBDIRECTORY, 0)
}

pub fn open_without_following(path: &Path) -> io::Result<File> {
    File::options().read(true).custom_flags(FILE_FLAG_OPEN_REPARSE_POINT).open(path)
}

/// The new file has its folder's.
pub(crate) fn pass_on_permissions(_old: &Metadata, _new: &File) -> io::Result<()> {
    Ok(())
}

pub fn write_parts_at(file: &File, parts: &[&[u8]], mut offset: u64) -> io::Result<()> {
    for part in parts {
        file.write_all_at(part, offset)?;
        offset += part.len() as u64;
    }
    Ok(())
}

pub fn free_bytes(folder: &Path) -> io::Result<u64> {
    // With nothing joined it ends in a backslash, as a network share must.
    let (name, mut bytes) = (wide(&folder.join(""))?, 0);
    // SAFETY: the name ends in a zero, and the call writes one number.
    check(unsafe { GetDiskFreeSpaceExW(name.as_ptr(), &mut bytes, null_mut(), null_mut()) })?;
    Ok(bytes)
}

pub fn disk_bytes(folder: &Path) -> io::Result<u64> {
    let (name, mut bytes) = (wide(&folder.join(""))?, 0);
    // SAFETY: the name ends in a zero, and the call writes one number.
    check(unsafe { GetDiskFreeSpaceExW(name.as_ptr(), null_mut(), &mut bytes, null_mut()) })?;
    Ok(bytes)
}

pub fn free_bytes_beside(_: &File) -> io::Result<u64> {
    Err(io::ErrorKind::Unsupported.into())
}

pub fn is_bad_inode(error: &io::Error) -> bool {
    const ERROR_FILE_CORRUPT: i32 = 1392;
    matches!(error.raw_os_error(), Some(BAD_SECTOR | ERROR_FILE_CORRUPT))
}

pub(crate) fn is_unsupported(error: &io::Error) -> bool {
    matches!(error.raw_os_error().map(i32::cast_unsigned), Some(ERROR_INVALID_FUNCTION | ERROR_NOT_SUPPORTED))
}

pub fn set_attribute(_: &File, _name: &str, _value: &[u8]) -> io::Result<()> {
    Err(ErrorKind::Unsupported.into())
}

pub fn attribute<const BYTES: usize>(_: &Path, _name: &str) -> Option<[u8; BYTES]> {
    None
}

/// A name that is not Unicode gives a path that leads nowhere.
pub fn path_from_bytes(bytes: Vec<u8>) -> PathBuf {
    String::from_utf8_lossy(&bytes).as_ref().into()
}

/// Opens a file or a folder.
fn open_anything(path: &Path, access: u32, flags: u32) -> io::Result<File> {
    File::options().access_mode(access).custom_flags(FILE_FLAG_BACKUP_SEMANTICS | flags).open(path)
}

/// A path as Windows takes it. One on a drive gets the form that may be longer than 260 characters.
pub(super) fn wide(path: &Path) -> io::Result<Vec<u16>> {
    let path = std::path::absolute(path)?;
    let prefix = if path.as_os_str().as_encoded_bytes().starts_with(br"\\") { "" } else { r"\\?\" };
    Ok(prefix.encode_utf16().chain(path.as_os_str().encode_wide()).chain([0]).collect())
}
