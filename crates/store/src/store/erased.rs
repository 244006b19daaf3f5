//! Checking the erased records of the key logs, which no row names.
//!
//! One that has rotted is erased again, so that it counts once. What may be left of a key is not touched here, and
//! only its place is noted.

use blindmesh_seal::saturating_usize;

use super::Store;
use crate::index::rows::Place;
use crate::key_record::{CAPSULE, ERASED};
use crate::log::{HEADER_BYTES, Log, Piece};
use crate::{Error, Result};

/// How many bytes of intact records one step reads.
const STEP_BYTES: u64 = 240 << 10;
/// How far one step looks for the end of some damage.
const SEARCH_BYTES: u64 = 256 << 10;
/// No key is shorter than this, and a header is.
const LEAST_KEY_BYTES: usize = 32;

/// The payload's length of the erased record that can take a piece's place at no loss, if any can.
pub(super) fn erasable_len(piece: &Piece) -> Option<usize> {
    let is_erasable = match piece.kind? {
        CAPSULE => false,
        ERASED if piece.has_intact_header => true,
        _ => piece.nonzero_bytes < LEAST_KEY_BYTES,
    };
    is_erasable.then(|| saturating_usize(piece.bytes - HEADER_BYTES))
}

/// Reads a step's worth of intact records that follow one another, and says where they end.
pub(super) fn end_of_intact(log: &Log, from: u64, size: u64) -> Result<u64> {
    let mut intact = log.reader(from, size);
    while intact.offset() - from < STEP_BYTES && intact.next_if_here(|_| true)?.is_some() {}
    Ok(intact.offset())
}

impl Store {
    /// Checks the next stretch of a key log. Returns where that ends, and whether it is newly found damaged.
    pub(super) fn check_erased(&mut self, from: Place, size: u64) -> Result<(u64, bool)> {
        let log = self.key_logs.reopen(from.log)?;
        let end = end_of_intact(&log, from.offset, size)?;
        if end > from.offset {
            return Ok((end, false));
        }

        let search_to = size.min(from.offset + SEARCH_BYTES);
        let end = match log.reader(from.offset, search_to).next().transpose()? {
            // A read error has passed.
            Some(next) if next.offset == from.offset => return Ok((next.end(), false)),
            next => next.map_or(size, |next| next.offset),
        };
        let piece = match log.piece_at(from.offset, end) {
            Err(Error::Damaged) if end <= search_to => {
                let is_new = !self.is_set_aside(from.log, from.offset..end)?;
                if is_new {
                    self.set_aside(from.log, from.offset..end);
                }
                return Ok((end, is_new));
            }
            piece => piece?,
        };
        let end = from.offset + piece.bytes;
        let is_in_hand = self
            .progress
            .overwrites()
            .any(|(log, it)| log == from.log && it.start < end && from.offset < it.end);
        if is_in_hand || piece.kind.is_none() {
            return Ok((end, false));
        }
        let len = saturating_usize(piece.bytes - HEADER_BYTES);

        // The reads above may have been answered before a commit overwrote it. Nothing else asks for this length.
        let mut afresh = log.read_unchecked(from.offset, len + 1)?;
        afresh.truncate(saturating_usize(piece.bytes));
        let is_damaged = log.check(from.offset, &afresh).is_err();
        if is_damaged && erasable_len(&piece).is_none() {
            return Ok((end, self.note_spoilt(from)?));
        }
        if is_damaged {
            tracing::warn!(place = ?from, "the place of an erased key has rotted on this disk");
            self.progress.blanks.push((from, len));
            self.progress.wrote(0);
        }
        Ok((end, is_damaged))
    }
}
