//! Files that grow by being rewritten, as a database or an array of JSON does.
//!
//! Each state of one is a new file, just as a camera's latest photograph is. But if the watcher deletes it, its logger
//! begins again, and the earlier readings drop out of the name. Lengths tell the two apart.

use std::fs::File;

use minicbor::{Decode, Encode};

use super::cursors::Cursor;
use super::joins::start_of;

/// Photographs rise so often by chance, but the next is then seldom under half as long.
const FEW_RISES: u8 = 2;
/// These hardly happen by chance.
const MANY_RISES: u8 = 8;
/// Such a file grows by whole pages, so it may have many readings before it has risen once.
const SQLITE: &[u8] = b"SQLite format 3\0";

/// The length of a file, and how often its name had been given a longer one since it was last given a shorter.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Swelling {
    #[n(0)]
    len: u64,
    #[n(1)]
    rises: u8,
}

impl Cursor {
    /// That of the last file of its name that was saved. One that a scan found half written does not count.
    pub fn swelling(&self) -> Option<Swelling> {
        let (len, before) = (self.saved.len, self.swelling_before);
        let rises =
            before.filter(|it| it.len <= len).map_or(0, |it| it.rises.saturating_add((it.len < len).into()));
        if len == 0 { before } else { Some(Swelling { len, rises }) }
    }

    pub fn note_if_database(&mut self, file: &File) {
        if start_of(file).is_ok_and(|start| start.starts_with(SQLITE)) {
            self.swelling_before = Some(Swelling { len: self.saved.len, rises: MANY_RISES });
        }
    }

    pub fn may_have_swollen(&self) -> bool {
        self.swelling().is_some_and(|it| it.rises >= FEW_RISES)
    }

    /// Whether it had been growing so, and a file of this length cannot have all its readings.
    pub fn is_begun_again_at(&self, len: u64) -> bool {
        self.swelling().is_some_and(|it| {
            it.rises >= MANY_RISES && len <= it.len || it.rises >= FEW_RISES && len < it.len / 2
        })
    }
}
