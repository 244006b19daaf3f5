//! The pieces from which the hand-laid formats are built. Each value has exactly one encoding.

use crate::{Error, Heads, MAX_HEADS, RecordId, SUITE, VERSION};

/// The first two bytes of a note.
pub(crate) const PREAMBLE: [u8; 2] = [VERSION, SUITE];

/// Reads fields from the front of untrusted bytes.
#[derive(Clone)]
pub(crate) struct Fields<'a>(pub(crate) &'a [u8]);

impl<'a> Fields<'a> {
    pub(crate) fn take(&mut self, len: usize) -> Result<&'a [u8], Error> {
        self.0.split_off(..len).ok_or(Error::Truncated)
    }

    pub(crate) fn array<const N: usize>(&mut self) -> Result<[u8; N], Error> {
        let (array, rest) = self.0.split_first_chunk().ok_or(Error::Truncated)?;
        self.0 = rest;
        Ok(*array)
    }

    pub(crate) fn u8(&mut self) -> Result<u8, Error> {
        self.array().map(u8::from_le_bytes)
    }

    pub(crate) fn u16(&mut self) -> Result<u16, Error> {
        self.array().map(u16::from_le_bytes)
    }

    pub(crate) fn u64(&mut self) -> Result<u64, Error> {
        self.array().map(u64::from_le_bytes)
    }

    /// Unsigned LEB128, in its shortest form and at most nine bytes.
    pub(crate) fn varint(&mut self) -> Result<u64, Error> {
        let mut value = 0;
        for shift in (0..63).step_by(7) {
            let byte = self.u8()?;
            value |= u64::from(byte & 0x7f) << shift;
            match byte {
                0 if shift > 0 => break,
                0..0x80 => return Ok(value),
                _ => {}
            }
        }
        Err(Error::Malformed("varint"))
    }

    pub(crate) fn preamble(&mut self) -> Result<(), Error> {
        match self.array()? {
            PREAMBLE => Ok(()),
            [VERSION, suite] => Err(Error::UnknownSuite(suite)),
            [version, _] => Err(Error::UnknownVersion(version)),
        }
    }

    /// A 16-bit count of at most `max`, and that many ids.
    pub(crate) fn ids<T>(
        &mut self,
        what: &'static str,
        max: usize,
        id: fn([u8; 32]) -> T,
    ) -> Result<Vec<T>, Error> {
        let count = usize::from(self.u16()?);
        if count > max {
            return Err(Error::OutOfBounds(what));
        }
        Ok(self.take(count * 32)?.as_chunks().0.iter().copied().map(id).collect())
    }

    pub(crate) fn heads(&mut self) -> Result<Heads, Error> {
        Heads::from_sorted(self.ids("heads", MAX_HEADS, RecordId::from_bytes)?)
    }

    /// Reads a field only if its flag was set.
    pub(crate) fn optional<T>(
        &mut self,
        present: bool,
        read: impl FnOnce(&mut Self) -> Result<T, Error>,
    ) -> Result<Option<T>, Error> {
        present.then(|| read(self)).transpose()
    }

    pub(crate) fn finish(self) -> Result<(), Error> {
        if self.0.is_empty() { Ok(()) } else { Err(Error::TrailingBytes) }
    }
}

#[expect(clippy::cast_possible_truncation, reason = "each byte takes the lowest bits")]
pub(crate) fn put_varint(out: &mut Vec<u8>, mut value: u64) {
    while value >= 0x80 {
        out.push(value as u8 | 0x80);
        value >>= 7;
    }
    out.push(value as u8);
}

pub(crate) fn varint_len(value: u64) -> usize {
    (value | 1).ilog2() as usize / 7 + 1
}

pub(crate) fn put_u16(out: &mut Vec<u8>, value: impl TryInto<u16>) {
    let value = value.try_into().ok().expect("counts and links are bounded before they are written");
    out.extend_from_slice(&value.to_le_bytes());
}

pub(crate) fn put_heads(out: &mut Vec<u8>, heads: &Heads) {
    put_u16(out, heads.len());
    heads.iter().for_each(|head| out.extend_from_slice(head.as_bytes()));
}

/// `flag` if `present`, and otherwise no bits.
pub(crate) fn flag(flag: u64, present: bool) -> u64 {
    if present { flag } else { 0 }
}
