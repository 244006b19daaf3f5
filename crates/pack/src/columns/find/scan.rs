//! Finding the numbers in a text, and which of them belong together.
//!
//! A number's column is known by its name (`"level": 3` or `level=3`) if it has one. If not, it is known
//! by the kind of line that it is on, and the delimiters before it, so that an empty field shifts nothing.

use std::collections::HashMap;
use std::ops::Range;

use foldhash::fast::RandomState;

use super::Short;
use crate::columns::form::{Decimal, MAX_DIGITS, MAX_PLACES};
use crate::columns::header::MAX_COLUMNS;

/// A column with fewer numbers is cheaper as text.
const MIN_CELLS: u32 = 6;
/// These bound the memory that a block takes. Numbers beyond them are left as text.
const MAX_NUMBERS: usize = 48 * 1024;
const MAX_KEYS: usize = 4 * MAX_COLUMNS;
/// A line with more fields than this is a list, whose numbers are all of one kind.
const MAX_FIELDS: u32 = 500;
const DELIMITERS: [u8; 4] = [b'\t', b';', b'|', b','];

/// A number as it was written.
#[derive(Clone, Copy, Debug)]
pub(super) struct Number {
    digits: i64,
    start: u32,
    pub column: u16,
    len: u8,
    pub places: u8,
    /// How many digits it has before its point.
    pub whole: u8,
}

impl Number {
    pub fn span(&self) -> Range<usize> {
        self.start as usize..self.start as usize + usize::from(self.len)
    }

    /// The same number, with as many of the spaces before it as make up `width`.
    pub fn padded_to(self, width: u8) -> Self {
        let len = self.len.max(width);
        Self { start: self.start - u32::from(len - self.len), len, ..self }
    }

    pub fn decimal(&self) -> Decimal {
        Decimal { digits: self.digits, places: self.places }
    }
}

/// What a column is known by.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Key<'a> {
    /// The last name, or else the line's first word and how many fields it has.
    name: Short<'a>,
    fields: u32,
    /// The fields since then, and the numbers so far in this one.
    field: u32,
    nth: u32,
}

/// The numbers that are worth a column. Columns are numbered in the order in which they appear.
pub(super) fn numbers(text: &[u8]) -> Vec<Number> {
    let mut numbers = Vec::with_capacity(MAX_NUMBERS.min(text.len() / 4));
    let mut keys = HashMap::with_hasher(RandomState::default());
    // For each column, the key that came after it last time, and that one's column. It mostly comes again.
    let (mut after, mut last) = (Vec::<Option<(Key, u16)>>::new(), 0);
    let (mut start, mut kind) = (0, Kind::default());
    for end in memchr::memchr2_iter(b'\n', b'\r', text).map(|at| at + 1).chain([text.len()]) {
        let line = &text[start as usize..end];
        // A line that the block cuts short is probably like the one before it.
        if start == 0 || line.len() > 1 && matches!(line.last(), Some(b'\n' | b'\r')) {
            kind = Kind::of(line);
        }
        kind.scan(line, &mut |key, mut number| {
            if keys.len() < MAX_KEYS && numbers.len() < MAX_NUMBERS {
                let column = match after.get(last) {
                    Some(&Some((expected, column))) if expected == key => column,
                    _ => {
                        let next = keys.len() as u16;
                        let column = *keys.entry(key).or_insert(next);
                        after.resize(keys.len(), None);
                        after[last] = Some((key, column));
                        column
                    }
                };
                (number.start, number.column, last) = (number.start + start, column, column.into());
                numbers.push(number);
            }
        });
        start += line.len() as u32;
    }
    keep_columns(text, &mut numbers, keys.len());
    numbers
}

/// What lines with the same columns have in common.
#[derive(Default)]
struct Kind {
    /// `None` if fields are set apart by spaces.
    delimiter: Option<u8>,
    fields: u32,
    /// Whether numbers are written as in `12,5`.
    has_commas: bool,
}

impl Kind {
    fn of(line: &[u8]) -> Self {
        let delimiter = DELIMITERS.into_iter().find(|delimiter| memchr::memchr(*delimiter, line).is_some());
        let has_commas = delimiter.is_some_and(|delimiter| delimiter != b',') && has_decimal_commas(line);
        let kind = Self { delimiter, fields: 0, has_commas };
        let by_spaces = || (0..line.len()).filter(|&at| kind.ends_field(line, at)).count();
        Self {
            fields: delimiter.map_or_else(by_spaces, |it| memchr::memchr_iter(it, line).count()) as u32,
            ..kind
        }
    }

    fn ends_field(&self, line: &[u8], at: usize) -> bool {
        match self.delimiter {
            Some(delimiter) => line[at] == delimiter,
            None => line[at] == b' ' && at > 0 && line[at - 1] != b' ',
        }
    }

