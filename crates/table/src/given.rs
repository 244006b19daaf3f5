//! The last rows that a follower was given of each station.
//!
//! A follower knows old rows by reading them again. It cannot once they are suspect, and that is just when a stolen
//! gateway's replacement saves the same log.

use std::collections::{BTreeMap, HashMap};
use std::hash::{DefaultHasher, Hash, Hasher};

use blindmesh_rows::Value;

use crate::record::{Record, split_value};
use crate::table::Table;

/// That is six weeks of a row each quarter of an hour, and about 60 MB for 420 stations.
const ROWS: usize = 4096;

/// For each station, how often each row was given, by its time and its [key](key_of).
#[derive(Clone, Default)]
pub struct Given(HashMap<String, BTreeMap<(i64, u64), u32>>);

impl Given {
    /// Whether any row of this record's station and time was.
    pub fn has_time_of(&self, table: &Table, record: Record) -> bool {
        let (rows, at) = (self.0.get(table.files[record.file()].station()), record.key().at);
        rows.is_some_and(|it| it.range((at, 0)..=(at, u64::MAX)).next().is_some())
    }

    pub fn count_of(&self, table: &Table, record: Record) -> u32 {
        let rows = self.0.get(table.files[record.file()].station());
        rows.and_then(|it| it.get(&(record.key().at, key_of(table, record)))).copied().unwrap_or(0)
    }

    pub fn add(&mut self, table: &Table, record: Record) {
        self.add_count(table.files[record.file()].station(), (record.key().at, key_of(table, record)), 1);
    }

    pub fn extend(&mut self, other: Self) {
        for (station, rows) in other.0 {
            rows.into_iter().for_each(|(row, count)| self.add_count(&station, row, count));
        }
    }

    fn add_count(&mut self, station: &str, row: (i64, u64), count: u32) {
        let rows = match self.0.get_mut(station) {
            Some(rows) => rows,
            None => self.0.entry(station.to_owned()).or_default(),
        };
        *rows.entry(row).or_default() += count;
        if rows.len() > ROWS {
            rows.pop_first();
        }
    }
}

/// Stands for a row's instrument, and its values by the names that they were given under, even if those are another file's.
fn key_of(table: &Table, record: Record) -> u64 {
    let (layout, mut rest) = (&table.source_of(record).layout, record.values());
    let hash = |name: &str, value: &[u8]| {
        let mut hasher = DefaultHasher::new();
        (name, value).hash(&mut hasher);
        hasher.finish()
    };
    let values = layout.columns.iter().map(|column| {
        let (value, later) = split_value(rest);
        let bytes = std::mem::replace(&mut rest, later);
        if value == Value::Empty { 0 } else { hash(&column.name, &bytes[..bytes.len() - later.len()]) }
    });
    values.fold(hash(&layout.instrument, &[]), u64::wrapping_add)
}
