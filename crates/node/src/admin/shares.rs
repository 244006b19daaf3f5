//! Setting how many copies the archives keep, and draining one of them.

use blindmesh_roster::{Member, Role};
use blindmesh_seal::MachineId;
use blindmesh_sync::limits::COPIES;
use serde::{Deserialize, Serialize};

use super::{Admin, AdminError, names_of};
use crate::Result;

/// What a number of copies would mean for this mesh.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CopiesOutline {
    /// With `None`, every archive that has room keeps everything.
    pub copies: Option<u8>,
    /// What the roster asks for now.
    pub before: Option<usize>,
    /// How many archives there are, but for those that are draining.
    pub archives: usize,
    /// Those of them that have declared no room, and so go on keeping everything.
    pub without_room: Vec<String>,
    /// Whether the mesh holds no data, as far as this laptop knows. Otherwise each archive waits for 30 days.
    pub at_once: bool,
}

impl Admin {
    /// Works out what a number of copies would mean, and changes nothing.
    pub fn outline_copies(&self, copies: Option<u8>) -> Result<CopiesOutline> {
        let roster = self.authority.roster()?;
        let archives = || roster.archives().filter(|it| !roster.is_draining(it.id));
        Ok(CopiesOutline {
            copies,
            before: roster.copies(),
            archives: archives().count(),
            without_room: names_of(&roster, archives().filter(|it| it.offer.room.is_none()).map(|it| it.id)),
            at_once: self.driver.with_engine(|engine, now| engine.status(now).objects.known == 0),
        })
    }

    /// Sets how many copies the archives keep.
    pub async fn set_copies(&self, copies: Option<u8>) -> Result<()> {
        self.sign(self.authority.roster()?, |roster, signer| roster.set_copies(signer, copies)).await
    }

    /// Has other archives take over all that one holds, or ends that. Gives the archive's id.
    pub async fn drain(&self, name: &str, is_draining: bool) -> Result<MachineId> {
        let roster = self.authority.roster()?;
        let archive = roster.identify(name)?;
        if roster.member(archive).is_none_or(|it| it.role != Role::Archive) {
            return Err(AdminError::NothingToDrain(roster.name_of(archive)).into());
        }
        let stays = |it: &&Member| it.id != archive && !roster.is_draining(it.id);
        let left = roster.archives().filter(stays).count();
        if is_draining && left < COPIES {
            return Err(AdminError::TooFewToDrainTo(left).into());
        }
        if !is_draining {
            // To end its own notice says that this laptop will sign no removal under it.
            let _no_removal_runs = self.removing.lock().await;
            self.finish_earlier_changes().await;
            self.sign(self.authority.roster()?, |roster, signer| roster.end_notices_of(signer, archive))
                .await?;
        }
        // So the command can be repeated, to see how far the drain has come.
        if roster.is_draining(archive) != is_draining {
            self.sign(roster, |roster, signer| roster.drain(signer, archive, is_draining)).await?;
        }
        Ok(archive)
    }
}
