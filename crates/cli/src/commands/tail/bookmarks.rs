//! Where a follower has got to. That is written down only after the rows before it have left, so a crash can repeat a row,
//! and cannot lose one.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::PathBuf;

use anyhow::{Context as _, Result};
use blindmesh_node::Folder;
use blindmesh_platform::{WholeFile, files};
use serde_json::json;

use super::Place;

pub struct Bookmarks {
    by_station: BTreeMap<String, String>,
    unsaved: BTreeSet<String>,
    /// Their file, and the lock that keeps other followers from it. With none, they are printed.
    home: Option<(PathBuf, File)>,
}

impl Bookmarks {
    /// With no path, each pattern has a file of its own in the node's folder.
    pub fn open(path: Option<PathBuf>, folder: &Folder, pattern: &str, is_afresh: bool) -> Result<Self> {
        let own = || {
            folder
                .path()
                .join(format!("tail-{:.16}.bookmarks", blake3::hash(pattern.as_bytes()).to_hex().as_str()))
        };
        let path = path.unwrap_or_else(own);
        let (text, home) = if path.as_os_str() == "-" {
            (io::read_to_string(io::stdin()), None)
        } else {
            let lock = File::create(path.with_added_extension("lock"))
                .with_context(|| format!("cannot write {}", path.display()))?;
            lock.try_lock().ok().context(
                "another `tail --follow` is using the same bookmarks: give this one its own with --bookmarks",
            )?;
            let text = if path.try_exists()? { fs::read_to_string(&path) } else { Ok(String::new()) };
            (text, Some((path.clone(), lock)))
        };
        let parse = |text: io::Result<String>| -> Result<_> {
            let places =
                serde_json::Deserializer::from_str(&text?).into_iter().collect::<Result<Vec<Place>, _>>()?;
            Ok(places.into_iter().map(|it| (it.station, it.bookmark)).collect())
        };
        let cannot_read = || {
            format!(
                "cannot read the bookmarks in {}. To begin again without them, add --afresh",
                path.display()
            )
        };
        let by_station = if is_afresh { BTreeMap::new() } else { parse(text).with_context(cannot_read)? };
        Ok(Self { by_station, unsaved: BTreeSet::new(), home })
    }

    pub fn places(&self) -> impl Iterator<Item = Place> {
        self.by_station
            .iter()
            .map(|(station, bookmark)| Place { station: station.clone(), bookmark: bookmark.clone() })
    }

    pub fn note(&mut self, Place { station, bookmark }: Place) {
        self.unsaved.insert(station.clone());
        self.by_station.insert(station, bookmark);
    }

    /// Sends the rows on their way, or to their disk if they go to a file, and then saves what has been noted.
    pub fn save_after(&mut self, rows: &mut impl Write) -> Result<()> {
        let unsaved = std::mem::take(&mut self.unsaved);
        for place in self.places().filter(|it| self.home.is_none() && unsaved.contains(&it.station)) {
            writeln!(rows, "{}", json!(place))?;
        }
        rows.flush()?;
        let Some((path, _)) = self.home.as_ref().filter(|_| !unsaved.is_empty()) else { return Ok(()) };
        files::sync_standard_output().context("cannot write the rows to their disk")?;
        let text = String::from_iter(self.places().map(|place| format!("{}\n", json!(place))));
        let saved = WholeFile::create(path)
            .and_then(|mut file| file.write_all(text.as_bytes()).and_then(|()| file.commit_durably()));
        saved.with_context(|| format!("cannot write {}", path.display()))
    }
}
