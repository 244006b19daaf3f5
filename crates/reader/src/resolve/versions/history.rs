//! What one producer's capsules prove about the order in which its objects were saved.
//!
//! One object is earlier than another if the same life saved it first, or if a chain of capsules leads back to it.
//! Eras and ordinals prove nothing. They only choose which version is read, and say where to look for the others.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::Range;

use blindmesh_seal::{Batch, BatchRef, CapsuleId, Dot, EraId, Life, ONE_OUTBOX, Point};
use minicbor::{Decode, Encode};
use rangemap::RangeSet;
use serde::{Deserialize, Serialize};

/// A life is joined to one object in each log, or to a few as more is read.
const MOST_GONE_ON_FROM: usize = 16;

/// Why another version of a name may matter as much as the one that was read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    /// Another disk saved it, and nothing shows which of the two was written last.
    Unordered,
    /// Another disk went on with the same growing file, and may have saved other rows.
    Branch,
    /// The first release saved it, and by that machine's clock it is the later.
    FirstRelease,
    /// Another gateway of the same station saved it, and nothing shows which of the two was written last.
    OtherGateway,
    /// Another gateway of the same station saved it, and only former admins have said that the later one is the station's.
    UnconfirmedGateway,
    /// A later file may have some of its rows, and not all, so both are listed.
    SharedRows,
    /// It is a retracted part, whose bytes were saved again.
    SavedAgain,
    /// A disk that had this file under the name has since taken over from the one that saved the latest.
    PutBack,
}

/// A disk's word that it has taken over from another, and was no new one.
#[derive(Clone, Debug, Encode, Decode)]
pub(crate) struct Comeback {
    /// The account that says so.
    #[n(0)]
    pub account: BatchRef,
    /// How far the other had signed, by ordinal.
    #[n(1)]
    pub follows: Point,
    /// What it had saved itself.
    #[n(2)]
    pub had: Vec<Dot>,
}

impl Comeback {
    pub fn in_account(batch: &Batch) -> Option<Self> {
        let account = batch.account().filter(|it| !it.had.is_empty())?;
        Some(Self { account: batch.reference(), follows: account.follows?, had: account.had.clone() })
    }
}

/// What one life's capsule names, and where its batches are.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub(crate) struct Story {
    #[n(0)]
    pub after: Vec<Dot>,
    /// The link after its last published object.
    #[n(1)]
    pub end: u32,
    /// These cover its objects' ordinals.
    #[n(2)]
    pub places: Vec<(EraId, Range<u64>)>,
    /// From this link on, two copies of one running process are known to have saved. Links then prove nothing.
    #[n(3)]
    pub split_at: Option<u32>,
    /// The first capsule that was seen with this life.
    #[n(4)]
    capsule: Option<CapsuleId>,
    /// Whether another has been seen since.
    #[n(5)]
    is_shared: bool,
    /// The same as `split_at`, as its positions show it. A later batch may yet explain those otherwise.
    #[n(6)]
    pub copied_at: Option<u32>,
    #[n(7)]
    pub replaced: Vec<Replaced>,
    /// Whether any two of its batches overlap, or have their links in another order than their positions.
    #[n(8)]
    pub is_tangled: bool,
    /// In an excerpt, the objects that lie before it on its chains, beyond lives that are unread: each with the link from which it follows.
    #[n(9)]
    pub goes_on_from: BTreeSet<(u32, Life, u32)>,
}

/// Objects at positions to which their life came back with later links. If they are rows that were held, what took their
/// place has all their bytes. If a copy of the process saved them, it may not.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub(crate) struct Replaced {
    #[n(0)]
    pub life: Life,
    #[n(1)]
    pub era: EraId,
    #[n(2)]
    pub ordinals: Range<u64>,
    #[n(3)]
    pub links: Range<u32>,
}

impl Replaced {
    /// Takes in those that come next, if they do.
    pub fn absorbs(&mut self, next: &Self) -> bool {
        let is_next = (self.era, self.ordinals.end, self.links.end)
            == (next.era, next.ordinals.start, next.links.start);
        if is_next {
            (self.ordinals.end, self.links.end) = (next.ordinals.end, next.links.end);
        }
        is_next
    }

    pub fn has(&self, object: Dot) -> bool {
        object.life == self.life && self.links.start < object.end && object.end <= self.links.end
    }
}

