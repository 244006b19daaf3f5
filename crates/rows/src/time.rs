//! The spellings of a time.

use jiff::Timestamp;
use jiff::civil::{Date, DateTime};
use jiff::tz::Offset;

use crate::zone::{self, Seasons, Zone};

const DAY_NANOS: i64 = 86_400 * SECOND_NANOS;
const SECOND_NANOS: i64 = 1_000_000_000;
const MONTHS: [&str; 12] = [
    "january",
    "february",
    "march",
    "april",
    "may",
    "june",
    "july",
    "august",
    "september",
    "october",
    "november",
    "december",
];
const WEEKDAYS: [&str; 7] = ["monday", "tuesday", "wednesday", "thursday", "friday", "saturday", "sunday"];
/// In hours. Names that mean several zones, such as `CST` and `IST`, are left out.
const ZONES: [(&str, i8); 16] = [
    ("Z", 0),
    ("UTC", 0),
    ("GMT", 0),
    ("EST", -5),
    ("EDT", -4),
    ("MST", -7),
    ("MDT", -6),
    ("PST", -8),
    ("PDT", -7),
    ("AKST", -9),
    ("AKDT", -8),
    ("HST", -10),
    ("CET", 1),
    ("CEST", 2),
    ("NZST", 12),
    ("NZDT", 13),
];

/// What a row says of when it was written.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Time {
    /// It has no date.
    None,
    /// It can be read in one way only.
    Known(Stamp),
    /// It has a date such as `03/04/2027`, and nobody has said which number is the day.
    Unordered(Unordered),
}

/// A time as the logger wrote it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stamp {
    /// What the logger's clock showed.
    pub civil: DateTime,
    /// That clock's zone, if the file gives it.
    pub offset: Option<Offset>,
    /// Whether it is a date with no time of day.
    pub is_a_day: bool,
    /// The rule that gave its offset, if the file's zone has summer time.
    pub(crate) seasons: Option<Seasons>,
}

/// A date of three numbers that does not begin with a whole year.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Unordered {
    pub(crate) numbers: [i16; 3],
    pub(crate) of_day: Option<OfDay>,
    seasons: Option<Seasons>,
}

/// The order of a date's numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum DateOrder {
    /// As in 31/12/2027.
    DayFirst,
    /// As in 12/31/2027.
    MonthFirst,
    /// As in 27/12/31.
    YearFirst,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OfDay {
    pub nanos: i64,
    pub offset: Option<Offset>,
}

/// What the bare numbers of a column of times stand for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Count {
    /// Such as 20270104 or 202701041000.
    Packed,
    /// A count since 1970, which has so many digits today. Its clock has begun again if it has fewer.
    Since1970(usize),
}

impl DateOrder {
    /// Every order.
    pub const ALL: [Self; 3] = [Self::DayFirst, Self::MonthFirst, Self::YearFirst];
}

impl Stamp {
    /// Microseconds since 1970 on the logger's own clock.
    pub fn civil_micros(&self) -> i64 {
        Offset::UTC.to_timestamp(self.civil).map_or(i64::MAX, Timestamp::as_microsecond)
    }

    pub(crate) fn new(date: Date, of_day: Option<OfDay>) -> Option<Self> {
        let civil = match of_day.map_or(0, |it| it.nanos) {
            DAY_NANOS => date.tomorrow().ok()?.at(0, 0, 0, 0),
            nanos => {
                let (seconds, nanos) = ((nanos / SECOND_NANOS) as i32, (nanos % SECOND_NANOS) as i32);
                let [hour, minute, second] = [seconds / 3600, seconds / 60 % 60, seconds % 60];
                date.to_datetime(jiff::civil::Time::new(hour as i8, minute as i8, second as i8, nanos).ok()?)
            }
        };
        Some(Self {
            civil,
            offset: of_day.and_then(|it| it.offset),
            is_a_day: of_day.is_none(),
            seasons: None,
        })
    }

    fn in_seasons(self, seasons: Option<Seasons>) -> Self {
        match seasons.and_then(|it| it.rules(self.civil)).filter(|_| self.offset.is_none() && !self.is_a_day)
        {
            Some(rules) => Self { offset: Some(zone::offsets(rules, self.civil).0), seasons, ..self },
            None => self,
        }
    }
}

