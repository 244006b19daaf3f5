//! Producers and parcels for tests. The store never decrypts, so the "ciphertexts" are noise.
#![allow(dead_code, reason = "each test crate uses a different part")]

use std::path::Path;
use std::sync::Arc;

use blindmesh_seal::{
    AccessRecord, Audience, Batch, BatchRef, Capsule, Chain, Draft, Entropy, Heads, MachineId, MachineKey,
    MeshId, Note, ObjectId, OwnedItem, Readers, RecordId, SealingKey, SeededEntropy, Signer, Subject,
};
use blindmesh_store::{
    Bodies, Disk, IndexLocation, MemDisk, Options, Result, Scrub, ScrubStep, Store, WriteNumber,
};
use bytes::Bytes;

pub const MESH: MeshId = MeshId::from_bytes([7; 32]);
pub const GENERATION: RecordId = RecordId::from_bytes([9; 32]);
pub const LARGE_BYTES: usize = 300_000;

/// Small segments and frequent checkpoints, so that a short test crosses many of both.
pub fn options() -> Options {
    Options { segment_bytes: 4096, reserve_bytes: 0, checkpoint_rows: 8, ..Options::default() }
}

pub fn options_with_index(dir: &Path) -> Options {
    Options { index: IndexLocation::File(dir.join("index.db")), ..options() }
}

