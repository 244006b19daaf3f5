//! One block of plaintext, packed alone by whichever method makes it smallest.

use crate::{BadPacking, Result, columns, require, zstd};

/// The plaintext in each block but an object's last.
pub const BLOCK_BYTES: usize = 128 * 1024;

/// No method shrinks less plaintext than this by more than it costs to say so.
const MIN_BYTES: usize = 48;
/// A block is packed only if that saves this many bytes: its entry in the index, or its size in the label.
const MIN_SAVING_BYTES: usize = 9;
const QUICK_LEVEL: i32 = 3;

const ZSTD: u8 = 1;
const COLUMNS: u8 = 2;

/// How hard to try. Reading back costs about the same either way.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Effort {
    /// A fast level of zstd, which keeps up with a disk.
    Quick,
    /// Columns, and zstd at its best: a few megabytes a second, which keeps up with any radio.
    /// It frees all its memory after each block, since a gateway has little, and may be stolen running.
    Thorough,
}

/// Whether [`pack_block`] is worth calling. This looks at a few hundred bytes, so that photographs and
/// other bytes that are dense already cost next to nothing.
pub fn looks_packable(block: &[u8]) -> bool {
    if block.len() < MIN_BYTES {
        return false;
    }
    let samples = (block.len() / 32).clamp(MIN_BYTES, 512);
    let (mut counts, mut pairs) = ([0u16; 256], 0);
    // A step that is odd is less likely to meet the same byte of each record.
    for &byte in block.iter().step_by((block.len() / samples - 1) | 1).take(samples) {
        pairs += usize::from(counts[usize::from(byte)]);
        counts[usize::from(byte)] += 1;
    }
    // Of random bytes, one pair in 256 is equal.
    let random_pairs = samples * samples / 2 / 256;
    pairs > random_pairs + samples / 4
}

/// Packs a block, unless that would not shrink it. What this returns has been unpacked and compared.
pub fn pack_block(block: &[u8], effort: Effort) -> Option<Vec<u8>> {
    // Columns come first, and have freed their memory by the time that zstd takes its own.
    let (columns, level) = match effort {
        Effort::Quick => (None, QUICK_LEVEL),
        Effort::Thorough => (columns::pack(block), zstd::BEST_LEVEL),
    };
    let mut candidates = [(ZSTD, zstd::compress(block, level)), (COLUMNS, columns)]
        .map(|(method, body)| Some([&[method], &body?[..]].concat()));
    candidates.sort_by_key(|packed| packed.as_ref().map(Vec::len));
    let saves_enough = |packed: &Vec<u8>| packed.len() + MIN_SAVING_BYTES <= block.len();
    let best = candidates.into_iter().flatten().filter(saves_enough).find(|packed| gives_back(packed, block));
    if effort == Effort::Thorough {
        zstd::forget();
    }
    best
}

fn gives_back(packed: &[u8], block: &[u8]) -> bool {
    let is_faithful = unpack_block(packed, block.len()).is_ok_and(|unpacked| unpacked == block);
    debug_assert!(is_faithful, "method {} does not give back what it was given", packed[0]);
    is_faithful
}

/// Unpacks a block that has `len` bytes of plaintext. Time and memory are bounded by [`BLOCK_BYTES`],
/// whatever `packed` holds.
pub fn unpack_block(packed: &[u8], len: usize) -> Result<Vec<u8>> {
    require(packed.len() <= len && len <= BLOCK_BYTES)?;
    let block = match packed {
        _ if packed.len() == len => packed.to_vec(),
        [ZSTD, body @ ..] => zstd::decompress(body, len)?,
        [COLUMNS, body @ ..] => columns::unpack(body, len)?,
        _ => return Err(BadPacking),
    };
    require(block.len() == len)?;
    Ok(block)
}

/// For fuzzing: makes of any bytes a block of columns that is likely to unpack, to whatever length.
#[doc(hidden)]
pub fn wild_block(bytes: &[u8]) -> Vec<u8> {
    [vec![COLUMNS], columns::fuzz::wild(bytes)].concat()
}
