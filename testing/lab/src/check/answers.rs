//! Checking what running analysts list and read against what was written.

use std::collections::{BTreeSet, HashMap};

use rand::seq::IndexedRandom;

use super::{Case, Findings, Promise, Witness};
use crate::dataset::{Draw, Phase};
use crate::harness::{Id, Listed, Role, side_by_side};
use crate::record::{Answer, Read, Record, Save, Wanted};
use crate::workload::Name;

/// Each read is a process. Every other object is opened straight from an archive's disk.
const READS_OF_EACH_PHASE: usize = 300;

impl Case<'_> {
    /// Has every analyst list everything, and has them read a sample, by id and by name.
    pub fn question(&self) {
        let analysts: Vec<_> = self.members(Role::Analyst).collect();
        let survivors = self.record.survivors();
        let by_id = survivors.iter().enumerate().map(|(index, (_, save))| (save.id, index)).collect();
        side_by_side(&analysts, |analyst| self.check_listing(analyst, &survivors, &by_id));
        if !analysts.is_empty() {
            self.read_sample(&analysts, &survivors);
        }
        judge_live_load(self.record, self.findings);
    }

    fn check_listing(&self, analyst: &Witness, survivors: &[(usize, Save)], by_id: &HashMap<Id, usize>) {
        let broken =
            |how: String| self.findings.broken(Promise::Converges, format!("{} {how}", analyst.name));
        let (mut listed, mut others) = (vec![false; survivors.len()], Vec::new());
        let each = |line: Listed| {
            let Some(&index) = by_id.get(&line.id) else { return others.push(line) };
            let (gateway, save) = &survivors[index];
            if line.name != Some(self.dataset.full_name(*gateway, save.object)) {
                broken(format!("lists {} as {:?}", self.dataset.full_name(*gateway, save.object), line.name));
            } else if std::mem::replace(&mut listed[index], true) {
                broken(format!("lists {} twice", line.id));
            }
        };
        if let Err(error) = analyst.node.each_line(&["ls"], each) {
            return broken(format!("cannot list: {error}"));
        }
        let mut leeway = Leeway {
            casualties: self.record.casualties(),
            refused: self.record.refused_saves.lock().clone(),
        };
        let named = |line: &Listed| self.dataset.object_named(line.name.as_ref()?);
        for line in others.iter().filter(|line| !leeway.explains(&line.id, named(line))) {
            broken(format!("lists {} as {:?}, which nobody saved", line.id, line.name));
        }
        match listed.iter().filter(|listed| !**listed).count() {
            0 => self.findings.count(
                Promise::Converges,
                "analysts that list every object once, under its name",
                1,
            ),
            missing => broken(format!("does not list {missing} objects")),
        }
    }

    fn read_sample(&self, analysts: &[&Witness], survivors: &[(usize, Save)]) {
        let mut rng = self.dataset.rng(Draw::Sample, 0);
        let mut sample = Vec::new();
        for phase in [Phase::History, Phase::Backlog, Phase::Live] {
            let of_phase: Vec<_> = survivors.iter().filter(|(_, save)| save.phase == phase).collect();
            sample.extend(of_phase.choose_multiple(&mut rng, READS_OF_EACH_PHASE).copied());
        }
        let reads: Vec<_> = sample.into_iter().enumerate().collect();
        side_by_side(&reads, |(turn, (gateway, save))| {
            let analyst = analysts[turn / 2 % analysts.len()];
            // The objects of a gateway that is out may be suspect, and so hidden from reads by name.
            let by_name =
                turn % 2 == 1 && self.witness(Name::gateway(*gateway)).is_some_and(|it| it.is_member);
            let which =
                if by_name { self.dataset.full_name(*gateway, save.object) } else { save.id.to_string() };
            match Answer::to(analyst.node.get(&which), &self.dataset.bytes(save.object)) {
                Answer::Right => {
                    self.findings.count(Promise::Saved, "objects, a sample, read back by analysts", 1)
                }
                Answer::Wrong => self
                    .findings
                    .broken(Promise::Authentic, format!("{} read other bytes for {which}", analyst.name)),
                Answer::Absent(error) | Answer::Refused(error) => self.findings.broken(Promise::Saved, error),
            }
        });
    }
}

