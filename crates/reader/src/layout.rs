//! One version of a name, as the catalog has it: which bytes of which objects, and in what order.

use std::cell::OnceCell;
use std::ops::Range;

use blindmesh_seal::ObjectId;

use crate::catalog::{Object, Snapshot};
use crate::object::Located;
use crate::versions::{Piece, Stitched, Stretch, Tips, stitch};
use crate::visibility::Visibility;
use crate::{Flaw, Result, Stat};

/// The plan by which a file is read.
pub(crate) struct Layout {
    pub stat: Stat,
    pub pieces: Vec<Piece<Located>>,
    /// Whether retracted parts are cut out of it.
    is_cut: bool,
}

/// An object, and the parts that lead up to it. They are looked up when they are first needed.
pub(crate) struct Parts<'a> {
    pub last: Object,
    pub snapshot: &'a Snapshot<'a>,
    pub visibility: &'a Visibility<'a>,
    found: OnceCell<Found>,
}

struct Found {
    file: Stitched<Located>,
    /// The least offset of a part that was passed over as suspect.
    first_suspect: Option<u64>,
    /// The first that was found among the parts. The next is told of once that is decided.
    lapse: Option<Flaw>,
}

impl Layout {
    pub fn whole(stat: Stat, object: Located) -> Self {
        let pieces = vec![Piece { start: 0, object: Some(object), range: 0..stat.size }];
        Self { pieces, stat, is_cut: false }
    }

    pub fn gaps(&self) -> impl Iterator<Item = Range<u64>> {
        gaps(&self.pieces)
    }

    /// The fingerprint and the time that this file had when it was `size` bytes long, if a part ends there.
    pub fn ending_at(&self, size: u64) -> Option<(Fingerprint, u64)> {
        let pieces = self.pieces.get(..=self.pieces.partition_point(|piece| piece.end() < size))?;
        let last = pieces.last().filter(|piece| piece.end() == size)?.object.as_ref()?;
        let kept = if self.is_cut { pieces } else { &[] };
        gaps(pieces).next().is_none().then(|| (fingerprint(last.id, size, kept), last.time_ns))
    }
}

/// Differs between any two files that have other bytes. It says nothing of those bytes.
pub type Fingerprint = [u8; 32];

/// A file's last part stands for all of it, unless some are cut out. Then it takes those that are `kept` too.
pub(crate) fn fingerprint(last: ObjectId, size: u64, kept: &[Piece<Located>]) -> Fingerprint {
    let mut hasher = blake3::Hasher::new_keyed(last.as_bytes());
    hasher.update(&size.to_le_bytes());
    for part in kept.iter().filter_map(|piece| piece.object.as_ref()) {
        hasher.update(part.id.as_bytes());
    }
    hasher.finalize().into()
}

fn gaps(pieces: &[Piece<Located>]) -> impl Iterator<Item = Range<u64>> {
    pieces.iter().filter(|piece| piece.object.is_none()).map(|piece| piece.start..piece.end())
}

impl<'a> Parts<'a> {
    pub fn new(last: Object, snapshot: &'a Snapshot<'a>, visibility: &'a Visibility<'a>) -> Self {
        Self { last, snapshot, visibility, found: OnceCell::new() }
    }

    /// `None` unless the object is a part.
    fn file(&self) -> Result<Option<&Stitched<Located>>> {
        if let Some(found) = self.found.get() {
            return Ok(Some(&found.file));
        }
        let Some(end) = stretch(&self.last, locate(&self.last), false) else { return Ok(None) };
        let found = self.find(&end)?;
        Ok(Some(&self.found.get_or_init(|| found).file))
    }

    /// The same, if the parts have been looked up already.
    pub fn file_if_known(&self) -> Option<&Stitched<Located>> {
        self.found.get().map(|found| &found.file)
    }

