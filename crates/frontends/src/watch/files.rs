//! What is in the watched folder now.

use std::fs::{self, FileType, ReadDir};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::io;
use std::path::{Component, Path, PathBuf};

use blindmesh_platform::files::{Stat, path_from_bytes};
use blindmesh_seal::{Label, escape_name, unescape_name};
use minicbor::encode::{self, Write};
use minicbor::{Decode, Decoder, Encode, Encoder, decode};

use super::cards::{Folder, Place};
use super::identity::Identity;
use super::roots::Root;
use super::source::Source;
use super::trouble::Trouble;
use super::{database, doomed};

/// What other programs call a file that they will rename when it is whole.
const UNFINISHED: [&str; 4] = [".tmp", ".part", ".partial", "~"];

/// So many entries of a folder are read in one call to its card.
const BATCH: usize = 64;

/// Differs whenever a file may have changed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Stamp {
    pub file: Identity,
    pub len: u64,
    /// The kernel's time of the last change, which unlike the modification time no program can set back.
    changed: (i64, i64),
    /// The modification time, which a faithful copy keeps. The first release did not record it.
    written: Option<(i64, i64)>,
}

/// A stamp as a cursor's slot has it.
#[derive(Encode, Decode)]
struct StoredStamp {
    #[n(0)]
    inode: u64,
    #[n(1)]
    len: u64,
    #[n(2)]
    changed: (i64, i64),
    #[n(3)]
    written: Option<(i64, i64)>,
    #[n(4)]
    born: Option<u32>,
}

impl<C> Encode<C> for Stamp {
    fn encode<W: Write>(
        &self,
        encoder: &mut Encoder<W>,
        context: &mut C,
    ) -> Result<(), encode::Error<W::Error>> {
        let (&Self { len, changed, written, .. }, (inode, born)) = (self, self.file.to_store());
        StoredStamp { inode, len, changed, written, born }.encode(encoder, context)
    }
}

impl<C> Decode<'_, C> for Stamp {
    fn decode(decoder: &mut Decoder, context: &mut C) -> Result<Self, decode::Error> {
        let StoredStamp { inode, len, changed, written, born } = StoredStamp::decode(decoder, context)?;
        Ok(Self { file: Identity::stored(inode, born), len, changed, written })
    }
}

impl Stamp {
    /// Of the file or link at this path.
    pub fn at(path: &Path) -> io::Result<Self> {
        Stat::without_following(path).map(Self::from_stat)
    }

    pub fn of_plain_file(path: &Path) -> io::Result<Option<Self>> {
        path.symlink_metadata()?.is_file().then(|| Self::at(path)).transpose()
    }

    pub fn of(file: &Source) -> io::Result<Self> {
        file.stat().map(Self::from_stat)
    }

    pub fn from_stat(stat: Stat) -> Self {
        Self { file: Identity::of(stat), len: stat.len, changed: stat.changed, written: Some(stat.written) }
    }

    /// That of a database, which also changes whenever its write-ahead log does.
    pub fn with_wal(self, wal: Self) -> Self {
        let changed =
            (self.changed.0.max(wal.changed.0), self.changed.1 ^ wal.changed.1 ^ wal.len.cast_signed());
        Self { changed, written: self.written.max(wal.written), ..self }
    }

    /// One that the file does not have, since that may have changed where no stamp shows it.
    pub fn in_doubt(self) -> Self {
        Self { changed: (self.changed.0, -1), ..self }
    }

    /// The same, once its inode holds another file's bytes.
    pub fn of_no_file(self) -> Self {
        Self { file: Identity::NONE, ..self }
    }

    /// See [`Identity::may_be`].
    pub fn is_of_the_same_file(self, other: Self) -> bool {
        self.file.may_be(other.file)
    }

    /// See [`Identity::is_surely`].
    pub fn is_surely_of_the_same_file(self, other: Self) -> bool {
        self.file.is_surely(other.file)
    }

    /// When it last changed, by the gateway's clock. That is only good for putting files in a rough order.
    pub fn changed(self) -> (i64, i64) {
        self.changed
    }

    /// Whether it last changed at this time of its file system's, or one tick of the kernel's clock apart.
    pub fn has_changed_at(self, time: (i64, i64)) -> bool {
        const TICK_NS: u128 = 10_000_000;
        let in_ns = |(seconds, ns): (i64, i64)| i128::from(seconds) * 1_000_000_000 + i128::from(ns);
        in_ns(self.changed).abs_diff(in_ns(time)) <= TICK_NS
    }

