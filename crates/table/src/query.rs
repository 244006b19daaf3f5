//! What is asked for, and the times that it is asked in.

use std::str::FromStr;

use anyhow::{Context, Error, Result, bail};
use blindmesh_rows::{DateOrder, Encoding, Heading, Layout, Options, Row, Stamp, Time, TimeColumn};
use jiff::Timestamp;
use jiff::civil::DateTime;
use jiff::tz::{Offset, TimeZone};
use serde::{Deserialize, Serialize};

/// Whatever is kept of a table is marked with this, and made again if it differs. Raise it when that may have been wrong.
const VERSION: u32 = 2;
pub const SECOND: i64 = 1_000_000;
pub const DAY: i64 = 86_400 * SECOND;
/// No zone is further than this from UTC.
pub const ZONE_SLACK: i64 = 26 * 3600 * SECOND;

/// Which rows are wanted, and what a person knows of their files.
#[derive(Clone, Debug, Default)]
pub struct Query {
    /// The first time that is wanted.
    pub since: Option<Bound>,
    /// The first that is not.
    pub until: Option<Bound>,
    /// Only these of the loggers' columns, and only rows that have one of them. All, if it is empty.
    pub columns: Vec<String>,
    /// That of times whose files give none, and that in which every time is shown.
    pub zone: Option<Zone>,
    /// How to read such a date as `03/04/2027`.
    pub order: Option<DateOrder>,
    /// That of files with no byte-order mark, if not UTF-8.
    pub encoding: Option<&'static Encoding>,
    /// Whether a last line with no ending is whole.
    pub takes_unended: bool,
    /// The column that gives the time, where several could.
    pub time: Option<Heading>,
}

/// One end of a period.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Bound {
    micros: i64,
    /// Otherwise it is compared with each time as that is shown.
    is_instant: bool,
    is_a_day: bool,
}

/// A zone with its summer time, or a fixed offset.
#[derive(Clone, Debug)]
pub struct Zone {
    pub(crate) name: String,
    rules: TimeZone,
}

/// A row's time.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Moment {
    /// Microseconds since 1970: in UTC if it has a zone, and otherwise by the logger's clock. It orders the table.
    pub at: i64,
    pub offset_s: Option<i32>,
    pub is_a_day: bool,
}

/// The times from one to another, with both. It is empty if they are the wrong way round.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Span(pub i64, pub i64);

impl Default for Span {
    fn default() -> Self {
        Self::NEVER
    }
}

impl Span {
    pub const NEVER: Self = Self(i64::MAX, i64::MIN);
    pub const ALWAYS: Self = Self(i64::MIN, i64::MAX);

    pub fn of(at: i64) -> Self {
        Self(at, at)
    }

    pub fn is_empty(self) -> bool {
        self.0 > self.1
    }

    pub fn has(self, at: i64) -> bool {
        self.0 <= at && at <= self.1
    }

    pub fn meets(self, other: Self) -> bool {
        !self.within(other).is_empty()
    }

    pub fn within(self, other: Self) -> Self {
        Some(Self(self.0.max(other.0), self.1.min(other.1)))
            .filter(|it| !it.is_empty())
            .unwrap_or(Self::NEVER)
    }

    pub fn widen(&mut self, other: Self) {
        *self = Self(self.0.min(other.0), self.1.max(other.1));
    }
}

impl Query {
    pub(crate) fn options(&self) -> Options {
        let encoding = self.encoding.unwrap_or(Options::default().encoding);
        let time = self.time.map_or(TimeColumn::Sure, TimeColumn::Named);
        Options { order: self.order, encoding, takes_unended: self.takes_unended, time }
    }

    /// All that decides what a file's lines are read as.
    pub(crate) fn reading(&self) -> String {
        let zone = self.zone.as_ref().map(|it| &it.name);
        format!("{}.{VERSION} {zone:?} {:?}", blindmesh_rows::VERSION, self.options())
    }

    /// Whether rows of this layout have a column that is asked for.
    pub(crate) fn wants(&self, layout: &Layout) -> bool {
        self.columns.is_empty() || layout.columns.iter().any(|it| self.columns.contains(&it.name))
    }

    pub(crate) fn has_period(&self) -> bool {
        self.since.is_some() || self.until.is_some()
    }

    /// The times that are wanted of a clock with this offset.
    pub(crate) fn period(&self, offset_s: Option<i32>) -> Span {
        let at =
            |it: Bound| it.micros - if it.is_instant { 0 } else { i64::from(offset_s.unwrap_or(0)) * SECOND };
        Span(self.since.map_or(i64::MIN, at), self.until.map_or(i64::MAX, |it| at(it) - 1))
    }

    /// Those that may be wanted of any clock.
    pub(crate) fn widest_period(&self) -> Span {
        let slack_s = (ZONE_SLACK / SECOND) as i32;
        Span(self.period(Some(slack_s)).0, self.period(Some(-slack_s)).1)
    }

    /// The first and last that a logger's clock can have shown in its period, in microseconds. `None` if it has no period.
    pub fn written_period(&self) -> Option<(i64, i64)> {
        let is_as_written =
            self.zone.is_none() && self.since.into_iter().chain(self.until).all(|it| !it.is_instant);
        let Span(first, last) = if is_as_written { self.period(None) } else { self.widest_period() };
        self.has_period().then_some((first, last))
    }

