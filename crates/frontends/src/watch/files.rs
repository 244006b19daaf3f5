//! What is in the watched folder now.

use std::ffi::OsString;
use std::fs::{self, DirEntry, File};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

pub use blindmesh_platform::files::open_without_following as open;
use blindmesh_platform::files::{FileExt, Lease, Stat, path_from_bytes, rename_if_free, sync_dir};
use blindmesh_seal::{Label, escape_name, saturating_usize, unescape_name};
use minicbor::{Decode, Encode};

use super::pulse;
use super::trouble::Trouble;

/// Files that a logger appends lines to. TOA5 files end in `.dat`.
const LINE_FILES: [&str; 7] = ["csv", "tsv", "dat", "txt", "log", "jsonl", "ndjson"];

/// What other programs call a file that they will rename when it is whole.
const UNFINISHED: [&str; 4] = [".tmp", ".part", ".partial", "~"];

/// A file has this before its name for a moment, as it is deleted. If its name is too long, it is in a folder of this name.
const DOOMED: &str = ".blindmesh-deletes-";

/// The longest name that Linux takes.
const MAX_NAME_BYTES: usize = 255;

/// The search for the end of the last whole line goes back by this much at a time.
const SEARCH_BYTES: u64 = 64 << 10;
/// So much of a file's end is looked at, to tell whether it is text.
const SAMPLE_BYTES: u64 = 4096;
/// Less than this may be a row or two, of which half is framing.
const LEAST_SAMPLES_BYTES: usize = 64;

/// Differs whenever a file may have changed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Encode, Decode)]
pub struct Stamp {
    #[n(0)]
    pub inode: u64,
    #[n(1)]
    pub len: u64,
    /// The kernel's time of the last change, which unlike the modification time no program can set back.
    #[n(2)]
    changed: (i64, i64),
    /// The modification time, which a faithful copy keeps. The first release did not record it.
    #[n(3)]
    written: Option<(i64, i64)>,
}

impl Stamp {
    /// Of the file or link at this path.
    pub fn at(path: &Path) -> io::Result<Self> {
        Stat::without_following(path).map(Self::from_stat)
    }

    pub fn of(file: &File) -> io::Result<Self> {
        Stat::of(file).map(Self::from_stat)
    }

    fn from_stat(Stat { id, len, changed, written }: Stat) -> Self {
        Self { inode: id.inode, len, changed, written: Some(written) }
    }

    /// Differs when the stamp does, for as long as this process runs.
    pub fn digest(self) -> u64 {
        BuildHasherDefault::<DefaultHasher>::new().hash_one(self)
    }

    #[expect(clippy::cast_possible_truncation, reason = "it is only a hint")]
    pub fn short_inode(self) -> u32 {
        self.inode as u32
    }

    /// The modification time, in nanoseconds since 1970.
    pub fn written_ns(self) -> Option<u64> {
        let (seconds, nanoseconds) = self.written?;
        seconds.checked_mul(1_000_000_000)?.checked_add(nanoseconds)?.try_into().ok()
    }

    /// How much later than that one it was last written.
    pub fn written_after(self, earlier: Self) -> Duration {
        let times = self.written_ns().zip(earlier.written_ns());
        Duration::from_nanos(times.map_or(0, |(later, earlier)| later.saturating_sub(earlier)))
    }

    /// Whether the file was written to, and not just moved, copied or mounted again.
    pub fn was_written_since(self, earlier: Self) -> bool {
        earlier.written.is_some() && earlier.written != self.written
    }
}

/// What a listing found besides files.
#[derive(Default)]
pub struct Listed {
    /// The folders on which something is mounted.
    pub mounts: Vec<String>,
    /// Whether it may have missed files through an error of the disk's.
    pub has_failed: bool,
}

