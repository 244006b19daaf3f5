//! What a column's heading says of the time.

use std::fmt;

use arrayvec::ArrayString;

const TIME_WORDS: [&str; 17] = [
    "time",
    "date",
    "datetime",
    "timestamp",
    "tmstamp",
    "stamp",
    "ts",
    "tst",
    "epoch",
    "unix",
    "unixtime",
    "utc",
    "datum",
    "zeit",
    "uhrzeit",
    "fecha",
    "day",
];
/// They say how a time is written, and not what it is the time of.
const PLAIN_WORDS: [&str; 8] = ["and", "in", "gmt", "local", "standard", "iso", "hhmm", "hhmmss"];

const OTHER_TIMES: [&str; 12] = [
    "end",
    "stop",
    "to",
    "off",
    "cal",
    "calibration",
    "calibrated",
    "change",
    "modified",
    "updated",
    "analysis",
    "expiry",
];

/// The start of a heading, by which a message or a person names a column.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Heading(ArrayString<40>);

impl Heading {
    /// The rest of a long one is ignored.
    pub fn new(text: &str) -> Self {
        let mut start = ArrayString::new();
        start.push_str(&text[..text.floor_char_boundary(start.capacity())]);
        Self(start)
    }

    /// That of a table's column, which without one is known by its place.
    pub(crate) fn at(headings: &[String], at: usize) -> Self {
        match headings.get(at).filter(|it| !it.is_empty()) {
            Some(heading) => Self::new(heading),
            None => Self::new(&format!("column{}", at + 1)),
        }
    }
}

impl fmt::Display for Heading {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{:?}", self.0.as_str())
    }
}

/// Whether it has a word such as `time`.
pub fn names_a_time(heading: &str) -> bool {
    has_word(heading, &TIME_WORDS)
}

/// Whether it has no other word, as a message such as `time out` has.
pub fn names_only_a_time(heading: &str) -> bool {
    names_a_time(heading) && words(heading).all(|it| is_any(it, &TIME_WORDS))
}

/// Whether it names the time and not the time of something, as `Date Time (GMT-04:00)` does and `cal_date` does not.
pub fn names_the_time(heading: &str) -> bool {
    let name = heading.split(['(', '[']).next().unwrap_or(heading);
    let is_plain = |word| {
        is_any(word, &TIME_WORDS) || is_any(word, &PLAIN_WORDS) || crate::time::zone_of(word).is_some()
    };
    (names_a_time(name) || has_word(name, &["hhmm", "hhmmss"])) && words(name).all(is_plain)
}

/// Whether it names an interval's end, or when something was done to the sensor or the record, as `LastChangeDate` does.
pub fn names_another_time(heading: &str) -> bool {
    let is_one = |word: &str| {
        let humps = word.match_indices(char::is_uppercase).map(|it| it.0).chain([word.len()]);
        let mut parts = humps.scan(0, |from, to| Some(&word[std::mem::replace(from, to)..to]));
        is_any(word, &OTHER_TIMES) || parts.any(|it| is_any(it, &OTHER_TIMES))
    };
    words(heading).any(is_one)
}

pub fn has_word(heading: &str, any: &[&str]) -> bool {
    words(heading).any(|it| is_any(it, any))
}

pub fn is_any(word: &str, any: &[&str]) -> bool {
    any.iter().any(|it| it.eq_ignore_ascii_case(word))
}

fn words(heading: &str) -> impl Iterator<Item = &str> {
    heading.split(|it: char| !it.is_alphabetic()).filter(|it| !it.is_empty())
}