impl Unordered {
    /// The time that it is in one order, if there is such a day.
    pub fn read(&self, order: DateOrder) -> Option<Stamp> {
        let [first, second, third] = self.numbers;
        let (year, month, day) = match order {
            DateOrder::DayFirst => (third, second, first),
            DateOrder::MonthFirst => (third, first, second),
            DateOrder::YearFirst => (first, second, third),
        };
        Some(Stamp::new(date(whole_year(year), month, day)?, self.of_day)?.in_seasons(self.seasons))
    }
}

impl Time {
    /// Reads a cell that has a date, with or without a time of day. A bare number is none.
    pub fn of(cell: &str) -> Self {
        Scanner(cell.as_bytes()).time(None).unwrap_or(Self::None)
    }

    /// Whether no later reading can have this time. A clock that shows 2000 or before has begun again, and may do so twice.
    pub fn is_dated(&self) -> bool {
        let is_set = |it: Stamp| it.is_a_day || it.civil.year() > 2000;
        match self {
            Self::None => false,
            Self::Known(stamp) => is_set(*stamp),
            Self::Unordered(it) => {
                DateOrder::ALL.into_iter().find_map(|order| it.read(order)).is_some_and(is_set)
            }
        }
    }

    pub(crate) fn has_no_time_of_day(&self) -> bool {
        matches!(
            self,
            Self::Known(Stamp { is_a_day: true, .. }) | Self::Unordered(Unordered { of_day: None, .. })
        )
    }

    pub(crate) fn of_date(cell: &str, of_day: Option<OfDay>) -> Option<Self> {
        Scanner(cell.as_bytes()).time(of_day)
    }

    /// What it can be, in each order of its date's numbers.
    pub(crate) fn stamps(self) -> impl Iterator<Item = Stamp> {
        DateOrder::ALL.into_iter().filter_map(move |order| match self {
            Self::None => None,
            Self::Known(stamp) => (order == DateOrder::ALL[0]).then_some(stamp),
            Self::Unordered(it) => it.read(order),
        })
    }

    /// Gives it a zone, unless it has one or is a whole day.
    #[inline]
    pub(crate) fn in_zone(mut self, zone: Zone) -> Self {
        match (&mut self, zone) {
            (
                Self::Known(Stamp { offset, is_a_day: false, .. })
                | Self::Unordered(Unordered { of_day: Some(OfDay { offset, .. }), .. }),
                Zone::Fixed(fixed),
            ) => *offset = offset.or(Some(fixed)),
            (Self::Known(stamp), Zone::Changing(seasons)) => *stamp = stamp.in_seasons(Some(seasons)),
            (Self::Unordered(it), Zone::Changing(seasons)) => it.seasons = Some(seasons),
            _ => {}
        }
        self
    }

    /// Makes a whole day its first instant.
    pub(crate) fn or_midnight(mut self) -> Self {
        match &mut self {
            Self::Known(stamp) => stamp.is_a_day = false,
            Self::Unordered(it) => it.of_day = it.of_day.or(OfDay::new(0, 0, 0, 0)),
            Self::None => {}
        }
        self
    }

    /// Takes its hour for one of twelve. `None` if that is of the afternoon, and is said not to be.
    pub(crate) fn in_half(mut self, is_after_noon: bool) -> Option<Self> {
        const HOUR_NANOS: i64 = 3600 * SECOND_NANOS;
        let moved =
            |hour: i64| (hour <= 12 || is_after_noon).then(|| hour % 12 + 12 * i64::from(is_after_noon));
        match &mut self {
            Self::Known(Stamp { civil, is_a_day: false, .. }) => {
                *civil = civil.with().hour(moved(civil.hour().into())? as i8).build().ok()?;
            }
            Self::Unordered(Unordered { of_day: Some(OfDay { nanos, .. }), .. }) => {
                *nanos = moved(*nanos / HOUR_NANOS)? * HOUR_NANOS + *nanos % HOUR_NANOS;
            }
            _ => {}
        }
        Some(self)
    }
}

impl Count {
    /// Those that one cell could be, if its clock is set or has begun again in 2000.
    pub fn readings(cell: &str) -> impl Iterator<Item = Self> {
        let digits = Scanner(cell.as_bytes()).digits();
        let today = match digits {
            [b'1', ..] => digits.len(),
            [b'9', b'4'..=b'9', ..] => digits.len() + 1,
            _ => 0,
        };
        let since_1970 = matches!(today, 10 | 13 | 16 | 19).then_some(Self::Since1970(today));
        since_1970
            .into_iter()
            .chain([Self::Packed])
            .filter(move |it| digits.len() >= 8 && it.read(cell, None).is_some())
    }

