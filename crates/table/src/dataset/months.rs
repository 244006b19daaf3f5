//! The Parquet files of a dataset, as they lie on the disk.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use blindmesh_platform::WholeFile;
use blindmesh_platform::names::file_name;
use jiff::civil::Date;

use crate::columns::Columns;
use crate::query::{DAY, Span, civil};
use crate::session::Windows;
use crate::table::{Places, Table};
use crate::trouble::Notes;
use crate::write::Parquet;

pub struct Months {
    pub folder: PathBuf,
    pub ignores_case: bool,
    /// On such a disk, the name of each station's folder.
    pub names: BTreeMap<String, String>,
}

impl Months {
    /// Gives each of these stations a folder of its own.
    pub fn make_room_for<'a>(&mut self, stations: impl Iterator<Item = &'a str>) {
        for station in stations.filter(|_| self.ignores_case) {
            if !self.names.contains_key(station) {
                let (plain, taken) = (
                    file_name(station),
                    BTreeSet::from_iter(self.names.values().map(|it| it.to_lowercase())),
                );
                let mut names =
                    [plain.to_string()].into_iter().chain((2..).map(|number| format!("{plain}~{number}")));
                let name =
                    names.find(|it| !taken.contains(&it.to_lowercase())).expect("there is no end to them");
                self.names.insert(station.to_owned(), name);
            }
        }
    }

    fn folder_of(&self, station: &str) -> PathBuf {
        self.folder.join(self.names.get(station).map_or_else(|| file_name(station), Into::into).as_ref())
    }

    /// The names of a station's files.
    pub fn of(&self, station: &str) -> BTreeSet<String> {
        let files = fs::read_dir(self.folder_of(station)).into_iter().flatten().flatten();
        files
            .filter(|it| start_of(&it.path()).is_some())
            .map(|it| it.file_name().to_string_lossy().into_owned())
            .collect()
    }

    /// Whether any of a station's files has rows with a time.
    pub fn has_times(&self, station: &str) -> bool {
        self.of(station).iter().any(|it| start_of(Path::new(it)) != Some(i64::MAX))
    }

    /// Has the months in these windows be those of the table. Returns how many files that changed.
    pub fn write(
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
        table.each(notes, |record| {
            let (key, reading) = (record.key(), table.reading(record, places));
            if !open
                .as_ref()
                .is_some_and(|((station, month), _)| *station == key.station && month.has(key.at))
            {
                close(open.take()).with_context(|| self.cannot())?;
                let folder = self.folder_of(reading.station);
                let name = reading
                    .time
                    .map_or("undated".to_owned(), |it| civil(it.at).strftime("%Y-%m").to_string());
                let path = folder.join(format!("{name}.parquet"));
                let file = fs::create_dir_all(&folder)
                    .and_then(|()| WholeFile::create(&path))
                    .with_context(|| self.cannot())?;
                open = Some(((key.station, month_of(key.at)), Parquet::new(file, columns, table.query)?));
                written.insert(path);
            }
            open.as_mut().expect("it was just opened").1.write(reading)
        })?;
        close(open).with_context(|| self.cannot())?;
        let mut changed = written.len() as u64;
        for (station, window) in windows.iter().filter(|it| !it.1.times.is_empty()) {
            changed += self.remove(&self.folder_of(station), window.times, &written)?;
        }
        Ok(changed)
    }

    /// Deletes the months of every station but these. Returns how many.
    pub fn keep_only<'a>(&self, stations: impl Iterator<Item = &'a str>) -> Result<u64> {
        let key = |path: &Path| {
            let name = path.file_name().unwrap_or_default().to_string_lossy();
            if self.ignores_case { name.to_lowercase() } else { name.into_owned() }
        };
        let kept = BTreeSet::from_iter(stations.map(|it| key(&self.folder_of(it))));
        let folders = fs::read_dir(&self.folder)?.flatten().map(|it| it.path());
        let gone = folders.filter(|it| !kept.contains(&key(it)) && it.is_dir());
        gone.map(|it| self.remove(&it, Span::ALWAYS, &BTreeSet::new())).sum()
    }

    fn remove(&self, folder: &Path, times: Span, kept: &BTreeSet<PathBuf>) -> Result<u64> {
        let files = match fs::read_dir(folder) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(0),
            files => files.with_context(|| self.cannot())?,
        };
        let mut count = 0;
        for path in files.flatten().map(|it| it.path()) {
            if start_of(&path).is_some_and(|at| times.has(at)) && !kept.contains(&path) {
                fs::remove_file(&path)
                    .or_else(|it| if it.kind() == ErrorKind::NotFound { Ok(()) } else { Err(it) })
                    .with_context(|| self.cannot())?;
                count += 1;
            }
        }
        Ok(count)
    }

    fn cannot(&self) -> String {
        format!("cannot write in {}", self.folder.display())
    }
}

pub fn month_of(at: i64) -> Span {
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
