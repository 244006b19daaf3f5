//! Announcements, and the roll calls that gather and spread them.

#![allow(missing_docs, reason = "a message's comment covers its fields")]

use blindmesh_seal::{BatchId, BundledSignature, Heads, MachineId, Signature};
use bytes::Bytes;
use minicbor::{Decode, Encode};

use super::{Stage, blob, bounded};
use crate::Nonce;
use crate::limits::{COPIES, PARTS_PER_CALL, PASSED_TIPS};

/// A batch's head, and three archives' word that each durably holds the run that ends with it.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[rustfmt::skip]
pub struct Announcement {
    #[cbor(n(0), with = "blob")] pub head: Bytes,
    #[n(1)] pub passes: Passes,
    #[n(2)] pub pledges: [Pledge; COPIES],
}

/// Earlier batches on a run's chain, each with its end. An archive that lacks the chain can then tell what the run replaces.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
#[cbor(transparent)]
pub struct Passes(#[cbor(n(0), decode_with = "bounded::list::<_, _, PASSED_TIPS>")] pub Vec<(u64, BatchId)>);

/// An archive's word that it durably holds a run from `start` onwards, and that the run has those of its passes which end later.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[rustfmt::skip]
pub struct Pledge {
    #[n(0)] pub signer: MachineId,
    #[n(1)] pub start: u64,
    #[n(2)] pub signature: BundledSignature,
}

/// The hash of a part of what two machines compare, such as some announced runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
#[cbor(transparent)]
pub struct PartDigest(#[cbor(n(0), with = "minicbor::bytes")] pub [u8; 16]);

impl PartDigest {
    pub(crate) fn of(context: &str, bytes: &[u8]) -> Self {
        Self(*blake3::derive_key(context, bytes).first_chunk().expect("a hash is longer"))
    }
}

/// Asks an archive what it knows beyond what the caller has.
#[derive(Clone, Debug, Encode, Decode)]
#[rustfmt::skip]
pub struct Call {
    #[n(0)] pub nonce: Nonce,
    /// Each is one part of the book. With `None`, the whole book is cut by its producers' keys into as many parts as `have` has.
    #[n(1)] pub producers: Option<Vec<MachineId>>,
    #[cbor(n(2), decode_with = "bounded::list::<_, _, PARTS_PER_CALL>")] pub have: Vec<PartDigest>,
    /// The parts that differ are sent as far as they fit this. If it is a whole page, the first is sent in any case.
    #[n(3)] pub max_bytes: u32,
    /// With this, the archive answers only once all that it says is durable.
    #[n(4)] pub gift: Option<Gift>,
    /// The caller is catching up, or handing over. So it will speak for whatever the answer lacks.
    #[n(5)] pub consults: bool,
}

/// What an archive is to store before it answers.
#[derive(Clone, Debug, Encode, Decode)]
#[rustfmt::skip]
pub struct Gift {
    /// The records themselves come as they always do.
    #[n(0)] pub heads: Heads,
    #[n(1)] pub announcements: Vec<Announcement>,
}

/// An archive's answer to a [`Call`].
#[derive(Clone, Debug, Encode, Decode)]
#[rustfmt::skip]
pub struct Response {
    #[n(0)] pub start_number: u64,
    #[n(1)] pub is_sure: bool,
    #[n(2)] pub heads: Heads,
    /// Whether there was a gift, and the disk has that and all that this response names.
    #[n(3)] pub is_kept: bool,
    /// The parts in which it has something else than the caller, by number.
    #[cbor(n(4), decode_with = "bounded::list::<_, _, PARTS_PER_CALL>")] pub differing: Vec<(u32, PartDigest)>,
    #[n(5)] pub stage: Stage,
    /// How many calls that consult it has answered.
    #[n(6)] pub consulted: u64,
}

/// One of the frames that answer a [`Call`].
#[derive(Clone, Debug, Encode, Decode)]
#[rustfmt::skip]
pub enum Piece {
    /// Announcements from the parts that differ.
    #[n(0)] Announcements(#[n(0)] Vec<Announcement>),
    /// The last. If the call was passed on, the archive signs it together with the call.
    #[n(1)] Response(#[n(0)] Box<Response>, #[n(1)] Option<Signature>),
    /// The call was to be passed on, and that brought no response.
    #[n(2)] Unreached,
}
