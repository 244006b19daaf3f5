//! Putting a file that grew back together from its parts.
//!
//! A part's marks stand for all the bytes before it, and all up to its end. So a file is the parts that
//! lead back from its end, each step matching marks: two histories can never be mixed, and it does no harm
//! if bytes were saved twice, or in other cuts.

use std::collections::{HashMap, HashSet};
use std::ops::Range;

use blindmesh_seal::{Mark, Part};

use super::unmarked;

/// One part of a file, with what a reader knows of it.
#[derive(Clone)]
pub(crate) struct Stretch<T> {
    pub object: T,
    pub part: Part,
    pub size: u64,
    pub time_ns: u64,
    /// Whether it is retracted.
    pub is_hidden: bool,
}

/// An offset in one history of a file.
type Joint = (u64, Mark);

impl<T> Stretch<T> {
    pub fn end(&self) -> u64 {
        self.part.offset.saturating_add(self.size)
    }

    pub fn end_joint(&self) -> Option<Joint> {
        self.part.marks.map(|marks| (self.end(), marks.after))
    }

    fn start_joint(&self) -> Option<Joint> {
        self.part.marks.map(|marks| (self.part.offset, marks.before))
    }

    fn follows_unmarked(&self) -> bool {
        self.part.marks.is_some_and(|marks| marks.follows_unmarked)
    }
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

    /// Adds a piece where the last one ends.
    pub(super) fn push(pieces: &mut Vec<Self>, object: Option<T>, range: Range<u64>) {
        pieces.push(Self { start: pieces.last().map_or(0, Self::end), object, range });
    }
}

/// A file, laid out.
pub(crate) struct Stitched<T> {
    pub pieces: Vec<Piece<T>>,
    /// If it goes on from unmarked parts that overlap, and so may be of two histories: one of those.
    pub ambiguous: Option<T>,
    /// Every place at which a part is known to end inside this very history.
    joints: HashSet<Joint>,
}

impl<T> Stitched<T> {
    pub fn size(&self) -> u64 {
        self.pieces.last().map_or(0, Piece::end)
    }

    /// Whether the file begins with all the bytes up to this part's end.
    pub fn descends_from<U>(&self, other: &Stretch<U>) -> bool {
        other.end() == 0 || other.end_joint().is_some_and(|joint| self.joints.contains(&joint))
    }
}

/// The file that ends with `last`, given all the parts of the same producer and file.
///
/// What only hidden parts hold is cut out, and what no part holds is kept as a gap, never closed silently.
pub(crate) fn stitch<T: Clone>(parts: Vec<Stretch<T>>, last: &Stretch<T>) -> Stitched<T> {
    let (mut marked, unmarked): (Vec<_>, Vec<_>) = parts.into_iter().partition(|it| it.part.marks.is_some());
    let Some(end) = last.end_joint() else {
        let pieces = unmarked::stitch(unmarked, last.end());
        return Stitched { pieces, ambiguous: None, joints: HashSet::new() };
    };
    marked.sort_by_key(|part| (part.end(), part.size == 0));
    let graph = Graph::new(&marked);
    let mut joints = HashSet::new();
    let steps = graph.walk_back(end, &mut joints);

    let (mut pieces, mut ambiguous, mut reached) = (Vec::new(), None, 0);
    if let Some(first) = steps.last().filter(|first| first.follows_unmarked()) {
        reached = first.part.offset;
        ambiguous = unmarked::overlapping(&unmarked, reached);
        pieces = unmarked::stitch(unmarked, reached);
    }
    for step in steps.into_iter().rev() {
        push_gap(&mut pieces, reached..step.part.offset);
        if step.size > 0 && !step.is_hidden {
            Piece::push(&mut pieces, Some(step.object.clone()), 0..step.size);
        }
        reached = step.end();
    }
    push_gap(&mut pieces, reached..last.end());
    Stitched { pieces, ambiguous, joints }
}

fn push_gap<T>(pieces: &mut Vec<Piece<T>>, gap: Range<u64>) {
    if !gap.is_empty() {
        Piece::push(pieces, None, 0..gap.end - gap.start);
    }
}

