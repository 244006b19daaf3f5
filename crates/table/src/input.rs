//! What a table is made from.

use std::collections::{BTreeSet, HashMap};
use std::ops::Range;

use anyhow::Result;
use rangemap::RangeSet;
use serde::{Deserialize, Serialize};

/// The files that a pattern has, at one moment.
#[derive(Clone, Default, PartialEq)]
pub struct Listing {
    /// Where two have one row, it is said to be the first's.
    pub files: Vec<LoggerFile>,
    /// The stations that have sent something while they had earlier things still to send.
    pub backlogged: BTreeSet<String>,
    /// Those of which something is lost for good.
    pub with_losses: BTreeSet<String>,
    /// Those that could not be listed whole. A file that is absent, or shorter than it was, says nothing of them.
    pub unsure: BTreeSet<String>,
    /// Whether files are left out that have no row of the query's period.
    pub is_of_a_period: bool,
}

/// A file that has no row of the period is needed for its header. Nothing has been written.
#[derive(Debug, thiserror::Error)]
#[error("a file that is outside the period has the header of one that is inside")]
pub struct NeedsEveryFile;

/// One file, as its logger wrote it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct LoggerFile {
    /// The full name, which begins with the station's.
    pub name: String,
    /// Which file it is, and how far it has grown.
    pub version: Version,
    /// When it was last written.
    pub time_ns: u64,
    /// What has not arrived.
    pub gaps: Vec<Gap>,
    /// What is retracted.
    pub cuts: Vec<Range<u64>>,
    /// Whether it is here only so that the rows of its cuts are left out of the others.
    pub is_retracted: bool,
    /// If so, the keys or the names of the files that are no copies of it, whatever rows they have.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    pub spares: BTreeSet<String>,
    /// And what an admin settles, so that it spares all.
    #[serde(skip_serializing_if = "String::is_empty")]
    pub settled_by: String,
    /// The key of the file that had its name before it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub follows: Option<String>,
    /// In order, whole lines that a librarian has found to be rows of other times than the query's, and how many they are.
    pub outside: Vec<(Range<u64>, u64)>,
}

/// One file at one length.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Version {
    /// It stays the same while the file grows.
    pub key: String,
    /// Stands for all its bytes.
    pub fingerprint: String,
    /// That counts its gaps and its cuts.
    pub size: u64,
}

/// Bytes that have not arrived.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Gap {
    /// Where they lie.
    pub bytes: Range<u64>,
    /// Whether the bytes after them begin with the rest of a line.
    pub ends_in_a_line: bool,
}

impl Listing {
    /// Whether a station's gaps may yet fill.
    pub(crate) fn awaits(&self, station: &str) -> bool {
        !self.with_losses.contains(station)
            || self.backlogged.contains(station)
            || self.unsure.contains(station)
    }
}

/// One step of reading several files.
pub enum Piece<'a> {
    /// More of the present file.
    Bytes(&'a [u8]),
    /// That was all of it, or all that could be had, for this reason.
    End(Result<(), String>),
}

/// Where the bytes of a [`Listing`] are. A file is known by its place in that.
pub trait Mesh {
    /// Whether each of these files begins with all of an earlier version or, if that is longer, is its start. False if
    /// that cannot be told.
    fn go_on_from(&mut self, asked: &[(usize, Version)]) -> Result<Vec<bool>>;

    /// Hands over these ranges of these files in order, with an end after each file.
    fn read(&mut self, wanted: &[(usize, Vec<Range<u64>>)], take: &mut dyn FnMut(Piece)) -> Result<()>;
}

impl LoggerFile {
    pub(crate) fn station(&self) -> &str {
        self.name.split_once('/').map_or("", |it| it.0)
    }

    pub(crate) fn own_name(&self) -> &str {
        self.name.split_once('/').map_or(&self.name, |it| it.1)
    }

    /// Those of the lines [outside](Self::outside) the period that are passed over, if its index ends at this offset.
    pub(crate) fn passed_over(&self, from: u64) -> &[(Range<u64>, u64)] {
        &self.outside[self.outside.partition_point(|it| it.0.start < from)..]
    }

    /// The bytes whose rows count: those that are shown or, if it [is retracted](Self::is_retracted), those that are not.
    pub(crate) fn counted(&self) -> RangeSet<u64> {
        let (cuts, mut counted) = (set_of(self.cuts.iter().cloned()), set_of(Some(0..self.version.size)));
        if self.is_retracted {
            return cuts;
        }
        cuts.into_iter()
            .chain(set_of(self.gaps.iter().map(|it| it.bytes.clone())))
            .for_each(|it| counted.remove(it));
        counted
    }
}

pub(crate) fn set_of(ranges: impl IntoIterator<Item = Range<u64>>) -> RangeSet<u64> {
    ranges.into_iter().filter(|it| !it.is_empty()).collect()
}

/// For each file, the places of those among some earlier versions that it begins with, the longest last. Only those count
/// for which `fits` holds, by the file's place and the version's.
pub(crate) fn earlier_versions(
    files: &[LoggerFile],
    earlier: &[&Version],
    fits: impl Fn(usize, usize) -> bool,
    mesh: &mut dyn Mesh,
) -> Result<Vec<Vec<usize>>> {
    let (mut found, mut asked, mut guesses) = (vec![Vec::new(); files.len()], Vec::new(), Vec::new());
    for (place, at) in with_one_key(files, earlier).filter(|it| fits(it.0, it.1)) {
        if *earlier[at] == files[place].version {
            found[place].push(at);
        } else if earlier[at].size <= files[place].version.size {
            asked.push((place, earlier[at].clone()));
            guesses.push(at);
        }
    }
    for (((place, _), at), goes_on) in asked.iter().zip(guesses).zip(mesh.go_on_from(&asked)?) {
        found[*place].extend(goes_on.then_some(at));
    }
    for (file, found) in files.iter().zip(&mut found) {
        found.sort_by_key(|&at| (earlier[at].size, *earlier[at] == file.version));
    }
    Ok(found)
}

/// The places of each file and version that have the same key.
pub(crate) fn with_one_key<'a>(
    files: &'a [LoggerFile],
    versions: &[&'a Version],
) -> impl Iterator<Item = (usize, usize)> + use<'a> {
    let mut by_key = HashMap::<_, Vec<_>>::new();
    versions.iter().enumerate().for_each(|(at, &it)| by_key.entry(&it.key).or_default().push(at));
    files.iter().enumerate().flat_map(move |(place, file)| {
        by_key.get(&file.version.key).cloned().into_iter().flatten().map(move |at| (place, at))
    })
}
