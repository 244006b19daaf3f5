//! Which bytes of one file a query needs, and what the rows in each of them are to it.

use std::ops::Range;

use rangemap::RangeSet;

use crate::index::Index;
use crate::input::{LoggerFile, set_of};
use crate::query::Span;

/// What the lines that touch some bytes are to a query. A line that spans two kinds is the later of them here.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Role {
    /// A follower has had them.
    Old,
    New,
    /// They are read only for a header that they may have.
    Hidden,
    /// Their rows are to be left out of other files.
    Retracted,
}

/// What is wanted of one station.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Window {
    pub times: Span,
    /// Whether it is for a follower, which wants every new line whatever its time, and old rows only to compare with those.
    pub follows: bool,
}

pub struct Plan {
    /// In order. They leave out the file's gaps, and the stretches that cannot matter.
    pub steps: Vec<(Range<u64>, Role)>,
}

impl Plan {
    /// `old` are the bytes that a follower has had.
    pub fn new(file: &LoggerFile, index: &Index, window: Window, old: &RangeSet<u64>) -> Self {
        let counted = file.counted();
        let mut new = if file.is_retracted { RangeSet::new() } else { counted.clone() };
        old.iter().for_each(|it| new.remove(it.clone()));
        let mut wanted = set_of(Some(index.end()..file.version.size));
        for (start, stretch) in index.placed().filter(|(start, it)| counted.overlaps(&(*start..it.end))) {
            let bytes = start..stretch.end;
            let has_news = window.follows && new.overlaps(&bytes);
            if has_news || window.times.meets(if window.follows { stretch.times } else { stretch.reach }) {
                wanted.insert(bytes);
            }
        }
        let last_wanted = wanted.last().map_or(0, |it| it.start);
        let headers = index.placed().filter(|(start, it)| it.has_header && *start < last_wanted);
        wanted.extend(headers.map(|(start, it)| start..it.end));
        file.passed_over(index.end()).iter().for_each(|it| wanted.remove(it.0.clone()));
        for gap in set_of(file.gaps.iter().map(|it| it.bytes.clone())) {
            // Without its start, nothing names a file's columns.
            wanted.remove(if gap.start == 0 { 0..u64::MAX } else { gap });
        }
        let mut roles = rangemap::RangeMap::from_iter([(0..u64::MAX, Role::Hidden)]);
        roles.extend(
            counted.into_iter().map(|it| (it, if file.is_retracted { Role::Retracted } else { Role::Old })),
        );
        roles.extend(new.into_iter().map(|it| (it, Role::New)));
        let steps_of = |bytes: Range<u64>| {
            let clipped =
                |(it, role): (&Range<u64>, &Role)| (it.start.max(bytes.start)..it.end.min(bytes.end), *role);
            Vec::from_iter(roles.overlapping(&bytes).map(clipped))
        };
        Self { steps: wanted.into_iter().flat_map(steps_of).collect() }
    }

    /// One that reads all of a file's headers, and takes no row.
    pub fn of_headers(file: &LoggerFile, index: &Index) -> Self {
        let headers = index.placed().filter(|it| it.1.has_header).map(|(start, it)| start..it.end);
        let mut wanted = set_of(headers.chain(Some(index.end()..file.version.size)));
        file.gaps.iter().filter(|it| !it.bytes.is_empty()).for_each(|it| wanted.remove(it.bytes.clone()));
        Self { steps: wanted.into_iter().map(|it| (it, Role::Hidden)).collect() }
    }

    pub fn ranges(&self) -> Vec<Range<u64>> {
        set_of(self.steps.iter().map(|it| it.0.clone())).into_iter().collect()
    }
}
