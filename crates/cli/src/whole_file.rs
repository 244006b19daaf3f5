//! A file that appears whole or not at all.

use std::fs::{self, File, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use tempfile::{Builder, TempPath};

/// As for any new file: the umask takes away the rest.
const MODE: u32 = 0o666;

/// Takes the place of its path at [`commit`](Self::commit). Dropped before that, it leaves nothing.
pub struct WholeFile {
    file: File,
    path: PathBuf,
    draft: Draft,
}

enum Draft {
    /// It has no name yet, so not even SIGKILL leaves a part behind.
    #[cfg(target_os = "linux")]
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
        let _ = new.file.set_permissions(Permissions::from_mode(existing.permissions().mode() & 0o777));
        Ok(new)
    }

    fn beside(path: PathBuf) -> io::Result<Self> {
        let (file, draft) = unnamed(folder_of(&path)).or_else(|error| match error.kind() {
            io::ErrorKind::NotFound | io::ErrorKind::PermissionDenied => Err(error),
            _ => hidden(folder_of(&path)),
        })?;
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
        self.file.sync_all()?;
        let folder = File::open(folder_of(&self.path))?;
        self.commit()?;
        folder.sync_all()
    }

    pub fn commit(self) -> io::Result<()> {
        let draft = match self.draft {
            #[cfg(target_os = "linux")]
            Draft::Unnamed => give_name(&self.file, folder_of(&self.path))?,
            Draft::Hidden(draft) => draft,
            Draft::InPlace => return Ok(()),
        };
        Ok(draft.persist(&self.path)?)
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

fn hidden(folder: &Path) -> io::Result<(File, Draft)> {
    let draft = Builder::new().permissions(Permissions::from_mode(MODE)).tempfile_in(folder)?;
    let (file, path) = draft.into_parts();
    Ok((file, Draft::Hidden(path)))
}

#[cfg(target_os = "linux")]
fn unnamed(folder: &Path) -> io::Result<(File, Draft)> {
    use rustix::fs::{Mode, OFlags, open};
    let file = open(folder, OFlags::TMPFILE | OFlags::WRONLY | OFlags::CLOEXEC, Mode::from(MODE))?;
    Ok((file.into(), Draft::Unnamed))
}

#[cfg(not(target_os = "linux"))]
fn unnamed(_folder: &Path) -> io::Result<(File, Draft)> {
    Err(io::ErrorKind::Unsupported.into())
}

#[cfg(target_os = "linux")]
fn give_name(file: &File, folder: &Path) -> io::Result<TempPath> {
    use std::os::fd::AsRawFd;

    use rustix::fs::{AtFlags, CWD, linkat};
    let open_file = format!("/proc/self/fd/{}", file.as_raw_fd());
    let link = |path: &Path| Ok(linkat(CWD, &open_file, CWD, path, AtFlags::SYMLINK_FOLLOW)?);
    Ok(Builder::new().make_in(folder, link)?.into_temp_path())
}
