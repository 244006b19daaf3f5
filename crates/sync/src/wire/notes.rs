//! What archives and analysts say to each other about notes.

#![allow(missing_docs, reason = "a message's comment covers its fields")]

use std::collections::BTreeMap;

use blindmesh_seal::{CapsuleId, MachineId, NoteId};
use bytes::Bytes;
use minicbor::bytes::ByteArray;
use minicbor::{Decode, Encode};

use super::{PartDigest, blob, bounded};
use crate::limits::{HANDOUTS_PER_MESSAGE, IDS_PER_MESSAGE, PARTS_OF_ENVELOPES};

/// The hash of a set of notes, or of a roster.
pub type Digest = ByteArray<32>;

/// A message about notes. Gateways neither send nor get any.
#[derive(Clone, Debug, Encode, Decode)]
#[rustfmt::skip]
pub enum NoteMessage {
    #[n(0)] Report(#[n(0)] KeyReport),
    /// Notes that the sender has just made, or just had from their author.
    #[n(1)] Push(#[cbor(n(0), with = "blob::list")] Vec<Bytes>),
    /// Asks for the ids of the envelopes in the parts whose digests are not these, from the first or `after` one.
    #[n(2)] Compare {
        #[n(0)] step: u64,
        #[cbor(n(1), decode_with = "bounded::list::<_, _, PARTS_OF_ENVELOPES>")] digests: Vec<PartDigest>,
        #[n(2)] after: Option<NoteId>,
    },
    /// Answers the `Compare` of that step. There may be more if it is full.
    #[n(3)] Unlike { #[n(0)] step: u64, #[cbor(n(1), decode_with = "bounded::list::<_, _, IDS_PER_MESSAGE>")] ids: Vec<NoteId> },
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
