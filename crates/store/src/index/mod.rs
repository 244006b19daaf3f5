//! The index: an ordered map that can always be rebuilt from the logs.
//!
//! Changes collect in memory, and reach SQLite in a [`Checkpoint`] only after all that they describe
//! is durable. So a write never waits for SQLite, and no crash leaves the index ahead of the logs.

#[cfg(feature = "testing")]
mod fuzz;
mod lookups;
mod recent;
pub(crate) mod rows;
mod sqlite;

use std::collections::BTreeMap;
use std::fmt::Display;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle};

use blindmesh_platform::stand_in;
use minicbor::{Decode, Encode};
use parking_lot::Mutex;

use crate::{Error, Result, replay};
pub use lookups::LendThread;
pub(crate) use lookups::Lookups;
use recent::Recent;
use sqlite::{Change, Page, Pair, Table, TableError};

/// Most scans stop after a row or two, so they start with small reads.
const FIRST_PAGE_ROWS: usize = 2;
const MAX_PAGE_ROWS: usize = 512;
/// The later pages of a long scan would only push the rest out of [`Recent`].
const REMEMBERED_PAGE_ROWS: usize = 32;

/// Where the index lives.
#[derive(Clone, Debug, Default)]
pub enum IndexLocation {
    /// In memory: it is rebuilt at every start.
    #[default]
    Memory,
    /// In this file of the real file system, whose folder must exist.
    File(PathBuf),
}

impl IndexLocation {
    /// Where the index that is meant to be at `path` is, or will be.
    pub fn path_in_use(path: &Path) -> PathBuf {
        stand_in::in_use(path, |path| files_of(path).any(|file| stand_in::has_bad_inode(&file)))
    }

    /// Deletes the index, which must not be open. The next start makes it again.
    pub fn discard(&self) {
        let Self::File(path) = self else { return };
        for name in files_of(path) {
            // A file may not be there. One that stays is found wrong again, and the index is then kept in memory.
            std::fs::remove_file(name).ok();
        }
    }
}

fn files_of(index: &Path) -> impl Iterator<Item = PathBuf> {
    ["-wal", "-shm", ""].into_iter().map(|suffix| {
        let mut name = index.as_os_str().to_owned();
        name.push(suffix);
        name.into()
    })
}

/// Anything that can be a row's value.
pub(crate) trait Value: Encode<()> + for<'b> Decode<'b, ()> {}
impl<T: Encode<()> + for<'b> Decode<'b, ()>> Value for T {}

pub(crate) struct Index {
    reader: Table,
    /// A connection of its own, so that readers need not wait for a checkpoint.
    writer: Table,
    /// Changes since the last checkpoint. `None` is a deletion.
    pending: BTreeMap<Vec<u8>, Option<Vec<u8>>>,
    /// It may be older than SQLite, but only at keys that are still pending.
    recent: Mutex<Recent>,
    /// A checkpoint that is being written on a thread of its own.
    writing: Option<JoinHandle<Checkpoint>>,
    broken: AtomicBool,
    /// Unless its owner may block.
    lookups: Option<Mutex<Lookups>>,
}

impl Index {
    /// Opens the index as it is, if there is one. A power cut or a full disk can leave one that was never begun,
    /// and a backup one that its log does not go with.
    pub fn open(location: &IndexLocation) -> Result<Option<Self>> {
        match location {
            IndexLocation::File(path) if path.exists() && !replay::would_mix(path, |_, _| {}) => {
                let index = Some(Self::connect(location)?).filter(|index| !index.reader.is_empty());
                Ok(index.inspect(|index| replay::stamp_if_bare(&index.writer.0.lock())))
            }
            _ => Ok(None),
        }
    }

    fn connect(location: &IndexLocation) -> Result<Self> {
        let tables = match location {
            IndexLocation::Memory => Table::open(None).map(|table| (table.clone(), table)),
            IndexLocation::File(path) => {
                Table::open(Some(path)).and_then(|t| Ok((t, Table::open(Some(path))?)))
            }
        };
        let (reader, writer) = tables.map_err(|fault| {
            tracing::warn!(%fault, "the index cannot be opened, so it will be made again from the stored objects; nothing is lost");
            Error::Index
        })?;
        let (pending, recent, broken) = Default::default();
        Ok(Self { reader, writer, pending, recent, writing: None, broken, lookups: None })
    }

    /// Starts an empty index in place of whatever was there. If the disk will not take one, it is
    /// kept in memory: a machine with a full disk must still serve what it has.
    pub fn create(location: &IndexLocation) -> Result<Self> {
        location.discard();
        let start = |location| {
            let index = Self::connect(location)?;
            index.writer.start().map_err(|fault| index.distrust(fault))?;
            Ok(index)
        };
        start(location).or_else(|_: Error| {
            // What was made of it may have taken the last of the room.
            location.discard();
            start(&IndexLocation::Memory)
        })
    }

