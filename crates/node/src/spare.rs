//! A few large blocks that a gateway uses again.
//!
//! It has the system take back each large block, so that none stays as a hole in its heap. But a fresh one costs a page
//! fault for each 4 KiB, and a gateway that is sending takes several for each batch. See journal/gateway-processor.md.

use std::alloc::Layout;
use std::ops::RangeInclusive;

use parking_lot::Mutex;

/// Those that batches and reads of a log take. The smallest is the least that the system takes back.
const SIZES: RangeInclusive<usize> = (64 << 10)..=(1 << 20);
const MAX_BLOCKS: usize = 8;
const MAX_BYTES: usize = 2 << 20;

/// A freed block of bytes, by its exposed address.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Block {
    pub address: usize,
    pub layout: Layout,
}

/// It is used inside the allocator, so it never allocates, and never waits for its lock.
pub struct Spares(Mutex<[Option<Block>; MAX_BLOCKS]>);

fn is_served(layout: Layout) -> bool {
    SIZES.contains(&layout.size()) && layout.align() == 1
}

impl Spares {
    pub const fn new() -> Self {
        Self(Mutex::new([None; MAX_BLOCKS]))
    }

    /// Passes to `release` what it does not keep: this block, or those that have waited longest.
    pub fn keep(&self, block: Block, mut release: impl FnMut(Block)) {
        let Some(mut places) = is_served(block.layout).then(|| self.0.try_lock()).flatten() else {
            return release(block);
        };
        let newest_first = std::iter::once(block).chain(std::mem::take(&mut *places).into_iter().flatten());
        let mut bytes = 0;
        for (index, block) in newest_first.enumerate() {
            bytes += block.layout.size();
            match places.get_mut(index) {
                Some(place) if bytes <= MAX_BYTES => *place = Some(block),
                _ => release(block),
            }
        }
    }

    /// The block that is nearest in size, if one is within a factor of two. It has the same alignment.
    pub fn take_like(&self, layout: Layout) -> Option<Block> {
        let mut places = is_served(layout).then(|| self.0.try_lock())??;
        let distance = |place: &Option<Block>| {
            let size = place.as_ref()?.layout.size();
            Some(size.abs_diff(layout.size())).filter(|&distance| distance < size.min(layout.size()))
        };
        places
            .iter_mut()
            .filter(|place| distance(place).is_some())
            .min_by_key(|place| distance(place))?
            .take()
    }

    pub fn take_all(&self) -> impl Iterator<Item = Block> {
        self.0
            .try_lock()
            .map(|mut places| std::mem::take(&mut *places))
            .unwrap_or_default()
            .into_iter()
            .flatten()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn block(address: usize, kib: usize) -> Block {
        Block { address, layout: Layout::array::<u8>(kib << 10).unwrap() }
    }

    #[test]
    fn a_block_is_given_out_once_and_only_for_a_like_size() {
        let spares = Spares::new();
        [block(1, 64), block(2, 256), block(3, 400)].into_iter().for_each(|it| spares.keep(it, drop));
        let taken = [300, 300, 300].map(|kib| spares.take_like(block(0, kib).layout));
        assert_eq!(taken, [Some(block(2, 256)), Some(block(3, 400)), None]);
        assert_eq!(spares.take_like(Layout::array::<u64>(8 << 10).unwrap()), None);
        assert_eq!(Vec::from_iter(spares.take_all()), [block(1, 64)]);
    }

    #[test]
    fn the_oldest_are_released_beyond_the_bounds() {
        for (kib, most) in [(63, 0), (64, MAX_BLOCKS), (1024, 2), (1025, 0)] {
            let spares = Spares::new();
            let mut released = Vec::new();
            (0..20).for_each(|address| spares.keep(block(address, kib), |it| released.push(it.address)));
            assert_eq!(released, Vec::from_iter(0..20 - most));
            assert_eq!(spares.take_all().count(), most);
        }
    }
}
