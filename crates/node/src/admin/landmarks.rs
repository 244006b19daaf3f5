//! Naming some batches inside each trusted run, besides its last.
//!
//! Trust is found by walking back from a batch that a record names. A machine that lacks that batch, which may never
//! have been replicated, would take all the history before it for suspect. A landmark trusts nothing more: it is only
//! another place from which to start.

use std::collections::BTreeSet;

use blindmesh_roster::limits::{MAX_TIPS, MAX_TIPS_OF_ALL};
use blindmesh_roster::{Tip, Trust};
use blindmesh_seal::{BatchRef, MachineId};
use blindmesh_store::{Run, Shelf};
use blindmesh_sync::limits::COPIES;

use super::Admin;

/// How many of a run's last batches are each named, if it is seen to be replicated to its end, and if not.
const LAST_BATCHES: usize = 4;
const LAST_BATCHES_IN_DOUBT: usize = 64;

/// Before those, each landmark is this many times as far from the end as the last.
const SPACING: u64 = 4;

impl Admin {
    /// Adds as many as one record has room for.
    pub(super) fn add_landmarks(&self, trusted: &mut [Trust]) {
        let share = (MAX_TIPS_OF_ALL / trusted.len().max(1)).min(MAX_TIPS);
        for Trust { machine, tips: listed } in trusted {
            let mut tips = listed.to_vec();
            let room = share.saturating_sub(tips.len()) / tips.len().max(1);
            for tip in tips.clone().into_iter().filter(|_| room > 0) {
                let mut named = BTreeSet::from([tip.id]);
                let new = self.landmarks(*machine, tip).into_iter().filter(|batch| named.insert(batch.id));
                tips.extend(new.take(room).map(|batch| Tip {
                    start: tip.start,
                    end: batch.end(),
                    id: batch.id,
                }));
            }
            *listed = tips.into();
        }
    }

    /// The most useful first: where each archive's copy ends, then the last batches, and then ever earlier ones.
    fn landmarks(&self, producer: MachineId, Tip { start, end, id }: Tip) -> Vec<BatchRef> {
        let run = Run { start, end, base: None, tip: id };
        // What cannot be read is not named, and the tip itself always is.
        let before = |end: u64, count| {
            let found =
                self.store.look(|it| it.chain(Shelf::Listed, producer, &run, start..end, true, count));
            Vec::from_iter(found.into_iter().flatten().map(|(batch, _)| batch))
        };
        let claims = self.claims_of(producer);
        let ends: BTreeSet<_> =
            claims.iter().map(|claim| claim.end).filter(|at| (start + 1..end).contains(at)).collect();
        let is_replicated =
            claims.iter().filter(|claim| claim.positions().contains(&(end - 1))).count() >= COPIES;
        let last = before(end, 1 + if is_replicated { LAST_BATCHES } else { LAST_BATCHES_IN_DOUBT });
        let nearest = last.last().map(|batch| end - batch.first);
        let distances = std::iter::successors(nearest, |distance| distance.checked_mul(SPACING));
        let earlier = distances.take_while(|&distance| distance < end - start).map(|distance| end - distance);

        let mut landmarks: Vec<_> =
            ends.into_iter().rev().take(MAX_TIPS).flat_map(|at| before(at, 1)).collect();
        landmarks.extend(last.iter().copied().chain(earlier.flat_map(|at| before(at, 1))));
        landmarks
    }
}
