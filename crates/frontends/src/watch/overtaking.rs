//! A file's parts can be in several logs, so a later one may arrive weeks before an earlier.

use blindmesh_seal::{Anchor, Priority};

use super::cursors::Cursor;
use super::piece::Piece;

impl Cursor {
    /// The log of its last bytes, if they still wait there, behind the readings.
    pub fn slow_log(&self) -> Option<Priority> {
        self.last_slow_log.filter(|&log| self.unsent().any(|unsent| Priority::at(unsent.end) == log))
    }

    /// What a piece that begins at `offset` says, so that readers can have the bytes before those that it may overtake.
    pub fn anchor_for(&self, offset: u64) -> Option<Anchor> {
        let may_overtake = self.unsent().any(|unsent| Priority::at(unsent.end) > Priority::Normal);
        self.anchor.filter(|anchor| may_overtake && anchor.offset < self.earlier.len + offset)
    }

    /// It comes before all else that is noted of a piece.
    pub fn note_log_of(&mut self, piece: &Piece, log: Priority) {
        if piece.from.len == 0 {
            self.anchor = None;
        } else if log > Priority::Normal && piece.size() > 0 && self.slow_log().is_none() {
            self.anchor = Some(Anchor { offset: piece.earlier.len + piece.from.len, mark: piece.before });
        }
        if piece.size() > 0 {
            self.last_slow_log = Some(log).filter(|&log| log > Priority::Normal);
        }
    }
}
