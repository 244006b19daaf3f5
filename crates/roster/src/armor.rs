//! Bytes as one line of text that survives e-mail, chat and a serial console.

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;

const CHECKSUM_BYTES: usize = 8;
/// No word of a greeting has more letters, and no mail is wrapped at so few.
const LONGEST_WORD: usize = 50;

/// `prefix`, then the bytes and their checksum in base64url.
pub(crate) fn wrap(prefix: &str, mut bytes: Vec<u8>) -> String {
    bytes.extend(checksum(blake3::Hasher::new().update(&bytes)));
    let mut line = prefix.to_owned();
    URL_SAFE_NO_PAD.encode_string(bytes, &mut line);
    line
}

/// The bytes of the one such line in a text, if it is whole and unaltered. Mail may have wrapped or quoted it, and put
/// words around it.
pub(crate) fn unwrap(prefix: &str, text: &str) -> Option<Vec<u8>> {
    let (before, rest) = text.split_once(prefix)?;
    let (bytes, after) = take_bytes(rest)?;
    [before, after].iter().all(|it| !it.contains(prefix) && !has_remnant(it)).then_some(bytes)
}

/// Cuts a text into pieces that have one such line each.
pub(crate) fn split<'a>(prefix: &'a str, text: &'a str) -> impl Iterator<Item = &'a str> {
    let ends = text.match_indices(prefix).skip(1).map(|(at, _)| at).chain([text.len()]);
    ends.scan(0, |start, end| Some(&text[std::mem::replace(start, end)..end]))
        .filter(|piece| !piece.trim().is_empty())
}

/// Reads up to the first end of a word at which the checksum fits. Returns the bytes, and the text that is left.
fn take_bytes(text: &str) -> Option<(Vec<u8>, &str)> {
    let is_filler = |letter: char| letter.is_whitespace() || letter == '>';
    let (mut digits, mut ends) = (String::new(), Vec::new());
    for (at, letter) in text.char_indices().chain([(text.len(), ' ')]) {
        if is_digit(letter) {
            digits.push(letter);
            continue;
        }
        if ends.last().is_none_or(|&(count, _)| count < digits.len()) {
            ends.push((digits.len(), at));
        }
        if !is_filler(letter) {
            break;
        }
    }
    digits.extend(std::iter::repeat_n('A', digits.len().next_multiple_of(4) - digits.len()));
    let (all, mut hasher, mut hashed) = (URL_SAFE_NO_PAD.decode(&digits).ok()?, blake3::Hasher::new(), 0);
    let (count, at) = ends.into_iter().find(|&(count, _)| {
        let Some((bytes, sum)) = all[..count * 3 / 4].split_last_chunk() else { return false };
        *sum == checksum(hasher.update(&bytes[std::mem::replace(&mut hashed, bytes.len())..]))
    })?;
    let mut bytes = URL_SAFE_NO_PAD.decode(&digits[..count]).ok()?;
    bytes.truncate(hashed);
    Some((bytes, &text[at..]))
}

/// Whether a text has what is left of another such line. A request that has lost its start must not pass for a greeting.
fn has_remnant(text: &str) -> bool {
    let mut words = text.split(|letter| !is_digit(letter));
    words.any(|word| word.bytes().filter(u8::is_ascii_alphanumeric).count() > LONGEST_WORD)
}

fn is_digit(letter: char) -> bool {
    letter.is_ascii_alphanumeric() || matches!(letter, '-' | '_')
}

fn checksum(hasher: &blake3::Hasher) -> [u8; CHECKSUM_BYTES] {
    let mut sum = [0; CHECKSUM_BYTES];
    hasher.finalize_xof().fill(&mut sum);
    sum
}
