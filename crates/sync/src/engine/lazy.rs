//! What the driver may ask of a laptop that lists only the stations that it reads.

use blindmesh_roster::Tip;
use blindmesh_seal::{BatchId, Capsule, MachineId};
use blindmesh_store::Run;

use crate::follower::{Unplaced, is_lazy};
use crate::{Engine, Now};

impl Engine {
    /// Whether this is a laptop that fetches only a few producers' batches unasked.
    pub fn is_lazy(&self) -> bool {
        is_lazy(self.role, &self.config)
    }

    /// Whether it fetches a producer's batches as they reach the archives.
    pub fn mirrors(&mut self, producer: MachineId) -> bool {
        self.follower.mirrors(cx!(self), producer)
    }

    /// Has it mirror every producer that could have names which start with `prefix`, until [`unmirror`](Self::unmirror).
    pub fn mirror(&mut self, now: Now, prefix: String) {
        self.now = now;
        self.follower.mirror(cx!(self), prefix);
    }

    /// Undoes one call of [`mirror`](Self::mirror).
    pub fn unmirror(&mut self, prefix: &str) {
        self.follower.unmirror(cx!(self), prefix);
    }

    /// Stores the capsule of a batch that a laptop's read has listed. A laptop's store keeps no seal that opens it.
    pub fn list_capsule(&mut self, capsule: &Capsule) -> blindmesh_store::Result<()> {
        if (self.is_lazy() || self.config.keep == crate::Keep::All) && cx!(self).has_room() {
            self.store.put_capsule(capsule)?;
        }
        Ok(())
    }

    /// The archives' runs of a producer, on more than one archive's word. With no link, they are as last heard.
    pub fn runs_of(&self, producer: MachineId) -> Vec<Run> {
        self.snapshot().last_runs(producer)
    }

    /// How many of a producer's objects that a lazy laptop has not listed these tips trust, and how many they leave suspect.
    pub fn split_unlisted(&self, producer: MachineId, tips: &[Tip]) -> (u64, u64) {
        if self.is_lazy() { self.snapshot().split_unlisted(producer, tips) } else { (0, 0) }
    }

    /// The runs of these archives that a lazy laptop cannot tell to be on three of the others, until those have shown their tips.
    pub fn unplaced(&self, archives: &[MachineId]) -> Vec<Unplaced> {
        let (snapshot, machines) = (self.snapshot(), self.roster.machines().filter(|_| self.is_lazy()));
        machines.flat_map(|machine| snapshot.unplaced_of(machine.id, archives)).collect()
    }

    /// An archive has shown this batch on the chain of a run that it claims.
    pub fn note_shown(&mut self, archive: MachineId, batch: BatchId, on: &Run) {
        self.follower.note_shown(archive, batch, on);
    }
}
