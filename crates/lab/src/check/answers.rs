//! Checking what running analysts list and read against what was written.

use std::collections::HashMap;

use rand::seq::IndexedRandom;

use super::{Case, Promise, Witness};
use crate::dataset::{Draw, Phase};
use crate::harness::{Id, Listed, Role, side_by_side};
use crate::record::{Answer, Save};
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
        self.judge_live_reads();
    }

    fn full_name(&self, gateway: usize, save: &Save) -> String {
        format!("{}/{}", Name::gateway(gateway), self.dataset.name(save.object))
    }

    fn check_listing(&self, analyst: &Witness, survivors: &[(usize, Save)], by_id: &HashMap<Id, usize>) {
        let broken =
            |how: String| self.findings.broken(Promise::Converges, format!("{} {how}", analyst.name));
        let mut listed = vec![false; survivors.len()];
        let each = |line: Listed| {
            let Some(&index) = by_id.get(&line.id) else { return };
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

    /// A fault may cost a live read its answer, but never give it a wrong one.
    fn judge_live_reads(&self) {
        for read in self.record.reads.lock().iter() {
            match read.answer {
                Answer::Right => {
                    self.findings.count(Promise::Saved, "live reads of the bytes that were written", 1)
                }
                Answer::Wrong => self.findings.broken(
                    Promise::Authentic,
                    format!("a live read of object {} gave other bytes", read.object),
                ),
                Answer::Refused(_) => {}
            }
        }
    }
}
