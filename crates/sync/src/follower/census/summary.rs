//! The object set in a few bytes, by which members can tell that they have converged.

use std::borrow::Borrow;
use std::collections::BTreeSet;
use std::time::Duration;

use blindmesh_roster::Role;
use blindmesh_seal::{MachineId, saturating_u32};
use blindmesh_store::{Run, Shelf};
use rangemap::RangeSet;

use super::Snapshot;
use crate::Now;
use crate::chores::Slice;
use crate::follower::claims::Claimant;
use crate::follower::findings::Findings;
use crate::follower::forks::{all_that_counts, all_that_counts_of};
use crate::follower::have::length;
use crate::follower::need::Ours;
use crate::follower::{Claims, producers};
use crate::wire::Summary;

/// A summary hashes every producer's entry. So it is kept for some hundreds of times as long as that takes.
const KEPT_PER_PRODUCER: Duration = Duration::from_micros(100);

/// The latest summary of a node that counts by runs.
#[derive(Default)]
pub(crate) struct LastSummary {
    summary: Option<Summary>,
    of_version: u64,
    /// They rest on the number of the roster's records, and on whether only one archive is live.
    entries: Findings<Entry, (usize, bool)>,
    kept_until: Now,
}

/// One producer's part of a summary.
struct Entry {
    objects: u64,
    digested: Box<[u8]>,
}

impl LastSummary {
    /// Whether a visitor is worth a new one.
    pub fn is_due(&self, now: Now, claims: &Claims) -> bool {
        self.of_version != claims.version() && now >= self.kept_until
    }

    pub fn is_under_way(&self) -> bool {
        self.entries.is_under_way()
    }

    /// Goes on towards a new one.
    pub fn renew(&mut self, now: Now, snapshot: &Snapshot, slice: &Slice) {
        let Snapshot { roster, claims, .. } = snapshot;
        let manner = (roster.record_count(), claims.live() == 1);
        if self.entries.renew(claims, manner, slice, |producer| Some(snapshot.entry_by_runs(producer))) {
            self.summary = Some(snapshot.add_up(producers(roster).filter_map(|it| self.entries.of(it))));
            self.of_version = claims.version();
            self.kept_until = now + KEPT_PER_PRODUCER * saturating_u32(producers(roster).count());
        }
    }

    /// What [`Snapshot::summary`] gave when the last was made, if it takes a count by runs.
    pub fn get(&self, snapshot: &Snapshot) -> Summary {
        let kept = self.summary.filter(|_| snapshot.counts_by_runs() && snapshot.claims.live() > 0);
        kept.unwrap_or_else(|| snapshot.summary())
    }
}

