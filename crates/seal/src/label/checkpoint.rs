//! A hash of a growing file's recent rows, by which a reader checks them when a librarian has packed them again.
//!
//! The hash is chained row by row. So it does not depend on how the rows were cut into parts, and whoever is keeping it
//! up keeps none of them.

use std::ops::Range;

use super::{Mark, Part};
use crate::Error;
use crate::layout::{Fields, put_varint};

/// No checkpoint stands for more, so a reader fetches no more than this for the sake of one row.
pub const MAX_CHECKPOINT_BYTES: u64 = 1 << 20;

/// One part in so many has one. That adds about 0.3% to the radio of rows that leave one by one.
const PARTS_APART: u32 = 16;
/// A new hash begins after a checkpoint that stands for this much.
const ENOUGH_BYTES: u64 = MAX_CHECKPOINT_BYTES / 2;
const ENOUGH_PARTS: u32 = 1536;

/// Stands for the last `len` bytes of a file, up to the end of the part whose label has it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Checkpoint {
    len: u64,
    hash: [u8; 16],
}

/// The hash of a file's rows since the start of some part.
#[derive(Clone, Copy)]
pub struct RowHash {
    /// The offset and the mark that it has reached.
    end: (u64, Mark),
    len: u64,
    parts: u32,
    hash: [u8; 32],
}

impl Checkpoint {
    /// The bytes of the file that it stands for, if it is in the label of this part.
    pub fn bytes_of(&self, part: Part, size: u64) -> Option<Range<u64>> {
        let end = part.offset.checked_add(size)?;
        Some(end.checked_sub(self.len)?..end)
    }

    /// Whether these are its bytes. `first_mark` is the mark at the end of the first of their parts.
    pub fn matches(&self, first_mark: Mark, bytes: &[u8]) -> bool {
        bytes.len() as u64 == self.len && with_rows(beginning(first_mark), bytes).starts_with(&self.hash)
    }

    pub(super) fn to_bytes(self) -> Vec<u8> {
        let mut bytes = Vec::new();
        put_varint(&mut bytes, self.len);
        bytes.extend(self.hash);
        bytes
    }

    pub(super) fn parse(bytes: &[u8]) -> Result<Self, Error> {
        let mut fields = Fields(bytes);
        let checkpoint = Self { len: fields.varint()?, hash: fields.array()? };
        if !(1..=MAX_CHECKPOINT_BYTES).contains(&checkpoint.len) {
            return Err(Error::OutOfBounds("checkpoint"));
        }
        fields.finish().map(|()| checkpoint)
    }
}

impl RowHash {
    /// Takes in a part's bytes, after `before` if the part goes on from that. Gives the hash for the next part to go on
    /// from, and the checkpoint for this one's label, if it is due one.
    pub fn extend(before: Option<Self>, part: Part, bytes: &[u8]) -> (Option<Self>, Option<Checkpoint>) {
        let size = bytes.len() as u64;
        let Some(marks) = part.marks.filter(|_| bytes.ends_with(b"\n") && size <= MAX_CHECKPOINT_BYTES)
        else {
            return (None, None);
        };
        let before = before.filter(|it| it.is_before(part) && it.len + size <= MAX_CHECKPOINT_BYTES);
        let (len, parts, hash) =
            before.map_or((0, 0, beginning(marks.after)), |it| (it.len, it.parts, it.hash));
        let end = (part.offset.saturating_add(size), marks.after);
        let next = Self { end, len: len + size, parts: parts + 1, hash: with_rows(hash, bytes) };
        if !next.parts.is_multiple_of(PARTS_APART) {
            return (Some(next), None);
        }
        let checkpoint = Checkpoint { len: next.len, hash: std::array::from_fn(|at| next.hash[at]) };
        (Some(next).filter(|it| it.len < ENOUGH_BYTES && it.parts < ENOUGH_PARTS), Some(checkpoint))
    }

    /// Whether a part of its file begins where it ends.
    pub fn is_before(&self, part: Part) -> bool {
        part.marks.is_some_and(|marks| self.end == (part.offset, marks.before))
    }
}

/// The mark is random, and is in another label. So whoever opens only a checkpoint's cannot check a guess at the rows.
fn beginning(first_mark: Mark) -> [u8; 32] {
    blake3::derive_key("blindmesh/5 checkpoint", &first_mark.to_le_bytes())
}

fn with_rows(hash: [u8; 32], bytes: &[u8]) -> [u8; 32] {
    bytes.split_inclusive(|&byte| byte == b'\n').fold(hash, |hash, row| blake3::keyed_hash(&hash, row).into())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Marks;

    /// Each checkpoint of a file of so many rows, with the row whose label has it.
    fn checkpoints(rows: u64) -> Vec<(u64, Checkpoint)> {
        let (mut hash, mut found) = (None, Vec::new());
        for row in 0..rows {
            let marks = Some(Marks { before: row, after: row + 1, follows_unmarked: false });
            let (next, checkpoint) = RowHash::extend(
                hash,
                Part { offset: 6 * row, marks, ..Part::default() },
                &text(row..row + 1),
            );
            hash = next;
            found.extend(checkpoint.map(|it| (row, Checkpoint::parse(&it.to_bytes()).unwrap())));
        }
        found
    }

    fn text(rows: Range<u64>) -> Vec<u8> {
        rows.flat_map(|row| format!("{row:05}\n").into_bytes()).collect()
    }

    #[test]
    fn a_checkpoint_matches_its_rows_and_nothing_else() {
        let [(15, _), (31, checkpoint)] = checkpoints(40)[..] else { panic!("one row in 16 has one") };
        assert!(checkpoint.matches(1, &text(0..32)));
        assert!(!checkpoint.matches(2, &text(0..32)));
        assert!(!checkpoint.matches(1, &text(0..31)));
        assert!(!checkpoint.matches(1, &[text(1..2), text(0..1), text(2..32)].concat()));
    }

    #[test]
    fn a_long_file_begins_a_new_hash_just_after_a_checkpoint() {
        let (row, last) = *checkpoints(1600).last().unwrap();
        assert!(row == 1599 && last.matches(1537, &text(1536..1600)));
    }
}
