//! Counting an object once when two batches have it. A twin is as safe as its safer batch.

use std::collections::BTreeSet;
use std::ops::Range;

use blindmesh_seal::{LOSS_LOG, MachineId, ObjectId};
use blindmesh_store::{Holdings, Run, Shelf};

use super::Stretch;
use crate::limits::COPIES;

/// How many batches one census reads for one producer. Beyond that it reports too many objects below
/// three, and never too few.
pub(super) const BATCHES: usize = 64;

/// Shares out a producer's twins among the stretches of its runs, leaving the safest first.
///
/// Among safe stretches it hardly matters which has them. Below three it does, since a twin taken
/// off the wrong stretch would hide a loss, so there the ids are compared. That finds none that stands at another position.
pub(super) fn share_out(store: &mut Holdings, producer: MachineId, listed: &mut [(Run, Stretch)]) {
    let positions: u64 = listed.iter().map(|(_, stretch)| stretch.len()).sum();
    let mut twins = positions.saturating_sub(store.objects(Shelf::Listed, producer));
    listed.sort_by_key(|(_, stretch)| std::cmp::Reverse(stretch.copies));
    let mut batches = BATCHES;
    for index in (0..listed.len()).rev() {
        let (safer, [(run, stretch), ..]) = listed.split_at_mut(index) else { continue };
        stretch.twins = match stretch.copies {
            _ if twins == 0 => return,
            COPIES.. => twins.min(stretch.len()),
            _ => twins.min(shared_objects(store, producer, run, stretch, safer, &mut batches)),
        };
        twins -= stretch.twins;
    }
    take_off_the_safest(listed.iter_mut().map(|(_, stretch)| stretch), twins);
}

/// For twins whose places are not known. Each such object then counts once, and with its fewer copies.
pub(super) fn take_off_the_safest<'a>(stretches: impl Iterator<Item = &'a mut Stretch>, mut twins: u64) {
    if twins == 0 {
        return;
    }
    let mut stretches = Vec::from_iter(stretches.filter(|it| it.positions.start < LOSS_LOG));
    stretches.sort_by_key(|stretch| std::cmp::Reverse(stretch.copies));
    for stretch in stretches {
        let taken = twins.min(stretch.len() - stretch.twins);
        (stretch.twins, twins) = (stretch.twins + taken, twins - taken);
    }
}

fn shared_objects(
    store: &mut Holdings,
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
            let ours = objects_at(store, producer, run, &both, batches);
            shared
                .extend(ours.intersection(&objects_at(store, producer, other_run, &both, batches)).copied());
        }
    }
    shared.len() as u64
}

pub(super) fn objects_at(
    store: &mut Holdings,
    producer: MachineId,
    run: &Run,
    positions: &Range<u64>,
    batches: &mut usize,
) -> BTreeSet<(u64, ObjectId)> {
    let mut objects = BTreeSet::new();
    let Some(most) = batches.checked_sub(1).map(|left| left / 2 + 1) else { return objects };
    // What cannot be read is taken for no twin, which reports too many objects below three, and never too few.
    let found = store.chain(Shelf::Listed, producer, run, positions.clone(), false, most).unwrap_or_default();
    *batches = batches.saturating_sub(found.len());
    for batch in found.iter().filter_map(|(batch, _)| store.batch(batch).ok()) {
        let items = (batch.first()..).zip(batch.items().map(|item| item.id));
        objects.extend(items.filter(|(position, _)| positions.contains(position)));
    }
    objects
}
