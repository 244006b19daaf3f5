//! The one place that lets a file leave a listing on what a label says. It reads no bytes.
//!
//! A file leaves in silence only on a person's word, or on proof that has arrived. Any other that is overwritten is *folded*
//! behind the later one of its own name, and the listing warns of that name.

use std::ops::Range;

use blindmesh_seal::{Extent, ObjectId, Warrant, key_of_twin_note};

use super::place::is_merged;
use super::{Files, Place};
use crate::catalog::{Object, has_every_row};
use crate::resolve::conflict::Conflict;
use crate::resolve::versions::Cause;
use crate::{Doubt, Flaw, Fold, Result, is_time_doubtful};

/// Why a file counts as overwritten.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Ground {
    /// A person has declared its name overwritten, or has put one file over another.
    Word,
    /// The later one is a database that has every row of it.
    Proof,
    /// Neither, so the listing warns.
    Fold,
}

impl Files<'_> {
    /// Whether the file that ends so is hidden by a later object of its name, which says that it has overwritten something.
    pub(super) fn ground_to_overwrite(&self, end: &Object, next: &Object) -> Result<Option<Ground>> {
        if warrant_of(next) == Some(Warrant::Declared) {
            return Ok(Some(Ground::Word));
        }
        Ok(match (end.details.part, next.details.part.map(|it| it.warrant)) {
            (None, None) => Some(Ground::Word),
            // A watcher knows nothing of a `put`, and a `put` is refused while the watched file is there to replace.
            (None, Some(_)) => None,
            (Some(part), None) => (part.warrant == Some(Warrant::Declared)).then_some(Ground::Word),
            (Some(part), Some(Some(Warrant::Over(lineage)))) => {
                let is_meant = part.file == lineage.first
                    || matches!(part.warrant, Some(Warrant::Over(own)) if own.first == lineage.first);
                if next.details.part.is_some_and(|it| has_every_row(it, next.details.size)) {
                    (is_meant && self.is_on_disk_of(end, next)?).then_some(Ground::Proof)
                } else {
                    is_meant.then_some(Ground::Fold)
                }
            }
            // An earlier release did not say that a name was declared.
            (Some(_), Some(None)) if self.is_declared(&next.key.name)? => Some(Ground::Word),
            (Some(_), Some(_)) => self.was_saved_in_one_go(end)?.then_some(Ground::Fold),
        })
    }

    /// Whether a name's latest object says that a person has declared it overwritten.
    fn is_declared(&self, name: &str) -> Result<bool> {
        Ok(self.last_of_each_era(name)?.first().and_then(warrant_of) == Some(Warrant::Declared))
    }

    /// Whether a file never grew, though it may have been too long for one part.
    fn was_saved_in_one_go(&self, end: &Object) -> Result<bool> {
        let Some(last) = end.details.part.filter(|it| it.offset > 0) else { return Ok(true) };
        let mut has_its_start = false;
        self.snapshot.parts_before((end.producer(), last.file), last.offset, |it| {
            let Some(part) = it.details.part.filter(|_| it.details.size > 0) else { return Ok(true) };
            let is_of_that_go = part.more_follows || it.part_end() == end.part_end();
            has_its_start = is_of_that_go && part.offset == 0;
            Ok(is_of_that_go)
        })?;
        Ok(has_its_start)
    }

    /// What a listing says of this name, if it has folded files. One of the files since some time lacks nothing if the
    /// last fold is older.
    pub fn fold_under(&self, name: &str, since_ns: Option<u64>) -> Result<Option<Fold>> {
        let Some(last) = self.snapshot.last_fold(name)? else { return Ok(None) };
        if let Some(since_ns) = since_ns {
            let span = self.snapshot.spans_of(last)?.into_iter().rfind(|it| it.name == name);
            let part = span.map(|it| self.last_in(&it)).transpose()?.flatten();
            if part.is_some_and(|it| it.details.time_ns < since_ns && !is_time_doubtful(it.details.time_ns)) {
                return Ok(None);
            }
        }
        Ok(self.first_fold(name)?.filter(|it| !self.visibility.is_settled(it.id)))
    }

    /// The same, whether or not an admin has settled it.
    pub fn first_fold(&self, name: &str) -> Result<Option<Fold>> {
        if self.is_declared(name)? {
            return Ok(None);
        }
        let first = self.folded(name, 0..usize::MAX, 1)?.into_iter().next();
        Ok(first.map(|(end, _)| Fold { name: name.to_owned(), id: end.key.id.as_join() }))
    }

    /// The last part of each file that is hidden by these of a name's folds, with what took its name. It stops at `enough`.
    pub fn folded(&self, name: &str, folds: Range<usize>, enough: usize) -> Result<Vec<(Object, Object)>> {
        let (mut found, mut left) = (Vec::new(), folds.len());
        self.snapshot.each_fold(name, folds.start, |file| {
            let spans = self.snapshot.spans_of(file)?;
            for span in spans.iter().filter(|span| span.name == name) {
                for end in self.with_their_branches(self.displaced_in(span, &spans)?)? {
                    if end.part_end() > Some(0)
                        && matches!(self.place_of(&end)?, Place::Overwritten)
                        && let Some((next, _)) = self.successor(&end)?
                        && self.ground_to_overwrite(&end, &next)? == Some(Ground::Fold)
                    {
                        found.push((end, next));
                    }
                }
            }
            left -= 1;
            Ok(left > 0 && found.len() < enough)
        })?;
        Ok(found)
    }

    /// These parts, and then the other ends that their files have under the same name. A fold hides each disk's.
    fn with_their_branches(&self, mut ends: Vec<Object>) -> Result<Vec<Object>> {
        for end in ends.clone() {
            for span in
                self.spans_beside(end.key_of_file(), &end)?.iter().filter(|it| it.name == end.key.name)
            {
                let mut others = self.ends_in(span)?;
                others.retain(|other| ends.iter().all(|it| it.key != other.key));
                ends.extend(others);
            }
        }
        Ok(ends)
    }

    /// Whether the part that says that its file was merged counts yet. Until it does, it says nothing.
    pub fn merge_counts(&self, marker: &Object) -> Result<bool> {
        Ok(match warrant_of(marker) {
            Some(Warrant::Within(first, second)) => {
                self.has_arrived(first, marker)?
                    && second.map_or(Ok(true), |it| self.has_arrived(it, marker))?
            }
            Some(_) => false,
            None => self.visibility.is_settled(ObjectId::of_bare_merges(marker.producer())),
        })
    }

    /// Whether all these bytes are here, as the disk that saved `marker` had them. Retracted ones are, so no row comes back.
    fn has_arrived(&self, Extent { file, start, mut end }: Extent, marker: &Object) -> Result<bool> {
        self.snapshot.parts_before((marker.producer(), file), end, |it| {
            if let Some(part) = it.details.part.filter(|_| it.part_end() >= Some(end))
                && self.is_trusted(&it)
                && it.bases.missing().is_none()
                && (self.is_on_disk_of(&it, marker)? || self.is_on_disk_of(marker, &it)?)
            {
                end = end.min(part.offset);
            }
            Ok(start < end)
        })?;
        Ok(end <= start)
    }

    /// The names of the listed files in which a marker says that its file's rows are. Each may have been merged in its turn.
    pub fn names_with_rows_of(&self, marker: &Object) -> Result<Vec<String>> {
        self.names_of_files(other_files_of(marker), marker)
    }

    /// The same for the files with these keys, at a marker's station.
    pub fn names_of_files(&self, files: Vec<u64>, marker: &Object) -> Result<Vec<String>> {
        Ok(self.listed_files(files, marker)?.into_iter().map(|(name, _)| name).collect())
    }

    /// The same, each with its last part.
    pub(super) fn listed_files(&self, mut files: Vec<u64>, marker: &Object) -> Result<Vec<(String, Object)>> {
        let (mut names, mut asked) = (Vec::new(), 0);
        while let Some(&file) = files.get(asked) {
            asked += 1;
            let Some(part) = self.ends_beside(file, marker)?.into_iter().find(|it| !is_merged(it)) else {
                continue;
            };
            let (end, place) = self.follow(part)?;
            names.extend(place.name(&end).map(|name| (name, end.clone())));
            let further = Vec::from_iter(other_files_of(&end).into_iter().filter(|it| !files.contains(it)));
            files.extend(further);
        }
        Ok(names)
    }

    /// The parts that say that this file's rows are in another, whether or not they count.
    pub fn markers_of(&self, file: u64) -> Result<Vec<Object>> {
        let spans = [self.snapshot.spans_of(file)?, self.snapshot.spans_of(key_of_twin_note(file))?];
        let spans = spans.into_iter().flatten().filter(|it| it.name.contains("/.merged/"));
        let lasts = spans.filter_map(|span| self.last_in(&span).transpose()).collect::<Result<Vec<_>>>()?;
        Ok(lasts.into_iter().filter(is_merged).collect())
    }

    /// What must be said of a file that is listed, although its gateway found its rows in another.
    pub fn doubts_of_merges(&self, last: &Object) -> Result<Vec<Doubt>> {
        let (name, mut doubts) = (&last.key.name, Vec::new());
        let mut markers = last.key_of_file().map_or(Ok(Vec::new()), |file| self.markers_of(file))?;
        // A compressed copy says so in its own parts. So does an edited recording, which has none of the old rows without its start.
        if matches!(warrant_of(last), Some(Warrant::Twin(_))) && self.start_of(last)?.is_some() {
            markers = vec![last.clone()];
        }
        for marker in markers {
            let (id, of_all) = (marker.key.id, ObjectId::of_bare_merges(marker.producer()));
            let Some(warrant) = warrant_of(&marker) else {
                doubts.extend(
                    (!self.merge_counts(&marker)?)
                        .then(|| Doubt::Flaw(name.clone(), Flaw::SaidMerged(of_all))),
                );
                continue;
            };
            // Another disk has gone on with it since, and a copy of that kind is compared with it byte for byte.
            if matches!(warrant, Warrant::Within(Extent { start: 0, .. }, None))
                && self.merge_counts(&marker)?
            {
                continue;
            }
            // A log that grew, and went once all of it had come whole under another name, was most likely put away.
            let mut was_put_away = is_merged(&marker) && self.had_grown(last)?;
            for file in other_files_of(&marker) {
                for end in self.ends_beside(file, &marker)? {
                    was_put_away &= !self.had_grown(&end)?;
                }
            }
            let other = self.names_with_rows_of(&marker)?.into_iter().find(|it| it != name);
            doubts.extend(other.filter(|_| !self.visibility.is_settled(id)).map(
                |other_name| match warrant {
                    Warrant::Twin(_) if !was_put_away => {
                        Doubt::Flaw(name.clone(), Flaw::Twin(other_name, id))
                    }
                    _ => Doubt::Conflict(Conflict {
                        name: name.clone(),
                        other_name,
                        version: id,
                        cause: Cause::SharedRows,
                    }),
                },
            ));
        }
        Ok(doubts)
    }
}

/// The keys of the files in which a marker says that its file's rows are.
pub(crate) fn other_files_of(marker: &Object) -> Vec<u64> {
    warrant_of(marker).map(Warrant::other_files).unwrap_or_default()
}

fn warrant_of(object: &Object) -> Option<Warrant> {
    object.details.part?.warrant
}
