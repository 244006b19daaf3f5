//! Which bytes of a file are copies of its base's.

use std::ops::Range;

use crate::{BadPacking, Result, require};

/// No map has more copies. A writer that has made this many sends the rest of the file as it is.
const MAX_COPIES: usize = 1 << 15;

/// The stretches of a file that are copied from its base, in order. All the rest is its own.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Map {
    copies: Vec<Copied>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Copied {
    /// Where it ends in the file.
    end: u64,
    /// Where it begins in the base.
    from: u64,
    /// Its length, and those of all before it.
    total: u64,
}

/// Where some bytes of a file come from.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Stretch {
    /// These of its own bytes.
    Own(Range<u64>),
    /// These of its base's.
    Base(Range<u64>),
}

impl Map {
    /// That of a file which is all a copy of its base, however long that is.
    pub fn identity() -> Self {
        Self { copies: vec![Copied { end: u64::MAX, from: 0, total: u64::MAX }] }
    }

    /// How many stretches are copied.
    pub fn count(&self) -> usize {
        self.copies.len()
    }

    /// How many bytes are.
    pub fn copied_bytes(&self) -> u64 {
        self.before(self.count()).total
    }

    /// The memory that it takes.
    pub fn footprint_bytes(&self) -> usize {
        self.copies.capacity() * size_of::<Copied>()
    }

    /// Where the last copy ends in the file.
    pub(super) fn end(&self) -> u64 {
        self.before(self.count()).end
    }

    /// Adds a copy that begins at `start` in the file, after all the others. Says false if the map is full.
    pub(super) fn push(&mut self, start: u64, source: Range<u64>) -> bool {
        let (len, count) = (source.end - source.start, self.count());
        let last = self.before(count);
        assert!(last.end <= start && len > 0);
        let (end, total) = (start + len, last.total + len);
        let goes_on = count > 0 && last.end == start && last.from + self.len_of(count - 1) == source.start;
        if goes_on {
            self.copies[count - 1] = Copied { end, total, ..last };
        } else if count < MAX_COPIES {
            self.copies.push(Copied { end, from: source.start, total });
        } else {
            return false;
        }
        true
    }

    /// Visits the stretches that make a range of the file, in order, each with its offset in the file.
    pub fn each_stretch(&self, range: Range<u64>, mut visit: impl FnMut(u64, Stretch)) {
        let (mut at, mut index) = (range.start, self.copies.partition_point(|it| it.end <= range.start));
        while at < range.end {
            let next = self.copies.get(index).map(|copy| (copy.end - self.len_of(index), copy));
            match next {
                Some((start, copy)) if start <= at => {
                    let end = copy.end.min(range.end);
                    visit(at, Stretch::Base(copy.from + (at - start)..copy.from + (end - start)));
                    (at, index) = (end, index + 1);
                }
                _ => {
                    let end = next.map_or(range.end, |(start, _)| start.min(range.end));
                    let copied = self.before(index).total;
                    visit(at, Stretch::Own(at - copied..end - copied));
                    at = end;
                }
            }
        }
    }

    /// What the file shares with its base's base, given the map of its base.
    #[must_use]
    pub fn through(&self, of_base: &Self) -> Self {
        let mut map = Self::default();
        for (index, copy) in self.copies.iter().enumerate() {
            let len = self.len_of(index);
            of_base.each_stretch(copy.from..copy.from + len, |at, stretch| {
                if let Stretch::Base(source) = stretch {
                    map.push(copy.end - len + (at - copy.from), source);
                }
            });
        }
        map
    }

    /// Appends it to `out`.
    pub fn encode(&self, out: &mut Vec<u8>) {
        put_varint(out, self.count() as u64);
        let mut source_end = 0;
        for (index, copy) in self.copies.iter().enumerate() {
            let len = self.len_of(index);
            let own = copy.end - len - self.before(index).end;
            let moved = copy.from.wrapping_sub(source_end + own).cast_signed();
            for number in [own, len, (moved << 1 ^ moved >> 63).cast_unsigned()] {
                put_varint(out, number);
            }
            source_end = copy.from + len;
        }
    }

    /// Reads one from the front of bytes that anyone may have written.
    pub fn decode(bytes: &mut &[u8]) -> Result<Self> {
        let count = varint(bytes)?;
        require(count <= MAX_COPIES as u64)?;
        let (mut map, mut source_end) = (Self::default(), 0u64);
        for _ in 0..count {
            let (own, len, moved) = (varint(bytes)?, varint(bytes)?, varint(bytes)?);
            require(len > 0)?;
            let moved = (moved >> 1).cast_signed() ^ -(moved & 1).cast_signed();
            let from = (source_end + own).checked_add_signed(moved).ok_or(BadPacking)?;
            source_end = from + len;
            map.push(map.end() + own, from..source_end);
        }
        Ok(map)
    }

    fn before(&self, index: usize) -> Copied {
        index.checked_sub(1).map(|index| self.copies[index]).unwrap_or_default()
    }

    fn len_of(&self, index: usize) -> u64 {
        self.copies[index].total - self.before(index).total
    }
}

fn put_varint(out: &mut Vec<u8>, mut value: u64) {
    while value >= 0x80 {
        out.push(value.to_le_bytes()[0] | 0x80);
        value >>= 7;
    }
    out.push(value.to_le_bytes()[0]);
}

/// It has at most six bytes, so no sum over a map can overflow.
fn varint(bytes: &mut &[u8]) -> Result<u64> {
    let mut value = 0;
    for shift in (0..42).step_by(7) {
        let byte = *bytes.split_off_first().ok_or(BadPacking)?;
        value |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return require(byte > 0 || shift == 0).map(|()| value);
        }
    }
    Err(BadPacking)
}
