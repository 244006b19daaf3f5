//! The long lists of a record: the objects that it retracts or restores, and the runs that it trusts.

use std::fmt;
use std::marker::PhantomData;

use blindmesh_seal::ObjectId;
use bytes::Bytes;
use minicbor::encode::Write;
use minicbor::{Decode, Decoder, Encode, Encoder, decode, encode};

use crate::Tip;

/// A list that is held as the items of a CBOR array.
///
/// Such lists can be nearly all of a roster, and a gateway seldom looks at them. So one that came in a record
/// shares that record's bytes, and is decoded each time that it is read.
#[derive(Clone)]
pub struct List<T>(Bytes, PhantomData<T>);

/// A list of objects.
pub type Objects = List<ObjectId>;
/// A list of trusted runs.
pub type Tips = List<Tip>;

impl<T: for<'b> Decode<'b, ()>> List<T> {
    /// The empty list.
    pub const NONE: Self = Self(Bytes::new(), PhantomData);

    /// The items, in the record's order.
    pub fn iter(&self) -> impl Iterator<Item = T> {
        let mut items = Decoder::new(&self.0);
        // Every item has been checked, so the only error is the end of the array.
        std::iter::from_fn(move || items.decode().ok())
    }

    /// The same, all at once.
    pub fn to_vec(&self) -> Vec<T> {
        self.iter().collect()
    }
}

impl<T: Encode<()>> FromIterator<T> for List<T> {
    fn from_iter<I: IntoIterator<Item = T>>(items: I) -> Self {
        Self(items.into_iter().flat_map(|item| crate::record::encode(&item)).collect(), PhantomData)
    }
}

impl<L: AsRef<[ObjectId]>> From<L> for Objects {
    fn from(objects: L) -> Self {
        objects.as_ref().iter().copied().collect()
    }
}

impl<L: AsRef<[Tip]>> From<L> for Tips {
    fn from(tips: L) -> Self {
        tips.as_ref().iter().copied().collect()
    }
}

/// One list has several encodings, so this does not compare the bytes.
impl<T: for<'b> Decode<'b, ()> + PartialEq> PartialEq for List<T> {
    fn eq(&self, other: &Self) -> bool {
        self.iter().eq(other.iter())
    }
}

impl<T: for<'b> Decode<'b, ()> + Eq> Eq for List<T> {}

impl<T: for<'b> Decode<'b, ()> + fmt::Debug> fmt::Debug for List<T> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_list().entries(self.iter()).finish()
    }
}

impl<C, T: for<'b> Decode<'b, ()> + Encode<C>> Encode<C> for List<T> {
    fn encode<W: Write>(&self, e: &mut Encoder<W>, context: &mut C) -> Result<(), encode::Error<W::Error>> {
        self.to_vec().encode(e, context)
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

impl<'b, C: Source, T: Decode<'b, ()>> Decode<'b, C> for List<T> {
    fn decode(d: &mut Decoder<'b>, source: &mut C) -> Result<Self, decode::Error> {
        let mut first_item = d.clone();
        first_item.array()?;
        d.array_iter::<T>()?.try_for_each(|item| item.map(drop))?;
        Ok(Self(source.keep(&d.input()[first_item.position()..d.position()]), PhantomData))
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
