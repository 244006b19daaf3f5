//! Putting a file that grew back together from its parts.
//!
//! A part's marks stand for all the bytes before it, and all up to its end. So a file is a route of parts from
//! its start to its end, each step matching marks: two histories can never be mixed, and it does no harm
//! if bytes were saved twice, or in other cuts.
//!
//! A year's file can have half a million parts. So they pass through in order of offset, and a route remembers each
//! full page of them only by its two ends. A read finds a page's parts again when it gets there.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::mem;
use std::ops::Range;
use std::rc::Rc;

use blindmesh_seal::{Mark, Part};

use super::unmarked;

const PAGE_PARTS: usize = 1024;
/// A part that was saved twice, with more than this many between, is listed as a version of its own.
const RECENT_JOINTS: usize = 4096;

/// One part of a file, with what a reader knows of it.
#[derive(Clone)]
pub(crate) struct FilePart<T> {
    pub object: T,
    pub part: Part,
    pub size: u64,
    pub time_ns: u64,
    pub is_retracted: bool,
    /// The stretches of its file, within it and in order, that were retracted in other parts.
    pub hidden: Vec<Range<u64>>,
}

/// An offset in one history of a file.
pub(crate) type Joint = (u64, Mark);

impl<T> FilePart<T> {
    pub fn end(&self) -> u64 {
        self.part.offset.saturating_add(self.size)
    }

    /// Its start and its end, unless it is of the first format.
    pub fn joints(&self) -> Option<Range<Joint>> {
        self.part.marks.map(|marks| (self.part.offset, marks.before)..(self.end(), marks.after))
    }

    pub fn anchor(&self) -> Option<Joint> {
        self.part.anchor.map(|anchor| (anchor.offset, anchor.mark))
    }

    fn follows_unmarked(&self) -> bool {
        self.part.marks.is_some_and(|marks| marks.follows_unmarked)
    }
}

/// Some bytes of the file as it is read.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Piece<T> {
    /// Where it starts in the file.
    pub start: u64,
    pub content: Content<T>,
    /// Which bytes of the content.
    pub range: Range<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Content<T> {
    /// Parts that have not arrived.
    Gap,
    Object(T),
    /// All the parts between two joints.
    Page(Range<Joint>),
}

impl<T> Piece<T> {
    pub fn end(&self) -> u64 {
        self.start.saturating_add(self.range.end - self.range.start)
    }

    pub fn object(&self) -> Option<&T> {
        if let Content::Object(object) = &self.content { Some(object) } else { None }
    }

    /// The bytes of the content that fall in this range of the file.
    pub fn clip(&self, file: &Range<u64>) -> Range<u64> {
        let within = |offset: u64| self.range.start + (offset.clamp(self.start, self.end()) - self.start);
        within(file.start)..within(file.end)
    }

    /// Adds a piece where the last one ends, unless it is empty.
    pub(super) fn push(pieces: &mut Vec<Self>, content: Content<T>, range: Range<u64>) {
        if !range.is_empty() {
            pieces.push(Self { start: size_of(pieces), content, range });
        }
    }
}

pub(crate) fn size_of<T>(pieces: &[Piece<T>]) -> u64 {
    pieces.last().map_or(0, Piece::end)
}

/// A file, laid out. What only retracted parts hold is cut out, and what no part holds is a gap, never closed silently.
#[derive(Clone)]
pub(crate) struct Stitched<T> {
    pub pieces: Vec<Piece<T>>,
    /// The bytes that were cut out, as they were written, in order. Each has the place at which they would be read.
    pub cuts: Vec<(u64, Range<u64>)>,
    /// If it goes on from unmarked parts that overlap, and so may be of two histories: those.
    pub ambiguous: Vec<T>,
}

/// What is wrong with a route, worst first.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Cost {
    missing_bytes: u64,
    retracted_bytes: u64,
    parts: u64,
}

/// Parts that follow each other. Marks prove nothing across a gap, so what lies before one is a version of its own,
/// unless an anchor names it.
#[derive(Clone)]
struct Route<T> {
    cost: Cost,
    /// Where its first part starts, and whether unmarked parts come before that.
    origin: (u64, bool),
    /// That of its first part.
    anchor: Option<Joint>,
    file: Stitched<T>,
    /// Where the page that is being filled starts: its joint, and the index of its first piece.
    page: (Joint, usize),
}

