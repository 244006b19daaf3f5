//! What the lines around a table say, and which of them may be rows.

use crate::cells::{Cells, Splitter};
use crate::head::{SEPARATORS, is_a_value};
use crate::heading::{is_any, names_a_time, names_the_time};
use crate::time::{Count, OfDay, Time};
use crate::value::{Decimal, Value, is_a_number};

/// A line of a preamble may begin with one.
const LABELS: [&str; 14] = [
    "start",
    "started",
    "stop",
    "end",
    "exported",
    "created",
    "downloaded",
    "launched",
    "calibrated",
    "serial",
    "max",
    "min",
    "offset",
    "date",
];

/// A line that has a date and another value, as a row has.
pub struct DatedLine {
    pub separator: u8,
    cells: Cells,
    date: usize,
}

/// What the rows of one table have in common.
#[derive(Clone, Copy)]
pub struct Shape {
    pub width: usize,
    pub date: Option<usize>,
    words: usize,
}

impl Shape {
    pub fn of(row: &Cells) -> Self {
        Self { width: row.width(), date: row.iter().position(is_a_date), words: words_in(row) }
    }
}

impl DatedLine {
    /// Blanks part its cells only if they part the table's.
    pub fn of(line: &str, tables_separator: u8) -> Option<Self> {
        let separators = SEPARATORS.into_iter().chain((tables_separator == b' ').then_some(b' '));
        // Few lines have one, and a splitter is slow to build.
        let may_have_a_date = |separator: &u8| {
            line.as_bytes().contains(separator)
                && line.split(char::from(*separator)).any(|it| is_a_date(it.trim_matches(['"', ' '])))
        };
        separators.filter(may_have_a_date).find_map(|separator| {
            let mut cells = Cells::default();
            let is_split = Splitter::new(separator).split(line, &mut cells) && cells.filled() > 1;
            let date = cells.iter().position(is_a_date).filter(|_| is_split)?;
            let is_a_sentence =
                separator == b' ' && cells.iter().filter(|it| is_a_value(it)).count() * 3 <= cells.len() * 2;
            let is_a_setting = cells.get(0).ends_with([':', '=']);
            let line = Self { separator, cells, date };
            (!is_a_sentence && !is_a_setting && (line.has_a_number() || line.has_hours())).then_some(line)
        })
    }

    pub fn has_a_number(&self) -> bool {
        self.cells.iter().enumerate().any(|(at, it)| at != self.date && is_a_number(it))
    }

    fn has_hours(&self) -> bool {
        !Time::of(self.cells.get(self.date)).has_no_time_of_day()
            || OfDay::of(self.cells.get(self.date + 1)).is_some()
    }

    /// Whether it has so many cells.
    pub fn is_as_wide_as(&self, width: usize) -> bool {
        (self.cells.width()..=self.cells.len()).contains(&width)
    }

    /// Whether it would be one more of some rows.
    pub fn fits(&self, rows: Shape) -> bool {
        self.is_as_wide_as(rows.width) && rows.date == Some(self.date)
    }

    /// Whether it has more words than some rows have, or a label.
    pub fn is_wordier_than(&self, rows: Shape) -> bool {
        rows.date.is_some() && (words_in(&self.cells) > rows.words || is_any(self.cells.get(0), &LABELS))
    }

    /// Whether it says something of a table, as `Start,2026-05-04 08:00,600` does, and is not one of its rows in any order.
    pub fn is_a_note_on(&self, rows: Shape) -> bool {
        let is_labelled = is_any(self.cells.get(0), &LABELS) && words_in(&self.cells) > rows.words;
        self.is_wordier_than(rows) && (is_labelled || !self.fits(rows))
    }

    pub fn begins_with_its_date(&self) -> bool {
        self.date == 0
    }

    pub fn is_shaped_as(&self, other: &Self) -> bool {
        (self.separator, self.date, self.cells.len()) == (other.separator, other.date, other.cells.len())
    }

    /// Whether the next line is a later reading of the same thing, and no other entry of a list.
    pub fn goes_on_in(&self, next: &Self) -> bool {
        let (first, next_first) = (self.cells.get(0), next.cells.get(0));
        self.is_shaped_as(next)
            && (is_a_value(first) && is_a_value(next_first) || first == next_first && self.has_hours())
    }

