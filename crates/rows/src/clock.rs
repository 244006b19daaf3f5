//! Reads a row's time from the columns that give it.

use crate::cells::Cells;
use crate::time::{self, Count, OfDay, Stamp, Time};
use crate::zone::Zone;

#[derive(Clone, Debug, PartialEq)]
pub enum Clock {
    Date(Dated),
    /// A column each for the year, the month, the day, and as many smaller parts as there are.
    Parts(Vec<usize>),
}

/// A date, perhaps with its time of day and its zone in other columns.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Dated {
    pub date: usize,
    /// What a bare number there stands for.
    pub count: Option<Count>,
    pub of_day: Option<(usize, Spelling)>,
    /// The column with AM or PM.
    pub half: Option<usize>,
    /// With whether the table is one of the USGS.
    pub zone_column: Option<(usize, bool)>,
    pub zone: Option<Zone>,
    /// Whether a bare date is its day's first instant, as R writes that among other times.
    pub has_bare_midnights: bool,
}

/// How a column spells its times of day. A number may have lost its leading zeros.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Spelling {
    Colons,
    Hhmm,
    Hhmmss,
}

impl Spelling {
    pub fn read(self, cell: &str) -> Option<OfDay> {
        let number = |digits: usize| {
            cell.parse::<i64>()
                .ok()
                .filter(|_| cell.len() <= digits && cell.bytes().all(|it| it.is_ascii_digit()))
        };
        match self {
            Self::Colons => None,
            Self::Hhmm => number(4).and_then(|it| OfDay::of_hhmmss(it * 100)),
            Self::Hhmmss => number(6).and_then(OfDay::of_hhmmss),
        }
        .or_else(|| OfDay::of(cell))
    }
}

impl Clock {
    pub fn uses(&self, column: usize) -> bool {
        match self {
            Self::Date(it) => [Some(it.date), it.of_day.map(|it| it.0), it.half].contains(&Some(column)),
            Self::Parts(columns) => columns.contains(&column),
        }
    }

    /// Whether it has read a time from a count since 1970 with fewer digits than today's.
    #[inline]
    pub fn is_short_count(&self, time: Time) -> bool {
        self.counts_since_1970() && time != Time::None && !time.is_dated()
    }

    pub fn counts_since_1970(&self) -> bool {
        matches!(self, Self::Date(Dated { count: Some(Count::Since1970(_)), .. }))
    }

    pub fn first_column(&self) -> usize {
        match self {
            Self::Date(it) => it.date,
            Self::Parts(columns) => columns[0],
        }
    }

    /// `None` if the row has something there that is no time.
    pub fn read(&self, row: &Cells) -> Option<Time> {
        match self {
            Self::Date(dated) => dated.read(row),
            Self::Parts(columns) => {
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

impl Dated {
    fn read(&self, row: &Cells) -> Option<Time> {
        let of_day = match self.of_day.map(|(at, spelling)| (row.get(at), spelling)) {
            None | Some(("", _)) => None,
            Some((cell, spelling)) => Some(spelling.read(cell)?),
        };
        let cell = row.get(self.date);
        if cell.is_empty() {
            return of_day.is_none().then_some(Time::None);
        }
        let counted = self.count.and_then(|it| it.read(cell, of_day));
        let mut time = counted.or_else(|| Time::of_date(cell, of_day))?;
        if let Some(half) = self.half.map(|at| row.get(at)).filter(|it| !it.is_empty()) {
            time = time.in_half(time::is_after_noon(half)?)?;
        }
        let own_zone = self.zone_column.and_then(|(at, is_of_usgs)| Zone::in_cell(row.get(at), is_of_usgs));
        Some(match own_zone.or(self.zone) {
            Some(zone) if self.has_bare_midnights => time.or_midnight().in_zone(zone),
            Some(zone) => time.in_zone(zone),
            None => time,
        })
    }
}
