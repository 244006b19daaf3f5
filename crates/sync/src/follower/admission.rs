//! Whether a member may make us keep more, and what that costs it.

use blindmesh_roster::Role;
use blindmesh_seal::{Batch, MachineId, ObjectId};
use blindmesh_store::{Run, Shelf};

use super::Follower;
use super::WRITES;
use super::forks::{is_next_behind, is_proved_trusted};
use super::suspect::{counts_as_suspect, is_fork};
use crate::cx::Cx;
use crate::wire::Lane;

/// What storing a batch will cost its producer. It is worked out beforehand, since storing changes the
/// runs that it is judged by, and [paid](Follower::pay) only if the batch is stored, and was not before.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Cost {
    allowance_bytes: u64,
    suspect_bytes: u64,
}

impl Follower {
    /// `None` if the batch is beyond what its producer may make us keep.
    pub fn admit(
        &mut self,
        cx: &Cx,
        batch: &Batch,
        is_carried: bool,
        announced: impl Fn() -> Vec<Run>,
    ) -> Option<Cost> {
        let is_trusted = is_proved_trusted(cx, batch);
        if !is_trusted && self.fork_limits.forks_endlessly(cx, batch) {
            return None;
        }
        let mut cost = Cost::default();
        if cx.store.contains(Shelf::Listed, &batch.reference()) {
            return Some(cost);
        }
        let size = batch.body_bytes() + batch.bytes().len() as u64;
        if !is_trusted && counts_as_suspect(cx, &self.claims, batch) {
            if !self.suspects.admits(cx, &self.claims, batch) {
                return None;
            }
            cost.suspect_bytes = size;
        }
        if cx.role != Role::Archive {
            return Some(cost);
        }
        // What was replicated is always taken, or it could not be repaired. History is free. What is new
        // is charged all the same, or a producer could spend its allowance at each archive in turn.
        let was_replicated = || self.claims.was_replicated(cx, batch);
        // Its keepers have charged for what we only repair.
        let is_repair = self.share.is_repairing(cx, batch.producer(), batch.first());
        if self.claims.is_history(cx, batch) || (is_repair || !self.is_caught_up) && was_replicated() {
            return Some(cost);
        }
        let fits = self.allowances.fits(cx, batch.producer(), size)
            || is_carried && self.allowances.fits_if_carried(cx, batch.producer(), size);
        // An announcement outlasts the claims of holders that have lost their disks.
        let is_announced = || {
            if is_fork(cx, batch) {
                is_next_behind(cx, announced(), batch)
            } else {
                announced().iter().any(|run| run.positions().contains(&(batch.end() - 1)))
            }
        };
        if !(fits || was_replicated() || is_announced()) {
            // A machine that is out keeps nothing for later, so its cap bounds it instead.
            let is_out = cx.roster.member(batch.producer()).is_none();
            if is_trusted || is_out && !self.suspects.is_capped(cx, batch.producer()) {
                return Some(Cost { suspect_bytes: size, ..cost });
            }
            self.allowances.note_declined(batch.producer(), size);
            return None;
        }
        Some(Cost { allowance_bytes: size, ..cost })
    }

    /// A batch that was admitted at this cost has been stored.
    pub fn pay(&mut self, producer: MachineId, cost: Cost) {
        self.allowances.charge(producer, cost.allowance_bytes);
        if cost.suspect_bytes > 0 {
            self.suspects.count(producer, cost.suspect_bytes);
        }
    }

    /// Whether a producer's allowance has room for a large object, which with the others that it is sending has this `size`.
    ///
    /// In the bulk lane it may be mending what was charged long ago, so there it need only fit an unused allowance.
    /// Its idle spools give way if need be. They cannot count against it, since any archive may have
    /// put them there in its name.
    pub fn make_room_for_upload(
        &mut self,
        cx: &mut Cx,
        producer: MachineId,
        lane: Lane,
        id: ObjectId,
        size: u64,
    ) -> bool {
        let may_be_repair = lane == Lane::Bulk && size <= self.allowances.most_at_once(cx, producer);
        if !may_be_repair && !self.allowances.has_room_for(cx, producer, size) {
            return false;
        }
        let mut others = cx.store.spools();
        others.retain(|&(owner, other, _)| owner == producer && other != id);
        let total = others.iter().fold(size, |sum, &(.., len)| sum.saturating_add(len));
        if !self.allowances.fits(cx, producer, total) {
            for (_, other, _) in others {
                // One that stays is only wasted room, and makes way for later ones.
                cx.store.writable(WRITES).discard_spool(producer, other).ok();
            }
        }
        true
    }

    /// Charges for the notes that an analyst sends. False if they are beyond its allowance.
    pub fn admits_notes(&mut self, cx: &Cx, analyst: MachineId, bytes: u64) -> bool {
        let has_room = self.allowances.has_room_for(cx, analyst, bytes);
        if has_room {
            self.allowances.charge(analyst, bytes);
        }
        has_room
    }

    /// Charges for a capsule that has been stored, and was not before.
    pub fn pay_for_capsule(&mut self, producer: MachineId, bytes: u64) {
        self.allowances.charge(producer, bytes);
    }
}
