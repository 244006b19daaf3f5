//! What a gateway remembers of one object, so that the next can rest on it.

use blindmesh_pack::delta::{Map, Sketch};
use blindmesh_seal::{Base, Entropy, OsEntropy, Priority, leaving_no_plaintext};
use minicbor::{Decode, Encode};
use rangemap::RangeSet;
use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, Nonce, UnboundKey};

use super::locks::{Key, Lock, Window};

/// The part of a memo that is not encrypted. But for sizes and the locks, nothing in it follows from the object's bytes.
#[derive(Clone, Encode, Decode)]
pub struct Memo {
    #[n(0)]
    pub subject: Subject,
    /// Of the object's plaintext.
    #[n(1)]
    pub size: u64,
    /// A whole object, and each delta that rests on the one before. The last is the object itself.
    #[n(2)]
    pub chain: Vec<Version>,
    /// As they were when the object was begun.
    #[n(3)]
    pub losses: Losses,
    #[n(4)]
    pub prospect: Prospect,
    #[n(5)]
    pub window_bytes: usize,
    /// Whether its file has changed in every long window at once, and so gets short ones.
    #[n(6)]
    pub changes_throughout: bool,
    #[n(7)]
    pub locks: Vec<Lock>,
    /// Whether an archive has said that some of its chain may be lost.
    #[cbor(n(8), default)]
    pub is_bereft: bool,
    /// Whether it is the stub of a file that has left the watched folder.
    #[cbor(n(9), default)]
    pub has_left: bool,
}

/// What is known of an object before its bytes.
#[derive(Clone, Copy, Encode, Decode)]
pub struct Subject {
    #[cbor(n(0), with = "minicbor::bytes")]
    pub name_hash: [u8; 32],
    /// Where it begins in its file.
    #[n(1)]
    pub offset: u64,
    /// The priority that it has if it is small.
    #[n(2)]
    pub priority: Priority,
    /// Whether its file is known to take the place of another.
    #[n(3)]
    pub overwrites: bool,
}

/// One object of a chain.
#[derive(Clone, Copy, Encode, Decode)]
pub struct Version {
    /// What a delta that rests on it says.
    #[n(0)]
    pub base: Base,
    /// Of its ciphertext.
    #[n(1)]
    pub sent_bytes: u64,
    /// Whether it is in a less urgent log than its own, only to follow its base.
    #[n(2)]
    pub is_demoted: bool,
}

/// Counts that change whenever something that this gateway has saved may have been lost.
#[derive(Clone, Copy, PartialEq, Eq, Encode, Decode)]
pub struct Losses {
    #[n(0)]
    pub rotted: u64,
    #[n(1)]
    pub unread: u64,
    #[n(2)]
    pub write_offs: u64,
}

/// How likely a memo is to be of use. Each kind has room of its own, so that photographs never crowd out a database.
#[derive(Clone, Copy, PartialEq, Eq, Encode, Decode)]
#[cbor(index_only)]
pub enum Prospect {
    /// Its file has changed before.
    #[n(0)]
    Changing,
    /// Its file is new, is no picture, and shrinks when it is packed.
    #[n(1)]
    Packable,
    /// Its file is new, and does not.
    #[n(2)]
    Dense,
}

/// The encrypted part.
pub struct Secrets {
    pub sketch: Sketch,
    /// Those of the chain's deltas.
    pub maps: Vec<Map>,
}

impl Memo {
    pub fn latest(&self) -> &Base {
        &self.chain.last().expect("a chain ends with the object itself").base
    }

    /// The key of its file, if the watcher can save that again.
    pub fn watched_file(&self) -> Option<u64> {
        self.latest().file.filter(|_| !self.has_left)
    }

    /// Whether its object, or any that it rests on, is at one of these positions.
    pub fn has_any_among(&self, positions: &RangeSet<u64>) -> bool {
        self.chain.iter().any(|it| positions.contains(&it.base.position))
    }

    /// A *stub* has no hashes, and nothing opens it. It only says what a delta rests on.
    pub fn is_stub(&self) -> bool {
        self.locks.is_empty()
    }

    /// How many bytes of its object lie in this stretch of a file of the same name.
    pub fn overlap_with(&self, subject: &Subject, len: u64) -> u64 {
        if self.subject.name_hash != subject.name_hash {
            return 0;
        }
        let end = (self.subject.offset + self.size).min(subject.offset.saturating_add(len));
        end.saturating_sub(self.subject.offset.max(subject.offset))
    }

    /// How many of these windows fit a lock.
    pub fn fitting(&self, windows: &[Window]) -> usize {
        windows.iter().filter(|window| self.locks.iter().any(|lock| window.fits(lock))).count()
    }

    /// Gives it its locks, and returns its encrypted part.
    pub fn seal(&mut self, Secrets { sketch, maps }: Secrets, windows: &[Window]) -> Vec<u8> {
        let (mut bytes, mut tail) = (sketch.into_bytes(), Vec::new());
        maps.iter().for_each(|map| map.encode(&mut tail));
        tail.extend((bytes.len() as u64).to_le_bytes());
        bytes.reserve_exact(tail.len() + CHACHA20_POLY1305.tag_len());
        bytes.append(&mut tail);
        let salt = self.latest().id;
        self.locks = leaving_no_plaintext(|| {
            let mut key = Key::default();
            OsEntropy.fill(&mut key);
            let (cipher, nonce) = cipher(&key);
            cipher.seal_in_place_append_tag(nonce, Aad::empty(), &mut bytes).expect("a memo is short");
            windows.iter().map(|window| window.lock(&key, salt.as_bytes())).collect()
        });
        bytes
    }

    /// `None` if no window opens it, or it has rotted.
    pub fn open(&self, mut bytes: Vec<u8>, windows: &[Window], seed: u64) -> Option<Secrets> {
        let lock_of = |window: &Window| self.locks.iter().find(|lock| window.fits(lock));
        let (window, lock) = windows.iter().find_map(|window| Some((window, lock_of(window)?)))?;
        let len = leaving_no_plaintext(|| {
            let (cipher, nonce) = cipher(&window.unlock(lock, self.latest().id.as_bytes()));
            cipher.open_in_place(nonce, Aad::empty(), &mut bytes).ok().map(|opened| opened.len())
        })?;
        let (rest, sketch_len) = bytes[..len].split_last_chunk()?;
        let sketch_len = usize::try_from(u64::from_le_bytes(*sketch_len)).ok()?;
        let mut rest = rest.get(sketch_len..)?;
        let maps = (1..self.chain.len()).map(|_| Map::decode(&mut rest).ok()).collect::<Option<_>>()?;
        bytes.truncate(sketch_len);
        Some(Secrets { sketch: Sketch::from_bytes(seed, bytes).ok()?, maps })
    }
}

/// Each key serves one memo, so the nonce is fixed.
fn cipher(key: &Key) -> (LessSafeKey, Nonce) {
    let key = UnboundKey::new(&CHACHA20_POLY1305, key).expect("it takes keys of 32 bytes");
    (LessSafeKey::new(key), Nonce::assume_unique_for_key([0; 12]))
}
