//! Which archives are steady in one roll call.
//!
//! An archive is steady if it has answered two rounds with one start number, and the second began after the first ended.
//! So a round ends at a *cut*: a moment at which enough have answered that a second round like it would do. An archive is
//! steady across a cut if it answered before it, and again to a question that was put after it.
//!
//! One of those may then fall silent. If others have answered late, a further cut lets them stand in.

use std::collections::BTreeMap;

use blindmesh_seal::MachineId;

use super::roll::Aim;
use super::{Certainty, Heard, LiveLists, Tally};

/// An archive that gives a new start number each time could otherwise keep a call going.
const CUTS: usize = 6;

/// A place in the order of one call's questions, answers and cuts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Moment(u64);

#[derive(Default)]
pub(super) struct Rounds {
    clock: Moment,
    cuts: Vec<Moment>,
    answers: BTreeMap<MachineId, Answers>,
}

/// One archive's answers under its latest start number.
struct Answers {
    start_number: u64,
    first_heard: Moment,
    last_asked: Moment,
    is_sure: bool,
}

impl Rounds {
    pub fn next_moment(&mut self) -> Moment {
        self.clock.0 += 1;
        self.clock
    }

    /// Counts the answer to a question that was put at `asked`.
    pub fn count(&mut self, archive: MachineId, asked: Moment, start_number: u64, is_sure: bool) {
        let now = self.next_moment();
        let earlier = self.answers.get(&archive).filter(|earlier| earlier.start_number == start_number);
        let first_heard = earlier.map_or(now, |earlier| earlier.first_heard);
        self.answers.insert(archive, Answers { start_number, first_heard, last_asked: asked, is_sure });
    }

    /// Each archive that has answered, and whether it is sure.
    pub fn answered(&self) -> impl Iterator<Item = (MachineId, bool)> {
        self.answers.iter().map(|(&archive, answers)| (archive, answers.is_sure))
    }

    /// Whether an archive has yet to answer at all, or to answer the round that is under way.
    pub fn awaits(&self, archive: MachineId) -> bool {
        let Some(answers) = self.answers.get(&archive) else { return true };
        self.cuts.last().is_some_and(|&cut| answers.first_heard < cut && answers.last_asked < cut)
    }

    /// Whether an archive answered before the last cut, and has not since.
    pub fn awaits_again(&self, archive: MachineId) -> bool {
        self.answers.contains_key(&archive) && self.awaits(archive)
    }

    pub fn judge(&self, aim: Aim, lists: &LiveLists) -> Certainty {
        let cuts = if self.cuts.is_empty() { &[Moment::default()][..] } else { &self.cuts };
        cuts.iter().map(|&cut| aim.judge(lists, &self.tally(aim, cut))).max().unwrap_or_default()
    }

    fn tally(&self, aim: Aim, cut: Moment) -> Tally {
        // To announce, the last round must be a certain read by itself. A read may rest on any sure answer.
        let counted = self.answers.iter().filter(|(_, it)| !aim.gives() || it.last_asked > cut);
        let heard = |it: &Answers| Heard {
            is_sure: it.is_sure,
            is_steady: it.first_heard < cut && cut < it.last_asked,
        };
        counted.map(|(&archive, it)| (archive, heard(it))).collect()
    }

    /// Whether a further round could end the call: all who have answered would do, and the last cut had only some of them.
    pub fn is_worth_a_cut(&self, aim: Aim, lists: &LiveLists) -> bool {
        let has_newcomer =
            self.answers.values().any(|it| self.cuts.last().is_none_or(|&cut| it.first_heard > cut));
        let hoped = self.answered().map(|(archive, is_sure)| (archive, Heard { is_sure, is_steady: true }));
        has_newcomer && self.cuts.len() < CUTS && aim.judge(lists, &hoped.collect()) == Certainty::Certain
    }

    pub fn cut(&mut self) {
        let now = self.next_moment();
        self.cuts.push(now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::kit::{ARCHIVES, id};

    fn steady(rounds: &Rounds, aim: Aim) -> Vec<bool> {
        let tally = rounds.tally(aim, *rounds.cuts.last().unwrap());
        ARCHIVES.iter().map(|name| tally.get(&id(name)).is_some_and(|it| it.is_steady)).collect()
    }

    #[test]
    fn only_one_start_number_before_the_cut_and_in_answer_to_a_question_after_it_is_steady() {
        let (mut rounds, [kept, restarted, asked_early, late, silent]) =
            (Rounds::default(), ARCHIVES.map(id));
        let early = rounds.next_moment();
        [kept, restarted, asked_early, silent].into_iter().for_each(|it| rounds.count(it, early, 1, true));
        rounds.cut();
        let after = rounds.next_moment();
        rounds.count(kept, after, 1, true);
        rounds.count(restarted, after, 2, true);
        rounds.count(asked_early, early, 1, true);
        rounds.count(late, early, 1, true);
        rounds.count(late, after, 1, true);
        assert_eq!(steady(&rounds, Aim::Quorum(crate::Purpose::Read)), [true, false, false, false, false]);

        // A further cut lets the late one, and the one that has restarted, stand in.
        rounds.cut();
        let after = rounds.next_moment();
        rounds.count(restarted, after, 2, true);
        rounds.count(late, after, 1, true);
        assert_eq!(steady(&rounds, Aim::Quorum(crate::Purpose::Read)), [false, true, false, true, false]);
    }

    #[test]
    fn an_answer_from_before_the_cut_counts_for_a_read_and_not_for_an_announcement() {
        let mut rounds = Rounds::default();
        let early = rounds.next_moment();
        rounds.count(id(ARCHIVES[0]), early, 1, true);
        rounds.cut();
        let counted = |purpose| rounds.tally(Aim::Quorum(purpose), rounds.cuts[0]).len();
        assert_eq!([crate::Purpose::Read, crate::Purpose::Announce].map(counted), [1, 0]);
    }
}
