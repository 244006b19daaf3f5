//! A packed object's payload: its blocks and then, if there are several, where each one ends.

use std::ops::Range;

use crate::{BLOCK_BYTES, BadPacking, Effort, Planner, Result, require, unpack_block};

const BLOCK: u64 = BLOCK_BYTES as u64;
const ENTRY_BYTES: u64 = 8;

/// Notes the blocks of a payload as they are written. It takes 32 kB for each gigabyte.
#[derive(Debug, Default)]
pub struct Index {
    lens: Vec<u32>,
    is_packed: bool,
}

impl Index {
    /// Notes the next block, and returns what goes into the payload for it.
    pub fn add<'a>(&mut self, block: &'a [u8], packed: Option<&'a [u8]>) -> &'a [u8] {
        let bytes = packed.unwrap_or(block);
        self.is_packed |= packed.is_some();
        #[expect(clippy::cast_possible_truncation, reason = "a block has at most `BLOCK_BYTES`")]
        self.lens.push(bytes.len() as u32);
        bytes
    }

    /// What ends the payload; or `None` if no block was packed, so that the payload is the plaintext.
    pub fn finish(self) -> Option<Vec<u8>> {
        let ends = self.lens.iter().scan(0, |end, &len| {
            *end += u64::from(len);
            Some(*end)
        });
        self.is_packed.then(|| ends.take(self.lens.len() - 1).flat_map(u64::to_le_bytes).collect())
    }
}

/// Finds blocks in a packed payload, so that a range can be read without the rest.
#[derive(Clone, Copy, Debug)]
pub struct Layout {
    size: u64,
    /// Where the last block ends, and the index begins.
    index_at: u64,
}

/// Where one block is.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Block {
    /// In the plaintext.
    pub plaintext: Range<u64>,
    /// In the payload. It is never the longer of the two.
    pub payload: Range<u64>,
}

impl Layout {
    /// Of a payload of `payload_len` bytes that unpacks to `size`.
    pub fn new(size: u64, payload_len: u64) -> Result<Self> {
        let entries = size.div_ceil(BLOCK).checked_sub(1).ok_or(BadPacking)?;
        Ok(Self { size, index_at: payload_len.checked_sub(entries * ENTRY_BYTES).ok_or(BadPacking)? })
    }

    /// The part of the payload that [`Layout::blocks`] needs for this range of the plaintext.
    pub fn index_range(&self, plaintext: &Range<u64>) -> Range<u64> {
        let numbers = self.numbers(plaintext);
        let entry_at = |number: u64| self.index_at + number.min(self.count() - 1) * ENTRY_BYTES;
        entry_at(numbers.start.saturating_sub(1))..entry_at(numbers.end)
    }

    /// The blocks that hold a range of the plaintext, given the payload's [`Layout::index_range`].
    pub fn blocks(&self, plaintext: &Range<u64>, index: &[u8]) -> Result<Vec<Block>> {
        require(plaintext.end <= self.size)?;
        let numbers = self.numbers(plaintext);
        let entries = index.as_chunks().0.iter().copied().map(u64::from_le_bytes);
        let mut bounds = (numbers.start == 0).then_some(0).into_iter().chain(entries).chain([self.index_at]);
        let mut start = bounds.next().ok_or(BadPacking)?;
        let block = |number| {
            let plaintext = number * BLOCK..self.size.min((number + 1) * BLOCK);
            let end = bounds.next().ok_or(BadPacking)?;
            require(start < end && end <= self.index_at && end - start <= plaintext.end - plaintext.start)?;
            Ok(Block { plaintext, payload: std::mem::replace(&mut start, end)..end })
        };
        numbers.map(block).collect()
    }

    fn count(&self) -> u64 {
        self.size.div_ceil(BLOCK)
    }

    fn numbers(&self, plaintext: &Range<u64>) -> Range<u64> {
        let end = plaintext.end.min(self.size);
        if plaintext.start < end { plaintext.start / BLOCK..end.div_ceil(BLOCK) } else { 0..0 }
    }
}

impl Block {
    /// Its plaintext, given its bytes of the payload.
    pub fn unpack(&self, packed: &[u8]) -> Result<Vec<u8>> {
        #[expect(clippy::cast_possible_truncation, reason = "a block has at most `BLOCK_BYTES`")]
        unpack_block(packed, (self.plaintext.end - self.plaintext.start) as usize)
    }
}

/// Packs plaintext that is all in memory. `None` means that it is best left as it is.
pub fn pack(plaintext: &[u8], effort: Effort) -> Option<Vec<u8>> {
    let (mut planner, mut index, mut payload) = (Planner::new(effort), Index::default(), Vec::new());
    for block in plaintext.chunks(BLOCK_BYTES) {
        let packed = planner.plan(block).and_then(|plan| plan.pack(block));
        payload.extend_from_slice(index.add(block, packed.as_deref()));
    }
    payload.extend(index.finish()?);
    Some(payload)
}

/// Unpacks a whole payload into memory. The caller must be willing to hold `size` bytes.
pub fn unpack(payload: &[u8], size: u64) -> Result<Vec<u8>> {
    let layout = Layout::new(size, payload.len() as u64)?;
    #[expect(clippy::cast_possible_truncation, reason = "the layout keeps every range within the payload")]
    let at = |range: Range<u64>| &payload[range.start as usize..range.end as usize];
    let mut plaintext = Vec::new();
    for block in layout.blocks(&(0..size), at(layout.index_range(&(0..size))))? {
        plaintext.extend(block.unpack(at(block.payload.clone()))?);
    }
    Ok(plaintext)
}
