//! The lifeline's four messages, which every release speaks. The caller asks, and the archive gives one answer to each.

#![allow(missing_docs, reason = "docs/PROTOCOL.md says what each field is for")]

use blindmesh_seal::RecordId;
use minicbor::bytes::ByteVec;
use minicbor::{Decode, Encode};

use crate::signed::encode;
use crate::{PaperId, Spool};

/// What a caller offers in its TLS handshake.
pub const ALPN: &[u8] = b"lifeline";
/// The longest message.
pub const MOST_BYTES: usize = 2 << 20;
const LENGTH_BYTES: usize = 3;

/// A later release may add fields at the end of any of these, and nothing else.
#[derive(Clone, Debug, Encode, Decode)]
#[rustfmt::skip]
pub enum Message {
    #[n(0)] Running(#[n(0)] Running),
    #[n(1)] Rollouts(#[n(0)] Answer),
    /// Asks for so many pieces. In answer to a `Patch`, it says where the archive's spool ends, and with none that it wants no more.
    #[n(2)] WantPatch { #[n(0)] spool: Spool, #[n(1)] offset: u64, #[n(2)] count: u32 },
    /// In answer to a `WantPatch`, it has no pieces if the archive lacks the whole spool.
    #[n(3)] Patch { #[n(0)] spool: Spool, #[n(1)] offset: u64, #[n(2)] pieces: ByteVec },
}

/// What the caller has, and what it brings.
#[derive(Clone, Debug, Default, Encode, Decode)]
#[rustfmt::skip]
pub struct Running {
    /// Some roster records that it has, each with its whole past. With none, it wants no records.
    #[n(0)] pub known_records: Vec<RecordId>,
    #[n(1)] pub known_rollouts: Vec<PaperId>,
    #[n(2)] pub reports: Vec<ByteVec>,
    #[n(3)] pub rollouts: Vec<ByteVec>,
    /// Asks for the reports that have come since this place.
    #[n(4)] pub reports_after: Option<Place>,
    /// Leaves out those that the archive had from other archives.
    #[n(5)] pub only_first_hand: Option<bool>,
}

/// The archive's answer. If anything in it is new, there may be more, so the caller asks again.
#[derive(Clone, Debug, Default, Encode, Decode)]
#[rustfmt::skip]
pub struct Answer {
    /// The protocol that the archive speaks, if it hears enough others that speak it too.
    #[n(0)] pub protocol: Option<u32>,
    #[n(1)] pub records: Vec<ByteVec>,
    #[n(2)] pub known_rollouts: Vec<PaperId>,
    #[n(3)] pub rollouts: Vec<ByteVec>,
    /// A gateway gets only one of its own that is later than what it brought.
    #[n(4)] pub reports: Vec<ByteVec>,
    #[n(5)] pub place: Option<Place>,
}

/// A number that the archive drew at its start, and how many reports it had taken since.
pub type Place = (u32, u64);

/// A message that is too long, or does not decode.
#[derive(Debug, PartialEq, Eq)]
pub struct Malformed;

impl Message {
    /// Its length in three bytes, big-endian, and then its CBOR.
    pub fn to_frame(&self) -> Vec<u8> {
        let cbor = encode(self);
        [&(cbor.len() as u64).to_be_bytes()[8 - LENGTH_BYTES..], &cbor].concat()
    }

    /// The message at the start of these bytes and its frame's length, if all of it has come.
    pub fn from_frame(bytes: &[u8], most_bytes: usize) -> Result<Option<(Self, usize)>, Malformed> {
        let Some((&[a, b, c], rest)) = bytes.split_first_chunk() else { return Ok(None) };
        let length = u32::from_be_bytes([0, a, b, c]) as usize;
        if length > most_bytes {
            return Err(Malformed);
        }
        let decode = |cbor| Ok((minicbor::decode(cbor).or(Err(Malformed))?, LENGTH_BYTES + length));
        rest.get(..length).map(decode).transpose()
    }
}
