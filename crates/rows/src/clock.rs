//! Which of a table's columns give a row's time.

use jiff::tz::Offset;

use crate::cells::Cells;
use crate::time::{self, OfDay, Stamp, Time};

const TIME_WORDS: [&str; 16] = [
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
    "fecha",
    "day",
];
const PARTS: [&[&str]; 6] = [
    &["year", "yr", "yyyy", "yy"],
    &["month", "mon", "mo", "mm"],
    &["day", "dy", "dd"],
    &["hour", "hr", "hh"],
    &["minute", "min", "mn", "mm"],
    &["second", "sec", "ss"],
];

#[derive(Clone, Debug, PartialEq)]
pub enum Clock {
    /// A date, perhaps with its time of day and its zone in other columns.
    Date {
        date: usize,
        is_a_number: bool,
        of_day: Option<usize>,
        zone_column: Option<usize>,
        zone: Option<Offset>,
    },
    /// A column each for the year, the month, the day, and as many smaller parts as there are.
    Parts(Vec<usize>),
}

/// Whether a heading has a word such as `time`.
pub fn names_a_time(heading: &str) -> bool {
    time_words(heading).any(|is_one| is_one)
}

/// Whether it has no other word, as a message such as `time out` has.
pub fn names_only_a_time(heading: &str) -> bool {
    names_a_time(heading) && time_words(heading).all(|is_one| is_one)
}

fn time_words(heading: &str) -> impl Iterator<Item = bool> {
    let words = heading.split(|it: char| !it.is_alphabetic()).filter(|it| !it.is_empty());
    words.map(|word| TIME_WORDS.iter().any(|it| it.eq_ignore_ascii_case(word)))
}

impl Clock {
    /// Finds it in one row. `headings` is empty if the table has no header.
    pub fn find(headings: &[String], row: &Cells) -> Option<Self> {
        let heading = |at: usize| headings.get(at).map_or("", String::as_str);
        let is_spelled = |&at: &usize| Time::of(row.get(at)) != Time::None;
        let is_counted = |&at: &usize| Time::of_number(row.get(at), None).is_some();
        let is_named = |&at: &usize| names_a_time(heading(at));
        let is_first = |&at: &usize| at == 0 && (headings.is_empty() || heading(0).eq_ignore_ascii_case("t"));
        let date = (0..row.len())
            .find(|at| {
                is_spelled(at) && (*at == 0 || is_named(at))
                    || is_counted(at) && (is_named(at) || is_first(at))
            })
            .or_else(|| (0..row.len()).find(is_spelled));
        let Some(date) = date else { return Self::find_parts(headings, row) };
        let is_a_number = !is_spelled(&date);
        let time = if is_a_number { Time::of_number(row.get(date), None)? } else { Time::of(row.get(date)) };
        let gives_the_hour = |&at: &usize| {
            let is_plainly_named =
                ["time", "hhmm", "hhmmss"].iter().any(|it| it.eq_ignore_ascii_case(heading(at)));
            at != date && OfDay::of(row.get(at)).is_some() && (at.abs_diff(date) == 1 || is_named(&at))
                || is_plainly_named && at == date + 1 && OfDay::of_number(row.get(at)).is_some()
        };
        let of_day =
            (date..row.len()).chain(0..date).find(gives_the_hour).filter(|_| time.has_no_time_of_day());
        let zone = of_day.into_iter().chain([date]).find_map(|at| time::zone_in(heading(at)));
        let zone_column = headings.iter().position(|it| it == "tz_cd");
        Some(Self::Date { date, is_a_number, of_day, zone_column, zone })
    }

    fn find_parts(headings: &[String], row: &Cells) -> Option<Self> {
        let mut columns = Vec::<usize>::new();
        for names in PARTS {
            // Elsewhere `mm` is rain.
            let is_terse = headings
                .iter()
                .any(|it| it.eq_ignore_ascii_case(if columns.len() > 3 { "hh" } else { "dd" }));
            let is_it = |heading: &str| {
                names.iter().any(|it| it.eq_ignore_ascii_case(heading) && (*it != "mm" || is_terse))
            };
            let Some(at) = (0..headings.len()).find(|at| !columns.contains(at) && is_it(&headings[*at]))
            else {
                break;
            };
            columns.push(at);
        }
        // A column called `min` that stands apart is a least value.
        let together =
            (3..columns.len()).find(|&at| columns[at] > columns[..at].iter().max().map_or(0, |it| it + 1));
        columns.truncate(together.unwrap_or(PARTS.len()));
        (columns.len() >= 3).then_some(Self::Parts(columns)).filter(|it| it.read(row).is_some())
    }

    pub fn uses(&self, column: usize) -> bool {
        match self {
            Self::Date { date, of_day, .. } => *date == column || *of_day == Some(column),
            Self::Parts(columns) => columns.contains(&column),
        }
    }

    /// `None` if the row has something there that is no time.
    pub fn read(&self, row: &Cells) -> Option<Time> {
        match *self {
            Self::Date { date, of_day, .. }
                if row.get(date).is_empty() && of_day.is_none_or(|at| row.get(at).is_empty()) =>
            {
                Some(Time::None)
            }
            Self::Date { date, is_a_number, of_day, zone_column, zone } => {
                let of_day = match of_day.map(|at| row.get(at)) {
                    Some(cell) => Some(OfDay::of(cell).or_else(|| OfDay::of_number(cell))?),
                    None => None,
                };
                let cell = row.get(date);
                let counted = if is_a_number { Time::of_number(cell, of_day) } else { None };
                let time = counted.or_else(|| Time::of_date(cell, of_day))?;
                Some(time.in_zone(zone_column.and_then(|at| time::usgs_zone(row.get(at))).or(zone)))
            }
            Self::Parts(ref columns) => {
                let mut parts = [0; 6];
                for (part, &at) in parts.iter_mut().zip(columns) {
                    *part = row.get(at).parse().ok().filter(|it: &i16| *it >= 0)?;
                }
                let [year, month, day, hour, minute, second] = parts;
                let of_day = OfDay::new(hour.into(), minute.into(), second.into(), 0)?;
                Stamp::new(time::date(year, month, day)?, (columns.len() > 3).then_some(of_day))
                    .map(Time::Known)
            }
        }
    }
}
