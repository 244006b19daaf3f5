//! Taking batches into the catalog.

use std::collections::BTreeMap;

use blindmesh_seal::{BatchRef, Label, MachineId, ObjectId};
use blindmesh_store::Cursor;
use rusqlite::{Connection, OptionalExtension, params};

use super::hashes::{self, Entry, Merge};
use super::row::{Details, Key};
use crate::{Error, Result};

/// Room for the pages that one storm keeps dirtying: the last leaf of every producer, and a run.
const CACHE_KIB: i64 = 96 << 10;

/// A batch, as far as it could be opened.
pub(crate) struct Arrival {
    pub batch: BatchRef,
    pub producer_name: String,
    /// Its seeds were not to be had, so it is worth another try.
    pub sealed: bool,
    pub objects: Vec<Described>,
}

/// One object of an [`Arrival`].
pub(crate) struct Described {
    pub id: ObjectId,
    /// Of the plaintext.
    pub size: u64,
    pub label: Option<Label>,
}

/// The one connection that changes the catalog.
pub(crate) struct Writer {
    db: Connection,
    producers: Producers,
    merge: Option<Merge>,
}

/// The `producers` table: each one's number, and the name that its objects are filed under.
type Producers = BTreeMap<MachineId, (i64, String)>;

impl Writer {
    pub(super) fn new(db: Connection) -> Result<Self> {
        db.pragma_update(None, "cache_size", -CACHE_KIB)?;
        // A page that many transactions in a row rewrite then reaches the main file once.
        db.pragma_update(None, "wal_autocheckpoint", 16_384)?;
        db.pragma_update(None, "journal_size_limit", 16 << 20)?;
        db.pragma_update(None, "temp_store", "MEMORY")?;
        let producers = db
            .prepare("SELECT id, number, name FROM producers")?
            .query_map([], |row| Ok((MachineId::from_bytes(row.get(0)?), (row.get(1)?, row.get(2)?))))?
            .collect::<Result<_, _>>()?;
        Ok(Self { db, producers, merge: None })
    }

    /// The store's cursor, as of the last batch taken in.
    pub fn cursor(&self) -> Result<Cursor> {
        let mut select = self.db.prepare_cached("SELECT cursor FROM progress")?;
        let saved: Option<Vec<u8>> = select.query_row([], |row| row.get(0)).optional()?;
        saved.map_or(Ok(Cursor::default()), |bytes| minicbor::decode(&bytes).or(Err(Error::CatalogDamaged)))
    }

    /// The name that each producer's objects are filed under.
    pub fn producers(&self) -> impl Iterator<Item = (MachineId, &str)> {
        self.producers.iter().map(|(producer, (_, name))| (*producer, name.as_str()))
    }

    /// Adds new batches, names the objects of those that had been sealed, and ignores the rest. All
    /// of it happens or none, together with the move to `cursor`.
    pub fn add(&mut self, arrivals: Vec<Arrival>, cursor: Option<Cursor>) -> Result<()> {
        let db = self.db.transaction()?;
        let (mut new_hashes, mut new_producers) = (Vec::new(), Producers::new());
        for arrival in arrivals {
            let id = arrival.batch.producer;
            if !self.producers.contains_key(&id) && !new_producers.contains_key(&id) {
                new_producers.insert(id, add_producer(&db, id, &arrival.producer_name)?);
            }
            let (producer, name) = self.producers.get(&id).unwrap_or_else(|| &new_producers[&id]);
            if *name != arrival.producer_name {
                return Err(Error::CatalogDamaged);
            }
            add_batch(&db, *producer, arrival, &mut new_hashes)?;
        }
        hashes::insert(&db, new_hashes)?;
        if let Some(cursor) = cursor {
            let cursor = minicbor::to_vec(cursor).expect("a Vec takes any write");
            db.prepare_cached("INSERT OR REPLACE INTO progress VALUES (1, ?)")?.execute([cursor])?;
        }
        db.commit()?;
        self.producers.append(&mut new_producers);
        Ok(())
    }

    /// Does a little of the work that can wait. False if there is none.
    pub fn tidy(&mut self) -> Result<bool> {
        let db = self.db.transaction()?;
        let merge = self.merge.take().map_or_else(|| Merge::begin(&db), |merge| Ok(Some(merge)))?;
        let Some(mut merge) = merge else { return Ok(false) };
        let finished = merge.step(&db)?;
        db.commit()?;
        self.merge = (!finished).then_some(merge);
        Ok(true)
    }
}

fn add_batch(db: &Connection, producer: i64, arrival: Arrival, new_hashes: &mut Vec<Entry>) -> Result<()> {
    let BatchRef { first, count, id, .. } = arrival.batch;
    let known = db
        .prepare_cached("SELECT number, sealed FROM batches WHERE producer = ? AND first = ? AND id = ?")?
        .query_row(params![producer, first, id.as_bytes()], |row| row.try_into())
        .optional()?;
    let number = match known {
        None => {
            let number = db
                .prepare_cached("INSERT INTO batches VALUES (NULL, ?, ?, ?, ?, ?)")?
                .insert(params![producer, first, count, id.as_bytes(), arrival.sealed])?;
            let prefixes = arrival.objects.iter().map(|object| hashes::prefix(&object.id));
            new_hashes.extend((0..).zip(prefixes).map(|(item, prefix)| Entry {
                prefix,
                batch: number,
                item,
            }));
            number
        }
        Some((number, true)) if !arrival.sealed => {
            unseal_batch(db, number, &arrival)?;
            number
        }
        Some(_) => return Ok(()),
    };
    add_objects(db, number, arrival)
}

fn add_producer(db: &Connection, id: MachineId, name: &str) -> Result<(i64, String)> {
    let mut insert = db.prepare_cached("INSERT INTO producers VALUES (NULL, ?, ?)")?;
    Ok((insert.insert(params![id.as_bytes(), name])?, name.to_owned()))
}

/// Takes out the nameless rows that stood in for a batch's objects.
fn unseal_batch(db: &Connection, number: i64, arrival: &Arrival) -> Result<()> {
    let Arrival { batch, producer_name, .. } = arrival;
    let key = Key::nameless(producer_name);
    let delete = "DELETE FROM objects
        WHERE name = ? AND version = ? AND part = ? AND position >= ? AND position < ? AND batch = ?";
    db.prepare_cached(delete)?.execute(params![
        key.name,
        key.version,
        key.part,
        batch.first,
        batch.end(),
        number
    ])?;
    db.prepare_cached("UPDATE batches SET sealed = FALSE WHERE number = ?")?.execute([number])?;
    Ok(())
}

fn add_objects(db: &Connection, number: i64, arrival: Arrival) -> Result<()> {
    let mut insert = db.prepare_cached("INSERT OR IGNORE INTO objects VALUES (?, ?, ?, ?, ?, ?, ?)")?;
    let mut details = Vec::new();
    for (position, object) in arrival.batch.positions().zip(arrival.objects) {
        let key = Key::new(&arrival.producer_name, position, &object);
        Details::new(object.size, object.label).encode(&key, &arrival.batch, &mut details);
        insert.execute(params![
            key.name,
            key.version,
            key.part,
            key.position,
            key.id.as_bytes(),
            number,
            details
        ])?;
    }
    Ok(())
}
