//! Finding the news that only repeats rows which a follower has been through, as when a wiped card saves its files again.
//!
//! A listing's own rules say which files may be copies of each other. Bytes then count as repeated only as far as the two
//! files agree from their starts, and only where the other file's part has had its turn. A part that was put off is given
//! whole, so no row is left out of both.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::ops::Range;

use blindmesh_roster::StationName;
use blindmesh_seal::{BatchId, Displaces, MachineId, ObjectId, Priority};
use blindmesh_store::Run;
use futures_util::future::join_all;
use rangemap::RangeSet;

use super::debts::Turn;
use super::{Arrived, Bookmark, Feed, unfollowed};
use crate::catalog::displacement;
use crate::evidence::Evidence;
use crate::excerpt::{Outline, batches_at, head_at};
use crate::layout::{Layout, Lookup, Parts};
use crate::list::common_start;
use crate::naming::Files;
use crate::object::Located;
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
    repeated: HashMap<ObjectId, RangeSet<u64>>,
    /// The files of which later news may repeat rows too.
    unfinished: HashSet<ObjectId>,
    /// About the files that may repeat more rows than those.
    pub doubts: Doubts,
    /// For a compressed file to be compared with: see [`Bookmark::given_lately`].
    pub given_lately: Vec<Arrived>,
    /// The rows of which it is to warn, if it has them.
    pub retracted: crate::RetractedRows,
}

/// Two names whose files may begin alike.
struct Pair {
    names: [String; 2],
    /// Unless one is known to be the start of the other.
    doubt: Option<Doubt>,
}

/// The files that a listing compares.
struct Kin {
    reader: Reader,
    pairs: Vec<Pair>,
    files: BTreeMap<String, Layout>,
}

/// The objects that a follower has been through.
struct Passed {
    /// Those at which every batch has been passed.
    positions: BTreeMap<MachineId, RangeSet<u64>>,
    /// The passed batches whose positions a fork has too.
    batches: HashSet<BatchId>,
    /// These have yet to be given, in this order.
    turns: HashMap<ObjectId, usize>,
}

impl SavedAgain {
    pub(super) fn note(&mut self, object: ObjectId, bytes: impl IntoIterator<Item = Range<u64>>) {
        for bytes in bytes.into_iter().filter(|it| !it.is_empty()) {
            self.repeated.entry(object).or_default().insert(bytes);
        }
    }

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
    /// The files of the `news` whose names are not followed, and that a listing takes for the rest of files which are.
    pub(super) async fn heirs(
        &self,
        (station, bookmark): (&StationName, &Bookmark),
        news: &[Arrived],
        followed: impl Fn(&str) -> bool,
        doubts: &mut Doubts,
    ) -> Result<HashSet<ObjectId>> {
        let mut heirs = HashSet::new();
        let strangers = Vec::from_iter(
            news.iter()
                .filter(|it| it.offset == 0 && it.size > 0 && !followed(&it.name) && it.may_be_a_copy()),
        );
        let Some(kin) = self.kin((station, bookmark), &strangers).await? else { return Ok(heirs) };
        for Pair { names: [older, heir], doubt } in &kin.pairs {
            let heir = kin.files[heir].stat.file.filter(|&file| strangers.iter().any(|it| it.file == file));
            if heir.is_some() && self.is_given(&kin, &kin.files[older], bookmark, &followed).await? {
                heirs.extend(heir.filter(|_| doubt.is_none()));
                doubts.extend(doubt.clone());
            }
        }
        Ok(heirs)
    }

