//! A set of records, by their places in the graph.

use std::array;
use std::sync::{Arc, LazyLock};

use blindmesh_seal::saturating_u32;

/// A record's place in the order in which this node took it. Parents come first, but nothing else
/// about the order may reach the state.
pub(crate) type Index = usize;

const BITS: usize = u64::BITS as usize;
const WORDS: usize = 32;

type Block = [u64; WORDS];

static EMPTY: LazyLock<Arc<Block>> = LazyLock::new(|| Arc::new([0; WORDS]));
static FULL: LazyLock<Arc<Block>> = LazyLock::new(|| Arc::new([u64::MAX; WORDS]));

/// A bit for each record. A set shares all that it can with those that it was made from, so a record's past takes memory
/// only where it differs from its parent's, whatever else the graph holds and in whatever order that came.
#[derive(Debug, Clone, Default)]
pub(crate) struct Past {
    /// The last word is kept apart, since a record's past differs from its parent's only there, as a rule.
    last_word: u64,
    last: u32,
    /// How many records the earlier words have.
    earlier_len: u32,
    earlier: Option<Arc<Blocks>>,
}

/// They have no bit from the last word on.
#[derive(Debug)]
struct Blocks(Box<[Arc<Block>]>);

impl Past {
    /// The first `count` records.
    pub(crate) fn first(count: usize) -> Self {
        Self::of(count / BITS, (1 << (count % BITS)) - 1, |_| **FULL, &[])
    }

    pub(crate) fn contains(&self, index: Index) -> bool {
        self.word(index / BITS) >> (index % BITS) & 1 == 1
    }

    pub(crate) fn len(&self) -> usize {
        (self.earlier_len + self.last_word.count_ones()) as usize
    }

    pub(crate) fn insert(&mut self, index: Index) {
        let (last, last_word) = (saturating_u32(index / BITS), 1 << (index % BITS));
        if last == self.last {
            self.last_word |= last_word;
        } else {
            self.extend(&Self { last_word, last, ..Self::default() });
        }
    }

    pub(crate) fn extend(&mut self, other: &Self) {
        if self.len() == 0 {
            self.clone_from(other);
        } else {
            self.combine(other, |ours, theirs| ours | theirs);
        }
    }

    /// Keeps only what `other` holds too.
    pub(crate) fn intersect(&mut self, other: &Self) {
        if !other.includes(self) {
            self.combine(other, |ours, theirs| ours & theirs);
        }
    }

    /// Drops what `other` holds.
    pub(crate) fn subtract(&mut self, other: &Self) {
        self.combine(other, |ours, theirs| ours & !theirs);
    }

    pub(crate) fn includes(&self, other: &Self) -> bool {
        (0..=other.last as usize / WORDS).all(|at| {
            let pairs = other.block(at).into_iter().zip(self.block(at));
            pairs.fold(0, |lacking, (theirs, ours)| lacking | theirs & !ours) == 0
        })
    }

    pub(crate) fn overlaps(&self, other: &Self) -> bool {
        (0..=self.last.min(other.last) as usize).any(|at| self.word(at) & other.word(at) != 0)
    }

    fn combine(&mut self, other: &Self, rule: impl Fn(u64, u64) -> u64) {
        let last = self.last.max(other.last) as usize;
        let block = |at| {
            let (ours, theirs) = (self.block(at), other.block(at));
            array::from_fn(|word| rule(ours[word], theirs[word]))
        };
        *self = Self::of(last, rule(self.word(last), other.word(last)), block, &[self, other]);
    }

    /// The set that has these blocks up to its last word. It shares with the first of `sources` that it can.
    fn of(last: usize, last_word: u64, block: impl Fn(usize) -> Block, sources: &[&Self]) -> Self {
        let sources = || sources.iter().filter_map(|it| it.earlier.as_ref());
        let shared = |at| {
            let mut block = block(at);
            block[(last - at * WORDS).min(WORDS)..].fill(0);
            let mut known = sources().filter_map(|it| it.0.get(at)).chain([&*FULL, &*EMPTY]);
            known.find(|it| ***it == block).cloned().unwrap_or_else(|| block.into())
        };
        let blocks: Box<[Arc<Block>]> = (0..last.div_ceil(WORDS)).map(shared).collect();
        let earlier_len = blocks.iter().flat_map(|block| block.iter()).map(|word| word.count_ones()).sum();
        let earlier = (earlier_len > 0)
            .then(|| sources().find(|it| it.0 == blocks).cloned().unwrap_or_else(|| Blocks(blocks).into()));
        Self { last_word, last: saturating_u32(last), earlier_len, earlier }
    }

    fn stored(&self, at: usize) -> Option<&Block> {
        Some(self.earlier.as_ref()?.0.get(at)?)
    }

    fn block(&self, at: usize) -> Block {
        let (mut block, last) = (self.stored(at).copied().unwrap_or_default(), self.last as usize);
        if last / WORDS == at {
            block[last % WORDS] = self.last_word;
        }
        block
    }

