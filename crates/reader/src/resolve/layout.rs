//! One version of a name, as the catalog has it: which bytes of which objects, and in what order.

use std::cell::OnceCell;
use std::collections::BTreeSet;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use blindmesh_seal::{Anchor, ObjectId};
use rangemap::RangeSet;

use crate::catalog::visibility::Visibility;
use crate::catalog::{Bases, Object, Snapshot};
use crate::fetch::object::Located;
use crate::resolve::naming::Files;
use crate::resolve::versions::{Content, FilePart, Joint, Piece, Stitched, Stitcher, Tips, size_of};
use crate::{Error, Flaw, Result, Stat};

/// Differs between any two files that have other bytes. It says nothing of those bytes.
pub type Fingerprint = [u8; 32];

/// A catalog that can be asked again, once a layout has been made from it.
pub(crate) trait Lookup {
    async fn query<R: Send + 'static>(
        &self,
        query: impl Fn(&Snapshot, &Visibility) -> Result<R> + Send + Sync + 'static,
    ) -> Result<R>;
}

/// The plan by which a file is read.
#[derive(Clone)]
pub(crate) struct Layout {
    pub stat: Stat,
    pub pieces: Vec<Piece<Located>>,
    /// Whether all of it is still in this machine's outbox.
    pub is_unsent: bool,
    /// Whether any part before its last has ever been retracted.
    pub was_ever_cut: bool,
    /// See [`crate::File::is_branch`].
    pub is_branch: bool,
    cuts: Vec<(u64, Range<u64>)>,
    /// Its last part, if it is a file that grew.
    last: Option<Arc<Object>>,
    takes_retracted: bool,
    hidden: RangeSet<u64>,
}

impl Layout {
    pub fn whole(stat: Stat, object: Located) -> Self {
        let is_unsent = object.is_unsent();
        let pieces = vec![Piece { start: 0, content: Content::Object(object), range: 0..stat.size }];
        Self {
            stat,
            pieces,
            is_unsent,
            was_ever_cut: false,
            is_branch: false,
            cuts: Vec::new(),
            last: None,
            takes_retracted: false,
            hidden: RangeSet::new(),
        }
    }

    /// Of one [`whole`](Self::whole) object. It is all a gap if something that it rests on has not arrived.
    pub fn resting_on(mut self, bases: &Bases) -> Self {
        if bases.missing().is_some() {
            self.pieces[0].content = Content::Gap;
        }
        self
    }

    pub fn gaps(&self) -> impl Iterator<Item = Range<u64>> {
        self.pieces.iter().filter(|piece| piece.content == Content::Gap).map(|piece| piece.start..piece.end())
    }

    /// The bytes of the logger's file that are cut out.
    pub fn cuts(&self) -> impl Iterator<Item = Range<u64>> {
        self.cuts.iter().map(|(_, bytes)| bytes.clone())
    }

    /// `None` unless it is a file that grew.
    pub fn last_part(&self) -> Option<Arc<Object>> {
        self.last.clone()
    }

    /// The indexes of the pieces that hold a range. It fails if that touches a gap.
    pub fn pieces_within(&self, range: &Range<u64>) -> Result<Range<usize>> {
        if range.start > range.end || range.end > self.stat.size {
            return Err(Error::OutOfRange { size: self.stat.size });
        }
        if let Some(gap) = self.gaps().find(|gap| range.start.max(gap.start) < range.end.min(gap.end)) {
            return Err(Error::Incomplete { name: self.stat.name.clone(), gap, doubts: Default::default() });
        }
        let first = self.pieces.partition_point(|piece| piece.end() <= range.start);
        Ok(first..self.pieces.partition_point(|piece| piece.start < range.end))
    }

    /// The piece at an index or, if that is a page, its parts. It fails if those have been hidden or shown since.
    pub async fn expand(&self, index: usize, catalog: &impl Lookup) -> Result<Vec<Piece<Located>>> {
        let Some(piece) = self.pieces.get(index) else { return Ok(Vec::new()) };
        let (Content::Page(joints), Some(last)) = (&piece.content, &self.last) else {
            return Ok(vec![piece.clone()]);
        };
        let (last, Range { start, end }) = (last.clone(), joints.clone());
        let (takes_retracted, hidden) = (self.takes_retracted, self.hidden.clone());
        let page = catalog.query(move |snapshot, visibility| {
            let parts = Parts {
                takes_retracted,
                hidden: hidden.clone(),
                ..Parts::new(Object::clone(&last), snapshot, visibility)
            };
            parts.between(Stitcher::starting_at(start).without_pages(), start..end)
        });
        let is_within = |(_, bytes): &&(u64, Range<u64>)| (start.0..end.0).contains(&bytes.start);
        let cut_before = self.cuts.iter().filter(is_within).map(|(_, bytes)| bytes);
        match page.await? {
            Some(page) if page.cuts.iter().map(|(_, bytes)| bytes).eq(cut_before) => {
                let placed = |it: Piece<_>| Piece { start: piece.start.saturating_add(it.start), ..it };
                Ok(page.pieces.into_iter().map(placed).collect())
            }
            _ => Err(Error::Changed(self.stat.name.clone())),
        }
    }

