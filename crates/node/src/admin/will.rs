//! An archive's will, which its own operator has it sign before it is removed.

use blindmesh_roster::{Role, Will};
use blindmesh_seal::Signer;

use super::AdminError;
use super::recover::roster_of;
use crate::{Folder, Result};

/// Has the archive in this folder name its heir, whether or not its node is running. Nothing is stored.
pub fn retire(folder: &Folder, heir: &str) -> Result<Will> {
    let profile = folder.profile()?;
    let mesh = profile.mesh.filter(|_| profile.role == Role::Archive).ok_or(AdminError::NoArchiveToRetire)?;
    let (roster, signer) = (roster_of(folder, mesh)?, Signer::new(folder.machine_key()?, mesh));
    let heir = roster.identify(heir)?;
    let (holders, name) = (&roster.seats().holders, roster.name_of(heir));
    if heir == signer.id() || roster.member(heir).is_none_or(|it| it.role != Role::Archive) {
        return Err(AdminError::NoHeir(name).into());
    }
    if holders.contains(&heir) && holders.contains(&signer.id()) {
        return Err(AdminError::HeirHasSeat(name).into());
    }
    Ok(Will::sign(&signer, heir))
}
