//! The order that a chain of batches proves across the stretches that an excerpt lacks.
//!
//! Within an era, each batch comes after the one that it names. So each that is read comes after all that are read before
//! it on its chain, whatever lives lie between them. But a thief can sign honest objects again in any order, so a suspect
//! batch proves nothing, and the laptop's own catalog, which knows nothing of trust, goes by capsules alone.

use std::collections::BTreeMap;

use blindmesh_seal::{BatchId, Dot, EraId};

use crate::catalog::Arrival;

/// The dots of the first and last objects of each batch that is read, by its chain, its era and its first ordinal.
#[derive(Default)]
pub(super) struct Chains(BTreeMap<(BatchId, EraId, u64), [Dot; 2]>);

impl Chains {
    /// Takes in the trusted batches of one stretch, in order. Returns the objects that now follow each other among those that
    /// are read, the earlier first, where the catalog cannot see that.
    pub fn take_in<'a>(
        &mut self,
        chain: BatchId,
        arrivals: impl Iterator<Item = &'a Arrival>,
    ) -> Vec<[Dot; 2]> {
        let entry = |it: &Arrival| {
            let (era, (life, link)) = it.era.zip(it.link)?;
            let dots = [1, it.batch.count].map(|count| Dot { life, end: link + count, is_heard: false });
            Some(((chain, era.id, it.ordinals().start), dots))
        };
        let (entries, mut pairs) = (Vec::from_iter(arrivals.filter_map(entry)), Vec::new());
        if let Some((&(key @ (_, era, _), [first, _]), &((_, last_era, ordinal), [_, last]))) =
            entries.first().zip(entries.last())
        {
            pairs
                .extend(self.0.range((chain, era, 0)..key).next_back().map(|(_, before)| [before[1], first]));
            pairs.extend(self.first_from(chain, last_era, ordinal).map(|next| [last, next]));
        }
        self.0.extend(entries);
        pairs.retain(|[earlier, later]| earlier.life != later.life);
        pairs
    }

    /// The first object that is read of a chain's era, from an ordinal on.
    pub fn first_from(&self, chain: BatchId, era: EraId, ordinal: u64) -> Option<Dot> {
        self.0.range((chain, era, ordinal)..=(chain, era, u64::MAX)).next().map(|(_, dots)| dots[0])
    }
}
