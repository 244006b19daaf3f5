//! Opening SQLite databases whose pages have checksums.
//!
//! SQLite believes whatever it reads, so one flipped bit in a page's header hides rows. It does let a layer (a *VFS*) stand
//! between it and the disk, and keep the last bytes of each page. This one keeps a CRC there, in the database and in its
//! write-ahead log. SQLite itself only ever sees zeros in that place, so the log's own checksums still hold.

#![allow(unsafe_code, reason = "SQLite takes such a layer only through its C interface")]

use std::ffi::{CStr, c_int, c_void};
use std::path::Path;
use std::sync::LazyLock;
use std::{ptr, slice};

use blindmesh_platform::files::drop_cache_if_open;
use blindmesh_store::replay::{self, FRAME_HEADER_BYTES, is_page};
use rusqlite::ffi::{self, SQLITE_OK, sqlite3_file, sqlite3_io_methods, sqlite3_vfs};
use rusqlite::{Connection, OpenFlags};

use crate::Error;

const CHECKSUM_BYTES: u8 = 4;

/// What becomes of the bytes that a database cuts off the end of its files.
#[derive(Clone, Copy)]
pub(crate) enum Leftovers {
    Dropped,
    Overwritten,
}

/// Opens or creates a database. A page that is wrong, or that the disk cannot read, gives `SQLITE_CORRUPT`. So does a
/// database that was made without checksums.
pub(crate) fn open(path: &Path, leftovers: Leftovers) -> rusqlite::Result<Connection> {
    static DROPPING: LazyLock<&CStr> = LazyLock::new(|| register(c"checksums", Leftovers::Dropped));
    static OVERWRITING: LazyLock<&CStr> =
        LazyLock::new(|| register(c"checksums-overwriting", Leftovers::Overwritten));
    let layer = match leftovers {
        Leftovers::Dropped => *DROPPING,
        Leftovers::Overwritten => *OVERWRITING,
    };
    let db = Connection::open_with_flags_and_vfs(path, OpenFlags::default(), layer)?;
    let mut bytes = c_int::from(CHECKSUM_BYTES);
    // SAFETY: the connection is open, and this request takes a pointer to an `int`. It cannot fail for "main".
    unsafe {
        ffi::sqlite3_file_control(
            db.handle(),
            c"main".as_ptr(),
            ffi::SQLITE_FCNTL_RESERVE_BYTES,
            (&raw mut bytes).cast(),
        )
    };
    Ok(db)
}

/// Fails if its log does not go with it. Nothing may have it open.
pub(crate) fn check_log(path: &Path) -> crate::Result<()> {
    if replay::would_mix(path, CHECKSUM_BYTES) { Err(Error::CatalogDamaged) } else { Ok(()) }
}

/// Opens a database and checks nothing: one from before pages had checksums, or one that is being rescued.
pub(crate) fn open_unchecked(path: &Path) -> rusqlite::Result<Connection> {
    // SAFETY: the system's layer, and so its name, lasts as long as the process.
    let name = unsafe { CStr::from_ptr((*system_layer()).zName) };
    Connection::open_with_flags_and_vfs(path, OpenFlags::default(), name)
}

/// Has this connection's next reads come from the medium, and not from SQLite's cache or the kernel's.
pub(crate) fn forget_cached(db: &Connection) -> rusqlite::Result<()> {
    if let Some(Err(error)) = db.path().map(|path| drop_cache_if_open(Path::new(path))) {
        tracing::debug!(%error, "a database may be checked as the kernel remembers it");
    }
    db.execute_batch("PRAGMA shrink_memory")
}

/// Whether the database that begins with this header was made without checksums.
pub(crate) fn lacks_checksums(header: &[u8]) -> bool {
    header.get(20) == Some(&0)
}

/// The system's layer, with our way of opening files.
#[repr(C)]
struct Layer {
    vfs: sqlite3_vfs,
    system: *mut sqlite3_vfs,
    leftovers: Leftovers,
}

/// The system's methods for one file, with some of ours in their place. It lies behind the system's own state of that file.
#[repr(C)]
struct Methods {
    ours: sqlite3_io_methods,
    system: sqlite3_io_methods,
}

/// Where there is one, the layer that keeps the log's index in memory. The usual one maps a file for that, which ends the
/// process with SIGBUS on a disk that is full or bad. Only one process uses a node's folder at a time.
fn system_layer() -> *mut sqlite3_vfs {
    // SAFETY: it takes a name, or null for the default, which always exists.
    unsafe {
        let exclusive = ffi::sqlite3_vfs_find(c"unix-excl".as_ptr());
        if exclusive.is_null() { ffi::sqlite3_vfs_find(ptr::null()) } else { exclusive }
    }
}

