//! Settings that choose objects by their names.

use std::str::FromStr;

use blindmesh_seal::{Priority, name_before_aside};

use crate::Glob;

/// Matches names, without their station. One with no slash matches the last part of a name, in any folder.
#[derive(Clone, Debug)]
pub struct Pattern {
    /// In lower case, since a FAT card may give a name in either.
    glob: Glob,
    has_slash: bool,
}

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
        if text.contains('\\') {
            return Err("folders are parted by /, on Windows too. To match a * itself, write [*]".into());
        }
        if is_a_list(text) || text.trim() != text {
            return Err("give the setting once for each pattern, or in config.toml as a list, with no space around any. [,] matches a comma".into());
        }
        let glob = Glob::new(&text.to_lowercase()).map_err(|error| error.to_string())?;
        Ok(Self { glob, has_slash: text.contains('/') })
    }
}

/// Whether it has a comma that is in no braces or brackets.
fn is_a_list(text: &str) -> bool {
    let mut depth = 0_usize;
    text.chars().any(|letter| {
        match letter {
            '{' | '[' => depth += 1,
            '}' | ']' => depth = depth.saturating_sub(1),
            _ => {}
        }
        letter == ',' && depth == 0
    })
}

impl Pattern {
    /// Whether it matches this name, or that of a folder which it is in.
    pub fn covers(&self, name: &str) -> bool {
        name.match_indices('/').map(|(at, _)| &name[..at]).chain([name]).any(|name| self.matches(name))
    }

    /// Case does not matter.
    pub fn matches(&self, name: &str) -> bool {
        let name = name.to_lowercase();
        // Each of a choice such as `{*.mp4,camera/*}` must match as it would alone.
        self.glob.is_match(name.rsplit('/').next().unwrap_or(&name))
            || self.has_slash && self.glob.is_match(&name)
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
    fn a_setting_takes_the_patterns_that_a_listing_does_and_refuses_what_could_only_match_nothing() {
        let pattern: Pattern = "{*.{MP4,avi},camera/*}".parse().unwrap();
        let names = ["2027/flood.mp4", "flood.AVI", "camera/1.jpg", "old/camera/1.jpg", "level.csv"];
        assert_eq!(names.map(|name| pattern.covers(name)), [true, true, true, false, false]);
        assert!("Вода/*.JPG".parse::<Pattern>().unwrap().matches("ВОДА/1.jpg"));
        assert!("a[,]b".parse::<Pattern>().unwrap().matches("a,b"));
        for bad in ["*.mp4, *.avi", "*.mp4,*.avi", "camera\\*.mp4", " *.mp4", "*.{mp4"] {
            assert!(bad.parse::<Pattern>().is_err(), "{bad}");
        }
    }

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