impl Story {
    /// The link from which on links prove nothing.
    fn unsound_from(&self) -> Option<u32> {
        self.split_at.into_iter().chain(self.copied_at).min()
    }

    /// `after` is what the capsule names, if that is known.
    ///
    /// A life is only 64 bits of a capsule's id, which a rich thief could match. One that two capsules share proves nothing.
    pub fn note_capsule(&mut self, capsule: CapsuleId, after: Option<&[Dot]>) {
        let first = *self.capsule.get_or_insert(capsule);
        self.is_shared |= first != capsule;
        if self.is_shared {
            (self.after, self.split_at) = (Vec::new(), Some(0));
        } else if let Some(after) = after {
            self.after = after.to_vec();
        }
    }

    /// From this link on, it comes after this object.
    pub fn note_prev(&mut self, link: u32, last: Dot) {
        self.goes_on_from.insert((link, last.life, last.end));
        if self.goes_on_from.len() > MOST_GONE_ON_FROM {
            self.goes_on_from.pop_last();
        }
    }

    pub fn note_batch(&mut self, era: EraId, ordinals: Range<u64>, end: u32) {
        self.end = self.end.max(end);
        match self.places.iter_mut().find(|(known, _)| *known == era) {
            Some((_, known)) => widen(known, &ordinals),
            None => self.places.push((era, ordinals)),
        }
    }
}

fn widen(range: &mut Range<u64>, more: &Range<u64>) {
    *range = range.start.min(more.start)..range.end.max(more.end);
}

/// One producer's lives. Those that simply follow each other make one *line*, so a read costs no step for each.
pub(crate) struct History {
    lines: Vec<Line>,
    lives: HashMap<Life, Span>,
    /// The dots that stand for more than has been published, by their life: each with the life that names it.
    unpublished: HashMap<Life, Vec<(Dot, Life)>>,
    pub replaced: Vec<Replaced>,
    /// The ordinals at which an era's lives do not each follow all of the one before, on one disk.
    forks: BTreeMap<EraId, RangeSet<u64>>,
    /// The latest first.
    pub comebacks: Vec<Comeback>,
}

struct Line {
    /// What its first life comes after.
    after: Vec<Dot>,
    /// What its batches go on from in other lines, each with the link from which it does.
    goes_on_from: Vec<(u64, Dot)>,
    /// Where each of its lives ends, in links from the line's start, and where that life's objects begin.
    steps: Vec<(u64, u64)>,
    /// These cover its objects. There is only one, unless it is a single life.
    places: Vec<(EraId, Range<u64>)>,
}

/// Where a life is in its line.
struct Span {
    line: usize,
    start: u64,
    /// How many of its links are known to be one process's.
    sound_links: u32,
}

/// Which of a capsule's dots to follow.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Follow {
    All,
    /// Only those of objects that its own disk had.
    Own,
}

/// Some objects, and all that is known to have been saved before them: how many links of each line.
pub(crate) struct Past {
    links: HashMap<usize, u64>,
    pub follow: Follow,
}

impl Past {
    pub fn empty(follow: Follow) -> Self {
        Self { links: HashMap::new(), follow }
    }
}

impl History {
    pub fn new(stories: &HashMap<Life, Story>) -> Self {
        let mut sorted = Vec::from_iter(stories);
        sorted.sort_by_key(|(life, story)| {
            (story.places.iter().map(|(era, at)| (*era, at.start)).min(), **life)
        });
        let replaced = sorted.iter().flat_map(|(_, story)| story.replaced.clone()).collect();
        let (lives, unpublished) = (HashMap::with_capacity(sorted.len()), HashMap::new());
        let (forks, comebacks) = (forks_among(stories), Vec::new());
        let mut history = Self { lines: Vec::new(), lives, unpublished, replaced, forks, comebacks };
        let mut before = None;
        for (&life, story) in sorted.into_iter().filter(|(_, story)| !story.places.is_empty()) {
            if !before.is_some_and(|(life, before)| story.simply_follows(life, before, stories)) {
                let (after, places) = (story.after.clone(), story.places.clone());
                history.lines.push(Line { after, goes_on_from: Vec::new(), steps: Vec::new(), places });
            }
            history.add_to_last_line(life, story);
            for dot in
                story.after.iter().filter(|dot| stories.get(&dot.life).is_none_or(|it| it.end < dot.end))
            {
                history.unpublished.entry(dot.life).or_default().push((*dot, life));
            }
            before = Some((life, story));
        }
        history
    }

