//! The later files that may have a file's rows. This only says where to look, and takes no file out of a listing.

use blindmesh_seal::{Displaces, name_before_aside};

use super::memo::Row;
use super::place::is_merged;
use super::{Files, Place, is_old, other_files_of};
use crate::catalog::{Object, Span, Written};
use crate::resolve::versions::{Follow, Past, Rank};
use crate::{Result, Whereabouts};

/// Each search gives no more files than this.
const MAX_FOUND: usize = 32;
/// The same, of those that began under a name with no memory of it.
const MAX_UNKNOWNS: usize = 128;
/// Files that are saved further apart than this were not found by one look.
const ONE_LOOK_NS: u64 = 60_000_000_000;
/// A file may have grown unseen if it was among the last objects of its disk: so many if it had been growing, and so many if not.
const LAST_OBJECTS_IF_GROWN: u64 = 4096;
const LAST_OBJECTS: u64 = 64;

/// A later file that may have an earlier one's rows.
#[derive(Clone)]
pub(crate) struct Neighbour {
    /// Its last part that is shown. If it has been overwritten, that of the version which is listed.
    pub end: Object,
    /// The name under which it is listed, or one under which its rows are.
    pub name: String,
    pub whereabouts: Whereabouts,
    pub tie: Tie,
    pub was_overwritten: bool,
}

/// Why a file is a neighbour.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Tie {
    /// Another disk saved it next under the name, or went on with the same file differently. So it is if one was put.
    OfAnotherDisk,
    /// The same disk saved it next under the name, and could not know what that had had.
    NextUnknown,
    /// The same disk saved it next under the name, and knew that it is another file.
    Next,
    /// It began in the look that found the name taken.
    SameLook,
    /// A disk that did not know of the earlier file found it, with a time or a name that fits.
    FoundAgain,
    /// A later disk found it, and it was written since. It may be an old copy that a logger has gone on with.
    Stranger,
    /// Another disk saved it under the name. It ranks lower, but an old card may have signed its backlog in a new era.
    Unordered,
}

impl Tie {
    /// Whether it took the earlier file's place.
    pub fn is_of_a_taker(self) -> bool {
        matches!(self, Self::OfAnotherDisk | Self::NextUnknown | Self::Next)
    }

    /// Whether only the first rows of the two are compared.
    pub fn is_by_its_head(self) -> bool {
        matches!(self, Self::FoundAgain | Self::Stranger)
    }

    /// Whether it is most likely another gauge's, so that equal undated rows show nothing.
    pub fn may_be_chance(self) -> bool {
        matches!(self, Self::SameLook | Self::Stranger)
    }
}

