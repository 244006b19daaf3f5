//! What a header says of the rows under it.

use std::collections::{HashMap, HashSet};

use crate::cells::Cells;
use crate::heading::{names_a_code, names_a_time, names_the_time};
use crate::row::seed;
use crate::timing::{TimeColumn, Timing};
use crate::value::{Decimal, is_a_code, is_a_number};

const RECORD_NUMBERS: [&str; 4] = ["record", "recnum", "recnbr", "#"];

/// One of the logger's columns, apart from those that give the time.
#[derive(Clone, Debug, PartialEq)]
pub struct Column {
    /// Its heading, which no other column of the layout has. Without one it is `column2`, say.
    pub name: String,
    /// What the header's line of units says, or nothing.
    pub unit: String,
    pub(crate) cell: usize,
    /// Whether it has such values as `00A0`, or such a heading as `sensor_id`, so that `0010` is no number either.
    pub(crate) has_codes: bool,
    pub(crate) seed: u64,
}

/// What a header says of the rows under it. A file has several if its logger wrote a new header in the middle.
#[derive(Clone, Debug, PartialEq)]
pub struct Layout {
    /// In the logger's order.
    pub columns: Vec<Column>,
    /// The serial number and the table that the header names, or nothing.
    pub instrument: String,
    /// Whether a column numbers the rows, so that equal rows are one reading.
    pub is_numbered: bool,
    pub(crate) header: Header,
    pub(crate) timing: Timing,
    pub(crate) decimal: Decimal,
    marks: Marks,
    /// Whether it has numbers that are no strings of JSON. If its logger quotes them all, quotes say nothing.
    pub(crate) has_bare_numbers: bool,
    /// Whether blanks part its cells, so that an empty one leaves no trace.
    pub(crate) is_spaced: bool,
    /// How many cells a whole row has.
    pub(crate) width: usize,
    pub(crate) seed: u64,
}

/// What the rows have shown of the mark of their fractions.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Marks {
    Nothing,
    /// Only such numbers as `1,234`.
    Doubtful,
    Proof,
}

/// What a layout is made from, beside its first rows.
#[derive(Clone, Debug, PartialEq)]
pub struct Header {
    /// None if the table has no header.
    pub headings: Vec<String>,
    pub units: Vec<String>,
    pub instrument: String,
    /// Whether its logger writes every cell of every row.
    pub is_strict: bool,
    /// Whether it follows a header with which it has no name in common, and so may be a message.
    pub has_new_names: bool,
    /// Whether a line above it may be a table of one row.
    pub has_a_dated_preamble: bool,
}

impl Header {
    pub fn of(headings: Vec<String>) -> Self {
        Self {
            headings,
            units: Vec::new(),
            instrument: String::new(),
            is_strict: false,
            has_new_names: false,
            has_a_dated_preamble: false,
        }
    }

    /// Whether both name one column that is not the time.
    pub fn shares_a_name_with(&self, other: &Self) -> bool {
        let names = HashSet::<_>::from_iter(other.headings.iter().map(|it| without_serial(it)));
        self.headings == other.headings
            || self
                .headings
                .iter()
                .any(|it| !it.is_empty() && !names_a_time(it) && names.contains(without_serial(it)))
    }
}

impl Layout {
    /// Whether the file names its columns.
    pub fn has_header(&self) -> bool {
        !self.header.headings.is_empty()
    }

    /// The heading of a column that sounds like the time, if no date was found in any.
    pub fn unread_time(&self) -> Option<&str> {
        let mut headings =
            self.header.headings.iter().map(String::as_str).filter(|_| self.timing.clock.is_none());
        headings.clone().find(|it| names_the_time(it)).or_else(|| headings.find(|it| names_a_time(it)))
    }

    /// Whether its rows have no header, and could be more of those under `earlier`'s. Their columns then match one by one.
    pub fn fits_under(&self, earlier: &Self) -> bool {
        !self.has_header()
            && earlier.has_header()
            && self.width == earlier.width
            && self.columns.iter().map(|it| it.cell).eq(earlier.columns.iter().map(|it| it.cell))
    }

