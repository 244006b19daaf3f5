//! The fuzzer's way in to the watched folder's cursors. The program never calls it.

use std::fs::File;

use super::cursors::{SLOT_BYTES, Slot};
use super::source::Source;
use super::upgrade;

/// Reads a file of the first release's cursors, and says how many there were.
pub fn old_cursors(shard: &[u8]) -> usize {
    upgrade::shard(shard).len()
}

/// Gives the bytes of a slot a good checksum, reads it, and tries it against `watched`. Says whether it had a cursor.
pub fn cursor(cbor: &[u8], watched: &File) -> bool {
    let mut slot = [0; SLOT_BYTES];
    let (checksum, rest) = slot.split_at_mut(8);
    rest.iter_mut().zip(cbor).for_each(|(byte, given)| *byte = *given);
    checksum.copy_from_slice(&blake3::hash(rest).as_bytes()[..8]);
    let Some(decoded @ Slot::Cursor(_, cursor)) = &Slot::decode(&slot) else { return false };
    let watched = Source::of(watched.try_clone().expect("a file can be opened"), None);
    _ = cursor.is_start_of(&watched, true);
    _ = cursor.outline.map(|it| it.ends_in(&watched, 1));
    assert!(decoded.encode().is_ok(), "a cursor has outgrown its slot");
    true
}
