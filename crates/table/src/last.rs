//! The last rows of each station.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use anyhow::Result;

use crate::input::{Listing, Mesh};
use crate::query::{DAY, Span};
use crate::record::Record;
use crate::session::{Keeps, Purpose, Session, Windows, everywhere};
use crate::table::Table;
use crate::trouble::{Notes, What};
use crate::write::Output;

const TRIES: usize = 6;

/// A table, and the last records of each of its stations.
pub(crate) struct Last<'a> {
    pub table: Table<'a>,
    pub records: BTreeMap<&'a str, VecDeque<Vec<u8>>>,
    count: usize,
}

impl<'a> Session<'a> {
    /// Writes the last so many rows of each station.
    pub fn last(
        &mut self,
        count: usize,
        listing: &Listing,
        mesh: &mut dyn Mesh,
        output: &mut Output,
    ) -> Result<Notes> {
        self.take_up(&listing.files, mesh)?;
        let (windows, mut notes) = (everywhere(&listing.files, Span::ALWAYS), Notes::default());
        let last = self.find_last(count, listing, mesh, windows, Purpose::default())?;
        last.table.check_columns()?;
        last.write(output, &mut notes).map(|()| notes)
    }

    /// `windows` say which stations are wanted. It chooses their times.
    pub(crate) fn find_last<'f>(
        &mut self,
        count: usize,
        listing: &'f Listing,
        mesh: &mut dyn Mesh,
        mut windows: Windows,
        purpose: Purpose,
    ) -> Result<Last<'f>>
    where
        'a: 'f,
    {
        let (files, period) = (&listing.files, self.query.widest_period());
        // Each file most likely has enough rows from one of these times on. If the latest gives too few, the next is tried.
        let mut starts = BTreeMap::<_, BTreeSet<_>>::new();
        for (file, index) in files.iter().zip(&self.indexes).filter(|it| !it.0.is_retracted) {
            starts.entry(file.station()).or_default().extend(index.start_of_last(count, period));
        }
        starts.values_mut().for_each(|it| *it = it.iter().copied().rev().take(TRIES).collect());
        let mut next_times = |station: &str| {
            Span(starts.get_mut(station).and_then(BTreeSet::pop_last).unwrap_or(period.0), period.1)
        };
        windows.iter_mut().for_each(|(station, window)| window.times = next_times(station));
        loop {
            let table = self.read(listing, mesh, &windows, Purpose { keeps: Keeps::Unplaced, ..purpose })?;
            let last = Last::of(table, count)?;
            let mut short = windows
                .iter_mut()
                .filter(|(station, it)| it.times != period && last.first(station).is_none())
                .peekable();
            if short.peek().is_none() {
                return Ok(last);
            }
            short.for_each(|(station, window)| window.times = next_times(station));
        }
    }
}

impl<'a> Last<'a> {
    fn of(table: Table<'a>, count: usize) -> Result<Self> {
        let (files, mut records) = (table.files, BTreeMap::<_, VecDeque<Vec<u8>>>::new());
        table.each(&mut Notes::default(), |record| {
            let kept = records.entry(files[record.file()].station()).or_default();
            // A row with no time is the latest only where none has one.
            let follows_a_time = || kept.back().is_some_and(|it| Record(it).time().is_some());
            if record.time().is_some() || !follows_a_time() {
                let mut spare =
                    if kept.len() == count { kept.pop_front().unwrap_or_default() } else { Vec::new() };
                record.0.clone_into(&mut spare);
                kept.push_back(spare);
            }
            Ok(())
        })?;
        Ok(Self { table, records, count })
    }

    /// The time of a station's first record, if it has enough that have one.
    fn first(&self, station: &str) -> Option<i64> {
        let records = self.records.get(station).filter(|it| it.len() == self.count)?;
        Some(Record(records.front()?).time()?.at)
    }

    pub fn write(mut self, output: &mut Output, notes: &mut Notes) -> Result<()> {
        let files = self.table.files;
        let firsts = Vec::from_iter(files.iter().map(|it| self.first(it.station()).unwrap_or(i64::MIN)));
        for ((file, scan), &first) in files.iter().zip(&mut self.table.scans).zip(&firsts) {
            // Rows with no sure date come before the next that has one.
            let is_unplaced = |what: &What| matches!(what, What::UnsetClock | What::Undated);
            scan.troubles.retain(|it| !is_unplaced(&it.what) || first < it.span.1);
            // Their file shows that they were written after a row with a true date.
            if scan
                .troubles
                .iter()
                .any(|it| it.what == What::UnsetClock && first <= it.span.0 && i64::MIN < it.span.0)
            {
                notes.lack(
                    "clock",
                    format!("The clock of {} has been reset, so these are not its last rows.", file.name),
                );
            }
        }
        let a_year_on = jiff::Timestamp::now().as_microsecond() + 366 * DAY;
        for last in self.records.values().filter_map(|it| Some(Record(it.back()?))) {
            if let Some(time) = last.time().filter(|it| it.at > a_year_on) {
                let (name, time) = (&files[last.file()].name, time.words());
                notes.warn("clock", format!("{name} has a row of {time}. If its clock was wrong, that hides the true last rows, and --until passes over it."));
            }
        }
        let table = &self.table;
        table.tell(|file| Span(firsts[file], i64::MAX), notes);
        table.tell_of_rows_since(&firsts, notes)?;
        let records = || self.records.values().flatten().map(|it| Record(it));
        let used = BTreeSet::from_iter(records().map(|it| (it.file(), it.source())));
        let mut columns = output.columns().clone();
        let places = table.widen(&mut columns, |file, source| used.contains(&(file, source)), notes)?;
        output.begin(columns, table.query, notes)?;
        records().try_for_each(|it| output.write(table.reading(it, &places)))
    }
}