    /// Differs when the stamp does, for as long as this process runs.
    pub fn digest(self) -> u64 {
        BuildHasherDefault::<DefaultHasher>::new().hash_one(self)
    }

    #[expect(clippy::cast_possible_truncation, reason = "it is only a hint")]
    pub fn short_digest(self) -> u16 {
        self.digest() as u16
    }

    /// The modification time, in nanoseconds since 1970. One that no label can hold becomes the nearest, which readers doubt.
    pub fn written_ns(self) -> Option<u64> {
        let (seconds, nanoseconds) = self.written?;
        seconds.saturating_mul(1_000_000_000).saturating_add(nanoseconds).max(0).try_into().ok()
    }

    /// Whether it has another's time, as far as an archive or a coarser file system keeps that.
    pub fn has_the_time_of(self, original: Self) -> bool {
        /// Those of NTFS, of `utimes`, of exFAT, of tar and of FAT.
        const TICKS_NS: [u64; 6] = [1, 100, 1000, 10_000_000, 1_000_000_000, 2_000_000_000];
        let is_cut_to = |tick: u64| self.written_ns() == original.written_ns().map(|it| it - it % tick);
        // An older file may have that time by chance.
        is_cut_to(1) || original.changed <= self.changed && TICKS_NS.into_iter().any(is_cut_to)
    }

    pub fn is_no_older_than(self, other: Self) -> bool {
        self.written_ns() >= other.written_ns() || self.has_the_time_of(other)
    }

    /// Whether its last write was no later than this time of its file system's.
    pub fn was_written_by(self, time: (i64, i64)) -> bool {
        self.written.is_some_and(|written| written.min(self.changed) <= time)
    }

    pub fn was_written_before(self, time: (i64, i64)) -> bool {
        self.written.is_some_and(|written| written < time)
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
    /// Whether it may have missed files, through an error of the disk's or a card that does not answer.
    pub has_failed: bool,
    /// The databases that have a write-ahead log.
    pub wals: Vec<String>,
    /// And those that have a journal.
    pub journals: Vec<String>,
    /// How many files and folders it [left alone](is_left_alone).
    pub left_alone: usize,
}

/// Shows each file to save to `visit`, by name.
pub fn list(
    folder: &Folder,
    roots: &[Root],
    trouble: &mut Trouble,
    visit: &mut dyn FnMut(&str, Stamp),
) -> Listed {
    let mut listing = Listing {
        folder,
        trouble,
        visit,
        listed: Listed::default(),
        folders: roots.iter().map(|it| it.prefix.clone()).collect(),
    };
    while let Some(name) = listing.folders.pop() {
        let read = listing.read_folder(&name);
        listing.note(&name, read);
    }
    listing.listed
}

struct Listing<'a> {
    folder: &'a Folder,
    trouble: &'a mut Trouble,
    visit: &'a mut dyn FnMut(&str, Stamp),
    listed: Listed,
    /// Those still to be read, each ending in a slash.
    folders: Vec<String>,
}

enum Entry {
    File(Stamp),
    Folder,
    /// With where it leads.
    Link(PathBuf),
    /// A pipe, a socket or a device, which holds nothing.
    Other,
}

type Entries = Vec<(String, io::Result<Entry>)>;

