//! Opening an object's label, and its body: whole, as a stream, or any range of it.
//!
//! Decrypting proves that a key holder made the bytes, but not that they are the ones that were
//! published. Check ciphertext against its id first, as `blindmesh_seal::range` does.

use std::ops::Range;

use blindmesh_seal::{
    Cipher, Error as FormatError, Item, Label, LabelCipher, LabelVersion, MachineId, MeshId, ObjectKey,
    object::{CHUNK_BYTES, HEADER_BYTES, SEALED_CHUNK_BYTES, chunk_count, chunk_nonce, label_nonce},
    plaintext_len,
};
use ring::aead::{Aad, LessSafeKey};

use crate::Error;

/// Where an object's header is in its ciphertext. Reading any range starts with this.
pub const HEADER_RANGE: Range<u64> = 0..HEADER_BYTES as u64;

/// Opens the label of a batch's item.
pub fn open_label(mesh: MeshId, producer: MachineId, key: &ObjectKey, item: &Item) -> Result<Label, Error> {
    let plaintext = match item.label_version {
        LabelVersion::One => {
            open_first_version(&key.first_version_label(mesh, producer, &item.id), item.label)
        }
        LabelVersion::Two => LabelCipher::new(key, mesh, producer, &item.id).open(item.label),
    };
    Ok(Label::parse(item.label_version, &plaintext.ok_or(Error::BadLabel)?)?)
}

fn open_first_version(key: &LessSafeKey, sealed: &[u8]) -> Option<Vec<u8>> {
    Some(key.open_in_place(label_nonce(), Aad::empty(), &mut sealed.to_vec()).ok()?.to_vec())
}

/// Decrypts an object that is all in memory.
pub fn decrypt(
    mesh: MeshId,
    producer: MachineId,
    key: &ObjectKey,
    ciphertext: &[u8],
) -> Result<Vec<u8>, Error> {
    let object = RangeDecryptor::new(mesh, producer, key, ciphertext.len() as u64, ciphertext)?;
    let mut plaintext = Vec::with_capacity(ciphertext.len());
    for (chunk, index) in ciphertext[HEADER_BYTES..].chunks(SEALED_CHUNK_BYTES).zip(0..) {
        object.open_chunk(index, chunk, &mut plaintext)?;
    }
    Ok(plaintext)
}

/// An object whose header has matched its key, and whose ranges can now be read in any order.
#[derive(Clone, Debug)]
pub struct RangeDecryptor {
    cipher: LessSafeKey,
    size: u64,
    plaintext_len: u64,
}

impl RangeDecryptor {
    /// `size` is the whole ciphertext's length, and `start` is at least its [`HEADER_RANGE`].
    pub fn new(
        mesh: MeshId,
        producer: MachineId,
        key: &ObjectKey,
        size: u64,
        start: &[u8],
    ) -> Result<Self, Error> {
        let header = start.first_chunk().ok_or(FormatError::Truncated)?;
        let (expected, cipher) = key.body(mesh, producer, Cipher::of(header)?);
        let plaintext_len = plaintext_len(size).ok_or(FormatError::OutOfBounds("object size"))?;
        if *header != expected {
            return Err(Error::WrongKey);
        }
        Ok(Self { cipher, size, plaintext_len })
    }

    /// The length of the whole plaintext.
    pub fn plaintext_len(&self) -> u64 {
        self.plaintext_len
    }

    /// The whole chunks that hold `plaintext`, in an object whose ciphertext has `size` bytes.
    /// An empty range needs none.
    pub fn ciphertext_range(size: u64, plaintext: &Range<u64>) -> Range<u64> {
        let offset =
            |chunk: u64| chunk.saturating_mul(SEALED_CHUNK_BYTES as u64).saturating_add(HEADER_RANGE.end);
        let start = offset(plaintext.start / CHUNK_BYTES as u64).min(size);
        if plaintext.is_empty() { start..start } else { start..offset(chunk_count(plaintext.end)).min(size) }
    }

