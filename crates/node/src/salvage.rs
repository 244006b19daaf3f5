//! Identity files on a disk that cannot read them.
//!
//! Those that a start cannot do without have a spare. One that has a record on each line is read as far as it can be.
//! Neither is replaced, since the error may pass: the second kind is set aside, and goes on being read with the new one.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use blindmesh_platform::files::{FileExt, is_bad_inode};
use blindmesh_platform::stand_in::{has_bad_inode, is_there};
use blindmesh_seal::MachineKey;
use blindmesh_unseal::OpeningKey;
use zeroize::Zeroizing;

use crate::folder::replace_file;
use crate::{Alerts, Error, Fault, Folder, IdentityFile, Result};

const SECTOR_BYTES: usize = 4096;
/// How many bad inodes an alert names.
const MOST_NAMED: usize = 4;
const WITH_SPARES: [IdentityFile; 4] =
    [IdentityFile::MachineKey, IdentityFile::OpeningKey, IdentityFile::Passphrase, IdentityFile::Profile];

impl Folder {
    /// Brings the spares up to date, and says so if one is standing in. Each has its file's stored bytes, and so is under
    /// the same passphrase. The start has checked all but the opening key.
    pub(crate) fn keep_spares(&self, alerts: &Alerts, is_opening_key_sound: impl Fn() -> bool) {
        if self.is_standing_by {
            return;
        }
        for file in WITH_SPARES.into_iter().filter(|&file| is_there(&self.identity_path(file))) {
            let (read, spare) =
                (fs::read(self.identity_path(file)).map(Zeroizing::new), self.spare_path(file));
            if let Some(sound) = read.as_ref().ok().and_then(|bytes| self.spare_in_place_of(file, bytes)) {
                tracing::warn!(
                    file = file.name(),
                    "a file of identity/ has rotted, and its spare takes its place"
                );
                let mended = replace_file(&self.identity_path(file), &sound);
                alerts.track_about(Fault::DiskErrors, &format!("mending identity/{}", file.name()), mended);
                continue;
            }
            if let Some(bytes) =
                alerts.track_about(Fault::DiskErrors, &format!("reading identity/{}", file.name()), read)
                && !fs::read(&spare).map(Zeroizing::new).is_ok_and(|kept| kept == bytes)
                && (file != IdentityFile::OpeningKey || is_opening_key_sound())
                && let Err(error) = replace_file(&spare, &bytes)
            {
                tracing::debug!(%error, file = file.name(), "no spare could be made; the next start tries again");
            }
        }
    }

    /// Those that cannot be read, or differ from their spares. Nothing says which of the two has rotted.
    pub(crate) fn unlike_their_spares(&self) -> impl Iterator<Item = PathBuf> {
        WITH_SPARES.into_iter().flat_map(|file| {
            let paths = [self.identity_path(file), self.spare_path(file)];
            let is_bad = match paths.each_ref().map(|it| fs::read(it).map(Zeroizing::new)) {
                [Ok(bytes), Ok(spare)] => [bytes != spare, false],
                reads => reads.map(|it| it.is_err_and(|error| error.kind() != ErrorKind::NotFound)),
            };
            paths.into_iter().zip(is_bad).filter_map(|(path, is_bad)| is_bad.then_some(path))
        })
    }

    /// Refuses if a key is missing, or differs from its spare, which may then be the only good copy.
    pub(crate) fn check_keys_against_spares(&self) -> Result<()> {
        for file in [IdentityFile::MachineKey, IdentityFile::OpeningKey] {
            let Ok(spare) = fs::read(self.spare_path(file)).map(Zeroizing::new) else { continue };
            match self.read_or_spare(file).map(Zeroizing::new) {
                Ok(key) if key == spare => {}
                Ok(_) => return Err(Error::UnlikeItsSpare(self.identity_path(file))),
                Err(_) => return Err(self.damaged(file)),
            }
        }
        Ok(())
    }

    /// Names each bad inode, since what stands in for one would hide that the disk is failing.
    pub(crate) fn report_bad_inodes(&self, alerts: &Alerts) {
        let inside =
            |folder: &PathBuf| fs::read_dir(folder).into_iter().flatten().flatten().map(|it| it.path());
        let mut paths = Vec::from(
            ["lock", "run", "run/stand-in", "identity", "monitor"].map(|name| self.path().join(name)),
        );
        paths.extend(inside(&self.data_dir()));
        // There may be millions of large files, and the store tells of those.
        let folders = paths.iter().filter(|path| !path.ends_with("large") && !path.ends_with("cold-large"));
        let files = Vec::from_iter(folders.flat_map(inside));
        let bad = paths.iter().chain(&files).filter(|path| has_bad_inode(path));
        let names = Vec::from_iter(bad.filter_map(|path| path.strip_prefix(self.path()).ok()?.to_str()));
        if !names.is_empty() {
            let why = format!(
                "cannot read {}, until `fsck` has been run",
                names[..names.len().min(MOST_NAMED)].join(", ")
            );
            alerts.track_about::<()>(Fault::DiskErrors, "bad inodes", Err(why));
        }
    }

