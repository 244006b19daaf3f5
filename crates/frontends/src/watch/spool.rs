//! The bytes that a look has taken, while they wait to be packed. Their logger may truncate its file at any moment.
//!
//! They are in files with no name, under keys that are only in memory. Nothing is flushed, so what is packed soon never
//! reaches the card.

use std::collections::VecDeque;
use std::io;
use std::ops::Range;

use blindmesh_node::Room;
use blindmesh_seal::leaving_no_plaintext;

use super::piece::PieceReader;
use super::source::{Copy, Source};

/// A file takes no further piece once it is this long. It goes when its last piece has been packed.
const FILE_BYTES: u64 = 16 << 20;
const BLOCK_BYTES: u64 = 64 << 10;

/// The file that the next piece is added to, and its length.
#[derive(Default)]
pub struct Spool(Option<(Source, u64)>);

/// The bytes of one piece, in order.
#[derive(Clone)]
pub struct Spooled(VecDeque<Stretch>);

#[derive(Clone)]
struct Stretch {
    file: Source,
    range: Range<u64>,
    /// Of all its bytes, and of those that have been read back. A card may give other bytes than it was given.
    checksum: u32,
    so_far: u32,
}

impl Spool {
    /// `None` if its file no longer has the piece.
    pub fn add(&mut self, mut reader: PieceReader, room: &Room) -> io::Result<Option<Spooled>> {
        let (file, start) = match self.0.take().filter(|(_, len)| *len < FILE_BYTES) {
            Some(last) => last,
            None => (Copy::begin(room, 0)?.finish(), 0),
        };
        let (mut end, mut checksum) = (start, 0);
        while !reader.is_done() {
            let Some(bytes) = reader.next_block()? else { return Ok(None) };
            room.make_way_for_more(end - start, bytes.len() as u64)?;
            checksum = checksum_after(checksum, &bytes);
            end = file.add_at(end, bytes)?;
        }
        self.0 = Some((file.clone(), end));
        Ok(Some(Spooled([Stretch { file, range: start..end, checksum, so_far: 0 }].into())))
    }
}

impl Spooled {
    pub fn append(&mut self, more: &Self) {
        for next in &more.0 {
            match self.0.back_mut().filter(|it| it.file.is(&next.file) && it.range.end == next.range.start) {
                Some(last) => {
                    let mut both = crc32fast::Hasher::new_with_initial(last.checksum);
                    let len = next.range.end - next.range.start;
                    both.combine(&crc32fast::Hasher::new_with_initial_len(next.checksum, len));
                    (last.checksum, last.range.end) = (both.finalize(), next.range.end);
                }
                None => self.0.push_back(next.clone()),
            }
        }
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Takes off its next block. `None` if that is damaged.
    pub fn next_block(&mut self) -> io::Result<Option<Vec<u8>>> {
        let Some(Stretch { file, range, checksum, so_far }) = self.0.front_mut() else { return Ok(None) };
        let len = BLOCK_BYTES.min(range.end - range.start);
        let bytes = file.read(range.start, len)?;
        (range.start, *so_far) = (range.start + len, checksum_after(*so_far, &bytes));
        if bytes.len() as u64 != len || range.is_empty() && so_far != checksum {
            return Ok(None);
        }
        self.0.pop_front_if(|it| it.range.is_empty());
        Ok(Some(bytes))
    }
}

fn checksum_after(so_far: u32, bytes: &[u8]) -> u32 {
    leaving_no_plaintext(|| {
        let mut hasher = crc32fast::Hasher::new_with_initial(so_far);
        hasher.update(bytes);
        hasher.finalize()
    })
}
