//! A few hashes of a file's first and last records, by which to seek its bytes in another once it has gone.
//!
//! They prove nothing. They say where to compare fingerprints, and whether equal bytes could be chance.

use std::collections::{BTreeSet, HashMap};
use std::io;
use std::ops::Range;

use blindmesh_node::RowTime;
use blindmesh_seal::leaving_no_plaintext;
use minicbor::{Decode, Encode};

use super::database;
use super::records::{PADDINGS, SAMPLE_BYTES, is_line_end, is_row, is_separator, lines, words};
use super::sample::Sample;
use super::source::Source;

/// The last rows are looked for in so much of the file's end.
pub const TAIL_BYTES: u64 = 32 << 10;
/// So much of a binary file stands for its last record.
const RECORD_BYTES: u64 = 1024;
const BLOCK_BYTES: u64 = 64 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub enum Outline {
    #[n(0)]
    Rows(#[n(0)] Rows),
    /// Of anything else.
    #[n(1)]
    Bytes {
        #[n(0)]
        opening: Stretch,
        #[n(1)]
        last: Stretch,
    },
    /// With its count of commits, unless it has a write-ahead log and so keeps none.
    #[n(2)]
    Database(#[n(0)] Option<u32>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Rows {
    /// The file up to the end of its first row, since a header is the same in each file.
    #[n(0)]
    opening: Stretch,
    /// Whether it begins with a line that is surely a row, after any header.
    #[n(1)]
    pub has_a_row: bool,
    /// The last row, and the two lines before it. Zero stands for one that it lacks.
    #[n(2)]
    last: [u32; 3],
    /// How many words the last row has. Only so many of any line are hashed, so another column changes no hash.
    #[cbor(n(7), default)]
    pub words: u16,
    #[cbor(n(8), default)]
    pub time: RowTime,
    /// Whether it ends with two rows of one kind, and is not all of one moment, as a table of state is.
    #[cbor(n(9), default)]
    pub is_a_series: bool,
    /// Only a table that has not been seen to grow has one, since any other stays listed whatever follows it.
    #[n(10)]
    pub sample: Option<Sample>,
}

/// Some of a file's bytes, which end at `end`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Stretch {
    #[n(0)]
    pub end: u64,
    #[n(1)]
    len: u16,
    #[n(2)]
    hash: u32,
}

impl Stretch {
    /// Up to `len` bytes.
    pub fn of(file: &Source, end: u64, len: u64) -> io::Result<Self> {
        let len = u16::try_from(len.min(end)).unwrap_or(u16::MAX);
        let bytes = file.read(end - u64::from(len), len.into())?;
        Ok(Self { end, len, hash: leaving_no_plaintext(|| hash(&bytes)) })
    }

    /// Whether a file that begins with `start` begins with it. `known` has the hashes of `start` that are made already.
    pub fn opens(self, start: &[u8], known: &mut HashMap<u16, Option<u32>>) -> bool {
        let of_start = || start.get(..self.len.into()).map(|bytes| leaving_no_plaintext(|| hash(bytes)));
        *known.entry(self.len).or_insert_with(of_start) == Some(self.hash)
    }

    /// Whether one of these opens a file that begins with one of `starts`.
    pub fn opens_any<'a>(all: &[Self], mut starts: impl Iterator<Item = &'a [u8]>) -> bool {
        let hashes = BTreeSet::from_iter(all.iter().map(|it| (it.len, it.hash)));
        let lens = BTreeSet::from_iter(all.iter().map(|it| it.len));
        let opens = |start: &[u8], len: u16| {
            start.get(..len.into()).is_some_and(|it| hashes.contains(&(len, hash(it))))
        };
        leaving_no_plaintext(|| starts.any(|start| lens.iter().any(|&len| opens(start, len))))
    }

    pub fn is_padding(self) -> bool {
        PADDINGS.into_iter().any(|byte| hash(&vec![byte; self.len.into()]) == self.hash)
    }

    /// Whether it is in a stream of which so many bytes have been `read`, none of them its own.
    pub fn is_in_rest(self, stream: &mut dyn io::Read, read: u64) -> io::Result<bool> {
        let Some(before) = self.end.checked_sub(read + u64::from(self.len)) else { return Ok(false) };
        io::copy(&mut io::Read::take(&mut *stream, before), &mut io::sink())?;
        let mut bytes = vec![0; self.len.into()];
        stream.read_exact(&mut bytes)?;
        Ok(hash(&bytes) == self.hash)
    }

    pub fn is_in(self, file: &Source) -> io::Result<bool> {
        Ok(self.len > 0 && Self::of(file, self.end, self.len.into())? == self)
    }
}

