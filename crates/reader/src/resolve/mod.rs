//! The one place that decides what a name reads as, and what is doubtful about that.
//!
//! Every read and every listing of names starts with [`resolve`], on a laptop and in `recover read` alike. What it
//! returns can be turned only into an [`Answer`], so the bytes never travel without their doubts.

pub(crate) mod conflict;
pub(crate) mod folds;
pub(crate) mod layout;
pub(crate) mod naming;
pub(crate) mod repeats;
pub(crate) mod side_files;
pub(crate) mod versions;

use std::collections::BTreeSet;
use std::ops::Range;

use blindmesh_seal::{Displaces, Dot, ONE_OUTBOX, ObjectId, Priority, name_before_aside};

use crate::catalog::visibility::Visibility;
use crate::catalog::{Object, Snapshot};
use crate::content::comparing::{Candidates, Compared};
use crate::resolve::conflict::Rivals;
use crate::resolve::layout::{Layout, Parts, each_version};
use crate::resolve::naming::Files;
use crate::resolve::versions::{Follow, Past};
use crate::{Absent, Answer, Doubt, Doubts, Flaw, Result, Stat};

/// Which version of a name is wanted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Which {
    /// The one that the name reads as.
    Latest,
    /// The object with this id, or the file up to the end of that part, even if it is hidden.
    Version(ObjectId),
}

/// What a name stands for.
pub(crate) enum Resolved<T> {
    Found(T),
    /// It has versions, but all are suspect or retracted.
    Hidden {
        is_suspect: bool,
    },
    Absent,
}

/// One version of a name, and why it may be the wrong one.
pub(crate) struct Choice<'a> {
    parts: Parts<'a>,
    which: Which,
    flaws: Vec<Flaw>,
    /// Whether its name is known to have no other object, as most names have none.
    is_alone: bool,
    /// The last parts of later versions, which it is read in place of.
    passed_over: Vec<Object>,
    /// The id of what stands in for a retracted part that is later than all that is shown.
    stand_in: Option<ObjectId>,
    /// If it is aside: its last trusted part, under the name that it has lost.
    aside: Option<Object>,
}

/// How a version is read, and what it is still to be compared with.
pub(crate) struct Reading {
    pub layout: Layout,
    /// If it may have neighbours.
    pub compared: Option<Compared>,
    /// Its last object, if it is read by name, and anything of its station may be retracted.
    pub beside_retracted: Option<Object>,
}

/// Chooses the version that a name reads as, or finds the one that is asked for.
pub(crate) fn resolve<'a>(
    name: &str,
    which: Which,
    snapshot: &'a Snapshot<'a>,
    visibility: &'a Visibility<'a>,
) -> Result<Resolved<Choice<'a>>> {
    let files = Files { snapshot, visibility };
    match which {
        Which::Latest => latest(name, files),
        Which::Version(id) => version(name, id, files),
    }
}

fn latest<'a>(name: &str, files: Files<'a>) -> Result<Resolved<Choice<'a>>> {
    let resolved = match latest_shown(name, files)? {
        Resolved::Found(choice) => Resolved::Found(choice.or_last_finished()?),
        // A thief can save under an aside name too.
        other => aside(name, files)?.unwrap_or(other),
    };
    Ok(match resolved {
        Resolved::Found(choice) if choice.only_names_retracted_bytes()? => {
            Resolved::Hidden { is_suspect: choice.flaws.contains(&Flaw::LaterSuspect) }
        }
        other => other,
    })
}

