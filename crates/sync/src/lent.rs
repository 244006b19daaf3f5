//! The store, as a part sees it. Any part may read it, and only those that are listed here may write to it.

use std::ops::{Deref, Range};

use blindmesh_seal::{Batch, BatchRef, Capsule, CapsuleId, Note, NoteId};
use blindmesh_store::{Holdings, LargeRead, Result, Store};
use bytes::Bytes;

/// A part's right to write. No other part can make one of these values.
pub(crate) trait Permit {}

/// Commits.
impl Permit for crate::disk::Writes {}
/// The batches that arrive, and the spools of large objects.
impl Permit for crate::transfer::Writes {}
/// Our own batches and capsules, once they are replicated.
impl Permit for crate::publisher::Writes {}
/// Salvaged batches, and dropping the spools that are beyond an allowance.
impl Permit for crate::follower::Writes {}
/// Capsules and notes, and erasing them.
impl Permit for crate::keys::Writes {}

pub(crate) struct LentStore<'a>(&'a mut Store);

impl Deref for LentStore<'_> {
    type Target = Store;

    fn deref(&self) -> &Store {
        self.0
    }
}

impl<'a> LentStore<'a> {
    pub fn new(store: &'a mut Store) -> Self {
        Self(store)
    }

    pub fn writable(&mut self, _: impl Permit) -> &mut Store {
        self.0
    }

    /// Any part may keep a small file of its own.
    pub fn save_file_soon(&mut self, name: &'static str, contents: Vec<u8>) {
        self.0.save_file_soon(name, contents);
    }
}

/// The reads that note any rot that they find.
impl LentStore<'_> {
    pub fn holdings(&mut self) -> Holdings<'_> {
        self.0.holdings()
    }

    pub fn batch(&mut self, batch: &BatchRef) -> Result<Batch> {
        self.0.batch(batch)
    }

    pub fn find(&mut self, id: blindmesh_seal::ObjectId) -> Result<(Batch, u32)> {
        self.0.find(id)
    }

    pub fn bodies(&mut self, batch: &BatchRef, offset: u64, max: usize) -> Result<Bytes> {
        self.0.bodies(batch, offset, max)
    }

    pub fn read_back(&mut self, batch: &BatchRef) -> Result<Option<LargeRead>> {
        self.0.read_back(batch)
    }

    pub fn prove(&mut self, batch: &BatchRef, index: u32, range: Range<u64>) -> Result<Bytes> {
        self.0.prove(batch, index, range)
    }

    pub fn capsule(&mut self, id: &CapsuleId) -> Result<Option<Capsule>> {
        self.0.capsule(id)
    }

    pub fn note(&mut self, id: &NoteId) -> Result<Option<Note>> {
        self.0.note(id)
    }

    pub fn handout(&mut self, slot: blindmesh_store::HandoutSlot) -> Result<Option<blindmesh_seal::Handout>> {
        self.0.handout(slot)
    }

    pub fn rewraps(&mut self, capsule: &CapsuleId) -> Result<Vec<Note>> {
        self.0.rewraps(capsule)
    }
}
