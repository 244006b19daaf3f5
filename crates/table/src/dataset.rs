//! A folder of Parquet files, one for each station and month, which is kept current.
//!
//! Each file appears whole or not at all. What they were made from is written down last, so after a kill the next run
//! writes the same months again.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use blindmesh_platform::WholeFile;
use blindmesh_platform::names::file_name;
use jiff::civil::Date;
use rangemap::RangeSet;
use serde::{Deserialize, Serialize};

use crate::columns::Columns;
use crate::input::{Listing, LoggerFile, Mesh, earlier_versions};
use crate::plan::Window;
use crate::query::{DAY, Span, civil};
use crate::session::{Keeps, Session, Windows, everywhere, readable};
use crate::table::{Places, Table};
use crate::trouble::Notes;
use crate::write::Parquet;

/// Readers of Parquet pass over names that begin so.
const STATE: &str = "_blindmesh.json";
const LOCK: &str = "_blindmesh.lock";

/// A folder of Parquet files, which nothing else may write to while this is kept.
pub struct Dataset {
    folder: PathBuf,
    state: State,
    _lock: File,
}

#[derive(Default, Serialize, Deserialize)]
struct State {
    pattern: String,
    /// All else that decides what is in it.
    query: String,
    columns: Columns,
    /// The files that its months were made from.
    files: Vec<LoggerFile>,
    /// Each station's files here, so that one which someone has deleted is written again.
    months: BTreeMap<String, BTreeSet<String>>,
    /// The stations that lacked rows then.
    short: BTreeSet<String>,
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
        Ok(Self { folder: folder.to_owned(), state, _lock: lock })
    }

    /// Writes the months that have changed, and returns how many. If a file cannot be read, its station is left as it was,
    /// unless `takes_what_is_at_hand`.
    pub fn update(
        &mut self,
        session: &mut Session,
        listing: &Listing,
        mesh: &mut dyn Mesh,
        takes_what_is_at_hand: bool,
    ) -> Result<(u64, Notes)> {
        let (files, query, mut notes) = (&listing.files, session.query, Notes::default());
        let asked = format!("{} {:?} {:?} {:?}", query.reading(), query.since, query.until, query.columns);
        session.take_up(files, mesh)?;
        let mut is_afresh = self.state.query != asked;
        loop {
            let mut windows = if is_afresh {
                everywhere(files, Span::ALWAYS)
            } else {
                self.changed_months(session, files, mesh)?
            };
            let mut table = session.read(files, mesh, &windows, &[], Keeps::Rows)?;
            table.check_dates()?;
            let mut columns = if is_afresh {
                table.check_columns().map(|()| Columns::default())?
            } else {
                self.state.columns.clone()
            };
            let places = table.widen(&mut columns, |_, _| true, &mut notes)?;
            if !is_afresh && columns != self.state.columns {
                // Every file has every column, since few readers would look for one in all of them.
                (is_afresh, notes) = (true, Notes::default());
                continue;
            }
            table.tell(|_| Span::ALWAYS, &mut notes);
            let failed = BTreeSet::from_iter(
                (0..files.len())
                    .filter(|&at| table.has_failed(at) && !takes_what_is_at_hand)
                    .map(|at| files[at].station()),
            );
            windows.retain(|station, _| !failed.contains(station));
            table.omitted = (0..files.len()).filter(|&at| failed.contains(files[at].station())).collect();
            if is_afresh {
                columns.tell(&mut notes);
                self.state = State { pattern: self.state.pattern.clone(), ..State::default() };
                self.save()?;
            }
            let written = self.write(&table, (&columns, &places), &windows, &mut notes)?;
            let is_kept = |it: &&LoggerFile| failed.contains(it.station());
            let made_from = Vec::from_iter(
                self.state
                    .files
                    .iter()
                    .filter(is_kept)
                    .chain(files.iter().filter(|it| !is_kept(it)))
                    .cloned(),
            );
            self.note_lacks(&table, &windows, &mut notes);
            let months = BTreeMap::from_iter(windows.keys().map(|&it| (it.to_owned(), self.months_of(it))));
            self.state.months.extend(months);
            if is_afresh || written > 0 || made_from != self.state.files {
                (self.state.query, self.state.columns, self.state.files) = (asked, columns, made_from);
                self.save()?;
            }
            return Ok((written, notes));
        }
    }

    /// A station whose files have only grown needs the months of its new rows. Any other change needs all of them.
    fn changed_months<'f, 'q: 'f>(
        &self,
        session: &mut Session<'q>,
        files: &'f [LoggerFile],
        mesh: &mut dyn Mesh,
    ) -> Result<Windows<'f>> {
        let before = Vec::from_iter(self.state.files.iter().filter(|it| !it.is_retracted));
        let earlier = earlier_versions(files, &Vec::from_iter(before.iter().map(|it| &it.version)), mesh)?;
        let (mut old, mut unmatched) =
            (vec![RangeSet::new(); files.len()], BTreeSet::from_iter(0..before.len()));
        for (place, file) in files.iter().enumerate().filter(|it| !it.1.is_retracted) {
            let is_same = |&at: &usize| {
                (&before[at].name, &before[at].gaps, &before[at].cuts) == (&file.name, &file.gaps, &file.cuts)
            };
            if let Some(at) = earlier[place].filter(is_same) {
                unmatched.remove(&at);
                old[place] = readable(before[at]);
            }
        }
        let mut windows = session.times_of_news(files, &old, mesh)?;
        windows.retain(|_, it| !it.times.is_empty());
        for window in windows.values_mut() {
            *window = Window { times: Span(month_of(window.times.0).0, i64::MAX), follows: false };
        }
        let retracted =
            |files: &[LoggerFile]| Vec::from_iter(files.iter().filter(|it| it.is_retracted).cloned());
        let (then, now) = (retracted(&self.state.files), retracted(files));
        let differing =
            then.iter().filter(|it| !now.contains(it)).chain(now.iter().filter(|it| !then.contains(it)));
        let is_new_with_gap = |it: &(&LoggerFile, &Option<usize>)| {
            it.1.is_none() && !it.0.gaps.is_empty() && !it.0.is_retracted
        };
        let holed = files.iter().zip(&earlier).filter(is_new_with_gap).map(|it| it.0);
        let all = BTreeSet::from_iter(
            unmatched.iter().map(|&at| before[at]).chain(differing).chain(holed).map(LoggerFile::station),
        );
        let lacks_a_month = |station: &str| {
            self.state.months.get(station).is_some_and(|it| !it.is_subset(&self.months_of(station)))
        };
        windows.extend(
            everywhere(files, Span::ALWAYS)
                .into_iter()
                .filter(|it| all.contains(it.0) || lacks_a_month(it.0)),
        );
        Ok(windows)
    }

    fn write(
        &self,
        table: &Table,
        (columns, places): (&Columns, &Places),
        windows: &Windows,
        notes: &mut Notes,
    ) -> Result<u64> {
        let (mut open, mut written) = (None::<((u32, Span), Parquet<WholeFile>)>, BTreeSet::new());
        let close = |open: Option<(_, Parquet<WholeFile>)>| {
            open.map_or(Ok(()), |it| anyhow::Ok(it.1.finish()?.commit_durably()?))
        };
        let cannot = || format!("cannot write in {}", self.folder.display());
        table.each(notes, |record| {
            let (key, reading) = (record.key(), table.reading(record, places));
            if !open
                .as_ref()
                .is_some_and(|((station, month), _)| *station == key.station && month.has(key.at))
            {
                close(open.take()).with_context(cannot)?;
                let folder = self.folder.join(&*file_name(reading.station));
                let name = reading
                    .time
                    .map_or("undated".to_owned(), |it| civil(it.at).strftime("%Y-%m").to_string());
                let path = folder.join(format!("{name}.parquet"));
                let file = fs::create_dir_all(&folder)
                    .and_then(|()| WholeFile::create(&path))
                    .with_context(cannot)?;
                open = Some(((key.station, month_of(key.at)), Parquet::new(file, columns, table.query)?));
                written.insert(path);
            }
            open.as_mut().expect("it was just opened").1.write(reading)
        })?;
        close(open).with_context(cannot)?;
        // A station that has no file left has no window either.
        let listed = BTreeSet::from_iter(table.files.iter().map(|it| file_name(it.station())));
        let windows =
            BTreeMap::from_iter(windows.iter().map(|(station, window)| (file_name(station), window.times)));
        let mut changed = written.len() as u64;
        for folder in fs::read_dir(&self.folder)?.flatten().filter(|it| it.path().is_dir()) {
            let name = folder.file_name().to_string_lossy().into_owned();
            let gone = (!listed.contains(name.as_str())).then_some(&Span::ALWAYS);
            let Some(&times) = windows.get(name.as_str()).or(gone) else { continue };
            for path in fs::read_dir(folder.path())?.flatten().map(|it| it.path()) {
                if start_of(&path).is_some_and(|at| times.has(at)) && !written.contains(&path) {
                    fs::remove_file(&path)
                        .or_else(|it| if it.kind() == ErrorKind::NotFound { Ok(()) } else { Err(it) })
                        .with_context(cannot)?;
                    changed += 1;
                }
            }
        }
        Ok(changed)
    }

    fn months_of(&self, station: &str) -> BTreeSet<String> {
        let files = fs::read_dir(self.folder.join(&*file_name(station))).into_iter().flatten().flatten();
        files
            .filter(|it| start_of(&it.path()).is_some())
            .map(|it| it.file_name().to_string_lossy().into_owned())
            .collect()
    }

    /// A month that is not written again still lacks what it lacked.
    fn note_lacks(&mut self, table: &Table, windows: &Windows, notes: &mut Notes) {
        let lacks = |&at: &usize| table.troubles(at).any(|it| it.is_a_lack());
        let now = BTreeSet::from_iter(
            (0..table.files.len()).filter(lacks).map(|at| table.files[at].station().to_owned()),
        );
        self.state.short.retain(|it| windows.get(it.as_str()).is_none_or(|it| it.times != Span::ALWAYS));
        for station in self.state.short.difference(&now) {
            notes.lack("earlier", format!("Some rows of {station} were left out when its earlier months were written. `rows` with no -o says which."));
        }
        self.state.short.extend(now);
    }

    fn save(&self) -> Result<()> {
        let mut file = WholeFile::create(&self.folder.join(STATE))?;
        file.write_all(&serde_json::to_vec(&self.state)?)?;
        Ok(file.commit_durably()?)
    }
}

fn month_of(at: i64) -> Span {
    if at == i64::MAX || at == i64::MIN {
        return Span::of(at);
    }
    let date = civil(at).date();
    Span(micros(date.first_of_month()), (micros(date.last_of_month()) + DAY) - 1)
}

fn micros(date: Date) -> i64 {
    date.duration_since(Date::constant(1970, 1, 1)).as_secs() * 1_000_000
}

/// Where in time one of our files begins.
fn start_of(path: &Path) -> Option<i64> {
    match path.file_name()?.to_str()?.strip_suffix(".parquet")? {
        "undated" => Some(i64::MAX),
        month => Date::strptime("%Y-%m-%d", format!("{month}-01")).ok().map(micros),
    }
}