    /// Closes this index, and starts an empty one in its place.
    pub fn replace(self, location: &IndexLocation) -> Result<Self> {
        drop(self);
        Self::create(location)
    }

    /// With these, the index counts as broken if the disk hangs on a read of it.
    pub fn set_lookups(&mut self, lookups: Option<Lookups>) {
        let is_in_memory = Arc::ptr_eq(&self.reader.0, &self.writer.0);
        self.lookups = lookups.filter(|_| !is_in_memory).map(Mutex::new);
    }

    pub fn has_hung(&self) -> bool {
        self.lookups.as_ref().is_some_and(|lookups| lookups.lock().has_hung())
    }

    pub fn into_broken(self) -> Self {
        self.broken.store(true, Ordering::Relaxed);
        self
    }

    /// Notes that the index cannot be trusted, so that the store rebuilds it.
    pub fn distrust(&self, why: impl Display) -> Error {
        if !self.broken.swap(true, Ordering::Relaxed) {
            tracing::warn!(%why, "the index is wrong, and will be made again from the stored objects; nothing is lost");
        }
        Error::Index
    }

    pub fn is_broken(&self) -> bool {
        self.broken.load(Ordering::Relaxed)
    }

    pub fn get<T: Value>(&self, key: &[u8]) -> Result<Option<T>> {
        if let Some(pending) = self.pending.get(key) {
            return pending.as_deref().map(|value| self.decode(value)).transpose();
        }
        let first = self.stored_page(key, 1)?.pop();
        first.filter(|row| row.0 == key).map(|row| self.decode(&row.1)).transpose()
    }

    pub fn set<T: Value>(&mut self, key: Vec<u8>, value: &T) {
        let value = minicbor::to_vec(value).expect("rows encode into memory without fail");
        self.pending.insert(key, Some(value));
    }

    pub fn delete(&mut self, key: Vec<u8>) {
        self.pending.insert(key, None);
    }

    /// The rows from `from` on that share its first `prefix_len` bytes, in order.
    pub fn scan<T: Value>(
        &self,
        from: Vec<u8>,
        prefix_len: usize,
    ) -> impl Iterator<Item = Result<(Vec<u8>, T)>> {
        let prefix = from[..prefix_len].to_vec();
        let mut pending = self.pending.range(from.clone()..).peekable();
        let mut stored = self.stored(from).peekable();
        let merged = std::iter::from_fn(move || {
            let next_pending = pending.peek().map(|row| row.0);
            match stored.peek() {
                Some(Ok((key, _))) if next_pending.is_some_and(|pending| pending <= key) => {
                    stored.next_if(|row| row.as_ref().is_ok_and(|row| Some(&row.0) == next_pending));
                }
                Some(_) => return stored.next().map(|row| row.map(|(key, value)| (key, Some(value)))),
                None => {}
            }
            pending.next().map(|(key, value)| Ok((key.clone(), value.clone())))
        });
        merged.take_while(move |row| !matches!(row, Ok((key, _)) if !key.starts_with(&prefix))).filter_map(
            |row| match row {
                Ok((key, value)) => Some(self.decode(&value?).map(|value| (key, value))),
                Err(error) => Some(Err(error)),
            },
        )
    }

    /// The values of all rows with this prefix, in order.
    pub fn values<T: Value>(&self, prefix: Vec<u8>) -> impl Iterator<Item = Result<T>> {
        let len = prefix.len();
        self.scan(prefix, len).map(|row| Ok(row?.1))
    }

    pub fn pending_rows(&self) -> usize {
        self.pending.len()
    }

    /// Takes a copy of the changes so far.
    pub fn begin_checkpoint(&mut self) -> Checkpoint {
        let changes = self.pending.iter().map(|(key, value)| (key.clone(), value.clone())).collect();
        Checkpoint { table: self.writer.clone(), changes, earlier: self.writing.take(), outcome: None }
    }

    pub fn is_writing(&self) -> bool {
        self.writing.is_some()
    }

    /// Ends the checkpoint that a thread is writing, if it has finished.
    pub fn collect(&mut self) {
        if let Some(Ok(checkpoint)) =
            self.writing.take_if(|thread| thread.is_finished()).map(JoinHandle::join)
        {
            self.end_checkpoint(checkpoint);
        }
    }

    /// Forgets the changes that SQLite now has. A checkpoint that is not yet written gets a thread.
    /// If one fails, its changes go with the next.
    pub fn end_checkpoint(&mut self, mut checkpoint: Checkpoint) {
        match checkpoint.outcome {
            None => {
                let write = move || {
                    checkpoint.write();
                    checkpoint
                };
                // Without a thread, the changes stay pending, and go with the next checkpoint.
                self.writing = thread::Builder::new().name("checkpoint".into()).spawn(write).ok();
            }
            Some(Ok(())) => {
                self.recent = Mutex::default();
                for (key, value) in checkpoint.changes {
                    if self.pending.get(&key) == Some(&value) {
                        self.pending.remove(&key);
                    }
                }
            }
            Some(Err(fault)) if !fault.is_full() => drop(self.distrust(fault)),
            Some(Err(_)) => {}
        }
    }

