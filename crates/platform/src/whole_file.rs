//! A file that appears whole or not at all.

use std::fs::{self, File};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};

use tempfile::{Builder, TempPath};

use crate::files;

/// Takes the place of its path at [`commit`](Self::commit). Dropped before that, it leaves nothing.
pub struct WholeFile {
    file: File,
    path: PathBuf,
    draft: Draft,
}

enum Draft {
    Unnamed,
    Hidden(TempPath),
    /// A device or a pipe cannot be replaced, only written to.
    InPlace,
}

impl WholeFile {
    /// A file that is there already passes on its permissions. A link to one, such as `/dev/stdout`, stays.
    pub fn create(path: &Path) -> io::Result<Self> {
        let Ok(existing) = fs::metadata(path) else { return Self::beside(path.to_owned()) };
        if !existing.is_file() {
            let file = File::options().write(true).open(path)?;
            return Ok(Self { file, path: path.to_owned(), draft: Draft::InPlace });
        }
        let new = Self::beside(path.canonicalize()?)?;
        // A stick's file system may have no permissions to set.
        let _ = files::pass_on_permissions(&existing, &new.file);
        Ok(new)
    }

    fn beside(path: PathBuf) -> io::Result<Self> {
        let (file, draft) = match files::create_unnamed(folder_of(&path)) {
            Ok(file) => (file, Draft::Unnamed),
            Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::PermissionDenied) => {
                return Err(error);
            }
            Err(_) => {
                let (file, draft) =
                    Builder::new().make_in(folder_of(&path), |it| File::create_new(it))?.into_parts();
                (file, Draft::Hidden(draft))
            }
        };
        Ok(Self { file, path, draft })
    }

    /// The new file, unless the path is a device or a pipe.
    pub fn as_plain_file(&self) -> Option<&File> {
        if matches!(self.draft, Draft::InPlace) { None } else { Some(&self.file) }
    }

    /// For a file on a stick, which may be pulled out the moment that the command ends.
    pub fn commit_durably(self) -> io::Result<()> {
        if !self.file.metadata()?.is_file() {
            return self.commit();
        }
        let folder = files::open_dir_to_sync(folder_of(&self.path))?;
        self.commit()?;
        folder.sync_all()
    }

    /// Gives the file its name, once the disk has its bytes. A share may tell of a failed write only then, and the file
    /// that this replaces must not be lost for one that is not whole.
    pub fn commit(self) -> io::Result<()> {
        let synced = self.as_plain_file().map_or(Ok(()), files::sync_if_possible);
        self.commit_after(synced)
    }

    /// The same, given how [a sync along with others](files::sync_together) has ended.
    pub fn commit_after(self, synced: io::Result<()>) -> io::Result<()> {
        synced?;
        let mut draft = match self.draft {
            Draft::Unnamed => {
                let give_name = |path: &Path| files::give_name(&self.file, path);
                if give_name(&self.path).is_ok() {
                    return Ok(());
                }
                // Only a rename can replace a file. If a kill comes just before that, the next write finds the draft.
                let draft = draft_of(&self.path);
                remove_if_abandoned(&draft);
                if self.file.try_lock().is_ok() && give_name(&draft).is_ok() {
                    return fs::rename(&draft, &self.path).inspect_err(|_| drop(fs::remove_file(&draft)));
                }
                Builder::new().make_in(folder_of(&self.path), give_name)?.into_temp_path()
            }
            Draft::Hidden(draft) => draft,
            Draft::InPlace => return Ok(()),
        };
        // `persist` would fail on Windows with a long path.
        fs::rename(&draft, &self.path)?;
        draft.disable_cleanup(true);
        Ok(())
    }
}

impl Write for WholeFile {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.file.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.file.flush()
    }
}

/// The same hidden name each time, and a short one.
fn draft_of(path: &Path) -> PathBuf {
    let mut hasher = DefaultHasher::new();
    path.file_name().hash(&mut hasher);
    folder_of(path).join(format!(".tmp{:016x}", hasher.finish()))
}

/// A writer that is alive has its draft locked.
fn remove_if_abandoned(draft: &Path) {
    if draft.is_file()
        && let Ok(file) = File::open(draft)
        && file.try_lock().is_ok()
    {
        _ = fs::remove_file(draft);
    }
}

fn folder_of(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn the_draft_that_a_killed_writer_left_goes_with_the_next_write_and_a_live_ones_stays() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("a");
        let write = |text: &str| {
            let mut file = WholeFile::create(&path).unwrap();
            file.write_all(text.as_bytes()).unwrap();
            file.commit().unwrap();
            assert_eq!(fs::read_to_string(&path).unwrap(), text);
            fs::read_dir(folder.path()).unwrap().count()
        };
        assert_eq!(write("1"), 1);
        let other = File::create(draft_of(&path)).unwrap();
        other.lock().unwrap();
        assert_eq!(write("2"), 2);
        other.unlock().unwrap();
        assert_eq!(write("3"), if files::create_unnamed(folder.path()).is_ok() { 1 } else { 2 });
    }
}