    /// The objects of the piece at an index that hold some of a range of the file, and which of their bytes.
    pub async fn objects_at(
        &self,
        index: usize,
        range: &Range<u64>,
        catalog: &impl Lookup,
    ) -> Result<Vec<(Located, Range<u64>)>> {
        let pieces = self.expand(index, catalog).await?.into_iter();
        let objects = pieces.filter_map(|piece| Some((piece.object()?.clone(), piece.clip(range))));
        Ok(objects.filter(|(_, bytes)| !bytes.is_empty()).collect())
    }

    /// The part that ends at this size, if one does.
    pub async fn part_ending_at(&self, size: u64, catalog: &impl Lookup) -> Result<Option<Located>> {
        let pieces = self.expand(self.pieces.partition_point(|piece| piece.end() < size), catalog).await?;
        Ok(pieces.iter().find(|piece| piece.end() == size).and_then(Piece::object).cloned())
    }

    /// The empty parts that this file had when it was of this size, as when it was renamed.
    pub async fn empty_parts_at(&self, size: u64, catalog: &impl Lookup) -> Result<Vec<Located>> {
        let Some(last) = self.last.clone().filter(|_| self.cuts.is_empty()) else { return Ok(Vec::new()) };
        let Some(rows) = self.part_ending_at(size, catalog).await? else { return Ok(Vec::new()) };
        let found = catalog.query(move |snapshot, visibility| {
            let (mut joint, mut empty) = (None, Vec::new());
            snapshot.parts_backwards(&last, |part| {
                if part.key.id == rows.id {
                    joint = end_joint(&part);
                } else if part.details.size == 0 && part.part_end() == Some(size) && visibility.shows(&part) {
                    empty.push(part);
                }
                joint.is_none()
            })?;
            Ok(empty.iter().filter(|it| joint.is_some() && end_joint(it) == joint).map(locate).collect())
        });
        found.await
    }

    /// Where these bytes of the logger's file are read, unless some are cut out, or beyond its end.
    pub fn place_of(&self, bytes: Range<u64>) -> Option<Range<u64>> {
        let cuts = self.cuts.iter().map(|(_, cut)| cut).filter(|cut| cut.start < bytes.end);
        let cut: u64 = cuts.clone().map(|cut| cut.end - cut.start).sum();
        let place = bytes.start.checked_sub(cut)?..bytes.end.checked_sub(cut)?;
        (cuts.clone().all(|cut| cut.end <= bytes.start) && place.end <= self.stat.size).then_some(place)
    }

    /// The other way round.
    pub fn written_at(&self, offset: u64) -> u64 {
        self.cuts
            .iter()
            .filter(|(at, _)| *at <= offset)
            .fold(offset, |sum, (_, cut)| sum + (cut.end - cut.start))
    }

    /// The fingerprint that this file had when it ended with this part, at this size.
    pub fn fingerprint_at(&self, last: ObjectId, size: u64) -> Fingerprint {
        fingerprint(last, size, &self.cuts)
    }
}

/// A file's last part stands for all of it, but for what is cut out.
pub(crate) fn fingerprint(last: ObjectId, size: u64, cuts: &[(u64, Range<u64>)]) -> Fingerprint {
    let mut hasher = blake3::Hasher::new_keyed(last.as_bytes());
    hasher.update(&size.to_le_bytes());
    for (_, bytes) in cuts.iter().filter(|(at, _)| *at < size) {
        hasher.update([bytes.start, bytes.end].map(u64::to_le_bytes).as_flattened());
    }
    hasher.finalize().into()
}

