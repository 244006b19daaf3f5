//! A set of records, by their places in the graph.

use std::ops::Range;
use std::sync::Arc;

use blindmesh_seal::saturating_u32;

/// A record's place in the order in which this node took it. Parents come first, but nothing else
/// about the order may reach the state.
pub(crate) type Index = usize;

const BITS: usize = u64::BITS as usize;

/// A set that is "all before some point, but for a few". Histories are nearly linear, so ten thousand records' pasts
/// need not cost a hundred million bits.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub(crate) struct Past {
    /// One past the last record.
    end: Index,
    /// Shared, since the graph is cloned at every change.
    gaps: Option<Arc<Gaps>>,
}

/// Whichever is smaller: four bytes for each record that is missing, or a bit for each since the first of those.
#[derive(Debug, PartialEq, Eq)]
enum Gaps {
    Missing(Box<[u32]>),
    Words { first: usize, words: Box<[u64]> },
}

impl Past {
    /// The first `count` records.
    pub(crate) fn first(count: usize) -> Self {
        Self { end: count, gaps: None }
    }

    pub(crate) fn contains(&self, index: Index) -> bool {
        self.word(index / BITS) >> (index % BITS) & 1 == 1
    }

    pub(crate) fn len(&self) -> usize {
        match self.gaps.as_deref() {
            None => self.end,
            Some(Gaps::Missing(missing)) => self.end - missing.len(),
            Some(Gaps::Words { first, words }) => first * BITS + ones_in(words),
        }
    }

    pub(crate) fn insert(&mut self, index: Index) {
        let (place, bit) = (index / BITS, 1 << (index % BITS));
        let words = self.full_words()..self.words().max(place + 1);
        *self = Self::of(words, |at| self.word(at) | if at == place { bit } else { 0 });
    }

    pub(crate) fn extend(&mut self, other: &Self) {
        let words = self.full_words().max(other.full_words())..self.words().max(other.words());
        *self = Self::of(words, |at| self.word(at) | other.word(at));
    }

    /// Keeps only what `other` holds too.
    pub(crate) fn intersect(&mut self, other: &Self) {
        let words = self.full_words().min(other.full_words())..self.words().min(other.words());
        *self = Self::of(words, |at| self.word(at) & other.word(at));
    }

    /// Drops what `other` holds.
    pub(crate) fn subtract(&mut self, other: &Self) {
        *self = Self::of(0..self.words(), |at| self.word(at) & !other.word(at));
    }

    pub(crate) fn includes(&self, other: &Self) -> bool {
        (self.full_words()..other.words()).all(|at| other.word(at) & !self.word(at) == 0)
    }

    pub(crate) fn overlaps(&self, other: &Self) -> bool {
        (0..self.words().min(other.words())).any(|at| self.word(at) & other.word(at) != 0)
    }

    /// The set that has these words, and all that come before them.
    fn of(places: Range<usize>, word: impl Fn(usize) -> u64) -> Self {
        let first = places.clone().find(|&at| word(at) != u64::MAX).unwrap_or(places.end);
        let last = (first..places.end).rfind(|&at| word(at) != 0);
        let Some(last) = last else { return Self::first(first * BITS) };
        let end = (last + 1) * BITS - word(last).leading_zeros() as usize;
        let words: Box<[u64]> = (first..=last).map(word).collect();
        let gaps = match end - first * BITS - ones_in(&words) {
            0 => return Self::first(end),
            count if count < 2 * words.len() => {
                let gapped = (first..).zip(&words).filter(|(_, word)| **word != u64::MAX);
                let missing = gapped.flat_map(|(at, word)| {
                    (at * BITS..end.min((at + 1) * BITS)).filter(move |it| word >> (it % BITS) & 1 == 0)
                });
                Gaps::Missing(Vec::from_iter(missing.map(saturating_u32))[..].into())
            }
            _ => Gaps::Words { first, words },
        };
        Self { end, gaps: Some(gaps.into()) }
    }

    fn words(&self) -> usize {
        self.end.div_ceil(BITS)
    }

    fn full_words(&self) -> usize {
        match self.gaps.as_deref() {
            None => self.end / BITS,
            Some(Gaps::Missing(missing)) => missing[0] as usize / BITS,
            Some(Gaps::Words { first, .. }) => *first,
        }
    }

    fn word(&self, at: usize) -> u64 {
        let whole = match self.end.saturating_sub(at * BITS) {
            BITS.. => u64::MAX,
            bits => (1 << bits) - 1,
        };
        match self.gaps.as_deref() {
            None => whole,
            Some(Gaps::Missing(missing)) => {
                let here = missing[missing.partition_point(|&it| (it as usize) < at * BITS)..].iter();
                let here = here.map(|&it| it as usize).take_while(|it| it / BITS == at);
                here.fold(whole, |word, index| word & !(1 << (index % BITS)))
            }
            Some(Gaps::Words { first, words }) => {
                at.checked_sub(*first).and_then(|at| words.get(at)).copied().unwrap_or(whole)
            }
        }
    }
}

fn ones_in(words: &[u64]) -> usize {
    words.iter().map(|word| word.count_ones() as usize).sum()
}

impl FromIterator<Index> for Past {
    fn from_iter<T: IntoIterator<Item = Index>>(indexes: T) -> Self {
        let mut words = Vec::<u64>::new();
        for index in indexes {
            words.resize(words.len().max(index / BITS + 1), 0);
            words[index / BITS] |= 1 << (index % BITS);
        }
        Self::of(0..words.len(), |at| words[at])
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;

    fn sets() -> impl Strategy<Value = BTreeSet<Index>> {
        let few = |most| prop::collection::vec(0..300usize, 0..most);
        (0..300usize, few(4), prop_oneof![few(2), few(20)]).prop_map(|(prefix, missing, rest)| {
            (0..prefix).filter(|it| !missing.contains(it)).chain(rest).collect()
        })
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
        fn a_difference_is_the_same_set_however_it_is_built(a in sets(), b in sets()) {
            let mut left = past(&a);
            left.subtract(&past(&b));
            prop_assert_eq!(BTreeSet::from_iter((0..400).filter(|&index| left.contains(index))), &a - &b);
            prop_assert_eq!(&left, &past(&(&a - &b)));
            prop_assert_eq!(left, Past::from_iter(&a - &b));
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
