//! The rows of some files, gathered and sorted.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::{Result, bail};

use crate::columns::Columns;
use crate::given::Given;
use crate::input::LoggerFile;
use crate::once::Once;
use crate::orders::Order;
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
    pub orders: Vec<Option<Order>>,
    /// The files that have no header, each with the earlier one that names its columns.
    pub named_by: BTreeMap<usize, usize>,
    /// What a follower has been given lately.
    pub given: Option<Arc<Given>>,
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

impl Table<'_> {
    pub fn source_of(&self, record: Record) -> &Source {
        &self.scans[record.file()].sources[record.source()]
    }

    fn is_live(&self, file: usize, source: &Source) -> bool {
        source.order.is_none_or(|it| Some(it) == self.orders[file].map(Order::of_dates))
            && !self.omitted.contains(&file)
    }

    /// Notes a lack for each file that has a row which may be wanted, and whose date can be read in two ways.
    pub fn doubt_unordered(&mut self) {
        for (scan, _) in self.scans.iter_mut().zip(&self.orders).filter(|it| it.1.is_none()) {
            let mut span = Span::NEVER;
            scan.sources.iter().filter(|it| it.order.is_some()).for_each(|it| span.widen(it.times));
            if let Some((line, text)) = scan.unordered.as_ref().filter(|_| !span.is_empty()) {
                scan.troubles.push(Trouble { span, ..Trouble::new(What::Unordered, *line, text) });
            }
        }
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
        let used = Vec::from_iter(all.filter(|&(file, at, it)| {
            it.rows > 0 && it.is_wanted && self.is_live(file, it) && is_used(file, at)
        }));
        let maps = columns.widen(&Vec::from_iter(used.iter().map(|it| it.2)), &self.query.columns)?;
        used.iter().zip(maps).for_each(|(&(file, at, _), map)| places[file].sources[at] = map);
        self.tell_of_loans(used.iter().map(|it| it.0).collect(), notes);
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

    /// Says what these files were read by, if that is not their own.
    fn tell_of_loans(&self, files: BTreeSet<usize>, notes: &mut Notes) {
        let mut told = BTreeSet::new();
        for place in files {
            let file = &self.files[place];
            if let Some(order) =
                self.orders[place].filter(|it| it.is_borrowed && told.insert((file.station(), None)))
            {
                let (name, order) = (&file.name, order.words());
                let words = format!(
                    "The dates of {name} can be read in two ways. They were read {order}, as those of its station's like files must be. --dates says otherwise."
                );
                notes.warn("borrowed order", words);
            }
            if let Some(&giver) =
                self.named_by.get(&place).filter(|&&it| told.insert((file.station(), Some(it))))
            {
                let (name, giver) = (&file.name, &self.files[giver].name);
                notes.warn(
                    "borrowed header",
                    format!("{name} has no header, so it was read under that of the log before it, {giver}."),
                );
            }
        }
    }

    /// Fails if the period has rows, and none of their headers has a column that is asked for.
    pub fn check_columns(&self) -> Result<()> {
        if (0..self.files.len()).any(|at| self.has_failed(at)) {
            return Ok(());
        }
        let shown = self.files.iter().zip(&self.scans).filter(|it| !it.0.is_retracted);
        let sources = shown.flat_map(|it| &it.1.sources);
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

    #[cfg(feature = "arrow")]
    pub fn lacks_rows(&self, file: usize) -> bool {
        let is_unnamed = |it: &Source| it.is_bare && !it.is_wanted && it.times.0 < i64::MAX;
        self.troubles(file).any(Trouble::is_a_lack) || self.scans[file].sources.iter().any(is_unnamed)
    }

    pub fn has_failed(&self, file: usize) -> bool {
        self.scans[file].troubles.iter().any(Trouble::is_a_failure)
    }

    /// Tells of each file's troubles within some times, which go by its place, once for each kind.
    pub fn tell(&self, within: impl Fn(usize) -> Span, notes: &mut Notes) {
        for (place, file) in self.files.iter().enumerate() {
            let mut kinds = Vec::<Trouble>::new();
            for trouble in self.troubles(place).filter(|it| it.span.meets(within(place))) {
                match kinds.iter_mut().find(|it| it.what == trouble.what) {
                    Some(first) => first.absorb(trouble),
                    None => kinds.push(trouble.clone()),
                }
            }
            let name = if file.is_retracted {
                format!(
                    "What is retracted of {} (which `blindmesh settle {}` would pass over)",
                    file.name, file.settled_by
                )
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
        once: Once,
        notes: &mut Notes,
        visit: impl FnMut(Record) -> Result<()>,
    ) -> Result<()> {
        self.each_among(|_| true, once, notes, visit)
    }

    /// Tells of what [`each`](Self::each) would, from some time of each file on.
    pub fn tell_of_rows_since(&self, firsts: &[i64], notes: &mut Notes) -> Result<()> {
        self.each_among(|it| it.key().at >= firsts[it.file()], Once::new(self), notes, |_| Ok(()))
    }

    fn each_among(
        &self,
        counts: impl Fn(Record) -> bool,
        mut once: Once,
        notes: &mut Notes,
        mut visit: impl FnMut(Record) -> Result<()>,
    ) -> Result<()> {
        // Rows with no header may be in the columns that are asked for. They are in doubt unless they only repeat others.
        let (asks_for_columns, mut unnamed) = (!self.query.columns.is_empty(), BTreeMap::<_, bool>::new());
        let mut emit = |it: Record| {
            if asks_for_columns && !self.source_of(it).is_wanted {
                *unnamed.entry(it.file()).or_default() |= it.time().is_some();
                return Ok(());
            }
            visit(it)
        };
        self.sorter.each(|it| {
            if counts(it) && self.is_live(it.file(), self.source_of(it)) {
                once.take(it, &mut emit)
            } else {
                Ok(())
            }
        })?;
        once.finish(&mut emit, notes)?;
        for (file, is_timed) in unnamed {
            let words = format!(
                "Rows of {} were left out, since no header says whether they have those columns. Leave out --columns to see them.",
                self.files[file].name
            );
            if is_timed { notes.lack("unnamed", words) } else { notes.warn("unnamed", words) }
        }
        Ok(())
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
