//! Putting an appended file back together from its parts.

use std::ops::Range;

/// A part of an appended file, as its label describes it.
pub(crate) struct Part<T> {
    pub object: T,
    pub offset: u64,
    pub size: u64,
    /// Suspect or retracted.
    pub hidden: bool,
}

/// A stretch of the file as it is read.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Piece<T> {
    /// Where it starts in the file.
    pub start: u64,
    /// `None` for a gap: a part that has not arrived.
    pub object: Option<T>,
    /// The bytes of that object.
    pub range: Range<u64>,
}

impl<T> Piece<T> {
    pub fn end(&self) -> u64 {
        self.start.saturating_add(self.range.end - self.range.start)
    }

    /// The bytes of the object that fall in this range of the file.
    pub fn clip(&self, file: &Range<u64>) -> Range<u64> {
        let within = |offset: u64| self.range.start + (offset.clamp(self.start, self.end()) - self.start);
        within(file.start)..within(file.end)
    }
}

/// Lays out parts. Bytes that were sent twice are read once. What only hidden parts hold is cut out, and
/// what no part holds is kept as a gap, never closed silently.
pub(crate) fn stitch<T>(mut parts: Vec<Part<T>>) -> Vec<Piece<T>> {
    parts.sort_by_key(|part| part.offset);
    let mut pieces: Vec<Piece<T>> = Vec::new();
    let (mut read_to, mut known_to, mut missing) = (0, 0, 0);
    for Part { object, offset, size, hidden } in parts {
        let end = offset.saturating_add(size);
        missing += offset.saturating_sub(known_to);
        known_to = end.max(known_to);
        if hidden || end <= read_to {
            continue;
        }
        let mut push = |object, range| {
            let start = pieces.last().map_or(0, Piece::end);
            pieces.push(Piece { start, object, range });
        };
        if missing > 0 {
            push(None, 0..std::mem::take(&mut missing));
        }
        push(Some(object), read_to.saturating_sub(offset)..size);
        read_to = end;
    }
    pieces
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each part is `(offset, text)`. Capitals are hidden, and a gap reads as question marks.
    fn read(parts: &[(u64, &'static str)], range: Range<u64>) -> String {
        let parts = parts.iter().map(|&(offset, text)| {
            let hidden = text.contains(char::is_uppercase);
            Part { object: text, offset, size: text.len() as u64, hidden }
        });
        let text = |piece: &Piece<&'static str>| {
            let Range { start, end } = piece.clip(&range);
            &piece.object.unwrap_or("????????")[start as usize..end as usize]
        };
        stitch(parts.collect()).iter().map(text).collect()
    }

    #[test]
    fn bytes_sent_twice_are_read_once() {
        assert_eq!(read(&[(0, "abc"), (1, "b"), (2, "cde"), (5, "f")], 0..99), "abcdef");
    }

    #[test]
    fn a_range_may_span_parts() {
        assert_eq!(read(&[(0, "abc"), (2, "cde"), (5, "fg")], 2..6), "cdef");
    }

    #[test]
    fn a_missing_part_stays_a_gap() {
        assert_eq!(read(&[(2, "cd"), (5, "f")], 0..99), "??cd?f");
    }

    #[test]
    fn hidden_parts_are_cut_out_and_hide_nothing_else() {
        assert_eq!(read(&[(0, "ab"), (2, "CD"), (4, "ef"), (9, "X")], 0..99), "abef");
        assert_eq!(read(&[(0, "ABCDEF"), (0, "ab"), (2, "cd")], 0..99), "abcd");
    }
}
