//! Finding the news that only repeats rows which a follower has been through, as when a wiped card saves its files again.
//!
//! A listing's own rules say which files may be copies of each other. Bytes then count as repeated only as far as the two
//! files agree from their starts, and only where the other file's part comes first: the bookmark has passed it, or it is earlier
//! in the same news. So no row is left out of both.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::ops::Range;

use blindmesh_roster::StationName;
use blindmesh_seal::{BatchId, BatchRef, Displaces, MachineId, ObjectId, Priority};
use blindmesh_store::Run;
use futures_util::future::join_all;
use rangemap::RangeSet;

use super::{Arrived, Bookmark, Feed, unfollowed};
use crate::catalog::displacement;
use crate::evidence::Evidence;
use crate::excerpt::{Outline, batches_at, walk_back};
use crate::layout::{Layout, Lookup, Parts};
use crate::list::common_start;
use crate::naming::{Files, Reach};
use crate::object::Located;
use crate::overlap::Finding;
use crate::period::labelled;
use crate::resolve::{Which, resolve};
use crate::{Doubt, Doubts, Reader, Result, Want};

/// A card saves what it finds among its first objects. Only those are compared with the files of other names.
const FIRST_POSITIONS: u64 = 1 << 14;
/// Beside forks that are still to come, no more of the passed objects than this are looked up. The rest count as not passed.
const MOST_CONTESTED: u64 = 1 << 14;
/// Two files are compared this much at a time.
const STRETCH_BYTES: u64 = 1 << 20;
const FILES_AT_ONCE: usize = 16;

/// What some news repeats.
#[derive(Default)]
pub struct SavedAgain {
    /// For each object, the bytes of its file.
    repeated: HashMap<ObjectId, Repeated>,
    /// The files of which later news may repeat rows too.
    unfinished: HashSet<ObjectId>,
    /// About the files that may repeat more rows than those.
    pub doubts: Doubts,
}

/// The bytes of a file that another has too.
#[derive(Default)]
struct Repeated {
    /// Where the other's part was passed before the news.
    of_the_passed: RangeSet<u64>,
    /// Those, and where it is earlier in the news.
    of_any: RangeSet<u64>,
}

/// A file that is in a pair.
struct Paired {
    layout: Layout,
    /// Each with the bytes of the file that it has.
    parts: Vec<(Located, Range<u64>)>,
}

/// Two names whose files may begin alike.
struct Pair {
    names: [String; 2],
    /// Unless one is known to be the start of the other.
    doubt: Option<Doubt>,
}

/// The objects that a follower had been through before its latest news.
struct Passed {
    /// Those at which every batch has been passed.
    positions: BTreeMap<MachineId, RangeSet<u64>>,
    /// The passed batches whose positions a fork has too.
    batches: HashSet<BatchId>,
    /// These are at such positions too, but have yet to be given. Each is with its turn.
    news: HashMap<ObjectId, usize>,
    owed: HashSet<ObjectId>,
}

impl SavedAgain {
    /// Whether an object only repeats all these bytes of its file. Earlier news counts only if all of that `has_been_given`.
    pub fn has(&self, object: &Arrived, bytes: Range<u64>, has_been_given: bool) -> bool {
        let Some(Repeated { of_the_passed, of_any }) = self.repeated.get(&object.id()) else { return false };
        let repeated = if has_been_given { of_any } else { of_the_passed };
        repeated.gaps(&bytes).next().is_none()
    }

    /// Whether the part that follows this object may repeat rows too.
    pub fn may_go_on(&self, object: &Arrived) -> bool {
        object.is_cut_short() || self.unfinished.contains(&object.file)
    }
}

