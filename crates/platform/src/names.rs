//! The names of files, where the system cannot take every name that an object may have.

use std::borrow::Cow;
use std::fmt::Write;

pub use crate::system::is_spelt_otherwise;

/// Whatever follows a dot, Windows takes these for devices. So it does `COM` and `LPT` with one digit.
const DEVICES: [&str; 6] = ["CON", "PRN", "AUX", "NUL", "CONIN$", "CONOUT$"];

/// What to call the file for one step of an object's name, which is not empty, `.` or `..`, and has no `/`.
///
/// No two steps get the same name, though a disk may still take `a` and `A` for one.
pub fn file_name(step: &str) -> Cow<'_, str> {
    if cfg!(windows) { for_windows(step).into() } else { step.into() }
}

/// Writes as `%XX` each character that Windows would refuse, drop or give a meaning to.
fn for_windows(step: &str) -> String {
    let mut name = String::with_capacity(step.len());
    for (at, character) in step.char_indices() {
        let rest = &step.as_bytes()[at + character.len_utf8()..];
        let is_unsafe = match character {
            '\0'..='\x1f' | '<' | '>' | ':' | '"' | '\\' | '|' | '?' | '*' => true,
            '.' | ' ' => rest.is_empty(),
            '%' => rest.get(..2).is_some_and(|digits| digits.iter().all(u8::is_ascii_hexdigit)),
            _ => at == 0 && is_device(step),
        };
        if is_unsafe {
            write!(name, "%{:02X}", u32::from(character)).expect("a String takes any write");
        } else {
            name.push(character);
        }
    }
    name
}

fn is_device(step: &str) -> bool {
    let stem = step.split('.').next().unwrap_or(step).trim_end_matches(' ').to_ascii_uppercase();
    let port = stem.strip_prefix("COM").or(stem.strip_prefix("LPT"));
    DEVICES.contains(&stem.as_str())
        || port.is_some_and(|it| it.chars().count() == 1 && "0123456789¹²³".contains(it))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn only_what_windows_would_misread_is_changed() {
        for (step, name) in [
            ("CON", "%43ON"),
            ("nul .tar.gz", "%6Eul .tar.gz"),
            ("Com¹", "%43om¹"),
            ("12:30.csv", "12%3A30.csv"),
            (r"..\x", "..%5Cx"),
            ("level.", "level%2E"),
            ("12%3A30.csv", "12%253A30.csv"),
        ] {
            assert_eq!(for_windows(step), name);
        }
        for step in ["console.txt", "COM10", "100% full.csv", ".hidden", "nível"] {
            assert_eq!(for_windows(step), step);
        }
    }

    #[test]
    fn no_two_steps_get_the_same_name() {
        let longer = |steps: &Vec<String>| {
            Some(
                steps
                    .iter()
                    .flat_map(|step| "%23A5E:.".chars().map(move |next| format!("{step}{next}")))
                    .collect(),
            )
        };
        let steps =
            Vec::from_iter(std::iter::successors(Some(vec![String::new()]), longer).take(6).flatten());
        assert_eq!(BTreeSet::from_iter(steps.iter().map(|step| for_windows(step))).len(), steps.len());
    }
}
