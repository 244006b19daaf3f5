//! The rows of a store's index.

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};

use blindmesh_seal::{BatchRef, NoteId};
use blindmesh_store::disk::Snapshot;
use blindmesh_store::fuzz::{self, Value};
use blindmesh_store::{Bodies, Cursor, MemDisk, Options, Result, Scrub, Shelf, Store};

use super::samples::{FORGED, note};
use super::{Input, last_piece, pick, piece};
use crate::{CAST, Forged, STOLEN_GATEWAY, Thief};

type Rows = BTreeMap<Vec<u8>, Vec<u8>>;

/// A small store with a row of most kinds, and a batch that it lacks.
pub struct Sample {
    disk: Snapshot,
    rows: Rows,
    batches: Vec<BatchRef>,
    rewrap: NoteId,
    next: Forged,
}

pub static SAMPLE: LazyLock<Sample> = LazyLock::new(|| {
    let (disk, mut thief) = (Arc::new(MemDisk::new()), Thief::of(STOLEN_GATEWAY));
    let mut store = Store::open(disk.clone(), CAST.roster.mesh(), Options::default()).unwrap();
    let first = thief.forge(0, None, 10);
    let [second, fork] = [10, 300_000].map(|size| thief.forge(1, Some(first.batch.id()), size));
    store.put_capsule(&first.capsule).unwrap();
    store.put_note(&note()).unwrap();
    [&first, &second].into_iter().try_for_each(|forged| put(&mut store, forged)).unwrap();
    store.put(&fork.batch, Bodies::Absent).unwrap();
    store.checkpoint_next();
    store.commit().unwrap();
    let (rows, next) =
        (fuzz::rows(&store).into_iter().collect(), thief.forge(2, Some(second.batch.id()), 10));
    let batches = [first, second, fork].map(|forged| forged.batch.reference()).into();
    Sample { disk: disk.snapshot(), rows, batches, rewrap: note().id(), next }
});

impl Sample {
    /// Opens a copy, with these rows in place of its own. One with no value is taken out.
    pub fn open(&self, changed: Rows) -> Result<Store> {
        let mut rows = self.rows.clone();
        rows.extend(changed);
        let rows = rows.into_iter().filter(|(_, value)| !value.is_empty()).collect();
        let disk = MemDisk::new();
        disk.restore(&self.disk);
        fuzz::open(Arc::new(disk), CAST.roster.mesh(), rows)
    }
}

fn put(store: &mut Store, forged: &Forged) -> Result<()> {
    let bodies = forged.batch.check_bodies(forged.body.clone().into()).unwrap();
    store.put(&forged.batch, Bodies::Small(bodies)).map(drop)
}

fn pairs(input: Input) -> impl Iterator<Item = (Vec<u8>, Vec<u8>)> {
    let mut pieces = input.pieces().map(Vec::from);
    std::iter::from_fn(move || pieces.next().zip(pieces.next())).filter(|(key, _)| !key.is_empty())
}

/// A byte that picks a use of the store; then keys and values, which get good checksums.
pub fn rows(input: &[u8]) -> bool {
    let mut input = Input(input);
    let (how, changed) = (input.byte(), pairs(input).take(4).map(in_full).collect::<Rows>());
    let is_changed = !changed.is_empty();
    SAMPLE.open(changed).and_then(|mut store| pick(&USES, how)(&mut store, how >> 3)).is_ok() && is_changed
}

/// A key of one byte stands for one of the sample's, so that most changes fall on a value that is read.
fn in_full((key, value): (Vec<u8>, Vec<u8>)) -> (Vec<u8>, Vec<u8>) {
    match key[..] {
        [number] => (SAMPLE.rows.keys().cycle().nth(number.into()).unwrap().clone(), value),
        _ => (key, value),
    }
}

const USES: [fn(&mut Store, u8) -> Result<()>; 8] = [
    walk,
    read,
    read_keys,
    |store, _| store.scrub(&mut Scrub::default(), 1 << 20).map(drop),
    |store, _| put(store, &SAMPLE.next),
    |store, _| store.erase(&[FORGED.capsule.id()], &[SAMPLE.rewrap]).and_then(|_| store.commit()).map(drop),
    |store, _| store.put_capsule(&FORGED.capsule).map(|()| _ = (store.damaged(), store.stored_bytes())),
    |store, _| store.arrivals(store.arrivals(Cursor::default(), 2)?.1, 9).map(drop),
];

fn walk(store: &mut Store, how: u8) -> Result<()> {
    let shelf = *pick(&[Shelf::Listed, Shelf::Held], how);
    for producer in store.producers() {
        for run in store.runs(shelf, producer).iter().take(4) {
            store.chain(shelf, producer, run, 0..run.end, how & 2 == 0, 9)?;
            store.at(shelf, producer, run.start)?;
        }
    }
    Ok(())
}

fn read(store: &mut Store, which: u8) -> Result<()> {
    let batch = pick(&SAMPLE.batches, which);
    store.batch(batch)?;
    store.bodies(batch, 1, 1 << 20)?;
    store.prove(batch, 0, 0..1).map(drop)
}

fn read_keys(store: &mut Store, _: u8) -> Result<()> {
    for capsule in store.capsules(None, 4)? {
        store.capsule(&capsule.id)?;
        store.rewraps(&capsule.id)?;
    }
    store.note_ids(None, 4)?;
    store.envelopes().map(drop)
}

pub fn row_seeds() -> Vec<Vec<u8>> {
    let mut seeds = Vec::new();
    for ((key, value), number) in SAMPLE.rows.iter().zip(0..) {
        let seed = |how, key| [vec![how], piece(key), last_piece(value)].concat();
        let short_key = [number];
        seeds.extend((0..USES.len() as u8).map(|how| seed(how, &short_key)).chain([seed(0, key)]));
    }
    seeds
}

/// The table under the index: a column, what to overwrite it with, and keys and values.
pub fn table(input: &[u8]) -> bool {
    let mut input = Input(input);
    let (column, spoiled) = (input.byte(), value(input.piece()));
    let rows: Vec<_> = pairs(input).take(2).collect();
    let has_rows = !rows.is_empty();
    fuzz::spoil_table(rows, column, spoiled);
    has_rows
}

pub fn table_seeds() -> Vec<Vec<u8>> {
    let rest = [&[1; 9][..], b"a", b"1", b"b", b"2"].map(piece).concat();
    (0..4).map(|column| [&[column], &rest[..]].concat()).collect()
}

/// Anything that SQLite can keep in a column, whatever its type.
pub fn value(bytes: &[u8]) -> Value {
    let mut input = Input(bytes);
    match input.byte() % 5 {
        0 => Value::Null,
        1 => Value::Integer(input.number() as i64),
        2 => Value::Real(f64::from_bits(input.number())),
        3 => Value::Text(String::from_utf8_lossy(input.0).into()),
        _ => Value::Blob(input.0.into()),
    }
}
