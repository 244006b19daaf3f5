//! The record of a run, and the checks that are made as it goes.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use blindmesh_roster::{Role, Roster};
use blindmesh_seal::{BatchId, BatchRef, Capsule, CapsuleId, GenerationId, MachineId, ObjectId, Target};
use blindmesh_store::scan::{self, FoundBodies};
use blindmesh_store::{Error, MemDisk};
use blindmesh_sync::wire::{Frame, Lane, Listener, Message};
use blindmesh_sync::{Now, Refusal, SyncId};
use bytes::Bytes;

use crate::erasure::openable;
use crate::world::World;

/// A broken promise.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message documents it")]
pub enum Violation {
    #[error("replicated: {0}")]
    Replicated(String),
    #[error("saved: {0}")]
    Saved(String),
    #[error("read: {0}")]
    Read(String),
    #[error("deleted: {0}")]
    Deleted(String),
    #[error("converges: {0}")]
    Converges(String),
    #[error("revoked: {0}")]
    Revoked(String),
    #[error("authentic: {0}")]
    Authentic(String),
    #[error("an honest machine was refused: {0}")]
    Slander(String),
    #[error("{0} will not start on a healthy disk")]
    WillNotStart(String),
    #[error("{0} waited for its disk inside the engine")]
    Waited(String),
    #[error("the mesh never goes quiet")]
    Livelock,
}

#[derive(Default)]
pub struct Ledger {
    pub objects: BTreeMap<ObjectId, Object>,
    /// For each publisher and each archive that it has sent to.
    listeners: BTreeMap<(usize, usize), Listener>,
    /// The plaintexts of saves that reported a failure, which may have reached the disk all the same.
    pub unacknowledged: HashSet<blake3::Hash>,
    /// Archives that were wiped, rolled back, rotted, removed or made to lie.
    pub harmed: BTreeSet<usize>,
    /// Those of them that have had a bit flipped since they were last wiped.
    pub rotted: BTreeSet<usize>,
    pub liars: BTreeSet<MachineId>,
    /// How each machine's latest wait for an announcement ended.
    pub announced: BTreeMap<usize, bool>,
    /// The names of those that may, for now, name one of them as slow.
    pub held_up: BTreeSet<String>,
    /// Machines whose disk may have spoiled half an object: it rotted, or lost power.
    pub torn: BTreeSet<usize>,
    pub has_garbled_bodies: bool,
    /// A start could read neither copy of its cursor, or neither the end of its log nor a note of that.
    pub has_started_blind: bool,
    /// A machine whose engine has made a call that a disk could hold up.
    pub waited: Option<usize>,
    pub removed: BTreeSet<MachineId>,
    /// Those whose removal every publisher should know of by now, whatever its roster says.
    pub expelled: BTreeSet<MachineId>,
    pub failed_disks: BTreeSet<usize>,
    pub nudged: BTreeMap<usize, SyncId>,
    pub synced: BTreeMap<usize, SyncId>,
    pub replicated: Vec<BatchRef>,
    /// For some laptops, what each must list at the very moment when its latest sync returns.
    pub due_at_sync: BTreeMap<usize, Vec<BatchRef>>,
    /// Who was given each generation's secret.
    readers: BTreeMap<GenerationId, Vec<MachineId>>,
    /// The laptops that each generation's minter knew to be out. Any other may have been granted it.
    shut_out: BTreeMap<GenerationId, BTreeSet<MachineId>>,
    capsules: BTreeMap<CapsuleId, Target>,
}

pub struct Object {
    pub machine: usize,
    pub plaintext: blake3::Hash,
    saved_at: Now,
    pub is_replicated: bool,
    /// The disk that it was saved on is gone.
    pub is_forgiven: bool,
}

fn laptops_out(roster: &Roster) -> impl Iterator<Item = MachineId> {
    let laptops = roster.machines().filter(|it| it.role == Role::Analyst);
    laptops.map(|it| it.id).filter(|&id| roster.member(id).is_none())
}

impl Ledger {
    pub fn new(roster: &Roster) -> Self {
        let mut ledger = Self::default();
        ledger.mint(roster);
        ledger
    }

    /// Every analyst that a minter takes for a member gets the secret.
    pub fn mint(&mut self, roster: &Roster) {
        let generation = roster.current_generation().expect("one has just been minted");
        self.readers.insert(generation, roster.analysts().map(|analyst| analyst.id).collect());
        self.shut_out.insert(generation, laptops_out(roster).collect());
    }

    pub fn is_open_to_one_out(&self, generation: GenerationId, roster: &Roster) -> bool {
        laptops_out(roster).any(|laptop| !self.shut_out[&generation].contains(&laptop))
    }

    pub fn save(&mut self, id: ObjectId, machine: usize, plaintext: &[u8], saved_at: Now) {
        let plaintext = blake3::hash(plaintext);
        self.objects
            .insert(id, Object { machine, plaintext, saved_at, is_replicated: false, is_forgiven: false });
    }

    pub fn was_saved_as(&self, id: ObjectId, plaintext: &[u8]) -> bool {
        let plaintext = blake3::hash(plaintext);
        self.objects.get(&id).map_or(self.unacknowledged.contains(&plaintext), |it| it.plaintext == plaintext)
    }

    pub fn forgive(&mut self, machine: usize, since: Now) {
        let lost =
            self.objects.values_mut().filter(|object| object.machine == machine && object.saved_at >= since);
        lost.for_each(|object| object.is_forgiven = true);
    }
}

