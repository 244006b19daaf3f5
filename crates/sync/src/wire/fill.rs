//! What an archive says of its room, and of the changes to shares that it makes wait.

#![allow(missing_docs, reason = "the plain fields need no comment")]

use std::ops::Range;

use blindmesh_seal::MachineId;
use minicbor::{Decode, Encode};

use super::bounded;
use crate::limits::UNFIT_STRETCHES;

/// How full an archive is.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
#[rustfmt::skip]
pub struct Fill {
    #[n(0)] pub used_bytes: u64,
    #[n(1)] pub fullness: Fullness,
    /// How fast it has filled, over the last month at most.
    #[n(2)] pub bytes_a_day: u64,
    /// The number of copies that is in force there.
    #[n(3)] pub copies: Option<usize>,
    #[n(4)] pub notices: Notices,
    /// Whether it is not meant to have everything.
    #[n(5)] pub is_partial: bool,
    /// The objects that are too large for the room that it has left, by producer and positions.
    #[cbor(n(6), decode_with = "bounded::list::<_, _, UNFIT_STRETCHES>")] pub unfit: Vec<(MachineId, Range<u64>)>,
}

/// Which copies an archive still takes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
#[cbor(index_only)]
#[rustfmt::skip]
pub enum Fullness {
    /// Any.
    #[default]
    #[n(0)] Open,
    /// Only those up to the third.
    #[n(1)] Full,
    /// None.
    #[n(2)] Brimful,
}

/// What only an archive runs for long enough to know. It is for operators, and no rule rests on it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
#[rustfmt::skip]
pub struct Notices {
    /// If the roster asks for another number of copies than is in force.
    #[n(0)] pub copies_change_in_days: Option<u64>,
    /// The archives whose new site or offer is not in force yet.
    #[n(1)] pub redeclared: Vec<MachineId>,
    /// The archives that are not seasoned, if they will take a large part of the places.
    #[n(2)] pub newcomers: Vec<MachineId>,
    /// The archives that sleep, and have been dark for a day.
    #[n(3)] pub overslept: Vec<MachineId>,
    /// Whether repairs stop early, since many archives were lost together.
    #[n(4)] pub is_braked: bool,
}
