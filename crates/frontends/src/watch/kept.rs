//! The bytes of a log that have been seen and may not be saved yet, kept in case it is truncated or leaves unopened.
//!
//! They are a last line that has not ended, or rows that have come since the last scan. No copy is in the clear.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;

use blindmesh_node::Room;

use super::cursors::{Cursors, Origin};
use super::fingerprint::Fingerprint;
use super::piece::{Bytes, PieceReader};
use super::records::{SAMPLE_BYTES, Shape, lines, words};
use super::source::{Scrap, Source};
use super::spool::Spool;

/// Each takes about 300 bytes of memory, beside its copy.
const MAX_REMNANTS: usize = 16_384;
/// All copies together have so much memory, and each at most a quarter of it. The rest go to a spool.
const MEMORY_BYTES: u64 = 1 << 20;

/// The bytes of a file between two fingerprints.
#[derive(Clone)]
pub struct Remnant {
    pub name: String,
    pub from: Fingerprint,
    pub to: Fingerprint,
    pub copy: Bytes,
    pub ending: Ending,
}

/// What the end of a remnant looks like.
#[derive(Clone, Copy)]
pub enum Ending {
    /// It ends a line, or a write.
    Ended,
    /// Unless it `is_whole` it may be half a row, and is saved only once no copy of its file has turned up.
    Unended { is_whole: bool, is_torn: bool },
}

/// By the numbers of their files.
pub struct Remnants {
    all: BTreeMap<u64, Box<Remnant>>,
    in_memory_bytes: u64,
    spool: Spool,
    room: Room,
}

impl Remnant {
    fn size(&self) -> u64 {
        self.to.len - self.from.len
    }

    pub fn is_whole(&self) -> bool {
        !matches!(self.ending, Ending::Unended { is_whole: false, .. })
    }
}

impl Ending {
    /// That of a last line with no ending. To be whole, it must have as many words as the line before, and two of three
    /// signs: its last word is no shorter, its logger has closed the file, and the last such line `was_whole`.
    pub fn of_last_row(file: &Source, row: Range<u64>, was_whole: bool) -> io::Result<Self> {
        let before = file.read(row.start.saturating_sub(SAMPLE_BYTES), row.start.min(SAMPLE_BYTES))?;
        let bytes = file.read(row.start, (row.end - row.start).min(SAMPLE_BYTES))?;
        let line = lines(&before).next_back().unwrap_or_default();
        let last_len = |line| words(line).last().map(<[u8]>::len);
        let signs = [last_len(&bytes) >= last_len(line), file.has_a_writer() != Some(true), was_whole];
        let has_each_word = words(&bytes).count() >= words(line).count();
        Ok(Self::Unended {
            is_whole: has_each_word && signs.into_iter().filter(|&it| it).count() >= 2,
            is_torn: Shape::of(file, row.end)?.ends_in_half_a_row(file)?,
        })
    }
}

impl Remnants {
    /// Its spool is to be in this room.
    pub fn new(room: Room) -> Self {
        Self { all: BTreeMap::new(), in_memory_bytes: 0, spool: Spool::default(), room }
    }

    pub fn get(&self, number: u64) -> Option<&Remnant> {
        self.all.get(&number).map(|it| &**it)
    }

    pub fn iter(&self) -> impl Iterator<Item = (u64, &Remnant)> {
        self.all.iter().map(|(&number, it)| (number, &**it))
    }

    pub fn forget(&mut self, number: u64) {
        self.all.remove(&number);
    }

    /// Keeps what a file has after `from`, up to `end`. Bytes that are kept already are not written again, and what is kept
    /// stays if the file has changed meanwhile.
    pub fn keep(
        &mut self,
        (number, name): (u64, &str),
        file: &Source,
        (from, end): (Fingerprint, u64),
        ending: impl FnOnce() -> io::Result<Ending>,
    ) -> io::Result<()> {
        let last = self.get(number).filter(|it| it.from == from && it.to.len <= end);
        let goes_on = last.map(|it| it.to.extend(file, end)).transpose()?.flatten();
        let last = last.filter(|_| goes_on.is_some()).cloned();
        if last.as_ref().is_some_and(|it| it.to.len == end) {
            self.all.entry(number).and_modify(|it| name.clone_into(&mut it.name));
            return Ok(());
        }
        if self.all.len() >= MAX_REMNANTS && !self.all.contains_key(&number) {
            return Ok(());
        }
        let Some(to) = goes_on.map_or_else(|| from.extend(file, end), |to| Ok(Some(to)))? else {
            return Ok(());
        };
        let (ending, reader) = (ending()?, |from| PieceReader::new(Bytes::In(file.clone()), from, to));
        let copy = match last {
            Some(Remnant { to: so_far, copy: Bytes::Spooled(mut copy), .. }) => {
                self.spool.add(reader(so_far), &self.room)?.map(|more| {
                    copy.append(&more);
                    Bytes::Spooled(copy)
                })
            }
            _ => self.copy(reader(from), end - from.len)?,
        };
        let remnant = copy.map(|copy| Remnant { name: name.to_owned(), from, to, copy, ending });
        self.all.extend(remnant.map(|it| (number, it.into())));
        Ok(())
    }

    /// A copy of so many bytes, or `None` if their file has changed.
    pub fn copy(&mut self, mut reader: PieceReader, len: u64) -> io::Result<Option<Bytes>> {
        if len > MEMORY_BYTES / 4 || self.in_memory_bytes + len > MEMORY_BYTES {
            return Ok(self.spool.add(reader, &self.room)?.map(Bytes::Spooled));
        }
        let mut bytes = Vec::with_capacity(blindmesh_seal::saturating_usize(len));
        while !reader.is_done() {
            let Some(block) = reader.next_block()? else { return Ok(None) };
            bytes.extend(block);
        }
        self.in_memory_bytes += len;
        Scrap::of(bytes).map(|it| Some(Bytes::Only(it)))
    }

    /// Forgets those whose bytes have been taken since, or can no longer follow what is saved.
    pub fn forget_the_spent(&mut self, cursors: &Cursors) {
        self.all.retain(|&number, remnant| match cursors.get(number) {
            Some(cursor) => cursor.saved == remnant.from && cursor.origin != Origin::Lost,
            None => cursors.has(number),
        });
        let is_spooled = |it: &Remnant| matches!(it.copy, Bytes::Spooled(_));
        self.in_memory_bytes = self.iter().filter(|(_, it)| !is_spooled(it)).map(|(_, it)| it.size()).sum();
        if !self.iter().any(|(_, it)| is_spooled(it)) {
            self.spool = Spool::default();
        }
    }
}
