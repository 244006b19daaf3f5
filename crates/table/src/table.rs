//! The rows of some files, gathered and sorted.

use std::collections::{BTreeSet, HashMap};

use anyhow::{Result, bail};
use blindmesh_rows::DateOrder;

use crate::columns::Columns;
use crate::index::Orders;
use crate::input::LoggerFile;
use crate::once::Once;
use crate::query::{Query, Span};
use crate::record::Record;
use crate::scan::{Scanned, Source};
use crate::sorter::Sorter;
use crate::trouble::{Notes, Trouble, What};
use crate::write::Reading;

pub struct Table<'a> {
    pub query: &'a Query,
    pub files: &'a [LoggerFile],
    /// One for each file.
    pub scans: Vec<Scanned>,
    /// That of each file's dates, if they need one and it is known.
    pub orders: Vec<Option<DateOrder>>,
    /// The files whose rows are left out.
    pub omitted: BTreeSet<usize>,
    /// Whether rows may be on the wrong side of an end of the period, for want of their zone.
    pub may_be_misplaced: bool,
    pub sorter: Sorter,
}

/// What is the same for each row of a source, by its file and its place there.
pub struct Places(Vec<FilePlaces>);

struct FilePlaces {
    /// The lengths of its station's name and of its own.
    names: (usize, usize),
    /// Where each source's columns are in the table.
    sources: Vec<Vec<Option<usize>>>,
}

/// The orders that each file's dates allow, a bit for each: the only one that its own do, or else those that all files of its
/// station and columns do.
pub fn date_orders(files: &[LoggerFile], shown: &[Option<Orders>]) -> Vec<u8> {
    let mut of_families = HashMap::new();
    for (file, orders) in files.iter().zip(shown).filter_map(|(file, it)| Some((file, (*it)?))) {
        *of_families.entry((file.station(), orders.family)).or_insert(u8::MAX) &= orders.possible;
    }
    let possible = |file: &LoggerFile, it: Orders| match of_families[&(file.station(), it.family)] {
        shared if shared == 0 || it.possible.is_power_of_two() => it.possible,
        shared => shared,
    };
    files.iter().zip(shown).map(|(file, it)| it.map_or(0, |it| possible(file, it))).collect()
}

