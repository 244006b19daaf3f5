//! A catalog that lasts only as long as one read. It is in memory, unless it grows large.

use blindmesh_seal::{Dot, MachineId};
use parking_lot::Mutex;
use rusqlite::Connection;

use super::lives::{self, LastHistory};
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

    pub fn join(&self, producer: MachineId, pairs: &[[Dot; 2]]) -> Result<()> {
        let db = &self.writer.lock().db;
        let select = "SELECT number FROM producers WHERE id = ?";
        let producer = db.prepare_cached(select)?.query_row([producer.as_bytes()], |row| row.get(0))?;
        pairs
            .iter()
            .try_for_each(|&[last, next]| lives::note_prev(db, producer, (next.life, next.end - 1), last))
    }

    pub fn read<R>(&self, queries: impl FnOnce(&Snapshot) -> Result<R>) -> Result<R> {
        let mut writer = self.writer.lock();
        queries(&Snapshot::new(writer.db.transaction()?, &self.last_history, &self.retracted))
    }
}
