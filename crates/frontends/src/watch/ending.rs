//! Telling whether the rows of a new file go on in time from those of a deleted one.
//!
//! A row's time is its first number, be that a date, a count of seconds or a count of rows. The last one stays on the card in
//! the clear, since whatever lets the gateway compare a number with it would let a thief find it. So it is kept only if
//! it is a clock's or a count of rows, which a file's own time and length give away too, and is not all that its row says.

use std::fs::File;
use std::io;
use std::ops::Range;

use blindmesh_platform::files::FileExt;
use blindmesh_seal::saturating_usize;
use minicbor::{Decode, Encode};

use super::continuing::UNGUESSABLE_BYTES;
use super::joins::{DATE_DIGITS, lines, shape_of, start_of};

/// Fewer could rise by chance.
const LEAST_ROWS: usize = 8;
/// As many as always fit 64 bits.
const MOST_DIGITS: usize = 19;
/// A number this large is a clock's, which may give several rows one time.
const LEAST_CLOCK: u64 = 100_000_000;
/// What a count of seconds since 1970 can be, from 2017 to 2039.
const UNIX_SECONDS: Range<u64> = 1_500_000_000..2_200_000_000;

/// How a file's rows ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Ending {
    #[n(0)]
    shape: u16,
    #[n(1)]
    time: u64,
    /// Whether there were too few rows to show that the next go on from them, or go back. It can then only tell a copy.
    #[cbor(n(2), default)]
    is_brief: bool,
}

impl Ending {
    /// That of a file of this length, if its last rows have times.
    pub fn of(file: &File, len: u64) -> Option<Self> {
        let from = len.saturating_sub(UNGUESSABLE_BYTES);
        let mut tail = vec![0; saturating_usize(len - from)];
        file.read_exact_at(&mut tail, from).ok()?;
        let rows = || lines(&tail).skip(usize::from(from > 0));
        let last = rows().last()?;
        let shape = shape_of(last);
        let times = rising_times(rows(), shape)?;
        let (&first, &time) = times.first().zip(times.last())?;
        let counts_rows = times.is_sorted_by(|time, next| time + 1 == *next);
        let (word, of_day) = time_words(last)?;
        let says_more = numbers(last).count() > 1 + usize::from(of_day.is_some());
        let is_brief = times.len() < LEAST_ROWS;
        let is_no_reading = if is_brief {
            counts_rows && first <= 1 && first < time || is_clocks(word, time) && time >= LEAST_CLOCK
        } else {
            first < time && (counts_rows || is_clocks(word, time))
        };
        (says_more && is_no_reading).then_some(Self { shape, time, is_brief })
    }

    /// Whether it can show how the next file's rows stand to these.
    pub fn is_firm(&self) -> bool {
        !self.is_brief
    }

    /// Whether this file begins with later rows of the same kind, after any header.
    pub fn leads_to(&self, file: &File) -> io::Result<bool> {
        let times = rising_times(lines(&start_of(file)?), self.shape);
        Ok(times.is_some_and(|times| times.first().is_some_and(|&first| first > self.time)))
    }

    /// Whether this file's rows begin again, where they could have gone on. `None` until it has a row of the same kind.
    pub fn goes_back_in(&self, file: &File) -> io::Result<Option<bool>> {
        let start = start_of(file)?;
        let mut rows = lines(&start).enumerate().filter(|(_, row)| shape_of(row) == self.shape);
        Ok(rows.find_map(|(lines_before, row)| {
            let (time, (word, _)) = time_of(row).zip(time_words(row))?;
            let is_earlier = time < self.time || time == self.time && time < LEAST_CLOCK;
            Some(is_earlier && (lines_before > 0 || !may_wrap(word)))
        }))
    }
}

/// The times of the rows of one shape, if they rise.
fn rising_times<'a>(rows: impl Iterator<Item = &'a [u8]>, shape: u16) -> Option<Vec<u64>> {
    let times = Vec::from_iter(rows.filter(|row| shape_of(row) == shape).filter_map(time_of));
    times.is_sorted_by(|&time, &next| time < next || time == next && time >= LEAST_CLOCK).then_some(times)
}

/// Whether a number is written as a date or a time of day, or is the seconds or milliseconds since 1970.
fn is_clocks(word: &[u8], time: u64) -> bool {
    word.iter().any(|byte| b"-/:".contains(byte))
        || [time, time / 1000].iter().any(|it| UNIX_SECONDS.contains(it))
}

/// Whether a time falls at each midnight or month's end, since it does not begin with its year.
fn may_wrap(word: &[u8]) -> bool {
    word.iter().position(|byte| b"-/:".contains(byte)).is_some_and(|digits| digits <= 2)
}

/// A name such as G1 or "TOA5" is no number.
fn numbers(row: &[u8]) -> impl Iterator<Item = &[u8]> {
    let words = row.split(|byte| !byte.is_ascii_alphanumeric() && !b"-/:._+".contains(byte));
    words.filter(|word| word.first().is_some_and(u8::is_ascii_digit))
}

/// Its first number, and the time of day if that follows a date.
fn time_words(row: &[u8]) -> Option<(&[u8], Option<&[u8]>)> {
    let mut numbers = numbers(row);
    let first = numbers.next()?;
    Some((first, numbers.next().filter(|next| next.contains(&b':') && !first.contains(&b':'))))
}

/// The digits of those.
fn time_of(row: &[u8]) -> Option<u64> {
    let (first, of_day) = time_words(row)?;
    let mut digits = Vec::from_iter(whole_digits(first).chain(of_day.into_iter().flat_map(whole_digits)));
    let is_measurement = first.contains(&b'.') && digits.len() < DATE_DIGITS;
    digits.truncate(MOST_DIGITS);
    (!is_measurement).then(|| digits.iter().fold(0, |time, digit| time * 10 + u64::from(digit - b'0')))
}

/// Those before any fraction, whose length may vary.
fn whole_digits(number: &[u8]) -> impl Iterator<Item = u8> {
    number.iter().copied().take_while(|&byte| byte != b'.').filter(u8::is_ascii_digit)
}