/// What is wrong with a way back to the start of the file, worst first.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Cost {
    missing_bytes: u64,
    hidden_bytes: u64,
    parts: u64,
}

/// A file's marked parts, in order of their ends, and the best one that ends at each joint.
struct Graph<'a, T> {
    parts: &'a [Stretch<T>],
    best: HashMap<Joint, (Cost, &'a Stretch<T>)>,
}

impl<'a, T> Graph<'a, T> {
    fn new(parts: &'a [Stretch<T>]) -> Self {
        let mut best = HashMap::<_, (Cost, _)>::with_capacity(parts.len());
        // An empty part leads nowhere, unless to the unmarked ones.
        for part in parts.iter().filter(|part| part.size > 0 || part.follows_unmarked()) {
            let before = part.start_joint().filter(|_| !part.follows_unmarked());
            let unreached = Cost { missing_bytes: before.map_or(0, |(offset, _)| offset), ..Cost::default() };
            let mut cost = before.and_then(|joint| best.get(&joint)).map_or(unreached, |&(cost, _)| cost);
            cost.hidden_bytes += if part.is_hidden { part.size } else { 0 };
            cost.parts += 1;
            if let Some(end) = part.end_joint().filter(|end| best.get(end).is_none_or(|known| cost < known.0))
            {
                best.insert(end, (cost, part));
            }
        }
        Self { parts, best }
    }

    /// The parts that lead back from `end`, last first, as far as a gap. Marks prove nothing across one, so
    /// whatever lies before it is a version of its own.
    fn walk_back(&self, end: Joint, joints: &mut HashSet<Joint>) -> Vec<&'a Stretch<T>> {
        let (mut steps, mut next) = (Vec::new(), Some(end));
        while let Some(joint) = next.filter(|&(offset, _)| offset > 0) {
            joints.insert(joint);
            let Some(&(_, part)) = self.best.get(&joint) else { break };
            steps.push(part);
            next = part.start_joint().filter(|_| !part.follows_unmarked());
        }
        self.add_ancestors(joints);
        steps
    }

    /// Adds the joints on every other way back, such as those of rows that were later saved again as one.
    fn add_ancestors(&self, joints: &mut HashSet<Joint>) {
        for part in self.parts.iter().rev() {
            if part.end_joint().is_some_and(|end| joints.contains(&end)) {
                joints.extend(part.start_joint());
            }
        }
    }
}

/// Picks out the parts that nothing goes on from, when it is shown one name's parts from the latest back.
#[derive(Default)]
pub(crate) struct Tips {
    passed: HashSet<(u64, Joint)>,
    unmarked_files: HashSet<u64>,
}

impl Tips {
    pub fn is_tip<T>(&mut self, part: &Stretch<T>) -> bool {
        let file = part.part.file;
        let Some((start, end)) = part.start_joint().zip(part.end_joint()) else {
            return self.unmarked_files.insert(file);
        };
        let is_tip = self.passed.insert((file, end));
        self.passed.insert((file, start));
        self.unmarked_files.extend(part.follows_unmarked().then_some(file));
        is_tip
    }
}

#[cfg(test)]
pub(super) mod tests {
    use std::hash::{DefaultHasher, Hash, Hasher};

    use blindmesh_seal::Marks;

    use super::*;

    pub type Text = Stretch<&'static str>;

    /// A part with no marks. Capitals are hidden.
    pub fn unmarked(offset: u64, text: &'static str, time_ns: u64) -> Text {
        let (part, is_hidden) =
            (Part { file: 1, offset, marks: None, more_follows: false }, text.contains(char::is_uppercase));
        Stretch { object: text, part, size: text.len() as u64, time_ns, is_hidden }
    }