    fn word(&self, at: usize) -> u64 {
        if at == self.last as usize {
            return self.last_word;
        }
        self.stored(at / WORDS).map_or(0, |block| block[at % WORDS])
    }
}

impl FromIterator<Index> for Past {
    fn from_iter<T: IntoIterator<Item = Index>>(indexes: T) -> Self {
        let (mut blocks, mut last) = (vec![Block::default()], 0);
        for index in indexes {
            let word = index / BITS;
            last = last.max(word);
            blocks.resize(last / WORDS + 1, Block::default());
            blocks[word / WORDS][word % WORDS] |= 1 << (index % BITS);
        }
        Self::of(last, blocks[last / WORDS][last % WORDS], |at| blocks[at], &[])
    }
}

#[cfg(test)]
impl Past {
    /// What these take between them, beyond their own size.
    pub(crate) fn heap_bytes<'a>(all: impl Iterator<Item = &'a Self>) -> usize {
        let mut parts = std::collections::BTreeMap::new();
        for blocks in all.filter_map(|it| it.earlier.as_ref()) {
            parts.insert(Arc::as_ptr(blocks).addr(), size_of::<Blocks>() + size_of_val(&*blocks.0));
            parts.extend(blocks.0.iter().map(|block| (Arc::as_ptr(block).addr(), size_of::<Block>())));
        }
        parts.values().map(|bytes| bytes + 2 * size_of::<usize>()).sum()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;

    const MOST: usize = 4_200;

    fn sets() -> impl Strategy<Value = BTreeSet<Index>> {
        let index = || prop_oneof![0..300usize, 2_000..2_200usize, 0..MOST];
        let few = |most| prop::collection::vec(index(), 0..most);
        (index(), few(4), prop_oneof![few(2), few(20)]).prop_map(|(prefix, missing, rest)| {
            (0..prefix).filter(|it| !missing.contains(it)).chain(rest).collect()
        })
    }

    fn past(set: &BTreeSet<Index>) -> Past {
        let prefix = (0..).take_while(|it| set.contains(it)).count() / 2;
        let (mut past, (early, late)) =
            (Past::first(prefix), (set.range(prefix..).take(70), set.range(prefix..).skip(70)));
        late.chain(Vec::from_iter(early).into_iter().rev()).for_each(|&index| past.insert(index));
        past
    }

    fn held(past: &Past) -> BTreeSet<Index> {
        let held = BTreeSet::from_iter((0..MOST + 100).filter(|&index| past.contains(index)));
        assert_eq!(past.len(), held.len());
        held
    }

    /// Each record has seen the whole layer before it, and nothing of the other flood.
    #[test]
    fn two_floods_take_little_memory_in_any_order_of_arrival() {
        const RECORDS: usize = 24_000;
        for (turn, width) in [(1, 1), (1, 4), (100, 2), (RECORDS / 2, 1), (RECORDS / 2, 4)] {
            let (mut pasts, mut layers) = (Vec::<Past>::new(), [Vec::<Index>::new(), Vec::new()]);
            for index in 0..RECORDS {
                let (flood, mut past) = (&mut layers[index / turn % 2], Past::default());
                let end = flood.len() - flood.len() % width;
                for &parent in &flood[end.saturating_sub(width)..end] {
                    past.extend(&pasts[parent]);
                    past.insert(parent);
                }
                assert_eq!(past.len(), end);
                flood.push(index);
                pasts.push(past);
            }
            let bytes = Past::heap_bytes(pasts.iter());
            println!("{turn} by turns, in layers of {width}: {bytes}");
            assert!(bytes < 64 * RECORDS, "{bytes}");
        }
    }

    proptest! {
        #[test]
        fn a_union_holds_exactly_what_either_side_held(a in sets(), b in sets()) {
            let mut union = past(&a);
            union.extend(&past(&b));
            prop_assert_eq!(held(&union), &a | &b);
        }

        #[test]
        fn a_difference_is_the_same_set_however_it_is_built(a in sets(), b in sets()) {
            let mut left = past(&a);
            left.subtract(&past(&b));
            for built in [left, past(&(&a - &b)), Past::from_iter(&a - &b)] {
                prop_assert_eq!(held(&built), &a - &b);
                prop_assert!(built.includes(&past(&(&a - &b))) && past(&a).includes(&built));
            }
        }

        #[test]
        fn an_intersection_holds_exactly_what_both_sides_held(a in sets(), b in sets()) {
            let mut both = past(&a);
            prop_assert_eq!(both.overlaps(&past(&b)), !a.is_disjoint(&b));
            prop_assert_eq!(both.includes(&past(&b)), a.is_superset(&b));
            both.intersect(&past(&b));
            prop_assert_eq!(held(&both), &a & &b);
        }
    }
}
