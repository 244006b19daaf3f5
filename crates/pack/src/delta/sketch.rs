//! What is remembered of a file: two hashes of each block.

use super::hash::{LEAST_BLOCK_BYTES, join_strong, join_weak, strong_hash, weak_hash};
use crate::{BadPacking, Result, require};

/// With this many, the blocks double in length. That happens first at 64 MiB.
const MAX_BLOCKS: usize = if cfg!(test) { 1 << 9 } else { 1 << 17 };
/// Blocks double only up to this, so a file's first 32 GiB are remembered.
const MAX_BLOCK_BYTES: usize = 256 << 10;

/// A block's weak hash, and then its strong one.
type Entry = [u8; 12];

/// The hashes of a file's blocks. A guess at any block can be checked against it, so it is as secret as the file.
#[derive(Clone)]
pub struct Sketch {
    pub(super) seed: u64,
    pub(super) block_bytes: usize,
    entries: Vec<u8>,
}

/// Makes a [`Sketch`] as the file passes.
pub struct Sketcher {
    sketch: Sketch,
    unfinished: Vec<u8>,
}

impl Sketch {
    /// Takes back what [`into_bytes`](Self::into_bytes) gave.
    pub fn from_bytes(seed: u64, mut entries: Vec<u8>) -> Result<Self> {
        let block_bytes =
            entries.pop().and_then(|power| 1usize.checked_shl(power.into())).ok_or(BadPacking)?;
        require((LEAST_BLOCK_BYTES..=MAX_BLOCK_BYTES).contains(&block_bytes))?;
        let sketch = Self { seed, block_bytes, entries };
        require(sketch.blocks().len() <= MAX_BLOCKS)?;
        Ok(sketch)
    }

    /// All of it but the seed.
    pub fn into_bytes(mut self) -> Vec<u8> {
        self.entries.reserve_exact(1);
        self.entries.push(self.block_bytes.ilog2().to_le_bytes()[0]);
        self.entries
    }

    pub(super) fn blocks(&self) -> &[Entry] {
        self.entries.as_chunks().0
    }
}

impl Sketcher {
    /// `seed` is a secret, so that nobody who writes to the file can choose two blocks that hash alike.
    pub fn new(seed: u64) -> Self {
        let sketch = Sketch { seed, block_bytes: LEAST_BLOCK_BYTES, entries: Vec::new() };
        Self { sketch, unfinished: Vec::new() }
    }

    /// Takes the next bytes.
    pub fn update(&mut self, mut bytes: &[u8]) {
        while let Some(rest_of_block) = bytes.split_off(..self.sketch.block_bytes - self.unfinished.len()) {
            if self.unfinished.is_empty() {
                self.add(rest_of_block);
            } else {
                let block = [&std::mem::take(&mut self.unfinished), rest_of_block].concat();
                self.add(&block);
            }
        }
        self.unfinished.extend_from_slice(bytes);
    }

    /// The memory that it takes.
    pub fn footprint_bytes(&self) -> usize {
        self.sketch.entries.capacity() + self.unfinished.capacity()
    }

    /// A last block that is short is left out.
    pub fn finish(self) -> Sketch {
        self.sketch
    }

    fn add(&mut self, block: &[u8]) {
        let sketch = &mut self.sketch;
        if sketch.blocks().len() < MAX_BLOCKS {
            sketch.entries.extend(entry(weak_hash(block), strong_hash(block, sketch.seed)));
        }
        if sketch.blocks().len() == MAX_BLOCKS && sketch.block_bytes < MAX_BLOCK_BYTES {
            let blocks = sketch.entries.as_chunks_mut().0;
            for index in 0..MAX_BLOCKS / 2 {
                let (first, second) = (&blocks[2 * index], &blocks[2 * index + 1]);
                blocks[index] = entry(
                    join_weak(weak_of(first), weak_of(second), sketch.block_bytes),
                    join_strong(strong_of(first), strong_of(second), sketch.seed),
                );
            }
            sketch.entries.truncate(sketch.entries.len() / 2);
            sketch.block_bytes *= 2;
        }
    }
}

fn entry(weak: u32, strong: u64) -> Entry {
    let mut entry = [0; _];
    entry[..4].copy_from_slice(&weak.to_le_bytes());
    entry[4..].copy_from_slice(&strong.to_le_bytes());
    entry
}

pub(super) fn weak_of(&[a, b, c, d, ..]: &Entry) -> u32 {
    u32::from_le_bytes([a, b, c, d])
}

pub(super) fn strong_of(&[_, _, _, _, strong @ ..]: &Entry) -> u64 {
    u64::from_le_bytes(strong)
}
