//! Whether the watched folder is there. It may be on a card that comes and goes, even while the node is stopped.

use std::collections::BTreeSet;
use std::fs;
use std::io;
use std::path::{Path, PathBuf};

use blindmesh_node::replace_file;
use blindmesh_platform::files::{mount_of, path_from_bytes};

use super::cards::{Folder, mounted_in, to_be_mounted_in};
use super::cursors::hash_name;
use super::files::is_mount_point;
use super::roots::Root;
use super::trouble::Trouble;

/// Beside the cursors: the path of the folder, once something has been seen mounted on it. Each further folder has a file
/// of its own.
const MOUNTED_FILE: &str = "mounted";
/// This follows the path if that was only another folder of the same disk.
const BOUND: &[u8] = b"\0bound";
/// The same for the folders inside it: a hash of its path, and then one of each of their names.
const MOUNTED_BELOW_FILE: &str = "mounted-below";
/// The paths inside any watched folder on which the kernel has listed a mount, with a zero after each.
const BOUND_BELOW_FILE: &str = "bound-below";
const RECORD: &str = "the record of what is mounted";

pub struct Presence {
    mounted_file: PathBuf,
    /// The node's own folders, which the watched one must keep clear of.
    own: Vec<PathBuf>,
    /// What the folder, and each card in it, was on as the last look began, and as this one did.
    cards_before: Vec<[u64; 3]>,
    cards: Vec<[u64; 3]>,
    /// The folders in it that the last listing found on another device, as a subvolume is too.
    mounts: Vec<String>,
}

impl Presence {
    pub fn new(state: &Path, own: Vec<PathBuf>) -> Self {
        Self {
            mounted_file: state.join(MOUNTED_FILE),
            own,
            cards_before: Vec::new(),
            cards: Vec::new(),
            mounts: Vec::new(),
        }
    }

    /// Says why the folder is not to be read, if it is not.
    ///
    /// A card that drops out leaves its mount point behind, and that is not just an empty folder.
    pub fn check(&self, folder: &Folder, root: &Root, trouble: &mut Trouble) -> io::Result<()> {
        let earlier = folder.roots.iter().take_while(|it| it.prefix != root.prefix).map(|it| it.path.clone());
        let (own, earlier) = (self.own.clone(), Vec::from_iter(earlier));
        let (is_a_card, is_bound, is_empty) = folder.place(&root.prefix).run(move |path| {
            let is_empty = fs::read_dir(path)?.next().is_none();
            if overlaps(path, &own) {
                return Err(io::Error::other("it overlaps this node's own keys or data"));
            }
            if overlaps(path, &earlier) {
                return Err(io::Error::other("it overlaps another watched folder"));
            }
            Ok((is_mount_point(path)?, mounted_in(path).contains(Path::new("")), is_empty))
        })?;
        let record = match root.prefix.as_str() {
            "" => self.mounted_file.clone(),
            prefix => self.mounted_file.with_extension(hex::encode(&hash_name(prefix)[..8])),
        };
        let path = root.path.as_os_str().as_encoded_bytes();
        let (noted, as_bound) = (fs::read(&record).unwrap_or_default(), [path, BOUND].concat());
        // A service's sandbox binds a folder onto itself, and a node that is then run by hand finds the same files there.
        if !is_a_card && (noted == path || noted == as_bound && !is_bound && is_empty) {
            return Err(io::Error::other(format!(
                "it is no longer mounted. If it is to be a plain folder from now on, delete {}",
                record.display()
            )));
        }
        let note = if is_a_card { path } else { &as_bound };
        if (is_a_card || is_bound)
            && noted != note
            && let Err(error) = replace_file(&record, note)
        {
            trouble.note(RECORD, error);
        }
        Ok(())
    }

