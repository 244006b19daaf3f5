//! Large pieces that await their turn to be packed. Their loggers do not wait, so what a look has seen is kept meanwhile.

use std::cmp::Reverse;
use std::io;
use std::time::Instant;

use blindmesh_platform::files::free_bytes;
use blindmesh_seal::Displaces;

use super::Tracker;
use super::copies::CopiedRows;
use crate::watch::cursors::{Cursor, Offered, hash_name};
use crate::watch::files::Stamp;
use crate::watch::fingerprint::Fingerprint;
use crate::watch::found::Found;
use crate::watch::landmarks::Likeness;
use crate::watch::missed::Missed;
use crate::watch::piece::{MAX_PART_BYTES, Piece};
use crate::watch::records::{SAMPLE_BYTES, is_line_end};
use crate::watch::source::Source;

/// The most rows that are copied at once. The card must have as much room again, in which to pack them.
const MAX_COPIED_BYTES: u64 = 4 * MAX_PART_BYTES;
/// Each copy is an open file.
const MAX_COPIES: usize = 32;

/// A piece that awaits its turn. Its file need not be hashed again while it has this stamp.
pub struct PutOff {
    stamp: Stamp,
    piece: Piece,
    /// When it was first put off.
    since: Instant,
    /// Whether its log's copy is known to have it.
    is_copied: bool,
    /// Whether a look has seen rows behind it, which that copy lacks.
    has_rows_behind: bool,
}

impl PutOff {
    /// Its end, if it is the piece of this file between these two places.
    pub fn end_if(&self, stamp: Stamp, from: Fingerprint, end: u64) -> Option<Fingerprint> {
        ((self.stamp, self.piece.from, self.piece.to.len) == (stamp, from, end)).then_some(self.piece.to)
    }

    fn is_next_of(&self, cursor: &Cursor) -> bool {
        cursor.next_from() == (self.piece.from, self.piece.before)
            && cursor.displaces() == self.piece.displaces
    }

    /// A `sync` that came since it was cut must also wait for what follows it.
    fn is_older_than(&self, asked_at: Option<Instant>) -> bool {
        asked_at > Some(self.since)
    }
}

impl Piece {
    /// Whether more than the start of one row follows this offset, in its file of this length.
    fn has_rows_behind(&self, end: u64, len: u64) -> io::Result<bool> {
        Ok(match len.saturating_sub(end) {
            0 => false,
            rest @ 1..=SAMPLE_BYTES => {
                let bytes = self.bytes.open()?.read(end, rest)?;
                (bytes.len() as u64) < rest || bytes.iter().any(is_line_end)
            }
            _ => true,
        })
    }
}

impl Cursor {
    fn is_owed_its_rows(&self) -> bool {
        self.rows().is_some() && self.displaces() != Displaces::Version
            || self.has_grown && !self.inherits_growth
    }
}

impl Tracker {
    /// Has the next scan come at once for these pieces, which the scan at that time offered.
    pub(in crate::watch) fn note_put_off(&mut self, pieces: Vec<Piece>, now: Instant) {
        self.has_backlog |= pieces
            .iter()
            .any(|it| it.more_follows || self.found.get(&it.name).is_some_and(|it| it.departed.is_some()));
        let mut before = std::mem::take(&mut self.put_off);
        for piece in pieces {
            let Some(stamp) = self.found.get(&piece.name).map(|it| it.stamp) else { continue };
            let same = before
                .remove(&piece.number)
                .filter(|it| (it.piece.from, it.piece.to) == (piece.from, piece.to));
            let (since, is_copied) = same.map_or((now, false), |it| (it.since, it.is_copied));
            self.put_off
                .insert(piece.number, PutOff { stamp, piece, since, is_copied, has_rows_behind: true });
        }
        self.has_turns_to_give = !self.put_off.is_empty();
        // Deleting a file changes its stamp, so its piece is found again only once it holds still.
        for found in self.found.values() {
            let Some((number, it)) = found.number.and_then(|it| before.remove_entry(&it)) else { continue };
            let is_unsaved =
                self.cursors.get(number).is_some_and(|cursor| cursor.next_from().0 == it.piece.from);
            let stamp = self.handles.get(number).and_then(|file| Stamp::of(file).ok());
            if is_unsaved && stamp.is_some_and(|now| now != found.stamp || !found.holds_still()) {
                self.put_off.entry(number).or_insert(it);
            }
        }
        self.copy_waiting_rows();
    }

