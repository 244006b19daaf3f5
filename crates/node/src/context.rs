//! What every part of a node is lent.

use std::time::Duration;

use blindmesh_seal::{Entropy, OsEntropy, Signer};

use crate::tasks::Tasks;
use crate::{Alerts, Error, Folder, FolderLock, Result, Role};

/// It has the folder's lock, so each part that writes there holds it, as its last field.
pub(crate) struct Context {
    pub folder: Folder,
    pub name: String,
    pub role: Role,
    pub signer: Signer,
    pub alerts: Alerts,
    pub tasks: Tasks,
    /// Tells this start from any other.
    pub start_id: u32,
    _lock: FolderLock,
}

impl Context {
    /// Locks the folder, and marks it as of this version.
    pub fn open(folder: Folder, lock_timeout: Duration) -> Result<Self> {
        // Read before the lock as well, which would make a folder that was only mistyped.
        folder.profile()?;
        let lock = folder.lock(lock_timeout)?;
        let profile = folder.profile()?;
        let mesh = profile.mesh.ok_or(Error::NotJoined)?;
        let signer = Signer::new(folder.machine_key()?, mesh);
        folder.upgrade(&profile)?;
        let (alerts, tasks) = (Alerts::default(), Tasks::new(profile.role));
        let mut random = [0; 4];
        OsEntropy.fill(&mut random);
        Ok(Self {
            start_id: u32::from_le_bytes(random),
            folder,
            name: profile.name,
            role: profile.role,
            signer,
            alerts,
            tasks,
            _lock: lock,
        })
    }
}
