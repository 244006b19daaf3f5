//! Bytes as one line of text that survives e-mail, chat and a serial console.

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;

const CHECKSUM_BYTES: usize = 8;

/// `prefix`, then the bytes and their checksum in base64url.
pub(crate) fn wrap(prefix: &str, mut bytes: Vec<u8>) -> String {
    bytes.extend(checksum(&bytes));
    let mut line = prefix.to_owned();
    URL_SAFE_NO_PAD.encode_string(bytes, &mut line);
    line
}

/// The bytes of a line that is whole and unaltered.
pub(crate) fn unwrap(prefix: &str, line: &str) -> Option<Vec<u8>> {
    let mut bytes = URL_SAFE_NO_PAD.decode(line.trim().strip_prefix(prefix)?).ok()?;
    let sum = bytes.split_off(bytes.len().checked_sub(CHECKSUM_BYTES)?);
    (sum == checksum(&bytes)).then_some(bytes)
}

fn checksum(bytes: &[u8]) -> [u8; CHECKSUM_BYTES] {
    let mut sum = [0; CHECKSUM_BYTES];
    blake3::Hasher::new().update(bytes).finalize_xof().fill(&mut sum);
    sum
}