    /// Decrypts `range` of the plaintext, given exactly its [`RangeDecryptor::ciphertext_range`].
    pub fn decrypt(&self, range: Range<u64>, ciphertext: &[u8]) -> Result<Vec<u8>, Error> {
        if range.start > range.end || range.end > self.plaintext_len {
            return Err(FormatError::OutOfBounds("range").into());
        }
        let needed = Self::ciphertext_range(self.size, &range);
        check_len(ciphertext.len() as u64, needed.end - needed.start)?;
        let mut plaintext = Vec::with_capacity(ciphertext.len());
        for (chunk, index) in ciphertext.chunks(SEALED_CHUNK_BYTES).zip(range.start / CHUNK_BYTES as u64..) {
            self.open_chunk(index, chunk, &mut plaintext)?;
        }
        plaintext.drain(..plaintext.len().min((range.start % CHUNK_BYTES as u64) as usize));
        plaintext.truncate((range.end - range.start) as usize);
        Ok(plaintext)
    }

    /// Appends one chunk's plaintext to `out`, or nothing.
    fn open_chunk(&self, index: u64, chunk: &[u8], out: &mut Vec<u8>) -> Result<(), Error> {
        let nonce = chunk_nonce(index, index + 1 == chunk_count(self.plaintext_len));
        let start = out.len();
        out.extend_from_slice(chunk);
        let opened =
            self.cipher.open_in_place(nonce, Aad::empty(), &mut out[start..]).map(|opened| opened.len());
        out.truncate(start + opened.unwrap_or(0));
        opened.map(drop).map_err(|_| Error::BadChunk)
    }
}

/// Decrypts a whole object from ciphertext that arrives in pieces of any size. It holds one chunk.
#[derive(Debug)]
pub struct Decryptor {
    mesh: MeshId,
    producer: MachineId,
    key: ObjectKey,
    size: u64,
    /// Set once the header has arrived.
    object: Option<RangeDecryptor>,
    /// The ciphertext that has been opened. What has arrived beyond it is `pending`.
    opened: u64,
    pending: Vec<u8>,
}

impl Decryptor {
    /// Starts on an object whose ciphertext has `size` bytes.
    pub fn new(mesh: MeshId, producer: MachineId, key: ObjectKey, size: u64) -> Self {
        Self { mesh, producer, key, size, object: None, opened: 0, pending: Vec::new() }
    }

    /// Takes more ciphertext, and appends to `out` the plaintext of each chunk that it completes.
    pub fn update(&mut self, mut ciphertext: &[u8], out: &mut Vec<u8>) -> Result<(), Error> {
        while !ciphertext.is_empty() {
            let piece_len = self.next_piece_len().ok_or(FormatError::TrailingBytes)?;
            let (now, later) = ciphertext.split_at(ciphertext.len().min(piece_len - self.pending.len()));
            self.pending.extend_from_slice(now);
            ciphertext = later;
            if self.pending.len() == piece_len {
                self.open_pending(out)?;
            }
        }
        Ok(())
    }

    /// Checks that the whole object has been opened.
    pub fn finish(self) -> Result<(), Error> {
        if self.object.is_some() && self.opened == self.size {
            Ok(())
        } else {
            Err(FormatError::Truncated.into())
        }
    }

    /// The length of the header or chunk that is due, if one is.
    fn next_piece_len(&self) -> Option<usize> {
        let most = if self.object.is_some() { SEALED_CHUNK_BYTES } else { HEADER_BYTES };
        Some((self.size - self.opened).min(most as u64) as usize).filter(|&len| len > 0)
    }

    fn open_pending(&mut self, out: &mut Vec<u8>) -> Result<(), Error> {
        if let Some(object) = &self.object {
            object.open_chunk(self.opened / SEALED_CHUNK_BYTES as u64, &self.pending, out)?;
        } else {
            self.object =
                Some(RangeDecryptor::new(self.mesh, self.producer, &self.key, self.size, &self.pending)?);
        }
        self.opened += self.pending.len() as u64;
        self.pending.clear();
        Ok(())
    }
}

fn check_len(len: u64, expected: u64) -> Result<(), FormatError> {
    match len.cmp(&expected) {
        std::cmp::Ordering::Less => Err(FormatError::Truncated),
        std::cmp::Ordering::Equal => Ok(()),
        std::cmp::Ordering::Greater => Err(FormatError::TrailingBytes),
    }
}