/// Shows each file to save to `visit`, by name. It does not touch the `silent` mounts.
///
/// Links are not followed: whoever can write to the folder could otherwise have any file saved.
pub fn list(
    root: &Path,
    silent: &[PathBuf],
    trouble: &mut Trouble,
    visit: &mut dyn FnMut(&str, Stamp),
) -> Listed {
    let mut listing = Listing { visit, listed: Listed::default(), folders: vec![String::new()] };
    while let Some(folder) = listing.folders.pop() {
        let entries =
            trouble.attempt(&folder, listing.listed.note(fs::read_dir(path_of(root, &folder)).map(Some)));
        for entry in entries.into_iter().flatten() {
            let Some(entry) = trouble.attempt(&folder, listing.listed.note(entry.map(Some))) else {
                continue;
            };
            let name = escape_name(entry.file_name().as_encoded_bytes());
            if !silent.is_empty() && silent.contains(&entry.path()) {
                listing.listed.mounts.push(format!("{folder}{name}"));
            } else if name == DOOMED {
                trouble.attempt(&folder, listing.put_all_back(&entry, root, &folder));
            } else if let Some(own_name) = name.strip_prefix(DOOMED) {
                let name = format!("{folder}{own_name}");
                trouble.attempt(&name, listing.put_back(&entry.path(), root, &name));
            } else if !is_left_alone(&name) {
                let name = format!("{folder}{name}");
                let added = listing.add(&name, &entry);
                trouble.attempt(&name, listing.listed.note(added));
            }
        }
    }
    listing.listed
}

impl Listed {
    /// A name that is too long, or a folder that is not ours to read, may be there for good.
    fn note<T>(&mut self, outcome: io::Result<T>) -> io::Result<T> {
        use io::ErrorKind::{InvalidFilename, NotFound, PermissionDenied};
        self.has_failed |= outcome.as_ref().is_err_and(|error| {
            error.raw_os_error().is_some()
                && !matches!(error.kind(), NotFound | PermissionDenied | InvalidFilename)
        });
        outcome
    }
}

struct Listing<'a> {
    visit: &'a mut dyn FnMut(&str, Stamp),
    listed: Listed,
    /// Those still to be read, each ending in a slash.
    folders: Vec<String>,
}

impl Listing<'_> {
    fn add(&mut self, name: &str, entry: &DirEntry) -> io::Result<()> {
        let kind = entry.file_type()?;
        Label::check_name(name).map_err(io::Error::other)?;
        if kind.is_dir() {
            self.folders.push(format!("{name}/"));
            if is_mount_point(&entry.path())? {
                self.listed.mounts.push(name.to_owned());
            }
        } else if kind.is_file() {
            self.add_file(name, &entry.path())?;
        }
        Ok(())
    }

    fn put_back(&mut self, doomed: &Path, root: &Path, name: &str) -> io::Result<()> {
        let path = path_of(root, name);
        put_back(doomed, &path).and_then(|()| self.add_file(name, &path))
    }

    fn put_all_back(&mut self, doomed: &DirEntry, root: &Path, folder: &str) -> io::Result<()> {
        if !doomed.file_type()?.is_dir() {
            return Ok(());
        }
        for entry in fs::read_dir(doomed.path())? {
            let entry = entry?;
            let name = escape_name(entry.file_name().as_encoded_bytes());
            self.put_back(&entry.path(), root, &format!("{folder}{name}"))?;
        }
        fs::remove_dir(doomed.path())
    }

    fn add_file(&mut self, name: &str, path: &Path) -> io::Result<()> {
        (self.visit)(name, Stamp::at(path)?);
        Ok(())
    }
}

/// Deletes the file that a lease is on, unless something begins to open it, or another takes its place. Says whether it did.
///
/// A program that is waiting to open a file gets it even if it is deleted meanwhile. So the file first loses its
/// name, after which no more can come, and only then is the lease looked at.
pub fn delete_unless_wanted(path: &Path, lease: &Lease) -> io::Result<bool> {
    let doomed = doomed_path(path)?;
    rename_if_free(path, &doomed)?;
    let (there, leased) = (Stat::without_following(&doomed)?, Stat::of(lease.file())?);
    if there.id != leased.id || !lease.is_unbroken() {
        return put_back(&doomed, path).map(|()| false);
    }
    fs::remove_file(&doomed)?;
    // It is gone whatever this says. If a power cut brought it back, its rows could be read twice.
    let _ = path.parent().map(sync_dir);
    Ok(true)
}

/// The next scan removes any folder that this makes.
fn doomed_path(path: &Path) -> io::Result<PathBuf> {
    let (mut name, own_name) = (OsString::from(DOOMED), path.file_name().unwrap_or_default());
    name.push(own_name);
    if name.len() <= MAX_NAME_BYTES {
        return Ok(path.with_file_name(name));
    }
    let folder = path.with_file_name(DOOMED);
    if !folder.symlink_metadata().is_ok_and(|it| it.is_dir()) {
        fs::create_dir(&folder)?;
    }
    Ok(folder.join(own_name))
}