    /// Notes what is repeated by some of the `news` that the bookmark has just moved past: by the files of those that are
    /// `asked` about.
    pub(super) async fn find_saved_again(
        &self,
        (station, bookmark): (&StationName, &Bookmark),
        news: &[Arrived],
        asked: impl Fn(&Arrived) -> bool,
        followed: impl Fn(&str) -> bool,
        found: &mut SavedAgain,
    ) -> Result<()> {
        let doubted = Vec::from_iter(news.iter().filter(|it| asked(it) && it.may_be_a_copy()));
        let Some(kin) = self.kin((station, bookmark), &doubted).await? else { return Ok(()) };
        let (files, mut copies) = (BTreeSet::from_iter(doubted.iter().map(|it| it.file)), Vec::new());
        for (name, copy) in kin.files.iter().filter(|it| it.1.stat.file.is_some_and(|it| files.contains(&it)))
        {
            let mut originals = Vec::new();
            for (other, doubt) in kin.of(name) {
                if !self.is_given(&kin, other, bookmark, &followed).await? {
                    continue;
                }
                found.doubts.extend(doubt.cloned());
                // Two gauges can have the same rows under two names.
                let is_a_copy = doubt.is_none() || labelled(&copy.stat) == labelled(&other.stat);
                originals.extend(is_a_copy.then_some(other));
            }
            copies.push((copy, originals));
        }
        let passed = self.passed(station, bookmark, news).await?;
        let put_off: HashSet<_> = news.iter().filter(|it| it.turn == Turn::Owed).map(Arrived::id).collect();
        for some in copies.chunks(FILES_AT_ONCE) {
            let compared =
                join_all(Vec::from_iter(some.iter().map(|it| kin.reader.compare_all(it.0, &it.1, &passed))))
                    .await;
            for ((copy, originals), repeated) in some.iter().zip(compared) {
                let repeated = repeated?;
                let agrees_to_its_end = repeated.last().is_some_and(|it| it.end == copy.stat.size);
                let is_shorter = originals.iter().any(|it| copy.stat.size < it.stat.size);
                found.unfinished.extend(copy.stat.file.filter(|_| agrees_to_its_end && is_shorter));
                for (part, _) in
                    kin.reader.parts_of(copy).await?.iter().filter(|it| !put_off.contains(&it.0.id))
                {
                    found.note(part.id, repeated.iter().cloned());
                }
            }
        }
        Ok(())
    }

    /// Whether a file has a followed name, or is known to have had one.
    async fn is_given(
        &self,
        kin: &Kin,
        file: &Layout,
        bookmark: &Bookmark,
        followed: impl Fn(&str) -> bool,
    ) -> Result<bool> {
        if followed(&labelled(&file.stat)) || file.stat.file.is_some_and(|it| bookmark.follows_file(it)) {
            return Ok(true);
        }
        let parts = kin.reader.parts_of(file).await?;
        let Some((batch, id)) = parts.first().and_then(|(it, _)| Some((it.places.first()?.0, it.id))) else {
            return Ok(false);
        };
        Ok(self.find(batch, id).await.is_some_and(|it| followed(&it.name)))
    }

    /// Of the files that these objects' may be copies of. `None` if there can be none.
    async fn kin(
        &self,
        (station, bookmark): (&StationName, &Bookmark),
        objects: &[&Arrived],
    ) -> Result<Option<Kin>> {
        let Some(prefix) = prefix_of(station, objects) else { return Ok(None) };
        if !self.has_begun_again(bookmark).await {
            return Ok(None);
        }
        let want = Want::Listing { prefix: prefix.clone(), since_ns: None };
        let (reader, doubts) = self.reader.for_another_read().check_for(&prefix, &[want]).await?;
        reader.demand().accept(doubts.only(Doubt::is_cut_off))?;
        let (reader, mut files) = (reader.at(&prefix), BTreeMap::new());
        let mut pairs = reader.pairs_under(&prefix, &mut files).await?;
        for name in BTreeSet::from_iter(pairs.iter().flat_map(|it| it.names.clone())) {
            if !files.contains_key(&name) {
                files.extend(reader.as_written(name.clone()).await?.map(|it| (name, it)));
            }
        }
        pairs.retain(|it| it.names.iter().all(|name| files.contains_key(name)));
        Ok(Some(Kin { reader, pairs, files }))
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
                for position in [run.start, run.end - 1] {
                    let head = head_at(&*self.remote, producer, run, position).await.ok();
                    cards.insert((producer, head.and_then(|it| Some(it.era()?.id))));
                }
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
        let owed = bookmark.owed.iter().map(|it| (it.1, usize::MAX));
        Ok(Passed { positions, batches, turns: news.iter().map(Arrived::id).zip(0..).chain(owed).collect() })
    }
}

