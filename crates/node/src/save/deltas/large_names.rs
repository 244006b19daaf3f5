//! Noticing that a large file is put again, which costs all its bytes of radio each time.
//!
//! The file is a table of four bytes of each name's hash, and has nothing of any object's contents. A name is forgotten when
//! another takes its place. That, or a failure here, costs only a warning.

use std::io;
use std::path::PathBuf;

use blindmesh_platform::files::{FileExt, open_private};
use blindmesh_seal::leaving_no_plaintext;

use super::hash_name;
use crate::Saved;
use crate::threads::blocking;

const LARGE_BYTES: u64 = 100_000;
const PLACES: u64 = 4096;

pub struct LargeNames(pub PathBuf);

impl LargeNames {
    /// Says whether it is large, and its name was noted before.
    pub async fn note(&self, saved: &Saved) -> bool {
        if saved.size < LARGE_BYTES {
            return false;
        }
        let ([low, high, a, b, c, d, ..], path) =
            (leaving_no_plaintext(|| hash_name(&saved.name)), self.0.clone());
        let (offset, mark) = (4 * (u64::from(u16::from_le_bytes([low, high])) % PLACES), [a, b, c, d]);
        let swap = move || {
            let (file, mut before) = (open_private(&path)?, [0; 4]);
            file.set_len(4 * PLACES)?;
            file.read_exact_at(&mut before, offset)?;
            if before != mark {
                file.write_all_at(&mark, offset)?;
            }
            io::Result::Ok(before == mark)
        };
        blocking(swap).await.unwrap_or(false)
    }
}
