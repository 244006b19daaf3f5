//! From a range of an object's plaintext to the slices of its payload that hold it, and back again.
//!
//! A slice is what one query fetches. Slices end where chunks do, so that no chunk is fetched twice. A
//! packed object's blocks end anywhere, so a [`Joiner`] puts them together again as the slices arrive.

use std::ops::Range;

use blindmesh_pack::{BadPacking, Block, Layout};
use blindmesh_seal::object::CHUNK_BYTES;
use blindmesh_seal::saturating_usize;
use bytes::{Bytes, BytesMut};

/// The most whole chunks that fit in one query, with their tags and the header.
const SLICE_BYTES: u64 = 3 * CHUNK_BYTES as u64;
/// A read is planned this much at a time, which needs no more of the index than one query fetches.
const PLANNED_BYTES: u64 = 1 << 29;

/// How an object's plaintext lies in its payload.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Shape(Option<Layout>);

/// A range of a payload, and what to make of it.
pub(crate) struct Slice {
    pub payload: Range<u64>,
    /// If the object is packed: the blocks that end in this slice, and the plaintext that is wanted.
    packed: Option<(Vec<Block>, Range<u64>)>,
    /// Whether it is the first of its plan, and so goes on from no other.
    is_first: bool,
}

/// Cuts a range into those that can be planned at once.
pub(crate) fn plannable(range: Range<u64>) -> impl Iterator<Item = Range<u64>> {
    cut(range, PLANNED_BYTES, PLANNED_BYTES)
}

impl Slice {
    /// Those of a range of plaintext that is not packed, ending at each multiple of `step`.
    pub fn of_plaintext(range: Range<u64>, step: u64) -> Vec<Self> {
        cut(range, step, step).map(|payload| Self { payload, packed: None, is_first: true }).collect()
    }
}

impl Shape {
    /// `packed` is as the label has it.
    pub fn new(packed: Option<u64>, payload_len: u64) -> Result<Self, BadPacking> {
        packed.map(|size| Layout::new(size, payload_len)).transpose().map(Self)
    }

    /// The part of the payload that [`Shape::slices`] needs. It is often empty.
    pub fn index_range(self, range: &Range<u64>) -> Range<u64> {
        self.0.map_or(0..0, |layout| layout.index_range(range))
    }

    pub fn slices(self, range: Range<u64>, index: &[u8]) -> Result<Vec<Slice>, BadPacking> {
        let slices = |payload| cut(payload, CHUNK_BYTES as u64, SLICE_BYTES);
        let Some(layout) = self.0 else {
            return Ok(slices(range)
                .map(|payload| Slice { payload, packed: None, is_first: true })
                .collect());
        };
        let blocks = layout.blocks(&range, index)?;
        let all = blocks.first().zip(blocks.last()).map_or(0..0, |(a, z)| a.payload.start..z.payload.end);
        let mut blocks = blocks.into_iter().peekable();
        let slice = |payload: Range<u64>| {
            let ending = std::iter::from_fn(|| blocks.next_if(|block| block.payload.end <= payload.end));
            Slice {
                packed: Some((ending.collect(), range.clone())),
                is_first: payload.start == all.start,
                payload,
            }
        };
        Ok(slices(all.clone()).map(slice).collect())
    }
}

/// Cuts `range` every `step` bytes, counting from a multiple of `unit`.
pub(crate) fn cut(range: Range<u64>, unit: u64, step: u64) -> impl Iterator<Item = Range<u64>> {
    let first = if range.is_empty() { range.end } else { range.start - range.start % unit };
    (first..range.end)
        .step_by(saturating_usize(step))
        .map(move |at| at.max(range.start)..range.end.min(at + step))
}

/// Takes slices in order, and holds the start of a block until its end has come.
#[derive(Default)]
pub(crate) struct Joiner(BytesMut);

/// Plaintext, or all that is needed to make some.
pub(crate) enum Portion {
    Plain(Bytes),
    Packed { block: Block, bytes: Bytes, wanted: Range<u64> },
}

impl Joiner {
    /// `bytes` are the slice's range of the payload. If the slice before it was left out, its first block is garbage.
    pub fn push(&mut self, slice: Slice, bytes: Bytes) -> Vec<Portion> {
        let Some((blocks, wanted)) = slice.packed else { return vec![Portion::Plain(bytes)] };
        if slice.is_first {
            self.0.clear();
        }
        self.0.extend_from_slice(&bytes);
        let portion = |block: Block| {
            let len = saturating_usize(block.payload.end - block.payload.start).min(self.0.len());
            let bytes = self.0.split_to(len).freeze();
            Portion::Packed { block, bytes, wanted: wanted.clone() }
        };
        blocks.into_iter().map(portion).collect()
    }
}

impl Portion {
    /// Takes a few milliseconds for rows, and about twenty for pictures.
    pub fn into_plaintext(self) -> Result<Bytes, BadPacking> {
        match self {
            Self::Plain(bytes) => Ok(bytes),
            Self::Packed { block, bytes, wanted } => {
                let Range { start, end } = block.plaintext;
                let within = |at: u64| saturating_usize(at.clamp(start, end) - start);
                Ok(Bytes::from(block.unpack(&bytes)?).slice(within(wanted.start)..within(wanted.end)))
            }
        }
    }
}
