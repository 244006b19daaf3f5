//! What a pointer says of all the objects under it, so that a read can pass over them.

use std::collections::{BTreeSet, HashMap};

use blindmesh_seal::{Batch, Dot, EraId};
use minicbor::{Decode, Encode};

use super::times::{ALWAYS, Times, hull, meet};
use crate::excerpt::OpenBatch;
use crate::resolve::versions::{EARLIEST_TIME, is_time_doubtful};

/// A station's names mostly fall into a few folders, each in order of date.
const MOST_RANGES: usize = 8;
const MOST_FILES: usize = 256;

/// It may say that there is more than there is, and never less.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[rustfmt::skip]
pub(crate) struct Summary {
    /// Every name lies between the ends of one of these. They are in order, and apart.
    #[n(0)] pub names: Vec<(String, String)>,
    /// The last two bytes of each file's key, unless there are too many.
    #[n(1)] pub files: Option<BTreeSet<u16>>,
    /// The latest time at which anything was written.
    #[n(2)] pub latest_ns: u64,
    /// Whether a time is before 2020, or earlier than the one before it under its name.
    #[n(3)] pub has_wrong_clock: bool,
    #[n(4)] pub last_era: Option<EraId>,
    /// See [`blindmesh_seal::Era::may_be_shifted`].
    #[n(5)] pub may_be_shifted: bool,
    /// Set if one disk saved it all, in one era and under lives.
    #[n(6)] pub line: Option<Line>,
    /// The earliest time at which anything was written, if its librarian noted that.
    #[n(7)] pub earliest_ns: Option<u64>,
    /// No row has a time outside these, if its librarian noted that.
    #[n(8)] pub row_times: Option<Times>,
}

/// What one disk had saved in one era, up to some object.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[rustfmt::skip]
pub(crate) struct Line {
    #[n(0)] pub era: EraId,
    /// The ordinal after that object's.
    #[n(1)] pub end: u64,
    /// That object's, or a later one's.
    #[n(2)] pub dot: Dot,
}

impl Line {
    pub fn up_to(batch: &Batch) -> Option<Self> {
        Self::before(batch).map(|line| Self { end: line.end.saturating_add(batch.count().into()), ..line })
    }

    pub fn before(batch: &Batch) -> Option<Self> {
        let era = batch.era().filter(|_| batch.has_life())?.id;
        Some(Self { era, end: batch.ordinal(), dot: batch.dot() })
    }
}

