//! The suite for small objects, in which the tag is also the commitment.
//!
//! A Poly1305 or GCM tag does not tell which key made it, so an object in chunks carries a commitment as
//! well. A tag of keyed BLAKE3 does tell, which saves 16 bytes on each row that a logger writes.

use chacha20::ChaCha20;
use chacha20::cipher::{KeyIvInit, StreamCipher};

use crate::object::HEADER_BYTES;
use crate::secret::Secret;
use crate::{MachineId, MeshId, ObjectKey, VERSION};

/// The first two bytes of an object of this suite.
pub const PREAMBLE: [u8; 2] = [VERSION, 3];
/// The most payload that it is used for. Above this, hashing it twice costs more than 16 bytes do.
pub const MAX_PAYLOAD_BYTES: usize = 1024;
/// The longest object of this suite.
pub const MAX_SIZE: u64 = (HEADER_BYTES + MAX_PAYLOAD_BYTES) as u64;

/// The keys of one small object.
pub struct SmallCipher {
    stream: Secret,
    tag: Secret,
}

impl SmallCipher {
    /// The keys that follow from the object's own.
    pub fn new(key: &ObjectKey, mesh: MeshId, producer: MachineId) -> Self {
        let bound = key.bound(mesh, producer);
        Self { stream: bound.derive(&[b"body", &PREAMBLE]), tag: bound.derive(&[b"tag", &PREAMBLE]) }
    }

    /// Appends the whole object to `out`.
    pub(crate) fn seal(&self, mut payload: Vec<u8>, out: &mut Vec<u8>) {
        self.apply_stream(&mut payload);
        out.extend_from_slice(&PREAMBLE);
        out.extend_from_slice(self.tag_of(&payload).as_bytes());
        out.append(&mut payload);
    }

    /// The payload, unless the object was altered or is under other keys.
    pub fn open(&self, object: &[u8]) -> Option<Vec<u8>> {
        let (tag, ciphertext) = object.strip_prefix(&PREAMBLE)?.split_first_chunk::<32>()?;
        // A `Hash` compares in constant time.
        if self.tag_of(ciphertext) != *tag {
            return None;
        }
        let mut payload = ciphertext.to_vec();
        self.apply_stream(&mut payload);
        Some(payload)
    }

    /// The key encrypts nothing else, so the nonce is fixed.
    fn apply_stream(&self, bytes: &mut [u8]) {
        ChaCha20::new((&*self.stream.0).into(), &[0; 12].into()).apply_keystream(bytes);
    }

    fn tag_of(&self, ciphertext: &[u8]) -> blake3::Hash {
        blake3::keyed_hash(&self.tag.0, ciphertext)
    }
}
