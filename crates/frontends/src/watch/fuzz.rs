//! The fuzzer's way in to the watched folder's cursors. The program never calls it.

use std::fs::File;

use super::cursors::{Cursors, decode, hash_name};

/// Loads a file of cursors, and tries each against `watched`. Says how many there were.
pub fn cursors(shard: &[u8], watched: &File) -> usize {
    // The file of the last check for gaps is kept in the same way.
    decode::<(u64, u64)>(shard);
    let mut cursors = Cursors::default();
    cursors.add_shard(shard);
    let number = cursors.next_number();
    assert!(cursors.get(number).is_none(), "a new file took the number of an old one");
    for (_, cursor) in cursors.iter() {
        _ = cursor.saved.extend(watched, cursor.promised.len);
        cursor.clone().rename(hash_name("renamed"));
        assert!(cursor.offset.checked_add(cursor.promised.len).is_some(), "the next part has no offset");
    }
    cursors.iter().count()
}
