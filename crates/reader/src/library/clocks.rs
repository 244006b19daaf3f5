//! Finding where a station's clock has gone back.
//!
//! Two objects *cross* if they have one name or are parts of one file, and the later of them has the earlier time. They may
//! lie in any two leaves, of any two logs, so no leaf's summary can show that. The root names every leaf that has one.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use blindmesh_seal::{EraId, MachineId};
use blindmesh_store::Run;

use super::{Leaf, Root, Summary};
use crate::catalog::Arrival;
use crate::excerpt::{Source, Tried};
use crate::resolve::versions::Rank;

/// What objects must share in order to cross.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
enum Thread {
    /// Without the station's.
    Name(String),
    File(u64),
}

/// When an object was saved, by the order of its station and by its clock.
#[derive(Clone, Copy)]
struct Dated {
    /// Its producer's, among the station's gateways.
    place: u32,
    rank: Rank,
    ordinal: u64,
    time_ns: u64,
}

/// The objects of one thread, taken together.
struct Extent {
    first: (u32, Option<EraId>, u64),
    earliest_ns: u64,
    latest_ns: u64,
}

/// Objects that have yet to be compared with a manifest's.
#[derive(Default)]
pub(crate) struct Uncompared(BTreeMap<Thread, Extent>);

/// The leaves that are new in a manifest.
#[derive(Default)]
pub(super) struct NewLeaves {
    runs: BTreeSet<Run>,
    uncompared: Uncompared,
    /// Each object, with the start of its leaf.
    threads: BTreeMap<Thread, Vec<(Dated, u64)>>,
}

impl Uncompared {
    /// Adds those of a batch's objects that are dated before some time.
    pub fn add(&mut self, batch: &Arrival, before_ns: u64) {
        for (thread, Dated { place, rank, ordinal, time_ns }) in
            dated_in(batch).filter(|it| it.1.time_ns < before_ns)
        {
            let first = (place, rank.era(), ordinal);
            let extent =
                self.0.entry(thread).or_insert(Extent { first, earliest_ns: time_ns, latest_ns: time_ns });
            extent.first = extent.first.min(first);
            extent.earliest_ns = extent.earliest_ns.min(time_ns);
            extent.latest_ns = extent.latest_ns.max(time_ns);
        }
    }

    /// Whether any may cross an object of a sheet, whose producer has this place.
    pub fn may_cross(&self, sheet: &Summary, place: u32) -> bool {
        let may_cross = |extent: &Extent| {
            let (its_place, its_era, _) = extent.first;
            let is_before = (place, sheet.last_era) < (its_place, its_era)
                || sheet.line.is_some_and(|line| (place, Some(line.era), line.end) <= extent.first);
            extent.earliest_ns < sheet.latest_ns || !is_before && sheet.may_be_before(extent.latest_ns)
        };
        let mut named =
            sheet.names.iter().filter(|(first, last)| first <= last).flat_map(|(first, last)| {
                self.0.range(Thread::Name(first.clone())..=Thread::Name(last.clone()))
            });
        let has_file = |thread: &Thread| matches!(thread, Thread::File(file) if sheet.has_file(*file));
        named.any(|(_, extent)| may_cross(extent))
            || self.0.range(Thread::File(0)..).any(|(thread, extent)| may_cross(extent) && has_file(thread))
    }
}

impl NewLeaves {
    pub fn add(&mut self, leaf: &Leaf) {
        let Some(run) = leaf.run() else { return };
        self.runs.insert(run);
        for open in leaf.batches() {
            self.uncompared.add(&open.arrival, u64::MAX);
            for (thread, dated) in dated_in(&open.arrival) {
                self.threads.entry(thread).or_default().push((dated, run.start));
            }
        }
    }

    /// The starts of the leaves that cross these, and of those of these that they cross.
    pub async fn crossings(
        mut self,
        source: &dyn Source,
        producer: MachineId,
        root: &Root,
    ) -> Tried<BTreeSet<u64>> {
        let place = source.roster().station_of(producer).place;
        let mut pointers = Vec::from_iter(root.pointers().cloned());
        while let Some(pointer) = pointers.pop() {
            if self.runs.contains(&pointer.run) || !self.uncompared.may_cross(&pointer.summary, place) {
                continue;
            }
            if pointer.height > 0 {
                pointers.extend(pointer.children(source).await?);
                continue;
            }
            let leaf = pointer.leaf(source, producer).await?;
            for (thread, dated) in leaf.batches().flat_map(|open| dated_in(&open.arrival)) {
                self.threads.entry(thread).and_modify(|objects| objects.push((dated, pointer.run.start)));
            }
        }
        Ok(self.threads.into_values().flat_map(crossed_among).collect())
    }
}

/// The leaf of each of a thread's objects that crosses another.
fn crossed_among(mut objects: Vec<(Dated, u64)>) -> Vec<u64> {
    // The two sides of a fork share their ordinals, and a catalog may put either first.
    objects.sort_by_key(|(it, _)| (it.rank, it.ordinal, Reverse(it.time_ns)));
    let (mut leaves, mut latest_ns, mut earliest_ns) = (Vec::new(), 0, u64::MAX);
    for &(Dated { time_ns, .. }, leaf) in &objects {
        leaves.extend((time_ns < latest_ns).then_some(leaf));
        latest_ns = latest_ns.max(time_ns);
    }
    for &(Dated { time_ns, .. }, leaf) in objects.iter().rev() {
        leaves.extend((earliest_ns < time_ns).then_some(leaf));
        earliest_ns = earliest_ns.min(time_ns);
    }
    leaves
}

/// A batch's objects, once for each of their threads.
fn dated_in(batch: &Arrival) -> impl Iterator<Item = (Thread, Dated)> {
    let (place, era) = (batch.station.place, batch.era.map(|era| era.id));
    let ordinals = batch.batch.first.saturating_add_signed(batch.lead)..;
    let labelled =
        ordinals.zip(&batch.objects).filter_map(|(ordinal, it)| Some((ordinal, it.size, it.label.as_ref()?)));
    labelled.filter(|(.., label)| label.filing.is_none()).flat_map(move |(ordinal, size, label)| {
        let (rank, time_ns) = (Rank::new(place, era, label, size), label.written_ns.unwrap_or(label.time_ns));
        let threads =
            [Thread::Name(label.name.clone())].into_iter().chain(label.part.map(|it| Thread::File(it.file)));
        threads.map(move |thread| (thread, Dated { place, rank, ordinal, time_ns }))
    })
}
