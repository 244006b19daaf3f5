//! The fuzzer's way in to the catalog's rows. The program never calls it.

#![expect(clippy::cast_possible_truncation, reason = "any number will do")]

use std::cell::RefCell;
use std::collections::HashMap;
use std::ops::Range;

use blindmesh_seal::{BatchId, BatchRef, Dot, EraId, Life, MachineId, ObjectId};
pub use rusqlite::types::Value;
use rusqlite::{Connection, Params, params};

use super::hashes::{self, Entry, Merge};
use super::row::{Key, checksum};
use super::{Snapshot, create, lives};
use crate::Result;
use crate::resolve::versions::{Follow, History, Rank, Story};

const PRODUCER: MachineId = MachineId::from_bytes([1; 32]);
const BATCH: BatchId = BatchId::from_bytes([2; 32]);
const OBJECT: ObjectId = ObjectId::from_bytes([3; 32]);

/// The columns that are read, by table.
const COLUMNS: [(&str, &[&str]); 6] = [
    ("producers", &["id", "lives", "revision"]),
    ("lives", &["producer", "life", "story"]),
    (
        "batches",
        &["producer", "first", "count", "id", "sealed", "era", "life", "link", "may_have_twins", "is_open"],
    ),
    ("objects", &["name", "tier", "major", "minor", "position", "id", "batch", "file", "start", "details"]),
    ("hashes", &["prefix", "batch", "item", "crc"]),
    ("runs", &["level", "entries"]),
];

/// What a catalog of one object holds. Its rows are given good checksums.
pub struct Rows<'a> {
    /// The batch's first position and count; the object's major and minor rank, position and index.
    pub numbers: [i64; 6],
    /// The object's name.
    pub name: &'a str,
    /// The rest of its label, encoded.
    pub details: &'a [u8],
    /// A column to overwrite afterwards, and with what.
    pub spoiled: Option<(u8, Value)>,
}

/// Asks one of the catalog's questions, and says whether it was answered.
pub fn ask(rows: &Rows, question: u8) -> bool {
    thread_local!(static DB: RefCell<Connection> = RefCell::new(empty().expect("a catalog in memory")));
    DB.with_borrow_mut(|db| {
        // Dropped and not committed, which leaves the catalog empty again.
        let db = db.transaction()?;
        let batch = insert(&db, rows)?;
        if let Some(mut merge) = Merge::begin(&db)? {
            merge.step(&db)?;
        }
        query(&Snapshot::new(db, &Default::default(), &Default::default()), rows.name, &batch, question)
    })
    .is_ok()
}

/// What one batch and its capsule show of a life.
pub struct LifeBatch {
    /// Its life.
    pub life: Life,
    /// What the capsule names.
    pub after: Vec<Dot>,
    /// Its era.
    pub era: EraId,
    /// Its positions.
    pub positions: Range<u64>,
    /// The link after its last object.
    pub end: u32,
}

/// Works out the past of each batch's last object. Panics if a read would not look at a batch that is outside it.
pub fn prove(batches: &[LifeBatch]) {
    let mut stories = HashMap::<Life, Story>::new();
    for batch in batches {
        let story = stories.entry(batch.life).or_default();
        story.after.clone_from(&batch.after);
        story.note_batch(batch.era, batch.positions.clone(), batch.end);
    }
    let (history, last) =
        (History::new(&stories), |it: &LifeBatch| Dot { life: it.life, end: it.end, is_heard: false });
    for latest in batches {
        let past = history.past_of([last(latest)], Follow::All);
        let outside = history.outside(&past);
        for other in batches.iter().filter(|other| !history.covers(&past, last(other))) {
            assert!(outside[&other.era].contains(&(other.positions.end - 1)));
        }
    }
}

fn empty() -> Result<Connection> {
    let db = Connection::open_in_memory()?;
    db.set_prepared_statement_cache_capacity(64);
    create(&db)?;
    db.execute("INSERT INTO producers VALUES (1, ?, 'gauge', 0, 1, 0)", [PRODUCER.as_bytes()])?;
    db.execute("INSERT INTO lives VALUES (1, 0, ?)", [lives::encode(0, &Story::default())])?;
    db.execute("INSERT INTO runs VALUES (1, 0, 0)", [])?;
    Ok(db)
}

fn insert(db: &Connection, rows: &Rows) -> Result<BatchRef> {
    let [first, count, major, minor, position, item] = rows.numbers;
    let batch = BatchRef { producer: PRODUCER, first: first as u64, count: count as u32, id: BATCH };
    let key = Key {
        name: rows.name.to_owned(),
        rank: Rank { tier: 1, major, minor },
        ordinal: position,
        id: OBJECT,
    };
    let dot = lives::dot_at(Some((0, 0)), position.wrapping_sub(first).cast_unsigned());
    let details = [rows.details, &checksum(&key, &batch, dot, rows.details)].concat();
    execute(
        db,
        "INSERT INTO batches VALUES (1, 1, ?, ?, ?, 1, 0, 0, 0, 1, 0, NULL, 0, 0)",
        (first, count, BATCH.as_bytes()),
    )?;
    let object = params![key.name, major, minor, position, OBJECT.as_bytes(), details];
    execute(db, "INSERT INTO objects VALUES (?, 1, ?, ?, ?, ?, 1, NULL, NULL, ?)", object)?;
    hashes::insert(db, vec![Entry { prefix: hashes::prefix(&OBJECT), batch: 1, item: item as u32 }])?;

    let columns = COLUMNS.iter().flat_map(|(table, columns)| columns.iter().map(move |it| (table, it)));
    if let Some((which, value)) = &rows.spoiled
        && let Some((table, column)) = columns.cycle().nth(usize::from(*which))
    {
        execute(db, &format!("UPDATE {table} SET {column} = ?"), [value])?;
    }
    Ok(batch)
}

fn execute(db: &Connection, sql: &str, params: impl Params) -> Result<usize> {
    Ok(db.prepare_cached(sql)?.execute(params)?)
}

fn query(catalog: &Snapshot, name: &str, batch: &BatchRef, question: u8) -> Result<()> {
    let others = |batch: &BatchRef| catalog.batches_from(batch.producer, batch.first).map(drop);
    match question % 6 {
        // Far slower than the others, so it is asked seldom.
        _ if question == u8::MAX => catalog.check(),
        0 => catalog.scan(&Key::before(""), |object| {
            _ = (object.position(), object.era(), object.key.is_named(), object.part_end());
            catalog.parts_beside(&object, 0..=u64::MAX, drop).map(|_| true)
        }),
        1 => catalog.versions(name, |object| others(&object.batches[0]).map(|()| true)),
        2 => catalog.first_name(name).map(drop),
        3 => catalog.places(&OBJECT)?.iter().try_for_each(|(batch, _)| others(batch)),
        4 => catalog.sealed_batches(0, batch.count as usize)?.iter().try_for_each(|(_, it)| others(it)),
        _ => catalog.sealed_producers().and_then(|_| catalog.history(PRODUCER)).map(drop),
    }
}
