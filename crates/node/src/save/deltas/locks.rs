//! Locks that only a file's own bytes open.
//!
//! A block of 512 bytes may have one new reading, and its hash would give that away. So a memo is encrypted, and its key
//! is kept only under the hashes of some long and varied *windows* of the file. The next version opens it if it still has
//! any of those. A thief who has no version has to guess a whole window.

use blindmesh_pack::delta::{Roller, weak_hash};
use minicbor::{Decode, Encode};

/// The longer, the less likely it is that a window has only what can be guessed, such as a header or an index of times.
const WINDOW_BYTES: [usize; 4] = [32 << 10, 16 << 10, 8 << 10, LEAST_WINDOW_BYTES];
pub const LEAST_WINDOW_BYTES: usize = 4 << 10;
/// A file has the longest windows of which its start has this many. After those, they are ever further apart.
const ENOUGH_WINDOWS: usize = 6;
const MAX_WINDOWS: usize = 32;

pub type Key = [u8; 32];

/// A window of a file that is at hand.
pub struct Window {
    tag: u32,
    hash: Key,
}

/// A memo's key, under one window.
#[derive(Clone, Encode, Decode)]
pub struct Lock {
    /// The window's weak hash, by which it is found wherever it has moved.
    #[n(0)]
    tag: u32,
    #[cbor(n(1), with = "minicbor::bytes")]
    wrapped: Key,
}

/// Picks a file's windows as it passes.
pub struct Picker {
    pub window_bytes: usize,
    pub windows: Vec<Window>,
    /// The number of the window that is looked at next, and as much of it as has come.
    next: (u64, Vec<u8>),
    offset: u64,
}

impl Window {
    fn of(bytes: &[u8], secret: &Key) -> Self {
        Self { tag: weak_hash(bytes), hash: blake3::keyed_hash(secret, bytes).into() }
    }

    /// `salt` differs for each memo, so that the locks of two show nothing together.
    pub fn lock(&self, key: &Key, salt: &[u8]) -> Lock {
        Lock { tag: self.tag, wrapped: self.mask(key, salt) }
    }

    pub fn fits(&self, lock: &Lock) -> bool {
        self.tag == lock.tag
    }

    /// It is garbage if the window only has the same tag.
    pub fn unlock(&self, lock: &Lock, salt: &[u8]) -> Key {
        self.mask(&lock.wrapped, salt)
    }

    fn mask(&self, key: &Key, salt: &[u8]) -> Key {
        let mask = blake3::keyed_hash(&self.hash, salt);
        std::array::from_fn(|index| key[index] ^ mask.as_bytes()[index])
    }
}

impl Picker {
    /// One that has taken the start of a file, in the windows that suit it, of those no longer than `most_bytes`.
    pub fn after(head: &[u8], most_bytes: usize, secret: &Key) -> Self {
        let count = |&window_bytes: &usize| {
            let windows = head.chunks_exact(window_bytes).skip(first_window(window_bytes).into());
            windows.filter(|window| is_varied(window)).take(ENOUGH_WINDOWS).count()
        };
        let allowed = WINDOW_BYTES.into_iter().rev().filter(|&window_bytes| window_bytes <= most_bytes);
        let window_bytes = allowed.max_by_key(count).unwrap_or(LEAST_WINDOW_BYTES);
        let next = (first_window(window_bytes).into(), Vec::new());
        let mut picker = Self { window_bytes, windows: Vec::new(), next, offset: 0 };
        picker.update(head, secret);
        picker
    }

    /// Takes the next bytes.
    pub fn update(&mut self, bytes: &[u8], secret: &Key) {
        let (start, (number, window)) = (self.offset, &mut self.next);
        self.offset += bytes.len() as u64;
        while self.windows.len() < MAX_WINDOWS {
            let wanted_from = *number * self.window_bytes as u64 + window.len() as u64 - start;
            let Some(rest) = usize::try_from(wanted_from).ok().and_then(|from| bytes.get(from..)) else {
                return;
            };
            window.extend_from_slice(&rest[..rest.len().min(self.window_bytes - window.len())]);
            if window.len() < self.window_bytes {
                return;
            }
            if is_varied(window) {
                self.windows.push(Window::of(window, secret));
                *number += if self.windows.len() < ENOUGH_WINDOWS { 0 } else { *number / 2 };
            }
            *number += 1;
            window.clear();
        }
    }
}

/// The first window among these bytes, at any offset, that fits one of the locks.
pub fn search(bytes: &[u8], window_bytes: usize, locks: &[Lock], secret: &Key) -> Option<Window> {
    let (mut is_near_a_tag, near) = ([false; 1 << 12], |tag: u32| tag as usize >> 20);
    locks.iter().for_each(|lock| is_near_a_tag[near(lock.tag)] = true);
    let fits = |tag| is_near_a_tag[near(tag)] && locks.iter().any(|lock| lock.tag == tag);
    let start = Roller::new(bytes, window_bytes).position(fits)?;
    Some(Window::of(&bytes[start..start + window_bytes], secret))
}

/// A short one at the very start may be all header.
fn first_window(window_bytes: usize) -> u8 {
    (window_bytes < WINDOW_BYTES[0]).into()
}

/// Whether it has at least 256 different words of eight bytes. Zeros with a few readings among them have not.
fn is_varied(window: &[u8]) -> bool {
    let mut is_seen = [false; 1 << 12];
    let is_new = |word: &&[u8; 8]| !std::mem::replace(&mut is_seen[weak_hash(*word) as usize >> 20], true);
    window.as_chunks().0.iter().filter(is_new).nth(255).is_some()
}
