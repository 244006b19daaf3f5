//! Opening an object's label, and its body: whole, as a stream, or any range of it.
//!
//! Decrypting proves that a key holder made the bytes, but not that they are the ones that were
//! published. Check ciphertext against its id first, as `blindmesh_seal::range` does.

use std::ops::Range;

use blindmesh_seal::{
    Cipher, Error as FormatError, Item, Label, LabelCipher, LabelVersion, MachineId, MeshId, ObjectKey,
    object::{
        CHUNK_BYTES, HEADER_BYTES, SEALED_CHUNK_BYTES, chunk_count, chunk_nonce, chunked_payload_len,
        label_nonce,
    },
    saturating_usize,
    small::{self, SmallCipher},
    synthetic::{self, SyntheticCipher},
};
use ring::aead::{Aad, LessSafeKey};

use crate::Error;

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

/// Gives back what was saved, for an object that is all in memory. The caller must be willing to hold as
/// much as the label says. Of a delta it gives what [`blindmesh_pack::delta::rebuild`] takes.
pub fn open_plaintext(
    mesh: MeshId,
    producer: MachineId,
    key: &ObjectKey,
    item: &Item,
    ciphertext: &[u8],
) -> Result<Vec<u8>, Error> {
    let label = open_label(mesh, producer, key, item)?;
    label.check_understood()?;
    let payload = decrypt(mesh, producer, key, ciphertext)?;
    if item.payload_len() != Some(payload.len() as u64) {
        return Err(FormatError::OutOfBounds("object size").into());
    }
    Ok(match label.packed {
        Some(size) => blindmesh_pack::unpack(&payload, size)?,
        None => payload,
    })
}

/// The payload of an object that is all in memory.
pub fn decrypt(
    mesh: MeshId,
    producer: MachineId,
    key: &ObjectKey,
    ciphertext: &[u8],
) -> Result<Vec<u8>, Error> {
    match RangeDecryptor::new(mesh, producer, key, ciphertext.len() as u64, ciphertext)?.0 {
        Body::Opened(payload) => Ok(payload),
        Body::Chunks(chunks) => chunks.open_all(0, &ciphertext[HEADER_BYTES..]),
    }
}

/// An object whose start has matched its key, and whose ranges can now be read in any order.
#[derive(Clone, Debug)]
pub struct RangeDecryptor(Body);

#[derive(Clone, Debug)]
enum Body {
    /// The payload of an object so short that its start is all of it.
    Opened(Vec<u8>),
    Chunks(Box<Chunks>),
}

#[derive(Clone, Debug)]
struct Chunks {
    cipher: ChunkCipher,
    size: u64,
    payload_len: u64,
}

#[derive(Clone, Debug)]
enum ChunkCipher {
    Counted(Box<LessSafeKey>),
    Synthetic(SyntheticCipher),
}

impl RangeDecryptor {
    /// What any read needs of a ciphertext of `size` bytes: its header, or all of a short one.
    pub fn start_range(size: u64) -> Range<u64> {
        0..if size <= small::MAX_SIZE { size } else { HEADER_BYTES as u64 }
    }

    /// `size` is the whole ciphertext's length, and `start` is at least its [`RangeDecryptor::start_range`].
    pub fn new(
        mesh: MeshId,
        producer: MachineId,
        key: &ObjectKey,
        size: u64,
        start: &[u8],
    ) -> Result<Self, Error> {
        let start =
            start.get(..saturating_usize(Self::start_range(size).end)).ok_or(FormatError::Truncated)?;
        let header = start.first_chunk().ok_or(FormatError::Truncated)?;
        let is_short = size <= small::MAX_SIZE;
        if header.starts_with(&small::PREAMBLE) {
            if !is_short {
                return Err(FormatError::OutOfBounds("object size").into());
            }
            let payload = SmallCipher::new(key, mesh, producer).open(start).ok_or(Error::WrongKey)?;
            return Ok(Self(Body::Opened(payload)));
        }
        let (expected, cipher) = if header.starts_with(&synthetic::PREAMBLE) {
            let (expected, cipher) = SyntheticCipher::new(key, mesh, producer);
            (expected, ChunkCipher::Synthetic(cipher))
        } else {
            let (expected, key) = key.body(mesh, producer, Cipher::of(header)?);
            (expected, ChunkCipher::Counted(key.into()))
        };
        let payload_len = chunked_payload_len(size).ok_or(FormatError::OutOfBounds("object size"))?;
        if *header != expected {
            return Err(Error::WrongKey);
        }
        let chunks = Chunks { cipher, size, payload_len };
        Ok(Self(if is_short {
            Body::Opened(chunks.open_all(0, &start[HEADER_BYTES..])?)
        } else {
            Body::Chunks(chunks.into())
        }))
    }