    /// Whether it depends on their zone if some times are in the period.
    pub(crate) fn needs_zone_of(&self, times: Span) -> bool {
        let is_near = |it: Bound| times.meets(Span(it.micros - ZONE_SLACK, it.micros + ZONE_SLACK));
        self.since.into_iter().chain(self.until).any(|it| it.is_instant && is_near(it))
    }

    /// Whether the period can have any time at all.
    pub fn is_in_order(&self) -> bool {
        !self.period(None).is_empty()
    }

    /// A row's time, and whether its clock shows that twice. `previous` is the time of its file's last dated row.
    pub(crate) fn moment_of(&self, row: Row, previous: Span) -> Option<(Moment, bool)> {
        let Time::Known(stamp) = row.time else { return None };
        let (offset, comes_twice) =
            row.offset(self.zone.as_ref().map(|it| &it.rules), &[previous.0, previous.1]);
        Some((self.moment(stamp, offset), comes_twice))
    }

    fn moment(&self, stamp: Stamp, written: Option<Offset>) -> Moment {
        let zone = self.zone.as_ref().map(|it| &it.rules);
        let at = stamp.civil_micros() - written.map_or(0, |it| i64::from(it.seconds()) * SECOND);
        let shown = zone.zip(Timestamp::from_microsecond(at).ok()).map(|(zone, at)| zone.to_offset(at));
        Moment { at, offset_s: shown.or(written).map(Offset::seconds), is_a_day: stamp.is_a_day }
    }
}

impl Bound {
    /// As the end of a period, in which a day includes all of that day.
    pub fn to_its_end(self) -> Self {
        Self { micros: self.micros + if self.is_a_day { DAY } else { 0 }, ..self }
    }
}

impl FromStr for Bound {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        if let Time::Known(stamp) = Time::of(text) {
            let Moment { at, offset_s, is_a_day } = Query::default().moment(stamp, stamp.offset);
            return Ok(Self { micros: at, is_instant: offset_s.is_some(), is_a_day });
        }
        let then = match blindmesh_wait::parse_duration(text) {
            Err(blindmesh_wait::BadDuration::Malformed) => None,
            age => Timestamp::now().checked_sub(age?).ok(),
        };
        let then = then.context(
            "expected a day such as 2027-01-04, a time such as 2027-01-04T18:30, or an age such as 7d",
        )?;
        Ok(Self { micros: then.as_microsecond(), is_instant: true, is_a_day: false })
    }
}

impl FromStr for Zone {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let of_offset = Time::of(&format!("2027-01-01 00:00 {text}"));
        if let Time::Known(Stamp { offset: Some(offset), .. }) = of_offset
            && (text.contains(['+', '-']) || offset.is_zero())
        {
            let minutes = offset.seconds().abs() / 60;
            let name = format!(
                "{}{:02}:{:02}",
                if offset.is_negative() { '-' } else { '+' },
                minutes / 60,
                minutes % 60
            );
            return Ok(Self {
                name: if offset.is_zero() { "UTC".to_owned() } else { name },
                rules: TimeZone::fixed(offset),
            });
        }
        let Ok(rules) = TimeZone::get(text) else {
            bail!("expected UTC, an offset such as -05:00, or a zone with summer time such as America/Denver")
        };
        Ok(Self { name: rules.iana_name().unwrap_or(text).to_owned(), rules })
    }
}

impl Moment {
    pub fn civil(self) -> DateTime {
        civil(self.at + i64::from(self.offset_s.unwrap_or(0)) * SECOND)
    }

    /// As in `2027-01-04 13:00:00.5-04:00`, with this between the date and the time.
    pub fn spell(self, joint: u8, out: &mut Vec<u8>) {
        let civil = self.civil();
        let digits = |number: i32| [b'0' + (number / 10 % 10) as u8, b'0' + (number % 10) as u8];
        let (century, year) = (civil.year() / 100, civil.year() % 100);
        let parts = [
            century as i8,
            year as i8,
            civil.month(),
            civil.day(),
            civil.hour(),
            civil.minute(),
            civil.second(),
        ];
        let mut text = *b"0000-00-00 00:00:00";
        text[10] = joint;
        for (at, part) in [0, 2, 5, 8, 11, 14, 17].into_iter().zip(parts) {
            text[at..at + 2].copy_from_slice(&digits(part.into()));
        }
        if self.is_a_day {
            return out.extend_from_slice(&text[..10]);
        }
        out.extend_from_slice(&text);
        let mut two = |before: &[u8], number: i32| {
            out.extend(before);
            out.extend(digits(number));
        };
        let micros = civil.subsec_nanosecond() / 1000;
        if micros > 0 {
            two(b".", micros / 10_000);
            two(b"", micros / 100);
            two(b"", micros);
        }
        if let Some(offset_s) = self.offset_s {
            two(if offset_s < 0 { b"-" } else { b"+" }, offset_s.abs() / 3600);
            two(b":", offset_s.abs() / 60 % 60);
        }
    }

    pub fn words(self) -> String {
        self.words_joined_by(b' ')
    }

    pub fn words_joined_by(self, joint: u8) -> String {
        let mut spelled = Vec::new();
        self.spell(joint, &mut spelled);
        String::from_utf8_lossy(&spelled).into_owned()
    }
}

pub fn civil(micros: i64) -> DateTime {
    let beyond = if micros < 0 { Timestamp::MIN } else { Timestamp::MAX };
    Offset::UTC.to_datetime(Timestamp::from_microsecond(micros).unwrap_or(beyond))
}
