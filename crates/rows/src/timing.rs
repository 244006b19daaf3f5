//! Chooses the columns that give a table's time, from its headings and many of its rows.
//!
//! Every reading that the rows allow is gathered. The headings rank them. If the best still differ, none is taken.

use crate::cells::Cells;
use crate::clock::{Clock, Dated, Spelling};
use crate::heading::{
    Heading, has_word, is_any, names_a_follow_up, names_a_later_time, names_a_start, names_a_time,
    names_filing, names_the_time, names_upkeep,
};
use crate::layout::Header;
use crate::remark::Remark;
use crate::time::{self, Count, OfDay, Time};
use crate::value::is_a_number;
use crate::zone::Zone;

const PARTS: [&[&str]; 6] = [
    &["year", "yr", "yyyy", "yy"],
    &["month", "mon", "mo", "mm"],
    &["day", "dy", "dd"],
    &["hour", "hr", "hh"],
    &["minute", "min", "mn", "mm"],
    &["second", "sec", "ss"],
];
/// A column with such a word is a length of time, or says when something happened in a day.
const OTHER_HOURS: [&str; 9] =
    ["duration", "elapsed", "uptime", "runtime", "max", "peak", "gust", "sunrise", "sunset"];
const HALVES: [&str; 7] = ["am", "pm", "ampm", "meridiem", "meridian", "period", "half"];
/// Two times that are no further apart may be one moment in two zones, or a day and a time in it.
const NEAR_MICROS: u64 = 26 * 3_600_000_000;

/// Which column gives the time, where several could.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum TimeColumn {
    /// The likeliest. That serves to know a row again, and not to show it.
    #[default]
    Likeliest,
    /// The one that the evidence shows. If it shows none, the rows are not understood.
    Sure,
    /// This one, in each table that has dates in it.
    Named(Heading),
}

/// What some rows show of their time.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Timing {
    pub clock: Option<Clock>,
    /// Two columns between which nothing decides.
    pub rivals: Option<(Heading, Heading)>,
    /// What is assumed of every row.
    pub assumed: Option<Remark>,
    /// A column that should have the time of day, and what is said of a row that gets none from it.
    pub hours: Option<Hours>,
    /// Whether rows share their times, as those of several sensors do.
    pub has_shared_times: bool,
    /// Whether the newest row comes first.
    pub runs_backwards: bool,
    /// With no clock, what a later row might make one of: the columns that may count time, and those of a date's parts.
    spare: (Vec<usize>, Option<Clock>),
}

#[derive(Clone, Debug, PartialEq)]
pub struct Hours {
    pub column: usize,
    pub remark: Remark,
    /// Whether it has had nothing in it so far.
    is_empty: bool,
}

/// How well a heading shows that its column is the row's own time.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Rank {
    /// Such as `cal_date`, an `end` after another time, or a number that only looks like a time.
    Unlikely,
    Unnamed,
    /// Such as `sample_date`, or the first column.
    Named,
    /// Such as `timestamp`.
    TheTime,
    Asked,
}

/// One way to read the rows' times.
struct Reading {
    clock: Clock,
    rank: Rank,
    assumed: Option<Remark>,
    hours: Option<Hours>,
    times: Vec<Time>,
}

struct Evidence<'a> {
    header: &'a Header,
    rows: &'a [Cells],
}