impl Table<'_> {
    pub fn source_of(&self, record: Record) -> &Source {
        &self.scans[record.file()].sources[record.source()]
    }

    fn is_live(&self, file: usize, source: &Source) -> bool {
        (source.order.is_none() || source.order == self.orders[file]) && !self.omitted.contains(&file)
    }

    /// Fails if a row that may be wanted has a date that can be read in two ways.
    pub fn check_dates(&self) -> Result<()> {
        for ((file, scan), order) in self.files.iter().zip(&self.scans).zip(&self.orders) {
            if let (Some((line, text)), None) = (&scan.unordered, order)
                && scan.sources.iter().any(|it| it.order.is_some())
            {
                bail!(
                    "day and month cannot be told apart in line {line} of {}: {text}\nSay which comes first, with --dates dmy, mdy or ymd.",
                    file.name
                );
            }
        }
        Ok(())
    }

    /// Takes in the columns of the sources that have new rows, and that `is_used`.
    pub fn widen(
        &self,
        columns: &mut Columns,
        is_used: impl Fn(usize, usize) -> bool,
        notes: &mut Notes,
    ) -> Result<Places> {
        let mut places = Vec::from_iter(self.files.iter().zip(&self.scans).map(|(file, it)| FilePlaces {
            names: (file.station().len(), file.own_name().len()),
            sources: vec![Vec::new(); it.sources.len()],
        }));
        let all = self
            .scans
            .iter()
            .enumerate()
            .flat_map(|(file, it)| it.sources.iter().enumerate().map(move |(at, it)| (file, at, it)));
        let used = Vec::from_iter(
            all.filter(|&(file, at, it)| it.rows > 0 && self.is_live(file, it) && is_used(file, at)),
        );
        let maps = columns.widen(&Vec::from_iter(used.iter().map(|it| it.2)), &self.query.columns)?;
        used.iter().zip(maps).for_each(|(&(file, at, _), map)| places[file].sources[at] = map);
        for file in BTreeSet::from_iter(used.iter().filter(|it| !it.2.layout.has_header()).map(|it| it.0)) {
            notes.warn(
                "headerless",
                format!(
                    "{} has no header, so its columns are known only by their places.",
                    self.files[file].name
                ),
            );
        }
        for (file, heading) in
            BTreeSet::from_iter(used.iter().filter_map(|it| Some((it.0, it.2.layout.unread_time()?))))
        {
            notes.warn(
                "timeless",
                format!(
                    "No date was found in the column {heading} of {}, so its rows have no time.",
                    self.files[file].name
                ),
            );
        }
        if self.may_be_misplaced {
            notes.warn(
                "zone",
                "Some times have no zone, and were taken for UTC to choose the period. --zone gives theirs."
                    .to_owned(),
            );
        }
        Ok(Places(places))
    }

    /// Fails if the period has rows, and none of their headers has a column that is asked for.
    pub fn check_columns(&self) -> Result<()> {
        let sources = self.scans.iter().flat_map(|it| &it.sources);
        let names = BTreeSet::from_iter(sources.flat_map(|it| &it.layout.columns).map(|it| it.name.as_str()));
        if let Some(unknown) =
            self.query.columns.iter().find(|it| !names.is_empty() && !names.contains(it.as_str()))
        {
            bail!(
                "these rows have no column {unknown:?}. They have: {}",
                Vec::from_iter(names.into_iter().take(100)).join(", ")
            );
        }
        Ok(())
    }

    /// Those of one file that bear on the query's period.
    pub fn troubles(&self, file: usize) -> impl Iterator<Item = &Trouble> {
        let period = self.query.period(self.scans[file].offset_s);
        self.scans[file].troubles.iter().filter(move |it| it.span.meets(period))
    }

    pub fn has_failed(&self, file: usize) -> bool {
        self.scans[file].troubles.iter().any(|it| matches!(it.what, What::Unfetched(_)))
    }

    /// Tells of each file's troubles within some times, once for each kind.
    pub fn tell(&self, within: impl Fn(&LoggerFile) -> Span, notes: &mut Notes) {
        for (place, file) in self.files.iter().enumerate() {
            let mut kinds = Vec::<Trouble>::new();
            for trouble in self.troubles(place).filter(|it| it.span.meets(within(file))) {
                match kinds.iter_mut().find(|it| it.what == trouble.what) {
                    Some(first) => first.absorb(trouble),
                    None => kinds.push(trouble.clone()),
                }
            }
            let name = if file.is_retracted {
                format!("What is retracted of {}", file.name)
            } else {
                file.name.clone()
            };
            kinds.iter().for_each(|it| it.tell(&name, notes));
        }
    }

    /// Visits each reading, by station and then by time.
    pub fn each(&self, notes: &mut Notes, visit: impl FnMut(Record) -> Result<()>) -> Result<()> {
        self.each_by(Once::new(self), notes, visit)
    }

    pub fn each_by(
        &self,
        mut once: Once,
        notes: &mut Notes,
        mut visit: impl FnMut(Record) -> Result<()>,
    ) -> Result<()> {
        self.sorter.each(|it| {
            if self.is_live(it.file(), self.source_of(it)) { once.take(it, &mut visit) } else { Ok(()) }
        })?;
        once.finish(&mut visit, notes)
    }

    /// Tells of what [`each`](Self::each) would, from some time of each station on.
    pub fn tell_of_rows_since(&self, first: impl Fn(&LoggerFile) -> i64, notes: &mut Notes) -> Result<()> {
        let (mut once, firsts) = (Once::new(self), Vec::from_iter(self.files.iter().map(first)));
        let counts =
            |it: Record| it.key().at >= firsts[it.file()] && self.is_live(it.file(), self.source_of(it));
        self.sorter.each(|it| if counts(it) { once.take(it, &mut |_| Ok(())) } else { Ok(()) })?;
        once.finish(&mut |_| Ok(()), notes)
    }

    pub fn reading<'a>(&'a self, record: Record<'a>, places: &'a Places) -> Reading<'a> {
        let (name, FilePlaces { names, sources }) =
            (&self.files[record.file()].name, &places.0[record.file()]);
        Reading {
            station: &name[..names.0],
            time: record.time(),
            file: &name[name.len() - names.1..],
            values: record.values(),
            places: &sources[record.source()],
        }
    }
}
