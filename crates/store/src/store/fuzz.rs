//! The fuzzer's way in to the index. The program never calls it.

use std::sync::Arc;

use blindmesh_seal::MeshId;
pub use rusqlite::types::Value;

use super::{Options, Store};
use crate::index::Index;
use crate::index::rows::{Head, Tag};
use crate::{Disk, Result};

/// Opens a store as if its index had these rows, with good checksums. A thread may use one at a time.
pub fn open(disk: Arc<dyn Disk>, mesh: MeshId, rows: Vec<(Vec<u8>, Vec<u8>)>) -> Result<Store> {
    let mut store = Store::unread(disk, mesh, Options::default(), Index::scratch(rows))?;
    store.ledger.index.get::<Head>(&Tag::Head.key(&[]))?;
    store.catch_up()?;
    store.check_large_files()?;
    Ok(store)
}

/// The keys and values of a store's index, as of its last checkpoint.
pub fn rows(store: &Store) -> Vec<(Vec<u8>, Vec<u8>)> {
    store.ledger.index.dump()
}

/// Stores some rows, overwrites a column of the last, and then reads and writes beside it.
pub fn spoil_table(rows: Vec<(Vec<u8>, Vec<u8>)>, column: u8, value: Value) {
    let Some((key, _)) = rows.last().cloned() else { return };
    let mut index = Index::scratch(rows);
    index.spoil(&key, column, value);
    _ = index.dump();
    index.delete(key);
    index.begin_checkpoint().write();
}
