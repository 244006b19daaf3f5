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

/// When something was done to the sensor.
const UPKEEP: [&str; 9] = [
    "cal",
    "calibration",
    "calibrated",
    "expiry",
    "install",
    "installed",
    "installation",
    "deployed",
    "deployment",
];
/// What ends a calibration or a deployment.
const FOLLOW_UPS: [&str; 7] = ["due", "next", "retrieval", "retrieved", "recovery", "download", "downloaded"];
/// What was done to the record, and not to what it is of.
const FILING: [&str; 9] =
    ["created", "entered", "received", "modified", "updated", "edited", "uploaded", "imported", "inserted"];
/// The second of a row's two times, if it has two.
const LATER: [&str; 8] = ["end", "stop", "to", "off", "change", "modified", "updated", "analysis"];
const STARTS: [&str; 7] = ["start", "started", "starting", "begin", "beginning", "from", "on"];
/// Digits under a heading that ends so are a name, and no amount.
const NAMES: [&str; 12] =
    ["id", "code", "sensor", "site", "station", "serial", "sn", "tag", "device", "node", "address", "status"];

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

/// Whether it says when something was done to the sensor, as `cal_date` does.
pub fn names_upkeep(heading: &str) -> bool {
    has_part(heading, &UPKEEP)
}

/// Whether it names an interval's end, or when something was done to the record, as `LastChangeDate` does.
pub fn names_a_later_time(heading: &str) -> bool {
    has_part(heading, &LATER)
}

pub fn names_a_follow_up(heading: &str) -> bool {
    has_part(heading, &FOLLOW_UPS)
}

/// Whether it says when a row reached its table, as `created_at` does.
pub fn names_filing(heading: &str) -> bool {
    has_part(heading, &FILING)
}

pub fn names_a_start(heading: &str) -> bool {
    has_part(heading, &STARTS)
}

/// Whether its column says which thing a row is of, as `sensor_id` does.
pub fn names_a_code(heading: &str) -> bool {
    words(heading).last().is_some_and(|it| is_any(it, &NAMES))
}

/// Whether two cells are likelier to be headings, as `timestamp,temp` are, than a message, as `Time,synchronised` is.
pub fn are_two_headings(first: &str, second: &str) -> bool {
    const STATES: [&str; 8] = ["set", "reset", "ok", "sync", "lost", "error", "invalid", "out"];
    let is_a_state = |word: &str| {
        let word = word.to_lowercase();
        is_any(&word, &STATES) || word.len() > 4 && word.ends_with("ed") && !word.ends_with("eed")
    };
    let is_a_sentence = is_any(first, &["time", "date"])
        && first.starts_with(char::is_uppercase)
        && second.starts_with(char::is_lowercase);
    names_only_a_time(first) && !is_a_sentence && !words(second).any(is_a_state)
}

/// As `has_word`, but a capital begins a word too.
fn has_part(heading: &str, any: &[&str]) -> bool {
    let is_one = |word: &str| {
        let humps = word.match_indices(char::is_uppercase).map(|it| it.0).chain([word.len()]);
        let mut parts = humps.scan(0, |from, to| Some(&word[std::mem::replace(from, to)..to]));
        is_any(word, any) || parts.any(|it| is_any(it, any))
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