impl Timing {
    pub fn of(header: &Header, rows: &[Cells], asked: TimeColumn) -> Self {
        let evidence = Evidence { header, rows };
        let mut readings = evidence.readings(asked);
        // A calibration's date does not stand in for a time that is missing, or cannot be read.
        let lacks_the_time = |it: &Reading| {
            let is_passed_over = |at: usize| names_the_time(evidence.heading(at)) && !it.clock.uses(at);
            it.rank == Rank::Unlikely && (0..header.headings.len()).any(is_passed_over)
        };
        let Some(best) = best_of(&readings).filter(|&it| !lacks_the_time(&readings[it])) else {
            let counters = (0..header.headings.len().max(1)).filter(|&at| evidence.may_count(at));
            return Self { spare: (counters.collect(), evidence.parts()), ..Self::default() };
        };
        let best = readings.remove(best);
        let names =
            |other: &Reading| [&best, other].map(|it| Heading::at(&header.headings, it.clock.first_column()));
        let mut others = readings.iter().filter(|it| it.may_replace(&best));
        let rivals = others.clone().find(|it| !it.is_near(&best) && asked != TimeColumn::Likeliest);
        let near = others.find(|it| it.is_near(&best) && !it.keeps_step_with(&best));
        let is_too_coarse = best.is_of_days() && best.repeats() > 0 && best.rank != Rank::Asked;
        let near = near.or_else(|| readings.iter().find(|it| is_too_coarse && it.refines(&best)));
        Self {
            rivals: rivals.map(|it| names(it).into()),
            assumed: best.assumed.or(near.map(names).map(|[used, other]| Remark::NearTimes(used, other))),
            has_shared_times: best.repeats() > 1,
            runs_backwards: best.steps().filter(|it| *it < 0).count()
                > best.steps().filter(|it| *it > 0).count(),
            clock: Some(best.clock),
            hours: best.hours,
            spare: Default::default(),
        }
    }

    /// Whether more rows could show better.
    pub fn is_in_doubt(&self) -> bool {
        let is_unread = |it: &Hours| !self.clock.as_ref().is_some_and(|clock| clock.uses(it.column));
        self.rivals.is_some()
            || matches!(self.assumed, Some(Remark::Hhmm(_) | Remark::Yyyymmddhh(_)))
            || self.hours.as_ref().is_some_and(is_unread)
    }

    /// Whether a row has a date, or a time of day, where the earlier ones had none.
    #[inline]
    pub fn is_news(&self, row: &Cells) -> bool {
        match (&self.clock, &self.hours) {
            (Some(_), None) => false,
            (Some(clock), Some(hours)) => {
                let cell = row.get(hours.column);
                !clock.uses(hours.column) && !cell.is_empty() && (hours.is_empty || OfDay::of(cell).is_some())
            }
            (None, _) => {
                row.iter().any(|it| it.len() > 5 && Time::of(it) != Time::None)
                    || self.spare.0.iter().any(|&at| Count::readings(row.get(at)).next().is_some())
                    || self.spare.1.as_ref().is_some_and(|it| it.read(row).is_some())
            }
        }
    }
}

/// The first that is likely, unless another has a better heading, or moves on where it does not.
///
/// A file of one row, or of one moment, must be read as a longer one is, so a time of day counts before any movement.
fn best_of(readings: &[Reading]) -> Option<usize> {
    let ranked =
        (0..readings.len()).rev().max_by_key(|&at| (readings[at].rank, !readings[at].stands_still()))?;
    let best = &readings[ranked];
    let Some(plain) = readings.iter().position(|it| it.rank > Rank::Unlikely && best.rank != Rank::Asked)
    else {
        return Some(ranked);
    };
    let first = &readings[plain];
    let is_finer = best.is_of_days() && !first.is_of_days();
    let alone_moves_on = best.stands_still() && !first.stands_still();
    let stands = if best.rank == Rank::TheTime {
        is_finer && (alone_moves_on || first.is_near(best))
    } else {
        is_finer || alone_moves_on
    };
    let finer = || readings.iter().position(|it| it.rank == best.rank && it.refines(best));
    Some(if stands { plain } else { finer().unwrap_or(ranked) })
}

impl Reading {
    fn known(&self) -> impl Iterator<Item = &Time> + Clone {
        self.times.iter().filter(|it| **it != Time::None)
    }

    /// How many rows have the time of the one before.
    fn repeats(&self) -> usize {
        self.known().zip(self.known().skip(1)).filter(|(one, next)| one == next).count()
    }

