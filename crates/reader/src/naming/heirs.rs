//! The later files that may begin with a file, since their gateway could not know of it.

use blindmesh_seal::Displaces;

use super::place::is_merged;
use super::{Files, Place, is_old, other_files_of};
use crate::catalog::{Object, Span, Written};
use crate::versions::{Follow, Past, Rank};
use crate::{Result, Whereabouts};

/// Of each later disk, no more files than this are compared with one that they may have been moved from.
const MAX_HEIRS_ELSEWHERE: usize = 64;
/// Under each of its names, no more files than this are asked whether they begin as it does.
const MAX_STRANGERS: usize = 256;
/// The same, of the files that were written while no gateway looked.
const MAX_WRITTEN_UNSEEN: usize = 4096;
/// A file may have grown unseen if it was among the last objects of its disk: so many if it had been growing, and so many if not.
const LAST_OBJECTS_IF_GROWN: u64 = 4096;
const LAST_OBJECTS: u64 = 64;

/// A card that is put back is expected to be no more than a hundred days old.
const OLDEST_COPY_NS: u64 = 100 * 86_400 * 1_000_000_000;

/// A later file that may have an earlier one's rows.
#[derive(Clone)]
pub(crate) struct Heir {
    /// Its last part that is shown.
    pub end: Object,
    /// The name under which it is listed, or one under which its rows are.
    pub name: String,
    pub whereabouts: Whereabouts,
    pub kind: Kinship,
    /// Whether the earlier file is left out if it is the start of this one. A version that has overwritten an heir may
    /// share its rows, and hides nothing.
    pub may_hide: bool,
    /// The file whose name it took, if the earlier file's disk had that too. An heir that begins with that one is its
    /// copy, and not the earlier file's: two rain gauges have the same bytes on a dry day.
    pub namesake: Option<Object>,
}

