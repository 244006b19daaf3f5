//! What archives and analysts say to each other about notes.

#![allow(missing_docs, reason = "a message's comment covers its fields")]

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use blindmesh_seal::{CapsuleId, MachineId, NoteId};
use bytes::Bytes;
use minicbor::bytes::ByteArray;
use minicbor::{Decode, Encode};

use super::{blob, bounded};
use crate::limits::{HANDOUTS_PER_MESSAGE, SUBTREES_PER_MESSAGE};

/// The hash of a set of notes, or of a roster.
pub type Digest = ByteArray<32>;

/// A message about notes. Gateways neither send nor get any.
#[derive(Clone, Debug, Encode, Decode)]
#[rustfmt::skip]
pub enum NoteMessage {
    #[n(0)] Report(#[n(0)] KeyReport),
    /// Notes that the sender has just made, or just had from their author.
    #[n(1)] Push(#[cbor(n(0), with = "blob::list")] Vec<Bytes>),
    /// Asks what lies under these subtrees of the peer's tree of envelopes.
    #[n(2)] Explore { #[n(0)] step: u64, #[n(1)] subtrees: Vec<Subtree> },
    /// Answers the `Explore` of that step.
    #[n(3)] Branches { #[n(0)] step: u64, #[cbor(n(1), decode_with = "bounded::list::<_, _, SUBTREES_PER_MESSAGE>")] branches: Vec<Branch> },
    /// Asks for notes.
    #[n(4)] Want { #[n(0)] step: u64, #[n(1)] ids: Vec<NoteId> },
    /// Answers the `Want` of that step.
    #[n(5)] Give { #[n(0)] step: u64, #[cbor(n(1), with = "blob::list")] notes: Vec<Bytes> },
    /// To an analyst: the reports of the archives that only dial, and are connected to the sender.
    #[n(6)] Diallers(#[n(0)] BTreeMap<MachineId, KeyReport>),
    /// From an analyst: rewraps for the receiver to `Push` to one of those.
    #[n(7)] PassOn { #[n(0)] archive: MachineId, #[cbor(n(1), with = "blob::list")] notes: Vec<Bytes> },
    /// From an archive: asks the receiver to `Push` the live rewraps that it has of these capsules.
    #[n(8)] WantRewraps(#[n(0)] Vec<CapsuleId>),
    /// Handouts for an archive to keep. An analyst may name one that only dials, and the receiver then passes them on.
    #[n(20)] Handouts {
        #[n(0)] archive: MachineId,
        #[cbor(n(1), encode_with = "blob::list::encode", decode_with = "blob::list::at_most::<_, HANDOUTS_PER_MESSAGE>")] handouts: Vec<Bytes>,
    },
}

/// Where a node stands with its notes. It is sent on connecting, and again whenever it changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[rustfmt::skip]
pub struct KeyReport {
    /// Which notes count depends on the roster, so a report means nothing under any other.
    #[n(0)] pub roster: Digest,
    #[n(1)] pub envelopes: Digest,
    /// Only from an archive, and only once it has been through its capsules.
    #[n(2)] pub rewraps: Option<RewrapReport>,
}

/// How the rewrap stands on an archive.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[rustfmt::skip]
pub struct RewrapReport {
    /// Capsules that await a rewrap.
    #[n(0)] pub to_rewrap: u64,
    /// Capsules that have one, and still have what it replaces.
    #[n(1)] pub to_erase: u64,
    /// The last change to either list.
    #[n(2)] pub latest: Serial,
    /// If guests may be owed handouts, a number that changes when more are.
    #[n(3)] pub unhanded: Option<u64>,
}

/// Numbers the changes to an archive's lists. A new `session` numbers them afresh.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
#[rustfmt::skip]
pub struct Serial {
    #[n(0)] pub session: u64,
    #[n(1)] pub number: u64,
}

/// What lies under a [`Subtree`].
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[rustfmt::skip]
pub enum Branch {
    /// All its ids, if they are few.
    #[n(0)] Leaf(#[n(0)] Vec<NoteId>),
    /// The hashes of its sixteen children.
    #[n(1)] Fork(#[n(0)] Vec<Digest>),
}

/// The ids that start with some hex digits: those digits, after a leading 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
#[cbor(transparent)]
pub struct Subtree(#[n(0)] u64);

impl Subtree {
    pub const ROOT: Self = Self(1);
    /// Nobody can afford to make a leaf's worth of ids that share this many digits.
    pub const MAX_DEPTH: u32 = 15;

    pub fn above(id: &NoteId, depth: u32) -> Self {
        let digits = u64::from_be_bytes(*id.as_bytes().first_chunk().expect("an id has 32 bytes"));
        Self(1 << (4 * depth) | digits.unbounded_shr(64 - 4 * depth))
    }

    pub fn children(self) -> impl Iterator<Item = Self> {
        (0..if self.depth() < Self::MAX_DEPTH { 16 } else { 0 }).map(move |digit| Self(self.0 << 4 | digit))
    }

    pub fn ids(self) -> RangeInclusive<NoteId> {
        let first = self.0.unbounded_shl(64 - 4 * self.depth());
        let id = |digits: u64, rest: u8| {
            let mut bytes = [rest; 32];
            bytes[..8].copy_from_slice(&digits.to_be_bytes());
            NoteId::from_bytes(bytes)
        };
        id(first, 0)..=id(first | u64::MAX >> (4 * self.depth()), 0xff)
    }

    fn depth(self) -> u32 {
        self.0.checked_ilog2().unwrap_or(0) / 4
    }
}

impl NoteMessage {
    /// The length of its notes, if it is one that carries any.
    pub(crate) fn carried_bytes(&self) -> Option<u64> {
        let (Self::Push(notes)
        | Self::Give { notes, .. }
        | Self::PassOn { notes, .. }
        | Self::Handouts { handouts: notes, .. }) = self
        else {
            return None;
        };
        Some(notes.iter().map(|note| note.len() as u64).sum())
    }
}
