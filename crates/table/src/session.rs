//! Makes the tables of one query, over one listing at a time.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::Result;
use blindmesh_rows::{Layout, Value};
use rangemap::RangeSet;

use crate::columns::Columns;
use crate::gather::gather;
use crate::index::{self, Index};
use crate::input::{Listing, LoggerFile, Mesh, Version, earlier_versions};
use crate::orders::orders_of;
use crate::plan::{Plan, Window};
use crate::query::{Query, Span};
use crate::scan::{Exceptions, Job, Scanned};
use crate::sorter::Sorter;
use crate::table::Table;
use crate::trouble::{Notes, What};
use crate::write::Output;

const RUN_BYTES: usize = 8 << 20;

/// What is wanted of each station. Nothing is read of one that is left out.
pub(crate) type Windows<'a> = BTreeMap<&'a str, Window>;

/// What is kept of new lines, beside their records.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) enum Keeps {
    #[default]
    Rows,
    /// The rows that have no sure date, and so may be later than the last, or fill a gap.
    Unplaced,
    /// Those that are no rows.
    Skipped,
    /// What each row's text is known by.
    Lines,
}

/// What a read is for, beside its times. Each list has an entry for each file, or is empty.
#[derive(Clone, Copy, Default)]
pub(crate) struct Purpose<'a> {
    pub keeps: Keeps,
    /// The bytes that a follower has had.
    pub old: &'a [RangeSet<u64>],
    pub exceptions: &'a [Exceptions],
    /// Whether it takes no row whose header may be in a gap that is yet to fill.
    pub waits: bool,
}

/// One query, and what it has learnt of its files.
pub struct Session<'a> {
    pub(crate) query: &'a Query,
    /// Rows are sorted here if there are too many for memory.
    folder: PathBuf,
    cache: PathBuf,
    /// One for each file of the last listing, once there has been one.
    pub(crate) indexes: Vec<Index>,
    /// The last layouts of the files whose headers others have needed.
    pub(crate) layouts: HashMap<Version, Option<Arc<Layout>>>,
    has_learnt: bool,
    run_bytes: usize,
}

