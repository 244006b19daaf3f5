//! Settings that choose objects by their names.

use std::str::FromStr;

use blindmesh_seal::{Priority, name_before_aside};
use glob::MatchOptions;

/// Matches names, without their station. One with no slash matches the last part of a name, in any folder.
#[derive(Clone, Debug)]
pub struct Pattern(glob::Pattern);

/// The patterns that are given a priority.
#[derive(Clone, Debug, Default)]
pub struct Priorities(Vec<(Priority, Pattern)>);

impl FromStr for Pattern {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        if text.is_empty() || text.starts_with('/') || text.starts_with("./") || text.ends_with('/') {
            return Err(
                "expected names as they are saved, without their station, such as *.csv or camera/**/*.jpg"
                    .into(),
            );
        }
        glob::Pattern::new(text).map(Self).map_err(|error| error.to_string())
    }
}

impl Pattern {
    /// Whether it matches this name, or that of a folder which it is in.
    pub fn covers(&self, name: &str) -> bool {
        name.match_indices('/').map(|(at, _)| &name[..at]).chain([name]).any(|name| self.matches(name))
    }

    /// Case does not matter.
    pub fn matches(&self, name: &str) -> bool {
        let name = if self.0.as_str().contains('/') { name } else { name.rsplit('/').next().unwrap_or(name) };
        // A FAT card may give a name in either case.
        let options =
            MatchOptions { case_sensitive: false, require_literal_separator: true, ..MatchOptions::new() };
        self.0.matches_with(name, options)
    }
}

impl FromIterator<(Priority, Pattern)> for Priorities {
    fn from_iter<I: IntoIterator<Item = (Priority, Pattern)>>(patterns: I) -> Self {
        Self(patterns.into_iter().collect())
    }
}

impl Priorities {
    /// Whether any pattern holds names back.
    pub(crate) fn hold_any_back(&self) -> bool {
        self.0.iter().any(|&(priority, _)| priority == Priority::HeldBack)
    }

    pub(crate) fn patterns_of(&self, priority: Priority) -> impl Iterator<Item = &Pattern> {
        self.0.iter().filter(move |it| it.0 == priority).map(|it| &it.1)
    }

    /// That of the most urgent pattern which matches this name or a folder that it is in. A file keeps it when it goes aside.
    pub fn priority_of(&self, name: &str) -> Option<Priority> {
        let former = name_before_aside(name);
        let name = former.as_ref().map_or(name, |(name, _)| name);
        self.0.iter().filter(|(_, pattern)| pattern.covers(name)).map(|&(priority, _)| priority).min()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_most_urgent_pattern_gives_a_name_its_priority() {
        let patterns = [(Priority::HeldBack, "camera"), (Priority::High, "latest.jpg")];
        let priorities =
            Priorities::from_iter(patterns.map(|(priority, it)| (priority, it.parse().unwrap())));
        let names = ["camera/2027/1.jpg", "camera/latest.JPG", "latest~00c0ffee00c0ffee.jpg", "camera.csv"];
        let expected = [Some(Priority::HeldBack), Some(Priority::High), Some(Priority::High), None];
        assert_eq!(names.map(|name| priorities.priority_of(name)), expected);
    }
}
