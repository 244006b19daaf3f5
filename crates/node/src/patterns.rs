//! Settings that choose objects by their names.

use std::str::FromStr;

use blindmesh_seal::{Priority, name_before_aside};

use crate::Glob;

/// Matches names, without their station. One with no slash matches the last part of a name, in any folder.
#[derive(Clone, Debug)]
pub struct Pattern {
    /// Each of a list, and then the whole text. With each is whether it has a slash.
    choices: Vec<(Glob, bool)>,
    /// Whether it is taken for a list, though its commas may be letters of a name, as in `level*, copy*`.
    may_be_one: bool,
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
        let mut texts = split_list(text);
        let may_be_one = texts.windows(2).any(|it| {
            it[0].ends_with(['*', '?']) || !it[1].trim().is_empty() && !it[1].trim().starts_with('*')
        });
        if texts.len() > 1 {
            texts.push(text);
        }
        Ok(Self { choices: texts.into_iter().map(choice_of).collect::<Result<_, _>>()?, may_be_one })
    }
}

/// A backslash parts folders, as on Windows. It is in lower case, since a FAT card may give a name in either.
fn choice_of(text: &str) -> Result<(Glob, bool), String> {
    let typed = text.replace('\\', "/").to_lowercase();
    let tidy = typed.trim().trim_start_matches("./").trim_matches('/');
    let text = if is_only_stars(tidy) { &typed } else { tidy };
    Ok((Glob::new(text).map_err(|error| error.to_string())?, text.contains('/')))
}

/// No tidying may leave such a pattern, which matches every name.
fn is_only_stars(text: &str) -> bool {
    !text.is_empty() && text.chars().all(|it| it == '*')
}

/// The patterns of a list such as `*.mp4, *.avi`. In `level,2027.csv` the comma is only a letter.
fn split_list(text: &str) -> Vec<&str> {
    let mut depth = 0_usize;
    let parts = Vec::from_iter(text.split(|letter| {
        match letter {
            '{' | '[' => depth += 1,
            '}' | ']' => depth = depth.saturating_sub(1),
            _ => {}
        }
        letter == ',' && depth == 0
    }));
    let is_a_list = parts[1..].iter().all(|it| it.starts_with(' ') || it.contains('*'));
    // Nobody lists other patterns beside one that matches every name.
    let names_nothing = |part: &&str| part.contains('*') && part.chars().all(|it| "*?./\\ ".contains(it));
    if is_a_list && !parts.iter().any(names_nothing) { parts } else { vec![text] }
}

impl Pattern {
    /// Whether it matches this name, or that of a folder which it is in.
    pub fn covers(&self, name: &str) -> bool {
        name.match_indices('/').map(|(at, _)| &name[..at]).chain([name]).any(|name| self.matches(name))
    }

    /// Whether it covers this name only as a list, and may not have been meant as one.
    pub fn may_not_mean(&self, name: &str) -> bool {
        let as_one = || Self { choices: Vec::from_iter(self.choices.last().cloned()), may_be_one: false };
        self.may_be_one && !as_one().covers(name)
    }

    /// Case does not matter.
    pub fn matches(&self, name: &str) -> bool {
        let name = name.to_lowercase();
        // Each of a choice such as `{*.mp4,camera/*}` must match as it would alone.
        let own_name = name.rsplit('/').next().unwrap_or(&name);
        self.choices
            .iter()
            .any(|(glob, has_slash)| glob.is_match(own_name) || *has_slash && glob.is_match(&name))
    }

    /// Whether it was given as several, with commas between them.
    pub(crate) fn is_a_list(&self) -> bool {
        self.choices.len() > 1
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
    fn a_setting_takes_the_patterns_that_a_listing_does_and_those_that_people_type() {
        let pattern: Pattern = "{*.{MP4,avi},camera/*}".parse().unwrap();
        let names = ["2027/flood.mp4", "flood.AVI", "camera/1.jpg", "old/camera/1.jpg", "level.csv"];
        assert_eq!(names.map(|name| pattern.covers(name)), [true, true, true, false, false]);
        assert!("Вода/*.JPG".parse::<Pattern>().unwrap().matches("ВОДА/1.jpg"));
        assert!("a[,]b".parse::<Pattern>().unwrap().matches("a,b"));
        for text in ["*.avi, *.mp4", "*.avi,*.mp4", "camera\\*.mp4", " *.mp4", "videos, camera"] {
            let pattern: Pattern = text.parse().unwrap();
            assert!(pattern.covers("camera/1.mp4") && !pattern.covers("level.csv"), "{text}");
        }
        let pattern: Pattern = "a,b.csv".parse().unwrap();
        assert!(pattern.matches("a,b.csv") && !pattern.matches("b.csv"));
        assert!("*.{mp4".parse::<Pattern>().is_err());
    }

    #[test]
    fn tidying_neither_refuses_a_pattern_nor_makes_it_match_everything() {
        for text in ["camera\\", ".\\camera\\*.mp4", "\\camera", "*.mp4, *.avi, ", "camera/, *.avi"] {
            let pattern: Pattern = text.parse().unwrap();
            assert!(pattern.covers("camera/1.mp4") && !pattern.covers("level.csv"), "{text}");
        }
        for (text, name) in [
            ("*, copy*", "a, copy"),
            ("**/*, copy*", "a/b, copy"),
            ("*.*, copy*", "a.b, copy"),
            ("*,*", "a,b"),
            ("* ", "a "),
            (" *", " a"),
        ] {
            let pattern: Pattern = text.parse().unwrap();
            assert!(pattern.covers(name) && !pattern.covers("level.csv"), "{text}");
        }
        assert!(!" ".parse::<Pattern>().unwrap().covers("level.csv"));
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
