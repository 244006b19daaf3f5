//! Sealing bytes that one process puts on its disk for a while, and reads back itself.

use crate::object::TAG_BYTES;
use crate::secret::leaving_no_plaintext;
use crate::synthetic::SyntheticCipher;
use crate::{Entropy, MachineId, MeshId, ObjectKey};

/// A key that is never stored. It seals numbered chunks of any length, and so holds no bytes back.
pub struct ScratchKey(ObjectKey);

impl ScratchKey {
    /// A new one.
    pub fn generate(entropy: &mut dyn Entropy) -> Self {
        Self(leaving_no_plaintext(|| ObjectKey::generate(entropy)))
    }

    /// Appends the chunk's ciphertext and tag to `out`.
    pub fn seal(&self, index: u64, chunk: &[u8], out: &mut Vec<u8>) {
        let start = out.len();
        out.reserve(chunk.len() + TAG_BYTES);
        out.extend_from_slice(chunk);
        let tag = leaving_no_plaintext(|| self.cipher().seal(index, false, &mut out[start..]));
        out.extend_from_slice(&tag);
    }

    /// Decrypts a chunk in place. `None` if it was altered, or had another number.
    pub fn open<'a>(&self, index: u64, sealed: &'a mut [u8]) -> Option<&'a [u8]> {
        let len = leaving_no_plaintext(|| self.cipher().open(index, false, sealed))?;
        Some(&sealed[..len])
    }

    /// Nothing that it seals leaves this process, so it is bound to no mesh or machine.
    fn cipher(&self) -> SyntheticCipher {
        SyntheticCipher::new(&self.0, MeshId::from_bytes([0; 32]), MachineId::from_bytes([0; 32])).1
    }
}