    pub fn with(self, mut comebacks: Vec<Comeback>) -> Self {
        comebacks.sort_by_key(|it| std::cmp::Reverse(it.follows));
        Self { comebacks, ..self }
    }

    fn add_to_last_line(&mut self, life: Life, story: &Story) {
        let (number, (_, ordinals)) = (self.lines.len() - 1, &story.places[0]);
        let line = &mut self.lines[number];
        let start = line.steps.last().map_or(0, |&(end, _)| end);
        line.steps.push((start + u64::from(story.end), ordinals.start));
        widen(&mut line.places[0].1, ordinals);
        for &(link, life, end) in &story.goes_on_from {
            if self.lives.get(&life).is_none_or(|it| it.line != number) {
                line.goes_on_from.push((start + u64::from(link), Dot { life, end, is_heard: false }));
            }
        }
        self.lives.insert(
            life,
            Span { line: number, start, sound_links: story.unsound_from().unwrap_or(story.end) },
        );
    }

    /// Whether the disk that had this ordinal has lives, and all of them after it.
    pub fn begins_after(&self, ordinal: u64) -> bool {
        let starts = self.lines.iter().flat_map(|line| &line.places).map(|(_, ordinals)| ordinals.start);
        starts.filter(|start| start.abs_diff(ordinal) < ONE_OUTBOX).min().is_some_and(|first| ordinal < first)
    }

    /// Whether the past has a life of the disk that had this ordinal.
    pub fn has_life_near(&self, past: &Past, ordinal: u64) -> bool {
        let mut places = past.links.keys().flat_map(|&line| &self.lines[line].places);
        places.any(|(_, ordinals)| ordinals.start.abs_diff(ordinal) < ONE_OUTBOX)
    }

    /// Whether some of its lives do not simply follow each other.
    pub fn may_be_forked(&self) -> bool {
        self.lines.len() > 1
    }

    /// Where two disks may have saved in one era, or have parted just before.
    pub fn forks(&self) -> impl Iterator<Item = (EraId, Range<u64>)> {
        self.forks.keys().flat_map(|&era| self.forks_in(era).map(move |it| (era, it)))
    }

    /// The same for one era, in order.
    pub fn forks_in(&self, era: EraId) -> impl Iterator<Item = Range<u64>> {
        self.forks.get(&era).into_iter().flat_map(RangeSet::iter).cloned()
    }

    /// Whether this object is among the [`Replaced`].
    pub fn is_replaced(&self, object: Dot) -> bool {
        self.replaced.iter().any(|it| it.has(object))
    }

    /// Whether this object is in the past.
    pub fn covers(&self, past: &Past, object: Dot) -> bool {
        let Some(span) = self.lives.get(&object.life) else { return false };
        let known = past.links.get(&span.line).copied().unwrap_or(0);
        object.end <= span.sound_links && span.start + u64::from(object.end) <= known
    }

    /// The same for an object that may never have been published.
    pub fn reaches(&self, past: &Past, object: Dot) -> bool {
        let has_begun = |span: &Span| past.links.get(&span.line).is_some_and(|&known| span.start < known);
        let mut named = self.unpublished.get(&object.life).into_iter().flatten();
        self.covers(past, object) || named.any(|(dot, by)| dot.includes(object) && has_begun(&self.lives[by]))
    }

    /// Whether a capsule in the past names objects that its disk had only heard of.
    pub fn has_heard(&self, past: &Past) -> bool {
        past.links.keys().flat_map(|&line| &self.lines[line].after).any(|dot| dot.is_heard && dot.end > 0)
    }

    /// Whether a capsule in the past names this very dot.
    pub fn names(&self, past: &Past, dot: Dot) -> bool {
        past.links.keys().any(|&line| self.lines[line].after.contains(&dot))
    }

    /// All that is known to have been saved by the time that these were.
    pub fn past_of(&self, objects: impl IntoIterator<Item = Dot>, follow: Follow) -> Past {
        let mut past = Past::empty(follow);
        objects.into_iter().for_each(|object| self.extend(&mut past, object));
        past
    }