impl<T: Clone> Route<T> {
    fn starting_at(joint: Joint, follows_unmarked: bool) -> Self {
        let cost = Cost { missing_bytes: if follows_unmarked { 0 } else { joint.0 }, ..Cost::default() };
        let file = Stitched { pieces: Vec::new(), cuts: Vec::new(), ambiguous: Vec::new() };
        Self { cost, origin: (joint.0, follows_unmarked), anchor: None, file, page: (joint, 0) }
    }

    fn cost_with(&self, part: &FilePart<T>) -> Cost {
        let retracted_bytes =
            self.cost.retracted_bytes.saturating_add(if part.is_retracted { part.size } else { 0 });
        Cost { retracted_bytes, parts: self.cost.parts + 1, ..self.cost }
    }

    fn push(&mut self, part: FilePart<T>, end: Joint, page_parts: usize) {
        self.cost = self.cost_with(&part);
        let Stitched { pieces, cuts, .. } = &mut self.file;
        if part.is_retracted {
            cuts.push((size_of(pieces), part.part.offset..part.end()));
        } else {
            let mut from = 0;
            for bytes in part.hidden {
                Piece::push(
                    pieces,
                    Content::Object(part.object.clone()),
                    from..bytes.start - part.part.offset,
                );
                from = bytes.end - part.part.offset;
                cuts.push((size_of(pieces), bytes));
            }
            Piece::push(pieces, Content::Object(part.object), from..part.size);
        }
        let (start, first) = self.page;
        if pieces.len() - first >= page_parts {
            let bytes = size_of(pieces) - pieces[first].start;
            pieces.truncate(first);
            Piece::push(pieces, Content::Page(start..end), 0..bytes);
            self.page = (end, pieces.len());
        }
    }
}

/// Takes one file's parts in order of offset, the empty ones first, and keeps the best route to each joint.
pub(crate) struct Stitcher<T> {
    /// The routes that end at the offset that has been reached.
    here: BTreeMap<Joint, Rc<Route<T>>>,
    /// Those that end further on. Each one's last part is added only there, by when it seldom has to be copied.
    ahead: BTreeMap<Joint, (Rc<Route<T>>, FilePart<T>)>,
    unmarked: Vec<FilePart<T>>,
    /// The joints whose routes are kept once they are passed, and those routes.
    anchors: BTreeSet<Joint>,
    to_anchors: BTreeMap<Joint, Route<T>>,
    /// Whether routes start at one joint only.
    has_one_start: bool,
    page_parts: usize,
}

impl<T: Clone> Stitcher<T> {
    pub fn new() -> Self {
        let (here, ahead, unmarked, anchors, to_anchors) = Default::default();
        Self { here, ahead, unmarked, anchors, to_anchors, has_one_start: false, page_parts: PAGE_PARTS }
    }

    /// Ignores every part that does not lead on from this joint.
    pub fn starting_at(joint: Joint) -> Self {
        let here = BTreeMap::from([(joint, Rc::new(Route::starting_at(joint, false)))]);
        Self { here, has_one_start: true, ..Self::new() }
    }

    /// Lets a file have what leads up to these joints, before a gap.
    pub fn with_anchors(self, anchors: BTreeSet<Joint>) -> Self {
        Self { anchors, ..self }
    }

    pub fn without_pages(self) -> Self {
        Self { page_parts: usize::MAX, ..self }
    }

    pub fn add(&mut self, part: FilePart<T>) {
        let Some(Range { start, end }) = part.joints() else { return self.unmarked.push(part) };
        self.advance_to(start.0);
        // An empty part leads nowhere, unless from the unmarked ones.
        if part.size == 0 && !part.follows_unmarked() {
            return;
        }
        let route = match self.here.get(&start) {
            Some(route) if self.has_one_start || !part.follows_unmarked() => route.clone(),
            None if self.has_one_start => return,
            _ => {
                Rc::new(Route { anchor: part.anchor(), ..Route::starting_at(start, part.follows_unmarked()) })
            }
        };
        if self.ahead.get(&end).is_none_or(|(known, last)| route.cost_with(&part) < known.cost_with(last)) {
            self.ahead.insert(end, (route, part));
        }
    }

