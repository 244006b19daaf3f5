//! A node's folder: who the machine is, where its data goes, and the lock that keeps it to one process.

use std::fs::{self, File, TryLockError};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant, UNIX_EPOCH};

use blindmesh_platform::files::{self, lacking, open_private, sync_dir};
use blindmesh_platform::stand_in::has_bad_inode;
use blindmesh_roster::Role;
use blindmesh_seal::{MachineId, MachineKey, MeshId};
use blindmesh_store::log::LogName;
use blindmesh_store::{FsDisk, IndexLocation};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::folder_version::KEYS;
use crate::passphrase::FileKey;
use crate::salvage::blame_inode;
use crate::{Error, Result};

const LOCK_RETRY: Duration = Duration::from_millis(5);
const OWNER_PREFIX: &str = "saved-by-";

/// The folder that `--dir` names. Making one touches nothing.
#[derive(Clone, Debug)]
pub struct Folder {
    root: PathBuf,
    /// Set once a passphrase has unlocked the keys.
    pub(crate) file_key: Option<Arc<FileKey>>,
    pub(crate) is_standing_by: bool,
}

/// The sole right to change a folder. The kernel takes it back when the process ends, however it ends.
#[derive(Debug)]
pub struct FolderLock {
    files: Vec<File>,
}

/// Closing is not enough: a process that another thread is starting shares the file until it has begun.
impl Drop for FolderLock {
    fn drop(&mut self) {
        // If this fails, closing the file still frees it, a moment later.
        self.files.iter().rev().for_each(|file| drop(file.unlock()));
    }
}

/// The files of `identity/`: all that a machine needs to be itself again with an empty disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum IdentityFile {
    /// The [`Profile`].
    Profile,
    /// The seed of the machine's signing key.
    MachineKey,
    /// An analyst's decryption key.
    OpeningKey,
    /// A copy of the roster, to find the archives and to save offline.
    Roster,
    /// An analyst's envelopes.
    Envelopes,
    /// What opens the two keys, if a passphrase protects them.
    Passphrase,
}

/// What a machine asked to be, and the mesh that took it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Profile {
    /// Its name in the roster.
    pub name: String,
    /// Its role.
    pub role: Role,
    /// Where others dial it, if they can.
    pub address: Option<String>,
    /// Archives at one site are likely to fail together.
    pub site: Option<String>,
    /// What an archive offers.
    #[serde(default)]
    pub offer: blindmesh_roster::Offer,
    /// Unset until it has joined.
    pub mesh: Option<MeshId>,
}

impl IdentityFile {
    pub(crate) fn name(self) -> &'static str {
        match self {
            Self::Profile => "profile.json",
            Self::MachineKey => "machine.key",
            Self::OpeningKey => "opening.key",
            Self::Roster => "roster",
            Self::Envelopes => "envelopes",
            Self::Passphrase => "passphrase",
        }
    }
}

impl Folder {
    /// The folder at `root`, which need not exist yet.
    pub fn new(root: impl Into<PathBuf>) -> Self {
        Self { root: root.into(), file_key: None, is_standing_by: false }
    }

    /// The same, for a program that may be older than the folder. It has a `data/` of its own, and only reads `identity/`.
    pub fn for_standby(self) -> Self {
        Self { is_standing_by: true, ..self }
    }

    /// Where it is.
    pub fn path(&self) -> &Path {
        &self.root
    }

    /// Keys, and enough to find the mesh.
    pub fn identity_dir(&self) -> PathBuf {
        self.root.join("identity")
    }

    /// All the rest. Without it, the node is the same machine with an empty disk.
    pub fn data_dir(&self) -> PathBuf {
        self.root.join(if self.is_standing_by { "programs/standby" } else { "data" })
    }

    /// When the data folder was made, or 0 if the file system does not say.
    pub(crate) fn data_made_ns(&self) -> u64 {
        let made = self.data_dir().metadata().and_then(|it| it.created()).ok();
        made.and_then(|it| it.duration_since(UNIX_EPOCH).ok()?.as_nanos().try_into().ok()).unwrap_or(0)
    }

    pub(crate) fn index_path(&self) -> PathBuf {
        IndexLocation::path_in_use(&self.data_dir().join("index.db"))
    }

    pub(crate) fn index(&self) -> IndexLocation {
        IndexLocation::File(self.index_path())
    }

