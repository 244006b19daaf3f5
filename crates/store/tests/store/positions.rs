//! Why an object gets its position when it is saved, and not when it is published: `journal/positions.md`.

use std::collections::BTreeSet;
use std::sync::Arc;

use blindmesh_seal::{AccessRecord, ObjectId, OwnedItem, SeededEntropy};
use blindmesh_store::{CutBodies, MemDisk, Outbox, OutboxCursor, Saved, SavedBody, Shelf, Store};

use crate::fixture::{MESH, Producer, noise, open, options};

/// A real store, beside the index by hash that no archive has.
struct Archive {
    store: Store,
    producer: Producer,
    ids: BTreeSet<ObjectId>,
}

impl Archive {
    fn take(&mut self, position: u64, object: &[u8]) {
        self.producer.fill(&mut self.store, &[self.producer.parcel(position, None, vec![object.to_vec()])]);
        self.ids.insert(ObjectId::of(object));
    }

    /// All that a gateway can ask about an object.
    fn has_at(&mut self, position: u64, object: &[u8]) -> bool {
        let batches = self.store.at(Shelf::Held, self.producer.id(), position).unwrap();
        batches.iter().any(|batch| self.store.object(batch, 0).unwrap() == object)
    }

    fn log_end(&self) -> u64 {
        self.store.runs(Shelf::Held, self.producer.id()).iter().map(|run| run.end).max().unwrap_or(0)
    }
}

trait Gateway {
    fn save(&mut self, producer: &Producer, object: Vec<u8>);
    /// Sends what the archive is not found to have.
    fn publish(&mut self, archive: &mut Archive);
    fn image(&self) -> Self;
}

/// The first design: a gateway learns where its log ends, and publishes there.
#[derive(Clone, Default)]
struct PlacesAtPublishing {
    cursor: u64,
    unsent: Vec<Vec<u8>>,
}

impl Gateway for PlacesAtPublishing {
    fn save(&mut self, _: &Producer, object: Vec<u8>) {
        self.unsent.push(object);
    }

    fn publish(&mut self, archive: &mut Archive) {
        for object in self.unsent.drain(..) {
            if !archive.has_at(self.cursor, &object) {
                self.cursor = archive.log_end();
                archive.take(self.cursor, &object);
            }
            self.cursor += 1;
        }
    }

    fn image(&self) -> Self {
        self.clone()
    }
}

/// The real outbox.
struct PlacesAtSaving(MemDisk);

impl PlacesAtSaving {
    fn outbox(&self) -> Outbox {
        Outbox::open(Arc::new(self.0.clone()), MESH, &mut SeededEntropy::new([1; 32])).unwrap()
    }
}

impl Gateway for PlacesAtSaving {
    fn save(&mut self, producer: &Producer, object: Vec<u8>) {
        let item = OwnedItem {
            id: ObjectId::of(&object),
            size: object.len() as u64,
            label: Vec::new(),
            label_version: Default::default(),
        };
        let (record, body) = (AccessRecord::from_bytes([0; 32]), SavedBody::Small(object.into()));
        self.outbox()
            .save(&producer.capsule, &[Saved { item, link: 0, record, body, awaits: None }])
            .unwrap();
    }

    fn publish(&mut self, archive: &mut Archive) {
        let outbox = self.outbox();
        while let Some(cut) = outbox.cut(0, 0).unwrap() {
            let (position, CutBodies::Small(object)) = (cut.draft.first, cut.bodies) else { unreachable!() };
            if !archive.has_at(position, &object) {
                archive.take(position, &object);
            }
            outbox.prove([ObjectId::of(&object)]);
            outbox.release(OutboxCursor { position: position + 1, prev: None }).unwrap();
        }
    }

    fn image(&self) -> Self {
        let disk = MemDisk::new();
        disk.restore(&self.0.snapshot());
        Self(disk)
    }
}

/// Returns how many objects the archive counts in the end, and how many it has.
fn restore_twice(mut gateway: impl Gateway) -> (u64, u64) {
    let store = open(&MemDisk::new(), &options());
    let mut archive = Archive { store, producer: Producer::new(0), ids: BTreeSet::new() };
    gateway.save(&archive.producer, noise(0, 60));
    gateway.publish(&mut archive);
    let mut restored = gateway.image();
    gateway.save(&archive.producer, noise(1, 60));
    gateway.publish(&mut archive);

    // The restored gateway is behind its own log when it saves, and is imaged before it publishes.
    restored.save(&archive.producer, noise(2, 60));
    let mut restored_again = restored.image();
    restored.publish(&mut archive);
    restored_again.publish(&mut archive);
    (archive.store.objects(Shelf::Held, archive.producer.id()), archive.ids.len() as u64)
}

#[test]
fn positions_given_at_publishing_would_count_a_restored_object_twice() {
    assert_eq!(restore_twice(PlacesAtPublishing::default()), (4, 3));
}

#[test]
fn positions_given_at_saving_count_a_restored_object_once() {
    assert_eq!(restore_twice(PlacesAtSaving(MemDisk::new())), (3, 3));
}