    /// A suspect part is as good as missing: its marks could join any two histories. A retracted one is cut out.
    /// Whoever asks for a version that is suspect or retracted gets its parts that are so too.
    fn find(&self, end: &Stretch<Located>) -> Result<Found> {
        let Self { last, snapshot, visibility, .. } = self;
        let (takes_suspect, takes_retracted) = (visibility.is_suspect(last), visibility.is_retracted(last));
        let (mut parts, mut first_suspect, mut lapse) = (Vec::new(), None::<u64>, None);
        snapshot.parts_beside(last, |row| {
            let is_cut = !takes_retracted && visibility.is_retracted(&row);
            let Some(part) = stretch(&row, locate(&row), is_cut).filter(|_| visibility.counts(&row)) else {
                return;
            };
            if takes_suspect || !visibility.is_suspect(&row) {
                if lapse.is_none() && part.part.offset < end.part.offset {
                    lapse = visibility.lapse(&row);
                }
                parts.push(part);
            } else if first_suspect.is_none_or(|first| part.part.offset < first) {
                first_suspect = Some(part.part.offset);
            }
        })?;
        Ok(Found { file: stitch(parts, end), first_suspect, lapse })
    }

    pub fn layout(&self) -> Result<Layout> {
        let (file, stat) = (self.file()?, Stat::of(&self.last));
        let Some(file) = file else { return Ok(Layout::whole(stat, locate(&self.last))) };
        let (size, is_cut) = (file.size(), self.is_cut(file));
        let fingerprint = fingerprint(stat.id, size, if is_cut { &file.pieces } else { &[] });
        Ok(Layout { stat: Stat { size, fingerprint, ..stat }, pieces: file.pieces.clone(), is_cut })
    }

    /// It looks the parts up only if some of them could be hidden.
    pub fn stat(&self) -> Result<Stat> {
        if self.visibility.may_hide_beside(&self.last) {
            Ok(self.layout()?.stat)
        } else {
            Ok(Stat::of(&self.last))
        }
    }

    fn is_cut(&self, file: &Stitched<Located>) -> bool {
        self.last.part_end().is_some_and(|end| file.size() < end)
    }

    /// What is wrong with the last object, and with the parts if they have been looked up.
    pub fn flaws(&self) -> Vec<Flaw> {
        let own_lapse = self.visibility.lapse(&self.last);
        let Some(Found { file, first_suspect, lapse }) = self.found.get() else {
            return Vec::from_iter(own_lapse);
        };
        let mut flaws = Vec::from_iter(gaps(&file.pieces).map(Flaw::Gap));
        flaws.extend(own_lapse.or_else(|| lapse.clone()));
        if gaps(&file.pieces).any(|gap| first_suspect.is_some_and(|first| first < gap.end)) {
            flaws.push(Flaw::SuspectParts);
        }
        if self.is_cut(file) {
            flaws.push(Flaw::RetractedParts);
        }
        flaws
    }
}

/// Visits every version of a name, the latest first, as the object that it is or ends with.
pub(crate) fn each_version(
    name: &str,
    snapshot: &Snapshot,
    visibility: &Visibility,
    mut visit: impl FnMut(Object) -> Result<bool>,
) -> Result<()> {
    // A file whose last parts are hidden is two versions: with them, and without.
    let (mut shown, mut hidden) = (Tips::default(), Tips::default());
    snapshot.versions(name, |object| {
        if !object.key.is_named() || !visibility.counts(&object) {
            return Ok(true);
        }
        let tips = if visibility.is_hidden(&object) { &mut hidden } else { &mut shown };
        let is_version = stretch(&object, (), false).is_none_or(|part| tips.is_tip(&part));
        if is_version { visit(object) } else { Ok(true) }
    })
}

pub(crate) fn stretch<T>(row: &Object, object: T, is_hidden: bool) -> Option<Stretch<T>> {
    let (size, time_ns) = (row.details.size, row.details.time_ns);
    row.details.part.map(|part| Stretch { object, part, size, time_ns, is_hidden })
}

#[expect(clippy::cast_possible_truncation, reason = "an index in one batch")]
fn locate(object: &Object) -> Located {
    let places = object.all_batches().map(|batch| (*batch, (object.position() - batch.first) as u32));
    Located { id: object.key.id, time_ns: object.details.time_ns, places: places.collect() }
}
