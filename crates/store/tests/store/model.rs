//! Runs, covers, chains and counts against a naive model, on logs with forks, holes, twins and rot.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::LazyLock;

use blindmesh_seal::{Batch, BatchId, BatchRef};
use blindmesh_store::{Bodies, Error, MemDisk, Options, Run, Shelf, Store};
use proptest::prelude::*;
use proptest::sample::Index;

use crate::fixture::{self, Parcel, Producer, noise, open, options, options_with_index, rot};

static PRODUCER: LazyLock<Producer> = LazyLock::new(|| Producer::new(0));

/// How to make the next batch of a history.
#[derive(Clone, Debug)]
struct Shape {
    /// `None` follows the last batch.
    parent: Option<Index>,
    /// Positions skipped after the parent, which it still names.
    gap: u64,
    orphan: bool,
    /// For each object, which of two it is: equal choices at one position are twins.
    objects: Vec<bool>,
}

#[derive(Clone, Copy, Debug)]
enum Action {
    List,
    Hold,
    RotBodies,
    RotBatch,
    Restart,
}

fn shape() -> impl Strategy<Value = Shape> {
    let gap = prop_oneof![9 => Just(0), 1 => 1..3u64];
    let objects = prop::collection::vec(prop::bool::weighted(0.2), 1..4);
    (prop::option::weighted(0.3, any::<Index>()), gap, prop::bool::weighted(0.05), objects)
        .prop_map(|(parent, gap, orphan, objects)| Shape { parent, gap, orphan, objects })
}

fn action() -> impl Strategy<Value = Action> {
    use Action::*;
    prop_oneof![3 => Just(List), 8 => Just(Hold), 1 => Just(RotBodies), 2 => Just(RotBatch), 1 => Just(Restart)]
}

fn history(shapes: &[Shape]) -> Vec<Parcel> {
    let mut parcels: Vec<Parcel> = Vec::new();
    for shape in shapes {
        let parent = parcels.last().map(|last| shape.parent.map_or(last, |index| index.get(&parcels)));
        let first = parent.map_or(0, |parent| parent.batch.end()) + shape.gap;
        let objects =
            shape.objects.iter().zip(first..).map(|(&other, at)| noise(at * 2 + u64::from(other), 60));
        parcels.push(PRODUCER.parcel(first, parent.filter(|_| !shape.orphan), objects.collect()));
    }
    parcels
}

/// One shelf, with every answer worked out from nothing.
#[derive(Default)]
struct Model(BTreeMap<BatchId, Batch>);

impl Model {
    fn parent(&self, batch: &Batch) -> Option<&Batch> {
        self.0.get(&batch.prev()?).filter(|parent| parent.end() == batch.first())
    }

    fn only_child(&self, batch: &Batch) -> Option<&Batch> {
        let is_child = |other: &&Batch| self.parent(other).is_some_and(|parent| parent.id() == batch.id());
        let children: Vec<_> = self.0.values().filter(is_child).collect();
        (children.len() == 1).then(|| children[0])
    }

    fn run_of<'a>(&'a self, batch: &'a Batch) -> Run {
        let back = |batch: &&'a Batch| self.parent(batch).filter(|parent| self.only_child(parent).is_some());
        let first = std::iter::successors(Some(batch), back).last().unwrap();
        let last = std::iter::successors(Some(batch), |batch| self.only_child(batch)).last().unwrap();
        Run { start: first.first(), end: last.end(), base: first.prev(), tip: last.id() }
    }

    fn runs(&self) -> Vec<Run> {
        self.0.values().map(|batch| self.run_of(batch)).collect::<BTreeSet<_>>().into_iter().collect()
    }

    fn objects(&self) -> u64 {
        let objects =
            self.0.values().flat_map(|batch| batch.items().map(|item| item.id).zip(batch.first()..));
        objects.collect::<BTreeSet<_>>().len() as u64
    }

    /// Newest first.
    fn chain(&self, tip: BatchId, positions: &Range<u64>) -> Vec<&Batch> {
        let chain = std::iter::successors(self.0.get(&tip), |batch| self.parent(batch));
        chain.filter(|batch| batch.first() < positions.end && positions.start < batch.end()).collect()
    }

    fn cover(&self, claim: &Run) -> Option<Vec<(usize, Range<u64>)>> {
        self.0.get(&claim.tip)?;
        let (runs, mut parts) = (self.runs(), Vec::<(usize, Range<u64>)>::new());
        for batch in self.chain(claim.tip, &claim.positions()) {
            let (run, start) =
                (runs.binary_search(&self.run_of(batch)).unwrap(), batch.first().max(claim.start));
            match parts.last_mut() {
                Some(last) if last.0 == run => last.1.start = start,
                _ => parts.push((run, start..batch.end())),
            }
        }
        Some(parts)
    }

    fn check_summary(&self, store: &Store, shelf: Shelf) {
        assert_eq!(store.runs(shelf, PRODUCER.id()), self.runs(), "{shelf:?}");
        assert_eq!(store.objects(shelf, PRODUCER.id()), self.objects(), "{shelf:?}");
    }

    fn check_questions(&self, store: &Store, shelf: Shelf, batch: &Batch, window: &Range<u64>) {
        let producer = PRODUCER.id();
        assert_eq!(store.contains(shelf, &batch.reference()), self.0.contains_key(&batch.id()));

        let covering =
            self.0.values().map(Batch::reference).filter(|other| other.positions().contains(&batch.first()));
        let at: BTreeSet<_> = store.at(shelf, producer, batch.first()).unwrap().into_iter().collect();
        assert_eq!(at, covering.collect());

        let claim =
            Run { start: window.start.min(batch.first()), end: batch.end(), base: None, tip: batch.id() };
        assert_eq!(store.cover(shelf, producer, &claim), self.cover(&claim));

        let mut expected: Vec<BatchRef> =
            self.chain(batch.id(), window).into_iter().map(Batch::reference).collect();
        for newest_first in [true, false] {
            for max in [2, 100] {
                let chain = store.chain(shelf, producer, &claim, window.clone(), newest_first, max).unwrap();
                let chain: Vec<_> = chain.into_iter().map(|link| link.0).collect();
                assert_eq!(chain, expected[..max.min(expected.len())]);
            }
            expected.reverse();
        }
    }
}