    /// Adds an object, and all that is known to have been saved before it.
    pub fn extend(&self, past: &mut Past, object: Dot) {
        let mut dots = vec![object];
        while let Some(dot) = dots.pop() {
            // Nothing of that life has been published, so it leads nowhere.
            let Some(span) = self.lives.get(&dot.life) else { continue };
            if !past.links.contains_key(&span.line) {
                let after = self.lines[span.line].after.iter();
                dots.extend(after.filter(|dot| past.follow == Follow::All || !dot.is_heard));
            }
            let known = past.links.entry(span.line).or_default();
            let new = *known..span.start + u64::from(dot.end.min(span.sound_links));
            if !new.is_empty() {
                let earlier = self.lines[span.line].goes_on_from.iter();
                dots.extend(earlier.filter(|(link, _)| new.contains(link)).map(|&(_, dot)| dot));
            }
            *known = new.start.max(new.end);
        }
    }

    /// For each era, positions that cover all its objects that are not in this past.
    pub fn outside(&self, past: &Past) -> BTreeMap<EraId, Range<u64>> {
        self.rest_of(0..self.lines.len(), past)
    }

    /// The same for the objects that are in the second past, and not in the first.
    pub fn between(&self, first: &Past, second: &Past) -> BTreeMap<EraId, Range<u64>> {
        self.rest_of(second.links.keys().copied(), first)
    }

    fn rest_of(&self, lines: impl Iterator<Item = usize>, past: &Past) -> BTreeMap<EraId, Range<u64>> {
        let mut places = BTreeMap::new();
        for (number, line) in lines.map(|number| (number, &self.lines[number])) {
            let known = past.links.get(&number).copied().unwrap_or(0);
            let step = line.steps.partition_point(|&(end, _)| end <= known);
            for (era, ordinals) in line.places.iter().filter(|_| step < line.steps.len()) {
                let left = if step == 0 { ordinals.start } else { line.steps[step].1 }..ordinals.end;
                widen(places.entry(*era).or_insert(left.clone()), &left);
            }
        }
        places
    }
}

fn forks_among(stories: &HashMap<Life, Story>) -> BTreeMap<EraId, RangeSet<u64>> {
    let places =
        stories.iter().flat_map(|(life, story)| story.places.iter().map(move |it| (it, *life, story)));
    let (mut places, mut forks) = (Vec::from_iter(places), BTreeMap::<_, RangeSet<_>>::new());
    places.sort_by_key(|((era, ordinals), life, _)| (*era, ordinals.start, *life));
    for (index, ((era, ordinals), _, story)) in places.iter().enumerate() {
        let before = index.checked_sub(1).map(|it| &places[it]).filter(|((other, _), ..)| other == era);
        let parted = before.filter(|((_, earlier), life, before)| {
            ordinals.start < earlier.end || !story.after.iter().any(|dot| before.is_had_by(*life, dot))
        });
        let is_copied = story.unsound_from().is_some() || !story.replaced.is_empty();
        let mut forked = ordinals.clone();
        parted.inspect(|((_, earlier), ..)| widen(&mut forked, earlier));
        if (parted.is_some() || is_copied) && !forked.is_empty() {
            forks.entry(*era).or_default().insert(forked);
        }
    }
    forks
}

impl Story {
    /// Whether a dot says that its disk had all of this, the story of that life.
    fn is_had_by(&self, life: Life, dot: &Dot) -> bool {
        dot.life == life && dot.end >= self.end && !dot.is_heard
    }

