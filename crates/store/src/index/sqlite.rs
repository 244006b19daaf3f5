//! An ordered table of checksummed rows in SQLite.
//!
//! SQLite hands back a flipped bit without complaint. So each row carries a checksum of its key and
//! value, and a row is reported absent only if the rows on both sides of the gap are intact.

use std::path::Path;
use std::sync::Arc;

use parking_lot::Mutex;
use rusqlite::{Connection, ErrorCode, params};

/// A key, and its value or its deletion.
pub(crate) type Change = (Vec<u8>, Option<Vec<u8>>);

/// A key and its value.
pub(crate) type Pair = (Vec<u8>, Vec<u8>);

/// `NORMAL` may lose the last transactions in a power cut, which only lengthens the next rescan.
const SETUP: &str = "
    PRAGMA journal_mode = WAL;
    PRAGMA synchronous = NORMAL;
    PRAGMA cache_size = -2048;
    PRAGMA journal_size_limit = 4194304;
    PRAGMA cell_size_check = ON;
    CREATE TABLE IF NOT EXISTS rows (key BLOB PRIMARY KEY, value BLOB, crc INTEGER) WITHOUT ROWID;";
const BEFORE: &str = "SELECT key, value, crc FROM rows WHERE key < ?1 ORDER BY key DESC LIMIT 1";
const FROM: &str = "SELECT key, value, crc FROM rows WHERE key >= ?1 ORDER BY key";

#[derive(Debug, thiserror::Error)]
pub(crate) enum Fault {
    #[error(transparent)]
    Sqlite(#[from] rusqlite::Error),
    #[error("a row fails its checksum, or is out of order")]
    Row,
}

impl Fault {
    pub fn is_full(&self) -> bool {
        matches!(self, Self::Sqlite(error) if error.sqlite_error_code() == Some(ErrorCode::DiskFull))
    }
}

/// One connection. Clones share it.
#[derive(Clone)]
pub(crate) struct Table(Arc<Mutex<Connection>>);

impl Table {
    pub fn open(path: Option<&Path>) -> Result<Self, Fault> {
        let connection = path.map_or_else(Connection::open_in_memory, Connection::open)?;
        connection.execute_batch(SETUP)?;
        Ok(Self(Arc::new(Mutex::new(connection))))
    }

    /// Up to `limit` rows from `from` on.
    pub fn rows(&self, from: &[u8], limit: usize) -> Result<Vec<Pair>, Fault> {
        let connection = self.0.lock();
        let rows = select(&connection, FROM, from, limit)?;
        let ordered = rows.is_sorted_by(|a, b| a.0 < b.0) && rows.first().is_none_or(|row| *row.0 >= *from);
        let exact = rows.first().is_some_and(|row| row.0 == from);
        if ordered && (exact || select(&connection, BEFORE, from, 1)?.iter().all(|row| *row.0 < *from)) {
            Ok(rows)
        } else {
            Err(Fault::Row)
        }
    }

    /// Applies all the changes, or none.
    pub fn apply(&self, changes: &[Change]) -> Result<(), Fault> {
        let mut connection = self.0.lock();
        let transaction = connection.transaction()?;
        {
            let mut replace = transaction.prepare_cached("REPLACE INTO rows VALUES (?1, ?2, ?3)")?;
            let mut delete = transaction.prepare_cached("DELETE FROM rows WHERE key = ?1")?;
            for (key, value) in changes {
                match value {
                    Some(value) => replace.execute(params![key, value, checksum(key, value)])?,
                    None => delete.execute([key])?,
                };
            }
        }
        Ok(transaction.commit()?)
    }
}

fn select(connection: &Connection, sql: &str, key: &[u8], limit: usize) -> Result<Vec<Pair>, Fault> {
    let mut statement = connection.prepare_cached(sql)?;
    let rows = statement.query_and_then([key], |row| {
        let (key, value): Pair = (row.get(0)?, row.get(1)?);
        if checksum(&key, &value) == row.get::<_, u32>(2)? { Ok((key, value)) } else { Err(Fault::Row) }
    })?;
    rows.take(limit).collect()
}

fn checksum(key: &[u8], value: &[u8]) -> u32 {
    let mut hasher = crc32fast::Hasher::new_with_initial(key.len() as u32);
    hasher.update(key);
    hasher.update(value);
    hasher.finalize()
}
