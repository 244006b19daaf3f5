//! What stays on the local disk: where the bucket is, and a stub with the size of each moved file.
//!
//! The stub of `large/NAME` is `cold-large/NAME`. A local file always wins over its stub.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};

use blindmesh_store::{Disk, File};

use crate::bucket::Unfinished;
use crate::{Error, Location};

const SETTINGS: &str = "cold";
const LOCATION: &str = "cold/location";
/// Present once the bucket has its landmark, which is then set again only beside a file that has moved there.
const IN_USE: &str = "cold/in-use";
/// The upload in parts that was last begun, until it has been finished or aborted: its path, and its id, a line each.
const UNFINISHED: &str = "cold/unfinished";
const MAX_LOCATION_BYTES: usize = 4096;
const STUB_BYTES: usize = 16;
const FOLDERS: [&str; 2] = ["segments", "large"];
const FEW: usize = 4;

/// The path of the stub, or of the folder of stubs, for a path.
pub(crate) fn of(path: &str) -> String {
    format!("cold-{path}")
}

fn folder(path: &str) -> &str {
    path.split_once('/').map_or(path, |(folder, _)| folder)
}

/// The size of a file that has moved. A rotten stub counts as none, so the file is fetched from peers.
pub(crate) fn read(disk: &dyn Disk, path: &str) -> io::Result<u64> {
    let file = disk.open(&of(path))?;
    let bytes = file.read_at(0, STUB_BYTES)?;
    if bytes == [0; STUB_BYTES][..] && file.size()? > STUB_BYTES as u64 {
        return file.size();
    }
    let size = bytes.first_chunk().map(|size| u64::from_le_bytes(*size));
    size.filter(|&size| bytes == encode(size)).ok_or_else(|| ErrorKind::NotFound.into())
}

pub(crate) fn write(disk: &dyn Disk, path: &str, size: u64) -> io::Result<()> {
    replace(disk, &of(path), &encode(size))
}

/// Writes a stub that takes no block: a hole as long as the file.
pub(crate) fn write_hollow(disk: &dyn Disk, path: &str, size: u64) -> io::Result<()> {
    replace_by(disk, &of(path), |file| file.truncate(size))
}

/// Makes the folders of stubs, which each take a block.
pub(crate) fn make_folders(disk: &dyn Disk) -> io::Result<()> {
    FOLDERS.iter().try_for_each(|folder| disk.create_dir(&of(folder)))
}

/// The paths and sizes of the moved files whose names sort last. A tool that copies a bucket comes to those last.
pub(crate) fn last_few(disk: &dyn Disk) -> io::Result<Vec<(String, u64)>> {
    let mut last = BTreeSet::new();
    for folder in FOLDERS {
        disk.visit(&of(folder), &mut |name| {
            last.insert(format!("{folder}/{name}"));
            if last.len() > FEW {
                last.pop_first();
            }
        })?;
    }
    Ok(last.into_iter().filter_map(|path| read(disk, &path).ok().map(|size| (path, size))).collect())
}

pub(crate) fn location(disk: &dyn Disk) -> Result<Option<Location>, Error> {
    let bytes = match disk.open(LOCATION) {
        Err(error) if error.kind() == ErrorKind::NotFound && !is_in_use(disk)? => return Ok(None),
        file => file?.read_at(0, MAX_LOCATION_BYTES)?,
    };
    String::from_utf8_lossy(&bytes).trim_end().parse().map(Some)
}

pub(crate) fn set_location(disk: &dyn Disk, location: &Location) -> io::Result<()> {
    replace(disk, LOCATION, format!("{location}\n").as_bytes())
}

pub(crate) fn is_in_use(disk: &dyn Disk) -> io::Result<bool> {
    Ok(disk.list(SETTINGS)?.iter().any(|name| format!("{SETTINGS}/{name}") == IN_USE))
}

pub(crate) fn set_in_use(disk: &dyn Disk) -> io::Result<()> {
    replace(disk, IN_USE, &[])
}

/// A note that cannot be read counts as none, which costs only room in the bucket.
pub(crate) fn unfinished(disk: &dyn Disk) -> Option<Unfinished> {
    let bytes = disk.open(UNFINISHED).and_then(|file| file.read_at(0, MAX_LOCATION_BYTES)).ok()?;
    let (path, id) = str::from_utf8(&bytes).ok()?.split_once('\n')?;
    Some(Unfinished { path: path.to_owned(), id: id.to_owned() })
}

pub(crate) fn set_unfinished(disk: &dyn Disk, upload: Option<&Unfinished>) -> io::Result<()> {
    match upload {
        Some(Unfinished { path, id }) => replace(disk, UNFINISHED, format!("{path}\n{id}").as_bytes()),
        None => disk.remove(UNFINISHED),
    }
}

fn encode(size: u64) -> Vec<u8> {
    [size.to_le_bytes(), (!size).to_le_bytes()].concat()
}

fn replace(disk: &dyn Disk, path: &str, contents: &[u8]) -> io::Result<()> {
    replace_by(disk, path, |file| file.write_at(0, &[contents]))
}

fn replace_by(disk: &dyn Disk, path: &str, fill: impl FnOnce(&dyn File) -> io::Result<()>) -> io::Result<()> {
    let draft = format!("{path}.new");
    disk.create_dir(folder(path))?;
    let file = disk.create(&draft)?;
    fill(&*file)?;
    file.sync()?;
    disk.rename(&draft, path)?;
    disk.sync_dir(folder(path))
}