/// An object, and the parts that lead up to it. They are gone through when they are first needed.
pub(crate) struct Parts<'a> {
    pub last: Object,
    pub snapshot: &'a Snapshot<'a>,
    pub visibility: &'a Visibility<'a>,
    /// Whether retracted parts are read too.
    takes_retracted: bool,
    /// The stretches of the file that are cut out of whichever part has them.
    hidden: RangeSet<u64>,
    found: OnceCell<Found>,
}

struct Found {
    layout: Layout,
    flaws: Vec<Flaw>,
    ambiguous: Vec<ObjectId>,
}

impl<'a> Parts<'a> {
    pub fn new(last: Object, snapshot: &'a Snapshot<'a>, visibility: &'a Visibility<'a>) -> Self {
        let takes_retracted = visibility.is_retracted(&last);
        Self { last, snapshot, visibility, takes_retracted, hidden: RangeSet::new(), found: OnceCell::new() }
    }

    /// The same file as its logger wrote it, with nothing cut out.
    pub fn with_retracted(self) -> Self {
        Self { takes_retracted: true, found: OnceCell::new(), ..self }
    }

    pub fn layout(&self) -> Result<&Layout> {
        if let Some(found) = self.found.get() {
            return Ok(&found.layout);
        }
        let found = self.find()?;
        Ok(&self.found.get_or_init(|| found).layout)
    }

    /// It goes through the parts only if some of them could be hidden, or there is a join to find.
    pub fn stat(&self) -> Result<Stat> {
        if self.visibility.may_hide_beside(&self.last)
            || self.last.details.part.is_some_and(|it| it.is_joined())
        {
            return Ok(self.layout()?.stat.clone());
        }
        Ok(Stat::of(&self.last))
    }

    /// What is wrong with the last object, and with the parts if they have been gone through.
    pub fn flaws(&self) -> Vec<Flaw> {
        let of_last = || Vec::from_iter(self.visibility.lapse(&self.last));
        self.found.get().map_or_else(of_last, |found| found.flaws.clone())
    }

    /// The unmarked parts that may be of another history than the rest, if the parts have been gone through.
    pub fn ambiguous(&self) -> &[ObjectId] {
        self.found.get().map_or(&[], |found| &found.ambiguous)
    }

    /// If the last object is an unmarked part: where it begins in its file, and its own bytes alone.
    pub fn lone_unmarked(&self) -> Option<(u64, Layout)> {
        self.lone_part().filter(|_| self.last.details.part.is_some_and(|part| part.marks.is_none()))
    }

    /// The same, for any part.
    pub fn lone_part(&self) -> Option<(u64, Layout)> {
        let part = self.last.details.part?;
        let stat = Stat { size: self.last.details.size, ..Stat::of(&self.last) };
        Some((part.offset, Layout::whole(stat, locate(&self.last))))
    }

    /// Whether the file begins with all the bytes up to the end of another of its parts.
    pub fn descends_from(&self, other: &Object) -> Result<bool> {
        let Some((start, end)) = end_joint(other).zip(end_joint(&self.last)) else {
            return Ok(other.part_end() == Some(0));
        };
        Ok(start.0 == 0 || self.between(Stitcher::starting_at(start), start..end)?.is_some())
    }

    fn between(
        &self,
        mut stitcher: Stitcher<Located>,
        joints: Range<Joint>,
    ) -> Result<Option<Stitched<Located>>> {
        self.each_part(joints.start.0..=joints.end.0, |_, part| {
            if let Some(part) = part {
                stitcher.add(part);
            }
        })?;
        Ok(stitcher.parts_up_to(joints.end))
    }

    /// A suspect part is given as `None`: its marks could join any two histories. Whoever asks for a version that is
    /// suspect or retracted gets its parts that are so too.
    fn each_part(
        &self,
        offsets: RangeInclusive<u64>,
        mut visit: impl FnMut(&Object, Option<FilePart<Located>>),
    ) -> Result<()> {
        let Self { last, snapshot, visibility, .. } = self;
        let (takes_suspect, takes_retracted) = (visibility.is_suspect(last), self.takes_retracted);
        snapshot.parts_beside(last, offsets, |row| {
            if !visibility.counts(&row) || row.bases.missing().is_some() {
                return;
            }
            if !takes_suspect && visibility.is_suspect(&row) {
                return visit(&row, None);
            }
            let part = file_part(&row, locate(&row), !takes_retracted && visibility.is_retracted(&row));
            let hide = |it: FilePart<Located>| {
                let own = it.part.offset..it.end();
                let within =
                    self.hidden.overlapping(&own).map(|cut| cut.start.max(own.start)..cut.end.min(own.end));
                FilePart { hidden: within.filter(|cut| !cut.is_empty()).collect(), ..it }
            };
            visit(&row, part.map(hide));
        })
    }

