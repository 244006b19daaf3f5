//! Checking what running analysts list and read against what was written.

use std::collections::{BTreeSet, HashMap};

use rand::seq::IndexedRandom;

use super::{Case, Findings, Promise, Witness};
use crate::dataset::{Draw, Phase};
use crate::harness::{Id, Listed, Role, side_by_side};
use crate::record::{Answer, Read, Record, Save};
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

    fn full_name(&self, gateway: usize, save: &Save) -> String {
        format!("{}/{}", Name::gateway(gateway), self.dataset.name(save.object))
    }

    fn check_listing(&self, analyst: &Witness, survivors: &[(usize, Save)], by_id: &HashMap<Id, usize>) {
        let broken =
            |how: String| self.findings.broken(Promise::Converges, format!("{} {how}", analyst.name));
        let (mut listed, mut others) = (vec![false; survivors.len()], Vec::new());
        let each = |line: Listed| {
            let Some(&index) = by_id.get(&line.id) else { return others.push(line) };
            let (gateway, save) = &survivors[index];
            if line.name != Some(self.full_name(*gateway, save)) {
                broken(format!("lists {} as {:?}", self.full_name(*gateway, save), line.name));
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
            let which = if by_name { self.full_name(*gateway, save) } else { save.id.to_string() };
            match Answer::to(analyst.node.get(&which), &self.dataset.bytes(save.object)) {
                Answer::Right => {
                    self.findings.count(Promise::Saved, "objects, a sample, read back by analysts", 1)
                }
                Answer::Wrong => self
                    .findings
                    .broken(Promise::Authentic, format!("{} read other bytes for {which}", analyst.name)),
                Answer::Refused(error) => self.findings.broken(Promise::Saved, error),
            }
        });
    }
}

/// Only a fault may cost a live save or read its answer, and not even that may give it a wrong one.
fn judge_live_load(record: &Record, findings: &Findings) {
    let is_calm = record.marks().first_fault.is_none();
    for object in record.refused_saves.lock().iter().filter(|_| is_calm) {
        findings.broken(Promise::Saved, format!("with no fault, the save of object {object} failed"));
    }
    for Read { object, answer, .. } in record.reads.lock().iter() {
        match answer {
            Answer::Right => findings.count(Promise::Saved, "live reads of the bytes that were written", 1),
            Answer::Wrong => findings
                .broken(Promise::Authentic, format!("a live read of object {object} gave other bytes")),
            Answer::Refused(error) if is_calm => {
                findings.broken(Promise::Saved, format!("with no fault, {error}"))
            }
            Answer::Refused(_) => {}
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
    use crate::workload::Action;

    #[test]
    fn only_a_fault_excuses_a_live_save_or_read_that_failed() {
        let record = Record::default();
        record.refused_saves.lock().insert(0);
        record.reads.lock().push(Read {
            object: 1,
            took: Duration::ZERO,
            answer: Answer::Refused("no".into()),
        });
        let violations = || {
            let findings = Findings::default();
            judge_live_load(&record, &findings);
            findings.evidence().values().map(|evidence| evidence.violations).sum::<usize>()
        };
        assert_eq!(violations(), 2);
        record.mark(&Action::Partition { sides: Vec::new() }, Instant::now());
        assert_eq!(violations(), 0);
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
