//! Whether bytes are one well-formed CBOR item.
//!
//! The decoder skips fields that it does not know, and lets some ill-formed ones pass. A record with one
//! would be taken here and refused by a reader written from FORMAT.md, along with all that had seen it.

use minicbor::Decoder;
use minicbor::data::Type;

pub(crate) fn is_well_formed(bytes: &[u8]) -> bool {
    let mut decoder = Decoder::new(bytes);
    walk(&mut decoder).is_some() && decoder.position() == bytes.len()
}

fn walk(decoder: &mut Decoder<'_>) -> Option<()> {
    // How many items each open container still needs. `None` ends at a break.
    let mut open = vec![Some(1_u64)];
    while let Some(left) = open.pop() {
        if left == Some(0) {
            continue;
        }
        let kind = decoder.datatype().ok()?;
        if kind == Type::Break {
            if left.is_some() {
                return None;
            }
            decoder.set_position(decoder.position() + 1);
            continue;
        }
        open.push(left.map(|left| left - 1));
        open.push(match kind {
            Type::Array | Type::ArrayIndef => decoder.array().ok()?,
            Type::Map | Type::MapIndef => decoder.map().ok()?.map(|pairs| pairs.saturating_mul(2)),
            Type::Tag => decoder.tag().ok().map(|_| Some(1))?,
            _ => decoder.skip().ok().map(|()| Some(0))?,
        });
    }
    Some(())
}
