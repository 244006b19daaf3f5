//! Files of text, as people's editors and shells save them.
//!
//! Windows PowerShell's `>` writes UTF-16, and Notepad may begin UTF-8 with a byte order mark.

use anyhow::{Result, ensure};

/// What a file's bytes say.
pub fn decode(bytes: &[u8]) -> Result<String> {
    let (text, _, is_malformed) = encoding_rs::UTF_8.decode(bytes);
    ensure!(!is_malformed, "it is neither UTF-8 nor UTF-16, so save it as UTF-8");
    Ok(text.into_owned())
}

/// The same for a file of which only some ASCII matters, such as a mail with a ticket in it.
pub fn decode_lossily(bytes: &[u8]) -> String {
    encoding_rs::UTF_8.decode(bytes).0.into_owned()
}
