//! The second lock on a librarian's sheets.
//!
//! A sheet waits in the outbox beside its capsule, which the laptop's own keys open, and it leads to the keys of whole
//! stations. So each round first publishes an empty *latch* under another capsule, and locks its sheets with the latch's key.
//! By then only archives have that capsule's seal, and they erase it after the laptop's removal.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use blindmesh_pack::{Effort, pack, unpack};
use blindmesh_seal::{Filing, ObjectId};
use bytes::Buf;
use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};

use super::Address;

/// The first byte of a locked sheet.
const LOCKED: u8 = 2;
/// That, the latch's position and id, and the sheet's length.
const HEAD_BYTES: usize = 1 + 8 + 32 + 8;

/// The object from whose key one round's locks come.
pub(super) struct Latch {
    position: u64,
    address: Address,
    locks_made: AtomicU64,
}

/// What one sheet is to be locked with. It cannot be copied, since its key must lock nothing else.
pub struct SheetLock {
    pub(super) key: [u8; 32],
    latch: (u64, ObjectId),
}

impl Latch {
    pub fn new(position: u64, address: Address) -> Self {
        Self { position, address, locks_made: AtomicU64::default() }
    }

    /// A round has one directory, whose lock is the first. Nothing else says what that is.
    pub fn lock_for(&self, filing: Filing) -> SheetLock {
        let number = if filing == Filing::Directory { 0 } else { self.locks_made.fetch_add(1, Relaxed) + 1 };
        let key = blake3::derive_key(
            "blindmesh/8 sheet lock",
            &[&self.address.key[..], &number.to_le_bytes()].concat(),
        );
        SheetLock { key, latch: (self.position, self.address.id) }
    }

    /// The position and id of a directory's latch, if it is locked.
    pub fn of(directory: &[u8]) -> Option<(u64, ObjectId)> {
        let mut head = directory.strip_prefix(&[LOCKED])?;
        Some((head.try_get_u64_le().ok()?, ObjectId::from_bytes(*head.first_chunk()?)))
    }
}

impl SheetLock {
    /// Encrypts a sheet, which could not be packed afterwards.
    pub fn close(self, sheet: Vec<u8>, may_pack: bool) -> Vec<u8> {
        let ((position, id), len) = (self.latch, sheet.len() as u64);
        let head = [&[LOCKED], &position.to_le_bytes()[..], id.as_bytes(), &len.to_le_bytes()].concat();
        let packed = may_pack.then(|| pack(&sheet, Effort::Quick)).flatten();
        let mut body = packed.filter(|it| it.len() < sheet.len()).unwrap_or(sheet);
        let (cipher, nonce) = cipher(&self.key);
        cipher
            .seal_in_place_append_tag(nonce, Aad::from(&head), &mut body)
            .expect("a sheet is far below the cipher's limit");
        [head, body].concat()
    }

    /// `None` unless this key locked these bytes, and the sheet has at most `most_bytes`.
    pub fn open(key: &[u8; 32], locked: &[u8], most_bytes: u64) -> Option<Vec<u8>> {
        let (head, body) = locked.split_at_checked(HEAD_BYTES)?;
        let len = Some(u64::from_le_bytes(*head.last_chunk()?)).filter(|&it| it <= most_bytes)?;
        let ((cipher, nonce), mut body) = (cipher(key), body.to_vec());
        let payload = cipher.open_in_place(nonce, Aad::from(head), &mut body).ok()?;
        if payload.len() as u64 == len { Some(payload.to_vec()) } else { unpack(payload, len).ok() }
    }
}

fn cipher(key: &[u8; 32]) -> (LessSafeKey, Nonce) {
    let key = UnboundKey::new(&CHACHA20_POLY1305, key).expect("the key has the cipher's length");
    (LessSafeKey::new(key), Nonce::assume_unique_for_key([0; NONCE_LEN]))
}
