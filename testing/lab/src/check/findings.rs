//! What is known about each promise, and the verdict that follows.

use std::collections::{BTreeMap, HashMap};
use std::fmt;
use std::panic::Location;

use parking_lot::Mutex;
use serde::Serialize;

/// One bug breaks a promise for millions of objects; a few examples from each check say as much.
const EXAMPLES_PER_CHECK: usize = 2;

/// The promises of docs/DESIGN.md.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "lowercase")]
#[allow(missing_docs, reason = "named as in docs/DESIGN.md")]
pub enum Promise {
    Saved,
    Replicated,
    Converges,
    Blind,
    Revoked,
    Authentic,
    Noticed,
}

impl Promise {
    const ALL: [Self; 7] = [
        Self::Saved,
        Self::Replicated,
        Self::Converges,
        Self::Blind,
        Self::Revoked,
        Self::Authentic,
        Self::Noticed,
    ];
}

/// How a promise fared.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Verdict {
    /// The run put it to the test, and it held.
    Held,
    /// Something contradicts it.
    Broken,
    /// Nothing in the run could have broken it.
    Untested,
}

/// The grounds for one verdict.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Evidence {
    /// How many of what were checked.
    pub checked: BTreeMap<String, usize>,
    /// How many violations were found.
    pub violations: usize,
    /// The first few that each check found.
    pub examples: Vec<String>,
    #[serde(skip)]
    found_by: HashMap<&'static Location<'static>, usize>,
}

impl Evidence {
    /// For people: the violations, then what was checked.
    pub fn lines(&self) -> impl Iterator<Item = String> {
        let unshown = self.violations - self.examples.len();
        let examples = self.examples.iter().map(|example| format!("! {example}"));
        let checked = self.checked.iter().map(|(what, count)| format!("{count} {what}"));
        examples.chain((unshown > 0).then(|| format!("! and {unshown} more"))).chain(checked)
    }

    fn verdict(&self) -> Verdict {
        match (self.violations, self.checked.is_empty()) {
            (0, true) => Verdict::Untested,
            (0, false) => Verdict::Held,
            _ => Verdict::Broken,
        }
    }
}

/// The evidence so far. Any thread may add to it.
#[derive(Debug, Default)]
pub struct Findings(Mutex<BTreeMap<Promise, Evidence>>);

impl Findings {
    /// Notes that `count` of something were checked. A promise with no such note is untested.
    pub fn count(&self, promise: Promise, what: &str, count: usize) {
        if count > 0 {
            *self.0.lock().entry(promise).or_default().checked.entry(what.to_owned()).or_default() += count;
        }
    }

    /// Notes a violation.
    #[track_caller]
    pub fn broken(&self, promise: Promise, how: impl fmt::Display) {
        let mut all = self.0.lock();
        let evidence = all.entry(promise).or_default();
        evidence.violations += 1;
        let found = evidence.found_by.entry(Location::caller()).or_default();
        *found += 1;
        if *found <= EXAMPLES_PER_CHECK {
            evidence.examples.push(how.to_string());
        }
    }

    /// The verdict on every promise.
    pub fn verdicts(&self) -> BTreeMap<Promise, Verdict> {
        let all = self.0.lock();
        Promise::ALL
            .map(|promise| (promise, all.get(&promise).map_or(Verdict::Untested, Evidence::verdict)))
            .into()
    }

    /// The grounds for them.
    pub fn evidence(&self) -> BTreeMap<Promise, Evidence> {
        self.0.lock().clone()
    }
}

impl fmt::Display for Promise {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&format!("{self:?}").to_lowercase())
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Held => "held",
            Self::Broken => "BROKEN",
            Self::Untested => "untested",
        })
    }
}
