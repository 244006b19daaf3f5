//! Deleting a file that a logger may open at any moment.

use std::ffi::OsString;
use std::path::{Path, PathBuf};
use std::{fs, io};

use blindmesh_platform::files::{Lease, Stat, rename_if_free, sync_dir};
use blindmesh_seal::escape_name;

use super::files::{Stamp, path_of};

/// A file has this before its name for a moment, as it is deleted. If its name is too long, it is in a folder of this name.
pub const PREFIX: &str = ".blindmesh-deletes-";

/// The longest name that Linux takes.
const MAX_NAME_BYTES: usize = 255;

/// Deletes the file that a lease is on, unless something begins to open it, or another takes its place. Says whether it did.
///
/// A program that is waiting to open a file gets it even if it is deleted meanwhile. So the file first loses its
/// name, after which no more can come, and only then is the lease looked at.
pub fn delete_unless_wanted(path: &Path, lease: &Lease) -> io::Result<bool> {
    let doomed = doomed_path(path)?;
    rename_if_free(path, &doomed)?;
    let (there, leased) = (Stat::without_following(&doomed)?, Stat::of(lease.file())?);
    if there.id != leased.id || !lease.is_unbroken() {
        return rename_back(&doomed, path).map(|()| false);
    }
    fs::remove_file(&doomed)?;
    // It is gone whatever this says. If a power cut brought it back, it would only be saved again.
    let _ = path.parent().map(sync_dir);
    Ok(true)
}

/// Undoes a deletion that was cut off, and left this entry in `folder`. Returns the files that have their names again.
pub fn put_back(folder: &Path, entry: &str) -> io::Result<Vec<(String, Stamp)>> {
    let doomed = path_of(folder, entry);
    let restore = |from: &Path, name: String| {
        let path = path_of(folder, &name);
        rename_back(from, &path).and_then(|()| Ok((name, Stamp::at(&path)?)))
    };
    if entry != PREFIX {
        return Ok(vec![restore(&doomed, entry[PREFIX.len()..].to_owned())?]);
    }
    let mut restored = Vec::new();
    if doomed.symlink_metadata()?.is_dir() {
        for inner in fs::read_dir(&doomed)? {
            let inner = inner?;
            restored.push(restore(&inner.path(), escape_name(inner.file_name().as_encoded_bytes()))?);
        }
        fs::remove_dir(doomed)?;
    }
    Ok(restored)
}

/// The next scan removes any folder that this makes.
fn doomed_path(path: &Path) -> io::Result<PathBuf> {
    let (mut name, own_name) = (OsString::from(PREFIX), path.file_name().unwrap_or_default());
    name.push(own_name);
    if name.len() <= MAX_NAME_BYTES {
        return Ok(path.with_file_name(name));
    }
    let folder = path.with_file_name(PREFIX);
    if !folder.symlink_metadata().is_ok_and(|it| it.is_dir()) {
        fs::create_dir(&folder)?;
    }
    Ok(folder.join(own_name))
}

fn rename_back(doomed: &Path, path: &Path) -> io::Result<()> {
    rename_if_free(doomed, path).map_err(|error| {
        let advice =
            format!("{} may have unsaved rows: give it a name of its own ({error})", doomed.display());
        io::Error::new(error.kind(), advice)
    })
}
