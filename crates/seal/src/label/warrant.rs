//! The grounds on which a part asks that a file leave the listing. Each names the files that it depends on.

use minicbor::{Decode, Encode};

use crate::Error;
use crate::layout::{Fields, put_varint};

const DECLARED: u64 = 0;
const GUESSED: u64 = 1;
const SURE: u64 = 2;
const TWIN: u64 = 3;
const WITHIN: u64 = 4;

/// What a part's gateway knew, when it said that a file was overwritten or merged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub enum Warrant {
    /// The settings declare that this name is overwritten.
    #[n(0)]
    Declared,
    /// Its file has overwritten those of this lineage, and no other.
    #[n(1)]
    Over(#[n(0)] Lineage),
    /// Its file and the one with this key have the same bytes, perhaps compressed. One is a copy, or it is chance.
    #[n(2)]
    Twin(#[n(0)] u64),
    /// Every byte of its file's rows was found in one or two other files.
    #[n(3)]
    Within(#[n(0)] Extent, #[n(1)] Option<Extent>),
}

/// Files that have overwritten each other in turn, under one name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Lineage {
    /// The key of the first.
    #[n(0)]
    pub first: u64,
    /// Whether they are all states of one database, or of one document that only grows. Otherwise it is a guess.
    #[n(1)]
    pub is_sure: bool,
}

/// Some of a file's bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Extent {
    /// Its key.
    #[n(0)]
    pub file: u64,
    /// The offset of the first.
    #[n(1)]
    pub start: u64,
    /// The offset after the last.
    #[n(2)]
    pub end: u64,
}

impl Warrant {
    /// The keys of the other files that are said to have its file's rows.
    pub fn other_files(self) -> Vec<u64> {
        match self {
            Self::Declared | Self::Over(_) => Vec::new(),
            Self::Twin(file) => vec![file],
            Self::Within(first, second) => [first].into_iter().chain(second).map(|it| it.file).collect(),
        }
    }

    pub(super) fn to_bytes(self) -> Vec<u8> {
        let (kind, key) = match self {
            Self::Declared => (DECLARED, None),
            Self::Over(Lineage { first, is_sure }) => (if is_sure { SURE } else { GUESSED }, Some(first)),
            Self::Twin(file) => (TWIN, Some(file)),
            Self::Within(..) => (WITHIN, None),
        };
        let mut out = Vec::new();
        put_varint(&mut out, kind);
        out.extend(key.into_iter().flat_map(u64::to_le_bytes));
        if let Self::Within(first, second) = self {
            for Extent { file, start, end } in [first].into_iter().chain(second) {
                out.extend(file.to_le_bytes());
                put_varint(&mut out, start);
                put_varint(&mut out, end);
            }
        }
        out
    }

    /// A kind that this build does not know warrants nothing.
    pub(super) fn parse(bytes: &[u8]) -> Result<Option<Self>, Error> {
        let mut fields = Fields(bytes);
        let extent = |it: &mut Fields| Ok(Extent { file: it.u64()?, start: it.varint()?, end: it.varint()? });
        let warrant = match fields.varint()? {
            DECLARED => Self::Declared,
            kind @ (GUESSED | SURE) => Self::Over(Lineage { first: fields.u64()?, is_sure: kind == SURE }),
            TWIN => Self::Twin(fields.u64()?),
            WITHIN => Self::Within(extent(&mut fields)?, fields.optional(!fields.0.is_empty(), extent)?),
            _ => return Ok(None),
        };
        fields.finish().map(|()| Some(warrant))
    }
}