    fn advance_to(&mut self, offset: u64) {
        self.here.retain(|joint, _| joint.0 == offset);
        while let Some(entry) = self.ahead.first_entry().filter(|entry| entry.key().0 <= offset) {
            let (joint, (mut route, part)) = entry.remove_entry();
            if self.anchors.contains(&joint) {
                let mut to_anchor = Route::clone(&route);
                to_anchor.push(part.clone(), joint, self.page_parts);
                self.to_anchors.insert(joint, to_anchor);
            }
            if joint.0 == offset
                && self.here.get(&joint).is_none_or(|known| route.cost_with(&part) < known.cost)
            {
                Rc::make_mut(&mut route).push(part, joint, self.page_parts);
                self.here.insert(joint, route);
            }
        }
    }

    fn route_to(&mut self, end: Joint) -> Option<Route<T>> {
        self.advance_to(end.0);
        self.here.remove(&end).map(Rc::unwrap_or_clone)
    }

    /// The parts that lead to a joint, if any do.
    pub fn parts_up_to(mut self, end: Joint) -> Option<Stitched<T>> {
        Some(self.route_to(end)?.file)
    }

    /// The whole file that ends with `last`. No part that starts beyond its end may have been added.
    pub fn file_up_to(mut self, last: &FilePart<T>) -> Stitched<T> {
        let mut route = match last.joints() {
            Some(Range { end, .. }) => self
                .route_to(end)
                .unwrap_or_else(|| Route { anchor: last.anchor(), ..Route::starting_at(end, false) }),
            None => Route::starting_at((last.end(), Mark::default()), true),
        };
        // Each with the length of the gap before it, the last first.
        let mut stretches = Vec::new();
        while let Some(anchor) = route.anchor.filter(|anchor| anchor.0 < route.origin.0 && !route.origin.1)
            && let Some(earlier) = self.to_anchors.remove(&anchor)
        {
            stretches.push((route.origin.0 - anchor.0, mem::replace(&mut route, earlier).file));
        }
        stretches.push((0, route.file));
        let (origin, follows_unmarked) = route.origin;
        let mut file = Stitched { pieces: Vec::new(), cuts: Vec::new(), ambiguous: Vec::new() };
        if follows_unmarked {
            let retracted = self.unmarked.iter().filter(|it| it.is_retracted && it.part.offset < origin);
            file.cuts.extend(retracted.map(|it| (0, it.part.offset..it.end())));
            if last.part.marks.is_some() {
                file.ambiguous = unmarked::overlapping(&self.unmarked, origin);
            }
            file.pieces = unmarked::stitch(self.unmarked, origin);
        } else {
            Piece::push(&mut file.pieces, Content::Gap, 0..origin);
        }
        for (gap, stretch) in stretches.into_iter().rev() {
            Piece::push(&mut file.pieces, Content::Gap, 0..gap);
            let before = size_of(&file.pieces);
            file.cuts.extend(stretch.cuts.into_iter().map(|(at, bytes)| (before.saturating_add(at), bytes)));
            for piece in stretch.pieces {
                Piece::push(&mut file.pieces, piece.content, piece.range);
            }
        }
        file
    }
}

/// Picks out the parts that nothing goes on from, when it is shown one name's parts from the latest back.
#[derive(Clone, Default)]
pub(crate) struct Tips {
    /// Where parts begin whose predecessors have not been shown yet.
    awaited: HashSet<(u64, Joint)>,
    /// Where the latest parts ended, and those before them.
    recent: [HashSet<(u64, Joint)>; 2],
    unmarked_files: HashSet<u64>,
}

impl Tips {
    pub fn is_tip<T>(&mut self, part: &FilePart<T>) -> bool {
        let file = part.part.file;
        let Some(Range { start, end }) = part.joints() else { return self.unmarked_files.insert(file) };
        let was_awaited = self.awaited.remove(&(file, end));
        let is_repeat = self.recent.iter().any(|recent| recent.contains(&(file, end)));
        if self.recent[0].len() >= RECENT_JOINTS {
            self.recent[1] = mem::take(&mut self.recent[0]);
        }
        self.recent[0].insert((file, end));
        // Few files have an empty part before their first bytes, and each would otherwise be awaited for ever.
        if start.0 == 0 { &mut self.recent[0] } else { &mut self.awaited }.insert((file, start));
        if part.follows_unmarked() {
            self.unmarked_files.insert(file);
        }
        !was_awaited && !is_repeat
    }
}

