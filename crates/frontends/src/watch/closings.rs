//! A document that grows before its closing lines, as a track of GPX or an array of JSON does.

use std::io;

use blindmesh_seal::saturating_usize;

use super::fingerprint::Fingerprint;
use super::source::Source;

/// The closing lines are looked for in so much of a file's end.
const CLOSING_BYTES: u64 = 128;

/// Whether a file is one that was `saved`, byte for byte, with more put in before its closing lines.
pub fn has_grown_within(saved: Fingerprint, file: &Source, len: u64) -> io::Result<bool> {
    if len <= saved.len {
        return Ok(false);
    }
    let most = CLOSING_BYTES.min(saved.len);
    let tail = file.read(len - most, most)?;
    for start in (0..saturating_usize(most).min(tail.len())).filter(|&start| begins_a_closing(&tail, start)) {
        if saved.matches_all_but(&tail[start..], file)? {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Whether only closing tags or brackets follow. Braces alone close a record of state, which may gain a field.
fn begins_a_closing(tail: &[u8], start: usize) -> bool {
    let (rest, is_blank) = (tail[start..].trim_ascii(), |at: usize| tail[at].is_ascii_whitespace());
    let are_tags = rest.starts_with(b"</")
        && rest.split_inclusive(|&byte| byte == b'>').all(|tag| tag.trim_ascii().starts_with(b"</"));
    let are_brackets =
        rest.starts_with(b"]") && rest.iter().all(|it| b"]}".contains(it) || it.is_ascii_whitespace());
    let is_within_an_indent = start > 0 && is_blank(start) && is_blank(start - 1) && tail[start - 1] != b'\n';
    (are_tags || are_brackets) && !is_within_an_indent
}
