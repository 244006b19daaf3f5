//! Which archives are steady in one roll call.
//!
//! An archive is steady if it has answered two rounds with one start number, and the second began after the first ended.
//! So a round ends at a *cut*: a moment at which enough have answered that a second round like it would do. An archive is
//! steady across a cut if it answered before it, and again to a question that was put after it.
//!
//! One of those may then fall silent. If others have answered late, a further cut lets them stand in.
//!
//! The second round of a write guards against one race: an archive stores the write, forgets it, and catches up from others
//! that have yet to store it. One of those has then been consulted. So one round will do if every archive of its quorum is
//! *calm*: it is sure, and still in the [`Spell`] that it had told of before the call began.

use std::collections::BTreeMap;

use blindmesh_seal::MachineId;

use super::roll::Aim;
use super::{Certainty, Heard, LiveLists, Tally, at_best};

/// An archive that gives a new start number each time could otherwise keep a call going.
const CUTS: usize = 6;

/// A place in the order of one call's questions, answers and cuts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Moment(u64);

/// A time in which an archive has not restarted, and no other has caught up from it or taken a hand-over from it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Spell {
    pub start_number: u64,
    pub consulted: u64,
}

#[derive(Default)]
pub(super) struct Rounds {
    /// Those that were known before the call began. With none, no archive is calm.
    spells: BTreeMap<MachineId, Spell>,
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
    is_calm: bool,
}

impl Rounds {
    pub fn after(spells: BTreeMap<MachineId, Spell>) -> Self {
        Self { spells, ..Self::default() }
    }

    pub fn next_moment(&mut self) -> Moment {
        self.clock.0 += 1;
        self.clock
    }

    /// Counts the answer to a question that was put at `asked`.
    pub fn count(&mut self, archive: MachineId, asked: Moment, spell: Spell, is_sure: bool) {
        let (now, start_number) = (self.next_moment(), spell.start_number);
        let is_calm = is_sure && self.spells.get(&archive) == Some(&spell);
        let earlier = self.answers.get(&archive).filter(|earlier| earlier.start_number == start_number);
        let first_heard = earlier.map_or(now, |earlier| earlier.first_heard);
        self.answers
            .insert(archive, Answers { start_number, first_heard, last_asked: asked, is_sure, is_calm });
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
        // A calm answer cannot be added to steady ones, since it may be older than their first round.
        let tallies = cuts.iter().map(|&cut| self.tally(aim, cut)).chain(self.tally_of_the_calm());
        tallies.map(|tally| aim.judge(lists, &tally)).max().unwrap_or_default()
    }

    fn tally_of_the_calm(&self) -> Option<Tally> {
        let calm = self.answers.iter().filter(|(_, it)| it.is_calm).map(|(&archive, _)| archive);
        Some(at_best(calm)).filter(|tally| !tally.is_empty())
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

    fn start(start_number: u64) -> Spell {
        Spell { start_number, consulted: 0 }
    }

    #[test]
    fn only_a_sure_archive_that_is_in_the_spell_that_was_known_before_the_call_is_calm() {
        let [same, restarted, consulted, unsure, unknown] = ARCHIVES.map(id);
        let mut rounds = Rounds::after([same, restarted, consulted, unsure].map(|it| (it, start(1))).into());
        let asked = rounds.next_moment();
        rounds.count(same, asked, start(1), true);
        rounds.count(restarted, asked, start(2), true);
        rounds.count(consulted, asked, Spell { start_number: 1, consulted: 1 }, true);
        rounds.count(unsure, asked, start(1), false);
        (0..2).for_each(|_| rounds.count(unknown, asked, start(1), true));
        assert_eq!(rounds.tally_of_the_calm(), Some(at_best([same])));
    }

    fn steady(rounds: &Rounds, aim: Aim) -> Vec<bool> {
        let tally = rounds.tally(aim, *rounds.cuts.last().unwrap());
        ARCHIVES.iter().map(|name| tally.get(&id(name)).is_some_and(|it| it.is_steady)).collect()
    }

    #[test]
    fn only_one_start_number_before_the_cut_and_in_answer_to_a_question_after_it_is_steady() {
        let (mut rounds, [kept, restarted, asked_early, late, silent]) =
            (Rounds::default(), ARCHIVES.map(id));
        let early = rounds.next_moment();
        [kept, restarted, asked_early, silent]
            .into_iter()
            .for_each(|it| rounds.count(it, early, start(1), true));
        rounds.cut();
        let after = rounds.next_moment();
        rounds.count(kept, after, start(1), true);
        rounds.count(restarted, after, start(2), true);
        rounds.count(asked_early, early, start(1), true);
        rounds.count(late, early, start(1), true);
        rounds.count(late, after, start(1), true);
        assert_eq!(steady(&rounds, Aim::Quorum(crate::Purpose::Read)), [true, false, false, false, false]);

        // A further cut lets the late one, and the one that has restarted, stand in.
        rounds.cut();
        let after = rounds.next_moment();
        rounds.count(restarted, after, start(2), true);
        rounds.count(late, after, start(1), true);
        assert_eq!(steady(&rounds, Aim::Quorum(crate::Purpose::Read)), [false, true, false, true, false]);
    }

    #[test]
    fn an_answer_from_before_the_cut_counts_for_a_read_and_not_for_an_announcement() {
        let mut rounds = Rounds::default();
        let early = rounds.next_moment();
        rounds.count(id(ARCHIVES[0]), early, start(1), true);
        rounds.cut();
        let counted = |purpose| rounds.tally(Aim::Quorum(purpose), rounds.cuts[0]).len();
        assert_eq!([crate::Purpose::Read, crate::Purpose::Announce].map(counted), [1, 0]);
    }
}
