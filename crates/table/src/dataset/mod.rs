//! A folder of Parquet files, one for each station and month, which is kept current.
//!
//! Each file appears whole or not at all. The months that are about to change are written down first, so after a kill the
//! next run writes them again. A station keeps its months as they are unless all that they were made from could be read.

mod months;

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::Write;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use blindmesh_platform::WholeFile;
use rangemap::RangeSet;
use serde::{Deserialize, Serialize};

use self::months::{Months, month_of};
use crate::columns::Columns;
use crate::headers::Giver;
use crate::input::{Listing, LoggerFile, Mesh, earlier_versions};
use crate::orders::orders_of;
use crate::plan::Window;
use crate::query::Span;
use crate::session::{Purpose, Session, Windows, everywhere, readable};
use crate::table::Table;
use crate::trouble::Notes;

/// Readers of Parquet pass over names that begin so.
const STATE: &str = "_blindmesh.json";
const LOCK: &str = "_blindmesh.lock";

/// A folder of Parquet files, which nothing else may write to while this is kept.
pub struct Dataset {
    months: Months,
    state: State,
    _lock: File,
}

#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
struct State {
    pattern: String,
    /// All else that decides what is in it, with the version of the rules.
    query: String,
    columns: Columns,
    /// The files that its months were made from.
    files: Vec<Made>,
    /// Each station's files here, so that one which someone has deleted is written again.
    months: BTreeMap<String, BTreeSet<String>>,
    /// The times whose months may not be as those files have them.
    unfinished: BTreeMap<String, Span>,
    /// See [`Months::names`].
    folders: BTreeMap<String, String>,
}

/// A file, and what became of it.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
struct Made {
    #[serde(flatten)]
    file: LoggerFile,
    #[serde(skip_serializing_if = "Basis::is_its_own")]
    basis: Basis,
    /// The times of its rows, if more bytes may change how they are read.
    #[serde(skip_serializing_if = "Option::is_none")]
    provisional: Option<Span>,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    lacks_rows: bool,
}

/// What a file's old rows were read by, which later rows and other files can change.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Basis {
    order: Option<u8>,
    /// The key of the file whose header it may have taken.
    header_of: Option<String>,
}

/// What is to be written again.
#[derive(Default)]
struct Changes<'a> {
    windows: Windows<'a>,
    /// For each file whose old bytes are read as they were, its place in the state.
    grown_from: BTreeMap<usize, usize>,
}

impl Dataset {
    /// Makes the folder if need be. It refuses one that has anything else in it, or the rows of another pattern.
    pub fn open(folder: &Path, pattern: &str) -> Result<Self> {
        let shown = folder.display();
        fs::create_dir_all(folder).with_context(|| format!("cannot make {shown}"))?;
        let is_ours = folder.join(LOCK).exists() || fs::read_dir(folder)?.next().is_none();
        ensure!(is_ours, "{shown} has other files in it: give -o a new or an empty folder");
        let lock = File::create(folder.join(LOCK)).with_context(|| format!("cannot write in {shown}"))?;
        lock.try_lock().ok().with_context(|| format!("another `blindmesh rows` is writing to {shown}"))?;
        let state = fs::read(folder.join(STATE)).ok().and_then(|json| serde_json::from_slice(&json).ok());
        let state: State = state.unwrap_or_else(|| State { pattern: pattern.to_owned(), ..State::default() });
        ensure!(
            state.pattern == pattern,
            "{shown} has the rows of {:?}: give -o another folder",
            state.pattern
        );
        let ignores_case = folder.join(LOCK.to_uppercase()).exists();
        let months = Months { folder: folder.to_owned(), ignores_case, names: state.folders.clone() };
        Ok(Self { months, state, _lock: lock })
    }

