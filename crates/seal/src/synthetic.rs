//! The suite for objects of several chunks, in which a chunk's tag is also its nonce.
//!
//! A machine can be cloned with its memory while it writes an object. Both copies then go on under one key, so no
//! counter can be a nonce. This is the SIV construction, from the small suite's two primitives: two chunks share a key
//! stream only if they are the same chunk.

use chacha20::ChaCha20;
use chacha20::cipher::{KeyIvInit, StreamCipher};

use crate::object::{HEADER_BYTES, TAG_BYTES, chunk_nonce};
use crate::secret::Secret;
use crate::{MachineId, MeshId, ObjectKey, VERSION};

/// The first two bytes of an object of this suite.
pub const PREAMBLE: [u8; 2] = [VERSION, 5];

/// The keys of one object.
#[derive(Clone, Debug)]
pub struct SyntheticCipher {
    stream: Secret,
    tag: Secret,
}

impl SyntheticCipher {
    /// The header that the object must have, and the keys of its chunks.
    pub fn new(key: &ObjectKey, mesh: MeshId, producer: MachineId) -> ([u8; HEADER_BYTES], Self) {
        let (header, bound) = key.header(mesh, producer, PREAMBLE);
        (
            header,
            Self { stream: bound.derive(&[b"body", &PREAMBLE]), tag: bound.derive(&[b"tag", &PREAMBLE]) },
        )
    }

    /// Encrypts a chunk in place, and returns its tag.
    pub(crate) fn seal(&self, index: u64, is_last: bool, chunk: &mut [u8]) -> [u8; TAG_BYTES] {
        let tag = self.tag_of(index, is_last, chunk);
        self.apply_stream(&tag, chunk);
        tag
    }

    /// Decrypts a chunk and its tag in place, and returns the payload's length. After `None`, the bytes mean nothing.
    pub fn open(&self, index: u64, is_last: bool, sealed: &mut [u8]) -> Option<usize> {
        let (chunk, tag) = sealed.split_last_chunk_mut::<TAG_BYTES>()?;
        self.apply_stream(tag, chunk);
        // A `Hash` compares in constant time.
        (blake3::hash(&self.tag_of(index, is_last, chunk)) == blake3::hash(tag)).then_some(chunk.len())
    }

    fn apply_stream(&self, tag: &[u8; TAG_BYTES], bytes: &mut [u8]) {
        ChaCha20::new((&*self.stream.derive(&[tag]).0).into(), &[0; 12].into()).apply_keystream(bytes);
    }

    fn tag_of(&self, index: u64, is_last: bool, chunk: &[u8]) -> [u8; TAG_BYTES] {
        let key = self.tag.derive(&[chunk_nonce(index, is_last).as_ref()]);
        *blake3::keyed_hash(&key.0, chunk).as_bytes().first_chunk().expect("a hash is longer than a tag")
    }
}
