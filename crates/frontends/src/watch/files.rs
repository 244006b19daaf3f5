//! What is in the watched folder now.

use std::collections::HashSet;
use std::fs::{self, DirEntry, File, Metadata};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use blindmesh_seal::Label;
use minicbor::{Decode, Encode};
use rustix::fs::{Mode, OFlags};

/// Files that a logger appends lines to. TOA5 files end in `.dat`.
const LINE_FILES: [&str; 7] = ["csv", "tsv", "dat", "txt", "log", "jsonl", "ndjson"];

/// What other programs call a file that they will rename when it is whole.
const UNFINISHED: [&str; 4] = [".tmp", ".part", ".partial", "~"];

/// The search for the end of the last whole line goes no further back.
const MAX_LINE_BYTES: u64 = 64 << 10;

/// Differs whenever a file may have changed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Stamp {
    #[n(0)]
    pub inode: u64,
    #[n(1)]
    pub len: u64,
    /// The kernel's time of the last change, which unlike the modification time no program can set back.
    #[n(2)]
    changed: (i64, i64),
}

impl Stamp {
    pub fn of(metadata: &Metadata) -> Self {
        Self {
            inode: metadata.ino(),
            len: metadata.len(),
            changed: (metadata.ctime(), metadata.ctime_nsec()),
        }
    }
}

/// Every file to save, by name, and one reason why others were left out.
#[derive(Default)]
pub struct Listing {
    pub files: Vec<(String, Stamp)>,
    pub trouble: Option<io::Error>,
}

impl Listing {
    /// Links are not followed: whoever can write to the folder could otherwise have any file saved.
    pub fn of(root: &Path) -> Self {
        let (mut listing, mut folders) = (Self::default(), vec![String::new()]);
        while let Some(folder) = folders.pop() {
            for entry in listing.attempt(fs::read_dir(root.join(&folder))).into_iter().flatten() {
                let added = entry.and_then(|entry| listing.add(&folder, &entry, &mut folders));
                listing.attempt(added.or_else(unless_gone));
            }
        }
        listing.files.sort_unstable_by(|a, b| a.0.cmp(&b.0));
        listing
    }

    fn add(&mut self, folder: &str, entry: &DirEntry, folders: &mut Vec<String>) -> io::Result<()> {
        let name = entry.file_name().into_string().map_err(|_| io::Error::other("its name is not UTF-8"))?;
        if name.starts_with('.') || name == "lost+found" || UNFINISHED.iter().any(|end| name.ends_with(end)) {
            return Ok(());
        }
        let (name, metadata) = (format!("{folder}{name}"), entry.metadata()?);
        Label::check_name(&name).map_err(io::Error::other)?;
        if metadata.is_dir() {
            folders.push(name + "/");
        } else if metadata.is_file() {
            self.files.push((name, Stamp::of(&metadata)));
        }
        Ok(())
    }

    fn attempt<T>(&mut self, outcome: io::Result<T>) -> Option<T> {
        outcome.map_err(|error| self.trouble = Some(error)).ok()
    }
}

/// A file may be renamed or deleted at any moment, and that is no fault.
pub fn unless_gone<T: Default>(error: io::Error) -> io::Result<T> {
    if error.kind() == io::ErrorKind::NotFound { Ok(T::default()) } else { Err(error) }
}

/// Opens a listed file, which may since have been swapped for a link, or a pipe that would never answer.
pub fn open(path: &Path) -> io::Result<File> {
    let flags = OFlags::RDONLY | OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::CLOEXEC;
    Ok(rustix::fs::open(path, flags, Mode::empty())?.into())
}

/// Whether the name is that of a file of lines, such as `level.csv` or, once rotated, `level.csv.1`.
pub fn has_lines(name: &str) -> bool {
    let unrotated = name.trim_end_matches(|c: char| c.is_ascii_digit() || ".-_".contains(c));
    let extension = unrotated.rsplit_once('.').map_or("", |(_, extension)| extension);
    LINE_FILES.iter().any(|known| extension.eq_ignore_ascii_case(known))
}

/// The end of the last whole line between `start` and `end`, if there is one.
pub fn end_of_lines(file: &File, start: u64, end: u64) -> io::Result<Option<u64>> {
    let start = start.max(end.saturating_sub(MAX_LINE_BYTES));
    let mut tail = vec![0; end.saturating_sub(start) as usize];
    let len = file.read_at(&mut tail, start)?;
    Ok(tail[..len].iter().rposition(|&byte| byte == b'\n').map(|at| start + at as u64 + 1))
}

/// The files under `root` that some process has open, as far as this one is allowed to see.
pub fn held_open(root: &Path) -> HashSet<PathBuf> {
    let entries = |dir: PathBuf| fs::read_dir(dir).into_iter().flatten().flatten();
    let descriptors = entries("/proc".into()).flat_map(|process| entries(process.path().join("fd")));
    descriptors.filter_map(|fd| fs::read_link(fd.path()).ok()).filter(|path| path.starts_with(root)).collect()
}
