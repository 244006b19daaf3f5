//! What one scan found new in one file, on its way to becoming an object.

use std::io;
use std::time::Instant;

use blindmesh_node::Meta;
use blindmesh_seal::{
    Anchor, Displaces, Mark, Marks, Part, Priority, Warrant, key_of_twin_note, merged_name,
};

use super::cards::Place;
use super::cursors::{Earlier, Origin};
use super::files;
use super::fingerprint::{DigestKey, Fingerprint, Walk};
use super::source::{Scrap, Source};
use super::spool::Spooled;

/// The most of a file of rows that one part takes.
pub const MAX_PART_BYTES: u64 = 16 << 20;

/// The bytes of a file between two fingerprints. There are none if only its name is new.
#[derive(Clone)]
pub struct Piece {
    /// The name to save it under.
    pub name: String,
    pub(super) bytes: Bytes,
    pub(super) number: u64,
    pub(super) origin: Origin,
    pub(super) earlier: Earlier,
    pub(super) from: Fingerprint,
    pub(super) to: Fingerprint,
    /// The marks of `from` and `to`.
    pub(super) before: Mark,
    pub(super) after: Mark,
    /// The file's own time, when the scan found these bytes.
    pub(super) written_ns: Option<u64>,
    /// Whether the file had more than one part can take.
    pub(super) more_follows: bool,
    /// Whether more of its file is likely to follow, with which it could be gathered.
    pub(super) is_of_a_stream: bool,
    /// Whether it is of that or of a declared log, so that no later state of its file can stand for it.
    pub(super) is_of_a_log: bool,
    /// Whether earlier runs have ended before they could pack it, so that this one is to be quick about it.
    pub(super) is_hurried: bool,
    /// The least room that it takes once it is packed, if a try has found too little.
    pub(super) unfit_bytes: Option<u64>,
    /// Whether its size was taken from the allowance.
    pub(super) is_on_allowance: bool,
    /// Since when its file has had something to save.
    pub(super) waiting_since: Option<Instant>,
    /// Once it is saved: how much of it is copied from an earlier object.
    pub(super) copied_bytes: u64,
    pub(super) displaces: Displaces,
    pub(super) anchor: Option<Anchor>,
    pub(super) warrant: Option<Warrant>,
    /// The log that it goes in, whatever its name and size.
    pub(super) log: Option<Priority>,
}

/// Where a piece is read from. A scan can find more pieces than a process may have open files.
#[derive(Clone)]
pub enum Bytes {
    At(Place),
    In(Source),
    /// A private copy of just the piece.
    Only(Scrap),
    Spooled(Spooled),
}

/// Reads a piece a block at a time, and only if its bytes are still the ones that the scan saw.
pub struct PieceReader {
    bytes: Bytes,
    to: Fingerprint,
    /// `None` if the piece has no bytes.
    walk: Option<Walk>,
}

impl Bytes {
    pub fn open(&self) -> io::Result<Source> {
        match self {
            Self::At(place) => Source::open(place),
            Self::In(source) => Ok(source.clone()),
            Self::Only(_) | Self::Spooled(_) => Err(io::ErrorKind::NotFound.into()),
        }
    }
}

impl Piece {
    /// How many bytes it has.
    pub fn size(&self) -> u64 {
        self.to.len - self.from.len
    }

    /// Whether only the logger's own file has its bytes.
    pub(super) fn is_read_in_place(&self) -> bool {
        self.size() > 0
            && match &self.bytes {
                Bytes::At(_) => true,
                Bytes::In(source) => !source.is_private(),
                Bytes::Only(_) | Bytes::Spooled(_) => false,
            }
    }

    /// What to say of its object.
    pub fn meta(&self, key: &DigestKey) -> Meta {
        if matches!(self.warrant, Some(Warrant::Twin(_))) && self.name == merged_name(self.number) {
            return self.note_of_a_twin();
        }
        let offset = self.earlier.len + self.from.len;
        let follows_unmarked = self.earlier.is_unmarked_up_to(self.from.len, self.origin);
        let marks = Some(Marks { before: self.before, after: self.after, follows_unmarked });
        let (more_follows, displaces) = (self.more_follows, Some(self.displaces));
        let part = Part {
            file: self.number,
            offset,
            marks,
            more_follows,
            displaces,
            anchor: self.anchor,
            warrant: self.warrant,
            takeover: None,
        };
        // The mark stands in for the bytes that an earlier build joined it to.
        let digest = (!self.to.is_blank()).then(|| self.to.digest(key) ^ self.earlier.mark);
        Meta {
            part: Some(part),
            written_ns: self.written_ns,
            digest,
            priority: self.log,
            ..Meta::named(&self.name)
        }
    }

    /// That is an empty file of its own.
    fn note_of_a_twin(&self) -> Meta {
        let (file, marks) =
            (key_of_twin_note(self.number), Marks { before: 0, after: 0, follows_unmarked: false });
        let (marks, displaces, warrant) = (Some(marks), Some(self.displaces), self.warrant);
        let part = Some(Part { file, marks, displaces, warrant, ..Part::default() });
        Meta { part, written_ns: self.written_ns, priority: self.log, ..Meta::named(merged_name(file)) }
    }

    /// Starts to read it.
    pub fn reader(&self) -> PieceReader {
        PieceReader::new(self.bytes.clone(), self.from, self.to)
    }
}

impl PieceReader {
    pub(super) fn new(bytes: Bytes, from: Fingerprint, to: Fingerprint) -> Self {
        Self { bytes, to, walk: (to.len > from.len).then(|| Walk::new(from, to.len)) }
    }

    /// Whether all of it has been read.
    pub fn is_done(&self) -> bool {
        self.walk.as_ref().is_none_or(Walk::is_done)
    }

    /// More of the piece, or `None` if the file is no longer what the scan saw.
    pub fn next_block(&mut self) -> io::Result<Option<Vec<u8>>> {
        self.read().or_else(files::unless_gone)
    }

    fn read(&mut self) -> io::Result<Option<Vec<u8>>> {
        if let Bytes::Only(copy) = &self.bytes {
            self.walk = None;
            return copy.read().map(Some);
        }
        if let Bytes::Spooled(rest) = &mut self.bytes {
            let block = rest.next_block();
            self.walk.take_if(|_| rest.is_empty());
            return block;
        }
        let Some(walk) = &mut self.walk else { return Ok(None) };
        let file = self.bytes.open()?;
        self.bytes = Bytes::In(file.clone());
        Ok(walk.next(&file)?.filter(|_| !walk.is_done() || walk.reached == self.to))
    }
}
