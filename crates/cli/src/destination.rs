//! A folder into which files are written under the names that their producers gave them.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, Seek, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Component, Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Result, ensure};
use blindmesh_node::{ObjectId, Stat};
use serde::{Deserialize, Serialize};

use crate::whole_file::WholeFile;

const MILLISECOND_NS: u64 = 1_000_000;

/// A copy's size and time, by which it is known to be current without any record beside it.
///
/// A gateway's clock may stand still, so two versions can agree in both. The time is therefore true only to the
/// millisecond, and its last digits come from the version's id. Where a disk keeps no such digits, no copy matches.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    pub size: u64,
    pub time_ns: u64,
}

impl Stamp {
    pub fn new(id: ObjectId, time_ns: u64, size: u64) -> Self {
        let digits = id
            .as_bytes()
            .iter()
            .fold(0, |digits, &byte| (digits << 8 | u64::from(byte)) % (MILLISECOND_NS - 1));
        Self { size, time_ns: (time_ns - time_ns % MILLISECOND_NS).saturating_add(digits + 1) }
    }

    pub fn of(file: &Stat) -> Self {
        Self::new(file.id, file.time_ns, file.size)
    }

    fn time(self) -> SystemTime {
        SystemTime::UNIX_EPOCH + Duration::from_nanos(self.time_ns)
    }
}

pub struct Destination<'a> {
    folder: &'a Path,
    /// The device and inode of each file so far. A stick may take `a` and `A` for one name.
    written: BTreeSet<(u64, u64)>,
}

impl<'a> Destination<'a> {
    pub fn new(folder: &'a Path) -> Self {
        Self { folder, written: BTreeSet::new() }
    }

    /// Of the plain file that has this name, if there is one.
    pub fn stamp_of(&self, name: &str) -> Option<Stamp> {
        let file = fs::metadata(path_under(self.folder, name).ok()?).ok().filter(fs::Metadata::is_file)?;
        let time = file.modified().ok()?.duration_since(SystemTime::UNIX_EPOCH).ok()?;
        Some(Stamp { size: file.len(), time_ns: time.as_nanos().try_into().ok()? })
    }

    /// Keeps the file that has this name from being taken for another's. False if it has been already.
    pub fn keep(&mut self, name: &str) -> bool {
        identity(&self.folder.join(name)).is_some_and(|file| self.written.insert(file))
    }

    /// Writes all of a file from `at` on, or none of that; and never in place of one that it has written.
    pub fn update(
        &mut self,
        name: &str,
        at: u64,
        stamp: Stamp,
        fill: impl FnOnce(&mut dyn Write) -> Result<()>,
    ) -> Result<()> {
        let path = path_under(self.folder, name)?;
        ensure!(
            identity(&path).is_none_or(|file| !self.written.contains(&file)),
            "this disk takes its name for another's: use one that tells upper case from lower"
        );
        if at == 0 {
            fs::create_dir_all(path.parent().unwrap_or(self.folder))?;
            let mut file = WholeFile::create(&path)?;
            fill(&mut file)?;
            // Without its time it is only fetched again.
            let _ = file.set_modified(stamp.time());
            file.commit()?;
        } else {
            let mut rows = tempfile::tempfile_in(path.parent().unwrap_or(self.folder))?;
            fill(&mut rows)?;
            append(&path, at, rows, stamp)?;
        }
        self.written.extend(identity(&path));
        Ok(())
    }
}

/// Adds to a file in place, so that whoever is following it sees the new rows.
fn append(path: &Path, at: u64, mut rows: File, stamp: Stamp) -> Result<()> {
    let mut file = File::options().append(true).open(path)?;
    ensure!(file.metadata()?.len() == at, "something else is writing to it");
    rows.rewind()?;
    io::copy(&mut rows, &mut file).inspect_err(|_| drop(file.set_len(at)))?;
    Ok(file.set_modified(stamp.time())?)
}

fn identity(path: &Path) -> Option<(u64, u64)> {
    fs::metadata(path).ok().map(|file| (file.dev(), file.ino()))
}

/// Names come from gateways, and gateways get stolen.
fn path_under(folder: &Path, name: &str) -> Result<PathBuf> {
    let mut path = folder.to_owned();
    for component in Path::new(name).components() {
        ensure!(matches!(component, Component::Normal(_)), "this name would lead out of the folder");
        path.push(component);
        ensure!(!path.is_symlink(), "{} is a link, which may lead out of the folder", path.display());
    }
    ensure!(path != folder, "this name is empty");
    Ok(path)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_name_leads_out_of_the_folder() {
        let folder = tempfile::tempdir().unwrap();
        std::os::unix::fs::symlink("/etc", folder.path().join("link")).unwrap();
        for name in ["", ".", "/etc/passwd", "../up", "gauge/../../up", "link/passwd", "link"] {
            assert!(path_under(folder.path(), name).is_err(), "{name:?} was allowed");
        }
        assert_eq!(path_under(folder.path(), "gauge/a..b").unwrap(), folder.path().join("gauge/a..b"));
    }

    #[test]
    fn two_names_that_the_disk_takes_for_one_do_not_overwrite_each_other() {
        let folder = tempfile::tempdir().unwrap();
        let mut destination = Destination::new(folder.path());
        destination.update("A", 0, Stamp::default(), |_| Ok(())).unwrap();
        fs::hard_link(folder.path().join("A"), folder.path().join("a")).unwrap();
        assert!(destination.update("a", 0, Stamp::default(), |_| Ok(())).is_err());
        Destination::new(folder.path()).update("a", 0, Stamp::default(), |_| Ok(())).unwrap();
    }
}
