//! What the settings say of a file, by its name.

use std::str::FromStr;

use glob::MatchOptions;

/// Matches names in the watched folder. One with no slash matches the last part of a name, in any folder.
#[derive(Clone, Debug)]
pub struct Pattern(glob::Pattern);

/// The patterns of each setting.
#[derive(Clone, Debug, Default)]
pub struct Policy {
    /// Files that stay listed when another takes their name.
    pub logs: Vec<Pattern>,
    /// Files that become earlier versions. A name that is among the `logs` too is a log.
    pub overwritten: Vec<Pattern>,
    /// Files, and whole folders, that are neither saved nor deleted.
    pub ignored: Vec<Pattern>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Log,
    Overwritten,
}

impl FromStr for Pattern {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        if text.is_empty() || text.starts_with('/') || text.starts_with("./") || text.ends_with('/') {
            return Err("expected names inside the watched folder, such as *.csv or camera/**/*.jpg".into());
        }
        glob::Pattern::new(text).map(Self).map_err(|error| error.to_string())
    }
}

impl Pattern {
    fn matches(&self, name: &str) -> bool {
        let name = if self.0.as_str().contains('/') { name } else { name.rsplit('/').next().unwrap_or(name) };
        // A FAT card may give a name in either case.
        let options =
            MatchOptions { case_sensitive: false, require_literal_separator: true, ..MatchOptions::new() };
        self.0.matches_with(name, options)
    }
}

impl Policy {
    /// Whether this name is ignored, or that of a folder which it is in.
    pub(super) fn ignores(&self, name: &str) -> bool {
        let names = || name.match_indices('/').map(|(at, _)| &name[..at]).chain([name]);
        self.ignored.iter().any(|pattern| names().any(|name| pattern.matches(name)))
    }

    pub(super) fn kind_of(&self, name: &str) -> Option<Kind> {
        let kinds = [(&self.logs, Kind::Log), (&self.overwritten, Kind::Overwritten)];
        kinds
            .into_iter()
            .find(|(patterns, _)| patterns.iter().any(|it| it.matches(name)))
            .map(|(_, kind)| kind)
    }
}
