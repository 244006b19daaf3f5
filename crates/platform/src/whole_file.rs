//! A file that appears whole or not at all.

use std::fs::{self, File};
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
        self.as_plain_file().map_or(Ok(()), files::sync_if_possible)?;
        let mut draft = match self.draft {
            Draft::Unnamed => {
                let give_name = |path: &Path| files::give_name(&self.file, path);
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

fn folder_of(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}
