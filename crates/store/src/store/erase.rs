//! Erasing what a removed analyst could open.

use std::ops::Range;

use blindmesh_seal::{CapsuleId, NoteId};

use super::Store;
use super::keys::{KeyRow, Kind};
use crate::Result;
use crate::index::rows::Tag;
use crate::log::LogName;

impl Store {
    /// Erases reader seals and notes, and returns how many. They are out of reach at once. The next
    /// commit overwrites them in their files, after it has synced the rewraps that take their place.
    ///
    /// The last seal or rewrap of a capsule is not erased.
    pub fn erase(&mut self, reader_seals: &[CapsuleId], notes: &[NoteId]) -> Result<usize> {
        self.check_writable()?;
        self.read_again()?;
        let notes = notes.iter().map(|id| Tag::Note.key(&[id.as_bytes()]));
        let mut erased = 0;
        for key in reader_seals.iter().map(|id| Kind::ReaderSeal(*id).key()).chain(notes) {
            let Some(row) = self.ledger.index.get::<KeyRow>(&key)? else { continue };
            if self.is_spare(row.kind)? {
                self.forget_key(row)?;
                erased += 1;
            }
        }
        Ok(erased)
    }

    /// Whether something else, read just now, opens the same capsule.
    fn is_spare(&mut self, kind: Kind) -> Result<bool> {
        let Some(id) = kind.capsule().filter(|_| self.options.keep_reader_seals) else { return Ok(true) };
        if self.rewraps(&id)?.iter().any(|note| Kind::Rewrap(note.id(), id) != kind) {
            return Ok(true);
        }
        let is_rewrap = matches!(kind, Kind::Rewrap(..));
        Ok(is_rewrap && self.capsule(&id)?.is_none_or(|capsule| capsule.has_reader_seal()))
    }

    /// Has the next commit wipe what lies between two intact records. No row will name it, so it could never
    /// be erased later, and a seal that lost only its header to a power cut, or one bit to rot, still serves a thief.
    pub(super) fn wipe_remnants(&mut self, name: LogName, gap: Range<u64>) {
        if !gap.is_empty() {
            self.progress.remnants.push((name, gap));
            self.progress.wrote(0);
        }
    }

    /// Has the next commit overwrite a record. A recovery seal is never erased, even if it has rotted.
    pub(super) fn blank(&mut self, row: KeyRow) {
        if !matches!(row.kind, Kind::Capsule(..)) {
            self.progress.blanks.push((row.place, row.len));
            self.progress.wrote(0);
        }
    }
}