/// Rots each copy of a batch's bodies, but not its twins'.
fn rot_bodies(disk: &MemDisk, parcel: &Parcel) {
    for (path, offset) in fixture::find(disk, parcel.batch.bytes()) {
        let bodies = offset + parcel.batch.bytes().len() as u64 + blindmesh_store::log::HEADER_BYTES;
        if fixture::find(disk, &parcel.bodies).contains(&(path.clone(), bodies)) {
            disk.flip_bit(&path, bodies * 8);
        }
    }
}

fn play(shapes: &[Shape], actions: &[(Index, Action)], window: &Range<u64>, index_on_file: bool) {
    let (parcels, disk, dir) = (history(shapes), MemDisk::new(), tempfile::tempdir().unwrap());
    let on_file = Options { checkpoint_in_background: true, ..options_with_index(dir.path()) };
    let options = if index_on_file { on_file } else { options() };
    let mut store = open(&disk, &options);
    store.put_capsule(&PRODUCER.capsule).unwrap();
    store.commit().unwrap();
    let (mut listed, mut held, mut reported) = (Model::default(), Model::default(), Vec::new());
    for (which, action) in actions {
        let parcel = which.get(&parcels);
        let (batch, id) = (&parcel.batch, parcel.batch.id());
        match action {
            Action::List => {
                store.put(batch, Bodies::Absent).unwrap();
                listed.0.insert(id, batch.clone());
            }
            Action::Hold => {
                parcel.put(&mut store).unwrap();
                listed.0.insert(id, batch.clone());
                held.0.insert(id, batch.clone());
            }
            Action::RotBodies if held.0.remove(&id).is_some() => {
                rot_bodies(&disk, parcel);
                assert!(matches!(store.bodies(&batch.reference(), 0, 1), Err(Error::Damaged)));
            }
            Action::RotBatch if listed.0.remove(&id).is_some() => {
                held.0.remove(&id);
                rot(&disk, batch.bytes());
                assert!(matches!(store.batch(&batch.reference()), Err(Error::Damaged)));
            }
            Action::Restart => {
                drop(store);
                disk.crash(0);
                store = open(&disk, &options);
            }
            _ => {}
        }
        listed.check_summary(&store, Shelf::Listed);
        held.check_summary(&store, Shelf::Held);
        reported = store.commit().unwrap().held.pop().map_or(reported, |change| change.1);
        assert_eq!(reported, held.runs(), "commits report every change");
    }
    for parcel in &parcels {
        listed.check_questions(&store, Shelf::Listed, &parcel.batch, window);
        held.check_questions(&store, Shelf::Held, &parcel.batch, window);
    }
}

proptest! {
    #[test]
    fn the_store_answers_as_a_naive_model_does(
        shapes in prop::collection::vec(shape(), 1..20),
        actions in prop::collection::vec((any::<Index>(), action()), 0..60),
        (start, len) in (0..8u64, 1..30u64),
        index_on_file in prop::bool::weighted(0.25),
    ) {
        play(&shapes, &actions, &(start..start + len), index_on_file);
    }
}
