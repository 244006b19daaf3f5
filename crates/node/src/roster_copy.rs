//! The roster as the rest of the node sees it: a snapshot that needs no engine, and a copy in `identity/`.

use std::sync::Arc;

use blindmesh_roster::{Role, Roster, Standing};
use blindmesh_seal::{Heads, MachineId, MeshId};
use parking_lot::{Mutex, RwLock};
use serde::{Deserialize, Serialize};

use crate::{Error, Event, Folder, IdentityFile, Node, Result};

pub(crate) struct RosterCopy {
    snapshot: RwLock<Arc<Roster>>,
    /// The heads of the copy in `identity/`. Held while that is written.
    saved: Mutex<Heads>,
}

/// A machine that was ever admitted.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Machine {
    /// Its key.
    pub id: MachineId,
    /// Its name.
    pub name: String,
    /// Its role.
    pub role: Role,
    /// Whether it may admit and remove.
    pub admin: bool,
    /// Whether it is out, by removal or because its admission is void.
    pub removed: bool,
    /// Whether its admission is void, so that an admin can readmit it.
    pub void: bool,
    /// Where it can be dialled.
    pub address: Option<String>,
    /// Its site.
    pub site: Option<String>,
}

impl RosterCopy {
    pub fn load(folder: &Folder, mesh: MeshId) -> Result<Self> {
        let bytes = folder.read_identity(IdentityFile::Roster)?.ok_or(Error::NotJoined)?;
        let roster = Roster::from_bytes(mesh, &bytes).map_err(|_| folder.damaged(IdentityFile::Roster))?;
        Ok(Self { saved: Mutex::new(roster.heads().clone()), snapshot: RwLock::new(Arc::new(roster)) })
    }

    pub fn get(&self) -> Arc<Roster> {
        self.snapshot.read().clone()
    }

    fn save(&self, folder: &Folder) -> Result<()> {
        let mut saved = self.saved.lock();
        let roster = self.get();
        if *saved != *roster.heads() {
            folder.write_identity(IdentityFile::Roster, &roster.to_bytes())?;
            *saved = roster.heads().clone();
        }
        Ok(())
    }
}

impl Node {
    /// The roster as it is now.
    pub fn roster(&self) -> Arc<Roster> {
        self.0.roster.get()
    }

    /// Every machine that was ever admitted.
    pub fn members(&self) -> Vec<Machine> {
        let roster = self.roster();
        let machines = roster.machines().map(|machine| Machine {
            id: machine.id,
            name: machine.name.clone(),
            role: machine.role,
            admin: machine.admin,
            removed: roster.standing(machine.id) != Standing::Member,
            void: roster.standing(machine.id) == Standing::Void,
            address: machine.address.clone(),
            site: machine.site.clone(),
        });
        machines.collect()
    }

    /// A machine's name, or its id if the roster has never heard of it.
    pub fn name_of(&self, machine: MachineId) -> String {
        self.roster().machine(machine).map_or_else(|| machine.to_string(), |machine| machine.name.clone())
    }

    pub(crate) fn roster_changed(&self, roster: &Roster) {
        if self.roster().heads() == roster.heads() {
            return;
        }
        *self.0.roster.snapshot.write() = Arc::new(roster.clone());
        self.announce_change();
        self.tell(Event::Roster { members: roster.members().count() });

        // The store has it durably already. This copy is for the day when the store is gone.
        let node = self.clone();
        self.spawn_blocking(move || {
            if let Err(error) = node.0.roster.save(node.folder()) {
                tracing::warn!(%error, "could not update the roster's copy");
            }
        });
    }
}
