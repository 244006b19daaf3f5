//! A row as bytes, in which form it is sorted. Only this program reads them, and only while it runs.

use blindmesh_rows::{Row, Value};

use crate::query::Moment;

/// An earlier pass of a follower has had this row.
pub const OLD: u8 = 1;
pub const RETRACTED: u8 = 2;
/// An equal row is the same reading.
pub const DATED: u8 = 4;
const TIMED: u8 = 8;
const ZONED: u8 = 16;
const A_DAY: u8 = 32;
/// Its clock shows its time twice.
pub const AMBIGUOUS: u8 = 64;

const HEAD_BYTES: usize = 41;
const EMPTY: u8 = 0;
const NUMBER: u8 = 1;
const TEXT: u8 = 2;

/// The order of the table. Rows with no time come last in their station.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Key {
    pub station: u32,
    pub at: i64,
    pub file: u32,
    pub line: u32,
}

/// All of a record but its values.
pub struct Head {
    pub station: u32,
    pub file: u32,
    pub line: u64,
    /// Its place among the sources of its file.
    pub source: u32,
    pub time: Option<Moment>,
    pub flags: u8,
}

#[derive(Clone, Copy)]
pub struct Record<'a>(pub &'a [u8]);

impl Head {
    /// `visit` gets each of the row's values.
    pub fn write(&self, row: Row, mut visit: impl FnMut(Value), out: &mut Vec<u8>) {
        let (start, time) = (out.len(), self.time);
        let bit = |bit: u8, is_set: fn(Moment) -> bool| if time.is_some_and(is_set) { bit } else { 0 };
        let flags =
            bit(TIMED, |_| true) | bit(ZONED, |it| it.offset_s.is_some()) | bit(A_DAY, |it| it.is_a_day);
        let mut head = [0; HEAD_BYTES];
        head[4..8].copy_from_slice(&self.station.to_le_bytes());
        head[8..16].copy_from_slice(&time.map_or(i64::MAX, |it| it.at).to_le_bytes());
        head[16..20].copy_from_slice(&self.file.to_le_bytes());
        head[20..24].copy_from_slice(&u32::try_from(self.line).unwrap_or(u32::MAX).to_le_bytes());
        head[24..28].copy_from_slice(&self.source.to_le_bytes());
        head[36..40].copy_from_slice(&time.and_then(|it| it.offset_s).unwrap_or(0).to_le_bytes());
        head[40] = self.flags | flags;
        out.extend_from_slice(&head);
        let mut end = out.len();
        let id = row.id_while(|value| {
            visit(value);
            write_value(value, out, &mut end);
        });
        out.truncate(end);
        out[start + 28..start + 36].copy_from_slice(&(id.0 as u64).to_le_bytes());
        let len = (out.len() - start) as u32;
        out[start..start + 4].copy_from_slice(&len.to_le_bytes());
    }
}

/// Empty values at the end are left out, so equal rows have equal bytes.
pub fn write_values<'a>(values: impl Iterator<Item = Value<'a>>, out: &mut Vec<u8>) {
    let mut end = out.len();
    values.for_each(|value| write_value(value, out, &mut end));
    out.truncate(end);
}

/// `end` is that of the last value which is not empty.
#[inline]
fn write_value(value: Value, out: &mut Vec<u8>, end: &mut usize) {
    match value {
        Value::Empty => return out.push(EMPTY),
        Value::Number(number) => {
            out.push(NUMBER);
            out.extend_from_slice(&number.to_le_bytes());
        }
        Value::Text(text) => {
            out.push(TEXT);
            out.extend_from_slice(&(text.len() as u32).to_le_bytes());
            out.extend_from_slice(text.as_bytes());
        }
    }
    *end = out.len();
}

/// The first of some values, and the rest.
pub fn split_value(bytes: &[u8]) -> (Value<'_>, &[u8]) {
    match bytes {
        [NUMBER, rest @ ..] => (Value::Number(f64::from_le_bytes(field(rest, 0))), &rest[8..]),
        [TEXT, rest @ ..] => {
            let (text, rest) = rest[4..].split_at(u32::from_le_bytes(field(rest, 0)) as usize);
            (Value::Text(str::from_utf8(text).expect("it was written from a string")), rest)
        }
        _ => (Value::Empty, bytes.get(1..).unwrap_or_default()),
    }
}

impl<'a> Record<'a> {
    /// The one that some bytes begin with.
    pub fn first_of(bytes: &'a [u8]) -> Option<Self> {
        Some(Self(&bytes[..u32::from_le_bytes(*bytes.first_chunk()?) as usize]))
    }

    pub fn each_of(mut bytes: &'a [u8]) -> impl Iterator<Item = Self> + Clone {
        std::iter::from_fn(move || Self::first_of(bytes).inspect(|it| bytes = &bytes[it.0.len()..]))
    }

    pub fn key(self) -> Key {
        let number = |at| u32::from_le_bytes(field(self.0, at));
        Key {
            station: number(4),
            at: i64::from_le_bytes(field(self.0, 8)),
            file: number(16),
            line: number(20),
        }
    }

    pub fn file(self) -> usize {
        u32::from_le_bytes(field(self.0, 16)) as usize
    }

    pub fn source(self) -> usize {
        u32::from_le_bytes(field(self.0, 24)) as usize
    }

    /// Half of its identity, which is plenty among the rows of one station and time.
    pub fn id(self) -> u64 {
        u64::from_le_bytes(field(self.0, 28))
    }

    pub fn is(self, flags: u8) -> bool {
        self.0[40] & flags != 0
    }

    pub fn time(self) -> Option<Moment> {
        let offset_s = self.is(ZONED).then(|| i32::from_le_bytes(field(self.0, 36)));
        self.is(TIMED).then(|| Moment { at: self.key().at, offset_s, is_a_day: self.is(A_DAY) })
    }

    /// Its bytes, with the other's instant and offset.
    pub fn at_time_of(self, other: Self) -> Vec<u8> {
        let mut bytes = self.0.to_vec();
        [8..16, 36..40].into_iter().for_each(|at| bytes[at.clone()].copy_from_slice(&other.0[at]));
        bytes
    }

    pub fn values(self) -> &'a [u8] {
        &self.0[HEAD_BYTES..]
    }
}

fn field<const N: usize>(bytes: &[u8], at: usize) -> [u8; N] {
    *bytes[at..].first_chunk().expect("a record is whole")
}
