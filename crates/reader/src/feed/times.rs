//! Roughly, the times of the rows that a follower has been given. A row of any other time is certainly new.
//!
//! That is nearly every row, so a follower seldom needs a catalog or a file's earlier bytes.

use std::collections::BTreeMap;
use std::time::SystemTime;

use blindmesh_rows::{Kind, Line, Options, Parser, Time, Value};
use minicbor::{Decode, Encode};

/// A bookmark stays short. The nearest spans are joined first, so a backlog's hole stays open.
const MOST_SPANS: usize = 24;
/// No zone is further than this from UTC.
const ZONE_MICROS: i64 = 26 * 3_600_000_000;

/// Times are in microseconds, as their loggers' clocks showed them.
#[derive(Clone, Debug, Default, PartialEq, Encode, Decode)]
pub struct RowTimes {
    /// Any row up to then may have been given.
    #[n(0)]
    floor: Option<i64>,
    /// In order: how many values the rows have, and the first and last of their times. Equal rows have equally many
    /// values, and a logger's several tables seldom have.
    #[n(1)]
    spans: Vec<(usize, i64, i64)>,
}

/// Finds the times of some whole lines, with or without their header.
pub struct Skimmer {
    parser: Parser,
    /// By the number of values. `None` once a row has had no time that it shows by itself.
    spans: Option<BTreeMap<usize, (i64, i64)>>,
}

impl RowTimes {
    /// For a follower that may have been given anything so far.
    pub fn until_now() -> Self {
        let now = SystemTime::UNIX_EPOCH.elapsed().ok().and_then(|it| i64::try_from(it.as_micros()).ok());
        Self { floor: Some(now.map_or(i64::MAX, |it| it.saturating_add(ZONE_MICROS))), spans: Vec::new() }
    }

    /// Takes in every time up to this one.
    pub fn add_until(&mut self, micros: Option<i64>) {
        self.floor = self.floor.max(micros);
    }

    /// The latest of them.
    pub fn last(&self) -> Option<i64> {
        self.spans.iter().map(|it| it.2).chain(self.floor).max()
    }

    /// Takes in the times of some more rows. Says whether it had none of them.
    pub fn add(&mut self, more: &Self) -> bool {
        let is_new = |&(values, first, last): &(usize, i64, i64)| {
            self.floor < Some(first)
                && !self.spans.iter().any(|it| it.0 == values && it.1 <= last && first <= it.2)
        };
        let are_new = more.spans.iter().all(is_new);
        self.spans.extend(&more.spans);
        self.spans.sort_unstable();
        while self.spans.len() > MOST_SPANS {
            let pairs = self.spans.windows(2).enumerate().filter(|(_, it)| it[0].0 == it[1].0);
            if let Some((at, _)) = pairs.min_by_key(|(_, it)| it[1].1.saturating_sub(it[0].2)) {
                self.spans[at].2 = self.spans[at].2.max(self.spans.remove(at + 1).2);
            } else {
                (self.floor, self.spans) = (self.last(), Vec::new());
            }
        }
        are_new
    }
}

impl Default for Skimmer {
    fn default() -> Self {
        Self { parser: Parser::new(Options::default()), spans: Some(BTreeMap::new()) }
    }
}

impl Skimmer {
    /// Takes the next bytes.
    pub fn feed(&mut self, bytes: &[u8]) {
        if self.parser.feed(bytes, &mut |line| note(&mut self.spans, line)).is_err() {
            self.spans = None;
        }
    }

    /// `None` if some row's time is not known.
    pub fn finish(mut self) -> Option<RowTimes> {
        self.parser.finish(&mut |line| note(&mut self.spans, line)).ok()?;
        let spans = self.spans?.into_iter().map(|(values, (first, last))| (values, first, last));
        Some(RowTimes { floor: None, spans: spans.collect() })
    }
}

fn note(spans: &mut Option<BTreeMap<usize, (i64, i64)>>, line: Line) {
    let Kind::Row(row) = line.kind else { return };
    let (Some(known), Time::Known(stamp)) = (spans.as_mut().filter(|_| row.is_dated()), row.time) else {
        *spans = None;
        return;
    };
    let at = stamp.civil_micros();
    let span = known.entry(row.values().filter(|it| *it != Value::Empty).count()).or_insert((at, at));
    *span = (span.0.min(at), span.1.max(at));
}

#[cfg(test)]
mod tests {
    use super::*;

    fn times_of(text: &str) -> Option<RowTimes> {
        let mut skimmer = Skimmer::default();
        skimmer.feed(text.as_bytes());
        skimmer.finish()
    }

    #[test]
    fn no_given_row_is_new_again_and_a_backlog_or_another_table_still_is() {
        let row = |minute: u32| format!("2027-01-04 {:02}:{:02},1.5\n", minute / 60, minute % 60);
        let (mut given, minutes) = (RowTimes::default(), (0..300).chain(600..900));
        assert!(minutes.clone().all(|it| given.add(&times_of(&row(it)).unwrap())));
        assert!(given.spans.len() <= MOST_SPANS);
        for copy in minutes.map(|it| format!("time;level\r\n{}", row(it).replace(',', ";"))) {
            assert!(!given.add(&times_of(&copy).unwrap()), "{copy}");
        }
        assert!(given.add(&times_of(&String::from_iter((300..600).map(row))).unwrap()));
        assert!(given.add(&times_of("2027-01-04 00:00,1.5,12.6\n").unwrap()));
        assert_eq!(times_of("17,1.5\n").or(times_of("03/04/2027 10:00,1.5\n")), None);
    }
}