    pub fn read(self, cell: &str, of_day: Option<OfDay>) -> Option<Time> {
        let mut scanner = Scanner(cell.as_bytes());
        let digits = scanner.digits();
        let Self::Since1970(usual) = self else {
            let (day, rest) = digits.split_at_checked(8).filter(|_| scanner.0.is_empty())?;
            let of_day = match rest.len() {
                0 => of_day,
                2 => Some(OfDay::new(sum(rest), 0, 0, 0)?),
                _ => Some(Scanner(rest).packed_time_of_day()?),
            };
            return Stamp::new(packed_date(day)?, of_day).map(Time::Known);
        };
        // A logger may go over to a finer unit.
        let is_finer = matches!(digits.len(), 13 | 16 | 19) && digits[0] == b'1';
        let today = if is_finer { digits.len().max(usual) } else { usual };
        if digits.is_empty() || digits.len() > today || digits.len() == today && digits[0] > b'2' {
            return None;
        }
        let per_unit = 10i128.pow(19 - today as u32);
        let fraction = i128::from(scanner.fraction_nanos()) * per_unit / i128::from(SECOND_NANOS);
        let at = Timestamp::from_nanosecond(i128::from(sum(digits)) * per_unit + fraction).ok()?;
        let civil = Offset::UTC.to_datetime(at);
        let stamp = Stamp { civil, offset: Some(Offset::UTC), is_a_day: false, seasons: None };
        scanner.0.is_empty().then_some(Time::Known(stamp))
    }
}

impl OfDay {
    pub fn of(cell: &str) -> Option<Self> {
        let mut scanner = Scanner(cell.as_bytes());
        scanner.time_of_day().filter(|_| scanner.0.is_empty())
    }

    pub fn of_hhmmss(number: i64) -> Option<Self> {
        Self::new(number / 10_000, number / 100 % 100, number % 100, 0)
    }

    pub fn new(hour: i64, minute: i64, second: i64, nanos: i64) -> Option<Self> {
        let nanos = ((hour * 60 + minute) * 60 + second) * SECOND_NANOS + nanos;
        (minute < 60 && second <= 60 && nanos <= DAY_NANOS).then_some(Self { nanos, offset: None })
    }
}

/// The zone that a text begins with, and what follows it.
pub fn zone_at_start(text: &str) -> Option<(Offset, &[u8])> {
    let mut scanner = Scanner(text.as_bytes());
    scanner.zone().map(|it| (it, scanner.0))
}

/// The zone that is all of a text, such as `UTC` or `-05:00`.
pub fn zone_of(text: &str) -> Option<Offset> {
    zone_at_start(text).filter(|it| it.1.is_empty()).map(|it| it.0)
}

/// Reads a cell that has only AM or PM.
pub fn is_after_noon(cell: &str) -> Option<bool> {
    let mut scanner = Scanner(cell.as_bytes());
    scanner.half_of_the_day(false).filter(|_| scanner.0.is_empty())
}

pub fn date(year: i16, month: i16, day: i16) -> Option<Date> {
    Date::new(year, month.try_into().ok()?, day.try_into().ok()?)
        .ok()
        .filter(|_| (1700..2500).contains(&year))
}

fn whole_year(year: i16) -> i16 {
    match year {
        0..69 => year + 2000,
        69..100 => year + 1900,
        _ => year,
    }
}

fn packed_date(digits: &[u8]) -> Option<Date> {
    let part = |range: std::ops::Range<usize>| sum(&digits[range]) as i16;
    date(part(0..4), part(4..6), part(6..8))
}

/// Of at most 19 digits, the first of which is then 1 or 2.
fn sum(digits: &[u8]) -> i64 {
    digits.iter().fold(0, |sum, digit| sum * 10 + i64::from(digit - b'0'))
}

/// What is left of a cell.
#[derive(Clone, Copy)]
struct Scanner<'a>(&'a [u8]);