    /// `"ab|cd"` is the part `cd`, of a file that begins `abcd`. With `>` it follows unmarked parts.
    fn part(story: &'static str) -> Text {
        let mark = |text: String| {
            let mut hasher = DefaultHasher::new();
            text.to_lowercase().hash(&mut hasher);
            hasher.finish()
        };
        let (before, text) = story.split_once(['|', '>']).unwrap();
        let (after, follows_unmarked) = (mark([before, text].concat()), story.contains('>'));
        let mut part = unmarked(before.len() as u64, text, 0);
        part.part.marks = Some(Marks { before: mark(before.into()), after, follows_unmarked });
        part
    }

    /// A gap reads as question marks.
    pub fn text(pieces: &[Piece<&'static str>], range: Range<u64>) -> String {
        let text = |piece: &Piece<&'static str>| {
            let Range { start, end } = piece.clip(&range);
            &piece.object.unwrap_or("????????")[start as usize..end as usize]
        };
        pieces.iter().map(text).collect()
    }

    fn ending_with_last(parts: Vec<Text>) -> Stitched<&'static str> {
        let last = parts.last().unwrap().clone();
        stitch(parts, &last)
    }

    fn read(stories: &[&'static str]) -> String {
        text(&ending_with_last(stories.iter().map(|story| part(story)).collect()).pieces, 0..99)
    }

    #[test]
    fn two_histories_with_rows_of_one_width_are_never_mixed() {
        let both = ["|h", "h|a1", "h|b1", "hb1|b2", "ha1|a2", "ha1a2|a3", "hb1b2|b3"];
        assert_eq!(read(&both), "hb1b2b3");
        assert_eq!(read(&both[..6]), "ha1a2a3");
    }

    #[test]
    fn bytes_saved_twice_or_in_other_cuts_are_read_once() {
        assert_eq!(read(&["|ab", "ab|c", "abc|d", "ab|cde", "ab|cde", "abcde|f", "abcdef|"]), "abcdef");
    }

    #[test]
    fn a_way_that_ends_in_a_gap_is_not_taken_if_there_is_another() {
        assert_eq!(read(&["|a", "a|bcd", "abc|d", "abcd|e"]), "abcde");
    }

    #[test]
    fn nothing_is_given_from_before_a_gap() {
        assert_eq!(read(&["|ab", "abcd|e", "abcdef|g", "abcdefg|h"]), "??????gh");
        assert_eq!(read(&["|ab", "abcd|"]), "????");
        assert_eq!(read(&["|xy", "abcd|e"]), "????e");
    }

    #[test]
    fn hidden_parts_are_cut_out_and_hide_nothing_else() {
        assert_eq!(read(&["|ab", "ab|CD", "abcd|ef"]), "abef");
        assert_eq!(read(&["|ABCD", "|ab", "ab|cd"]), "abcd");
    }

    #[test]
    fn a_file_goes_on_from_its_unmarked_parts() {
        let mut parts = vec![unmarked(0, "ab", 1), unmarked(2, "cd", 2), unmarked(4, "zz", 3)];
        parts.extend([part("abcd>"), part("abcd|ef")]);
        let file = ending_with_last(parts.clone());
        assert_eq!((text(&file.pieces, 0..99).as_str(), file.ambiguous), ("abcdef", None));

        parts.insert(0, unmarked(2, "xy", 0));
        assert!(ending_with_last(parts).ambiguous.is_some());
        assert_eq!(
            text(&ending_with_last(vec![unmarked(0, "ab", 1), part("abcd>e")]).pieces, 0..99),
            "ab??e"
        );
    }

    #[test]
    fn a_file_descends_from_every_part_on_any_way_back_and_from_no_other() {
        let file = ending_with_last(["|a", "a|b", "ab|c", "a|x", "a|bc"].map(part).into());
        assert_eq!(["|a", "a|b", "a|x"].map(|story| file.descends_from(&part(story))), [true, true, false]);
    }

    #[test]
    fn each_history_has_one_tip() {
        let mut tips = Tips::default();
        let latest_first = ["ax|y", "a|x", "abc|", "ab|c", "a|b", "|a"];
        let found = latest_first.into_iter().filter(|story| tips.is_tip(&part(story)));
        assert_eq!(found.collect::<Vec<_>>(), ["ax|y", "abc|"]);
    }
}