fn latest_shown<'a>(name: &str, files: Files<'a>) -> Result<Resolved<Choice<'a>>> {
    let Files { snapshot, visibility } = files;
    let (mut shown, mut has_suspect, mut retracted_files) = (None, false, BTreeSet::new());
    let (mut objects_seen, mut later_lapse, mut stand_in) = (0, None, None);
    // A log that is retracted does not give its name back: the file before it has one of its own.
    let mut retracted_log = None;
    snapshot.versions(name, |object| {
        objects_seen += 1;
        let is_earlier_file = retracted_log.is_some() && retracted_log != object.file_id();
        if shown.is_some() || !object.key.is_named() || is_earlier_file {
            return Ok(false);
        }
        if !visibility.counts(&object) {
            return Ok(true);
        }
        if visibility.is_retracted(&object) {
            if later_lapse.is_none() {
                later_lapse = visibility.lapse(&object);
            }
            if retracted_files.insert(object.file_id()) && files.is_trusted(&object) {
                // A retraction of rows does not take back the name that came with them.
                shown = files.shown_end(&object)?.filter(|it| it.position() == object.position());
                stand_in = shown.as_ref().map(|it| it.key.id);
                let is_log = object.details.part.is_some_and(|it| it.displaces == Some(Displaces::Log));
                retracted_log = object.file_id().filter(|_| is_log);
            }
        } else if visibility.is_suspect(&object) {
            has_suspect = true;
        } else {
            shown = Some(object);
        }
        Ok(true)
    })?;
    let Some(mut last) = shown else {
        let is_hidden = has_suspect || !retracted_files.is_empty();
        return Ok(if is_hidden { Resolved::Hidden { is_suspect: has_suspect } } else { Resolved::Absent });
    };
    let is_alone = objects_seen == 1;
    while let Some(later) = (Rivals { latest: &last, is_alone, snapshot, visibility }).proved_later()? {
        last = later;
    }
    if files.has_left_name(&last)? {
        let Some(put) = files.put_that_keeps(name)? else {
            return Ok(if has_suspect { Resolved::Hidden { is_suspect: true } } else { Resolved::Absent });
        };
        last = put;
    }
    let mut flaws = Vec::from_iter(later_lapse);
    if has_suspect || (Rivals { latest: &last, is_alone, snapshot, visibility }).has_suspect_rival()? {
        flaws.push(Flaw::LaterSuspect);
    }
    if last.file_id().is_some() && retracted_files.contains(&last.file_id()) {
        flaws.push(Flaw::RetractedParts);
    }
    Ok(Resolved::Found(Choice { flaws, is_alone, stand_in, ..Choice::new(last, Which::Latest, files) }))
}

/// The file that another has displaced, if this is the name that it has had since.
fn aside<'a>(name: &str, files: Files<'a>) -> Result<Option<Resolved<Choice<'a>>>> {
    let Some(end) = files.aside(name)? else {
        return Ok(files.suspect_aside(name)?.map(|_| Resolved::Hidden { is_suspect: true }));
    };
    let Some(mut choice) = unlisted(&end, files)? else {
        return Ok(Some(Resolved::Hidden { is_suspect: false }));
    };
    name.clone_into(&mut choice.parts.last.key.name);
    Ok(Some(Resolved::Found(Choice { which: Which::Latest, is_alone: true, aside: Some(end), ..choice })))
}

/// What is shown of a file that no longer has the name of its last trusted part.
pub(crate) fn unlisted<'a>(end: &Object, files: Files<'a>) -> Result<Option<Choice<'a>>> {
    let Some(last) = files.shown_end(end)? else { return Ok(None) };
    let (mut flaws, which) = (Vec::new(), Which::Version(last.key.id));
    if last.key.id != end.key.id {
        flaws.extend(files.visibility.lapse(end).into_iter().chain([Flaw::RetractedParts]));
    }
    flaws.extend(files.has_undecided_rows_after(end, end.part_end())?.then_some(Flaw::LaterSuspect));
    Ok(Some(Choice { flaws, ..Choice::new(last, which, files) }))
}

/// A version of an aside name is any that the file had under the name that it has lost.
fn version<'a>(name: &str, id: ObjectId, files: Files<'a>) -> Result<Resolved<Choice<'a>>> {
    let Files { snapshot, visibility } = files;
    let (mut found, former_name) = (None, name_before_aside(name).map(|(name, _)| name));
    for labelled in [Some(name), former_name.as_deref()].into_iter().flatten() {
        let mut retracted_files = BTreeSet::new();
        snapshot.versions(labelled, |object| {
            if found.is_some() || !visibility.counts(&object) {
                return Ok(found.is_none());
            }
            if object.key.id == id {
                found = Some(object);
            } else if visibility.is_retracted(&object) && retracted_files.insert(object.file_id()) {
                found = files.shown_end(&object)?.filter(|it| it.key.id == id && files.is_trusted(&object));
            }
            Ok(found.is_none())
        })?;
    }
    let Some(mut last) = found else { return Ok(Resolved::Absent) };
    name.clone_into(&mut last.key.name);
    let flaws = visibility.why_hidden(&last);
    Ok(Resolved::Found(Choice { flaws, ..Choice::new(last, Which::Version(id), files) }))
}

impl<'a> Choice<'a> {
    fn new(last: Object, which: Which, Files { snapshot, visibility }: Files<'a>) -> Self {
        let (flaws, passed_over, is_alone, stand_in, aside) = Default::default();
        Self {
            parts: Parts::new(last, snapshot, visibility),
            which,
            flaws,
            is_alone,
            passed_over,
            stand_in,
            aside,
        }
    }

