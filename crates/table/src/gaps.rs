//! The stretches of time in which a station has no rows, and why.

use std::collections::{BTreeMap, VecDeque};

use anyhow::Result;
use blindmesh_rows::Value;

use crate::columns::Columns;
use crate::input::{Listing, Mesh};
use crate::query::{Moment, SECOND, Span, ZONE_SLACK};
use crate::record::DATED;
use crate::session::{Keeps, Session};
use crate::table::Table;
use crate::trouble::{Notes, What};
use crate::write::Output;

/// A step between two rows is compared with so many on each side, since a logger's interval may change.
const NEIGHBOURS: usize = 8;

/// The times of one station, as they pass.
struct Walk<'a, 'o, 'w> {
    table: &'a Table<'a>,
    listing: &'a Listing,
    output: &'o mut Output<'w>,
    /// The time of each station's latest row, in the period or not.
    latest: BTreeMap<&'a str, i64>,
    /// Each with its file.
    times: VecDeque<(Moment, usize)>,
    /// The place of the first whose step to the next has not been judged.
    next: usize,
    /// Whether the time before the first row has been.
    has_begun: bool,
}

impl Session<'_> {
    /// Writes a row for each gap, with the time and the file of the last row before it.
    pub fn gaps(&mut self, listing: &Listing, mesh: &mut dyn Mesh, output: &mut Output) -> Result<Notes> {
        let (mut table, mut notes) = (self.read_all(listing, mesh, Keeps::Unplaced)?, Notes::default());
        // Until a file had shown the order of its dates, its troubles were given the times of every order.
        if table
            .orders
            .iter()
            .zip(&table.scans)
            .any(|(order, scan)| order.is_some() && !scan.troubles.is_empty())
        {
            table = self.read_all(listing, mesh, Keeps::Unplaced)?;
        }
        table.check_columns()?;
        table.tell(|_| Span::ALWAYS, &mut notes);
        let mut of_rows = Columns::default();
        table.widen(&mut of_rows, |_, _| true, &mut notes)?;
        let columns = Columns::of(&[("until", true), ("missing_rows", false), ("cause", true)]);
        output.begin(Columns { zones: of_rows.zones, ..columns }, self.query, &mut notes)?;
        let mut latest = BTreeMap::new();
        for (file, index) in listing.files.iter().zip(&self.indexes) {
            let known = latest.entry(file.station()).or_insert(i64::MIN);
            *known = index.times.1.max(*known);
        }
        let mut walk = Walk {
            table: &table,
            listing,
            output,
            latest,
            times: VecDeque::new(),
            next: 0,
            has_begun: false,
        };
        let mut silent = BTreeMap::from_iter(listing.files.iter().map(|it| (it.station(), it)));
        table.each(&mut notes, |record| {
            let Some(time) = record.time().filter(|_| record.is(DATED)) else { return Ok(()) };
            if silent.remove(listing.files[record.file()].station()).is_some() {
                walk.end_station()?;
            }
            walk.pass(time, record.file())
        })?;
        walk.end_station()?;
        for file in silent.values() {
            output.write_values(file, None, &[Value::Empty, Value::Empty, Value::Text("no_rows")])?;
        }
        Ok(notes)
    }
}