    /// The file with what lies before its gaps. A gateway goes on with a key only while the file has all that it saved under
    /// that. So whatever the last part's own disk saved is of its history, although no marks lead back to it.
    fn across_gaps(
        &self,
        end: &FilePart<Located>,
        mut anchors: BTreeSet<Joint>,
    ) -> Result<Stitched<Located>> {
        let is_on_its_disk =
            Files { snapshot: self.snapshot, visibility: self.visibility }.on_disk_of(&self.last)?;
        let (mut own_ends, mut loose_starts) = (BTreeSet::new(), BTreeSet::new());
        self.each_part(0..=end.end(), |row, part| {
            let Some(joints) = part.and_then(|it| it.joints()) else { return };
            loose_starts.extend(Some(joints.start).filter(|start| !own_ends.contains(start)));
            own_ends.extend((row.details.size > 0 && is_on_its_disk(row)).then_some(joints.end));
        })?;
        let end_before = |offset| own_ends.range(..(offset, 0)).next_back().copied();
        anchors.extend(loose_starts.iter().filter_map(|start| end_before(start.0)));
        let anchored = |mut it: FilePart<Located>| {
            let nearest = end_before(it.part.offset).or(it.anchor());
            it.part.anchor = nearest.map(|(offset, mark)| Anchor { offset, mark });
            it
        };
        let mut stitcher = Stitcher::new().with_anchors(anchors);
        self.each_part(0..=end.end(), |_, part| part.into_iter().for_each(|it| stitcher.add(anchored(it))))?;
        Ok(stitcher.file_up_to(&anchored(end.clone())))
    }

    /// A disk that saves a file again, as after the archives have lost a part, saves the same bytes at the same offsets. So
    /// this gives the stretches of those `retracted` parts that the last part's own disk saved, if any is not among the `cuts`.
    fn saved_again(&self, retracted: &[Object], cuts: &[(u64, Range<u64>)]) -> Result<Option<RangeSet<u64>>> {
        let bytes_of = |it: &Object| {
            Some(it.details.part?.offset..it.part_end()?.min(self.last.part_end()?))
                .filter(|it| !it.is_empty())
        };
        let cut =
            RangeSet::from_iter(cuts.iter().map(|(_, bytes)| bytes.clone()).filter(|it| !it.is_empty()));
        let is_read = |bytes: &Range<u64>| cut.gaps(bytes).next().is_some();
        if !self.hidden.is_empty() || !retracted.iter().filter_map(bytes_of).any(|it| is_read(&it)) {
            return Ok(None);
        }
        let is_on_its_disk =
            Files { snapshot: self.snapshot, visibility: self.visibility }.on_disk_of(&self.last)?;
        let own = retracted.iter().filter(|it| is_on_its_disk(it) && !self.visibility.is_settled(it.key.id));
        Ok(Some(RangeSet::from_iter(own.filter_map(bytes_of))).filter(|it| it.iter().any(is_read)))
    }

