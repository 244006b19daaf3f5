//! What was fetched lately, in memory. Only what is signed or encrypted goes here, so a thief learns no more from it than
//! from an archive.

use std::collections::HashMap;
use std::hash::Hash;

use parking_lot::Mutex;

/// Each cache has between one and two times this much.
const CACHED_BYTES: usize = 16 << 20;
/// What an entry takes beside its bytes.
const ENTRY_BYTES: usize = 512;

/// The newer entries, with their bytes, and the older, which all go at once.
type Halves<K, V> = (HashMap<K, V>, usize, HashMap<K, V>);

pub(crate) struct Cache<K, V>(Mutex<Halves<K, V>>);

impl<K, V> Default for Cache<K, V> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<K: Eq + Hash, V: Clone> Cache<K, V> {
    pub fn get(&self, key: &K) -> Option<V> {
        let (newer, _, older) = &*self.0.lock();
        newer.get(key).or_else(|| older.get(key)).cloned()
    }

    pub fn insert(&self, key: K, value: V, bytes: usize) {
        let (newer, newer_bytes, older) = &mut *self.0.lock();
        if *newer_bytes >= CACHED_BYTES {
            // A new table would grow by doubling each time, and leave holes in the heap.
            std::mem::swap(newer, older);
            newer.clear();
            *newer_bytes = 0;
        }
        if newer.insert(key, value).is_none() {
            *newer_bytes += ENTRY_BYTES + bytes;
        }
    }
}
