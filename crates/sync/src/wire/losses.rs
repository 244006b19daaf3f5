//! A producer's question of what the archives have lost, and its answer.

#![allow(missing_docs, reason = "a message's comment covers its fields")]

use std::ops::Range;

use blindmesh_store::Run;
use minicbor::{Decode, Encode};

use super::bounded;
use crate::Receipt;
use crate::limits::{ARCHIVES_NAMED, ASKED_STRETCHES, COPIES, RUNS_PER_PRODUCER};

/// All that a producer has had receipts for. Positions that it names as [`Standing::Lost`] may have another standing too. It then
/// wants signatures for either outcome. An empty stretch only dates the question. Earlier releases send none.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
#[cbor(transparent)]
pub struct Question(#[cbor(n(0), decode_with = "bounded::list::<_, _, ASKED_STRETCHES>")] pub Vec<Stretch>);

/// Some positions of one log. `tip` is the start of the id of the batch that they end with, if that is known.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[rustfmt::skip]
pub struct Stretch {
    #[n(0)] pub start: u64,
    #[n(1)] pub count: u64,
    #[n(2)] pub standing: Standing,
    #[n(3)] pub tip: Option<u32>,
}

/// What its producer knows of a stretch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(index_only)]
#[rustfmt::skip]
pub enum Standing {
    /// Three archives signed for it, and perhaps no other knows of it.
    #[n(0)] Replicated,
    /// A quorum had its announcement.
    #[n(1)] Announced,
    /// Its return is news, and has to be signed for.
    #[n(2)] Lost,
}

/// The runs that a producer could send again.
#[derive(Clone, Debug, Default, Encode, Decode)]
#[cbor(transparent)]
pub struct Copies(#[cbor(n(0), decode_with = "bounded::list::<_, _, RUNS_PER_PRODUCER>")] pub Vec<Run>);

/// What an archive has found.
#[derive(Clone, Debug, Encode, Decode)]
#[rustfmt::skip]
pub enum Verdict {
    /// It would take some of the producer's copies.
    #[n(0)] WantsCopies,
    /// Too few archives answer.
    #[n(1)] CannotTell,
    #[n(2)] Lost(#[n(0)] SignedLoss),
}

/// Positions that no archive in reach has. Earlier releases know only the first two fields, and so accept no signature for more.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
#[rustfmt::skip]
pub struct Loss {
    /// The archives still have the announcement of these, and so tell readers and operators themselves.
    #[cbor(n(0), decode_with = "bounded::list::<_, _, ASKED_STRETCHES>")] pub announced: Vec<Range<u64>>,
    /// Of these they have no trace.
    #[cbor(n(1), decode_with = "bounded::list::<_, _, ASKED_STRETCHES>")] pub traceless: Vec<Range<u64>>,
    /// Unless every member has said so, they are only unfound.
    #[n(2)] pub unheard: Option<Unheard>,
    #[n(3)] pub found: Option<Found>,
}

/// The starts of the ids of the archives that may still have something.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
#[cbor(transparent)]
pub struct Unheard(#[cbor(n(0), decode_with = "bounded::list::<_, _, ARCHIVES_NAMED>")] pub Vec<u32>);

/// The positions of a producer's copies that an archive has stored, and has no keys for.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
#[cbor(transparent)]
pub struct Sealed(#[cbor(n(0), decode_with = "bounded::list::<_, _, ASKED_STRETCHES>")] pub Vec<Range<u64>>);

/// Positions that were asked about as [`Standing::Lost`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
#[rustfmt::skip]
pub struct Found {
    /// An archive in reach has these, with their keys.
    #[cbor(n(0), decode_with = "bounded::list::<_, _, ASKED_STRETCHES>")] pub held: Vec<Range<u64>>,
    /// Those of them whose announcement a quorum has stored.
    #[cbor(n(1), decode_with = "bounded::list::<_, _, ASKED_STRETCHES>")] pub announced: Vec<Range<u64>>,
}

/// A loss, and the signatures of the archives that have each found it.
#[derive(Clone, Debug, Encode, Decode)]
#[rustfmt::skip]
pub struct SignedLoss {
    #[n(0)] pub loss: Loss,
    #[cbor(n(1), decode_with = "bounded::list::<_, _, COPIES>")] pub signatures: Vec<Receipt>,
}
