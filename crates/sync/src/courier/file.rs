//! A courier's file is a sequence of entries, each of which can be found and checked alone.
//!
//! ```text
//! marker (8) | length (4) | payload CRC (4) | header CRC (4) | payload, in CBOR
//! ```
//!
//! A CRC only finds accidents. Whatever matters in an entry is signed, or hashed by what is.

use std::ops::Range;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use minicbor::bytes::ByteVec;
use minicbor::{Decode, Encode};

use super::{Letter, Parcel, Proof};
use crate::limits::{COURIER_ENTRY_BYTES, MAIL_PER_MESSAGE};
use crate::orders::Attachment;
use crate::wire::blob;

/// Its last byte is the format's version.
const MARKER: &[u8; 8] = b"bmcarry\x01";
const HEADER_BYTES: usize = 20;

/// One entry.
#[derive(Clone, Debug, Encode, Decode)]
#[allow(missing_docs, reason = "an entry's comment covers its fields")]
#[allow(clippy::large_enum_variant, reason = "only one is held at a time")]
#[rustfmt::skip]
pub enum Entry {
    #[n(0)] Letter(#[n(0)] Letter),
    /// Part of a large object of this size. Its parcel follows the last part.
    #[n(1)] Piece { #[n(0)] size: u64, #[n(1)] offset: u64, #[cbor(n(2), with = "blob")] bytes: Bytes },
    #[n(2)] Parcel(#[n(0)] Parcel),
    #[n(3)] Proof(#[n(0)] Proof),
    /// The last entry, with how many objects the parcels had.
    #[n(4)] End { #[n(0)] objects: u64 },
    /// Open orders, after the descriptions of their gateways.
    #[n(5)] Mail(#[cbor(n(0), encode_with = "blob::list::encode", decode_with = "blob::list::at_most::<_, MAIL_PER_MESSAGE>")] Vec<Bytes>),
    /// Pieces of the file of some of those.
    #[n(6)] Attached { #[n(0)] file: Attachment, #[n(1)] offset: u64, #[cbor(n(2), with = "blob")] pieces: Bytes },
    /// Signed rollouts and gateways' reports, and the protocol that the exporter speaks.
    #[n(7)] Upgrades { #[n(0)] protocol: u32, #[n(1)] rollouts: Vec<ByteVec>, #[n(2)] reports: Vec<ByteVec> },
    /// Pieces of one of their patches.
    #[n(8)] Patch { #[n(0)] file: Attachment, #[n(1)] offset: u64, #[cbor(n(2), with = "blob")] pieces: Bytes },
}

/// What a [`Scanner`] comes to next.
#[derive(Debug)]
#[allow(clippy::large_enum_variant, reason = "only one is held at a time")]
pub enum Found {
    /// An entry that is as it was written.
    Entry(Entry),
    /// These bytes of the file are not part of one.
    Damage(Range<u64>),
}

/// Finds the entries in a file that it is given a little at a time.
#[derive(Default)]
pub struct Scanner {
    buffer: BytesMut,
    /// Where the buffer begins in the file.
    offset: u64,
    /// Where the last thing found ended.
    found_to: u64,
    is_ended: bool,
}

enum Front {
    Entry(Box<Entry>, usize),
    Incomplete,
    Damaged,
}

impl Entry {
    /// The entry as it is in a file.
    pub fn to_bytes(&self) -> Vec<u8> {
        let payload = minicbor::to_vec(self).expect("a Vec takes any write");
        let mut bytes = MARKER.to_vec();
        bytes.put_u32_le(payload.len().try_into().expect("an entry is at most a few megabytes"));
        bytes.put_u32_le(crc32fast::hash(&payload));
        bytes.put_u32_le(crc32fast::hash(&bytes));
        bytes.extend(payload);
        bytes
    }
}

impl Scanner {
    /// Takes the file's next bytes. Drain [`scan`](Self::scan) before giving more.
    pub fn push(&mut self, bytes: &[u8]) {
        self.buffer.extend_from_slice(bytes);
    }