    /// Whether it is an empty part, as a renaming leaves, and an admin has retracted every byte before it.
    fn only_names_retracted_bytes(&self) -> Result<bool> {
        let last = &self.parts.last;
        Ok(last.details.size == 0
            && last.part_end() > Some(0)
            && self.parts.stat()?.size == 0
            && self.parts.flaws() == [Flaw::RetractedParts])
    }

    /// A file that is saved again arrives a part at a time, and the rest may never come. The name goes on reading as
    /// it did, so long as that gives more.
    fn or_last_finished(mut self) -> Result<Self> {
        let Some(worth_bytes) = self.yields_to()? else { return Ok(self) };
        let Parts { last, snapshot, visibility, .. } = &self.parts;
        let (mut finished, mut later) = (None, vec![last.clone()]);
        each_version(&last.key.name, snapshot, visibility, |other| {
            let is_unfinished = other.is_unfinished() || other.bases.missing().is_some();
            if other.key != last.key && !is_unfinished && !visibility.is_hidden(&other) {
                finished = Some(other);
            } else if is_unfinished {
                later.push(other);
            }
            Ok(finished.is_none())
        })?;
        // The file before a log is listed aside, and is no version of it.
        let is_log = last.details.part.is_some_and(|it| it.displaces == Some(Displaces::Log));
        let finished = finished.filter(|other| !is_log || other.file_id() == last.file_id());
        let Some(earlier) = finished.map(|other| Parts::new(other, snapshot, visibility)) else {
            return Ok(self);
        };
        let layout = earlier.layout()?;
        if layout.stat.size >= worth_bytes && layout.gaps().next().is_none() {
            self.flaws.push(Flaw::LaterUnfinished(last.key.id));
            (self.parts, self.passed_over) = (earlier, later);
        }
        Ok(self)
    }

    /// How long an earlier version must be, to be read instead of this one. `None` if none is.
    ///
    /// A gap counts only once its producer is out. Until then it is backlog, and the newest rows are wanted.
    fn yields_to(&self) -> Result<Option<u64>> {
        let Parts { last, visibility, .. } = &self.parts;
        if last.bases.missing().is_some() {
            return Ok(Some(0));
        }
        if visibility.roster.member(last.producer()).is_none()
            && let Some(gap) = self.parts.layout()?.gaps().last()
        {
            return Ok(Some(gap.end));
        }
        Ok(last.part_end().filter(|_| last.is_unfinished()).map(|end| end.saturating_add(1)))
    }

    /// Its last part, if that is no object of its name. See [`Files::shown_end`].
    pub fn stand_in(&self) -> Option<Object> {
        Some(self.parts.last.clone()).filter(|it| Some(it.key.id) == self.stand_in)
    }

    /// The object that it is, or ends with.
    pub fn last(&self) -> &Object {
        &self.parts.last
    }

    pub fn into_last(self) -> Object {
        self.parts.last
    }