    /// Those that were written last come first. Any that cannot be copied are an alert if they go.
    fn copy_waiting_rows(&mut self) {
        let mut before = std::mem::take(&mut self.copies);
        before.retain(|&number, copy| {
            self.cursors.get(number).is_some_and(|it| {
                let is_here = it.name == Some(hash_name(&copy.name)) && !it.is_gone;
                (is_here || self.put_off.contains_key(&number)) && copy.go_on_from(it.next_from().0)
            })
        });
        let has_rows = |it: &Cursor| it.rows().is_some() && it.is_owed_its_rows();
        let logs =
            self.put_off.values_mut().filter(|it| self.cursors.get(it.piece.number).is_some_and(has_rows));
        let (mut logs, mut total) = (Vec::from_iter(logs), 0);
        logs.sort_by_key(|it| Reverse(it.stamp.changed()));
        // Each log's next piece comes before the later rows of any.
        let mut spare = MAX_COPIED_BYTES.saturating_sub(logs.iter().map(|it| it.piece.size()).sum());
        for (rank, PutOff { stamp, piece, is_copied, has_rows_behind, .. }) in logs.into_iter().enumerate() {
            let (old, was_copied) = (before.remove(&piece.number), std::mem::take(is_copied));
            total += piece.size();
            if rank >= MAX_COPIES || total > MAX_COPIED_BYTES {
                old.inspect(|_| self.matcher.keep_remnant(piece.number, None));
                continue;
            }
            let has_room = free_bytes(&self.state).is_ok_and(|free| free > 2 * MAX_COPIED_BYTES);
            let most = piece.size() + spare;
            let copy = match old {
                Some(old) if old.size() <= most && (was_copied || old.has(piece)) => Some(old),
                _ if has_room => CopiedRows::of(piece, &self.state).unwrap_or_default(),
                _ => None,
            };
            let Some(mut copy) = copy else { continue };
            if has_room {
                let len = stamp.len.min(copy.end() + most - copy.size());
                let _ = piece.bytes.open().and_then(|log| copy.add_rows(&log, len));
            }
            spare = most - copy.size();
            (*is_copied, *has_rows_behind) =
                (true, piece.has_rows_behind(copy.end(), stamp.len).unwrap_or(true));
            copy.name.clone_from(&piece.name);
            self.copies.insert(piece.number, copy);
            // A file that lacks them is another, even if none of this one is saved yet.
            self.cursors.update(piece.number, |cursor| cursor.offered = Some(Offered::of(piece.to)));
        }
        // The pieces of these were saved in this round, and the next look finds the rest.
        self.copies.extend(before);
        for (&number, copy) in &self.copies {
            self.matcher.keep_remnant(number, Some(copy.remnant()));
        }
    }

    /// Notes the logs that have been begun again while rows of which there is no copy awaited a turn.
    pub(super) fn note_missed_turns(&mut self, now: Instant) {
        self.missed.forget_old(now);
        for (number, handle) in self.handles.iter() {
            let (Some(put_off), Some(cursor)) = (self.put_off.get(&number), self.cursors.get(number)) else {
                continue;
            };
            let is_copied = put_off.is_copied && !put_off.has_rows_behind;
            let lacks_its_end = || -> io::Result<bool> {
                let len = handle.file.stat()?.len;
                Ok(!put_off.piece.to.matches_end(&handle.file)?
                    && cursor.landmarks.map(|it| it.compare(&handle.file, len, true)).transpose()?
                        != Some(Likeness::HasItsEnd))
            };
            let is_at_risk = cursor.is_owed_its_rows() && !is_copied;
            if is_at_risk && lacks_its_end().unwrap_or(false) {
                self.missed.note(&handle.name, Missed::ROWS, now);
            }
        }
    }

    /// This file, if it has been deleted while it awaited its turn. Rows are not lost to the next file, so they need not go first.
    pub(super) fn deleted_in_waiting(&self, found: &Found) -> Option<(Source, Stamp)> {
        let number = found.number.filter(|_| !found.has_rows)?;
        let (put_off, file) = (self.put_off.get(&number)?, self.handles.get(number)?);
        let stamp = Stamp::from_stat(file.stat().ok().filter(|it| it.links == 0)?);
        (!stamp.was_written_since(put_off.stamp)).then(|| (file.clone(), stamp))
    }

    /// The piece of this file that is half packed, if the file has grown since and still has every byte of it. What is new
    /// waits for that, or the packing would begin again at each turn.
    pub(super) fn begun_piece(
        &mut self,
        name: &str,
        number: u64,
        found: &Found,
        file: &Source,
    ) -> io::Result<Option<Piece>> {
        let (Some(put_off), Some(cursor)) = (self.put_off.get(&number), self.cursors.get(number)) else {
            return Ok(None);
        };
        let piece = &put_off.piece;
        let is_outgrown = piece.is_begun && !piece.more_follows && piece.to.len < found.stamp.len;
        let is_its_next = piece.name == name && put_off.is_next_of(cursor);
        if !(is_outgrown && is_its_next) {
            return Ok(None);
        }
        if found.stamp != put_off.stamp && piece.from.extend(file, piece.to.len)? != Some(piece.to) {
            return Ok(None);
        }
        self.has_backlog |= put_off.is_older_than(self.asked_at);
        Ok(Some(piece.clone()))
    }
}
