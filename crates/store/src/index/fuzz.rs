//! An index for the fuzzer, which cannot wait for SQLite to start at every input.

use std::collections::BTreeMap;

use rusqlite::types::Value;

use super::Index;
use super::sqlite::{Pair, Table};

thread_local!(static TABLE: Table = Table::open(None).expect("a table in memory"));

impl Index {
    /// An index with these rows. It takes its table from the last one that this thread made.
    pub fn scratch(rows: Vec<Pair>) -> Self {
        let table = TABLE.with(Table::clone);
        let cleared = table.0.lock().prepare_cached("DELETE FROM rows").and_then(|mut all| all.execute([]));
        assert!(cleared.is_ok() && table.start().is_ok(), "a table in memory can be emptied");
        let pending: BTreeMap<_, _> = rows.into_iter().map(|(key, value)| (key, Some(value))).collect();
        Self {
            lookups: None,
            reader: table.clone(),
            writer: table,
            pending,
            recent: Default::default(),
            writing: None,
            broken: false.into(),
        }
    }

    /// Every row that has been checkpointed.
    pub fn dump(&self) -> Vec<Pair> {
        self.stored(vec![0]).map_while(Result::ok).collect()
    }

    /// Checkpoints, and then overwrites one column of one row behind the index's back.
    pub fn spoil(&mut self, key: &[u8], column: u8, value: Value) {
        let mut checkpoint = self.begin_checkpoint();
        checkpoint.write();
        self.end_checkpoint(checkpoint);
        let column = ["key", "value", "next", "crc"][usize::from(column % 4)];
        let (table, sql) = (self.writer.0.lock(), format!("UPDATE rows SET {column} = ? WHERE key = ?"));
        table.prepare_cached(&sql).and_then(|mut update| update.execute((value, key))).ok();
    }
}
