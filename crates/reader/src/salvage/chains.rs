//! Checking that each producer's log is in the folder from end to end.

use std::collections::{BTreeMap, BTreeSet};

use blindmesh_roster::Roster;
use blindmesh_seal::{Account, Batch, BatchId, BatchRef, Capsule, CapsuleId, EraId, MachineId};
use blindmesh_store::{Band, Layers, Run};
use rangemap::RangeSet;

use super::shelf::Shelf;
use crate::whole::{Fate, Hole, Log, all_holes, are_written_off, doubts_about};
use crate::{Absence, Absent, Doubt, Doubts, Result};

/// What has been seen of each producer's log. It grows with the runs, and not with the batches.
#[derive(Default)]
pub(super) struct Chains {
    runs: BTreeMap<MachineId, Vec<Run>>,
    /// The logs of losses that do not count, since no record trusts them.
    suspect_losses: BTreeMap<MachineId, Vec<Run>>,
    /// The positions of the objects whose batch is here, and whose names cannot be read.
    nameless: BTreeMap<BatchRef, Vec<u64>>,
    /// The announced or trusted runs whose last batch no folder has.
    missed: BTreeMap<MachineId, BTreeSet<Run>>,
    /// How many places of the folder's files cannot be read.
    pub damaged: u64,
    /// The losses in an earlier release's file of reports.
    pub earlier_losses: Vec<(MachineId, Account)>,
}

impl Chains {
    /// Takes each batch once, in any order.
    pub fn add(&mut self, batch: &Batch) {
        let runs = self.runs.entry(batch.producer()).or_default();
        let mut run = Run { start: batch.first(), end: batch.end(), base: batch.prev(), tip: batch.id() };
        let follows =
            |later: &Run, earlier: &Run| later.start == earlier.end && later.base == Some(earlier.tip);
        if let Some(index) = runs.iter().position(|earlier| follows(&run, earlier)) {
            run = Run { end: run.end, tip: run.tip, ..runs.swap_remove(index) };
        }
        if let Some(index) = runs.iter().position(|later| follows(later, &run)) {
            run = Run { start: run.start, base: run.base, ..runs.swap_remove(index) };
        }
        runs.push(run);
    }

    /// Whether this batch has been added, or others at its positions.
    pub fn covers(&self, batch: &BatchRef) -> bool {
        let runs = self.runs_of(batch.producer);
        batch.positions().all(|position| runs.iter().any(|run| run.positions().contains(&position)))
    }

    /// How many different objects have been added at each of a producer's positions.
    pub fn layers(&self, producer: MachineId, shelf: &Shelf) -> Layers {
        let runs = self.runs_of(producer);
        let (log, most, mut objects) = (Shelved(shelf, runs), Layers::at_most(runs), BTreeSet::new());
        let is_forked = |at: u64| most.has(Band::new(at..at + 1, 1));
        for run in runs {
            // Only as far back as its first position that another run has too.
            let forked = most.bands().filter(|band| band.layer() == 1).map(|band| band.positions());
            let Some(from) =
                forked.filter(|it| it.start < run.end && run.start < it.end).map(|it| it.start).min()
            else {
                continue;
            };
            let backwards = std::iter::successors(log.batch(run.tip), |it| log.batch(it.prev()?));
            for batch in backwards.take_while(|batch| batch.end() > from.max(run.start)) {
                let life = blindmesh_seal::life_of(batch.capsule());
                let items = (batch.first()..).zip(batch.items().map(|item| (life, item.id)));
                // Two accounts at one position are a fork, as two objects are.
                let account =
                    batch.account().map(|_| blindmesh_seal::ObjectId::from_bytes(*batch.id().as_bytes()));
                let items = items.chain(account.map(|id| (batch.first(), (life, id))));
                objects.extend(items.filter(|&(at, _)| is_forked(at)));
            }
        }
        let mut layers = Layers::flat(runs);
        layers.count_rivals(0..u64::MAX, &objects);
        layers
    }

    pub fn add_missed(&mut self, producer: MachineId, announced: Run) {
        self.missed.entry(producer).or_default().insert(announced);
    }

    pub fn runs_of(&self, producer: MachineId) -> &[Run] {
        self.runs.get(&producer).map_or(&[], Vec::as_slice)
    }

    pub fn add_nameless(&mut self, batch: BatchRef, position: u64) {
        self.nameless.entry(batch).or_default().push(position);
    }

    pub fn keep_nameless(&mut self, counts: impl Fn(&BatchRef) -> bool) {
        self.nameless.retain(|batch, _| counts(batch));
    }

