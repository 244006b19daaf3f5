//! How many archives must answer, for a read to be certain or a write to be announced.
//!
//! This is the whole arithmetic of "Quorums" in `docs/DESIGN.md`. `experiments/model/quorum_model.py` tests it.

use std::collections::{BTreeMap, BTreeSet};

use blindmesh_seal::MachineId;

use crate::limits::COPIES;

/// A list of at most this many archives is small: the three that hold a write are its quorum.
const SMALL: usize = 5;
/// How many archives may lie.
const LIARS: usize = 1;
/// How many archives may at one time lie, or have lost data and not yet have caught up.
const FAULTS: usize = 2;

/// What one archive's answers are worth.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Heard {
    /// In this round it said that it has caught up since it started.
    pub is_sure: bool,
    /// It answered this round and the one before with one start number.
    pub is_steady: bool,
}

/// The archives that have answered the latest round.
pub type Tally = BTreeMap<MachineId, Heard>;

/// Why the roll is called.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Purpose {
    /// To learn all that has been announced.
    Read,
    /// To have what the caller has stored by a quorum.
    Announce,
    /// Both, in lists that are about to be retired.
    HandOver,
}

/// What some answers are worth together, the least first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Certainty {
    /// Too few have answered.
    #[default]
    Uncertain,
    /// Enough have, of a mesh that has too few archives for a list. It may since have got one without their hearing of it.
    IfNotGrown,
    /// Enough of a small list have, unless one of them lies.
    IfNobodyLies,
    /// Enough have.
    Certain,
}

/// Whether the three archives that hold a write are a quorum of so many.
pub fn is_small(archives: usize) -> bool {
    archives <= SMALL
}

/// How many of a list of this many archives must have a write, for it to be announced.
pub fn quorum_of(archives: usize) -> usize {
    if is_small(archives) { archives.min(COPIES) } else { archives.div_ceil(2) + 1 }
}

fn is_most_of(list: &BTreeSet<MachineId>, some: &BTreeSet<MachineId>) -> bool {
    2 * list.intersection(some).count() > list.len()
}

/// The live lists of archives. A read or an announcement must pass in every one of them.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Lists(BTreeSet<BTreeSet<MachineId>>);

impl FromIterator<BTreeSet<MachineId>> for Lists {
    fn from_iter<T: IntoIterator<Item = BTreeSet<MachineId>>>(lists: T) -> Self {
        Self(lists.into_iter().collect())
    }
}

impl Lists {
    /// Each list.
    pub fn iter(&self) -> impl Iterator<Item = &BTreeSet<MachineId>> {
        self.0.iter()
    }

    /// The archives that are on any list, and so are worth asking.
    pub fn archives(&self) -> BTreeSet<MachineId> {
        self.iter().flatten().copied().collect()
    }

    /// Whether this archive is on any list.
    pub fn contains(&self, archive: MachineId) -> bool {
        self.iter().any(|list| list.contains(&archive))
    }

    /// Whether these answers have, between them, everything that was announced before they were asked for.
    pub fn is_certain(&self, tally: &Tally) -> bool {
        self.all(tally, |count| count.is_certain(LIARS))
    }

    /// The same, if no archive of a small list lies. Ask only once every archive in reach has answered.
    pub fn is_certain_if_none_lies(&self, tally: &Tally) -> bool {
        self.all(tally, |count| count.is_certain(count.fewest_liars()))
    }

    /// Whether something is announced, if each of these archives has stored it.
    pub fn is_announced(&self, tally: &Tally) -> bool {
        self.all(tally, Count::is_announced)
    }

    /// Whether a step of a hand-over is done, if each of these archives has stored what it carries.
    /// Such a step must also be a certain read, so it takes every archive of a small list.
    pub fn is_handed_over(&self, tally: &Tally) -> bool {
        self.all(tally, |count| count.is_announced() && count.has_all_if_small())
    }

    /// The same for lists that have lost too many archives for that. Every one that stays must answer, and those must be
    /// more than half, unless the roster is restated or the lists are only proposed. What only the others knew is lost.
    pub fn is_forced(&self, staying: &BTreeSet<MachineId>, may_lose_half: bool, tally: &Tally) -> bool {
        let has_answered = |archive| tally.get(archive).is_some_and(|it| it.is_steady);
        (may_lose_half || self.keep_most(staying))
            && self.iter().all(|list| list.intersection(staying).all(has_answered))
    }

    /// Whether more than half of each list is among these.
    pub fn keep_most(&self, staying: &BTreeSet<MachineId>) -> bool {
        self.iter().all(|list| is_most_of(list, staying))
    }

    /// Whether these are more than half of each list, or else all that would be left of it.
    pub fn speak_for_each(&self, heard: &BTreeSet<MachineId>, staying: &BTreeSet<MachineId>) -> bool {
        self.iter()
            .all(|list| is_most_of(list, heard) || list.intersection(staying).all(|it| heard.contains(it)))
    }

    /// How many more of these archives, whichever they are, could go dark with reads still certain.
    /// `None` if reads are not certain now. A small list is counted as in [`Self::is_certain_if_none_lies`].
    pub fn spare_for_reads(&self, tally: &Tally) -> Option<usize> {
        self.least(tally, |count| count.spare_for_reads(count.fewest_liars()))
    }

    /// How many more could go dark with writes still announced. `None` if they are not announced now.
    pub fn spare_for_writes(&self, tally: &Tally) -> Option<usize> {
        self.least(tally, Count::spare_for_writes)
    }