#[cfg(test)]
pub(super) mod tests {
    use std::hash::{DefaultHasher, Hash, Hasher};

    use blindmesh_seal::Marks;

    use super::*;

    pub type Text = FilePart<&'static str>;

    /// A part with no marks. Capitals are retracted.
    pub fn unmarked(offset: u64, text: &'static str, time_ns: u64) -> Text {
        let (part, is_retracted) =
            (Part { file: 1, offset, ..Part::default() }, text.contains(char::is_uppercase));
        FilePart { object: text, part, size: text.len() as u64, time_ns, is_retracted, hidden: Vec::new() }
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
            &piece.object().unwrap_or(&"????????")[start as usize..end as usize]
        };
        pieces.iter().map(text).collect()
    }

    fn fed(
        mut stitcher: Stitcher<&'static str>,
        parts: &[Text],
        offsets: Range<u64>,
    ) -> Stitcher<&'static str> {
        let mut parts = Vec::from_iter(parts.iter().filter(|it| offsets.contains(&it.part.offset)).cloned());
        parts.sort_by_key(|it| (it.part.offset, it.size > 0));
        parts.into_iter().for_each(|part| stitcher.add(part));
        stitcher
    }

    /// With pages of two parts, each of which is then looked up again.
    fn ending_with_last(parts: Vec<Text>) -> Stitched<&'static str> {
        let last = parts.last().unwrap();
        let mut file =
            fed(Stitcher { page_parts: 2, ..Stitcher::new() }, &parts, 0..last.end() + 1).file_up_to(last);
        for piece in mem::take(&mut file.pieces) {
            let mut found = vec![piece.clone()];
            if let Content::Page(Range { start, end }) = piece.content {
                let stitcher = fed(Stitcher::starting_at(start), &parts, start.0..end.0);
                found = stitcher.parts_up_to(end).unwrap().pieces;
            }
            found.into_iter().for_each(|it| Piece::push(&mut file.pieces, it.content, it.range));
            assert_eq!(size_of(&file.pieces), piece.start + piece.range.end - piece.range.start);
        }
        file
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
    fn an_anchor_gives_its_own_history_before_a_gap_and_no_other() {
        let anchored = |story, to| {
            let (mut anchored, (offset, mark)) = (part(story), part(to).joints().unwrap().end);
            anchored.part.anchor = Some(blindmesh_seal::Anchor { offset, mark });
            anchored
        };
        for (start, expected) in [("|ab", "ab??e??h"), ("|xy", "????e??h")] {
            let parts =
                [part(start), part("ab|x"), anchored("abcd|e", "|ab"), anchored("abcdefg|h", "abcd|e")];
            let stitcher = Stitcher::new().with_anchors(parts.iter().filter_map(Text::anchor).collect());
            assert_eq!(text(&fed(stitcher, &parts, 0..9).file_up_to(&parts[3]).pieces, 0..99), expected);
        }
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
        assert_eq!((text(&file.pieces, 0..99).as_str(), file.ambiguous), ("abcdef", vec![]));

        parts.insert(0, unmarked(2, "xy", 0));
        assert_eq!(ending_with_last(parts).ambiguous, ["xy", "cd"]);
        assert_eq!(
            text(&ending_with_last(vec![unmarked(0, "ab", 1), part("abcd>e")]).pieces, 0..99),
            "ab??e"
        );
    }

    #[test]
    fn a_file_descends_from_every_part_on_any_way_back_and_from_no_other() {
        let parts = ["|a", "a|b", "ab|c", "a|x", "a|bc"].map(part);
        let descends_from = |story| {
            let (start, end) = (part(story).joints().unwrap().end, parts[4].joints().unwrap().end);
            fed(Stitcher::starting_at(start), &parts, start.0..end.0).parts_up_to(end).is_some()
        };
        assert_eq!(["|a", "a|b", "a|x"].map(descends_from), [true, true, false]);
    }

    #[test]
    fn each_history_has_one_tip() {
        let mut tips = Tips::default();
        let latest_first = ["ax|y", "a|x", "abc|", "ab|c", "a|b", "|a"];
        let found = latest_first.into_iter().filter(|story| tips.is_tip(&part(story)));
        assert_eq!(found.collect::<Vec<_>>(), ["ax|y", "abc|"]);
    }
}