impl<'a> Scanner<'a> {
    fn time(mut self, mut of_day: Option<OfDay>) -> Option<Time> {
        if !(6..64).contains(&self.0.len()) {
            return None;
        } else if let Some(stamp) = self.usual_time() {
            return Some(Time::Known(stamp));
        }
        if self.attempt(|it| it.named(&WEEKDAYS)).is_some() {
            self.run(|it| b" ,.".contains(&it));
        }
        let day = match self.attempt(Self::month) {
            Some(month) => {
                let day = self.number(1, 2)?;
                self.run(|it| it.is_ascii_lowercase());
                self.run(|it| b" ,-/".contains(&it));
                // As `date` prints it, with the year last.
                of_day = self.attempt(Self::time_of_day).or(of_day);
                self.run(|it| it == b' ');
                Ok(date(self.number(4, 4)?, month, day)?)
            }
            None => self.date_from_a_number()?,
        };
        if !self.0.is_empty() {
            let gap = self.run(|it| b" T_,-:".contains(&it));
            let found = self.attempt(Self::time_of_day).or_else(|| self.packed_time_of_day());
            of_day = Some(found.filter(|_| !gap.is_empty() && self.0.is_empty())?);
        }
        match day {
            Ok(day) => Stamp::new(day, of_day).map(Time::Known),
            Err(numbers) => Some(Unordered { numbers, of_day, seasons: None })
                .filter(|it| DateOrder::ALL.into_iter().any(|order| it.read(order).is_some()))
                .map(Time::Unordered),
        }
    }

    /// Reads `2027-01-04 13:00:00` at once, since most rows have that.
    #[inline(always)]
    fn usual_time(self) -> Option<Stamp> {
        let cell: &[u8; 19] = self.0.try_into().ok()?;
        let pair = |at: usize| {
            let (tens, ones) = (cell[at].wrapping_sub(b'0'), cell[at + 1].wrapping_sub(b'0'));
            (tens < 10 && ones < 10).then(|| (tens * 10 + ones) as i8)
        };
        let [b'-', b'-', b' ' | b'T', b':', b':'] = [cell[4], cell[7], cell[10], cell[13], cell[16]] else {
            return None;
        };
        let day = date(i16::from(pair(0)?) * 100 + i16::from(pair(2)?), pair(5)?.into(), pair(8)?.into())?;
        let civil = day.to_datetime(jiff::civil::Time::new(pair(11)?, pair(14)?, pair(17)?, 0).ok()?);
        Some(Stamp { civil, offset: None, is_a_day: false, seasons: None })
    }

    /// The date, or its three numbers if their order is unknown.
    fn date_from_a_number(&mut self) -> Option<Result<Date, [i16; 3]>> {
        let digits = self.digits();
        if digits.len() == 8 && !self.0.is_empty() {
            return packed_date(digits).map(Ok);
        }
        let first = matches!(digits.len(), 1 | 2 | 4).then(|| sum(digits) as i16)?;
        if self.eat("年") {
            let month = self.number(1, 2).filter(|_| self.eat("月"))?;
            return date(first, month, self.number(1, 2).filter(|_| self.eat("日"))?).map(Ok);
        }
        let joint = self.run(|it| b"-/. ".contains(&it));
        if let Some(month) = self.attempt(Self::month) {
            let last = self.number(1, 4)?;
            return if first > 99 { date(first, month, last) } else { date(whole_year(last), month, first) }
                .map(Ok);
        }
        let second = self.number(1, 2).filter(|_| matches!(joint, b"-" | b"/" | b"." | b". "))?;
        self.0 = self.0.strip_prefix(joint)?;
        if digits.len() == 4 {
            return date(first, second, self.number(1, 2)?).map(Ok);
        }
        let year = self.digits();
        // Such as 1.2.10, which is a program's version.
        let is_a_version = joint == b"." && year.len() == 2 && digits.len() == 1 && self.0.is_empty();
        (matches!(year.len(), 2 | 4) && !is_a_version).then(|| Err([first, second, sum(year) as i16]))
    }

    fn month(&mut self) -> Option<i16> {
        let month = self.named(&MONTHS)?;
        self.run(|it| b" ,.-/".contains(&it));
        Some(month as i16 + 1)
    }

    fn time_of_day(&mut self) -> Option<OfDay> {
        let mut hour = self.number(1, 2)?;
        let (minute, second, nanos) = if self.eat(":") {
            // Many small loggers write 9:5:0, but 9:5 may be a ratio.
            let minute =
                Some(self.digits()).filter(|it| it.len() == 2 || it.len() == 1 && self.0.starts_with(b":"));
            let minute = sum(minute?) as i16;
            if self.eat(":") { (minute, self.number(1, 2)?, self.fraction_nanos()) } else { (minute, 0, 0) }
        } else {
            // As in 13h00min00s.
            let minute = self.eat("h").then(|| self.number(2, 2))?.filter(|_| self.eat("min"))?;
            (minute, self.number(2, 2).filter(|_| self.eat("s"))?, 0)
        };
        if self.0.is_empty() {
            return OfDay::new(hour.into(), minute.into(), second.into(), nanos);
        } else if let Some(is_late) = self.attempt(|it| it.half_of_the_day(true)) {
            hour = Some(hour).filter(|&it| it <= 12)? % 12 + if is_late { 12 } else { 0 };
        }
        let of_day = OfDay::new(hour.into(), minute.into(), second.into(), nanos)?;
        Some(OfDay { offset: self.attempt(Self::zone), ..of_day })
    }

