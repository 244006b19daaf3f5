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

/// The name under which a file stays listed once another has taken `name`: `level.csv` gives `level~KEY.csv`.
///
/// The key goes before the first dot of the last step, so that any pattern for an ending still matches.
pub fn aside_name(name: &str, file: u64) -> String {
    with_tag(name, &format!("{file:016x}"))
}

/// What stands for all the folded files of a name, where a listing cannot warn of them: `latest~earlier.jpg`.
pub fn earlier_name(name: &str) -> String {
    with_tag(name, "earlier")
}

/// The tag goes before the name's ending. If the stem has a dot too, what follows that is on both sides of the tag, so that
/// `PM2.5*.csv` and `PM2*.5.csv` both match `PM2.5~TAG.5.csv`.
fn with_tag(name: &str, tag: &str) -> String {
    format!("{}~{tag}{}", stem_of(name), &name[ending_start(name)..])
}

/// The name and the tag that [`with_tag`] could have been given, or that an earlier release put before the first dot.
fn without_tag(tagged: &str) -> Option<(String, &str)> {
    let step = tagged.rfind('/').map_or(0, |slash| slash + 1);
    tagged[step..].rmatch_indices('~').find_map(|(at, _)| {
        let (stem, rest) = (&tagged[..step + at], &tagged[step + at + 1..]);
        let (tag, ending) = rest.split_at(rest.find('.').unwrap_or(rest.len()));
        let name = format!("{}{ending}", &stem[..ending_start(stem)]);
        let is_of_it = [stem_of(&name), &name[..ending_start(&name)]].contains(&stem);
        is_of_it.then_some((name, tag))
    })
}

/// A name up to its kind, such as `.csv`. That is the last of its endings that no rotation or compression adds.
pub fn stem_of(name: &str) -> &str {
    const ADDED: [&str; 10] = ["gz", "bz2", "xz", "zst", "lz4", "zip", "Z", "bak", "backup", "old"];
    let (first, mut end) = (ending_start(name), name.len());
    while let Some(dot) = name[..end].rfind('.').filter(|&dot| dot > first) {
        let ending = &name[dot + 1..end];
        if ending.starts_with(|it: char| it.is_ascii_alphabetic()) && !ADDED.contains(&ending) {
            return &name[..dot];
        }
        end = dot;
    }
    &name[..first]
}

/// Where a file is moved to once another has all its rows. No reader lists it there, and no watched file has such a name.
pub fn merged_name(file: u64) -> String {
    format!(".merged/{file:016x}")
}

/// The key under which a gateway notes that a file has a twin. An earlier reader would take any marker with the file's own
/// key for a merge, and leave the file out.
pub fn key_of_twin_note(file: u64) -> u64 {
    !file
}

/// The name and key that [`aside_name`] gives this name for, if there are any.
pub fn name_before_aside(aside: &str) -> Option<(String, u64)> {
    let (name, tag) = without_tag(aside)?;
    let file = u64::from_str_radix(tag, 16).ok()?;
    (format!("{file:016x}") == tag).then_some((name, file))
}

/// The name that [`earlier_name`] gives this one for, if there is any.
pub fn name_before_earlier(earlier: &str) -> Option<String> {
    without_tag(earlier).map(|(name, _)| name).filter(|name| earlier_name(name) == earlier)
}

/// Where a name's ending begins, which is at the first dot of its last step. A dot that begins a step begins no ending.
pub fn ending_start(name: &str) -> usize {
    let step = name.rfind('/').map_or(0, |slash| slash + 1);
    let mut dots = name[step..].match_indices('.').map(|(at, _)| at);
    dots.find(|&at| at > 0).map_or(name.len(), |at| step + at)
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

    #[test]
    fn an_aside_name_keeps_its_folder_and_its_whole_ending() {
        for (name, aside) in [
            ("v1.2/level.csv.gz", "v1.2/level~00000000000000ab.csv.gz"),
            ("PM2.5.csv.1.gz", "PM2.5~00000000000000ab.5.csv.1.gz"),
            ("site.north~1.csv", "site.north~1~00000000000000ab.north~1.csv"),
            ("messages", "messages~00000000000000ab"),
            (".state.json", ".state~00000000000000ab.json"),
            ("a~0000000000000001.csv", "a~0000000000000001~00000000000000ab.csv"),
        ] {
            assert_eq!(aside_name(name, 0xab), aside);
            assert_eq!(name_before_aside(aside), Some((name.to_owned(), 0xab)));
        }
        assert_eq!(name_before_aside("PM2~00000000000000ab.5.csv"), Some(("PM2.5.csv".to_owned(), 0xab)));
        for plain in ["level~ab.csv", "level~00000000000000AB.csv", "a~00000000000000ab/b.csv", "level.csv"] {
            assert_eq!(name_before_aside(plain), None);
        }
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
