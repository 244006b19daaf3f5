//! Each kind of query, over one listing at a time.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::path::{Path, PathBuf};

use anyhow::Result;
use blindmesh_rows::{DateOrder, Value};
use rangemap::RangeSet;

use crate::columns::Columns;
use crate::gather::gather;
use crate::index::{self, Index};
use crate::input::{Listing, LoggerFile, Mesh, Version, earlier_versions};
use crate::plan::{Plan, Window};
use crate::query::{Query, Span};
use crate::record::Record;
use crate::scan::{Job, Scanned};
use crate::sorter::Sorter;
use crate::table::{Table, date_orders};
use crate::trouble::{Notes, What};
use crate::write::Output;

const RUN_BYTES: usize = 8 << 20;
const TRIES_AT_LAST_ROWS: usize = 6;

/// What is wanted of each station. Nothing is read of one that is left out.
pub(crate) type Windows<'a> = BTreeMap<&'a str, Window>;

/// What is kept of new lines, beside their records.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Keeps {
    Rows,
    /// Those that are no rows.
    Skipped,
    /// What each row's text is known by.
    Lines,
}

/// One query, and what it has learnt of its files.
pub struct Session<'a> {
    pub(crate) query: &'a Query,
    /// Rows are sorted here if there are too many for memory.
    folder: PathBuf,
    cache: PathBuf,
    /// One for each file of the last listing, once there has been one.
    pub(crate) indexes: Vec<Index>,
    has_learnt: bool,
    run_bytes: usize,
}

/// What has been given to someone who wants each row as it comes.
#[derive(Default)]
pub struct Follower {
    had: Vec<(Version, RangeSet<u64>)>,
}

impl<'a> Session<'a> {
    /// It keeps its cache in `folder`, under a name that stands for `pattern`.
    pub fn new(query: &'a Query, pattern: &str, folder: &Path) -> Self {
        let cache = folder
            .join("row-times")
            .join(&blake3::hash(format!("{} {pattern}", query.reading()).as_bytes()).to_hex()[..32]);
        Self {
            query,
            folder: folder.to_owned(),
            indexes: index::load(&cache),
            cache,
            has_learnt: false,
            run_bytes: RUN_BYTES,
        }
    }

    /// Has it hold about twenty times this much of rows in memory.
    pub fn sorting_in(self, run_bytes: usize) -> Self {
        Self { run_bytes, ..self }
    }

    /// Keeps what it has learnt for the next query. That is only a cache, so a failure costs nothing but time.
    pub fn remember(&mut self) {
        if std::mem::take(&mut self.has_learnt) {
            _ = index::save(&self.cache, &self.indexes);
        }
    }

    /// Writes the table.
    pub fn rows(&mut self, listing: &Listing, mesh: &mut dyn Mesh, output: &mut Output) -> Result<Notes> {
        let (table, mut notes) = (self.read_all(listing, mesh)?, Notes::default());
        table.check_columns()?;
        table.tell(|_| Span::ALWAYS, &mut notes);
        write(&table, output, &mut notes).map(|()| notes)
    }

