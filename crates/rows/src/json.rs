//! A line of JSON as keys and cells. A nested key is spelled `outer.inner`, and an array stays text.

use std::borrow::Cow;
use std::fmt;

use serde::de::{Deserializer, Error, MapAccess, Visitor};
use serde_json::value::RawValue;

use crate::cells::{Cells, MAX_COLUMNS};

/// A deeper object stays text.
const MAX_DEPTH: usize = 4;
const MAX_KEY_BYTES: usize = 1024;

/// Says false if the line is not one whole object.
pub fn split(line: &str, keys: &mut Cells, cells: &mut Cells) -> bool {
    let mut read = |line: &str| {
        keys.clear();
        cells.clear();
        Object { path: &mut String::new(), depth: 0, keys, cells }.read(line).is_ok()
    };
    read(line) || read(&with_words_quoted(line))
}

/// Python writes `NaN` and `Infinity` bare, which JSON does not allow.
fn with_words_quoted(line: &str) -> String {
    const WORDS: [(&str, &str); 4] =
        [("NaN", "null"), ("nan", "null"), ("-Infinity", "\"-inf\""), ("Infinity", "\"inf\"")];
    let (mut mended, mut rest, mut is_quoted) = (String::new(), line, false);
    while let Some(letter) = rest.chars().next() {
        let taken = match WORDS.iter().find(|it| !is_quoted && rest.starts_with(it.0)) {
            Some(&word) => word,
            None => {
                let letters = if is_quoted && letter == '\\' { 2 } else { 1 };
                let same = &rest[..rest.char_indices().nth(letters).map_or(rest.len(), |it| it.0)];
                (same, same)
            }
        };
        is_quoted ^= letter == '"';
        mended.push_str(taken.1);
        rest = &rest[taken.0.len()..];
    }
    mended
}

struct Object<'a> {
    path: &'a mut String,
    depth: usize,
    keys: &'a mut Cells,
    cells: &'a mut Cells,
}

impl Object<'_> {
    fn read(self, text: &str) -> serde_json::Result<()> {
        let mut deserializer = serde_json::Deserializer::from_str(text);
        deserializer.deserialize_map(self)?;
        deserializer.end()
    }
}

impl<'de> Visitor<'de> for Object<'_> {
    type Value = ();

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("an object")
    }

    fn visit_map<M: MapAccess<'de>>(self, mut map: M) -> Result<(), M::Error> {
        let Self { path, depth, keys, cells } = self;
        let outer = path.len();
        while let Some((key, value)) = map.next_entry::<&RawValue, &RawValue>()? {
            path.truncate(outer);
            path.push_str(&unquoted(key.get()).map_err(M::Error::custom)?);
            if keys.len() == MAX_COLUMNS || path.len() > MAX_KEY_BYTES {
                return Err(M::Error::custom("too large"));
            } else if value.get().starts_with('{') && depth < MAX_DEPTH {
                path.push('.');
                Object { path, depth: depth + 1, keys, cells }.read(value.get()).map_err(M::Error::custom)?;
            } else {
                keys.push(path);
                if value.get().starts_with('"') {
                    cells.mark_string();
                }
                cells.push(&unquoted(value.get()).map_err(M::Error::custom)?);
            }
        }
        Ok(())
    }
}

fn unquoted(json: &str) -> serde_json::Result<Cow<'_, str>> {
    match json.strip_prefix('"').and_then(|it| it.strip_suffix('"')) {
        Some(text) if text.contains('\\') => serde_json::from_str(json).map(Cow::Owned),
        text => Ok(Cow::Borrowed(text.unwrap_or(json))),
    }
}