impl Keeps {
    /// Whether such a row is told of even with no period. `before` is the time of its file's last dated row.
    pub fn places(self, what: &What, before: Span) -> bool {
        self == Self::Unplaced && (*what == What::UnsetClock || !before.is_empty())
    }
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
            layouts: HashMap::new(),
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
        let (table, mut notes) = (self.read_all(listing, mesh, Keeps::Rows)?, Notes::default());
        table.check_columns()?;
        table.tell(|_| Span::ALWAYS, &mut notes);
        write(&table, output, &mut notes).map(|()| notes)
    }

    /// Writes the lines that are not in the table, in place of those that are.
    pub fn skipped(&mut self, listing: &Listing, mesh: &mut dyn Mesh, output: &mut Output) -> Result<Notes> {
        self.indexes.clear();
        self.take_up(&listing.files, mesh)?;
        let (windows, mut notes) = (everywhere(&listing.files, Span::NEVER), Notes::default());
        let table =
            self.read(listing, mesh, &windows, Purpose { keeps: Keeps::Skipped, ..Purpose::default() })?;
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

    /// The times of the lines that are not among the old bytes, for each station that has any other bytes.
    pub(crate) fn times_of_news<'f>(
        &mut self,
        listing: &'f Listing,
        mesh: &mut dyn Mesh,
        purpose: Purpose,
    ) -> Result<Windows<'f>>
    where
        'a: 'f,
    {
        let has_news = |(file, old): &(&LoggerFile, &RangeSet<u64>)| {
            !file.is_retracted && readable(file).iter().any(|it| old.gaps(it).next().is_some())
        };
        let (files, window) = (&listing.files, Window { times: Span::NEVER, follows: true });
        let mut windows = Windows::from_iter(
            files.iter().zip(purpose.old).filter(has_news).map(|it| (it.0.station(), window)),
        );
        let table = self.read(listing, mesh, &windows, purpose)?;
        for (file, scan) in files.iter().zip(&table.scans) {
            let troubles =
                scan.troubles.iter().filter(|it| !matches!(it.what, What::Retracted | What::Withheld));
            for times in troubles.map(|it| it.span).chain(scan.new_times) {
                windows.get_mut(file.station()).expect("only those were read").times.widen(times);
            }
        }
        Ok(windows)
    }

    pub(crate) fn read_all<'f>(
        &mut self,
        listing: &'f Listing,
        mesh: &mut dyn Mesh,
        keeps: Keeps,
    ) -> Result<Table<'f>>
    where
        'a: 'f,
    {
        self.take_up(&listing.files, mesh)?;
        let windows = everywhere(&listing.files, self.query.widest_period());
        self.read(listing, mesh, &windows, Purpose { keeps, ..Purpose::default() })
    }

    /// Finds what is known of each file of a new listing.
    pub(crate) fn take_up(&mut self, files: &[LoggerFile], mesh: &mut dyn Mesh) -> Result<()> {
        let versions = Vec::from_iter(self.indexes.iter().map(|it| &it.version));
        let fits = |place: usize, at: usize| files[place].is_retracted == self.indexes[at].is_retracted;
        let earlier = earlier_versions(files, &versions, fits, mesh)?;
        let index = |(file, earlier): (&LoggerFile, Vec<usize>)| {
            earlier.last().map(|&at| self.indexes[at].clone()).unwrap_or_default().for_file(file)
        };
        self.indexes = files.iter().zip(earlier).map(index).collect();
        Ok(())
    }

    pub(crate) fn read<'f>(
        &mut self,
        listing: &'f Listing,
        mesh: &mut dyn Mesh,
        windows: &Windows,
        purpose: Purpose,
    ) -> Result<Table<'f>>
    where
        'a: 'f,
    {
        let (query, files, none) = (self.query, &listing.files, RangeSet::new());
        let stations = BTreeMap::from_iter(
            windows.iter().zip(0..).map(|((&station, &window), number)| (station, (number, window))),
        );
        let jobs = files.iter().zip(&self.indexes).enumerate().filter_map(|(place, (file, index))| {
            let (&(station, window), old) =
                (stations.get(file.station())?, purpose.old.get(place).unwrap_or(&none));
            Some(Job {
                query,
                file,
                place: (place, station),
                plan: Plan::new(file, index, window, old),
                window,
                index: index.clone(),
                keeps: purpose.keeps,
                may_fill: listing.awaits(file.station()),
                waits_from: purpose.waits.then(|| first_unpassed_gap(file, old)),
                exceptions: purpose.exceptions.get(place).cloned().unwrap_or_default(),
            })
        });
        let sorter = self.sorter();
        let found = gather(jobs.collect(), mesh, &sorter)?;
        let mut scans = Vec::from_iter(files.iter().map(|_| Scanned::default()));
        for (place, (scan, index)) in found {
            self.has_learnt |= index.end() != self.indexes[place].end();
            (scans[place], self.indexes[place]) = (scan, index);
        }
        let zoneless = files.iter().zip(&self.indexes).filter(|it| !it.0.is_retracted && it.1.lacks_a_zone);
        let may_be_misplaced =
            zoneless.flat_map(|it| &it.1.stretches).any(|it| query.needs_zone_of(it.times));
        let (orders, omitted, named_by) = (orders_of(files, &self.indexes), BTreeSet::new(), BTreeMap::new());
        let mut table =
            Table { query, files, given: None, scans, orders, named_by, omitted, may_be_misplaced, sorter };
        if purpose.keeps != Keeps::Lines {
            table.doubt_unordered();
            self.name_bare_rows(&mut table, listing, mesh)?;
        }
        Ok(table)
    }

    pub(crate) fn sorter(&self) -> Sorter {
        Sorter::new(&self.folder, self.run_bytes)
    }
}

/// The bytes whose rows are in the table.
pub(crate) fn readable(file: &LoggerFile) -> RangeSet<u64> {
    if file.gaps.iter().any(|it| it.bytes.start == 0) { RangeSet::new() } else { file.counted() }
}

/// A follower has gone past a gap if it has had later bytes, and none of those. Nobody then thought that it could fill.
fn first_unpassed_gap(file: &LoggerFile, had: &RangeSet<u64>) -> u64 {
    let mut gaps = file.gaps.iter().map(|it| &it.bytes);
    gaps.find(|it| had.overlaps(it) || !had.overlaps(&(it.end..u64::MAX))).map_or(u64::MAX, |it| it.start)
}

pub(crate) fn everywhere(files: &[LoggerFile], times: Span) -> Windows<'_> {
    files.iter().map(|it| (it.station(), Window { times, follows: false })).collect()
}

pub(crate) fn write(table: &Table, output: &mut Output, notes: &mut Notes) -> Result<()> {
    let mut columns = output.columns().clone();
    let places = table.widen(&mut columns, |_, _| true, notes)?;
    output.begin(columns, table.query, notes)?;
    output.write_table(table, &places, notes)
}
