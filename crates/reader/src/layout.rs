//! One version of a name, as the catalog has it: which bytes of which objects, and in what order.

use blindmesh_seal::ObjectId;
use serde::{Deserialize, Serialize};

use crate::catalog::{Object, Snapshot};
use crate::conflict::{Conflict, Rivals};
use crate::object::Located;
use crate::versions::{Piece, Stitched, Stretch, Tips, stitch};
use crate::visibility::{Latest, Visibility};
use crate::{Doubt, Doubts, Error, Result, Stat};

/// One version of a name: an object, or one history of a file that grew.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Version {
    /// Its id is what reads it. Its size counts any parts that are missing or hidden.
    pub stat: Stat,
    /// Whether its producer is out, and no admin has vouched for it.
    pub suspect: bool,
    /// Whether an admin has hidden it from reads by name.
    pub retracted: bool,
}

pub(crate) struct Layout {
    pub stat: Stat,
    pub pieces: Vec<Piece<Located>>,
    pub conflicts: Box<[Conflict]>,
    /// Whether a later version of the name was passed over as suspect.
    pub has_later_suspect: bool,
}

impl Layout {
    /// The latest version of a name.
    pub fn named(name: &str, snapshot: &Snapshot, visibility: &Visibility) -> Result<Option<Self>> {
        snapshot.check_beside(name)?;
        match visibility.latest(snapshot, name)? {
            Latest::Visible(latest) => Self::latest(&latest, snapshot, visibility).map(Some),
            Latest::Hidden => Err(Error::Hidden(name.to_owned())),
            Latest::None => Ok(None),
        }
    }

    /// Of the latest version of a name, which is or ends with this object.
    pub fn latest(latest: &Object, snapshot: &Snapshot, visibility: &Visibility) -> Result<Self> {
        let file = file_ending_with(latest, snapshot, visibility)?;
        let conflicts = Rivals { latest, file: file.as_ref(), snapshot, visibility }.conflicts()?.into();
        let has_later_suspect = visibility.has_later_suspect(snapshot, latest)?;
        Ok(Self { conflicts, has_later_suspect, ..Self::of(latest, file) })
    }

    /// Any version of a name, even a hidden one: the object with this id, or the file up to that part's end.
    pub fn version(
        name: &str,
        id: ObjectId,
        snapshot: &Snapshot,
        visibility: &Visibility,
    ) -> Result<Option<Self>> {
        let mut found = None;
        snapshot.versions(name, |object| {
            found = Some(object).filter(|object| object.key.id == id && visibility.counts(object));
            Ok(found.is_none())
        })?;
        found.map(|last| Self::ending_with(&last, snapshot, visibility)).transpose()
    }

    /// Of the file that `last` is, or that it is the last part of.
    pub fn ending_with(last: &Object, snapshot: &Snapshot, visibility: &Visibility) -> Result<Self> {
        Ok(Self::of(last, file_ending_with(last, snapshot, visibility)?))
    }

    fn of(last: &Object, file: Option<Stitched<Located>>) -> Self {
        let Some(Stitched { pieces, .. }) = file else { return Self::whole(Stat::of(last), locate(last)) };
        let stat = Stat { size: pieces.last().map_or(0, Piece::end), ..Stat::of(last) };
        Self { stat, pieces, conflicts: Box::default(), has_later_suspect: false }
    }

    pub fn whole(stat: Stat, object: Located) -> Self {
        let pieces = vec![Piece { start: 0, object: Some(object), range: 0..stat.size }];
        Self { pieces, stat, conflicts: Box::default(), has_later_suspect: false }
    }

    /// Those of a prefix's doubts that bear on this file, and its own gaps and conflicts.
    pub fn doubts_among(&self, doubts: &Doubts) -> Doubts {
        let last = self.pieces.iter().rev().find_map(|piece| piece.object.as_ref()?.places.first());
        let place = last.map(|(batch, index)| (batch.producer, batch.first + u64::from(*index)));
        let mut doubts = doubts.about(&self.stat.name, place);
        let gaps = self.pieces.iter().filter(|piece| piece.object.is_none());
        doubts.extend(gaps.map(|piece| Doubt::Gap(piece.start..piece.end())));
        doubts.extend(self.conflicts.iter().cloned().map(Doubt::Conflict));
        doubts.extend(self.has_later_suspect.then_some(Doubt::LaterSuspect));
        doubts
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

impl Version {
    pub(crate) fn of(last: &Object, visibility: &Visibility) -> Self {
        Self {
            stat: Stat::of(last),
            suspect: visibility.is_suspect(last),
            retracted: visibility.is_retracted(last),
        }
    }
}

/// `None` unless `last` is a part. Whoever asks for a hidden version gets its hidden parts.
fn file_ending_with(
    last: &Object,
    snapshot: &Snapshot,
    visibility: &Visibility,
) -> Result<Option<Stitched<Located>>> {
    let Some(end) = stretch(last, locate(last), false) else { return Ok(None) };
    let (mut parts, shows_all) = (Vec::new(), visibility.is_hidden(last));
    snapshot.parts_beside(last, |part| {
        if visibility.counts(&part) {
            parts.extend(stretch(&part, locate(&part), !shows_all && visibility.is_hidden(&part)));
        }
    })?;
    Ok(Some(stitch(parts, &end)))
}

pub(crate) fn stretch<T>(row: &Object, object: T, is_hidden: bool) -> Option<Stretch<T>> {
    let (size, time_ns) = (row.details.size, row.details.time_ns);
    row.details.part.map(|part| Stretch { object, part, size, time_ns, is_hidden })
}

fn locate(object: &Object) -> Located {
    let places = object.all_batches().map(|batch| (*batch, (object.position() - batch.first) as u32));
    Located { id: object.key.id, time_ns: object.details.time_ns, places: places.collect() }
}