impl World {
    /// Each holder must have it on a disk that loses power this instant.
    pub fn check_replicated(
        &mut self,
        batch: BatchRef,
        mut ids: Vec<ObjectId>,
        holders: &[MachineId],
    ) -> Result<(), Violation> {
        let archives = self
            .machines
            .iter()
            .enumerate()
            .filter(|(_, m)| m.role == Role::Archive && holders.contains(&m.id()));
        let archives: Vec<_> = archives.map(|(n, _)| n).collect();
        self.tell(0, format_args!("replicated {batch:?} on {archives:?}"));
        if archives.len() < 3 {
            return Err(Violation::Replicated(format!("{batch:?} has only the holders {holders:?}")));
        }
        for archive in archives.into_iter().filter(|archive| !self.ledger.harmed.contains(archive)) {
            let disk = MemDisk::new();
            disk.restore(&self.machines[archive].disk.snapshot());
            disk.crash(0);
            let Ok(Some(found)) = self.find_on(&disk, batch.id) else {
                return Err(Violation::Replicated(format!(
                    "{batch:?} is not durable on {}",
                    self.machines[archive].name
                )));
            };
            // A batch that was adopted may name more than its publisher could read.
            ids.extend(found);
        }
        self.ledger.replicated.push(batch);
        ids.iter().for_each(|id| {
            _ = self.ledger.objects.entry(*id).and_modify(|object| object.is_replicated = true)
        });
        Ok(())
    }

    /// The batch's objects, if all of it is there.
    fn find_on(&self, disk: &MemDisk, id: BatchId) -> Result<Option<Vec<ObjectId>>, Error> {
        let (keys, mut ids) = (scan::keys(disk, self.machines[0].signer.mesh())?, None);
        scan::batches(disk, self.machines[0].signer.mesh(), |found| {
            let has_keys = || openable(&keys).is_superset(&found.batch.capsules().collect());
            let is_there = found.batch.id() == id
                && matches!(found.bodies, FoundBodies::Small(_) | FoundBodies::Large(_))
                && has_keys();
            if is_there {
                ids = Some(found.batch.items().map(|item| item.id).collect());
            }
            Ok::<_, Error>(())
        })?;
        Ok(ids)
    }

    /// Sees every frame as it leaves. A page must be closed to whoever its publisher knows to be out.
    pub fn witness(&mut self, from: usize, to: usize, bytes: &Bytes) -> Result<(), Violation> {
        let (mesh, frame) = (
            self.machines[0].signer.mesh(),
            Frame::decode(bytes.clone()).expect("the engine sends valid frames"),
        );
        if self.verbose
            && !matches!(
                frame,
                Frame::Message(Message::Ping(_) | Message::Beat { .. } | Message::Pong(..)) | Frame::Data(..)
            )
        {
            self.tell(from, format_args!("    > {} {:.300}", self.machines[to].name, format!("{frame:?}")));
        }
        let published = match self.machines[from].role {
            Role::Archive => None,
            _ => self.ledger.listeners.entry((from, to)).or_default().hear(mesh, &frame),
        };
        match frame {
            Frame::Message(Message::Capsule(keyed)) => {
                let capsule = Capsule::parse(mesh, keyed.capsule)
                    .map_err(|error| Violation::Authentic(error.to_string()))?;
                self.erasure.witness(&capsule);
                self.ledger.capsules.insert(capsule.id(), capsule.target().clone());
            }
            Frame::Message(Message::AwaitAnnounced(runs)) => _ = self.promises.awaited.insert(from, runs),
            Frame::Batch(Lane::Urgent | Lane::UrgentLarge | Lane::Newest, _)
                if let Some(batch) = published =>
            {
                let batch = batch.map_err(|error| Violation::Authentic(error.to_string()))?;
                self.promises.parents.insert(batch.id(), batch.prev());
                if batch.account().is_some() {
                    return Ok(());
                }
                let readers = match &self.ledger.capsules[&batch.cover().unwrap_or(batch.capsule())] {
                    Target::Generation(generation) => &self.ledger.readers[generation],
                    Target::Direct(analysts) => analysts,
                };
                let is_out = |reader: &&MachineId| {
                    self.ledger.expelled.contains(reader)
                        || self.machines[from].roster.member(**reader).is_none()
                };
                if let Some(out) = readers.iter().find(is_out) {
                    return Err(Violation::Revoked(format!(
                        "{} published to {out:?}",
                        self.machines[from].name
                    )));
                }
            }
            _ => {}
        }
        Ok(())
    }

    /// Only a liar may be blamed, apart from what removals, bad disks and a liar's leftovers explain.
    pub fn check_refusal(&self, machine: usize, peer: MachineId, reason: Refusal) -> Result<(), Violation> {
        let is_explained = match reason {
            Refusal::Outsider | Refusal::BadRecord | Refusal::BadStatement => !self.ledger.removed.is_empty(),
            // The bad part of a large object may be an earlier sender's, or the fault of the receiver's disk.
            Refusal::BadHash => self.ledger.has_garbled_bodies || self.ledger.torn.contains(&machine),
            // A silent link looks the same, but only a removal makes a record that could be withheld.
            Refusal::Withholding => !self.ledger.removed.is_empty(),
            _ => false,
        };
        if is_explained || self.ledger.liars.contains(&peer) {
            return Ok(());
        }
        Err(Violation::Slander(format!("{} blames {peer:?} for {reason}", self.machines[machine].name)))
    }
}
