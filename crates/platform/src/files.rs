//! Files and folders: private ones, durable ones, and telling one from another.

use std::io;
use std::path::Path;

pub use crate::linux::*;
pub use crate::system::files::*;

/// Tells a file from every other that exists now, under whatever name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct FileId {
    /// Its file system.
    pub device: u64,
    /// Its number there.
    pub inode: u64,
}

/// What the system knows of a file. Times are seconds and nanoseconds since 1970.
#[derive(Clone, Copy, Debug)]
pub struct Stat {
    /// Which file it is.
    pub id: FileId,
    /// Its length.
    pub len: u64,
    /// The system's time of its last change of any kind.
    pub changed: (i64, i64),
    /// Its modification time, which any program can set.
    pub written: (i64, i64),
    /// When it was made, if its file system records that. Unlike its number, that is not given to the next file.
    pub born: Option<(i64, i64)>,
    /// How many names it has. One that is open may have none.
    pub links: u64,
}

/// Makes durable which files a folder has, and under what names.
pub fn sync_dir(path: &Path) -> io::Result<()> {
    open_dir_to_sync(path)?.sync_all().map_err(lacking("fsync"))
}

/// The same for a folder that [`open_dir`] gave. On Windows that handle has no right to flush.
pub fn sync_open_dir(folder: &std::fs::File, path: &Path) -> io::Result<()> {
    if cfg!(windows) { sync_dir(path) } else { folder.sync_all().map_err(lacking("fsync")) }
}

/// Makes a file's bytes durable, unless its file system has no way to, as on some shares.
pub fn sync_if_possible(file: &std::fs::File) -> io::Result<()> {
    file.sync_all().or_else(|error| if is_unsupported(&error) { Ok(()) } else { Err(error) })
}

/// Syncs many files, and gives the outcome for each. The disk is asked for all at once, so they share its waits.
pub fn sync_together(files: &[&std::fs::File]) -> Vec<io::Result<()>> {
    const THREADS: usize = 32;
    let sync_each = |some: &[&std::fs::File]| Vec::from_iter(some.iter().map(|it| sync_if_possible(it)));
    if files.len() <= 1 {
        return sync_each(files);
    }
    if files.len() > 2 * THREADS {
        crate::linux::hasten_syncs(files[0]);
    }
    std::thread::scope(|scope| {
        let shares = files.chunks(files.len().div_ceil(THREADS));
        let threads =
            Vec::from_iter(shares.map(|some| {
                (some, std::thread::Builder::new().spawn_scoped(scope, move || sync_each(some)))
            }));
        let outcomes = threads.into_iter().map(|(some, thread)| {
            thread.ok().and_then(|it| it.join().ok()).unwrap_or_else(|| sync_each(some))
        });
        outcomes.flatten().collect()
    })
}

/// Makes what has been written to standard output durable, if that is a plain file.
pub fn sync_standard_output() -> io::Result<()> {
    #[cfg(unix)]
    let output = std::os::fd::AsFd::as_fd(&io::stdout()).try_clone_to_owned()?;
    #[cfg(windows)]
    let output = std::os::windows::io::AsHandle::as_handle(&io::stdout()).try_clone_to_owned()?;
    let output = std::fs::File::from(output);
    if output.metadata().is_ok_and(|it| it.is_file()) { sync_if_possible(&output) } else { Ok(()) }
}

/// For `map_err`: if an error means that the file system has no such `feature`, says so, and what to do.
pub fn lacking(feature: &'static str) -> impl Fn(io::Error) -> io::Error {
    move |error| {
        if !is_unsupported(&error) {
            return error;
        }
        let advice =
            format!("put the folder on a local disk, with a file system such as {USUAL_FILE_SYSTEM}");
        io::Error::new(
            io::ErrorKind::Unsupported,
            format!("this file system has no {feature}: {advice} ({error})"),
        )
    }
}
