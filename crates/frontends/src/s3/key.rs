//! S3's keys, and the names that they are saved under.
//!
//! A name is a safe relative path, so that no reader of names has to guard against one. A key can be almost anything.
//! So the steps that a name cannot have get a suffix, chosen so that names sort as their keys do:
//!
//! | Key | Name |
//! |---|---|
//! | `a/`, `a/.` and `a/..` | The same, and a space. One that ends with spaces already gets one more. |
//! | `a//b`, `a/./b` and `a/../b` | `a/.�/b`, `a/..�/b` and `a/...�/b` |
//! | A tab or a line's end | A space, and `�09`, `�0A` or `�0D`. These alone sort late, so a listing that has one is sorted again. |

use blindmesh_node::StationName;
use s3s::{S3Result, s3_error};

/// It sorts just before a slash.
const INNER_SUFFIX: &str = ".\u{fffd}";
/// The control characters that a listing's XML can carry.
const CONTROLS: [(&str, &str); 3] = [("\t", " \u{fffd}09"), ("\n", " \u{fffd}0A"), ("\r", " \u{fffd}0D")];

fn is_odd(step: &str) -> bool {
    matches!(step, "" | "." | "..")
}

fn last_step(path: &str) -> &str {
    path.rsplit_once('/').map_or(path, |(_, last)| last)
}

pub(super) fn name_of(key: &str) -> String {
    let mut name = name_of_prefix(key);
    if is_odd(last_step(key).trim_end_matches(' ')) {
        name.push(' ');
    }
    name
}

/// How the names of all keys with this prefix begin. So do a few others.
pub(super) fn name_of_prefix(prefix: &str) -> String {
    let mut name = String::new();
    for step in prefix.split_inclusive('/') {
        match step.strip_suffix('/') {
            Some(inner) if is_odd(inner) => name.extend([inner, INNER_SUFFIX, "/"]),
            _ => name.push_str(step),
        }
    }
    CONTROLS.iter().fold(name, |name, (control, escaped)| name.replace(control, escaped))
}

/// The key that a listing on the station `own` gives for a full name.
pub(super) fn key_of(name: &str, own: &StationName) -> String {
    let mut key = key_of_prefix(name, own);
    if name.ends_with(' ') && is_odd(last_step(name).trim_end_matches(' ')) {
        key.pop();
    }
    key
}

/// Some clients join a key to a local path unchecked, so a stolen machine must not be able to put `..` in one. Another
/// station's step of that kind keeps its suffix, and can be read in either spelling.
pub(super) fn key_of_prefix(prefix: &str, own: &StationName) -> String {
    let is_own = own.own_name(prefix).is_some();
    let mut key = String::new();
    for step in prefix.split_inclusive('/') {
        match step.strip_suffix('/').and_then(|inner| inner.strip_suffix(INNER_SUFFIX)) {
            Some(inner) if is_odd(inner) && (is_own || inner != "..") => key.extend([inner, "/"]),
            _ => key.push_str(step),
        }
    }
    CONTROLS.iter().fold(key, |key, (control, escaped)| key.replace(escaped, control))
}

/// The name to save under, for the part of a key that follows this machine's station.
pub(super) fn name_to_save(key: &str, own: &StationName) -> S3Result<String> {
    let mut depth = 0;
    for step in key.split('/') {
        match step {
            "" | "." => {}
            ".." if depth == 0 => {
                return Err(s3_error!(InvalidArgument, "A key cannot climb out of `{own}/`."));
            }
            ".." => depth -= 1,
            _ => depth += 1,
        }
    }
    let name = name_of(key);
    if key_of(&format!("{own}/{name}"), own) != format!("{own}/{key}") {
        return Err(s3_error!(
            InvalidArgument,
            "This key is how another is spelt here. Leave out its U+FFFD."
        ));
    }
    Ok(name)
}

#[cfg(test)]
mod tests {
    use blindmesh_seal::Label;

    use super::*;

    /// Every string of up to five of the characters that matter.
    fn keys() -> Vec<String> {
        let mut keys = vec![String::new()];
        for _ in 0..5 {
            keys = keys
                .iter()
                .flat_map(|key| ["", " ", "-", ".", "/", "a"].map(|it| format!("{key}{it}")))
                .collect();
        }
        keys.sort();
        keys.dedup();
        keys.into_iter().map(|key| format!("weir/{key}")).collect()
    }

    #[test]
    fn every_key_has_a_safe_name_of_its_own_and_they_sort_alike() {
        let (own, keys) = (StationName::from_stored("weir".into()), keys());
        let names: Vec<_> = keys.iter().map(|key| name_of(key)).collect();
        assert!(names.is_sorted_by(|a, b| a < b));
        for (key, name) in keys.iter().zip(&names) {
            assert!(Label::check_name(name).is_ok(), "{name:?}");
            assert_eq!(key_of(name, &own), *key);
            assert!((0..=key.len()).all(|end| name.starts_with(&name_of_prefix(&key[..end]))), "{key:?}");
        }
    }

    #[test]
    fn no_key_of_another_station_leads_out_of_a_folder() {
        for key in keys() {
            let listed = key_of(&name_of(&key), &StationName::from_stored("ada".into()));
            assert!(!listed.contains("/../"), "{listed:?}");
            assert_eq!(name_of(&listed), name_of(&key));
        }
    }
}
