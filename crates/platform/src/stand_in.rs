//! Names that stand in for one whose inode is bad.
//!
//! Such a name can be neither opened, replaced nor removed until `fsck` has been run. So `NAME.2` takes its place, and
//! `NAME.3` that one's. The last that exists stays in use, even if an earlier one comes back.

use std::ffi::OsString;
use std::path::{Path, PathBuf};
use std::{fs, io};

use crate::files::is_bad_inode;

/// A disk that has spoilt this many is past helping.
const LAST_NUMBER: u8 = 9;
/// A card with a poor contact fails a read now and then.
const TRIES: u8 = 3;

/// The name to use for `path`, given a test of whether one is spoilt. It is `path` itself if nobody can tell just now.
pub fn in_use(path: &Path, is_spoilt: impl Fn(&Path) -> bool) -> PathBuf {
    try_in_use(path, is_spoilt).unwrap_or_else(|_| path.to_owned())
}

/// The same, for what must never be split between two names. It fails if nobody can tell.
pub fn try_in_use(path: &Path, is_spoilt: impl Fn(&Path) -> bool) -> io::Result<PathBuf> {
    let mut names = all(path);
    // On a disk that reads nothing just now, every name would seem to be there, and bad.
    let listed = match list_beside(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
        listed => listed?,
    };
    let last =
        names.iter().rposition(|name| listed.iter().any(|it| Some(&**it) == name.file_name())).unwrap_or(0);
    let next = last + usize::from(last + 1 < names.len() && is_spoilt(&names[last]));
    Ok(names.swap_remove(next))
}

/// The names that were used for `path` before this one.
pub fn earlier(path: &Path, in_use: &Path) -> Vec<PathBuf> {
    all(path).into_iter().take_while(|name| name != in_use).collect()
}

/// Whether a folder has this name, whatever the state of its inode.
pub fn is_there(path: &Path) -> bool {
    path.symlink_metadata().map_or_else(|error| is_bad_inode(&error), |_| true)
}

/// Whether a name's inode is bad.
pub fn has_bad_inode(path: &Path) -> bool {
    (0..TRIES).all(|_| path.symlink_metadata().is_err_and(|error| is_bad_inode(&error)))
}

/// Whether a folder of a few files has a bad inode, or one of those has.
pub fn is_spoilt_folder(path: &Path) -> bool {
    let is_spoilt = |entry: io::Result<fs::DirEntry>| entry.map_or(true, |it| has_bad_inode(&it.path()));
    fs::read_dir(path).map_or_else(|error| is_bad_inode(&error), |mut entries| entries.any(is_spoilt))
}

fn list_beside(path: &Path) -> io::Result<Vec<OsString>> {
    let folder = path.parent().filter(|folder| !folder.as_os_str().is_empty()).unwrap_or(Path::new("."));
    fs::read_dir(folder)?.map(|entry| Ok(entry?.file_name())).collect()
}

/// A name, and all that could stand in for it.
pub fn all(path: &Path) -> Vec<PathBuf> {
    let stand_ins = (2..=LAST_NUMBER).map(|number| path.with_added_extension(number.to_string()));
    [path.to_owned()].into_iter().chain(stand_ins).collect()
}
