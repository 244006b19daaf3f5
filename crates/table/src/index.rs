//! The span of times in each stretch of each file. It is only a cache, and has nothing of a row but its time.

use std::fs;
use std::io::Write;
use std::ops::Range;
use std::path::Path;

use blindmesh_platform::WholeFile;
use serde::{Deserialize, Serialize};

use crate::input::{LoggerFile, Version};
use crate::orders::Orders;
use crate::query::Span;

/// A stretch is ended at the first row after so many bytes.
pub const STRETCH_BYTES: u64 = 32 << 10;
/// The last stretches of a file stay as short as they came, so that its newest rows cost little to read again.
const UNJOINED: usize = 4;
/// The indexes of so many queries are kept. A follower of lines has one for each station.
const KEPT_QUERIES: usize = 1024;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Index {
    pub version: Version,
    /// From the file's start, and one after the other. Each but an open one ends with a row.
    pub stretches: Vec<Stretch>,
    /// Whether the last stretch holds only for this version.
    pub is_open: bool,
    pub orders: Option<Orders>,
    /// Whether any of its times has none.
    pub lacks_a_zone: bool,
    /// That of all its rows, even those beyond its stretches.
    pub times: Span,
    /// Whether its last rows have a header. `None` while it has neither.
    pub has_header: Option<bool>,
    /// Whether any has none.
    pub has_bare_rows: bool,
    /// Those of its file. What is cut out has no say in the order of its dates.
    pub is_retracted: bool,
    pub cuts: Vec<Range<u64>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Stretch {
    pub end: u64,
    /// The number of the line after it.
    pub next_line: u64,
    /// That of its rows.
    pub times: Span,
    /// The times at which it has anything to say, with those of the lines that are no rows.
    pub reach: Span,
    /// How many of its rows are later than all before them in it.
    pub rising_rows: u64,
    /// The time of the file's last dated row so far.
    pub last: Span,
    /// Whether the lines after it could be misread without it.
    pub has_header: bool,
}

impl Stretch {
    pub fn after(last: Span) -> Self {
        Self {
            end: 0,
            next_line: 1,
            times: Span::NEVER,
            reach: Span::NEVER,
            rising_rows: 0,
            last,
            has_header: false,
        }
    }
}

impl Index {
    /// What holds for a file that begins with its version.
    pub fn for_file(mut self, file: &LoggerFile) -> Self {
        if self.is_open && self.version != file.version {
            self.stretches.pop();
            self.is_open = false;
        }
        let cuts = if file.is_retracted { Vec::new() } else { file.cuts.clone() };
        if self.stretches.is_empty()
            || self.cuts != cuts
            || file.gaps.iter().any(|it| it.bytes.start < self.end())
        {
            self = Self::default();
        }
        Self { version: file.version.clone(), is_retracted: file.is_retracted, cuts, ..self }
    }

    /// Whether more bytes cannot change how its first lines are read.
    #[cfg(feature = "arrow")]
    pub fn has_a_sure_start(&self) -> bool {
        self.stretches.len() > usize::from(self.is_open)
    }

    pub fn end(&self) -> u64 {
        self.stretches.last().map_or(0, |it| it.end)
    }

    /// Each stretch, with where it starts.
    pub fn placed(&self) -> impl Iterator<Item = (u64, &Stretch)> {
        [0].into_iter().chain(self.stretches.iter().map(|it| it.end)).zip(&self.stretches)
    }

    /// A time in a period from which on it has so many rows.
    pub fn start_of_last(&self, count: usize, period: Span) -> Option<i64> {
        let (mut rows, mut start) = (0, i64::MAX);
        let mut stretches =
            self.stretches.iter().rev().filter(|it| !it.times.is_empty() && it.times.1 <= period.1);
        let has_enough = stretches.any(|it| {
            (rows, start) = (rows + it.rising_rows, start.min(it.times.0));
            rows >= count as u64
        });
        Some(start).filter(|&it| has_enough && period.0 < it)
    }

    pub fn join_short_stretches(&mut self) {
        let last = self.stretches.split_off(self.stretches.len().saturating_sub(UNJOINED));
        let mut start = 0;
        self.stretches.dedup_by(|next, joined| {
            if next.has_header || joined.has_header || next.end - start > STRETCH_BYTES {
                start = joined.end;
                return false;
            }
            let is_later = joined.times.1 < next.times.0;
            joined.rising_rows += if is_later { next.rising_rows } else { 0 };
            joined.times.widen(next.times);
            joined.reach.widen(next.reach);
            (joined.end, joined.next_line, joined.last) = (next.end, next.next_line, next.last);
            true
        });
        self.stretches.extend(last);
        self.stretches.shrink_to_fit();
    }
}

/// None, if the file is missing or damaged.
pub fn load(path: &Path) -> Vec<Index> {
    let bytes = fs::read(path).unwrap_or_default();
    let checked = bytes.split_first_chunk().filter(|(hash, json)| blake3::hash(json) == **hash);
    checked.and_then(|(_, json)| serde_json::from_slice(json).ok()).unwrap_or_default()
}

pub fn save(path: &Path, indexes: &[Index]) -> std::io::Result<()> {
    let (folder, json) = (path.parent().unwrap_or(path), serde_json::to_vec(indexes)?);
    fs::create_dir_all(folder)?;
    let mut file = WholeFile::create(path)?;
    file.write_all(blake3::hash(&json).as_bytes())?;
    file.write_all(&json)?;
    file.commit()?;
    let dated = |it: fs::DirEntry| Some((it.metadata().ok()?.modified().ok()?, it.path()));
    let mut kept = Vec::from_iter(fs::read_dir(folder)?.flatten().filter_map(dated));
    kept.sort();
    kept.iter().rev().skip(KEPT_QUERIES).try_for_each(|(_, path)| fs::remove_file(path))
}
