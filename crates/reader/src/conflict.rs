//! Finding the versions of a name that its latest is not known to have replaced.

use std::fmt::{self, Display};

use blindmesh_seal::{ObjectId, planted};

use crate::Result;
use crate::catalog::{Object, Snapshot};
use crate::layout::stretch;
use crate::object::Located;
use crate::versions::{Cause, History, Place, Rank, Stitched};
use crate::visibility::Visibility;

/// A read names no more than this many.
const MAX_CONFLICTS: usize = 3;

/// Another version of a name, which may matter as much as the one that was read.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Conflict {
    /// The full name.
    pub name: String,
    /// The other version: its object, or its last part.
    pub version: ObjectId,
    /// Why it is not simply an older one.
    pub cause: Cause,
}

impl Display for Conflict {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { name, version, cause } = self;
        let why = match cause {
            Cause::Unordered => "Another disk of its machine saved it too, and nothing shows which was last",
            Cause::Clone => "Two copies of its machine were running, and both saved it",
            Cause::Branch => "Another disk of its machine went on with this file, and may have other rows",
        };
        write!(f, "{name} has a conflicting version. {why}. To read that: `get {name} --version {version}`.")
    }
}

/// A search for what conflicts with `latest`.
pub(crate) struct Rivals<'a> {
    pub latest: &'a Object,
    /// The file that it ends, if it is a part.
    pub file: Option<&'a Stitched<Located>>,
    pub snapshot: &'a Snapshot<'a>,
    pub visibility: &'a Visibility<'a>,
}

impl Rivals<'_> {
    /// Looks at one version in each era, so the cost does not follow the number of versions.
    pub fn conflicts(&self) -> Result<Vec<Conflict>> {
        let Some(era) =
            self.latest.era().filter(|_| !self.latest.is_unsent() && !planted::active("hide-conflicts"))
        else {
            return Ok(Vec::new());
        };
        let history = self.snapshot.history(self.latest.producer())?;
        let mut found =
            Vec::from_iter(self.file.and_then(|file| Some((file.ambiguous.as_ref()?.id, Cause::Branch))));
        found.extend(self.across_fork(&history, self.latest)?);
        let past = history.past_of(Place { era, position: self.latest.position() });
        let mut rank = self.latest.key.rank;
        while let Some((other, place)) = self.latest_below(rank)?.filter(|_| found.len() < MAX_CONFLICTS) {
            let is_branch = self.is_same_file(&other) && !past.is_own(place);
            let cause = past.conflict_with(place).or(is_branch.then_some(Cause::Branch));
            let conflict = cause.filter(|_| !self.has_all_of(&other)).map(|cause| (other.key.id, cause));
            found.extend(if conflict.is_some() { conflict } else { self.across_fork(&history, &other)? });
            rank = other.key.rank;
        }
        let name = &self.latest.key.name;
        Ok(found
            .into_iter()
            .map(|(version, cause)| Conflict { name: name.clone(), version, cause })
            .collect())
    }

    /// A version, from `last` back in its era, that either side of a fork may have saved.
    fn across_fork(&self, history: &History, last: &Object) -> Result<Option<(ObjectId, Cause)>> {
        let Some(forked) = last.era().and_then(|era| history.forked(era)) else { return Ok(None) };
        let (end, mut found) = (forked.end.min(last.position() + 1), None);
        self.snapshot.versions_below(&last.key.name, last.key.rank, end, |other| {
            if other.key.rank != last.key.rank || other.position() < forked.start {
                return Ok(false);
            }
            let is_same_disk = other.batches.iter().any(|batch| self.latest.batches.contains(batch));
            let is_rival = !is_same_disk && self.visibility.shows(&other) && !self.has_all_of(&other);
            found = is_rival.then_some((other.key.id, Cause::Unordered));
            Ok(!is_rival)
        })?;
        Ok(found)
    }

    /// The latest version in the same producer's earlier eras.
    fn latest_below(&self, rank: Rank) -> Result<Option<(Object, Place)>> {
        let mut found = None;
        self.snapshot.versions_below(&self.latest.key.name, rank, 0, |other| {
            let Some(era) = other.era().filter(|_| other.key.rank.tier == rank.tier) else {
                return Ok(false);
            };
            let place = Place { era, position: other.position() };
            found = self.visibility.shows(&other).then_some((other, place));
            Ok(found.is_none())
        })?;
        Ok(found)
    }

    fn is_same_file(&self, other: &Object) -> bool {
        other.details.part.is_some() && other.details.file() == self.latest.details.file()
    }

    /// Whether what was read is known to begin with all the bytes of this other version.
    ///
    /// Every file begins with nothing, so another file that is empty may be this one, emptied later.
    fn has_all_of(&self, other: &Object) -> bool {
        let is_empty = |object| stretch(object, (), false).is_some_and(|part| part.end() == 0);
        let may_be_emptied = is_empty(other) && !is_empty(self.latest) && !self.is_same_file(other);
        !may_be_emptied
            && self
                .file
                .zip(stretch(other, (), false))
                .is_some_and(|(file, other)| file.descends_from(&other))
    }
}
