//! What one scan found new in one file, on its way to becoming an object.

use std::fs::File;
use std::io::{self, Write};
use std::path::PathBuf;

use blindmesh_node::Meta;
use blindmesh_seal::{Marks, Part};
use flate2::{Compression, write::GzEncoder};

use super::cursors::Cursor;
use super::files;
use super::fingerprint::Walk;

/// The bytes that a cursor has promised and not yet saved. There are none if only its name is new.
pub struct Piece {
    pub path: PathBuf,
    pub name: String,
    pub number: u64,
    pub cursor: Cursor,
}

/// A piece that was read whole, and the length of its object.
pub struct Sent {
    pub number: u64,
    pub len: u64,
}

/// Reads a piece a block at a time, and only if its bytes are the ones that were promised.
pub struct PieceReader {
    piece: Piece,
    file: Option<File>,
    walk: Walk,
    /// Each piece is a gzip member of its own, and members that are joined make a gzip file.
    gzip: Option<GzEncoder<Vec<u8>>>,
    len: u64,
    is_done: bool,
}

impl Piece {
    pub fn into_reader(self) -> PieceReader {
        let walk = Walk::new(self.cursor.saved, self.cursor.promised.len);
        PieceReader { piece: self, file: None, walk, gzip: None, len: 0, is_done: false }
    }
}

impl PieceReader {
    pub fn is_done(&self) -> bool {
        self.is_done
    }

    /// More of the object, or `None` if the file is no longer what the scan saw.
    pub fn next(&mut self) -> io::Result<Option<Vec<u8>>> {
        let block =
            if self.walk.is_done() { Some(Vec::new()) } else { self.read().or_else(files::unless_gone)? };
        let is_last = self.walk.is_done();
        let Some(block) = block.filter(|_| !is_last || self.walk.reached == self.piece.cursor.promised)
        else {
            return Ok(None);
        };
        let bytes = if self.piece.cursor.is_compressed { self.compress(&block, is_last)? } else { block };
        self.len += bytes.len() as u64;
        self.is_done = is_last;
        Ok(Some(bytes))
    }

    /// What to say of the object, and what to tell the tracker once it is saved.
    pub fn finish(self) -> (Meta, Sent) {
        let Piece { name, number, cursor, .. } = self.piece;
        let name = if cursor.is_compressed { name + ".gz" } else { name };
        let (before, after) = (cursor.saved.mark(number), cursor.promised.mark(number));
        let marks = Some(Marks { before, after, follows_unmarked: false });
        let part = Some(Part { file: number, offset: cursor.offset, marks });
        (Meta { part, ..Meta::named(name) }, Sent { number, len: self.len })
    }

    fn read(&mut self) -> io::Result<Option<Vec<u8>>> {
        let file = self.file.take().map_or_else(|| files::open(&self.piece.path), Ok)?;
        self.walk.next(self.file.insert(file))
    }

    fn compress(&mut self, block: &[u8], is_last: bool) -> io::Result<Vec<u8>> {
        let gzip = self.gzip.get_or_insert_with(|| GzEncoder::new(Vec::new(), Compression::default()));
        gzip.write_all(block)?;
        if is_last {
            gzip.try_finish()?;
        }
        Ok(std::mem::take(gzip.get_mut()))
    }
}
