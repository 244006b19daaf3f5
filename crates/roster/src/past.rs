//! A set of records, by their places in the graph.

/// A record's place in the order in which this node took it. Parents come first, but nothing else
/// about the order may reach the state.
pub(crate) type Index = usize;

const BITS: usize = u64::BITS as usize;

/// A bit set that stores nothing for its leading ones. Histories are nearly linear, so a record's past
/// is "all before some point, and a few more", and a thousand records need not cost a million bits.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub(crate) struct Past {
    full_words: usize,
    rest: Vec<u64>,
}

impl Past {
    /// The first `count` records.
    pub(crate) fn first(count: usize) -> Self {
        Self { full_words: count / BITS, rest: vec![(1 << (count % BITS)) - 1] }
    }

    pub(crate) fn contains(&self, index: Index) -> bool {
        self.word(index / BITS) >> (index % BITS) & 1 == 1
    }

    pub(crate) fn len(&self) -> usize {
        self.full_words * BITS + self.rest.iter().map(|word| word.count_ones() as usize).sum::<usize>()
    }

    pub(crate) fn insert(&mut self, index: Index) {
        let Some(word) = (index / BITS).checked_sub(self.full_words) else { return };
        self.rest.resize(self.rest.len().max(word + 1), 0);
        self.rest[word] |= 1 << (index % BITS);
        self.compact();
    }

    pub(crate) fn extend(&mut self, other: &Self) {
        let full_words = self.full_words.max(other.full_words);
        let words = self.words().max(other.words());
        self.rest = (full_words..words).map(|at| self.word(at) | other.word(at)).collect();
        self.full_words = full_words;
        self.compact();
    }

    /// Keeps only what `other` holds too.
    pub(crate) fn intersect(&mut self, other: &Self) {
        let full_words = self.full_words.min(other.full_words);
        let words = self.words().min(other.words());
        self.rest = (full_words..words).map(|at| self.word(at) & other.word(at)).collect();
        self.full_words = full_words;
    }

    /// Drops what `other` holds.
    pub(crate) fn subtract(&mut self, other: &Self) {
        self.rest = (0..self.words()).map(|at| self.word(at) & !other.word(at)).collect();
        self.full_words = 0;
    }

    pub(crate) fn includes(&self, other: &Self) -> bool {
        (self.full_words..other.words()).all(|at| other.word(at) & !self.word(at) == 0)
    }

    pub(crate) fn overlaps(&self, other: &Self) -> bool {
        (0..self.words().min(other.words())).any(|at| self.word(at) & other.word(at) != 0)
    }

    fn words(&self) -> usize {
        self.full_words + self.rest.len()
    }

    fn word(&self, at: usize) -> u64 {
        at.checked_sub(self.full_words).map_or(u64::MAX, |at| self.rest.get(at).copied().unwrap_or(0))
    }

    fn compact(&mut self) {
        let full = self.rest.iter().take_while(|&&word| word == u64::MAX).count();
        self.rest.drain(..full);
        self.rest.shrink_to_fit();
        self.full_words += full;
    }
}

impl FromIterator<Index> for Past {
    fn from_iter<T: IntoIterator<Item = Index>>(indexes: T) -> Self {
        let mut past = Self::default();
        indexes.into_iter().for_each(|index| past.insert(index));
        past
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;

    fn sets() -> impl Strategy<Value = BTreeSet<Index>> {
        (0..200usize, prop::collection::vec(0..300usize, 0..20))
            .prop_map(|(prefix, rest)| (0..prefix).chain(rest).collect())
    }

    fn past(set: &BTreeSet<Index>) -> Past {
        let mut past = Past::default();
        set.iter().rev().for_each(|&index| past.insert(index));
        past
    }

    proptest! {
        #[test]
        fn a_union_holds_exactly_what_either_side_held(a in sets(), b in sets()) {
            let mut union = past(&a);
            union.extend(&past(&b));
            let held: BTreeSet<_> = (0..400).filter(|&index| union.contains(index)).collect();
            prop_assert_eq!(union.len(), held.len());
            prop_assert_eq!(held, &a | &b);
        }

        #[test]
        fn an_intersection_holds_exactly_what_both_sides_held(a in sets(), b in sets()) {
            let mut both = past(&a);
            prop_assert_eq!(both.overlaps(&past(&b)), !a.is_disjoint(&b));
            prop_assert_eq!(both.includes(&past(&b)), a.is_superset(&b));
            both.intersect(&past(&b));
            prop_assert_eq!(BTreeSet::from_iter((0..400).filter(|&index| both.contains(index))), &a & &b);
        }
    }
}