impl Outline {
    pub fn of_rows(file: &Source, end: u64) -> io::Result<Self> {
        let start = file.read(0, end.min(SAMPLE_BYTES))?;
        let with_ends = || start.split_inclusive(is_line_end);
        let first_row = with_ends().position(is_row);
        let len: usize = with_ends().take(first_row.map_or(3, |row| row + 1)).map(<[u8]>::len).sum();
        let from = end.saturating_sub(TAIL_BYTES);
        let tail = file.read(from, end - from)?;
        let mut whole_lines = lines(&tail);
        if from > 0 {
            whole_lines.next();
        }
        // A log may end with a header, a count, half a row, or what its logger says each time that it stops.
        let middle = lines(&tail).nth(lines(&tail).count() / 2);
        let is_dated = |line: &[u8]| RowTime::of(line) == RowTime::Date;
        let dated = middle.filter(|it| is_dated(it));
        let has_rows = dated.map_or_else(|| lines(&tail).any(is_row), is_row);
        let is_no_row = |line: &&[u8]| has_rows && !is_row(line) || dated.is_some() && !is_dated(line);
        let mut backwards = whole_lines.rev().skip_while(is_no_row);
        let last: [_; 3] = std::array::from_fn(|_| backwards.next());
        let [row, row_before, _] = last.map(Option::unwrap_or_default);
        let count = words(row).count().max(1).try_into().unwrap_or(u16::MAX);
        let are_of_a_kind =
            is_row(row) && is_row(row_before) || count > 1 && words(row).next() == words(row_before).next();
        let first_lead = lines(&start).find(|line| is_row(line)).map(lead_of);
        let is_only_a_day =
            lead_of(row).iter().filter(|it| it.is_ascii_digit()).count() <= 8 && is_dated(lead_of(row));
        let is_of_one_moment = first_lead == last[0].map(lead_of)
            && !is_only_a_day
            && RowTime::of(lead_of(row)) != RowTime::None
            && RowTime::of(&row[lead_of(row).len()..]) == RowTime::None;
        let hash = |line| leaving_no_plaintext(|| hash_words(line, count));
        Ok(Self::Rows(Rows {
            opening: Stretch::of(file, len as u64, len as u64)?,
            has_a_row: first_row.is_some(),
            last: last.map(|line| line.map_or(0, hash)),
            words: count,
            time: RowTime::of(middle.filter(|it| is_row(it)).unwrap_or(row)),
            is_a_series: are_of_a_kind && !is_of_one_moment,
            sample: None,
        }))
    }

    /// The same, with a sample of the rows up to `end` if it has any.
    pub fn sampled(self, file: &Source, end: u64) -> io::Result<Self> {
        let Self::Rows(rows) = self else { return Ok(self) };
        Ok(Self::Rows(Rows { sample: Sample::of(file, end)?, ..rows }))
    }

    /// Says whether it had one.
    pub fn drop_sample(&mut self) -> bool {
        if let Self::Rows(rows) = self { rows.sample.take().is_some() } else { false }
    }

    pub fn of_database(file: &Source) -> io::Result<Self> {
        database::count_of_commits(file).map(Self::Database)
    }

    /// `used` leaves out any padding at the end.
    pub fn of_bytes(file: &Source, used: u64) -> io::Result<Self> {
        let half = used / 2;
        let opening = Stretch::of(file, half.min(SAMPLE_BYTES), SAMPLE_BYTES)?;
        Ok(Self::Bytes { opening, last: Stretch::of(file, used, half.min(RECORD_BYTES))? })
    }

    pub fn opening(self) -> Option<Stretch> {
        match self {
            Self::Rows(Rows { opening, .. }) | Self::Bytes { opening, .. } => Some(opening),
            Self::Database(_) => None,
        }
    }

    pub fn rows(self) -> Option<Rows> {
        if let Self::Rows(rows) = self { Some(rows) } else { None }
    }

    /// Whether a file has its last row anywhere, or its last bytes in their place, as after an edit.
    pub fn ends_in(self, file: &Source, len: u64) -> io::Result<bool> {
        match self {
            Self::Rows(rows) => {
                any_line(file, 0..len, |line, _| hash_words(line, rows.words) == rows.last_row())
            }
            Self::Bytes { last, .. } => last.is_in(file),
            Self::Database(_) => Ok(false),
        }
    }
}

impl Rows {
    pub fn is_one_heading(self) -> bool {
        !self.has_a_row && self.last[1] == 0
    }

    pub fn are_several(self) -> bool {
        self.last[2] != 0
    }

    /// The hash of its last row, by [`hash_words`].
    pub fn last_row(self) -> u32 {
        self.last[0]
    }
}

/// Whether a line in this range is wanted. Each is shown with the offset of its ending.
pub fn any_line(
    file: &Source,
    range: Range<u64>,
    mut is_wanted: impl FnMut(&[u8], u64) -> bool,
) -> io::Result<bool> {
    let mut offset = range.start;
    while offset < range.end {
        let mut block = file.read(offset, BLOCK_BYTES.min(range.end - offset))?;
        if let Some(last) = block.iter().rposition(is_line_end).filter(|_| offset + BLOCK_BYTES < range.end) {
            block.truncate(last + 1);
        }
        let is_found = leaving_no_plaintext(|| {
            block.split_inclusive(is_line_end).any(|ended| {
                let start = offset;
                offset += ended.len() as u64;
                lines(ended).any(|line| is_wanted(line, start + line.len() as u64))
            })
        });
        if is_found || block.is_empty() {
            return Ok(is_found);
        }
    }
    Ok(false)
}

fn lead_of(line: &[u8]) -> &[u8] {
    line.split(is_separator).next().unwrap_or_default()
}

/// That of a line's first few words, which other separators, quotes and endings leave as it is.
pub fn hash_words(line: &[u8], count: u16) -> u32 {
    hash(&Vec::from_iter(words(line).take(count.into())).join(&b' '))
}

pub fn hash(bytes: &[u8]) -> u32 {
    let hash = blake3::hash(bytes);
    u32::from_le_bytes(std::array::from_fn(|index| hash.as_bytes()[index]))
}
