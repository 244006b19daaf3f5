//! A stand-in for the engine and the store, with their names, until they land. It only keeps a roster.
#![allow(missing_docs, dead_code, clippy::too_many_arguments)]

use std::sync::Arc;
use std::time::Duration;

use blindmesh_roster::{Role, Roster};
use blindmesh_seal::{Entropy, MachineId, Note, ObjectId, Signer};
use blindmesh_store::Outbox;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub type Now = Duration;
pub type ConnId = u64;
pub type DialId = u64;
pub type QueryId = u64;
pub type SyncId = u64;
pub struct Query;
pub struct Reply;
pub struct Job;
pub struct Done;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Keep {
    Own,
    Catalog,
    All,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum State {
    Stopped,
    CatchingUp,
    Ready,
    Removed,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Alert {
    pub code: String,
    pub message: String,
}
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RosterStatus {
    pub digest: String,
    pub members: u64,
    pub removed: u64,
    pub generation: Option<String>,
}
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ObjectStatus {
    pub known: u64,
    pub digest: String,
    pub held: u64,
    pub unreplicated: u64,
    pub below_three: u64,
    pub suspect: u64,
}
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct HolderStatus {
    pub live: u64,
    pub total: u64,
}
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct AccessStatus {
    pub to_rewrap: u64,
    pub to_erase: u64,
}
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Status {
    pub name: String,
    pub role: Role,
    pub state: State,
    pub roster: RosterStatus,
    pub objects: ObjectStatus,
    pub holders: HolderStatus,
    pub access: AccessStatus,
    pub alerts: Vec<Alert>,
}

pub struct Config {
    pub keep: Keep,
    pub sync_interval: Duration,
    pub scrub_interval: Duration,
    pub retire_after: Duration,
    pub audit_interval: Duration,
    pub suspect_cap_bytes: u64,
}

pub enum Action {
    Dial { dial: DialId, peer: MachineId, address: String },
    CancelDial(DialId),
    Wake(ConnId),
    Close { conn: ConnId, flush: bool },
    Run(Job),
    Event(Event),
    Reply { query: QueryId, reply: Option<Reply> },
}

#[derive(Debug)]
pub enum Event {
    Replicated { batch: (), ids: Vec<ObjectId>, holders: Vec<MachineId> },
    Stored,
    RosterChanged,
    Connected(MachineId),
    Disconnected(MachineId),
    Refused { peer: MachineId, reason: &'static str },
    Synced(SyncId),
    Damaged { batch: () },
}

pub mod wire {
    pub fn split_frame(_: &mut bytes::BytesMut) -> std::io::Result<Option<bytes::Bytes>> {
        Ok(None)
    }
}

impl Config {
    pub fn for_role(_: Role) -> Self {
        let hour = Duration::from_secs(3600);
        Self {
            keep: Keep::Own,
            sync_interval: hour,
            scrub_interval: hour,
            retire_after: hour,
            audit_interval: hour,
            suspect_cap_bytes: 0,
        }
    }
}

impl Job {
    pub fn is_long(&self) -> bool {
        false
    }
    pub fn run(self) -> Done {
        Done
    }
}

pub struct Engine {
    signer: Signer,
    roster: Roster,
    outbox: Option<Arc<Outbox>>,
    actions: Vec<Action>,
    store: blindmesh_store::Store,
}

impl Engine {
    pub fn new(
        _: Config,
        signer: Signer,
        roster: Roster,
        store: blindmesh_store::Store,
        outbox: Option<Arc<Outbox>>,
        _: Box<dyn Entropy>,
        _: Now,
    ) -> Self {
        Self { signer, roster, outbox, actions: Vec::new(), store }
    }
    pub fn opened(&mut self, _: Now, _: MachineId, _: Option<DialId>) -> ConnId {
        0
    }
    pub fn dial_failed(&mut self, _: Now, _: DialId) {}
    pub fn closed(&mut self, _: Now, _: ConnId) {}
    pub fn heard(&mut self, _: Now, _: ConnId) {}
    pub fn receive(&mut self, _: Now, _: ConnId, _: Bytes) {}
    pub fn transmit(&mut self, _: Now, _: ConnId, out: &mut Vec<u8>) {
        out.reserve(0)
    }
    pub fn wants_input(&self, _: ConnId) -> bool {
        true
    }
    pub fn tick(&mut self, _: Now) {}
    pub fn next_tick(&self) -> Now {
        Now::MAX
    }
    pub fn finished(&mut self, _: Now, _: Done) {}
    pub fn poll(&mut self, _: Now) -> Option<Action> {
        self.actions.pop()
    }
    pub fn store(&mut self) -> &mut blindmesh_store::Store {
        &mut self.store
    }
    pub fn flush(&mut self) {
        self.store.commit().ok();
    }
    pub fn copies(&mut self, _: Now, _: &blindmesh_seal::BatchRef) -> usize {
        0
    }
    pub fn is_suspect(&self, _: &blindmesh_seal::BatchRef) -> bool {
        false
    }
    pub fn saved(&mut self, _: Now) {}
    pub fn set_frugal(&mut self, _: Now, _: bool) {}
    pub fn sync(&mut self, _: Now) -> SyncId {
        0
    }
    pub fn ask(&mut self, _: Now, _: MachineId, _: Query) -> QueryId {
        0
    }
    pub fn roster(&self) -> &Roster {
        &self.roster
    }
    pub fn signer(&self) -> &Signer {
        &self.signer
    }
    pub fn add_notes(&mut self, _: Now, _: &[Note]) -> blindmesh_store::Result<()> {
        Ok(())
    }
    pub fn add_records(&mut self, _: Now, records: &[Bytes]) -> Result<usize, blindmesh_roster::Error> {
        self.actions.push(Action::Event(Event::RosterChanged));
        self.roster.merge(records, true)
    }
    pub fn status(&mut self, _: Now) -> Status {
        let me = self.roster.machine(self.signer.id());
        let unreplicated = self.outbox.as_ref().map_or(0, |outbox| outbox.pending());
        let (roster, holders, access, alerts) = Default::default();
        Status {
            name: me.map(|me| me.name.clone()).unwrap_or_default(),
            role: me.map_or(Role::Gateway, |me| me.role),
            state: State::CatchingUp,
            roster,
            objects: ObjectStatus { unreplicated, ..Default::default() },
            holders,
            access,
            alerts,
        }
    }
}
