//! Counting an object once when two batches have it. A twin is as safe as its safer batch.

use std::collections::BTreeSet;
use std::ops::Range;

use blindmesh_seal::{MachineId, ObjectId};
use blindmesh_store::{Run, Shelf};

use super::census::Stretch;
use crate::Engine;
use crate::limits::COPIES;

/// How many batches one census reads for one producer. Beyond that it reports too many objects below
/// three, and never too few.
const BATCHES: usize = 64;

impl Engine {
    /// Shares out a producer's twins among the stretches of its runs, leaving the safest first.
    ///
    /// Among safe stretches it hardly matters which has them. Below three it does, since a twin taken
    /// off the wrong stretch would hide a loss, so there the ids are compared.
    pub(super) fn mark_twins(&mut self, producer: MachineId, listed: &mut [(Run, Stretch)]) {
        let positions: u64 = listed.iter().map(|(_, stretch)| stretch.len()).sum();
        let mut twins = positions.saturating_sub(self.store.objects(Shelf::Listed, producer));
        listed.sort_by_key(|(_, stretch)| std::cmp::Reverse(stretch.copies));
        let mut batches = BATCHES;
        for index in (0..listed.len()).rev() {
            let (safer, [(run, stretch), ..]) = listed.split_at_mut(index) else { continue };
            stretch.twins = match stretch.copies {
                _ if twins == 0 => return,
                COPIES.. => twins.min(stretch.len()),
                _ => twins.min(self.shared_objects(producer, run, stretch, safer, &mut batches)),
            };
            twins -= stretch.twins;
        }
    }

    fn shared_objects(
        &mut self,
        producer: MachineId,
        run: &Run,
        stretch: &Stretch,
        others: &[(Run, Stretch)],
        batches: &mut usize,
    ) -> u64 {
        let mut shared = BTreeSet::new();
        for (other_run, other) in others {
            let both = stretch.positions.start.max(other.positions.start)
                ..stretch.positions.end.min(other.positions.end);
            if !both.is_empty() {
                let ours = self.objects_at(producer, run, &both, batches);
                shared.extend(
                    ours.intersection(&self.objects_at(producer, other_run, &both, batches)).copied(),
                );
            }
        }
        shared.len() as u64
    }

    fn objects_at(
        &mut self,
        producer: MachineId,
        run: &Run,
        positions: &Range<u64>,
        batches: &mut usize,
    ) -> BTreeSet<(u64, ObjectId)> {
        let mut objects = BTreeSet::new();
        let Some(most) = batches.checked_sub(1).map(|left| left / 2 + 1) else { return objects };
        let found = self
            .store
            .chain(Shelf::Listed, producer, run, positions.clone(), false, most)
            .unwrap_or_default();
        *batches = batches.saturating_sub(found.len());
        for batch in found.iter().filter_map(|(batch, _)| self.store.batch(batch).ok()) {
            let items = (batch.first()..).zip(batch.items().map(|item| item.id));
            objects.extend(items.filter(|(position, _)| positions.contains(position)));
        }
        objects
    }
}
