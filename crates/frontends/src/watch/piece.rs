//! What one scan found new in one file, on its way to becoming an object.

use std::fs::File;
use std::io;
use std::path::PathBuf;

use blindmesh_node::Meta;
use blindmesh_seal::{Mark, Marks, Part, Takeover};

use super::continuing::Earlier;
use super::cursors::Origin;
use super::emptying::Opening;
use super::files;
use super::fingerprint::{DigestKey, Fingerprint, Walk};
use super::joins::Join;

/// The bytes of a file between two fingerprints. There are none if only its name is new.
#[derive(Clone)]
pub struct Piece {
    /// Where its file is now.
    pub path: PathBuf,
    /// The name to save it under.
    pub name: String,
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
    /// Whether it has bytes, and does not stop inside a line of a file of lines.
    pub(super) ends_a_row: bool,
    pub(super) opening: Option<Opening>,
    pub(super) takeover: Option<Takeover>,
}

/// Reads a piece a block at a time, and only if its bytes are still the ones that the scan saw.
pub struct PieceReader {
    path: PathBuf,
    to: Fingerprint,
    file: Option<File>,
    walk: Walk,
}

impl Piece {
    /// How many bytes it has.
    pub fn size(&self) -> u64 {
        self.to.len - self.from.len
    }

    /// Whether it shows that the logger adds to its file.
    pub(super) fn adds_a_row(&self) -> bool {
        self.from.len > 0 && self.ends_a_row
    }

    /// How many bytes of deleted files a reader finds before those of its own file.
    pub fn deleted_bytes(&self) -> u64 {
        self.earlier.len
    }

    /// What was known of the join with those, before it was found.
    pub fn join(&self) -> Join {
        self.earlier.join
    }

    /// What to say of its object.
    pub fn meta(&self, key: &DigestKey) -> Meta {
        let offset = self.earlier.len + self.from.len;
        let follows_unmarked = self.earlier.is_unmarked_up_to(self.from.len, self.origin);
        let marks = Some(Marks { before: self.before, after: self.after, follows_unmarked });
        let &Self { more_follows, takeover, .. } = self;
        let part = Part { file: self.number, offset, marks, more_follows, takeover, ..Part::default() };
        // The mark stands in for the bytes that were deleted.
        let (written_ns, digest) = (self.written_ns, Some(self.to.digest(key) ^ self.earlier.mark));
        Meta { part: Some(part), written_ns, digest, ..Meta::named(&self.name) }
    }

    /// Starts to read it.
    pub fn reader(&self) -> PieceReader {
        PieceReader {
            path: self.path.clone(),
            to: self.to,
            file: None,
            walk: Walk::new(self.from, self.to.len),
        }
    }
}

impl PieceReader {
    /// Whether all of it has been read.
    pub fn is_done(&self) -> bool {
        self.walk.is_done()
    }

    /// More of the piece, or `None` if the file is no longer what the scan saw.
    pub fn next_block(&mut self) -> io::Result<Option<Vec<u8>>> {
        let block = self.read().or_else(files::unless_gone)?;
        Ok(block.filter(|_| !self.is_done() || self.walk.reached == self.to))
    }

    fn read(&mut self) -> io::Result<Option<Vec<u8>>> {
        let file = self.file.take().map_or_else(|| files::open(&self.path), Ok)?;
        self.walk.next(self.file.insert(file))
    }
}