    /// Takes the lock, making the folder if need be. Blocks for up to `timeout` while another has it.
    pub fn lock(&self, timeout: Duration) -> Result<FolderLock> {
        // A standby leaves the gateway's own lock to commands, which may well be able to save.
        let root = if self.is_standing_by { self.data_dir() } else { self.root.clone() };
        create_private_dir(&root)?;
        let (path, deadline) = (root.join("lock"), Instant::now() + timeout);
        let (mut lock, lacking_locks) =
            (FolderLock { files: Vec::new() }, |error| Error::at(&path)(lacking("locks")(error)));
        // A bad inode can be neither opened nor replaced. The folder itself is locked as well, and then has to do alone.
        let needs_folder = match open_private(&path) {
            Err(error) if files::is_bad_inode(&error) => true,
            file => {
                let file = file.map_err(Error::at(&path))?;
                lock.files.push(self.wait_for_lock(file, deadline)?.map_err(lacking_locks)?);
                check_locked(&path).map(|()| false)?
            }
        };
        let folder =
            File::open(&root).map_or_else(|error| Ok(Err(error)), |it| self.wait_for_lock(it, deadline));
        match folder? {
            Ok(folder) => lock.files.push(folder),
            Err(error) if needs_folder => return Err(lacking_locks(error)),
            Err(_) => {}
        }
        Ok(lock)
    }

    /// The inner error means that this cannot be locked at all.
    fn wait_for_lock(&self, file: File, deadline: Instant) -> Result<io::Result<File>> {
        loop {
            match file.try_lock() {
                Ok(()) => return Ok(Ok(file)),
                Err(TryLockError::WouldBlock) if Instant::now() < deadline => std::thread::sleep(LOCK_RETRY),
                Err(TryLockError::WouldBlock) => return Err(Error::InUse(self.root.clone())),
                Err(TryLockError::Error(error)) => return Ok(Err(error)),
            }
        }
    }

    /// Deletes the index, which the next start makes again, for a start that needs a block or two of a full disk.
    pub fn make_room(&self, lock_timeout: Duration) -> Result<()> {
        self.lock(lock_timeout).map(|_lock| self.index().discard())
    }

    /// Marks `data/` as this producer's, unless it is another's. What one machine has saved, no other can send,
    /// and a producer would erase an archive's reader seals.
    pub(crate) fn claim_data(&self, producer: MachineId) -> Result<()> {
        let id = producer.to_string();
        if self.marks_of_data(OWNER_PREFIX).any(|owner| owner != id) {
            return Err(Error::OtherMachinesData(self.data_dir()));
        }
        if self.marks_of_data(OWNER_PREFIX).next().is_none() && self.has_archives_data()? {
            return Err(Error::ArchivesData(self.data_dir()));
        }
        self.bar_first_release();
        self.mark_data(&format!("{OWNER_PREFIX}{id}"))
    }

    /// A producer of any release has made its outbox before it stores a capsule, and an archive never makes one.
    fn has_archives_data(&self) -> Result<bool> {
        if self.marks_of_data("outbox").next().is_some() {
            return Ok(false);
        }
        // Its stand-in would be empty, whoever's data this is.
        let keys = self.data_dir().join(KEYS);
        if has_bad_inode(&keys) {
            return Err(Error::BadInode(keys));
        }
        Ok(!LogName::list(&FsDisk::for_reading(self.data_dir()), KEYS)?.is_empty())
    }

    /// Durably makes an empty file in `data/`, whose name is all that it says.
    pub(crate) fn mark_data(&self, name: &str) -> Result<()> {
        let data = self.data_dir();
        let marker = data.join(name);
        // By its name alone, which is there even if its inode is bad.
        if !self.marks_of_data(name).any(|rest| rest.is_empty()) {
            create_private_dir(&data)?;
            // The folder's own name first, or a power cut could take all that is saved in it.
            sync_dir(self.path()).map_err(Error::at(self.path()))?;
            File::create(&marker).and_then(|_| sync_dir(&data)).map_err(Error::at(&marker))?;
        }
        Ok(())
    }

    /// The rest of each name in `data/` that starts with `prefix`.
    pub(crate) fn marks_of_data(&self, prefix: &str) -> impl Iterator<Item = String> {
        // A folder that cannot be listed is reported by the store, if it is needed at all.
        let entries = fs::read_dir(self.data_dir()).into_iter().flatten().flatten();
        entries.filter_map(move |entry| Some(entry.file_name().to_str()?.strip_prefix(prefix)?.to_owned()))
    }

    /// The machine's role, which decides what [`runtime`](crate::runtime) it gets.
    pub fn role(&self) -> Result<Role> {
        Ok(self.profile()?.role)
    }

    /// The machine's signing key.
    pub fn machine_key(&self) -> Result<MachineKey> {
        let bytes = self.require(IdentityFile::MachineKey)?;
        let seed = <[u8; 32]>::try_from(&bytes[..]).map_err(|_| self.damaged(IdentityFile::MachineKey))?;
        Ok(MachineKey::from_seed(seed))
    }

