//! The ids of the envelopes that spread, which two peers compare in [`parts`].

use std::collections::BTreeSet;
use std::ops::Bound;

use blindmesh_seal::NoteId;

use crate::limits::{IDS_PER_MESSAGE, PARTS_OF_ENVELOPES};
use crate::parts::{self, part_of};
use crate::wire::{Digest, PartDigest};

#[derive(Default)]
pub(super) struct Spreading {
    ids: BTreeSet<NoteId>,
    digest: Option<Digest>,
}

impl Spreading {
    /// Puts an id in the set, or takes it out.
    pub fn set(&mut self, id: NoteId, is_in: bool) {
        let has_changed = if is_in { self.ids.insert(id) } else { self.ids.remove(&id) };
        self.digest.take_if(|_| has_changed);
    }

    pub fn digest(&mut self) -> Digest {
        let joined = || Vec::from_iter(self.ids.iter().flat_map(|id| *id.as_bytes()));
        *self.digest.get_or_insert_with(|| blake3::derive_key("blindmesh 5 envelopes", &joined()).into())
    }

    /// There are so many that they take as much room as the ids of one part.
    pub fn part_digests(&self) -> Vec<PartDigest> {
        self.digests((2 * self.ids.len()).isqrt().clamp(1, PARTS_OF_ENVELOPES))
    }

    /// The next ids in the parts that differ from a peer's, as many as fit a message.
    pub fn unlike(&self, theirs: &[PartDigest], after: Option<NoteId>) -> Vec<NoteId> {
        let ours = self.digests(theirs.len().max(1));
        let differs = |part| ours.get(part) != theirs.get(part);
        let next = self.ids.range((after.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded));
        next.filter(|id| differs(part_of(id.as_bytes(), ours.len()))).take(IDS_PER_MESSAGE).copied().collect()
    }

    fn digests(&self, count: usize) -> Vec<PartDigest> {
        let ids = self.ids.iter().map(|id| (part_of(id.as_bytes(), count), id.as_bytes()));
        parts::digests("blindmesh 5 part of the envelopes", count, ids)
    }

    #[cfg(test)]
    pub fn contains(&self, id: &NoteId) -> bool {
        self.ids.contains(id)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn id(number: u32) -> NoteId {
        NoteId::from_bytes(blake3::hash(&number.to_le_bytes()).into())
    }

    fn set(numbers: impl Iterator<Item = u32>) -> Spreading {
        let mut set = Spreading::default();
        numbers.for_each(|number| set.set(id(number), true));
        set
    }

    /// What `ours` lacks, and how many bytes it took to find out.
    fn pull(mut ours: Spreading, theirs: &Spreading) -> (BTreeSet<NoteId>, usize) {
        let (mut lacking, mut bytes, mut after) = (BTreeSet::new(), 0, None);
        loop {
            let digests = ours.part_digests();
            let ids = theirs.unlike(&digests, after);
            bytes += minicbor::to_vec((&digests, &ids)).unwrap().len();
            lacking.extend(ids.iter().filter(|id| !ours.contains(id)));
            ids.iter().for_each(|&id| ours.set(id, true));
            let Some(&last) = ids.get(IDS_PER_MESSAGE - 1) else { return (lacking, bytes) };
            after = Some(last);
        }
    }

    #[test]
    fn a_pull_finds_exactly_what_is_lacking() {
        for (ours, theirs) in [(0..0, 0..5_000), (0..40, 30..50), (100..5_000, 0..4_000), (0..5_000, 0..3)] {
            let lacking = theirs.clone().filter(|number| !ours.contains(number)).map(id).collect();
            assert_eq!(pull(set(ours), &set(theirs)).0, lacking);
        }
    }

    #[test]
    fn one_new_note_costs_the_digests_and_one_part() {
        let (lacking, bytes) = pull(set(1..24_000), &set(0..24_000));
        assert_eq!(lacking, [id(0)].into());
        assert!(bytes < 8 << 10, "{bytes} bytes");
    }

    #[test]
    fn the_digest_depends_on_the_set_and_not_on_its_history() {
        let mut changed = set(0..2_000);
        let before = changed.digest();
        (40..2_000).for_each(|number| changed.set(id(number), false));
        assert_eq!(changed.digest(), set((0..40).rev()).digest());
        assert_ne!(changed.digest(), before);
    }
}