    fn files(&self) -> Files<'a> {
        Files { snapshot: self.parts.snapshot, visibility: self.parts.visibility }
    }

    /// It, if it is what its name reads as, and a later file may have its rows.
    pub fn compared(&self) -> Result<Option<Compared>> {
        let last = &self.parts.last;
        if self.which != Which::Latest || self.aside.is_none() && !self.files().may_have_neighbours(last)? {
            return Ok(None);
        }
        Compared::new(self.aside.as_ref().unwrap_or(last), &self.parts).map(Some)
    }

    /// The files for which a listing may leave it out.
    pub fn candidates(&self) -> Result<Option<Candidates>> {
        self.compared()?.map_or(Ok(None), |it| it.candidates(self.files()))
    }

    /// Whether a read of it may have doubts that only bytes can show.
    pub fn is_compared_when_read(&self) -> Result<bool> {
        let last = &self.parts.last;
        Ok(self.aside.is_some()
            || self.files().may_have_retractions(&last.key.name)
            || self.files().may_have_neighbours(last)?)
    }

    /// See [`Parts::lone_unmarked`].
    pub fn lone_unmarked(&self) -> Option<(u64, Layout)> {
        self.parts.lone_unmarked()
    }

    pub fn lone_part(&self) -> Option<(u64, Layout)> {
        self.parts.lone_part()
    }

    /// For a read. `known` are the doubts of a check that covered the name.
    pub fn read(self, known: &Doubts) -> Result<Answer<Reading>> {
        let (last, files, compared) = (&self.parts.last, self.files(), self.compared()?);
        let mut layout = self.parts.layout()?.clone();
        layout.is_branch =
            compared.is_some() && !files.branches(self.aside.as_ref().unwrap_or(last))?.is_empty();
        let is_beside_retracted = self.which == Which::Latest && files.may_have_retractions(&last.key.name);
        let value = Reading { layout, compared, beside_retracted: is_beside_retracted.then(|| last.clone()) };
        let mut doubts = self.among(known)?;
        doubts.extend(self.doubts()?);
        Ok(Answer { value, doubts })
    }

    /// For a listing, which has the doubts of its own check beside these.
    ///
    /// A year's file can have half a million parts, so they are gone through only if some could be hidden. A
    /// listing asks for its [`gaps`](Self::gaps) where there may be any.
    pub fn list(self) -> Result<Answer<Stat>> {
        let stat = self.parts.stat()?;
        Ok(Answer { value: stat, doubts: self.doubts()? })
    }

    pub fn gaps(&self) -> Result<Vec<Range<u64>>> {
        Ok(self.parts.layout()?.gaps().collect())
    }

    /// Nothing that is absent can replace a version that was asked for by its id. But a node that hears too few
    /// archives does not know what has been hidden since.
    fn among(&self, known: &Doubts) -> Result<Doubts> {
        if self.which != Which::Latest {
            return Ok(known.only(Doubt::may_miss_a_decision));
        }
        let (last, mut doubts) = (&self.parts.last, Doubts::default());
        for doubt in known.about(&last.key.name) {
            doubts.extend(match doubt {
                Doubt::Absent(absent)
                    if absent.precedes(last, |end| self.is_after_other_log(end))?
                        || self.is_proved_later_than(&absent)? =>
                {
                    let is_ruled_out = self.follows(&absent)?;
                    (!is_ruled_out).then_some(Doubt::Absent(absent))
                }
                doubt => Some(doubt),
            });
        }
        Ok(doubts)
    }

    /// Whether it was saved after each of those that are named. Any copy of the disk may have lost one, at any time, so positions
    /// count only where lives put both on one disk. Otherwise its disk must have heard of the loss first.
    fn follows(&self, absent: &Absent) -> Result<bool> {
        let Parts { last, snapshot, .. } = &self.parts;
        let named = absent.named_by(last.producer());
        if named.is_empty() {
            return Ok(true);
        }
        let history = snapshot.history(last.producer())?;
        let dots = Vec::from_iter(last.dot.iter().chain(last.details.unsent_dots.iter().flatten()).copied());
        let past = history.past_of(dots.iter().copied(), Follow::All);
        let reaches = |dot: Dot| history.reaches(&past, dot) || dots.iter().any(|it| it.includes(dot));
        for named in named {
            let lost = named.object;
            let is_behind = if Priority::at(lost.position) == Priority::at(last.position()) {
                lost.position.checked_sub(last.position()).is_some_and(|by| by < ONE_OUTBOX)
            } else {
                !lost.is_exact && !self.is_after_other_log(lost.position + 1)?
            };
            // A disk that cannot tell which life had saved the object names a later one.
            let leads_to_it = |dot| history.covers(&history.past_of([lost.after], Follow::Own), dot);
            let itself = Dot { end: lost.after.end.saturating_add(1), ..lost.after };
            let is_on_its_disk = || reaches(itself) || !lost.is_exact && last.dot.is_some_and(leads_to_it);
            let has_heard = named.news.iter().any(|&news| reaches(news));
            // A new card saves all its logger's files before it has heard of anything.
            let is_of_next_card = named.next_card.is_some_and(|(start, era, position)| {
                (start..start + ONE_OUTBOX).contains(&last.ordinal()) && last.details.is_after(era, position)
            });
            if !has_heard && !is_of_next_card && (is_behind || !is_on_its_disk()) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Whether ordinals show that its disk saved it after all that another log has before `end`.
    fn is_after_other_log(&self, end: u64) -> Result<bool> {
        let Parts { last, snapshot, .. } = &self.parts;
        let after = snapshot.ordinal_after(last.producer(), end)?;
        Ok(after.and_then(|after| last.ordinal().checked_sub(after)).is_some_and(|by| by < ONE_OUTBOX))
    }

    /// Positions say nothing across forks and disks, but lives do. What a hole held was saved before the batch that
    /// follows it, and so before all that is proved to be no earlier than that.
    fn is_proved_later_than(&self, absent: &Absent) -> Result<bool> {
        let Parts { last, snapshot, visibility, .. } = &self.parts;
        let producer = last.producer();
        let Some((ends, dot)) = absent.hole_ends_of(producer).zip(last.dot) else { return Ok(false) };
        let (history, mut past) = (snapshot.history(producer)?, Past::empty(Follow::All));
        history.extend(&mut past, dot);
        for &end in ends {
            let mut next = snapshot.batches_from(producer, end)?;
            next.retain(|(batch, _)| !visibility.are_all_suspect(producer, [batch].into_iter()));
            // Another copy of the disk may have saved its own way to that position, which says nothing of the hole.
            let mut after_gap = Vec::new();
            for (batch, dot) in &next {
                after_gap.extend((!snapshot.has_batch_before(batch)?).then_some((*batch, *dot)));
            }
            let next = if after_gap.is_empty() { next } else { after_gap };
            let is_proved = |(_, dot): &(_, Option<Dot>)| dot.is_some_and(|dot| history.covers(&past, dot));
            if next.is_empty() || !next.iter().all(is_proved) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    fn doubts(&self) -> Result<Doubts> {
        let Parts { last, snapshot, visibility, .. } = &self.parts;
        let mut doubts = Doubts::default();
        if self.which == Which::Latest {
            let staleness = Files { snapshot, visibility }.staleness_of(last)?;
            doubts.extend(staleness.map(|flaw| Doubt::Flaw(last.key.name.clone(), flaw)));
            let rivals = Rivals { latest: last, is_alone: self.is_alone, snapshot, visibility };
            let mut conflicts = rivals.conflicts(&self.parts)?;
            // A flaw tells of these, and they are no rivals.
            for later in &self.passed_over {
                conflicts.retain(|it| it.version != later.key.id);
                let offsets = 0..=later.part_end().unwrap_or_default();
                snapshot
                    .parts_beside(later, offsets, |part| conflicts.retain(|it| it.version != part.key.id))?;
            }
            doubts.extend(conflicts.into_iter().map(Doubt::Conflict));
            doubts.extend(Files { snapshot, visibility }.doubts_of_merges(last)?);
        }
        let unfinished = last.is_unfinished().then_some(Flaw::Unfinished);
        let flaws = self.flaws.iter().cloned().chain(unfinished).chain(self.parts.flaws());
        let mut is_torn = match last.details.part.filter(|it| !it.more_follows).and_then(|it| it.marks) {
            Some(marks) if marks.ends_in_half_a_row() => true,
            Some(marks) if marks.ends_in_mid_row() => {
                Files { snapshot, visibility }.had_grown_before(last)?
            }
            _ => false,
        };
        if is_torn {
            // Each rename is a part with no bytes, and says so again.
            is_torn = !visibility.is_settled(last.key.id);
            snapshot.parts_backwards(last, |it| {
                is_torn &= !(it.part_end() == last.part_end() && visibility.is_settled(it.key.id));
                is_torn && it.details.size == 0
            })?;
        }
        let flaws = flaws.chain(is_torn.then_some(Flaw::HalfRow(last.key.id)));
        let flaws = flaws.chain(visibility.overridden_cutoff(last));
        doubts.extend(flaws.map(|flaw| Doubt::Flaw(last.key.name.clone(), flaw)));
        Ok(doubts)
    }
}

impl<T> Resolved<T> {
    pub fn try_map<U>(self, change: impl FnOnce(T) -> Result<U>) -> Result<Resolved<U>> {
        Ok(match self {
            Self::Found(found) => Resolved::Found(change(found)?),
            Self::Hidden { is_suspect } => Resolved::Hidden { is_suspect },
            Self::Absent => Resolved::Absent,
        })
    }

    pub fn found(self) -> Option<T> {
        if let Self::Found(found) = self { Some(found) } else { None }
    }
}

impl Resolved<Choice<'_>> {
    /// As a listing shows it: with no [`Stat`] if it is hidden, and not at all if it is absent. It has those of
    /// the `known` doubts that bear on it.
    pub fn listed(self, name: &str, known: &Doubts) -> Result<Option<Answer<Option<Stat>>>> {
        Ok(match self {
            Self::Found(choice) => {
                let bearing = choice.among(known)?;
                if !known.about(name).is_empty() {
                    // A listing tells of no loss that is written off, so it must find the gaps that those have left.
                    choice.parts.layout()?;
                }
                let mut answer = choice.list()?;
                answer.doubts.extend(bearing);
                Some(answer.map(Some))
            }
            Self::Hidden { is_suspect } => Some(Answer {
                value: None,
                doubts: Doubt::Flaw(name.to_owned(), Flaw::Hidden { is_suspect }).into(),
            }),
            Self::Absent => None,
        })
    }
}

impl Object {
    /// Whether it is a part that says that more of its file follows.
    fn is_unfinished(&self) -> bool {
        self.details.part.is_some_and(|part| part.more_follows)
    }
}