    /// SQLite's rows from `from` on, read a page at a time.
    fn stored(&self, from: Vec<u8>) -> impl Iterator<Item = Result<Pair>> {
        let (mut next, mut limit, mut page) = (Some(from), FIRST_PAGE_ROWS, Vec::new().into_iter());
        std::iter::from_fn(move || {
            if page.len() == 0 {
                let rows = match self.stored_page(&next.take()?, limit) {
                    Ok(rows) => rows,
                    Err(error) => return Some(Err(error)),
                };
                next = rows.last().map(|(key, _)| rows::after(key.clone()));
                limit = (limit + 3 * rows.len()).min(MAX_PAGE_ROWS);
                page = rows.into_iter();
            }
            page.next().map(Ok)
        })
    }

    /// Up to `limit` of SQLite's rows from `from` on. There are none only if the table ends there.
    fn stored_page(&self, from: &[u8], limit: usize) -> Result<Vec<Pair>> {
        let mut recent = self.recent.lock();
        if let Some(known) = recent.first_from(from) {
            return Ok(Vec::from_iter(known));
        }
        let page = self.page(from, limit)?;
        if limit > REMEMBERED_PAGE_ROWS {
            return Ok(page.rows);
        }
        let rows = page.rows.clone();
        recent.learn(page);
        Ok(rows)
    }

    /// Checks up to `limit` of SQLite's rows from `from` on. Gives the last one's key, if more may follow with the same first `prefix_len` bytes.
    pub fn check(&self, from: &[u8], prefix_len: usize, limit: usize) -> Result<Option<Vec<u8>>> {
        let Page { mut rows, is_last, .. } = self.page(from, limit)?;
        Ok(rows.pop().map(|(key, _)| key).filter(|key| !is_last && key.starts_with(&from[..prefix_len])))
    }

    fn page(&self, from: &[u8], limit: usize) -> Result<Page> {
        let page = match &self.lookups {
            Some(lookups) => lookups.lock().page(&self.reader, from, limit),
            None => self.reader.page(from, limit),
        };
        page.map_err(|fault| self.distrust(fault))
    }

    fn decode<T: Value>(&self, value: &[u8]) -> Result<T> {
        minicbor::decode(value).map_err(|error| self.distrust(error))
    }
}

impl Drop for Index {
    fn drop(&mut self) {
        self.writing.take().map(JoinHandle::join);
    }
}

/// Changes on their way to SQLite.
pub(crate) struct Checkpoint {
    table: Table,
    changes: Vec<Change>,
    /// The one before, which was still being written. This one has all its changes too.
    earlier: Option<JoinHandle<Checkpoint>>,
    outcome: Option<Result<(), TableError>>,
}

impl Checkpoint {
    /// Call only once all that the changes describe is durable.
    pub fn write(&mut self) {
        self.earlier.take().map(JoinHandle::join);
        self.outcome = Some(self.table.apply(&self.changes));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lookup_that_the_disk_never_answers_is_given_up_and_the_index_made_again() {
        let dir = tempfile::tempdir().unwrap();
        let location = IndexLocation::File(dir.path().join("index.db"));
        let mut index = Index::create(&location).unwrap();
        index.set_lookups(Some(Lookups::new(None, 0)));
        assert_eq!(index.get::<u8>(b"early").unwrap(), None);
        index.recent = Mutex::default();

        let table = index.reader.clone();
        let _hung = table.0.lock();
        assert!(matches!(index.get::<u8>(b"late"), Err(Error::Index)) && index.is_broken());
        assert!(matches!(index.get::<u8>(b"later"), Err(Error::Index)));
        assert_eq!(index.replace(&location).unwrap().get::<u8>(b"late").unwrap(), None);
    }

    #[test]
    fn a_disk_that_is_merely_slow_is_waited_for_once_earlier_indexes_have_been_given_up() {
        let dir = tempfile::tempdir().unwrap();
        let mut index = Index::create(&IndexLocation::File(dir.path().join("index.db"))).unwrap();
        index.set_lookups(Some(Lookups::new(None, 4)));
        let table = index.reader.clone();
        let slow = table.0.lock();
        thread::scope(|scope| {
            let lookup = scope.spawn(|| index.get::<u8>(b"late"));
            thread::sleep(std::time::Duration::from_secs(10));
            drop(slow);
            assert_eq!(lookup.join().unwrap().unwrap(), None);
        });
    }
}