/// If this fails, opening a database does too, and says so.
fn register(name: &'static CStr, leftovers: Leftovers) -> &'static CStr {
    let system = system_layer();
    // SAFETY: the system's layer and ours both last as long as the process. Its other functions work as well on a copy.
    unsafe {
        let vfs = sqlite3_vfs {
            zName: name.as_ptr(),
            pNext: ptr::null_mut(),
            szOsFile: c_int::try_from(methods_offset(&*system) + size_of::<Methods>()).unwrap_or(c_int::MAX),
            xOpen: Some(open_file),
            ..*system
        };
        ffi::sqlite3_vfs_register(Box::into_raw(Box::new(Layer { vfs, system, leftovers })).cast(), 0);
    }
    name
}

fn methods_offset(system: &sqlite3_vfs) -> usize {
    (system.szOsFile.unsigned_abs() as usize).next_multiple_of(align_of::<Methods>())
}

unsafe extern "C" fn open_file(
    vfs: *mut sqlite3_vfs,
    name: ffi::sqlite3_filename,
    file: *mut sqlite3_file,
    flags: c_int,
    flags_out: *mut c_int,
) -> c_int {
    // SAFETY: `vfs` is one that `register` made, so `file` has room for our methods, and stays in place until it is closed.
    unsafe {
        let Layer { system, leftovers, .. } = *vfs.cast::<Layer>();
        let code =
            (*system).xOpen.map_or(ffi::SQLITE_MISUSE, |open| open(system, name, file, flags, flags_out));
        if code == SQLITE_OK && flags & (ffi::SQLITE_OPEN_MAIN_DB | ffi::SQLITE_OPEN_WAL) != 0 {
            let theirs = *(*file).pMethods;
            let ours = sqlite3_io_methods {
                // The third version would let it map pages into memory.
                iVersion: theirs.iVersion.min(2),
                xRead: Some(read),
                xWrite: Some(write),
                xDeviceCharacteristics: Some(characteristics),
                xTruncate: match leftovers {
                    Leftovers::Dropped => theirs.xTruncate,
                    Leftovers::Overwritten => Some(overwrite_and_truncate),
                },
                ..theirs
            };
            let methods = file.byte_add(methods_offset(&*system)).cast::<Methods>();
            methods.write(Methods { ours, system: theirs });
            (*file).pMethods = methods.cast();
        }
        code
    }
}

/// Calls the system's own method on a file that `open_file` has given ours.
macro_rules! system {
    ($method:ident($file:ident $(, $argument:expr)*)) => {
        (*(*$file).pMethods.cast::<Methods>()).system.$method.map_or(ffi::SQLITE_MISUSE, |call| call($file $(, $argument)*))
    };
}

/// A page's contents, and the place of its checksum.
fn split(page: &mut [u8]) -> (&mut [u8], &mut [u8]) {
    page.split_at_mut(page.len() - usize::from(CHECKSUM_BYTES))
}

/// It covers the offset, so that a page which was written to the wrong place is noticed too.
fn checksum(contents: &[u8], offset: i64) -> [u8; CHECKSUM_BYTES as usize] {
    let mut crc = crc32fast::Hasher::new();
    crc.update(&offset.to_le_bytes());
    crc.update(contents);
    crc.finalize().to_le_bytes()
}

/// Takes the checksum out of what was read. False if it is wrong.
fn check(bytes: &mut [u8], offset: i64) -> bool {
    if is_page(bytes.len()) {
        let (contents, sum) = split(bytes);
        let is_intact = *sum == checksum(contents, offset);
        sum.fill(0);
        return is_intact;
    }
    // A frame that a crash tore is no damage, and SQLite finds that itself.
    if is_page(bytes.len().saturating_sub(FRAME_HEADER_BYTES)) {
        split(bytes).1.fill(0);
    }
    true
}

unsafe extern "C" fn read(file: *mut sqlite3_file, bytes: *mut c_void, len: c_int, offset: i64) -> c_int {
    // SAFETY: SQLite passes an open file and room for `len` bytes, which a read that succeeds has filled.
    unsafe {
        match system!(xRead(file, bytes, len, offset)) {
            SQLITE_OK
                if check(slice::from_raw_parts_mut(bytes.cast(), len.unsigned_abs() as usize), offset) =>
            {
                SQLITE_OK
            }
            // That is how it finds a file to be new.
            ffi::SQLITE_IOERR_SHORT_READ if offset < 100 => ffi::SQLITE_IOERR_SHORT_READ,
            _ => ffi::SQLITE_CORRUPT,
        }
    }
}

unsafe extern "C" fn write(file: *mut sqlite3_file, bytes: *const c_void, len: c_int, offset: i64) -> c_int {
    // SAFETY: SQLite passes an open file and `len` bytes. Our copy is as long.
    unsafe {
        let mut bytes = slice::from_raw_parts(bytes.cast::<u8>(), len.unsigned_abs() as usize).to_vec();
        if is_page(bytes.len()) {
            let (contents, sum) = split(&mut bytes);
            sum.copy_from_slice(&checksum(contents, offset));
        }
        system!(xWrite(file, bytes.as_ptr().cast(), len, offset))
    }
}

/// Part of a page could not be checked.
unsafe extern "C" fn characteristics(file: *mut sqlite3_file) -> c_int {
    // SAFETY: SQLite passes an open file.
    unsafe { system!(xDeviceCharacteristics(file)) & !ffi::SQLITE_IOCAP_SUBPAGE_READ }
}

unsafe extern "C" fn overwrite_and_truncate(file: *mut sqlite3_file, size: i64) -> c_int {
    static ZEROS: [u8; 1 << 16] = [0; 1 << 16];
    let (mut at, mut end) = (size, 0);
    // SAFETY: SQLite passes an open file, and no write is longer than `ZEROS`.
    unsafe {
        let mut code = system!(xFileSize(file, &raw mut end));
        while code == SQLITE_OK && at < end {
            let len = u16::try_from(end - at).unwrap_or(u16::MAX);
            code = system!(xWrite(file, ZEROS.as_ptr().cast(), len.into(), at));
            // A log's header goes first, so that no power cut leaves the start of the log to pass for all of it.
            let is_header = at == 0;
            at += i64::from(len);
            if code == SQLITE_OK && (is_header || at == end) {
                code = system!(xSync(file, ffi::SQLITE_SYNC_FULL));
            }
        }
        if code == SQLITE_OK { system!(xTruncate(file, size)) } else { code }
    }
}