impl Kin {
    /// The files that one is paired with, each with any doubt of that. A copy of a copy is one too.
    fn of(&self, name: &str) -> Vec<(&Layout, Option<&Doubt>)> {
        let (mut found, mut met, mut unsearched) = (Vec::new(), BTreeSet::from([name]), vec![name]);
        while let Some(next) = unsearched.pop() {
            for Pair { names: [one, other], doubt } in &self.pairs {
                let other = if one == next {
                    other
                } else if other == next {
                    one
                } else {
                    continue;
                };
                if doubt.is_none() && met.insert(other) {
                    unsearched.push(other);
                    found.push((&self.files[other], None));
                } else if doubt.is_some() && next == name {
                    found.push((&self.files[other], doubt.as_ref()));
                }
            }
        }
        found.sort_by_key(|it| std::cmp::Reverse(it.0.stat.size));
        found
    }
}

impl Reader {
    /// The files that a listing of this prefix would leave out, or warn of, each with the other file.
    /// One that has since been merged has no name, so it is added to `unlisted` by its id.
    async fn pairs_under(&self, prefix: &str, unlisted: &mut BTreeMap<String, Layout>) -> Result<Vec<Pair>> {
        let (mut pairs, mut after) = (Vec::new(), None::<String>);
        loop {
            let prefix = prefix.to_owned();
            let page = self.query(move |snapshot, visibility| {
                let (mut names, mut overlaps) =
                    (Files { snapshot, visibility }.names(&prefix, after.as_deref())?, Vec::new());
                for name in &names {
                    if let Some(choice) = resolve(name, Which::Latest, snapshot, visibility)?.found() {
                        overlaps.extend(choice.compared()?);
                    }
                }
                Ok((names.pop(), overlaps))
            });
            let (Some(last), overlaps) = page.await? else { return Ok(pairs) };
            for some in overlaps.chunks(FILES_AT_ONCE) {
                for (file, kin) in
                    some.iter().zip(join_all(Vec::from_iter(some.iter().map(|it| it.kin(self)))).await)
                {
                    for (name, layout, doubt) in kin? {
                        let other = name.unwrap_or_else(|| {
                            let id = layout.stat.id.to_string();
                            unlisted.insert(id.clone(), layout);
                            id
                        });
                        pairs.push(Pair { names: [file.name.clone(), other], doubt });
                    }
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

    /// The bytes of a copy that any of these files has given before it.
    async fn compare_all(
        &self,
        copy: &Layout,
        originals: &[&Layout],
        passed: &Passed,
    ) -> Result<RangeSet<u64>> {
        let (own, mut repeated) = (self.parts_of(copy).await?, RangeSet::new());
        let turn = own.iter().filter_map(|it| passed.turns.get(&it.0.id).copied()).min().unwrap_or(0);
        let bytes_of =
            |parts: &[(Located, Range<u64>)]| RangeSet::from_iter(parts.iter().map(|it| it.1.clone()));
        for original in originals {
            let mut parts = self.parts_of(original).await?;
            let in_both = &bytes_of(&own) & &bytes_of(&parts);
            parts.retain(|it| passed.has_before(turn, &it.0));
            let given = bytes_of(&parts);
            if (&given & &in_both).iter().any(|it| repeated.gaps(it).next().is_some()) {
                repeated.extend(&self.compare(copy, original, in_both).await & &given);
            }
        }
        Ok(repeated)
    }

    /// Those bytes that both files have, up to the first that differs or cannot be read.
    async fn compare(&self, copy: &Layout, original: &Layout, in_both: RangeSet<u64>) -> RangeSet<u64> {
        let mut agreed = RangeSet::new();
        'files: for mut rest in in_both {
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
        agreed
    }
}

impl Passed {
    fn has_before(&self, turn: usize, object: &Located) -> bool {
        let is_passed = |(batch, _): &(blindmesh_seal::BatchRef, u32)| {
            let positions = self.positions.get(&batch.producer);
            self.batches.contains(&batch.id) || positions.is_some_and(|it| it.contains(&batch.first))
        };
        self.turns.get(&object.id).map_or_else(|| object.places.iter().any(is_passed), |&its| its < turn)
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
