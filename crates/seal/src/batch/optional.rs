//! The numbered fields that a later release may add to a head, with no new version of the format.
//!
//! A field with an even number is skipped by whoever does not know it. One with an odd number changes what the batch
//! means, so whoever does not know it refuses the batch.

use crate::layout::{Fields, put_varint, varint_len};
use crate::{Error, LOSS_LOG, Priority, saturating_usize};

/// The most that they take, all together. It keeps a head short.
const MAX_BYTES: u64 = 1024;

const PRIORITY: u8 = 2;
const ORDINAL: u8 = 4;
/// The most that those two take, with the length before them.
pub(crate) const MAX_WRITTEN_BYTES: usize = 1 + 3 + 2 + 9;

/// The fields that this release knows. A value that it cannot read counts as none.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Optional {
    pub priority: Priority,
    pub ordinal: u64,
}

impl Optional {
    /// What a batch that begins at `first` says by having none.
    pub fn none(first: u64) -> Self {
        Self { priority: Priority::Normal, ordinal: first }
    }

    pub fn put(self, out: &mut Vec<u8>, first: u64) {
        let mut fields = Vec::new();
        if !self.priority.is_normal() {
            fields.extend([PRIORITY, 1, self.priority as u8]);
        }
        if self.ordinal != first {
            let lead = self.ordinal.wrapping_sub(first) % LOSS_LOG;
            fields.push(ORDINAL);
            put_varint(&mut fields, varint_len(lead) as u64);
            put_varint(&mut fields, lead);
        }
        put_varint(out, fields.len() as u64);
        out.extend(fields);
    }

    /// Checks their layout, and that none must be understood.
    pub fn read(fields: &mut Fields, first: u64) -> Result<Self, Error> {
        let len = fields.varint()?;
        if !(1..=MAX_BYTES).contains(&len) {
            return Err(Error::OutOfBounds("length of optional fields"));
        }
        let (mut fields, mut last) = (Fields(fields.take(saturating_usize(len))?), None);
        let mut known = Self::none(first);
        while !fields.0.is_empty() {
            let number = fields.varint()?;
            if last.replace(number) >= Some(number) {
                return Err(Error::Malformed("order of optional fields"));
            }
            if number % 2 == 1 {
                return Err(Error::UnknownField(number));
            }
            let len = fields.varint()?;
            match (u8::try_from(number), fields.take(saturating_usize(len))?) {
                (Ok(PRIORITY), &[value]) => known.priority = Priority::from_number(value),
                (Ok(ORDINAL), value) => {
                    known.ordinal = whole_varint(value).map_or(first, |lead| (first + lead) % LOSS_LOG)
                }
                _ => {}
            }
        }
        Ok(known)
    }
}

fn whole_varint(bytes: &[u8]) -> Option<u64> {
    let mut fields = Fields(bytes);
    fields.varint().ok().filter(|_| fields.0.is_empty())
}
