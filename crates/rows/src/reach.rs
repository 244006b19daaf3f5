//! The times that some lines of a file can have, whatever its header says.

use crate::line::{Kind, Line};
use crate::parser::{Options, Parser};
use crate::row::Row;
use crate::time::{Count, Stamp, Time};

const DAY_MICROS: i64 = 86_400_000_000;
const NO_TEXT: [&str; 11] =
    ["jpg", "jpeg", "png", "tif", "tiff", "mp4", "avi", "wav", "db", "sqlite", "sqlite3"];

/// Whether a name is that of a picture or a database. Those are not fetched, since a camera's could be most of a station's bytes.
pub fn is_no_text(name: &str) -> bool {
    name.rsplit_once('.').is_some_and(|(_, ending)| NO_TEXT.contains(&&*ending.to_lowercase()))
}

/// Finds a span that has every row of some whole lines. It takes in each date that a row has, since only the header says
/// which of those is its time.
pub struct Surveyor {
    parser: Parser,
    found: Found,
    /// Whether the lines are the first of their file.
    is_a_start: bool,
}

struct Found {
    lines: u64,
    /// `None` once a line has been anything but a dated row, a blank, or the file's first header.
    span: Option<(i64, i64)>,
}

impl Surveyor {
    /// For the lines from this offset of a file on.
    pub fn at(offset: u64) -> Self {
        let found = Found { lines: 0, span: Some((i64::MAX, i64::MIN)) };
        Self { parser: Parser::new(Options::default()), found, is_a_start: offset == 0 }
    }

    /// Takes the next bytes. It says false once no span can be found, so that no more need be fetched.
    pub fn feed(&mut self, bytes: &[u8]) -> bool {
        // No read can pass over a part of a compressed file, or of UTF-16, and those have zeros.
        let may_be_passed = self.is_a_start || !bytes.contains(&0) && !bytes.starts_with(b"\x1f\x8b");
        if !may_be_passed
            || self.parser.feed(bytes, &mut |line| self.found.add(line, self.is_a_start)).is_err()
        {
            self.found.span = None;
        }
        self.found.span.is_some()
    }

    /// How many lines they are, and their first and last time, in microseconds by the logger's clock. With no row, the
    /// first is after the last.
    pub fn finish(mut self) -> Option<(u64, (i64, i64))> {
        let is_whole = !self.parser.is_in_a_line();
        self.parser.finish(&mut |line| self.found.add(line, self.is_a_start)).ok()?;
        Some((self.found.lines, self.found.span.filter(|_| is_whole)?))
    }
}

impl Found {
    fn add(&mut self, line: Line, is_a_start: bool) {
        self.lines = line.number;
        self.span = self.span.and_then(|span| match line.kind {
            Kind::Blank => Some(span),
            Kind::Header if is_a_start && span.0 > span.1 => Some(span),
            Kind::Row(row) if row.is_dated() && row.remark().is_none() && !may_have_parts(row) => {
                let of_cells = row.cells.iter().flat_map(|cell| {
                    Count::readings(cell).filter_map(|it| it.read(cell, None)).chain([Time::of(cell)])
                });
                of_cells.chain([row.time]).try_fold(span, |span, time| match time {
                    Time::None => Some(span),
                    Time::Known(stamp) => Some(widen(span, stamp)),
                    Time::Unordered(_) => None,
                })
            }
            _ => None,
        });
    }
}

/// Whether a header that is out of sight could make a row's time of a year, a month and a day in columns of their own.
fn may_have_parts(row: Row) -> bool {
    let count = |range: std::ops::RangeInclusive<i16>| {
        row.cells.iter().filter(|it| it.parse().is_ok_and(|it| range.contains(&it))).count()
    };
    !row.layout.has_header()
        && Time::of(row.cells.get(0)) == Time::None
        && count(1700..=2499) > 0
        && count(1..=12) > 0
        && count(1..=31) > 1
}

/// A day may have its time in another column.
fn widen((first, last): (i64, i64), stamp: Stamp) -> (i64, i64) {
    let at = stamp.civil_micros();
    (first.min(at), last.max(at + if stamp.is_a_day { DAY_MICROS } else { 0 }))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn days_of(offset: u64, text: &str) -> Option<(i64, i64)> {
        let mut surveyor = Surveyor::at(offset);
        surveyor.feed(text.as_bytes());
        surveyor.finish().map(|(_, (first, last))| (first / DAY_MICROS - 20_818, last / DAY_MICROS - 20_818))
    }

    #[test]
    fn a_span_has_every_date_that_could_be_the_time_and_anything_doubtful_has_none() {
        assert_eq!(days_of(0, "time,level\n2027-01-04 10:00,1\n2027-01-06 10:00,2\n"), Some((4, 6)));
        assert_eq!(days_of(9, "2027-01-09 10:00,2027-01-04 10:00,1\n"), Some((4, 9)));
        for doubtful in [
            "time,level\n2027-01-04 10:00,1\n",
            "2027-01-04 10:00,1\nbattery low\n2027-01-04 10:01,1\n",
            "2027-01-04 10:00,1\n2027-01-04 10:01,",
            "03/04/2027 10:00,1\n",
            "2000-01-01 00:00,1\n",
            "17,1\n",
            "1200450017,2026,11,3,1.5\n",
            "1997070100,1.5\n",
        ] {
            assert_eq!(days_of(9, doubtful), None, "{doubtful}");
        }
    }
}
