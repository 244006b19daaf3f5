//! A checksum of all of a file's records, which leaves out what a program changes when it only saves them again: the
//! separators, quotes and endings of rows, or the header of any other file. It shows that another file has every record.

use std::io;

use blindmesh_seal::leaving_no_plaintext;
use minicbor::{Decode, Encode};

use super::records::SAMPLE_BYTES;
use super::source::Source;

const BLOCK_BYTES: u64 = 64 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Contents {
    #[n(0)]
    pub are_rows: bool,
    /// The offset up to which the file has been read.
    #[n(1)]
    pub end: u64,
    /// How many bytes of that count.
    #[n(2)]
    len: u64,
    #[n(3)]
    checksum: u32,
}

impl Contents {
    pub fn none(are_rows: bool) -> Self {
        Self { are_rows, end: if are_rows { 0 } else { SAMPLE_BYTES }, len: 0, checksum: 0 }
    }

    /// Those of the same file, up to a later offset.
    pub fn extend(self, file: &Source, end: u64) -> io::Result<Self> {
        self.read_while(file, |it| end.saturating_sub(it.end))
    }

    /// Whether a file's records begin with all of these.
    pub fn begin(self, file: &Source) -> io::Result<bool> {
        let own = Self::none(self.are_rows).read_while(file, |it| self.len - it.len)?;
        Ok(self.len > 0 && (own.len, own.checksum) == (self.len, self.checksum))
    }

    /// `wanted` says how many more bytes may be read.
    fn read_while(mut self, file: &Source, wanted: impl Fn(Self) -> u64) -> io::Result<Self> {
        while wanted(self) > 0 {
            let mut block = file.read(self.end, wanted(self).min(BLOCK_BYTES))?;
            if block.is_empty() {
                break;
            }
            let is_first = self.end == 0;
            self.end += block.len() as u64;
            self.checksum = leaving_no_plaintext(|| {
                if self.are_rows {
                    make_plain(&mut block, is_first);
                }
                let mut hasher = crc32fast::Hasher::new_with_initial(self.checksum);
                hasher.update(&block);
                hasher.finalize()
            });
            self.len = self.len.saturating_add(block.len() as u64);
        }
        Ok(self)
    }
}

fn make_plain(rows: &mut Vec<u8>, is_first: bool) {
    const MARK: &[u8] = "\u{feff}".as_bytes();
    if is_first && rows.starts_with(MARK) {
        rows.drain(..MARK.len());
    }
    rows.retain(|byte| !matches!(byte, b'\r' | b'"'));
    rows.iter_mut().filter(|byte| matches!(byte, b';' | b'\t')).for_each(|byte| *byte = b',');
}