    /// Writes the months that have changed, and returns how many. A station that has none yet gets what can be read of
    /// a file that fails, if it `takes_what_is_at_hand`.
    pub fn update(
        &mut self,
        session: &mut Session,
        listing: &Listing,
        mesh: &mut dyn Mesh,
        takes_what_is_at_hand: bool,
    ) -> Result<(u64, Notes)> {
        let (files, query) = (&listing.files, session.query);
        let asked = format!("{} {:?} {:?} {:?}", query.reading(), query.since, query.until, query.columns);
        session.take_up(files, mesh)?;
        let listed = BTreeSet::from_iter(files.iter().map(LoggerFile::station));
        self.months.make_room_for(listed.iter().copied());
        let is_another_query = self.state.query != asked;
        let mut is_afresh = is_another_query;
        loop {
            let mut notes = Notes::default();
            let mut changes = if is_afresh {
                Changes { windows: everywhere(files, Span::ALWAYS), ..Changes::default() }
            } else {
                self.changes(session, listing, mesh)?
            };
            // A station is written whole if a file has gone, and an unsure listing may only have missed that.
            let mut held = BTreeSet::from_iter(listing.unsure.iter().map(String::as_str).filter(|&it| {
                (!listed.contains(it) || is_written_whole(&changes.windows, it))
                    && !self.months.of(it).is_empty()
                    && !self.has_its_files(it, listing)
            }));
            for station in &held {
                let words = format!(
                    "{station} was left as it was, since not all that its months were made from could be listed."
                );
                notes.lack("unlisted", words);
            }
            changes.windows.retain(|station, _| !held.contains(station));
            let mut table = session.read(listing, mesh, &changes.windows, Purpose::default())?;
            table.tell(|_| Span::ALWAYS, &mut notes);
            let partial = self.weigh_failures(&mut table, &mut held, takes_what_is_at_hand);
            if !is_another_query {
                self.hold_other_zones(&table, &changes.windows, &mut held, &mut notes);
            }
            changes.windows.retain(|station, _| !held.contains(station));
            table.omitted.extend((0..files.len()).filter(|&at| held.contains(files[at].station())));
            if is_another_query {
                table.check_columns()?;
            }
            let mut columns = if is_afresh { Columns::default() } else { self.state.columns.clone() };
            let places = table.widen(&mut columns, |_, _| true, &mut notes)?;
            if is_afresh {
                columns.tell(&mut notes);
            } else if columns != self.state.columns {
                // Every file has every column, since few readers would look for one in all of them.
                is_afresh = true;
                continue;
            }
            let made = self.made_from(session, listing, &table, (&changes, &held));
            let earlier = made.iter().filter(|it| it.lacks_rows).map(|it| it.file.station());
            let told = (0..files.len()).filter(|&at| table.lacks_rows(at)).map(|at| files[at].station());
            for station in &BTreeSet::from_iter(earlier) - &told.collect() {
                notes.lack("earlier", format!("Some rows of {station} were left out when its earlier months were written. `rows` with no -o says which."));
            }
            let is_changed = is_afresh
                || made != self.state.files
                || changes.windows.values().any(|it| !it.times.is_empty());
            if is_changed {
                let due = changes.windows.iter().map(|(&station, it)| (station, it.times));
                let outdated = held.iter().filter(|_| is_afresh).map(|&it| (it, Span::ALWAYS));
                due.chain(outdated).for_each(|(it, times)| {
                    self.state.unfinished.entry(it.to_owned()).or_default().widen(times)
                });
                (self.state.query, self.state.columns, self.state.files) = (asked, columns, made);
                self.state.folders.clone_from(&self.months.names);
                self.save()?;
            }
            let written = self.months.keep_only(listed.union(&held).copied())?
                + self.months.write(&table, (&self.state.columns, &places), &changes.windows, &mut notes)?;
            if is_changed {
                let done =
                    |station: &str| changes.windows.contains_key(station) && !partial.contains(station);
                self.state.unfinished.retain(|station, _| !done(station));
                self.state
                    .months
                    .extend(changes.windows.keys().map(|&it| (it.to_owned(), self.months.of(it))));
                self.save()?;
            }
            return Ok((written, notes));
        }
    }

