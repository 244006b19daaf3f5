//! What marks an object as one of a librarian's, which no name reads as.

use crate::Error;
use crate::layout::{Fields, put_varint};

/// Each such object leads to the librarian's last directory, so a reader finds that from the end of the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Filing {
    /// It is a directory.
    Directory,
    /// It is a sheet or a repack, and the last directory was at this position, if there had been one.
    After(Option<u64>),
}

impl Filing {
    pub(super) fn to_bytes(self) -> Vec<u8> {
        let mut bytes = Vec::new();
        if let Self::After(position) = self {
            put_varint(&mut bytes, position.map_or(0, |position| position + 1));
        }
        bytes
    }

    pub(super) fn parse(bytes: &[u8]) -> Result<Self, Error> {
        let mut fields = Fields(bytes);
        let filing =
            if bytes.is_empty() { Self::Directory } else { Self::After(fields.varint()?.checked_sub(1)) };
        fields.finish().map(|()| filing)
    }
}
