//! The engine's doors to the follower.

use std::collections::BTreeMap;

use blindmesh_roster::Role;
use blindmesh_seal::{BatchRef, MachineId};
use rangemap::RangeSet;

use super::{Arrivals, Snapshot, scrub};
use crate::cx::{Cx, cx};
use crate::limits::COPIES;
use crate::refusal::Handled;
use crate::transfer::Transfer;
use crate::wire::Lane;
use crate::{ConnId, Engine, Now};

impl Engine {
    /// Whether this node has the roster of three archives, and all that they had when it started.
    /// Until then, and while its index is being rebuilt, it says that it is behind, and never that something does not exist.
    pub fn is_caught_up(&self) -> bool {
        self.follower.is_caught_up(&self.store)
    }

    /// Whether this machine's operator has given a batch up.
    pub fn is_written_off(&self, batch: &BatchRef) -> bool {
        self.snapshot().is_written_off(batch)
    }

    /// How many live copies a batch has. A gateway takes no census, and knows only of its three receipts.
    pub fn copies(&mut self, now: Now, batch: &BatchRef) -> usize {
        self.now = now;
        self.follower.refresh_liveness(cx!(self));
        match self.role {
            Role::Gateway => COPIES.min(self.publisher.summary().live_archives as usize),
            Role::Archive | Role::Analyst => self.snapshot().holders_of(batch).len(),
        }
    }

    /// The positions of each producer's objects that need these archives to have three live copies.
    /// `None` if no archive is live, so that nothing can be counted.
    pub fn resting_on(
        &mut self,
        now: Now,
        archives: &[MachineId],
    ) -> Option<BTreeMap<MachineId, RangeSet<u64>>> {
        self.now = now;
        self.follower.refresh_liveness(cx!(self));
        (self.follower.claims().live() > 0).then(|| self.snapshot().resting_on(archives))
    }

    /// Whether a batch's producer is out, and nobody has vouched for the batch.
    pub fn is_suspect(&mut self, batch: &BatchRef) -> bool {
        self.snapshot().is_suspect(batch)
    }

    /// Writes off every listed object that has no copy, here or on any archive. False, and nothing
    /// changes, unless this node has caught up and hears every archive.
    pub fn write_off(&mut self, now: Now) -> bool {
        self.now = now;
        self.follower.write_off(cx!(self))
    }

    /// The operator's scrub found this many damaged records. They are fetched again.
    pub fn note_damage(&mut self, records: u64) {
        scrub::note_damage(cx!(self), records);
    }

    pub(crate) fn snapshot(&self) -> Snapshot<'_> {
        self.follower.snapshot(self.role, &self.config, &self.roster, &self.store)
    }

    pub(crate) fn tick_follower(&mut self) {
        self.follower.tick(cx!(self), &self.transfer, &self.uplink);
    }

    pub(crate) fn on_served(&mut self, conn: ConnId, number: u64) -> Handled {
        self.follower.on_served(cx!(self), &self.transfer, conn, number)
    }
}

impl Arrivals for Transfer {
    fn bulk_at(&self, conn: ConnId) -> Now {
        self.bulk_at(conn)
    }

    fn bulk_bytes(&self, conn: ConnId) -> u64 {
        self.bulk_bytes(conn)
    }

    fn is_receiving_large(&self, conn: ConnId, lane: Lane) -> bool {
        self.is_receiving_large(conn, lane)
    }

    fn is_finishing_for(&self, producer: MachineId) -> bool {
        self.is_finishing_for(producer)
    }

    fn hint_resumption(&self, cx: &mut Cx, conn: ConnId, producer: MachineId) {
        self.hint_spools(cx, conn, Some(producer));
    }
}
