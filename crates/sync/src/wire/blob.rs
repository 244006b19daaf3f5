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

    pub fn decode<C>(d: &mut Decoder<'_>, _: &mut C) -> Result<Vec<Bytes>, DecodeError> {
        let blobs = d.array_iter::<&ByteSlice>()?.take(MAX_LEN + 1);
        let blobs: Vec<_> =
            blobs.map(|blob| blob.map(|b| Bytes::copy_from_slice(b))).collect::<Result<_, _>>()?;
        if blobs.len() > MAX_LEN { Err(DecodeError::message("too many strings")) } else { Ok(blobs) }
    }
}
