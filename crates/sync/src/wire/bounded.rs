//! Lists whose items take far more room in memory than on the wire, for `#[cbor(decode_with = ...)]`.

use minicbor::decode::Error;
use minicbor::{Decode, Decoder};

/// Decodes at most `MAX` items.
pub fn list<'b, C, T: Decode<'b, C>, const MAX: usize>(
    d: &mut Decoder<'b>,
    context: &mut C,
) -> Result<Vec<T>, Error> {
    let items: Vec<T> = d.array_iter_with(context)?.take(MAX + 1).collect::<Result<_, _>>()?;
    if items.len() > MAX { Err(Error::message("too long a list")) } else { Ok(items) }
}
