//! What a label says of an object that has only the bytes which an earlier one lacks.

use minicbor::{Decode, Encode};

use crate::layout::{Fields, flag, put_varint};
use crate::{Error, MAX_POSITION, ObjectId};

/// No delta stands for more plaintext than this: 1 TiB.
pub const MAX_DELTA_BYTES: u64 = 1 << 40;

const IS_PART: u64 = 1;
const IS_DELTA: u64 = 2;

/// An object whose plaintext is rebuilt from its own bytes, and its base's plaintext.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Delta {
    /// What it rests on.
    pub base: Base,
    /// The length of the plaintext, once that is rebuilt.
    pub size: u64,
    /// How many of those bytes are its own. Its recipe follows them.
    pub own_len: u64,
}

/// An earlier object of the same producer, which may be a delta too.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Encode, Decode)]
pub struct Base {
    /// The hash of its ciphertext.
    #[n(0)]
    pub id: ObjectId,
    /// Where it was saved. It is only a hint, since a disk may shift its positions.
    #[n(1)]
    pub position: u64,
    /// The key of its file, if it is a part.
    #[n(2)]
    pub file: Option<u64>,
    /// If it is a delta, the [`hash`](Self::hash) of what its label says of its own base.
    #[cbor(n(3), with = "minicbor::bytes")]
    pub rests_on: Option<[u8; 16]>,
}

impl Base {
    /// Stands for it, and for all that it rests on.
    pub fn hash(&self) -> [u8; 16] {
        let hash = blake3::derive_key("blindmesh/7 base", &self.to_bytes());
        std::array::from_fn(|index| hash[index])
    }

    fn to_bytes(self) -> Vec<u8> {
        let mut out = self.id.as_bytes().to_vec();
        put_varint(&mut out, self.position);
        put_varint(&mut out, flag(IS_PART, self.file.is_some()) | flag(IS_DELTA, self.rests_on.is_some()));
        out.extend(self.file.iter().flat_map(|file| file.to_le_bytes()));
        out.extend(self.rests_on.iter().flatten());
        out
    }

    fn read(fields: &mut Fields) -> Result<Self, Error> {
        let (id, position, flags) =
            (ObjectId::from_bytes(fields.array()?), fields.varint()?, fields.varint()?);
        if flags & !(IS_PART | IS_DELTA) != 0 {
            return Err(Error::Malformed("base"));
        }
        let file = fields.optional(flags & IS_PART != 0, Fields::u64)?;
        Ok(Self { id, position, file, rests_on: fields.optional(flags & IS_DELTA != 0, Fields::array)? })
    }
}

impl Delta {
    pub(super) fn to_bytes(self) -> Vec<u8> {
        let mut out = self.base.to_bytes();
        put_varint(&mut out, self.size);
        put_varint(&mut out, self.own_len);
        out
    }

    pub(super) fn parse(bytes: &[u8]) -> Result<Self, Error> {
        let mut fields = Fields(bytes);
        let delta =
            Self { base: Base::read(&mut fields)?, size: fields.varint()?, own_len: fields.varint()? };
        fields.finish().map(|()| delta)
    }

    pub(super) fn validate(&self) -> Result<(), Error> {
        let fits =
            self.own_len < self.size && self.size <= MAX_DELTA_BYTES && self.base.position < MAX_POSITION;
        if fits { Ok(()) } else { Err(Error::OutOfBounds("delta")) }
    }
}