    /// The length of the whole payload. Check that it is what the object's item implies.
    pub fn payload_len(&self) -> u64 {
        match &self.0 {
            Body::Opened(payload) => payload.len() as u64,
            Body::Chunks(chunks) => chunks.payload_len,
        }
    }

    /// The whole chunks that hold a range of the payload, in an object whose ciphertext has `size` bytes.
    /// None are needed for an empty range, nor beyond a start that is the whole object.
    pub fn ciphertext_range(size: u64, payload: &Range<u64>) -> Range<u64> {
        let first = Self::start_range(size).end;
        let offset = |chunk: u64| chunk.saturating_mul(SEALED_CHUNK_BYTES as u64).saturating_add(first);
        let start = offset(payload.start / CHUNK_BYTES as u64).min(size);
        if payload.is_empty() { start..start } else { start..offset(chunk_count(payload.end)).min(size) }
    }

    /// Decrypts `range` of the payload, given exactly its [`RangeDecryptor::ciphertext_range`].
    pub fn decrypt(&self, range: Range<u64>, ciphertext: &[u8]) -> Result<Vec<u8>, Error> {
        if range.start > range.end || range.end > self.payload_len() {
            return Err(FormatError::OutOfBounds("range").into());
        }
        let chunks = match &self.0 {
            Body::Opened(payload) => {
                return Ok(payload[saturating_usize(range.start)..saturating_usize(range.end)].to_vec());
            }
            Body::Chunks(chunks) => chunks,
        };
        let needed = Self::ciphertext_range(chunks.size, &range);
        check_len(ciphertext.len() as u64, needed.end - needed.start)?;
        let mut payload = chunks.open_all(range.start / CHUNK_BYTES as u64, ciphertext)?;
        payload.drain(..payload.len().min(saturating_usize(range.start % CHUNK_BYTES as u64)));
        payload.truncate(saturating_usize(range.end - range.start));
        Ok(payload)
    }
}

impl Chunks {
    /// The payload of some chunks in a row, of which the first has the index `first`.
    fn open_all(&self, first: u64, ciphertext: &[u8]) -> Result<Vec<u8>, Error> {
        let mut payload = Vec::with_capacity(ciphertext.len());
        for (chunk, index) in ciphertext.chunks(SEALED_CHUNK_BYTES).zip(first..) {
            self.open(index, chunk, &mut payload)?;
        }
        Ok(payload)
    }

    /// Appends one chunk's payload to `out`, or nothing.
    fn open(&self, index: u64, chunk: &[u8], out: &mut Vec<u8>) -> Result<(), Error> {
        let (is_last, start) = (index + 1 == chunk_count(self.payload_len), out.len());
        out.extend_from_slice(chunk);
        let opened = match &self.cipher {
            ChunkCipher::Counted(key) => key
                .open_in_place(chunk_nonce(index, is_last), Aad::empty(), &mut out[start..])
                .ok()
                .map(|it| it.len()),
            ChunkCipher::Synthetic(cipher) => cipher.open(index, is_last, &mut out[start..]),
        };
        out.truncate(start + opened.unwrap_or(0));
        opened.map(drop).ok_or(Error::BadChunk)
    }
}

/// Decrypts a whole object from ciphertext that arrives in pieces of any size. It holds one chunk.
#[derive(Debug)]
pub struct Decryptor {
    mesh: MeshId,
    producer: MachineId,
    key: ObjectKey,
    size: u64,
    /// Set once the start has arrived.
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

    /// Takes more ciphertext, and appends to `out` the payload of each chunk that it completes.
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

    /// The length of the start or chunk that is due, if one is.
    fn next_piece_len(&self) -> Option<usize> {
        let most = if self.object.is_some() {
            SEALED_CHUNK_BYTES as u64
        } else {
            RangeDecryptor::start_range(self.size).end
        };
        Some(saturating_usize((self.size - self.opened).min(most))).filter(|&len| len > 0)
    }

    fn open_pending(&mut self, out: &mut Vec<u8>) -> Result<(), Error> {
        if let Some(RangeDecryptor(Body::Chunks(chunks))) = &self.object {
            chunks.open(self.opened / SEALED_CHUNK_BYTES as u64, &self.pending, out)?;
        } else {
            let object = RangeDecryptor::new(self.mesh, self.producer, &self.key, self.size, &self.pending)?;
            if let Body::Opened(payload) = &object.0 {
                out.extend_from_slice(payload);
            }
            self.object = Some(object);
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