    /// Says so if this folder, or one in it, is empty where `/etc/fstab` has a card, or where another folder was bound.
    pub fn check_empty_points(&self, folder: &Folder, root: &Root, trouble: &mut Trouble) -> io::Result<()> {
        let tables = folder.place(&root.prefix).run(|path| Ok((mounted_in(path), to_be_mounted_in(path))));
        let Ok((mounted, planned)) = tables else { return Ok(()) };
        let place_of = |point: &Path| {
            let name = format!("{}{}", root.prefix, point.display());
            folder.lists(&name).then(|| folder.place(&name))
        };
        let record = self.mounted_file.with_file_name(BOUND_BELOW_FILE);
        let mut noted = fs::read(&record).unwrap_or_default();
        let paths = noted.split(|&byte| byte == 0).map(|it| path_from_bytes(it.to_vec()));
        let seen =
            BTreeSet::from_iter(paths.filter_map(|it| Some(it.strip_prefix(&root.path).ok()?.to_owned())));
        // The folder itself has a record of its own, and so have the cards in the first.
        let is_bound = |point: &&PathBuf| {
            !point.as_os_str().is_empty()
                && place_of(point)
                    .is_some_and(|it| it.run(is_mount_point).is_ok_and(|it| !it || !root.prefix.is_empty()))
        };
        let new = Vec::from_iter(mounted.difference(&seen).filter(is_bound));
        if !new.is_empty() {
            new.iter().for_each(|it| {
                noted.extend([root.path.join(it).as_os_str().as_encoded_bytes(), &[0]].concat())
            });
            replace_file(&record, &noted).unwrap_or_else(|error| trouble.note(RECORD, error));
        }
        let is_left_empty = |point: &PathBuf| {
            let is_empty = |path: &Path| Ok(fs::read_dir(path)?.next().is_none());
            !mounted.contains(point) && place_of(point).is_some_and(|it| it.run(is_empty).unwrap_or(false))
        };
        if planned.iter().any(is_left_empty) {
            return Err(io::Error::other("a card that /etc/fstab has there is not mounted"));
        }
        if seen.iter().any(is_left_empty) {
            return Err(no_longer_mounted(&record));
        }
        Ok(())
    }

    /// Notes which cards are there as a look begins.
    pub fn begin_look(&mut self, folder: &Folder) {
        let places = folder.mount_points().chain(self.mounts.iter().map(|name| folder.place(name)));
        let cards = places.filter_map(|place| place.run(mount_of).ok()).collect();
        self.cards_before = std::mem::replace(&mut self.cards, cards);
    }

    /// Whether any card has come or gone since the last look.
    pub fn have_cards_changed(&self) -> bool {
        self.cards != self.cards_before
    }

    /// Notes a look that did not find the folder.
    pub fn lose_sight(&mut self) {
        self.cards.clear();
    }

    /// Whether this file is on a card that the last look saw too.
    pub fn is_in_sight(&self, folder: &Folder, name: &str) -> bool {
        // In a container, a file may give another device than its folder does.
        let parent = name.rsplit_once('/').map_or("", |(parent, _)| parent);
        folder.place(parent).run(mount_of).is_ok_and(|card| self.cards_before.contains(&card))
    }

    /// Says so if a card that has been seen inside the folder is not among these mounts. The rest can still be read.
    pub fn check_below(&mut self, folder: &Path, mounts: &[String], trouble: &mut Trouble) -> io::Result<()> {
        self.mounts = mounts.to_vec();
        let record = self.mounted_file.with_file_name(MOUNTED_BELOW_FILE);
        let (heading, noted) = (hash_name(&folder.to_string_lossy()), fs::read(&record).unwrap_or_default());
        let seen = noted.strip_prefix(&heading[..]).unwrap_or_default().as_chunks::<32>().0;
        let all: BTreeSet<_> =
            mounts.iter().map(|name| *hash_name(name)).chain(seen.iter().copied()).collect();
        if all.len() > seen.len() {
            let bytes = Vec::from_iter([&*heading].into_iter().chain(&all).flatten().copied());
            replace_file(&record, &bytes).unwrap_or_else(|error| trouble.note(RECORD, error));
        }
        if all.len() > mounts.len() {
            return Err(no_longer_mounted(&record));
        }
        Ok(())
    }
}

fn no_longer_mounted(record: &Path) -> io::Error {
    io::Error::other(format!(
        "a card that was inside it is no longer mounted. If it has gone for good, delete {}",
        record.display()
    ))
}

/// Whether the folder holds one of the others, or is in one, once links are followed.
pub fn overlaps(folder: &Path, others: &[PathBuf]) -> bool {
    let real = |path: &Path| path.canonicalize().unwrap_or_else(|_| path.to_owned());
    let folder = real(folder);
    others
        .iter()
        .map(|other| real(other))
        .any(|other| other.starts_with(&folder) || folder.starts_with(other))
}
