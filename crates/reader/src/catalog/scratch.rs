//! A catalog that lasts only as long as one read. It is in memory, unless it grows large.

use parking_lot::Mutex;
use rusqlite::Connection;

use super::lives::LastHistory;
use super::{Arrival, Snapshot, Writer};
use crate::Result;

pub(crate) struct Scratch {
    writer: Mutex<Writer>,
    last_history: LastHistory,
    retracted: crate::content::comparing::Memo,
}

impl Scratch {
    pub fn new() -> Result<Self> {
        // With no name, SQLite keeps what its cache cannot hold in a file that it has already deleted.
        let db = Connection::open("")?;
        db.set_prepared_statement_cache_capacity(128);
        db.execute_batch(include_str!("schema.sql"))?;
        Ok(Self {
            writer: Writer::new(db)?.into(),
            last_history: LastHistory::default(),
            retracted: Default::default(),
        })
    }

    pub fn add(&self, arrivals: Vec<Arrival>) -> Result<()> {
        self.writer.lock().add(arrivals, None)
    }

    pub fn read<R>(&self, queries: impl FnOnce(&Snapshot) -> Result<R>) -> Result<R> {
        let mut writer = self.writer.lock();
        queries(&Snapshot::new(writer.db.transaction()?, &self.last_history, &self.retracted))
    }
}