    pub fn keep_runs(&mut self, counts: impl Fn(MachineId, &Run) -> Result<bool>) -> Result<()> {
        for (&producer, runs) in &mut self.runs {
            for run in std::mem::take(runs) {
                if counts(producer, &run)? {
                    runs.push(run);
                } else if run.is_of_losses() {
                    self.suspect_losses.entry(producer).or_default().push(run);
                }
            }
        }
        Ok(())
    }

    /// A folder cannot tell backlog that was still on its gateway from batches that this archive lacks or has lost.
    pub fn doubts(mut self, roster: &Roster, shelf: &Shelf) -> Doubts {
        let mut doubts = Doubts::from_iter((self.damaged > 0).then_some(Doubt::Damaged(self.damaged)));
        for machine in roster.machines() {
            self.runs.entry(machine.id).or_default();
        }
        for (producer, mut runs) in self.runs {
            let earlier =
                self.earlier_losses.iter().filter(|it| it.0 == producer && roster.member(producer).is_some());
            let earlier: Vec<Account> = earlier.map(|it| it.1.clone()).collect();
            // The folder may be older than the account of a loss, so here it takes the gateway's word to be anything else.
            let why = |hole: &Hole| match hole.fate {
                Fate::HeldUp | Fate::Lost if hole.is_told && hole.is_written_off(roster, producer) => {
                    Absence::WrittenOff
                }
                Fate::Abandoned if hole.is_written_off(roster, producer) => Absence::WrittenOff,
                Fate::Untold(why) => Absence::Untold(why),
                Fate::HeldUp if hole.is_told => Absence::HeldUp,
                Fate::HeldUp | Fate::Lost => Absence::Lost,
                Fate::Backlog | Fate::Abandoned => Absence::NotInFolder,
            };
            runs.sort_unstable();
            let suspect = self.suspect_losses.remove(&producer).unwrap_or_default();
            let log = Shelved(shelf, &[&runs[..], &suspect].concat());
            let holes = all_holes(&log, (roster, producer), &runs, &earlier, &suspect);
            doubts.extend(doubts_about(roster, producer, &runs, &holes, why));
            let missed = self.missed.remove(&producer);
            doubts.extend(missed.and_then(|it| doubt_of_missed(roster, producer, it, &runs, &holes)));
            let nameless = self.nameless.iter().filter(|(batch, _)| batch.producer == producer);
            let positions = nameless.flat_map(|(_, positions)| positions).map(|&at| at..at + 1);
            doubts.extend(Absent::doubt(roster, producer, Absence::NotInFolder, positions, &runs));
        }
        doubts
    }
}

/// What is missing of announced runs, beyond the holes that the log itself shows.
fn doubt_of_missed(
    roster: &Roster,
    producer: MachineId,
    mut missed: BTreeSet<Run>,
    runs: &[Run],
    holes: &[Hole],
) -> Option<Doubt> {
    missed.retain(|run| !are_written_off(roster, &[run.write_off_id(producer)]));
    let listed = RangeSet::from_iter(runs.iter().map(Run::positions));
    let known = &listed | &RangeSet::from_iter(holes.iter().map(|hole| hole.positions.clone()));
    let (mut missing, mut is_forked) = (RangeSet::new(), false);
    for run in missed {
        missing.extend(known.gaps(&run.positions()));
        if listed.contains(&(run.end - 1)) {
            missing.insert(run.end - 1..run.end);
            is_forked = true;
        }
    }
    // The other side of a fork may be later than all that is listed.
    Absent::doubt(roster, producer, Absence::NotInFolder, missing, if is_forked { &[] } else { runs })
}

/// A producer's runs in the folder. What cannot be read of them only leaves more files in doubt.
struct Shelved<'a>(&'a Shelf, &'a [Run]);

impl Shelved<'_> {
    fn batch(&self, id: BatchId) -> Option<Batch> {
        self.0.batch(id).ok().flatten()
    }
}

impl Log for Shelved<'_> {
    fn has(&self, batch: BatchId, _: u64) -> bool {
        self.batch(batch).is_some()
    }

    fn batches_at(&self, position: u64) -> Vec<Batch> {
        let backwards = |run: &Run| std::iter::successors(self.batch(run.tip), |it| self.batch(it.prev()?));
        let runs = self.1.iter().filter(|run| run.positions().contains(&position));
        runs.filter_map(|run| backwards(run).find(|batch| batch.first() <= position)).collect()
    }

    fn last_era(&self, run: &Run) -> Option<EraId> {
        Some(self.batch(run.tip)?.era()?.id)
    }

    fn capsule(&self, id: CapsuleId) -> Option<Capsule> {
        self.0.capsule(id).ok().flatten()
    }
}