    /// As in `T103000Z`, or in `_10-30-00`.
    fn packed_time_of_day(&mut self) -> Option<OfDay> {
        let digits = self.digits();
        let of_day = if digits.len() == 2 {
            let mut next = || self.run(|it| b"-.".contains(&it)).first().and_then(|_| self.number(2, 2));
            OfDay::new(sum(digits), next()?.into(), next()?.into(), 0)?
        } else {
            let digits = Some(digits).filter(|it| matches!(it.len(), 4 | 6))?;
            OfDay::of_hhmmss(sum(digits) * if digits.len() == 4 { 100 } else { 1 })?
        };
        Some(OfDay { offset: self.attempt(Self::zone), ..of_day })
    }

    fn half_of_the_day(&mut self, follows_a_time: bool) -> Option<bool> {
        self.run(|it| it == b' ' || !it.is_ascii());
        let is_late = self.eat("P") || self.eat("p");
        (is_late || self.eat("A") || self.eat("a")).then_some(())?;
        // Davis writes 9:00 a, but a cell with only that letter is a flag.
        if self.0.is_empty() {
            return follows_a_time.then_some(is_late);
        } else if self.eat(".") {
            self.run(|it| it == b' ' || !it.is_ascii());
        }
        (self.eat("M") || self.eat("m")).then_some(())?;
        self.eat(".");
        self.0.first().is_none_or(|it| !it.is_ascii_alphabetic()).then_some(is_late)
    }

    fn zone(&mut self) -> Option<Offset> {
        self.eat(" ");
        let name = self.run(|it| it.is_ascii_alphabetic());
        let named = ZONES.iter().find(|it| name.eq_ignore_ascii_case(it.0.as_bytes())).map(|it| it.1);
        if (name.is_empty() || named == Some(0))
            && let Some(offset) = self.attempt(Self::offset)
        {
            return Some(offset);
        }
        named.map(Offset::constant)
    }

    fn offset(&mut self) -> Option<Offset> {
        self.eat(" ");
        let sign = if self.eat("-") { -1 } else { self.eat("+").then_some(1)? };
        let digits = self.digits();
        let minutes = match digits.len() {
            4 => sum(&digits[..2]) * 60 + sum(&digits[2..]),
            1 | 2 => sum(digits) * 60 + if self.eat(":") { self.number(2, 2)?.into() } else { 0 },
            _ => return None,
        };
        Offset::from_seconds(sign * 60 * minutes as i32).ok()
    }

    fn fraction_nanos(&mut self) -> i64 {
        if !self.eat(".") && !self.eat(",") {
            return 0;
        }
        let digits = self.digits();
        let kept = &digits[..digits.len().min(9)];
        sum(kept) * 10i64.pow(9 - kept.len() as u32)
    }

    /// The place in a list of the next word, which may be cut to three letters.
    #[inline(always)]
    fn named(&mut self, names: &[&str]) -> Option<usize> {
        let word = Some(self.run(|it| it.is_ascii_alphabetic())).filter(|it| it.len() >= 3)?;
        names
            .iter()
            .position(|it| it.as_bytes().get(..word.len()).is_some_and(|it| it.eq_ignore_ascii_case(word)))
    }

    #[inline(always)]
    fn number(&mut self, least_digits: usize, most_digits: usize) -> Option<i16> {
        Some(self.digits())
            .filter(|it| (least_digits..=most_digits).contains(&it.len()))
            .map(|it| sum(it) as i16)
    }

    fn digits(&mut self) -> &'a [u8] {
        self.run(|it| it.is_ascii_digit())
    }

    fn run(&mut self, belongs: impl Fn(u8) -> bool) -> &'a [u8] {
        let run;
        (run, self.0) = self.0.split_at(self.0.iter().position(|&it| !belongs(it)).unwrap_or(self.0.len()));
        run
    }

    fn eat(&mut self, text: &str) -> bool {
        self.0.strip_prefix(text.as_bytes()).map(|rest| self.0 = rest).is_some()
    }

    #[inline(always)]
    fn attempt<T>(&mut self, read: impl FnOnce(&mut Self) -> Option<T>) -> Option<T> {
        let mut ahead = *self;
        read(&mut ahead).inspect(|_| *self = ahead)
    }
}
