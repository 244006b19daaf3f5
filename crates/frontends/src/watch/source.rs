//! An open file, or a private copy of one. All bytes that the watcher reads come from here.

use std::fs::File;
use std::io::{self, Write};
use std::sync::Arc;

use blindmesh_node::Room;
use blindmesh_platform::files::{FileExt, Stat, free_bytes_beside, has_a_writer, open_without_following};
use blindmesh_seal::{Entropy, OsEntropy, leaving_no_plaintext, saturating_usize};
use chacha20::ChaCha20;
use chacha20::cipher::{KeyIvInit, StreamCipher, StreamCipherSeek};

use super::cards::{Card, Place};
use super::pulse;

#[derive(Clone)]
pub struct Source(Arc<Open>);

struct Open {
    /// `None` only as it is dropped.
    file: Option<Arc<File>>,
    card: Option<Card>,
    /// That of a private copy.
    key: Option<[u8; 32]>,
}

/// A private copy as it is written. It has no name, and its key is only in memory, so the gateway's disk opens nothing.
pub struct Copy {
    file: File,
    key: [u8; 32],
    len: u64,
}

/// A few bytes of a file, kept in memory but not in the clear.
#[derive(Clone)]
pub struct Scrap {
    bytes: Vec<u8>,
    key: [u8; 32],
}

impl Scrap {
    pub fn of(mut bytes: Vec<u8>) -> io::Result<Self> {
        let mut key = [0; 32];
        OsEntropy.fill(&mut key);
        apply_key(&key, 0, &mut bytes).map(|()| Self { bytes, key })
    }

    pub fn read(&self) -> io::Result<Vec<u8>> {
        let mut bytes = self.bytes.clone();
        apply_key(&self.key, 0, &mut bytes).map(|()| bytes)
    }
}

impl Source {
    pub fn open(place: &Place) -> io::Result<Self> {
        Ok(Self::of(place.run(open_without_following)?, place.card.clone()))
    }

    pub fn of(file: File, card: Option<Card>) -> Self {
        Self(Arc::new(Open { file: Some(Arc::new(file)), card, key: None }))
    }

    /// Makes a call on the file, in the way that its card needs.
    pub fn with<T: Send + 'static>(
        &self,
        work: impl FnOnce(&File) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let file = self.0.file.clone().expect("it is not being dropped");
        let outcome = match &self.0.card {
            Some(card) => card.run(move || work(&file)),
            None => work(&file),
        };
        pulse::note_answer();
        outcome
    }

    pub fn is(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }

    pub fn is_private(&self) -> bool {
        self.0.key.is_some()
    }

    pub fn card(&self) -> Option<Card> {
        self.0.card.clone()
    }

    pub fn stat(&self) -> io::Result<Stat> {
        self.with(Stat::of)
    }

    /// Whether its logger has deleted it, and their card could not take another like it for as long as it is open.
    pub fn keeps_its_loggers_room(&self) -> bool {
        let is_in_the_way =
            |it: Stat| it.links == 0 && self.with(free_bytes_beside).is_ok_and(|free| free < it.len);
        !self.is_private() && self.stat().is_ok_and(is_in_the_way)
    }

    /// `None` if the kernel will not say.
    pub fn has_a_writer(&self) -> Option<bool> {
        self.with(has_a_writer).ok()
    }

    /// There are fewer only if the file ends.
    pub fn read(&self, offset: u64, len: u64) -> io::Result<Vec<u8>> {
        let mut bytes = self.with(move |file| {
            let (mut bytes, mut filled) = (vec![0; saturating_usize(len)], 0);
            while filled < bytes.len() {
                match file.read_at(&mut bytes[filled..], offset + filled as u64) {
                    Ok(0) => break,
                    Ok(count) => filled += count,
                    Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                    Err(error) => return Err(error),
                }
            }
            bytes.truncate(filled);
            Ok(bytes)
        })?;
        if let Some(key) = &self.0.key {
            apply_key(key, offset, &mut bytes)?;
        }
        Ok(bytes)
    }

    /// Adds to a private copy that ends at this offset, and returns its new end. No offset is ever written twice.
    pub fn add_at(&self, offset: u64, mut bytes: Vec<u8>) -> io::Result<u64> {
        let (end, own) = (offset + bytes.len() as u64, self.stat()?.len);
        let key = self.0.key.as_ref().filter(|_| own == offset);
        apply_key(key.ok_or(io::ErrorKind::InvalidInput)?, own, &mut bytes)?;
        self.with(move |file| file.write_all_at(&bytes, own)).map(|()| end)
    }
}

impl Drop for Open {
    /// Closing a file can wait for its card too.
    fn drop(&mut self) {
        if let Some(card) = &self.card {
            let file = self.file.take();
            card.leave_to(move || drop(file));
        }
    }
}

impl Copy {
    /// Fails unless there is room for so many bytes.
    pub fn begin(room: &Room, bytes: u64) -> io::Result<Self> {
        room.claim(bytes)?;
        let mut key = [0; 32];
        OsEntropy.fill(&mut key);
        Ok(Self { file: tempfile::tempfile_in(room.folder())?, key, len: 0 })
    }

    pub fn add(&mut self, mut bytes: Vec<u8>) -> io::Result<()> {
        apply_key(&self.key, self.len, &mut bytes)?;
        self.len += bytes.len() as u64;
        self.file.write_all(&bytes)
    }

    pub fn finish(self) -> Source {
        Source(Arc::new(Open { file: Some(Arc::new(self.file)), card: None, key: Some(self.key) }))
    }
}

/// Each key serves one copy, and each offset of that is written once. So one nonce will do.
fn apply_key(key: &[u8; 32], offset: u64, bytes: &mut [u8]) -> io::Result<()> {
    leaving_no_plaintext(|| {
        let mut cipher = ChaCha20::new(key.into(), &[0; 12].into());
        cipher.try_seek(offset).and_then(|()| cipher.try_apply_keystream(bytes))
    })
    .map_err(|_| io::ErrorKind::FileTooLarge.into())
}
