//! Room on the disk: dropping copies for a budget or for new saves, and knowing what did not fit.

use blindmesh_seal::{Batch, BatchRef};

use super::Store;
use super::commit::CommitState;
use super::spared::Pressure;
use crate::large::file_bytes;
use crate::log::LogName;
use crate::segment::{large_path, remove_unless_bad, uncommitted_path};
use crate::{Error, Result};

/// A budget is split into this many segments, so that dropping one costs only a part of it.
const SEGMENTS_IN_BUDGET: u64 = 8;
/// Spare copies leave this many reserves free, since a logger may write to the same card.
const RESERVES_BESIDE_SPARES: u64 = 4;
/// Beyond this, a batch that did not fit is forgotten, and so is fetched again.
const MAX_UNFIT_BATCHES: usize = 16_384;

impl Store {
    /// Whether batches are refused for want of room.
    pub fn is_full(&self) -> bool {
        !self.has_room(0)
    }

    /// Whether no write at all is taken, so that those which are queued wait for room.
    pub fn is_out_of_room(&self) -> bool {
        self.owners_disk.free_bytes().is_ok_and(|free| free == 0)
    }

    /// Whether a large object of this size could be taken.
    pub fn has_room_for(&self, object_bytes: u64) -> bool {
        self.is_within_quota(object_bytes) && self.has_room(file_bytes(object_bytes))
    }

    /// Sets the most that batches and keys may take, and says how much they take now. Keys are taken beyond it.
    pub fn set_quota(&mut self, bytes: Option<u64>) -> u64 {
        let used =
            self.stored_bytes() + self.key_logs.extents().values().map(|extent| extent.size).sum::<u64>();
        self.quota_left = bytes.map(|bytes| bytes.saturating_sub(used));
        used
    }

    /// Whether a batch's large object would only replace its rotten file, which the quota has counted already.
    pub fn has_room_to_mend(&self, batch: &BatchRef, object_bytes: u64) -> bool {
        self.rotten_files.contains(batch.id) && self.has_room(file_bytes(object_bytes))
    }

    /// Whether an object of this size may be such a one. An offer names no batch, so this goes by those that were turned away.
    pub fn may_mend(&self, object_bytes: u64) -> bool {
        self.unfit.iter().any(|(batch, &bytes)| bytes == object_bytes && self.has_room_to_mend(batch, bytes))
    }

    /// Whether the quota has more than this left. The store refuses nothing for it, so its owner must ask.
    pub fn is_within_quota(&self, bytes: u64) -> bool {
        self.quota_left.is_none_or(|left| bytes < left)
    }

    /// Whether the quota is used up, or has kept a large object out.
    pub fn has_met_its_quota(&self) -> bool {
        !self.is_within_quota(self.unfit.values().copied().max().unwrap_or(0))
    }

    fn has_room(&self, bytes: u64) -> bool {
        // A disk that cannot say is left to refuse the write itself.
        self.owners_disk
            .free_bytes()
            .map_or(true, |free| free >= self.options.reserve_bytes.saturating_add(bytes))
    }

    /// Remembers a large object that was turned away, if that was for want of room.
    pub fn note_unfit(&mut self, batch: &Batch) {
        if !self.has_room_for(batch.body_bytes()) && self.unfit.len() < MAX_UNFIT_BATCHES {
            self.unfit.insert(batch.reference(), batch.body_bytes());
        }
    }

    /// Those batches, with their objects' sizes, for as long as they would still not fit.
    pub fn unfit(&self) -> impl Iterator<Item = (BatchRef, u64)> {
        self.unfit
            .iter()
            .map(|(&batch, &bytes)| (batch, bytes))
            .filter(|&(batch, bytes)| !self.has_room_for(bytes) && !self.has_room_to_mend(&batch, bytes))
    }

    /// Drops the oldest spare copies, and says whether there were any. The room is there once the queue has been
    /// written out. It is [`Error::Cold`] while a commit runs, since that may be syncing them.
    pub fn drop_spare_copies(&mut self) -> Result<bool> {
        let oldest = self.segments.extents().keys().next().copied();
        match oldest.filter(|_| self.options.is_spare && !self.is_indexing()) {
            None => Ok(false),
            Some(_) if matches!(self.progress.state, CommitState::Running) => Err(Error::Cold),
            Some(_) => match self.least_needed(Pressure::Save)? {
                Some(segment) => self.drop_segment(segment).map(|()| true),
                None => Ok(false),
            },
        }
    }

    /// Whether segments may be missing because they were dropped.
    pub(super) fn drops_segments(&self) -> bool {
        self.options.is_spare || self.options.budget_bytes.is_some()
    }

    /// The most that is to be dropped at once.
    pub(super) fn droppable_bytes(&self) -> u64 {
        let of_budget = self.options.budget_bytes.map_or(u64::MAX, |budget| budget / SEGMENTS_IN_BUDGET);
        if self.options.is_spare { of_budget.min(self.options.reserve_bytes) } else { of_budget }
    }

    /// Drops the oldest segments until the rest fit the budget and, if they are spare, leave enough room.
    pub(super) fn keep_room(&mut self) -> Result<()> {
        // A segment cannot be dropped before it is known which large files are its own.
        if self.is_indexing() {
            return Ok(());
        }
        let spares_limit = self.spares_limit();
        loop {
            let (stored, budget) = (self.stored_bytes(), self.options.budget_bytes.unwrap_or(u64::MAX));
            let of_budget = if stored / 2 > budget { Pressure::TwiceTheBudget } else { Pressure::Budget };
            let mut oldest = if stored > budget { self.least_needed(of_budget)? } else { None };
            if oldest.is_none() && spares_limit.is_some_and(|limit| stored > limit) {
                oldest = self.least_needed(Pressure::LowRoom)?;
            }
            let Some(oldest) = oldest else { break };
            let Some(segment) = (if self.options.keeps_lists { self.next_to_drop()? } else { Some(oldest) })
            else {
                break;
            };
            self.drop_segment(segment)?;
        }
        Ok(())
    }

    /// How much may stay, if spare copies are in the way. It is worked out once, since removals may wait in the queue.
    fn spares_limit(&self) -> Option<u64> {
        if !self.options.is_spare {
            return None;
        }
        let free =
            if self.is_blocking { self.disk.free_bytes().ok() } else { self.queue.measured_free_bytes() };
        let lacking = (RESERVES_BESIDE_SPARES * self.options.reserve_bytes).checked_sub(free?)?;
        Some(self.stored_bytes().saturating_sub(lacking))
    }

    fn drop_segment(&mut self, segment: LogName) -> Result<()> {
        // Large files go first: without their segment, nothing would name them again.
        for row in self.rows_in(segment)?.iter().filter(|row| row.filed.large) {
            self.owners_disk.remove(&uncommitted_path(row.batch.id))?;
            remove_unless_bad(&*self.owners_disk, &large_path(row.batch.id))?;
        }
        self.forget_segment(segment)?;
        if let CommitState::Postponed(commit) = &mut self.progress.state {
            commit.leave_out(segment);
        }
        self.segments.remove(segment)
    }
}
