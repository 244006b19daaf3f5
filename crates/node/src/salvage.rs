//! An identity file that has a record on each line, on a disk that cannot read all of it.
//!
//! Such a file is never replaced, since the error may pass. It is set aside, and goes on being read with the new one.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use blindmesh_platform::files::FileExt;

use crate::{Error, Folder, IdentityFile, Result};

const SECTOR_BYTES: usize = 4096;

impl Folder {
    /// The lines that can be read of a file and of those set aside for it, and whether the file itself was whole.
    pub(crate) fn salvage_identity(&self, file: IdentityFile) -> (Vec<u8>, bool) {
        let mut lines = Vec::new();
        let is_whole = salvage(&self.identity_path(file), &mut lines);
        for path in self.aside_paths(file).take_while(|path| is_there(path)) {
            salvage(&path, &mut lines);
        }
        (lines, is_whole)
    }

    /// The name is durable once the file has been written again.
    pub(crate) fn set_identity_aside(&self, file: IdentityFile) -> Result<()> {
        let (path, aside) = (self.identity_path(file), self.aside_paths(file).find(|path| !is_there(path)));
        aside.map_or(Ok(()), |aside| fs::rename(&path, aside)).map_err(Error::at(&path))
    }

    fn aside_paths(&self, file: IdentityFile) -> impl Iterator<Item = PathBuf> {
        let path = self.identity_path(file);
        (0..u8::MAX).map(move |number| path.with_added_extension(format!("unread-{number}")))
    }
}

fn is_there(path: &Path) -> bool {
    !path.symlink_metadata().is_err_and(|error| error.kind() == ErrorKind::NotFound)
}

/// Adds what can be read of a file, and says whether that was all. What is left out ends a line.
fn salvage(path: &Path, lines: &mut Vec<u8>) -> bool {
    lines.push(b'\n');
    match fs::read(path) {
        Ok(bytes) => lines.extend(bytes),
        Err(error) if error.kind() == ErrorKind::NotFound => {}
        Err(_) => {
            // If it does not even open, there is nothing to add.
            read_sectors(path, lines).ok();
            return false;
        }
    }
    true
}

fn read_sectors(path: &Path, lines: &mut Vec<u8>) -> io::Result<()> {
    let (file, mut sector) = (File::open(path)?, [0; SECTOR_BYTES]);
    for offset in (0..file.metadata()?.len()).step_by(SECTOR_BYTES) {
        lines.extend(file.read_at(&mut sector, offset).map_or(&b"\n"[..], |len| &sector[..len]));
    }
    Ok(())
}
