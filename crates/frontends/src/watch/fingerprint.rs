//! Recognising a file by how it begins, without reading a year of it again at every append.

use std::io::{self, Read};

use blindmesh_seal::{leaving_no_plaintext, saturating_usize};
use minicbor::{Decode, Encode};

use super::source::Source;

const BLOCK_BYTES: u64 = 64 << 10;

/// A secret of the machine's. Without it, whoever opened one label could guess at the file's earlier rows.
pub type DigestKey = [u8; 32];

/// A hash of a file's first `len` bytes, chained block by block so that it can be extended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Fingerprint {
    #[n(0)]
    pub len: u64,
    /// The chain up to [`Fingerprint::anchor`].
    #[cbor(n(1), with = "minicbor::bytes")]
    at_anchor: [u8; 32],
    #[cbor(n(2), with = "minicbor::bytes")]
    at_end: [u8; 32],
}

impl Fingerprint {
    /// That of no bytes, which every file matches.
    pub const EMPTY: Self = Self { len: 0, at_anchor: [0; 32], at_end: [0; 32] };

    /// Whether the file still has the last block or two that this covers.
    pub fn matches_end(&self, file: &Source) -> io::Result<bool> {
        Ok(self.extend(file, self.len)? == Some(*self))
    }

    /// Whether the file still has every byte that this covers.
    pub fn matches_all(&self, file: &Source) -> io::Result<bool> {
        Ok(self.matches_end(file)? && Self::EMPTY.extend(file, self.len)? == Some(*self))
    }

    /// The same, if its last bytes were these in the place of the file's.
    pub fn matches_all_but(&self, last: &[u8], file: &Source) -> io::Result<bool> {
        let Some(own) = self.len.checked_sub(last.len() as u64) else { return Ok(false) };
        for from in [*self, Self::EMPTY] {
            let mut walk = Walk::new(from, self.len);
            while !walk.is_done() {
                let (start, end) = (walk.offset, walk.offset + walk.next_size());
                let mut block = file.read(start, own.clamp(start, end) - start)?;
                block.extend(
                    &last[saturating_usize(start.saturating_sub(own))
                        ..saturating_usize(end.saturating_sub(own))],
                );
                if walk.take_in(block).is_none() {
                    return Ok(false);
                }
            }
            if walk.reached != *self {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// The fingerprint of the first `len` bytes, or `None` if the file does not go on from this one.
    pub fn extend(&self, file: &Source, len: u64) -> io::Result<Option<Self>> {
        let mut walk = Walk::new(*self, len);
        while !walk.is_done() {
            if walk.next(file)?.is_none() {
                return Ok(None);
            }
        }
        Ok(Some(walk.reached))
    }

    /// That of the first `len` bytes of a stream, if it has so many.
    pub fn of_stream(mut stream: impl Read, len: u64) -> io::Result<Option<Self>> {
        let mut walk = Walk::new(Self::EMPTY, len);
        while !walk.is_done() {
            let mut block = Vec::new();
            stream.by_ref().take(walk.next_size()).read_to_end(&mut block)?;
            if walk.take_in(block).is_none() {
                return Ok(None);
            }
        }
        Ok(Some(walk.reached))
    }

    /// What a part's label says of these bytes.
    pub fn digest(&self, key: &DigestKey) -> u64 {
        let hash = blake3::keyed_hash(key, &self.at_end);
        u64::from_le_bytes(std::array::from_fn(|index| hash.as_bytes()[index]))
    }

    /// Whether one that was read from a disk leaves room to be added to.
    pub fn is_possible(&self) -> bool {
        i64::try_from(self.len).is_ok()
    }

    /// One that no file matches, and that confirms no guess.
    pub fn blank(len: u64) -> Self {
        Self { len, ..Self::EMPTY }
    }

    pub fn is_blank(&self) -> bool {
        self.len > 0 && *self == Self::blank(self.len)
    }

    /// A block boundary that is at least a block before the end, where there is one.
    fn anchor(&self) -> u64 {
        self.len.saturating_sub(BLOCK_BYTES) / BLOCK_BYTES * BLOCK_BYTES
    }
}

/// Reads on from a fingerprint, first checking its end. The bytes given out are the bytes hashed.
pub struct Walk {
    from: Fingerprint,
    offset: u64,
    /// The fingerprint of what has been read, once [`Walk::is_done`].
    pub reached: Fingerprint,
}

impl Walk {
    /// A walk that ends at `len`.
    pub fn new(from: Fingerprint, len: u64) -> Self {
        let reached = Fingerprint { len: len.max(from.len), at_end: from.at_anchor, ..from };
        Self { from, offset: from.anchor(), reached }
    }

    pub fn is_done(&self) -> bool {
        self.offset == self.reached.len
    }

    /// What the next block has that is new, or `None` if the file is too short or has been rewritten.
    pub fn next(&mut self, file: &Source) -> io::Result<Option<Vec<u8>>> {
        Ok(self.take_in(file.read(self.offset, self.next_size())?))
    }

    fn next_size(&self) -> u64 {
        BLOCK_BYTES.min(self.reached.len - self.offset)
    }

    fn take_in(&mut self, mut block: Vec<u8>) -> Option<Vec<u8>> {
        if block.len() as u64 != self.next_size() {
            return None;
        }
        let chain = self.reached.at_end;
        let link = |bytes: &[u8]| leaving_no_plaintext(|| *blake3::keyed_hash(&chain, bytes).as_bytes());
        let known = self.from.len.saturating_sub(self.offset);
        if (1..=block.len() as u64).contains(&known)
            && link(&block[..saturating_usize(known)]) != self.from.at_end
        {
            return None;
        }
        if self.offset == self.reached.anchor() {
            self.reached.at_anchor = chain;
        }
        self.reached.at_end = link(&block);
        self.offset += block.len() as u64;
        block.drain(..block.len().min(saturating_usize(known)));
        Some(block)
    }
}
