//! Which names an object may have, and how a file whose own name is not one of them gets one.

use std::fmt::Write;

use super::Label;
use crate::Error;

/// The longest name, which is also S3's longest key.
pub const MAX_NAME_BYTES: usize = 1024;

const ESCAPE: char = char::REPLACEMENT_CHARACTER;

impl Label {
    /// Readers write names to disks and terminals, so none may climb out of a folder or hold an escape.
    pub fn check_name(name: &str) -> Result<(), Error> {
        let reason = if name.is_empty() {
            "cannot be empty"
        } else if name.len() > MAX_NAME_BYTES {
            "can have at most 1,024 bytes"
        } else if name.chars().any(char::is_control) {
            "cannot have control characters"
        } else if name.split('/').any(|step| matches!(step, "" | "." | "..")) {
            "must be a relative path, with no empty, `.` or `..` step"
        } else {
            return Ok(());
        };
        Err(Error::BadName(reason))
    }
}

/// The name for a file's path. A byte that no name can hold becomes U+FFFD and two hexadecimal digits.
///
/// So do the bytes of U+FFFD itself, so that no two paths get the same name.
pub fn escape_name(path: &[u8]) -> String {
    let mut name = String::with_capacity(path.len());
    for chunk in path.utf8_chunks() {
        for character in chunk.valid().chars() {
            if character == ESCAPE || character.is_control() {
                push_escaped(&mut name, character.encode_utf8(&mut [0; 4]).as_bytes());
            } else {
                name.push(character);
            }
        }
        push_escaped(&mut name, chunk.invalid());
    }
    name
}

fn push_escaped(name: &mut String, bytes: &[u8]) {
    bytes.iter().for_each(|byte| write!(name, "{ESCAPE}{byte:02X}").expect("a String takes any write"));
}

/// The path that [`escape_name`] gave this name for, if there is one.
pub fn unescape_name(name: &str) -> Option<Vec<u8>> {
    let mut stretches = name.split(ESCAPE);
    let mut path = stretches.next()?.as_bytes().to_vec();
    for stretch in stretches {
        let (digits, rest) = stretch.split_at_checked(2)?;
        path.push(u8::from_str_radix(digits, 16).ok()?);
        path.extend_from_slice(rest.as_bytes());
    }
    // Otherwise an escaped `/` or `.` would slip past the checks of a name.
    (escape_name(&path) == name).then_some(path)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn only_what_a_name_cannot_hold_is_escaped() {
        assert_eq!(escape_name("Gießen/a b.csv".as_bytes()), "Gießen/a b.csv");
        assert_eq!(escape_name(b"Temp\xe9rature\r"), "Temp\u{fffd}E9rature\u{fffd}0D");
        assert_eq!(unescape_name("\u{fffd}2E./a"), None);
    }

    proptest! {
        #[test]
        fn every_path_comes_back_from_its_name(path in prop_oneof![
            any::<Vec<u8>>(),
            "[\u{fffd}\u{9b}0-9A-F]*".prop_map(String::into_bytes),
        ]) {
            let name = escape_name(&path);
            prop_assert!(!name.chars().any(char::is_control));
            prop_assert_eq!(unescape_name(&name), Some(path));
        }
    }
}
