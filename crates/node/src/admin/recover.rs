//! Getting back in with the recovery phrase, when no laptop is left or none can open something.

use std::time::Duration;

use blindmesh_roster::{Role, Roster, Ticket};
use blindmesh_unseal::RecoveryKey;

use super::{AdminError, Joined, enrol, keys};
use crate::threads::blocking;
use crate::{Error, Folder, IdentityFile, Node, Result};

/// The roster in another member's folder, which is only read.
pub fn roster_in(folder: &Folder, recovery: &RecoveryKey) -> Result<Roster> {
    let mesh = folder.profile()?.mesh.ok_or(Error::NotJoined)?;
    if mesh != recovery.mesh_id() {
        return Err(AdminError::WrongPhrase.into());
    }
    let bytes = folder.read_identity(IdentityFile::Roster)?.ok_or(Error::NotJoined)?;
    Roster::from_bytes(mesh, &bytes).map_err(|_| folder.damaged(IdentityFile::Roster))
}

/// Makes an empty folder an admin analyst, on the recovery key's authority. Any roster of the mesh
/// will do that still names one archive. [`Node::recover_keys`] then lets it read the history.
pub fn rejoin(folder: &Folder, name: &str, recovery: &RecoveryKey, mut roster: Roster) -> Result<Joined> {
    if roster.mesh() != recovery.mesh_id() {
        return Err(AdminError::WrongPhrase.into());
    }
    let _lock = folder.lock(Duration::ZERO)?;
    roster.admit(&recovery.signer(), &[enrol::first_request(folder, name)?], true)?;
    enrol::settle(folder, Ticket { roster, envelopes: Vec::new() })
}

impl Node {
    /// Grants this analyst every generation that it lacks and that the recovery key was given.
    /// Returns how many. The envelopes come from the archives, so sync first.
    pub async fn recover_keys(&self, recovery: &RecoveryKey) -> Result<usize> {
        self.check_recovery(recovery)?;
        let (node, recovery) = (self.clone(), recovery.clone());
        blocking(move || {
            let roster = node.roster();
            let me = roster.member(node.id()).ok_or(Error::Removed)?;
            let held = node.secrets_of(node.id(), &node.folder().opening_key()?)?;
            let mut lacking = node.secrets_of(recovery.id(), recovery.opening_key())?;
            lacking.retain(|generation, _| !held.contains_key(generation));
            let envelopes = keys::grant(&roster, &node.0.signer, &lacking, [me].into_iter());
            keys::keep_envelopes(node.folder(), &roster, node.id(), &envelopes)?;
            node.post(&envelopes)?;
            Ok(lacking.len())
        })
        .await
    }

    /// Whether this machine can use this recovery key.
    pub(super) fn check_recovery(&self, recovery: &RecoveryKey) -> Result<(), AdminError> {
        if recovery.mesh_id() != self.mesh() {
            return Err(AdminError::WrongPhrase);
        }
        if self.role() != Role::Analyst {
            return Err(AdminError::NotAnalyst(self.name().to_owned()));
        }
        Ok(())
    }
}
