//! What a table is made from.

use std::collections::{BTreeSet, HashMap};
use std::ops::Range;

use anyhow::Result;
use rangemap::RangeSet;
use serde::{Deserialize, Serialize};

/// The files that a pattern has, at one moment.
#[derive(Clone, Default)]
pub struct Listing {
    /// Where two have one row, it is said to be the first's.
    pub files: Vec<LoggerFile>,
    /// The stations that have sent something while they had earlier things still to send.
    pub backlogged: BTreeSet<String>,
    /// Those of which something is lost for good.
    pub with_losses: BTreeSet<String>,
}

/// One file, as its logger wrote it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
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
    /// In order, whole lines that a librarian has found to be rows of other times than the query's, and how many they are.
    pub outside: Vec<(Range<u64>, u64)>,
}

/// One file at one length.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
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

/// One step of reading several files.
pub enum Piece<'a> {
    /// More of the present file.
    Bytes(&'a [u8]),
    /// That was all of it, or all that could be had, for this reason.
    End(Result<(), String>),
}

/// Where the bytes of a [`Listing`] are. A file is known by its place in that.
pub trait Mesh {
    /// Whether each of these files begins with all of an earlier version.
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

/// For each file, the place among some earlier versions of the longest that it begins with.
pub(crate) fn earlier_versions(
    files: &[LoggerFile],
    earlier: &[&Version],
    mesh: &mut dyn Mesh,
) -> Result<Vec<Option<usize>>> {
    let mut by_key = HashMap::<_, Vec<_>>::new();
    earlier.iter().enumerate().for_each(|(at, it)| by_key.entry(&it.key).or_default().push(at));
    let (mut found, mut asked, mut guesses) = (Vec::new(), Vec::new(), Vec::new());
    for (place, LoggerFile { version, .. }) in files.iter().enumerate() {
        let candidates = by_key.get(&version.key).into_iter().flatten().copied();
        let same = candidates.clone().find(|&at| earlier[at] == version);
        for at in candidates.filter(|&at| same.is_none() && earlier[at].size <= version.size) {
            asked.push((place, earlier[at].clone()));
            guesses.push(at);
        }
        found.push(same);
    }
    for (((place, version), at), goes_on) in asked.iter().zip(guesses).zip(mesh.go_on_from(&asked)?) {
        if goes_on && found[*place].is_none_or(|known| earlier[known].size < version.size) {
            found[*place] = Some(at);
        }
    }
    Ok(found)
}
