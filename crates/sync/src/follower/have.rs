//! A have-list: all that one archive claims to hold.

use std::borrow::Borrow;
use std::collections::BTreeSet;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use blindmesh_roster::Roster;
use blindmesh_roster::limits::MAX_MEMBERS;
use blindmesh_seal::{MAX_POSITION, MachineId};
use blindmesh_store::Run;
use foldhash::HashSet;
use rangemap::RangeSet;

use crate::limits::{MIRRORED_RUNS, RUNS_ASSURED, RUNS_PER_LIST, RUNS_PER_PRODUCER, USUAL_ENTRIES};
use crate::wire::ProducerRuns;

/// Runs by producer. Its size follows the number of producers, forks and holes, never of objects.
#[derive(Clone, Default)]
pub(crate) struct HaveList {
    /// Hashed, since every count of copies looks its producer up in every archive's list.
    runs: HashSet<Entry>,
    total_runs: usize,
    objects: u128,
}

/// One producer's runs, which are looked up by the producer. Lists that agree on them can share their memory.
#[derive(Clone)]
struct Entry(Arc<ProducerRuns>);

impl Borrow<MachineId> for Entry {
    fn borrow(&self) -> &MachineId {
        &self.0.producer
    }
}

impl Hash for Entry {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.0.producer.hash(hasher);
    }
}

impl PartialEq for Entry {
    fn eq(&self, other: &Self) -> bool {
        self.0.producer == other.0.producer
    }
}

impl Eq for Entry {}

/// The entries that several lists may have in common.
#[derive(Default)]
pub(super) struct Pool {
    entries: HashSet<Arc<ProducerRuns>>,
    /// How many runs they have, and how many they had after the unused ones were last dropped.
    runs: usize,
    used_runs: usize,
}

impl Pool {
    /// Has a list share its runs of a producer with any other that has the same.
    pub fn share(&mut self, list: &mut HaveList, producer: MachineId) {
        let Some(Entry(own)) = list.runs.get(&producer) else { return };
        if let Some(common) = self.entries.get(own) {
            list.runs.replace(Entry(common.clone()));
            return;
        }
        self.runs += own.runs.len();
        self.entries.insert(own.clone());
        if self.runs > self.used_runs + self.used_runs / 8 + RUNS_PER_PRODUCER {
            self.drop_unused();
        }
    }

    pub fn runs(&self) -> usize {
        self.runs
    }

    pub fn drop_unused(&mut self) {
        self.entries.retain(|entry| Arc::strong_count(entry) > 1);
        self.runs = self.entries.iter().map(|entry| entry.runs.len()).sum();
        self.used_runs = self.runs;
    }
}

/// How long an honest list may well be, by the roster alone.
pub(super) fn usual_entries(roster: &Roster) -> usize {
    USUAL_ENTRIES * roster.machines().count()
}

/// How much may be in all the lists that are relayed to us, or by us.
pub(super) fn most_mirrored(roster: &Roster) -> usize {
    MIRRORED_RUNS
        + usual_entries(roster) * roster.archives().filter(|archive| archive.address.is_none()).count()
}

impl HaveList {
    pub fn runs(&self, producer: MachineId) -> &[Run] {
        self.runs.get(&producer).map_or(&[], |entry| &entry.0.runs)
    }

    pub fn iter(&self) -> impl Iterator<Item = (MachineId, &[Run])> {
        self.producers().map(|producer| (producer, self.runs(producer)))
    }

    /// In order, which the digest needs, and so does a simulation that is to be replayed.
    pub fn producers(&self) -> impl Iterator<Item = MachineId> {
        let mut producers = Vec::from_iter(self.runs.iter().map(|entry| entry.0.producer));
        producers.sort_unstable();
        producers.into_iter()
    }

    pub fn producer_count(&self) -> usize {
        self.runs.len()
    }

    pub fn total_runs(&self) -> usize {
        self.total_runs
    }

    /// Its runs and producers, each of which takes about as much memory.
    pub fn entries(&self) -> usize {
        self.total_runs + self.runs.len()
    }

    /// How many positions it claims.
    pub fn objects(&self) -> u64 {
        self.objects.try_into().unwrap_or(u64::MAX)
    }