impl Walk<'_, '_, '_> {
    fn pass(&mut self, time: Moment, file: usize) -> Result<()> {
        if self.times.back().is_none_or(|last| last.0.at < time.at) {
            self.times.push_back((time, file));
        }
        self.judge_while(NEIGHBOURS + 1)
    }

    /// Judges the steps that have so many times after their start.
    fn judge_while(&mut self, later: usize) -> Result<()> {
        while self.next + later < self.times.len() {
            let (before, after) = (self.times[self.next], self.times[self.next + 1]);
            // One step is no interval, if the other side has one.
            let sides = [0..self.next, self.next + 1..self.times.len() - 1];
            let least = sides.iter().map(ExactSizeIterator::len).max().unwrap_or(0).min(2);
            let usual =
                sides.into_iter().filter(|it| it.len() >= least).filter_map(|it| self.usual_step(it)).max();
            let start = self.table.query.period(before.0.offset_s).0;
            if !std::mem::replace(&mut self.has_begun, true) && start > i64::MIN {
                let cause = self.cause(Span(start, before.0.at), [before.1, usize::MAX]);
                self.tell(
                    (Moment { at: start, ..before.0 }, before.1),
                    before.0,
                    usual.or(Some(after.0.at - before.0.at)),
                    cause,
                )?;
            }
            if let Some(usual) = usual.filter(|&it| after.0.at - before.0.at > it + it / 2) {
                self.tell(
                    before,
                    after.0,
                    Some(usual),
                    self.cause(Span(before.0.at, after.0.at), [before.1, after.1]),
                )?;
            }
            if self.next == NEIGHBOURS { _ = self.times.pop_front() } else { self.next += 1 }
        }
        Ok(())
    }

    fn end_station(&mut self) -> Result<()> {
        self.judge_while(1)?;
        if let Some(&last) = self.times.back() {
            let (usual, start) = (self.usual_step(0..self.next), self.table.query.period(last.0.offset_s).0);
            if !self.has_begun && start > i64::MIN {
                let cause = self.cause(Span(start, last.0.at), [last.1, usize::MAX]);
                self.tell((Moment { at: start, ..last.0 }, last.1), last.0, usual, cause)?;
            }
            let is_the_latest = self.latest[self.listing.files[last.1].station()] <= last.0.at;
            // A clock with no zone may be hours behind UTC.
            let now = jiff::Timestamp::now().as_second() * SECOND
                - if last.0.offset_s.is_some() { 0 } else { ZONE_SLACK };
            let end = now.min(self.table.query.period(last.0.offset_s).1.saturating_add(1));
            let cause = self.cause(Span(last.0.at, end), [last.1, usize::MAX]);
            self.tell(
                last,
                Moment { at: end, ..last.0 },
                usual,
                if (end == now || is_the_latest) && cause == "never_recorded" { "unheard" } else { cause },
            )?;
        }
        (self.next, self.has_begun) = (0, false);
        self.times.clear();
        Ok(())
    }

    /// The median of the steps that begin at these places.
    fn usual_step(&self, places: std::ops::Range<usize>) -> Option<i64> {
        let (mut steps, count) = ([0; NEIGHBOURS], places.len().min(NEIGHBOURS));
        steps
            .iter_mut()
            .zip(places)
            .for_each(|(step, at)| *step = self.times[at + 1].0.at - self.times[at].0.at);
        steps[..count].sort_unstable();
        count.checked_sub(1).map(|last| steps[last / 2])
    }

    /// `files` have the rows on either side.
    fn cause(&self, gap: Span, files: [usize; 2]) -> &'static str {
        let station = self.listing.files[files[0]].station();
        let inside = Span(gap.0 + 1, gap.1 - 1);
        let own = (0..self.listing.files.len()).filter(|&at| self.listing.files[at].station() == station);
        let troubles =
            Vec::from_iter(own.flat_map(|at| self.table.troubles(at)).filter(|it| it.span.meets(inside)));
        let has = |is_it: fn(&What) -> bool| troubles.iter().any(|it| is_it(&it.what));
        let is_missing = has(|it| matches!(it, What::Missing | What::Unfetched(_)));
        // A whole file may be missing between two others.
        let may_be_missing = is_missing || files[0] != files[1];
        let (is_backlogged, has_losses) =
            (self.listing.backlogged.contains(station), self.listing.with_losses.contains(station));
        match () {
            () if !is_missing && has(|it| *it == What::Retracted) => "retracted",
            () if !is_missing
                && has(|it| {
                    matches!(
                        it,
                        What::NotUnderstood(_)
                            | What::Unreadable(_)
                            | What::Undated
                            | What::Unordered
                            | What::UnsetClock
                            | What::Unended
                    )
                }) =>
            {
                "not_understood"
            }
            () if may_be_missing && has_losses => "lost",
            () if is_missing
                || may_be_missing && (is_backlogged || self.listing.unsure.contains(station)) =>
            {
                "waiting"
            }
            () => "never_recorded",
        }
    }

    /// Beside a lone row no step is `usual`, and nobody can say how many rows are missing.
    fn tell(
        &mut self,
        (from, file): (Moment, usize),
        until: Moment,
        usual: Option<i64>,
        cause: &str,
    ) -> Result<()> {
        let missing = usual.map(|usual| (until.at - from.at + usual / 2) / usual - 1);
        if missing.is_some_and(|it| it < 1) || until.at <= from.at {
            return Ok(());
        }
        let until = self.output.spelling_of(until);
        let values = [
            Value::Text(&until),
            missing.map_or(Value::Empty, |it| Value::Number(it as f64)),
            Value::Text(cause),
        ];
        self.output.write_values(&self.listing.files[file], Some(from), &values)
    }
}
