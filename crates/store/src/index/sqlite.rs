//! An ordered table of checksummed rows in SQLite.
//!
//! SQLite hands back a flipped bit without complaint, and a flip in a page's header hides whole rows.
//! So each row has a checksum, and names the row after it: a read proves what is there, and what is not.

use std::path::Path;
use std::sync::Arc;

use blindmesh_platform::files::SQLITE_VFS;
use blindmesh_seal::saturating_u32;
use parking_lot::Mutex;
use rusqlite::{Connection, ErrorCode, OpenFlags, params};

use crate::replay::Stamped;

/// A key, and its value or its deletion.
pub(crate) type Change = (Vec<u8>, Option<Vec<u8>>);

/// A key and its value.
pub(crate) type Pair = (Vec<u8>, Vec<u8>);

/// Rows that follow one another, with none left out.
pub(crate) struct Page {
    /// The key of the row before the first.
    pub before: Vec<u8>,
    pub rows: Vec<Pair>,
    /// Whether the table ends here.
    pub is_last: bool,
}

/// `NORMAL` may lose the last transactions in a power cut, which only lengthens the next rescan.
const SETUP: &str = "
    PRAGMA journal_mode = WAL;
    PRAGMA synchronous = NORMAL;
    PRAGMA fullfsync = ON;
    PRAGMA cache_size = -2048;
    PRAGMA journal_size_limit = 4194304;
    PRAGMA cell_size_check = ON;
    CREATE TABLE IF NOT EXISTS rows (key BLOB PRIMARY KEY, value BLOB, next INT, crc INT) WITHOUT ROWID;";
/// The row before a key, and all after that one. In one statement, so that it sees one version.
const AROUND: &str = "
    SELECT key, value, next, crc FROM rows
    WHERE key >= (SELECT max(key) FROM rows WHERE key < ?1) ORDER BY key";

#[derive(Debug, thiserror::Error)]
pub(crate) enum TableError {
    #[error(transparent)]
    Sqlite(#[from] rusqlite::Error),
    #[error("a row fails its checksum, or is missing")]
    Row,
    #[error("the disk has not answered a read of it")]
    Hung,
}

impl TableError {
    pub fn is_full(&self) -> bool {
        matches!(self, Self::Sqlite(error) if error.sqlite_error_code() == Some(ErrorCode::DiskFull))
    }
}

/// One connection. Clones share it.
#[derive(Clone)]
pub(crate) struct Table(pub(super) Arc<Mutex<Connection>>);

impl Table {
    pub fn open(path: Option<&Path>) -> Result<Self, TableError> {
        let connection = path.map_or_else(Connection::open_in_memory, |path| {
            Connection::open_with_flags_and_vfs(path, OpenFlags::default(), SQLITE_VFS)
        })?;
        connection.execute_batch(SETUP)?;
        Ok(Self(Arc::new(Mutex::new(connection))))
    }

    /// Gives a new table the row that comes before all others.
    pub fn start(&self) -> Result<(), TableError> {
        Link { key: Vec::new(), value: Vec::new(), next: None }.write(&self.0.lock())
    }

    /// Whether it lacks even that row.
    pub fn is_empty(&self) -> bool {
        self.0
            .lock()
            .query_row("SELECT NOT EXISTS (SELECT 1 FROM rows)", [], |row| row.get(0))
            .unwrap_or(false)
    }

    /// Up to `limit` rows from `from` on.
    pub fn page(&self, from: &[u8], limit: usize) -> Result<Page, TableError> {
        let (before, rows) = around(&self.0.lock(), from, limit)?;
        let is_last = rows.last().unwrap_or(&before).next.is_none();
        Ok(Page {
            before: before.key,
            rows: rows.into_iter().map(|row| (row.key, row.value)).collect(),
            is_last,
        })
    }

    /// Applies all the changes, or none.
    pub fn apply(&self, changes: &[Change]) -> Result<(), TableError> {
        let mut connection = self.0.lock();
        let transaction = Stamped::begin(&mut connection)?;
        changes.iter().try_for_each(|change| apply(&transaction, change))?;
        Ok(transaction.commit()?)
    }
}

/// A row as it is stored.
struct Link {
    key: Vec<u8>,
    value: Vec<u8>,
    /// The checksum of the next row's key.
    next: Option<u32>,
}

impl Link {
    fn read(row: &rusqlite::Row) -> Result<Self, TableError> {
        let link = Self { key: row.get(0)?, value: row.get(1)?, next: row.get(2)? };
        if link.checksum() == row.get::<_, u32>(3)? { Ok(link) } else { Err(TableError::Row) }
    }

    fn write(&self, connection: &Connection) -> Result<(), TableError> {
        let mut replace = connection.prepare_cached("REPLACE INTO rows VALUES (?1, ?2, ?3, ?4)")?;
        replace.execute(params![self.key, self.value, self.next, self.checksum()])?;
        Ok(())
    }

    fn checksum(&self) -> u32 {
        let mut hasher = crc32fast::Hasher::new_with_initial(saturating_u32(self.key.len()));
        hasher.update(&self.key);
        hasher.update(&self.value);
        hasher.update(&self.next.map_or(u64::MAX, u64::from).to_le_bytes());
        hasher.finalize()
    }
}

/// The row before a key, and up to `limit` rows after that one, with none left out.
fn around(connection: &Connection, key: &[u8], limit: usize) -> Result<(Link, Vec<Link>), TableError> {
    let mut statement = connection.prepare_cached(AROUND)?;
    let mut links = statement.query_and_then([key], Link::read)?;
    let before = links.next().transpose()?.filter(|before| *before.key < *key).ok_or(TableError::Row)?;
    let (mut rows, mut expected) = (Vec::new(), before.next);
    while let Some(next) = expected.filter(|_| rows.len() < limit) {
        let is_next = |link: &Link| crc32fast::hash(&link.key) == next && *link.key >= *key;
        let link = links.next().transpose()?.filter(is_next).ok_or(TableError::Row)?;
        expected = link.next;
        rows.push(link);
    }
    Ok((before, rows))
}

fn apply(connection: &Connection, (key, value): &Change) -> Result<(), TableError> {
    let (before, mut after) = around(connection, key, 1)?;
    let link = |value: &Vec<u8>, next| Link { key: key.clone(), value: value.clone(), next };
    match (after.pop().filter(|old| old.key == *key), value) {
        (None, None) => Ok(()),
        (Some(old), Some(value)) => link(value, old.next).write(connection),
        (None, Some(value)) => {
            link(value, before.next).write(connection)?;
            Link { next: Some(crc32fast::hash(key)), ..before }.write(connection)
        }
        (Some(old), None) => {
            connection.prepare_cached("DELETE FROM rows WHERE key = ?1")?.execute([key])?;
            Link { next: old.next, ..before }.write(connection)
        }
    }
}