    /// Replaces one producer's runs. What is malformed or beyond the bounds is left unclaimed.
    pub fn set(&mut self, producer: MachineId, mut runs: Vec<Run>) {
        if let Some(Entry(old)) = self.runs.take(&producer) {
            self.total_runs -= old.runs.len();
            self.objects -= u128::from(length(&old.runs));
        }
        runs.retain(is_well_formed);
        // Another archive's list may name any number of producers that it has made up.
        let assured = if self.runs.len() < MAX_MEMBERS { RUNS_ASSURED } else { 0 };
        let room = RUNS_PER_LIST.saturating_sub(self.total_runs);
        runs.truncate(room.clamp(assured, RUNS_PER_PRODUCER));
        self.total_runs += runs.len();
        self.objects += u128::from(length(&runs));
        if !runs.is_empty() {
            // A copy, since shrinking it in place leaves a hole in the heap that no later list fits.
            self.runs.insert(Entry(Arc::new(ProducerRuns { producer, runs: runs.as_slice().to_vec() })));
        }
    }

    pub fn apply(&mut self, changes: Vec<ProducerRuns>, fresh: bool) {
        if fresh {
            *self = Self::default();
        }
        changes.into_iter().for_each(|change| self.set(change.producer, change.runs));
    }

    /// What turns `old` into this list.
    pub fn changes_since(&self, old: &Self) -> Vec<ProducerRuns> {
        let gone = old.runs.iter().filter(|&entry| !self.runs.contains(entry));
        let changed =
            self.runs.iter().filter(|&entry| old.runs.get(entry).is_none_or(|before| before.0 != entry.0));
        let gone = BTreeSet::from_iter(gone.map(|entry| entry.0.producer));
        let changed = BTreeSet::from_iter(changed.map(|entry| entry.0.producer));
        gone.into_iter().chain(changed).map(|producer| self.entry(producer)).collect()
    }

    pub fn entry(&self, producer: MachineId) -> ProducerRuns {
        ProducerRuns { producer, runs: self.runs(producer).to_vec() }
    }

    pub fn digest(&self) -> [u8; 32] {
        let mut bytes = Vec::with_capacity(self.total_runs * 80);
        for (producer, runs) in self.iter() {
            for run in runs {
                bytes.extend(producer.as_bytes());
                bytes.extend(run.start.to_le_bytes());
                bytes.extend(run.end.to_le_bytes());
                bytes.extend(run.tip.as_bytes());
            }
        }
        blake3::derive_key("blindmesh 1 have-list", &bytes)
    }
}

pub(super) fn is_well_formed(run: &Run) -> bool {
    run.start < run.end && run.end <= MAX_POSITION
}

/// By their positions alone.
pub(super) fn is_within(run: &Run, other: &Run) -> bool {
    other.start <= run.start && run.end <= other.end
}

/// Whether `runs` lack something that `before` had, whatever they have gained elsewhere.
pub(super) fn lacks_any(runs: &[Run], before: &[Run]) -> bool {
    let positions: RangeSet<u64> = runs.iter().map(Run::positions).collect();
    length(runs) < length(before)
        || before.iter().any(|run| positions.gaps(&run.positions()).next().is_some())
}

/// How many positions some runs claim.
pub(crate) fn length(runs: &[Run]) -> u64 {
    runs.iter().fold(0, |sum, run| sum.saturating_add(run.end - run.start))
}

#[cfg(test)]
mod tests {
    use blindmesh_seal::BatchId;

    use super::*;

    fn producer(number: usize) -> MachineId {
        MachineId::from_bytes(*blake3::hash(&number.to_le_bytes()).as_bytes())
    }

    fn runs(count: usize) -> Vec<Run> {
        let run = |at| Run { start: 2 * at, end: 2 * at + 1, base: None, tip: BatchId::from_bytes([0; 32]) };
        (0..count as u64).map(run).collect()
    }

    #[test]
    fn producers_that_fill_a_list_with_forks_do_not_keep_the_others_out_of_it() {
        let (mut list, thieves) = (HaveList::default(), RUNS_PER_LIST / RUNS_PER_PRODUCER);
        (0..thieves).for_each(|number| list.set(producer(number), runs(RUNS_PER_PRODUCER)));
        for honest in (thieves..MAX_MEMBERS).map(producer) {
            list.set(honest, runs(RUNS_ASSURED));
            assert_eq!(list.runs(honest).len(), RUNS_ASSURED);
        }
        // No mesh has more, so these are made up.
        list.set(producer(MAX_MEMBERS), runs(1));
        assert!(list.runs(producer(MAX_MEMBERS)).is_empty());
    }
}
