//! The PAX records of a tar entry, read by their lengths.
//!
//! The `tar` crate cuts them at line feeds, so it misses those that follow a value with one, such as a comment or an attribute.
//! It does not give out their bytes either, so those are noted as it reads them.

use std::cell::RefCell;
use std::io::{self, Read};

use anyhow::{Context, Result};

const BLOCK_BYTES: u64 = 512;
/// The most that the headers of one entry may take.
const MAX_HEADER_BYTES: usize = 16 << 20;

/// What is read of a stream between two entries' bytes.
#[derive(Default)]
pub struct Headers {
    position: u64,
    /// Where they begin, and what has come of them.
    noted: Option<(u64, Vec<u8>)>,
}

pub struct Noting<'a, R> {
    pub stream: R,
    pub headers: &'a RefCell<Headers>,
}

#[derive(Default)]
pub struct Records(Vec<(Vec<u8>, Vec<u8>)>);

impl Headers {
    /// Call it once an entry has been read to its end.
    pub fn begin(&mut self) {
        self.noted = Some((self.position.next_multiple_of(BLOCK_BYTES), Vec::new()));
    }

    /// Call it once the next has been found.
    pub fn end(&mut self) -> Result<Records> {
        let (_, bytes) = self.noted.take().unwrap_or_default();
        for header in tar::Archive::new(&bytes[..]).entries()?.raw(true) {
            let mut header = header?;
            let kind = header.header().entry_type();
            if kind.is_pax_local_extensions() {
                let mut text = Vec::new();
                header.read_to_end(&mut text)?;
                return Records::parse(&text)
                    .context("an entry's PAX header is damaged, so it and the files after it are not saved");
            } else if !kind.is_gnu_longname() && !kind.is_gnu_longlink() {
                break;
            }
        }
        Ok(Records::default())
    }
}

impl<R: Read> Read for Noting<'_, R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let len = self.stream.read(buffer)?;
        let Headers { position, noted } = &mut *self.headers.borrow_mut();
        if let Some((start, bytes)) = noted {
            let padding = blindmesh_seal::saturating_usize(start.saturating_sub(*position));
            bytes.extend(&buffer[padding.min(len)..len]);
            if bytes.len() > MAX_HEADER_BYTES {
                return Err(io::Error::other("an entry's headers take over 16 MiB"));
            }
        }
        *position += len as u64;
        Ok(len)
    }
}

impl Records {
    /// Each is `LENGTH KEY=VALUE` and a line feed, and the length counts all of that.
    fn parse(mut text: &[u8]) -> Option<Self> {
        let mut records = Vec::new();
        // Some programs pad them.
        while text.first().is_some_and(|&it| it != 0) {
            let space = text.iter().position(|&it| it == b' ')?;
            let record;
            (record, text) = text.split_at_checked(str::from_utf8(&text[..space]).ok()?.parse().ok()?)?;
            let mut sides = record.get(space + 1..)?.strip_suffix(b"\n")?.splitn(2, |&it| it == b'=');
            records.push((sides.next()?.to_vec(), sides.next()?.to_vec()));
        }
        Some(Self(records))
    }

    /// The last with this key.
    pub fn get(&self, key: &str) -> Option<&[u8]> {
        self.0.iter().rfind(|it| it.0 == key.as_bytes()).map(|it| &it.1[..]).filter(|it| !it.is_empty())
    }

    /// Such an entry looks like a plain file, but it holds a map of the file's holes, and only the bytes between them.
    pub fn are_of_a_sparse_file(&self) -> bool {
        self.0.iter().any(|(key, _)| key.starts_with(b"GNU.sparse."))
    }

    /// Whether they give no other size than this.
    pub fn allow_size(&self, size: u64) -> bool {
        self.get("size").is_none_or(|it| str::from_utf8(it).is_ok_and(|it| it.parse() == Ok(size)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_line_feed_in_a_value_neither_hides_a_record_nor_makes_one() {
        let records =
            Records::parse(b"14 comment=a\n\n14 path=a.csv\n26 comment=\n13 path=evil\n\n").unwrap();
        assert_eq!(records.get("path"), Some(&b"a.csv"[..]));
        for damaged in ["15 path=a.csv\n", "13 path=a.csv\n", "0 \n", "path=a\n", "7 path\n"] {
            assert!(Records::parse(damaged.as_bytes()).is_none(), "{damaged:?}");
        }
    }
}
