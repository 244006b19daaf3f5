//! The two kinds of name. They are often spelt alike, and differ once a gateway has been replaced.
//!
//! Only a [`StationName`] can make or take apart the name of a file, and neither converts to the other.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::Text;

/// What an operator calls one machine. It says nothing of where that machine's files are.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct MachineName(Text);

/// The folder that a machine's files are in. A gateway that replaces another has the other's.
///
/// ```
/// # use blindmesh_roster::StationName;
/// let station = StationName::from_stored("weir".to_owned());
/// assert_eq!(station.full_name("level.csv"), "weir/level.csv");
/// assert_eq!(station.own_name("weir/level.csv"), Some("level.csv"));
/// assert_eq!(station.own_name("weir-2/level.csv"), None);
/// ```
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct StationName(String);

/// Where a machine's objects are filed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Station {
    /// What their names start with, before the first slash.
    pub name: StationName,
    /// How many gateways wrote there before this one. A later one's objects are the later versions.
    pub place: u32,
}

impl MachineName {
    pub(crate) fn new(name: Text) -> Self {
        Self(name)
    }

    /// The name as text.
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl StationName {
    /// A name that the roster gave earlier, and that was kept as text.
    pub fn from_stored(name: String) -> Self {
        Self(name)
    }

    /// The name as text.
    pub fn as_str(&self) -> &str {
        &self.0
    }

    /// What every name in this station starts with: its own, and a slash.
    pub fn prefix(&self) -> String {
        self.full_name("")
    }

    /// The name by which readers know a file that was saved here as `own_name`.
    pub fn full_name(&self, own_name: &str) -> String {
        [&self.0, "/", own_name].concat()
    }

    /// The name that a file was saved as, if `full_name` is in this station.
    pub fn own_name<'a>(&self, full_name: &'a str) -> Option<&'a str> {
        full_name.strip_prefix(&self.0)?.strip_prefix('/')
    }

    /// Whether this station could have names that start with `prefix`.
    pub fn may_hold(&self, prefix: &str) -> bool {
        self.0.starts_with(prefix) || self.own_name(prefix).is_some()
    }
}

impl fmt::Display for MachineName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&self.0)
    }
}

impl fmt::Display for StationName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&self.0)
    }
}

impl PartialEq<&str> for MachineName {
    fn eq(&self, other: &&str) -> bool {
        self.0 == *other
    }
}