fn put_back(doomed: &Path, path: &Path) -> io::Result<()> {
    rename_if_free(doomed, path).map_err(|error| {
        let advice =
            format!("{} may have unsaved rows: give it a name of its own ({error})", doomed.display());
        io::Error::new(error.kind(), advice)
    })
}

pub fn is_mount_point(folder: &Path) -> io::Result<bool> {
    Ok(Stat::at(folder)?.id.device != Stat::at(&folder.join(".."))?.id.device)
}

pub fn is_left_alone(name: &str) -> bool {
    name.starts_with('.') || name == "lost+found" || UNFINISHED.iter().any(|end| name.ends_with(end))
}

/// Where the file with this listed name is.
pub fn path_of(root: &Path, name: &str) -> PathBuf {
    root.join(path_from_bytes(unescape_name(name).unwrap_or_else(|| name.into())))
}

/// A file may be renamed or deleted at any moment, and that is no fault.
pub fn unless_gone<T: Default>(error: io::Error) -> io::Result<T> {
    if error.kind() == io::ErrorKind::NotFound { Ok(T::default()) } else { Err(error) }
}

/// Whether the name is that of a file of lines, such as `level.csv` or, once rotated, `level.csv.1`.
pub fn has_lines(name: &str) -> bool {
    LINE_FILES.iter().any(|known| extension_of(name).eq_ignore_ascii_case(known))
}

fn extension_of(name: &str) -> &str {
    let unrotated = name.trim_end_matches(|c: char| c.is_ascii_digit() || ".-_".contains(c));
    unrotated.rsplit_once('.').map_or("", |(_, extension)| extension)
}

/// Whether a file of this length is binary, for all that its name may be that of rows. Loggers give `.dat` to both.
pub fn is_binary(name: &str, file: &File, len: u64) -> io::Result<bool> {
    if !extension_of(name).eq_ignore_ascii_case("dat") {
        return Ok(false);
    }
    let from = len.saturating_sub(SAMPLE_BYTES);
    let mut tail = vec![0; saturating_usize(len - from)];
    file.read_at(&mut tail, from)?;
    // Rows may be framed by control characters, and be followed by zeros. A power cut may leave zeros among them too.
    let used = &tail[..tail.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1)];
    let is_no_text =
        used.contains(&0) || used.iter().filter(|byte| !byte.is_ascii()).count() * 4 > used.len();
    let controls = used.iter().filter(|byte| matches!(byte, 1..=8 | 14..=26 | 28..=31)).count();
    // In small samples of two bytes, every other one is a control character.
    Ok(is_no_text && controls * 32 > used.iter().filter(|&&byte| byte != 0).count()
        || used.len() >= LEAST_SAMPLES_BYTES
            && (controls * 20 > used.len() * 9 || has_a_break_in_each_pair(used)))
}

/// In some samples every other byte is a tab, the end of a line or the like. In rows the rest would then be digits.
fn has_a_break_in_each_pair(bytes: &[u8]) -> bool {
    let pairs = bytes.as_chunks::<2>().0;
    [(0, 1), (1, 0)].into_iter().any(|(high, low)| {
        let breaks = pairs.iter().filter(|pair| matches!(pair[high], 1..=31)).count();
        let others = pairs.iter().filter(|pair| !matches!(pair[low], 9..=13 | b'0'..=b'9')).count();
        breaks * 10 > pairs.len() * 9 && others * 4 > pairs.len()
    })
}

/// The same, of either end of it. A binary file may be padded, or have a trailer of text.
pub fn has_binary_end(name: &str, file: &File, len: u64) -> io::Result<bool> {
    Ok(is_binary(name, file, len)? || is_binary(name, file, len.min(SAMPLE_BYTES))?)
}

/// The end of the last whole line between `start` and `end`, if there is one. Some loggers end lines with CR alone.
pub fn end_of_lines(file: &File, start: u64, mut end: u64) -> io::Result<Option<u64>> {
    while start < end {
        let from = start.max(end.saturating_sub(SEARCH_BYTES));
        let mut tail = vec![0; saturating_usize(end - from)];
        let len = file.read_at(&mut tail, from)?;
        pulse::note_answer();
        if let Some(at) = tail[..len].iter().rposition(|byte| b"\n\r".contains(byte)) {
            return Ok(Some(from + at as u64 + 1));
        }
        end = from;
    }
    Ok(None)
}
