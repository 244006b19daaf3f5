//! The roster as the rest of the node sees it: a snapshot that needs no engine, and a copy in `identity/`.

use std::sync::Arc;
use std::time::Duration;

use blindmesh_roster::{MachineName, Role, Roster, Standing, StationName};
use blindmesh_seal::{MachineId, MeshId};
use blindmesh_store::{FsDisk, scan};
use blindmesh_sync::ROSTER_FILE;
use parking_lot::{Mutex, RwLock};
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;

use crate::threads::blocking;
use crate::{Alerts, Error, Event, Fault, Folder, IdentityFile, Node, Result};

const RETRY_EVERY: Duration = Duration::from_secs(5);

pub(crate) struct RosterCopy {
    snapshot: RwLock<Arc<Roster>>,
    save_failed: Notify,
    /// How many records the copy in `identity/` has. Held while that is written.
    saved: Mutex<usize>,
}

/// A machine that was ever admitted.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Machine {
    /// Its key.
    pub id: MachineId,
    /// Its name.
    pub name: MachineName,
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
    /// The name of the admin that first admitted it.
    pub admitted_by: String,
    /// The prefix of its objects' names. It is its own name, unless it replaced another gateway.
    pub station: StationName,
}

impl RosterCopy {
    /// A copy that has rotted is made again from the store's, so that it stops no saving.
    pub fn load(folder: &Folder, mesh: MeshId, alerts: &Alerts) -> Result<Self> {
        let intact = folder.spare_roster(mesh);
        let saved = Mutex::new(intact.as_ref().map_or(0, Roster::record_count));
        let roster = intact.or_else(|| folder.stored_roster(mesh));
        let roster = roster.ok_or_else(|| folder.damaged(IdentityFile::Roster))?;
        let copy = Self { saved, snapshot: RwLock::new(Arc::new(roster)), save_failed: Notify::new() };
        copy.save(folder, alerts);
        Ok(copy)
    }

    pub fn get(&self) -> Arc<Roster> {
        self.snapshot.read().clone()
    }

    /// The store keeps the roster. This copy is for the day when the store is gone.
    fn save(&self, folder: &Folder, alerts: &Alerts) {
        let mut saved = self.saved.lock();
        // Only the records, or a slow disk would keep an older roster in memory beside the new one.
        let records: Vec<_> = self.get().records().cloned().collect();
        if *saved == records.len() {
            return;
        }
        let written = Roster::with_file_parts(&records, |parts| folder.write_roster(parts));
        if alerts.track_about(Fault::DiskErrors, "saving the roster's copy", written).is_some() {
            *saved = records.len();
        } else {
            self.save_failed.notify_one();
        }
    }
}

impl Folder {
    /// The roster in `identity/`, if that can be read.
    pub(crate) fn spare_roster(&self, mesh: MeshId) -> Option<Roster> {
        Roster::from_bytes(mesh, &self.read_identity(IdentityFile::Roster).ok()??).ok()
    }

    /// The roster in the store, likewise.
    pub(crate) fn stored_roster(&self, mesh: MeshId) -> Option<Roster> {
        Roster::from_bytes(mesh, &scan::file(&FsDisk::for_reading(self.data_dir()), ROSTER_FILE).ok()??).ok()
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
            admitted_by: roster.name_of_admitter(machine.id).to_owned(),
            station: roster.station_of(machine.id).name,
        });
        machines.collect()
    }

    /// A machine's name, or its id if the roster has never heard of it.
    pub fn name_of(&self, machine: MachineId) -> MachineName {
        self.roster().name_of(machine)
    }

    /// The folder that a machine's files are in.
    pub fn station_of(&self, machine: MachineId) -> StationName {
        self.roster().station_of(machine).name
    }

    /// Waits until the store has been given the whole roster, and fails if its disk refused.
    pub(crate) async fn roster_is_stored(&self) -> Result<()> {
        let mut changes = self.changes();
        loop {
            match self.with_engine(|engine, _| engine.is_roster_stored()) {
                Some(is_stored) => return if is_stored { Ok(()) } else { Err(Error::RosterNotStored) },
                None => self.until_stopped(changes.changed()).await?.or(Err(Error::Stopped))?,
            }
        }
    }

    /// Saves the copy again after each failure, as when a change found the disk full.
    pub(crate) async fn keep_roster_copy(self) {
        loop {
            self.0.roster.save_failed.notified().await;
            tokio::time::sleep(RETRY_EVERY).await;
            let node = self.clone();
            blocking(move || node.0.roster.save(node.folder(), node.alerts())).await;
        }
    }

    pub(crate) fn roster_changed(&self, roster: &Roster) {
        if self.roster().record_count() == roster.record_count() {
            return;
        }
        *self.0.roster.snapshot.write() = Arc::new(roster.clone());
        self.announce_change();
        self.tell(Event::Roster { members: roster.members().count() });
        let node = self.clone();
        self.spawn_blocking(move || {
            node.0.saver.iter().for_each(|saver| saver.end_stale_chain(&node.roster()));
            node.0.roster.save(node.folder(), node.alerts());
        });
    }
}
