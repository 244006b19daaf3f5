//! Counting each object's copies on the disks of archives that need not hold everything.

use super::{Case, Promise, Witness};
use crate::harness::Role;
use crate::workload::Name;

const COPIES: usize = 3;
/// Repairs stop here once a tenth of the archives, and at least three, have been removed together.
const BRAKED_COPIES: usize = 4;
/// More than a disk takes for an object beyond its payload, even if it has a batch and a capsule to itself.
const MOST_OVERHEAD_BYTES: u64 = 4096;

impl Case<'_> {
    pub(super) fn has_rooms(&self) -> bool {
        self.of(Role::Archive).any(|archive| archive.node.room_bytes().is_some())
    }

    /// Each object is on three members, and on each that is meant to hold everything. It is on as many archives as were asked
    /// for, less any that were destroyed and not removed: the others wait for those for longer than a run lasts.
    pub(super) fn check_shares(&self) {
        if !self.has_rooms() {
            return;
        }
        let (survivors, custodies) = (self.record.survivors(), Vec::from_iter(self.record.custodies()));
        let disk_of = |archive: &Witness| Some(&custodies[archive.name.number].looks().last()?.holdings);
        let members =
            Vec::from_iter(self.members(Role::Archive).map(|it| (it, self.is_ample(it), disk_of(it))));
        let fewest = self.fewest_copies();
        for (gateway, save) in &survivors {
            let mut copies = 0;
            for (archive, is_ample, disk) in &members {
                let keeps_everything =
                    archive.node.room_bytes().is_none() || self.copies.is_none() && *is_ample;
                if disk.is_some_and(|disk| disk.contains(&save.id)) {
                    copies += 1;
                } else if keeps_everything {
                    self.findings.broken(Promise::Converges, format!("{} lacks {}", archive.name, save.id));
                }
            }
            if copies < fewest {
                let how = format!(
                    "{} of {} is on {copies} archives, and not {fewest}",
                    save.id,
                    Name::gateway(*gateway)
                );
                self.findings.broken(Promise::Converges, how);
            }
        }
        self.findings.count(
            Promise::Converges,
            "objects whose copies were counted on the disks",
            survivors.len(),
        );
    }

    fn fewest_copies(&self) -> usize {
        let count =
            |is_meant: &dyn Fn(&Witness) -> bool| self.of(Role::Archive).filter(|it| is_meant(it)).count();
        let is_braked = count(&|it| it.is_removed) >= count(&|_| true).div_ceil(10).max(COPIES);
        let asked = self.copies.unwrap_or(COPIES).min(if is_braked { BRAKED_COPIES } else { usize::MAX });
        let awaited = count(&|it| !it.is_member && !it.is_removed);
        let possible = asked.saturating_sub(awaited).min(count(&|it| it.is_member && self.is_ample(it)));
        possible.max(COPIES).min(count(&|it| it.is_member))
    }

    /// Whether an archive has room for all that the run saves.
    fn is_ample(&self, archive: &Witness) -> bool {
        let objects = self.dataset.new_objects().end;
        let copy_bytes = self.dataset.payload(0..objects) + objects as u64 * MOST_OVERHEAD_BYTES;
        archive.node.room_bytes().is_none_or(|room| room >= 2 * copy_bytes)
    }
}