impl Feed {
    /// What is repeated by some of the `news` that the bookmark has just moved past: by the files of those that are `asked` about.
    /// Only the files whose names are `followed` have been given before.
    pub async fn saved_again(
        &self,
        (station, bookmark): (&StationName, &Bookmark),
        news: &[Arrived],
        asked: impl Fn(&Arrived) -> bool,
        followed: impl Fn(&str) -> bool,
    ) -> Result<SavedAgain> {
        let mut found = SavedAgain::default();
        let doubted = Vec::from_iter(news.iter().filter(|it| asked(it) && it.may_be_a_copy()));
        let Some(prefix) = prefix_of(station, &doubted) else { return Ok(found) };
        if !self.has_begun_again(bookmark).await {
            return Ok(found);
        }
        let want = Want::Listing { prefix: prefix.clone(), since_ns: None };
        let (reader, doubts) = self.reader.for_another_read().check_for(&prefix, &[want]).await?;
        reader.demand().accept(doubts.only(Doubt::is_cut_off))?;
        let (reader, files) = (reader.at(&prefix), BTreeSet::from_iter(doubted.iter().map(|it| it.file)));
        let (mut paired, mut kin) = (BTreeMap::new(), BTreeMap::<&str, Vec<&str>>::new());
        let pairs = reader.pairs_under(&prefix).await?;
        for name in BTreeSet::from_iter(pairs.iter().flat_map(|it| &it.names)) {
            if let Some(layout) = reader.as_written(name.clone()).await? {
                paired.insert(name.as_str(), Paired { parts: reader.parts_of(&layout).await?, layout });
            }
        }
        let is_doubted = |it: &Paired| it.layout.stat.file.is_some_and(|it| files.contains(&it));
        for Pair { names: [one, other], doubt } in &pairs {
            for (name, other_name) in [(one.as_str(), other.as_str()), (other, one)] {
                let Some((copy, original)) = paired.get(name).zip(paired.get(other_name)) else { continue };
                if is_doubted(copy) && followed(&original.label()) {
                    found.doubts.extend(doubt.clone());
                }
                // Two gauges can have the same rows under two names.
                if doubt.is_none() || copy.label() == original.label() {
                    kin.entry(name).or_default().push(other_name);
                }
            }
        }
        let (passed, mut copies) = (self.passed(station, bookmark, news).await?, Vec::new());
        for (name, copy) in paired.iter().filter(|(_, it)| is_doubted(it)) {
            let is_passed = |name: &str| paired[name].parts.iter().all(|it| passed.has(&it.0));
            let originals = originals_of(name, &kin, is_passed).into_iter().map(|name| &paired[name]);
            copies.extend(originals.filter(|it| followed(&it.label())).map(|original| (copy, original)));
        }
        for some in copies.chunks(FILES_AT_ONCE) {
            let compared =
                join_all(Vec::from_iter(some.iter().map(|it| reader.compare(it.0, it.1, &passed)))).await;
            for ((copy, original), repeated) in some.iter().zip(compared) {
                let stat = &copy.layout.stat;
                let agrees_to_its_end = repeated.of_any.last().is_some_and(|it| it.end == stat.size);
                found
                    .unfinished
                    .extend(stat.file.filter(|_| agrees_to_its_end && stat.size < original.layout.stat.size));
                for (part, _) in &copy.parts {
                    let all = found.repeated.entry(part.id).or_default();
                    all.of_the_passed.extend(repeated.of_the_passed.iter().cloned());
                    all.of_any.extend(repeated.of_any.iter().cloned());
                }
            }
        }
        Ok(found)
    }

    /// Whether a bookmark's runs show a second gateway, a second card, a copy of one, or a card that went on after a loss.
    async fn has_begun_again(&self, bookmark: &Bookmark) -> bool {
        let breaks_a_log = |pair: &[Run]| {
            let follows_a_backlog = pair[0].end < pair[1].start && pair[1].base.is_some();
            Priority::at(pair[0].start) == Priority::at(pair[1].start) && !follows_a_backlog
        };
        if bookmark.runs.values().flat_map(|runs| runs.windows(2)).any(breaks_a_log) {
            return true;
        }
        let mut cards = BTreeSet::new();
        for (&producer, runs) in &bookmark.runs {
            for &run in runs {
                let last = walk_back(&*self.remote, producer, run, run.end - 1).await.unwrap_or_default();
                cards.insert((producer, last.first().and_then(|it| it.era()).map(|era| era.id)));
            }
        }
        cards.len() > 1
    }

