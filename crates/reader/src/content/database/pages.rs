//! What becomes of a database's pages on the disk. Each ends with a checksum, and on a laptop with a passphrase it is encrypted.
//!
//! ```text
//! contents | nonce, if it is encrypted | CRC of its offset and all that
//! ```
//!
//! The cipher is a stream, so a flipped bit stays one bit, and the rest of a damaged page can be rescued. It hides names from
//! whoever reads the disk. Whoever can write to it could as well replace the program.

use blindmesh_seal::{Entropy, OsEntropy};
use blindmesh_store::replay::{FRAME_HEADER_BYTES, LOG_HEADER_BYTES, is_page};
use blindmesh_unseal::OpeningKey;
use chacha20::XChaCha20;
use chacha20::cipher::{KeyIvInit, StreamCipher};
use zeroize::Zeroizing;

const CHECKSUM_BYTES: u8 = 4;
const NONCE_BYTES: usize = RESERVED_FOR_NONCE as usize;
const RESERVED_FOR_NONCE: u8 = 24;
/// SQLite reads the start of the first page by itself. That has only sizes and counters.
pub(super) const HEADER_BYTES: usize = 100;
const MAGIC: &[u8] = b"SQLite format 3\0";
/// The log's own checksum, which ends each frame's header.
const SUM_BYTES: usize = 8;

/// Encrypts what a laptop keeps of names. It follows from the laptop's own key, which a passphrase locks.
#[derive(Clone)]
pub(crate) struct PageKey(Zeroizing<[u8; 32]>);

impl PageKey {
    pub fn of(key: &OpeningKey) -> Self {
        Self(blake3::derive_key("blindmesh/7 pages", &key.to_seed()[..]).into())
    }

    /// The same for a small file: a nonce, and then the ciphertext.
    pub fn encrypt(&self, plaintext: &[u8]) -> Vec<u8> {
        let (nonce, mut bytes) = (new_nonce(), plaintext.to_vec());
        self.apply(&nonce, &mut bytes);
        [&nonce[..], &bytes].concat()
    }

    pub fn decrypt(&self, stored: &[u8]) -> Option<Vec<u8>> {
        let (nonce, ciphertext) = stored.split_first_chunk()?;
        let mut bytes = ciphertext.to_vec();
        self.apply(nonce, &mut bytes);
        Some(bytes)
    }

    fn apply(&self, nonce: &[u8; NONCE_BYTES], bytes: &mut [u8]) {
        XChaCha20::new((&*self.0).into(), nonce.into()).apply_keystream(bytes);
    }

    /// Encrypts or decrypts all of a page that goes before its checksum.
    fn apply_to_page(&self, page: &mut [u8]) {
        let start = if page.starts_with(MAGIC) { HEADER_BYTES } else { 0 };
        let (contents, nonce) = page.split_last_chunk_mut().expect("a page is longer than a nonce");
        self.apply(nonce, &mut contents[start..]);
    }

    /// SQLite sums the pages of its log as it sees them, which would confirm a guess at one. A sum is always written over the last.
    fn apply_to_sum(&self, sum: &mut [u8], offset: u64) {
        let mut nonce = [0; NONCE_BYTES];
        nonce[..8].copy_from_slice(&offset.to_le_bytes());
        self.apply(&nonce, sum);
    }
}

fn new_nonce() -> [u8; NONCE_BYTES] {
    let mut nonce = [0; NONCE_BYTES];
    OsEntropy.fill(&mut nonce);
    nonce
}

/// How one database's pages are stored.
#[derive(Clone, Default)]
pub(crate) struct Pages(pub Option<PageKey>);

impl Pages {
    /// How many bytes at the end of each page are ours. SQLite only ever sees zeros there, so the log's own checksums hold.
    pub fn reserved_bytes(&self) -> u8 {
        CHECKSUM_BYTES + if self.0.is_some() { RESERVED_FOR_NONCE } else { 0 }
    }

    /// Whether the database that begins with this header is stored so. An empty one may be.
    pub fn suit(&self, header: &[u8]) -> bool {
        header.get(20).is_none_or(|&reserved| reserved == self.reserved_bytes())
    }

    /// Turns what SQLite writes into what is stored. False if that is a part of a page, which could not be encrypted.
    pub fn store(&self, bytes: &mut [u8], offset: u64) -> bool {
        if is_page(bytes.len()) {
            let (contents, sum) = split(bytes);
            if let Some(key) = &self.0 {
                *contents.last_chunk_mut().expect("a page is longer than a nonce") = new_nonce();
                key.apply_to_page(contents);
            }
            sum.copy_from_slice(&checksum(contents, offset));
        } else if bytes.len() == FRAME_HEADER_BYTES {
            self.apply_to_sum_before(bytes, offset);
        }
        self.0.is_none() || is_page(bytes.len()) || bytes.len() <= LOG_HEADER_BYTES
    }

    /// Turns what is stored back into what SQLite wrote. False if it is a page whose checksum is wrong.
    pub fn load(&self, bytes: &mut [u8], offset: u64) -> bool {
        if is_page(bytes.len()) {
            let (contents, sum) = split(bytes);
            let is_intact = *sum == checksum(contents, offset);
            self.0.iter().for_each(|key| key.apply_to_page(contents));
            let end = bytes.len() - usize::from(self.reserved_bytes());
            bytes[end..].fill(0);
            return is_intact;
        }
        if is_page(bytes.len().saturating_sub(FRAME_HEADER_BYTES)) {
            let (header, page) = bytes.split_at_mut(FRAME_HEADER_BYTES);
            self.apply_to_sum_before(header, offset);
            // A frame that a crash tore is no damage, and SQLite finds that itself.
            self.load(page, offset + FRAME_HEADER_BYTES as u64);
        } else if bytes.len() == SUM_BYTES && offset >= LOG_HEADER_BYTES as u64 {
            self.apply_to_sum_before(bytes, offset);
        }
        true
    }

    /// For bytes of the log that end with a frame's sum.
    fn apply_to_sum_before(&self, bytes: &mut [u8], offset: u64) {
        let at = bytes.len() - SUM_BYTES;
        self.0.iter().for_each(|key| key.apply_to_sum(&mut bytes[at..], offset + at as u64));
    }
}

/// A page's contents, and the place of its checksum.
fn split(page: &mut [u8]) -> (&mut [u8], &mut [u8]) {
    page.split_at_mut(page.len() - usize::from(CHECKSUM_BYTES))
}

/// It covers the offset, so that a page which was written to the wrong place is noticed too.
fn checksum(contents: &[u8], offset: u64) -> [u8; CHECKSUM_BYTES as usize] {
    let mut crc = crc32fast::Hasher::new();
    crc.update(&offset.to_le_bytes());
    crc.update(contents);
    crc.finalize().to_le_bytes()
}
