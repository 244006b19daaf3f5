//! The numbered fields that a later release may add to a head, with no new version of the format.
//!
//! A field with an even number is skipped by whoever does not know it. One with an odd number changes what the batch
//! means, so whoever does not know it refuses the batch.

use crate::layout::Fields;
use crate::{Error, saturating_usize};

/// The most that they take, all together. It keeps a head short.
const MAX_BYTES: u64 = 1024;

/// Checks their layout, and that none must be understood.
pub(super) fn skip(fields: &mut Fields) -> Result<(), Error> {
    let len = fields.varint()?;
    if !(1..=MAX_BYTES).contains(&len) {
        return Err(Error::OutOfBounds("length of optional fields"));
    }
    let (mut fields, mut last) = (Fields(fields.take(saturating_usize(len))?), None);
    while !fields.0.is_empty() {
        let number = fields.varint()?;
        if last.replace(number) >= Some(number) {
            return Err(Error::Malformed("order of optional fields"));
        }
        if number % 2 == 1 {
            return Err(Error::UnknownField(number));
        }
        let len = fields.varint()?;
        fields.take(saturating_usize(len))?;
    }
    Ok(())
}