    /// A node that knows of no live list can be certain of nothing.
    fn all(&self, tally: &Tally, passes: impl Fn(Count) -> bool) -> bool {
        !self.0.is_empty() && self.iter().all(|list| passes(Count::of(list, tally)))
    }

    fn least(&self, tally: &Tally, spare: impl Fn(Count) -> Option<usize>) -> Option<usize> {
        self.iter().map(|list| spare(Count::of(list, tally))).min().flatten()
    }
}

/// The answers of one list.
#[derive(Clone, Copy)]
struct Count {
    archives: usize,
    sure: usize,
    steady: usize,
}

impl Count {
    fn of(list: &BTreeSet<MachineId>, tally: &Tally) -> Self {
        let answers = || list.iter().filter_map(|archive| tally.get(archive));
        Self {
            archives: list.len(),
            sure: answers().filter(|it| it.is_sure).count(),
            steady: answers().filter(|it| it.is_steady).count(),
        }
    }

    fn is_small(self) -> bool {
        is_small(self.archives)
    }

    fn fewest_liars(self) -> usize {
        if self.is_small() { 0 } else { LIARS }
    }

    fn has_all_if_small(self) -> bool {
        !self.is_small() || self.steady == self.archives
    }

    /// How many answers include more than `faulty` archives of any quorum. Of one or two archives, all must do.
    fn overlapping(self, faulty: usize) -> usize {
        self.archives.min(self.archives - quorum_of(self.archives) + faulty + 1)
    }

    fn spare_for_reads(self, liars: usize) -> Option<usize> {
        let by_sure = self.sure.checked_sub(self.overlapping(liars));
        by_sure.max(self.steady.checked_sub(self.overlapping(FAULTS)))
    }

    fn spare_for_writes(self) -> Option<usize> {
        let keepers = self.steady.checked_sub(quorum_of(self.archives));
        if self.is_small() { keepers } else { keepers.min(self.spare_for_reads(LIARS)) }
    }

    fn is_certain(self, liars: usize) -> bool {
        self.spare_for_reads(liars).is_some()
    }

    fn is_announced(self) -> bool {
        self.spare_for_writes().is_some()
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;

    fn list(numbers: Range<u8>) -> BTreeSet<MachineId> {
        numbers.map(|number| MachineId::from_bytes([number; 32])).collect()
    }

    /// All of these are steady, and the first `unsure` have only just started.
    fn answers(numbers: Range<u8>, unsure: usize) -> Tally {
        let heard = |(index, id)| (id, Heard { is_sure: index >= unsure, is_steady: true });
        list(numbers).into_iter().enumerate().map(heard).collect()
    }

    #[test]
    fn each_list_spares_as_many_as_the_design_says() {
        // Archives and quorum; then those to spare for a read with none, one and all unsure, and for a write.
        let table = [
            (0, 0, [0, 0, 0, 0]),
            (1, 1, [0, 0, 0, 0]),
            (2, 2, [1, 0, 0, 0]),
            (3, 3, [2, 1, 0, 0]),
            (4, 3, [2, 1, 0, 1]),
            (5, 3, [2, 1, 0, 2]),
            (7, 5, [3, 2, 2, 2]),
            (9, 6, [4, 3, 3, 3]),
            (30, 16, [14, 13, 13, 14]),
            (100, 51, [49, 48, 48, 49]),
        ];
        for (archives, quorum, spare) in table {
            let lists = Lists::from_iter([list(0..archives)]);
            let read = |unsure| lists.spare_for_reads(&answers(0..archives, unsure));
            let write = lists.spare_for_writes(&answers(0..archives, 0));
            assert_eq!(quorum_of(archives.into()), quorum);
            assert_eq!([read(0), read(1), read(100), write], spare.map(Some), "{archives} archives");
        }
    }

    #[test]
    fn one_round_of_archives_that_have_just_started_is_not_certain() {
        let lists = Lists::from_iter([list(0..30)]);
        let first_round = list(0..30).into_iter().map(|id| (id, Heard::default())).collect();
        assert!(!lists.is_certain_if_none_lies(&first_round));
        assert!(lists.is_certain(&answers(0..17, 17)));
        assert!(!lists.is_certain(&answers(0..16, 16)));
    }

    #[test]
    fn only_a_small_list_may_do_without_the_margin_for_a_liar() {
        let (small, large) = (Lists::from_iter([list(0..3)]), Lists::from_iter([list(0..30)]));
        assert!(small.is_certain_if_none_lies(&answers(0..1, 0)) && !small.is_certain(&answers(0..1, 0)));
        assert!(!large.is_certain_if_none_lies(&answers(0..15, 0)));
    }

    #[test]
    fn every_live_list_must_pass() {
        let lists = Lists::from_iter([list(0..7), list(4..11)]);
        assert!(!lists.is_certain(&answers(0..7, 0)) && !lists.is_announced(&answers(0..7, 0)));
        assert!(lists.is_certain(&answers(2..9, 0)) && lists.is_announced(&answers(2..9, 0)));
        assert_eq!(lists.spare_for_writes(&answers(0..7, 0)), None);
        assert!(!Lists::default().is_certain(&answers(0..11, 0)));
    }

    #[test]
    fn a_hand_over_takes_every_archive_of_a_small_list() {
        let lists = Lists::from_iter([list(0..5)]);
        assert!(lists.is_announced(&answers(0..4, 0)) && !lists.is_handed_over(&answers(0..4, 0)));
        assert!(lists.is_handed_over(&answers(0..5, 5)));
    }
}
