//! Producers' cards that fail their reads, and the check that is made whenever an outbox deletes something.

use std::io;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use blindmesh_roster::Role;
use blindmesh_seal::{MeshId, ObjectId, SeededEntropy, range};
use blindmesh_store::{Disk, File, MemDisk, Outbox, scan};

use crate::Violation;
use crate::machine::Node;
use crate::world::World;

/// An outbox's disk, which notes each object of which it deletes the last copy.
#[derive(Clone)]
pub struct Card {
    disk: MemDisk,
    mesh: MeshId,
    deleted: Arc<Mutex<Vec<ObjectId>>>,
}

impl Card {
    pub fn new(disk: MemDisk, mesh: MeshId) -> Self {
        Self { disk, mesh, deleted: Arc::default() }
    }

    fn take_deleted(&self) -> Vec<ObjectId> {
        std::mem::take(&mut self.deleted.lock().expect("nothing panics with it locked"))
    }

    fn delete(&self, path: &str, act: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
        let ids = if path.starts_with("outbox/staged-") { None } else { self.only_in(path) };
        act()?;
        self.deleted.lock().expect("nothing panics with it locked").extend(ids.into_iter().flatten());
        Ok(())
    }

    fn mended_copy(&self) -> MemDisk {
        let copy = MemDisk::new();
        copy.restore(&self.disk.snapshot());
        copy.mend_reads();
        copy
    }

    /// What is in this file and in no other, whether or not the card would give it now.
    fn only_in(&self, path: &str) -> Option<Vec<ObjectId>> {
        let copy = self.mended_copy();
        let file = copy.open(path).ok()?;
        if path.starts_with("outbox/large-") {
            let len = file.size().ok()?;
            let size = (0..=len).rev().find(|&size| size + range::outboard_len(size) == len)?;
            return Some(vec![ObjectId::of(&file.read_at(0, size as usize).ok()?)]);
        }
        let ids = || scan::unsent(&copy, self.mesh).map(|it| it.objects.into_iter().map(|(id, ..)| id)).ok();
        let before = ids()?;
        copy.remove(path).ok()?;
        let after: Vec<_> = ids()?.collect();
        Some(before.filter(|id| !after.contains(id)).collect())
    }
}

impl Disk for Card {
    fn remove(&self, path: &str) -> io::Result<()> {
        self.delete(path, || self.disk.remove(path))
    }

    fn create_dir(&self, dir: &str) -> io::Result<()> {
        self.disk.create_dir(dir)
    }

    fn list(&self, dir: &str) -> io::Result<Vec<String>> {
        self.disk.list(dir)
    }

    fn create(&self, path: &str) -> io::Result<Arc<dyn File>> {
        self.disk.create(path)
    }

    fn open(&self, path: &str) -> io::Result<Arc<dyn File>> {
        self.disk.open(path)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let rename = || self.disk.rename(from, to);
        // Nothing reads a log under that name.
        if to.starts_with("outbox/spent-") { self.delete(from, rename) } else { rename() }
    }

    fn link(&self, from: &str, to: &str) -> io::Result<()> {
        self.disk.link(from, to)
    }

    fn sync_dir(&self, dir: &str) -> io::Result<()> {
        self.disk.sync_dir(dir)
    }

    fn free_bytes(&self) -> io::Result<u64> {
        self.disk.free_bytes()
    }

    fn nonce(&self) -> io::Result<u64> {
        self.disk.nonce()
    }

    fn check_in_place(&self) -> io::Result<()> {
        self.disk.check_in_place()
    }
}

pub fn has_no_readable_cursor(disk: &MemDisk) -> bool {
    disk.open("outbox/cursor").is_ok_and(|file| [0, 4096].iter().all(|&at| file.read_at(at, 1).is_err()))
}

/// Whether a node that has just started has left a gap after the last object on its card.
pub fn has_guessed_its_end(Node { outbox, card, .. }: &Node) -> bool {
    if outbox.as_ref().is_none_or(|outbox| outbox.unread() == 0) {
        return false;
    }
    let sound = Outbox::open(Arc::new(card.mended_copy()), card.mesh, &mut SeededEntropy::new([0; 32]));
    sound.is_ok_and(|sound| sound.rotted() > 0)
}

impl World {
    /// Each confirmed object that an outbox has deleted must have been found on three archives' disks by then.
    pub fn check_deletions(&self, machine: usize) -> Result<(), Violation> {
        let deleted = self.machines[machine].node.iter().flat_map(|node| node.card.take_deleted());
        let is_unreplicated = |id: &_| self.ledger.objects.get(id).is_some_and(|it| !it.is_replicated);
        deleted.into_iter().find(is_unreplicated).map_or(Ok(()), |id| {
            Err(Violation::Deleted(format!("{id:?} of {} is not replicated", self.machines[machine].name)))
        })
    }

    /// Makes all the reads of an outbox fail, or ends that, or leaves it one bad sector.
    pub fn harm_card(&mut self) {
        let Some(machine) = self.pick(|machine| machine.role != Role::Archive) else { return };
        let disk = self.machines[machine].disk.clone();
        let mut files = disk.files();
        files.retain(|(path, len)| path.starts_with("outbox/") && *len > 0);
        if self.dice.u8(..4) > 0 {
            let is_failing = self.dice.bool();
            self.fault(machine, if is_failing { "fails its reads" } else { "reads again" });
            let failure = is_failing.then_some((0, io::ErrorKind::InvalidData));
            files.iter().for_each(|(path, _)| disk.fail_reads(path, failure));
        } else if let Some((path, len)) = self.dice.choice(files) {
            let offset = self.dice.u64(..len);
            self.fault(machine, format_args!("has a bad sector at {offset} of {path}"));
            disk.spoil_sector(&path, offset);
        }
    }

    /// What was kept must now arrive, and every alert end.
    pub fn mend_cards(&mut self) -> Result<(), Violation> {
        self.tell(0, "== the cards read again");
        self.machines.iter().for_each(|machine| machine.disk.mend_reads());
        (0..self.machines.len()).try_for_each(|machine| self.nudge(machine))?;
        self.run_until(Self::check_drained)?;
        if !self.ledger.has_started_blind {
            return Ok(());
        }
        // Such a start cannot tell a loss from what was never there or was released, so it takes the operator to end its alert.
        self.run_for(Duration::from_secs(60))?;
        let outboxes = self.machines.iter().filter_map(|machine| machine.node.as_ref()?.outbox.as_ref());
        outboxes.for_each(|outbox| _ = outbox.write_off().expect("the disk is healed"));
        (0..self.machines.len()).try_for_each(|machine| self.nudge(machine))
    }
}
