//! What the lines around a table say, and which of them may be rows.

use crate::cells::{Cells, Splitter};
use crate::head::{SEPARATORS, is_a_value};
use crate::heading::{is_any, names_a_time, names_the_time};
use crate::time::{OfDay, Time};
use crate::value::is_a_number;

/// A line that has a date and a number, as a row has.
pub struct DatedLine {
    pub separator: u8,
    cells: Cells,
    date: usize,
}

impl DatedLine {
    /// Blanks part its cells only if they part the table's.
    pub fn of(line: &str, tables_separator: u8) -> Option<Self> {
        let separators = SEPARATORS.into_iter().chain((tables_separator == b' ').then_some(b' '));
        separators.filter(|it| line.as_bytes().contains(it)).find_map(|separator| {
            let mut cells = Cells::default();
            let is_split = Splitter::new(separator).split(line, &mut cells) && is_dated(&cells);
            let date = cells.iter().position(|it| Time::of(it) != Time::None).filter(|_| is_split)?;
            let is_a_sentence =
                separator == b' ' && cells.iter().filter(|it| is_a_value(it)).count() * 3 <= cells.len() * 2;
            let is_a_setting = cells.get(0).ends_with([':', '=']);
            (!is_a_sentence && !is_a_setting).then_some(Self { separator, cells, date })
        })
    }

    pub fn width(&self) -> usize {
        self.cells.width()
    }

    pub fn is_shaped_as(&self, other: &Self) -> bool {
        (self.separator, self.date, self.cells.len()) == (other.separator, other.date, other.cells.len())
    }

    /// Whether the next line is a later reading of the same thing, and no other entry of a list.
    pub fn goes_on_in(&self, next: &Self) -> bool {
        let has_hours = |it: &Self| {
            !Time::of(it.cells.get(it.date)).has_no_time_of_day()
                || OfDay::of(it.cells.get(it.date + 1)).is_some()
        };
        let (first, next_first) = (self.cells.get(0), next.cells.get(0));
        self.is_shaped_as(next)
            && (is_a_value(first) && is_a_value(next_first) || first == next_first && has_hours(self))
    }

    /// Whether a line is its headings, with the date's called plainly that.
    pub fn is_under(&self, line: &str) -> bool {
        let mut names = Cells::default();
        Splitter::new(self.separator).split(line, &mut names)
            && (self.cells.width()..=self.cells.len()).contains(&names.width())
            && names_the_time(names.get(self.date))
            && !names.iter().any(is_a_value)
    }
}

pub fn is_dated(cells: &Cells) -> bool {
    cells.iter().any(is_a_number) && cells.iter().any(|it| Time::of(it) != Time::None)
}

/// Such as `-----,-----`.
pub fn is_a_ruler(line: &str) -> bool {
    ["---", "==="].iter().any(|it| line.contains(it))
        && line.bytes().all(|it| b"-=+ \"".contains(&it) || SEPARATORS.contains(&it))
        && line.bytes().filter(|it| b"-=".contains(it)).count() > 3
}

/// Solinst's and Van Essen's files end with one.
pub fn is_a_footer(line: &str) -> bool {
    line.trim_start_matches('"').get(..11).is_some_and(|it| it.eq_ignore_ascii_case("END OF DATA"))
        && !line.bytes().any(|it| it.is_ascii_digit())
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
    let bare = |line: &'a str| line.trim_end_matches([',', ';']).trim();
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
