//! Laying out parts of the first format, which have only offsets and times to go by.

use std::collections::BTreeMap;

use super::{Content, FilePart, Piece};

/// The file's first `end` bytes.
///
/// A gateway that was restored from an image went on from an old offset, with other rows. So parts can
/// disagree, and those of one life are read alone wherever they make the whole file.
pub(super) fn stitch<T>(mut parts: Vec<FilePart<T>>, end: u64) -> Vec<Piece<T>> {
    parts.sort_by_key(FilePart::end);
    if let Some(chosen) = unbroken_line(&parts, end) {
        let mut chosen = chosen.into_iter();
        parts.retain(|_| chosen.next() == Some(true));
    }
    parts.retain(|it| it.part.offset <= end);
    parts.iter_mut().for_each(|it| it.size = it.size.min(end - it.part.offset));
    lay_out(parts, end)
}

/// The parts that have bytes before `end` at the same offsets as another has.
pub(super) fn overlapping<T: Clone>(parts: &[FilePart<T>], end: u64) -> Vec<T> {
    let mut parts: Vec<_> = parts.iter().filter(|it| it.size > 0 && it.part.offset < end).collect();
    parts.sort_by_key(|it| it.part.offset);
    let (mut found, mut reached) = (Vec::new(), 0);
    for (index, it) in parts.iter().enumerate() {
        if it.part.offset < reached || parts.get(index + 1).is_some_and(|next| next.part.offset < it.end()) {
            found.push(it.object.clone());
        }
        reached = it.end().max(reached);
    }
    found
}

/// For each part, whether it is among those that lead back from `end` to 0, each ending where the next begins.
fn unbroken_line<T>(parts: &[FilePart<T>], end: u64) -> Option<Vec<bool>> {
    let mut by_end = BTreeMap::<_, Vec<_>>::new();
    for (index, part) in parts.iter().enumerate().filter(|(_, part)| part.size > 0 && !part.is_retracted) {
        by_end.entry(part.end()).or_default().push((index, part));
    }
    let (mut chosen, mut at, mut next_ns) = (vec![false; parts.len()], end, u64::MAX);
    while at > 0 {
        let candidates = by_end.remove(&at)?.into_iter();
        let (index, it) = candidates.max_by_key(|(_, it)| (it.time_ns <= next_ns, it.time_ns))?;
        (chosen[index], at, next_ns) = (true, it.part.offset, it.time_ns);
    }
    Some(chosen)
}

/// Bytes that were sent twice are read once.
fn lay_out<T>(mut parts: Vec<FilePart<T>>, file_end: u64) -> Vec<Piece<T>> {
    parts.sort_by_key(|it| it.part.offset);
    let mut pieces = Vec::new();
    let (mut read_to, mut known_to, mut missing) = (0, 0, 0);
    for part in parts {
        let (offset, end) = (part.part.offset, part.end());
        missing += offset.saturating_sub(known_to);
        known_to = end.max(known_to);
        if part.is_retracted || end <= read_to {
            continue;
        }
        Piece::push(&mut pieces, Content::Gap, 0..missing);
        Piece::push(&mut pieces, Content::Object(part.object), read_to.saturating_sub(offset)..part.size);
        (read_to, missing) = (end, 0);
    }
    Piece::push(&mut pieces, Content::Gap, 0..file_end.saturating_sub(known_to));
    pieces
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::super::stitch::tests::{text, unmarked};
    use super::*;

    /// Each part is `(offset, text)`, in the order of saving.
    fn read(parts: &[(u64, &'static str)], range: Range<u64>) -> String {
        let parts: Vec<_> =
            parts.iter().zip(0..).map(|(part, time)| unmarked(part.0, part.1, time)).collect();
        let end = parts.iter().map(FilePart::end).max().unwrap();
        text(&stitch(parts, end), range)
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
