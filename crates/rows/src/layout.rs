//! What a header says of the rows under it.

use std::collections::{HashMap, HashSet};

use crate::cells::Cells;
use crate::clock::{Clock, names_a_time};
use crate::row::seed;
use crate::value::Decimal;

const RECORD_NUMBERS: [&str; 4] = ["record", "recnum", "recnbr", "#"];

/// One of the logger's columns, apart from those that give the time.
#[derive(Clone, Debug, PartialEq)]
pub struct Column {
    /// Its heading, which no other column of the layout has. Without one it is `column2`, say.
    pub name: String,
    /// What the header's line of units says, or nothing.
    pub unit: String,
    pub(crate) cell: usize,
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
    pub(crate) clock: Option<Clock>,
    /// How many cells a whole row has.
    pub(crate) width: usize,
    pub(crate) seed: u64,
}

/// What a layout is made from, beside a first row.
#[derive(Clone, Debug, PartialEq)]
pub struct Header {
    /// None if the table has no header.
    pub headings: Vec<String>,
    pub units: Vec<String>,
    pub instrument: String,
    pub decimal: Decimal,
    /// Whether its logger writes every cell of every row.
    pub is_strict: bool,
}

impl Header {
    pub fn of(headings: Vec<String>) -> Self {
        Self {
            headings,
            units: Vec::new(),
            instrument: String::new(),
            decimal: Decimal::Point,
            is_strict: false,
        }
    }
}

impl Layout {
    /// Whether the file names its columns.
    pub fn has_header(&self) -> bool {
        !self.header.headings.is_empty()
    }

    /// The heading of a column that sounds like the time, if no date was found in any.
    pub fn unread_time(&self) -> Option<&str> {
        self.header.headings.iter().find(|it| self.clock.is_none() && names_a_time(it)).map(String::as_str)
    }

    /// Whether it has no header, and its rows have the shape of an earlier layout's, whose columns can so name its own.
    pub fn fits_under(&self, earlier: &Self) -> bool {
        let cells = |it: &Self| Vec::from_iter(it.columns.iter().map(|it| it.cell));
        !self.has_header()
            && earlier.has_header()
            && self.clock == earlier.clock
            && cells(self) == cells(earlier)
    }

    pub(crate) fn new(header: Header, row: &Cells) -> Self {
        let clock = Clock::find(&header.headings, row);
        let named = header.headings.iter().rposition(|it| !it.is_empty()).map_or(0, |last| last + 1);
        let width = named.max(row.width().min(if named == 0 { usize::MAX } else { header.headings.len() }));
        let heading = |at: usize| header.headings.get(at).map_or("", String::as_str);
        let mut uses = HashMap::<_, usize>::new();
        (0..width).for_each(|at| *uses.entry(without_serial(heading(at))).or_default() += 1);
        let mut taken = HashSet::new();
        let cells = (0..width).filter(|&at| !clock.as_ref().is_some_and(|it| it.uses(at)));
        let columns = Vec::from_iter(cells.map(|cell| {
            let mut name = match without_serial(heading(cell)) {
                "" => format!("column{}", cell + 1),
                short if uses[short] == 1 => short.to_owned(),
                _ => heading(cell).to_owned(),
            };
            while !taken.insert(name.clone()) {
                name = format!("{name}_{}", cell + 1);
            }
            Column {
                seed: seed(&name),
                unit: header.units.get(cell).cloned().unwrap_or_default(),
                name,
                cell,
            }
        }));
        let serial =
            header.headings.iter().find_map(|it| it.split("LGR S/N: ").nth(1)?.split([',', ')']).next());
        let instrument = serial.unwrap_or(&header.instrument).to_owned();
        let is_numbered =
            columns.iter().any(|it| RECORD_NUMBERS.iter().any(|name| name.eq_ignore_ascii_case(&it.name)));
        Self { seed: seed(&instrument), columns, instrument, is_numbered, header, clock, width }
    }
}

/// HOBO puts its serial number in each heading, so a new logger would otherwise have new columns.
fn without_serial(heading: &str) -> &str {
    heading.split(" (LGR S/N: ").next().unwrap_or(heading)
}
