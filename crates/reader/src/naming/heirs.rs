//! The later files that may begin with a file, since their gateway could not know of it.

use blindmesh_seal::Displaces;

use super::{Files, Place};
use crate::Result;
use crate::catalog::{Object, Written};
use crate::versions::{Follow, Past};

/// Of each later disk, no more files than this are compared with one that they may have been moved from.
const MAX_HEIRS_ELSEWHERE: usize = 64;
/// A file may have grown unseen if it was among the last objects of its disk: so many if it had been growing, and so many if not.
const LAST_OBJECTS_IF_GROWN: u64 = 4096;
const LAST_OBJECTS: u64 = 64;

/// A later file that may have an earlier one's rows.
#[derive(Clone)]
pub(crate) struct Heir {
    /// Its last part that is shown.
    pub end: Object,
    /// The name under which it is listed. It has none if it has been overwritten.
    pub name: Option<String>,
    pub kind: Kinship,
}

/// Why a file is an heir.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Kinship {
    /// The same disk saved it next under the name, as it does each day if it deletes what it has saved.
    Next,
    /// Another disk saved it next under the name, or went on with the same file differently.
    OfAnotherDisk,
    /// Another disk found it under another name, with a time that fits.
    Elsewhere,
    /// It has overwritten an heir, and may have kept some of that one's rows.
    LaterVersion,
}

/// How far to look for heirs.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Reach {
    /// Under the file's own names. That is enough for a read of one file.
    OwnNames,
    /// Under every name of its station.
    Station,
}

impl Files<'_> {
    /// The heirs of the file that ends with this trusted part, the likeliest first.
    pub fn heirs(&self, end: &Object, is_aside: bool, reach: Reach) -> Result<Vec<Heir>> {
        let mut found = Vec::new();
        for other in self.later_ends(end)? {
            if !self.goes_on(end, &other)? {
                found.push((other, Kinship::OfAnotherDisk));
            }
        }
        let successor = if is_aside { self.successor(end)? } else { None };
        if let Some((next, Displaces::Unknown)) = successor {
            let kind = if self.is_on_disk_of(end, &next)? { Kinship::Next } else { Kinship::OfAnotherDisk };
            found.push((next, kind));
        }
        if reach == Reach::Station {
            found.extend(self.found_elsewhere(end, is_aside)?.into_iter().map(|it| (it, Kinship::Elsewhere)));
        }
        let mut heirs = Vec::<Heir>::new();
        for (part, kind) in found {
            for heir in self.as_heirs(part, kind)? {
                if heir.end.key.id != end.key.id && heirs.iter().all(|it| it.end.key.id != heir.end.key.id) {
                    heirs.push(heir);
                }
            }
        }
        Ok(heirs)
    }

    /// This part's file as it is now and, if that has been overwritten, what its name now has.
    fn as_heirs(&self, part: Object, kind: Kinship) -> Result<Vec<Heir>> {
        let (last, place) = self.follow(part)?;
        let mut heirs = Vec::from_iter(self.as_heir(&last, &place, kind)?);
        if matches!(place, Place::Overwritten)
            && kind != Kinship::Elsewhere
            && let Some(latest) = self.last_of_each_era(&last.key.name)?.into_iter().next()
        {
            let (latest, place) = self.follow(latest)?;
            heirs.extend(self.as_heir(&latest, &place, Kinship::LaterVersion)?);
        }
        Ok(heirs)
    }

    fn as_heir(&self, last: &Object, place: &Place, kind: Kinship) -> Result<Option<Heir>> {
        Ok(self.shown_end(last)?.map(|end| Heir { end, name: place.name(last), kind }))
    }

    /// The first parts of the files of later disks that this one may have been moved to, while no gateway saw that.
    ///
    /// A move keeps a file's time and size. But one that was still being written may have grown first.
    fn found_elsewhere(&self, end: &Object, is_aside: bool) -> Result<Vec<Object>> {
        let station = end.key.name.split('/').next().unwrap_or_default();
        let mut later = self.snapshot.next_rank_with_files(station, end.key.rank.of_span())?;
        let size = end.part_end().unwrap_or_default();
        if later.is_none() || size == 0 {
            return Ok(Vec::new());
        }
        let time_ns = end.details.time_ns;
        let is_live = self.was_live(end)? || is_aside && self.is_displaced_by_another_disk(end)?;
        let written = if is_live { Written::Since(time_ns) } else { Written::Just(time_ns, size) };
        let mut found = Vec::new();
        while let Some(rank) = later {
            for file in self.snapshot.files_begun(station, rank, written, MAX_HEIRS_ELSEWHERE)? {
                let spans = self.snapshot.spans_of(file)?;
                for span in
                    spans.iter().filter(|it| it.rank == rank && it.name.split('/').next() == Some(station))
                {
                    if let Some(other) = self.last_in(span)?
                        && other.file_id() != end.file_id()
                        && self.is_later(&other, end)?
                        && !self.is_on_disk_of(end, &other)?
                    {
                        found.push(other);
                        break;
                    }
                }
            }
            later = self.snapshot.next_rank_with_files(station, rank)?;
        }
        Ok(found)
    }

    fn is_displaced_by_another_disk(&self, end: &Object) -> Result<bool> {
        self.successor(end)?.map_or(Ok(false), |(next, _)| Ok(!self.is_on_disk_of(end, &next)?))
    }

    /// Whether this part is among the last that its era has.
    fn was_live(&self, end: &Object) -> Result<bool> {
        let eras = self.snapshot.history(end.producer())?.outside(&Past::empty(Follow::All));
        let Some(positions) = end.era().and_then(|era| eras.get(&era)) else { return Ok(false) };
        let followers = positions.end.saturating_sub(end.position());
        Ok(followers <= LAST_OBJECTS || followers <= LAST_OBJECTS_IF_GROWN && self.had_grown(end)?)
    }
}

impl Place {
    /// The name under which the file that ends with this part is listed, if it is.
    pub fn name(&self, end: &Object) -> Option<String> {
        match self {
            Self::Named => Some(end.key.name.clone()),
            Self::Aside(name) => Some(name.clone()),
            Self::GoesOn(_) | Self::Overwritten => None,
        }
    }
}
