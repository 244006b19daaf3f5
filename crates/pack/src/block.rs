//! One block of plaintext, packed alone by whichever method makes it smallest.

use crate::columns::picture::{Finder, Pictures};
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
const RECORDS: u8 = 3;
const STEIM: u8 = 4;
const PICTURES: u8 = 5;

/// How hard to try. Reading back costs about the same either way.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Effort {
    /// A fast level of zstd, which keeps up with a disk.
    Quick,
    /// Columns, and zstd at its best: a few megabytes a second, which keeps up with any radio.
    /// It frees all its memory after each block, since a gateway has little, and may be stolen running.
    Thorough,
}

/// Is shown each block of an object in turn, and says how to pack it. That is quick, and the packing can be done anywhere.
pub struct Planner {
    effort: Effort,
    pictures: Finder,
    picture_bytes: u64,
}

/// How to pack one block.
pub struct Plan {
    effort: Effort,
    pictures: Pictures,
    is_sparse: bool,
}

impl Planner {
    /// Begins an object.
    pub fn new(effort: Effort) -> Self {
        Self { effort, pictures: Finder::default(), picture_bytes: 0 }
    }

    /// How much of the object so far it has found to be pictures.
    pub fn picture_bytes(&self) -> u64 {
        self.picture_bytes
    }

    /// `None` if the next block is not worth trying.
    pub fn plan(&mut self, block: &[u8]) -> Option<Plan> {
        let pictures =
            if self.effort == Effort::Thorough { self.pictures.find(block) } else { Pictures::default() };
        self.picture_bytes += pictures.len_bytes() as u64;
        let is_sparse = looks_packable(block);
        (is_sparse || !pictures.is_empty()).then_some(Plan { effort: self.effort, pictures, is_sparse })
    }
}

impl Plan {
    /// How hard it will try.
    pub fn effort(&self) -> Effort {
        self.effort
    }

    /// Packs the block that it was made for, unless that would not shrink it. What this returns has been unpacked and compared.
    pub fn pack(&self, block: &[u8]) -> Option<Vec<u8>> {
        if self.pictures.is_empty() {
            return pack_block(block, self.effort);
        }
        let pictures = by(PICTURES, columns::picture::pack(block, &self.pictures));
        let is_mostly_other = self.is_sparse && self.pictures.len_bytes() < block.len() / 2;
        let other = is_mostly_other.then(|| pack_block(block, self.effort)).flatten();
        // A flat picture repeats itself, and so may one that is there twice.
        let repeats = by(ZSTD, zstd::compress(block, QUICK_LEVEL));
        let best = smallest(block, [pictures, other, repeats]);
        zstd::forget();
        best
    }
}

/// This looks at a few kilobytes, so that bytes that are dense already cost next to nothing.
fn looks_packable(block: &[u8]) -> bool {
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
    pairs > random_pairs + samples / 4 || columns::steim::has_records(block)
}

fn pack_block(block: &[u8], effort: Effort) -> Option<Vec<u8>> {
    if effort == Effort::Quick {
        return smallest(block, [by(ZSTD, zstd::compress(block, QUICK_LEVEL))]);
    }
    let as_records = || by(RECORDS, is_binary(block).then(|| columns::records::pack(block)).flatten());
    let best = match by(STEIM, columns::steim::pack(block)) {
        Some(samples) => smallest(block, [Some(samples), by(ZSTD, zstd::compress(block, QUICK_LEVEL))]),
        None => beside_zstd(block, [as_records(), by(COLUMNS, columns::pack(block))]),
    };
    zstd::forget();
    best
}

/// Packs what is left of a block once its samples have been taken out.
pub(crate) fn pack_remainder(bytes: Vec<u8>) -> Vec<u8> {
    beside_zstd(&bytes, [by(RECORDS, columns::records::pack(&bytes))]).unwrap_or(bytes)
}

pub(crate) fn unpack_remainder(packed: &[u8], len: usize) -> Result<Vec<u8>> {
    require(packed.len() == len || !matches!(packed, [STEIM | PICTURES, ..]))?;
    unpack_block(packed, len)
}

/// Text has hardly any of the bytes before the tab.
fn is_binary(block: &[u8]) -> bool {
    block.iter().filter(|&&byte| byte < b'\t').count() > block.len() / 100
}

fn by(method: u8, body: Option<Vec<u8>>) -> Option<Vec<u8>> {
    body.map(|body| [vec![method], body].concat())
}

/// The others have freed their memory by the time that zstd takes its own.
fn beside_zstd<const N: usize>(block: &[u8], others: [Option<Vec<u8>>; N]) -> Option<Vec<u8>> {
    let quick = zstd::compress(block, QUICK_LEVEL).map_or(block.len(), |bytes| bytes.len());
    // The best level takes a hundred times as long as the quick one, and seldom saves a third of it.
    let is_out_of_reach = others.iter().flatten().any(|packed| 3 * packed.len() < 2 * quick);
    let best = if is_out_of_reach { None } else { by(ZSTD, zstd::compress(block, zstd::BEST_LEVEL)) };
    smallest(block, [best].into_iter().chain(others))
}

fn smallest(block: &[u8], candidates: impl IntoIterator<Item = Option<Vec<u8>>>) -> Option<Vec<u8>> {
    let mut candidates = Vec::from_iter(candidates.into_iter().flatten());
    candidates.sort_by_key(Vec::len);
    candidates.retain(|packed| packed.len() + MIN_SAVING_BYTES <= block.len());
    candidates.into_iter().find(|packed| gives_back(packed, block))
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
        [RECORDS, body @ ..] => columns::records::unpack(body, len)?,
        [STEIM, body @ ..] => columns::steim::unpack(body, len)?,
        [PICTURES, body @ ..] => columns::picture::unpack(body, len)?,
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
