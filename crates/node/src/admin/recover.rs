//! Getting back in with the recovery phrase, when no laptop is left or none can open something.

use std::fs;
use std::path::Path;
use std::time::Duration;

use blindmesh_reader::{Doubts, Rewrapped, Salvage};
use blindmesh_roster::{Charter, MachineName, Role, Roster, Ticket};
use blindmesh_unseal::RecoveryKey;
use serde::{Deserialize, Serialize};

use super::{Admin, AdminError, Joined, authority, enrol};
use crate::{Error, Folder, Result};

/// What [`Admin::recover_keys`] gave back to the analysts.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Recovered {
    /// Generations that this analyst lacked.
    pub generations: u64,
    /// Capsules that were rewrapped from their recovery seals.
    pub capsules: u64,
    /// Capsules that could not be, because no archive in reach produced them or their recovery seals do not open.
    pub missed: u64,
}

/// The roster in another member's folder, which is only read. Either of its two copies will do.
pub fn roster_in(folder: &Folder, recovery: &RecoveryKey) -> Result<Roster> {
    roster_of(folder, recovery.mesh_id())
}

pub(super) fn roster_of(folder: &Folder, mesh: blindmesh_seal::MeshId) -> Result<Roster> {
    let mut copies = folder.spare_roster(mesh).into_iter().chain(folder.stored_roster(mesh));
    let mut roster = copies.next().ok_or_else(|| AdminError::NoRosterIn(folder.path().to_owned()))?;
    for other in copies {
        roster.absorb(&other)?;
    }
    Ok(roster)
}

/// Lists what archives' folders have under `prefix`, with no node. The catalog is kept under `scratch`.
///
/// The errors are of the folders that have no roster, which are read by the others'. The function says why some of what had moved to a bucket has been left out so far, if any has.
pub fn salvage(
    (first, others): (&Folder, &[Folder]),
    prefix: &str,
    recovery: RecoveryKey,
    scratch: &Path,
    including: super::Including,
) -> Result<(Salvage, Vec<Error>, impl Fn() -> Option<String> + use<>)> {
    let (mut merged, mut without_roster) = (None::<Roster>, Vec::new());
    for archive in std::iter::once(first).chain(others) {
        match (roster_in(archive, &recovery), &mut merged) {
            (Ok(roster), Some(merged)) => merged.absorb(&roster)?,
            (Ok(roster), None) => merged = Some(roster),
            (Err(error), _) => without_roster.push(error),
        }
    }
    let Some(roster) = merged else { return Err(without_roster.swap_remove(0)) };
    fs::create_dir_all(scratch).map_err(Error::at(scratch))?;
    let (mut folders, mut buckets) = (Vec::new(), Vec::new());
    for archive in std::iter::once(first).chain(others) {
        let (disk, bucket) = archive.data()?;
        let (index, archive) = (archive.index_path(), archive.machine_key().ok().map(|key| key.id()));
        folders.push(blindmesh_reader::ArchiveFolder { disk, index, archive });
        buckets.push(bucket);
    }
    let salvage = Salvage::open(&folders, prefix, roster, recovery, scratch, including)?;
    Ok((salvage, without_roster, move || buckets.iter().find_map(|bucket| bucket.why_skipped())))
}

/// Makes an empty folder an admin analyst, on the recovery key's authority. Any roster of the mesh
/// will do that still names one archive. [`Admin::recover_keys`] then lets it read the history.
pub fn rejoin(folder: &Folder, name: &str, recovery: &RecoveryKey, mut roster: Roster) -> Result<Joined> {
    if roster.mesh() != recovery.mesh_id() {
        return Err(AdminError::WrongPhrase.into());
    }
    let _lock = folder.lock(Duration::ZERO)?;
    roster.admit(&recovery.signer(), &[enrol::first_request(folder, name)?], true)?;
    enrol::settle(folder, Ticket { roster, envelopes: Vec::new() })
}

impl Admin {
    /// Lets analysts open again whatever only the recovery key can. The envelopes and capsules come
    /// from the archives, so sync first. The doubts say why there may be capsules that are not even counted.
    pub async fn recover_keys(&self, recovery: &RecoveryKey) -> Result<(Recovered, Doubts)> {
        self.check_recovery(recovery)?;
        let key = recovery.clone();
        let (generations, unheld) = self.run(move |this| this.recover_generations(&key)).await?;
        let (Rewrapped { capsules, missed }, doubts) = self.reader.get()?.rewrap_with(recovery).await?;
        if let Some(minter) = unheld {
            return Err(AdminError::KeyOfNobody(minter).into());
        }
        Ok((Recovered { generations, capsules, missed }, doubts))
    }

    /// Grants this analyst the generations that it lacks. It then grants them to the others, unasked.
    /// Returns how many, and who minted the current generation if gateways must go on sealing to one that nobody holds.
    fn recover_generations(&self, recovery: &RecoveryKey) -> Result<(u64, Option<MachineName>)> {
        let held = self.authority.own_secrets()?;
        let mut lacking = self.authority.secrets_of(recovery.id(), recovery.opening_key())?;
        lacking.retain(|generation, _| !held.contains_key(generation));
        let roster = self.driver.roster();
        roster.member(self.id()).ok_or(Error::Removed)?;
        let envelopes = authority::grant(&roster, &self.cx.signer, &lacking, [self.id()].into_iter());
        authority::keep_envelopes(&self.cx.folder, &roster, self.id(), &envelopes)?;
        self.authority.post(&envelopes)?;
        // The last admin may have left no usable generation, or one whose envelopes were lost with its laptop.
        let is_held = |generation| held.contains_key(&generation) || lacking.contains_key(&generation);
        let (current, mut unheld) = (roster.current_generation(), None);
        if !current.is_some_and(is_held) && self.authority.supersede_current(&recovery.signer())?.is_none() {
            // The rewrap needs one all the same.
            self.authority.mint_on(&roster, &recovery.signer())?;
            unheld = current.and_then(|id| roster.record(&id)).map(|record| roster.name_of(record.author()));
        }
        Ok((lacking.len() as u64, unheld))
    }

    /// Signs a charter in place of those that this machine knows of.
    pub async fn sign_charter(&self, recovery: &RecoveryKey, charter: Charter) -> Result<()> {
        self.check_recovery(recovery)?;
        let mut roster = self.authority.roster_to_hand_out();
        roster.sign_charter(&recovery.signer(), charter)?;
        self.run(move |this| this.authority.enact(&roster)).await
    }

    /// Whether this machine can use this recovery key.
    pub(super) fn check_recovery(&self, recovery: &RecoveryKey) -> Result<(), AdminError> {
        if recovery.mesh_id() != self.cx.signer.mesh() {
            return Err(AdminError::WrongPhrase);
        }
        if self.cx.role != Role::Analyst {
            return Err(AdminError::NotAnalyst(self.cx.name.clone()));
        }
        Ok(())
    }
}
