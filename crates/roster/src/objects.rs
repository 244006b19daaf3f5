//! The objects that a record retracts or restores.

use std::fmt;

use blindmesh_seal::ObjectId;
use bytes::Bytes;
use minicbor::encode::Write;
use minicbor::{Decode, Decoder, Encode, Encoder, decode, encode};

/// A list of objects, held as the items of a CBOR array.
///
/// Such lists can be nearly all of a roster, and a gateway never looks at them. So one that came in a record
/// shares that record's bytes, and is decoded each time that it is read.
#[derive(Clone)]
pub struct Objects(Bytes);

impl Objects {
    /// The empty list.
    pub const NONE: Self = Self(Bytes::new());

    /// The objects, in the record's order.
    pub fn iter(&self) -> impl Iterator<Item = ObjectId> {
        let mut items = Decoder::new(&self.0);
        // Every item has been checked, so the only error is the end of the array.
        std::iter::from_fn(move || items.decode().ok())
    }
}

impl<T: AsRef<[ObjectId]>> From<T> for Objects {
    fn from(objects: T) -> Self {
        Self(objects.as_ref().iter().flat_map(crate::record::encode).collect())
    }
}

/// One list has several encodings, so this does not compare the bytes.
impl PartialEq for Objects {
    fn eq(&self, other: &Self) -> bool {
        self.iter().eq(other.iter())
    }
}

impl Eq for Objects {}

impl fmt::Debug for Objects {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_list().entries(self.iter()).finish()
    }
}

impl<C> Encode<C> for Objects {
    fn encode<W: Write>(&self, e: &mut Encoder<W>, context: &mut C) -> Result<(), encode::Error<W::Error>> {
        Vec::from_iter(self.iter()).encode(e, context)
    }
}

/// The context of a decoding: the buffer that is being read, or `()` if there is none to share.
pub trait Source {
    /// Keeps a part of the input.
    fn keep(&self, part: &[u8]) -> Bytes;
}

impl Source for Bytes {
    fn keep(&self, part: &[u8]) -> Bytes {
        self.slice_ref(part)
    }
}

impl Source for () {
    fn keep(&self, part: &[u8]) -> Bytes {
        Bytes::copy_from_slice(part)
    }
}

impl<'b, C: Source> Decode<'b, C> for Objects {
    fn decode(d: &mut Decoder<'b>, source: &mut C) -> Result<Self, decode::Error> {
        let mut first_item = d.clone();
        first_item.array()?;
        d.array_iter::<ObjectId>()?.try_for_each(|object| object.map(drop))?;
        Ok(Self(source.keep(&d.input()[first_item.position()..d.position()])))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn decoded(buffer: &Bytes) -> Option<Objects> {
        minicbor::decode_with(buffer, &mut buffer.clone()).ok()
    }

    #[test]
    fn a_decoded_list_takes_no_copy_of_its_bytes() {
        let ids = [ObjectId::of(b"level"), ObjectId::of(b"flow")];
        let buffer = Bytes::from(crate::record::encode(&Objects::from(ids)));
        let objects = decoded(&buffer).unwrap();
        assert_eq!(Vec::from_iter(objects.iter()), ids);
        assert_eq!(objects.0.as_ptr(), buffer[1..].as_ptr());
    }

    #[test]
    fn it_reads_just_what_a_plain_list_reads() {
        let id = crate::record::encode(&ObjectId::of(b"level"));
        let long_id = [&[0x59, 0][..], &id[1..]].concat();
        let headers: [&[u8]; 6] = [&[0x80], &[0x81], &[0x82], &[0x98, 1], &[0x9f], &[0xa1]];
        let items: [&[u8]; 6] = [&[], &id, &long_id, &id[..9], &[0x41, 7], &[0xff]];
        for header in headers {
            for (first, second) in items.iter().flat_map(|&first| items.map(|second| (first, second))) {
                let buffer = Bytes::from([header, first, second].concat());
                let plain = minicbor::decode::<Vec<ObjectId>>(&buffer).ok();
                assert_eq!(decoded(&buffer).map(|objects| objects.iter().collect()), plain);
                assert_eq!(decoded(&buffer), plain.map(Objects::from));
            }
        }
    }
}
