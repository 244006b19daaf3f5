//! Putting an appended file back together from its parts.

use std::collections::BTreeMap;
use std::ops::Range;

/// A part of an appended file, as its label describes it.
pub(crate) struct Part<T> {
    pub object: T,
    pub offset: u64,
    pub size: u64,
    /// When it was saved.
    pub time_ns: u64,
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

/// The file that ends at `end`.
///
/// A gateway that is restored from an image goes on from an old offset, with other rows. So parts can
/// disagree, and those of one life are read alone wherever they make the whole file.
pub(crate) fn stitch<T>(mut parts: Vec<Part<T>>, end: u64) -> Vec<Piece<T>> {
    if let Some(chosen) = unbroken_line(&parts, end) {
        let mut chosen = chosen.into_iter();
        parts.retain(|_| chosen.next() == Some(true));
    }
    parts.retain(|part| part.offset <= end);
    parts.iter_mut().for_each(|part| part.size = part.size.min(end - part.offset));
    lay_out(parts)
}

/// For each part, whether it is among those that lead back from `end` to 0, each ending where the next begins.
fn unbroken_line<T>(parts: &[Part<T>], end: u64) -> Option<Vec<bool>> {
    let mut by_end = BTreeMap::<_, Vec<_>>::new();
    for (index, part) in parts.iter().enumerate().filter(|(_, part)| part.size > 0 && !part.hidden) {
        by_end.entry(part.offset.saturating_add(part.size)).or_default().push((index, part));
    }
    let (mut chosen, mut at, mut next_ns) = (vec![false; parts.len()], end, u64::MAX);
    while at > 0 {
        let candidates = by_end.remove(&at)?.into_iter();
        let (index, part) = candidates.max_by_key(|(_, part)| (part.time_ns <= next_ns, part.time_ns))?;
        (chosen[index], at, next_ns) = (true, part.offset, part.time_ns);
    }
    Some(chosen)
}

/// Bytes that were sent twice are read once. What only hidden parts hold is cut out, and what no part
/// holds is kept as a gap, never closed silently.
fn lay_out<T>(mut parts: Vec<Part<T>>) -> Vec<Piece<T>> {
    parts.sort_by_key(|part| part.offset);
    let mut pieces: Vec<Piece<T>> = Vec::new();
    let (mut read_to, mut known_to, mut missing) = (0, 0, 0);
    for Part { object, offset, size, hidden, .. } in parts {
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

    /// Each part is `(offset, text)`, in the order of saving. Capitals are hidden, and a gap reads as question marks.
    fn read(parts: &[(u64, &'static str)], range: Range<u64>) -> String {
        let end = parts.iter().map(|(offset, text)| offset + text.len() as u64).max().unwrap();
        let parts = parts.iter().zip(0..).map(|(&(offset, text), time_ns)| {
            let hidden = text.contains(char::is_uppercase);
            Part { object: text, offset, size: text.len() as u64, time_ns, hidden }
        });
        let text = |piece: &Piece<&'static str>| {
            let Range { start, end } = piece.clip(&range);
            &piece.object.unwrap_or("????????")[start as usize..end as usize]
        };
        stitch(parts.collect(), end).iter().map(text).collect()
    }

    #[test]
    fn bytes_sent_twice_are_read_once() {
        assert_eq!(read(&[(0, "abc"), (1, "b"), (2, "cde"), (5, "f")], 0..99), "abcdef");
    }

    #[test]
    fn of_two_lives_that_disagree_the_longer_is_read_alone() {
        let both = [(0, "ab"), (2, "cd"), (4, "ef"), (2, "1"), (3, "2"), (4, "345")];
        assert_eq!(read(&both[..5], 0..99), "abcdef");
        assert_eq!(read(&both, 0..99), "ab12345");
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
