//! Which stations a guest may read, and until when.

use std::collections::BTreeSet;

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::Error;
use crate::limits::MAX_PATTERN_BYTES;

const WILDCARDS: [char; 3] = ['*', '?', '['];

/// An admin's word on what one guest may read.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Encode, Decode, Serialize, Deserialize)]
pub struct Invitation {
    /// Patterns of stations' names, with commas between them.
    #[n(0)]
    pub stations: String,
    /// When it ends, in seconds since 1970. Each machine judges that by its own clock.
    #[n(1)]
    pub until_s: Option<u64>,
}

impl Invitation {
    /// Each of its patterns.
    pub fn patterns(&self) -> impl Iterator<Item = &str> {
        self.stations.split(',')
    }

    /// Whether any of its patterns matches a station's whole name.
    pub fn names(&self, station: &str) -> bool {
        self.patterns().any(|pattern| names(pattern, station))
    }

    /// Whether it has run out, by a clock that gives these seconds since 1970.
    pub fn is_over(&self, now_s: u64) -> bool {
        self.until_s.is_some_and(|until_s| until_s <= now_s)
    }

    /// What all of these allow, if anything. Where their patterns differ, it names each of the `stations` that all match.
    pub(crate) fn common_to<'a>(
        all: &BTreeSet<&Self>,
        stations: impl FnOnce() -> &'a BTreeSet<String>,
    ) -> Option<Self> {
        let first = &all.first()?.stations;
        let stations = if all.iter().all(|it| it.stations == *first) {
            first.clone()
        } else {
            let names = stations().iter().map(String::as_str);
            Vec::from_iter(names.filter(|name| all.iter().all(|it| it.names(name)))).join(",")
        };
        (!stations.is_empty())
            .then(|| Self { stations, until_s: all.iter().filter_map(|it| it.until_s).min() })
    }

    /// Whether each pattern is one.
    pub fn check(&self) -> Result<(), Error> {
        self.check_shape()?;
        self.check_each(|pattern| glob::Pattern::new(pattern).is_ok())
    }

    fn check_each(&self, is_good: impl Fn(&str) -> bool) -> Result<(), Error> {
        self.patterns().find(|it| !is_good(it)).map_or(Ok(()), |it| Err(Error::BadPattern(it.to_owned())))
    }

    /// Whether a record may have it. That must not depend on a library's grammar, so a broken pattern only matches nothing.
    pub(crate) fn check_shape(&self) -> Result<(), Error> {
        if self.stations.len() > MAX_PATTERN_BYTES {
            return Err(Error::TooManyPatterns);
        }
        let is_allowed = |letter: char| letter.is_ascii_alphanumeric() || "._-~*?[]!".contains(letter);
        self.check_each(|pattern| !pattern.is_empty() && pattern.chars().all(is_allowed))
    }
}

/// A station that lost a name has some digits of an id after it, and those must not make it match by chance.
fn names(pattern: &str, station: &str) -> bool {
    match station.split_once('~') {
        Some((name, _)) if !pattern.contains('~') => matches(pattern, name) && matches(pattern, station),
        _ => matches(pattern, station),
    }
}

/// Most names are told apart by how they start, which spares compiling the pattern.
fn matches(pattern: &str, name: &str) -> bool {
    match pattern.split_once(WILDCARDS) {
        None => pattern == name,
        Some((start, _)) => {
            name.starts_with(start) && glob::Pattern::new(pattern).is_ok_and(|it| it.matches(name))
        }
    }
}
