//! Where one file is listed.

use std::cmp::Reverse;

use blindmesh_seal::{Displaces, EraId, Marks, ObjectId, Part, Takeover, aside_name, merged_name};

use super::Files;
use super::memo::Row;
use crate::Result;
use crate::catalog::{Object, displacement};
use crate::resolve::conflict::Rivals;
use crate::resolve::layout::{Parts, joints_of};
use crate::resolve::versions::Rank;

/// After so many versions in a row, a name is taken for one of state, whose last version is its latest.
const MAX_VERSIONS: usize = 16;

/// What has become of the file that ends with some part.
#[derive(Clone)]
pub(crate) enum Place {
    /// It has the name in that part's label.
    Named,
    /// Another file has taken that name, or another disk has gone on with this one differently. It has this name.
    Aside(String),
    /// It goes on, up to this part, under this name or another.
    GoesOn(Box<Object>),
    /// It is an earlier version of its name.
    Overwritten,
    /// The part says that its rows are in another file. No other part leads on to it until that counts.
    Merged,
}

impl Files<'_> {
    /// The place of the file that ends with this trusted part.
    pub fn place_of(&self, end: &Object) -> Result<Place> {
        self.visibility.memo.places.to(Row::of(end), || self.find_place_of(end))
    }

    fn find_place_of(&self, end: &Object) -> Result<Place> {
        let later = self.later_ends(end)?;
        for other in &later {
            if self.goes_on(end, other)? {
                return Ok(Place::GoesOn(Box::new(other.clone())));
            }
        }
        if is_merged(end) {
            return Ok(Place::Merged);
        }
        let is_displaced = match self.successor(end)? {
            Some((_, Displaces::Version)) => return Ok(Place::Overwritten),
            Some(_) => true,
            None => later.iter().any(|other| other.key.name == end.key.name),
        };
        let is_put = end.details.part.is_none();
        if !is_displaced || is_put && self.put_that_keeps(&end.key.name)?.is_some_and(|it| it.key == end.key)
        {
            return Ok(Place::Named);
        }
        // Rows under old labels were warned of and never listed, and an admin has accepted that.
        if is_old(end) && self.visibility.is_settled(end.key.id) {
            return Ok(Place::Overwritten);
        }
        if !self.ends_ahead_of(end)?.is_empty() {
            return Ok(Place::Aside(aside_name(&end.key.name, id_tag(end.key.id))));
        }
        let plain = aside_name(&end.key.name, tag_of(end));
        // Another disk may have saved its own last rows of this file under that very name.
        let spans = end.key_of_file().map_or(Ok(Vec::new()), |file| self.snapshot.spans_of(file))?;
        if later.is_empty() && !spans.iter().any(|it| it.name == plain && it.rank != end.key.rank) {
            return Ok(Place::Aside(plain));
        }
        Ok(Place::Aside(aside_name(&end.key.name, branch_tag(tag_of(end), end.key.rank.era()))))
    }

    /// Follows a file to its last part, and gives that with its place.
    pub fn follow(&self, mut end: Object) -> Result<(Object, Place)> {
        // A stolen gateway can sign lives that each come after the other.
        let mut seen = Vec::new();
        loop {
            match self.place_of(&end)? {
                Place::GoesOn(next) if !seen.contains(&next.key.id) => {
                    seen.push(next.key.id);
                    end = *next;
                }
                place => return Ok((end, place)),
            }
        }
    }

    /// Follows a file that was overwritten to the last version that came of it, and gives that with its place.
    pub fn last_version(&self, mut end: Object) -> Result<(Object, Place)> {
        for _ in 0..MAX_VERSIONS {
            let Some((next, _)) = self.successor(&end)? else { break };
            match self.follow(self.end_under_its_name(next)?)? {
                (last, Place::Overwritten) => end = last,
                found => return Ok(found),
            }
        }
        let latest = self.last_of_each_era(&end.key.name)?.into_iter().next();
        self.follow(latest.unwrap_or(end))
    }

    /// The last part that this one's file has under that name, in that era.
    pub fn end_under_its_name(&self, part: Object) -> Result<Object> {
        let spans = part.key_of_file().map_or(Ok(Vec::new()), |file| self.snapshot.spans_of(file))?;
        let span = spans.iter().find(|span| span.name == part.key.name && span.covers(&part));
        Ok(span.map(|span| self.last_in(span)).transpose()?.flatten().unwrap_or(part))
    }

    /// Whether the file has left the name of this part, which is the last that is shown under that name.
    pub fn has_left_name(&self, last: &Object) -> Result<bool> {
        if is_merged(last) {
            return Ok(true);
        }
        let later = self.later_ends(last)?;
        // A file that was renamed under old labels has always been listed under both names.
        if is_old(last) && later.iter().any(|it| is_old(it) && it.key.name != last.key.name) {
            return Ok(false);
        }
        // Its last rows under this name may be retracted.
        let is_back = later.first().is_some_and(|it| it.key.name == last.key.name);
        if is_back {
            return Ok(false);
        }
        for other in later.iter().filter(|it| it.key.name != last.key.name) {
            if self.goes_on(last, other)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// What was put under a name that a watched file has left, unless that file is proved to have come after it.
    pub fn put_that_keeps(&self, name: &str) -> Result<Option<Object>> {
        let Self { snapshot, visibility } = *self;
        let puts = snapshot.puts_among_parts(name)?.into_iter().filter(|it| visibility.shows(it));
        let Some(put) = puts.max_by(|one, other| one.key.cmp(&other.key)) else { return Ok(None) };
        let Some(latest) = self.last_of_each_era(name)?.into_iter().next() else { return Ok(None) };
        if !self.has_left_name(&latest)? {
            return Ok(None);
        }
        let rivals = Rivals { latest: &latest, is_alone: false, snapshot, visibility };
        let conflicts = rivals.conflicts(&Parts::new(latest.clone(), snapshot, visibility))?;
        Ok(conflicts.iter().any(|it| it.version == put.key.id).then_some(put))
    }

    /// The file's ends under each name and in each era, if they are later than this part. The latest comes first.
    pub fn later_ends(&self, end: &Object) -> Result<Vec<Object>> {
        let Some(file) = end.key_of_file() else { return Ok(Vec::new()) };
        let (mut spans, mut ends) = (self.snapshot.spans_of(file)?, Vec::<Object>::new());
        let (is_forked, ahead) = (self.is_in_a_forked_era(end)?, self.ends_ahead_of(end)?);
        spans.retain(|it| is_forked || it.rank != end.key.rank || it.last > end.ordinal());
        spans.sort_unstable_by_key(|it| Reverse((it.rank, it.last)));
        for span in spans {
            let of_span = self.ends_in(&span)?;
            let is_its_own = of_span.iter().any(|it| it.key == end.key);
            for other in if is_its_own { ahead.clone() } else { of_span } {
                if other.producer() != end.producer() || !is_its_own && !self.is_later(&other, end)? {
                    continue;
                }
                if is_merged(&other) && !self.merge_counts(&other)? {
                    continue;
                }
                let mut place = ends.len();
                while place > 0 && self.is_later(&other, &ends[place - 1])? {
                    place -= 1;
                }
                ends.insert(place, other);
            }
        }
        Ok(ends)
    }

    /// Whether a later end of the same file goes on from this part, so that the two make no branch.
    pub fn goes_on(&self, end: &Object, later: &Object) -> Result<bool> {
        let is_plain = if self.ends_ahead_of(end)?.is_empty() {
            // Two eras that both wrote old labels are a conflict, and have no names of their own.
            (&end.key.name, end.key.rank) == (&later.key.name, later.key.rank)
                || is_old(end) && is_old(later)
                || self.is_on_disk_of(end, later)?
        } else {
            let history = self.snapshot.history(end.producer())?;
            !end.dot.is_some_and(|dot| history.is_replaced(dot)) && self.is_on_disk_of(end, later)?
        };
        Ok(is_plain || Parts::new(later.clone(), self.snapshot, self.visibility).descends_from(end)?)
    }

    /// What took this part's name from its file, and what that makes of the file.
    pub fn successor(&self, end: &Object) -> Result<Option<(Object, Displaces)>> {
        self.visibility.memo.successors.to(Row::of(end), || self.find_successor(end))
    }

    fn find_successor(&self, end: &Object) -> Result<Option<(Object, Displaces)>> {
        let said = |it: &Object| it.details.part.map_or(Displaces::Version, displacement);
        let is_other = |it: &Object| it.file_id().unwrap_or(it.key.id) != end.file_id().unwrap_or(end.key.id);
        let Some(first) = self.after(end, is_other)? else { return Ok(None) };
        if (first.key.rank != end.key.rank || self.is_in_a_forked_era(end)?)
            && self.has_won_back_its_name(end)?
        {
            return Ok(None);
        }
        let word = self.word_on(end, &first)?;
        if !self.visibility.is_retracted(&first) || said(&first) == Displaces::Log {
            return Ok(Some((first, word)));
        }
        // A retracted file gives the name back. One that follows it speaks of it, and so knows no more than it did.
        let counts = |it: &Object| !self.visibility.is_retracted(it) || said(it) == Displaces::Log;
        let Some(next) = self.after(end, |it| is_other(it) && counts(it))? else { return Ok(None) };
        let word = if word == Displaces::Version { self.word_on(end, &next)? } else { word };
        Ok(Some((next, word)))
    }

    /// Whether its name reads as this part because it is proved later than the one that ranks highest. An old card may sign
    /// that one again in a new era. What ranks between the two is then later than this part only by rank, and takes nothing from it.
    fn has_won_back_its_name(&self, end: &Object) -> Result<bool> {
        let (Self { snapshot, visibility }, mut highest) = (*self, None);
        snapshot.versions_below(&end.key.name, Rank::GREATEST, 0, |it| {
            highest = Some(it).filter(|it| it.key.is_named() && visibility.shows(it));
            Ok(highest.is_none())
        })?;
        let Some(mut latest) = highest.filter(|it| it.key > end.key) else { return Ok(false) };
        if !self.is_later(end, &latest)? {
            return Ok(false);
        }
        while let Some(later) =
            (Rivals { latest: &latest, is_alone: false, snapshot, visibility }).proved_later()?
        {
            latest = later;
        }
        Ok(latest.key.id == end.key.id)
    }

    /// What the next file under a name makes of the one that ends so.
    fn word_on(&self, end: &Object, next: &Object) -> Result<Displaces> {
        Ok(match self.claim_on(end, next)? {
            Displaces::Version if self.ground_to_overwrite(end, next)?.is_none() => Displaces::Unknown,
            word => word,
        })
    }

    /// What it says of that one. That counts only if its gateway knew of it.
    fn claim_on(&self, end: &Object, next: &Object) -> Result<Displaces> {
        let (Some(part), Some(next_part)) = (end.details.part, next.details.part) else {
            return Ok(Displaces::Version);
        };
        let word = displacement(next_part);
        if word != Displaces::Unknown && self.is_on_disk_of(end, next)? {
            return Ok(word);
        }
        let may_be_state = match word {
            Displaces::Version => part.displaces.is_none_or(|it| it == Displaces::Version),
            Displaces::Unknown => matters_only_if_it_grew(next_part),
            Displaces::Log => false,
        };
        // A log says that too when it is rotated onto its own copy.
        let was_moved = || {
            Ok::<_, crate::Error>(
                !is_old(end) && self.start_of(end)?.is_some_and(|it| it.key.name != end.key.name),
            )
        };
        Ok(if may_be_state && !self.had_grown(end)? && !was_moved()? {
            Displaces::Version
        } else {
            Displaces::Unknown
        })
    }

    /// What a file reads as under the name of its last part. If that part is retracted, the last one before it that is
    /// shown stands in: an empty part, with the retracted one's name and place, and the id and end of the other.
    pub fn shown_end(&self, end: &Object) -> Result<Option<Object>> {
        if !self.visibility.is_retracted(end) {
            return Ok(Some(end.clone()));
        }
        let is_all_retracted = end.file_id().is_none_or(|file| self.visibility.roster.is_retracted(&file));
        let Some(mut next) = end.details.part.filter(|_| !is_all_retracted) else { return Ok(None) };
        let mut rows = None::<Object>;
        self.snapshot.parts_backwards(end, |it| {
            let Some(part) = it.details.part else { return false };
            let is_before = it.part_end() == Some(next.offset)
                && next.marks.zip(part.marks).is_none_or(|(next, part)| next.before == part.after);
            // Each renaming leaves an empty part at one offset, and the last of them is wanted.
            let is_empty = it.details.size == 0 && it.part_end() == Some(next.offset);
            let place = |it: &Object| (it.key.rank, it.ordinal());
            let is_better = rows.as_ref().is_none_or(|known| is_empty && place(known) < place(&it));
            if is_before && is_better && self.is_trusted(&it) {
                if self.visibility.is_retracted(&it) {
                    next = part;
                } else {
                    rows = Some(it);
                }
            }
            rows.is_none() || is_empty
        })?;
        let Some(rows) = rows else { return Ok(None) };
        if rows.key.name == end.key.name {
            return Ok(Some(rows));
        }
        let marks =
            joints_of(&rows).map(|it| Marks { before: it.end.1, after: it.end.1, follows_unmarked: false });
        let mut found = Object { details: rows.details, ..end.clone() };
        found.details.part =
            end.details.part.map(|it| Part { offset: next.offset, marks, more_follows: false, ..it });
        (found.key.id, found.details.size) = (rows.key.id, 0);
        Ok(Some(found))
    }
}

/// Whether it is a part whose label does not say what it displaces.
pub(crate) fn is_old(object: &Object) -> bool {
    object.details.part.is_some_and(|part| part.displaces.is_none())
}

pub(crate) fn is_merged(end: &Object) -> bool {
    let name = end.key.name.split_once('/').map_or("", |(_, name)| name);
    name.starts_with('.') && end.key_of_file().is_some_and(|file| name == merged_name(file))
}

/// Whether an old label casts doubt only on a file that grew.
fn matters_only_if_it_grew(part: Part) -> bool {
    let is_of_rows =
        part.takeover == Some(Takeover::OfRows) || part.is_unvouched() && part.file & Part::IF_IT_GREW == 0;
    part.displaces.is_none() && !is_of_rows
}

/// What a file's aside name is made from: its key, or the start of its id if it was put.
pub(super) fn tag_of(end: &Object) -> u64 {
    end.key_of_file().unwrap_or_else(|| id_tag(end.key.id))
}

/// The tag of what was put, or of a side end.
pub(super) fn id_tag(id: ObjectId) -> u64 {
    u64::from_be_bytes(std::array::from_fn(|at| id.as_bytes()[at]))
}

/// Each tag that an aside name can have, if its file ends with this object.
pub(crate) fn possible_tags(id: ObjectId, file: Option<u64>, era: Option<EraId>) -> Vec<u64> {
    let tag = file.unwrap_or_else(|| id_tag(id));
    [tag, branch_tag(tag, era)].into_iter().chain(file.map(|_| id_tag(id))).collect()
}

/// Stands for a file's key in the name of the rows that one era added to it, and gives the key back if applied again.
pub(super) fn branch_tag(file: u64, era: Option<EraId>) -> u64 {
    let era = era.map_or(0, |era| u64::from(era.number) << 32 | u64::from(era.tag));
    file ^ !era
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