/// Only a fault may cost a live save or read its answer, and not even that may give it a wrong one.
/// To say that a name is not there, once its write is confirmed, is a wrong answer.
fn judge_live_load(record: &Record, findings: &Findings) {
    let is_calm = record.marks().first_fault.is_none();
    for object in record.refused_saves.lock().iter().filter(|_| is_calm) {
        findings.broken(Promise::Saved, format!("with no fault, the save of object {object} failed"));
    }
    let (casualties, removals) = (record.casualties(), record.removals.lock().clone());
    // A removal may hide a gateway's objects, and the lab may have destroyed all that knew of one.
    let is_owed = |Read { wanted: Wanted { gateway, save }, began, .. }: &Read| {
        let is_removed = removals.iter().any(|(name, _)| *name == Name::gateway(*gateway));
        let was_confirmed = record.readable.confirmed_at(save).is_some_and(|at| at < *began);
        was_confirmed && !is_removed && !casualties.contains_key(&save.id)
    };
    for read in record.reads.lock().iter() {
        let object = read.wanted.save.object;
        match &read.answer {
            Answer::Right => findings.count(Promise::Saved, "live reads of the bytes that were written", 1),
            Answer::Wrong => findings
                .broken(Promise::Authentic, format!("a live read of object {object} gave other bytes")),
            Answer::Absent(error) if read.is_by_name && is_owed(read) => {
                findings.broken(Promise::Saved, format!("object {object} was confirmed, and then {error}"))
            }
            Answer::Absent(_) if read.is_by_name => {}
            Answer::Absent(error) | Answer::Refused(error) if is_calm => {
                findings.broken(Promise::Saved, format!("with no fault, {error}"))
            }
            Answer::Absent(_) | Answer::Refused(_) => {}
        }
    }
}

/// What a listing may have beyond the survivors, each once: objects that the lab took, and failed saves.
struct Leeway {
    casualties: HashMap<Id, usize>,
    refused: BTreeSet<usize>,
}

impl Leeway {
    /// `named` is the number in the object's name, if the analyst could open that.
    fn explains(&mut self, id: &Id, named: Option<usize>) -> bool {
        match self.casualties.remove(id) {
            Some(object) => named.is_none_or(|named| named == object),
            None => named.is_some_and(|named| self.refused.remove(&named)),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, Instant};

    use super::*;
    use crate::record::{Claim, Confirmation, Fate, Readable};
    use crate::workload::Action;

    fn violations(record: &Record) -> usize {
        let findings = Findings::default();
        judge_live_load(record, &findings);
        findings.evidence().values().map(|evidence| evidence.violations).sum()
    }

    fn read(save: Save, began: Instant, is_by_name: bool, answer: Answer) -> Read {
        let wanted = Wanted { gateway: 0, save };
        Read { wanted, is_by_name, began, took: Duration::ZERO, answer, has_warning: false }
    }

    #[test]
    fn only_a_fault_excuses_a_live_save_or_read_that_failed() {
        let (record, at) = (Record::default(), Instant::now());
        record.refused_saves.lock().insert(0);
        let save = Save { object: 1, id: Id([1; 32]), phase: Phase::Live, at, fate: Fate::Waiting };
        record.reads.lock().push(read(save, at, false, Answer::Refused("no".into())));
        assert_eq!(violations(&record), 2);
        record.mark(&Action::Partition { sides: Vec::new() }, at);
        assert_eq!(violations(&record), 0);
    }

    #[test]
    fn no_fault_excuses_a_name_that_is_not_found_once_its_write_is_confirmed() {
        let (start, id) = (Instant::now(), Id([1; 32]));
        let at = |seconds| start + Duration::from_secs(seconds);
        let absent_thrice = |confirmation| {
            let record = Record::new(1, 3, Readable::new(confirmation));
            record.mark(&Action::Partition { sides: Vec::new() }, at(0));
            record.update(0, |book| {
                book.saved(1, id, Phase::Live, at(0));
                book.claimed(Claim { at: at(2), ids: vec![id], holders: Vec::new() });
            });
            let save = record.readable.pick(|_| 0).unwrap().save;
            let absent = |second| read(save, at(second), true, Answer::Absent("no".into()));
            record.reads.lock().extend([1, 3, 5].map(absent));
            record
        };
        assert_eq!(violations(&absent_thrice(Confirmation::Replicated)), 2);

        let record = absent_thrice(Confirmation::Announced);
        assert_eq!((violations(&record), record.readable.newest_confirmed().is_some()), (0, false));
        record.readable.announced(&[id], at(4));
        assert_eq!((violations(&record), record.readable.newest_confirmed().is_some()), (1, true));
    }

    #[test]
    fn a_listing_may_not_invent_an_object_or_repeat_one() {
        let (taken, unknown) = (Id([1; 32]), Id([2; 32]));
        let mut leeway = Leeway { casualties: [(taken, 1)].into(), refused: [2].into() };
        assert!(!leeway.explains(&unknown, Some(3)) && !leeway.explains(&unknown, None));
        for (id, named) in [(taken, Some(1)), (unknown, Some(2))] {
            assert!(leeway.explains(&id, named));
            assert!(!leeway.explains(&id, named));
        }
    }
}
