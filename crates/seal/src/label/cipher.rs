//! Sealing a label.
//!
//! A label travels only inside a signed batch, which nobody else can alter. So it needs no full tag:
//! a short check tells a reader that it has the wrong key.

use chacha20::ChaCha20;
use chacha20::cipher::{KeyIvInit, StreamCipher};

use super::Label;
use crate::secret::Secret;
use crate::{Error, MachineId, MeshId, ObjectId, ObjectKey};

const CHECK_BYTES: usize = 4;

/// The keys of one object's label.
pub struct LabelCipher {
    stream: Secret,
    check: Secret,
}

impl LabelCipher {
    /// The keys that follow from the object's own.
    pub fn new(key: &ObjectKey, mesh: MeshId, producer: MachineId, id: &ObjectId) -> Self {
        let bound = key.bound(mesh, producer);
        Self {
            stream: bound.derive(&[b"label stream", id.as_bytes()]),
            check: bound.derive(&[b"label check", id.as_bytes()]),
        }
    }

    /// Encrypts a label, in the present version.
    pub fn seal(&self, label: &Label) -> Result<Vec<u8>, Error> {
        Ok(self.seal_bytes(label.to_bytes()?))
    }

    /// Encrypts any bytes as a label's plaintext.
    pub fn seal_bytes(&self, mut bytes: Vec<u8>) -> Vec<u8> {
        self.apply_stream(&mut bytes);
        bytes.extend(self.check_of(&bytes));
        bytes
    }

    /// The plaintext, unless the label was sealed under other keys.
    pub fn open(&self, sealed: &[u8]) -> Option<Vec<u8>> {
        let (ciphertext, check) = sealed.split_last_chunk()?;
        if self.check_of(ciphertext) != *check {
            return None;
        }
        let mut bytes = ciphertext.to_vec();
        self.apply_stream(&mut bytes);
        Some(bytes)
    }

    /// The key encrypts nothing else, so the nonce is fixed.
    fn apply_stream(&self, bytes: &mut [u8]) {
        ChaCha20::new((&*self.stream.0).into(), &[0; 12].into()).apply_keystream(bytes);
    }

    fn check_of(&self, ciphertext: &[u8]) -> [u8; CHECK_BYTES] {
        let hash = blake3::keyed_hash(&self.check.0, ciphertext);
        std::array::from_fn(|index| hash.as_bytes()[index])
    }
}
