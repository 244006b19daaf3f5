//! A row of the `objects` table. SQLite returns a flipped bit as if nothing had happened, so each row
//! carries a checksum of its own.

use blindmesh_seal::{BatchId, BatchRef, Label, MachineId, ObjectId};
use minicbor::{Decode, Encode};

use super::Described;
use crate::{Error, Result};

/// In place of where it ends, for an object that is no part of an appended file.
const WHOLE: i64 = -1;

/// Orders objects: by name, and then from the oldest version to the latest. It depends only on what
/// the producer signed, so every reader picks the same latest.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Key {
    pub name: String,
    pub version: i64,
    pub part: i64,
    pub position: i64,
    pub id: ObjectId,
}

impl Key {
    pub fn new(producer: &str, position: u64, object: &Described) -> Self {
        let (name, version, part) = match &object.label {
            Some(Label { name, part: Some(part), .. }) => {
                (name.as_str(), part.file, clamp(part.offset.saturating_add(object.size)))
            }
            Some(label) => (label.name.as_str(), label.time_ns, WHOLE),
            None => ("", 0, WHOLE),
        };
        let name = [producer, "/", name].concat();
        Self { name, version: clamp(version), part, position: clamp(position), id: object.id }
    }

    /// The name, version and part that all of this producer's nameless objects share.
    pub fn nameless(producer: &str) -> Self {
        Self::new(producer, 0, &Described { id: ObjectId::from_bytes([0; 32]), size: 0, label: None })
    }

    /// Sorts before every object with this name.
    pub fn before(name: &str) -> Self {
        let id = ObjectId::from_bytes([0; 32]);
        Self { name: name.to_owned(), version: -1, part: WHOLE, position: 0, id }
    }

    /// False while the object's label is sealed, and for good if the label is garbage.
    pub fn is_named(&self) -> bool {
        self.name.split_once('/').is_some_and(|(_, own)| !own.is_empty())
    }

    /// Where the object ends in its appended file, if it is a part of one.
    pub fn part_end(&self) -> Option<u64> {
        self.part.try_into().ok()
    }
}

/// What a row says about an object, beyond its key.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub(crate) struct Details {
    /// Of the plaintext.
    #[n(0)]
    pub size: u64,
    /// Only for a part: any other object's version is its time.
    #[n(1)]
    pub time_ns: Option<u64>,
    #[n(2)]
    pub media_type: Option<String>,
    #[cbor(n(3), with = "minicbor::bytes")]
    pub md5: Option<[u8; 16]>,
}

impl Details {
    pub fn new(size: u64, label: Option<Label>) -> Self {
        let Some(Label { time_ns, media_type, part, md5, .. }) = label else {
            return Self { size, ..Self::default() };
        };
        Self { size, time_ns: part.map(|_| time_ns), media_type, md5 }
    }

    /// Replaces `out` with the `details` column of this row.
    pub fn encode(&self, key: &Key, batch: &BatchRef, out: &mut Vec<u8>) {
        out.clear();
        minicbor::encode(self, &mut *out).expect("a Vec takes any write");
        out.extend(checksum(key, batch, out));
    }
}

pub(super) fn checksum(key: &Key, batch: &BatchRef, details: &[u8]) -> [u8; 4] {
    let mut crc = crc32fast::Hasher::new();
    let numbers = [key.version, key.part, key.position, clamp(batch.first), batch.count.into()];
    crc.update(numbers.map(i64::to_le_bytes).as_flattened());
    crc.update([*key.id.as_bytes(), *batch.id.as_bytes(), *batch.producer.as_bytes()].as_flattened());
    crc.update(key.name.as_bytes());
    crc.update(details);
    crc.finalize().to_le_bytes()
}

/// An object, once, however many batches hold it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Object {
    pub key: Key,
    pub details: Details,
    /// Never empty.
    pub batches: Vec<BatchRef>,
}

impl Object {
    /// The tables and columns that [`Self::parse`] expects.
    pub const SELECT: &str = "SELECT p.id, b.first, b.count, b.id,
            o.name, o.version, o.part, o.position, o.id, o.details
        FROM objects o
        LEFT JOIN batches b ON b.number = o.batch
        LEFT JOIN producers p ON p.number = b.producer";

    pub fn parse(row: &rusqlite::Row) -> Result<Self> {
        let batch = parse_batch(row)?;
        let key = Key {
            name: row.get(4)?,
            version: row.get(5)?,
            part: row.get(6)?,
            position: row.get(7)?,
            id: ObjectId::from_bytes(row.get(8)?),
        };
        let column = row.get_ref(9)?.as_blob().map_err(|_| Error::CatalogDamaged)?;
        let (details, _) = column
            .split_last_chunk()
            .filter(|(details, crc)| checksum(&key, &batch, details) == **crc)
            .ok_or(Error::CatalogDamaged)?;
        let details = minicbor::decode(details).map_err(|_| Error::CatalogDamaged)?;
        Ok(Self { key, details, batches: vec![batch] })
    }

    pub fn producer(&self) -> MachineId {
        self.batches[0].producer
    }

    pub fn position(&self) -> u64 {
        self.key.position.unsigned_abs()
    }

    pub fn time_ns(&self) -> u64 {
        self.details.time_ns.unwrap_or(self.key.version.unsigned_abs())
    }
}

/// From a row that starts with a producer's id, and a batch's first position, count and id.
pub(super) fn parse_batch(row: &rusqlite::Row) -> rusqlite::Result<BatchRef> {
    Ok(BatchRef {
        producer: MachineId::from_bytes(row.get(0)?),
        first: row.get(1)?,
        count: row.get(2)?,
        id: BatchId::from_bytes(row.get(3)?),
    })
}

/// SQLite's integers are signed. No honest time, offset or position comes near the limit.
fn clamp(number: u64) -> i64 {
    number.try_into().unwrap_or(i64::MAX)
}
