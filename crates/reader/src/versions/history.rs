//! What one producer's eras prove about the order in which its objects were written.
//!
//! One object is known to be earlier than another if the same disk saved it first, or if the other's disk
//! had heard of it. Any other two are ranked all the same, and the reader is told that this is a guess.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use blindmesh_seal::{Era, EraId, Point};
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

/// Why another version of a name may matter as much as the one that was read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    /// Another disk saved it, and nothing shows which of the two was written last.
    Unordered,
    /// Another disk saved it, and both were in use at once.
    Clone,
    /// Another disk went on with the same growing file, and may have saved other rows.
    Branch,
}

/// Where an object is in its producer's history.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Place {
    pub era: EraId,
    pub position: u64,
}

/// An era, and what its batches have shown of it.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub(crate) struct Epoch {
    #[n(0)]
    pub era: Era,
    /// Covers the positions at which two disks, neither knowing of the other, both signed in it.
    #[n(1)]
    pub forked: Option<Range<u64>>,
}

impl Epoch {
    pub fn note_fork(&mut self, positions: Range<u64>) {
        let known = self.forked.take().unwrap_or(positions.clone());
        self.forked = Some(known.start.min(positions.start)..known.end.max(positions.end));
    }
}

/// One producer's eras.
pub(crate) struct History(BTreeMap<EraId, Epoch>);

/// All that is known to have been written before one object.
pub(crate) struct Past {
    /// How far its own disk got in each earlier era.
    own: BTreeMap<EraId, u64>,
    /// How far it had heard that others got.
    heard: BTreeMap<EraId, u64>,
    /// If its era is one in which two disks took turns, all such eras.
    shared: BTreeSet<EraId>,
}

impl FromIterator<Epoch> for History {
    fn from_iter<I: IntoIterator<Item = Epoch>>(epochs: I) -> Self {
        Self(epochs.into_iter().map(|epoch| (epoch.era.id, epoch)).collect())
    }
}

impl History {
    /// The positions of this era that do not show which object was saved first.
    pub fn forked(&self, era: EraId) -> Option<Range<u64>> {
        self.0.get(&era)?.forked.clone()
    }

    pub fn past_of(&self, object: Place) -> Past {
        let (mut own, mut frontiers) = (BTreeMap::new(), Vec::new());
        for era in std::iter::successors(self.era(object.era), |era| self.era(parent_of(era)?.era)) {
            own.extend(parent_of(era).map(|parent| (parent.era, parent.end)));
            let heard_first = era.heard.filter(|heard| heard.at <= object.position);
            frontiers.extend(heard_first.map(|heard| heard.frontier));
        }
        let shared = Some(self.shared_eras()).filter(|shared| shared.contains(&object.era));
        Past { own, heard: self.behind(frontiers), shared: shared.unwrap_or_default() }
    }

    /// These points, and all that their eras came after.
    fn behind(&self, mut points: Vec<Point>) -> BTreeMap<EraId, u64> {
        let mut reached = BTreeMap::new();
        while let Some(Point { era, end }) = points.pop() {
            let known = reached.get(&era).copied();
            reached.insert(era, end.max(known.unwrap_or(0)));
            points.extend(self.era(era).filter(|_| known.is_none()).into_iter().flat_map(points_before));
        }
        reached
    }

    fn shared_eras(&self) -> BTreeSet<EraId> {
        let shared = self.0.values().map(|epoch| &epoch.era).filter(|era| era.is_shared);
        shared.flat_map(|era| points_before(era).map(|point| point.era).chain([era.id])).collect()
    }

    fn era(&self, id: EraId) -> Option<&Era> {
        self.0.get(&id).map(|epoch| &epoch.era)
    }
}

/// A stolen gateway could sign eras that are each other's parents.
fn parent_of(era: &Era) -> Option<Point> {
    era.parent.filter(|parent| parent.era < era.id)
}

fn points_before(era: &Era) -> impl Iterator<Item = Point> + use<> {
    era.parent.into_iter().chain(era.heard.map(|heard| heard.frontier))
}