    /// Writes the last so many rows of each station.
    pub fn last(
        &mut self,
        count: usize,
        listing: &Listing,
        mesh: &mut dyn Mesh,
        output: &mut Output,
    ) -> Result<Notes> {
        let (files, period) = (&listing.files, self.query.widest_period());
        self.take_up(files, mesh)?;
        // Each file most likely has enough rows from one of these times on. If the latest gives too few, the next is tried.
        let mut starts = BTreeMap::<_, BTreeSet<_>>::new();
        for (file, index) in files.iter().zip(&self.indexes).filter(|it| !it.0.is_retracted) {
            starts.entry(file.station()).or_default().extend(index.start_of_last(count, period));
        }
        starts.values_mut().for_each(|it| *it = it.iter().copied().rev().take(TRIES_AT_LAST_ROWS).collect());
        let mut next_times = |station: &str| {
            Span(starts.get_mut(station).and_then(BTreeSet::pop_last).unwrap_or(period.0), period.1)
        };
        let mut windows = everywhere(files, period);
        windows.iter_mut().for_each(|(station, window)| window.times = next_times(station));
        loop {
            let (table, mut last) = (
                self.read(files, mesh, &windows, &[], Keeps::Rows)?,
                BTreeMap::<_, VecDeque<Vec<u8>>>::new(),
            );
            table.each(&mut Notes::default(), |record| {
                let kept = last.entry(files[record.file()].station()).or_default();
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
            let timed =
                |station: &str| last.get(station).into_iter().flatten().filter_map(|it| Record(it).time());
            let mut short = windows
                .iter_mut()
                .filter(|(station, it)| it.times != period && timed(station).count() < count)
                .peekable();
            if short.peek().is_some() {
                short.for_each(|(station, window)| window.times = next_times(station));
                continue;
            }
            let mut notes = Notes::default();
            let first = |station: &str| {
                timed(station).next().filter(|_| timed(station).count() == count).map_or(i64::MIN, |it| it.at)
            };
            let firsts = BTreeMap::from_iter(windows.keys().map(|&station| (station, first(station))));
            table.check_dates()?;
            table.check_columns()?;
            table.tell(|file| Span(firsts[file.station()], i64::MAX), &mut notes);
            table.tell_of_rows_since(|file| firsts[file.station()], &mut notes)?;
            let records = || last.values().flatten().map(|it| Record(it));
            let used = BTreeSet::from_iter(records().map(|it| (it.file(), it.source())));
            let mut columns = output.columns().clone();
            let places =
                table.widen(&mut columns, |file, source| used.contains(&(file, source)), &mut notes)?;
            output.begin(columns, self.query, &mut notes)?;
            records().try_for_each(|it| output.write(table.reading(it, &places)))?;
            return Ok(notes);
        }
    }

    /// Writes the lines that are not in the table, in place of those that are.
    pub fn skipped(&mut self, listing: &Listing, mesh: &mut dyn Mesh, output: &mut Output) -> Result<Notes> {
        self.indexes.clear();
        self.take_up(&listing.files, mesh)?;
        let windows = everywhere(&listing.files, Span::NEVER);
        let (table, mut notes) =
            (self.read(&listing.files, mesh, &windows, &[], Keeps::Skipped)?, Notes::default());
        output.begin(
            Columns::of(&[("line", false), ("why", true), ("text", true)]),
            self.query,
            &mut notes,
        )?;
        table.tell(|_| Span::ALWAYS, &mut notes);
        for (file, scan) in listing.files.iter().zip(&table.scans) {
            for (line, why, text) in &scan.skipped {
                output.write_values(
                    file,
                    None,
                    &[Value::Number(*line as f64), Value::Text(why), Value::Text(text)],
                )?;
            }
        }
        Ok(notes)
    }

    /// Writes the rows that the table has gained since the follower was last given any.
    pub fn news(
        &mut self,
        follower: &mut Follower,
        listing: &Listing,
        mesh: &mut dyn Mesh,
        output: &mut Output,
    ) -> Result<Notes> {
        let (files, mut notes) = (&listing.files, Notes::default());
        self.take_up(files, mesh)?;
        let earlier = earlier_versions(files, &Vec::from_iter(follower.had.iter().map(|it| &it.0)), mesh)?;
        let old = Vec::from_iter(
            earlier.iter().map(|it| it.map_or_else(RangeSet::new, |at| follower.had[at].1.clone())),
        );
        let windows = self.times_of_news(files, &old, mesh)?;
        let mut table = self.read(files, mesh, &windows, &old, Keeps::Rows)?;
        // Such a file's rows come when it can be read.
        let is_held_up = |&at: &usize| table.has_failed(at) && !files[at].is_retracted;
        table.omitted = (0..files.len()).filter(is_held_up).collect();
        table.check_dates()?;
        if follower.had.is_empty() {
            table.check_columns()?;
        }
        table.tell(|_| Span::ALWAYS, &mut notes);
        for (place, file) in
            files.iter().enumerate().filter(|it| earlier[it.0].is_none() && !it.1.is_retracted)
        {
            let is_undated = table.scans[place].new_times.is_some_and(|it| it.has(i64::MAX));
            if is_undated
                && files.iter().zip(&earlier).any(|(it, at)| at.is_some() && it.station() == file.station())
            {
                notes.warn(
                    "repeats",
                    format!(
                        "{} is a new file whose rows have no dates, so some may have been given before.",
                        file.name
                    ),
                );
            }
        }
        write(&table, output, &mut notes)?;
        let kept =
            Vec::from_iter(table.omitted.iter().filter_map(|&at| Some(follower.had[earlier[at]?].clone())));
        *follower =
            Follower::of(files.iter().enumerate().filter(|it| !table.omitted.contains(&it.0)).map(|it| it.1));
        follower.had.extend(kept);
        Ok(notes)
    }

    /// The times of the lines that are not among the `old` bytes, for each station that has any other bytes.
    pub(crate) fn times_of_news<'f>(
        &mut self,
        files: &'f [LoggerFile],
        old: &[RangeSet<u64>],
        mesh: &mut dyn Mesh,
    ) -> Result<Windows<'f>>
    where
        'a: 'f,
    {
        let has_news = |(file, old): &(&LoggerFile, &RangeSet<u64>)| {
            !file.is_retracted && readable(file).iter().any(|it| old.gaps(it).next().is_some())
        };
        let window = Window { times: Span::NEVER, follows: true };
        let mut windows =
            Windows::from_iter(files.iter().zip(old).filter(has_news).map(|it| (it.0.station(), window)));
        let table = self.read(files, mesh, &windows, old, Keeps::Rows)?;
        for (file, scan) in files.iter().zip(&table.scans) {
            for times in scan
                .troubles
                .iter()
                .filter(|it| it.what != What::Retracted)
                .map(|it| it.span)
                .chain(scan.new_times)
            {
                windows.get_mut(file.station()).expect("only those were read").times.widen(times);
            }
        }
        Ok(windows)
    }

    pub(crate) fn read_all<'f>(&mut self, listing: &'f Listing, mesh: &mut dyn Mesh) -> Result<Table<'f>>
    where
        'a: 'f,
    {
        self.take_up(&listing.files, mesh)?;
        let windows = everywhere(&listing.files, self.query.widest_period());
        let table = self.read(&listing.files, mesh, &windows, &[], Keeps::Rows)?;
        table.check_dates().map(|()| table)
    }