impl Listing<'_> {
    fn read_folder(&mut self, folder: &str) -> io::Result<()> {
        let place = self.folder.place(folder);
        let (mut rest, is_mounted) =
            place.run(|path| Ok((Some(fs::read_dir(path)?), is_mount_point(path)?)))?;
        let is_a_root = self.folder.roots.iter().any(|root| root.prefix == folder);
        if let Some(name) = folder.strip_suffix('/').filter(|_| is_mounted && !is_a_root) {
            self.listed.mounts.push(name.to_owned());
        }
        while let Some(reader) = rest {
            let entries;
            (entries, rest) = place.run(|_| read_some(reader))?;
            for (name, entry) in entries {
                let added = self.add(&place, folder, &name, entry);
                self.note(&format!("{folder}{name}"), added);
            }
        }
        Ok(())
    }

    fn add(
        &mut self,
        parent: &Place,
        folder: &str,
        own_name: &str,
        entry: io::Result<Entry>,
    ) -> io::Result<()> {
        if own_name.starts_with(doomed::PREFIX) {
            let own_name = own_name.to_owned();
            for (name, stamp) in parent.run(move |path| doomed::put_back(path, &own_name))? {
                (self.visit)(&format!("{folder}{name}"), stamp);
            }
            return Ok(());
        }
        if is_left_alone(own_name) {
            self.listed.left_alone += usize::from(own_name != "lost+found");
            return Ok(());
        }
        let name = format!("{folder}{own_name}");
        if matches!(entry, Ok(Entry::File(_))) && database::is_side_file(self.folder, &name) {
            self.listed.wals.extend(name.strip_suffix(database::WAL).map(str::to_owned));
            self.listed.journals.extend(name.strip_suffix(database::JOURNAL).map(str::to_owned));
            return Ok(());
        }
        if self.folder.policy.ignores(&name) {
            if self.folder.policy.may_not_mean_to_ignore(&name) {
                return Err(io::Error::other(
                    "it is not saved, since a comma in `watch-ignore` may part two patterns. Give each pattern by itself, \
                     or write `[,]` for a comma in a name",
                ));
            }
            return Ok(());
        }
        if let Some(root) = self.folder.roots.iter().find(|root| root.is_named(&name)) {
            let other = root.path.display();
            return Err(io::Error::other(format!(
                "the watched folder {other} has that name too. Rename one of them"
            )));
        }
        Label::check_name(&name).map_err(io::Error::other)?;
        match entry? {
            Entry::Folder => self.folders.push(name + "/"),
            Entry::File(stamp) => (self.visit)(&name, stamp),
            // Whoever can write to the folder could otherwise have any file saved, the node's keys too.
            Entry::Link(target) if !is_listed_itself(self.folder, parent, &target) => {
                return Err(io::Error::other(
                    "it is a link, and links are not followed. Move what it leads to into the folder, or put that \
                     there with `mount --bind`. Of a database, mount its whole folder. To leave it out, use `watch-ignore`",
                ));
            }
            Entry::Link(_) | Entry::Other => {}
        }
        Ok(())
    }

    /// A name that is too long, or a folder that is not ours to read, may be there for good.
    fn note(&mut self, name: &str, outcome: io::Result<()>) {
        use io::ErrorKind::{InvalidFilename, NotFound, PermissionDenied};
        self.listed.has_failed |= outcome.as_ref().is_err_and(|error| {
            let is_lasting = matches!(error.kind(), NotFound | PermissionDenied | InvalidFilename);
            error.raw_os_error().is_some() && !is_lasting || super::cards::is_silence(error)
        });
        self.trouble.attempt(name, outcome);
    }
}

/// Some entries, and the reader if there may be more. It touches no folder among them, since that may be a card.
fn read_some(mut reader: ReadDir) -> io::Result<(Entries, Option<ReadDir>)> {
    let mut entries = Vec::new();
    for entry in reader.by_ref().take(BATCH) {
        let entry = entry?;
        let described = entry.file_type().and_then(|kind| describe(kind, &entry.path()));
        entries.push((escape_name(entry.file_name().as_encoded_bytes()), described));
    }
    let rest = (entries.len() == BATCH).then_some(reader);
    Ok((entries, rest))
}

fn describe(kind: FileType, path: &Path) -> io::Result<Entry> {
    Ok(match kind {
        _ if kind.is_file() => Entry::File(Stamp::at(path)?),
        _ if kind.is_dir() => Entry::Folder,
        _ if kind.is_symlink() => Entry::Link(fs::read_link(path)?),
        _ => Entry::Other,
    })
}

/// Whether a link in `parent` leads to something that is saved under its own name. It does not touch that.
fn is_listed_itself(folder: &Folder, parent: &Place, target: &Path) -> bool {
    let mut path = PathBuf::new();
    for part in parent.path.join(target).components() {
        if part == Component::ParentDir {
            path.pop();
        } else {
            path.push(part);
        }
    }
    let name_in =
        |root: &Root| Some(format!("{}{}", root.prefix, path.strip_prefix(&root.path).ok()?.display()));
    folder.roots.iter().filter_map(name_in).any(|name| folder.lists(&name))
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