impl Past {
    /// Whether the same disk saved this object of an earlier era.
    pub fn is_own(&self, other: Place) -> bool {
        covers(&self.own, other)
    }

    /// Why this object of an earlier era is not simply an older version, if it is not.
    pub fn conflict_with(&self, other: Place) -> Option<Cause> {
        if self.is_own(other) {
            None
        } else if self.shared.contains(&other.era) {
            Some(Cause::Clone)
        } else {
            (!covers(&self.heard, other)).then_some(Cause::Unordered)
        }
    }
}

fn covers(ends: &BTreeMap<EraId, u64>, object: Place) -> bool {
    ends.get(&object.era).is_some_and(|&end| object.position < end)
}

#[cfg(test)]
mod tests {
    use blindmesh_seal::Heard;

    use super::*;

    fn id(number: u32) -> EraId {
        EraId { number, tag: 7 }
    }

    /// `parent` is an era and an end. `heard` is those, and the position at which they were heard of.
    fn epoch(number: u32, parent: Option<(u32, u64)>, heard: Option<(u32, u64, u64)>) -> Epoch {
        let parent = parent.map(|(era, end)| Point { era: id(era), end });
        let heard = heard.map(|(era, end, at)| Heard { frontier: Point { era: id(era), end }, at });
        Epoch { era: Era { id: id(number), parent, heard, is_shared: false }, forked: None }
    }

    fn conflict(epochs: &[Epoch], latest: (u32, u64), other: (u32, u64)) -> Option<Cause> {
        let place = |(era, position)| Place { era: id(era), position };
        epochs.iter().cloned().collect::<History>().past_of(place(latest)).conflict_with(place(other))
    }

    #[test]
    fn what_a_restored_disk_saved_before_it_heard_of_the_other_life_is_a_guess() {
        let epochs = [epoch(1, Some((0, 10)), Some((0, 50, 20)))];
        assert_eq!(conflict(&epochs, (1, 15), (0, 9)), None);
        assert_eq!(conflict(&epochs, (1, 15), (0, 30)), Some(Cause::Unordered));
        assert_eq!(conflict(&epochs, (1, 20), (0, 30)), None);
    }

    #[test]
    fn what_an_earlier_era_signed_beyond_the_frontier_may_be_the_later_write() {
        let epochs = [epoch(1, None, Some((0, 50, 900)))];
        assert_eq!(conflict(&epochs, (1, 900), (0, 49)), None);
        assert_eq!(conflict(&epochs, (1, 900), (0, 50)), Some(Cause::Unordered));
    }

    #[test]
    fn hearing_of_an_era_is_hearing_of_all_that_it_came_after() {
        let epochs = [epoch(1, None, Some((0, 50, 900))), epoch(2, None, Some((1, 901, 3)))];
        assert_eq!(conflict(&epochs, (2, 3), (0, 49)), None);
        assert_eq!(conflict(&epochs[1..], (2, 3), (0, 49)), Some(Cause::Unordered));
    }

    #[test]
    fn clones_that_take_turns_conflict_until_a_new_disk_has_heard_of_both() {
        let mut returned = epoch(2, Some((0, 20)), Some((1, 30, 20)));
        returned.era.is_shared = true;
        let epochs = [epoch(1, Some((0, 10)), Some((0, 20, 10))), returned, epoch(3, None, Some((2, 25, 0)))];
        assert_eq!(conflict(&epochs, (2, 21), (1, 12)), Some(Cause::Clone));
        assert_eq!(conflict(&epochs, (1, 12), (0, 15)), Some(Cause::Clone));
        assert_eq!(conflict(&epochs, (1, 12), (0, 5)), None);
        assert_eq!(conflict(&epochs, (3, 0), (1, 12)), None);
    }

    #[test]
    fn eras_that_name_each_other_are_walked_once() {
        let epochs = [epoch(1, Some((2, 9)), Some((2, 9, 0))), epoch(2, Some((1, 9)), Some((1, 9, 0)))];
        assert_eq!(conflict(&epochs, (2, 9), (0, 0)), Some(Cause::Unordered));
    }
}
