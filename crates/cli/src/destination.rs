//! A folder into which files are written under the names that their producers gave them.

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Component, Path, PathBuf};

use anyhow::{Result, ensure};

use crate::whole_file::WholeFile;

pub struct Destination<'a> {
    folder: &'a Path,
    /// The device and inode of each file so far. A stick may take `a` and `A` for one name.
    written: BTreeSet<(u64, u64)>,
}

impl<'a> Destination<'a> {
    pub fn new(folder: &'a Path) -> Self {
        Self { folder, written: BTreeSet::new() }
    }

    /// Writes a whole file or none, and never in place of one that it has written.
    pub fn write(&mut self, name: &str, fill: impl FnOnce(&mut WholeFile) -> Result<()>) -> Result<()> {
        let path = path_under(self.folder, name)?;
        let identity = || fs::metadata(&path).ok().map(|file| (file.dev(), file.ino()));
        ensure!(
            identity().is_none_or(|file| !self.written.contains(&file)),
            "this disk takes its name for another's: use one that tells upper case from lower"
        );
        fs::create_dir_all(path.parent().unwrap_or(self.folder))?;
        let mut file = WholeFile::create(&path)?;
        fill(&mut file)?;
        file.commit()?;
        self.written.extend(identity());
        Ok(())
    }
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
        destination.write("A", |_| Ok(())).unwrap();
        fs::hard_link(folder.path().join("A"), folder.path().join("a")).unwrap();
        assert!(destination.write("a", |_| Ok(())).is_err());
        Destination::new(folder.path()).write("a", |_| Ok(())).unwrap();
    }
}
