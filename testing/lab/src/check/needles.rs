//! Looking for millions of 32-byte secrets at every offset of tens of gigabytes.

/// With two bits set for each needle, fewer than one offset in a thousand gets past the filter by chance.
const FILTER_BITS_PER_NEEDLE: usize = 128;

/// What a secret opens.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Secret {
    ObjectKey,
    ChainLink,
    CapsuleSeed,
    OpeningKey,
}

/// A secret, and its kind.
pub type Needle = ([u8; 32], Secret);

/// A set of secrets. They are random, so their first bytes serve as their hash.
pub struct Needles {
    sorted: Vec<Needle>,
    filter: Vec<u64>,
}

impl Needles {
    pub fn new(mut needles: Vec<Needle>) -> Self {
        needles.sort_unstable();
        needles.dedup();
        let mut filter = vec![0; (needles.len() * FILTER_BITS_PER_NEEDLE / 64).next_power_of_two()];
        for (bytes, _) in &needles {
            let (word, bit) = place(bytes, filter.len());
            filter[word] |= bit;
        }
        Self { sorted: needles, filter }
    }

    pub fn len(&self) -> usize {
        self.sorted.len()
    }

    /// Every secret in `haystack`.
    pub fn find<'a>(&'a self, haystack: &'a [u8]) -> impl Iterator<Item = Needle> + 'a {
        let may_be_one = |window: &&[u8; 32]| {
            let (word, bit) = place(window, self.filter.len());
            self.filter[word] & bit == bit
        };
        let look_up = |window: &[u8; 32]| self.sorted.binary_search_by(|(bytes, _)| bytes.cmp(window)).ok();
        haystack.array_windows().filter(may_be_one).filter_map(look_up).map(|index| self.sorted[index])
    }
}

/// A word of the filter, and two bits of it.
fn place(bytes: &[u8; 32], words: usize) -> (usize, u64) {
    let hash = u64::from_le_bytes(std::array::from_fn(|index| bytes[index]));
    ((hash >> 12) as usize & (words - 1), 1 << (hash % 64) | 1 << ((hash >> 6) % 64))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_secret_is_found_at_any_offset_and_a_near_miss_is_not() {
        let secrets: Vec<Needle> = (0..1000).map(|_| (rand::random(), Secret::ObjectKey)).collect();
        let mut near_miss = secrets[1].0;
        near_miss[31] ^= 1;
        let haystack = [&[7; 5][..], &near_miss, &secrets[2].0].concat();
        assert_eq!(Needles::new(secrets.clone()).find(&haystack).collect::<Vec<_>>(), [secrets[2]]);
    }
}