    fn stands_still(&self) -> bool {
        self.repeats() > 0 && self.repeats() + 1 == self.known().count()
    }

    /// One row does neither.
    fn moves_on(&self) -> bool {
        self.repeats() + 1 < self.known().count()
    }

    fn is_of_days(&self) -> bool {
        self.known().all(Time::has_no_time_of_day)
    }

    /// From each row to the next.
    fn steps(&self) -> impl Iterator<Item = i64> {
        let micros = self.known().filter_map(|it| it.stamps().next()).map(|it| it.civil_micros());
        micros.scan(None, |last, it| Some(last.replace(it).map(|last| it - last))).flatten()
    }

    /// Whether it has a time in each of the other's days.
    fn refines(&self, other: &Self) -> bool {
        self.rank >= Rank::Named && other.is_of_days() && !self.is_of_days() && self.is_near(other)
    }

    /// Whether it has as good a claim to be the time.
    fn may_replace(&self, best: &Self) -> bool {
        let is_as_full = self.known().count() >= best.known().count();
        let is_plainer = self.rank > Rank::Unlikely && self.clock.first_column() < best.clock.first_column();
        match (self.stands_still(), best.stands_still()) {
            _ if best.rank == Rank::Asked || !is_as_full => false,
            (true, false) => false,
            (false, true) => (is_plainer || self.rank >= best.rank.min(Rank::Named)) && !self.is_near(best),
            _ if self.is_of_days() == best.is_of_days() => self.rank >= best.rank,
            _ => {
                is_plainer && self.rank >= best.rank
                    || best.rank == Rank::Unnamed && self.rank > best.rank && self.moves_on()
                    || !self.is_of_days() && (is_plainer || self.rank >= best.rank)
            }
        }
    }

    /// For each row that both read, how far apart they are at least.
    fn distances(&self, other: &Self) -> impl Iterator<Item = u64> {
        self.times.iter().zip(&other.times).filter_map(|(one, other)| {
            let pairs = one.stamps().flat_map(|one| other.stamps().map(move |other| (one, other)));
            pairs.map(|(one, other)| one.civil_micros().abs_diff(other.civil_micros())).min()
        })
    }

    fn is_near(&self, other: &Self) -> bool {
        let (near, all) = self
            .distances(other)
            .fold((0, 0), |(near, all), it| (near + usize::from(it <= NEAR_MICROS), all + 1));
        near * 2 > all
    }

    /// Whether they are one clock, perhaps in two zones or to two precisions.
    fn keeps_step_with(&self, other: &Self) -> bool {
        const QUARTER_HOUR: u64 = 900_000_000;
        self.is_of_days() || self.distances(other).all(|it| (it + 999_999) % QUARTER_HOUR < 2_000_000)
    }
}

