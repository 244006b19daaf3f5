//! Opening SQLite databases whose pages have checksums, and may be encrypted.
//!
//! SQLite believes whatever it reads, so one flipped bit in a page's header hides rows. It does let a layer (a *VFS*) stand
//! between it and the disk, and keep the last bytes of each page. This one stores them as `pages` says, in the database and in
//! its write-ahead log.

#![allow(unsafe_code, reason = "SQLite takes such a layer only through its C interface")]

mod pages;

use std::ffi::{CStr, c_int, c_void};
use std::fs::File;
use std::io::Read;
use std::path::Path;
use std::sync::LazyLock;
use std::{ptr, slice};

use blindmesh_platform::files::drop_cache_if_open;
use blindmesh_store::replay;
use rusqlite::ffi::{self, SQLITE_OK, sqlite3_file, sqlite3_io_methods, sqlite3_vfs};
use rusqlite::{Connection, OpenFlags};

pub(crate) use self::pages::{PageKey, Pages};
use crate::Error;

/// What becomes of the bytes that a database cuts off the end of its files.
#[derive(Clone, Copy)]
pub(crate) enum Leftovers {
    Dropped,
    Overwritten,
}

/// Opens or creates a database. A page that is wrong, or that the disk cannot read, gives `SQLITE_CORRUPT`. So does a
/// database that was made without checksums.
pub(crate) fn open(path: &Path, leftovers: Leftovers, pages: &Pages) -> rusqlite::Result<Connection> {
    open_as(path, leftovers, pages, true)
}

fn open_as(
    path: &Path,
    leftovers: Leftovers,
    pages: &Pages,
    is_checked: bool,
) -> rusqlite::Result<Connection> {
    static DROPPING: LazyLock<&CStr> = LazyLock::new(|| register(c"checksums", Leftovers::Dropped));
    static OVERWRITING: LazyLock<&CStr> =
        LazyLock::new(|| register(c"checksums-overwriting", Leftovers::Overwritten));
    let layer = match leftovers {
        Leftovers::Dropped => *DROPPING,
        Leftovers::Overwritten => *OVERWRITING,
    };
    let db = Connection::open_with_flags_and_vfs(path, OpenFlags::default(), layer)?;
    let (mut bytes, mut file) = (c_int::from(pages.reserved_bytes()), ptr::null_mut::<sqlite3_file>());
    // SAFETY: the connection is open, and these requests take pointers to an `int` and to a file's address. They cannot fail
    // for "main", which `open_file` has opened, and of which no page has been read yet.
    unsafe {
        let ask =
            |request, argument| ffi::sqlite3_file_control(db.handle(), c"main".as_ptr(), request, argument);
        ask(ffi::SQLITE_FCNTL_RESERVE_BYTES, (&raw mut bytes).cast());
        ask(ffi::SQLITE_FCNTL_FILE_POINTER, (&raw mut file).cast());
        let methods = &mut *methods_of(file);
        (methods.pages, methods.is_checked) = (pages.clone(), is_checked);
    }
    if pages.0.is_some() {
        // What a query sorts must not spill into a file.
        db.pragma_update(None, "temp_store", "MEMORY")?;
    }
    Ok(db)
}

/// Whether a database is stored as these pages are, or has none yet. If it cannot be read, opening it says why.
pub(crate) fn is_stored_as(path: &Path, pages: &Pages) -> bool {
    pages.suit(&header_of(path))
}

fn header_of(path: &Path) -> Vec<u8> {
    let mut header = Vec::new();
    _ = File::open(path).and_then(|file| file.take(pages::HEADER_BYTES as u64).read_to_end(&mut header));
    header
}

/// Fails if it is stored otherwise, or its log does not go with it. Nothing may have it open.
pub(crate) fn check_files(path: &Path, pages: &Pages) -> crate::Result<()> {
    let is_sound =
        is_stored_as(path, pages) && !replay::would_mix(path, |bytes, at| _ = pages.load(bytes, at));
    if is_sound { Ok(()) } else { Err(Error::CatalogDamaged) }
}

/// Opens a database and checks nothing: one that is stored otherwise than it should be, or one that is being rescued.
/// A log that we wrote makes no sense to this connection, and is passed over.
pub(crate) fn open_unchecked(path: &Path, key: &PageKey) -> rusqlite::Result<Connection> {
    let (header, encrypted) = (header_of(path), Pages(Some(key.clone())));
    if !header.is_empty() && encrypted.suit(&header) {
        return open_as(path, Leftovers::Overwritten, &encrypted, false);
    }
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
    pages: Pages,
    is_checked: bool,
}

/// Only for a file that `open_file` has given ours.
unsafe fn methods_of(file: *mut sqlite3_file) -> *mut Methods {
    // SAFETY: the caller passes an open file.
    unsafe { (*file).pMethods.cast::<Methods>().cast_mut() }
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
            let mut pages = Pages::default();
            if flags & ffi::SQLITE_OPEN_WAL != 0 {
                let database = &*methods_of(ffi::sqlite3_database_file_object(name));
                if database.is_checked {
                    pages = database.pages.clone();
                }
            }
            let ours = sqlite3_io_methods {
                // The third version would let it map pages into memory.
                iVersion: theirs.iVersion.min(2),
                xClose: Some(close),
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
            methods.write(Methods { ours, system: theirs, pages, is_checked: true });
            (*file).pMethods = methods.cast();
        }
        code
    }
}

/// Calls the system's own method on a file that `open_file` has given ours.
macro_rules! system {
    ($method:ident($file:ident $(, $argument:expr)*)) => {
        (*methods_of($file)).system.$method.map_or(ffi::SQLITE_MISUSE, |call| call($file $(, $argument)*))
    };
}

unsafe extern "C" fn close(file: *mut sqlite3_file) -> c_int {
    // SAFETY: SQLite passes an open file. It frees our methods without dropping them.
    unsafe {
        (*methods_of(file)).pages = Pages::default();
        system!(xClose(file))
    }
}

unsafe extern "C" fn read(file: *mut sqlite3_file, bytes: *mut c_void, len: c_int, offset: i64) -> c_int {
    // SAFETY: SQLite passes an open file and room for `len` bytes, which a read that succeeds has filled.
    unsafe {
        match system!(xRead(file, bytes, len, offset)) {
            SQLITE_OK => {
                let Methods { pages, is_checked, .. } = &*methods_of(file);
                let bytes = slice::from_raw_parts_mut(bytes.cast(), len.unsigned_abs() as usize);
                if pages.load(bytes, offset.unsigned_abs()) || !is_checked {
                    SQLITE_OK
                } else {
                    ffi::SQLITE_CORRUPT
                }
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
        if !(*methods_of(file)).pages.store(&mut bytes, offset.unsigned_abs()) {
            return ffi::SQLITE_IOERR_WRITE;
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
