//! A folder as bare bytes, whatever their format.

use std::fs::File;
use std::io::{self, Read};
use std::path::{Path, PathBuf};

use walkdir::WalkDir;

const PIECE_BYTES: u64 = 1 << 20;
/// More than anything that is searched for.
const OVERLAP_BYTES: usize = 64;

/// Every plain file at or under `path`.
pub fn files(path: &Path) -> Vec<PathBuf> {
    let entries = WalkDir::new(path).into_iter().flatten();
    entries.filter(|entry| entry.file_type().is_file()).map(|entry| entry.into_path()).collect()
}

/// Hands over a file in pieces that overlap, so that nothing hides in a seam. Returns its length.
pub fn read_overlapping(path: &Path, mut each: impl FnMut(&[u8])) -> io::Result<u64> {
    let (file, mut piece, mut length) = (File::open(path)?, Vec::new(), 0);
    loop {
        piece.drain(..piece.len().saturating_sub(OVERLAP_BYTES));
        match (&file).take(PIECE_BYTES).read_to_end(&mut piece)? {
            0 => return Ok(length),
            read => length += read as u64,
        }
        each(&piece);
    }
}
