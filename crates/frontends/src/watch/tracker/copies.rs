//! Private copies of the rows that wait to be packed, in case their log is begun again.
//!
//! A copy goes on past the piece that waits, to the last whole row that a look has seen, and outlasts that piece.

use std::io;
use std::path::Path;

use crate::watch::fingerprint::{Fingerprint, Walk};
use crate::watch::matching::Remnant;
use crate::watch::piece::{Bytes, Piece};
use crate::watch::records::Shape;
use crate::watch::source::Source;

/// Whole rows of one log.
pub struct CopiedRows {
    pub name: String,
    source: Source,
    /// Where in the log the copy began.
    start: u64,
    /// Where its unsaved rows begin and end.
    from: Fingerprint,
    to: Fingerprint,
}

impl CopiedRows {
    /// `None` if its file no longer has the piece.
    pub fn of(piece: &Piece, scratch: &Path) -> io::Result<Option<Self>> {
        let &Piece { from, to, .. } = piece;
        let source = from.copy_on(to, &piece.bytes.open()?, scratch)?;
        Ok(source.map(|source| Self { name: piece.name.clone(), source, start: from.len, from, to }))
    }

    /// How much room it takes, with the rows that are saved by now.
    pub fn size(&self) -> u64 {
        self.to.len - self.start
    }

    pub fn end(&self) -> u64 {
        self.to.len
    }

    pub fn has(&self, piece: &Piece) -> bool {
        self.from == piece.from && self.leads(piece.from, piece.to)
    }

    /// Leaves out what is `saved`. Says whether it has rows that go on from there.
    pub fn go_on_from(&mut self, saved: Fingerprint) -> bool {
        let goes_on = saved == self.from || saved.len < self.to.len && self.leads(saved, self.to);
        self.from = saved;
        goes_on
    }

    /// Adds the whole rows that follow it in its log, up to this length. It stays as it was if the log has been rewritten.
    pub fn add_rows(&mut self, log: &Source, len: u64) -> io::Result<()> {
        if len <= self.to.len {
            return Ok(());
        }
        let end = Shape::of(log, len)?.end_of_lines(log, self.to.len, len)?.unwrap_or(0);
        let (mut walk, mut offset) = (Walk::new(self.to, end), self.to.len);
        while !walk.is_done() {
            let Some(bytes) = walk.next(log)? else { return Ok(()) };
            offset = self.source.add_at(offset, bytes)?;
        }
        self.to = walk.reached;
        Ok(())
    }

    pub fn remnant(&self) -> Remnant {
        Remnant::of_rows(self.name.clone(), self.from, self.to, Bytes::In(self.source.clone()))
    }

    fn leads(&self, from: Fingerprint, to: Fingerprint) -> bool {
        to.len <= self.to.len && from.extend(&self.source, to.len).is_ok_and(|it| it == Some(to))
    }
}