    /// Its headings, if a line is those, with the date's called plainly that.
    pub fn headings_in(&self, line: &str) -> Option<Cells> {
        let mut names = Cells::default();
        let are_they = Splitter::new(self.separator).split(line, &mut names)
            && self.is_as_wide_as(names.width())
            && names_the_time(names.get(self.date))
            && !names.iter().any(is_a_value);
        are_they.then_some(names)
    }
}

fn words_in(cells: &Cells) -> usize {
    cells.iter().filter(|it| Value::of(it, Decimal::Point) != Value::Empty && !is_a_value(it)).count()
}

/// An eight-digit number is more often a serial number.
pub fn is_a_date(cell: &str) -> bool {
    Time::of(cell) != Time::None || cell.len() > 9 && Count::readings(cell).next().is_some()
}

/// Such as `-----,-----`.
pub fn is_a_ruler(line: &str) -> bool {
    line.bytes().all(|it| b"-=+ \"".contains(&it) || SEPARATORS.contains(&it))
        && ["----", "===="].iter().any(|it| line.contains(it))
}

/// Solinst's, Van Essen's and Hydrolab's files end with one.
pub fn is_a_footer(line: &str) -> bool {
    ["END OF DATA", "Recovery finished at"]
        .iter()
        .any(|it| line.strip_prefix('"').unwrap_or(line).starts_with(it))
        && !line
            .trim_end_matches([',', ';'])
            .bytes()
            .any(|it| SEPARATORS.contains(&it) || b".:".contains(&it))
}

/// As in `SN = 4D02-0001` or `LoggerSerialNo: 7`, or in `Serial_number:` with the number on the next line.
pub fn serial_number<'a>(preamble: &[&'a str]) -> Option<&'a str> {
    const NUMBER: [&str; 6] = ["", "number", "num", "no", "nr", "id"];
    let mut words = preamble
        .iter()
        .flat_map(|it| it.split([' ', '\t', ':', '=', ',', ';', '"', '#', '(', ')', '|']))
        .filter(|it| !it.is_empty());
    let is_the_label = |word: &str| {
        let word = word.to_lowercase().replace(['_', '-', '.', '/'], "");
        let devices = ["", "logger", "device", "instrument", "sensor", "sonde", "unit"];
        word.strip_suffix("sn").is_some_and(|it| devices.contains(&it))
            || word == "seriennummer"
            || word.rsplit_once("serial").is_some_and(|it| NUMBER.contains(&it.1))
    };
    while words.any(is_the_label) {
        let value = words.clone().find(|it| !is_any(it.trim_end_matches('.'), &NUMBER));
        if let Some(value) = value.filter(|it| it.bytes().any(|it| it.is_ascii_digit())) {
            return Some(value);
        }
    }
    None
}

/// Solinst's preamble has each heading on a line of its own, and under that such a line as `UNIT: m`.
pub fn unit_above<'a>(heading: &str, preamble: &[&'a str]) -> &'a str {
    let bare = |line: &'a str| line.trim_matches([',', ';', '"']).trim();
    let mut pairs = preamble.windows(2).filter(|it| bare(it[0]) == heading);
    pairs.find_map(|it| bare(it[1]).strip_prefix("UNIT:")).map_or("", str::trim)
}

/// The name and unit of each channel that a `.lev` or `.mon` file declares, in sections such as `[Channel 1]`.
pub fn channels<'a>(preamble: &[&'a str]) -> Vec<(&'a str, &'a str)> {
    let (mut channels, mut current) = (Vec::new(), None);
    for line in preamble.iter().map(|it| it.trim()) {
        if let Some(section) = line.strip_prefix('[') {
            let mut words = section.split([' ', ']']);
            let is_a_channel = words.next().is_some_and(|it| it.eq_ignore_ascii_case("channel"));
            current = words.next().and_then(|it| it.parse::<usize>().ok()?.checked_sub(1));
            current = current.filter(|&it| is_a_channel && it <= channels.len());
            channels.extend(current.filter(|&it| it == channels.len()).map(|_| ("", "")));
        } else if let (Some(at), Some((key, value))) = (current, line.split_once('=')) {
            match key.trim() {
                "Identification" => channels[at].0 = value.trim(),
                "Unit" => channels[at].1 = value.trim(),
                _ => {}
            }
        }
    }
    channels.retain(|it| !it.0.is_empty() && !names_a_time(it.0));
    channels
}