impl Summary {
    /// Of some chained batches, in order. It has every name and every file, until it is [shortened](Self::shortened).
    pub fn of_batches<'a>(batches: impl Iterator<Item = &'a OpenBatch>) -> Self {
        let mut times = HashMap::new();
        let of_one = |open: &'a OpenBatch| {
            let mut summary = Self {
                names: Vec::new(),
                files: Some(open.objects().filter_map(|it| Some(short(it.label.part?.file))).collect()),
                latest_ns: 0,
                has_wrong_clock: false,
                last_era: open.batch.era().map(|era| era.id),
                may_be_shifted: open.batch.era().is_some_and(|era| era.may_be_shifted()),
                line: Line::up_to(&open.batch),
                earliest_ns: Some(u64::MAX),
                row_times: None,
            };
            for label in open.objects().map(|it| it.label) {
                let time_ns = label.written_ns.unwrap_or(label.time_ns);
                let went_back = times.insert(&label.name, time_ns).is_some_and(|before| time_ns < before);
                summary.has_wrong_clock |= went_back || u128::from(time_ns) < EARLIEST_TIME.as_nanos();
                summary.latest_ns = summary.latest_ns.max(time_ns);
                summary.earliest_ns = summary.earliest_ns.min(Some(time_ns));
                summary.names.push((label.name.clone(), label.name.clone()));
            }
            summary
        };
        Self::of_all(&Vec::from_iter(batches.map(of_one)))
    }

    /// Of some stretches that follow each other.
    pub fn of_all(parts: &[Self]) -> Self {
        let mut names = Vec::from_iter(parts.iter().flat_map(|it| it.names.iter().cloned()));
        names.sort_unstable();
        names.dedup_by(|later, earlier| {
            let overlaps = later.0 <= earlier.1;
            if overlaps && earlier.1 < later.1 {
                earlier.1 = std::mem::take(&mut later.1);
            }
            overlaps
        });
        let files: Option<Vec<_>> = parts.iter().map(|it| it.files.as_ref()).collect();
        let last = parts.last().and_then(|it| it.line);
        Self {
            names,
            files: files.map(|sets| sets.into_iter().flatten().copied().collect()),
            latest_ns: parts.iter().map(|it| it.latest_ns).max().unwrap_or(0),
            earliest_ns: parts.iter().map(|it| it.earliest_ns).min().unwrap_or(Some(u64::MAX)),
            row_times: Some(hull(parts.iter().map(|it| it.row_times.unwrap_or(ALWAYS)))),
            has_wrong_clock: parts.iter().any(|it| it.has_wrong_clock),
            last_era: parts.iter().filter_map(|it| it.last_era).max(),
            may_be_shifted: parts.iter().any(|it| it.may_be_shifted),
            line: last.filter(|last| parts.iter().all(|it| it.line.is_some_and(|line| line.era == last.era))),
        }
    }

    /// Joins the neighbouring ranges whose names begin most alike, until there are few.
    pub fn shortened(mut self) -> Self {
        let shared =
            |one: &str, other: &str| one.bytes().zip(other.bytes()).take_while(|(a, b)| a == b).count();
        let mut starts = Vec::from_iter(1..self.names.len());
        starts.sort_by_key(|&at| shared(&self.names[at - 1].1, &self.names[at].0));
        starts.truncate(MOST_RANGES - 1);
        let mut ranges = Vec::<(String, String)>::new();
        for (at, (first, last)) in self.names.into_iter().enumerate() {
            match ranges.last_mut().filter(|_| !starts.contains(&at)) {
                Some(range) => range.1 = last,
                None => ranges.push((first, last)),
            }
        }
        self.files.take_if(|files| files.len() > MOST_FILES);
        Self { names: ranges, ..self }
    }

    /// Whether it is true of the objects that have the `exact` one.
    pub fn covers(&self, exact: &Self) -> bool {
        let has_range =
            |(first, last): &(String, String)| self.names.iter().any(|it| it.0 <= *first && *last <= it.1);
        let has_files =
            |ours: &BTreeSet<u16>| exact.files.as_ref().is_some_and(|theirs| theirs.is_subset(ours));
        exact.names.iter().all(has_range)
            && self.files.as_ref().is_none_or(has_files)
            && self.latest_ns >= exact.latest_ns
            && self.earliest_ns <= exact.earliest_ns
            && self.row_times.is_none_or(|it| hull([it, exact.row_times.unwrap_or(ALWAYS)]) == it)
            && self.has_wrong_clock >= exact.has_wrong_clock
            && self.last_era >= exact.last_era
            && self.may_be_shifted >= exact.may_be_shifted
            && (self.line.is_none() || self.line == exact.line)
    }

    pub fn has_prefix(&self, prefix: &str) -> bool {
        let has_it = |(first, last): &(String, String)| {
            first.starts_with(prefix) || (&**first..=&**last).contains(&prefix)
        };
        self.names.iter().any(has_it)
    }

    pub fn has_file(&self, file: u64) -> bool {
        self.files.as_ref().is_none_or(|files| files.contains(&short(file)))
    }

    pub fn has_any(&self, names: &BTreeSet<String>, files: &BTreeSet<u64>) -> bool {
        let has_name = |name: &String| self.names.iter().any(|(first, last)| (first..=last).contains(&name));
        names.iter().any(has_name) || files.iter().any(|&file| self.has_file(file))
    }

    /// What was saved under a wrong clock could be of any date.
    pub fn may_be_since(&self, since_ns: u64) -> bool {
        self.has_wrong_clock || since_ns <= self.latest_ns || is_time_doubtful(self.latest_ns)
    }

    pub fn may_have_rows_of(&self, period: Times) -> bool {
        self.row_times.is_none_or(|it| meet(it, period))
    }

    pub fn may_be_before(&self, time_ns: u64) -> bool {
        self.earliest_ns.unwrap_or(0) < time_ns
    }
}

#[expect(clippy::cast_possible_truncation, reason = "two bytes tell most keys apart")]
fn short(file: u64) -> u16 {
    file as u16
}
