//! An object's ciphertext, and the keys derived for it. Sealing and opening both follow this file.
//!
//! The ciphertext is a header and then chunks, in the STREAM construction: a chunk's nonce is its
//! index and whether it is the last, so chunks cannot be dropped or moved. The header commits to the
//! key, which the ciphers alone do not: one AES-GCM ciphertext can open under two keys.
//! A small object is laid out as in [`crate::small`] instead. One of several chunks is now sealed as in [`crate::synthetic`].
//!
//! What is encrypted is the object's *payload*: its plaintext, or that packed, as its label says.

use ring::aead::{self, LessSafeKey, Nonce, UnboundKey};

use crate::entropy::random_secret;
use crate::locked::LockedSecret;
use crate::secret::Secret;
use crate::{Entropy, Error, MachineId, MeshId, ObjectId, VERSION};

/// The version, the cipher and the commitment.
pub const HEADER_BYTES: usize = 34;
/// The payload in each chunk but the last.
pub const CHUNK_BYTES: usize = 64 * 1024;
/// What sealing adds to a chunk.
pub const TAG_BYTES: usize = 16;
/// The length of each sealed chunk but the last.
pub const SEALED_CHUNK_BYTES: usize = CHUNK_BYTES + TAG_BYTES;
/// The longest ciphertext: 16 TiB.
pub const MAX_OBJECT_BYTES: u64 = 1 << 44;

/// The cipher of an object's chunks. Every reader knows both.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cipher {
    /// The faster where the processor has instructions for it.
    Aes256Gcm = 1,
    /// The faster, and the safer from timing attacks, where it has none.
    ChaCha20Poly1305 = 2,
}

impl Cipher {
    /// The better one for this processor.
    pub fn fastest() -> Self {
        if has_aes_instructions() { Self::Aes256Gcm } else { Self::ChaCha20Poly1305 }
    }

    /// The cipher that an object's header names.
    pub fn of(header: &[u8; HEADER_BYTES]) -> Result<Self, Error> {
        match [header[0], header[1]] {
            [VERSION, 1] => Ok(Self::Aes256Gcm),
            [VERSION, 2] => Ok(Self::ChaCha20Poly1305),
            [VERSION, suite] => Err(Error::UnknownSuite(suite)),
            [version, _] => Err(Error::UnknownVersion(version)),
        }
    }

    fn key(self, secret: &Secret) -> LessSafeKey {
        let algorithm = match self {
            Self::Aes256Gcm => &aead::AES_256_GCM,
            Self::ChaCha20Poly1305 => &aead::CHACHA20_POLY1305,
        };
        LessSafeKey::new(UnboundKey::new(algorithm, &*secret.0).expect("both ciphers take 32-byte keys"))
    }
}

fn has_aes_instructions() -> bool {
    cfg_select! {
        target_arch = "x86_64" => { is_x86_feature_detected!("aes") && is_x86_feature_detected!("pclmulqdq") }
        target_arch = "aarch64" => { std::arch::is_aarch64_feature_detected!("aes") }
        _ => { false }
    }
}

/// The random key of one object. Wiped on drop.
#[derive(Clone, Debug)]
pub struct ObjectKey(Place);

/// A producer's keys must leave no trace. A reader could open them all again, and handles millions.
#[derive(Clone, Debug)]
enum Place {
    Locked(LockedSecret),
    Inline(Secret),
}

impl ObjectKey {
    pub(crate) fn generate(entropy: &mut dyn Entropy) -> Self {
        Self(Place::Locked(LockedSecret::new(&random_secret(entropy))))
    }

    /// The key with these bytes.
    pub fn from_bytes(bytes: [u8; 32]) -> Self {
        Self(Place::Inline(Secret::new(bytes)))
    }

    /// Its bytes.
    pub fn as_bytes(&self) -> &[u8; 32] {
        match &self.0 {
            Place::Locked(key) => key.as_bytes(),
            Place::Inline(key) => &key.0,
        }
    }

    /// The header that the object must have, and the key of its chunks.
    pub fn body(
        &self,
        mesh: MeshId,
        producer: MachineId,
        cipher: Cipher,
    ) -> ([u8; HEADER_BYTES], LessSafeKey) {
        let preamble = [VERSION, cipher as u8];
        let (header, bound) = self.header(mesh, producer, preamble);
        (header, cipher.key(&bound.derive(&[b"body", &preamble])))
    }

    /// The header of an object in chunks, and the secret from which its other keys follow.
    pub(crate) fn header(
        &self,
        mesh: MeshId,
        producer: MachineId,
        preamble: [u8; 2],
    ) -> ([u8; HEADER_BYTES], Secret) {
        let bound = self.bound(mesh, producer);
        let mut header = [0; HEADER_BYTES];
        header[..2].copy_from_slice(&preamble);
        header[2..].copy_from_slice(&*bound.derive(&[b"commit", &preamble]).0);
        (header, bound)
    }

    /// Another key, which differs with the payload and with the label's plaintext.
    pub(crate) fn for_contents(&self, payload: &[u8], label: &[u8]) -> Self {
        // No payload may lead to a secret that a clone derives from this key for another purpose.
        let mut key = Secret::new(*self.as_bytes()).derive(&[b"contents"]);
        for input in [payload, label] {
            key = Secret::new(blake3::keyed_hash(&key.0, input).into());
        }
        Self(Place::Locked(LockedSecret::new(&key.0)))
    }

    /// The key of the object's label, if that is of version 1.
    pub fn first_version_label(&self, mesh: MeshId, producer: MachineId, id: &ObjectId) -> LessSafeKey {
        Cipher::ChaCha20Poly1305.key(&self.bound(mesh, producer).derive(&[b"label", id.as_bytes()]))
    }

    /// Everything hangs from this, so that no one can pass off another's ciphertext as their own.
    pub(crate) fn bound(&self, mesh: MeshId, producer: MachineId) -> Secret {
        Secret::new(*self.as_bytes()).derive(&[b"object", mesh.as_bytes(), producer.as_bytes()])
    }
}

/// The nonce of the chunk at `index`.
pub fn chunk_nonce(index: u64, is_last: bool) -> Nonce {
    let mut nonce = [0; 12];
    nonce[3..11].copy_from_slice(&index.to_be_bytes());
    nonce[11] = is_last.into();
    Nonce::assume_unique_for_key(nonce)
}

/// The nonce of a label of version 1, whose key seals nothing else.
pub fn label_nonce() -> Nonce {
    Nonce::assume_unique_for_key([0; 12])
}

/// How many chunks hold this much payload. An empty object has one, so that it too has a tag.
pub fn chunk_count(payload_len: u64) -> u64 {
    payload_len.div_ceil(CHUNK_BYTES as u64).max(1)
}

/// The length of the ciphertext of this much payload, in chunks.
pub fn chunked_size(payload_len: u64) -> u64 {
    payload_len.saturating_add(HEADER_BYTES as u64 + chunk_count(payload_len) * TAG_BYTES as u64)
}

/// The length of the payload, or `None` if no object in chunks has a ciphertext of this length.
pub fn chunked_payload_len(size: u64) -> Option<u64> {
    let chunks_len = size.checked_sub(HEADER_BYTES as u64)?;
    let len = chunks_len.checked_sub(chunks_len.div_ceil(SEALED_CHUNK_BYTES as u64) * TAG_BYTES as u64)?;
    (size <= MAX_OBJECT_BYTES && chunked_size(len) == size).then_some(len)
}
