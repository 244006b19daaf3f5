//! The two hashes of a block: a weak one that slides along a file a byte at a time, and a strong one that confirms it.

use twox_hash::XxHash3_64;

/// The least block. Each larger one is twice the last, and its hashes follow from those of its halves.
pub(super) const LEAST_BLOCK_BYTES: usize = 512;

const WORD_BYTES: usize = 8;
const FACTOR: u32 = 0x9e37_79b5;

/// A polynomial in the words of a block, whose length is a multiple of eight.
pub fn weak_hash(block: &[u8]) -> u32 {
    block.as_chunks().0.iter().fold(0, |hash: u32, word| hash.wrapping_mul(FACTOR).wrapping_add(mix(word)))
}

fn mix(word: &[u8; WORD_BYTES]) -> u32 {
    let word = u64::from_le_bytes(*word);
    ((word ^ word >> 32).wrapping_mul(0xd6e8_feb8_6659_fd93) >> 32) as u32
}

/// What a hash is multiplied by when this many bytes follow.
fn shift_by(bytes: usize) -> u32 {
    FACTOR.wrapping_pow(u32::try_from(bytes / WORD_BYTES).expect("no block is so long"))
}

pub(super) fn join_weak(first: u32, second: u32, half_bytes: usize) -> u32 {
    first.wrapping_mul(shift_by(half_bytes)).wrapping_add(second)
}

pub(super) fn strong_hash(block: &[u8], seed: u64) -> u64 {
    if block.len() <= LEAST_BLOCK_BYTES {
        return XxHash3_64::oneshot_with_seed(seed, block);
    }
    let (first, second) = block.split_at(block.len() / 2);
    join_strong(strong_hash(first, seed), strong_hash(second, seed), seed)
}

pub(super) fn join_strong(first: u64, second: u64, seed: u64) -> u64 {
    XxHash3_64::oneshot_with_seed(seed, [first, second].map(u64::to_le_bytes).as_flattened())
}

/// Gives the [`weak_hash`] of the block at each offset of some bytes, in turn.
pub struct Roller<'a> {
    bytes: &'a [u8],
    block_bytes: usize,
    offset: usize,
    shift: u32,
    /// Of the last eight offsets. Each leads to the one a word later.
    hashes: [u32; WORD_BYTES],
}

impl<'a> Roller<'a> {
    /// `block_bytes` is a multiple of eight.
    pub fn new(bytes: &'a [u8], block_bytes: usize) -> Self {
        Self { bytes, block_bytes, offset: 0, shift: shift_by(block_bytes), hashes: [0; WORD_BYTES] }
    }

    #[inline]
    fn word_at(&self, offset: usize) -> u32 {
        mix(self.bytes[offset..].first_chunk().expect("the word is within a block"))
    }
}

impl Iterator for Roller<'_> {
    type Item = u32;

    #[inline]
    fn next(&mut self) -> Option<u32> {
        let block = self.bytes.get(self.offset..self.offset + self.block_bytes)?;
        let lane = self.offset % WORD_BYTES;
        self.hashes[lane] = match self.offset.checked_sub(WORD_BYTES) {
            None => weak_hash(block),
            Some(before) => {
                let (leaving, entering) = (self.word_at(before), self.word_at(before + self.block_bytes));
                let longer = self.hashes[lane].wrapping_mul(FACTOR).wrapping_add(entering);
                longer.wrapping_sub(leaving.wrapping_mul(self.shift))
            }
        };
        self.offset += 1;
        Some(self.hashes[lane])
    }
}
