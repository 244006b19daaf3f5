//! What an object is called, and when it was written. Only readers ever see it unsealed.

use crate::{
    Error,
    layout::{Fields, flag},
    object::TAG_BYTES,
};

/// The longest name, which is also S3's longest key.
pub const MAX_NAME_BYTES: usize = 1024;
/// No sealed label is longer.
pub const MAX_SEALED_LABEL_BYTES: usize = 1 + 8 + 256 + 16 + 16 + MAX_NAME_BYTES + TAG_BYTES;

const HAS_MEDIA_TYPE: u8 = 1;
const HAS_PART: u8 = 2;
const HAS_MD5: u8 = 4;

/// An object's name, time and type.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Label {
    /// A relative path, without the producer's name. See [`Label::check_name`].
    pub name: String,
    /// Nanoseconds since 1970, by the producer's clock.
    pub time_ns: u64,
    /// Such as `text/csv`: 1 to 255 bytes of printable ASCII.
    pub media_type: Option<String>,
    /// Set if the object is a piece of a file that grows.
    pub part: Option<Part>,
    /// The plaintext's MD5, which S3 clients expect as an ETag. Nothing trusts it.
    pub md5: Option<[u8; 16]>,
}

/// Where an object belongs in a file that grows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Part {
    /// Which incarnation of that name: a file that is rotated or rewritten gets a new number.
    pub file: u64,
    /// Where in the file the object's plaintext begins.
    pub offset: u64,
}

impl Label {
    /// A label with nothing optional.
    pub fn new(name: impl Into<String>, time_ns: u64) -> Self {
        Self { name: name.into(), time_ns, ..Self::default() }
    }

    /// Readers write names to disks and terminals, so none may climb out of a folder or hold an escape.
    pub fn check_name(name: &str) -> Result<(), Error> {
        let reason = if name.is_empty() {
            "cannot be empty"
        } else if name.len() > MAX_NAME_BYTES {
            "can have at most 1,024 bytes"
        } else if name.chars().any(char::is_control) {
            "cannot have control characters"
        } else if name.split('/').any(|step| matches!(step, "" | "." | "..")) {
            "must be a relative path, with no empty, `.` or `..` step"
        } else {
            return Ok(());
        };
        Err(Error::BadName(reason))
    }

    /// Checks all that a reader will check.
    pub fn validate(&self) -> Result<(), Error> {
        let is_valid =
            |text: &String| (1..=255).contains(&text.len()) && text.bytes().all(|b| matches!(b, b' '..=b'~'));
        if !self.media_type.as_ref().is_none_or(is_valid) {
            return Err(Error::Malformed("media type"));
        }
        if self.part.is_some_and(|part| part.offset > 1 << 62) {
            return Err(Error::OutOfBounds("part offset"));
        }
        Self::check_name(&self.name)
    }

    /// The plaintext, with room for its tag.
    pub(crate) fn to_bytes(&self) -> Result<Vec<u8>, Error> {
        self.validate()?;
        let mut out = Vec::with_capacity(9 + self.name.len() + TAG_BYTES);
        out.push(
            flag(HAS_MEDIA_TYPE, self.media_type.is_some())
                | flag(HAS_PART, self.part.is_some())
                | flag(HAS_MD5, self.md5.is_some()),
        );
        out.extend_from_slice(&self.time_ns.to_le_bytes());
        if let Some(media_type) = &self.media_type {
            out.push(media_type.len() as u8);
            out.extend_from_slice(media_type.as_bytes());
        }
        if let Some(part) = self.part {
            out.extend_from_slice(&part.file.to_le_bytes());
            out.extend_from_slice(&part.offset.to_le_bytes());
        }
        out.extend(self.md5.iter().flatten());
        out.extend_from_slice(self.name.as_bytes());
        Ok(out)
    }

    /// Reads a label's plaintext. Its producer may have been stolen, so it is checked like any input.
    pub fn parse(bytes: &[u8]) -> Result<Self, Error> {
        let mut fields = Fields(bytes);
        let flags = fields.u8()?;
        if flags & !(HAS_MEDIA_TYPE | HAS_PART | HAS_MD5) != 0 {
            return Err(Error::Malformed("label flags"));
        }
        let label = Self {
            time_ns: fields.u64()?,
            media_type: fields.optional(flags & HAS_MEDIA_TYPE != 0, |fields| {
                let len = fields.u8()?;
                String::from_utf8(fields.take(len.into())?.into()).map_err(|_| Error::Malformed("media type"))
            })?,
            part: fields.optional(flags & HAS_PART != 0, |fields| {
                Ok(Part { file: fields.u64()?, offset: fields.u64()? })
            })?,
            md5: fields.optional(flags & HAS_MD5 != 0, Fields::array)?,
            name: String::from_utf8(fields.0.into()).map_err(|_| Error::BadName("must be UTF-8"))?,
        };
        label.validate()?;
        Ok(label)
    }
}