impl Snapshot<'_> {
    /// The count and digest of the object set. The count is of what is on our shelf, and what only dark archives
    /// have. The digest is of our shelf alone, since members need not have heard the same last words of those.
    ///
    /// The digest names, for each producer, the count and the batch that ends each stretch of positions.
    /// It leaves out how twins were batched, since that is no part of the set.
    pub fn summary(&self) -> Summary {
        if self.counts_by_runs() {
            return self.summary_by_runs();
        }
        let (mut objects, mut bytes) = (0u64, Vec::new());
        // A gateway hears one archive at a time, and cannot tell that the others are dark.
        let is_dark =
            |holder: &Claimant| !holder.is_live && !holder.is_discounted && self.role != Role::Gateway;
        let is_any_dark = self.claims.iter().any(|(_, holder)| is_dark(holder));
        for producer in producers(self.roster) {
            let mut claimed = Vec::new();
            if is_any_dark {
                let dark = self.claims.claimers_of(producer).filter(|(_, holder)| is_dark(holder));
                claimed.extend(dark.flat_map(|(_, holder)| holder.list.runs(producer)));
            }
            let stranded = Ours::on(self.store, self.shelf, producer).gaps(&claimed);
            let mut runs = Vec::new();
            let mut count = self.store.objects(self.shelf, producer);
            if self.shelf == Shelf::Listed {
                runs.extend(self.unlost_runs(producer).into_iter().map(|(_, run)| run));
                count = count.saturating_sub(self.lost_objects(producer));
            } else {
                runs.extend(self.store.runs(Shelf::Held, producer));
            }
            if let Some(mut trusted) = all_that_counts(self.roster, self.store, producer) {
                trusted.retain(|run| Ours::on(self.store, self.shelf, producer).fork(run).is_none());
                bytes.extend(trusted.iter().flat_map(|run| run.tip.as_bytes()));
                runs.clear();
            }
            self.sort_by_end(producer, &mut runs);
            name_stretches(&mut bytes, count, &runs);
            objects =
                stranded.iter().map(|it| it.end - it.start).chain([count]).fold(objects, u64::saturating_add);
        }
        self.summary_of(objects, &bytes)
    }

    /// What an archive would give that had all which the live ones have between them. With none, what they last had.
    fn summary_by_runs(&self) -> Summary {
        if self.claims.live() == 0 && self.lost.last_runs.summary != Summary::default() {
            return Summary { live_archives: 0, ..self.lost.last_runs.summary };
        }
        self.add_up(producers(self.roster).map(|producer| self.entry_by_runs(producer)))
    }

    fn entry_by_runs(&self, producer: MachineId) -> Entry {
        let mut bytes = Vec::new();
        let lists = BTreeSet::from_iter(self.claims.live_runs(producer).map(|(_, runs)| runs));
        let (count, mut runs) =
            (self.live_objects(producer), Vec::from_iter(lists.iter().copied().flatten().copied()));
        if let Some(mut trusted) =
            lists.iter().find_map(|runs| all_that_counts_of(self.roster, producer, runs))
        {
            trusted.retain(|tip| runs.iter().any(|run| run.positions().contains(&(tip.end - 1))));
            bytes.extend(trusted.iter().flat_map(|run| run.tip.as_bytes()));
            runs.clear();
        }
        runs.sort_unstable_by_key(|run| (run.end, run.tip));
        name_stretches(&mut bytes, count, &runs);
        Entry { objects: count, digested: bytes.as_slice().into() }
    }

    fn add_up(&self, entries: impl Iterator<Item = impl Borrow<Entry>>) -> Summary {
        let (mut objects, mut bytes) = (0u64, Vec::new());
        for entry in entries {
            objects = objects.saturating_add(entry.borrow().objects);
            bytes.extend_from_slice(&entry.borrow().digested);
        }
        self.summary_of(objects, &bytes)
    }

    fn summary_of(&self, objects: u64, bytes: &[u8]) -> Summary {
        let digest = blake3::derive_key("blindmesh 1 object set", bytes);
        Summary { objects, digest, live_archives: self.claims.live().try_into().unwrap_or(u32::MAX) }
    }

    /// How many of a producer's objects are on our disk. An archive leaves out those that still wait to
    /// be committed, since a kill would lose them.
    pub fn held_objects(&self, me: MachineId, producer: MachineId) -> u64 {
        let stored = self.store.objects(Shelf::Held, producer);
        match self.claims.list_of(me) {
            Some(list) if self.store.durable() < self.store.written() => {
                stored.min(length(list.runs(producer)))
            }
            _ => stored,
        }
    }

    /// Where two end together, the first names the stretch. A follower may list a twin that no archive has
    /// any more, and that must not be the one.
    fn sort_by_end(&self, producer: MachineId, runs: &mut [Run]) {
        let mut claimed = BTreeSet::new();
        if self.role != Role::Archive && runs.len() > 1 {
            claimed.extend(self.claims.live_runs(producer).flat_map(|(_, runs)| runs).map(|run| run.tip));
        }
        runs.sort_unstable_by_key(|run| (run.end, !claimed.contains(&run.tip), run.tip));
    }
}

/// Adds one producer to what is digested. Its runs are in the order of their ends.
fn name_stretches(bytes: &mut Vec<u8>, count: u64, runs: &[Run]) {
    for stretch in runs.iter().map(Run::positions).collect::<RangeSet<_>>() {
        let tip = runs.get(runs.partition_point(|run| run.end < stretch.end)).map(|run| run.tip);
        bytes.extend(count.to_le_bytes().into_iter().chain(stretch.start.to_le_bytes()));
        bytes.extend(tip.iter().flat_map(|tip| tip.as_bytes()));
    }
}