    /// Whether it comes after all of another life on one disk and in one era, and names nothing else that is news.
    fn simply_follows(&self, life: Life, before: &Self, all: &HashMap<Life, Self>) -> bool {
        let is_it = |dot: &Dot| before.is_had_by(life, dot);
        let is_unpublished = |dot: &Dot| !dot.is_heard && !all.contains_key(&dot.life);
        let is_no_news = |dot: &Dot| is_it(dot) || before.after.contains(dot) || is_unpublished(dot);
        before.unsound_from().is_none()
            && matches!((&before.places[..], &self.places[..]), ([(one, _)], [(other, _)]) if one == other)
            && self.after.iter().any(is_it)
            && self.after.iter().all(is_no_news)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn own(life: Life, end: u32) -> Dot {
        Dot { life, end, is_heard: false }
    }

    fn heard(life: Life, end: u32) -> Dot {
        Dot { life, end, is_heard: true }
    }

    /// Each life has ten objects, in one era.
    fn stories(lives: &[(Life, &[Dot])]) -> HashMap<Life, Story> {
        let story = |life: Life, after: &[Dot]| {
            let places = vec![(EraId::default(), 10 * life..10 * life + 10)];
            Story { after: after.to_vec(), end: 10, places, ..Story::default() }
        };
        lives.iter().map(|&(life, after)| (life, story(life, after))).collect()
    }

    fn proves(stories: &HashMap<Life, Story>, follow: Follow, later: Dot, earlier: Dot) -> bool {
        let (history, mut past) = (History::new(stories), Past::empty(follow));
        history.extend(&mut past, later);
        let is_covered = history.covers(&past, earlier);
        let ordinal = 10 * earlier.life + u64::from(earlier.end) - 1;
        assert!(is_covered || history.outside(&past)[&EraId::default()].contains(&ordinal));
        is_covered
    }

    #[test]
    fn a_restored_disk_comes_after_its_image_and_not_after_what_the_first_went_on_to_save() {
        let all = stories(&[(1, &[]), (2, &[own(1, 4)])]);
        assert!(proves(&all, Follow::All, own(2, 1), own(1, 4)));
        assert!(!proves(&all, Follow::All, own(2, 1), own(1, 5)));
    }

    #[test]
    fn hearing_of_a_life_is_hearing_of_all_that_it_came_after() {
        let all = stories(&[(1, &[]), (2, &[own(1, 10)]), (3, &[heard(2, 1)])]);
        assert!(proves(&all, Follow::All, own(3, 1), own(1, 10)));
        assert!(!proves(&all, Follow::Own, own(3, 1), own(1, 10)));
    }

    #[test]
    fn a_life_reaches_what_an_excerpt_has_joined_it_to_from_that_link_on() {
        let mut all = stories(&[(1, &[]), (2, &[own(1, 10)]), (3, &[]), (4, &[own(3, 10)])]);
        all.get_mut(&3).unwrap().note_prev(4, own(2, 6));
        assert!(
            proves(&all, Follow::All, own(3, 5), own(2, 6))
                && proves(&all, Follow::All, own(4, 1), own(1, 10))
        );
        assert!(
            !proves(&all, Follow::All, own(3, 4), own(1, 1))
                && !proves(&all, Follow::All, own(4, 1), own(2, 7))
        );
        assert!(proves(&all, Follow::Own, own(4, 1), own(1, 1)));
    }

    #[test]
    fn a_life_that_was_never_published_is_stepped_over() {
        let all = stories(&[(1, &[]), (3, &[own(1, 10), own(2, 10)])]);
        assert!(proves(&all, Follow::All, own(3, 1), own(1, 10)));
    }

    #[test]
    fn links_that_two_copies_of_a_process_shared_prove_nothing() {
        let mut all = stories(&[(1, &[]), (2, &[own(1, 10)]), (3, &[own(2, 10)])]);
        all.get_mut(&2).unwrap().split_at = Some(4);
        assert!(proves(&all, Follow::All, own(3, 1), own(2, 4)));
        assert!(proves(&all, Follow::All, own(2, 9), own(1, 10)));
        assert!(!proves(&all, Follow::All, own(2, 9), own(2, 5)));
        assert!(!proves(&all, Follow::All, own(3, 1), own(2, 5)));
    }

    #[test]
    fn a_life_that_two_capsules_share_proves_nothing_whichever_came_first() {
        let (honest, forged) = ((1, &[][..]), (2, &[own(1, 10)][..]));
        for capsules in [[honest, forged, honest], [forged, honest, forged]] {
            let mut all = stories(&[(1, &[]), (2, &[])]);
            for (id, after) in capsules {
                all.get_mut(&2).unwrap().note_capsule(CapsuleId::from_bytes([id; 32]), Some(after));
            }
            assert!(!proves(&all, Follow::All, own(2, 9), own(1, 1)));
            assert!(!proves(&all, Follow::All, own(2, 9), own(2, 1)));
        }
    }

    #[test]
    fn lives_that_name_each_other_are_walked_once() {
        let all = stories(&[(1, &[]), (2, &[heard(3, 10)]), (3, &[heard(2, 10)])]);
        assert!(!proves(&all, Follow::All, own(3, 1), own(1, 1)));
    }
}
