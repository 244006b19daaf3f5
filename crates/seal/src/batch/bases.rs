//! The earlier objects that a batch's deltas rest on. Whoever signs for the batch reads those back too.

use super::{Batch, MAX_POSITION};
use crate::layout::{Fields, put_varint};
use crate::{Error, ObjectId};

/// The most that one batch names.
pub const MAX_NAMED_BASES: usize = 1024;
/// The most that one adds to a batch, with its share of their count.
pub const NAMED_BASE_BYTES: usize = 9 + 2 + 2;

/// Where an object is in its producer's logs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, minicbor::Encode, minicbor::Decode)]
pub struct BaseRef {
    /// Its position.
    #[n(0)]
    pub position: u64,
    /// The start of its id, which tells the sides of a fork apart. Zero stands for any.
    #[n(1)]
    pub tag: u16,
}

impl BaseRef {
    /// That of this object.
    pub fn new(position: u64, id: ObjectId) -> Self {
        Self { position, tag: u16::from_le_bytes([id.as_bytes()[0], id.as_bytes()[1]]) }
    }

    /// Whether a batch of its producer has it.
    pub fn is_in(self, batch: &Batch) -> bool {
        let is_it = |(position, item): (u64, crate::Item)| {
            position == self.position && (self.tag == 0 || self == Self::new(position, item.id))
        };
        (batch.first()..).zip(batch.items()).any(is_it)
    }

    /// Each is written as a step back from the one before, so most take a byte or two.
    pub(crate) fn distance_from(self, later: u64) -> u64 {
        later.wrapping_sub(self.position) % MAX_POSITION
    }
}

pub(crate) fn put(out: &mut Vec<u8>, first: u64, bases: &[BaseRef]) {
    put_varint(out, bases.len() as u64);
    let mut last = first;
    for base in bases {
        put_varint(out, base.distance_from(std::mem::replace(&mut last, base.position)));
        out.extend(base.tag.to_le_bytes());
    }
}

pub(super) fn read(fields: &mut Fields, first: u64) -> Result<Vec<BaseRef>, Error> {
    let (count, mut position) = (fields.varint()?, first);
    if !(1..=MAX_NAMED_BASES as u64).contains(&count) {
        return Err(Error::OutOfBounds("count of bases"));
    }
    let next = |_| {
        position = position.wrapping_sub(fields.varint()?) % MAX_POSITION;
        Ok(BaseRef { position, tag: fields.u16()? })
    };
    (0..count).map(next).collect()
}