    /// A file that is missing is not made up for: it may have been deleted on purpose.
    pub(crate) fn read_or_spare(&self, file: IdentityFile) -> io::Result<Vec<u8>> {
        match fs::read(self.identity_path(file)) {
            Err(error) if is_bad_inode(&error) => fs::read(self.spare_path(file)).or(Err(error)),
            read => read,
        }
    }

    /// The same, but the spare also stands in for a file that is shown to have rotted.
    pub(crate) fn read_sound_copy(&self, file: IdentityFile) -> io::Result<Vec<u8>> {
        let mut bytes = Zeroizing::new(self.read_or_spare(file)?);
        let mut spare = self.spare_in_place_of(file, &bytes);
        Ok(std::mem::take(&mut **spare.as_mut().unwrap_or(&mut bytes)))
    }

    fn spare_in_place_of(&self, file: IdentityFile, stored: &[u8]) -> Option<Zeroizing<Vec<u8>>> {
        let spare = Zeroizing::new(fs::read(self.spare_path(file)).ok()?);
        let is_better = *spare != stored
            && self.is_sound(file, stored) != Some(true)
            && self.is_sound(file, &spare) == Some(true);
        is_better.then_some(spare)
    }

    /// Any 32 bytes are a key, so only the roster can tell. A profile of any version is JSON.
    fn is_sound(&self, file: IdentityFile, stored: &[u8]) -> Option<bool> {
        let seed =
            || <[u8; 32]>::try_from(&self.reveal(file, Zeroizing::new(stored.to_vec())).ok()?[..]).ok();
        let roster = || {
            let mesh = self.profile().ok()?.mesh?;
            self.read_spare_roster(mesh).map(|(roster, _)| roster).or_else(|| self.stored_roster(mesh))
        };
        match file {
            IdentityFile::Profile => Some(serde_json::from_slice::<serde_json::Value>(stored).is_ok()),
            IdentityFile::MachineKey => {
                Some(roster()?.machine(MachineKey::from_seed(seed()?).id()).is_some())
            }
            IdentityFile::OpeningKey => Some(roster()?.was_admitted_with(
                self.machine_key().ok()?.id(),
                &OpeningKey::from_seed(seed()?).sealing_key(),
            )),
            _ => None,
        }
    }

    /// Makes sure that a spare is not the only copy that can be read. That fails if the file has a bad inode.
    pub(crate) fn mend_from_spare(&self, file: IdentityFile) -> Result<()> {
        let path = self.identity_path(file);
        if !fs::read(&path).map(Zeroizing::new).is_err_and(|error| is_bad_inode(&error)) {
            return Ok(());
        }
        let Ok(spare) = fs::read(self.spare_path(file)).map(Zeroizing::new) else { return Ok(()) };
        replace_file(&path, &spare).map_err(Error::at(&path)).map_err(|error| blame_inode(error, [path]))
    }

    /// Names the cure, if a start has failed for a folder that nothing can stand in for.
    pub(crate) fn explain(&self, error: Error) -> Error {
        blame_inode(error, [self.identity_dir(), self.data_dir(), self.data_dir().join("outbox")])
    }

    /// For a file that is about to change.
    pub(crate) fn remove_spare(&self, file: IdentityFile) -> Result<()> {
        self.mend_from_spare(file)?;
        // No copy in the clear may outlive the setting of a passphrase.
        let (spare, may_stay) =
            (self.spare_path(file), file != IdentityFile::Passphrase && self.conceal(file, &[]).is_none());
        [spare.with_added_extension("new"), spare].iter().try_for_each(|path| match fs::remove_file(path) {
            Err(error) if error.kind() == ErrorKind::NotFound || may_stay && is_bad_inode(&error) => Ok(()),
            removed => removed.map_err(Error::at(path)),
        })
    }

    fn spare_path(&self, file: IdentityFile) -> PathBuf {
        self.identity_path(file).with_added_extension("spare")
    }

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

pub(crate) fn blame_inode(error: Error, paths: impl IntoIterator<Item = PathBuf>) -> Error {
    paths.into_iter().find(|path| has_bad_inode(path)).map_or(error, Error::BadInode)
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
