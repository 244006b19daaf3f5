use minicbor::{Decode, Decoder, Encode, Encoder, decode, encode};

use crate::{Error, RecordId};

/// The most records that [`Heads`] names.
pub const MAX_HEADS: usize = 1024;

/// The latest roster records that someone had seen, and so their whole past. Sorted and distinct.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Heads(Box<[RecordId]>);

impl Heads {
    /// Keeps the lowest [`MAX_HEADS`] ids: claiming to have seen less than one has is always safe.
    pub fn new(ids: impl IntoIterator<Item = RecordId>) -> Self {
        let mut ids: Vec<_> = ids.into_iter().collect();
        ids.sort_unstable();
        ids.dedup();
        ids.truncate(MAX_HEADS);
        Self(ids.as_slice().into())
    }

    /// Takes ids as they were stored, which must be the one way that [`Heads::new`] would order them.
    pub(crate) fn from_sorted(ids: Vec<RecordId>) -> Result<Self, Error> {
        if ids.len() > MAX_HEADS {
            return Err(Error::OutOfBounds("heads"));
        }
        if !ids.is_sorted_by(|a, b| a < b) {
            return Err(Error::Malformed("heads"));
        }
        Ok(Self(ids.as_slice().into()))
    }

    /// The ids, lowest first.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = RecordId> + Clone + '_ {
        self.0.iter().copied()
    }

    /// The ids, lowest first.
    pub fn as_slice(&self) -> &[RecordId] {
        &self.0
    }

    /// How many records are named.
    pub fn len(&self) -> usize {
        self.0.len()
    }

    /// Whether nothing had been seen, as when a mesh is founded.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

impl<C> Encode<C> for Heads {
    fn encode<W: encode::Write>(&self, e: &mut Encoder<W>, _: &mut C) -> Result<(), encode::Error<W::Error>> {
        e.encode(&self.0)?.ok()
    }
}

impl<C> Decode<'_, C> for Heads {
    fn decode(d: &mut Decoder<'_>, _: &mut C) -> Result<Self, decode::Error> {
        let ids = d.array_iter()?.take(MAX_HEADS + 1).collect::<Result<_, _>>()?;
        Self::from_sorted(ids).map_err(decode::Error::custom)
    }
}
