//! The names that a stream has had. It may never end, so all but the first few are remembered on the disk.

use std::collections::HashSet;
use std::fs::File;
use std::hash::{BuildHasher, RandomState};
use std::io::{self, BufReader, Read, Seek};
use std::num::NonZeroU64;
use std::path::PathBuf;

use blindmesh_platform::files::FileExt;

const MOST_IN_MEMORY: usize = 50_000;
const FIRST_SLOTS: u64 = 1 << 18;
const SLOT_BYTES: u64 = 8;

/// It keeps only hashes, under a key that is only in memory.
pub struct Seen {
    key: RandomState,
    first: HashSet<NonZeroU64>,
    later: Option<Table>,
    folder: PathBuf,
}

/// A hash table in a file with no name. A hash is in the first slot from its own on that was free. At least half are.
struct Table {
    file: File,
    slots: u64,
    len: u64,
}

impl Seen {
    pub fn new(folder: PathBuf) -> Self {
        Self { key: RandomState::new(), first: HashSet::new(), later: None, folder }
    }

    /// Says whether it is new.
    pub fn insert(&mut self, name: &str) -> io::Result<bool> {
        let hash = NonZeroU64::new(self.key.hash_one(name)).unwrap_or(NonZeroU64::MIN);
        if self.first.len() < MOST_IN_MEMORY || self.first.contains(&hash) {
            return Ok(self.first.insert(hash));
        }
        let table = match self.later.take() {
            Some(table) if table.len < table.slots / 2 => table,
            Some(full) => full.copied_into(self.new_table(2 * full.slots)?)?,
            None => self.new_table(FIRST_SLOTS)?,
        };
        self.later.insert(table).insert(hash)
    }

    fn new_table(&self, slots: u64) -> io::Result<Table> {
        // A logger's user may be able to reach only the node's socket, and the temporary folder may be in memory.
        let file = tempfile::tempfile_in(&self.folder).or_else(|_| tempfile::tempfile())?;
        file.set_len(slots * SLOT_BYTES).map(|()| Table { file, slots, len: 0 })
    }
}

impl Table {
    fn insert(&mut self, hash: NonZeroU64) -> io::Result<bool> {
        let (own, mut slot, mut found) = (hash.get().to_le_bytes(), hash.get() % self.slots, [0; 8]);
        loop {
            self.file.read_exact_at(&mut found, slot * SLOT_BYTES)?;
            if found == own {
                return Ok(false);
            } else if found == [0; 8] {
                self.len += 1;
                return self.file.write_all_at(&own, slot * SLOT_BYTES).map(|()| true);
            }
            slot = (slot + 1) % self.slots;
        }
    }

    fn copied_into(&self, mut larger: Self) -> io::Result<Self> {
        let (mut slots, mut found) = (BufReader::new(&self.file), [0; 8]);
        slots.rewind()?;
        for _ in 0..self.slots {
            slots.read_exact(&mut found)?;
            NonZeroU64::new(u64::from_le_bytes(found)).map(|hash| larger.insert(hash)).transpose()?;
        }
        Ok(larger)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_user_who_cannot_write_to_the_nodes_folder_has_a_table_too() {
        assert!(Seen::new("no/such/folder".into()).new_table(8).unwrap().insert(NonZeroU64::MIN).unwrap());
    }

    #[test]
    fn no_name_is_forgotten_however_many_follow() {
        let folder = tempfile::tempdir().unwrap();
        let mut seen = Seen::new(folder.path().to_owned());
        let names = || (0..200_000).map(|it| format!("{it}.csv"));
        assert!(names().all(|it| seen.insert(&it).unwrap()));
        assert!(names().all(|it| !seen.insert(&it).unwrap()));
        assert_eq!(seen.first.len(), MOST_IN_MEMORY);
        assert!(seen.later.is_some_and(|it| it.slots > FIRST_SLOTS));
    }
}