/// Why a file is an heir.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Kinship {
    /// The same disk saved it next under the name, as it does each day if it deletes what it has saved.
    Next,
    /// Another disk saved it next under the name, or went on with the same file differently. So it is if one was put.
    OfAnotherDisk,
    /// It was found later under one of the file's names, or by another disk with a time that fits.
    Elsewhere,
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
            let are_watched = end.details.part.and(next.details.part).is_some();
            let kind = if are_watched && self.is_on_disk_of(end, &next)? {
                Kinship::Next
            } else {
                Kinship::OfAnotherDisk
            };
            found.push((next, kind));
        }
        if reach == Reach::Station && end.part_end() > Some(0) {
            let elsewhere = [self.found_under_its_names(end)?, self.found_by_their_times(end, is_aside)?];
            // What old labels alone have left stays listed as it was.
            let elsewhere = elsewhere.into_iter().flatten().filter(|it| is_aside || !is_old(it));
            found.extend(elsewhere.map(|it| (it, Kinship::Elsewhere)));
        }
        self.heirs_among(end, found)
    }

    /// The heirs that the files of these parts are.
    pub fn heirs_among(&self, end: &Object, found: Vec<(Object, Kinship)>) -> Result<Vec<Heir>> {
        let mut heirs = Vec::<Heir>::new();
        for (part, kind) in found {
            let namesake = if kind == Kinship::Elsewhere { self.namesake_beside(&part, end)? } else { None };
            if let Some(mut heir) = self.as_heir(part, kind)? {
                heir.namesake.clone_from(&namesake);
                // A file that was merged into this one must not hide it in turn.
                let is_within_it =
                    other_files_of(&heir.end).into_iter().any(|file| Some(file) == end.key_of_file());
                // Of two files, only the earlier is left out, or warns.
                if !is_within_it
                    && self.has_its_rows_after(&heir.end, end)?
                    && heirs.iter().all(|it| it.end.key.id != heir.end.key.id)
                {
                    heirs.push(heir);
                }
            }
        }
        Ok(heirs)
    }

    /// Whether an heir is later than `end`, and so is each file into which it was merged. Otherwise that file could be left
    /// out for `end`'s, and `end`'s for the heir, and none would be listed.
    fn has_its_rows_after(&self, heir: &Object, end: &Object) -> Result<bool> {
        let merged_into = if is_merged(heir) { other_files_of(heir) } else { Vec::new() };
        for (_, holder) in self.listed_files(merged_into, heir)? {
            if !self.is_later(&holder, end)? {
                return Ok(false);
            }
        }
        self.is_later(heir, end)
    }

    /// Whether this file's disk began to save it before `end`'s file had lost its name. Their gateway then knew them for two.
    fn was_saved_beside(&self, file: u64, end: &Object) -> Result<bool> {
        let Some(part) = self.ends_beside(file, end)?.pop() else { return Ok(false) };
        let Some(start) = self.start_of(&part)? else { return Ok(false) };
        let Some((next, _)) = self.successor(end)? else { return Ok(false) };
        // After a start, a file may be found under its new name just before the one that has taken its old.
        let was_out_of_sight = start.dot.map(|it| it.life) != end.dot.map(|it| it.life)
            && start.details.part.is_some_and(|it| it.displaces == Some(Displaces::Unknown));
        Ok(self.is_on_disk_of(&start, end)?
            || !was_out_of_sight && self.is_on_disk_of(end, &start)? && !self.is_later(&start, &next)?)
    }

    /// The end of the file whose name this part's file began under, if that is another than `end`'s, of the same disk.
    fn namesake_beside(&self, part: &Object, end: &Object) -> Result<Option<Object>> {
        let Some(start) = self.start_of(part)? else { return Ok(None) };
        let namesake = self.before(&start, |it| it.file_id() != start.file_id())?;
        let Some(namesake) = namesake.filter(|it| it.part_end() >= end.part_end()) else { return Ok(None) };
        let is_beside = namesake.file_id() != end.file_id()
            && (self.is_on_disk_of(&namesake, end)? || self.is_on_disk_of(end, &namesake)?)
            && matches!(self.place_of(&namesake)?, Place::Aside(_));
        if is_beside { self.shown_end(&namesake) } else { Ok(None) }
    }

    /// This part's file as it is now or, if that has been overwritten, its last version. What is not listed hides nothing.
    fn as_heir(&self, part: Object, kind: Kinship) -> Result<Option<Heir>> {
        let (mut last, mut place) = self.follow(part)?;
        let may_hide = !matches!(place, Place::Overwritten);
        if !may_hide {
            (last, place) = self.last_version(last)?;
        }
        let whereabouts = self.whereabouts_of(&last, &place)?;
        let found = whereabouts.names().first().cloned().zip(self.shown_end(&last)?);
        Ok(found.map(|(name, end)| Heir { end, name, whereabouts, kind, may_hide, namesake: None }))
    }

    /// The keys of the files that have since come under this file's names from an unknown past. A card that is put back can
    /// bring an old copy of a file that has long been rotated away, so any of them is an heir if it begins alike.
    pub fn strangers(&self, end: &Object, is_aside: bool) -> Result<Vec<u64>> {
        let (mut found, mut spans) = (Vec::new(), self.spans_of_its_rows(end)?);
        spans.extend(self.spans_before_it_was_found(end, &spans)?);
        for span in &spans {
            let files = self.snapshot.next_unknowns(&span.name, span.rank, span.first, MAX_STRANGERS)?;
            let (mut recent, mut too_late) = (0, files.len());
            while recent < too_late {
                let middle = recent.midpoint(too_late);
                let spans = self.spans_beside(Some(files[middle]), end)?;
                let first = spans.iter().find(|it| it.name == span.name).map(|it| self.first_in(it));
                match first.transpose()?.flatten() {
                    Some(first) if !self.came_soon_after(&first, end)? => too_late = middle,
                    _ => recent = middle + 1,
                }
            }
            found.extend(&files[..recent]);
        }
        // One that was moved unseen has kept its time and size.
        let (station, mut next) = (station_of(&end.key.name), is_aside.then(|| end.key.rank.of_span()));
        let written = Written::Just(end.details.time_ns, end.part_end().unwrap_or_default());
        while let Some(rank) = next {
            let alike = self.snapshot.files_begun(station, rank, written, MAX_HEIRS_ELSEWHERE)?;
            // So many show only that the clock is stuck, and each file would be compared with them all.
            for &file in alike.iter().filter(|_| alike.len() < MAX_HEIRS_ELSEWHERE) {
                if Some(file) != end.key_of_file() && !self.was_saved_beside(file, end)? {
                    found.push(file);
                }
            }
            next = self.snapshot.next_rank_with_files(station, rank)?;
        }
        // The logger's folder may have been put back with the card, and a rotation have copied the old log before any look.
        if is_aside
            && let Some((next, Displaces::Unknown)) = self.successor(end)?
            && if is_old(end) { !is_old(&next) } else { next.key.rank.of_span() > end.key.rank.of_span() }
        {
            // So may it during an upgrade that kept no cursors. An old label has no time of its file's own.
            let since = if is_old(end) {
                Written::Before(next.details.time_ns)
            } else {
                Written::Between(end.details.time_ns, next.details.time_ns)
            };
            found.extend(self.snapshot.files_begun(
                station,
                next.key.rank.of_span(),
                since,
                MAX_WRITTEN_UNSEEN,
            )?);
        }
        // A card that is put back may go on in the same era. Later eras give heirs already.
        if !is_aside && !is_old(end) && self.snapshot.history(end.producer())?.may_be_forked() {
            for file in
                self.snapshot.files_begun(station, end.key.rank.of_span(), written, MAX_HEIRS_ELSEWHERE)?
            {
                if Some(file) != end.key_of_file()
                    && let Some(other) = self.ends_beside(file, end)?.pop()
                    && !(self.is_on_disk_of(end, &other)? || self.is_on_disk_of(&other, end)?)
                {
                    found.push(file);
                }
            }
        }
        found.retain(|&file| Some(file) != end.key_of_file());
        Ok(found)
    }

    /// Stand-ins for its first span, under the names that it had on earlier disks before it was moved unseen. It has kept
    /// its time and size since, and an old copy can come back under one of those names too.
    fn spans_before_it_was_found(&self, end: &Object, own: &[Span]) -> Result<Vec<Span>> {
        let (station, mut found) = (station_of(&end.key.name), Vec::<Span>::new());
        let Some(first) = own.iter().min_by_key(|it| (it.rank, it.first)) else { return Ok(found) };
        if self.snapshot.next_rank_with_files(station, first.rank)?.is_none() {
            return Ok(found);
        }
        let is_unknown =
            |it: &Object| it.details.part.is_some_and(|it| it.displaces == Some(Displaces::Unknown));
        let Some(start) = self.first_in(first)?.filter(is_unknown) else { return Ok(found) };
        let (written, mut rank) = (Written::Just(start.details.time_ns, start.details.size), Rank::LEAST);
        while let Some(next) =
            self.snapshot.next_rank_with_files(station, rank)?.filter(|&it| it < first.rank)
        {
            rank = next;
            let alike = self.snapshot.files_begun(station, rank, written, MAX_HEIRS_ELSEWHERE)?;
            // So many show only that the clock is stuck.
            for &file in alike.iter().filter(|_| alike.len() < MAX_HEIRS_ELSEWHERE) {
                for Span { name, .. } in self.spans_beside(Some(file), end)? {
                    if own.iter().chain(&found).all(|it| it.name != name) {
                        found.push(Span { name, ..*first });
                    }
                }
            }
        }
        Ok(found)
    }

    /// The last part under each name, and in each era, of the file with this key at the station of some object.
    pub fn ends_beside(&self, file: u64, object: &Object) -> Result<Vec<Object>> {
        self.spans_beside(Some(file), object)?.iter().filter_map(|it| self.last_in(it).transpose()).collect()
    }

    fn came_soon_after(&self, first: &Object, end: &Object) -> Result<bool> {
        let last = self.before(first, |_| true)?;
        Ok(last.is_none_or(|it| it.details.time_ns.saturating_sub(end.details.time_ns) <= OLDEST_COPY_NS))
    }

    /// The first part that each later disk saved under this file's names.
    fn found_under_its_names(&self, end: &Object) -> Result<Vec<Object>> {
        let (mut found, spans) = (Vec::new(), self.spans_of_its_rows(end)?);
        let first_rank = spans.iter().map(|it| it.rank).min().unwrap_or(end.key.rank);
        let has_later_era =
            self.snapshot.next_rank_with_files(station_of(&end.key.name), first_rank)?.is_some();
        for span in &spans {
            // A disk that is put back does not know that it was, so its first word under the name is doubted whatever it is.
            let (mut above, mut rank) = (Vec::new(), span.rank.top_of_span());
            while has_later_era
                && above.len() < MAX_HEIRS_ELSEWHERE
                && let Some(first) = self.first_above(&span.name, rank)?
            {
                rank = first.key.rank.top_of_span();
                above.push(first);
            }
            for first in above {
                let last = self.before(&first, |_| true)?;
                if !self.is_on_disk_of(end, &first)?
                    || !self.is_on_disk_of(last.as_ref().unwrap_or(end), &first)?
                {
                    found.push(first);
                }
            }
        }
        let mut recent = Vec::new();
        for other in found.into_iter().filter(|it| it.details.part.is_some() && it.file_id() != end.file_id())
        {
            if self.came_soon_after(&other, end)? {
                recent.push(other);
            }
        }
        Ok(recent)
    }

    /// Parts of the files of later disks that this one may have been moved to, while no gateway saw that.
    ///
    /// A move keeps a file's time and size. But one that was still being written may have grown first, and an old copy
    /// has a time at which the file was growing.
    fn found_by_their_times(&self, end: &Object, is_aside: bool) -> Result<Vec<Object>> {
        let station = station_of(&end.key.name);
        let mut later = self.snapshot.next_rank_with_files(station, end.key.rank.of_span())?;
        if later.is_none() {
            return Ok(Vec::new());
        }
        let (size, last_ns) = (end.part_end().unwrap_or_default(), end.details.time_ns);
        let mut times = vec![Written::Just(last_ns, size)];
        if self.was_live(end)? || is_aside && self.is_displaced_by_another_disk(end)? {
            times.extend([Written::Between(last_ns, u64::MAX), Written::Before(last_ns)]);
        } else if let Some(start) = self.start_of(end)?.filter(|it| it.details.time_ns < last_ns) {
            times.push(Written::Between(start.details.time_ns, last_ns));
        }
        let mut found = Vec::new();
        while let Some(rank) = later {
            for &written in &times {
                for file in self.snapshot.files_begun(station, rank, written, MAX_HEIRS_ELSEWHERE)? {
                    let span = self.spans_beside(Some(file), end)?.into_iter().find(|it| it.rank == rank);
                    if let Some(other) = span.map(|it| self.last_in(&it)).transpose()?.flatten()
                        && other.file_id() != end.file_id()
                        && !self.is_on_disk_of(end, &other)?
                    {
                        found.push(other);
                    }
                }
            }
            later = self.snapshot.next_rank_with_files(station, rank)?;
        }
        Ok(found)
    }

    /// The first span under each name that this file has had, or one of which it is the copy.
    fn spans_of_its_rows(&self, end: &Object) -> Result<Vec<Span>> {
        let mut spans = self.spans_beside(end.key_of_file(), end)?;
        for original in end.key_of_file().map_or(Ok(Vec::new()), |copy| self.snapshot.originals_of(copy))? {
            spans.extend(self.spans_beside(Some(original), end)?);
        }
        spans.dedup_by(|one, other| one.name == other.name);
        Ok(spans)
    }

    /// The spans of the file with this key, at the station of some object.
    fn spans_beside(&self, file: Option<u64>, object: &Object) -> Result<Vec<Span>> {
        let mut spans = file.map_or(Ok(Vec::new()), |file| self.snapshot.spans_of(file))?;
        spans.retain(|span| station_of(&span.name) == station_of(&object.key.name));
        Ok(spans)
    }

    fn is_displaced_by_another_disk(&self, end: &Object) -> Result<bool> {
        self.successor(end)?.map_or(Ok(false), |(next, _)| Ok(!self.is_on_disk_of(end, &next)?))
    }

    /// Whether this part is among the last that its era has.
    fn was_live(&self, end: &Object) -> Result<bool> {
        let eras = self.snapshot.history(end.producer())?.outside(&Past::empty(Follow::All));
        let Some(ordinals) = end.era().and_then(|era| eras.get(&era)) else { return Ok(false) };
        let followers = ordinals.end.saturating_sub(end.ordinal());
        Ok(followers <= LAST_OBJECTS || followers <= LAST_OBJECTS_IF_GROWN && self.had_grown(end)?)
    }
}

impl Place {
    /// The name under which the file that ends with this part is listed, if it is.
    pub fn name(&self, end: &Object) -> Option<String> {
        match self {
            Self::Named => Some(end.key.name.clone()),
            Self::Aside(name) => Some(name.clone()),
            Self::GoesOn(_) | Self::Overwritten | Self::Merged => None,
        }
    }
}

fn station_of(name: &str) -> &str {
    name.split('/').next().unwrap_or(name)
}
