//! The roster as the rest of the node sees it: a snapshot that needs no engine, and a copy in `identity/`.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{BufReader, Read};
use std::sync::Arc;
use std::time::Duration;

use blindmesh_roster::limits::MAX_RESTATEMENT_BYTES;
use blindmesh_roster::{MachineName, Role, Roster, Standing, StationName};
use blindmesh_seal::{MachineId, MeshId};
use blindmesh_store::{FsDisk, scan};
use blindmesh_sync::ROSTER_FILE;
use parking_lot::{Mutex, RwLock};
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;

use crate::context::Context;
use crate::threads::blocking;
use crate::upgrade::Launch;
use crate::{Fault, Folder, IdentityFile, Result};

const RETRY_EVERY: Duration = Duration::from_secs(5);

pub(crate) struct RosterCopy {
    snapshot: RwLock<Arc<Roster>>,
    save_failed: Notify,
    /// How many records the copy in `identity/` has. Held while that is written.
    saved: Mutex<usize>,
    cx: Arc<Context>,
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
    /// A guest's patterns of stations. There are none if it has no invitation in force.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stations: Option<Vec<String>>,
    /// When that invitation ends, in seconds since 1970.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub until_s: Option<u64>,
}

impl Machine {
    pub(crate) fn all_in(roster: &Roster) -> Vec<Self> {
        let machines = roster.machines().map(|machine| Self {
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
            stations: (machine.role == Role::Guest).then(|| {
                roster.invitation(machine.id).iter().flat_map(|it| it.patterns()).map(str::to_owned).collect()
            }),
            until_s: roster.invitation(machine.id).and_then(|it| it.until_s),
        });
        machines.collect()
    }
}

impl RosterCopy {
    /// A copy that has rotted is made again from the store's, so that it stops no saving.
    pub fn load(cx: Arc<Context>) -> Result<Self> {
        let (folder, mesh) = (&cx.folder, cx.signer.mesh());
        let (roster, is_whole) = match folder.read_spare_roster(mesh) {
            Some((mut roster, false)) => {
                // With no other, what is left of the copy must do.
                folder.stored_roster_file().and_then(|file| roster.absorb_bytes(&file).ok());
                (Some(roster), false)
            }
            Some((roster, true)) => (Some(roster), true),
            None => (folder.stored_roster(mesh), false),
        };
        let mut roster = roster.ok_or_else(|| folder.damaged(IdentityFile::Roster))?;
        if cx.role == Role::Archive {
            roster = without_unstored_generations(&roster, folder);
        }
        let saved = Mutex::new(if is_whole { roster.record_count() } else { 0 });
        // Only a standby may have heard of the admin or the release key that asks for this trial.
        if Launch::is_trial() {
            folder
                .clone()
                .for_standby()
                .stored_roster_file()
                .and_then(|file| roster.absorb_bytes(&file).ok());
        }
        // Any 32 bytes are a key. One that has rotted would have saves confirmed that no archive ever takes.
        if roster.machine(cx.signer.id()).is_none() {
            return Err(folder.damaged(if is_whole {
                IdentityFile::MachineKey
            } else {
                IdentityFile::Roster
            }));
        }
        let copy = Self { saved, snapshot: RwLock::new(Arc::new(roster)), save_failed: Notify::new(), cx };
        copy.save();
        Ok(copy)
    }

    pub fn get(&self) -> Arc<Roster> {
        self.snapshot.read().clone()
    }

    pub fn set(&self, roster: Roster) {
        *self.snapshot.write() = Arc::new(roster);
        // The frames that brought its records would stay as spare blocks, and the old roster as holes in the heap.
        crate::memory::make_room();
    }

    /// Saves the copy again after each failure, as when a change found the disk full.
    pub async fn retry_saves(self: Arc<Self>) {
        loop {
            self.save_failed.notified().await;
            tokio::time::sleep(RETRY_EVERY).await;
            let copy = self.clone();
            blocking(move || copy.save()).await;
        }
    }

    /// Says whether the copy in `identity/` was intact, and writes it again if not.
    pub fn scrub(&self) -> bool {
        let mut saved = self.saved.lock();
        let records = Vec::from_iter(self.get().records().cloned());
        // Reading it all at once would keep a second roster in memory.
        let known = BTreeSet::from_iter(records.iter().map(|record| &record.bytes()[..]));
        let file = File::open(self.cx.folder.identity_path(IdentityFile::Roster));
        let intact =
            file.map_or(0, |it| records_in(BufReader::new(it)).filter(|it| known.contains(&it[..])).count());
        if intact >= *saved {
            return true;
        }
        *saved = 0;
        drop(saved);
        self.save();
        false
    }

    /// The store keeps the roster. This copy is for the day when the store is gone.
    pub fn save(&self) {
        let mut saved = self.saved.lock();
        // Only the records, or a slow disk would keep an older roster in memory beside the new one.
        let records: Vec<_> = self.get().records().cloned().collect();
        if *saved == records.len() {
            return;
        }
        let written = Roster::with_file_parts(&records, |parts| self.cx.folder.write_roster(parts));
        if self.cx.alerts.track_about(Fault::DiskErrors, "saving the roster's copy", written).is_some() {
            *saved = records.len();
        } else {
            self.save_failed.notify_one();
        }
    }
}

/// A generation's envelopes go with the store. An archive that has lost them must not spread the record, so it learns of
/// both again from its peers.
fn without_unstored_generations(roster: &Roster, folder: &Folder) -> Roster {
    let file = folder.stored_roster_file().unwrap_or_default();
    let stored = BTreeSet::from_iter(Roster::split_bytes(&file));
    let is_stored = |id: &_| roster.record(id).is_some_and(|record| stored.contains(&record.bytes()[..]));
    roster
        .without_latest_generations(&Vec::from_iter(roster.generations().map(|(id, _)| id).filter(is_stored)))
}

/// The records of a roster's file, as far as it can be read.
fn records_in(mut file: impl Read) -> impl Iterator<Item = Vec<u8>> {
    std::iter::from_fn(move || {
        let mut length = [0; 4];
        file.read_exact(&mut length).ok()?;
        let mut record = vec![0; MAX_RESTATEMENT_BYTES.min(u32::from_le_bytes(length) as usize)];
        file.read_exact(&mut record).ok().map(|()| record)
    })
}

impl Folder {
    /// The roster in `identity/`, if that can be read.
    pub(crate) fn spare_roster(&self, mesh: MeshId) -> Option<Roster> {
        self.read_spare_roster(mesh).map(|(roster, _)| roster)
    }

    /// What is intact of that, and whether it is all of the file.
    pub(crate) fn read_spare_roster(&self, mesh: MeshId) -> Option<(Roster, bool)> {
        let file = std::mem::take(&mut *self.read_identity(IdentityFile::Roster).ok()??).into();
        let roster = Roster::from_buffer(mesh, &file).ok()?;
        let records = Vec::from_iter(roster.records().cloned());
        let len = Roster::with_file_parts(&records, |parts| parts.iter().map(|it| it.len()).sum::<usize>());
        Some((roster, len == file.len()))
    }

    /// The roster in the store, likewise.
    pub(crate) fn stored_roster(&self, mesh: MeshId) -> Option<Roster> {
        Roster::from_bytes(mesh, &self.stored_roster_file()?).ok()
    }

    fn stored_roster_file(&self) -> Option<bytes::Bytes> {
        scan::file(&FsDisk::for_reading(self.data_dir()), ROSTER_FILE).ok()?
    }
}