    /// The one that some rows show. `earlier` is that of the rows above them, under the same header.
    pub(crate) fn new(
        header: Header,
        rows: &[Cells],
        separator: u8,
        asked: TimeColumn,
        earlier: Option<&Self>,
    ) -> Self {
        let keeps_timing =
            |it: &&Self| it.timing.clock.is_some() && !rows.iter().any(|row| it.timing.is_news(row));
        let timing = earlier
            .filter(keeps_timing)
            .map_or_else(|| Timing::of(&header, rows, asked), |it| it.timing.clone());
        let (decimal, marks) = match earlier {
            Some(it) if it.marks == Marks::Proof => (it.decimal, it.marks),
            _ if header.is_strict && separator == b',' => (Decimal::Point, Marks::Proof),
            _ => decimal_of(rows, separator),
        };
        let mut widths = Vec::from_iter(rows.iter().map(Cells::width));
        widths.sort_unstable();
        let named = header.headings.iter().rposition(|it| !it.is_empty()).map_or(0, |last| last + 1);
        let usual = widths.get(widths.len().saturating_sub(1) / 2).copied().unwrap_or(0);
        let serial =
            header.headings.iter().find_map(|it| it.split("LGR S/N: ").nth(1)?.split([',', ')']).next());
        let instrument = serial.unwrap_or(&header.instrument).to_owned();
        let is_bare = |row: &Cells, at| {
            !row.is_a_string(at)
                && is_a_number(row.get(at))
                && !timing.clock.as_ref().is_some_and(|it| it.uses(at))
        };
        let has_bare_numbers = rows.iter().any(|row| (0..row.len()).any(|at| is_bare(row, at)));
        let (columns, seed) = (Vec::new(), seed(&instrument));
        let bare = Self {
            columns,
            instrument,
            is_numbered: false,
            header,
            timing,
            decimal,
            marks,
            has_bare_numbers,
            is_spaced: separator == b' ',
            width: 0,
            seed,
        };
        let has_codes = |at: usize| {
            let cells = || rows.iter().map(|it| it.get(at)).filter(|it| !it.is_empty());
            let is_named = bare.header.headings.get(at).is_some_and(|it| names_a_code(it));
            is_named
                || cells()
                    .find(|it| is_a_code(it))
                    .is_some_and(|code| cells().all(|it| it.len() == code.len()))
        };
        let width = named.max(usual).max(earlier.map_or(0, |it| it.width));
        let coded = Vec::from_iter((0..width).map(has_codes));
        bare.with_columns(width, |at| coded[at])
    }

    /// For a row with more values than those before it.
    pub(crate) fn widened(&self, width: usize) -> Self {
        let coded = HashSet::<_>::from_iter(self.columns.iter().filter(|it| it.has_codes).map(|it| it.cell));
        self.clone().with_columns(width, |at| coded.contains(&at))
    }

    /// Whether more rows could show better how to read them.
    pub(crate) fn is_in_doubt(&self) -> bool {
        self.marks == Marks::Doubtful || self.timing.is_in_doubt()
    }

    /// Whether a row shows something of how to read it that the earlier ones did not.
    #[inline]
    pub(crate) fn is_news(&self, row: &Cells) -> bool {
        let shows_a_mark = |cell: &str| {
            cell.contains(',')
                && is_a_number(cell)
                && (self.marks == Marks::Nothing || Decimal::shown_by(cell).is_some())
        };
        self.marks != Marks::Proof && row.has_a_comma() && row.iter().any(shows_a_mark)
            || self.timing.is_news(row)
    }

    fn with_columns(self, width: usize, has_codes: impl Fn(usize) -> bool) -> Self {
        let heading = |at: usize| self.header.headings.get(at).map_or("", String::as_str);
        let cells = (0..width).filter(|&at| !self.timing.clock.as_ref().is_some_and(|it| it.uses(at)));
        let mut uses = HashMap::<_, usize>::new();
        (0..width).for_each(|at| *uses.entry(without_serial(heading(at))).or_default() += 1);
        let names = Vec::from_iter(cells.map(|cell| match without_serial(heading(cell)) {
            "" => (cell, format!("column{}", cell + 1)),
            short if uses[short] == 1 => (cell, short.to_owned()),
            _ => (cell, heading(cell).to_owned()),
        }));
        // For each name, how often it has come, and how often it does.
        let mut turns = HashMap::<_, (usize, usize)>::new();
        names.iter().for_each(|it| turns.entry(&it.1).or_default().1 += 1);
        let columns = Vec::from_iter(names.iter().map(|(cell, name)| {
            let (turn, count) = turns.get(name).map(|it| (it.0 + 1, it.1)).expect("each name was counted");
            turns.insert(name, (turn, count));
            // Equal headings go by their order among themselves, which another column does not change.
            let mut name = if turn == 1 { name.clone() } else { format!("{name}_{turn}of{count}") };
            while turn > 1 && turns.contains_key(&name) {
                name.push('_');
            }
            let unit = self.header.units.get(*cell).cloned().unwrap_or_default();
            Column { seed: seed(&name), unit, name, cell: *cell, has_codes: has_codes(*cell) }
        }));
        let is_numbered =
            columns.iter().any(|it| RECORD_NUMBERS.iter().any(|name| name.eq_ignore_ascii_case(&it.name)));
        Self { columns, is_numbered, width, ..self }
    }
}

fn decimal_of(rows: &[Cells], separator: u8) -> (Decimal, Marks) {
    let mut cells = rows.iter().flat_map(Cells::iter);
    if let Some(shown) = cells.clone().find_map(Decimal::shown_by) {
        (shown, Marks::Proof)
    } else if cells.any(|it| it.contains(',') && is_a_number(it)) {
        (if separator == b';' { Decimal::Comma } else { Decimal::Point }, Marks::Doubtful)
    } else {
        (Decimal::Point, Marks::Nothing)
    }
}

/// HOBO puts its serial number in each heading, so a new logger would otherwise have new columns.
fn without_serial(heading: &str) -> &str {
    heading.split(" (LGR S/N: ").next().unwrap_or(heading)
}
