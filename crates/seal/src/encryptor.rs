use ring::aead::Aad;

use crate::{
    Cipher, Entropy, Error, Label, LabelCipher, LabelVersion, MAX_OBJECT_BYTES, MachineId, MeshId, ObjectId,
    ObjectKey, OwnedItem,
    object::{CHUNK_BYTES, HEADER_BYTES, TAG_BYTES, chunk_nonce},
    secret::{CIPHER_STACK_BYTES, leaving_no_plaintext, leaving_no_trace},
    small::{self, SmallCipher},
    synthetic::SyntheticCipher,
};

/// Encrypts one object under a new key, as a stream. It holds at most one chunk.
pub struct Encryptor {
    mesh: MeshId,
    producer: MachineId,
    key: ObjectKey,
    /// Its key is derived afresh for each chunk, so that no copy of it moves about with this.
    cipher: Cipher,
    /// Whether a short enough payload is sealed by the small suite, and not as a chunk.
    may_be_small: bool,
    /// Whether it takes care that a clone of this process, which goes on with other bytes, uses no key stream of ours.
    resists_cloning: bool,
    /// A chunk waits here until more payload, or the end, shows whether it is the last.
    pending: Vec<u8>,
    chunks: u64,
    hasher: blake3::Hasher,
}

/// What is left of an object once its ciphertext has been written.
#[derive(Debug)]
pub struct Sealed {
    /// To be wrapped by [`crate::Chain::wrap`], and then dropped.
    pub key: ObjectKey,
    /// What a batch will say of the object.
    pub item: OwnedItem,
}

impl Encryptor {
    /// Starts an object, in the suite that best fits its size and this processor.
    pub fn new(mesh: MeshId, producer: MachineId, entropy: &mut dyn Entropy) -> Self {
        Self {
            resists_cloning: true,
            ..Self::with_cipher(Cipher::fastest(), mesh, producer, entropy).or_small()
        }
    }

    /// Takes the small suite if the payload turns out short enough, as suits a label of version 2.
    pub fn or_small(self) -> Self {
        Self { may_be_small: true, ..self }
    }

    /// Starts an object in chunks of a chosen cipher, however short, as suits a label of version 1.
    pub fn with_cipher(cipher: Cipher, mesh: MeshId, producer: MachineId, entropy: &mut dyn Entropy) -> Self {
        let key = leaving_no_trace::<CIPHER_STACK_BYTES, _>(|| ObjectKey::generate(entropy));
        let hasher = blake3::Hasher::new();
        Self {
            mesh,
            producer,
            key,
            cipher,
            may_be_small: false,
            resists_cloning: false,
            pending: Vec::new(),
            chunks: 0,
            hasher,
        }
    }

    /// Takes more payload, and appends to `out` whatever ciphertext is now settled.
    pub fn update(&mut self, mut payload: &[u8], out: &mut Vec<u8>) {
        let start = out.len();
        while self.pending.len() + payload.len() > CHUNK_BYTES {
            let (rest_of_chunk, later) = payload.split_at(CHUNK_BYTES - self.pending.len());
            self.seal_chunk(rest_of_chunk, false, out);
            payload = later;
        }
        self.pending.extend_from_slice(payload);
        self.hasher.update(&out[start..]);
    }

    /// Gives up the payload that is not sealed yet. The next [`update`](Self::update) must begin with it.
    pub fn take_pending(&mut self) -> Vec<u8> {
        std::mem::take(&mut self.pending)
    }

    /// Appends the last of the ciphertext to `out`, and seals the label.
    pub fn finish(mut self, label: &Label, out: &mut Vec<u8>) -> Result<Sealed, Error> {
        let (start, label) = (out.len(), leaving_no_plaintext(|| label.to_bytes())?);
        if self.resists_cloning && self.chunks == 0 {
            // Nothing is sealed yet, so two payloads, or two labels, can still be given two keys.
            self.key = leaving_no_plaintext(|| self.key.for_contents(&self.pending, &label));
        }
        if self.may_be_small && self.chunks == 0 && self.pending.len() <= small::MAX_PAYLOAD_BYTES {
            out.reserve_exact(HEADER_BYTES + self.pending.len());
            let payload = std::mem::take(&mut self.pending);
            let seal = || SmallCipher::new(&self.key, self.mesh, self.producer).seal(payload, out);
            leaving_no_trace::<CIPHER_STACK_BYTES, _>(seal);
        } else {
            out.reserve_exact(HEADER_BYTES * usize::from(self.chunks == 0) + self.pending.len() + TAG_BYTES);
            self.seal_chunk(&[], true, out);
        }
        let id = ObjectId::from_bytes(self.hasher.update(&out[start..]).finalize().into());
        let size = self.hasher.count();
        if size > MAX_OBJECT_BYTES {
            return Err(Error::OutOfBounds("object size"));
        }
        let seal = || LabelCipher::new(&self.key, self.mesh, self.producer, &id).seal_bytes(label);
        let label = leaving_no_trace::<CIPHER_STACK_BYTES, _>(seal);
        Ok(Sealed { key: self.key, item: OwnedItem { id, size, label, label_version: LabelVersion::Two } })
    }

    /// Seals what is pending, and `more`, as the next chunk.
    fn seal_chunk(&mut self, more: &[u8], is_last: bool, out: &mut Vec<u8>) {
        let (index, start) = (self.chunks, out.len());
        out.resize(start + if index == 0 { HEADER_BYTES } else { 0 }, 0);
        let payload_start = out.len();
        out.append(&mut self.pending);
        out.extend_from_slice(more);
        let (header, tag) = leaving_no_plaintext(|| self.encrypt(index, is_last, &mut out[payload_start..]));
        out[start..payload_start].copy_from_slice(&header[..payload_start - start]);
        out.extend_from_slice(&tag);
        self.chunks += 1;
    }

    /// Encrypts a chunk in place. Returns the object's header, and the chunk's tag.
    fn encrypt(&self, index: u64, is_last: bool, chunk: &mut [u8]) -> ([u8; HEADER_BYTES], [u8; TAG_BYTES]) {
        let is_only_chunk = index == 0 && is_last;
        if self.resists_cloning && !is_only_chunk {
            let (header, cipher) = SyntheticCipher::new(&self.key, self.mesh, self.producer);
            return (header, cipher.seal(index, is_last, chunk));
        }
        let (header, key) = self.key.body(self.mesh, self.producer, self.cipher);
        let tag = key
            .seal_in_place_separate_tag(chunk_nonce(index, is_last), Aad::empty(), chunk)
            .expect("a chunk is far below the cipher's limit");
        (header, tag.as_ref().try_into().expect("both ciphers' tags are of that length"))
    }
}
