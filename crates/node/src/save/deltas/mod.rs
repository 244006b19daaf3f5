//! Saving only what has changed in a watched file.
//!
//! A gateway cannot read what it has saved. So it keeps a `memo` of each recent object: the hashes of its blocks, under
//! `locks` that only the object's own bytes open. A `differ` compares each new object with the memo that fits it, and the
//! `memos` say which may still be used. See journal/deltas.md.

mod differ;
mod large_names;
mod locks;
mod memo;
mod memos;
mod shelf;
#[cfg(test)]
mod tests;

pub(super) use differ::{Differ, Resting};
pub(super) use memos::Draft;
pub use memos::Memos;

/// What a disk keeps in place of a file's name.
pub fn hash_name(name: &str) -> [u8; 32] {
    blake3::derive_key("blindmesh/1 watched name", name.as_bytes())
}