    /// Finds what is known of each file of a new listing.
    pub(crate) fn take_up(&mut self, files: &[LoggerFile], mesh: &mut dyn Mesh) -> Result<()> {
        let earlier =
            earlier_versions(files, &Vec::from_iter(self.indexes.iter().map(|it| &it.version)), mesh)?;
        let index = |(file, at): (&LoggerFile, Option<usize>)| {
            at.map(|at| self.indexes[at].clone()).unwrap_or_default().for_version(&file.version)
        };
        self.indexes = files.iter().zip(earlier).map(index).collect();
        Ok(())
    }

    /// That of each file, if it has only one.
    pub(crate) fn date_orders(&self, files: &[LoggerFile]) -> Vec<Option<DateOrder>> {
        self.first_date_orders(files, u8::is_power_of_two)
    }

    pub(crate) fn date_orders_or_any(&self, files: &[LoggerFile]) -> Vec<Option<DateOrder>> {
        self.first_date_orders(files, |possible| possible != 0)
    }

    fn first_date_orders(&self, files: &[LoggerFile], will_do: fn(u8) -> bool) -> Vec<Option<DateOrder>> {
        let all = date_orders(files, &Vec::from_iter(self.indexes.iter().map(|it| it.orders)));
        all.into_iter().map(|it| will_do(it).then(|| DateOrder::ALL[it.trailing_zeros() as usize])).collect()
    }

    /// `old` has the bytes of each file that a follower has had, or is empty.
    pub(crate) fn read<'f>(
        &mut self,
        files: &'f [LoggerFile],
        mesh: &mut dyn Mesh,
        windows: &Windows,
        old: &[RangeSet<u64>],
        keeps: Keeps,
    ) -> Result<Table<'f>>
    where
        'a: 'f,
    {
        let (query, none) = (self.query, RangeSet::new());
        let stations = BTreeMap::from_iter(
            windows.iter().zip(0..).map(|((&station, &window), number)| (station, (number, window))),
        );
        let jobs = files.iter().zip(&self.indexes).enumerate().filter_map(|(place, (file, index))| {
            let &(station, window) = stations.get(file.station())?;
            let plan = Plan::new(file, index, window, old.get(place).unwrap_or(&none));
            Some(Job { query, file, place: (place, station), plan, window, index: index.clone(), keeps })
        });
        let (sorter, mut scans) = (
            Sorter::new(&self.folder, self.run_bytes),
            Vec::from_iter(files.iter().map(|_| Scanned::default())),
        );
        for (place, mut scan) in gather(jobs.collect(), mesh, &sorter)? {
            self.has_learnt |= scan.index.end() != self.indexes[place].end();
            self.indexes[place] = std::mem::take(&mut scan.index);
            scans[place] = scan;
        }
        let mut zoneless = self.indexes.iter().filter(|it| it.lacks_a_zone).flat_map(|it| &it.stretches);
        let may_be_misplaced = zoneless.any(|it| query.needs_zone_of(it.times));
        let (orders, omitted) = (self.date_orders(files), BTreeSet::new());
        Ok(Table { query, files, scans, orders, omitted, may_be_misplaced, sorter })
    }
}

impl Follower {
    /// One that has had all of these files.
    pub fn of<'a>(files: impl IntoIterator<Item = &'a LoggerFile>) -> Self {
        Self {
            had: files
                .into_iter()
                .filter(|it| !it.is_retracted)
                .map(|it| (it.version.clone(), readable(it)))
                .collect(),
        }
    }
}

/// The bytes whose rows are in the table.
pub(crate) fn readable(file: &LoggerFile) -> RangeSet<u64> {
    if file.gaps.iter().any(|it| it.bytes.start == 0) { RangeSet::new() } else { file.counted() }
}

pub(crate) fn everywhere(files: &[LoggerFile], times: Span) -> Windows<'_> {
    files.iter().map(|it| (it.station(), Window { times, follows: false })).collect()
}

fn write(table: &Table, output: &mut Output, notes: &mut Notes) -> Result<()> {
    let mut columns = output.columns().clone();
    let places = table.widen(&mut columns, |_, _| true, notes)?;
    output.begin(columns, table.query, notes)?;
    output.write_table(table, &places, notes)
}
