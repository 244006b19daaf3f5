//! Writing copies in two steps, so that many share one wait for the disk.
//!
//! A copy is *staged* where nobody sees it. It gets its name, or its new stamp, only once the disk has its bytes, so neither a
//! kill nor a power cut leaves zeros that pass for current.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Read, Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use blindmesh_platform::{WholeFile, files, names};

use super::{Destination, SAME_AS_ANOTHER, Stamp};
use crate::copies::{mark, sum_after_adding};

/// Dropped, it leaves nothing.
pub struct Staged {
    name: String,
    path: PathBuf,
    stamp: Stamp,
    change: Change,
    bytes: Bytes,
}

enum Bytes {
    Whole(WholeFile),
    /// They go at this offset, if the copy is still as expected. Once they are added, the file is the copy itself.
    Rows {
        file: File,
        at: u64,
        expected: Option<Stamp>,
    },
}

/// A copy that is in place.
#[derive(Debug)]
pub struct Written {
    pub change: Change,
    /// What to tell the user, if it is not where its name would put it.
    pub remark: Option<String>,
}

/// What writing a file did to the copy that was there.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Change {
    /// There was none, or the file begins with all of it.
    Added,
    /// Some of its bytes are gone.
    Replaced,
}

impl Destination<'_> {
    /// Takes all of a file from `at` on. No name that is staged already may be its own or its folder's, in any case.
    pub fn stage(
        &self,
        name: &str,
        at: u64,
        stamp: Stamp,
        fill: impl FnOnce(&mut dyn Write) -> Result<()>,
    ) -> Result<Staged> {
        let ((path, found), expected) = (self.find(name)?, self.to_extend.lock().remove(name));
        let folder = path.parent().unwrap_or(self.folder);
        let (bytes, change) = if at == 0 {
            let old = found.filter(fs::Metadata::is_file).map(|_| File::open(&path)).transpose()?;
            let new = WholeFile::create(&path).or_else(|_| {
                fs::create_dir_all(folder)?;
                self.note_made(folder);
                WholeFile::create(&path)
            })?;
            let mut file = Comparing {
                new,
                old: old.map(BufReader::new),
                change: Change::Added,
                sum: Default::default(),
            };
            fill(&mut file)?;
            file.finish(stamp)?
        } else {
            let mut file = tempfile::tempfile_in(folder)?;
            fill(&mut file)?;
            (Bytes::Rows { file, at, expected }, Change::Added)
        };
        Ok(Staged { name: name.to_owned(), path, stamp, change, bytes })
    }

    /// Puts each in place or not at all, and never in place of one that it has written.
    pub fn commit(&self, staged: Vec<Staged>) -> Vec<Result<Written>> {
        let staged = Vec::from_iter(staged.into_iter().map(|it| self.add_rows(it)));
        let all = Vec::from_iter(staged.iter().flatten().filter_map(Staged::file));
        let mut synced = files::sync_together(&all).into_iter();
        let mut finish = |it: Staged| {
            let synced = it.file().and_then(|_| synced.next()).unwrap_or(Ok(()));
            self.finish(it, synced)
        };
        let outcomes = Vec::from_iter(staged.into_iter().map(|it| finish(it?)));
        self.notes.iter().for_each(|notes| notes.lock().write());
        outcomes
    }

    /// Adds to a copy in place, so that whoever is following it sees the new rows.
    fn add_rows(&self, mut staged: Staged) -> Result<Staged> {
        let Bytes::Rows { file: rows, at, expected } = &mut staged.bytes else { return Ok(staged) };
        ensure!(!self.is_written(&staged.path), SAME_AS_ANOTHER);
        let mut copy = File::options().write(true).open(&staged.path)?;
        // That keeps two runs apart, if the disk has locks. On Windows one would shut out the file's readers.
        let is_locked = cfg!(unix) && matches!(copy.try_lock(), Err(fs::TryLockError::WouldBlock));
        ensure!(!is_locked, "something else has it locked");
        let is_unchanged = self.stamp_of(&staged.name) == *expected && copy.seek(SeekFrom::End(0))? == *at;
        ensure!(is_unchanged, "something else is writing to it");
        rows.rewind()?;
        // If it cannot be cut back either, its stamp no longer matches, and the next run replaces it.
        io::copy(rows, &mut copy).inspect_err(|_| drop(copy.set_len(*at)))?;
        *rows = copy;
        Ok(staged)
    }

    fn finish(
        &self,
        Staged { name, path, stamp, change, bytes }: Staged,
        synced: io::Result<()>,
    ) -> Result<Written> {
        match bytes {
            Bytes::Whole(file) => {
                ensure!(!self.is_written(&path), SAME_AS_ANOTHER);
                self.note_made(&path);
                file.commit_after(synced).inspect_err(|_| self.note_gone(&path))?;
            }
            Bytes::Rows { file, at, .. } => {
                synced.inspect_err(|_| drop(file.set_len(at)))?;
                stamp.apply(&file, sum_after_adding(&path, at).ok());
            }
        }
        self.note_written(&path, stamp.fingerprint);
        let usual =
            name.split('/').fold(self.folder.to_owned(), |path, step| path.join(&*names::file_name(step)));
        Ok(Written { change, remark: (path != usual).then(|| remark_on(&name, &path)) })
    }
}

impl Staged {
    /// What must be synced.
    fn file(&self) -> Option<&File> {
        match &self.bytes {
            Bytes::Whole(file) => file.as_plain_file(),
            Bytes::Rows { file, .. } => Some(file),
        }
    }
}

impl Stamp {
    /// A copy that cannot be stamped is only fetched again, so failures do not matter.
    fn apply(self, copy: &File, sum: Option<u32>) {
        self.fingerprint.zip(sum).inspect(|&(version, sum)| mark(copy, version, sum));
        let _ = copy.set_modified(self.time());
    }
}

fn remark_on(name: &str, path: &Path) -> String {
    format!(
        "{name} was written as {}, since its name is too long for a disk, or is both a file's and a folder's.",
        path.display()
    )
}

/// Writes a file, and finds out whether it begins with the one that it will replace.
struct Comparing {
    new: WholeFile,
    /// The rest of the old file, until they differ.
    old: Option<BufReader<File>>,
    change: Change,
    sum: crc32fast::Hasher,
}

impl Comparing {
    fn finish(self, stamp: Stamp) -> io::Result<(Bytes, Change)> {
        let is_shorter = match self.old {
            Some(mut rest) => !rest.fill_buf()?.is_empty(),
            None => false,
        };
        self.new.as_plain_file().inspect(|file| stamp.apply(file, Some(self.sum.finalize())));
        Ok((Bytes::Whole(self.new), if is_shorter { Change::Replaced } else { self.change }))
    }
}

impl Write for Comparing {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let written = self.new.write(bytes)?;
        self.sum.update(&bytes[..written]);
        if let Some(old) = &mut self.old {
            let mut had = Vec::new();
            old.take(written as u64).read_to_end(&mut had)?;
            if !bytes.starts_with(&had) {
                (self.old, self.change) = (None, Change::Replaced);
            }
        }
        Ok(written)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.new.flush()
    }
}
