//! Proving that some bytes are part of an object, given only its id.
//!
//! BLAKE3 is a tree, so a range and the hashes along its path are proof enough. A large object keeps
//! the upper levels of its tree in an *outboard*: 64 bytes for each 64 KiB, in post-order.

use std::{
    io::{self, Read, Write},
    ops::Range,
};

use bao_tree::{
    BaoTree, BlockSize, ChunkNum, ChunkRanges,
    io::{
        BaoContentItem, EncodeError,
        outboard::PostOrderOutboard,
        sync::{self as bao, DecodeResponseIter},
    },
};
use bytes::Bytes;

use crate::{Error, MAX_OBJECT_BYTES, ObjectId};

/// The unit in which a large object is checked when it is read from disk.
pub const GROUP_BYTES: u64 = GROUP.bytes() as u64;

const GROUP: BlockSize = BlockSize::from_chunk_log(6);

/// Why a holder could not prove a range.
#[derive(Debug, thiserror::Error)]
pub enum ProveError {
    /// The range is empty, or not inside the object.
    #[error("the range is not inside the object")]
    BadRange,
    /// The data or the outboard has rotted, or been cut short.
    #[error("the stored bytes do not match their hash")]
    Damaged,
    /// The disk failed.
    #[error(transparent)]
    Io(io::Error),
}

/// The length of the outboard of an object of this size.
pub fn outboard_len(size: u64) -> u64 {
    tree(size).outboard_size()
}

/// Reads `size` bytes of `data`, writes their outboard as it goes, and returns their hash.
pub fn outboard(data: impl Read, size: u64, out: impl Write) -> io::Result<ObjectId> {
    bao::outboard_post_order(data, tree(size), out).map(|hash| ObjectId::from_bytes(hash.into()))
}

/// Proves `range` of a large object, checking it on the way. `data` and `outboard` each fill a
/// buffer from an offset, as `read_exact_at` does.
pub fn prove(
    id: ObjectId,
    size: u64,
    range: Range<u64>,
    data: impl Fn(u64, &mut [u8]) -> io::Result<()>,
    outboard: impl Fn(u64, &mut [u8]) -> io::Result<()>,
) -> Result<Bytes, ProveError> {
    let chunks = chunks(size, &range).map_err(|_| ProveError::BadRange)?;
    let outboard = PostOrderOutboard { root: (*id.as_bytes()).into(), tree: tree(size), data: At(outboard) };
    let mut proof = Vec::new();
    match bao::encode_ranges_validated(At(data), outboard, &chunks, &mut proof) {
        Ok(()) => Ok(proof.into()),
        Err(EncodeError::Io(error)) if error.kind() != io::ErrorKind::UnexpectedEof => {
            Err(ProveError::Io(error))
        }
        Err(_) => Err(ProveError::Damaged),
    }
}

/// Proves `range` of an object that is in memory, and has no outboard.
pub fn prove_small(id: ObjectId, ciphertext: &[u8], range: Range<u64>) -> Result<Bytes, ProveError> {
    let size = ciphertext.len() as u64;
    let mut hashes = Vec::new();
    outboard(ciphertext, size, &mut hashes).map_err(ProveError::Io)?;
    prove(id, size, range, from_memory(ciphertext), from_memory(&hashes))
}

/// Reads `range` of a large object from its holder's own disk, and returns it only if it is intact.
pub fn read_checked(
    id: ObjectId,
    size: u64,
    range: Range<u64>,
    data: impl Fn(u64, &mut [u8]) -> io::Result<()>,
    outboard: impl Fn(u64, &mut [u8]) -> io::Result<()>,
) -> Result<Bytes, ProveError> {
    let proof = prove(id, size, range.clone(), data, outboard)?;
    check(id, size, range, &proof).map_err(|_| ProveError::Damaged)
}

/// Checks a proof, and returns exactly the bytes of `range`.
pub fn check(id: ObjectId, size: u64, range: Range<u64>, mut proof: &[u8]) -> Result<Bytes, Error> {
    let chunks = chunks(size, &range)?;
    let mut out = Vec::with_capacity(proof.len());
    for item in DecodeResponseIter::new((*id.as_bytes()).into(), tree(size), &mut proof, &chunks) {
        if let BaoContentItem::Leaf(leaf) = item.map_err(|_| Error::BadHash)? {
            let within =
                |offset: u64| offset.saturating_sub(leaf.offset).min(leaf.data.len() as u64) as usize;
            out.extend_from_slice(&leaf.data[within(range.start)..within(range.end)]);
        }
    }
    if proof.is_empty() { Ok(out.into()) } else { Err(Error::TrailingBytes) }
}

/// Reads from memory, in the shape that [`prove`] asks for.
pub fn from_memory(bytes: &[u8]) -> impl Fn(u64, &mut [u8]) -> io::Result<()> {
    move |offset, buffer| bao::ReadAt::read_exact_at(&bytes, offset, buffer)
}

fn tree(size: u64) -> BaoTree {
    BaoTree::new(size, GROUP)
}

fn chunks(size: u64, range: &Range<u64>) -> Result<ChunkRanges, Error> {
    if range.is_empty() || range.end > size || size > MAX_OBJECT_BYTES {
        return Err(Error::OutOfBounds("range"));
    }
    Ok(ChunkRanges::from(ChunkNum::full_chunks(range.start)..ChunkNum::chunks(range.end)))
}

struct At<F>(F);

impl<F: Fn(u64, &mut [u8]) -> io::Result<()>> bao::ReadAt for At<F> {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<usize> {
        self.0(offset, buffer).map(|()| buffer.len())
    }
}
