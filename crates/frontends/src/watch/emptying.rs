//! Telling a log that its logger emptied, while the gateway was off, from one that a power cut or another card cut back.
//!
//! Another card has another file. A power cut takes only rows that were not synced, and the last ones first. So if the
//! very same file has lost a first row that was synced, its logger did that. But some cards lie about a sync, and then
//! lose a whole file. So that is believed only after a clean stop: any other end of a run may have been a power cut.

use std::fs::{self, File};
use std::io;
use std::path::Path;
use std::time::UNIX_EPOCH;

use blindmesh_node::replace_file;
use blindmesh_platform::files::sync_dir;
use blindmesh_seal::{leaving_no_plaintext, saturating_usize};
use minicbor::{Decode, Encode};

use super::files::{self, Stamp};
use super::joins::{lines, start_of};

/// Beside the cursors, from a watcher's first scan until it stops cleanly.
const RUNNING_FILE: &str = "boot";

/// A file up to the end of its first row, as that was synced.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Opening {
    /// When the file was made. An inode's number would not do: each new card gives out the same ones.
    #[n(0)]
    born_ns: u64,
    #[n(1)]
    len: u16,
    #[n(2)]
    hash: u32,
}

impl Opening {
    /// That of a file whose first `synced` bytes are durable. `None` if its card does not record births.
    pub fn of(file: &File, synced: u64) -> Option<Self> {
        let mut start = start_of(file).ok()?;
        start.truncate(saturating_usize(synced));
        // A header is the same in each file, so this goes on to the first row.
        let count = lines(&start).position(is_row).map_or(2, |row| row + 1);
        let len = lines(&start).take(count).map(<[u8]>::len).sum();
        Some(Self { born_ns: born_ns(file)?, len: u16::try_from(len).ok()?, hash: hash(&start[..len]) })
    }

    /// Whether a file that has lost these bytes has a first row again, and is not just what a cut leaves.
    pub fn is_replaced_in(&self, file: &File) -> io::Result<bool> {
        let start = start_of(file)?;
        // Rows need not begin with a number.
        Ok(lines(&start).any(is_row) || lines(&start).count() > 1 && start.len() >= self.len.into())
    }

    /// Whether this is the same file, which has been written since it had the stamp `before`, and begins otherwise.
    pub fn is_emptied_in(&self, file: &File, stamp: Stamp, before: Stamp) -> io::Result<bool> {
        let start = start_of(file)?;
        let is_intact = start.get(..self.len.into()).is_some_and(|it| hash(it) == self.hash);
        // A card that has lost a file's blocks gives zeros.
        let is_wiped = start.first() == Some(&0);
        let is_older = stamp.written_ns() < before.written_ns();
        Ok(born_ns(file) == Some(self.born_ns) && !is_intact && !is_wiped && !is_older)
    }
}

/// Whether it begins with a number, as no header does.
fn is_row(line: &[u8]) -> bool {
    line.iter().find(|it| it.is_ascii_alphanumeric()).is_some_and(u8::is_ascii_digit)
}

fn born_ns(file: &File) -> Option<u64> {
    let born = file.metadata().ok()?.created().ok()?.duration_since(UNIX_EPOCH).ok()?;
    born.as_nanos().try_into().ok().filter(|&ns| ns > 0)
}

fn hash(bytes: &[u8]) -> u32 {
    let hash = leaving_no_plaintext(|| blake3::hash(bytes));
    u32::from_le_bytes(std::array::from_fn(|index| hash.as_bytes()[index]))
}

/// Whether the last watcher stopped cleanly.
pub fn was_stopped(state: &Path) -> bool {
    matches!(state.join(RUNNING_FILE).try_exists(), Ok(false))
}

pub fn note_running(state: &Path) -> io::Result<()> {
    replace_file(&state.join(RUNNING_FILE), &[])
}

pub fn note_stopped(state: &Path) -> io::Result<()> {
    fs::remove_file(state.join(RUNNING_FILE)).or_else(files::unless_gone)?;
    sync_dir(state)
}