    /// It calls the roll again, so as to know of every fork that a listing has just seen.
    async fn passed(&self, station: &StationName, bookmark: &Bookmark, news: &[Arrived]) -> Result<Passed> {
        let ((feed, _), mut positions) = (self.reader.feed(&station.prefix()).await?, BTreeMap::new());
        let (mut batches, mut budget) = (HashSet::new(), MOST_CONTESTED);
        for (&producer, runs) in &bookmark.runs {
            let known = Outline::knowing(&*feed.remote, producer, runs.clone(), Vec::new());
            let present = feed.runs_of(producer).map_err(unfollowed)?;
            let mut passed = RangeSet::from_iter(runs.iter().map(Run::positions));
            for unpassed in feed.beyond(known, producer, &present).await.map_err(unfollowed)?.stretches {
                passed.remove(unpassed.run.positions());
            }
            for &run in runs {
                for contested in Vec::from_iter(passed.gaps(&run.positions())) {
                    let Some(left) = budget.checked_sub(contested.end - contested.start) else { continue };
                    budget = left;
                    let found = batches_at(&*feed.remote, producer, run, contested).await;
                    batches.extend(found.iter().flatten().map(|batch| batch.id()));
                }
            }
            positions.insert(producer, passed);
        }
        Ok(Passed {
            positions,
            batches,
            news: news.iter().map(Arrived::id).enumerate().rev().map(|(turn, id)| (id, turn)).collect(),
            owed: bookmark.owed.iter().map(|it| it.1).collect(),
        })
    }
}

impl Reader {
    /// The files that a listing of this prefix would leave out, or warn of, each with the other file.
    async fn pairs_under(&self, prefix: &str) -> Result<Vec<Pair>> {
        let (mut pairs, mut after) = (Vec::new(), None::<String>);
        loop {
            let prefix = prefix.to_owned();
            let page = self.query(move |snapshot, visibility| {
                let (mut names, mut overlaps) =
                    (Files { snapshot, visibility }.names(&prefix, after.as_deref())?, Vec::new());
                for name in &names {
                    if let Some(choice) = resolve(name, Which::Latest, snapshot, visibility)?.found() {
                        overlaps.extend(choice.overlap(Reach::Station)?);
                    }
                }
                Ok((names.pop(), overlaps))
            });
            let (Some(last), overlaps) = page.await? else { return Ok(pairs) };
            for some in overlaps.chunks(FILES_AT_ONCE) {
                for (overlap, finding) in
                    some.iter().zip(join_all(Vec::from_iter(some.iter().map(|it| it.judge(self)))).await)
                {
                    let (other, doubt) = match finding {
                        Finding::Repeated(Some(heir)) => (heir, None),
                        Finding::Shared(conflict) => {
                            (conflict.other_name.clone(), Some(Doubt::Conflict(conflict)))
                        }
                        Finding::Repeated(None) | Finding::Apart => continue,
                    };
                    pairs.push(Pair { names: [overlap.name.clone(), other], doubt });
                }
            }
            after = Some(last);
        }
    }

    /// What a name reads as, with nothing cut out.
    async fn as_written(&self, name: String) -> Result<Option<Layout>> {
        self.query(move |snapshot, visibility| {
            let last = resolve(&name, Which::Latest, snapshot, visibility)?.found().map(|it| it.into_last());
            last.map(|last| Parts::new(last, snapshot, visibility).with_retracted().layout().cloned())
                .transpose()
        })
        .await
    }

    /// Each with the bytes of the file that it has.
    async fn parts_of(&self, file: &Layout) -> Result<Vec<(Located, Range<u64>)>> {
        let mut parts = Vec::new();
        for index in 0..file.pieces.len() {
            let pieces = file.expand(index, self).await?.into_iter().filter(|it| it.start < it.end());
            parts.extend(pieces.filter_map(|it| Some((it.object()?.clone(), it.start..it.end()))));
        }
        Ok(parts)
    }