    /// Whether a listing has every byte that a station's months were made from, shown or retracted.
    fn has_its_files(&self, station: &str, listing: &Listing) -> bool {
        let mut by_key = BTreeMap::<_, Vec<_>>::new();
        for file in listing.files.iter().filter(|it| it.station() == station) {
            by_key.entry(&file.version.key).or_default().push(file);
        }
        let is_listed = |then: &LoggerFile| {
            let mut lacking = then.counted();
            for now in by_key.get(&then.version.key).into_iter().flatten() {
                now.counted().into_iter().for_each(|it| lacking.remove(it));
            }
            lacking.is_empty()
        };
        let mut known =
            self.state.files.iter().map(|it| &it.file).filter(|it| it.station() == station).peekable();
        known.peek().is_some() && known.all(is_listed)
    }

    /// A file that fails holds up its station, if that may have its rows. Otherwise it is only left out. Returns the stations
    /// that get some of such a file.
    fn weigh_failures<'f>(
        &self,
        table: &mut Table<'f>,
        held: &mut BTreeSet<&'f str>,
        takes_what_is_at_hand: bool,
    ) -> BTreeSet<&'f str> {
        let (files, mut partial) = (table.files, BTreeSet::new());
        let failed = Vec::from_iter((0..files.len()).filter(|&at| table.has_failed(at)));
        let known = || self.state.files.iter().filter(|_| !failed.is_empty()).map(|it| &it.file);
        let keys = BTreeSet::from_iter(known().map(|it| &it.version.key));
        let stations = BTreeSet::from_iter(known().map(LoggerFile::station));
        for &place in &failed {
            let (file, station) = (&files[place], files[place].station());
            let is_empty = self.months.of(station).is_empty();
            if is_empty && takes_what_is_at_hand {
                partial.insert(station);
            } else if file.is_retracted
                || !is_empty && (keys.contains(&file.version.key) || !stations.contains(station))
            {
                held.insert(station);
            } else {
                table.omitted.insert(place);
            }
        }
        partial
    }

    /// One column of Parquet cannot hold times with a zone and without, so the station that brings the other kind waits.
    fn hold_other_zones<'f>(
        &self,
        table: &Table<'f>,
        windows: &Windows,
        held: &mut BTreeSet<&'f str>,
        notes: &mut Notes,
    ) {
        let Some(other) =
            [[false, true], [true, false]].iter().position(|it| *it == self.state.columns.zones)
        else {
            return;
        };
        let has_kind =
            |at: usize, kind: usize| table.scans[at].sources.iter().any(|it| it.is_wanted && it.zones[kind]);
        let places = 0..table.files.len();
        // The columns remember their kind after the last row of it has gone.
        let stays = || {
            let listed = table.files.iter().map(LoggerFile::station);
            let kept = BTreeSet::from_iter(
                listed.filter(|it| !is_written_whole(windows, it)).chain(held.iter().copied()),
            );
            places.clone().any(|at| has_kind(at, 1 - other))
                || kept.iter().any(|it| self.months.has_times(it))
        };
        if !places.clone().any(|at| has_kind(at, other)) || !stays() {
            return;
        }
        for (at, file) in table.files.iter().enumerate() {
            if has_kind(at, other) && held.insert(file.station()) {
                let words = format!(
                    "{} was left as it was, since only some of these times have a zone, and one column cannot hold both. Give theirs with --zone.",
                    file.station()
                );
                notes.lack("zone", words);
            }
        }
    }

    /// What the months will have been made from, once this table is written.
    fn made_from(
        &self,
        session: &Session,
        listing: &Listing,
        table: &Table,
        (changes, held): (&Changes, &BTreeSet<&str>),
    ) -> Vec<Made> {
        let mut made =
            Vec::from_iter(self.state.files.iter().filter(|it| held.contains(it.file.station())).cloned());
        for (place, (file, basis)) in listing.files.iter().zip(bases(session, listing)).enumerate() {
            let (before, index) =
                (changes.grown_from.get(&place).map(|&at| &self.state.files[at]), &session.indexes[place]);
            made.push(match changes.windows.get(file.station()) {
                _ if table.omitted.contains(&place) => continue,
                None => Made { file: file.clone(), ..before.cloned().unwrap_or_default() },
                Some(window) => Made {
                    file: file.clone(),
                    basis,
                    provisional: (!index.has_a_sure_start()).then_some(index.times),
                    lacks_rows: table.lacks_rows(place)
                        || window.times != Span::ALWAYS && before.is_some_and(|it| it.lacks_rows),
                },
            });
        }
        made
    }

    /// A station whose files have only grown needs the months of its new rows. Any other change needs all of them.
    fn changes<'f, 'q: 'f>(
        &self,
        session: &mut Session<'q>,
        listing: &'f Listing,
        mesh: &mut dyn Mesh,
    ) -> Result<Changes<'f>> {
        let (files, before) = (&listing.files, &self.state.files);
        let fits = |place: usize, at: usize| {
            let (now, then) = (&files[place], &before[at].file);
            if now.is_retracted || then.is_retracted {
                return now == then;
            }
            (&now.name, &now.gaps, &now.cuts) == (&then.name, &then.gaps, &then.cuts)
        };
        let earlier =
            earlier_versions(files, &Vec::from_iter(before.iter().map(|it| &it.file.version)), fits, mesh)?;
        let (mut old, mut unmatched) =
            (vec![RangeSet::new(); files.len()], BTreeSet::from_iter(0..before.len()));
        let (mut due, mut grown_from) = (BTreeMap::<&str, Span>::new(), BTreeMap::new());
        for (place, file) in files.iter().enumerate() {
            let Some(&at) = earlier[place].last() else {
                due.extend(
                    (file.is_retracted || !file.gaps.is_empty()).then_some((file.station(), Span::ALWAYS)),
                );
                continue;
            };
            unmatched.remove(&at);
            match before[at].provisional.filter(|_| before[at].file.version != file.version) {
                Some(times) => due.entry(file.station()).or_default().widen(times),
                None => (old[place], _) = (readable(&before[at].file), grown_from.insert(place, at)),
            }
        }
        let news = session.times_of_news(listing, mesh, Purpose { old: &old, ..Purpose::default() })?;
        let bases = bases(session, listing);
        let is_read_otherwise = |&(&place, &at): &(&usize, &usize)| {
            news.contains_key(files[place].station()) && bases[place] != before[at].basis
        };
        let otherwise = grown_from.iter().filter(is_read_otherwise).map(|it| it.1);
        due.extend(otherwise.chain(&unmatched).map(|&at| (before[at].file.station(), Span::ALWAYS)));
        let mut windows = everywhere(files, Span::NEVER);
        windows.retain(|&station, Window { times, .. }| {
            let lacks_a_month =
                self.state.months.get(station).is_some_and(|it| !it.is_subset(&self.months.of(station)));
            let all = [
                news.get(station).map(|it| it.times),
                due.get(station).copied(),
                self.state.unfinished.get(station).copied(),
                lacks_a_month.then_some(Span::ALWAYS),
            ];
            all.into_iter().flatten().for_each(|it| times.widen(it));
            if !times.is_empty() {
                *times = Span(month_of(times.0).0, i64::MAX);
            }
            all.iter().any(Option::is_some)
        });
        Ok(Changes { windows, grown_from })
    }

    fn save(&self) -> Result<()> {
        let mut file = WholeFile::create(&self.months.folder.join(STATE))?;
        file.write_all(&serde_json::to_vec(&self.state)?)?;
        Ok(file.commit_durably()?)
    }
}

impl Basis {
    fn is_its_own(&self) -> bool {
        *self == Self::default()
    }
}

fn is_written_whole(windows: &Windows, station: &str) -> bool {
    windows.get(station).is_some_and(|it| it.times == Span::ALWAYS)
}

/// That of each file, as far as it has been read.
fn bases(session: &Session, listing: &Listing) -> Vec<Basis> {
    let key_of =
        |giver| if let Giver::At(at) = giver { Some(listing.files[at].version.key.clone()) } else { None };
    let all = orders_of(&listing.files, &session.indexes).into_iter().zip(session.givers(listing));
    all.map(|(order, giver)| Basis { order: order.map(|it| it.number), header_of: key_of(giver) }).collect()
}
