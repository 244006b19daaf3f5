//! CBOR byte strings as [`Bytes`], for `#[cbor(with = ...)]`.

use bytes::Bytes;
use minicbor::decode::Error as DecodeError;
use minicbor::encode::{Error, Write};
use minicbor::{Decoder, Encoder};

pub fn encode<C, W: Write>(blob: &Bytes, e: &mut Encoder<W>, _: &mut C) -> Result<(), Error<W::Error>> {
    e.bytes(blob)?.ok()
}

pub fn decode<C>(d: &mut Decoder<'_>, _: &mut C) -> Result<Bytes, DecodeError> {
    d.bytes().map(Bytes::copy_from_slice)
}

/// The same for a list.
pub mod list {
    use minicbor::bytes::ByteSlice;

    use super::*;

    /// An empty string takes one byte on the wire and 32 in memory, so their number is bounded.
    const MAX_LEN: usize = 16_384;

    pub fn encode<C, W: Write>(
        blobs: &[Bytes],
        e: &mut Encoder<W>,
        _: &mut C,
    ) -> Result<(), Error<W::Error>> {
        e.array(blobs.len() as u64)?;
        blobs.iter().try_for_each(|blob| e.bytes(blob)?.ok())
    }

    pub fn decode<C>(d: &mut Decoder<'_>, context: &mut C) -> Result<Vec<Bytes>, DecodeError> {
        at_most::<C, MAX_LEN>(d, context)
    }

    pub fn at_most<C, const MAX: usize>(
        d: &mut Decoder<'_>,
        context: &mut C,
    ) -> Result<Vec<Bytes>, DecodeError> {
        let blobs = crate::wire::bounded::list::<C, &ByteSlice, MAX>(d, context)?;
        Ok(blobs.into_iter().map(|blob| Bytes::copy_from_slice(blob)).collect())
    }
}
