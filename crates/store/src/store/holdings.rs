//! What the store's owner lends to others.

use std::ops::{Deref, Range};

use blindmesh_seal::{Batch, BatchRef, Capsule, CapsuleId};
use bytes::Bytes;

use super::{Scrub, ScrubStep, Store};
use crate::Result;

/// A store that can be read, and not added to. It has all of [`Store`]'s questions, and those of its
/// reads that note any rot that they find. Each of these may give [`Cold`](crate::Error::Cold).
pub struct Holdings<'a>(pub(super) &'a mut Store);

impl Deref for Holdings<'_> {
    type Target = Store;

    fn deref(&self) -> &Store {
        self.0
    }
}

#[allow(missing_docs, reason = "each is the store's method of the same name")]
impl Holdings<'_> {
    pub fn spare_bytes(&mut self) -> u64 {
        self.0.spare_bytes()
    }

    pub fn batch(&mut self, batch: &BatchRef) -> Result<Batch> {
        self.0.batch(batch)
    }

    pub fn bodies(&mut self, batch: &BatchRef, offset: u64, max: usize) -> Result<Bytes> {
        self.0.bodies(batch, offset, max)
    }

    pub fn fresh_bodies(&mut self, batch: &BatchRef, offset: u64, max: usize) -> Result<Bytes> {
        self.0.fresh_bodies(batch, offset, max)
    }

    pub fn object(&mut self, batch: &BatchRef, index: u32) -> Result<Bytes> {
        self.0.object(batch, index)
    }

    pub fn prove(&mut self, batch: &BatchRef, index: u32, range: Range<u64>) -> Result<Bytes> {
        self.0.prove(batch, index, range)
    }

    pub fn capsule(&mut self, id: &CapsuleId) -> Result<Option<Capsule>> {
        self.0.capsule(id)
    }

    pub fn scrub(&mut self, scrub: &mut Scrub, max_bytes: u64) -> Result<ScrubStep> {
        self.0.scrub(scrub, max_bytes)
    }
}