    fn scan<'a>(&self, line: &'a [u8], found: &mut impl FnMut(Key<'a>, Number)) {
        // Some instruments begin each kind of line with a word of its own, such as `$GPGGA`.
        let word_len = line.iter().take_while(|byte| **byte == b'$' || byte.is_ascii_uppercase()).count();
        let mut key = Key { name: Short(&line[..word_len]), fields: self.fields, field: 0, nth: 0 };
        let mut at = 0;
        while at < line.len() {
            let may_begin = matches!(line[at], b'+'..=b'9') && Some(line[at]) != self.delimiter;
            if may_begin && let Some(number) = parse(line, at, self.has_commas) {
                found(key, number);
                (key.nth, at) = (key.nth + 1, number.span().end);
                continue;
            }
            if let Some(name) = name_before(line, at) {
                key = Key { name: Short(name), fields: 0, field: 0, nth: 0 };
            } else if self.ends_field(line, at) {
                (key.field, key.nth) = (MAX_FIELDS.min(key.field + 1), 0);
            } else if line[at] == b'[' {
                (key.field, key.nth) = (0, 0);
            }
            at += 1;
        }
    }
}

fn has_decimal_commas(line: &[u8]) -> bool {
    line.array_windows()
        .any(|[before, mark, after]| *mark == b',' && before.is_ascii_digit() && after.is_ascii_digit())
}

/// The name, if `at` is the `:` of `"name":` or the `=` of `name=`.
fn name_before(line: &[u8], at: usize) -> Option<&[u8]> {
    let before = match line[at] {
        b':' => line[..at].strip_suffix(b"\"")?,
        b'=' => &line[..at],
        _ => return None,
    };
    let len = before.iter().rev().take(32).take_while(|byte| !b"\" ,;\t".contains(byte)).count();
    Some(&before[before.len() - len..]).filter(|name| name.iter().any(u8::is_ascii_alphabetic))
}

/// The number that starts at `start`, if one does.
fn parse(line: &[u8], start: usize, has_commas: bool) -> Option<Number> {
    let byte = |at: usize| line.get(at).copied().unwrap_or_default();
    let run = |at: usize| {
        line[at..].iter().take(usize::from(MAX_PLACES)).take_while(|byte| byte.is_ascii_digit()).count()
    };
    let is_point = |at| byte(at) == if has_commas { b',' } else { b'.' } && byte(at + 1).is_ascii_digit();
    // After a digit, `-` and `.` are separators, as in a date.
    let follows_digit = byte(start.wrapping_sub(1)).is_ascii_digit();
    let first = start + usize::from(matches!(byte(start), b'-' | b'+') && !follows_digit);
    if !(byte(first).is_ascii_digit() || is_point(first) && !follows_digit) {
        return None;
    }
    let whole = run(first).min(usize::from(MAX_DIGITS));
    let point = first + whole;
    let follows_point = follows_digit || start > 1 && is_point(start - 1) && byte(start - 2).is_ascii_digit();
    let mut places = if is_point(point) && !follows_point { run(point + 1) } else { 0 };
    if whole > 0 && places > 0 && is_point(point + 1 + places) {
        places = 0;
    }
    let append = |digits: i64, byte: &u8| digits * 10 + i64::from(byte - b'0');
    let mut digits = line[first..point].iter().fold(0, append);
    let mut kept = 0;
    while kept < places && digits < const { 10i64.pow(MAX_DIGITS as u32 - 1) } {
        kept += 1;
        digits = append(digits, &line[point + kept]);
    }
    Some(Number {
        digits: if byte(start) == b'-' { -digits } else { digits },
        start: start as u32,
        column: 0,
        len: (point + kept + usize::from(kept > 0) - start) as u8,
        places: kept as u8,
        whole: whole as u8,
    })
}

/// Leaves as text the columns that are short or that never change, and numbers the others.
fn keep_columns(text: &[u8], numbers: &mut Vec<Number>, keys: usize) {
    #[derive(Clone, Default)]
    struct Tally<'a> {
        first: Option<Short<'a>>,
        count: u32,
        varies: bool,
        column: Option<u16>,
    }
    let mut tallies = vec![Tally::default(); keys];
    for number in numbers.iter() {
        let (tally, written) = (&mut tallies[usize::from(number.column)], &text[number.span()]);
        tally.count += 1;
        tally.varies = tally.varies || *tally.first.get_or_insert(Short(written)) != Short(written);
    }
    let kept = tallies.iter_mut().filter(|tally| tally.varies && tally.count >= MIN_CELLS);
    kept.zip(0..MAX_COLUMNS as u16).for_each(|(tally, column)| tally.column = Some(column));
    numbers.retain_mut(|number| {
        tallies[usize::from(number.column)].column.map(|column| number.column = column).is_some()
    });
}