impl Evidence<'_> {
    fn heading(&self, at: usize) -> &str {
        self.header.headings.get(at).map_or("", String::as_str)
    }

    /// A column's cells that have something in them.
    fn filled(&self, at: usize) -> impl Iterator<Item = &str> + Clone {
        self.rows.iter().map(move |it| it.get(at)).filter(|it| !it.is_empty())
    }

    fn width(&self) -> usize {
        self.rows.iter().map(Cells::len).max().unwrap_or(0)
    }

    fn may_count(&self, at: usize) -> bool {
        names_a_time(self.heading(at))
            || at == 0 && (self.header.headings.is_empty() || self.heading(0).eq_ignore_ascii_case("t"))
    }

    fn readings(&self, asked: TimeColumn) -> Vec<Reading> {
        let is_asked = |at: usize| asked == TimeColumn::Named(Heading::at(&self.header.headings, at));
        // Campbell's loggers have one place for it.
        let is_fixed = self.header.is_strict && self.heading(0) == "TIMESTAMP";
        let columns = (0..self.width()).filter(|&at| !is_fixed || at == 0 || is_asked(at));
        let mut readings = Vec::from_iter(columns.filter_map(|at| self.reading_at(at, is_asked(at), asked)));
        self.rank_side_by_side(&mut readings);
        // With no heading to say so, a number is the time only if no date contradicts it.
        if let [first, others @ ..] = &mut readings[..]
            && matches!(first.clock, Clock::Date(Dated { count: Some(_), .. }))
            && self.header.headings.is_empty()
            && first.rank != Rank::Asked
            && !others.is_empty()
            && others.iter().all(|it| !it.is_near(first))
        {
            first.rank = Rank::Unlikely;
        }
        if let Some(clock) = self.parts() {
            let rank = match readings.first() {
                _ if is_asked(clock.first_column()) => Rank::Asked,
                Some(first) if first.clock.first_column() == 0 => Rank::Named,
                _ => Rank::TheTime,
            };
            let parts = self.read(clock, rank);
            let is_needed = rank == Rank::Asked || readings.iter().all(|it| !it.is_near(&parts));
            readings.extend((is_needed && parts.known().next().is_some()).then_some(parts));
        }
        readings
    }

    /// Mends the ranks that each heading has alone, by the columns beside it.
    fn rank_side_by_side(&self, readings: &mut [Reading]) {
        let heading = |it: &Reading| self.heading(it.clock.first_column());
        if readings.iter().any(|it| it.rank >= Rank::Named && names_a_time(heading(it))) {
            let filed =
                readings.iter_mut().filter(|it| it.rank == Rank::Unnamed && names_filing(heading(it)));
            filed.for_each(|it| it.rank = Rank::Unlikely);
        }
        // In a log of calibrations or deployments, those are the rows' own times.
        if let [first, others @ ..] = readings
            && first.rank == Rank::Unlikely
            && names_upkeep(heading(first))
            && !first.stands_still()
            && first.known().count() * 2 >= self.rows.len()
            && !others.is_empty()
            && others.iter().all(|it| it.rank < Rank::TheTime)
        {
            let rises = first.moves_on() && first.steps().all(|it| it > 0);
            if others.iter().all(|it| names_a_follow_up(heading(it))) {
                first.rank = Rank::Named;
                others.iter_mut().for_each(|it| it.rank = Rank::Unlikely);
            } else if rises
                && others
                    .iter()
                    .all(|it| it.moves_on() && it.is_of_days() && !names_a_later_time(heading(it)))
            {
                first.rank = Rank::Named;
            }
        }
        // An end, or a count that may be an uptime, gives way only to a time that stands before it, and has a claim of its own.
        let Some(plain) = readings.iter().position(|it| it.rank > Rank::Unlikely) else { return };
        let (earlier, later) = readings.split_at_mut(plain + 1);
        let first = &earlier[plain];
        let is_named = names_a_time(heading(first));
        for it in later.iter_mut().filter(|it| it.rank != Rank::Asked) {
            let says_its_epoch = has_word(heading(it), &["timestamp", "ts", "unix", "unixtime", "epoch"]);
            let is_an_uptime = it.clock.counts_since_1970()
                && (is_named
                    || first.rank >= Rank::Named && !says_its_epoch && !names_filing(heading(first)))
                && !first.clock.counts_since_1970()
                && !first.is_of_days()
                && !first.stands_still()
                && !it.is_near(first);
            let is_an_end = it.rank < Rank::TheTime
                && names_a_later_time(heading(it))
                && (is_named
                    || names_a_start(heading(first))
                    || first.is_near(it)
                    || first.moves_on() && first.repeats() <= it.repeats());
            if is_an_uptime || is_an_end {
                it.rank = Rank::Unlikely;
            }
        }
    }

    fn read(&self, clock: Clock, rank: Rank) -> Reading {
        let times = self.rows.iter().map(|it| clock.read(it).unwrap_or(Time::None)).collect();
        Reading { clock, rank, assumed: None, hours: None, times }
    }

    fn reading_at(&self, at: usize, is_asked: bool, asked: TimeColumn) -> Option<Reading> {
        let heading = self.heading(at);
        let (count, mut assumed) =
            if is_asked || self.may_count(at) { self.count_in(at) } else { (None, None) };
        let time_of = |cell| count.and_then(|it| it.read(cell, None)).unwrap_or_else(|| Time::of(cell));
        let dates = Vec::from_iter(self.filled(at).map(time_of).filter(|it| *it != Time::None));
        let is_usual = dates.len() * 2 >= self.rows.len();
        let rank = match () {
            () if dates.is_empty() => return None,
            () if is_asked => Rank::Asked,
            () if names_the_time(heading) => Rank::TheTime,
            () if !is_usual && at > 0 && !names_a_time(heading) => return None,
            () if !is_usual || names_upkeep(heading) => Rank::Unlikely,
            () if at == 0 || names_a_time(heading) => Rank::Named,
            () => Rank::Unnamed,
        };
        let mut dated = Dated { date: at, count, ..Dated::default() };
        let (mut hours, are_days) = (None, dates.iter().all(Time::has_no_time_of_day));
        if are_days && let Some(column) = self.column_of_hours(at, asked) {
            let has_several_days = dates.iter().any(|it| *it != dates[0]);
            let (spelling, is_sure) = self.spelling_in(column, at, has_several_days).unzip();
            let name = Heading::at(&self.header.headings, column);
            dated.of_day = spelling.map(|it| (column, it));
            assumed = assumed.or((is_sure == Some(false)).then_some(Remark::Hhmm(name)));
            let is_empty = self.filled(column).next().is_none();
            hours = Some(Hours { column, remark: Remark::NoTimeOfDay(name), is_empty });
        }
        let last = dated.of_day.map_or(at, |it| it.0);
        let beside = Heading::at(&self.header.headings, at + 1);
        // A duration beside the date is worth a word only if the rows then have nothing to tell them apart.
        let is_missed = || match last == at {
            true => dates.windows(2).any(|it| it[0] == it[1]),
            false => {
                !has_word(self.heading(at + 1), &OTHER_HOURS)
                    && !self.is_a_fixed_interval(at + 1)
                    && asked != TimeColumn::Named(Heading::at(&self.header.headings, last))
            }
        };
        if are_days && last != at + 1 && self.has_hours(at + 1) && is_missed() {
            assumed = assumed.or(Some(Remark::OtherHours(beside)));
        }
        if !are_days || last != at {
            match self.halves_belong(&dated, last + 1) {
                Some(belong) => dated.half = belong.then_some(last + 1),
                None => {
                    assumed =
                        assumed.or(Some(Remark::OtherHalf(Heading::at(&self.header.headings, last + 1))))
                }
            }
        }
        let unit = |at: usize| self.header.units.get(at).map_or("", String::as_str);
        dated.zone =
            [self.heading(last), heading, unit(last), unit(at)].into_iter().find_map(Zone::in_heading);
        // Beside a time that says its own zone, such a column has that of the site.
        dated.zone_column = self.column_of_zones(at).filter(|_| !matches!(dated.zone, Some(Zone::Fixed(_))));
        dated.has_bare_midnights = dated.zone.is_some() && last == at && !are_days;
        Some(Reading { assumed, hours, ..self.read(Clock::Date(dated), rank) })
    }

    /// What the bare numbers of one column stand for, and what is assumed by that.
    fn count_in(&self, at: usize) -> (Option<Count>, Option<Remark>) {
        let mut votes = Vec::<(Count, usize)>::new();
        for count in self.filled(at).flat_map(Count::readings) {
            match votes.iter_mut().find(|it| it.0 == count) {
                Some(known) => known.1 += 1,
                None => votes.push((count, 1)),
            }
        }
        let most = votes.iter().map(|it| it.1).max().unwrap_or(0);
        votes.retain(|it| it.1 == most);
        match votes[..] {
            _ if !names_a_time(self.heading(at)) && most * 2 < self.rows.len() => (None, None),
            [] => (None, None),
            [(only, _)] => (Some(only), None),
            // Such a number as 1997070100 is an hour of 1997, or a second of 2033.
            [..] => {
                let numbers = Vec::from_iter(self.filled(at).filter_map(|it| it.parse::<u64>().ok()));
                let since_1970 = votes.iter().map(|it| it.0).find(|it| *it != Count::Packed);
                let ends_a_day = numbers.windows(2).any(|it| it[0] % 100 > it[1] % 100 && it[0] < it[1]);
                let is_not_yet = numbers.iter().all(|it| *it >= 1_900_000_000);
                if has_word(self.heading(at), &["epoch", "unix", "unixtime", "s", "sec", "seconds"]) {
                    (since_1970, None)
                } else if ends_a_day && numbers.len() > 3 && (is_not_yet || self.is_hourly(at)) {
                    (Some(Count::Packed), None)
                } else if votes.iter().any(|it| it.0 == Count::Packed) && is_not_yet {
                    (Some(Count::Packed), Some(Remark::Yyyymmddhh(Heading::at(&self.header.headings, at))))
                } else {
                    (since_1970, None)
                }
            }
        }
    }

    /// Whether a column, if read as yyyymmddhh, mostly goes on by one step of under a day.
    fn is_hourly(&self, at: usize) -> bool {
        let clock = Clock::Date(Dated { date: at, count: Some(Count::Packed), ..Dated::default() });
        let steps = Vec::from_iter(self.read(clock, Rank::Unlikely).steps().filter(|it| *it != 0));
        let least = steps.iter().min().filter(|it| (0..86_400_000_000).contains(*it));
        steps.iter().filter(|it| Some(*it) == least).count() * 2 > steps.len()
    }

    fn has_hours(&self, at: usize) -> bool {
        self.filled(at).filter(|it| OfDay::of(it).is_some()).count() * 2 > self.rows.len()
    }

    fn is_constant(&self, at: usize) -> bool {
        let mut cells = self.filled(at);
        cells.next().is_some_and(|first| cells.clone().next().is_some() && cells.all(|it| it == first))
    }

    /// Whether a column has an interval's length, and not its start or end.
    fn is_a_fixed_interval(&self, at: usize) -> bool {
        let heading = self.heading(at);
        has_word(heading, &["interval"])
            && !names_a_start(heading)
            && !names_a_later_time(heading)
            && self.is_constant(at)
    }

    /// The column that has, or should have, the time of day for a column of days. Names count before neighbours.
    fn column_of_hours(&self, date: usize, asked: TimeColumn) -> Option<usize> {
        let claim = |at: usize| {
            let (heading, is_beside) = (self.heading(at), at.abs_diff(date) == 1);
            let read = self.filled(at).filter(|it| OfDay::of(it).is_some()).count();
            let is_read = read > 0 && (read * 2 >= self.filled(at).count() || names_the_time(heading));
            let is_named = names_the_time(heading)
                && has_word(heading, &["time", "zeit", "uhrzeit", "hhmm", "hhmmss"])
                || is_beside && (is_any(heading, PARTS[3]) || heading.ends_with("_tm"));
            let has_dates = || {
                self.filled(at).any(|it| Time::of(it) != Time::None || Count::readings(it).next().is_some())
            };
            let is_another = has_word(heading, &OTHER_HOURS) || self.is_a_fixed_interval(at);
            let claim = match is_read {
                true if asked == TimeColumn::Named(Heading::at(&self.header.headings, at)) => 6,
                _ if is_another => return None,
                true if is_named => 5,
                true if at == date + 1 && names_a_start(heading) && !self.is_constant(at) => 5,
                true if is_beside && names_a_time(heading) => 4,
                false if is_named && self.filled(at).next().is_none() => 4,
                true if is_beside => 3,
                true if names_a_time(heading) => 2,
                false if is_named && !has_dates() => 1,
                _ => return None,
            };
            Some((claim, at == date + 1))
        };
        let width = self.width().max(self.header.headings.len());
        let claims = (date + 1..width).chain(0..date).rev().filter_map(|at| Some((claim(at)?, at)));
        claims.max_by_key(|it| it.0).map(|it| it.1)
    }

    /// The one way in which a column spells its times of day, and whether that is sure.
    fn spelling_in(&self, at: usize, date: usize, has_several_days: bool) -> Option<(Spelling, bool)> {
        let (heading, cells) = (self.heading(at), self.filled(at));
        let colons = cells.clone().filter(|it| OfDay::of(it).is_some()).count();
        let numbers = cells.clone().filter(|it| is_a_number(it));
        let fits = |it: Spelling| {
            numbers.clone().filter(|cell| it.read(cell).is_some()).count() * 10 >= numbers.clone().count() * 9
        };
        let may_be_a_number =
            at == date + 1 && (is_any(heading, &["time", "zeit", "uhrzeit"]) || heading.ends_with("_tm"));
        let as_a_number = |longest: usize| {
            if has_word(heading, &["hhmmss"]) || may_be_a_number && longest > 4 {
                fits(Spelling::Hhmmss).then_some((Spelling::Hhmmss, true))
            } else if has_word(heading, &["hhmm"]) {
                fits(Spelling::Hhmm).then_some((Spelling::Hhmm, true))
            } else {
                let is_padded = numbers.clone().any(|it| it.len() == 4 && it.starts_with('0'));
                // A log that is still in its first hour has such times as 0 and 30, which are no hours.
                let has_just_begun = !has_several_days && numbers.clone().all(|it| it.ends_with(['0', '5']));
                (may_be_a_number && (longest > 2 || has_just_begun) && fits(Spelling::Hhmm))
                    .then_some((Spelling::Hhmm, is_padded || has_several_days))
            }
        };
        let longest = numbers.clone().map(str::len).max().filter(|_| numbers.clone().count() > colons);
        longest.and_then(as_a_number).or((colons > 0).then_some((Spelling::Colons, true)))
    }

    /// Whether a column has the AM or PM of some times, and not such a thing as a site's name. `None` if nothing shows.
    fn halves_belong(&self, dated: &Dated, at: usize) -> Option<bool> {
        if self.filled(at).filter(|it| time::is_after_noon(it).is_some()).count() * 2 <= self.rows.len() {
            return Some(false);
        }
        let [plain, halved] = [None, Some(at)]
            .map(|half| self.read(Clock::Date(Dated { half, ..dated.clone() }), Rank::Unlikely));
        let is_of_twelve = plain.known().flat_map(|it| it.stamps()).all(|it| it.civil.hour() <= 12);
        let rises = |it: &Reading| it.steps().all(|it| it >= 0);
        match self.heading(at) {
            _ if plain.known().flat_map(|it| it.stamps()).any(|it| it.offset.is_some()) => Some(false),
            heading if has_word(heading, &HALVES) || names_a_time(heading) => Some(true),
            _ if !is_of_twelve => Some(false),
            heading => (heading.is_empty() || rises(&halved) && !rises(&plain)).then_some(true),
        }
    }

    /// The nearest after the date, since each of a table's times may have its own.
    fn column_of_zones(&self, date: usize) -> Option<(usize, bool)> {
        (date + 1..self.header.headings.len()).chain(0..date).find_map(|at| {
            let heading = self.heading(at);
            let is_of_usgs = heading.ends_with("tz_cd") || heading.ends_with("time_datum_cd");
            let is_named = is_any(heading, &["tz", "timezone", "time_zone", "time zone"]);
            (is_of_usgs || is_named).then_some((at, is_of_usgs))
        })
    }

    /// The columns whose headings name a date's parts.
    fn parts(&self) -> Option<Clock> {
        let (headings, mut columns) = (&self.header.headings, Vec::<usize>::new());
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
        (columns.len() >= 3).then_some(Clock::Parts(columns))
    }
}