impl Files<'_> {
    /// The files that have taken the place of the one that ends with this trusted part.
    pub fn takers(&self, end: &Object, is_aside: bool) -> Result<Vec<Neighbour>> {
        self.as_neighbours(end, self.parts_of_takers(end, is_aside)?)
    }

    /// Those, and all others that it is compared with when it is read.
    pub fn neighbours(&self, end: &Object, is_aside: bool) -> Result<Vec<Neighbour>> {
        self.visibility.memo.neighbours.to((Row::of(end), is_aside), || self.find_neighbours(end, is_aside))
    }

    fn find_neighbours(&self, end: &Object, is_aside: bool) -> Result<Vec<Neighbour>> {
        let mut found = self.parts_of_takers(end, is_aside)?;
        let next = if is_aside { self.successor(end)?.map(|(next, _)| next) } else { None };
        if let Some(next) = &next {
            found.extend(self.begun_beside(end, next)?.into_iter().map(|it| (it, Tie::SameLook)));
            // One that took its place and is folded warns of nothing, and may have been moved unseen with its rows.
            let (taker, place) = self.follow(self.end_under_its_name(next.clone())?)?;
            if let (Place::Overwritten, Some((next, _))) = (place, self.successor(&taker)?) {
                found.extend(self.begun_beside(&taker, &next)?.into_iter().map(|it| (it, Tie::SameLook)));
            }
        }
        if end.part_end() > Some(0) {
            // What old labels alone have left stays listed as it was.
            let again = self.found_again(end, next.as_ref())?.into_iter();
            found.extend(again.filter(|(it, _)| is_aside || !is_old(it)));
        }
        if is_aside && end.part_end() > Some(0) {
            found.extend(self.unordered_below(end)?.into_iter().map(|it| (it, Tie::Unordered)));
        }
        self.as_neighbours(end, found)
    }

    /// False if a file that has its own name has no neighbours, as few have at a station with one card.
    pub fn may_have_neighbours(&self, end: &Object) -> Result<bool> {
        Ok(end.details.part.is_some()
            && (is_an_old_aside(end)
                || self.snapshot.next_rank_with_files(station_of(end), end.key.rank.of_span())?.is_some()
                || self.snapshot.history(end.producer())?.may_be_forked()
                || !self.unknowns_under_its_names(end)?.is_empty()))
    }

    fn parts_of_takers(&self, end: &Object, is_aside: bool) -> Result<Vec<(Object, Tie)>> {
        let mut found = Vec::from_iter(self.branches(end)?.into_iter().map(|it| (it, Tie::OfAnotherDisk)));
        if let Some((next, word)) = if is_aside { self.successor(end)? } else { None } {
            let tie = match word {
                Displaces::Unknown if end.details.part.and(next.details.part).is_none() => Tie::OfAnotherDisk,
                Displaces::Unknown if !self.is_on_disk_of(end, &next)? => Tie::OfAnotherDisk,
                Displaces::Unknown => Tie::NextUnknown,
                Displaces::Log | Displaces::Version => Tie::Next,
            };
            found.push((next, tie));
        }
        Ok(found)
    }

    /// The last parts with which other disks have gone on with this file in another way.
    pub fn branches(&self, end: &Object) -> Result<Vec<Object>> {
        let mut found = Vec::new();
        for other in self.later_ends(end)? {
            found.extend((!self.goes_on(end, &other)?).then_some(other));
        }
        Ok(found)
    }

    /// Parts of the files that began after `end` was saved, and at about the time at which `next` took its name.
    fn begun_beside(&self, end: &Object, next: &Object) -> Result<Vec<Object>> {
        let mut found = Vec::new();
        for span in self.snapshot.spans_begun_near(station_of(end), next, MAX_FOUND)? {
            let start = self.first_in(&span)?.filter(|it| {
                let Some(part) = it.details.part.filter(|part| part.offset == 0) else { return false };
                // What came while its gateway was off is found at the start, whatever the clock then does.
                let is_of_its_life = it.dot.zip(next.dot).is_some_and(|(one, other)| one.life == other.life);
                part.displaces == Some(Displaces::Unknown) && is_of_its_life
                    || it.details.saved_ns().abs_diff(next.details.saved_ns()) <= ONE_LOOK_NS
            });
            if start.map_or(Ok(false), |it| self.is_later(&it, end))? {
                found.extend(self.last_in(&span)?);
            }
        }
        Ok(found)
    }

    /// Parts of the files that this one may have been moved to while no gateway looked, or that may be old copies of it.
    ///
    /// A move keeps a file's time and size. But one that was still being written may have grown first, and an old copy
    /// has one of its names, or a time at which it was growing. `next` has taken its name, if any has.
    fn found_again(&self, end: &Object, next: Option<&Object>) -> Result<Vec<(Object, Tie)>> {
        let (station, own_rank, last_ns) = (station_of(end), end.key.rank.of_span(), end.details.time_ns);
        let mut times = vec![Written::Just(last_ns, end.part_end().unwrap_or_default())];
        let mut found = self.begun_in(end, own_rank, &times)?;
        let may_have_grown =
            self.was_live(end)? || next.map_or(Ok(false), |it| self.is_on_disk_of(end, it).map(|it| !it))?;
        if may_have_grown {
            times.extend([Written::Between(last_ns, u64::MAX), Written::Before(last_ns)]);
        } else if let Some(start) = self.start_of(end)?.filter(|it| it.details.time_ns < last_ns) {
            times.push(Written::Between(start.details.time_ns, last_ns));
        }
        if is_an_old_aside(end) {
            found.extend(self.begun_in(end, own_rank, &times[1..])?);
        }
        let (mut rank, names, mut unseen) = (own_rank, self.spans_of_its_rows(end)?, Vec::new());
        let mut strangers = Vec::new();
        while let Some(later) = self.snapshot.next_rank_with_files(station, rank)? {
            found.extend(self.begun_in(end, later, &times)?);
            for other in
                self.begun_in(end, later, &[Written::Between(last_ns.saturating_add(1), u64::MAX)])?
            {
                let start = self.start_of(&other)?.filter(|it| it.key.rank.of_span() == later);
                let word = start.and_then(|it| it.details.part?.displaces);
                let is_a_stranger = word.is_some_and(|it| may_have_grown || it == Displaces::Unknown);
                strangers.extend(is_a_stranger.then_some((other, Tie::Stranger)));
            }
            // A disk that is put back does not know that it was, so its first word under a name is doubted whatever it is.
            for span in &names {
                let first = self.first_above(&span.name, rank.top_of_span())?;
                let Some(first) =
                    first.filter(|it| it.details.part.is_some() && it.file_id() != end.file_id())
                else {
                    continue;
                };
                let last = self.before(&first, |_| true)?;
                if !self.is_on_disk_of(end, &first)?
                    || !self.is_on_disk_of(last.as_ref().unwrap_or(end), &first)?
                {
                    unseen.push(first);
                }
            }
            rank = later;
        }
        for other in found.into_iter().filter(|it| it.details.part.is_some()) {
            let start = self.start_of(&other)?.unwrap_or_else(|| other.clone());
            // A logger's folder that is put back brings files that were written before this one was.
            let may_be_old =
                start.details.part.is_some_and(|it| it.displaces.is_some_and(|it| it != Displaces::Log));
            let is_aside = next.is_some() || name_before_aside(&end.key.name).is_some();
            // Two gauges' files may have one time, but a card that knew this one would not have begun the other later.
            let is_older = start.details.time_ns < last_ns
                || start.details.time_ns == last_ns && start.key.rank > end.key.rank;
            let is_new = match next {
                Some(next) if !may_be_old => {
                    start.details.time_ns <= last_ns && self.is_later(&start, next)?
                }
                _ => may_be_old && (is_aside || is_older) && self.is_later(&start, end)?,
            };
            let are_known = self.is_on_disk_of(end, &other)? || self.is_on_disk_of(&other, end)?;
            unseen.extend((is_new || !are_known).then_some(other));
        }
        for file in self.unknowns_under_its_names(end)? {
            unseen.extend(self.ends_beside(file, end)?.pop());
        }
        Ok(unseen.into_iter().map(|it| (it, Tie::FoundAgain)).chain(strangers).collect())
    }

    /// The first part of another file under this one's name in each lesser era, of those that are not proved to be earlier.
    /// A batch says whether its objects may be so old.
    fn unordered_below(&self, end: &Object) -> Result<Vec<Object>> {
        let mut found = Vec::new();
        if !predates_its_era(end) {
            return Ok(found);
        }
        let history = self.snapshot.history(end.producer())?;
        let past = history.past_of(end.dot, Follow::All);
        let is_unordered = |it: &Object| it.dot.is_some_and(|dot| !history.covers(&past, dot));
        for last in self.last_of_each_era(&end.key.name)? {
            if last.key.rank >= end.key.rank || last.producer() != end.producer() || !is_unordered(&last) {
                continue;
            }
            let mut first = None;
            self.snapshot.versions_below(&last.key.name, last.key.rank, last.ordinal() + 1, |it| {
                let goes_on = it.key.rank == last.key.rank && is_unordered(&it);
                if goes_on
                    && it.details.part.is_some()
                    && it.file_id() != end.file_id()
                    && self.is_trusted(&it)
                {
                    first = Some(it);
                }
                Ok(goes_on)
            })?;
            found.extend(first);
        }
        Ok(found)
    }

    /// The keys of the files that have since come under this file's names from an unknown past. A logger's folder that is
    /// put back can bring an old copy of a file that has long been rotated away.
    fn unknowns_under_its_names(&self, end: &Object) -> Result<Vec<u64>> {
        let mut found = Vec::new();
        for span in self.spans_of_its_rows(end)? {
            found.extend(self.snapshot.next_unknowns(&span.name, span.rank, span.first, MAX_UNKNOWNS)?);
        }
        found.retain(|&file| Some(file) != end.key_of_file());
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

    /// The last part in one rank of each file that began there with one of these times.
    fn begun_in(&self, end: &Object, rank: Rank, times: &[Written]) -> Result<Vec<Object>> {
        let mut found = Vec::new();
        for &written in times {
            for file in self.snapshot.files_begun(station_of(end), rank, written, MAX_FOUND)? {
                // A span has no part that counts if an old card has only signed its parts again.
                let spans = self.spans_beside(Some(file), end)?.into_iter().filter(|it| it.rank == rank);
                found.extend(spans.filter_map(|it| self.last_in(&it).transpose()).next().transpose()?);
            }
        }
        found.retain(|it| it.file_id() != end.file_id());
        Ok(found)
    }

    /// The end of the file whose name this part's file began under, if `end`'s disk had that beside its own. A neighbour
    /// that begins with that one goes on from it, and not from `end`: two rain gauges have the same bytes on a dry day.
    pub fn namesake_beside(&self, part: &Object, end: &Object) -> Result<Option<Object>> {
        let Some(start) = self.start_of(part)? else { return Ok(None) };
        let before = || self.before(&start, |it| it.file_id() != start.file_id());
        let namesake = self.visibility.memo.namesakes.to(Row::of(&start), before)?;
        let Some(namesake) = namesake.filter(|it| it.part_end() >= end.part_end()) else { return Ok(None) };
        let is_beside = namesake.file_id() != end.file_id()
            && (self.is_on_disk_of(&namesake, end)? || self.is_on_disk_of(end, &namesake)?)
            && matches!(self.place_of(&namesake)?, Place::Aside(_));
        if is_beside { self.shown_end(&namesake) } else { Ok(None) }
    }

    /// Whether this part is among the last that its era has.
    fn was_live(&self, end: &Object) -> Result<bool> {
        let eras = self.snapshot.history(end.producer())?.outside(&Past::empty(Follow::All));
        let Some(ordinals) = end.era().and_then(|era| eras.get(&era)) else { return Ok(is_old(end)) };
        let followers = ordinals.end.saturating_sub(end.ordinal());
        Ok(followers <= LAST_OBJECTS || followers <= LAST_OBJECTS_IF_GROWN && self.had_grown(end)?)
    }

    /// The files of these parts as they are now, each once unless a later tie says more. Of two files, only the earlier is left out, or warns.
    fn as_neighbours(&self, end: &Object, found: Vec<(Object, Tie)>) -> Result<Vec<Neighbour>> {
        let mut all = Vec::<Neighbour>::new();
        for (part, tie) in found {
            let (mut last, mut place) = self.follow(part)?;
            let was_overwritten = matches!(place, Place::Overwritten);
            if was_overwritten {
                (last, place) = self.last_version(last)?;
            }
            let whereabouts = self.whereabouts_of(&last, &place)?;
            if let Some((name, shown)) = whereabouts.names().first().cloned().zip(self.shown_end(&last)?)
                && all
                    .iter()
                    .all(|it| it.end.key.id != shown.key.id || it.tie.may_be_chance() && !tie.may_be_chance())
                && self.has_its_rows_after(&shown, tie, end)?
            {
                all.push(Neighbour { end: shown, name, whereabouts, tie, was_overwritten });
            }
        }
        Ok(all)
    }

    /// Whether a file is later than `end`'s, and so is each into which it was merged. Otherwise that one could be left
    /// out for `end`'s, and `end`'s for this, and none would be listed.
    fn has_its_rows_after(&self, other: &Object, tie: Tie, end: &Object) -> Result<bool> {
        let holders = other_files_of(other);
        // A twin that took its name warns too, but may itself be left out for another card's copy.
        let is_a_taker = !is_merged(other) && tie.is_of_a_taker();
        if !is_a_taker && end.key_of_file().is_some_and(|file| holders.contains(&file)) {
            return Ok(false);
        }
        if self.ends_ahead_of(end)?.iter().any(|it| it.key == other.key) {
            return Ok(true);
        }
        if tie == Tie::Unordered {
            return Ok(other.file_id() != end.file_id());
        }
        for (_, holder) in self.listed_files(if is_merged(other) { holders } else { Vec::new() }, other)? {
            if !self.is_later(&holder, end)? {
                return Ok(false);
            }
        }
        self.is_later(other, end)
    }

    /// The last part under each name, and in each era, of the file with this key at the station of some object.
    pub fn ends_beside(&self, file: u64, object: &Object) -> Result<Vec<Object>> {
        self.spans_beside(Some(file), object)?.iter().filter_map(|it| self.last_in(it).transpose()).collect()
    }

    /// The spans of the file with this key, at the station of some object.
    pub fn spans_beside(&self, file: Option<u64>, object: &Object) -> Result<Vec<Span>> {
        let mut spans = file.map_or(Ok(Vec::new()), |file| self.snapshot.spans_of(file))?;
        spans.retain(|span| span.name.split('/').next() == Some(station_of(object)));
        Ok(spans)
    }
}

fn predates_its_era(part: &Object) -> bool {
    part.details.heard.is_some_and(|(_, predates_start)| predates_start)
}

/// Whether its gateway saved it under a made-up name, and before the card may have been put back.
fn is_an_old_aside(part: &Object) -> bool {
    predates_its_era(part) && name_before_aside(&part.key.name).is_some()
}

fn station_of(object: &Object) -> &str {
    object.key.name.split('/').next().unwrap_or_default()
}
