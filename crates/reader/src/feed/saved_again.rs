//! Finding the news that only repeats rows which a follower has been through, as when a wiped card saves its files again.
//!
//! A listing's own rules say which files may be copies of each other. Bytes then count as repeated only as far as the two
//! files agree from their starts, and only where the bookmark has passed the other file's part. So no row is left out of both.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::ops::Range;

use blindmesh_roster::StationName;
use blindmesh_seal::{Displaces, MachineId, ObjectId, Priority};
use blindmesh_store::Run;
use futures_util::future::join_all;
use rangemap::RangeSet;

use super::{Arrived, Bookmark, Feed, unfollowed};
use crate::catalog::displacement;
use crate::evidence::Evidence;
use crate::excerpt::{Outline, walk_back};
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
/// Two files are compared this much at a time.
const STRETCH_BYTES: u64 = 1 << 20;
const FILES_AT_ONCE: usize = 16;

/// What some news repeats.
#[derive(Default)]
pub struct SavedAgain {
    /// For each object, the bytes of its file.
    repeated: HashMap<ObjectId, RangeSet<u64>>,
    /// The files of which later news may repeat rows too.
    unfinished: HashSet<ObjectId>,
    /// About the files that may repeat more rows than those.
    pub doubts: Doubts,
}

/// Two names whose files may begin alike.
struct Pair {
    names: [String; 2],
    /// Unless one is known to be the start of the other.
    doubt: Option<Doubt>,
}

/// The objects that a follower had been through before its latest news.
struct Passed {
    positions: BTreeMap<MachineId, RangeSet<u64>>,
    but: HashSet<ObjectId>,
}

impl SavedAgain {
    /// Whether an object only repeats all these bytes of its file.
    pub fn has(&self, object: &Arrived, bytes: Range<u64>) -> bool {
        self.repeated.get(&object.id()).is_some_and(|repeated| repeated.gaps(&bytes).next().is_none())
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
        let mut copies = Vec::new();
        for Pair { names: [one, other], doubt } in reader.pairs_under(&prefix).await? {
            let Some((one, other)) = reader.as_written(one).await?.zip(reader.as_written(other).await?)
            else {
                continue;
            };
            for (copy, original) in [(one.clone(), other.clone()), (other, one)] {
                if copy.stat.file.is_some_and(|it| files.contains(&it)) && followed(&labelled(&original.stat))
                {
                    found.doubts.extend(doubt.clone());
                    // Two gauges can have the same rows under two names.
                    let is_a_copy = doubt.is_none() || labelled(&copy.stat) == labelled(&original.stat);
                    copies.extend(is_a_copy.then_some((copy, original)));
                }
            }
        }
        let passed = self.passed(station, bookmark, news).await?;
        for some in copies.chunks(FILES_AT_ONCE) {
            let compared =
                join_all(Vec::from_iter(some.iter().map(|it| reader.compare(&it.0, &it.1, &passed)))).await;
            for ((copy, original), repeated) in some.iter().zip(compared) {
                let repeated = repeated?;
                let agrees_to_its_end = repeated.last().is_some_and(|it| it.end == copy.stat.size);
                found.unfinished.extend(
                    copy.stat.file.filter(|_| agrees_to_its_end && copy.stat.size < original.stat.size),
                );
                for (part, _) in reader.parts_of(copy).await? {
                    found.repeated.entry(part.id).or_default().extend(repeated.iter().cloned());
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
        for (&producer, runs) in &bookmark.runs {
            let known = Outline::knowing(&*feed.remote, producer, runs.clone(), Vec::new());
            let present = feed.runs_of(producer).map_err(unfollowed)?;
            let mut passed = RangeSet::from_iter(runs.iter().map(Run::positions));
            for unpassed in feed.beyond(known, producer, &present).await.map_err(unfollowed)?.stretches {
                passed.remove(unpassed.run.positions());
            }
            positions.insert(producer, passed);
        }
        Ok(Passed {
            positions,
            but: news.iter().map(Arrived::id).chain(bookmark.owed.iter().map(|it| it.1)).collect(),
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
                        Finding::Repeated(crate::Whereabouts::Listed(heir)) => (heir, None),
                        Finding::Shared(conflict) => {
                            (conflict.other_name.clone(), Some(Doubt::Conflict(conflict)))
                        }
                        Finding::Repeated(_) | Finding::Apart => continue,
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

    /// The bytes that both files have and that were passed in the original, up to the first that differs or cannot be read.
    async fn compare(&self, copy: &Layout, original: &Layout, passed: &Passed) -> Result<RangeSet<u64>> {
        let parts = self.parts_of(original).await?;
        let in_both = &RangeSet::from_iter(self.parts_of(copy).await?.into_iter().map(|it| it.1))
            & &RangeSet::from_iter(parts.iter().map(|it| it.1.clone()));
        let given = RangeSet::from_iter(parts.into_iter().filter(|it| passed.has(&it.0)).map(|it| it.1));
        let mut agreed = RangeSet::new();
        'files: for mut rest in in_both.into_iter().filter(|_| !given.is_empty()) {
            while !rest.is_empty() {
                let stretch = rest.start..rest.end.min(rest.start + STRETCH_BYTES);
                let (ours, theirs) = tokio::join!(
                    self.bytes_of(copy, stretch.clone()),
                    self.bytes_of(original, stretch.clone())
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
        Ok(&agreed & &given)
    }
}

impl Passed {
    fn has(&self, object: &Located) -> bool {
        let mut batches = object.places.iter().map(|(batch, _)| batch);
        !self.but.contains(&object.id)
            && batches
                .any(|it| self.positions.get(&it.producer).is_some_and(|passed| passed.contains(&it.first)))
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