    /// Stores the machine's signing key.
    pub(crate) fn save_machine_key(&self, key: &MachineKey) -> Result<()> {
        self.write_identity(IdentityFile::MachineKey, &key.to_seed()[..])
    }

    /// The bytes of an identity file, if it exists.
    pub fn read_identity(&self, file: IdentityFile) -> Result<Option<Zeroizing<Vec<u8>>>> {
        let path = self.identity_path(file);
        match self.read_sound_copy(file) {
            Ok(bytes) => self.reveal(file, Zeroizing::new(bytes)).map(Some),
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            Err(source) => Err(blame_inode(Error::File { path, source }, [self.identity_dir()])),
        }
    }

    /// Replaces an identity file, durably and all at once. Only its owner can read it.
    pub(crate) fn write_identity(&self, file: IdentityFile, bytes: &[u8]) -> Result<()> {
        let dir = self.identity_dir();
        if !dir.is_dir() {
            create_private_dir(&dir)?;
            sync_dir(&self.root).map_err(Error::at(&self.root))?;
        }
        self.remove_spare(file)?;
        let path = self.identity_path(file);
        replace_file(&path, self.conceal(file, bytes).as_deref().unwrap_or(bytes)).map_err(Error::at(&path))
    }

    /// The same for the roster, which is no secret, and may be too large to copy.
    pub(crate) fn write_roster(&self, parts: &[&[u8]]) -> Result<()> {
        // The copy may have records that this program cannot parse.
        if self.is_standing_by {
            return Ok(());
        }
        let path = self.identity_path(IdentityFile::Roster);
        replace_file_with(&path, parts).map_err(Error::at(&path))
    }

    /// The error for an identity file that cannot be understood.
    pub(crate) fn damaged(&self, file: IdentityFile) -> Error {
        Error::DamagedIdentity(self.identity_path(file))
    }

    pub(crate) fn identity_path(&self, file: IdentityFile) -> PathBuf {
        self.identity_dir().join(file.name())
    }

    pub(crate) fn with_file_key(&self, file_key: Option<Arc<FileKey>>) -> Self {
        Self { file_key, ..self.clone() }
    }

    pub(crate) fn require(&self, file: IdentityFile) -> Result<Zeroizing<Vec<u8>>> {
        self.read_identity(file)?.ok_or_else(|| Error::NoIdentity(self.root.clone()))
    }
}

/// Durably gives a file these bytes, for its owner alone. After a crash it holds all the old or all the new.
pub fn replace_file(path: &Path, bytes: &[u8]) -> io::Result<()> {
    replace_file_with(path, &[bytes])
}

fn replace_file_with(path: &Path, parts: &[&[u8]]) -> io::Result<()> {
    let draft = path.with_added_extension("new");
    let mut file = open_private(&draft)?;
    file.set_len(0)?;
    parts.iter().try_for_each(|part| file.write_all(part))?;
    file.sync_all().map_err(lacking("fsync"))?;
    fs::rename(&draft, path)?;
    path.parent().map_or(Ok(()), sync_dir)
}

/// Some network and virtual file systems grant every lock. Two nodes in one folder would spoil it.
fn check_locked(path: &Path) -> Result<()> {
    let again = open_private(path).map_err(Error::at(path))?;
    if again.try_lock().is_ok() { Err(Error::LocksIgnored(path.to_owned())) } else { Ok(()) }
}

pub(crate) fn create_private_dir(path: &Path) -> Result<()> {
    files::create_private_dir(path).map_err(Error::at(path))
}

#[cfg(all(test, unix))]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use super::*;

    #[test]
    fn a_folder_serves_one_process_at_a_time() {
        let dir = tempfile::tempdir().unwrap();
        let folder = Folder::new(dir.path().join("node"));
        let lock = folder.lock(Duration::ZERO).unwrap();
        assert!(matches!(folder.lock(Duration::ZERO), Err(Error::InUse(_))));
        drop(lock);
        folder.lock(Duration::ZERO).unwrap();
    }

    #[test]
    fn only_its_owner_can_read_a_key() {
        let dir = tempfile::tempdir().unwrap();
        let folder = Folder::new(dir.path());
        let key = MachineKey::from_seed([7; 32]);
        folder.save_machine_key(&key).unwrap();
        let mode = fs::metadata(folder.identity_dir().join("machine.key")).unwrap().permissions().mode();
        assert_eq!(mode & 0o777, 0o600);
        assert_eq!(folder.machine_key().unwrap().id(), key.id());
    }
}