    /// The bytes that both files have and that come first in the original, up to the first that differs or cannot be read.
    async fn compare(&self, copy: &Paired, original: &Paired, passed: &Passed) -> Repeated {
        let in_both = &copy.bytes_in(|_| true) & &original.bytes_in(|_| true);
        let first_turn = copy.parts.iter().filter_map(|it| passed.news.get(&it.0.id)).min();
        let is_earlier_news =
            |part: &Located| passed.news.get(&part.id).is_some_and(|turn| Some(turn) < first_turn);
        let given = original.bytes_in(|part| passed.has(part) || is_earlier_news(part));
        let mut agreed = RangeSet::new();
        'files: for mut rest in in_both.into_iter().filter(|_| !given.is_empty()) {
            while !rest.is_empty() {
                let stretch = rest.start..rest.end.min(rest.start + STRETCH_BYTES);
                let (ours, theirs) = tokio::join!(
                    self.bytes_of(&copy.layout, stretch.clone()),
                    self.bytes_of(&original.layout, stretch.clone())
                );
                let same =
                    ours.iter().flatten().zip(theirs.iter().flatten()).take_while(|(a, b)| a == b).count();
                rest.start += same as u64;
                agreed.extend((same > 0).then_some(stretch.start..rest.start));
                if rest.start < stretch.end {
                    break 'files;
                }
            }
        }
        Repeated {
            of_the_passed: &agreed & &original.bytes_in(|part| passed.has(part)),
            of_any: &agreed & &given,
        }
    }
}

impl Paired {
    fn label(&self) -> String {
        labelled(&self.layout.stat).to_string()
    }

    fn bytes_in(&self, is_meant: impl Fn(&Located) -> bool) -> RangeSet<u64> {
        self.parts.iter().filter(|it| is_meant(&it.0)).map(|it| it.1.clone()).collect()
    }
}

/// The files that one may be a copy of. After two wipes it is a copy of a copy, so the search goes on through any that is
/// not wholly passed.
fn originals_of<'a>(
    copy: &'a str,
    kin: &BTreeMap<&'a str, Vec<&'a str>>,
    is_passed: impl Fn(&str) -> bool,
) -> BTreeSet<&'a str> {
    let (mut found, mut unsearched) = (BTreeSet::new(), vec![copy]);
    while let Some(name) = unsearched.pop() {
        for &other in kin.get(name).into_iter().flatten() {
            if other != copy && found.insert(other) && !is_passed(other) {
                unsearched.push(other);
            }
        }
    }
    found
}

impl Passed {
    fn has(&self, object: &Located) -> bool {
        let is_passed = |(batch, _): &(BatchRef, u32)| {
            let positions = self.positions.get(&batch.producer);
            self.batches.contains(&batch.id) || positions.is_some_and(|it| it.contains(&batch.first))
        };
        let is_due = self.news.contains_key(&object.id) || self.owed.contains(&object.id);
        !is_due && object.places.iter().any(is_passed)
    }
}

impl Arrived {
    fn is_among_the_first(&self) -> bool {
        self.run.end - self.run.start <= FIRST_POSITIONS
    }

    /// A card that is put back does not know that it was, and goes on with its files from where they were.
    fn may_be_a_copy(&self) -> bool {
        self.part.is_some_and(|part| {
            displacement(part) == Displaces::Unknown || part.offset > 0 && self.is_among_the_first()
        })
    }
}

/// What the names start with of the files that these could be copies of, aside or not. `None` if there are none.
fn prefix_of(station: &StationName, objects: &[&Arrived]) -> Option<String> {
    let stem = |it: &&Arrived| {
        if it.is_among_the_first() {
            station.prefix()
        } else {
            it.name[..blindmesh_seal::ending_start(&it.name)].to_owned()
        }
    };
    objects.iter().map(stem).reduce(|one, other| common_start(&one, &other).to_owned())
}
