//! Rows that pile up, and the few parts that are sent in their place.
//!
//! They pile up while the link is down, and for a while after others have left. So a row that follows a
//! silence leaves at once, and a steady stream leaves at a steady pace.
//!
//! One row hardly shrinks, and its object costs more than it does. But it must be durable at once, for the
//! logger may truncate its file at any moment. So rows are saved as ever, and *held*: nothing sends them yet.
//! When they are wanted, each file's are read from it again and saved as one part, in their place. If any
//! file has lost its rows, all go as they are.
//!
//! Gathering changes what no name reads as. So a part takes the name under which its rows were saved, even if
//! their file has been renamed since.

use std::ops::Range;

use blindmesh_seal::{Displaces, Mark};
use minicbor::{Decode, Encode};

use super::cursors::{Cursor, NameHash, Origin, hash_name};
use super::fingerprint::Fingerprint;
use super::piece::Piece;

/// The most that is held of one file. Even if it does not shrink, it makes a small object.
const FILE_BYTES: u64 = 192 << 10;
/// The most of all files, which is in memory as it is gathered.
const TOTAL_BYTES: u64 = 1 << 20;
const MAX_OBJECTS: u64 = 4096;

/// What a cursor has among the held objects.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Held {
    /// The position of the first held object of any file. Once others are held instead, this is out of date.
    #[n(0)]
    since: u64,
    #[n(1)]
    pub parts: u64,
    /// The file, before the first of those.
    #[n(2)]
    pub from: Fingerprint,
    /// The mark of that.
    #[n(3)]
    pub before: Mark,
    /// The file's own time, as of the last of them.
    #[n(4)]
    pub written_ns: Option<u64>,
    /// The name under which they were all saved.
    #[n(5)]
    pub name: NameHash,
    /// What they said of that. An earlier build left none.
    #[n(7)]
    pub displaces: Option<Displaces>,
}

impl Cursor {
    pub fn held_among(&self, held: &Range<u64>) -> Option<Held> {
        self.held.filter(|it| it.since == held.start && !held.is_empty())
    }

    /// Whether its file has left the name under which its held rows were saved.
    pub fn is_renamed_while(&self, held: &Range<u64>) -> bool {
        self.held_among(held).is_some_and(|it| Some(it.name) != self.name)
    }

    /// Notes a piece that has been saved at `position`.
    pub fn note_saved(&mut self, piece: &Piece, position: u64, held: &Range<u64>) {
        self.note_log_of(piece, blindmesh_seal::Priority::at(position));
        let &Piece { from, before, written_ns, displaces, .. } = piece;
        let name = hash_name(&piece.name);
        let displaces = Some(displaces);
        let first = Held { since: held.start, parts: 0, from, before, written_ns, name, displaces };
        let so_far = self.held_among(held).unwrap_or(first);
        self.held =
            held.contains(&position).then_some(Held { parts: so_far.parts + 1, written_ns, ..so_far });
        self.note_unsent(position);
        self.move_past(piece);
    }

    /// Has its next piece go on from this one.
    pub fn move_past(&mut self, piece: &Piece) {
        self.mark = piece.after;
        self.origin = if piece.from.len == 0 { Origin::Marked } else { self.origin };
        self.is_announced = self.name == Some(hash_name(&piece.name));
        self.is_arriving &= !self.is_announced;
        (self.forerunner, self.is_unvouched) = (None, false);
        self.saved = piece.to;
    }
}

/// Whether these pieces, each with its cursor, can be held too.
pub fn has_room<'a>(
    pieces: impl Iterator<Item = (&'a Piece, &'a Cursor)> + Clone,
    cursors: impl Iterator<Item = &'a Cursor>,
    held: &Range<u64>,
) -> bool {
    let held_bytes = |cursor: &Cursor| cursor.held_among(held).map_or(0, |it| cursor.saved.len - it.from.len);
    let total =
        cursors.map(held_bytes).sum::<u64>() + pieces.clone().map(|(piece, _)| piece.size()).sum::<u64>();
    pieces.clone().all(|(piece, cursor)| held_bytes(cursor) + piece.size() <= FILE_BYTES)
        && total <= TOTAL_BYTES
        && held.end - held.start + pieces.count() as u64 <= MAX_OBJECTS
}

/// Whether these cursors account for every held object. After a crash they may not know of the last.
pub fn are_all_of<'a>(cursors: impl Iterator<Item = &'a Cursor>, held: &Range<u64>) -> bool {
    let parts =
        cursors.filter_map(|cursor| cursor.held_among(held)).fold(0, |sum, it| it.parts.saturating_add(sum));
    parts == held.end - held.start
}