    /// There are no more.
    pub fn end(&mut self) {
        self.is_ended = true;
    }

    /// The next entry or stretch of damage, or `None` if that takes more bytes.
    pub fn scan(&mut self) -> Option<Found> {
        loop {
            match self.front() {
                Front::Entry(..) if self.found_to < self.offset => return self.damage(),
                Front::Entry(entry, length) => {
                    self.skip(length);
                    self.found_to = self.offset;
                    return Some(Found::Entry(*entry));
                }
                Front::Incomplete if !self.is_ended => return None,
                _ if self.buffer.is_empty() => return self.damage(),
                _ => {
                    let next = self.buffer.iter().skip(1).position(|&byte| byte == MARKER[0]);
                    self.skip(next.map_or(self.buffer.len(), |after_first| after_first + 1));
                }
            }
        }
    }

    fn front(&self) -> Front {
        let Some((header, rest)) = self.buffer.split_first_chunk::<HEADER_BYTES>() else {
            return Front::Incomplete;
        };
        let Some(mut fields) = header.strip_prefix(MARKER) else { return Front::Damaged };
        let (length, crc) = (fields.get_u32_le() as usize, fields.get_u32_le());
        if fields.get_u32_le() != crc32fast::hash(&header[..HEADER_BYTES - 4]) || length > COURIER_ENTRY_BYTES
        {
            return Front::Damaged;
        }
        let Some(payload) = rest.get(..length) else { return Front::Incomplete };
        if crc32fast::hash(payload) != crc {
            return Front::Damaged;
        }
        minicbor::decode(payload).map_or(Front::Damaged, |entry| Front::Entry(entry, HEADER_BYTES + length))
    }

    fn skip(&mut self, bytes: usize) {
        self.buffer.advance(bytes);
        self.offset += bytes as u64;
    }

    /// What has been skipped and not yet reported.
    fn damage(&mut self) -> Option<Found> {
        let skipped = self.found_to..self.offset;
        self.found_to = self.offset;
        (!skipped.is_empty()).then_some(Found::Damage(skipped))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn entry(objects: u64) -> Vec<u8> {
        Entry::End { objects }.to_bytes()
    }

    /// Gives the file a byte at a time. Each entry reads as its number, and damage as its length, negated.
    fn scan(file: &[u8]) -> Vec<i64> {
        let (mut scanner, mut found) = (Scanner::default(), Vec::new());
        for byte in file.chunks(1).map(Some).chain([None]) {
            match byte {
                Some(byte) => scanner.push(byte),
                None => scanner.end(),
            }
            found.extend(std::iter::from_fn(|| scanner.scan()).map(|found| match found {
                Found::Entry(Entry::End { objects }) => objects as i64,
                Found::Entry(other) => panic!("{other:?} was never written"),
                Found::Damage(bytes) => bytes.start as i64 - bytes.end as i64,
            }));
        }
        found
    }

    #[test]
    fn any_byte_that_is_changed_or_dropped_costs_only_its_entry() {
        let length = entry(2).len() as i64;
        for at in 0..entry(2).len() {
            let (mut changed, mut dropped) = (entry(2), entry(2));
            changed[at] ^= 0x10;
            dropped.remove(at);
            assert_eq!(scan(&[entry(1), changed, entry(3)].concat()), [1, -length, 3]);
            assert_eq!(scan(&[entry(1), dropped, entry(3)].concat()), [1, 1 - length, 3]);
        }
    }

    #[test]
    fn a_torn_end_is_damage() {
        for kept in 1..entry(2).len() {
            assert_eq!(scan(&[&entry(1), &entry(2)[..kept]].concat()), [1, -(kept as i64)]);
        }
    }

    #[test]
    fn a_long_entry_that_lost_its_payload_hides_nothing_after_it() {
        let long = Entry::Piece { size: 0, offset: 0, bytes: vec![0; 1000].into() }.to_bytes();
        assert_eq!(scan(&[&long[..HEADER_BYTES], &entry(1)].concat()), [-(HEADER_BYTES as i64), 1]);
    }
}
