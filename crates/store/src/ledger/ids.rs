//! Where an archive may have an object, by its id. These are only hints: whoever uses one checks the batch that it leads to.
//!
//! Ids are hashes, so a row for each would touch a page of the index for every object. Instead they gather in the order in
//! which they come, and each full *stretch* is then dealt into buckets. A lookup reads one bucket, whose rows lie together.

use blindmesh_seal::{Batch, ObjectId};
use minicbor::bytes::ByteVec;

use crate::Result;
use crate::index::Index;
use crate::index::rows::{Place, Tag};

const STRETCH_ENTRIES: usize = 1 << 16;
/// How many entries of the open stretch share a row.
const ROW_ENTRIES: usize = 256;
/// Of an id's first two bytes, this leaves 1,024 buckets.
const BUCKET_SHIFT: u32 = 6;
/// A lookup holds the engine, so it reads only the hints of the last 268 million objects.
const STRETCHES_READ: usize = 4096;

const ID_BYTES: usize = 6;
/// The start of an id, and the [`Hint`] of its batch.
type Entry = [u8; ID_BYTES + 8];

/// The low halves of a segment's number and of an offset in it.
pub(crate) type Hint = (u32, u32);

pub(crate) struct Ids {
    open: Vec<Entry>,
    full_stretches: u32,
}

impl Ids {
    pub fn load(index: &Index) -> Result<Self> {
        let mut open = Vec::new();
        for row in index.values::<ByteVec>(Tag::NewIds.key(&[])) {
            open.extend_from_slice(row?.as_chunks().0);
        }
        open.truncate(STRETCH_ENTRIES - 1);
        Ok(Self { open, full_stretches: index.get(&Tag::Ids.key(&[]))?.unwrap_or(0) })
    }

    #[allow(clippy::cast_possible_truncation, reason = "a hint has only the low halves")]
    pub fn add(&mut self, index: &mut Index, batch: &Batch, place: Place) {
        let mut entry = Entry::default();
        entry[ID_BYTES..][..4].copy_from_slice(&(place.log.number as u32).to_be_bytes());
        entry[ID_BYTES + 4..].copy_from_slice(&(place.offset as u32).to_be_bytes());
        let mut first_changed = self.open.len() / ROW_ENTRIES;
        for item in batch.items() {
            entry[..ID_BYTES].copy_from_slice(&item.id.as_bytes()[..ID_BYTES]);
            self.open.push(entry);
            if self.open.len() == STRETCH_ENTRIES {
                self.deal(index);
                first_changed = 0;
            }
        }
        for (number, entries) in self.open.chunks(ROW_ENTRIES).enumerate().skip(first_changed) {
            index.set(open_key(number), &row_of(entries));
        }
    }

    fn deal(&mut self, index: &mut Index) {
        self.open.sort_unstable_by_key(|entry| bucket_of(entry));
        // The latest stretch sorts first.
        let stretch = (!self.full_stretches).to_be_bytes();
        for entries in self.open.chunk_by(|a, b| bucket_of(a) == bucket_of(b)) {
            index.set(Tag::Ids.key(&[&bucket_of(&entries[0]).to_be_bytes(), &stretch]), &row_of(entries));
        }
        (0..STRETCH_ENTRIES / ROW_ENTRIES).for_each(|number| index.delete(open_key(number)));
        self.open.clear();
        self.full_stretches = self.full_stretches.wrapping_add(1);
        index.set(Tag::Ids.key(&[]), &self.full_stretches);
    }

    /// The hints of the latest stretch that has any, and at most so many.
    pub fn hints(&self, index: &Index, id: ObjectId, most: usize) -> Result<Vec<Hint>> {
        let among = |entries: &[Entry]| {
            let found = entries.iter().filter(|entry| entry[..ID_BYTES] == id.as_bytes()[..ID_BYTES]);
            let hint = |&[.., a, b, c, d, e, f, g, h]: &Entry| {
                (u32::from_be_bytes([a, b, c, d]), u32::from_be_bytes([e, f, g, h]))
            };
            Vec::from_iter(found.map(hint).take(most))
        };
        let bucket = Tag::Ids.key(&[&bucket_of(id.as_bytes()).to_be_bytes()]);
        let (mut hints, mut rows) = (among(&self.open), index.values::<ByteVec>(bucket).take(STRETCHES_READ));
        while hints.is_empty()
            && let Some(row) = rows.next()
        {
            hints = among(row?.as_chunks().0);
        }
        Ok(hints)
    }
}

fn bucket_of(id: &[u8]) -> u16 {
    u16::from_be_bytes([id[0], id[1]]) >> BUCKET_SHIFT
}

fn open_key(number: usize) -> Vec<u8> {
    Tag::NewIds.key(&[&(number as u64).to_be_bytes()])
}

fn row_of(entries: &[Entry]) -> ByteVec {
    entries.as_flattened().to_vec().into()
}