    fn find(&self) -> Result<Found> {
        let mut retracted = Vec::new();
        let Self { last, visibility, .. } = self;
        let (stat, mut lapse) = (Stat::of(last), visibility.lapse(last));
        let Some(end) = file_part(last, locate(last), false) else {
            let layout = Layout::whole(stat, locate(last)).resting_on(&last.bases);
            let flaws = layout.gaps().map(Flaw::Gap).chain(lapse).collect();
            return Ok(Found { layout, flaws, ambiguous: Vec::new() });
        };
        let (mut stitcher, mut first_suspect) = (Stitcher::new(), u64::MAX);
        let (mut is_unsent, mut was_ever_cut, mut last_join) = (true, false, 0);
        let (mut settled_until, mut anchors) = (0, BTreeSet::new());
        self.each_part(0..=end.end(), |row, part| {
            let offset = row.details.part.map_or(0, |part| part.offset);
            let Some(part) = part else {
                first_suspect = first_suspect.min(offset);
                return;
            };
            if offset < end.part.offset {
                // Only the first is told of, and the next once that is decided.
                if lapse.is_none() {
                    lapse = visibility.lapse(row);
                }
                was_ever_cut |= visibility.was_ever_retracted(row);
            }
            if part.part.follows_a_join() && offset <= end.part.offset {
                last_join = last_join.max(offset);
            }
            if part.part.is_joined()
                && [row.key.id.as_join(), row.key.id].iter().any(|&id| visibility.is_settled(id))
            {
                settled_until = settled_until.max(part.end());
            }
            retracted.extend((part.is_retracted && part.part.marks.is_some()).then(|| row.clone()));
            is_unsent &= row.is_unsent();
            anchors.extend(part.anchor());
            stitcher.add(part);
        })?;
        let mut file = stitcher.file_up_to(&end);
        // An anchor is met only after the joint that it names has been passed.
        if file.pieces.first().is_some_and(|first| first.content == Content::Gap) {
            file = self.across_gaps(&end, anchors)?;
        }
        let Stitched { pieces, cuts, ambiguous } = file;
        if let Some(hidden) = self.saved_again(&retracted, &cuts)? {
            return Self { hidden, ..Self::new(last.clone(), self.snapshot, visibility) }.find();
        }
        let size = size_of(&pieces);
        let stat = Stat { size, fingerprint: fingerprint(stat.id, size, &cuts), ..stat };
        let cut_before_join: u64 =
            cuts.iter().map(|(_, it)| it.end.min(last_join).saturating_sub(it.start)).sum();
        let joined = (end.part.is_joined() && settled_until <= last_join)
            .then_some(Flaw::Joined(last_join.saturating_sub(cut_before_join), last.key.id.as_join()));
        let mut layout = Layout {
            stat,
            pieces,
            is_unsent,
            was_ever_cut: was_ever_cut || !self.hidden.is_empty(),
            cuts,
            last: Some(Arc::new(last.clone())),
            takes_retracted: self.takes_retracted,
            hidden: self.hidden.clone(),
            is_branch: false,
        };
        let mut flaws = Vec::from_iter(layout.gaps().map(Flaw::Gap));
        layout.is_unsent &= flaws.is_empty();
        flaws.extend(lapse.into_iter().chain(joined));
        if layout.gaps().any(|gap| first_suspect < gap.end) {
            flaws.push(Flaw::SuspectParts);
        }
        if size < end.end() {
            flaws.push(Flaw::RetractedParts);
        }
        Ok(Found { layout, flaws, ambiguous: ambiguous.iter().map(|part| part.id).collect() })
    }
}

/// Visits every version of a name, the latest first, as the object that it is or ends with.
pub(crate) fn each_version(
    name: &str,
    snapshot: &Snapshot,
    visibility: &Visibility,
    mut visit: impl FnMut(Object) -> Result<bool>,
) -> Result<()> {
    let mut picker = VersionPicker::default();
    snapshot.versions(name, |object| if picker.picks(&object, visibility) { visit(object) } else { Ok(true) })
}

/// Picks out the versions, when it is shown one name's objects from the latest back.
///
/// A file whose last parts are hidden is two versions: with them, and without. Suspect parts that no admin has decided on
/// always end one, whatever is retracted after them.
#[derive(Clone, Default)]
pub(crate) struct VersionPicker {
    shown: Tips,
    suspect: Tips,
    retracted: Tips,
}

impl VersionPicker {
    pub fn picks(&mut self, object: &Object, visibility: &Visibility) -> bool {
        if !object.key.is_named() || !visibility.counts(object) {
            return false;
        }
        let tips = if visibility.is_retracted(object) {
            &mut self.retracted
        } else if visibility.is_suspect(object) {
            &mut self.suspect
        } else {
            &mut self.shown
        };
        file_part(object, (), false).is_none_or(|part| tips.is_tip(&part))
    }
}

/// Where a marked part ends.
pub(crate) fn end_joint(row: &Object) -> Option<Joint> {
    Some(joints_of(row)?.end)
}

/// Where a marked part begins and ends.
pub(crate) fn joints_of(row: &Object) -> Option<Range<Joint>> {
    file_part(row, (), false)?.joints()
}

fn file_part<T>(row: &Object, object: T, is_retracted: bool) -> Option<FilePart<T>> {
    let (size, time_ns) = (row.details.size, row.details.time_ns);
    row.details.part.map(|part| FilePart { object, part, size, time_ns, is_retracted, hidden: Vec::new() })
}

#[expect(clippy::cast_possible_truncation, reason = "an index in one batch")]
fn locate(object: &Object) -> Located {
    let places = object.all_batches().map(|batch| (*batch, (object.position() - batch.first) as u32));
    Located { id: object.key.id, time_ns: object.details.time_ns, places: places.collect() }
}