pub fn open(disk: &(impl Disk + Clone + 'static), options: &Options) -> Store {
    Store::open(Arc::new(disk.clone()), MESH, options.clone()).unwrap()
}

pub fn noise(seed: u64, len: usize) -> Vec<u8> {
    let mut bytes = vec![0; len];
    SeededEntropy::new(*ObjectId::of(&seed.to_le_bytes()).as_bytes()).fill(&mut bytes);
    bytes
}

pub struct Producer {
    pub signer: Signer,
    pub capsule: Capsule,
}

impl Producer {
    pub fn new(number: u64) -> Self {
        let mut entropy = SeededEntropy::new(*ObjectId::of(&number.to_le_bytes()).as_bytes());
        let signer = Signer::new(MachineKey::generate(&mut entropy), MESH);
        let key = SealingKey::from_seed(&[1; 32]);
        let readers = Readers::Generation(GENERATION, key.clone());
        let audience = Audience { heads: Heads::new([GENERATION]), recovery: key, readers };
        let capsule = Chain::start(MESH, signer.id(), &audience, &mut entropy).capsule().clone();
        Self { signer, capsule }
    }

    /// The same machine, under another capsule.
    pub fn in_another_life(number: u64) -> Self {
        Self::in_life(number, 2)
    }

    pub fn in_life(number: u64, life: u16) -> Self {
        let mut seed = [2; 32];
        seed[..2].copy_from_slice(&life.to_le_bytes());
        let Self { signer, .. } = Self::new(number);
        let key = SealingKey::from_seed(&[1; 32]);
        let readers = Readers::Generation(GENERATION, key.clone());
        let audience = Audience { heads: Heads::new([GENERATION]), recovery: key, readers };
        let capsule =
            Chain::start(MESH, signer.id(), &audience, &mut SeededEntropy::new(seed)).capsule().clone();
        Self { signer, capsule }
    }

    pub fn id(&self) -> MachineId {
        self.signer.id()
    }

    pub fn parcel(&self, first: u64, prev: Option<&Parcel>, objects: Vec<Vec<u8>>) -> Parcel {
        let item = |object: &Vec<u8>| OwnedItem {
            label_version: Default::default(),
            id: ObjectId::of(object),
            size: object.len() as u64,
            label: vec![0; 40],
        };
        let draft = Draft {
            items: objects.iter().map(item).collect(),
            records: vec![AccessRecord::from_bytes([0; 32]); objects.len()],
            ..Draft::new(first, self.capsule.id(), 0)
        };
        let batch = draft.sign(&self.signer, prev.map(|prev| prev.batch.id()), None);
        Parcel { batch, bodies: objects.concat().into(), objects }
    }

    /// A chain of batches from position 100, each with objects of these sizes.
    pub fn log(&self, batches: &[&[usize]]) -> Vec<Parcel> {
        let mut log: Vec<Parcel> = Vec::new();
        for sizes in batches {
            let first = log.last().map_or(100, |last| last.batch.end());
            let objects = sizes.iter().zip(first..).map(|(&size, position)| noise(position, size)).collect();
            log.push(self.parcel(first, log.last(), objects));
        }
        log
    }

    /// A chain of this many batches of three small objects.
    pub fn small_log(&self, batches: usize) -> Vec<Parcel> {
        self.log(&vec![&[200, 100, 300][..]; batches])
    }

    pub fn rewrap(&self, seed: u64) -> Note {
        self.note(Subject::Rewrap { capsule: self.capsule.id() }, seed)
    }

    pub fn note(&self, subject: Subject, seed: u64) -> Note {
        let payload = noise(seed, subject.payload_len());
        Note::sign(&self.signer, &Heads::new([GENERATION]), GENERATION, subject, &payload).unwrap()
    }

    /// Puts its capsule and these parcels, with a commit after each.
    pub fn fill(&self, store: &mut Store, log: &[Parcel]) {
        store.put_capsule(&self.capsule).unwrap();
        for parcel in log {
            parcel.put(store).unwrap();
            store.commit().unwrap();
        }
    }
}

#[derive(Clone)]
pub struct Parcel {
    pub batch: Batch,
    pub objects: Vec<Vec<u8>>,
    pub bodies: Bytes,
}

impl Parcel {
    pub fn reference(&self) -> BatchRef {
        self.batch.reference()
    }

    pub fn put(&self, store: &mut Store) -> Result<WriteNumber> {
        let bodies = if self.batch.is_large() {
            let mut spool =
                store.spool(self.batch.producer(), ObjectId::of(&self.bodies), self.bodies.len() as u64)?;
            spool.append(&self.bodies[spool.len() as usize..])?;
            Bodies::Large(spool.finish()?)
        } else {
            Bodies::Small(self.batch.check_bodies(self.bodies.clone()).unwrap())
        };
        store.put(&self.batch, bodies)
    }

    #[track_caller]
    pub fn assert_readable(&self, store: &mut Store) {
        assert_eq!(store.batch(&self.reference()).unwrap().bytes(), self.batch.bytes());
        assert!(store.bodies(&self.reference(), 0, usize::MAX).unwrap() == self.bodies);
    }
}

/// Every place on the disk where these bytes lie.
pub fn find(disk: &MemDisk, needle: &[u8]) -> Vec<(String, u64)> {
    let mut places = Vec::new();
    for (path, size) in disk.files() {
        let bytes = disk.open(&path).unwrap().read_at(0, size as usize).unwrap();
        places.extend(memchr::memmem::find_iter(&bytes, needle).map(|offset| (path.clone(), offset as u64)));
    }
    places
}

/// Flips a bit in every copy of these bytes, and says whether there were any.
pub fn rot(disk: &MemDisk, needle: &[u8]) -> bool {
    let places = find(disk, needle);
    for (path, offset) in &places {
        disk.flip_bit(path, (offset + needle.len() as u64 / 2) * 8);
    }
    !places.is_empty()
}

/// A whole pass in small steps: the objects checked, and those found damaged.
pub fn scrub(store: &mut Store) -> (u64, u64) {
    let (mut pass, mut totals) = (Scrub::default(), (0, 0));
    loop {
        let ScrubStep { checked, damaged, done, .. } = store.scrub(&mut pass, 2000).unwrap();
        totals = (totals.0 + checked, totals.1 + damaged);
        if done {
            return totals;
        }
        store.commit().unwrap();
    }
}
